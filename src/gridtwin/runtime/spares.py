"""Which spare may replace a member of a replicated group: a log shard, or the etcd members.

Two members on one host could acknowledge a write that is on one disk, so that never happens, unless the whole group is
on one host. Two members in one failure domain are a last resort, which ends when a spare in another domain runs.
A group that spans two domains never shrinks to one. See journal/automatic-repair.md.
"""

import asyncio
import math
from collections.abc import Iterable, Sequence
from pathlib import Path

from prometheus_client import Gauge

from gridtwin.files import write_file_atomically
from gridtwin.runtime.config import NodeConfig, normalize_domain
from gridtwin.runtime.context import NodeContext

PROBE_FILE_NAME = ".spare-probe"
PROBE_BYTES = 4096
CHECK_TIMEOUT_S = 5.0
"""For a spare's proof that it can join, which includes two syncs."""
FAILED_SPARE_TIMEOUT_COUNT = 10
"""A spare that has failed to join is avoided for this many times `replace_after_s`."""
HAS_SPARE = Gauge("gridtwin_member_has_spare", "0 while no running spare could replace this member if its host failed.")
HAS_SPARE.set(math.nan)
SHARES_DOMAIN = Gauge("gridtwin_member_shares_domain", "1 while a repair has left two members in this one's domain.")


def is_on_one_host(nodes: Iterable[NodeConfig]) -> bool:
    return len({normalize_domain(node.host) for node in nodes}) == 1


def rank_replacements(
    spares: Iterable[NodeConfig],
    members: Sequence[NodeConfig],
    replaced_name: str | None,
    *,
    is_planned: bool = False,
    requires_two_domains: bool = False,
) -> list[NodeConfig]:
    """Return the `spares` that may take the place of `replaced_name`, best first and otherwise in their order.

    A replacement that `is_planned` must leave the group in as many failure domains as before, and any other in two
    if it had two. `requires_two_domains` says so for a group whose replaced member has already left.
    """
    survivors = [member for member in members if member.name != replaced_name]
    domains, hosts = {node.domain for node in survivors}, {normalize_domain(node.host) for node in survivors}
    names, domain_count = {node.name for node in members}, len({node.domain for node in members})
    min_domain_count = max(domain_count if is_planned else min(domain_count, 2), 2 if requires_two_domains else 1)
    usable = (
        node
        for node in spares
        if node.name not in names
        and (normalize_domain(node.host) not in hosts or is_on_one_host(members))
        and len(domains | {node.domain}) >= min_domain_count
    )
    return sorted(usable, key=lambda node: (node.domain in domains, normalize_domain(node.host) in hosts))


def find_misplaced_member(members: Sequence[NodeConfig]) -> NodeConfig | None:
    """Return the last member that shares its failure domain with an earlier one, unless all are on one host."""
    domains = [node.domain for node in members]
    misplaced = [node for index, node in enumerate(members) if node.domain in domains[:index]]
    return misplaced[-1] if misplaced and (len(set(domains)) > 1 or not is_on_one_host(members)) else None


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


class DiskProbe:
    """Shows whether a spare can store. Concurrent calls share one write, so a hung disk blocks only one thread."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / PROBE_FILE_NAME
        self._task: asyncio.Task[str | None] | None = None

    async def find_problem(self) -> str | None:
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(asyncio.to_thread(self._write_file))
        return await asyncio.shield(self._task)

    def _write_file(self) -> str | None:
        try:
            write_file_atomically(self._path, bytes(PROBE_BYTES))
            self._path.unlink()
        except OSError as error:
            return f"it cannot write to its disk: {error}"
        return None
