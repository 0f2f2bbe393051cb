"""Estimator workers that exchange their messages in memory."""

import asyncio
import contextlib

from gridtwin.estimation.boundary.exchange import create_memory_exchanges
from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.model.state import concatenate_states
from gridtwin.topology.estimator import create_estimator

IDLE_STEPS_PER_MS = 0.6
"""A worker is idle for 60% of the time, and a step of a search takes 1 ms."""


class WorkerGroup:
    """Runs attempts on estimators that share an event loop."""

    def __init__(self, system, worker_count, random):
        self._system, self._random = system, random
        self.estimators = [create_estimator(system) for _ in range(worker_count)]
        self._active = list(self.estimators)
        self.area_worker = assign_areas(system.partition, worker_count)
        self._states, self.checkpoints = {}, {}

    def get_area(self, area):
        return self._active[self.area_worker[area]].get_area(int(area))

    @property
    def round_count(self):
        return self._active[0].round_count

    @property
    def unfounded_count(self):
        return sum(self.get_area(area).final_checks.unfounded_count for area in range(len(self.area_worker)))

    async def run_attempt(self, as_of_us, frames):
        exchanges = create_memory_exchanges(len(self._active))
        calls = [
            estimator.estimate(as_of_us, frames, self.area_worker, index, exchanges[index])
            for index, estimator in enumerate(self._active)
        ]
        self._states = {area: state for part in await asyncio.gather(*calls) for area, state in part.items()}
        self.checkpoints = {
            area: self._active[self.area_worker[area]].create_checkpoints([area])[area] for area in sorted(self._states)
        }
        return concatenate_states([self._states[area] for area in sorted(self._states)])

    def run_deferred_searches(self, interval_ms):
        """Do what workers do in their idle time between the starts of two attempts."""
        for _ in range(round(IDLE_STEPS_PER_MS * interval_ms)):
            if not sum(estimator.advance_deferred_search() for estimator in self._active):
                break

    async def cancel_attempt(self, as_of_us, frames):
        """Cancel an attempt at a random point, then start a generation with a random subset of the workers."""
        states, checkpoints = self._states, self.checkpoints
        task = asyncio.create_task(self.run_attempt(as_of_us, frames))
        for _ in range(self._random.integers(1, 25)):
            await asyncio.sleep(0)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        owners = [self._active[worker] for worker in self.area_worker]
        excluded = self._random.integers(2 * len(self.estimators)) if len(self.estimators) > 1 else 1
        self._active = [estimator for index, estimator in enumerate(self.estimators) if index != excluded]
        self.area_worker, self._states = assign_areas(self._system.partition, len(self._active)), states
        self.checkpoints = checkpoints
        for area, state in states.items():
            if (estimator := self._active[self.area_worker[area]]) is not owners[area]:
                estimator.adopt(area, state, checkpoints[area])
