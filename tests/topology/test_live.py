"""Switching sequences in live attempts on two workers."""

from concurrent.futures import Executor, Future
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from gridtwin.history.estimator import Version
from gridtwin.history.substations import create_past_estimate
from gridtwin.model.frame import CrewReport, Evidence
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason
from gridtwin.simulator.substations import LAYOUTS, BayFinder
from gridtwin.telemetry.crew_reports.frames import apply_report
from gridtwin.topology import estimator
from gridtwin.topology.agreement import Decision, Proposal, decide_expansion
from tests.topology.support import (
    Workers,
    assert_no_false_value,
    create_substations,
    find_loaded_coupler,
    find_loaded_line,
    get_position,
    list_line_breakers,
    remove_statuses,
)

FALSE_VALUE_ATTEMPT_COUNT = 4
"""A value may be wrong for 1 s."""


def start_workers(system, count=2):
    workers = Workers(system, count)
    workers.run(4)
    return workers


def assert_settles(results, is_complete=True):
    for case, state in results[FALSE_VALUE_ATTEMPT_COUNT:]:
        assert_no_false_value(case, state)
    if is_complete:
        assert (results[-1][1].buses["label"][:, 0] != Label.UNKNOWN).all()
        assert (results[-1][1].breakers["label"] == Label.OBSERVED).all()


def test_busbar_transfer_withholds_nothing_and_keeps_the_reduced_system():
    workers = start_workers(system := create_substations("double_busbar"))
    pair = BayFinder(system.grid).list_transfers()[3]
    moving = workers.run(2, reports={pair[0]: Position.INTERMEDIATE})
    for case, state in (*moving, *workers.run(2, pair[:1]), *workers.run(2, pair)):
        assert_no_false_value(case, state)
        assert (state.buses["label"][:, :2] != Label.UNKNOWN).all()
    assert not workers.estimators[0].expanded_groups


@pytest.mark.parametrize("layout", LAYOUTS)
def test_trip_and_reclosure_keep_the_reduced_system(layout):
    workers = start_workers(system := create_substations(layout))
    breakers = list_line_breakers(system, line := find_loaded_line(system))
    assert_settles(results := workers.run(8, breakers), is_complete=False)
    case, state = results[-1]
    assert all(get_position(case, state, breaker)["position"] == Position.OPEN for breaker in breakers)
    assert (state.branches["value"][line, :4] == 0).all()
    assert_settles(workers.run(8))
    assert not workers.estimators[0].expanded_groups


@pytest.mark.parametrize("max_immediate_count", [0, 1000])
def test_busbar_split_expands_its_group_on_all_workers(monkeypatch, max_immediate_count):
    monkeypatch.setattr(estimator, "MAX_IMMEDIATE_BUS_COUNT", max_immediate_count)
    workers = start_workers(system := create_substations("double_busbar"))
    assert_settles(workers.run(8, [coupler := find_loaded_coupler(system)]))
    assert [len(item.expanded_groups) for item in workers.estimators] == [1, 1]
    for index in range(2):
        workers.replace_worker(index)
        assert_no_false_value(*workers.run(1, [coupler])[0])
    assert_settles(workers.run(6, [coupler]))
    assert_settles(workers.run(8))


class ManualExecutor(Executor):
    def __init__(self):
        self.jobs = []

    def submit(self, function, *arguments):
        self.jobs.append((future := Future(), partial(function, *arguments)))
        return future


def test_attempts_go_on_until_the_executor_of_every_worker_has_built_the_next_reduction(monkeypatch):
    monkeypatch.setattr(estimator, "MAX_IMMEDIATE_BUS_COUNT", 0)
    workers = start_workers(system := create_substations("double_busbar"))
    workers.estimators[0]._executor = workers.estimators[1]._executor = executor = ManualExecutor()
    operated = [find_loaded_coupler(system)]
    for index in range(2):
        assert_settles(workers.run(6, operated), is_complete=False)
        assert [len(item.expanded_groups) for item in workers.estimators] == [0, 0]
        future, build_variant = executor.jobs[index]
        future.set_result(build_variant())
    assert_settles(workers.run(8, operated))
    assert [len(item.expanded_groups) for item in workers.estimators] == [1, 1]
    assert len(executor.jobs) == 2


def test_split_gives_no_false_value_while_its_expansion_is_being_prepared(monkeypatch):
    monkeypatch.setattr(estimator, "decide_expansion", lambda *_: Decision(frozenset(), None))
    workers = start_workers(system := create_substations("double_busbar"))
    assert_settles(results := workers.run(12, [coupler := find_loaded_coupler(system)]), is_complete=False)
    assert results[-1][1].buses["label"][system.grid.branches.from_bus_index[coupler], 0] == Label.UNKNOWN


@pytest.mark.parametrize("layout", LAYOUTS)
def test_stuck_statuses_stay_doubted_through_an_expansion_and_a_failover(layout):
    workers = start_workers(system := create_substations(layout))
    breakers = list_line_breakers(system, find_loaded_line(system))
    reports = dict.fromkeys(breakers, Position.CLOSED)
    results = workers.run(12, breakers, reports)
    workers.replace_worker(0)
    workers.replace_worker(1)
    assert_settles(results + workers.run(8, breakers, reports), is_complete=False)
    assert_settles(workers.run(12))


