"""A stall makes a report old before it is sent. The batch that claims its time must still contain it."""

import numpy as np

from gridtwin.client.gateway_readings import ReadingBuffer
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
