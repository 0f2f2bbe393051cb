"""Reports when one disk holds several replicas, and what its loss would take: everything since the last backup."""

import asyncio
import contextlib
import math
import os
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path

from prometheus_client import Gauge

from gridtwin.errors import UnavailableError
from gridtwin.log.head.checked_store import get_unchecked_store
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.metadata_store import MetadataStore
from gridtwin.runtime.tls_policy import is_loopback

BACKUP_TIME_KEY = "backups/last"
POLL_INTERVAL_S = 60.0
RETRY_DELAY_S = 5.0

SHARED_DEVICE = Gauge(
    "gridtwin_log_shared_device", "1 while another replica of the shard is on this file system.", ["mount_point"]
)
BACKUP_AGE = Gauge("gridtwin_last_backup_age_seconds", "Of the newest data in a backup; infinite if none is recorded.")
BACKUP_AGE.set(math.nan)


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


async def record_backup_time(metadata: MetadataStore, as_of_us: int) -> None:
    stored = await metadata.get(BACKUP_TIME_KEY)
    await metadata.compare_and_swap(BACKUP_TIME_KEY, stored.revision if stored else 0, b"%d" % as_of_us)


async def fetch_backup_age_s(metadata: MetadataStore, now_us: int) -> float:
    """Return infinity if none is recorded, as after a restore, and NaN if the metadata store does not answer."""
    with contextlib.suppress(UnavailableError):
        stored = await metadata.get(BACKUP_TIME_KEY)
        return math.inf if stored is None else max(0.0, (now_us - int(stored.value)) / 1e6)
    return math.nan


async def export_durability(context: NodeContext, get_members: Callable[[], Iterable[NodeConfig]]) -> None:
    """Run on a log node. `get_members` returns those of its shard."""
    mount_point = None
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
        age_s = await fetch_backup_age_s(get_unchecked_store(context.metadata), context.clock.get_time_us())
        BACKUP_AGE.set(age_s)
        await asyncio.sleep(RETRY_DELAY_S if math.isnan(age_s) else POLL_INTERVAL_S)
