"""The rules, delays and grouping of alarms, on states that the test writes."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.alarms.elements import describe_elements
from gridtwin.alarms.rules import AreaTelemetry
from gridtwin.alarms.tracker import ConditionTracker
from gridtwin.api.reports import describe_model, rank_violations
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason, ValueFlag, concatenate_states
from gridtwin.model.times import parse_time
from gridtwin.protocol.names import list_display_names
from tests.api.harness import AREA_COUNT, create_area_state, create_system

STEP_US = 500_000


class Grid:
    """A healthy state that a test edits, and the tracker that samples it twice a second."""

    def __init__(self, system, active=()):
        self.system = system
        self.state = concatenate_states([create_area_state(system, area, 1) for area in range(AREA_COUNT)])
        self.areas = [AreaTelemetry(True, ())] * AREA_COUNT
        self.tracker = ConditionTracker(system, describe_elements(system), active)
        self.time_us = 10**9
        self.branch = int(np.flatnonzero(np.isfinite(system.grid.branches.rating_mva))[5])

    def set_loading(self, value):
        loading = self.state.branches[self.branch, 4:]
        loading["value"], loading["label"] = value, Label.UNKNOWN if np.isnan(value) else Label.OBSERVED

    def advance(self, duration_s):
        changed = []
        for _ in range(round(duration_s * 1e6 / STEP_US)):
            self.time_us += STEP_US
            changed += self.tracker.evaluate_version(self.state, self.areas, self.time_us // STEP_US, self.time_us)
        return changed


@pytest.fixture(scope="module")
def system():
    return create_system()


@pytest.fixture
def grid(system):
    grid = Grid(system)
    assert grid.advance(1) == []
    return grid


def test_overload_has_a_start_an_end_and_its_worst_value(grid):
    start_us = grid.time_us + STEP_US
    grid.set_loading(109)
    (raised,) = grid.advance(5)
    assert (raised.kind, raised.priority, raised.ended_at) == ("overload", "medium", None)
    assert raised.element_id == grid.system.grid.branches.id[grid.branch]
    grid.set_loading(125)
    (escalated,) = grid.advance(6)
    grid.set_loading(60)
    (ended,) = grid.advance(10)
    assert escalated.priority == ended.priority == "high"
    assert (parse_time(ended.started_at), parse_time(ended.ended_at)) == (start_us, start_us + 11_000_000)
    assert (ended.worst.value, ended.worst.label, ended.worst.limit) == (125, "observed", 100)


def test_spike_raises_nothing_and_noise_around_the_limit_raises_once(grid):
    grid.set_loading(130)
    assert grid.advance(0.5) == []
    changed = []
    for value, duration_s in [(99, 6), (101, 2), (98.5, 8), (101, 2), (90, 3), (101, 2)] * 5:
        grid.set_loading(value)
        changed += grid.advance(duration_s)
    assert len(changed) == 1


def test_alarm_on_a_value_that_turns_unknown_does_not_clear(grid):
    grid.set_loading(109)
    grid.advance(2)
    grid.set_loading(np.nan)
    assert [(item.is_unknown, item.ended_at) for item in grid.advance(60)] == [(True, None)]
    grid.set_loading(50)
    assert [(item.is_unknown, bool(item.ended_at)) for item in grid.advance(6)] == [(False, False), (False, True)]


def test_violation_that_is_unknown_in_every_other_version_is_raised(grid):
    changed = []
    for value in [109, np.nan] * 3:
        grid.set_loading(value)
        changed += grid.advance(0.5)
    assert [item.kind for item in changed] == ["overload"]


def test_consequences_of_one_operation_form_one_group(grid):
    system, state = grid.system, grid.state
    branches = system.grid.branches
    is_load = ~system.grid.buses.is_zero_injection
    grid.branch = next(branch for branch in system.breakers.branch_index if is_load[branches.to_bus_index[branch]])
    state.breakers["position"][system.breakers.branch_index == grid.branch] = Position.OPEN
    state.energized["value"][branches.to_bus_index[grid.branch]] = 0
    state.buses["value"][branches.to_bus_index[grid.branch], 0] = 0
    state.buses["value"][branches.from_bus_index[grid.branch], 0] = 0.8
    changed = grid.advance(2)
    assert sorted(item.kind for item in changed) == ["loss_of_supply", "undervoltage"]
    assert len({item.group for item in changed}) == 1
    assert branches.name[grid.branch].decode() in changed[0].cause
    grid.advance(20)
    state.breakers["flags"][0] = ValueFlag.CONFLICT
    (conflict,) = grid.advance(2)
    assert (conflict.kind, conflict.priority) == ("breaker_conflict", "high")
    assert conflict.group != changed[0].group


def test_regional_outage_is_one_group_and_a_missing_frame_clears_nothing(grid):
    gateway_counts = np.diff(grid.system.partition.gateway_start)
    grid.areas = [AreaTelemetry(True, tuple(range(count))) for count in gateway_counts]
    grid.state.buses["label"], grid.state.buses["value"] = Label.UNKNOWN, np.nan
    changed = grid.advance(6)
    assert len(changed) == gateway_counts.sum() + AREA_COUNT
    assert len({item.group for item in changed}) == 1
    grid.areas = [AreaTelemetry(False, ())] * AREA_COUNT
    assert {(item.is_unknown, item.ended_at) for item in grid.advance(10)} == {(True, None)}


def test_successor_continues_conditions_by_key_in_a_changed_model(grid):
    grid.set_loading(109)
    grid.state.buses["value"][3, 0] = 1.3
    active = grid.advance(2)
    buses, branches = grid.system.grid.buses, grid.system.grid.branches
    buses = dataclasses.replace(buses, id=np.where(np.arange(len(buses)) == 3, 10**6, buses.id))
    branches = dataclasses.replace(branches, name=np.char.add(b"New ", branches.name))
    changed_grid = dataclasses.replace(grid.system.grid, buses=buses, branches=branches)
    successor = Grid(dataclasses.replace(grid.system, grid=changed_grid), active)
    successor.set_loading(109)
    overload, removed = successor.advance(10)
    assert (overload.name, overload.started_at, overload.ended_at) == (
        f"New {active[0].name}",
        active[0].started_at,
        None,
    )
    assert (removed.kind, bool(removed.ended_at)) == ("overvoltage", True)


def set_active_power_only(grid, loading_percent):
    cells = grid.state.branches[grid.branch]
    cells["value"][1:], cells["sigma"][1:], cells["label"][1:] = np.nan, np.nan, Label.UNKNOWN
    cells["value"][0] = -loading_percent / 100 * grid.system.grid.branches.rating_mva[grid.branch]


def list_violations(grid):
    return rank_violations(grid.system, grid.state, range(AREA_COUNT), 1, 0, 10)


def test_known_flow_over_the_rating_is_an_overload_and_a_lower_one_is_not_normal(grid):
    set_active_power_only(grid, 160)
    changed, report = grid.advance(2), list_violations(grid)
    assert [(item.kind, item.priority) for item in changed] == [("overload", "high")]
    for value in (changed[0].worst, *report.violations):
        assert (value.value, value.label, value.is_lower_bound) == (pytest.approx(160), "inferred", True)
        assert value.sigma == pytest.approx(50 / grid.system.grid.branches.rating_mva[grid.branch], rel=0.01)
    assert (report.violation_count, report.unknown_count) == (1, 0)
    set_active_power_only(grid, 50)
    assert [(item.is_unknown, item.ended_at) for item in grid.advance(20)] == [(True, None)]
    assert (list_violations(grid).violation_count, list_violations(grid).unknown_count) == (0, 1)


@pytest.mark.parametrize(
    ("voltage_pu", "power_percent", "expected"), [(0.96, 99, [103.125]), (np.nan, 150, [125]), (np.nan, 110, [])]
)
def test_bound_of_a_current_uses_the_voltage_or_its_upper_bound(system, voltage_pu, power_percent, expected):
    branches = dataclasses.replace(system.grid.branches, rating_voltage_pu=np.ones(len(system.grid.branches)))
    grid = Grid(dataclasses.replace(system, grid=dataclasses.replace(system.grid, branches=branches)))
    set_active_power_only(grid, power_percent)
    voltage = grid.state.buses[branches.from_bus_index[grid.branch], :1]
    voltage["value"], voltage["label"] = voltage_pu, Label.UNKNOWN if np.isnan(voltage_pu) else Label.OBSERVED
    assert [item.worst.value for item in grid.advance(2)] == pytest.approx(expected)
    assert [item.value for item in list_violations(grid).violations] == pytest.approx(expected)


def test_dead_bus_has_an_alarm_if_it_had_an_injection_that_the_model_lacks(system):
    grid = Grid(system)
    loaded, unloaded = np.flatnonzero(system.grid.buses.is_zero_injection)[:2]
    grid.state.buses["value"][unloaded, 2:] = 0.3
    grid.advance(1)
    grid.state.buses["value"][loaded, 2:] = 0
    grid.advance(2)
    grid.state.energized["value"][[loaded, unloaded]] = 0
    assert [(item.kind, item.element_id) for item in grid.advance(80)] == [
        ("loss_of_supply", system.grid.buses.id[loaded])
    ]


def test_bus_that_is_reported_dead_has_a_loss_of_supply_until_it_is_energized(grid):
    bus, other = np.flatnonzero(~grid.system.grid.buses.is_zero_injection)[:2]
    for index, reason in ((bus, Reason.REPORTED_DEAD), (other, Reason.UNOBSERVABLE)):
        grid.state.energized[index] = 0, Label.UNKNOWN, reason, 0, 0
    (alarm,) = grid.advance(20)
    assert (alarm.kind, alarm.element_id) == ("loss_of_supply", grid.system.grid.buses.id[bus])
    assert alarm.cause.startswith("Reported outage around")
    grid.state.energized[bus] = 1, Label.OBSERVED, Reason.MEASURED, 0, 0
    assert [(item.key, bool(item.ended_at)) for item in grid.advance(6)] == [(alarm.key, True)]


@pytest.mark.parametrize("is_injection_known", [False, True])
def test_idle_nodes_that_are_reported_dead_are_no_unknown_region(grid, is_injection_known):
    """A gateway's exact zeros withhold the injections too."""
    buses = dataclasses.replace(grid.system.grid.buses, is_zero_injection=np.ones(len(grid.state.buses), np.bool_))
    grid = Grid(dataclasses.replace(grid.system, grid=dataclasses.replace(grid.system.grid, buses=buses)))
    grid.state.buses["value"][:, 2:] = 0
    grid.state.buses["label"][:, : 2 if is_injection_known else 4] = Label.UNKNOWN
    grid.state.energized[:] = 0, Label.UNKNOWN, Reason.REPORTED_DEAD, 0, 0
    assert {item.kind for item in grid.advance(8)} == (set() if is_injection_known else {"unknown_region"})


