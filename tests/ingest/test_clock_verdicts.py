"""Only the clock that stamped a reading can cause its flag."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from gridtwin.client.spool import Spool
from gridtwin.client.spool_records import SpoolRecord
from gridtwin.errors import UnavailableError
from gridtwin.ingest.server import IngestServer
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_monotonic_time_us, get_system_time_us
from gridtwin.protocol.batch import Batch, create_batches, encode_batch
from gridtwin.protocol.gateway import ClockResponse
from gridtwin.runtime.clock import WallTime
from tests.ingest.harness import TIMEOUT_S, AdjustableClock, wait_until
from tests.ingest.test_client import get_connected_index
from tests.ingest.test_server import create_message
from tests.telemetry.support import get_wire_index

SLOW, FAST = Quality.CLOCK_UNSYNCHRONIZED, Quality.FUTURE


def read_qualities(shard):
    return dict(shard.read_readings("v")[["value", "quality"]].tolist())


def simulate_reboot(monkeypatch):
    for module in ("gateway_clock", "spool"):
        monkeypatch.setattr(f"gridtwin.client.{module}.read_boot_id", lambda: 12345)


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


async def test_a_reading_that_is_reported_again_near_the_time_of_a_slow_clock_stays_good(shard):
    time_us = get_system_time_us() - 7_000_000
    async with shard.create_client() as client:
        client.report("v", 1.0, time_us)
        await client.drain(TIMEOUT_S)
    clock = AdjustableClock((time_us - get_system_time_us()) / 1e6)
    async with shard.create_client(clock=clock) as client:
        client.report("v", 1.0, time_us)
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: 0}


async def test_a_resent_history_that_spans_the_time_of_a_slow_clock_stays_good(shard):
    clock = AdjustableClock(-15)
    async with shard.create_client(clock=clock) as slow_client:
        now_us = clock()
        history = [("v", index, now_us + index * 250_000) for index in range(-20, 20)]
        async with shard.create_client() as client:
            for reading in history:
                client.report(*reading)
            await client.drain(TIMEOUT_S)
        for reading in history:
            slow_client.report(*reading)
        slow_client.report("v", 100, clock())
        await slow_client.drain(TIMEOUT_S)
    readings = shard.read_readings("v")
    assert len(readings) == len(history) + 1
    assert readings[readings["quality"] > 0][["value", "quality"]].tolist() == [(100, SLOW)]


async def test_a_slow_clock_adds_no_repetition_to_a_resent_position(shard):
    clock = AdjustableClock(-15)
    time_us = clock() - 2_000_000
    async with shard.create_client(clock=clock) as client:
        client.report("cb-change", "closed", time_us)
        await asyncio.sleep(1.5)
        client.flush()
        await client.drain(TIMEOUT_S)
    assert shard.read_readings("cb-change")[["event_time_us", "quality"]].tolist() == [(time_us, 0)]


@pytest.fixture
def gateway_machine(monkeypatch):
    """`offset_s` moves the gateway's clock together with its monotonic clock, as a drift, a slew or a pause does."""
    machine = AdjustableClock()
    for module in ("gateway_clock", "gateway_connection"):
        monkeypatch.setattr(
            f"gridtwin.client.{module}.get_monotonic_time_us",
            lambda: get_monotonic_time_us() + round(machine.offset_s * 1e6),
        )
    return machine


def pause_machine(machine, duration_s):
    time.sleep(duration_s)
    machine.offset_s -= duration_s


async def test_a_later_drift_does_not_flag_a_reading_of_a_verified_clock(shard):
    clock = AdjustableClock()
    async with shard.create_client(clock=clock) as client:
        client.disconnect()
        client.report("v", 1.0)
        client.flush()
        for index in range(1, 41):
            clock.offset_s = 0.05 * index
            client.flush()
        client.report("v", 2.0)
        client.start()
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: 0, 2: FAST}


