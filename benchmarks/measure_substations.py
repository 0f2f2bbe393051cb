"""Compares a worker's CPU time for each version, by stage, on a grid with and without node-breaker substations.

    python -m benchmarks.measure_substations --bus-count 4750

The default grid is one worker's share of the storm. The readings are one set with new noise for each attempt, so no
search runs. The grids alternate.
"""

from gridtwin.runtime.process import configure_environment, retain_freed_memory

configure_environment()
retain_freed_memory()

import argparse  # noqa: E402
import asyncio  # noqa: E402
import time  # noqa: E402
from collections import defaultdict  # noqa: E402

import numpy as np  # noqa: E402

from gridtwin.estimation.boundary.exchange import create_memory_exchanges  # noqa: E402
from gridtwin.estimation.estimator import Estimator  # noqa: E402
from gridtwin.model.assembly import build_system  # noqa: E402
from gridtwin.model.grid import has_switches  # noqa: E402
from gridtwin.simulator.placement import create_sensors  # noqa: E402
from gridtwin.simulator.substations import add_substations  # noqa: E402
from gridtwin.simulator.synthetic import create_synthetic_grid  # noqa: E402
from gridtwin.topology.estimator import create_estimator  # noqa: E402
from gridtwin.topology.groups import SwitchGroups  # noqa: E402
from gridtwin.topology.reduction import Reduction  # noqa: E402
from gridtwin.versions.codec import encode_delta, encode_keyframe  # noqa: E402
from tests.estimation.support import create_case  # noqa: E402

WARM_UP_COUNT = 8


def time_method(owner, name, durations_s):
    method = getattr(owner, name)

    def call_method(*arguments):
        start_s = time.thread_time()
        result = method(*arguments)
        durations_s[name] += time.thread_time() - start_s
        return result

    setattr(owner, name, call_method)


class Subject:
    def __init__(self, system, estimator):
        self.system, self.estimator, self.rows, self._keyframes = system, estimator, [], None
        self._case, self._random = create_case(system, noise=0), np.random.default_rng(1)
        self._exact = self._case.value.copy()

    def run_attempt(self, stages_s):
        case, system = self._case, self.system
        case.as_of_us += 200_000
        case.time_us[:] = case.as_of_us
        case.value = self._exact + np.nan_to_num(system.sensors.sigma) * self._random.standard_normal(len(self._exact))
        frames = case.get_frames()
        while self.estimator.advance_deferred_search():
            pass
        stages_s.clear()
        start_s = time.thread_time()
        states = []  # asyncio.run formats its task's result, which takes longer than the attempt.
        asyncio.run(self._estimate(frames, states))
        self._keyframes = self._keyframes or [
            encode_keyframe(state, 100.0, has_switches(system.grid))[0] for state in states
        ]
        solved_s = time.thread_time()
        size = sum(map(len, map(encode_delta, self._keyframes, states)))
        row = {"total": time.thread_time() - start_s, "estimator": solved_s - start_s - sum(stages_s.values())}
        self.rows.append(row | dict(stages_s) | {"encode": time.thread_time() - solved_s, "megabytes": size / 1e9})

    async def _estimate(self, frames, output_states):
        area_worker, exchange = np.zeros(len(frames), np.int32), create_memory_exchanges(1)[0]
        states = await self.estimator.estimate(self._case.as_of_us, dict(enumerate(frames)), area_worker, 0, exchange)
        self.estimator.create_checkpoints(states)
        output_states.extend(states.values())


def measure_rebuild(system):
    times_s = [time.thread_time()]
    groups = SwitchGroups(system)
    times_s.append(time.thread_time())
    reduction = Reduction(groups, np.arange(len(groups.groups)) == 0)
    times_s.append(time.thread_time())
    estimator = Estimator(reduction.system)
    times_s.append(time.thread_time())
    estimator.prepare(range(min(38, system.partition.area_count)))
    times_s.append(time.thread_time())
    print(f"reduced to {len(reduction.system.grid.buses)} buses and {len(reduction.system.grid.branches)} branches")
    print("ms for the groups, a reduction, its Estimator and 38 areas:", (1e3 * np.diff(times_s)).round())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bus-count", type=int, default=4750)
    parser.add_argument("--attempt-count", type=int, default=40)
    parser.add_argument("--layout", help="one of gridtwin.simulator.substations.LAYOUTS; by default they are mixed")
    parser.add_argument("--with-couplers", action="store_true", help="also time the switches as couplers")
    options = parser.parse_args()
    grid, area_count = create_synthetic_grid(options.bus_count, 1), max(options.bus_count // 127, 1)
    sensors = create_sensors(grid, 37 * options.bus_count, options.bus_count * 6 // 38, 1)
    plain, system = (
        build_system(grid, sensors, area_count),
        build_system(*add_substations(grid, sensors, 1, options.layout), area_count),
    )
    print(f"{len(system.grid.buses)} nodes, {np.count_nonzero(system.grid.branches.switch_kind)} switches")
    subjects = {
        "bus-branch": Subject(plain, Estimator(plain)),
        "node-breaker": Subject(system, create_estimator(system)),
    }
    if options.with_couplers:
        subjects["as couplers"] = Subject(system, Estimator(system))
    subjects["bus-branch"].estimator.prepare([0])
    measure_rebuild(system)
    stages_s = defaultdict(float)
    for name in ("reduce_frame", "expand_state"):
        time_method(Reduction, name, stages_s)
    for _ in range(WARM_UP_COUNT + options.attempt_count if options.attempt_count else 0):
        for subject in subjects.values():
            subject.run_attempt(stages_s)
    for name, subject in subjects.items() if options.attempt_count else ():
        rows = subject.rows[WARM_UP_COUNT:]
        print(
            name, "median ms:", ", ".join(f"{key} {1e3 * np.median([row[key] for row in rows]):.2f}" for key in rows[0])
        )


if __name__ == "__main__":
    main()