def test_loss_of_supply_outlasts_a_model_without_the_load(grid):
    bus = np.flatnonzero(~grid.system.grid.buses.is_zero_injection)[0]
    grid.state.energized["value"][bus] = 0
    active = grid.advance(2)
    buses = dataclasses.replace(grid.system.grid.buses, is_zero_injection=np.ones(len(grid.state.buses), np.bool_))
    successor = Grid(dataclasses.replace(grid.system, grid=dataclasses.replace(grid.system.grid, buses=buses)), active)
    successor.state.energized["value"][bus] = successor.state.buses["value"][bus] = 0
    assert successor.advance(10) == []
    successor.state.energized["value"][bus] = successor.state.buses["value"][bus, 0] = 1
    assert [(item.key, bool(item.ended_at)) for item in successor.advance(6)] == [(active[0].key, True)]


@pytest.mark.parametrize("gap_us", [1_000_000, 6_000_000])
def test_gap_between_samples_is_not_normal_time(grid, gap_us):
    grid.set_loading(141)
    grid.advance(2)
    grid.set_loading(80)
    grid.advance(2)
    grid.time_us += gap_us
    normal_since_us = grid.time_us + STEP_US
    assert grid.advance(5) == []
    assert [parse_time(item.ended_at) for item in grid.advance(1)] == [normal_since_us]


