"""Faults that cut some of a node's links, while its heartbeats still reach the sequencers."""

import asyncio
from itertools import pairwise

import pytest
import structlog

from gridtwin.errors import UnavailableError
from gridtwin.pipeline.relay import RelayShardRequest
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


def test_a_worker_whose_connections_to_a_healthy_shard_are_refused_has_every_frame():
    def inject_fault(world):
        process = world.processes[WORKERS[1]]

        async def require_shard_link(shard, timeout_s):
            if shard == 0:
                raise UnavailableError(f"{shard=} is unreachable from {process.name}")

        process.require_shard_link = require_shard_link

    assert get_max_complete_gap_s(simulate_fault(inject_fault)) <= 0.2


def get_max_complete_gap_s(world):
    """Return the longest time after FAULT_START_S without a version that has a frame for every area."""
    times_s = [
        time_s
        for time_s, manifest in world.commits
        if time_s > FAULT_START_S and all(time_ms is not None for time_ms, _ in read_areas(world, manifest).values())
    ]
    return max(second - first for first, second in pairwise([FAULT_START_S, *times_s, world.end_time_s]))


@pytest.mark.parametrize("solve_duration_s", [0.03, 0.2])
@pytest.mark.parametrize("area_count", [len(WORKERS), 2 * len(WORKERS)])
def test_a_worker_that_is_cut_off_from_a_shard_keeps_its_areas_and_frames(monkeypatch, area_count, solve_duration_s):
    """With one area each, no other worker uses the shard. With slow solves, frames time out before the attempt."""
    monkeypatch.setattr("tests.versions.simulation.AREA_COUNT", area_count)

    def inject_fault(world):
        world.solve_duration_s = dict.fromkeys(WORKERS, solve_duration_s)
        world.blocked_links.add((WORKERS[1], 1))
        world.loop.call_later(FAULT_DURATION_S - 3, world.blocked_links.clear)

    world = simulate_fault(inject_fault)
    assert get_max_complete_gap_s(world) <= 0.35 + solve_duration_s
    assert {len(manifest.parts) for time_s, manifest in world.commits if time_s > FAULT_START_S} == {len(WORKERS)}


def test_a_cut_off_worker_changes_its_relay_and_returns_to_its_own_link():
    def count_relayed_requests(world):
        world.relayed_times_s = []
        for name in WORKERS:
            handlers = world.processes[name].handlers

            def forward_request(request, handle_request=handlers[RelayShardRequest]):
                world.relayed_times_s.append(world.loop.time())
                return handle_request(request)

            handlers[RelayShardRequest] = forward_request

    def inject_fault(world):
        count_relayed_requests(world)
        world.blocked_links.add((WORKERS[1], 0))
        world.loop.call_later(2, world.blocked_links.add, (WORKERS[2], 0))
        world.loop.call_later(5, world.blocked_links.clear)

    world = simulate_fault(inject_fault)
    assert get_max_complete_gap_s(world) <= 0.6
    assert FAULT_START_S + 4.5 < max(world.relayed_times_s) < FAULT_START_S + 5.5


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
