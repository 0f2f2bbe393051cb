"""The distributed estimate against the centralized reference and against truth, from a flat start."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label
from gridtwin.simulator.placement import create_sensors
from tests.estimation.support import (
    assert_matches_reference,
    assert_power_balances,
    create_case,
    create_system,
    estimate_distributed,
    get_coverage,
    get_errors,
    load_grid,
    replace_branches,
)


@pytest.mark.parametrize("has_angles", [True, False])
@pytest.mark.parametrize(
    ("name", "area_count"), [("case118", 1), ("case118", 8), ("case118", 30), (1000, 1), (1000, 8), (1000, 60)]
)
def test_estimate_equals_the_reference(name, area_count, has_angles):
    case = create_case(create_system(name, area_count, has_angles=has_angles))
    state = case.estimate()
    assert_matches_reference(state, case.estimate_reference())
    assert_power_balances(case.system, state)
    assert len(state.rejections) == 0
    assert (state.breakers["label"] == Label.OBSERVED).all()


@pytest.mark.parametrize("area_count", [1, 8, 72])
async def test_case9241pegase_on_four_workers_equals_the_reference(area_count):
    case = create_case(create_system("case9241pegase", area_count, 12))
    state = await estimate_distributed(case, assign_areas(case.system.partition, 4), is_live=False)
    reference, quantities = case.estimate_reference(), case.system.quantities
    # Among this many voltage readings, noise can move one as far as a wrong tap would. Five sigmas then cover it.
    is_voltage = quantities.kind == SensorKind.VOLTAGE_PU
    buses, readings = quantities.element_index[is_voltage], np.concatenate([f.quantities for f in case.get_frames()])
    distances = np.abs(readings["value"][is_voltage] - reference.bus_value[buses, 0])
    is_far = distances > 4 * np.sqrt(readings["variance"][is_voltage])
    reference.bus_sigma[buses[is_far], 0] = distances[is_far] / 5
    assert_matches_reference(state, reference)


@pytest.mark.parametrize("worker_count", [2, 5, 16])
async def test_any_assignment_of_areas_gives_the_same_estimate(worker_count):
    case = create_case(create_system(1000, 16))
    expected = case.estimate()
    scattered = np.random.default_rng(0).permutation(16).astype(np.int32) % worker_count
    for area_worker in (assign_areas(case.system.partition, worker_count), scattered):
        state = await estimate_distributed(case, area_worker, is_live=False)
        np.testing.assert_allclose(state.branches["value"], expected.branches["value"], atol=1e-6)
        np.testing.assert_allclose(state.buses["sigma"], expected.buses["sigma"], rtol=1e-4)


@pytest.mark.parametrize(
    ("name", "area_count"), [("case_ACTIVSg10k", 80), ("case_ACTIVSg25k", 200), ("case_ACTIVSg70k", 550)]
)
def test_large_cases_converge_from_a_flat_start_with_calibrated_sigmas(name, area_count):
    case = create_case(create_system.__wrapped__(name, area_count, 10))
    state = case.estimate()
    errors = get_errors(case, state)
    assert get_coverage(state) > 0.9999
    assert 0.6 < (errors < 1).mean() < 0.76
    assert (errors < 3).mean() > 0.99
    assert (errors > 6).mean() < 1e-5
    assert_power_balances(case.system, state)


@pytest.mark.parametrize("has_angles", [True, False])
def test_150_degree_shifts_converge_from_a_flat_start(has_angles):
    grid = load_grid(1000)
    rotation_deg = 150.0 * np.unique(grid.buses.base_kv, return_inverse=True)[1]
    shift_deg = rotation_deg[grid.branches.from_bus_index] - rotation_deg[grid.branches.to_bus_index]
    grid = replace_branches(grid, shift_deg=(grid.branches.shift_deg + shift_deg + 180) % 360 - 180)
    grid = replace(grid, buses=replace(grid.buses, angle_deg=grid.buses.angle_deg + rotation_deg))
    case = create_case(build_system(grid, create_sensors(grid, 20_000, 160, 1), 12))
    case.is_present &= has_angles | (case.system.sensors.kind != SensorKind.ANGLE_DEG)
    assert_matches_reference(case.estimate(), case.estimate_reference())


def test_a_bus_behind_a_very_high_reactance_is_estimated():
    grid = load_grid("case118")
    end_bus = np.column_stack([grid.branches.from_bus_index, grid.branches.to_bus_index])
    leaf = int(np.flatnonzero(grid.buses.id == 117)[0])
    is_feeder, is_leaf = (end_bus == leaf).any(axis=1), np.arange(118) == leaf
    grid = replace_branches(
        grid,
        reactance_pu=np.where(is_feeder, 60.0, grid.branches.reactance_pu),
        from_susceptance_pu=grid.branches.from_susceptance_pu * ~is_feeder,
        to_susceptance_pu=grid.branches.to_susceptance_pu * ~is_feeder,
    )
    loads = {name: np.where(is_leaf, 0.05, getattr(grid.buses, name)) for name in ("load_p_mw", "load_q_mvar")}
    grid = replace(grid, buses=replace(grid.buses, **loads))
    case = create_case(build_system(grid, create_sensors(grid, 1200, 20, 1), 4))
    state = case.estimate()
    assert np.nanmax(state.buses["sigma"][:, 1]) > 2
    assert_matches_reference(state, case.estimate_reference())


@pytest.mark.parametrize("reactance_pu", [3e-4, 1e-4, 4e-5])
def test_near_zero_impedances_lose_no_accuracy(reactance_pu):
    grid = load_grid("case118")
    is_short = np.isin(np.arange(len(grid.branches)), [3, 40, 77, 120, 160])
    grid = replace_branches(
        grid,
        resistance_pu=np.where(is_short, reactance_pu / 5, grid.branches.resistance_pu),
        reactance_pu=np.where(is_short, reactance_pu, grid.branches.reactance_pu),
    )
    case = create_case(build_system(grid, create_sensors(grid, 2400, 20, 1), 4))
    assert_matches_reference(case.estimate(), case.estimate_reference())
