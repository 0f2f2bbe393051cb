"""Attempts across workers: missing frames, cancellation, moved areas, bounded work and reused variances."""

import asyncio
import contextlib
from dataclasses import replace

import numpy as np
import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.estimation.area import Area
from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.explanations import explainer
from gridtwin.estimation.explanations.score import Scorer
from gridtwin.estimation.local import estimate_frames
from gridtwin.estimation.measurements.lag import update_lag_variances
from gridtwin.estimation.parameters import WARM_ROUND_LIMIT
from gridtwin.estimation.publication import confirmation
from gridtwin.model.frame import EXCLUDED_DTYPE, RejectionReason
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label, Reason
from tests.estimation.support import (
    AS_OF_US,
    assert_power_balances,
    assert_ties_agree,
    create_case,
    create_system,
    estimate_distributed,
    find_meshed_branches,
    flatten_state,
    get_coverage,
    get_errors,
    get_region,
    get_sigma_floor,
    subtract_values,
)


@pytest.fixture(scope="module")
def system():
    return create_system(1000, 16)


def assert_close(state, expected, value_sigmas=0.3, sigma_ratio=0.15):
    sigma = np.maximum(flatten_state(expected, "sigma"), get_sigma_floor(expected))
    difference = subtract_values(state, expected.buses["value"], expected.branches["value"][:, :4])
    np.testing.assert_array_equal(flatten_state(state, "label"), flatten_state(expected, "label"))
    assert np.nanmax(np.abs(difference) / sigma) < value_sigmas
    assert np.nanmax(np.abs(flatten_state(state, "sigma") - flatten_state(expected, "sigma")) / sigma) < sigma_ratio


def create_case_without_currents(system, seed, **changes):
    """A live attempt uses fewer current readings than an offline one, so they are left out of comparisons."""
    case = create_case(system, seed, time_s=0.05 * seed, **changes)
    case.is_present &= system.sensors.kind != SensorKind.CURRENT_KA
    return case


@pytest.mark.parametrize("worker_count", [1, 3, 16, 40])
def test_every_worker_gets_a_contiguous_share(system, worker_count):
    area_worker = assign_areas(system.partition, worker_count)
    assert (np.diff(area_worker) >= 0).all()
    assert len(set(area_worker.tolist())) == min(worker_count, 16)
    assert np.ptp(np.bincount(area_worker)) <= 1


async def test_an_area_without_a_frame_is_unknown_and_returns_in_one_version(system):
    area_worker, estimators = assign_areas(system.partition, 3), [Estimator(system) for _ in range(3)]
    is_missing = np.repeat(np.arange(16) == 5, np.diff(system.partition.bus_start))
    await estimate_distributed(create_case(system), area_worker, estimators)
    case = create_case(system, 1, time_s=0.05)
    frames = [None if area == 5 else frame for area, frame in enumerate(case.get_frames())]
    state = await estimate_distributed(case, area_worker, estimators, frames)
    assert (state.buses["reason"][is_missing] == Reason.NO_FRAME).all()
    assert (state.buses["label"][~is_missing, 0] != Label.UNKNOWN).all()
    assert get_errors(case, state).max() < 5
    assert_ties_agree(system, state)
    assert get_coverage(await estimate_distributed(create_case(system, 2, time_s=0.1), area_worker, estimators)) == 1


@pytest.mark.parametrize("yield_count", [1, 3, 6, 9, 12])
async def test_an_attempt_after_a_cancellation_and_a_reassignment_is_exact(system, yield_count):
    estimators = [Estimator(system) for _ in range(4)]
    await estimate_distributed(create_case_without_currents(system, 0), assign_areas(system.partition, 4), estimators)
    ends = [(branch, 0) for branch in find_meshed_branches(system, True, 2)]
    cancelled = create_case_without_currents(system, 1, open_ends=ends)
    task = asyncio.create_task(estimate_distributed(cancelled, assign_areas(system.partition, 4), estimators))
    for _ in range(yield_count):
        await asyncio.sleep(0)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
    case = create_case_without_currents(system, 2, open_ends=ends)
    assert_close(await estimate_distributed(case, assign_areas(system.partition, 3), estimators[1:]), case.estimate())


