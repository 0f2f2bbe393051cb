"""What searches may skip, and what is withheld when they fall behind."""

import asyncio

import numpy as np
import pytest

from gridtwin.estimation.boundary.exchange import create_memory_exchanges
from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.explanations.disputes import DisputeTracker
from gridtwin.estimation.explanations.explainer import Explainer
from gridtwin.estimation.explanations.running import Urgency
from gridtwin.estimation.explanations.search import Search
from gridtwin.estimation.parameters import MIN_NEW_SEARCH_COUNT, MIN_RUNNING_SEARCH_COUNT
from gridtwin.estimation.solver.patterns import create_pattern
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label
from tests.estimation.support import create_case, create_system, find_meshed_branches, get_errors
from tests.estimation.timeline import Timeline, create_chain_system, create_ring_system, list_points


@pytest.fixture
def estimator():
    estimator = Estimator(create_system(1000, 8))
    for _ in range(2):  # The first live attempts survey the model.
        create_case(estimator.system).estimate_after_search(estimator)
    return estimator


def record_calls(monkeypatch, owner, name):
    calls, method = [], getattr(owner, name)
    monkeypatch.setattr(
        owner, name, lambda *arguments, **options: calls.append(arguments) or method(*arguments, **options)
    )
    return calls


def estimate_with_error(estimator, step, sigma_count, is_tie=False):
    system = estimator.system
    case = create_case(system, time_s=0.1 * step, noise=0)
    for kind in (SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR):
        sensors = case.find_sensors(kind, find_meshed_branches(system, is_tie, 1)[0], 0)
        case.value[sensors] += sigma_count * system.sensors.sigma[sensors] / np.sqrt(len(sensors))
    return case.estimate(estimator, is_live=True)


def test_a_lasting_fault_is_challenged_less_often_until_its_evidence_changes(estimator, monkeypatch):
    challenges, searches = (record_calls(monkeypatch, Search, name) for name in ("_challenge", "run"))
    for step in range(1, 40):
        estimate_with_error(estimator, step, 40)
    challenges.clear()
    searches.clear()
    for step in range(40, 100):
        assert len(estimate_with_error(estimator, step, 40).rejections) > 0
    assert 0 < 3 * len(challenges) <= len(searches)
    challenges.clear()
    for step in range(100, 111):
        estimate_with_error(estimator, step, 200)
    assert challenges


@pytest.mark.parametrize(("error_step_count", "is_woken"), [(2, False), (10, True)])
def test_only_a_small_error_that_lasts_wakes_the_neighbours(estimator, monkeypatch, error_step_count, is_woken):
    wakes, searches = record_calls(monkeypatch, Explainer, "accept_wake"), record_calls(monkeypatch, Search, "run")
    for step in range(1, 11):
        estimate_with_error(estimator, step, 7.5 * (step <= error_step_count), is_tie=True)
    assert searches
    assert bool(wakes) == is_woken


def test_statuses_that_expire_one_by_one_share_searches_and_a_fault_does_not_wait(estimator, monkeypatch):
    system, searches = estimator.system, record_calls(monkeypatch, Search, "run")
    branches = np.arange(30)

    def estimate_step(step, error_mw=0):
        case = create_case(system, step, time_s=0.05 * step)
        kinds = [SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR, SensorKind.CURRENT_KA, SensorKind.BREAKER]
        case.is_present[case.find_sensors(kinds, branches[:step])] = False
        case.value[faulty := case.find_sensors(SensorKind.P_FLOW_MW, faulty_branch, 0)] += error_mw
        return np.isin(faulty, case.estimate(estimator, is_live=True).rejections["sensor_index"]).all()

    faulty_branch = next(item for item in find_meshed_branches(system, False, 20) if item > branches[-1])
    assert faulty_branch < system.partition.branch_start[1]
    for step in range(1, 26):
        estimate_step(step)
    assert 3 <= sum(search.scorer.region.own.area == 0 for search, *_ in searches) <= 8
    assert [estimate_step(step, 200) for step in (26, 27)][-1]