def test_two_samples_around_a_gap_raise_nothing_but_a_third_does(grid):
    grid.set_loading(141)
    counts = []
    for _ in range(3):
        counts.append(len(grid.advance(0.5)))
        grid.time_us += 6_000_000
    assert counts == [0, 0, 1]


def test_worst_value_and_priority_include_the_on_delay_but_no_earlier_spike(grid):
    for value in (190, 50, 152):
        grid.set_loading(value)
        grid.advance(0.5)
    peak_us = grid.time_us
    grid.set_loading(107)
    (raised,) = grid.advance(5)
    assert (raised.priority, raised.worst.value, parse_time(raised.worst.as_of)) == ("high", 152, peak_us)


def evaluate_spaced_versions(grid, intervals_us, version_step=1):
    """Sample a version after each of `intervals_us`, and return the changed conditions of each."""
    version, changes = grid.time_us // STEP_US, []
    for interval_us in intervals_us:
        version, grid.time_us = version + version_step, grid.time_us + interval_us
        changes.append(grid.tracker.evaluate_version(grid.state, grid.areas, version, grid.time_us))
    return changes


@pytest.mark.parametrize("interval_us", [1_001_000, 8_000_000])
def test_six_consecutive_normal_versions_end_an_alarm_at_any_interval(grid, interval_us):
    grid.set_loading(141)
    grid.advance(2)
    grid.set_loading(40)
    normal_since_us = grid.time_us + interval_us
    changes = evaluate_spaced_versions(grid, [interval_us] * 6)
    assert [len(changed) for changed in changes] == [0, 0, 0, 0, 0, 1]
    assert parse_time(changes[-1][0].ended_at) == normal_since_us


