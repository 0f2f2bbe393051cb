"""Gives a starting node the revocations that its disk may have lost, also while the metadata store is lost or down."""

import asyncio
import contextlib

from gridtwin.errors import UnavailableError
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.credentials import CredentialRecord, GetCredentialRecords

TIMEOUT_S = 1.0
RETRY_INTERVAL_S = 0.5
MAX_SOURCE_COUNT = 8
REPLY_COUNT = 2
"""One of them may be from a disk that is as empty as this node's."""


async def collect_revocations(context: NodeContext, has_asked: asyncio.Event) -> None:
    """Ask the API nodes and the nearest log nodes until REPLY_COUNT have answered. Sets `has_asked` after one round."""
    config, own_node = context.config, context.node
    log_nodes = sorted(config.get_nodes("log"), key=lambda node: node.shard != (own_node.shard or 0))
    nodes = (*config.get_nodes("api")[:MAX_SOURCE_COUNT], *log_nodes[:MAX_SOURCE_COUNT])
    pending = {node for node in nodes if node != own_node}
    max_pending_count = max(0, len(pending) - REPLY_COUNT)

    async def ask_node(node: NodeConfig) -> None:
        with contextlib.suppress(UnavailableError):
            client = context.peers.get(node.rpc_address)
            records = await client.call(GetCredentialRecords(), list[CredentialRecord], TIMEOUT_S)
            context.security.credentials.add_records(records)
            pending.discard(node)

    while len(pending) > max_pending_count:
        await asyncio.gather(*map(ask_node, list(pending)))
        has_asked.set()
        await asyncio.sleep(RETRY_INTERVAL_S)
    has_asked.set()
