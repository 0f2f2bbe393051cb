"""A slow clock is flagged; a delay and a replay are not."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest

from gridtwin.ingest.clocks import ClockMonitor
from gridtwin.ingest.validation import RESULT_DTYPE
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import IS_JUDGED, MAX_CLOCK_LEAD_US, create_batches, encode_batch
from gridtwin.telemetry.table import TelemetryTable
from tests.ingest.harness import TIMEOUT_S, AdjustableClock, wait_until
from tests.ingest.test_server import create_message
from tests.telemetry.support import GATEWAY_IDS, get_layout, get_sensor, get_wire_index

FLAGGED = Quality.CLOCK_UNSYNCHRONIZED


@pytest.mark.parametrize("lag_s", [3, 3600])
async def test_readings_of_a_slow_clock_are_flagged_and_are_no_evidence_for_the_past(shard, lag_s):
    async with shard.create_client(clock=lambda: get_system_time_us() - lag_s * 10**6) as client:
        client.report("v", 1.5)
        await client.drain(TIMEOUT_S)
    (reading,) = shard.read_readings("v")
    assert reading["quality"] == FLAGGED
    table = TelemetryTable(get_layout(), [0, 1], reading["event_time_us"])
    for entry in shard.entries:
        table.add_entry(entry.payload)
    excluded = table.build_columns([0, 1], reading["event_time_us"]).excluded
    assert excluded["sensor_index"].tolist() == [get_sensor("v")]
    assert not table.intervals.any()


@pytest.mark.parametrize("lag_s", [4, 3600])
async def test_a_clock_that_is_set_back_on_an_old_connection_is_flagged_until_it_is_corrected(shard, lag_s):
    offset_us = 0
    async with shard.create_client(clock=lambda: get_system_time_us() + offset_us) as client:
        for value, offset_us in enumerate((0, -lag_s * 10**6, 0)):  # noqa: B007
            client.report("v", value)
            await client.drain(TIMEOUT_S)
            for server in shard.servers.values():
                for connection in server._connections:
                    connection.welcome_time_us -= 86_400 * 10**6
    readings = shard.read_readings("v")
    assert dict(readings[["value", "quality"]].tolist()) == {0: 0, 1: FLAGGED, 2: 0}


async def test_a_replay_is_not_flagged_also_beside_a_clock_that_restarted_in_1970(shard):
    connection = await shard.connect()
    connection.writer.write(create_message(1, age_s=3600))
    assert await connection.receive() == 1
    (batch,) = create_batches(get_wire_index("v"), get_system_time_us() - 60 * 10**6, 2.0)
    connection.writer.write(encode_batch(batch, 2, 5_000_000))
    assert await connection.receive() == 2
    assert shard.read_readings("v")["quality"].tolist() == [0, 0]


@pytest.mark.parametrize("age_s", [3, 60])
async def test_a_batch_that_waited_in_a_socket_is_refused_and_never_flagged(shard, age_s):
    connection = await shard.connect()
    for accepted in shard.servers[0]._connections:
        accepted.welcome_time_us -= 100 * 10**6
    connection.writer.write(create_message(1, age_s=age_s, clock_lead_s=-age_s))
    response = await connection.receive()
    assert (response.cause, response.clock, await connection.receive()) == ("unavailable", "unproven", None)
    assert not shard.entries


async def test_a_batch_that_was_sent_with_the_hello_proves_nothing(shard):
    connection = await shard.connect(has_greeting=False)
    hello = wire.encode_control(wire.Hello("gw-a", shard.get_credential("gw-a")))
    connection.writer.write(hello + create_message(1, age_s=3, clock_lead_s=-3))
    assert [await connection.receive() for _ in range(2)][1].clock == "unproven"
    assert not shard.entries


async def connect_with_time(shard, time_us):
    connection = await shard.connect(has_greeting=False)
    connection.writer.write(wire.encode_control(wire.Hello("gw-a", shard.get_credential("gw-a"), time_us=time_us)))
    assert (await connection.receive()).stored_until_us == 0
    return connection


@pytest.mark.parametrize(("age_s", "flags", "is_stored"), [(3, 0, False), (3, IS_JUDGED, True), (20, 0, True)])
async def test_a_late_batch_needs_a_proof_or_must_precede_the_hello(shard, age_s, flags, is_stored):
    now_us = get_system_time_us()
    connection = await connect_with_time(shard, now_us - 10**7)
    (batch,) = create_batches(get_wire_index("v"), now_us - age_s * 10**6, 1.0)
    connection.writer.write(encode_batch(batch, 1, now_us - 3 * 10**6, flags))
    response = await connection.receive()
    assert response == 1 if is_stored else (response.cause, response.clock) == ("overloaded", "unproven")
    assert shard.read_readings("v")["quality"].tolist() == [0] * is_stored


@pytest.mark.parametrize(
    ("lags_s", "flags", "expected"),
    [((3, 0), 0, {1, 2}), ((0, 3), 0, {1}), ((3, 0), IS_JUDGED, {2}), ((3, 2), 0, set())],
)
async def test_only_a_later_prompt_batch_of_the_same_clock_proves_a_late_one(shard, lags_s, flags, expected):
    connection = await connect_with_time(shard, get_system_time_us() - 10**7)
    server, now_us = shard.servers[0], get_system_time_us()
    messages = [
        encode_batch(*create_batches(get_wire_index("v"), time_us, value), value, time_us, flags * (value == 2))
        for value, time_us in enumerate((now_us - lag_s * 10**6 for lag_s in lags_s), 1)
    ]
    server._committer._store_batches([*server._connections] * 2, messages, 0.0, now_us, False)
    responses = [await connection.receive() for _ in messages]
    assert {item for item in responses if isinstance(item, int)} == set(shard.read_values("v")) == expected


async def test_lasting_refusals_renew_the_connection_of_a_gateway_that_sends_no_proof(shard):
    connection = await connect_with_time(shard, get_system_time_us() - 10**7)
    causes = []
    async with asyncio.timeout(TIMEOUT_S):
        while "unavailable" not in causes:
            connection.writer.write(create_message(1, age_s=3, clock_lead_s=-3))
            causes.append((await connection.receive()).cause)
            await asyncio.sleep(0.1)
    assert (causes[0], await connection.receive()) == ("overloaded", None)


async def test_a_flagged_batch_is_refused_while_its_lookup_fails(shard, monkeypatch):
    on_refused = Mock()
    async with shard.create_client(clock=AdjustableClock(-5), on_refused=on_refused) as client:
        with monkeypatch.context() as patch:
            patch.setattr(shard, "read_page", Mock(side_effect=OSError("the archive is down")))
            client.report("v", 1.0)
            await wait_until(lambda: on_refused.called)
            assert "the archive is down" in on_refused.call_args.args[1].message
            assert not shard.read_values("v")
        await client.drain(TIMEOUT_S)
    assert shard.read_readings("v")["quality"].tolist() == [FLAGGED]


async def test_a_slow_lookup_serves_the_resend_and_delays_no_other_batch(shard, monkeypatch):
    can_read, read_page, calls = asyncio.Event(), shard.read_page, []

    async def read_slowly(*arguments):
        calls.append(arguments)
        await can_read.wait()
        return await read_page(*arguments)

    monkeypatch.setattr(shard, "read_page", read_slowly)
    connection, now_us = await shard.connect(), get_system_time_us()
    (batch,) = create_batches(get_wire_index("v"), now_us - 60 * 10**6, 1.0, FLAGGED)
    connection.writer.write(encode_batch(batch, 1, now_us, IS_JUDGED) + create_message(2, values=2.0))
    assert await connection.receive() == 2
    assert (await connection.receive()).cause == "needs_credit"
    can_read.set()
    connection.writer.write(encode_batch(batch, 3, now_us, IS_JUDGED))
    assert (await connection.receive(), len(calls)) == (3, 1)


@pytest.mark.parametrize("offset_s", [-3600, 3600])
async def test_a_cluster_clock_that_most_gateways_contradict_flags_nothing(shard, offset_s):
    def move_cluster_clock(step_s):
        for server in shard.servers.values():
            server._context.clock._offset_us += step_s * 10**6

    for server in shard.servers.values():  # One shard gets every gateway.
        server._get_shard = lambda _: shard.logs[0].shard
    refusals = []
    options = {"addresses": shard.addresses[:1], "on_refused": lambda _, refusal: refusals.append(refusal.clock)}
    for index in (1, 2):
        await shard.stop_node(index)
    clients = [await shard.create_client(gateway_id, **options).__aenter__() for gateway_id in GATEWAY_IDS]
    move_cluster_clock(offset_s)
    await wait_until(lambda: refusals.count("disputed") and all(client.connection_error for client in clients))
    clients[0].report("v", 1.0)
    await asyncio.sleep(1.5)
    assert not shard.read_values("v")
    move_cluster_clock(-offset_s)
    await clients[0].drain(TIMEOUT_S)
    assert shard.read_readings("v")["quality"].tolist() == [0]


async def test_the_readings_of_a_slow_device_are_good_and_counted_as_late(shard):
    """They equal late readings of a right device."""
    async with shard.create_client(addresses=shard.addresses[:1]) as client:
        for index in (1, 2):
            await shard.stop_node(index)
        client.report("v", 1.0, get_system_time_us() - 3_000_000)
        client.report("p1", 1.0)
        await client.drain(TIMEOUT_S)
        (gateway,) = shard.servers[0]._list_connections(None)
    assert shard.read_readings("v")["quality"].tolist() == [0]
    assert 2 * gateway.late_reading_count == gateway.reading_count > 0


async def delay_reading(shard, duration_s):
    """Leave the gateways' data in node 0's sockets, as a node that is short of CPU does."""
    for accepted in shard.servers[0]._connections:
        accepted.suspend_reading(duration_s)


@pytest.mark.parametrize(("delay_on_link_s", "is_stored"), [(0, True), (1.5, False)])
async def test_a_node_that_reads_late_judges_a_batch_by_its_arrival(shard, monkeypatch, delay_on_link_s, is_stored):
    monkeypatch.setattr("gridtwin.ingest.polling.MAX_RUNNING_GAP_S", 1000)
    connection = await connect_with_time(shard, get_system_time_us() - 10**7)
    await delay_reading(shard, 1.5)
    sent_at_us = get_system_time_us() - round(delay_on_link_s * 1e6)
    connection.writer.write(encode_batch(create_batches(get_wire_index("v"), sent_at_us, 1.0)[0], 1, sent_at_us))
    response = await connection.receive()
    assert response == 1 if is_stored else response.clock == "unproven"


@pytest.mark.parametrize("was_paused", [False, True])
async def test_a_late_sample_has_the_time_of_arrival_unless_the_node_was_paused(shard, monkeypatch, was_paused):
    monkeypatch.setattr("gridtwin.ingest.polling.MAX_RUNNING_GAP_S", 0.0 if was_paused else 1000)
    connection = await connect_with_time(shard, get_system_time_us())
    await delay_reading(shard, 1.5)
    requested_us = get_system_time_us()
    connection.writer.write(wire.encode_control(wire.ClockRequest(requested_us)))
    delay_us = (await connection.receive()).time_us - requested_us
    assert delay_us >= 0
    assert (delay_us > 10**6) == was_paused


def test_the_kernel_for_prompt_batches_records_what_the_general_checks_do():
    generator, prompt_count = np.random.default_rng(1), 0
    for _ in range(300):
        results = np.zeros(3, RESULT_DTYPE)
        results["gateway_index"], results["verdict"] = generator.permutation(4)[:3], generator.integers(0, 4, 3)
        leads_us = [-MAX_CLOCK_LEAD_US - 1, -MAX_CLOCK_LEAD_US, -5, 0, 7, MAX_CLOCK_LEAD_US, MAX_CLOCK_LEAD_US + 1]
        results["clock_lead_us"], results["max_lead_us"] = generator.choice(leads_us, (2, 3))
        results["has_good_time"] = results["needs_proof"] = True
        compiled, general, expected = ClockMonitor(4), ClockMonitor(4), results.copy()
        compiled._gateways["verified_lead_us"] = general._gateways["verified_lead_us"] = 3_000_000
        is_late = (np.abs(results["clock_lead_us"]) > MAX_CLOCK_LEAD_US) | (results["max_lead_us"] > MAX_CLOCK_LEAD_US)
        assert compiled.record_if_prompt(results, 5.0) == (not is_late.any())
        if not is_late.any():
            general.check_leads(expected, False)
            general.check_upper_bounds([None] * 3, expected, 10**15)
            general.check_lags([None] * 3, bytearray(), expected, 10**15, 5.0)
            prompt_count += 1
        assert results.tolist() == expected.tolist()
        assert compiled._gateways.tolist() == general._gateways.tolist()
    assert prompt_count > 30
