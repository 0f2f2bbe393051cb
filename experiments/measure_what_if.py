"""Times what-if jobs in one process, with the benchmark's mix: 40 random outages, and the 40 areas' largest flows.

Usage: PYTHONPATH=. python experiments/measure_what_if.py SYSTEM_DIRECTORY JOB_COUNT HIDDEN_FRACTION
The 38,000-bus system is created in SYSTEM_DIRECTORY if that does not exist.
"""

import sys
import time
from pathlib import Path

import numpy as np

from gridtwin.model.assembly import build_system
from gridtwin.model.grid import BranchKind
from gridtwin.model.storage import load_system, save_system
from gridtwin.runtime.process import retain_freed_memory
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.whatif.cases import create_exact_state, hide_buses, run_actions


def load_cached_system(directory):
    if not directory.exists():
        grid = create_synthetic_grid(38_000, 1)
        save_system(build_system(grid, create_sensors(grid, 1_400_000, 6_000, 1), 300), directory)
    return load_system(directory)


def choose_actions(system, flow_mw, seed):
    generator, start = np.random.default_rng(seed), system.partition.branch_start
    score = flow_mw if seed % 2 else (flow_mw > 0) * generator.random(len(flow_mw))
    rows = [start[a] + np.argmax(score[start[a] : start[a + 1]]) for a in generator.permutation(len(start) - 1)[:40]]
    return [("lose_branch", int(system.grid.branches.id[row])) for row in rows]


def main():
    retain_freed_memory()
    system = load_cached_system(Path(sys.argv[1]))
    grid, state = system.grid, create_exact_state(system)
    flow_mw = np.abs(state.branches["value"][:, 0]) * (grid.branches.kind != BranchKind.COUPLER)
    position_km = (grid.substations.x_km + 1j * grid.substations.y_km)[grid.buses.substation_index]
    distance_km = np.abs(position_km - position_km[500])
    hide_buses(system, state, distance_km < np.quantile(distance_km, float(sys.argv[3])))
    run_actions(system, state, [])
    durations_s = []
    for seed in range(int(sys.argv[2])):
        started_at_s, cpu_started_at_s = time.monotonic(), time.process_time()
        result = run_actions(system, state, choose_actions(system, flow_mw, seed))
        durations_s.append((time.monotonic() - started_at_s, time.process_time() - cpu_started_at_s))
        causes = sorted({cause for step in result.steps for cause in step.shed_mw})
        variants = (
            [(item.lost_mw, item.trip_count) for item in result.outcome_range.variants] if result.outcome_range else []
        )
        outcome = f"steps={len(result.steps)} lost_mw={result.lost_mw} lost_buses={result.lost_bus_count}"
        print(f"seed={seed} wall_and_cpu_s={np.round(durations_s[-1], 2)} {outcome} {causes} {variants}", flush=True)
    for name, values in zip(("wall_s", "cpu_s"), np.transpose(durations_s), strict=True):
        print(f"{name}: mean {values.mean():.2f}, p50 p95 max {np.percentile(values, [50, 95, 100]).round(2)}")


if __name__ == "__main__":
    main()
