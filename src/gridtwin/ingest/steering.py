"""Measures the load of a log node's gateway port, and tells gateways to move as `balancing` decides."""

import heapq
import itertools
import operator
import statistics
import time
from collections import deque
from collections.abc import Iterable, Mapping

from gridtwin.errors import UnavailableError
from gridtwin.ingest import metrics
from gridtwin.ingest.balancing import BALANCING_INTERVAL_S, LoadBalancer
from gridtwin.ingest.connection import GatewayConnection
from gridtwin.log.entries import StreamKind
from gridtwin.log.replica import Replica
from gridtwin.log.writer_order import order_writer_first
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.ingest import PortLoad
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.tls_policy import is_loopback

STALL_S = 0.3
"""A round of reading that is this late makes gateways leave."""
MAX_MEAN_ROUND_S = 0.04
ROUND_HISTORY_LENGTH = 9
"""A node is starved if its mean round exceeded MAX_MEAN_ROUND_S in most of this many balancing intervals. Moving the
gateways takes seconds, so it cannot shorten the acknowledgements of a shorter burst."""
SLOW_MACHINE_ROUND_S = 0.02
SLOW_MACHINE_INTERVAL_COUNT = 3
"""A writer whose mean round exceeds SLOW_MACHINE_ROUND_S in so many intervals in a row gives its gateways to the
replicas on other machines, since every version waits for them. See journal/nine-machines.md."""
MAX_INCOMPLETE_S = 1.0
MAX_MOVE_INTERVAL_S = 8.0
"""The interval between two Move messages on one connection doubles up to this, for a gateway that does not follow."""


class GatewaySteering:
    def __init__(self, name: str, replica: Replica) -> None:
        self.balancer = LoadBalancer(name)
        self._replica = replica
        self._cpu_s, self._port_cpu_s = time.thread_time(), 0.0
        self._round_sum_s = self._max_round_s = 0.0
        self._round_count = 0
        self._mean_rounds_s = deque([0.0] * ROUND_HISTORY_LENGTH, ROUND_HISTORY_LENGTH)

    def record_round(self, duration_s: float) -> None:
        """`duration_s` runs from the scheduled time of a round of reading to the end of its group commit."""
        self._round_count += 1
        self._round_sum_s += duration_s
        self._max_round_s = max(self._max_round_s, duration_s)

    def list_peer_reports(self) -> list[PortLoad]:
        return self.balancer.list_reports([member.name for member in self._replica.get_members()], time.monotonic())

    def steer_gateways(
        self, active: set[GatewayConnection], port_cpu_s: float, now_s: float, elapsed_s: float
    ) -> PortLoad:
        """Return the report for the peers.

        `active` are the live connections with a batch in the last `elapsed_s`, and `port_cpu_s` is a running total.
        """
        port_load, self._port_cpu_s = (port_cpu_s - self._port_cpu_s) / elapsed_s, port_cpu_s
        cpu_s, self._cpu_s = self._cpu_s, time.thread_time()
        # On a busy machine every node waits for a core, and more writers would only add to that. So the wait counts
        # only while it delays the gateways persistently.
        self._mean_rounds_s.append(self._round_sum_s / max(self._round_count, 1))
        is_starved = statistics.median(self._mean_rounds_s) > MAX_MEAN_ROUND_S
        load = max(self._cpu_s - cpu_s, self._round_sum_s * is_starved) / elapsed_s
        members = {node.name: node for node in order_writer_first(self._replica.get_members(), self._replica.shard)}
        substitutes = self._list_substitutes(members, now_s) if active else []
        is_healthy = self._is_healthy(elapsed_s) and not is_starved and not substitutes
        self.balancer.record_own_load(load, port_load if active else 0.0, len(active), is_healthy, elapsed_s)
        self._round_sum_s = self._max_round_s = self._round_count = 0
        for connection in active:
            connection.active_s = now_s
        if substitutes:
            # A gateway leaves the writer only for its standby connection, so this starts no handshake.
            _send_moves(active, substitutes, len(active), now_s)
        elif (plan := self.balancer.plan_moves(list(members), now_s)) is not None:
            _send_moves(active, [members[plan.target_name]], plan.gateway_count, now_s)
        metrics.PORT_LOAD.set(self.balancer.own.load)
        metrics.ACTIVE_GATEWAYS.set(len(active))
        return self.balancer.own

    def _list_substitutes(self, members: Mapping[str, NodeConfig], now_s: float) -> list[NodeConfig]:
        """Return the accepting replicas on other machines if this node is the slow writer, the first of `members`."""
        name, recent_rounds_s = self.balancer.own.name, list(self._mean_rounds_s)[-SLOW_MACHINE_INTERVAL_COUNT:]
        if min(recent_rounds_s) <= SLOW_MACHINE_ROUND_S or next(iter(members), None) != name:
            return []
        reports = self.balancer.list_reports(list(members), now_s)
        peers = [members[report.name] for report in reports if report.is_accepting]
        return [peer for peer in peers if peer.host != members[name].host and not is_loopback(peer.host)]

    def _is_healthy(self, elapsed_s: float) -> bool:
        try:
            self._replica.check_writable(StreamKind.LIVE)
        except UnavailableError:
            return False
        lateness_s = max(self._max_round_s, elapsed_s - BALANCING_INTERVAL_S)
        return lateness_s < STALL_S and self._replica.is_complete(MAX_INCOMPLETE_S)


def _send_moves(connections: Iterable[GatewayConnection], targets: list[NodeConfig], count: int, now_s: float) -> None:
    """A gateway follows the first Move for which it has a connection, so the order of `targets` alternates."""
    moves = [wire.encode_control(wire.Move(target.public_address)) for target in targets]
    messages = itertools.cycle([b"".join(moves), b"".join(reversed(moves))])
    due = (connection for connection in connections if connection.next_move_s <= now_s)
    for connection in heapq.nsmallest(count, due, key=operator.attrgetter("next_move_s")):
        if now_s - connection.next_move_s > MAX_MOVE_INTERVAL_S:
            connection.move_interval_s = 1.0
        connection.next_move_s = now_s + connection.move_interval_s
        connection.move_interval_s = min(2 * connection.move_interval_s, MAX_MOVE_INTERVAL_S)
        connection.output.write(next(messages))
        metrics.MOVES.inc()
