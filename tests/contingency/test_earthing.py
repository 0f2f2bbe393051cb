"""Orders and what-ifs on a double line whose circuit L1 has an earthing switch at station B."""

import pytest

from tests.contingency import networks
from tests.contingency.test_switching import list_problems, run_order
from tests.whatif.cases import run_actions


@pytest.fixture(scope="module")
def system(tmp_path_factory):
    first, second = networks.create_stations(1, 1)
    network = first.network
    first.add_generator("G", 50)
    second.add_load("TOWN", 50)
    first.add_line("L2", second)
    tie_node = second.add_bay("TIE")
    network.create_boundary_lines(id="T", voltage_level_id="B", node=tie_node, p0=0, q0=0, r=1, x=5, g=0, b=0)
    for name, ends in {"EARTH": (first.add_line("L1", second), 90), "TIE.EARTH": (tie_node, 91)}.items():
        second.add_switch(name, ends, is_open=True)
        network.create_grounds(id=f"{name}.GROUND", voltage_level_id="B", node=ends[1])
    return networks.import_system(network, tmp_path_factory.mktemp("model"))


def check_steps(system, *steps, state=None):
    steps = [(f"{verb}_breaker", switch_id) for verb, switch_id in map(str.split, steps)]
    return run_order(system, state or networks.create_switched_state(system), *steps)


@pytest.mark.parametrize(
    "steps",
    [
        ["close EARTH"],
        ["open B.L1.CB", "close EARTH"],
        ["open B.L1.CB", "open A.L1.CB", "close EARTH", "close A.L1.CB"],
    ],
)
def test_a_step_that_joins_a_source_to_earth_fails(system, steps):
    result = check_steps(system, *steps)
    assert (result.first_failed_step, list_problems(result)[-1]) == (len(steps), ["makes_current"])


def test_a_line_that_the_version_has_earthed_must_not_be_energized(system):
    state = networks.create_switched_state(system, "A.L1.CB", "B.L1.CB", "EARTH")
    assert check_steps(system, "close B.L1.CB", state=state).verdict == "fail"
    assert check_steps(system, "open EARTH", "close B.L1.CB", state=state).verdict == "pass"


def test_earthing_an_isolated_line_passes_unless_a_position_is_unknown(system):
    assert check_steps(system, "open B.L1.CB", "open A.L1.CB", "close EARTH").verdict == "pass"
    state = networks.hide_positions(system, networks.create_switched_state(system, "A.L1.CB", "B.L1.CB"), "EARTH")
    assert "unknown_position" in list_problems(check_steps(system, "close B.L1.CB", state=state))[0]


def test_earthing_a_tie_that_the_neighbour_may_energize_warns(system):
    assert list_problems(check_steps(system, "open TIE.CB", "close TIE.EARTH"))[1] == ["may_carry_current"]


def test_a_what_if_that_joins_a_source_to_earth_has_no_numbers(system):
    """W653"""
    normal = networks.create_switched_state(system)
    earthed = networks.create_switched_state(system, "A.L1.CB", "B.L1.CB", "EARTH")
    for state, switch_id in ((normal, "EARTH"), (earthed, "B.L1.CB")):
        result = run_actions(system, state, [("close_breaker", switch_id)])
        assert "short circuit" in (result.cannot_answer or "")
        assert not result.steps
    isolation = ("open_breaker", "A.L1.CB"), ("open_breaker", "B.L1.CB")
    assert run_actions(system, normal, [*isolation, ("close_breaker", "EARTH")]).cannot_answer is None
