"""What the evaluation of alarms carries from one model to the next."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.alarms.rules import AreaTelemetry
from gridtwin.alarms.table import AlarmTable, Change, Checkpoint
from gridtwin.api.render_jobs import EncodedVersion, EvaluateAlarms
from gridtwin.api.render_process import JobRunner
from gridtwin.model.system import get_gateway_areas
from tests.alarms.test_conditions import Grid
from tests.api.harness import create_system


class JobGrid(Grid):
    """Evaluates through the child process's runner, which outlasts a model."""

    def __init__(self, system, previous=None, listed=()):
        super().__init__(system)
        self.tracker, self._listed = self, tuple(listed)
        self.runner, self.time_us = (previous.runner, previous.time_us) if previous else (JobRunner(), self.time_us)

    def evaluate_version(self, state, areas, version, as_of_us):
        job = EvaluateAlarms(EncodedVersion(None, version, as_of_us, (), (), ()), tuple(areas), self._listed)
        self._listed = None
        return self.runner._evaluate_alarms(self.system, state, job)


@pytest.fixture
def grid():
    return JobGrid(create_system())


def test_on_delay_continues_in_the_next_model(grid):
    grid.set_loading(109)
    assert grid.advance(1) == []
    successor = JobGrid(grid.system, grid)
    successor.set_loading(109)
    assert [item.kind for item in successor.advance(0.5)] == ["overload"]


def test_moved_gateway_is_silent_only_after_the_timeout_in_its_new_area(grid):
    grid.advance(1)
    gateway_start = grid.system.partition.gateway_start.copy()
    gateway_start[1] -= 1
    system = dataclasses.replace(
        grid.system, partition=dataclasses.replace(grid.system.partition, gateway_start=gateway_start)
    )
    assert (get_gateway_areas(system) != get_gateway_areas(grid.system)).sum() == 1
    successor = JobGrid(system, grid)
    successor.areas[1] = AreaTelemetry(True, (0, 1))
    moved, unmoved = (name.decode() for name in system.sensors.gateway_id[gateway_start[1] :][:2])
    assert [item.element_id for item in successor.advance(5)] == [unmoved]
    assert [item.element_id for item in successor.advance(1)] == [moved]


@pytest.mark.parametrize("is_removed", [False, True])
def test_ended_alarm_never_names_another_branch(grid, is_removed):
    table = AlarmTable(Checkpoint(revision=0))
    for loading_percent in (109, 50):
        grid.set_loading(loading_percent)
        conditions = [replace(item, key="overload/removed") if is_removed else item for item in grid.advance(6)]
        table.apply_change(Change(table.plan_conditions(conditions)))
    (returned,) = table.open.values()
    branches = dataclasses.replace(grid.system.grid.branches, id=np.roll(grid.system.grid.branches.id, 1))
    system = dataclasses.replace(grid.system, grid=dataclasses.replace(grid.system.grid, branches=branches))
    successor = JobGrid(system, grid, [returned])
    table.apply_change(Change(table.plan_conditions(successor.advance(1))))
    (alarm,) = table.open.values()
    assert (alarm.id, alarm.state, alarm.ended_at) == (returned.id, "returned", returned.ended_at)
    assert alarm.element_id == (-1 if is_removed else branches.id[grid.branch]) != returned.element_id
