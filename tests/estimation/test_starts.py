"""The start of an area without an estimate."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.solver import starts
from gridtwin.model.sensors import SensorKind
from tests.estimation.support import create_case, create_system, flatten_state


def test_exact_flow_readings_give_the_true_voltages_without_an_iteration():
    system = create_system(60, 1, 40)
    case, estimator = create_case(system, noise=0.0), Estimator(system)
    case.estimate(estimator)
    tables = estimator.get_area(0).tables
    assert starts.follow_measured_flows(tables)
    angles, magnitudes = tables.point[: tables.own_count].T
    np.testing.assert_allclose(magnitudes, case.bus_truth[:, 0], atol=1e-3)
    assert np.ptp(angles - np.radians(case.bus_truth[:, 1])) < 1e-3


@pytest.mark.parametrize("error_mw", [0.0, 40.0, 5000.0])
def test_the_start_from_flow_readings_does_not_change_the_estimate(error_mw, monkeypatch):
    system = create_system(300, 4, 40)
    case = create_case(system)
    case.value[case.find_sensors([SensorKind.P_FLOW_MW], [20], [0])] += error_mw
    state = case.estimate()
    monkeypatch.setattr(starts, "follow_measured_flows", lambda _tables: False)
    expected = case.estimate()
    np.testing.assert_array_equal(flatten_state(state, "label"), flatten_state(expected, "label"))
    distances = np.abs(flatten_state(state, "value") - flatten_state(expected, "value"))
    assert not (distances > 0.05 * flatten_state(expected, "sigma") + 1e-4).any()
