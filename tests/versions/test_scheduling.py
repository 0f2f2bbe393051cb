"""When attempts start, and which as-of times they have, in the simulation of the version protocol."""

import asyncio
from itertools import pairwise

import numpy as np
import pytest
import structlog

from gridtwin.pipeline.lateness import MAX_EXTRA_LAG_US
from gridtwin.versions.messages import RunAttempt
from tests.versions.simulation import WORKERS, TracingEstimator, run_simulation
from tests.versions.test_protocol_simulation import check_safety, get_max_gap_s

LAG_US = 135_000
"""Of the watermark: a flush interval and an acknowledgement."""


@pytest.fixture(autouse=True)
def capture_logs():
    with structlog.testing.capture_logs():
        yield


def set_watermark(world, get_watermark_us):
    world.get_gateway_age_us = lambda as_of_us: max(as_of_us - get_watermark_us(world.get_clock_us()), 0)


def list_ages_s(world, start_s, end_s):
    return [time_s + 1 - manifest.as_of_us / 1e6 for time_s, manifest in world.commits if start_s < time_s < end_s]


def simulate_steps(configure_world, step_count, pause_range_s):
    """Return the world, and the longest time from a step to the commit of its first version."""
    step_times_us = []

    async def run_scenario(world):
        world.is_storm = False
        configure_world(world)
        await asyncio.sleep(3)
        for _ in range(step_count):
            step_times_us.append(world.get_clock_us())
            await asyncio.sleep(0.035)
            world.step_times_us.append(step_times_us[-1])
            await asyncio.sleep(world.generator.uniform(*pause_range_s))

    world = run_simulation(run_scenario, 0)
    check_safety(world)
    return world, find_max_delay_s(world, step_times_us)


def find_max_delay_s(world, step_times_us):
    return max(
        next(time_s for time_s, manifest in world.commits if manifest.as_of_us >= step_us) + 1 - step_us / 1e6
        for step_us in step_times_us
    )


def test_a_step_shows_one_attempt_after_its_last_flush_whenever_it_happens():
    world, delay_s = simulate_steps(lambda world: set_watermark(world, lambda now_us: now_us - LAG_US), 100, (0.2, 0.9))
    assert delay_s < LAG_US / 1e6 + 0.03 + 0.03
    assert not {manifest.as_of_us for time_s, manifest in world.commits if time_s > 2} & world.incomplete_times_us
    assert len(world.commits) < 8 * world.end_time_s


def test_attempts_are_rare_without_steps():
    async def run_scenario(world):
        world.is_storm = False
        await asyncio.sleep(5)

    times_s = [time_s for time_s, _ in run_simulation(run_scenario, 0).commits if time_s > 2]
    assert {round(later - earlier, 1) for earlier, later in pairwise(times_s)} == {0.2}


@pytest.mark.parametrize("is_storm", [True, False])
def test_the_as_of_time_waits_out_a_stall_of_the_gateways_and_returns_at_once(is_storm):
    """As when a log node's machine is lost, here together with a worker."""

    async def run_scenario(world):
        world.is_storm = is_storm
        set_watermark(world, lambda clock_us: (4_000_000 if 4_000_000 < clock_us < 4_600_000 else clock_us) - LAG_US)
        await asyncio.sleep(3)
        world.inject_fault("isolate", WORKERS[1])
        await asyncio.sleep(3)

    for seed in range(10):
        world = run_simulation(run_scenario, seed)
        check_safety(world)
        assert get_max_gap_s(world, 2) <= 1.0
        assert all(not 3_950_000 < manifest.as_of_us < 4_400_000 for _, manifest in world.commits)
        assert max(list_ages_s(world, 3.8, 6)) < 0.25
        assert world.declined_count == 0


def test_versions_continue_while_the_watermark_stands_still():
    async def run_scenario(world):
        set_watermark(world, lambda clock_us: min(clock_us - LAG_US, 3_000_000))
        await asyncio.sleep(8)

    world = run_simulation(run_scenario, 0)
    check_safety(world)
    assert get_max_gap_s(world, 1.5) < 0.35
    assert max(list_ages_s(world, 5, 8)) == pytest.approx(0.1 + MAX_EXTRA_LAG_US / 1e6, abs=0.06)
    assert world.declined_count == 0


