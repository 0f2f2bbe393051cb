"""Gateways that start after the estimator's first frame."""

import pytest

from gridtwin.estimation.estimator import Estimator
from tests.console.field import TRIGGER_NAME, find_branch
from tests.console.test_model_differences import create_unsensed_system
from tests.estimation.support import create_case


@pytest.mark.parametrize("late_gateway_index", [5, 6])
def test_an_unsensed_line_that_is_open_in_the_model_gets_its_flow(late_gateway_index):
    system, true_system = create_unsensed_system(False), create_unsensed_system(True)
    estimator, branch = Estimator(system), find_branch(system, TRIGGER_NAME)
    for step in range(12):
        case = create_case(true_system, step, time_s=step)
        case.system = system
        if step < 3:
            case.is_present &= system.sensors.gateway_index != late_gateway_index
        state = case.estimate(estimator, is_live=True)
        flow = state.branches[branch, 0]
        assert not abs(flow["value"] - case.branch_truth[branch, 0]) > max(6 * flow["sigma"], 5), f"step={step}"
    assert state.branches["value"][branch, 0] == pytest.approx(case.branch_truth[branch, 0], abs=5)
