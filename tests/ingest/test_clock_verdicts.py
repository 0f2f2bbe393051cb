"""Only the clock that stamped a reading can cause its flag."""

import asyncio
from types import SimpleNamespace

import pytest

from gridtwin.client.spool import Spool
from gridtwin.errors import UnavailableError
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import Batch, create_batches, encode_batch
from gridtwin.runtime.clock import WallTime
from tests.ingest.harness import TIMEOUT_S, AdjustableClock, wait_until
from tests.ingest.test_client import get_connected_index
from tests.ingest.test_server import create_message
from tests.telemetry.support import get_wire_index

SLOW, FAST = Quality.CLOCK_UNSYNCHRONIZED, Quality.FUTURE


def read_qualities(shard):
    return dict(shard.read_readings("v")[["value", "quality"]].tolist())


def simulate_reboot(monkeypatch):
    monkeypatch.setattr("gridtwin.client.spool.read_boot_id", lambda: 12345, raising=False)


@pytest.mark.parametrize("offset_s", [-5, 5, 3600])
async def test_a_resend_on_the_wire_with_a_wrong_clock_changes_no_reading(shard, offset_s):
    (batch,) = create_batches(get_wire_index("v"), get_system_time_us() - 8_000_000, 1.0)
    for lead_us in (0, offset_s * 10**6):
        connection = await shard.connect()
        connection.writer.write(encode_batch(batch, 1, get_system_time_us() + lead_us))
        assert await connection.receive() == 1
    assert read_qualities(shard) == {1: 0}


@pytest.mark.parametrize("offset_s", [-5, 5])
async def test_a_reading_that_the_application_reports_again_with_a_wrong_clock_stays_good(shard, offset_s):
    time_us = get_system_time_us() - 7_000_000
    for clock in (AdjustableClock(), AdjustableClock(offset_s)):
        async with shard.create_client(clock=clock) as client:
            client.report("v", 1.0, time_us)
            await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: 0}


@pytest.mark.parametrize("has_rebooted", [False, True])
@pytest.mark.parametrize(
    ("stamping_offset_s", "sending_offset_s", "expected"),
    [(0, -5, 0), (0, 5, 0), (-3600, 0, SLOW), (-3600, -3600, SLOW)],
)
async def test_a_spooled_reading_is_judged_by_the_clock_that_stamped_it(
    shard, monkeypatch, stamping_offset_s, sending_offset_s, expected, has_rebooted
):
    options = {"spool_directory": shard.spool_directory}
    async with shard.create_client(clock=AdjustableClock(stamping_offset_s), **options) as client:
        client.disconnect()
        client.report("v", 1.0)
    if has_rebooted:
        simulate_reboot(monkeypatch)
    async with shard.create_client(clock=AdjustableClock(sending_offset_s), **options) as client:
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: expected}


async def test_readings_from_an_outage_are_judged_by_each_epoch_of_the_clock(shard):
    clock = AdjustableClock()
    async with shard.create_client(clock=clock) as client:
        client.disconnect()
        for value, clock.offset_s in enumerate((0, -3600, 3600, -60, 0)):
            client.report("v", value)
        client.start()
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {0: 0, 1: SLOW, 2: FAST, 3: SLOW, 4: 0}


async def test_a_spool_without_epochs_is_sent_unflagged(shard):
    spool = Spool(shard.spool_directory, "gw-a")
    spool.write_batches(create_batches(get_wire_index("v"), get_system_time_us() - 5_000_000, 1.0))
    spool.close()
    async with shard.create_client(clock=AdjustableClock(-5), spool_directory=shard.spool_directory) as client:
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: 0}