def test_a_lasting_delay_leaves_no_lag_behind():
    async def run_scenario(world):
        set_watermark(world, lambda clock_us: clock_us - (900_000 if clock_us < 6_000_000 else LAG_US))
        await asyncio.sleep(8)

    world = run_simulation(run_scenario, 0)
    check_safety(world)
    assert get_max_gap_s(world, 3) < 0.1
    assert min(list_ages_s(world, 3, 5)) > 0.9
    assert max(list_ages_s(world, 5.2, 8)) < 0.22
    assert not {manifest.as_of_us for time_s, manifest in world.commits if time_s > 3} & world.incomplete_times_us


def test_pacing_ends_with_the_backlog_of_searches():
    async def run_scenario(world):
        world.backlogged_workers.add(WORKERS[1])
        await asyncio.sleep(3)
        world.backlogged_workers.clear()
        await asyncio.sleep(2)

    world = run_simulation(run_scenario, 0)
    assert sum(2 < time_s < 3 for time_s, _ in world.commits) <= 5
    assert get_max_gap_s(world, 3.3) < 0.1


def test_the_pause_for_searches_ends_when_they_do():
    async def run_scenario(world):
        world.backlogged_workers.add(WORKERS[1])
        world.search_duration_s = 0.04
        await asyncio.sleep(5)

    times_s = [time_s for time_s, _ in run_simulation(run_scenario, 0).commits if time_s > 3]
    assert 0.07 < np.median(np.diff(times_s)) < 0.1


@pytest.mark.parametrize(("solve_duration_s", "expected_interval_s"), [(0.03, 0.22), (0.2, 0.45), (0.35, 0.6)])
def test_a_lasting_backlog_gives_searches_more_time_after_a_slower_attempt(solve_duration_s, expected_interval_s):
    async def run_scenario(world):
        world.solve_duration_s = dict.fromkeys(WORKERS, solve_duration_s)
        world.backlogged_workers.add(WORKERS[1])
        await asyncio.sleep(12)

    times_s = [time_s for time_s, _ in run_simulation(run_scenario, 0).commits if time_s > 7]
    assert np.median(np.diff(times_s)) == pytest.approx(expected_interval_s, abs=0.04)


def test_a_brief_backlog_of_searches_causes_a_short_pause():
    async def run_scenario(world):
        await asyncio.sleep(3)
        world.backlogged_workers.add(WORKERS[1])
        await asyncio.sleep(0.1)
        world.backlogged_workers.clear()
        await asyncio.sleep(1)

    assert get_max_gap_s(run_simulation(run_scenario, 0), 2) < 0.12


@pytest.mark.parametrize("has_backlog", [False, True])
def test_searches_interrupt_a_solve_only_if_the_time_between_attempts_is_too_short(monkeypatch, has_backlog):
    solving, interruption_times_s = set(), []

    async def estimate(estimator, *arguments, run_estimate=TracingEstimator.estimate):
        solving.add(estimator.name)
        try:
            return await run_estimate(estimator, *arguments)
        finally:
            solving.remove(estimator.name)

    def advance_search(estimator):
        if estimator.name in solving:
            interruption_times_s.append(estimator.world.loop.time())
        return False

    async def run_scenario(world):
        world.frame_delay_s, world.backlogged_workers = 0.05, {WORKERS[1]} if has_backlog else set()
        await asyncio.sleep(5)

    monkeypatch.setattr("gridtwin.pipeline.idle.MAX_IDLE_DURATION_S", 60.0)
    monkeypatch.setattr(TracingEstimator, "estimate", estimate)
    monkeypatch.setattr(TracingEstimator, "advance_deferred_search", advance_search)
    run_simulation(run_scenario, 0)
    assert any(time_s > 3 for time_s in interruption_times_s) == has_backlog


