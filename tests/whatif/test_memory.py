"""The bounds on what a what-if node runs at once."""

import asyncio
import sys
from types import SimpleNamespace

import psutil
import pytest

from gridtwin.whatif import memory
from gridtwin.whatif.memory import Concurrency, PreemptibleProcess, plan_concurrency
from tests.polling import TIMEOUT_S

CHILD = """
import os, pathlib
from gridtwin.runtime.jobs import serve_jobs

def run_job(path):
    while not pathlib.Path(path).exists():
        pass
    return str(os.getpid()).encode()

serve_jobs(str, run_job)
"""


@pytest.mark.parametrize(
    ("bus_count", "branch_count", "expected"),
    [
        (38_000, 60_000, Concurrency(2, 4, True)),
        (100_000, 120_000, Concurrency(2, 1, True)),
        (140_000, 160_000, Concurrency(1, 2, True)),
        (368_321, 427_545, Concurrency(1, 1, False)),
        (5_000_000, 6_000_000, Concurrency(1, 1, False)),
    ],
)
def test_a_larger_model_runs_less_at_once(bus_count, branch_count, expected):
    grid = SimpleNamespace(buses=range(bus_count), branches=range(branch_count))
    assert plan_concurrency(grid, grid) == expected


def test_merged_nodes_leave_room_for_the_solver_and_a_second_job():
    model = SimpleNamespace(buses=range(368_321), branches=range(427_545))
    assert plan_concurrency(model, SimpleNamespace(buses=range(47_607), branches=range(61_760))) == (2, 2, True)


@pytest.mark.parametrize("is_busy", [False, True])
async def test_preempted_child_ends_and_its_job_runs_afterwards(tmp_path, monkeypatch, is_busy):
    monkeypatch.setattr(memory, "RESTART_DELAY_S", 0)
    process, path = PreemptibleProcess("test", [sys.executable, "-c", CHILD], TIMEOUT_S), tmp_path / "release"
    try:
        first_pid = int(await process.run_job(str(tmp_path)))
        task = asyncio.create_task(process.run_job(str(path)))
        if is_busy:
            await asyncio.wait([task], timeout=0.05)
        with process.preempt_child():
            with process.preempt_child():
                path.touch()
            async with asyncio.timeout(TIMEOUT_S):
                while psutil.pid_exists(first_pid):
                    await asyncio.sleep(0.01)
            await asyncio.wait([task], timeout=0.05)
            assert (process.pid, task.done()) == (None, False)
        assert int(await asyncio.wait_for(task, TIMEOUT_S)) == process.pid != first_pid
    finally:
        process.stop()


async def test_child_that_fits_the_plan_ends_once_the_measured_memory_exceeds_the_budget(tmp_path, monkeypatch):
    for name, value in (("RESTART_DELAY_S", 0), ("BUDGET_BYTES", 1 << 50)):
        monkeypatch.setattr(memory, name, value)
    process = PreemptibleProcess("test", [sys.executable, "-c", CHILD], TIMEOUT_S)
    try:
        first_pid = int(await process.run_job(str(tmp_path)))
        with process.preempt_child(is_required=False):
            assert int(await process.run_job(str(tmp_path))) == first_pid
            monkeypatch.setattr(memory, "BUDGET_BYTES", 0)
            async with asyncio.timeout(TIMEOUT_S):
                while process.pid is not None:
                    await asyncio.sleep(0.01)
            task = asyncio.create_task(process.run_job(str(tmp_path)))
            await asyncio.wait([task], timeout=0.05)
            assert (process.pid, task.done()) == (None, False)
        assert int(await asyncio.wait_for(task, TIMEOUT_S)) != first_pid
    finally:
        process.stop()
