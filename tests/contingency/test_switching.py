"""Switching orders on estimated and exact states."""

from dataclasses import replace

import numpy as np
import pytest

from gridtwin.contingency.switching.check import check_order
from gridtwin.contingency.switching.operations import resolve_steps
from gridtwin.errors import InvalidInputError, NotFoundError
from gridtwin.model.grid import SwitchKind, get_end_buses
from gridtwin.model.importers import load_model
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import Position
from gridtwin.model.settings import create_uniform_shunt_steps, create_uniform_taps
from gridtwin.model.state import Label, create_unknown_state
from gridtwin.protocol.switching import OrderStep, SwitchingOrder
from tests.contingency import substation
from tests.contingency.substation import find_bay, get_switch_id
from tests.topology.support import create_substations, create_switched_case, estimate_offline
from tests.whatif.cases import CASE_DIRECTORY, create_exact_state, create_system, load_unlimited_system


def run_order(system, state, *steps, **options):
    order = SwitchingOrder([step if isinstance(step, OrderStep) else OrderStep(*step) for step in steps], **options)
    return check_order(system, state, 1, 0, order, resolve_steps(system, order.steps))


def list_problems(result):
    return [[problem.kind for problem in step.problems] for step in result.steps]


@pytest.fixture(scope="module")
def estimate():
    return estimate_offline(create_switched_case(substation.create_system()))


def switch_bay(state, *steps):
    steps = [(f"{verb}_breaker", get_switch_id(getattr(find_bay(), name))) for verb, name in map(str.split, steps)]
    return run_order(substation.create_system(), state, *steps)


def test_a_correct_busbar_transfer_passes(estimate):
    result = switch_bay(estimate, "close new_selector", "open old_selector")
    assert (result.verdict, result.first_failed_step, list_problems(result)) == ("pass", None, [[], []])
    assert result.steps[0].angle_deg == 0


def test_the_same_steps_in_the_wrong_order_break_and_make_the_load_current(estimate):
    result = switch_bay(estimate, "open old_selector", "close new_selector")
    assert (result.verdict, result.first_failed_step) == ("fail", 1)
    assert list_problems(result)[0][:2] == ["breaks_current", "lost_load"]
    assert list_problems(result)[1][0] == "makes_current"
    assert result.steps[0].lost_load_mw == result.steps[1].restored_load_mw == pytest.approx(94.2, abs=2)


def test_a_transfer_fails_at_the_step_that_needs_the_open_coupler(estimate):
    result = switch_bay(estimate, "close new_selector", "open coupler", "open old_selector")
    assert (result.first_failed_step, list_problems(result)[2][0]) == (3, "breaks_current")


def test_a_disconnector_behind_an_open_breaker_switches_no_current(estimate):
    result = switch_bay(estimate, "open breaker", "open old_selector", "close new_selector", "close breaker")
    assert list_problems(result)[1:3] == [[], []]
    assert "lost_load" in list_problems(result)[0]
    assert result.steps[3].restored_load_mw == pytest.approx(result.steps[0].lost_load_mw)
    assert result.steps[3].violations == []


def test_a_transfer_over_a_coupler_of_unknown_position_does_not_pass():
    system = substation.create_system()
    state, is_coupler = create_exact_state(system), system.breakers.branch_index == find_bay().coupler
    state.breakers["position"][is_coupler], state.breakers["label"][is_coupler] = 0, Label.UNKNOWN
    other = np.flatnonzero(state.breakers["position"] == Position.CLOSED)[-1]
    state.breakers["position"][other], state.breakers["label"][other] = 0, Label.UNKNOWN
    result = switch_bay(state, "close new_selector", "open old_selector")
    assert result.verdict == "warning"
    assert [step.unknown_position_ids for step in result.steps] == [[get_switch_id(find_bay().coupler)]] * 2


def test_a_breaker_opens_and_closes_again_across_the_angle_of_the_power_flow():
    system = load_unlimited_system("case39")
    branches, state = system.grid.branches, create_exact_state(system)
    row = np.flatnonzero(branches.id == 3)[0]
    is_closed = np.arange(len(branches)) != row
    voltage = solve_power_flow(system.grid, is_from_closed=is_closed, is_to_closed=is_closed).voltage_pu
    expected_deg = abs(np.angle(voltage[branches.from_bus_index[row]] / voltage[branches.to_bus_index[row]], deg=True))
    steps = ("open_branch", 3), ("open_branch", 3), ("close_branch", 3)
    result = run_order(system, state, *steps, max_angle_deg=expected_deg - 1)
    assert result.steps[2].angle_deg == pytest.approx(expected_deg, abs=0.2)
    assert result.steps[2].switched_mva == pytest.approx(result.steps[0].switched_mva, abs=0.1)
    assert list_problems(result)[1:] == [["no_effect"], ["angle"]]


def test_a_separated_generator_is_lost_unless_that_is_meant_and_needs_synchronization():
    system = load_unlimited_system("case9")
    state = create_exact_state(system)
    result = run_order(system, state, ("open_branch", 4), ("close_branch", 4))
    assert list_problems(result) == [["lost_generation"], ["synchronization"]]
    assert (result.steps[0].lost_generation_mw, result.steps[1].angle_deg) == (pytest.approx(85, abs=2), None)
    assert run_order(system, state, OrderStep("open_branch", 4, allows_loss=True)).verdict == "pass"