def test_a_new_leader_requests_no_time_that_replicas_have_passed():
    """The watermark falls back just as the leader fails, with an attempt that it has not committed."""

    async def run_scenario(world):
        set_watermark(world, lambda clock_us: clock_us - LAG_US)
        await asyncio.sleep(3 + world.generator.random())
        world.inject_fault("crash", world.leader)
        set_watermark(world, lambda clock_us: clock_us - 900_000)
        await asyncio.sleep(3)

    for seed in range(20):
        world = run_simulation(run_scenario, seed)
        check_safety(world)
        assert world.declined_count == 0, f"seed={seed}"


def test_a_step_fetches_its_frames_while_a_periodic_attempt_is_being_solved():
    """Without the overlap, a step that arrives during the solve would take up to two solves and two fetches."""

    def configure_world(world):
        world.frame_delay_s, world.solve_duration_s = 0.1, dict.fromkeys(WORKERS, 0.15)

    world, delay_s = simulate_steps(configure_world, 40, (1.0, 1.3))
    assert delay_s < 0.06 + 0.1 + 2 * 0.15 + 0.03
    assert {len(manifest.parts) for time_s, manifest in world.commits if time_s > 2} == {len(WORKERS)}


@pytest.mark.parametrize(
    ("distance_s", "detection_s", "max_wait_s"),
    [(0.005, 0.015, 0.005), (0.03, 0.005, 0.03), (0.03, 0.015, 0.05), (0.06, 0.015, 0.04), (0.12, 0.015, 0.0)],
)
def test_a_step_right_after_another_waits_for_only_part_of_a_solve(distance_s, detection_s, max_wait_s):
    """A step that is detected after the previous step's attempt has started waits for the rest of that solve."""
    frame_delay_s, solve_duration_s, step_times_us = 0.04, 0.08, []

    async def run_scenario(world):
        world.is_storm, world.frame_delay_s = False, frame_delay_s
        world.solve_duration_s = dict.fromkeys(WORKERS, solve_duration_s)
        set_watermark(world, lambda clock_us: clock_us - LAG_US)
        await asyncio.sleep(3)
        for _ in range(30):
            for pause_s in (distance_s, world.generator.uniform(0.7, 0.9)):
                step_times_us.append(world.get_clock_us())
                world.loop.call_later(detection_s, lambda item=step_times_us[-1]: world.step_times_us.append(item))
                await asyncio.sleep(pause_s)

    world = run_simulation(run_scenario, 0)
    check_safety(world)
    assert find_max_delay_s(world, step_times_us) < LAG_US / 1e6 + frame_delay_s + solve_duration_s + max_wait_s + 0.03


def test_a_step_cancels_a_periodic_attempt_that_would_delay_it():
    def configure_world(world):
        set_watermark(world, lambda clock_us: clock_us - LAG_US)
        world.frame_delay_s = 0.02
        world.get_delay_s = lambda as_of_us: world.generator.uniform(0.2, 0.25)

    with structlog.testing.capture_logs() as events:
        world, delay_s = simulate_steps(configure_world, 40, (1.0, 1.3))
    assert delay_s < LAG_US / 1e6 + 0.02 + 0.28 + 0.04
    assert get_max_gap_s(world, 2) < 0.62
    assert not [event for event in events if event["event"] in ("attempt_failed", "worker_quarantined")]


def test_a_worker_whose_only_shard_is_lost_joins_the_cancellation_of_an_attempt(monkeypatch):
    for module in ("simulation", "test_protocol_simulation"):
        monkeypatch.setattr(f"tests.versions.{module}.AREA_COUNT", len(WORKERS))

    def configure_world(world):
        set_watermark(world, lambda clock_us: clock_us - LAG_US)
        world.frame_delay_s = 0.02
        world.get_delay_s = lambda as_of_us: world.generator.uniform(0.2, 0.25)
        world.loop.call_later(1, world.lost_shards.add, 1)

    with structlog.testing.capture_logs() as events:
        world, _ = simulate_steps(configure_world, 15, (1.0, 1.3))
    assert not [event for event in events if event["event"] in ("attempt_failed", "worker_quarantined")]
    assert get_max_gap_s(world, 3) < 0.62