@pytest.mark.parametrize("is_absent", [False, True])
@pytest.mark.usefixtures("interpreted_stages")
async def test_reused_variances_follow_losses_of_sensors_and_trips(system, is_absent, monkeypatch):
    # The reference has no earlier versions, so only the live sigmas would cover the values from before each trip.
    monkeypatch.setattr(confirmation, "cover_history", lambda *_: None)
    area_worker, estimators = assign_areas(system.partition, 4), [Estimator(system) for _ in range(4)]
    is_silent = get_region(system.grid, 300, 80)
    ends = [(branch, 0) for branch in find_meshed_branches(system, True, 3)]
    for step in range(7):
        case = create_case_without_currents(system, step, open_ends=ends if step in (2, 3) else ())
        is_expired, reference = is_silent[case.home_bus] & (step in (4, 5)), Estimator(system)
        case.time_us[is_expired] -= 10_000_000
        if is_absent and is_expired.any():  # A breaker is presumed closed only by an estimator that has had a report.
            create_case_without_currents(system, 0).estimate(reference)
            case.is_present &= ~is_expired
        if step in (2, 4):  # For one version, branches whose flow has vanished are under test.
            assert get_errors(case, await estimate_distributed(case, area_worker, estimators)).max() < 5
        assert_close(await estimate_distributed(case, area_worker, estimators), case.estimate(reference))
        assert step != 1 or estimators[0].round_count == 1


@pytest.mark.parametrize("seed", range(4))
def test_garbage_readings_take_bounded_rounds_and_break_no_balance(system, seed):
    estimator, random = Estimator(system), np.random.default_rng(seed)
    create_case(system).estimate(estimator)
    is_garbled = get_region(system.grid, random.integers(1000), 150)
    bus_area = np.repeat(np.arange(16), np.diff(system.partition.bus_start))
    is_spared = ~np.isin(bus_area, bus_area[is_garbled])
    for step in range(1, 6):
        case = create_case(system, step, time_s=0.05 * step)
        sensors = np.flatnonzero(is_garbled[case.home_bus] & (system.sensors.kind != SensorKind.BREAKER))
        case.value[sensors] *= random.normal(1, 1, len(system.quantities))[system.sensor_target_index[sensors]]
        state = case.estimate(estimator, is_live=True)
        assert estimator.round_count <= WARM_ROUND_LIMIT
        assert_power_balances(system, state)
        assert_ties_agree(system, state)
        assert (state.buses["label"][is_spared, 0] != Label.UNKNOWN).mean() > 0.9
    for step in range(1, 6):
        case = create_case(system, step, time_s=0.25 + 0.6 * step)
        state = case.estimate(estimator, is_live=True)
    assert get_coverage(state) == 1
    assert len(state.rejections) == 0
    assert get_errors(case, state).max() < 5


def test_a_reset_estimator_gives_the_bytes_of_a_new_one(system):
    estimator = Estimator(system)
    first = create_case(system, open_ends=[(find_meshed_branches(system, True, 1)[0], 0)])
    first.value[::500] += 50
    first.estimate(estimator)
    estimator.reset()
    case = create_case(system, 1, time_s=1.0)
    assert case.estimate(estimator).branches.tobytes() == case.estimate().branches.tobytes()


def generate_lagging_cases(system, load_swing, step_count):
    """Yield a case every 0.1 s, in which 15% of the sensors have a new reading."""
    random, held, load_mw = np.random.default_rng(0), create_case(system), system.grid.buses.load_p_mw
    for step in range(1, step_count):
        swing = 1 + load_swing * np.sin(step / 5 + np.arange(len(load_mw)) / 200)
        case = create_case(system, step, time_s=0.1 * step, load_p_mw=load_mw * swing)
        is_held = (random.random(len(case.value)) > 0.15) & (system.sensors.kind != SensorKind.BREAKER)
        case.value[is_held], case.time_us[is_held] = held.value[is_held], held.time_us[is_held]
        yield (held := case)


