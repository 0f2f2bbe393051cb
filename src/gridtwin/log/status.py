"""The status that a log node reports to administrators."""

import math
import time
from typing import TYPE_CHECKING

import msgspec

from gridtwin.runtime.config import REPLICA_COUNT

if TYPE_CHECKING:
    from gridtwin.log.replica import Replica

SERVING_ABSENT_AGE_S = 10.0
ABSENT_AGE_S = 1.0


class GetLogStatus(msgspec.Struct):
    needs_version: bool = False
    future_peers: list[str] = []
    """Asks a spare for `join_problem`, as a member beside the nodes with these names."""


class CompactLog(msgspec.Struct):
    """Answered with the number of segments that still await compaction."""

    is_first_request: bool


class PeerStatus(msgspec.Struct):
    name: str
    contact_age_s: float | None
    missing_entry_count: int
    """Entries that the reporting replica has synced and this peer has not."""


class LogNodeStatus(msgspec.Struct):
    state: str
    """spare, starting, empty (it may not join without data), incomplete (no member in contact has some committed
    entry), recovering (not in good standing), catching_up, serving or draining."""
    shard: int | None = None
    epoch: int = 0
    peers: list[PeerStatus] = []
    complete_age_s: float | None = None
    missing_entry_count: int = 0
    """Entries that a peer has synced and this replica has not."""
    stream_count: int = 0
    data_bytes: int = 0
    disk_state: str = "normal"
    damaged_segment_count: int = 0
    version: int | None = None
    """With `needs_version`, that of a recent manifest on this replica's disk, if there is one."""
    write_count: int = 0
    """With `needs_version`, the highest of the metadata store that a recent blob on this replica's disk has."""
    restored_version: int = 0
    """With `needs_version`, the newest version of the backup that this node was restored from."""
    days_until_full: float | None = None
    """Until live readings are refused, at the last hour's rate. None while the free space is not declining."""
    archive_problem: str | None = None
    former_shard: int | None = None
    """Of a node that serves no shard now, the only one that it may join."""
    spare_instance_id: int | None = None
    """Random each time that the node becomes a spare."""
    record_version: int = 0
    """Of a spare, the newest format of records that it reads. Release 0.4.0 does not report it."""
    join_problem: str | None = None
    drain_problem: str | None = None

    @property
    def absent_names(self) -> list[str]:
        """The peers that are out of contact."""
        max_age_s = SERVING_ABSENT_AGE_S if self.state == "serving" else ABSENT_AGE_S
        return [peer.name for peer in self.peers if peer.contact_age_s is None or peer.contact_age_s > max_age_s]

    @property
    def needs_attention(self) -> bool:
        """A node that is in no shard needs none, even if it is unreachable."""
        is_short = len(self.peers) < REPLICA_COUNT - 1
        return self.state == "empty" or (self.shard is not None and (is_short or self.describe_problem() is not None))

    def describe_problem(self) -> str | None:
        """Return the cause and the administrator's next step, or None for a spare or a healthy replica."""
        return "; ".join(filter(None, (self._describe_replica_problem(), self.archive_problem))) or None

    def _describe_replica_problem(self) -> str | None:
        if self.state == "empty":
            return (
                f"its disk is empty, and it waits for members of shard={self.former_shard} that have data; start them. "
                "For a new cluster or shard, run `gridtwin cluster bootstrap`; if their disks are lost too, "
                "`gridtwin log accept-loss`; if all data is lost, `gridtwin restore` or `gridtwin cluster reset`"
            )
        absent = " and ".join(self.absent_names)
        if absent and self.state in ("recovering", "incomplete"):
            return (
                f"shard={self.shard} cannot prove its reads complete without {absent}; start it with the disk that "
                "it has, or with an empty directory if that disk is lost for good"
            )
        if self.state == "incomplete":
            return f"no member has some committed entries; see `gridtwin log accept-loss` for shard={self.shard}"
        if self.state not in ("serving", "spare"):
            return f"it is {self.state}"
        if absent:
            return f"member {absent} does not serve shard={self.shard}; start it, or run `gridtwin log add` for a spare"
        if self.epoch and len(self.peers) < REPLICA_COUNT - 1:
            return f"shard={self.shard} lacks a member; start a spare, or run `gridtwin log add` for one"
        if self.disk_state != "normal":
            return f"it has disk_state={self.disk_state}; free some space"
        if self.damaged_segment_count:
            return f"it has {self.damaged_segment_count} damaged segments, which it repairs if a peer has them"
        return None


def _get_age_s(time_s: float) -> float | None:
    return round(time.monotonic() - time_s, 3) if math.isfinite(time_s) else None


def count_missing_entries(replica: "Replica") -> int:
    return sum(
        max(stream.durable_count, stream.committed_count, *stream.peer_counts.values()) - stream.durable_count
        for stream in replica.core.unsettled_streams.values()
    )


def _is_any_entry_unavailable(replica: "Replica") -> bool:
    core = replica.core
    counts = {stream_id: stream.committed_count for stream_id, stream in core.unsettled_streams.items()}
    return bool(core.find_missing_entries(counts, time.monotonic()))


def describe_replica(replica: "Replica") -> LogNodeStatus:
    core = replica.core
    if core.is_draining:
        state = "draining"
    elif not replica.is_complete(core.limits.contact_timeout_s) and _is_any_entry_unavailable(replica):
        state = "incomplete"
    elif not core.is_in_standing:
        state = "recovering"
    else:
        is_current = core.is_caught_up(time.monotonic()) and not core.is_stalled
        state = "serving" if is_current and replica.is_complete(core.limits.contact_timeout_s) else "catching_up"
    streams = core.streams.values()
    peers = [
        PeerStatus(
            name,
            _get_age_s(peer.contact_s),
            sum(max(0, stream.durable_count - stream.peer_counts.get(name, 0)) for stream in streams),
        )
        for name, peer in core.peers.items()
    ]
    return LogNodeStatus(
        state=state,
        shard=replica.shard,
        epoch=core.membership.epoch,
        peers=peers,
        complete_age_s=_get_age_s(core.live_completeness.complete_s),
        missing_entry_count=count_missing_entries(replica),
        stream_count=len(streams),
        data_bytes=replica.store.get_used_bytes(),
        disk_state=core.disk_state.name.lower(),
        damaged_segment_count=len(replica.store.damaged_segments),
        days_until_full=replica.days_until_full,
        archive_problem=replica.archive_problem,
        drain_problem=replica.drain_problem,
    )
