"""When a shard's membership may change. These rules read no clock and do no I/O.

A member is replaced in two epochs. The first removes it, once both survivors hold every entry that is known to be
committed. That fences it: the two survivors durably stop counting it.
The second adds a spare once both survivors hold every committed entry, so the spare is in good standing at once and
copies the history in the background.
"""

from collections.abc import Iterable

from gridtwin.log.core import ReplicationCore
from gridtwin.log.membership import Membership, NodeRecord
from gridtwin.log.messages import LogStatus
from gridtwin.runtime.config import REPLICA_COUNT
from gridtwin.runtime.spares import rank_replacements


def find_removable_member(core: ReplicationCore, now_s: float) -> str | None:
    """Return a member that is drained, or that both others have not reached for the replacement timeout."""
    if len(core.membership.members) < REPLICA_COUNT or not core.is_in_standing or core.is_draining:
        return None
    statuses = core.get_current_statuses(now_s)
    drained_names = [status.sender for status in statuses if status.is_drained]
    for survivor in statuses:
        if survivor.is_in_standing and survivor.is_storing and _hold_committed_entries(core, survivor):
            suspects = [name for name in core.get_suspects(now_s) if name in survivor.suspects]
            for name in drained_names + suspects:
                if name != survivor.sender:
                    return name
    return None


def _hold_committed_entries(core: ReplicationCore, survivor: LogStatus) -> bool:
    """Whether this replica and `survivor` both have a readable copy of every entry that is known to be committed."""
    return not (core.has_damaged_segments or survivor.has_damaged_segments) and all(
        min(stream.durable_count, stream.peer_counts.get(survivor.sender, 0)) >= stream.committed_count
        for stream in core.streams.values()
    )


def should_drain(core: ReplicationCore, is_leaving: bool, now_s: float) -> bool:
    """Whether the replica should stop storing entries. It does not while the quorum needs it."""
    return is_leaving and len(core.get_storing_statuses(now_s)) == REPLICA_COUNT - 1


def can_add_member(core: ReplicationCore, now_s: float) -> bool:
    if len(core.membership.members) >= REPLICA_COUNT or not (core.is_in_standing and core.is_redundant):
        return False
    statuses = core.get_current_statuses(now_s)
    return len(statuses) == len(core.peers) and all(item.is_in_standing and item.is_redundant for item in statuses)


def rank_spares(
    records: Iterable[NodeRecord], membership: Membership, replaced_name: str | None, *, is_planned: bool = False
) -> list[NodeRecord]:
    """Return the nodes that may replace `replaced_name`, best first.

    Among equally placed ones, the shard's former members come first, and the spares of other shards last.
    """
    shard = membership.shard
    spares = sorted(
        (record for record in records if record.shard in (None, shard) and not record.is_drain_requested),
        key=lambda item: (
            item.shard is None,
            item.node.spare_for != shard,
            item.node.spare_for is not None,
            item.node.name,
        ),
    )
    by_node = {record.node: record for record in spares}
    return [
        by_node[node] for node in rank_replacements(by_node, membership.members, replaced_name, is_planned=is_planned)
    ]
