"""The N-1 solver on a machine without idle time, which scripted samples of the child's activity stand for."""

import contextlib
import itertools
import math
import os
import sys
from unittest.mock import AsyncMock, MagicMock

import psutil
import pytest

from gridtwin.errors import UnavailableError
from gridtwin.runtime import jobs
from gridtwin.whatif.contingencies import service as service_module

CHILD = """
import os, sys, time
from gridtwin.runtime.jobs import serve_jobs

def run_job(path):
    while "INTERACTIVE" not in sys.argv and not os.path.exists(path):
        time.sleep(0.01)
    return b"raised" if "INTERACTIVE" in sys.argv else b"idle"

serve_jobs(str, run_job)
"""
SAMPLE_COUNT = 200


@pytest.fixture
def solver(monkeypatch, tmp_path):
    """Return a function that runs a job. At idle priority that ends only after SAMPLE_COUNT samples."""
    monkeypatch.setattr(jobs, "SAMPLE_INTERVAL_S", 0.001)
    monkeypatch.setattr(jobs, "set_priority", lambda *_: None)
    monkeypatch.setattr(jobs, "HANG_TIMEOUT_S", 1e9)
    monkeypatch.setattr(jobs, "bind_to_parent", lambda command: [sys.executable, "-c", CHILD, *command])
    process, path = service_module.ContingencyService(MagicMock(), AsyncMock())._process, tmp_path / "release"

    async def run_job(cpu_s_per_sample):
        counts = itertools.count()

        def read_activity(_):
            if (count := next(counts)) == SAMPLE_COUNT:
                path.touch()
            return count * cpu_s_per_sample, {psutil.STATUS_RUNNING}

        path.unlink(missing_ok=True)
        monkeypatch.setattr(jobs, "_read_activity", read_activity)
        with contextlib.suppress(UnavailableError):
            return await process.run_job(str(path))
        return await process.run_job(str(path))

    yield run_job
    process.stop()


async def test_a_solver_with_enough_idle_time_keeps_its_priority(solver):
    assert await solver(cpu_s_per_sample=0.25) == b"idle"


async def test_a_starved_solver_continues_at_a_higher_priority(solver):
    assert await solver(cpu_s_per_sample=0.0) == b"raised"
    assert await solver(cpu_s_per_sample=0.0) == b"raised"


async def test_the_higher_priority_expires(solver, monkeypatch):
    assert await solver(cpu_s_per_sample=0.0) == b"raised"
    monkeypatch.setattr("gridtwin.whatif.contingencies.solver_priority.time", MagicMock(monotonic=lambda: math.inf))
    assert await solver(cpu_s_per_sample=0.25) == b"idle"


def test_the_solver_imports_its_modules_at_idle_priority(monkeypatch):
    monkeypatch.setattr(jobs, "bind_to_parent", lambda _: ["sleep", "300"])
    process = service_module.ContingencyService(MagicMock(), AsyncMock())._process
    process._child = process._start_child()
    try:
        assert os.sched_getscheduler(process.pid) == os.SCHED_IDLE
    finally:
        process.stop()
