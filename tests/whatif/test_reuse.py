"""Work that a cascade reuses, from its last step or from the main cascade, changes no result."""

import numpy as np
import pytest

from gridtwin.contingency import hints, islands, newton
from gridtwin.model.graph import find_components
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.whatif.cases import create_exact_state, create_system, run_actions


@pytest.mark.parametrize("seed", range(5))
def test_an_opened_branch_separates_the_smaller_island(seed):
    bus_count, generator = 30, np.random.default_rng(seed)
    ends = generator.integers(bus_count, size=(2, 45)).astype(np.int32)
    graph, is_conducting, split_count = islands.create_bus_graph(bus_count, ends), np.ones(45, np.bool_), 0
    for branch in generator.permutation(45).tolist():
        is_conducting[branch] = False
        island = find_components(bus_count, *ends[:, is_conducting])[1]
        sides = [np.flatnonzero(island == island[bus]).tolist() for bus in ends[:, branch]]
        expected = [] if sides[0] == sides[1] else min(sides, key=len)
        assert sorted(islands.find_separated_buses(graph, is_conducting, branch)) == expected
        split_count += bool(expected)
    assert split_count > 15


def test_variants_have_the_same_outcome_with_fewer_iterations_and_with_wrong_hints(monkeypatch):
    system = create_system(create_synthetic_grid(1500, 3))
    state = create_exact_state(system)
    state.branches["sigma"], state.buses["sigma"] = 0.2, 0.1
    rows = np.argsort(-np.abs(state.branches["value"][:, 0]))[20:300:20]
    actions = [("lose_branch", branch_id) for branch_id in system.grid.branches.id[rows].tolist()]
    steps, apply_step = [], newton.apply_step
    monkeypatch.setattr(newton, "apply_step", lambda *arguments: steps.append(1) or apply_step(*arguments))

    def run_variants():
        steps.clear()
        variants = run_actions(system, state, actions).outcome_range.variants
        return [value for item in variants for value in (item.trip_count, item.lost_mw)], len(steps)

    outcomes, hinted_count = run_variants()
    monkeypatch.setattr(hints.Hint, "move_voltages", lambda _, start, problem: start * (-1) ** np.arange(len(start)))
    misled_outcomes, _ = run_variants()
    monkeypatch.setattr(hints, "MAX_HINT_BYTES", 0)
    expected, plain_count = run_variants()
    assert expected[0] > 0
    assert outcomes == pytest.approx(expected, abs=0.05)
    assert misled_outcomes == pytest.approx(expected, abs=0.05)
    assert hinted_count < 0.85 * plain_count
