"""When a shard's membership may change. These rules read no clock and do no I/O.

A member is replaced in two epochs. The first removes it, once both survivors hold every entry that is known to be
committed. That fences it: the two survivors durably stop counting it.
The second adds a spare once both survivors hold every committed entry, so the spare is in good standing at once and
copies the history in the background.
"""

import math
from collections.abc import Iterable

from gridtwin.log.core import ReplicationCore
from gridtwin.log.membership import Membership, NodeRecord
from gridtwin.log.messages import LogStatus
from gridtwin.runtime.config import REPLICA_COUNT
from gridtwin.runtime.spares import rank_replacements

MAX_DRAIN_PAUSE_FACTOR = 32


def find_removable_member(core: ReplicationCore, now_s: float) -> str | None:
    """Return a member that is drained, or that has not worked with either of the others for the replacement timeout."""
    if len(core.membership.members) < REPLICA_COUNT or not core.is_in_standing or not core.is_working(now_s):
        return None
    statuses = core.get_current_statuses(now_s)
    for survivor in statuses:
        if survivor.is_in_standing and survivor.is_working and _hold_committed_entries(core, survivor):
            suspects = [name for name in core.get_suspects(now_s) if name in survivor.suspects]
            # The link between the survivors may have failed while the third was still storing.
            contact_s = core.peers[survivor.sender].contact_s
            drained_names = [status.sender for status in statuses if core.peers[status.sender].drained_s < contact_s]
            for name in drained_names + suspects:
                if name != survivor.sender:
                    return name
    return None


def is_failed_spare(core: ReplicationCore, name: str) -> bool:
    """Whether the present epoch has added the peer `name`, and this replica has never seen it work."""
    membership = core.membership
    return membership.epoch > 0 and name == membership.names[-1] and core.peers[name].working_s == -math.inf


def _hold_committed_entries(core: ReplicationCore, survivor: LogStatus) -> bool:
    """Whether this replica and `survivor` both have a readable copy of every entry that is known to be committed."""
    return not (core.has_damaged_segments or survivor.has_damaged_segments) and all(
        min(stream.durable_count, stream.peer_counts.get(survivor.sender, 0)) >= stream.committed_count
        for stream in core.streams.values()
    )


def find_drain_obstacle(core: ReplicationCore, now_s: float) -> str | None:
    """Return why the replica must keep storing entries, or None if the two others can do without it."""
    if len(core.membership.members) < REPLICA_COUNT:
        return "the shard lacks a member"
    statuses = {status.sender: status for status in core.get_current_statuses(now_s)}
    if absent_names := sorted(core.peers.keys() - statuses.keys()):
        return f"member {absent_names[0]} is out of contact"
    for name, status in statuses.items():
        if not status.is_working:
            return f"member {name} does not store entries"
    for name, status in statuses.items():
        if unreached_names := sorted(statuses.keys() - {name, *status.working_peers}):
            return f"member {name} does not replicate with {unreached_names[0]}, or runs release 0.5.0"
        if not (status.is_in_standing and status.is_caught_up) or status.has_damaged_segments:
            return f"member {name} lacks entries"
    return None


class DrainSchedule:
    """A member stops storing only for an attempt of limited duration. The pauses between the attempts double."""

    def __init__(self, core: ReplicationCore) -> None:
        self._core = core
        self.cancel()

    def cancel(self) -> None:
        self._deadline_s = self._next_attempt_s = -math.inf
        self._pause_s = self._core.limits.drain_timeout_s

    def find_start_obstacle(self, now_s: float) -> str | None:
        is_due = now_s >= self._next_attempt_s
        return find_drain_obstacle(self._core, now_s) or (None if is_due else "the others have not removed it yet")

    def start_attempt(self, now_s: float) -> None:
        """The caller appends an entry first, so that the member counts as drained only once both peers have synced."""
        timeout_s = self._core.limits.drain_timeout_s
        self._deadline_s, self._next_attempt_s = now_s + timeout_s, now_s + timeout_s + self._pause_s
        self._pause_s = min(2 * self._pause_s, MAX_DRAIN_PAUSE_FACTOR * timeout_s)

    def should_drain(self, now_s: float) -> bool:
        return now_s < self._deadline_s and find_drain_obstacle(self._core, now_s) is None


def can_add_member(core: ReplicationCore, now_s: float) -> bool:
    if len(core.membership.members) >= REPLICA_COUNT or not (core.is_in_standing and core.is_redundant):
        return False
    statuses = core.get_current_statuses(now_s)
    return len(statuses) == len(core.peers) and all(item.is_in_standing and item.is_redundant for item in statuses)


def rank_spares(
    records: Iterable[NodeRecord],
    membership: Membership,
    replaced_name: str | None,
    *,
    is_planned: bool = False,
    now_us: int = 0,
) -> list[NodeRecord]:
    """Return the nodes that may replace `replaced_name`, best first.

    Among equally placed ones, the shard's former members come first, and the spares of other shards last.
    A spare that has failed to join follows all others, and is omitted if the replacement `is_planned`.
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
    ranked = rank_replacements(
        by_node,
        membership.members,
        replaced_name,
        is_planned=is_planned,
        requires_two_domains=membership.requires_two_domains,
    )
    failed_ranks = {name: index + 1 for index, name in enumerate(membership.list_failed_spares(now_us))}
    ranked.sort(key=lambda node: failed_ranks.get(node.name, 0))
    return [by_node[node] for node in ranked if not (is_planned and node.name in failed_ranks)]