def test_sigmas_cover_the_lag_of_old_readings_only_while_the_grid_changes(system):
    def measure_fractions(load_swing):
        estimator, fractions = Estimator(system), []
        for case in generate_lagging_cases(system, load_swing, 50):
            errors = get_errors(case, case.estimate(estimator, is_live=True))
            fractions.append([(errors < 1).mean(), (errors < 3).mean()])
        return np.mean(fractions[25:], axis=0)

    assert 0.66 < measure_fractions(0.0)[0] < 0.8
    assert measure_fractions(0.004)[1] > 0.99


def test_sigmas_keep_their_lag_term_when_an_area_moves(system):
    estimator, successor = Estimator(system), Estimator(system)
    *cases, last_case = generate_lagging_cases(system, 0.004, 25)
    states = [case.estimate(estimator, is_live=True) for case in cases]
    for area, state in enumerate(last_case.split_state(states[-1])):
        successor.adopt(area, state, estimator.create_checkpoints([area])[area])
    expected, actual = (last_case.estimate(item, is_live=True).buses["sigma"][:, 1] for item in (estimator, successor))
    assert 0.8 < np.median(actual / expected) < 1.25


def test_invalid_arguments_are_named(system):
    frames = create_case(system).get_frames()
    with pytest.raises(InvalidInputError, match="the frame of area="):
        estimate_frames(system, frames[::-1], 1)
    with pytest.raises(InvalidInputError, match="area=16"):
        Estimator(system).prepare([16])


@pytest.mark.parametrize("is_before_area", [True, False])
def test_a_frame_that_excludes_a_sensor_of_another_area_is_refused(system, is_before_area):
    start, stop = system.gateway_sensor_start[system.partition.gateway_start[1:3]]
    excluded = np.array([(start - 1 if is_before_area else stop, 0, 0, RejectionReason.BAD_QUALITY)], EXCLUDED_DTYPE)
    with pytest.raises(InvalidInputError, match="area=1 excludes sensor_index="):
        Estimator(system).preload_frames(1, {1: replace(create_case(system).get_frames()[1], excluded=excluded)})


def test_a_frame_with_another_layout_is_refused(system):
    frame = create_case(system).get_frames()[0]
    reordered = frame.breakers[list(frame.breakers.dtype.names[::-1])]
    for changes in ({"breakers": reordered}, {"quantities": frame.quantities[:, None][:, :0]}):
        with pytest.raises(InvalidInputError, match="area=0 has a table of shape="):
            Estimator(system).preload_frames(1, {0: replace(frame, **changes)})


@pytest.mark.parametrize("is_adopted", [True, False])
def test_an_area_that_is_cleared_after_preloading_loads_its_frame_again(system, is_adopted):
    estimator, frames = Estimator(system), create_case(system).get_frames()
    estimator.preload_frames(AS_OF_US, dict(enumerate(frames)))
    estimator.adopt(0, None) if is_adopted else estimator.reset()
    assert get_coverage(estimate_frames(system, frames, AS_OF_US, estimator, is_live=True)) == 1


@pytest.mark.parametrize("column", [0, 1])
def test_a_tie_is_withheld_if_its_areas_end_with_different_voltages(system, monkeypatch, column):
    (tie,) = find_meshed_branches(system, True, 1)
    bus, describe_solution = system.grid.branches.to_bus_index[tie], Area.describe_solution
    far_area = np.searchsorted(system.partition.bus_start, bus, side="right") - 1

    def describe_displaced_solution(area, tie_table):
        if area.index == far_area:
            index = bus - system.partition.bus_start[far_area]
            area.tables.estimate_point[index, column] += 1e-3
            area.tables.estimates[2 * index + column] += 1e-3
        describe_solution(area, tie_table)

    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    monkeypatch.setattr(Area, "describe_solution", describe_displaced_solution)
    state = create_case(system, 1, time_s=0.05).estimate(estimator, is_live=True)
    assert (state.branches["reason"][tie] == Reason.NOT_CONVERGED).all()
    assert get_coverage(state) > 0.99