async def test_a_standby_connection_does_not_hide_a_step_back(shard):
    await shard.stop_node(2)
    clock = AdjustableClock()
    async with shard.create_client(clock=clock) as client:
        link, log = client._delivery.live.link, shard.logs[await get_connected_index(shard)]
        first_connection, log.is_stalled = link.connection, True
        await wait_until(lambda: link.connection not in (None, first_connection))
        log.resume()
        await wait_until(lambda: first_connection.is_responsive)
        for index, server in shard.servers.items():  # The connections are a day old, and the standby has been idle.
            if shard.logs[index] is log:
                server._collectors["live"].clocks._last_sent_at_us[:] = 0
            for connection in server._connections:
                connection.start_time_us = connection.welcome_time_us = connection.welcome_time_us - 86_400 * 10**6
        link._switch_time_s -= 86_400
        clock.offset_s = -5
        client.report("v", 1.0)
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: SLOW}


async def test_a_lag_on_an_idle_connection_is_refused(shard):
    connection = await shard.connect()
    for accepted in shard.servers[0]._connections:
        accepted.start_time_us = accepted.welcome_time_us = accepted.welcome_time_us - 100 * 10**6
    connection.writer.write(create_message(1, age_s=5, clock_lead_s=-5))
    assert getattr(await connection.receive(), "cause", None) == "unavailable"
    assert not read_qualities(shard)


async def test_a_delayed_batch_after_a_correction_is_not_flagged_and_claims_nothing_of_the_slow_clock(shard):
    connection = await shard.connect()
    connection.writer.write(create_message(1, values=1.0, age_s=12, clock_lead_s=-12))
    assert await connection.receive() == 1
    for accepted in shard.servers[0]._connections:
        accepted.start_time_us = accepted.welcome_time_us = accepted.welcome_time_us - 3 * 10**6
    sent_at_us = get_system_time_us() - 2_000_000
    body = create_batches(get_wire_index("v"), sent_at_us, 2.0)[0].body
    from_us = int(shard.read_readings("v")["event_time_us"][0])
    connection.writer.write(encode_batch(Batch(body, sent_at_us, from_us, sent_at_us), 2, sent_at_us))
    assert await connection.receive() == 2
    assert (read_qualities(shard), shard.list_intervals()) == ({1: SLOW, 2: 0}, [])


@pytest.fixture
async def clock_sources(shard):
    """Three sources that the first node's clock follows. With 1,000 nodes it samples them every 10 s."""
    sources = SimpleNamespace(is_reachable=True)

    async def call(*_):
        if not sources.is_reachable:
            raise UnavailableError("the source is unreachable")
        return WallTime(get_system_time_us())

    clock, peers = shard.servers[0]._context.clock, SimpleNamespace(get=lambda _: SimpleNamespace(call=call))
    task = asyncio.create_task(clock.follow(SimpleNamespace(nodes=shard.nodes[:3] * 334), peers))
    await clock.synchronized.wait()
    yield sources
    task.cancel()


async def test_a_node_whose_clocks_stood_still_flags_only_what_is_ahead_of_the_cluster(shard, clock_sources):
    connection = await shard.connect()
    shard.servers[0]._context.clock._offset_us -= 4_000_000
    connection.writer.write(create_message(1, values=1.0) + create_message(2, values=2.0, age_s=-60, clock_lead_s=60))
    assert {await connection.receive() for _ in range(2)} == {1, 2}
    assert read_qualities(shard) == {1: 0, 2: FAST}


async def test_a_node_that_cannot_verify_its_clock_refuses_what_it_would_flag(shard, clock_sources):
    connection = await shard.connect()
    clock_sources.is_reachable = False
    shard.servers[0]._context.clock._offset_us -= 4_000_000
    connection.writer.write(create_message(1))
    assert getattr(await connection.receive(), "cause", None) == "unavailable"
    assert not read_qualities(shard)


async def test_the_welcome_of_a_node_whose_clocks_stood_still_flags_nothing(shard, clock_sources):
    for index in (1, 2):
        await shard.stop_node(index)
    async with shard.create_client() as client:
        client.disconnect()
        client.report("v", 1.0)
        shard.servers[0]._context.clock._offset_us -= 4_000_000
        client.start()
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: 0}
