import numpy as np
import pytest

from gridtwin.model.graph import find_components
from gridtwin.model.grid import BranchKind
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.model.support import THREE_BUS_CASE, load_text


@pytest.fixture(scope="module")
def grid():
    return create_synthetic_grid(400, 5)


def check_power_balance(grid, flow):
    buses, branches = grid.buses, grid.branches
    shunt = buses.shunt_conductance_pu - 1j * buses.shunt_susceptance_pu
    outflow = np.abs(flow.voltage_pu) ** 2 * shunt * grid.base_mva
    np.add.at(outflow, branches.from_bus_index, flow.from_power_mva)
    np.add.at(outflow, branches.to_bus_index, flow.to_power_mva)
    np.testing.assert_allclose(outflow, flow.injection_mva, atol=1e-5)


@pytest.mark.parametrize("seed", range(5))
def test_random_open_ends_keep_every_bus_balanced(grid, seed):
    is_from_closed, is_to_closed = np.random.default_rng(seed).random((2, len(grid.branches))) > 0.015
    flow = solve_power_flow(grid, is_from_closed=is_from_closed, is_to_closed=is_to_closed)
    assert flow.is_converged
    check_power_balance(grid, flow)
    assert not flow.from_power_mva[~is_from_closed].any()
    assert not flow.to_power_mva[~is_to_closed].any()
    generation = np.bincount(grid.generators.bus_index, flow.generator_p_mw, len(grid.buses))
    np.testing.assert_allclose(
        flow.injection_mva.real, generation - grid.buses.load_p_mw * flow.is_energized, atol=1e-9
    )
    assert np.abs(flow.from_power_mva[grid.branches.kind == BranchKind.COUPLER]).max() > 1


def test_each_island_has_its_own_reference_and_restoration_converges(grid):
    branches = grid.branches
    is_west = (grid.substations.x_km < np.median(grid.substations.x_km))[grid.buses.substation_index]
    is_closed = is_west[branches.from_bus_index] == is_west[branches.to_bus_index]
    flow = solve_power_flow(grid, is_from_closed=is_closed, is_to_closed=is_closed)
    check_power_balance(grid, flow)
    _, island = find_components(len(grid.buses), branches.from_bus_index[is_closed], branches.to_bus_index[is_closed])
    assert len(set(island[flow.is_energized])) > 1
    assert np.array_equal(flow.is_energized, np.isin(island, island[grid.generators.bus_index]))
    for index in set(island[flow.is_energized]) - set(island[grid.buses.is_slack]):
        assert np.angle(flow.voltage_pu[np.argmax(island == index)]) == pytest.approx(0, abs=1e-12)
    restored = solve_power_flow(grid, initial_voltage=flow.voltage_pu)
    np.testing.assert_allclose(restored.voltage_pu, solve_power_flow(grid).voltage_pu, atol=1e-7)


def test_a_line_open_at_one_end_draws_its_charging_power(tmp_path):
    grid = load_text(tmp_path, THREE_BUS_CASE)
    flow = solve_power_flow(grid, is_from_closed=np.array([True, True, True]))
    assert flow.from_power_mva[1].imag == pytest.approx(-2 * 1.02**2, rel=1e-3)
    angle = np.angle(flow.voltage_pu, deg=True)
    assert angle[0] == pytest.approx(5)
    assert 150 < angle[1] - angle[2] < 155


def test_an_infeasible_load_gives_no_numbers(grid):
    flow = solve_power_flow(grid, load_p_mw=grid.buses.load_p_mw * 50)
    assert not flow.is_converged
    assert np.isnan(flow.from_power_mva).all()
