"""A step passes only if it is safe, and its listed effect right, in every state that the version leaves open."""

import itertools

import numpy as np
import pandapower
import pytest
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from gridtwin.model.grid import SwitchKind, get_end_buses
from gridtwin.model.state import SETTING_DTYPE, Label, SettingKind
from gridtwin.protocol.switching import OrderStep
from tests.contingency import networks
from tests.contingency.networks import create_switched_state, hide_positions, report_positions
from tests.contingency.test_switching import list_problems, run_order
from tests.whatif.networks import create_network, estimate_network, solve_network

pytestmark = pytest.mark.filterwarnings("ignore")
SWITCH_ID = 6_000_000


@pytest.fixture(scope="module")
def system(tmp_path_factory):
    """A supplies B's double busbar through three lines, one with a breaker bypass. B feeds C, which has a unit."""
    first, second, third = networks.create_stations(1, 2, 1)
    first.add_generator("G", 100)
    second.add_load("LOAD", 60)
    second.add_generator("WIND", 10, is_regulating=False)
    for name in ("L1", "L2"):
        first.add_line(name, second)
    second.add_switch("BYPASS", (0, first.add_line("L3", second, x_ohm=300)), is_open=True)
    second.add_switch("COUPLER", (0, 1), "BREAKER")
    second.add_line("L4", third)
    third.add_load("TOWN", 20)
    third.add_generator("HYDRO", 10)
    return networks.import_system(first.network, tmp_path_factory.mktemp("model"))


def switch(system, state, *steps):
    steps = [OrderStep(f"{verb}_breaker", name, allows_loss=True) for verb, name in map(str.split, steps)]
    return run_order(system, state, *steps)


@pytest.mark.parametrize("make_uncertain", [hide_positions, report_positions])
@pytest.mark.parametrize(
    ("operated", "uncertain_id", "step"),
    [
        ((), "LOAD.2", "open COUPLER"),
        (("A.L3.CB",), "BYPASS", "open B.L3.CB"),
        (("A.L3.CB", "B.L3.1", "COUPLER"), "B.L3.2", "close COUPLER"),
    ],
)
def test_a_switch_that_can_keep_equipment_live_or_energize_it_is_named(
    system, operated, uncertain_id, step, make_uncertain
):
    state = create_switched_state(system, *operated)
    assert switch(system, state, step).verdict == "pass"
    [check] = switch(system, make_uncertain(system, state, uncertain_id), step).steps
    assert (check.verdict, check.unknown_position_ids) == ("warning", [uncertain_id])
    assert ("crew report" in check.problems[0].message) == (make_uncertain is report_positions)


def test_two_switches_that_matter_only_in_opposite_positions_are_named(system):
    state = hide_positions(system, create_switched_state(system, "A.L3.CB"), "LOAD.1", "LOAD.2", "B.L3.2")
    assert "LOAD.2" in switch(system, state, "open COUPLER").steps[0].unknown_position_ids


def test_a_disconnector_that_energizes_a_stopped_unit_does_not_pass(system):
    result = switch(
        system, create_switched_state(system), "open WIND.CB", "open WIND.1", "close WIND.CB", "close WIND.1"
    )
    assert list_problems(result) == [[], [], [], ["may_carry_current"]]


def test_a_switch_that_was_opened_as_a_branch_closes_as_a_breaker(system):
    steps = ("open_breaker", "LOAD.1"), ("close_breaker", "LOAD.CB"), ("close_breaker", "LOAD.1")
    last = run_order(system, create_switched_state(system), ("open_branch", "LOAD.CB"), *steps).steps[-1]
    assert (last.problems[0].kind, last.restored_load_mw) == ("makes_current", pytest.approx(60))


def estimate_town(directory, is_unit_online):
    """The model has 80 MW of load and a 20 MW unit at the town. Both truths draw 60 MW."""
    nets = []
    for load_mw, is_online in ((80, True), (80 if is_unit_online else 60, is_unit_online)):
        nets.append(net := create_network(2, (0, 1)))
        pandapower.create_ext_grid(net, 0)
        pandapower.create_loads(net, [0, 1], [300, load_mw], [0, 12])
        limits = {"min_p_mw": 0, "max_p_mw": 100, "min_q_mvar": -50, "max_q_mvar": 50}
        pandapower.create_gen(net, 1, 20, 0.99, in_service=is_online, **limits)
    return estimate_network(directory, nets[0], solve_network(nets[1]))


def test_an_island_that_rests_on_a_unit_of_unknown_status_does_not_pass(tmp_path):
    result = run_order(*estimate_town(tmp_path, is_unit_online=False), ("open_breaker", "cb0from"))
    assert list_problems(result) == [["assumed_input"]]
    assert "generators, such as [1]" in result.steps[0].problems[0].message