def test_a_value_that_has_not_moved_gets_a_lag_term_from_the_movement_of_its_area(system):
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    tables = estimator.get_area(0).tables
    flows = 2 * tables.flow_start + 2 * np.flatnonzero(tables.rows["weight"][2 * tables.flow_start :: 2][:100])
    tables.reading_age_s[0] = 0.5
    tables.estimates[flows[1:]] += 2 * tables.history["sensor_sigma"][flows[1:]]
    update_lag_variances(tables, 0.05, 5.0, 0.0, 0.0, 0.0)
    assert tables.trends["lag_variance"][flows[0]] > 0.1 * tables.rows["variance"][flows[0]]


async def test_a_live_attempt_runs_no_search_and_publishes_no_false_value_while_areas_move(system, monkeypatch):
    estimators, advance_search = [Estimator(system) for _ in range(4)], Estimator.advance_deferred_search

    def advance_with_scorer(estimator):
        with monkeypatch.context() as patch:
            patch.setattr(explainer, "Scorer", Scorer)
            return advance_search(estimator)

    monkeypatch.setattr(explainer, "Scorer", None)
    monkeypatch.setattr(Estimator, "advance_deferred_search", advance_with_scorer)
    for step, worker_count in enumerate([4, 4, 3, 3, 3]):
        case = create_case(system, step, time_s=0.1 * step)
        sensors = case.find_sensors(SensorKind.P_FLOW_MW, find_meshed_branches(system, False, 4), 0)
        case.value[sensors] += 80
        state = await estimate_distributed(
            case, assign_areas(system.partition, worker_count), estimators[-worker_count:]
        )
        assert get_errors(case, state).max() < 6
    assert set(sensors.tolist()) <= set(state.rejections["sensor_index"].tolist())
    assert get_coverage(state) > 0.99


async def test_searches_that_advance_inside_attempts_reach_the_same_conclusions(system):
    area_worker, estimators = assign_areas(system.partition, 4), [Estimator(system) for _ in range(4)]
    step_count = 0

    async def advance_searches():
        nonlocal step_count
        while True:
            step_count += sum(estimator.advance_deferred_search() for estimator in estimators)
            await asyncio.sleep(0)

    task, expected_estimators = asyncio.create_task(advance_searches()), [Estimator(system) for _ in range(4)]
    for step in range(5):
        case = create_case(system, step, time_s=0.1 * step)
        case.value[case.find_sensors(SensorKind.P_FLOW_MW, find_meshed_branches(system, True, 4), 0)] += 80
        state = await estimate_distributed(case, area_worker, estimators)
    task.cancel()
    for step in range(5):
        case = create_case(system, step, time_s=0.1 * step)
        case.value[case.find_sensors(SensorKind.P_FLOW_MW, find_meshed_branches(system, True, 4), 0)] += 80
        expected = await estimate_distributed(case, area_worker, expected_estimators)
    assert step_count > 10
    assert len(expected.rejections) >= 4
    assert state.rejections["sensor_index"].tolist() == expected.rejections["sensor_index"].tolist()
    assert_close(state, expected)


def test_frames_that_are_loaded_as_they_arrive_give_the_same_state(system):
    estimators = [Estimator(system) for _ in range(2)]
    for step in range(4):
        case = create_case(system, step, time_s=0.1 * step)
        case.value[case.find_sensors(SensorKind.P_FLOW_MW, find_meshed_branches(system, False, 4), 0)] += 80
        frames = case.get_frames()
        while estimators[0].advance_deferred_search():
            pass
        estimators[0].preload_frames(case.as_of_us, {area: frames[area] for area in range(1, 16, 2)})
        state, expected = (estimate_frames(system, frames, case.as_of_us, item, is_live=True) for item in estimators)
        for field in ("value", "sigma", "label"):
            np.testing.assert_array_equal(flatten_state(state, field), flatten_state(expected, field))
