"""Keeps a log node that has started with an earlier shard map from storing readings. See journal/shard-map.md.

A move of areas waits until every member has saved its model, but a disk image can undo that on one of them.
"""

import asyncio

from gridtwin.ingest.server import IngestServer
from gridtwin.log.replica import Replica
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.status import fetch_node_status

POLL_INTERVAL_S = 0.2


async def confirm_model(context: NodeContext, replica: Replica, ingest: IngestServer) -> None:
    """Let `ingest` store entries once the metadata store, or every peer, shows that it lacks no finished move.

    The replica needs the same nodes to confirm its epoch, so a current model delays no write for long.
    """
    models = context.models
    while True:
        model_hash = ingest.models.active.catalog.system.content_hash
        if model_hash == models.system.content_hash and (
            models.has_followed_store or await _is_newest_in_shard(context, replica, model_hash, models.active_since_us)
        ):
            ingest.is_model_confirmed = True
            return
        await asyncio.sleep(POLL_INTERVAL_S)


async def _is_newest_in_shard(context: NodeContext, replica: Replica, model_hash: str, since_us: int) -> bool:
    """Return whether every peer has `model_hash`, or a model that was activated before `since_us`."""
    if not replica.core.is_epoch_confirmed:  # The image's members may have been replaced before the move.
        return False
    peers = [member for member in replica.get_members() if member.name != context.node.name]
    statuses = await asyncio.gather(*(fetch_node_status(peer, context.peers) for peer in peers))
    details = [status.process.details if status.process else {} for status in statuses]
    # A node of release 0.4.0 reports only the hash.
    return all(
        item.get("model_hash") == model_hash or item.get("model_since_us", since_us) < since_us for item in details
    )
