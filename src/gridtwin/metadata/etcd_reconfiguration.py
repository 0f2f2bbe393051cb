"""Keeps etcd at its number of members: the leader's node replaces a failed, drained or misplaced one with a spare.

Each step is one of etcd's own membership changes, which needs a quorum, so a minority can change nothing. A member is
removed before its successor is added. A step from two members to three leaves the quorum at two, so a learner would
not make it safer. See journal/automatic-repair.md.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

import structlog

from gridtwin.errors import UnavailableError
from gridtwin.metadata.etcd import EtcdStore
from gridtwin.metadata.factory import restrict_to_incarnation
from gridtwin.runtime.config import Address, ClusterConfig, NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.spares import (
    FAILED_SPARE_TIMEOUT_COUNT,
    SpareReport,
    find_misplaced_member,
    find_movable_member,
    rank_replacements,
)

DRAIN_PREFIX = "etcd/drains/"
"""A key with a node's name makes it leave, and keeps it from joining."""
ROUND_INTERVAL_S = 2.0
PROBE_TIMEOUT_S = 3.0
MAX_ROUND_S = 5.0
"""A longer round, as after a pause of this process, counts as this long."""
SHORTAGE_DELAY_S = 5.0
"""A member that has lost its disk removes and adds itself. No spare is added in between."""

Result = TypeVar("Result")
NodeCheck = Callable[[NodeConfig], Awaitable[bool]]

logger = structlog.get_logger()


class Member(NamedTuple):
    id: str
    peer_url: str
    name: str
    """Empty if it was added to a running store, and has never started."""
    has_started: bool


class Change(NamedTuple):
    node: NodeConfig
    is_addition: bool


def get_peer_url(node: NodeConfig) -> str:
    return f"https://{Address(node.host, node.ports[3])}"


def list_initial_members(config: ClusterConfig) -> list[NodeConfig]:
    """The store always has this many members."""
    return [node for node in config.get_nodes("etcd") if not node.is_spare]


async def fetch_members(store: EtcdStore, node: NodeConfig) -> list[Member]:
    """Raises UnavailableError unless `node` is a member in a quorum."""
    index = store.get_index(node.public_address)
    # In etcd 3.4 the member list is a local read. A linearizable read first brings that member up to date.
    await store.post(index, "kv/range", {"key": "AA=="})
    items: list[dict[str, Any]] = (await store.post(index, "cluster/member/list", {}))["members"]
    return [Member(item["ID"], item["peerURLs"][0], item.get("name", ""), "clientURLs" in item) for item in items]


async def fetch_members_from_any(store: EtcdStore, nodes: Sequence[NodeConfig]) -> tuple[NodeConfig, list[Member]]:
    """Also return the node that has answered."""

    async def ask_node(node: NodeConfig) -> tuple[NodeConfig, list[Member]]:
        return node, await fetch_members(store, node)

    return (await collect_results([ask_node(node) for node in nodes], 1))[0]


async def collect_results(calls: Sequence[Awaitable[Result]], count: int) -> list[Result]:
    """Return the first `count` results. Raises UnavailableError if fewer of `calls` succeed."""
    tasks, results, cause = [asyncio.ensure_future(call) for call in calls], [], ""
    try:
        for task in asyncio.as_completed(tasks):
            try:
                results.append(await task)
            except UnavailableError as error:
                cause = f": {error}"
            if len(results) == count:
                return results
        raise UnavailableError(f"{len(results)} etcd members are in a quorum; expected {count}{cause}")
    finally:
        for pending in tasks:
            pending.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def plan_change(
    members: Sequence[NodeConfig],
    spares: Sequence[NodeConfig],
    member_count: int,
    absence_s: Mapping[str, float],
    timeout_s: float,
    leaving_names: Collection[str],
    has_several_domains: bool = True,
) -> Change | None:
    """Return the next step towards `member_count` working members. It reads no clock and does no I/O.

    `spares` are running. `absence_s` has the members that do not answer, with the time for which they have not.
    """
    if len(members) > member_count:  # A member has added itself while a spare was added.
        absent = (node for node in members if node.name in absence_s)
        return Change(next(absent, None) or find_misplaced_member(members) or members[-1], False)
    # If more members are silent than a quorum allows, they are only slow, since this node has just had one.
    is_overloaded = 2 * len(absence_s) >= len(members)
    for node in members:
        is_failed = absence_s.get(node.name, 0.0) >= timeout_s and not is_overloaded
        if is_failed and len(members) > 2 and rank_replacements(spares, members, node.name):
            return Change(node, False)
    # Both of two members are in every quorum, however slow. Otherwise etcd refuses an addition during an absence.
    if len(members) < member_count and (len(members) == 2 or not absence_s):
        ranked = rank_replacements(spares, members, None, requires_two_domains=has_several_domains)
        return Change(ranked[0], True) if ranked else None
    if absence_s:  # A removal would cost the quorum.
        return None
    for node in members if len(members) > 2 else ():
        if node.name in leaving_names and rank_replacements(spares, members, node.name, is_planned=True):
            return Change(node, False)
    return None


