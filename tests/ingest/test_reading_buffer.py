"""Which batch claims a report, and which report is repeated as the present position."""

import contextlib

import numpy as np
import pytest

from gridtwin.client.gateway_readings import ReadingBuffer
from gridtwin.client.spool_repetitions import RepetitionFile
from gridtwin.errors import InvalidInputError
from gridtwin.model.sensors import Quality
from gridtwin.protocol.batch import READING_DTYPE
from gridtwin.protocol.gateway import SensorTable
from tests.telemetry.support import NOW_US, OPEN


def take_values_after_stall(buffer):
    """Return the values of each batch that can claim the 6 s after NOW_US, and those of each other batch."""
    groups = buffer.take_batches(NOW_US + 6_000_000, NOW_US, NOW_US - 60_000_000)[1:3]
    return [[np.frombuffer(batch.body, READING_DTYPE)["value"].tolist() for batch in group] for group in groups]


def test_a_change_that_a_stall_made_old_is_in_the_batch_that_claims_its_time():
    buffer = ReadingBuffer(SensorTable(["cb"], [0], [0]), NOW_US)
    buffer.add_reading("cb", "open", NOW_US + 1, 0, NOW_US + 1)
    assert take_values_after_stall(buffer) == [[[OPEN]], []]


def test_an_analog_report_that_a_stall_made_old_is_in_the_batch_that_claims_its_time():
    buffer = ReadingBuffer(SensorTable(["p"], [], []), NOW_US)
    for offset_us, value in ((-5, 1.0), (2, 3.0), (1, 2.0)):
        buffer.add_reading("p", value, NOW_US + offset_us, 0, NOW_US + 2)
    (claimed,), others = take_values_after_stall(buffer)
    assert (sorted(claimed), others) == ([2, 3], [[1]])


def list_repeated_values(buffer):
    buffer.add_repetitions(NOW_US + 20_000_000)
    return [reading.value for reading in buffer.take_new_repetitions()]


@pytest.mark.parametrize(
    ("value", "offset_us", "quality"), [("open", 0, 64), ("open", -2_000_000, 64), ("open", 1_500_000, 0), (7, 0, 0)]
)
def test_a_report_from_before_an_unusable_one_is_not_repeated(value, offset_us, quality):
    buffer, trip_us = ReadingBuffer(SensorTable(["cb"], [0], [0]), NOW_US), NOW_US + 1_000_000
    buffer.add_reading("cb", "closed", NOW_US, 0, NOW_US)
    with contextlib.suppress(InvalidInputError):
        buffer.add_reading("cb", value, trip_us + offset_us, quality, trip_us)
    buffer.add_reading("cb", "closed", NOW_US, 0, trip_us + 1000)
    assert list_repeated_values(buffer) == []
    buffer.add_reading("cb", "open", trip_us + 2000, 0, trip_us + 2000)
    buffer.request_repetitions()
    assert list_repeated_values(buffer) == [OPEN]


def test_after_a_gap_only_the_newest_report_restores_a_position():
    buffer = ReadingBuffer(SensorTable(["cb"], [0], [0]), NOW_US)
    buffer.add_reading("cb", "open", NOW_US, 0, NOW_US)
    buffer.forget_positions()
    buffer.add_reading("cb", "closed", NOW_US - 1000, 0, NOW_US + 1000)
    assert list_repeated_values(buffer) == []
    buffer.add_reading("cb", "open", NOW_US, 0, NOW_US + 2000)
    assert list_repeated_values(buffer) == [OPEN]


@pytest.mark.parametrize("values", [["closed", "open"], ["closed", "open", "closed"]])
def test_positions_with_one_event_time_are_not_repeated(values):
    buffer = ReadingBuffer(SensorTable(["cb"], [0], [0]), NOW_US)
    for value in values:
        buffer.add_reading("cb", value, NOW_US, 0, NOW_US + 1000)
    assert list_repeated_values(buffer) == []


@pytest.mark.parametrize("has_restarted", [False, True])
async def test_a_trip_that_is_four_hours_late_retracts_every_false_repetition(tmp_path, has_restarted):
    table, trip_us, end_us = SensorTable(["cb"], [0], [0]), NOW_US + 100_000_000, NOW_US + 4 * 3600 * 10**6
    buffer, file = ReadingBuffer(table, NOW_US), RepetitionFile(tmp_path / "repetitions.json", lambda: None)
    buffer.add_reading("cb", "closed", NOW_US, 0, NOW_US)
    for now_us in range(NOW_US, end_us, 9_000_000):
        buffer.add_repetitions(now_us)
    false_times_us = {item.event_time_us for item in buffer.take_new_repetitions() if item.event_time_us >= trip_us}
    if has_restarted:
        file.save_repetitions(buffer)
        await file.wait_until_written()
        file.restore_repetitions(buffer := ReadingBuffer(table, end_us))
    buffer.add_reading("cb", "open", trip_us, 0, end_us)
    assert len(false_times_us) > 1500
    assert {item.event_time_us for item in buffer._readings if item.value == OPEN} == {trip_us, *false_times_us}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_redefinition_ends_the_use_of_an_analog_report_once(is_restarted):
    buffer = ReadingBuffer(SensorTable(["p", "q"], [], []), NOW_US)
    if not is_restarted:
        buffer.add_reading("p", 25.0, NOW_US, 0, NOW_US)
        buffer.take_batches(NOW_US, NOW_US - 1, 0)
    for ids, expected in ((["", "q", "p"], [0]), (["", "q", "p", "v"], []), (["p", "q", "", "v"], [2])):
        buffer.set_sensors(SensorTable(ids, [], []), NOW_US + 10)
        batches = buffer.take_batches(NOW_US + 10, NOW_US, 0).claimed
        readings = [item for batch in batches for item in np.frombuffer(batch.body, READING_DTYPE).tolist()]
        assert [(index, stamp & 0xFF) for index, _, stamp in readings] == [
            (index, Quality.COMMUNICATION_LOST) for index in expected
        ]