def test_a_voltage_that_only_a_unit_of_unknown_status_holds_does_not_pass(tmp_path):
    net = create_network(2, (0, 1), (0, 1))
    net.line["x_ohm_per_km"], net.bus["min_vm_pu"] = 30.0, 0.9
    pandapower.create_ext_grid(net, 0)
    pandapower.create_load(net, 1, 80, 30)
    pandapower.create_gen(net, 1, 10, 0.95, min_p_mw=0, max_p_mw=50, min_q_mvar=-90, max_q_mvar=90)
    [check] = run_order(*estimate_network(tmp_path, net), ("open_branch", 0)).steps
    assert check.verdict == "warning"
    assert "generator 1 offline. Then: Bus 1 is at 0.8" in check.problems[0].message


@pytest.mark.parametrize(("kind", "expected"), [("DS", "breaks_current"), (None, "may_carry_current"), ("CB", None)])
def test_a_pandapower_switch_is_judged_by_its_type(tmp_path, kind, expected):
    net = create_network(3, (0, 1), (0, 2))
    pandapower.create_ext_grid(net, 0)
    pandapower.create_load(net, 2, 120, 20)
    pandapower.create_switch(net, 1, 2, "b", type=kind)
    result = run_order(*estimate_network(tmp_path, net), ("open_branch", SWITCH_ID))
    assert list_problems(result) == [[expected] * bool(expected)]
    assert bool(result.warnings) == (kind is None)


@pytest.mark.parametrize(("kinds", "expected"), [(["DS"], ["breaks_current"]), (["CB", "DS"], [])])
def test_a_line_end_with_only_a_disconnector_cannot_break_its_current(tmp_path, kinds, expected):
    net = create_network(2, (0, 1), (0, 1))
    pandapower.create_ext_grid(net, 0)
    pandapower.create_load(net, 1, 120, 20)
    for kind in kinds:
        pandapower.create_switch(net, 1, 0, "l", type=kind)
    estimate = estimate_network(tmp_path, net)
    assert list_problems(run_order(*estimate, ("open_breaker", "cb0to"))) == [expected]
    assert list_problems(run_order(*estimate, ("open_breaker", "cb0from"))) == [[]]


@pytest.mark.parametrize(("initial_mw", "outputs_mw"), [(130, (50, 95, 52)), (50, (130, 52))])
def test_a_step_is_compared_with_the_state_before_it(tmp_path, initial_mw, outputs_mw):
    net = create_network(2, (0, 1), rating_mva=100)
    pandapower.create_ext_grid(net, 0)
    pandapower.create_load(net, 1, 200)
    pandapower.create_sgen(net, 1, initial_mw, min_p_mw=0, max_p_mw=200)
    last = run_order(*estimate_network(tmp_path, net), *(("set_generator", 1, p_mw) for p_mw in outputs_mw)).steps[-1]
    assert (last.verdict, last.problems[0].kind) == ("fail", "overload")
    assert last.violations[0].value == pytest.approx(150, abs=2)


def test_a_lost_infeed_counts_as_generation(tmp_path):
    net = create_network(2, (0, 1))
    pandapower.create_ext_grid(net, 0)
    pandapower.create_load(net, 1, -40)
    [check] = run_order(*estimate_network(tmp_path, net), ("open_branch", 0)).steps
    assert (check.verdict, check.lost_generation_mw) == ("fail", pytest.approx(40, abs=0.1))


def test_a_tie_to_a_neighbouring_grid_is_not_listed_as_lost_and_needs_synchronization(tmp_path):
    net = create_network(2, (0, 1))
    pandapower.create_ext_grid(net, 0)
    pandapower.create_ward(net, 1, 40, 0, 0, 0)
    steps = OrderStep("open_breaker", "cb0from", allows_loss=True), ("close_breaker", "cb0from")
    result = run_order(*estimate_network(tmp_path, net), *steps)
    assert (list_problems(result), result.steps[0].lost_bus_ids) == ([["assumed_input"], ["synchronization"]], [])


def test_a_step_on_equipment_that_only_simulated_protection_has_disconnected_does_not_pass(system):
    result = switch(system, create_switched_state(system, "HYDRO.CB"), "open A.L1.CB", "open A.L2.CB", "open LOAD.1")
    assert list_problems(result)[1][0] == "no_solution"
    assert result.steps[2].verdict != "pass"


