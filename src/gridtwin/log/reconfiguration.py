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
from gridtwin.runtime.config import REPLICA_COUNT, normalize_domain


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


def should_drain(core: ReplicationCore, record: NodeRecord, now_s: float) -> bool:
    """Whether the replica should stop storing entries. It does not while the quorum needs it."""
    return record.is_drain_requested and len(core.get_storing_statuses(now_s)) == REPLICA_COUNT - 1


def can_add_member(core: ReplicationCore, now_s: float) -> bool:
    if len(core.membership.members) >= REPLICA_COUNT or not (core.is_in_standing and core.is_redundant):
        return False
    statuses = core.get_current_statuses(now_s)
    return len(statuses) == len(core.peers) and all(item.is_in_standing and item.is_redundant for item in statuses)


def rank_spares(records: Iterable[NodeRecord], membership: Membership, replaced_name: str | None) -> list[NodeRecord]:
    """Return the nodes that may replace `replaced_name`, best first.

    Two replicas on one host could acknowledge an entry that is on one disk. So a spare shares a host or a failure
    domain with a survivor only if the whole shard does, as on a single machine.
    """
    survivors = [member for member in membership.members if member.name != replaced_name]
    domains, hosts = {member.domain for member in survivors}, {normalize_domain(item.host) for item in survivors}
    is_single_domain = len({member.domain for member in membership.members}) == 1
    is_single_host = len({normalize_domain(member.host) for member in membership.members}) == 1
    spares = [
        record
        for record in records
        if record.shard in (None, membership.shard)
        and record.node.name not in membership.names
        and (is_single_domain or record.node.domain not in domains)
        and (is_single_host or normalize_domain(record.node.host) not in hosts)
        and not record.is_drain_requested
    ]
    return sorted(spares, key=lambda record: (record.node.host in hosts, record.shard is None, record.node.name))