@pytest.mark.parametrize(
    ("intervals_us", "version_step"),
    [([STEP_US] * 10 + [6_500_000] + [STEP_US] * 9, 1), ([1_500_000] * 30, 2)],
    ids=["sequencer_pause", "skipped_versions"],
)
def test_single_pause_or_skipped_versions_end_no_alarm(grid, intervals_us, version_step):
    grid.set_loading(141)
    grid.advance(2)
    grid.set_loading(40)
    assert not any(evaluate_spaced_versions(grid, intervals_us, version_step))


def test_a_breaker_keeps_its_alarm_when_its_first_status_sensor_gets_another_id(grid):
    """The first two breakers exchange their IDs."""

    def raise_conflict(row):
        grid.state.breakers["flags"][row] = ValueFlag.CONFLICT
        (condition,) = grid.advance(5)
        return condition

    raised, elements = raise_conflict(0), describe_editable_elements(grid.system)
    ids = elements["breaker"].ids
    ids[:2] = ids[1::-1]
    previous, grid.tracker = grid.tracker, ConditionTracker(grid.system, elements, [raised])
    grid.tracker.inherit_timers(previous)
    (renamed,) = grid.advance(20)
    assert (renamed.key, renamed.element_id, renamed.ended_at) == (raised.key, ids[0], None)
    grid.tracker = ConditionTracker(grid.system, elements, [renamed])
    assert grid.advance(20) == []
    assert raise_conflict(1).key != raised.key
    grid.state.breakers["flags"][0] = 0
    assert [(item.key, bool(item.ended_at)) for item in grid.advance(20)] == [(raised.key, True)]
    assert raise_conflict(0).key == raised.key


def describe_editable_elements(system):
    elements = describe_elements(system)
    columns = {name: list(getattr(elements["breaker"], name)) for name in ("keys", "ids", "branch_ends")}
    return elements | {"breaker": dataclasses.replace(elements["breaker"], **columns)}