class Oracle:
    """Judges a step in one state, with a graph of its own."""

    def __init__(self, grid):
        self.grid, self.ends, self.is_switch = grid, get_end_buses(grid).T, grid.branches.switch_kind > 0
        self.is_equipped = ~grid.buses.is_zero_injection
        self.is_equipped[self.ends[:, ~self.is_switch]] = True

    def label_parts(self, is_closed):
        shape = (len(self.grid.buses),) * 2
        return connected_components(coo_array((np.ones(is_closed.sum()), self.ends[:, is_closed]), shape))[1]

    def find_live(self, is_closed, sources):
        part = self.label_parts(is_closed)
        return np.isin(part, part[sources])

    def judge_step(self, is_closed, sources, row, is_closing):
        """Operate `row`. Return the IDs of the lost buses, the restored ones, and whether the switch is at risk."""
        was_live, was_closed, sides = self.find_live(is_closed, sources), is_closed[row], self.ends[:, row]
        is_closed[row] = False
        part, node = self.label_parts(is_closed), self.label_parts(is_closed & self.is_switch)
        is_side_live = self.find_live(is_closed, sources)[sides]
        is_unsafe = is_closing and part[sides[0]] != part[sides[1]] and is_side_live.all()
        if self.grid.branches.switch_kind[row] == SwitchKind.DISCONNECTOR and node[sides[0]] != node[sides[1]]:
            is_unsafe |= is_side_live.any() and np.isin(node[sides], node[self.is_equipped]).all()
        is_closed[row] = is_closing
        is_live, ids = self.find_live(is_closed, sources), self.grid.buses.id
        return tuple(ids[was_live & ~is_live]), tuple(ids[is_live & ~was_live]), is_unsafe and was_closed != is_closing


def draw_version(system, oracle, random):
    """Return a state, and each pair of positions and sources that it leaves open."""
    branches, generators = system.grid.branches, system.grid.generators
    switch_ids = branches.source_id[oracle.is_switch].astype(str)
    operated = random.choice(switch_ids[~np.char.startswith(switch_ids, "G.")], random.integers(5), replace=False)
    uncertain = random.choice(switch_ids, random.integers(1, 6), replace=False)
    state, split = create_switched_state(system, *operated), random.integers(len(uncertain) + 1)
    report_positions(system, hide_positions(system, state, *uncertain[:split]), *uncertain[split:])
    networks.hide_values(state.branches, oracle.is_switch)
    main, hydro = networks.find_rows(generators, "G", "HYDRO")
    is_hydro_known, statuses = random.random() < 0.5, np.zeros(len(generators), SETTING_DTYPE)
    statuses["kind"], statuses["element_index"] = SettingKind.GENERATOR_STATUS, np.arange(len(generators))
    statuses["label"], statuses["value"] = Label.OBSERVED, 1
    if not is_hydro_known:
        statuses["label"][hydro], statuses["value"][hydro], statuses["reported_value"][hydro] = 0, np.nan, np.nan
        networks.hide_values(state.buses, (generators.bus_index[hydro], slice(2, 4)))
    is_closed = branches.is_from_closed ^ np.isin(branches.source_id.astype(str), operated)
    worlds, units = [], [[main, hydro]] + [[main]] * (not is_hydro_known)
    for *positions, online in itertools.product(*[(False, True)] * len(uncertain), units):
        is_closed[networks.find_rows(branches, *uncertain)] = positions
        worlds.append((is_closed.copy(), generators.bus_index[online]))
    # Half of the versions know every energization, which excludes the states that differ from it.
    is_different = np.array([oracle.find_live(*world) for world in worlds]) != state.energized["value"]
    if is_hydro_known and random.random() < 0.5 and not is_different.any(axis=1).all():
        worlds = list(itertools.compress(worlds, ~is_different.any(axis=1)))
    else:
        state.energized[is_different.any(axis=0)] = (0, Label.UNKNOWN, 0, 0, 0)
    return type(state)(state.buses, state.energized, state.branches, state.breakers, state.rejections, statuses), worlds


def check_random_orders(system, seeds):
    """Return the number of steps that passed."""
    oracle, pass_count, branches = Oracle(system.grid), 0, system.grid.branches
    for seed in seeds:
        random = np.random.default_rng(seed)
        state, worlds = draw_version(system, oracle, random)
        is_closed, steps = worlds[0][0].copy(), []
        for row in random.choice(np.flatnonzero(oracle.is_switch), 8):
            is_closed[row] ^= True
            steps.append((row, is_closed[row]))
        verbs = [f"{'close' if value else 'open'} {branches.source_id[row].decode()}" for row, value in steps]
        for number, (step, check) in enumerate(zip(steps, switch(system, state, *verbs).steps, strict=False)):
            outcomes = {oracle.judge_step(*world, *step) for world in worlds}
            if check.verdict == "pass":
                pass_count += 1
                assert len(outcomes) == 1, (seed, verbs[: number + 1])
                lost_ids, _, is_unsafe = outcomes.pop()
                assert (sorted(lost_ids), is_unsafe) == (sorted(check.lost_bus_ids), False), (seed, verbs[: number + 1])
    return pass_count


def test_no_step_of_a_random_order_passes_that_differs_or_is_unsafe_in_any_open_state(system):
    assert check_random_orders(system, range(80)) > 160
