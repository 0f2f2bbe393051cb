"""Faults that cut some of a node's links, while its heartbeats still reach the sequencers."""

import asyncio
from itertools import pairwise

import structlog

from gridtwin.errors import UnavailableError
from gridtwin.versions.messages import RunAttempt
from tests.versions.simulation import STORES, WORKERS, run_simulation
from tests.versions.test_protocol_simulation import get_max_gap_s, read_areas

FAULT_START_S = 3.0
FAULT_DURATION_S = 10.0


def simulate_fault(inject_fault):
    async def run_scenario(world):
        await asyncio.sleep(FAULT_START_S)
        if not world.commits:
            raise RuntimeError(f"no version was committed within {FAULT_START_S} s, before the fault")
        inject_fault(world)
        await asyncio.sleep(FAULT_DURATION_S)

    with structlog.testing.capture_logs():
        return run_simulation(run_scenario, seed=1)


def test_versions_continue_while_the_first_worker_reaches_no_other_worker():
    def inject_fault(world):
        for name in WORKERS[1:]:
            world.blocked_links |= {(WORKERS[0], name), (name, WORKERS[0])}

    assert get_max_gap_s(simulate_fault(inject_fault), FAULT_START_S) <= 2.0


def test_the_standby_replaces_a_leader_whose_requests_reach_no_worker():
    def inject_fault(world):
        leader = world.leader
        for name in WORKERS:
            handlers = world.processes[name].handlers

            def start_attempt(request, handle_request=handlers[RunAttempt]):
                if request.sequencer == leader:
                    raise UnavailableError(f"the connection from {leader} is refused")
                return handle_request(request)

            handlers[RunAttempt] = start_attempt

    assert get_max_gap_s(simulate_fault(inject_fault), FAULT_START_S) <= 3.0


def test_areas_leave_a_worker_that_cannot_reach_their_healthy_shard():
    def inject_fault(world):
        process = world.processes[WORKERS[1]]
        fetch_frames = process.fetch_frames

        async def fetch_reachable_frames(shard, *arguments):
            if shard == 0:
                raise UnavailableError(f"{shard=} is unreachable from {process.name}")
            return await fetch_frames(shard, *arguments)

        process.fetch_frames = fetch_reachable_frames

    world = simulate_fault(inject_fault)
    areas = read_areas(world, world.commits[-1][1])
    assert [area for area, (frame_time_ms, _) in areas.items() if frame_time_ms is None] == []


def get_max_complete_gap_s(world):
    """Return the longest time after FAULT_START_S without a version that has a frame for every area."""
    times_s = [
        time_s
        for time_s, manifest in world.commits
        if time_s > FAULT_START_S and all(time_ms is not None for time_ms, _ in read_areas(world, manifest).values())
    ]
    return max(second - first for first, second in pairwise([FAULT_START_S, *times_s, world.end_time_s]))


def test_a_worker_gets_no_areas_until_it_reaches_the_shard_again():
    def inject_fault(world):
        world.blocked_links.add((WORKERS[1], 0))
        world.loop.call_later(FAULT_DURATION_S - 3, world.blocked_links.clear)

    world = simulate_fault(inject_fault)
    assert get_max_complete_gap_s(world) <= 1.0
    assert len(world.commits[-1][1].parts) == len(WORKERS)


def test_areas_leave_a_cut_off_worker_that_alone_uses_their_shard(monkeypatch):
    monkeypatch.setattr("tests.versions.simulation.AREA_COUNT", len(WORKERS))

    async def run_scenario(world):
        # With this duration, the attempt timeout exceeds FRAME_TIMEOUT_S.
        world.solve_duration_s = dict.fromkeys(WORKERS, 0.2)
        await asyncio.sleep(FAULT_START_S)
        world.blocked_links.add((WORKERS[1], 1))
        await asyncio.sleep(FAULT_DURATION_S)

    with structlog.testing.capture_logs():
        assert get_max_complete_gap_s(run_simulation(run_scenario, seed=1)) <= 2.5


def test_a_lost_shard_does_not_keep_a_returning_worker_from_its_areas():
    def inject_fault(world):
        world.blocked_links |= {(name, 0) for name in WORKERS}
        world.loop.call_later(1, world.inject_fault("pause", WORKERS[1]))

    world = simulate_fault(inject_fault)
    assert len(world.commits[-1][1].parts) == len(WORKERS)


def test_versions_continue_while_a_third_of_the_workers_cannot_store_their_parts(monkeypatch):
    names = [f"worker-{index}" for index in range(6)]
    monkeypatch.setattr("tests.versions.simulation.WORKERS", names)

    def inject_fault(world):
        for name in names[1::3]:
            world.blocked_links |= {(name, STORES), (STORES, name)}

    assert get_max_gap_s(simulate_fault(inject_fault), FAULT_START_S) <= 3.0
