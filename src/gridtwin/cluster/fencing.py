"""Keeps a node from serving clients while its own metadata store belongs to another incarnation.

A restore reuses the addresses, so the log nodes that it has not replaced would otherwise keep acknowledging readings
that the restored cluster never gets. Only the store's addresses count: a trial restore must not stop production.
"""

import asyncio
import contextlib
from typing import NoReturn

import structlog

from gridtwin.cluster.probes import fetch_monitoring_header
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.files import write_file_atomically
from gridtwin.log.head.checked_store import get_polled_store
from gridtwin.log.head.manifest import HEAD_KEY
from gridtwin.metadata.polling import get_poll_factor
from gridtwin.runtime.context import NodeContext

INCARNATION_HEADER = "Gridtwin-Incarnation"
FENCE_NAME = "fenced"
"""In the node's directory. It keeps the node from starting while the store is unreachable."""
POLL_INTERVAL_S = 1.0
PROBE_TIMEOUT_S = 1.0

logger = structlog.get_logger()


async def wait_while_fenced(context: NodeContext) -> None:
    path, is_reported = context.data_directory / FENCE_NAME, False
    while not (is_own := await _is_own_store(context)) and (is_own is not None or path.exists()):
        if not is_reported:
            logger.error("node_fenced", error=_set_fence(context))
            is_reported = True
        await asyncio.sleep(POLL_INTERVAL_S)
    path.unlink(missing_ok=True)


async def watch_store(context: NodeContext) -> NoReturn:
    """Raise an error, which ends the node, once the store belongs to another incarnation."""
    while True:
        await asyncio.sleep(POLL_INTERVAL_S * get_poll_factor(context.config, context.node))
        if (context.data_directory / FENCE_NAME).exists():
            continue  # The role has not started.
        with contextlib.suppress(GridtwinError, TimeoutError):
            # Another incarnation's store has no head under this node's prefix, or refuses the node.
            if await asyncio.wait_for(get_polled_store(context.metadata).get(HEAD_KEY), PROBE_TIMEOUT_S) is not None:
                continue
        if await _is_own_store(context) is False:
            raise UnavailableError(_set_fence(context))


async def _is_own_store(context: NodeContext) -> bool | None:
    """Return what most of the store's nodes say, or None if too few answer."""
    nodes = context.config.get_nodes("metadata") + context.config.get_nodes("etcd")
    probes = (
        asyncio.to_thread(
            fetch_monitoring_header, context.security, node, "/health", INCARNATION_HEADER, PROBE_TIMEOUT_S
        )
        for node in nodes
    )
    votes = [value == str(context.config.incarnation_id) for value in await asyncio.gather(*probes) if value]
    return next((vote for vote in (True, False) if 2 * votes.count(vote) > len(nodes)), None)


def _set_fence(context: NodeContext) -> str:
    """Return the explanation for the node's log."""
    with contextlib.suppress(OSError):
        write_file_atomically(context.data_directory / FENCE_NAME)
    return (
        f"the metadata store is not of this node's incarnation_id={context.config.incarnation_id}; if the cluster was "
        "restored, give this host the new configuration and an empty data directory"
    )
