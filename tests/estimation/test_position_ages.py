"""Clients expire a position by its evidence age, so that age must be of readings which support the position."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label
from tests.estimation.support import POWER_KINDS, create_case, create_system, find_meshed_branches
from tests.estimation.timeline import Timeline, create_chain_system

INTERVAL_US = 600_000


def estimate_without_statuses(system, unmetered_branches):
    """Return the breakers of a live version whose latest search has read the readings of INTERVAL_US earlier."""
    estimator, cases = Estimator(system), [create_case(system, 1, time_s=-INTERVAL_US / 1e6), create_case(system, 2)]
    for case in cases:
        case.is_present[system.sensors.kind == SensorKind.BREAKER] = False
        is_flow = np.isin(system.sensors.kind, [*POWER_KINDS[2:], SensorKind.CURRENT_KA])
        case.is_present[is_flow & np.isin(system.sensors.element_index, unmetered_branches)] = False
    cases[0].estimate_after_search(estimator)
    return cases[1].estimate(estimator, is_live=True).breakers


@pytest.mark.parametrize("is_tie", [False, True])
def test_a_concluded_position_has_the_age_of_the_readings_of_its_search(is_tie):
    system = create_system(1000, 16)
    branches = find_meshed_branches(system, is_tie, 5)
    breakers = estimate_without_statuses(system, branches)[np.isin(system.breakers.branch_index, branches)]
    inferred = breakers[breakers["label"] == Label.INFERRED]
    assert len(inferred) >= len(breakers) / 2
    assert (inferred["position"] == Position.CLOSED).all()
    assert (inferred["evidence_age_us"] >= INTERVAL_US).all()


@pytest.mark.parametrize("is_tie", [False, True])
def test_a_measured_flow_renews_the_evidence_of_a_closed_position(is_tie):
    system = create_system(1000, 16)
    branches = find_meshed_branches(system, is_tie, 5)
    breakers = estimate_without_statuses(system, [])[np.isin(system.breakers.branch_index, branches)]
    assert (breakers["label"] == Label.INFERRED).all()
    assert (breakers["evidence_age_us"] < INTERVAL_US).all()


@pytest.mark.parametrize(("flow_sigmas", "is_dated_by_newest"), [(9, False), (40, True)])
def test_a_fused_flow_has_its_newest_age_only_if_no_fused_reading_can_be_zero(flow_sigmas, is_dated_by_newest):
    points = [("voltage_pu", 1, "", 0.002), ("q_flow_mvar", 1, "from", 1), ("breaker", 1, "from", "")]
    points += [("p_flow_mw", 1, "from", 1)] * 2
    case = create_case(create_chain_system([(0, 0), (flow_sigmas, 0)], (0.005, 0.03, 0), points), noise=0)
    case.is_present[case.system.sensors.kind == SensorKind.BREAKER] = False
    case.time_us[case.find_sensors(SensorKind.P_FLOW_MW, 0)[0]] -= 2_000_000
    (breaker,) = case.estimate(is_live=True).breakers
    assert (breaker["position"], breaker["label"]) == (Position.CLOSED, Label.INFERRED)
    assert breaker["evidence_age_us"] == (0 if is_dated_by_newest else 2_000_000)


@pytest.mark.parametrize(("charging_pu", "idle_count"), [(0.02, 2), (0.3, 5)])
def test_the_charging_of_lines_without_any_reading_shows_no_closed_breaker(charging_pu, idle_count):
    points = [("voltage_pu", 1, "", 0.002), ("p_injection_mw", 1, "", 0.4), ("breaker", 1, "to", "")]
    timeline = Timeline(create_chain_system([(10, 2)] + [(0, 0)] * idle_count, (0.005, 0.03, charging_pu), points))
    timeline.silent_gateways = {"g2"}
    timeline.switch_branch(1, False, sides=[1])
    state = timeline.advance(2)
    assert timeline.list_errors(timeline.time_s, state) == []
