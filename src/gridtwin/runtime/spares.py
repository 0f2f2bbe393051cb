"""Which spare may replace a member of a replicated group: a log shard, or the etcd members.

Two members on one host could acknowledge a write that is on one disk, so that never happens, unless the whole group is
on one host. Two members in one failure domain are a last resort, which ends when a spare in another domain runs.
See journal/automatic-repair.md.
"""

import math
from collections.abc import Iterable, Sequence

from prometheus_client import Gauge

from gridtwin.runtime.config import NodeConfig, normalize_domain
from gridtwin.runtime.context import NodeContext

HAS_SPARE = Gauge("gridtwin_member_has_spare", "0 while no running spare could replace this member if its host failed.")
HAS_SPARE.set(math.nan)
SHARES_DOMAIN = Gauge("gridtwin_member_shares_domain", "1 while a repair has left two members in this one's domain.")


def is_on_one_host(nodes: Iterable[NodeConfig]) -> bool:
    return len({normalize_domain(node.host) for node in nodes}) == 1


def rank_replacements(
    spares: Iterable[NodeConfig], members: Sequence[NodeConfig], replaced_name: str | None, *, is_planned: bool = False
) -> list[NodeConfig]:
    """Return the `spares` that may take the place of `replaced_name`, best first and otherwise in their order.

    A replacement that `is_planned` must leave the group in as many failure domains as before.
    """
    survivors = [member for member in members if member.name != replaced_name]
    domains, hosts = {node.domain for node in survivors}, {normalize_domain(node.host) for node in survivors}
    names, min_domain_count = {node.name for node in members}, len({node.domain for node in members}) * is_planned
    usable = (
        node
        for node in spares
        if node.name not in names
        and (normalize_domain(node.host) not in hosts or is_on_one_host(members))
        and len(domains | {node.domain}) >= min_domain_count
    )
    return sorted(usable, key=lambda node: (node.domain in domains, normalize_domain(node.host) in hosts))


def find_misplaced_member(members: Sequence[NodeConfig]) -> NodeConfig | None:
    """Return the last member that shares its failure domain with an earlier one, unless all members share it."""
    domains = [node.domain for node in members]
    misplaced = [node for index, node in enumerate(members) if node.domain in domains[:index]]
    return misplaced[-1] if misplaced and len(set(domains)) > 1 else None


def find_movable_member(spares: Iterable[NodeConfig], members: Sequence[NodeConfig]) -> NodeConfig | None:
    """Return the misplaced member, if one of `spares` is in a failure domain that the group lacks."""
    has_free_domain = not {node.domain for node in spares} <= {node.domain for node in members}
    return find_misplaced_member(members) if has_free_domain else None


class SpareReport:
    """Tells a member's status and metrics whether the group could repair the loss of that member's host."""

    def __init__(self, context: NodeContext) -> None:
        self._node = context.node
        self._status: dict[str, bool] = {}
        context.add_status("repair", lambda: self._status)

    def update(self, running_spares: Iterable[NodeConfig], members: Sequence[NodeConfig]) -> None:
        if is_on_one_host(members):
            return self.clear()
        others = [node for node in running_spares if not is_on_one_host((node, self._node))]
        has_spare, misplaced = bool(rank_replacements(others, members, self._node.name)), find_misplaced_member(members)
        shares_domain = misplaced is not None and misplaced.name == self._node.name
        self._status = {"has_spare": has_spare, "shares_domain": shares_domain}
        HAS_SPARE.set(has_spare)
        SHARES_DOMAIN.set(shares_domain)

    def clear(self) -> None:
        self._status = {}
        HAS_SPARE.set(math.nan)
        SHARES_DOMAIN.set(0)
