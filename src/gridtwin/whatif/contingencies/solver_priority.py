"""Runs the N-1 solver at background priority, unless the machine has too little idle time for it."""

import time

import psutil

from gridtwin.runtime.jobs import SAMPLE_INTERVAL_S
from gridtwin.runtime.launcher import get_module_command
from gridtwin.runtime.priority import Priority
from gridtwin.whatif.memory import PreemptibleProcess

STARVATION_SAMPLE_COUNT = 30
MIN_CPU_SHARE = 0.1
"""Of the time in which the child is runnable. On a busy core, BACKGROUND gets 0.003 and INTERACTIVE 0.2."""
RAISED_DURATION_S = 600.0


class SolverProcess(PreemptibleProcess):
    """An unprivileged process cannot leave the idle policy, so a starved child is replaced (journal/priorities.md)."""

    def __init__(self, timeout_s: float) -> None:
        super().__init__("contingency", [], timeout_s)
        self._select_priority(Priority.BACKGROUND)
        self._runnable_cpu_times_s: list[float] = []

    def _select_priority(self, priority: Priority) -> None:
        """For the next child."""
        self._priority = priority
        self._command = get_module_command("gridtwin.whatif.contingencies.solver_process", priority.name)
        self._raised_until_s = None if priority is Priority.BACKGROUND else time.monotonic() + RAISED_DURATION_S

    async def run_job(self, job: object) -> bytes:
        if self._raised_until_s is not None and time.monotonic() > self._raised_until_s:
            self._select_priority(Priority.BACKGROUND)
            self.stop()
        return await super().run_job(job)

    def stop(self) -> None:
        self._runnable_cpu_times_s.clear()
        super().stop()

    def _check_sample(self, cpu_time_s: float, states: set[str]) -> str | None:
        if self._raised_until_s is not None or psutil.STATUS_RUNNING not in states:
            return None
        samples = self._runnable_cpu_times_s = [*self._runnable_cpu_times_s[-STARVATION_SAMPLE_COUNT:], cpu_time_s]
        cpu_share = (cpu_time_s - samples[0]) / (STARVATION_SAMPLE_COUNT * SAMPLE_INTERVAL_S)
        if len(samples) <= STARVATION_SAMPLE_COUNT or cpu_share >= MIN_CPU_SHARE:
            return None
        self._select_priority(Priority.INTERACTIVE)
        return f"got cpu_share={cpu_share:.3f} at idle priority, and restarts at a higher one"
