"""Correct telemetry that still leaves a false value."""

import pytest

from tests.estimation.test_switching_sequences import list_false_values, run_rapid_sequence


@pytest.mark.xfail(raises=AssertionError, reason="the linearization underestimates a generator's trip in a weak grid")
def test_generator_trip_with_a_scanned_status_leaves_no_false_value():
    timeline, changes = run_rapid_sequence(10000, status_period_s=2)
    assert list_false_values(timeline) == [], changes


@pytest.mark.xfail(raises=AssertionError, reason="no status shows a trip and reclose between two scans of the statuses")
def test_analog_scan_in_an_unreported_dead_time_leaves_no_false_value():
    timeline, changes = run_rapid_sequence(10072, status_period_s=2)
    assert list_false_values(timeline) == [], changes


@pytest.mark.xfail(raises=AssertionError, reason="the alignment underestimates some combinations of reported changes")
@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(2026, id="one end recloses a line with much charging"),
        pytest.param(2044, id="an opening moves the voltage at an offline generator"),
        pytest.param(2228, id="four changes within a second"),
    ],
)
def test_several_changes_between_two_scans_leave_no_false_value(seed):
    timeline, changes = run_rapid_sequence(seed)
    assert list_false_values(timeline) == [], changes
