"""Compares published settings with the simulator's, on random instances with right and stuck position sensors.

PYTHONPATH=. python experiments/measure_settings.py [INSTANCE_COUNT [JOB_COUNT]]
"""

import asyncio
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from benchmarks.replay.instances import replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.model.sensors import SETTING_KINDS, SensorKind
from gridtwin.model.state import Label, ValueFlag
from gridtwin.simulator.instances import FAULTS, InstanceSpace, create_instance
from gridtwin.simulator.setting_sensors import compute_setting_values

SPACE = InstanceSpace(
    faults=tuple(name for name in FAULTS if name.endswith(("_reported", "_stuck"))), fault_counts=(1,)
)


def measure_instance(seed):
    """Return the instance's fault, and counts that describe the settings of its last version."""
    instance, versions = create_instance(seed, START_US, SPACE), []
    options = PipelineOptions(250, keeps_entries=True)
    result, _ = asyncio.run(replay_instance(instance, options, lambda _, version, __: versions.append(version)))
    simulation, settings = instance.simulation, versions[-1].state.settings
    sensors = simulation.system.sensors
    rows = np.isin(sensors.kind, SETTING_KINDS)
    keys = zip(
        (sensors.kind[rows] - SensorKind.TAP_POSITION).tolist(), sensors.element_index[rows].tolist(), strict=True
    )
    values = compute_setting_values(simulation.system, simulation.get_true_grid(versions[-1].as_of_us))
    truth = dict(zip(keys, np.rint(values).tolist(), strict=True))
    counts = Counter(instances=1, failed_instances=bool(result.list_failures()))
    for row in settings:
        if (true_value := truth.get(row[["kind", "element_index"]].item())) is not None:
            sensor = "right_sensor" if row["reported_value"] == true_value else "stuck_sensor"
            verdict = "unknown" if row["label"] == Label.UNKNOWN else "right" if row["value"] == true_value else "wrong"
            counts[f"{sensor}.{verdict}"] += 1
            counts[f"{sensor}.conflict"] += bool(row["flags"] & ValueFlag.CONFLICT.value)
            counts[f"{sensor}.critical"] += bool(row["flags"] & ValueFlag.CRITICAL.value)
            if verdict == "wrong" and not row["flags"]:
                print(f"seed {seed}: {instance.faults[0]} ({result.description}) published {row} for {true_value}")
    return instance.faults[0], counts


if __name__ == "__main__":
    instance_count = int(sys.argv[1]) if len(sys.argv) > 1 else 120
    job_count = int(sys.argv[2]) if len(sys.argv) > 2 else 3
    totals = defaultdict(Counter)
    with ProcessPoolExecutor(job_count) as pool:
        for fault, counts in pool.map(measure_instance, range(instance_count)):
            totals[fault].update(counts)
    for fault, counts in sorted(totals.items()):
        print(fault, dict(sorted((+counts).items())))
