"""Which rows of a reading file show that a gateway was running."""

import numpy as np
import pytest

from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import Quality, Readings
from gridtwin.telemetry.offline import build_frames
from tests.telemetry.support import CLOSED, NOW_US, FrameView, create_system, get_sensor, get_time_us


@pytest.mark.parametrize(
    ("time_s", "value", "quality", "expected"),
    [
        (0, 1.0, Quality.GOOD, Evidence.FRESH),
        (20, 1.0, Quality.GOOD, Evidence.FRESH),
        (2e9, 1.0, Quality.GOOD, Evidence.EXPIRED),
        (0, np.nan, Quality.COMMUNICATION_LOST, Evidence.EXPIRED),
        (0, 1.0, Quality.SUBSTITUTED, Evidence.EXPIRED),
        (0, np.nan, Quality.GOOD, Evidence.EXPIRED),
    ],
)
def test_only_a_good_reading_near_the_as_of_time_confirms_an_old_report(time_s, value, quality, expected):
    readings = Readings(
        np.array([get_sensor("cb-change"), get_sensor("v")], np.int32),
        np.array([get_time_us(-3600), get_time_us(time_s)]),
        np.array([CLOSED, value]),
        np.array([0, quality], np.uint8),
    )
    assert FrameView(build_frames(create_system(), readings, NOW_US)).get_breaker("cb-change")["evidence"] == expected
