import asyncio
import contextlib
import random
from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.errors import AuthenticationError, NotFoundError, PermissionDeniedError
from gridtwin.ingest import polling
from gridtwin.ingest.admission import MAX_PENDING_BYTES
from gridtwin.ingest.polling import FIRST_READ_SIZE
from gridtwin.log.entries import StreamKind
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import (
    HEADER_DTYPE,
    HEADER_SIZE,
    MAX_BATCH_SIZE,
    MAX_READING_COUNT,
    READING_SIZE,
    Batch,
    create_batches,
    encode_batch,
)
from tests.ingest.harness import start_shard, wait_until
from tests.telemetry.support import get_wire_index


def create_message(batch_id, sensor_ids=("v",), values=1.0, age_s=0.0, clock_lead_s=0.0):
    now_us = get_system_time_us()
    indices = [name if isinstance(name, int) else get_wire_index(name) for name in sensor_ids]
    (batch,) = create_batches(indices, now_us - round(age_s * 1e6), values)
    return encode_batch(batch, batch_id, now_us + round(clock_lead_s * 1e6))


def create_large_message(batch_id, age_s=0):
    now_us = get_system_time_us()
    (batch,) = create_batches(get_wire_index("p1"), now_us - age_s * 10**6 - np.arange(MAX_READING_COUNT), 1.0)
    return encode_batch(batch, batch_id, now_us)


async def test_a_batch_is_acknowledged_only_after_the_log_has_synced_it(shard):
    connection = await shard.connect()
    shard.logs[0].is_stalled = True
    connection.writer.write(create_message(7))
    response = asyncio.create_task(connection.receive())
    await wait_until(lambda: shard.logs[0].append_count)
    await asyncio.sleep(0.05)
    assert not response.done()
    shard.logs[0].resume()
    assert await response == 7


async def test_invalid_readings_are_named_and_do_not_block_their_batch(shard):
    connection = await shard.connect()
    connection.writer.write(create_message(1, ["p1", 999, "v", "cb-change", "p2"], [np.nan, 1, 1.5, 2.5, np.inf]))
    rejection = await connection.receive()
    assert (rejection.is_whole_batch, rejection.invalid_count) == (False, 4)
    assert [reading.row for reading in rejection.readings] == [0, 1, 3, 4]
    assert "value=nan of sensor_id='p1'" in rejection.readings[0].message
    assert "wire_index=999 is unknown" in rejection.readings[1].message
    assert await connection.receive() == 1
    assert (shard.read_values("v"), shard.read_values("p1")) == ([1.5], [])


@pytest.mark.parametrize(
    ("batch", "cause"),
    [(Batch(b"123", 10**15), "3 bytes"), (Batch(b"", -1), "base_time_us=-1"), (Batch(b"", 10**15, 9, 5), "ascending")],
)
async def test_an_invalid_batch_is_rejected_and_the_connection_stays_usable(shard, batch, cause):
    connection = await shard.connect()
    connection.writer.write(encode_batch(batch, 1, 0) + create_message(2))
    rejection = await connection.receive()
    assert rejection.is_whole_batch
    assert cause in rejection.message
    assert await connection.receive() == 2


@pytest.mark.parametrize(
    ("prefix", "cause"),
    [((MAX_BATCH_SIZE + 1, 1, 1), "size="), ((8, 1, 9), "format_version=9"), ((8, 1, 1), "size=8"), ((8, 99, 1), "99")],
)
async def test_a_framing_error_closes_the_connection_with_its_cause(shard, prefix, cause):
    connection = await shard.connect()
    connection.writer.write(wire.PREFIX.pack(*prefix))
    assert cause in (await connection.receive()).message
    assert await connection.receive() is None


async def test_nothing_is_accepted_before_the_handshake(shard):
    connection = await shard.connect(has_greeting=False)
    connection.writer.write(create_message(1))
    assert "HELLO" in (await connection.receive()).message
    assert not shard.entries


async def test_any_division_of_the_stream_gives_the_same_result(shard):
    connection = await shard.connect(has_greeting=False)
    hello = wire.encode_control(wire.Hello("gw-a", shard.get_credential("gw-a")))
    stream = hello + create_message(1, ["v"] * 500) + create_message(2)
    for start in range(0, len(stream), 1237):
        connection.writer.write(stream[start : start + 1237])
        await asyncio.sleep(0.002)
    assert [await connection.receive() for _ in range(3)][1:] == [1, 2]


