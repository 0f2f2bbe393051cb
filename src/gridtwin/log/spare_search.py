"""Finds a spare that has shown that it can join a shard: it writes its disk, and reaches the store and the members."""

import asyncio
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from gridtwin.errors import GridtwinError
from gridtwin.log.formatting import fetch_log_statuses
from gridtwin.log.identity import IdentityFile
from gridtwin.log.membership import Membership, NodeRecord, fetch_node_records, update_node_record
from gridtwin.log.reconfiguration import rank_spares
from gridtwin.log.status import GetLogStatus, LogNodeStatus
from gridtwin.runtime.metadata_store import MetadataStore
from gridtwin.runtime.spares import CHECK_TIMEOUT_S

if TYPE_CHECKING:
    from gridtwin.runtime.context import NodeContext

MAX_PROBED_SPARE_COUNT = 16
"""At once. A machine that is gone answers no request, so asking its spares in turn would take a second for each."""


class Spare(NamedTuple):
    record: NodeRecord
    instance_id: int | None


class SpareSearch:
    def __init__(self, context: "NodeContext", identity: IdentityFile) -> None:
        self._context, self._identity = context, identity
        self.problems: dict[str, str] = {}
        """Of the running spares that the last search has passed over, by name."""

    async def claim_spare(self, membership: Membership, replaced_name: str | None, is_planned: bool) -> Spare | None:
        """Return a spare that is reserved for this shard, or None if there is none."""
        metadata = self._context.metadata
        for spare in await self.find_spares(metadata, membership, replaced_name, is_planned):
            record = spare.record
            if record.shard is not None or await update_node_record(metadata, record.node.name, _claim(membership)):
                return spare
        return None

    async def find_spares(
        self, metadata: MetadataStore, membership: Membership, replaced_name: str | None, is_planned: bool
    ) -> list[Spare]:
        """Return the best few that could take the place of `replaced_name` now."""
        records, now_us = await fetch_node_records(metadata), self._context.clock.get_time_us()
        records = rank_spares(records, membership, replaced_name, is_planned=is_planned, now_us=now_us)
        peer_names, self.problems = [name for name in membership.names if name != replaced_name], {}
        for start in range(0, len(records), MAX_PROBED_SPARE_COUNT):
            running = await self._find_running_spares(records[start : start + MAX_PROBED_SPARE_COUNT], membership)
            verdicts = await asyncio.gather(*(self._can_join(spare, peer_names) for spare in running))
            if any(verdicts):
                return [spare for spare, can_join in zip(running, verdicts, strict=True) if can_join]
        return []

    async def _find_running_spares(self, records: Sequence[NodeRecord], membership: Membership) -> list[Spare]:
        statuses = await fetch_log_statuses((record.node for record in records), self._context.peers)
        return [
            Spare(record, status.spare_instance_id)
            for record in records
            if (status := statuses.get(record.node.name)) is not None
            and status.state == "spare"
            and status.former_shard in (None, membership.shard)
            and status.record_version >= self._identity.value.common_record_version
        ]

    async def _can_join(self, spare: Spare, peer_names: list[str]) -> bool:
        node, request = spare.record.node, GetLogStatus(future_peers=peer_names)
        try:
            client = self._context.peers.get(node.rpc_address)
            problem = (await client.call(request, LogNodeStatus, CHECK_TIMEOUT_S)).join_problem
        except GridtwinError as error:
            problem = str(error)
        if problem is not None:
            self.problems[node.name] = problem
        return problem is None


def _claim(membership: Membership) -> Callable[[NodeRecord | None], NodeRecord | None]:
    def claim_record(record: NodeRecord | None) -> NodeRecord | None:
        if record is None or record.shard not in (None, membership.shard):
            return None
        return msgspec.structs.replace(record, shard=membership.shard)

    return claim_record
