"""Applies a scenario's node faults to a cluster on this machine."""

import ctypes
import os
import shutil
import subprocess
import threading
from concurrent.futures import Future, ThreadPoolExecutor

from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import GridtwinError, InvalidInputError
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.simulator.scenario import NodeFaultSpec, Scenario
from gridtwin.verification.clock import read_time_us

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 50_000
"""A node that will be cut off runs under a group ID of its own, by which nftables recognizes its sockets."""
ISOLATION_TOOLS = ("ip", "nft", "setpriv")


def find_fault_node(config: ClusterConfig, fault: NodeFaultSpec) -> NodeConfig:
    nodes = config.get_nodes(fault.role)
    if fault.index >= len(nodes):
        raise InvalidInputError(f"a node fault has index={fault.index}, but there are {len(nodes)} {fault.role} nodes")
    return nodes[fault.index]


def enter_network_namespace(scenario: Scenario) -> None:
    """If the scenario cuts nodes off, move this thread and its future children to a new network with only loopback.

    Packet filter rules then affect this run alone, and disappear with it.
    """
    if not any(fault.action == "cut_off" for fault in scenario.node_faults):
        return
    if missing := [tool for tool in ISOLATION_TOOLS if shutil.which(tool) is None]:
        raise GridtwinError(f"action='cut_off' needs the commands {missing} (packages iproute2, nftables, util-linux)")
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise GridtwinError(f"action='cut_off' needs root for a network namespace: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def get_group_id(config: ClusterConfig, node: NodeConfig) -> int:
    return FIRST_GROUP_ID + config.nodes.index(node)


def build_command_prefixes(scenario: Scenario, config: ClusterConfig) -> dict[str, list[str]]:
    faults = [(fault.action, find_fault_node(config, fault)) for fault in scenario.node_faults]
    return {
        node.name: ["setpriv", "--regid", str(get_group_id(config, node)), "--keep-groups"]
        for action, node in faults
        if action == "cut_off"
    }


class FaultInjector:
    """Runs each fault in a thread of its own, so that faults can overlap."""

    def __init__(self, scenario: Scenario, supervisor: Supervisor, start_time_us: int) -> None:
        self._supervisor, self._is_cancelled = supervisor, threading.Event()
        self._executor = ThreadPoolExecutor(max(1, len(scenario.node_faults)))
        self._futures: list[Future[bool]] = [
            self._executor.submit(self._run_fault, fault, start_time_us + scenario.get_offset_us(fault.start_s))
            for fault in scenario.node_faults
            if fault.start_s < scenario.duration_s
        ]

    def finish(self) -> int:
        """Cancel what is pending, and return the number of faults that were applied."""
        self._is_cancelled.set()
        self._executor.shutdown()
        return sum(future.result() for future in self._futures)

    def _run_fault(self, fault: NodeFaultSpec, start_us: int) -> bool:
        supervisor = self._supervisor
        node = find_fault_node(supervisor.config, fault)
        if self._is_cancelled.wait((start_us - read_time_us()) / 1e6):
            return False
        if fault.action == "cut_off":
            self._cut_off(node)
        elif fault.action == "pause":
            supervisor.pause_node(node.name)
        elif fault.action == "restart":
            supervisor.stop_node(node.name)
        else:
            supervisor.kill_node(node.name, restart=False)
        self._is_cancelled.wait((start_us - read_time_us()) / 1e6 + fault.duration_s)
        if fault.action == "cut_off":
            _apply_rules(f"delete table inet cut_off_{node.port}")
        elif fault.action == "pause":
            supervisor.resume_node(node.name)
        elif fault.action == "wipe":
            supervisor.wipe_node(node.name)
        else:
            supervisor.start_node(node.name)
        return True

    def _cut_off(self, node: NodeConfig) -> None:
        """Drop what the node sends, and what is sent to its listeners or to any port from which it has since sent."""
        _apply_rules(
            f"""table inet cut_off_{node.port} {{
                set ports {{ type inet_service; flags dynamic; elements = {{ {node.port}, {node.port + 1} }}; }}
                chain output {{
                    type filter hook output priority 0;
                    meta skgid {get_group_id(self._supervisor.config, node)} add @ports {{ tcp sport }}
                }}
                chain input {{
                    type filter hook input priority 0;
                    tcp dport @ports drop
                    tcp sport @ports drop
                }}
            }}"""
        )


def _apply_rules(rules: str) -> None:
    result = subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, capture_output=True, check=False)
    if result.returncode != 0:
        raise GridtwinError(f"nft failed with exit code {result.returncode}: {result.stderr.strip()}")
