"""Faults that cut some of a node's links, while its heartbeats still reach the sequencers."""

import asyncio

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


def test_versions_continue_while_a_third_of_the_workers_cannot_store_their_parts(monkeypatch):
    names = [f"worker-{index}" for index in range(6)]
    monkeypatch.setattr("tests.versions.simulation.WORKERS", names)

    def inject_fault(world):
        for name in names[1::3]:
            world.blocked_links |= {(name, STORES), (STORES, name)}

    assert get_max_gap_s(simulate_fault(inject_fault), FAULT_START_S) <= 3.0
