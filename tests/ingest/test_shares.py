"""One gateway cannot take a node's bandwidth, disk or descriptors."""

import asyncio
import time

import numpy as np
import pytest

from gridtwin.ingest import polling, shares
from gridtwin.ingest.shares import GatewayShares
from gridtwin.ingest.validation import RESULT_DTYPE, Verdict
from gridtwin.protocol.batch import MAX_BATCH_SIZE
from gridtwin.runtime.config import IngestConfig
from tests.ingest.harness import start_shard, wait_until
from tests.ingest.test_server import create_large_message, create_message
from tests.telemetry.support import get_gateway

MAX_BYTES_PER_S = IngestConfig().max_gateway_bytes_per_s


def offer_bytes(gateway_shares, rates, verdict=Verdict.LIVE, free_bytes=np.inf):
    """Offer each of `rates` for 0.1 s, and return the fraction that is stored and the remaining `free_bytes`."""
    stored_bytes = 0
    for bytes_per_s in rates:
        results = np.zeros(-(-int(bytes_per_s / 10) // MAX_BATCH_SIZE), RESULT_DTYPE)
        results["verdict"], results["size"] = verdict, bytes_per_s / 10 / len(results)
        gateway_shares.check_batches(results, free_bytes - stored_bytes)
        stored_bytes += int(results["size"][results["verdict"] == verdict].sum(dtype=np.int64))
        gateway_shares.advance_time(0.1)
    return stored_bytes * 10 / sum(rates), free_bytes - stored_bytes


@pytest.fixture
def gateway_shares():
    return GatewayShares(np.array([233]), MAX_BYTES_PER_S)


def test_the_busiest_gateway_of_the_storm_is_never_refused(gateway_shares):
    rates = ([45e6] * 60 + [5e6] * 540) * 5
    assert offer_bytes(gateway_shares, rates, free_bytes=50e9)[0] == pytest.approx(1, abs=1e-4)


def test_four_hours_of_the_busiest_gateway_are_replayed_in_ten_minutes(gateway_shares):
    assert offer_bytes(gateway_shares, [20e6] * 6000, Verdict.REPLAY, 25e9)[0] == pytest.approx(1, abs=1e-4)


def test_a_flood_is_limited_to_the_rate(gateway_shares):
    fraction, _ = offer_bytes(gateway_shares, [200e6] * 600)
    assert fraction * 200e6 * 60 == pytest.approx(MAX_BYTES_PER_S * (60 + shares.BURST_S), rel=0.02)


def test_a_flood_leaves_most_of_a_small_disk_and_normal_traffic_goes_on(gateway_shares):
    _, free_bytes = offer_bytes(gateway_shares, [200e6] * 600, free_bytes=500e6)
    assert free_bytes > 390e6
    gateway_shares.advance_time(30)
    assert offer_bytes(gateway_shares, [20e3] * 600, free_bytes=1e6 + 20e3 * 60)[0] == 1


@pytest.mark.parametrize(("free_bytes", "cause"), [(np.inf, "overloaded"), (1e6, "unavailable")])
async def test_a_gateway_over_its_share_is_refused_and_another_is_not(shard, free_bytes, cause):
    shard.logs[0].free_bytes = free_bytes
    shard.servers[0]._shares.max_bytes_per_s = 100_000.0 if free_bytes == np.inf else 1e9
    start_s, responses = time.monotonic(), []
    greedy, other = await shard.connect("gw-a"), await shard.connect("gw-b")
    while not responses or isinstance(responses[-1], int):
        # The third batch is refused at the latest. The rate share regains less than one batch per second.
        assert len(responses) < min(3 + int(time.monotonic() - start_s), 20)
        greedy.writer.write(create_large_message(len(responses)))
        responses.append(await greedy.receive())
    assert responses[0] == 0
    assert (responses[-1].cause, responses[-1].retry_after_ms > 0) == (cause, True)
    other.writer.write(create_message(1, ["p5"]))
    assert await other.receive() == 1


async def test_idle_connections_without_a_credential_are_bounded_and_displace_no_gateway(tmp_path, monkeypatch):
    monkeypatch.setattr(polling, "MAX_UNAUTHENTICATED_COUNT", 5)
    monkeypatch.setattr("gridtwin.ingest.connection.HELLO_TIMEOUT_S", 1000)
    async with start_shard(tmp_path) as shard:
        earlier = await shard.connect("gw-a")
        idle = [await shard.connect(has_greeting=False) for _ in range(20)]
        assert await asyncio.gather(*(connection.receive() for connection in idle[:15])) == [None] * 15
        later = await shard.connect("gw-b")
        for connection in (earlier, later):
            connection.writer.write(create_message(1, [0]))
            assert await connection.receive() == 1


@pytest.mark.parametrize("round_delay_s", [0, 0.25])
async def test_a_burst_of_small_batches_is_spread_over_group_commits_and_each_is_answered(
    shard, round_delay_s, monkeypatch
):
    async def read_with_delay(poller, scheduled_s, read_sockets=polling.SocketPoller.read_sockets):
        await read_sockets(poller, scheduled_s)
        await asyncio.sleep(round_delay_s)

    if round_delay_s:
        monkeypatch.setattr(polling.SocketPoller, "read_sockets", read_with_delay)
    connection = await shard.connect()
    connection.writer.write(b"".join(create_message(batch_id) for batch_id in range(1000)))
    assert [await connection.receive() for _ in range(1000)] == list(range(1000))
    assert shard.logs[0].append_count >= 3


async def test_what_a_gateway_sends_to_one_replica_counts_on_the_others(shard):
    shard.servers[1]._shares.max_bytes_per_s = 1.0
    shard.servers[1]._shares.advance_time = lambda _: None
    connection = await shard.connect()
    connection.writer.write(create_large_message(1))
    await wait_until(lambda: shard.servers[1]._shares.get_rate_delay_s(get_gateway("gw-a")) > 0)
    assert shard.servers[1]._shares.get_rate_delay_s(get_gateway("gw-b")) < 0
