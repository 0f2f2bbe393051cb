"""Reports when one disk holds several replicas, and what its loss would take: everything since the last backup."""

import asyncio
import contextlib
import math
import os
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from types import NoneType

import msgspec
from prometheus_client import Gauge

from gridtwin.errors import UnavailableError
from gridtwin.files import read_checked_json, write_checked_json
from gridtwin.log.head.checked_store import get_unchecked_store
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.metadata_store import MetadataStore
from gridtwin.runtime.rpc import RpcPool
from gridtwin.runtime.status import MAX_CONCURRENT_REQUESTS
from gridtwin.runtime.tls_policy import is_loopback

BACKUP_TIME_KEY = "backups/last"
BACKUP_TIME_NAME = "last-backup.json"
"""A log node's copy of that key, which outlasts the metadata store. A restore writes it too."""
REQUEST_TIMEOUT_S = 2.0
POLL_INTERVAL_S = 60.0
RETRY_DELAY_S = 5.0

SHARED_DEVICE = Gauge(
    "gridtwin_log_shared_device", "1 while another replica of the shard is on this file system.", ["mount_point"]
)
BACKUP_AGE = Gauge("gridtwin_last_backup_age_seconds", "Of the newest data in a backup; infinite if none is recorded.")
BACKUP_AGE.set(math.nan)


class RecordBackupTime(msgspec.Struct):
    """Answered with None, once the log node has saved it."""

    as_of_us: int


def find_shared_mount_point(config: ClusterConfig, members: Iterable[NodeConfig], host: str) -> str | None:
    """Return a file system that has the directories of several `members`. It runs on the machine of `host`."""
    neighbors = (node for node in members if node.host == host or (is_loopback(node.host) and is_loopback(host)))
    paths = [(Path(config.data_directory) / node.name).resolve() for node in neighbors]
    mount_points = [next(filter(os.path.ismount, (path, *path.parents))) for path in paths]
    device_counts = Counter(path.stat().st_dev for path in mount_points)
    return next((str(path) for path in mount_points if device_counts[path.stat().st_dev] > 1), None)


def describe_shared_devices(mount_points: Iterable[str], backup_age_s: float) -> str:
    """`backup_age_s` is from `fetch_backup_age_s`."""
    age = "none is recorded" if math.isinf(backup_age_s) else f"{backup_age_s / 3600:.1f} h old"
    return (
        f"Replicas of one shard share the file system {', '.join(sorted(set(mount_points)))}. Its loss takes "
        f"everything since the last backup ({'age unknown' if math.isnan(backup_age_s) else age}); "
        "run `gridtwin backup` regularly, or use three machines"
    )


async def record_backup_time(config: ClusterConfig, metadata: MetadataStore, peers: RpcPool, as_of_us: int) -> None:
    clients = (peers.get(node.rpc_address) for node in config.get_nodes("log")[:MAX_CONCURRENT_REQUESTS])
    calls = (client.call(RecordBackupTime(as_of_us), NoneType, REQUEST_TIMEOUT_S) for client in clients)
    await asyncio.gather(*calls, return_exceptions=True)  # The others read it from the store.
    stored = await metadata.get(BACKUP_TIME_KEY)
    await metadata.compare_and_swap(BACKUP_TIME_KEY, stored.revision if stored else 0, b"%d" % as_of_us)


async def fetch_backup_age_s(metadata: MetadataStore, now_us: int, copy_path: Path | None = None) -> float:
    """Return infinity if none is recorded, and NaN if the metadata store does not answer."""
    with contextlib.suppress(UnavailableError):
        time_us = 0 if (stored := await metadata.get(BACKUP_TIME_KEY)) is None else int(stored.value)
        if copy_path is not None:
            time_us = await asyncio.to_thread(_update_copy, copy_path, time_us)
        return max(0.0, (now_us - time_us) / 1e6) if time_us else math.inf
    return math.nan


def _update_copy(path: Path, time_us: int) -> int:
    """Save `time_us` in `path` and return it. If it is 0, return the saved time, or 0."""
    saved_us = 0
    with contextlib.suppress(OSError, msgspec.DecodeError):
        saved_us = read_checked_json(path, int)
    if time_us not in (0, saved_us):
        with contextlib.suppress(OSError):
            write_checked_json(path, time_us)
    return time_us or saved_us


async def export_durability(context: NodeContext, get_members: Callable[[], Iterable[NodeConfig]]) -> None:
    """Run on a log node. `get_members` returns those of its shard."""
    mount_point, copy_path = None, context.data_directory / BACKUP_TIME_NAME

    async def save_backup_time(request: RecordBackupTime) -> None:
        await asyncio.to_thread(_update_copy, copy_path, request.as_of_us)

    context.server.register(RecordBackupTime, save_backup_time)
    context.add_status("shared_device", lambda: mount_point)
    while True:
        with contextlib.suppress(OSError):
            mount_point = await asyncio.to_thread(
                find_shared_mount_point, context.config, get_members(), context.node.host
            )
        SHARED_DEVICE.clear()
        if mount_point is not None:
            SHARED_DEVICE.labels(mount_point).set(1)
        # Unchecked, because a check would make every log node consult the others. An old store only overstates the age.
        age_s = await fetch_backup_age_s(get_unchecked_store(context.metadata), context.clock.get_time_us(), copy_path)
        BACKUP_AGE.set(age_s)
        await asyncio.sleep(RETRY_DELAY_S if math.isnan(age_s) else POLL_INTERVAL_S)