@pytest.mark.parametrize(
    ("gateway_id", "name", "role", "error_type"),
    [
        ("gw-a", "gw-b", "gateway", PermissionDeniedError),
        ("gw-a", "gw-a", "administrator", PermissionDeniedError),
        ("gw-a", None, None, AuthenticationError),
        ("gw-x", "gw-x", "gateway", NotFoundError),
    ],
)
async def test_a_gateway_needs_its_own_credential(shard, gateway_id, name, role, error_type):
    with pytest.raises(error_type):
        await shard.create_client(gateway_id, shard.get_credential(name, role) if name else "").__aenter__()


async def test_a_gateway_cannot_write_the_sensors_of_another(shard):
    connection = await shard.connect("gw-a")
    message = bytearray(create_message(1, [0, len(await get_sensor_ids(shard, "gw-a"))]))
    message[16:20] = (1).to_bytes(4, "little")  # The header's gateway_index, which the log node overwrites.
    connection.writer.write(message)
    assert (await connection.receive()).invalid_count == 1
    assert await connection.receive() == 1
    assert (shard.read_values("p1"), shard.read_values("p5"), shard.read_values("cb-periodic")) == ([1.0], [], [])


async def get_sensor_ids(shard, gateway_id):
    async with shard.create_client(gateway_id) as client:
        return client.sensor_ids


async def test_revocation_closes_open_connections(shard):
    revoked, other = await shard.connect("gw-a"), await shard.connect("gw-b")
    shard.issuer.revoke_credentials("gw-a", is_gateway=True)
    assert (await revoked.receive()).code == "unauthenticated"
    assert await revoked.receive() is None
    other.writer.write(create_message(1, ["p5"]))
    assert await other.receive() == 1


async def test_a_gateway_is_redirected_to_its_shard_over_tls(tmp_path):
    async with (
        start_shard(tmp_path, tls="always") as shard,
        shard.create_client(addresses=[shard.nodes[3].public_address]) as client,
    ):
        client.report("v", 1.25)
        await client.drain()
        assert shard.read_values("v") == [1.25]
        assert shard.logs[3].append_count == 0


async def test_batches_are_classified_by_event_time_and_not_by_channel(shard):
    for channel, age_s, expected in (("live", 3600, StreamKind.REPLAY), ("replay", 0, StreamKind.LIVE)):
        connection = await shard.connect(channel=channel)
        connection.writer.write(create_message(1, age_s=age_s))
        assert await connection.receive() == 1
        assert shard.entries[-1].kind == expected


@pytest.mark.parametrize(("age_s", "clock_lead_s"), [(-3600, 0), (-3600, 3600)])
async def test_a_reading_from_the_future_is_stored_and_marked(shard, age_s, clock_lead_s):
    connection = await shard.connect()
    connection.writer.write(create_message(1, age_s=age_s, clock_lead_s=clock_lead_s))
    assert await connection.receive() == 1
    assert shard.read_readings("v")["quality"].tolist() == [Quality.FUTURE]


async def test_a_reading_that_a_fast_clock_can_have_stamped_is_marked_although_its_time_has_come(shard):
    connection = await shard.connect()
    connection.writer.write(create_message(1, age_s=0, clock_lead_s=3600))
    assert await connection.receive() == 1
    assert shard.read_readings("v")["quality"].tolist() == [Quality.FUTURE]


async def test_a_gateway_that_ignores_retry_delays_gets_an_answer_to_each_batch_in_bounded_memory(shard):
    connection = await shard.connect()
    shard.logs[0].is_stalled = True
    batch_count = MAX_PENDING_BYTES // MAX_BATCH_SIZE + 8
    for batch_id in range(batch_count):
        connection.writer.write(create_large_message(batch_id))
    responses = [await connection.receive()]
    assert responses[0].cause in ("overloaded", "needs_credit")
    assert responses[0].retry_after_ms > 0
    assert shard.logs[0].get_pending_bytes(StreamKind.LIVE) < MAX_PENDING_BYTES + MAX_BATCH_SIZE
    shard.logs[0].resume()
    responses += [await connection.receive() for _ in range(batch_count - 1)]
    assert sorted(getattr(response, "batch_id", response) for response in responses) == list(range(batch_count))


async def test_replay_without_credit_is_refused_while_other_gateways_stay_live(shard):
    greedy, other = await shard.connect("gw-a"), await shard.connect("gw-b")
    shard.logs[0].is_stalled = True
    for batch_id in range(20):
        greedy.writer.write(create_large_message(batch_id, age_s=3600))
    assert (await greedy.receive()).cause == "needs_credit"
    shard.logs[0].resume()
    other.writer.write(create_message(1, ["p5"]))
    assert await other.receive() == 1


async def test_a_failed_append_is_a_refusal_that_names_the_cause(shard):
    connection = await shard.connect()
    shard.logs[0].failure = "the disk is full"
    connection.writer.write(create_message(5))
    refusal = await connection.receive()
    assert (refusal.batch_id, refusal.cause, refusal.message) == (5, "unavailable", "the disk is full")


