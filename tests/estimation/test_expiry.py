"""A trip that no gateway reports, while the last readings from before it still count."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason
from tests.estimation.support import (
    create_case,
    create_system,
    find_meshed_branches,
    flatten_state,
    get_coverage,
    get_errors,
)


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize("branch", [17, 32, 743, 1090], ids=["line", "loaded_line", "tie", "loaded_tie"])
def test_a_trip_between_silent_gateways_invents_no_flow_and_blames_no_sensor(branch, is_live):
    system = create_system(1000, 8)
    gateway = system.sensors.gateway_index
    before, case = create_case(system, 1, time_s=-2.0), create_case(system, open_ends=[(branch, 0), (branch, 1)])
    is_silent = np.isin(gateway, gateway[case.find_sensors(SensorKind.BREAKER, branch)])
    case.value[is_silent], case.time_us[is_silent] = before.value[is_silent], before.time_us[is_silent]
    estimator = Estimator(system)
    if is_live:
        for previous in (before, case):
            previous.estimate(estimator, is_live)
    state = case.estimate(estimator, is_live)
    assert np.minimum(get_errors(case, state), get_errors(before, state)).max() < 6
    assert state.breakers["position"][case.find_breaker(branch, 0)] != Position.CLOSED
    assert (flatten_state(state, "reason") != Reason.NOT_CONVERGED).all()
    assert get_coverage(state) > 0.97
    assert len(state.rejections) == 0
    case = create_case(system, time_s=0.1)
    assert get_coverage(case.estimate_after_search(estimator) if is_live else case.estimate(estimator)) > 0.999


def test_one_faulty_sensor_does_not_expire_a_gateway_whose_readings_are_older():
    case = create_case(create_system(1000, 8))
    (branch,), gateway = find_meshed_branches(case.system, False, 1), case.system.sensors.gateway_index
    faulty = case.find_sensors(SensorKind.P_FLOW_MW, branch, 0)
    case.value[faulty] *= -1
    case.time_us[gateway % 2 == gateway[faulty[0]] % 2] -= 2_000_000
    state = case.estimate()
    assert get_coverage(state) == 1
    assert list(state.branches["label"][branch, :2]) == [Label.INFERRED, Label.OBSERVED]
