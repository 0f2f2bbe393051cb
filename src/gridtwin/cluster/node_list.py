"""The list of nodes travels in the signed registry, so every node learns of added and removed hosts.

The registry's list holds if its `nodes_revision` is higher than that of cluster.toml.
"""

import asyncio
import contextlib
from typing import TypeVar

import structlog
from msgspec.structs import replace

from gridtwin.cluster.registry_exchange import ask_nodes, select_sources
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.context import NodeContext
from gridtwin.runtime.registry import Registry
from gridtwin.runtime.rpc import RpcPool
from gridtwin.runtime.security import Security

REMOVAL_DELAY_S = 2.0
"""A removed node serves this much longer, until the others have stopped using it."""

Listing = TypeVar("Listing", ClusterConfig, Registry)

logger = structlog.get_logger()


def copy_node_list(source: ClusterConfig | Registry, target: Listing) -> Listing:
    return replace(target, nodes=source.nodes, added_shards=source.added_shards, nodes_revision=source.nodes_revision)


def merge_nodes(config: ClusterConfig, registry: Registry) -> ClusterConfig:
    if registry.nodes_revision <= config.nodes_revision:
        return config
    return copy_node_list(registry, config)


async def fetch_current_config(config: ClusterConfig) -> ClusterConfig:
    """For a command: return `config` with the newest list of nodes that its directory or a running node has."""
    security = Security.from_config(config)
    with contextlib.closing(RpcPool(security)) as peers:
        asked: set[NodeConfig] = set()
        while sources := set(select_sources(config := merge_nodes(config, security.credentials.registry))) - asked:
            security.set_nodes(config)
            await ask_nodes(security.credentials, peers, sources)
            asked |= sources
    return config


def follow_node_list(context: NodeContext) -> asyncio.Event:
    """Keep `context.config` current. The result is set when the node is no longer listed."""
    verifier, is_removed = context.security.credentials, asyncio.Event()

    def adopt_nodes() -> None:
        if (config := merge_nodes(context.config, verifier.registry)) is context.config:
            return
        logger.info("node_list_adopted", revision=config.nodes_revision, node_count=len(config.nodes))
        if (node := config.find_node(context.node.name)) is None:
            is_removed.set()
            return
        context.config, context.node = config, node
        for listener in context.node_listeners:
            listener(config)

    verifier.add_revocation_listener(adopt_nodes)
    adopt_nodes()
    return is_removed


async def wait_for_removal(is_removed: asyncio.Event) -> None:
    await is_removed.wait()
    await asyncio.sleep(REMOVAL_DELAY_S)
