"""A writer on a slow machine gives its gateways to the replicas on other machines."""

from unittest.mock import Mock

import pytest

from gridtwin.ingest.balancing import BALANCING_INTERVAL_S
from gridtwin.ingest.steering import GatewaySteering
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.ingest import PortLoad
from gridtwin.runtime.config import NodeConfig

PROMPT_ROUNDS_S = [0.01] * 20


def steer_gateways(mean_rounds_s, hosts="abc", accepting_indices=(1, 2)):
    """Return the members, the last report of the writer, and what each of its 300 gateways was sent."""
    members = [NodeConfig(f"log-0-{i}", "log", 7400 + 4 * i, host, shard=0) for i, host in enumerate(hosts)]
    steering = GatewaySteering(members[0].name, Mock(shard=0, get_members=lambda: members))
    connections = {Mock(next_move_s=0.0, move_interval_s=1.0) for _ in range(300)}
    for step, mean_round_s in enumerate(mean_rounds_s):
        now_s = step * BALANCING_INTERVAL_S
        for index in (1, 2):
            steering.balancer.record_report(PortLoad(members[index].name, 0.3, 0, 0, index in accepting_indices), now_s)
        steering.record_round(mean_round_s)
        report = steering.steer_gateways(connections, 0.0, now_s, BALANCING_INTERVAL_S)
    return members, report, [b"".join(call.args[0] for call in item.output.write.mock_calls) for item in connections]


@pytest.fixture(autouse=True)
def _stop_cpu_clock(monkeypatch):
    monkeypatch.setattr("gridtwin.ingest.steering.time", Mock(thread_time=lambda: 0.0))


def encode_moves(*members):
    return b"".join(wire.encode_control(wire.Move(member.public_address)) for member in members)


def test_all_gateways_are_divided_between_the_other_replicas():
    (_, second, third), report, messages = steer_gateways(PROMPT_ROUNDS_S + [0.025] * 3)
    assert messages.count(encode_moves(second, third)) == messages.count(encode_moves(third, second)) == 150
    assert not report.is_accepting


@pytest.mark.parametrize("options", [{"hosts": "aab"}, {"accepting_indices": [2]}])
def test_only_an_accepting_replica_on_another_machine_gets_them(options):
    members, _, messages = steer_gateways(PROMPT_ROUNDS_S + [0.025] * 3, **options)
    assert set(messages) == {encode_moves(members[2])}


@pytest.mark.parametrize(
    ("mean_rounds_s", "hosts"),
    [([0.03, 0.03, 0.01] * 5, "abc"), ([0.03] * 20, "aaa"), ([0.03] * 20, ["127.0.0.1", "127.0.0.2", "127.0.0.3"])],
)
def test_gateways_stay_in_bursts_and_on_one_machine(mean_rounds_s, hosts):
    _, report, messages = steer_gateways(PROMPT_ROUNDS_S + mean_rounds_s, hosts)
    assert report.is_accepting
    assert not any(messages)
