"""What a long run needs: random faults, checks that respect retention, and figures for each sixth of the run."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gridtwin.arrays import BoolArray, FloatArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.runtime.config import REPLICA_COUNT
from gridtwin.simulator.scenario import NodeFaultSpec, Scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.histogram import get_percentile_ms
from gridtwin.verification.summary import Findings

PART_COUNT = 6
SERIES_NAMES = ("server_memory", "local_disk", "archive")
DISK_INTERVAL_US = 5_000_000
MAX_GROWTH_RATIO = 1.1
TARGETS = {f"{name}_last_part_ratio": MAX_GROWTH_RATIO for name in ("freshness_p99", "server_memory", "local_disk")}


def add_random_faults(scenario: Scenario, seed: int) -> Scenario:
    """Replace `random_faults` with node faults, of which one falls into the first half of each interval."""
    if (spec := scenario.random_faults) is None:
        return scenario
    cluster, generator = scenario.cluster, np.random.default_rng([seed, 5])
    node_counts = {
        "log": REPLICA_COUNT * (cluster.shard_count + cluster.result_shard_count),
        "worker": cluster.worker_count,
        "sequencer": cluster.sequencer_count,
        "api": cluster.api_count,
        "history": cluster.history_count,
        "whatif": cluster.whatif_count,
        "etcd": 3 * (cluster.metadata == "etcd"),
    }
    nodes = [(role, index) for role, count in node_counts.items() if count > 1 for index in range(count)]
    if spec.duration_s > spec.interval_s / 4:
        raise InvalidInputError(f"random_faults.duration_s={spec.duration_s}; expected at most {spec.interval_s / 4}")
    faults = []
    for number in range(int(scenario.duration_s // spec.interval_s)):
        role, index = nodes[generator.integers(len(nodes))]
        actions = [action for action in spec.actions if action != "wipe" or role == "log"] or ["kill"]
        start_s = round((number + generator.uniform(0.0, 0.5)) * spec.interval_s, 1)
        faults.append(NodeFaultSpec(actions[generator.integers(len(actions))], role, start_s, spec.duration_s, index))  # type: ignore[arg-type]
    return replace(scenario, node_faults=(*scenario.node_faults, *faults), random_faults=None)


def get_retained_start_us(simulation: Simulation, now_us: int | None = None) -> int:
    """Return the oldest time that a check may ask for at `now_us`, by default after the run.

    The other half of the retention time is left for the checks themselves.
    """
    if (retention_s := simulation.scenario.cluster.retention_s) is None:
        return 0
    return (now_us or simulation.end_us) - round(retention_s * 1e6 / 2)


def measure_directory_bytes(directory: Path) -> int:
    total_bytes = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(OSError):
                total_bytes += os.stat(os.path.join(parent, name)).st_blocks * 512
    return total_bytes


def add_series(simulation: Simulation, name: str, times_us: Int64Array, gib: FloatArray, findings: Findings) -> None:
    """Record the mean of each part, in MiB. Only one participant measures the servers, so merging changes nothing."""
    start_us, end_us = simulation.measurement_start_us, simulation.end_us
    part = np.clip((times_us - start_us) * PART_COUNT // (end_us - start_us), 0, PART_COUNT - 1)
    if (counts := np.bincount(part, minlength=PART_COUNT)).all():
        findings.add_histogram(name, np.rint(np.bincount(part, gib * 1024) / counts).astype(np.int64))


def _divide_last(values: Sequence[float | None], base_index: int) -> float | None:
    base, last = values[base_index], values[-1]
    return last / base if base and last is not None else None


def describe_parts(findings: Findings, by_second: Int64Array, is_undisturbed: BoolArray) -> dict[str, object]:
    """The caches and the disks fill during the first part, so their last part is compared with the second."""
    parts = np.array_split(np.arange(len(by_second)), PART_COUNT)
    undisturbed_ms = [get_percentile_ms(by_second[part[is_undisturbed[part]]], 99) for part in parts]
    figures: dict[str, object] = {
        "freshness_p99_by_part_ms": [get_percentile_ms(by_second[part], 99) for part in parts],
        "undisturbed_freshness_p99_by_part_ms": undisturbed_ms,
        "freshness_p99_last_part_ratio": _divide_last(undisturbed_ms, 0),
    }
    for name in SERIES_NAMES:
        if name in findings.histograms:
            gib = figures[f"{name}_by_part_gib"] = (findings.histograms[name] / 1024).round(2).tolist()
            figures[f"{name}_last_part_ratio"] = _divide_last(gib, 1)
    return figures