async def test_a_pause_of_the_machine_in_an_outage_is_flagged_after_the_clock_was_stepped(shard, gateway_machine):
    """A wrong step of 2 s and then a pause would give the second reading the same stamp and samples."""
    clock = AdjustableClock()
    async with shard.create_client(clock=clock) as client:
        client.disconnect()
        await asyncio.sleep(0.1)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(client._clock, "read_time_us", gateway_machine)
            pause_machine(gateway_machine, 2)
            client.report("v", 1.0)
            client.flush()
        client.report("v", 2.0)
        client.start()
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: SLOW, 2: SLOW}


async def test_a_resend_after_a_pause_of_the_machine_changes_no_stored_reading(shard, gateway_machine):
    async with shard.create_client(clock=gateway_machine) as client:
        for log in shard.logs:
            log.is_stalled = True
        client.report("v", 1.0)
        client.flush()
        await wait_until(lambda: any(log._stalled for log in shard.logs))
        client.disconnect()
        for log in shard.logs:
            log.resume()
        pause_machine(gateway_machine, 2)
        client.start()
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: 0}


async def test_a_batch_that_a_node_refuses_for_its_lag_is_judged_again(shard):
    async with shard.create_client(on_refused=lambda *_: client.disconnect()) as client:
        for server in shard.servers.values():  # To the gateway, this is a pause of its machine for 60 s.
            server._context.clock._offset_us += 60 * 10**6
        client.report("v", 1.0)
        client.flush()
        await wait_until(lambda: not client._delivery.live.link.is_open)
        await asyncio.sleep(1.5)
        client.start()
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: SLOW}


async def test_a_correction_of_the_cluster_clock_ends_the_verdict_on_an_open_connection(shard):
    def move_cluster_clock(step_s):
        for server in shard.servers.values():
            server._context.clock._offset_us += step_s * 10**6

    move_cluster_clock(3600)
    gaps = []
    async with shard.create_client(on_gap=lambda: gaps.append(1)) as client:
        client.report("v", 1.0)
        await client.drain(TIMEOUT_S)
        move_cluster_clock(-3600)
        await asyncio.sleep(1.5)
        await client.drain(TIMEOUT_S)
        await asyncio.sleep(1.5)
        client.report("v", 2.0)
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: SLOW, 2: 0}
    assert gaps


def delay_welcomes(monkeypatch):
    send_time = IngestServer._send_time

    def send_delayed_time(server, connection, time_us, create_message):
        is_delayed = create_message is not ClockResponse and time_us > get_system_time_us() + 10**6
        asyncio.get_running_loop().call_later(2.2 * is_delayed, send_time, server, connection, time_us, create_message)

    monkeypatch.setattr(IngestServer, "_send_time", send_delayed_time)


async def test_the_backlog_of_a_fast_clock_is_flagged_after_a_slow_welcome(shard, monkeypatch):
    delay_welcomes(monkeypatch)
    clock = AdjustableClock()
    async with shard.create_client(clock=clock) as client:
        client.disconnect()
        clock.offset_s = 3
        client.report("v", 1.0)
        await asyncio.sleep(1.5)
        client.start()
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: FAST}


async def send_with_clock(shard, value, time_us, offset_s, channel="live", index=0):
    """Send one reading as release 0.3.0 does, on a new connection."""
    connection = await shard.connect(channel=channel, index=index)
    (batch,) = create_batches(get_wire_index("v"), time_us, value)
    connection.writer.write(encode_batch(batch, 1, get_system_time_us() + offset_s * 10**6))
    assert await connection.receive() == 1


@pytest.mark.parametrize(("offset_s", "expected"), [(-4, SLOW), (2, FAST)])
async def test_a_wrong_clock_that_takes_no_samples_flags_all_of_its_backlog_that_is_not_stored(
    shard, offset_s, expected
):
    """It sends the same bytes whether it turned wrong at the start of an outage or at its end."""
    await send_with_clock(shard, 0.0, good_us := get_system_time_us() - 9_000_000, 0)
    await send_with_clock(shard, 1.0, start_us := AdjustableClock(offset_s)(), offset_s)
    for value, time_us in ((0.0, good_us), (2.0, start_us + 100_000), (3.0, start_us - 5_000_000)):
        await send_with_clock(shard, value, time_us, offset_s, "replay", 1)
    assert read_qualities(shard) == {0: 0, 1: expected, 2: expected, 3: expected}