def test_an_overload_counts_against_its_own_step_and_a_unit_relieves_it():
    grid = load_model(CASE_DIRECTORY / "case9.m")[0]
    system = create_system(grid)
    state = create_exact_state(system)
    steps = ("set_generator", 2, 265), ("set_generator", 3, 40), ("set_generator", 2, 160)
    result = run_order(system, state, *steps)
    assert list_problems(result) == [["overload"], [], []]
    assert [[item.element_id for item in step.violations] for step in result.steps] == [[7], [7], []]
    grid = replace(grid, branches=replace(grid.branches, emergency_rating_mva=1.2 * grid.branches.rating_mva))
    system = create_system(grid)
    assert run_order(system, create_exact_state(system), *steps).verdict == "warning"


def test_outputs_that_exceed_the_load_fail_at_the_step_that_curtails_them():
    system = create_system(load_model(CASE_DIRECTORY / "case9.m")[0])
    steps = ("set_generator", 1, 100), ("set_generator", 2, 150), ("set_generator", 3, 150)
    result = run_order(system, create_exact_state(system), *steps)
    assert list_problems(result) == [[], [], ["lost_generation"]]
    assert result.steps[2].lost_generation_mw == pytest.approx(400 - 319, abs=3)


@pytest.fixture(scope="module")
def regulated_system():
    grid = load_model(CASE_DIRECTORY / "case14.m")[0]
    ranges = {"min_q_mvar": np.full(5, -900.0), "max_q_mvar": np.full(5, 900.0)}
    limits = {"min_voltage_pu": np.full(14, 0.97), "max_voltage_pu": np.full(14, 1.1)}
    grid = replace(grid, buses=replace(grid.buses, **limits), generators=replace(grid.generators, **ranges))
    taps = create_uniform_taps(grid.branches, np.array([7]), lowest=-20, highest=20, initial=0, ratio_step=0.015)
    shunts = create_uniform_shunt_steps(np.array([7]), np.array([4]), highest=4, initial=1, step_pu=0.6j)
    return create_system(replace(grid, taps=taps, shunt_steps=shunts))


def test_taps_and_shunts_move_the_voltages_and_back(regulated_system):
    state = create_exact_state(regulated_system)
    steps = ("set_shunt", 7, 4), ("set_shunt", 7, 1), ("set_tap", 8, -12), ("set_tap", 8, 0)
    result = run_order(regulated_system, state, *steps)
    assert [step.verdict for step in result.steps] == ["fail", "pass", "fail", "pass"]
    assert (result.steps[1].violations, result.steps[3].violations) == ([], [])
    buses = regulated_system.grid.buses
    raised = replace(buses, shunt_susceptance_pu=buses.shunt_susceptance_pu + 1.8 * (buses.id == 5))
    expected_pu = abs(solve_power_flow(replace(regulated_system.grid, buses=raised)).voltage_pu).max()
    assert (result.steps[0].violations[0].element_id, result.steps[0].violations[0].value) == (
        5,
        pytest.approx(expected_pu, abs=1e-3),
    )


@pytest.mark.parametrize(
    ("step", "error", "text"),
    [
        (("set_tap", 8, 21), InvalidInputError, "step 2: value=21 is invalid; expected an integer from -20 to 20"),
        (("set_tap", 1, 0), InvalidInputError, "has no tap changer"),
        (("set_shunt", 7, 0.5), InvalidInputError, "expected an integer from 0 to 4"),
        (("set_shunt", 8, 0), NotFoundError, "step 2: shunt id=8"),
        (("set_generator", 2, 400), InvalidInputError, "expected 0 to 140 MW"),
        (("set_generator", 2), InvalidInputError, "needs a value"),
        (("open_branch", 1, 3), InvalidInputError, "takes no value"),
        (("close_breaker", "none"), NotFoundError, "step 2: breaker id='none'"),
    ],
)
def test_a_wrong_step_is_named(regulated_system, step, error, text):
    with pytest.raises(error, match=text):
        resolve_steps(regulated_system, [OrderStep("open_branch", 2), OrderStep(*step)])


def test_an_order_on_an_unknown_grid_does_not_pass(regulated_system):
    state = create_unknown_state(14, 20, len(regulated_system.breakers))
    result = run_order(regulated_system, state, ("open_branch", 2))
    assert (result.verdict, result.steps) == ("cannot_answer", [])


@pytest.mark.parametrize("layout", ["single_busbar", "ring", "breaker_and_a_half"])
def test_isolating_a_breaker_and_restoring_it_switches_no_current_with_a_disconnector(layout):
    system = create_substations(layout, "case14", 1)
    state, branches, ends = (
        estimate_offline(create_switched_case(system)),
        system.grid.branches,
        get_end_buses(system.grid),
    )
    names = dict(
        zip(system.breakers.branch_index, system.sensors.id[system.breakers.sensor_index].astype(str), strict=True)
    )
    for breaker in np.flatnonzero(branches.switch_kind == SwitchKind.BREAKER)[::7]:
        is_beside = np.isin(ends, ends[breaker]).any(axis=1) & (branches.switch_kind == SwitchKind.DISCONNECTOR)
        ids = [str(names[row]) for row in (breaker, *np.flatnonzero(is_beside))]
        steps = [("open_breaker", name) for name in ids] + [("close_breaker", name) for name in ids[::-1]]
        result = run_order(system, state, *steps)
        problems = list_problems(result)
        # The step after a collapse curtails anew, which changes the flows beside the assumed injections.
        if "no_solution" in problems[0] and problems[1] == ["assumed_input"]:
            assert (result.first_failed_step, result.steps[1].switched_mva) == (1, 0), breaker
            problems[1] = []
        assert problems[1:-1] == [[]] * (len(steps) - 2), breaker
        if layout == "single_busbar" and result.steps[0].switched_mva > 1:
            assert list_problems(run_order(system, state, steps[1]))[0][0] == "breaks_current"
