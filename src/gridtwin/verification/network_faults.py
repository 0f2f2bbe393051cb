"""Cuts a node off with nftables, in a network namespace that confines the rules to one run."""

import contextlib
import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterator

from gridtwin.errors import GridtwinError
from gridtwin.runtime.config import ClusterConfig, NodeConfig

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 50_000
"""A node that will be cut off runs under a group ID of its own, by which nftables recognizes its sockets."""
REQUIRED_TOOLS = ("ip", "nft", "setpriv")

_INBOUND, _OUTBOUND = ("dport", "sport"), ("sport", "dport")
"""The header fields that hold the node's port and its peer's."""
DIRECTIONS = {"cut_off": (_INBOUND, _OUTBOUND), "cut_off_inbound": (_INBOUND,), "cut_off_outbound": (_OUTBOUND,)}


def create_namespace() -> None:
    if missing := [tool for tool in REQUIRED_TOOLS if shutil.which(tool) is None]:
        raise GridtwinError(f"action='cut_off' needs the commands {missing} (packages iproute2, nftables, util-linux)")
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise GridtwinError(f"action='cut_off' needs root for a network namespace: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def get_command_prefix(config: ClusterConfig, node: NodeConfig) -> list[str]:
    return ["setpriv", "--regid", str(_get_group_id(config, node)), "--keep-groups"]


@contextlib.contextmanager
def cut_off_node(config: ClusterConfig, node: NodeConfig, action: str) -> Iterator[None]:
    """Drop the packets of the node's listeners, and of each connection on which it has since sent.

    A connection is a pair of ports, because Linux gives one source port to several processes' connections.
    """
    table = f"table inet cut_off_{node.port}"
    drops = "\n".join(
        f"tcp {own} {node.ports[0]}-{node.ports[-1]} drop\ntcp {own} . tcp {peer} @connections drop"
        for own, peer in DIRECTIONS[action]
    )
    _apply_rules(
        f"""{table} {{
            set connections {{ type inet_service . inet_service; flags dynamic; }}
            chain output {{
                type filter hook output priority 0;
                meta skgid {_get_group_id(config, node)} add @connections {{ tcp sport . tcp dport }}
            }}
            chain input {{
                type filter hook input priority 0;
                {drops}
            }}
        }}"""
    )
    try:
        yield
    finally:
        _apply_rules(f"delete {table}")


def _get_group_id(config: ClusterConfig, node: NodeConfig) -> int:
    return FIRST_GROUP_ID + config.nodes.index(node)


def _apply_rules(rules: str) -> None:
    result = subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, capture_output=True, check=False)
    if result.returncode != 0:
        raise GridtwinError(f"nft failed with exit code {result.returncode}: {result.stderr.strip()}")
