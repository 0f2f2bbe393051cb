"""The verdict on a batch between two samples of the cluster clock."""

import pytest

from gridtwin.client.gateway_clock_verdicts import ClockEpoch, ClockPeriod, ClockSample, ClockStamp, ClockStatus

CORRECT, SLOW, FAST = ClockStatus.CORRECT, ClockStatus.SLOW, ClockStatus.FAST
HOUR_S = 3600


def create_sample(time_s, lead_s):
    """Of a clock whose offset from the monotonic clock is 0."""
    return ClockSample(round(time_s * 1e6), round(-lead_s * 1e6) - 1000, round(-lead_s * 1e6) + 1000)


@pytest.mark.parametrize(
    ("duration_s", "leads_s", "expected"),
    [
        (4 * HOUR_S, (0, -1.2), [CORRECT, CORRECT, SLOW]),  # A drift of 83 ppm.
        (4 * HOUR_S, (0, 1.2), [CORRECT, CORRECT, FAST]),
        (4 * HOUR_S, (-1.2, 0), [SLOW, CORRECT, CORRECT]),
        (30, (0, 1.2), [CORRECT, CORRECT, FAST]),
        (30, (0, -2), [SLOW] * 3),  # A pause of the machine, at any time.
        (4 * HOUR_S, (-60, 0), [SLOW] * 3),  # A slew, at any time.
    ],
)
def test_only_a_gradual_change_of_the_error_is_interpolated(duration_s, leads_s, expected):
    period = ClockPeriod(0, create_sample(0, leads_s[0]), create_sample(duration_s, leads_s[1]))
    stamps = [ClockStamp(0, monotonic_us=int(share * duration_s * 1e6), period=period) for share in (0.1, 0.5, 0.9)]
    assert [stamp.compute_status() for stamp in stamps] == expected


def test_a_late_report_is_judged_by_the_period_of_its_event_time():
    epoch = ClockEpoch(0, ClockPeriod(0))
    for index, lead_s in enumerate([0] * 2000 + [-5] * 10):
        epoch.period.end = create_sample(10 * index, lead_s)
        epoch.start_period(epoch.period.end)
    stamps = [
        ClockStamp(0, monotonic_us=time_us, period=epoch.find_period(time_us)) for time_us in (10**8, 2005 * 10**7)
    ]
    assert [stamp.compute_status() for stamp in stamps] == [CORRECT, SLOW]
