"""The rules, delays and grouping of alarms, on states that the test writes."""

import dataclasses

import numpy as np
import pytest

from gridtwin.alarms.elements import describe_elements
from gridtwin.alarms.rules import AreaTelemetry
from gridtwin.alarms.tracker import ConditionTracker
from gridtwin.api.reports import describe_model
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, ValueFlag, concatenate_states
from gridtwin.model.times import parse_time
from tests.api.harness import AREA_COUNT, create_area_state, create_system

STEP_US = 500_000


class Grid:
    """A healthy state that a test edits, and the tracker that samples it twice a second."""

    def __init__(self, system, active=()):
        self.system = system
        self.state = concatenate_states([create_area_state(system, area, 1) for area in range(AREA_COUNT)])
        self.areas = [AreaTelemetry(True, ())] * AREA_COUNT
        self.tracker = ConditionTracker(system, describe_elements(system, describe_model(system)), active)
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
