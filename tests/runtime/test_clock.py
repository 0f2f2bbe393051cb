import asyncio
from types import SimpleNamespace

import pytest

from gridtwin.cluster.layout import Layout
from gridtwin.cluster.placement import place_nodes
from gridtwin.errors import UnavailableError
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.clock import ClusterClock, WallTime, select_candidates
from gridtwin.runtime.config import ClusterConfig

HOUR_US = 3_600_000_000
EPOCH_US = 1_800_000_000_000_000
LATENCY_US = 500


class SimulatedNode:
    def __init__(self, local_error_us):
        self.monotonic_us = 0
        self.local_error_us = local_error_us
        self.clock = ClusterClock(lambda: EPOCH_US + self.monotonic_us + self.local_error_us, lambda: self.monotonic_us)

    def poll_sources(self, errors_us, reply_delay_us=LATENCY_US):
        for index, error_us in enumerate(errors_us):
            sent_us = self.monotonic_us
            self.monotonic_us += LATENCY_US + reply_delay_us
            self.clock.add_sample(str(index), sent_us, EPOCH_US + sent_us + LATENCY_US + error_us, self.monotonic_us)
        return self.clock.adopt_median([str(index) for index in range(len(errors_us))], candidate_count=5)

    def get_error_us(self):
        return abs(self.clock.get_time_us() - EPOCH_US - self.monotonic_us)


@pytest.mark.parametrize("error_us", [HOUR_US, -HOUR_US])
@pytest.mark.parametrize("source_count", [3, 4, 5])
def test_one_wrong_clock_changes_nothing(error_us, source_count):
    errors_us = [error_us] + [0] * (source_count - 1)
    wrong_at_start = SimulatedNode(error_us)
    assert wrong_at_start.poll_sources(errors_us)
    assert wrong_at_start.get_error_us() <= LATENCY_US

    stepped_later = SimulatedNode(0)
    stepped_later.poll_sources([0] * source_count)
    stepped_later.local_error_us = error_us
    assert stepped_later.get_error_us() == 0
    assert stepped_later.poll_sources(errors_us)
    assert stepped_later.get_error_us() == 0
    assert stepped_later.clock.get_local_error_us() == error_us


def test_minority_cannot_set_the_time():
    node = SimulatedNode(0)
    assert not node.poll_sources([HOUR_US])
    assert not node.poll_sources([-HOUR_US, 0])
    assert not node.clock.synchronized.is_set()
    assert node.get_error_us() == 0
    assert node.poll_sources([0, 0])


def test_slow_replies_add_no_error():
    node = SimulatedNode(0)
    node.poll_sources([0, 0, 0], reply_delay_us=900_000)
    assert node.get_error_us() == 0


def test_majority_is_followed():
    node = SimulatedNode(0)
    node.poll_sources([HOUR_US, HOUR_US, 0])
    assert abs(node.get_error_us() - HOUR_US) <= LATENCY_US


def test_each_failure_domain_has_one_vote():
    nodes = place_nodes(Layout(), [f"host{index}@rack{index % 4}" for index in range(12)])
    assert sorted(node.domain for node in select_candidates(ClusterConfig(1, nodes))) == [f"rack{i}" for i in range(4)]


async def test_any_running_node_of_a_domain_supplies_its_clock():
    config = ClusterConfig(1, place_nodes(Layout(metadata="etcd"), [f"host{i}@site{i % 3}" for i in range(6)]))
    lost_hosts = {node.host for node in select_candidates(config)[:2]}

    def get_client(address):
        async def call(*_):
            if address.host in lost_hosts:
                raise UnavailableError("the host is down")
            return WallTime(get_system_time_us())

        return SimpleNamespace(call=call)

    clock = ClusterClock()
    task = asyncio.create_task(clock.follow(config, SimpleNamespace(get=get_client)))
    try:
        await asyncio.wait_for(clock.synchronized.wait(), 20)
    finally:
        task.cancel()