class Reconfigurer:
    """Runs beside every member, so that a new leader knows for how long the others have been absent."""

    def __init__(self, context: NodeContext, store: EtcdStore, is_idle: NodeCheck, can_join: NodeCheck) -> None:
        self._context, self._store, self._is_idle, self._can_join = context, store, is_idle, can_join
        self._avoided_until_s: dict[str, float] = {}
        """For the spares that were added, and did not start."""
        self._report = SpareReport(context)
        self._absence_s: dict[str, float] = {}
        self._shortage_s = self._misplacement_s = 0.0

    async def run(self) -> None:
        self._absence_s, self._shortage_s, self._misplacement_s = {}, 0.0, 0.0
        previous_s, has_changed = time.monotonic(), False
        try:
            while True:
                await asyncio.sleep(0 if has_changed else ROUND_INTERVAL_S)
                elapsed_s, previous_s = min(time.monotonic() - previous_s, MAX_ROUND_S), time.monotonic()
                try:
                    has_changed = await self._run_round(elapsed_s)
                except UnavailableError as error:
                    logger.debug("etcd_reconfiguration_deferred", error=str(error))
                    has_changed = False
        finally:
            self._report.clear()

    async def _run_round(self, elapsed_s: float) -> bool:
        """Time counts only while this member is in a quorum. Returns whether the membership has changed."""
        config, own = self._context.config, self._context.node
        entries = {item.peer_url: item for item in await fetch_members(self._store, own)}
        nodes = config.get_nodes("etcd")
        members = [node for node in nodes if get_peer_url(node) in entries]
        if len(members) < len(entries):
            raise UnavailableError(f"peer_urls={sorted(entries)} are not all in this node's list of nodes")
        others = [node for node in nodes if node not in members]
        peers = [node for node in members if node.name != own.name] if others else []
        answers = await asyncio.gather(*map(self._is_in_quorum, peers), *map(self._is_idle, others))
        answering = [node for node, has_answered in zip(peers + others, answers, strict=True) if has_answered]
        spares, member_count = [node for node in others if node in answering], len(list_initial_members(config))
        self._absence_s = {
            node.name: self._absence_s.get(node.name, -elapsed_s) + elapsed_s for node in peers if node not in answering
        }
        self._shortage_s = (self._shortage_s + elapsed_s) * (len(members) < member_count)
        self._misplacement_s = (self._misplacement_s + elapsed_s) * bool(find_movable_member(spares, members))
        self._report.update(spares, members)
        timeout_s = config.log.replace_after_s
        for node in members:
            if not entries[get_peer_url(node)].has_started and self._absence_s.get(node.name, 0.0) >= timeout_s / 2:
                self._avoided_until_s[node.name] = time.monotonic() + FAILED_SPARE_TIMEOUT_COUNT * timeout_s
        if not (spares or len(members) > member_count):
            return False
        if (await self._post("maintenance/status", {})).get("leader") != entries[get_peer_url(own)].id:
            return False
        drains = await restrict_to_incarnation(self._store, config).list_prefix(DRAIN_PREFIX)
        leaving_names = {key.removeprefix(DRAIN_PREFIX) for key in drains}
        spares = [node for node in spares if node.name not in leaving_names]
        if change := self._choose_change(members, spares, leaving_names):
            verdicts = await asyncio.gather(*map(self._can_join, spares))
            change = self._choose_change(members, list(itertools.compress(spares, verdicts)), leaving_names)
        if change is None or (change.is_addition and self._shortage_s < SHORTAGE_DELAY_S):
            return False
        await self._apply_change(change, entries)
        return True

    def _choose_change(
        self, members: Sequence[NodeConfig], spares: Sequence[NodeConfig], leaving_names: set[str]
    ) -> Change | None:
        """A spare that has failed to join is the last choice for a repair, and no working member leaves for it."""
        config = self._context.config
        member_count, timeout_s = len(list_initial_members(config)), config.log.replace_after_s
        is_spread = len({node.domain for node in list_initial_members(config)}) > 1
        preferred = [node for node in spares if self._avoided_until_s.get(node.name, 0.0) <= time.monotonic()]
        if self._misplacement_s >= timeout_s / 2 and (movable := find_movable_member(preferred, members)):
            leaving_names = leaving_names | {movable.name}
        change = plan_change(members, preferred, member_count, self._absence_s, timeout_s, leaving_names, is_spread)
        return change or plan_change(members, spares, member_count, self._absence_s, timeout_s, (), is_spread)

    async def _apply_change(self, change: Change, entries: Mapping[str, Member]) -> None:
        peer_url, name = get_peer_url(change.node), change.node.name
        if change.is_addition:
            await self._post("cluster/member/add", {"peerURLs": [peer_url]})
            logger.warning("etcd_member_added", name=name)
        elif name == self._context.node.name:  # Its successor removes it, without an election timeout.
            successor = next(item for item in entries.values() if item.peer_url != peer_url and item.has_started)
            await self._post("maintenance/transfer-leadership", {"targetID": successor.id})
        else:
            await self._post("cluster/member/remove", {"ID": entries[peer_url].id})
            logger.warning("etcd_member_removed", name=name, absence_s=self._absence_s.get(name))
            self._shortage_s = SHORTAGE_DELAY_S

    async def _post(self, method: str, request: dict[str, Any]) -> dict[str, Any]:
        return await self._store.post(self._store.get_index(self._context.node.public_address), method, request)

    async def _is_in_quorum(self, node: NodeConfig) -> bool:
        with contextlib.suppress(UnavailableError, TimeoutError):
            request = self._store.post(self._store.get_index(node.public_address), "kv/range", {"key": "AA=="})
            await asyncio.wait_for(request, PROBE_TIMEOUT_S)
            return True
        return False
