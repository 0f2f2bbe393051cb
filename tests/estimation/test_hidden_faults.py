"""Faults that leave no residual, at first or ever."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.replay.instances import replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.estimation.estimator import Estimator
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label
from gridtwin.simulator.instances import InstanceSpace, create_instance
from tests.estimation.support import (
    POWER_KINDS,
    assert_ties_agree,
    create_case,
    create_system,
    get_errors,
    replace_branches,
)
from tests.support.instances import replay_seed


@pytest.fixture(scope="module", params=[1, 5])
def system(request):
    return create_system("case118", request.param, has_angles=False)


def replace_buses(grid, **columns):
    return replace(grid, buses=replace(grid.buses, **columns))


def switch_capacitor_off(system):
    """Return the metered load bus with the largest capacitor, and the grid without that capacitor."""
    susceptance = system.grid.buses.shunt_susceptance_pu.copy()
    measured_buses = system.sensors.element_index[system.sensors.kind == SensorKind.Q_INJECTION_MVAR]
    measured_buses = np.setdiff1d(measured_buses, system.grid.generators.bus_index)
    bus = measured_buses[susceptance[measured_buses].argmax()]
    susceptance[bus] = 0.0
    return bus, replace_buses(system.grid, shunt_susceptance_pu=susceptance)


def test_a_step_of_an_unmetered_injection_may_be_its_shunt(system):
    bus, true_grid = switch_capacitor_off(system)
    estimator = Estimator(system)
    for step, grid in enumerate([system.grid, *[true_grid] * 4]):
        case = create_case(system, step, true_grid=grid, time_s=3.0 * step)
        case.is_present[case.find_sensors(SensorKind.Q_INJECTION_MVAR, bus)] = False
        state = case.estimate(estimator, is_live=True)
    assert state.buses["label"][bus, 3] == Label.INFERRED
    assert get_errors(case, state).max() < 6


def test_a_reading_that_a_change_has_discounted_counts_again_if_its_sensor_stays_silent(system):
    bus, true_grid = switch_capacitor_off(system)
    estimator, previous = Estimator(system), create_case(system, noise=0)
    previous.estimate(estimator, is_live=True)
    for step in range(1, 9):
        case = create_case(system, noise=0, true_grid=true_grid, time_s=0.1 * step)
        silent = case.find_sensors(SensorKind.Q_INJECTION_MVAR, bus)
        case.value[silent], case.time_us[silent] = previous.value[silent], previous.time_us[silent]
        state = case.estimate(estimator, is_live=True)
    assert state.buses["value"][bus, 3] == pytest.approx(case.bus_truth[bus, 3], abs=2)


@pytest.mark.parametrize("fault", ["load", "reactance"])
def test_the_sigmas_near_a_bad_sensor_cover_a_second_fault_that_nothing_checks(system, fault):
    grid = system.grid
    # Bus 9 has no injection, and joins the generator at bus 10 to bus 8.
    hub, middle, leaf = (np.flatnonzero(grid.buses.id == bus_id)[0] for bus_id in (8, 9, 10))
    leaf_branch = np.flatnonzero((get_end_buses(grid) == leaf).any(axis=1))
    if fault == "load":
        true_grid = replace_buses(grid, load_p_mw=grid.buses.load_p_mw + 60 * (np.arange(len(grid.buses)) == middle))
    else:
        is_wrong = np.arange(len(grid.branches)) == leaf_branch
        true_grid = replace_branches(grid, reactance_pu=grid.branches.reactance_pu * np.where(is_wrong, 1.3, 1.0))
    case = create_case(system, true_grid=true_grid)
    case.is_present[case.home_bus == leaf] = False
    case.is_present[case.find_sensors([*POWER_KINDS[2:], SensorKind.CURRENT_KA], leaf_branch)] = False
    case.is_present[case.find_sensors(POWER_KINDS[:2], middle)] = False
    assert get_errors(case, case.estimate()).max() > 10

    case.value[case.find_sensors(SensorKind.VOLTAGE_PU, hub)] *= 1.2
    state = case.estimate()
    assert state.buses["label"][leaf, 2] == Label.INFERRED
    assert get_errors(case, state).max() < 6
    assert_ties_agree(system, state)


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(109, id="a tap that moves the injections of unmetered buses"),
        pytest.param(285, id="a reversed reading that only older ones check"),
        pytest.param(670, id="swapped sensors that keep their bus's balance"),
        pytest.param(17227, id="a trip with stuck statuses between unmetered buses"),
        pytest.param(17788, id="a trip with stuck statuses whose flow is too uncertain to show it"),
    ],
)
async def test_a_fault_that_begins_with_a_step_and_leaves_no_residual_gives_no_false_value(seed):
    instance = create_instance(seed, START_US, InstanceSpace())
    result, _ = await replay_instance(instance, PipelineOptions(100.0, keeps_entries=True))
    assert result.list_failures() == [], result.examples


async def test_two_swapped_sensors_are_one_fault_and_discredit_no_gateway():
    instance = create_instance(2, START_US, InstanceSpace(["swapped"], [1], ["case57"], [5], ["prompt"], [3]))
    result, _ = await replay_instance(instance, PipelineOptions(100.0, keeps_entries=True))
    assert result.list_failures() == [], result.examples
    assert result.rejected_good_count == 0


async def test_sigmas_cover_a_wrong_reactance_that_only_a_discarded_current_shows():
    result = await replay_seed(1201039)
    assert result.list_failures() == [], result.examples


async def test_two_faults_give_no_lasting_false_value():
    result = await replay_seed(950232)
    assert "false_value" not in result.list_failures(), result.examples
