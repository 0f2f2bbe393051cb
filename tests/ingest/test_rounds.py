"""When a node reads its sockets, and how fast it lets gateways replay."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from gridtwin.ingest.replay_rate import MIN_REPLAY_RATE, ReplayRate
from gridtwin.ingest.rounds import RoundTimer
from gridtwin.protocol.ingest import ExpediteCommits
from tests.ingest.harness import TIMEOUT_S, wait_until


async def test_a_request_to_expedite_ends_the_wait_for_a_round():
    timer = RoundTimer(10 * TIMEOUT_S)
    waiting = asyncio.create_task(timer.wait_for_round(SimpleNamespace(had_input=True, had_bulk_input=False), 0.0))
    await asyncio.sleep(0.01)
    assert not waiting.done()
    while not waiting.done():
        timer.expedite_rounds(1.0)
        await asyncio.sleep(0.01)
    assert waiting.result() <= time.monotonic() + 0.001


async def test_only_the_replicas_with_live_batches_are_expedited(shard, monkeypatch):
    requests = []
    monkeypatch.setattr("gridtwin.ingest.steering._send_moves", lambda *_: None)
    async with shard.create_client() as client:
        address = client._delivery.live.link.connection.address
        server = shard.servers[(shard.addresses.index(address) + 1) % 3]
        get_peer = server._context.peers.get

        def record_requests(rpc_address):
            def notify(message):
                if isinstance(message, ExpediteCommits):
                    requests.append(rpc_address.port + 1)
                else:
                    get_peer(rpc_address).notify(message)

            return SimpleNamespace(notify=notify)

        server._context.peers.get = record_requests
        await wait_until(lambda: server.expedite_commits(time.monotonic() + 0.04) or requests)
    assert address.port in requests


def run_replay(rate, get_delays_s, is_replaying=True):
    """Return the rates of the second half of a minute."""
    rates = []
    for _ in range(300):
        rate.peer_live_delay_s, publication_delay_s, rate.load = get_delays_s(rate.readings_per_s * is_replaying)
        rate.record_publication_delay(publication_delay_s)
        rate.adjust_rate(is_replaying)
        rates.append(rate.readings_per_s)
    return rates[150:]


@pytest.mark.parametrize(
    "get_delays_s",
    [
        lambda rate: (0.005 + max(rate - 2e6, 0) * 2e-8, 0.01, 0.3),
        lambda rate: (0.005, 0.01 + max(rate - 2e6, 0) * 3e-8, 0.3),
        lambda rate: (0.005, 0.01, 0.3 + rate * 1.5e-7),
    ],
    ids=["the_writer's_commits", "the_commits_of_versions", "the_own_event_loop"],
)
def test_replay_settles_below_the_rate_that_delays_any_stage(get_delays_s):
    rate = ReplayRate()
    run_replay(rate, get_delays_s, is_replaying=False)
    rates = run_replay(rate, get_delays_s)
    assert 1.5e6 < sum(rates) / len(rates) < 2.5e6


def test_replay_that_starts_with_the_node_learns_the_delays_without_it():
    assert min(run_replay(ReplayRate(), lambda _: (0.02, 0.04, 0.3))) > 4 * MIN_REPLAY_RATE
