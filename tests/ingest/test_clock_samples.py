"""The verdict on a time, by the samples of the cluster clock around it."""

import pytest

from gridtwin.client.gateway_clock_verdicts import Boot, ClockSample, ClockStatus, add_sample, judge_time

GOOD, PROVISIONAL, UNDECIDED, SLOW, FAST = ClockStatus
HOUR_S = 3600


def create_boot(*samples, may_be_paused=True):
    """A sample is (time_s, lead_s[, uplink_s, downlink_s]), of a clock whose offset from the monotonic clock is 0."""
    boot = Boot(may_be_paused)
    for sample in samples:
        time_us, lead_us, uplink_us, downlink_us = (round(item * 1e6) for item in (*sample, 0.001, 0.001)[:4])
        bounds_us = -lead_us - downlink_us, -lead_us + uplink_us
        boot.samples = add_sample(boot, ClockSample(time_us - uplink_us, time_us + downlink_us, *bounds_us))
        boot.extrapolation_end_us = time_us + 15 * 10**6
    return boot


@pytest.mark.parametrize("may_be_paused", [False, True])
@pytest.mark.parametrize(
    ("duration_s", "leads_s", "expected"),
    [
        (4 * HOUR_S, (0, -1.2), [GOOD, GOOD, SLOW]),  # A drift of 83 ppm.
        (4 * HOUR_S, (0, 1.2), [GOOD, GOOD, FAST]),
        (4 * HOUR_S, (-1.2, 0), [SLOW, GOOD, GOOD]),
        (30, (0, 1.2), [SLOW] * 3),  # A slew, or a step of the cluster clock, at any time.
        (30, (0, -2), [SLOW] * 3),  # A pause of the machine, at any time.
        (4 * HOUR_S, (-60, 0), [SLOW] * 3),
    ],
)
def test_only_a_drift_is_interpolated(duration_s, leads_s, expected, may_be_paused):
    boot = create_boot((0, leads_s[0]), (duration_s, leads_s[1]), may_be_paused=may_be_paused)
    assert [judge_time(boot, int(share * duration_s * 1e6), 0) for share in (0.1, 0.5, 0.9)] == expected


def test_a_stable_clock_needs_few_samples_and_a_change_keeps_its_date():
    boot = create_boot(*((10 * index, lead_s) for index, lead_s in enumerate([0] * 2000 + [-5] * 10)))
    assert len(boot.samples) == 4
    assert [judge_time(boot, time_s * 10**6, 0) for time_s in (100, 19_985, 19_995, 20_050)] == [GOOD, GOOD, SLOW, SLOW]


@pytest.mark.parametrize("round_trip_s", [0.01, 1.5])
def test_an_earlier_sample_proves_a_step_although_the_later_ones_are_slow(round_trip_s):
    boot = create_boot((0, 0), *((40 + 2 * index, 0, round_trip_s / 2, round_trip_s / 2) for index in range(3)))
    assert judge_time(boot, 20 * 10**6, -1_700_000) == SLOW


def test_a_congested_link_only_delays_the_proof():
    slow_samples = [(10 * index, 0, 3, 0.1) for index in range(1, 1000)]
    times_us = 5 * 10**6, 5000 * 10**6
    assert {judge_time(create_boot((0, 0), *slow_samples), time_us, 0) for time_us in times_us} == {UNDECIDED}
    boot = create_boot((0, 0), *slow_samples, (5 * HOUR_S, 0))
    assert {judge_time(boot, time_us, 0) for time_us in times_us} == {GOOD}


@pytest.mark.parametrize(
    ("may_be_paused", "expected"), [(True, [PROVISIONAL, UNDECIDED, SLOW]), (False, [GOOD, UNDECIDED, GOOD])]
)
def test_a_time_after_the_last_sample_is_proven_only_on_a_machine_without_pauses(may_be_paused, expected):
    boot = create_boot((0, 0), may_be_paused=may_be_paused)
    statuses = [judge_time(boot, time_s * 10**6, 0) for time_s in (5, 60)]
    boot.extrapolation_end_us = None
    assert [*statuses, judge_time(boot, 60 * 10**6, 0)] == expected


def test_a_machine_without_pauses_needs_no_fast_link():
    assert judge_time(create_boot((0, 0), (100, 0, 3, 3), may_be_paused=False), 105 * 10**6, 0) == GOOD


@pytest.mark.parametrize("may_be_paused", [False, True])
@pytest.mark.parametrize("round_trip_s", [0.002, 0.6])
@pytest.mark.parametrize("delays_s", [(1.5, 0.001), (0.001, 1.5)], ids=["uplink", "downlink"])
@pytest.mark.parametrize(("outage_s", "lead_s"), [(4 * HOUR_S, -0.3), (4 * HOUR_S, 0.3), (20, -0.2)])
def test_slow_samples_after_an_outage_do_not_flag_a_clock_with_a_small_error(
    outage_s, lead_s, delays_s, round_trip_s, may_be_paused
):
    """The error is from a drift of 21 ppm, or from a short pause. The link is congested for 10 s after the outage."""
    usual_delays_s = round_trip_s / 2, round_trip_s / 2
    boot = create_boot(
        (0, 0, *usual_delays_s),
        *((outage_s + time_s, lead_s, *delays_s) for time_s in range(0, 10, 2)),
        (outage_s + 12, lead_s, *usual_delays_s),
        may_be_paused=may_be_paused,
    )
    assert [judge_time(boot, time_s * 10**6, 0) for time_s in (5, outage_s - 5, outage_s + 5)] == [GOOD] * 3


def test_a_slow_sample_still_dates_a_pause_that_the_precise_ones_would_count_as_a_drift():
    boot = create_boot((0, 0), (HOUR_S, -1.5, 1.5, 0.001), (8 * HOUR_S, -1.5))
    assert judge_time(boot, (HOUR_S + 60) * 10**6, 0) == SLOW
