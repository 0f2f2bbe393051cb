"""`report_arrays` keeps the promises of `report`."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gridtwin.client.gateway_arrays import convert_columns
from gridtwin.client.gateway_readings import ReadingBuffer
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.model.sensors import Position, Quality
from gridtwin.protocol.batch import READING_DTYPE
from gridtwin.protocol.gateway import SensorTable
from tests.ingest.harness import wait_until
from tests.telemetry.support import CLOSED, NOW_US, OPEN

TABLE = SensorTable(["p", "cb-change", "cb-periodic", "tap"], [1, 2], [1, 3])
ROWS = st.tuples(
    st.sampled_from([0, NOW_US - 60_000_000, NOW_US - 2_000_000, NOW_US - 5, NOW_US + 5, NOW_US + 3_000_000]),
    st.sampled_from([1.0, 2.0, 2.5, 7.0, np.nan, 1e39]),
    st.sampled_from([0, 0, 0, 8, 64, 128, 256, -1]),
)


def list_readings(buffer, now_us):
    buffer.add_repetitions(now_us)
    buffer.release_repetitions(buffer.take_new_repetitions())
    return [
        sorted(
            (index, batch.base_time_us + (stamp >> 8), value, stamp & 0xFF)
            for batch in group
            for index, value, stamp in np.frombuffer(batch.body, READING_DTYPE).tolist()
        )
        for group in buffer.take_batches(now_us, NOW_US - 100, NOW_US - 100_000_000)[:3]
    ]


@settings(deadline=None, derandomize=True, max_examples=300)
@given(
    st.lists(st.tuples(st.lists(st.tuples(st.integers(0, 3), ROWS), min_size=1, max_size=6), st.booleans()), max_size=5)
)
def test_arrays_give_the_same_batches_errors_and_repetitions_as_single_reports(calls):
    single, arrays = ReadingBuffer(TABLE, NOW_US - 100), ReadingBuffer(TABLE, NOW_US - 100)
    for rows, has_times in calls:
        errors = []
        for index, (time_us, value, quality) in rows:
            position = Position(value) if index in TABLE.breakers and value in (1, 2) else value
            try:
                single.add_reading(TABLE.ids[index], position, time_us if has_times else None, quality, NOW_US)
            except InvalidInputError as error:
                errors.append(str(error))
        times_us, values, qualities = zip(*(row for _, row in rows), strict=True)
        columns = convert_columns([index for index, _ in rows], times_us if has_times else None, values, qualities)
        try:
            arrays.add_columns(columns, has_times, NOW_US)
        except InvalidInputError as error:
            errors = [] if str(error) == errors[0] else [str(error)]
        assert not errors
    for now_us in (NOW_US + 10, NOW_US + 10_000_000):
        assert list_readings(arrays, now_us) == list_readings(single, now_us)


def test_an_index_follows_its_sensor_through_a_redefinition():
    buffer = ReadingBuffer(SensorTable(["p"], [], []), NOW_US)
    buffer.set_sensors(SensorTable(["", "p"], [], []), NOW_US)
    buffer.add_columns(convert_columns([0], NOW_US, 5.0, 0), True, NOW_US)
    assert list_readings(buffer, NOW_US)[1] == [(0, NOW_US, 0.0, Quality.COMMUNICATION_LOST), (1, NOW_US, 5.0, 0)]


@pytest.mark.parametrize("index", [-1, 4])
def test_an_unknown_index_does_not_block_the_other_rows(index):
    buffer = ReadingBuffer(TABLE, NOW_US)
    with pytest.raises(InvalidInputError, match=f"sensor_indices has {index}"):
        buffer.add_columns(convert_columns([index, 0], NOW_US, 5.0, 0), True, NOW_US)
    assert list_readings(buffer, NOW_US)[1] == [(0, NOW_US, 5.0, 0)]


async def test_arrays_are_copied_and_stored_with_distinct_times(shard):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        indices, values = client.get_sensor_indices(["p1", "p1", "p2", "cb-change"]), np.array([1, 2, 3, CLOSED])
        client.report_arrays(indices, values)
        values[:] = 9
        await client.drain()
        assert client.breaker_ids == ["cb-change"]
    assert [shard.read_values(name) for name in ("p1", "p2", "cb-change")] == [[1, 2], [3], [CLOSED]]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (([0, 1], [1.0]), "values has shape"),
        (([0], [True]), "values has dtype=bool"),
        (([0], [1.0], [1.8e15]), "event_times_us has dtype=float64"),
    ],
)
async def test_invalid_arrays_end_the_repetition_of_positions(shard, arguments, message):
    async with shard.create_client() as client:
        client.report("cb-change", "closed")
        with pytest.raises(InvalidInputError, match=message):
            client.report_arrays(*arguments)
        assert not client._buffer._positions


async def test_refused_arrays_end_the_repetition_of_their_positions(shard):
    async with shard.create_client() as client:
        client.report("cb-change", "closed")
        client._max_buffered_bytes = -1
        with pytest.raises(UnavailableError):
            client.report_arrays(client.get_sensor_indices(["cb-change"]), OPEN)
        assert not client._buffer._positions


async def test_on_flush_reports_into_the_same_flush(shard):
    queue = [4.0]
    client = shard.create_client(on_flush=lambda: queue and client.report("p1", queue.pop()))
    async with client:
        await wait_until(lambda: shard.read_values("p1") == [4.0])


async def test_drain_and_close_collect_the_queued_readings(shard):
    queue = []

    def report_queue():
        while queue:
            client.report("p1", queue.pop())

    async with shard.create_client(on_flush=report_queue, flush_interval_s=4) as client:
        queue.append(1.0)
        await client.drain(60)
        assert shard.read_values("p1") == [1.0]
        queue.append(2.0)
        await client.close(60)
    assert shard.read_values("p1") == [1.0, 2.0]
