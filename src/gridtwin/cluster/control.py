"""An administrator's operations on a running cluster, from any machine that has its secrets."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Sequence

from gridtwin.cluster.kernels import ProgressCallback, ignore_progress
from gridtwin.errors import UnavailableError
from gridtwin.protocol.rpc import RpcPool
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.security import Security
from gridtwin.runtime.status import NodeStatus, RestartNode, collect_statuses, fetch_node_status

POLL_INTERVAL_S = 0.2
SETTLING_TIME_S = 1.0
"""The pause after a node has returned, in which its peers and clients reconnect to it."""


@contextlib.asynccontextmanager
async def connect_to_nodes(config: ClusterConfig) -> AsyncIterator[RpcPool]:
    with contextlib.closing(RpcPool(Security.from_config(config))) as peers:
        yield peers


async def fetch_statuses(config: ClusterConfig) -> list[NodeStatus]:
    async with connect_to_nodes(config) as peers:
        return await collect_statuses(config, peers)


def is_healthy(status: NodeStatus) -> bool:
    """Return whether the node is ready and, if it is a replica, has caught up with its peers."""
    if status.process is None or not status.process.is_ready:
        return False
    return status.process.details.get("log", {}).get("state", "serving") in ("serving", "spare")


async def restart_nodes(
    config: ClusterConfig,
    names: Sequence[str] = (),
    timeout_s: float = 300.0,
    report_progress: ProgressCallback = ignore_progress,
) -> None:
    """Restart `names`, or all nodes, one at a time, and each only while the other nodes of its role are healthy.

    A node exits on request; its supervisor or systemd starts it again.
    """
    nodes = [config.get_node(name) for name in names] or list(config.nodes)
    async with connect_to_nodes(config) as peers:
        for index, node in enumerate(nodes):
            others = [other for other in config.get_nodes(node.role) if other != node]
            statuses = await asyncio.gather(*(fetch_node_status(other, peers) for other in others))
            if awaited := [
                other.name for other, status in zip(others, statuses, strict=True) if not is_healthy(status)
            ]:
                report_progress(f"Waiting up to {timeout_s:g} s until these nodes are healthy: {', '.join(awaited)}")
                await asyncio.gather(*(_wait_until_healthy(other, peers, timeout_s) for other in others))
            status = await fetch_node_status(node, peers)
            if status.process is None:
                raise UnavailableError(f"node {node.name} cannot be restarted: {status.error}")
            report_progress(f"Restarting {node.name} ({index + 1} of {len(nodes)})")
            await _wait_until_healthy(node, peers, timeout_s, replaced_instance_id=status.process.instance_id)
            await asyncio.sleep(SETTLING_TIME_S)


async def _wait_until_healthy(
    node: NodeConfig, peers: RpcPool, timeout_s: float, replaced_instance_id: str | None = None
) -> None:
    deadline_s = time.monotonic() + timeout_s
    while True:
        status = await fetch_node_status(node, peers)
        if status.process is not None and status.process.instance_id == replaced_instance_id:
            peers.get(node.rpc_address).notify(RestartNode(status.process.instance_id))
        elif is_healthy(status):
            return
        if time.monotonic() > deadline_s:
            raise UnavailableError(f"node {node.name} is not healthy after timeout_s={timeout_s:g}; the restart stops")
        await asyncio.sleep(POLL_INTERVAL_S)
