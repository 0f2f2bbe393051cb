"""Studies of versions in which an earth, a tripped line or a load is only reported dead."""

import numpy as np
import pytest

from gridtwin.contingency.security.base_cases import prepare_version
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason
from tests.contingency import networks
from tests.contingency.test_earthing import check_steps
from tests.contingency.test_switching import list_problems
from tests.whatif.cases import run_actions

TRIP = "A.L1.CB", "B.L1.CB"


@pytest.fixture(scope="module")
def system(tmp_path_factory):
    first, second = networks.create_stations(1, 1)
    first.add_generator("G", 50)
    second.add_load("TOWN", 40)
    second.add_load("MILL", 10)
    first.add_line("L2", second)
    second.add_switch("EARTH", (first.add_line("L1", second), 90), is_open=True)
    first.network.create_grounds(id="GROUND", voltage_level_id="B", node=90)
    return networks.import_system(first.network, tmp_path_factory.mktemp("model"))


def create_reported_state(system, *operated):
    """Return the state in which each de-energized bus is reported dead instead."""
    state = networks.create_switched_state(system, *operated)
    is_dead = state.energized["value"] == 0
    networks.hide_values(state.buses, np.ix_(is_dead, [0, 1]))
    state.energized[is_dead] = 0, Label.UNKNOWN, Reason.REPORTED_DEAD, 0, 0
    return state


def list_unchecked_ids(system, state):
    return prepare_version(system, state, 1, 0).summary.unchecked_bus_ids


@pytest.mark.parametrize("operated", [(), TRIP, (*TRIP, "EARTH")], ids=str)
def test_idle_nodes_leave_a_security_analysis_complete(system, operated):
    assert list_unchecked_ids(system, create_reported_state(system, *operated)) == []


def test_a_load_or_a_line_with_an_unknown_position_stays_unchecked(system):
    assert len(list_unchecked_ids(system, create_reported_state(system, "MILL.CB"))) == 1
    state = create_reported_state(system, *TRIP)
    rows = np.isin(system.breakers.branch_index, networks.find_rows(system.grid.branches, *TRIP))
    networks.hide_positions(system, state, *TRIP).breakers["last_report_position"][rows] = Position.OPEN
    assert len(list_unchecked_ids(system, state)) == 2
    assert check_steps(system, "close EARTH", state=state).verdict != "pass"


def test_an_order_and_a_what_if_on_an_isolated_line_have_an_answer(system):
    state = create_reported_state(system, *TRIP, "EARTH")
    assert check_steps(system, "open EARTH", state=state).verdict == "pass"
    assert run_actions(system, state, [("open_breaker", "EARTH")]).cannot_answer is None


def test_earthing_a_line_that_is_only_reported_dead_warns(system):
    result = check_steps(system, "close EARTH", "open A.L2.CB", state=create_reported_state(system, *TRIP))
    assert list_problems(result)[0] == ["may_carry_current"]
    assert "may_carry_current" not in list_problems(result)[1]
    isolation = (f"open {switch_id}" for switch_id in TRIP)
    assert check_steps(system, *isolation, "close EARTH", state=create_reported_state(system)).verdict == "pass"