def test_attempts_do_not_overlap_while_steps_never_cease():
    async def run_scenario(world):
        world.frame_delay_s, world.solve_duration_s = 0.05, dict.fromkeys(WORKERS, 0.1)
        await asyncio.sleep(6)

    times_s = [time_s for time_s, _ in run_simulation(run_scenario, 0).commits if time_s > 3]
    assert 0.17 < np.median(np.diff(times_s)) < 0.19  # The simulated frames also take the lead of 25 ms.


def test_under_continuous_steps_the_as_of_time_leads_by_half_of_the_time_that_frames_take():
    def configure_world(world):
        world.frame_delay_s = 0.06
        set_watermark(world, lambda clock_us: clock_us - LAG_US)

    async def run_scenario(world):
        configure_world(world)
        handlers, world.leads_us = world.processes[WORKERS[0]].handlers, []
        await asyncio.sleep(3)

        def start_attempt(request, handle_request=handlers[RunAttempt]):
            world.leads_us.append(request.lead_us)
            return handle_request(request)

        handlers[RunAttempt] = start_attempt
        await asyncio.sleep(3)

    world = run_simulation(run_scenario, 0)
    check_safety(world)
    assert 28_000 < np.median(world.leads_us) < 36_000
    assert not {manifest.as_of_us for time_s, manifest in world.commits if time_s > 2} & world.incomplete_times_us


@pytest.mark.parametrize(("late_count", "is_awaited"), [(12, False), (13, True)])
def test_a_shard_is_awaited_only_if_its_late_gateways_are_over_3_percent_of_all(late_count, is_awaited):
    def configure_world(world):
        set_watermark(world, lambda clock_us: clock_us - LAG_US)
        world.late_gateways[1] = late_count, 700_000

    world, max_delay_s = simulate_steps(configure_world, 20, (1.0, 1.3))
    assert max_delay_s > 0.7 if is_awaited else max_delay_s < LAG_US / 1e6 + 0.03 + 0.03
    assert not {manifest.as_of_us for time_s, manifest in world.commits if time_s > 3} & world.incomplete_times_us


def test_the_loss_of_a_worker_adds_no_lag_while_the_gateways_are_punctual():
    async def run_scenario(world):
        set_watermark(world, lambda clock_us: clock_us - LAG_US)
        await asyncio.sleep(3)
        world.inject_fault("isolate", WORKERS[1])
        await asyncio.sleep(5)

    world = run_simulation(run_scenario, 0)
    check_safety(world)
    assert max(list_ages_s(world, 4, 8)) < 0.25
    assert world.declined_count == 0


def test_the_extra_lag_is_bounded_while_the_watermark_advances_4_s_late():
    async def run_scenario(world):
        set_watermark(world, lambda clock_us: clock_us - (4_000_000 if clock_us > 5_000_000 else LAG_US))
        await asyncio.sleep(10)

    world = run_simulation(run_scenario, 0)
    check_safety(world)
    assert max(list_ages_s(world, 2, 10)) == pytest.approx(0.1 + MAX_EXTRA_LAG_US / 1e6, abs=0.06)
    assert world.declined_count == 0


@pytest.mark.parametrize("is_storm", [True, False])
@pytest.mark.parametrize("role", ["worker", "sequencer"])
def test_a_lasting_delay_is_still_awaited_after_the_crash_of_a(role, is_storm):
    async def run_scenario(world):
        world.is_storm = is_storm
        set_watermark(world, lambda clock_us: clock_us - 900_000)
        await asyncio.sleep(4)
        world.inject_fault("crash", WORKERS[1] if role == "worker" else world.leader)
        await asyncio.sleep(4)

    for seed in range(3):
        world = run_simulation(run_scenario, seed)
        check_safety(world)
        assert list_ages_s(world, 7, 8)
        assert not {manifest.as_of_us for time_s, manifest in world.commits if time_s > 3} & world.incomplete_times_us
        assert world.declined_count == 0
