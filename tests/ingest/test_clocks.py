"""A slow clock is flagged; a delay and a replay are not."""

import numpy as np
import pytest

from gridtwin.ingest.clocks import MAX_UNPROVEN_DURATION_US, ClockMonitor
from gridtwin.ingest.validation import RESULT_DTYPE, Verdict
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import HEADER_DTYPE, create_batches, encode_batch
from gridtwin.telemetry.table import TelemetryTable
from tests.ingest.harness import TIMEOUT_S
from tests.ingest.test_server import create_message
from tests.telemetry.support import get_layout, get_sensor, get_wire_index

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


async def test_a_batch_that_waited_in_a_socket_is_never_flagged(shard):
    for age_s in (3, 60):
        connection = await shard.connect()
        for accepted in shard.servers[0]._connections:
            accepted.welcome_time_us -= 100 * 10**6
        connection.writer.write(create_message(age_s, age_s=age_s, clock_lead_s=-age_s))
        response = await connection.receive()
    assert (response.batch_id, response.cause) == (60, "unavailable")
    assert "clock" in response.message
    assert shard.read_readings("v")["quality"].tolist() == [0]


async def test_a_batch_that_was_sent_with_the_hello_proves_nothing(shard):
    connection = await shard.connect(has_greeting=False)
    hello = wire.encode_control(wire.Hello("gw-a", shard.get_credential("gw-a")))
    connection.writer.write(hello + create_message(1, age_s=3, clock_lead_s=-3))
    assert [await connection.receive() for _ in range(2)][1] == 1
    assert shard.read_readings("v")["quality"].tolist() == [0]


def test_a_lasting_lag_without_proof_renews_the_connection():
    class Connection:
        start_time_us, welcome_time_us = 10**15, 0

    monitor, connection = ClockMonitor(1), Connection()

    def check_batch(now_us, lead_us):
        results = np.zeros(1, RESULT_DTYPE)
        results["clock_lead_us"] = lead_us
        monitor.check_batches([connection], bytearray(HEADER_DTYPE.itemsize), results, 10**15 + now_us)
        return results["verdict"][0]

    period_us = MAX_UNPROVEN_DURATION_US // 10
    leads_us = [-1_500_000] * 11 + [0] + [-1_500_000] * 12
    verdicts = [check_batch(index * period_us, lead_us) for index, lead_us in enumerate(leads_us)]
    assert verdicts == [Verdict.LIVE] * 23 + [Verdict.CLOCK_UNVERIFIED]
