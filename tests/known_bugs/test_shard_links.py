"""Known bugs of workers that are cut off from one shard."""

import asyncio

import pytest
import structlog

from tests.versions.simulation import WORKERS, run_simulation
from tests.versions.test_partial_partitions import FAULT_START_S, get_max_complete_gap_s


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="Q15: the probe starts only after the frame timeout")
def test_a_slow_worker_that_is_cut_off_from_a_shard_loses_its_areas_within_a_second():
    async def run_scenario(world):
        world.solve_duration_s = dict.fromkeys(WORKERS, 0.2)
        await asyncio.sleep(FAULT_START_S)
        world.blocked_links.add((WORKERS[1], 0))
        await asyncio.sleep(4)

    with structlog.testing.capture_logs():
        assert get_max_complete_gap_s(run_simulation(run_scenario, seed=1)) <= 1.0
