import numpy as np
import pytest

from gridtwin.model.assembly import build_system
from gridtwin.model.grid import BranchKind
from gridtwin.model.importers import load_model
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import SensorKind
from gridtwin.model.validation import find_home_buses, validate_grid, validate_sensors
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid
from gridtwin.verification.reference import estimate_reference
from tests.model.support import compute_true_values, get_case_path


def compute_loading(grid, flow):
    return np.maximum(np.abs(flow.from_power_mva), np.abs(flow.to_power_mva)) / grid.branches.rating_mva


@pytest.mark.parametrize(("bus_count", "seed"), [(30, 0), (31, 1), (77, 2), (500, 3), (5000, 4)])
def test_the_base_case_is_solved_and_within_limits(bus_count, seed):
    grid = create_synthetic_grid(bus_count, seed)
    validate_grid(grid)
    flow = solve_power_flow(grid)
    assert len(grid.buses) == bus_count
    assert flow.is_energized.all()
    np.testing.assert_allclose(np.abs(flow.voltage_pu), grid.buses.voltage_pu, atol=2e-4)
    assert np.abs(grid.buses.voltage_pu - 1).max() < 0.08
    assert compute_loading(grid, flow).max() < 0.81
    assert set(grid.branches.kind) == set(BranchKind)
    assert grid.branches.shift_deg.any()
    assert np.abs(flow.injection_mva[grid.buses.is_zero_injection]).max() == 0


def test_heavy_outages_overload_other_branches():
    grid = create_synthetic_grid(2000, 1)
    flow_mw = np.abs(solve_power_flow(grid).from_power_mva) * (grid.branches.kind == BranchKind.LINE)
    is_closed = flow_mw < np.sort(flow_mw)[-3]
    assert compute_loading(grid, solve_power_flow(grid, is_from_closed=is_closed)).max() > 1


def test_only_the_seed_changes_the_system():
    def compute_hash(seed):
        grid = create_synthetic_grid(300, seed)
        return build_system(grid, create_sensors(grid, 5000, 30, seed), 4).content_hash

    assert compute_hash(1) == compute_hash(1) != compute_hash(2)


def test_sensor_and_gateway_counts_are_exact():
    grid = create_synthetic_grid(1000, 1)
    sensors = create_sensors(grid, 37_000, 158, 1)
    validate_sensors(grid, sensors)
    assert (len(sensors), len(set(sensors.gateway_index)), len(sensors.gateway_id)) == (37_000, 158, 158)
    assert set(sensors.kind) == set(range(SensorKind.BREAKER + 1))
    assert np.sum(sensors.kind == SensorKind.BREAKER) == 2 * len(grid.branches)
    assert 0 < sensors.is_on_change.sum() < 2 * len(grid.branches)
    assert len(set(sensors.element_index[sensors.kind == SensorKind.VOLTAGE_PU])) < len(grid.buses)
    substation = grid.buses.substation_index[find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)]
    assert len(set(zip(substation, sensors.gateway_index, strict=True))) == len(grid.substations)


@pytest.mark.parametrize("case", [None, "case14", "case118"])
def test_the_smallest_placement_is_observable(case):
    grid = load_model(get_case_path(case))[0] if case else create_synthetic_grid(200, 2)
    sensors = create_sensors(grid, 0, 5, 1)
    values = compute_true_values(grid, sensors, solve_power_flow(grid))
    analog = np.flatnonzero(sensors.kind != SensorKind.BREAKER)
    reference = estimate_reference(grid, sensors, np.ones((len(grid.branches), 2), bool), analog, values[analog])
    assert len(analog) == 2 * len(grid.buses) - 1
    assert not np.isnan(reference.bus_value).any()
