"""What a what-if node may run at once within its memory. journal/substation-cost.md has the measured sizes."""

import asyncio
import contextlib
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import psutil

from gridtwin.contingency.study import MAX_VARIANT_COUNT
from gridtwin.model.grid import Grid
from gridtwin.runtime.jobs import JobProcess
from gridtwin.runtime.process import release_freed_memory
from gridtwin.runtime.tasks import start_task

MAX_RUNNING_JOB_COUNT = 2
BUDGET_BYTES = 1800 << 20
"""For the node and its child. Promise P3 allows 2 GiB."""
PROCESS_BYTES = 400 << 20
"""Modules and kernels. The following sizes are for each bus and each branch."""
NODE_ELEMENT_BYTES = 400
SOLVER_MODEL_ELEMENT_BYTES = 250
"""These two are for the model's elements, and the following for those that remain once its nodes are merged."""
SOLVER_ELEMENT_BYTES = 650
JOB_ELEMENT_BYTES = 1300
"""With one variant at a time."""
VARIANT_ELEMENT_BYTES = 600
RESTART_DELAY_S = 2.0
"""The solver's start takes seconds, so it is not tried in each gap between the jobs of a burst."""
SAMPLE_INTERVAL_S = 0.05
"""In this time, the node and its child grow by less than the 248 MiB between the budget and the promise."""


class Concurrency(NamedTuple):
    job_count: int = MAX_RUNNING_JOB_COUNT
    variant_count: int = MAX_VARIANT_COUNT
    """Of each job."""
    includes_solver: bool = True
    """Whether the N-1 solver's process may exist while a job runs."""


def plan_concurrency(model: Grid, merged: Grid) -> Concurrency:
    """One job always runs. The remaining memory goes to the N-1 solver, then to a second job, then to variants."""
    model_count, element_count = (len(grid.buses) + len(grid.branches) for grid in (model, merged))
    job_bytes = JOB_ELEMENT_BYTES * element_count
    free_bytes = BUDGET_BYTES - 2 * PROCESS_BYTES - (NODE_ELEMENT_BYTES + SOLVER_MODEL_ELEMENT_BYTES) * model_count
    free_bytes -= SOLVER_ELEMENT_BYTES * element_count
    if free_bytes < job_bytes:
        return Concurrency(1, 1, includes_solver=False)
    job_count = min(free_bytes // job_bytes, MAX_RUNNING_JOB_COUNT)
    variant_count = 1 + (free_bytes // job_count - job_bytes) // (VARIANT_ELEMENT_BYTES * element_count)
    return Concurrency(job_count, min(variant_count, MAX_VARIANT_COUNT))


def _measure_resident_bytes(pid: int | None) -> int:
    """Of the process `pid`, or of this one for None."""
    try:
        return int(psutil.Process(pid).memory_info().rss)
    except psutil.NoSuchProcess:
        return 0


class PreemptibleProcess(JobProcess):
    """A child that is ended while the node needs its memory. Its job then runs again, and does not fail."""

    def __init__(self, name: str, command: Sequence[str], timeout_s: float) -> None:
        super().__init__(name, command, timeout_s)
        self._preemption_count = 0
        self._may_run = asyncio.Event()
        self._may_run.set()
        self._restart: asyncio.TimerHandle | None = None
        self._attempt: asyncio.Task[bytes] | None = None

    async def run_job(self, job: object) -> bytes:
        while True:
            while not self._may_run.is_set():
                await self._may_run.wait()
            attempt = self._attempt = asyncio.create_task(super().run_job(job))
            try:
                await asyncio.wait([attempt])
            finally:
                attempt.cancel()
            if not attempt.cancelled():
                return attempt.result()

    @contextlib.contextmanager
    def preempt_child(self, is_required: bool = True) -> Iterator[None]:
        """Unless that `is_required`, the child is ended only once it and the node exceed BUDGET_BYTES."""
        with contextlib.ExitStack() as stack:
            stack.callback(self._schedule_restart)
            if is_required:
                stack.enter_context(self._stop_child())
            else:
                stack.callback(start_task(self._stop_child_over_budget(stack)).cancel)
            yield

    def _exceeds_budget(self) -> bool:
        return self.pid is not None and sum(map(_measure_resident_bytes, (None, self.pid))) > BUDGET_BYTES

    async def _stop_child_over_budget(self, stack: contextlib.ExitStack) -> None:
        while True:
            if self._exceeds_budget():
                release_freed_memory()
                if self._exceeds_budget():
                    return stack.enter_context(self._stop_child())
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    @contextlib.contextmanager
    def _stop_child(self) -> Iterator[None]:
        self._preemption_count += 1
        self._may_run.clear()
        for pending in (self._restart, self._attempt):
            if pending is not None:
                pending.cancel()
        self.stop()
        try:
            yield
        finally:
            self._preemption_count -= 1

    def _schedule_restart(self) -> None:
        """Also without a preemption, the node returns the memory of its jobs once it has been idle for a while."""
        if self._restart is not None:
            self._restart.cancel()
        if self._preemption_count == 0:
            self._restart = asyncio.get_running_loop().call_later(RESTART_DELAY_S, self._allow_restart)

    def _allow_restart(self) -> None:
        release_freed_memory()
        self._may_run.set()
