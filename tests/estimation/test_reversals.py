"""Readings that step to their own negative or by a power of ten, because of the grid or of a fault."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.estimation.estimator import Estimator
from gridtwin.model.assembly import build_system
from gridtwin.model.frame import RejectionReason
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label
from tests.estimation.sensor_plans import create_plan_case
from tests.estimation.support import create_case, get_errors

LEAF_BUS_ID = 117
"""A load of 20 MW on one line."""


def create_leaf_system(area_count, has_one_gateway=False):
    """Return a system with every voltage, injection and from-end flow measured, and the leaf's bus and branch."""
    system = create_plan_case("case118", "both", area_count).system
    sensors = replace(system.sensors, sigma=np.where(system.sensors.kind == SensorKind.VOLTAGE_PU, 0.002, 0.05))
    if has_one_gateway:
        sensors = replace(
            sensors,
            gateway_index=np.zeros_like(sensors.gateway_index),
            gateway_id=sensors.gateway_id[:1],
            gateway_flush_interval_s=sensors.gateway_flush_interval_s[:1],
        )
    system = build_system(system.grid, sensors, area_count)
    bus = np.flatnonzero(system.grid.buses.id == LEAF_BUS_ID).item()
    return system, bus, np.flatnonzero(system.grid.branches.to_bus_index == bus).item()


def estimate_step(system, bus, loads_mw, modify_case=lambda case, has_stepped: None):
    """Return the case and the live state 2 s after the load of `bus` has stepped between the two `loads_mw`."""
    estimator = Estimator(system)
    for step in range(14):
        has_stepped, load_p_mw = step >= 4, system.grid.buses.load_p_mw.copy()
        load_p_mw[bus] = loads_mw[has_stepped]
        grid = replace(system.grid, buses=replace(system.grid.buses, load_p_mw=load_p_mw))
        case = create_case(system, step, true_grid=grid, time_s=0.2 * step)
        modify_case(case, has_stepped)
        state = case.estimate(estimator, is_live=True)
    return case, state


@pytest.mark.parametrize("loads_mw", [(20, -20), (3, 30)], ids=["reversal", "tenfold"])
@pytest.mark.parametrize(("area_count", "has_one_gateway"), [(1, False), (4, False), (1, True)])
def test_meters_that_confirm_each_other_stay_in_use(area_count, has_one_gateway, loads_mw):
    system, bus, branch = create_leaf_system(area_count, has_one_gateway)
    case, state = estimate_step(system, bus, loads_mw)
    assert state.buses["label"][bus, 2] == state.branches["label"][branch, 0] == Label.OBSERVED
    assert len(state.rejections) == 0
    assert get_errors(case, state).max() < 6


def test_a_sensor_that_was_always_reversed_returns_after_its_repair():
    system, bus, _ = create_leaf_system(1)

    def reverse_sensor(case, has_stepped):
        case.value[case.find_sensors(SensorKind.P_INJECTION_MW, bus)] *= 1 if has_stepped else -1

    _, state = estimate_step(system, bus, (20, 20), reverse_sensor)
    assert state.buses["label"][bus, 2] == Label.OBSERVED
    assert len(state.rejections) == 0


@pytest.mark.parametrize(("gain", "expected_reason"), [(-1, RejectionReason.REVERSED), (10, RejectionReason.MISSCALED)])
def test_a_transformed_reading_that_nothing_checks_is_listed(gain, expected_reason):
    system, bus, branch = create_leaf_system(1)
    far_bus = system.grid.branches.from_bus_index[branch]

    def transform_sensor(case, has_stepped):
        case.is_present[case.find_sensors([SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR], branch)] = False
        case.is_present[case.find_sensors([SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR], far_bus)] = False
        case.is_present[case.find_sensors(SensorKind.VOLTAGE_PU, bus)] = False
        case.value[case.find_sensors(SensorKind.P_INJECTION_MW, bus)] *= gain if has_stepped else 1

    case, state = estimate_step(system, bus, (4, 4), transform_sensor)
    assert state.buses["label"][bus, 2] == Label.UNKNOWN
    sensor = case.find_sensors(SensorKind.P_INJECTION_MW, bus).item()
    assert state.rejections[["sensor_index", "reason"]].tolist() == [(sensor, expected_reason)]
