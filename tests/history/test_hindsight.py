"""A past estimate claims no more than the versions around it confirm, unless it has new evidence."""

import copy

import numpy as np
import pytest

from gridtwin.history.hindsight import is_surrounded, widen_unconfirmed_values
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason
from tests.estimation.support import create_case


@pytest.fixture
def states(small_system):
    past = create_case(small_system).estimate()
    bus = np.flatnonzero(past.buses["label"][:, 2] == Label.OBSERVED)[0]
    return past, [copy.deepcopy(past) for _ in range(3)], bus


@pytest.mark.parametrize("confirming_index", [0, 1, 2, None])
def test_a_sigma_covers_the_nearest_version(small_system, states, confirming_index):
    past, versions, bus = states
    expected = past.buses["sigma"].copy()
    for index, version in enumerate(versions):
        version.buses["value"][bus, 2] += 0.0 if index == confirming_index else 100.0 * (index + 1)
    if confirming_index is None:
        expected[bus, 2] = 100.0 / np.sqrt(12)
    widen_unconfirmed_values(small_system, past, versions)
    np.testing.assert_allclose(past.buses["sigma"], expected, rtol=1e-5)


@pytest.mark.parametrize(
    ("reason", "label"), [(Reason.SENSOR_REJECTED, Label.UNKNOWN), (Reason.UNOBSERVABLE, Label.OBSERVED)]
)
def test_a_value_that_no_version_knew_needs_a_late_reading(small_system, states, reason, label):
    past, versions, bus = states
    for version in versions:
        version.buses[bus, 2] = (np.nan, np.nan, Label.UNKNOWN, reason, 0)
    widen_unconfirmed_values(small_system, past, versions)
    assert past.buses["label"][bus, 2] == label
    assert np.isnan(past.buses["value"][bus, 2]) == (label == Label.UNKNOWN)


@pytest.mark.parametrize("is_reported", [False, True])
def test_a_position_that_no_version_showed_needs_a_report_of_its_own(small_system, states, is_reported):
    past, versions, _ = states
    breaker = np.flatnonzero(past.breakers["position"] == Position.CLOSED)[0]
    past.breakers["position"][breaker] = Position.OPEN
    if is_reported:
        past.breakers["last_report_position"][breaker] = Position.OPEN
    widen_unconfirmed_values(small_system, past, versions)
    assert past.breakers["position"][breaker] == (Position.OPEN if is_reported else 0)
    assert (past.breakers["label"] != versions[0].breakers["label"]).sum() == (not is_reported)


@pytest.mark.parametrize(
    ("before_s", "after_s", "expected"), [(-1.4, 1.0, True), (-60, 1.0, False), (-1.4, 0.1, False)]
)
def test_versions_must_lie_close_on_both_sides(before_s, after_s, expected):
    assert is_surrounded(0, [round(1e6 * time_s) for time_s in (before_s, after_s, after_s)]) == expected
