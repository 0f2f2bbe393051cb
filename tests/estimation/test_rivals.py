"""Unlikely explanations widen the sigmas, and do not move the values."""

from dataclasses import replace

import numpy as np

from gridtwin.estimation.estimator import Estimator
from gridtwin.model.grid import BranchKind, get_end_buses
from gridtwin.model.sensors import SensorKind
from tests.estimation.support import (
    POWER_KINDS,
    create_case,
    create_system,
    find_meshed_branches,
    get_coverage,
    get_errors,
)


def find_voltage_sensors_behind_transformers(case):
    """Return the only voltage sensor of each bus whose only branch is a transformer."""
    grid, sensors = case.system.grid, case.system.sensors
    end_bus = get_end_buses(grid)
    buses = end_bus[grid.branches.kind == BranchKind.TRANSFORMER].ravel()
    voltages = np.flatnonzero(sensors.kind == SensorKind.VOLTAGE_PU)
    is_single = np.bincount(sensors.element_index[voltages], minlength=len(grid.buses)) == 1
    buses = buses[(np.bincount(end_bus.ravel())[buses] == 1) & is_single[buses]]
    return voltages[np.isin(sensors.element_index[voltages], buses)]


def test_a_noisy_voltage_behind_a_transformer_does_not_become_its_tap():
    system = create_system(300, 1)
    case, sensors = create_case(system), system.sensors
    noisy = find_voltage_sensors_behind_transformers(case)[:3]
    buses = sensors.element_index[noisy]
    assert len(noisy) > 0
    case.value[noisy] = case.bus_truth[buses, 0] + 4.6 * sensors.sigma[noisy]
    # Another fault starts the search.
    case.value[case.find_sensors(SensorKind.P_FLOW_MW, find_meshed_branches(system, False, 1), 0)] += 80
    state = case.estimate(Estimator(system))
    assert (np.abs(state.buses["value"][buses, 0] - case.bus_truth[buses, 0]) < 0.3 * sensors.sigma[noisy]).all()
    assert (state.buses["sigma"][buses, 0] > sensors.sigma[noisy]).all()
    assert (state.buses["sigma"][buses, 0] < 5 * sensors.sigma[noisy]).all()
    assert get_errors(case, state).max() < 5


def test_values_that_only_discounted_readings_hold_are_withheld_when_a_gateway_is_miswired():
    system = create_system(1000, 8)
    sensors, estimator, before = system.sensors, Estimator(system), create_case(system)
    before.estimate(estimator)
    flows = before.find_sensors(SensorKind.P_FLOW_MW, find_meshed_branches(system, False, 1), 0)
    gateway = sensors.gateway_index[flows]
    is_faulty = (sensors.gateway_index == gateway[0]) & np.isin(sensors.kind, POWER_KINDS)
    errors_mw = np.random.default_rng(0).normal(0, 60, len(system.quantities))[system.sensor_target_index[is_faulty]]
    case = replace(before, value=before.value.copy(), time_us=before.time_us.copy())
    case.value[is_faulty] += errors_mw
    case.time_us[is_faulty] = case.as_of_us = before.as_of_us + 1_000_000
    for _ in range(4):
        case.as_of_us += 50_000
        state = case.estimate(estimator, is_live=True)
        assert np.nanmax(state.buses["sigma"][:, 2:]) < 20
        assert get_coverage(state) > 0.9