def test_a_worker_reports_a_backlog_until_its_searches_have_caught_up(estimator, monkeypatch):
    system, backlogs = estimator.system, []
    monkeypatch.setattr(Estimator, "advance_deferred_search", lambda _: False)
    for step in range(1, 13):
        if step == 8:
            monkeypatch.undo()
        case = create_case(system, time_s=0.1 * step)
        case.value[(system.sensors.kind == SensorKind.P_FLOW_MW) & (system.sensors.element_index % 150 == 0)] += 80
        case.estimate(estimator, is_live=True)
        backlogs.append(estimator.has_search_backlog)
    assert np.flatnonzero(backlogs).tolist() == [5, 6]


def test_an_opening_is_not_believed_while_the_search_beside_it_is_overdue(estimator, monkeypatch):
    monkeypatch.setattr(Estimator, "advance_deferred_search", lambda _: False)
    sensors = estimator.system.sensors
    is_faulty, is_status = np.isin(sensors.gateway_index, [7, 8]), sensors.kind == SensorKind.BREAKER
    for step in range(1, 14):
        case = create_case(estimator.system, step, time_s=0.1 * step)
        case.value[is_faulty & is_status] = Position.OPEN
        case.value[is_faulty & ~is_status & (sensors.kind != SensorKind.VOLTAGE_PU)] = 0.0
        state = case.estimate(estimator, is_live=True)
        if step > 9:
            assert (state.breakers["position"] != Position.OPEN).all()
            assert (state.energized["value"][state.energized["label"] != Label.UNKNOWN] == 1).all()
            assert get_errors(case, state).max() < 6


def test_a_reversed_reading_without_redundancy_is_withheld_although_no_search_runs(monkeypatch):
    points = [("voltage_pu", 1, "", 0.002), ("p_flow_mw", 1, "from", 0.4), ("q_flow_mvar", 1, "from", 0.4)]
    timeline = Timeline(create_chain_system([(0, 0), (40, 10)], (0.005, 0.03, 0), points))
    timeline.advance(1)
    monkeypatch.setattr(Estimator, "advance_deferred_search", lambda _: False)
    timeline.filters["s1"] = np.negative
    timeline.advance(2)
    assert not any(timeline.list_errors(sample.time_s, sample.state) for sample in timeline.samples)


def test_an_overdue_search_withholds_no_value_around_a_step_that_all_readings_show(monkeypatch):
    timeline = Timeline(create_ring_system(scanned_buses=[9]))
    timeline.advance(1)
    monkeypatch.setattr(Estimator, "advance_deferred_search", lambda _: False)
    timeline.change_load(10, 8)
    state = timeline.advance(2)
    assert timeline.estimator.get_area(0).explainer.is_overdue
    assert (state.branches["label"] != Label.UNKNOWN).all()
    assert timeline.list_lasting_errors() == []


def test_a_changed_report_does_not_restore_the_trust_in_a_restarted_gateway_before_the_next_search(monkeypatch):
    timeline = Timeline(create_ring_system(omitted=["p5from", "q5from"]))
    timeline.advance(1)
    for name, (bus, kind, *_) in list_points().items():
        if bus == 6:
            timeline.filters[name] = lambda _, kind=kind: Position.OPEN if kind == "breaker" else 0.0
    timeline.scan_sensors()
    monkeypatch.setattr(Estimator, "advance_deferred_search", lambda _: False)
    timeline.filters["cb5from"], timeline.due_times_s[:] = lambda _: Position.BAD, 0.0
    for _ in range(5):
        assert timeline.advance(0.1).breakers["position"][timeline.find_breaker(5, 1)] != Position.OPEN


def test_buses_with_many_branches_keep_the_factor_sparse():
    hub_count = 20
    first, second = np.triu_indices(hub_count, 1)
    branches = [[2 * branch, 2 * branch + 1] for branch in range(len(first))]
    balances = [np.flatnonzero(np.column_stack([first, second]).ravel() == hub) for hub in range(hub_count)]
    entry_start = np.cumsum([0, *map(len, branches + balances)]).astype(np.int32)
    pattern = create_pattern(entry_start, np.concatenate(branches + balances).astype(np.int32), 2 * len(first))
    assert np.diff(pattern.column_start).max() <= hub_count


