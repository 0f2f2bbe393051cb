"""Keeps a log node that has started with an earlier shard map from storing readings. See journal/shard-map.md.

A move of areas waits until every member has saved its model, but a disk image can undo that on one of them.
"""

import asyncio
from collections.abc import Sequence

from gridtwin.ingest.server import IngestServer
from gridtwin.log.replica import Replica
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.status import fetch_node_status

POLL_INTERVAL_S = 0.2


async def confirm_model(context: NodeContext, replica: Replica, ingest: IngestServer) -> None:
    """Let `ingest` store entries once its model is known to lack no finished move.

    The replica needs the same nodes to confirm its epoch, so a current model delays no write for long.
    """
    while True:
        model_hash = ingest.models.active.catalog.system.content_hash
        # Without a confirmed epoch, the members may be those of an image, and have been replaced before the move.
        if replica.core.is_epoch_confirmed and await is_model_newest(context, replica.get_members(), model_hash):
            ingest.is_model_confirmed = True
            return
        await asyncio.sleep(POLL_INTERVAL_S)


async def is_model_newest(context: NodeContext, members: Sequence[NodeConfig], model_hash: str) -> bool:
    """Whether no peer has a later model, and two sources confirm `model_hash`: both peers, or one and the store.

    The metadata store alone proves nothing, because it can be lost or old together with this node's disk.
    """
    models, since_us = context.models, context.models.active_since_us
    if model_hash != models.system.content_hash:
        return False
    peers = [member for member in members if member.name != context.node.name]
    statuses = await asyncio.gather(*(fetch_node_status(peer, context.peers) for peer in peers))
    reports = [item.process.details for item in statuses if item.process and "model_hash" in item.process.details]
    if any(item["model_hash"] != model_hash and item.get("model_since_us", since_us) >= since_us for item in reports):
        await models.is_model_current(model_hash)  # If the store is outdated, the follower then asks the API nodes.
        return False
    return len(reports) == len(peers) or (bool(reports) and await models.is_model_current(model_hash))