async def test_a_resend_through_another_replica_with_a_clock_that_is_slow_again_changes_no_reading(shard):
    await send_with_clock(shard, 1.0, get_system_time_us() - 2_000_000, -2)
    await send_with_clock(shard, 2.0, good_us := get_system_time_us(), 0)
    await asyncio.sleep(3.5)
    await send_with_clock(shard, 2.0, good_us, -2, "replay", 1)
    assert read_qualities(shard) == {1: SLOW, 2: 0}


@pytest.mark.parametrize("has_rebooted", [False, True])
@pytest.mark.parametrize(
    ("stamping_offset_s", "sending_offset_s", "expected"),
    [(0, -5, 0), (0, 5, 0), (-3600, 0, SLOW), (-3600, -3600, SLOW)],
)
async def test_a_spooled_reading_is_judged_by_the_clock_that_stamped_it(
    shard, monkeypatch, stamping_offset_s, sending_offset_s, expected, has_rebooted
):
    options = {"spool_directory": shard.spool_directory, "may_be_paused": not has_rebooted}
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


@pytest.mark.parametrize(("offset_s", "expected"), [(0, 0), (-3, SLOW), (3, FAST)])
async def test_a_spool_without_stamps_is_judged_by_the_present_clock_unless_it_is_stored(shard, offset_s, expected):
    await send_with_clock(shard, 1.0, time_us := get_system_time_us() - 8_000_000, 0)
    spool = Spool(shard.spool_directory, "gw-a")
    spool.write_batches([SpoolRecord(*create_batches(get_wire_index("v"), [time_us, time_us + 1], [1.0, 2.0]))])
    spool.close()
    async with shard.create_client(clock=AdjustableClock(offset_s), spool_directory=shard.spool_directory) as client:
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: 0, 2: expected}


async def test_a_standby_connection_does_not_hide_a_step_back(shard):
    await shard.stop_node(2)
    clock = AdjustableClock()
    async with shard.create_client(clock=clock) as client:
        link, log = client._delivery.live.link, shard.logs[await get_connected_index(shard)]
        first_connection, log.is_stalled = link.connection, True
        await wait_until(lambda: link.connection not in (None, first_connection))
        log.resume()
        await wait_until(lambda: first_connection.is_responsive)
        for server in shard.servers.values():  # The connections are a day old, and the standby has been idle.
            for connection in server._connections:
                connection.welcome_time_us -= 86_400 * 10**6
        link._switch_time_s -= 86_400
        clock.offset_s = -5
        client.report("v", 1.0)
        await client.drain(TIMEOUT_S)
    assert read_qualities(shard) == {1: SLOW}


async def test_a_lag_on_an_idle_connection_is_refused(shard):
    connection = await shard.connect()
    for accepted in shard.servers[0]._connections:
        accepted.welcome_time_us -= 100 * 10**6
    connection.writer.write(create_message(1, age_s=5, clock_lead_s=-5))
    assert getattr(await connection.receive(), "cause", None) == "unavailable"
    assert not read_qualities(shard)


@pytest.mark.parametrize("delay_us", [0, 2_000_000])
async def test_a_batch_after_a_correction_is_not_flagged_and_claims_nothing_of_the_slow_clock(shard, delay_us):
    connection = await shard.connect()
    connection.writer.write(create_message(1, values=1.0, age_s=12, clock_lead_s=-12))
    assert await connection.receive() == 1
    for accepted in shard.servers[0]._connections:
        accepted.welcome_time_us -= 3 * 10**6
    sent_at_us = get_system_time_us() - delay_us
    body = create_batches(get_wire_index("v"), sent_at_us, 2.0)[0].body
    from_us = int(shard.read_readings("v")["event_time_us"][0])
    connection.writer.write(encode_batch(Batch(body, sent_at_us, from_us, sent_at_us), 2, sent_at_us))
    response = await connection.receive()
    assert response.clock == "unproven" if delay_us else response == 2
    assert (read_qualities(shard), shard.list_intervals()) == ({1: SLOW} if delay_us else {1: SLOW, 2: 0}, [])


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
