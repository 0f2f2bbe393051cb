"""The limits on what a worker expands and keeps."""

import gc
import weakref

import numpy as np
import pytest

from gridtwin.estimation.solver import structure_cache
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label
from gridtwin.topology import estimator
from gridtwin.topology.estimator import TopologyEstimator
from tests.topology.support import (
    Workers,
    assert_no_false_value,
    create_substations,
    find_loaded_coupler,
)
from tests.topology.test_live import ManualExecutor, assert_settles, start_workers


def test_worker_expands_no_more_than_its_limit_and_prefers_a_split(monkeypatch):
    workers = Workers(system := create_substations("double_busbar"), 1)
    worker, coupler = workers.estimators[0], find_loaded_coupler(system)
    groups = worker._groups
    node_counts = groups.groups["node_stop"] - groups.groups["node_start"]
    monkeypatch.setattr(estimator, "MAX_EXPANDED_NODE_COUNT", limit := 2 * node_counts.max(), raising=False)
    split_group = groups.bus_group[system.grid.branches.from_bus_index[coupler]]
    switches = groups.switch_branch[groups.groups["switch_start"]]
    switches = np.delete(switches, split_group)

    def remove_statuses(case, _):
        case.is_present[case.find_sensors(SensorKind.BREAKER, switches)] = False
        return case.get_frames()

    assert_settles(workers.run(40, edit_frames=remove_statuses), is_complete=False)
    assert 0 < node_counts[list(worker.expanded_groups)].sum() <= limit
    assert_settles(workers.run(8, [coupler], edit_frames=remove_statuses), is_complete=False)
    assert split_group in (expanded := worker.expanded_groups)
    assert node_counts[list(expanded)].sum() <= limit
    workers.run(44, [coupler], edit_frames=remove_statuses)
    assert worker.expanded_groups == expanded


def test_split_beyond_the_limit_is_unknown(monkeypatch):
    monkeypatch.setattr(estimator, "MAX_EXPANDED_NODE_COUNT", 0, raising=False)
    workers = start_workers(system := create_substations("double_busbar"))
    assert_settles(results := workers.run(8, [coupler := find_loaded_coupler(system)]), is_complete=False)
    assert results[-1][1].buses["label"][system.grid.branches.from_bus_index[coupler], 0] == Label.UNKNOWN


@pytest.mark.parametrize("was_expanded", [False, True])
def test_false_split_beyond_the_limit_is_unknown_until_it_is_expanded_or_ends(monkeypatch, was_expanded):
    monkeypatch.setattr(estimator, "MAX_IDLE_COUNT", 0)
    workers = start_workers(system := create_substations("double_busbar"))
    reports = {find_loaded_coupler(system): Position.OPEN}
    workers.run(8 * was_expanded, reports=reports)
    with monkeypatch.context() as patch:
        patch.setattr(estimator, "MAX_EXPANDED_NODE_COUNT", 0)
        assert_settles(workers.run(6, reports=reports), is_complete=False)
        assert not workers.estimators[0].expanded_groups
        workers.replace_worker(0)
        assert_no_false_value(*workers.run(1, reports=reports)[0])
    assert_settles(workers.run(8, reports=reports), is_complete=False)
    assert len(workers.estimators[0].expanded_groups) == 1
    assert_settles(workers.run(8))


@pytest.fixture
def disabled_garbage_collector():
    gc.disable()
    yield
    gc.enable()


def test_worker_without_idle_time_frees_its_previous_variant(monkeypatch, disabled_garbage_collector):
    monkeypatch.setattr(estimator, "MAX_IMMEDIATE_BUS_COUNT", 0)
    monkeypatch.setattr(TopologyEstimator, "advance_deferred_search", lambda _: False)
    workers = start_workers(system := create_substations("double_busbar"), 1)
    previous = weakref.ref(workers.estimators[0]._active.reduction.system)
    workers.run(8, [find_loaded_coupler(system)])
    assert workers.estimators[0].expanded_groups
    assert previous() is None


def test_discarded_area_continues_from_its_checkpoint_when_it_returns():
    workers = start_workers(create_substations("double_busbar"))
    worker = workers.estimators[0]
    area = weakref.ref(worker._active.estimator.get_area(0))
    workers.area_worker = np.ones(2, np.int32)
    workers.estimators[1].adopt(0, workers.states[0], workers.checkpoints[0])
    workers.run(2)
    worker.discard_area(0)
    assert area() is None
    workers.area_worker = np.arange(2, dtype=np.int32)
    worker.adopt(0, workers.states[0], workers.checkpoints[0])
    assert_settles(workers.run(5))


def test_spare_areas_are_freed_before_the_next_variant_is_built(monkeypatch):
    monkeypatch.setattr(estimator, "MAX_IMMEDIATE_BUS_COUNT", 0)
    workers = start_workers(system := create_substations("double_busbar"))
    (worker := workers.estimators[0]).prepare([0, 1])
    own, spare = (weakref.ref(worker._active.estimator.get_area(area)) for area in (0, 1))
    worker._executor = ManualExecutor()
    assert_settles(workers.run(6, [find_loaded_coupler(system)]), is_complete=False)
    assert (own() is not None, spare()) == (True, None)


def test_area_keeps_only_two_large_structures(monkeypatch):
    monkeypatch.setattr(structure_cache, "MAX_CACHE_BYTES", 0, raising=False)
    workers = start_workers(create_substations("double_busbar"), 1)

    def remove_statuses(case, _):
        case.is_present[np.flatnonzero(case.system.sensors.kind == SensorKind.BREAKER)[::12]] = False
        return case.get_frames()

    assert_settles(workers.run(8, edit_frames=remove_statuses), is_complete=False)
    areas = map(workers.estimators[0]._active.estimator.get_area, range(2))
    assert max(len(area._structures._structures) for area in areas) == 2
