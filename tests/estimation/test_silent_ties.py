"""A silent gateway's powers are withheld by the same rules on both sides of an area's border."""

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label
from tests.estimation.support import create_case, create_system, find_meshed_branches
from tests.estimation.test_silent_gateways import (
    declare_flush_interval,
    estimate_after_operation,
    get_breaker_gateway,
    hold_readings,
)


@pytest.fixture(scope="module")
def system():
    return declare_flush_interval(create_system(1000, 16), 0.1)


def test_no_flow_of_a_tie_is_inferred_while_the_gateway_at_its_to_end_is_silent(system):
    ties, case = find_meshed_branches(system, True, 5), create_case(system)
    case.is_present[case.find_sensors([SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR], ties, 0)] = False
    assert (case.estimate(is_live=True).branches["label"][ties, :2] == Label.INFERRED).all()
    is_at_to_bus = np.isin(case.home_bus, get_end_buses(system.grid)[ties, 1])
    case.time_us[np.isin(system.sensors.gateway_index, system.sensors.gateway_index[is_at_to_bus])] -= 1_500_000
    assert (case.estimate(is_live=True).branches["label"][ties, :2] == Label.UNKNOWN).all()


def test_an_obsolete_reading_at_the_to_end_of_a_tie_holds_no_flow(system):
    (branch,) = find_meshed_branches(system, False, 1)
    before, case = create_case(system, 1, time_s=-1.5), create_case(system, 2, [(branch, 0), (branch, 1)])
    estimator, gateways = Estimator(system), system.sensors.gateway_index
    before.estimate(estimator)
    is_silent = (gateways % 2 == 0) & ~np.isin(gateways, [get_breaker_gateway(case, branch, side) for side in (0, 1)])
    hold_readings(case, before, is_silent)
    state, labels = estimate_after_operation(case, estimator, branch, 0)[-1], []
    end_areas = np.searchsorted(system.partition.bus_start, get_end_buses(system.grid), side="right") - 1
    for area in range(system.partition.area_count):
        tables, ties = estimator.get_area(area).tables, np.flatnonzero(end_areas[:, 1] == area)
        ties, ends = ties[end_areas[ties, 0] != area], np.sort(tables.tie_ends[tables.tie_ends % 2 == 1])
        assert (
            tables.ends["bus"][ends] + system.partition.bus_start[area] == get_end_buses(system.grid)[ties, 1]
        ).all()
        rows = 2 * (tables.flow_start + ends)[:, None] + [0, 1]
        history, is_used = tables.history.copy_records()[rows], tables.rows["weight"][rows] > 0
        is_obsolete = (history["doubt_variance"] > history["variance"]) & (history["oldest_age_us"] > 1_000_000)
        labels += state.branches["label"][ties, 2:4][is_obsolete & is_used].tolist()
    assert set(labels) == {Label.UNKNOWN}
