"""Keeps the load on the metadata store independent of the cluster's size."""

from gridtwin.runtime.config import ClusterConfig, NodeConfig

FULL_RATE_NODE_COUNT = 50


def get_poll_factor(config: ClusterConfig, node: NodeConfig) -> float:
    """Return by how much `node` lengthens its polling intervals and hedge delay.

    Only log nodes and workers are numerous, and no version or acknowledgement waits for their metadata requests.
    """
    return max(1.0, len(config.nodes) / FULL_RATE_NODE_COUNT) if node.role in ("log", "worker") else 1.0