def test_split_with_a_stuck_coupler_status():
    workers = start_workers(system := create_substations("double_busbar"))
    coupler = find_loaded_coupler(system)
    assert_settles(workers.run(16, [coupler], {coupler: Position.CLOSED}), is_complete=False)


def test_stuck_disconnector_in_a_transfer_is_a_conflict():
    workers = start_workers(system := create_substations("double_busbar"))
    flow_mw = np.abs(workers.run(1)[0][0].branch_truth[:, 0])
    pair = max(BayFinder(system.grid).list_transfers(), key=lambda item: flow_mw[item[1]] * (flow_mw[item[1]] < 60))
    workers.run(2, pair[:1])
    results = workers.run(16, pair, {pair[0]: Position.OPEN})
    for case, state in results[12:]:
        assert_no_false_value(case, state)
    assert get_position(*results[-1], pair[0])["reason"] == Reason.CONTRADICTED


def test_stuck_breaker_of_a_load_is_doubted_when_its_injection_ends():
    workers = start_workers(system := create_substations("single_busbar"))
    load_mw = system.grid.buses.load_p_mw
    (breaker,) = BayFinder(system.grid).list_breakers(int(np.argmax(load_mw * (load_mw < 40))))
    results = workers.run(8, [breaker], {breaker: Position.CLOSED})
    workers.replace_worker(0)
    workers.replace_worker(1)
    assert_settles(results + workers.run(4, [breaker], {breaker: Position.CLOSED}), is_complete=False)
    assert_settles(workers.run(8))


@pytest.mark.parametrize("is_applied", [True, False])
def test_crew_report_replaces_the_assumption_of_a_hand_operated_switch(is_applied):
    system = create_substations("double_busbar", area_count=1)
    coupler = find_loaded_coupler(system)
    workers = start_workers(remove_statuses(system, [coupler]), 1)

    def add_report(case, frames):
        report = CrewReport(
            0, case.as_of_us - 1, Position.OPEN, 2**62, case.find_breaker(coupler, 0), Evidence.NONE, []
        )
        if is_applied:
            apply_report(frames[0], report, case.as_of_us)
        return [replace(frames[0], reports=[report])]

    assert_settles(results := workers.run(12, [coupler], edit_frames=add_report), is_complete=False)
    assert (get_position(*results[-1], coupler)["reason"] == Reason.OVERRIDE) == is_applied
    assert get_position(*results[-1], coupler)["reason"] != Reason.ASSUMED
    assert not is_applied or (results[-1][1].buses["label"][:, :2] != Label.UNKNOWN).all()


@pytest.mark.parametrize("has_base", [True, False])
def test_past_state_shows_the_switches_as_they_were(has_base):
    workers = start_workers(system := create_substations("double_busbar"))
    finder = BayFinder(system.grid)
    operated = [
        find_loaded_coupler(system),
        *finder.list_transfers()[-1],
        *list_line_breakers(system, find_loaded_line(system)),
    ]
    (base_case, base), (case, _) = workers.run(24, operated)[-2:]
    versions = [Version(base_case.as_of_us, base) if has_base else None]
    state = create_past_estimate(system, case.as_of_us, dict(enumerate(case.get_frames())), versions).compute_state({})
    assert_no_false_value(case, state)
    assert (state.breakers["label"] == Label.OBSERVED).all()
    assert (state.buses["label"][case.is_energized, 0] != Label.UNKNOWN).all()


def test_workers_switch_only_when_all_have_the_same_candidate_ready():
    old, new, other = frozenset([1]), frozenset([1, 2]), frozenset([3])
    ready, preparing = Proposal(old, new, new, True), Proposal(old, old, new, False)
    assert decide_expansion([ready, preparing], False, 8) == (old, new)
    assert decide_expansion([ready, Proposal(old, old, other, True)], False, 8) == (old, new)
    assert decide_expansion([ready, ready], False, 8) == (new, None)
    assert decide_expansion([Proposal(new, new), ready, Proposal(new, old)], False, 8) == (new, None)


def test_groups_are_compacted_once_many_are_idle():
    active = frozenset(range(10))
    assert decide_expansion([Proposal(active, frozenset([0, 1]))], False, 8) == (active, None)
    assert decide_expansion([Proposal(active, frozenset([0]))], False, 8) == (active, frozenset([0]))


def test_missing_statuses_expand_a_group_only_if_they_stay_missing():
    workers = Workers(system := create_substations("double_busbar", "case30"))
    coupler = find_loaded_coupler(system)

    def remove_status(case, _):
        case.is_present[case.find_sensors(SensorKind.BREAKER, coupler)] = False
        return case.get_frames()

    assert_settles(workers.run(28, edit_frames=remove_status), is_complete=False)
    assert not workers.estimators[0].expanded_groups
    assert_settles(results := workers.run(12, edit_frames=remove_status), is_complete=False)
    assert get_position(*results[-1], coupler)["position"] == Position.CLOSED
    assert (results[-1][1].buses["label"][:, 0] != Label.UNKNOWN).all()
