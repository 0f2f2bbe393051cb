"""Runs one schedule of overlapping faults on a small cluster, and checks P1, P2, P6, P8 and P13.

Usage: python -m experiments.overlapping_faults SCHEDULE [SEED]
The directory, under TMPDIR, is kept if a promise was violated.
"""

import asyncio
import os
import shutil
import sys
import tempfile
from pathlib import Path

from experiments.overlapping_faults import clients, schedules, storage
from experiments.overlapping_faults.trial import Trial
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.assembly import build_system
from gridtwin.model.storage import load_system
from gridtwin.runtime.config import EstimationConfig, LogConfig
from gridtwin.runtime.config_file import load_config
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid


async def run_trial(trial, schedule):
    await trial.start()
    try:
        await trial.check_everything(await schedule(trial) or ())
    finally:
        await trial.stop()


def create_cluster(name, directory):
    grid = create_synthetic_grid(120, seed=1)
    counts = {"shard_count": 1, "worker_count": 2, "api_count": 1, "history_count": 1, "whatif_count": 1}
    if settings := getattr(get_schedule(name), "log", {}):
        settings["archive"] = str(directory / "archive")
        if "archive_mirror" in settings:
            settings["archive_mirror"] = str(directory / settings["archive_mirror"])
    initialize_cluster(
        directory / "cluster",
        build_system(grid, create_sensors(grid, 1500, 12, seed=1), 4),
        Layout(**counts | getattr(get_schedule(name), "layout", {})),
        estimation=EstimationConfig(version_interval_ms=200.0),
        log=LogConfig(replace_after_s=8.0, compaction=True, compact_after_s=20.0, **settings),
    )


def get_schedule(name):
    return getattr(schedules, name, None) or getattr(storage, name, None) or getattr(clients, name)


def main(name, seed="1"):
    directory = Path(tempfile.mkdtemp(prefix=f"{name}-{seed}-"))
    create_cluster(name, directory)
    config_path, prefixes = directory / "cluster", {}
    if name.startswith("upgrade"):
        (directory / "source").write_text(os.environ["OLD_SOURCE"])
        prefix = ["sh", "-c", f'PYTHONPATH=$(cat {directory / "source"}) exec "$@"', "--"]
        prefixes = {node.name: prefix for node in load_config(config_path).nodes}
    with Supervisor(config_path, command_prefixes=prefixes) as supervisor:
        supervisor.wait_until_ready()
        trial = Trial(supervisor, load_system(config_path / "model"), directory, int(seed))
        asyncio.run(run_trial(trial, get_schedule(name)))
    print(f"RESULT {name} {seed}: {len(trial.violations)} violations")
    if not trial.violations:
        shutil.rmtree(directory)
    return bool(trial.violations)


sys.exit(main(*sys.argv[1:]))