def test_elements_have_the_ids_and_names_of_the_model_that_clients_read(grid):
    buses = grid.system.grid.buses
    names = np.concatenate([np.array([b"", b"Twin", b"Twin"]), buses.name[3:]])
    model = dataclasses.replace(grid.system.grid, buses=dataclasses.replace(buses, name=names))
    system = dataclasses.replace(grid.system, grid=model)
    elements, model = describe_elements(system), describe_model(system)
    for kind, table in (("bus", model.buses), ("branch", model.branches), ("breaker", model.breakers)):
        assert (list(elements[kind].ids), list(elements[kind].names)) == (table.id, list_display_names(model, kind))


def move_first_breaker(elements):
    elements["breaker"].branch_ends[0], elements["breaker"].keys[0] = (10**6, 0), "1000000/0"


def test_an_ended_alarm_does_not_pass_to_another_breaker_over_two_model_changes(grid):
    """Y214: the first change removes the breaker, and the second gives its sensor's ID to another."""
    grid.state.breakers["flags"][0] = ValueFlag.CONFLICT
    (listed,) = grid.advance(5)
    grid.state.breakers["flags"][0] = 0
    for breaker_id in ("another sensor", listed.element_id):
        elements = describe_editable_elements(grid.system)
        elements["breaker"].ids[0] = breaker_id
        move_first_breaker(elements)
        grid.tracker = ConditionTracker(grid.system, elements, [listed])
        (listed,) = grid.advance(1)
    grid.state.breakers["flags"][0] = ValueFlag.CONFLICT
    (raised,) = grid.advance(5)
    assert (listed.element_id, raised.key == listed.key) == (-1, False)


def test_a_breaker_alarm_of_an_earlier_release_keeps_its_key_and_gets_its_branch_end(grid):
    grid.state.breakers["flags"][0] = ValueFlag.CONFLICT
    (raised,) = grid.advance(5)
    stored = replace(raised, key=f"breaker_conflict/{raised.element_id}", branch_end=None)
    successor = Grid(grid.system, [stored])
    successor.state.breakers["flags"][0] = ValueFlag.CONFLICT
    assert successor.advance(10) == [replace(stored, branch_end=raised.branch_end)]


def test_an_earlier_occurrence_follows_its_element_and_does_not_end_the_recurrence(grid):
    grid.set_loading(109)
    (active,) = grid.advance(2)
    earlier = replace(active, key=f"{active.key}/earlier", name="Old name", ended_at=active.started_at)
    successor = Grid(grid.system, [active, earlier])
    successor.set_loading(109)
    assert successor.advance(10) == [replace(earlier, name=active.name)]


def test_an_alarm_does_not_follow_its_sensor_to_another_breaker(grid):
    """The first breaker is replaced by one on another branch, which gets its status sensor."""
    grid.state.breakers["flags"][0] = ValueFlag.CONFLICT
    (raised,) = grid.advance(5)
    elements = describe_editable_elements(grid.system)
    move_first_breaker(elements)
    previous, grid.tracker = grid.tracker, ConditionTracker(grid.system, elements, [raised])
    grid.tracker.inherit_timers(previous)
    changed = grid.advance(5)
    # An equal key would give the new alarm the shelving of the ended one.
    assert [(item.key == raised.key, item.element_id, bool(item.ended_at)) for item in changed] == [
        (True, -1, True),
        (False, raised.element_id, False),
    ]
    grid.tracker = ConditionTracker(grid.system, elements, changed)
    assert grid.advance(20) == []


@pytest.mark.parametrize(("silence_s", "expected_kinds"), [(2, []), (8, ["silent_gateway"])])
def test_a_pause_of_the_cluster_is_no_silence_of_its_gateways(grid, silence_s, expected_kinds):
    """U212."""
    healthy_areas, grid.areas = grid.areas, [AreaTelemetry(True, (0,)), *grid.areas[1:]]
    grid.time_us += 15_000_000
    changed = grid.advance(silence_s)
    grid.areas = healthy_areas
    assert [item.kind for item in changed + grid.advance(1)] == expected_kinds