async def test_searches_start_although_their_workers_are_never_idle_before_the_next_frames():
    system = create_system(1000, 8)
    estimators, area_worker = [Estimator(system) for _ in range(2)], assign_areas(system.partition, 2)
    branches, sensors = system.grid.branches, system.sensors
    first_bus = system.partition.bus_start[np.argmax(area_worker == 1)]
    ties = np.flatnonzero((branches.from_bus_index < first_bus) != (branches.to_bus_index < first_bus))
    branch = np.intersect1d(ties, sensors.element_index[(sensors.kind == SensorKind.P_FLOW_MW) & (sensors.side == 0)])[
        0
    ]
    for step in range(8):
        case = create_case(system, time_s=0.1 * step)
        faulty = case.find_sensors(SensorKind.P_FLOW_MW, branch, 0)
        case.value[faulty] += 80 * (step > 1)
        frames, exchanges = dict(enumerate(case.get_frames())), create_memory_exchanges(2)
        for index, estimator in enumerate(estimators):
            estimator.preload_frames(
                case.as_of_us, {area: frames[area] for area in np.flatnonzero(area_worker == index)}
            )
            while estimator.advance_deferred_search():
                pass
        parts = await asyncio.gather(
            *(item.estimate(case.as_of_us, frames, area_worker, i, exchanges[i]) for i, item in enumerate(estimators))
        )
    rejections = np.concatenate([state.rejections for part in parts for state in part.values()])
    assert rejections["sensor_index"].tolist() == faulty.tolist()


def estimate_without_searches(estimator, step):
    system = estimator.system
    case = create_case(system, time_s=0.1 * step, noise=0)
    area_worker, (exchange,) = np.zeros(system.partition.area_count, np.int32), create_memory_exchanges(1)
    asyncio.run(estimator.estimate(case.as_of_us, dict(enumerate(case.get_frames())), area_worker, 0, exchange))


def list_started_areas(estimator, monkeypatch):
    starts = record_calls(monkeypatch, Explainer, "start_search")
    while estimator.advance_deferred_search():
        pass
    return [explainer._area for explainer, *_ in starts]


def test_a_worker_with_time_starts_every_search_whose_evidence_is_local(monkeypatch):
    estimator = Estimator(create_system(1000, 2 * MIN_NEW_SEARCH_COUNT))
    areas = range(estimator.system.partition.area_count)
    for step in range(1, 3):
        estimate_without_searches(estimator, step)
        for area in areas:
            estimator.get_area(area).explainer.request_search(Urgency.DEFERRABLE)
    assert sorted(list_started_areas(estimator, monkeypatch)) == list(areas)


def test_a_search_that_starts_late_has_the_time_of_its_evidence(estimator, monkeypatch):
    explainer, updates = estimator.get_area(0).explainer, record_calls(monkeypatch, DisputeTracker, "update_disputes")
    for step in range(1, 3):
        estimate_without_searches(estimator, step)
        explainer.request_search(Urgency.URGENT)
    assert estimator.advance_deferred_search()
    assert explainer.is_running
    estimate_without_searches(estimator, 3)
    while explainer.advance_deferred_search():
        pass
    assert [as_of_us for _, _, as_of_us, _ in updates] == [create_case(estimator.system, time_s=0.2).as_of_us]


def test_a_worker_without_time_for_its_searches_requests_less_evidence():
    system = create_system(1000, 8 * MIN_RUNNING_SEARCH_COUNT)
    estimators, area_worker = [Estimator(system) for _ in range(2)], np.arange(8 * MIN_RUNNING_SEARCH_COUNT) % 2

    async def count_requesting_areas(step):
        case, exchanges = create_case(system, time_s=0.1 * step, noise=0), create_memory_exchanges(2)
        frames = dict(enumerate(case.get_frames()))
        await asyncio.gather(
            *(item.estimate(case.as_of_us, frames, area_worker, i, exchanges[i]) for i, item in enumerate(estimators))
        )
        for area in np.flatnonzero(area_worker == 0).tolist():
            estimators[0].get_area(area).explainer.request_search(Urgency.DEFERRABLE)
        return len(estimators[0]._searches._requesting)

    assert [asyncio.run(count_requesting_areas(step)) for step in range(3)][-1] == 2 * MIN_RUNNING_SEARCH_COUNT
    while estimators[0].advance_deferred_search():
        pass
    assert estimators[0]._searches.next_request_count is None
