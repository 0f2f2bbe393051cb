"""The rules by which gateways gather at one replica, on a model of three nodes' loads."""

import pytest

from gridtwin.ingest.balancing import BALANCING_INTERVAL_S, MAX_LOAD, MIN_LOAD_DIFFERENCE, LoadBalancer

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
                port_load = self.counts[name] * self.gateway_load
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