async def test_mutated_streams_crash_nothing_and_store_only_valid_entries(shard, monkeypatch):
    generator = random.Random(1)
    errors = []
    monkeypatch.setattr(polling, "logger", SimpleNamespace(exception=errors.append))
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    hello = wire.encode_control(wire.Hello("gw-a", shard.get_credential("gw-a")))
    for trial in range(300):
        messages = [hello, create_message(1, ["v", "p1", "cb-change"]), wire.encode_control(wire.Backlog(5))]
        target = generator.choice([0, 1, 1, 1, 1, 2])
        message = bytearray(messages[target])
        for _ in range(generator.randint(1, 6)):
            end = HEADER_SIZE if target == 1 and trial % 2 else len(message)
            message[generator.randrange(end)] = generator.choice([0, 0x7F, 0x80, 0xFF, generator.randrange(256)])
        messages[target] = message
        connection = await shard.connect(has_greeting=False)
        connection.writer.write(b"".join(messages))
        connection.writer.write_eof()
        while await connection.receive() is not None:
            pass
        connection.writer.close()
    connection = await shard.connect()
    connection.writer.write(create_message(9))
    assert await connection.receive() == 9
    assert not errors
    assert len(shard.read_values("v")) > 50
    assert np.isfinite(shard.read_values("p1")).all()
    assert set(shard.read_values("cb-change")) <= {0, 1, 2, 3}
    assert len(shard.build_view().frames) == 2


async def test_tls_carries_large_batches_and_survives_a_client_without_tls(tmp_path):
    async with start_shard(tmp_path, tls="always") as shard:
        plain = await shard.connect(has_greeting=False)
        plain.writer.write(create_message(1))
        with contextlib.suppress(ConnectionError):
            await plain.reader.read()
        client = shard.create_client(flush_interval_s=None)
        client.start()
        now_us = get_system_time_us()
        (batch,) = create_batches(get_wire_index("p1"), now_us - np.arange(MAX_READING_COUNT), 1.0)
        client.submit_encoded(batch.body, batch.base_time_us, 0)
        await client.drain()
        assert len(shard.read_values("p1")) == MAX_READING_COUNT


async def test_the_client_refuses_a_certificate_of_another_authority(tmp_path):
    async with (
        start_shard(tmp_path / "first", tls="always") as first,
        start_shard(tmp_path / "second", "always") as second,
    ):
        client = first.create_client(addresses=second.addresses)
        client.start()
        await wait_until(lambda: client.connection_error is not None)
        assert "CERTIFICATE_VERIFY_FAILED" in str(client.connection_error)
        assert not client.is_connected


async def test_a_node_that_is_short_of_cpu_refuses_large_batches_and_stores_small_ones(shard, monkeypatch):
    monkeypatch.setattr("gridtwin.ingest.admission.Admission.must_refuse_large_batch", lambda *_: True)
    connection = await shard.connect()
    connection.writer.write(create_message(1, ["v"] * 2000))
    refusal = await connection.receive()
    assert (refusal.batch_id, refusal.cause, refusal.retry_after_ms > 0) == (1, "overloaded", True)
    connection.writer.write(create_message(2))
    assert await connection.receive() == 2


@pytest.mark.parametrize(("record_version", "format_version"), [(0, 1), (3, 1), (4, 4)])
async def test_batches_are_packed_only_when_every_replica_can_decode_them(shard, record_version, format_version):
    shard.logs[0].stored_record_version = record_version
    connection, now_us = await shard.connect(), get_system_time_us()
    batch = create_batches(get_wire_index("v"), now_us - np.arange(100), np.arange(100))[0]
    connection.writer.write(encode_batch(batch, 1, now_us))
    assert await connection.receive() == 1
    assert np.frombuffer(shard.entries[0].payload, HEADER_DTYPE, 1)["format_version"] == format_version
    assert shard.read_values("v") == list(range(99, -1, -1))


@pytest.mark.parametrize("added_reading_count", [-1, 0, 1])
async def test_input_that_about_fills_the_first_read_is_answered(shard, added_reading_count):
    reading_count = (FIRST_READ_SIZE - 3 * HEADER_SIZE) // READING_SIZE - 2 + added_reading_count
    data = create_message(1, ["v"] * reading_count) + create_message(2) + create_message(3)
    assert (len(data) == FIRST_READ_SIZE) == (added_reading_count == 0)
    connection = await shard.connect()
    connection.writer.write(data)
    assert [await connection.receive() for _ in range(3)] == [1, 2, 3]
