"""The rules by which gateways gather at one replica, on a model of three nodes' loads."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from gridtwin.ingest.balancing import (
    BALANCING_INTERVAL_S,
    MAX_LOAD,
    MAX_MOVE_COUNT,
    MIN_LOAD_DIFFERENCE,
    STREAM_LOAD,
    LoadBalancer,
    MovePlan,
    compute_interval_factor,
)
from gridtwin.ingest.steering import GatewaySteering
from gridtwin.protocol.ingest import PortLoad

NAMES = ["writer", "b", "c"]
BASE_LOADS = {"writer": 0.1, "b": 0.25, "c": 0.25}


class ShardModel:
    def __init__(self, gateway_load):
        self.gateway_load = gateway_load
        self.counts = dict.fromkeys(NAMES, 500)
        self.unhealthy_names, self.silent_names = set(), set()
        self._balancers = {name: LoadBalancer(name) for name in NAMES}
        self._now_s = 0.0

    def get_load(self, name):
        return BASE_LOADS[name] + self.counts[name] * self.gateway_load

    def advance_time(self, duration_s):
        """Return the number of moves."""
        move_count = 0
        for _ in range(round(duration_s / BALANCING_INTERVAL_S)):
            self._now_s += BALANCING_INTERVAL_S
            for name in set(NAMES) - self.silent_names:
                balancer, is_healthy = self._balancers[name], name not in self.unhealthy_names
                port_load = self.counts[name] * self.gateway_load + STREAM_LOAD * bool(self.counts[name])
                balancer.record_own_load(
                    self.get_load(name), port_load, self.counts[name], is_healthy, BALANCING_INTERVAL_S
                )
                for other in set(NAMES) - {name}:
                    self._balancers[other].record_report(balancer.own, self._now_s)
            for name in NAMES:
                if name not in self.silent_names and (plan := self._balancers[name].plan_moves(NAMES, self._now_s)):
                    count = min(plan.gateway_count, self.counts[name])
                    self.counts[name] -= count
                    self.counts[plan.target_name] += count
                    move_count += count
        return move_count


def test_all_gateways_gather_at_a_writer_with_spare_cpu():
    model = ShardModel(0.0003)
    assert model.advance_time(10) == 1000
    assert model.counts["writer"] == 1500


@pytest.mark.parametrize(("gateway_load", "writer_count"), [(0.00055, 2), (0.0008, 2), (0.0011, 3)])
def test_a_busy_writer_sheds_gateways_and_the_division_is_stable(gateway_load, writer_count):
    model = ShardModel(0.0003)
    model.advance_time(10)
    model.gateway_load = gateway_load
    model.advance_time(20)
    assert all(model.get_load(name) <= MAX_LOAD for name in NAMES)
    loads = [model.get_load(name) for name in NAMES if model.counts[name]]
    assert len(loads) == writer_count
    assert max(loads) - min(loads) <= MIN_LOAD_DIFFERENCE
    assert model.advance_time(20) == 0
    model.gateway_load = 0.0003
    model.advance_time(20)
    assert model.counts["writer"] == 1500


def test_a_writer_with_the_cpu_for_one_of_two_replicas_takes_all_gateways_of_that_one():
    model = ShardModel(0.0006)
    model.advance_time(20)
    assert model.counts["c"] == 0
    assert abs(model.get_load("writer") - model.get_load("b")) <= MIN_LOAD_DIFFERENCE
    assert model.advance_time(20) == 0


def test_no_gateway_moves_while_every_replica_is_saturated():
    model = ShardModel(0.003)
    assert model.advance_time(20) == 0


@pytest.mark.parametrize("fault", ["unhealthy_names", "silent_names"])
def test_gateways_return_only_to_a_writer_that_has_been_healthy_for_a_while(fault):
    model = ShardModel(0.0003)
    model.advance_time(10)
    getattr(model, fault).add("writer")
    model.advance_time(2)
    model.counts = {"writer": 0, "b": 750, "c": 750}
    assert model.advance_time(10) == 0
    model.silent_names, model.unhealthy_names = set(), {"writer"}
    model.advance_time(BALANCING_INTERVAL_S)
    model.unhealthy_names = set()
    assert model.advance_time(2) == 0
    model.advance_time(10)
    assert model.counts["writer"] == 1500


def test_a_writer_keeps_its_gateways_after_a_stall_that_made_a_few_fail_over():
    model = ShardModel(0.0004)
    model.advance_time(10)
    model.unhealthy_names = {"writer"}
    model.counts = {"writer": 1480, "b": 10, "c": 10}
    assert model.advance_time(1) == 0
    model.unhealthy_names = set()
    assert model.advance_time(10) == 20
    assert model.counts["writer"] == 1500


def test_the_fixed_cost_of_a_replicas_rounds_does_not_prevent_gathering():
    balancer = LoadBalancer("b")
    balancer.own = PortLoad("b", 0.5, 0.12, 194, True)
    balancer.record_report(PortLoad("writer", 0.67, 0.47, 1306, True), 0.0)
    assert balancer.plan_moves(NAMES, 0.0) == MovePlan("writer", MAX_MOVE_COUNT)


def report_rounds(monkeypatch, mean_rounds_s):
    """Return a node's report after each balancing interval, which is filled with rounds of the given duration."""
    monkeypatch.setattr("gridtwin.ingest.steering.time", SimpleNamespace(thread_time=lambda: 0.0))
    monkeypatch.setattr("gridtwin.ingest.steering.order_writer_first", lambda *_: [])
    steering, reports = GatewaySteering("writer", Mock()), []
    for mean_round_s in mean_rounds_s:
        for _ in range(round(BALANCING_INTERVAL_S / max(mean_round_s, 0.02))):
            steering.record_round(mean_round_s)
        reports.append(steering.steer_gateways(set(), 0.0, 0.0, BALANCING_INTERVAL_S))
    return reports


