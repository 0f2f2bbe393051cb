"""A former member offers what its disk holds to the present members, for as long as it is a spare.

It may hold the only copy of an entry whose other holder lost it unnoticed. Entries are immutable, so a member may take
them from any node; only acknowledgements are restricted to members.
"""

import asyncio
import contextlib
from collections.abc import Mapping
from typing import TYPE_CHECKING

import structlog

from gridtwin.errors import GridtwinError
from gridtwin.log.membership import fetch_membership
from gridtwin.log.messages import LogEntries
from gridtwin.log.store import SegmentStore
from gridtwin.log.transfer import CHANNEL, REPAIR_BYTES, OfferEntries, register_entry_reader
from gridtwin.runtime.config import NodeConfig

if TYPE_CHECKING:
    from gridtwin.runtime.context import NodeContext

OFFER_INTERVAL_S = 2.0
OFFER_TIMEOUT_S = 2.0
TRANSFER_PAUSE_S = 0.05
"""With REPAIR_BYTES for each round, a merge takes at most 160 MB/s."""

logger = structlog.get_logger()


async def donate_entries(context: "NodeContext", shard: int, store: SegmentStore, counts: Mapping[int, int]) -> None:
    """Run until cancelled. `counts` has the durable count of each stream in `store`."""
    register_entry_reader(context.server, store)
    while True:
        with contextlib.suppress(GridtwinError):
            membership, _ = await fetch_membership(context.metadata, context.config, shard)
            for member in membership.members:
                with contextlib.suppress(GridtwinError):
                    await _donate_to_member(context, member, shard, store, dict(counts))
        await asyncio.sleep(OFFER_INTERVAL_S)


async def _donate_to_member(
    context: "NodeContext", member: NodeConfig, shard: int, store: SegmentStore, counts: dict[int, int]
) -> None:
    """Return once the member misses nothing that is readable here, or makes no progress."""
    client = context.peers.get(member.rpc_address, CHANNEL, shard)
    previous_indexes = None
    while True:
        start_indexes = await client.call(OfferEntries(context.node, counts), dict[int, int], OFFER_TIMEOUT_S)
        if not start_indexes or start_indexes == previous_indexes:
            return
        previous_indexes = start_indexes
        stream_id, start_index = next(iter(start_indexes.items()))
        try:
            entries = await asyncio.to_thread(
                store.read_entries, stream_id, start_index, counts[stream_id], REPAIR_BYTES
            )
        except GridtwinError as error:
            logger.error("log_donation_unreadable", stream=f"{stream_id:016x}", index=start_index, error=str(error))
            del counts[stream_id]
            continue
        logger.warning("log_entries_donated", member=member.name, stream=f"{stream_id:016x}", count=len(entries))
        client.notify(LogEntries(context.node.name, stream_id, entries, True))
        await asyncio.sleep(TRANSFER_PAUSE_S)
