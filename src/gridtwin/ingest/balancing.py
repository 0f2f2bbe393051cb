"""Decides how many gateways a log node sends to another replica. It does no I/O and reads no clock.

An entry costs all three replicas CPU, whatever its size. So the gateways gather at the shard's writer while that is
healthy and has CPU to spare, and leave any node that is short of it. See journal/one-writer.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from gridtwin.protocol.ingest import PortLoad

BALANCING_INTERVAL_S = 0.25
LOAD_DECAY_S = 1.0
MAX_ACCEPTING_LOAD = 0.7
MAX_LOAD = 0.85
MIN_LOAD_DIFFERENCE = 0.15
"""A node over MAX_LOAD keeps its gateways unless a peer's load is lower by this much."""
CORRECTION_FACTOR = 0.2
"""The fraction of the excess or spare load that one interval moves. A move shows in the loads after about a second."""
MAX_MOVE_COUNT = 128
"""In one interval."""
MIN_HEALTHY_DURATION_S = 3.0
REPORT_LIFETIME_S = 1.0


class MovePlan(NamedTuple):
    target_name: str
    gateway_count: int


class LoadBalancer:
    def __init__(self, name: str) -> None:
        self.own = PortLoad(name, 0.0, 0, False)
        self._healthy_duration_s = 0.0
        self._reports: dict[str, tuple[PortLoad, float]] = {}

    def record_own_load(self, load: float, gateway_count: int, is_healthy: bool, elapsed_s: float) -> None:
        """`load` is the fraction of the last `elapsed_s` for which the event loop was busy."""
        self._healthy_duration_s = self._healthy_duration_s + elapsed_s if is_healthy else 0.0
        weight = 1 - math.exp(-min(elapsed_s, 2 * BALANCING_INTERVAL_S) / LOAD_DECAY_S)
        load = self.own.load + weight * (min(load, 1.0) - self.own.load)
        self.own = PortLoad(self.own.name, load, gateway_count, self._healthy_duration_s >= MIN_HEALTHY_DURATION_S)

    def record_report(self, report: PortLoad, now_s: float) -> None:
        self._reports[report.name] = report, now_s

    def list_reports(self, names: Sequence[str], now_s: float) -> list[PortLoad]:
        """Return the recent reports of the peers among `names`."""
        reports = (self._reports[name] for name in names if name in self._reports)
        return [report for report, received_s in reports if now_s - received_s < REPORT_LIFETIME_S]

    def plan_moves(self, names: Sequence[str], now_s: float) -> MovePlan | None:
        """`names` are the shard's members, with the writer first."""
        own, peers = self.own, [report for report in self.list_reports(names, now_s) if report.is_accepting]
        if not own.gateway_count or not peers:
            return None
        # A load includes work that does not depend on the gateways, so both quotients are upper bounds.
        gateway_load = own.load / own.gateway_count
        if (target := peers[0]).name == names[0] and target.load < MAX_ACCEPTING_LOAD:
            moved_load = MAX_ACCEPTING_LOAD - target.load
            if target.gateway_count:
                gateway_load = min(gateway_load, target.load / target.gateway_count)
        else:
            target = min(peers, key=lambda report: report.load)
            if own.load < MAX_LOAD or own.load - target.load < MIN_LOAD_DIFFERENCE:
                return None
            moved_load = min(own.load - MAX_ACCEPTING_LOAD, (own.load - target.load) / 2)
        count = math.ceil(CORRECTION_FACTOR * moved_load / max(gateway_load, 1e-6))
        return MovePlan(target.name, min(count, MAX_MOVE_COUNT))
