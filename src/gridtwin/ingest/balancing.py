"""Decides how many gateways a log node sends to another replica. It does no I/O and reads no clock.

An entry costs all three replicas CPU, whatever its size. So a replica sends its gateways to the shard's writer if that
has the CPU for all of them. Replicas that must write entries anyway equalize their loads. See journal/one-writer.md.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from gridtwin.protocol.ingest import PortLoad

BALANCING_INTERVAL_S = 0.25
LOAD_DECAY_S = 1.0
MAX_ACCEPTING_LOAD = 0.82
MAX_LOAD = 0.9
STREAM_LOAD = 0.06
"""The part of a replica's `port_load` that is spent for each round and entry, and does not move with its gateways."""
MIN_LOAD_DIFFERENCE = 0.2
CORRECTION_FACTOR = 0.1
"""The fraction of a difference of loads that one interval moves. A move shows in the loads after about a second."""
MAX_MOVE_COUNT = 128
"""In one interval."""
MIN_HEALTHY_DURATION_S = 3.0
MAX_HEALTHY_DURATION_S = 30.0
"""The time for which a node must be healthy before it accepts gateways doubles up to this if its faults recur."""
REPORT_LIFETIME_S = 1.0
MIN_STRETCHING_LOAD = 0.25
"""The sum of a shard's port loads from which several writers commit less often. At twice that, they do so in full."""


class MovePlan(NamedTuple):
    target_name: str
    gateway_count: int


class LoadBalancer:
    def __init__(self, name: str) -> None:
        self.own = PortLoad(name, 0.0, 0.0, 0, False)
        self._healthy_duration_s, self._required_duration_s = 0.0, MIN_HEALTHY_DURATION_S
        self._reports: dict[str, tuple[PortLoad, float]] = {}

    def record_own_load(
        self, load: float, port_load: float, gateway_count: int, is_healthy: bool, elapsed_s: float
    ) -> None:
        """The loads are those of PortLoad, in the last `elapsed_s`."""
        if self.own.is_accepting and not is_healthy:
            is_recurring = self._healthy_duration_s < self._required_duration_s + MAX_HEALTHY_DURATION_S
            doubled_s = min(2 * self._required_duration_s, MAX_HEALTHY_DURATION_S)
            self._required_duration_s = doubled_s if is_recurring else MIN_HEALTHY_DURATION_S
        self._healthy_duration_s = self._healthy_duration_s + elapsed_s if is_healthy else 0.0
        own, weight = self.own, 1 - math.exp(-min(elapsed_s, 2 * BALANCING_INTERVAL_S) / LOAD_DECAY_S)
        self.own = PortLoad(
            own.name,
            own.load + weight * (min(load, 1.0) - own.load),
            own.port_load + weight * (port_load - own.port_load),
            gateway_count,
            self._healthy_duration_s >= self._required_duration_s,
        )

    def record_report(self, report: PortLoad, now_s: float) -> None:
        self._reports[report.name] = report, now_s

    def list_reports(self, names: Sequence[str], now_s: float) -> list[PortLoad]:
        """Return the recent reports of the peers among `names`."""
        reports = (self._reports[name] for name in names if name in self._reports)
        return [report for report, received_s in reports if now_s - received_s < REPORT_LIFETIME_S]

    def plan_moves(self, names: Sequence[str], now_s: float) -> MovePlan | None:
        """`names` are the shard's members, with the writer first."""
        own = self.own
        if not own.gateway_count:
            return None
        reports = {report.name: report for report in (*self.list_reports(names, now_s), own)}
        writer, followers = reports.get(names[0]), [reports[name] for name in names[1:] if name in reports]
        candidates = {name for name, report in reports.items() if report.gateway_count}
        if writer is not None and (writer.is_accepting or writer.gateway_count):
            # Every replica computes the same division, so none sends gateways to one that is giving them up.
            gathered_load, candidates = writer.load, {writer.name}
            for follower in reversed([follower for follower in followers if follower.gateway_count]):
                combined_load = gathered_load + max(follower.port_load - STREAM_LOAD, 0.0)
                if combined_load < MAX_ACCEPTING_LOAD and writer.is_accepting:
                    gathered_load = combined_load
                    if follower is own:
                        return MovePlan(writer.name, MAX_MOVE_COUNT)
                elif combined_load > MAX_LOAD:
                    candidates.add(follower.name)
                elif follower is own and own.load <= MAX_LOAD:
                    return None
        target = _find_lighter_peer(own, [reports[name] for name in candidates])
        if target is None and own.load > MAX_LOAD:
            target = _find_lighter_peer(own, reports.values())
        if target is None:
            return None
        count = CORRECTION_FACTOR * (own.load - target.load) * own.gateway_count / max(own.port_load, 0.01)
        return MovePlan(target.name, min(math.ceil(count), MAX_MOVE_COUNT))


def compute_interval_factor(reports: Sequence[PortLoad]) -> float:
    """Return the multiple of the group commit interval: 1.5 with two equally busy writers, and 2 with three.

    Gateways spread when the CPU is short, and three times the entries would keep it so.
    """
    total_load = sum(report.port_load for report in reports)
    if total_load <= MIN_STRETCHING_LOAD:
        return 1.0
    writer_count = total_load**2 / sum(report.port_load**2 for report in reports)
    return 1 + (writer_count - 1) / 2 * min(total_load / MIN_STRETCHING_LOAD - 1, 1.0)


def _find_lighter_peer(own: PortLoad, reports: Iterable[PortLoad]) -> PortLoad | None:
    lighter = [report for report in reports if report.is_accepting and report.load < own.load - MIN_LOAD_DIFFERENCE]
    return min(lighter, key=lambda report: (report.load, report.name), default=None)
