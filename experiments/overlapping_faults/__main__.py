"""Runs one schedule of overlapping faults on a small cluster, and checks P1, P2, P6, P8 and P13.

Usage: python -m experiments.overlapping_faults SCHEDULE [SEED]
The directory, under TMPDIR, is kept if a promise was violated.
"""

import asyncio
import shutil
import sys
import tempfile
from pathlib import Path

from experiments.overlapping_faults import schedules
from experiments.overlapping_faults.trial import Trial
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.assembly import build_system
from gridtwin.runtime.config import EstimationConfig, LogConfig
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid


async def run_trial(trial, schedule):
    await trial.start()
    try:
        await trial.check_everything(await schedule(trial) or ())
    finally:
        await trial.stop()


def main(name, seed="1"):
    schedule = getattr(schedules, name)
    grid = create_synthetic_grid(120, seed=1)
    system = build_system(grid, create_sensors(grid, 1500, 12, seed=1), 4)
    counts = {"shard_count": 1, "worker_count": 2, "api_count": 1, "history_count": 1, "whatif_count": 1}
    directory = Path(tempfile.mkdtemp(prefix=f"{name}-{seed}-"))
    config_path = initialize_cluster(
        directory / "cluster",
        system,
        Layout(**counts | getattr(schedule, "layout", {})),
        estimation=EstimationConfig(version_interval_ms=200.0),
        log=LogConfig(replace_after_s=8.0, compact_after_s=20.0),
    )
    with Supervisor(config_path) as supervisor:
        supervisor.wait_until_ready()
        trial = Trial(supervisor, system, directory, int(seed))
        asyncio.run(run_trial(trial, schedule))
    print(f"RESULT {name} {seed}: {len(trial.violations)} violations")
    if not trial.violations:
        shutil.rmtree(directory)
    return bool(trial.violations)


sys.exit(main(*sys.argv[1:]))