def test_bursts_of_slow_rounds_count_neither_as_load_nor_as_faults(monkeypatch):
    reports = report_rounds(monkeypatch, [0.01] * 20 + [0.08, 0.08, 0.01, 0.01, 0.01, 0.01] * 10)
    assert all(report.is_accepting and report.load == 0 for report in reports[20:])


def test_a_node_with_persistently_slow_rounds_is_overloaded_until_they_end(monkeypatch):
    reports = report_rounds(monkeypatch, [0.01] * 20 + [0.08] * 20 + [0.01] * 32)
    assert reports[39].load > MAX_LOAD
    assert not reports[39].is_accepting
    assert reports[-1].is_accepting


def test_a_writer_whose_faults_recur_must_be_healthy_for_longer():
    balancer, waits_s = LoadBalancer("writer"), []
    for healthy_s in (60, 1, 1, 1, 1, 60):
        for _ in range(round(healthy_s / BALANCING_INTERVAL_S)):
            balancer.record_own_load(0.5, 0.4, 1500, True, BALANCING_INTERVAL_S)
        balancer.record_own_load(0.5, 0.4, 1500, False, BALANCING_INTERVAL_S)
        waits_s.append(0.0)
        while not balancer.own.is_accepting:
            balancer.record_own_load(0.1, 0.0, 0, True, BALANCING_INTERVAL_S)
            waits_s[-1] += BALANCING_INTERVAL_S
    assert waits_s == [3, 6, 12, 24, 30, 3]


@pytest.mark.parametrize(
    ("port_loads", "expected"),
    [
        ((0.0, 0.0, 0.0), 1.0),
        ((0.7, 0.0, 0.0), 1.0),
        ((0.05, 0.05, 0.05), 1.0),
        ((0.4, 0.4, 0.0), 1.5),
        ((0.3,) * 3, 2.0),
    ],
)
def test_only_several_busy_writers_commit_less_often(port_loads, expected):
    reports = [PortLoad(name, load, load, 1, True) for name, load in zip(NAMES, port_loads, strict=True)]
    assert compute_interval_factor(reports) == pytest.approx(expected)
