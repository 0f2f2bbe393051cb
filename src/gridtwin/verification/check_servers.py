"""Figures from the CPU time and resident memory of the server processes."""

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.records import ServerRecord
from gridtwin.verification.soak import add_series
from gridtwin.verification.summary import Findings

GIB = 2**30
MAX_NODE_MEMORY_GIB = 2.0


def check_servers(simulation: Simulation, record: ServerRecord, findings: Findings) -> None:
    findings.merge(record.findings)
    start_us, end_us = simulation.measurement_start_us, simulation.end_us
    duration_s = (end_us - start_us) / 1e6
    times_us, sample_index = np.unique(record.usage["time_us"], return_inverse=True)
    memory_gib = np.zeros((len(record.names), len(times_us)))
    memory_gib[record.usage["node_index"], sample_index] = record.usage["resident_bytes"] / GIB
    for node_index, (name, role) in enumerate(zip(record.names, record.roles, strict=True)):
        usage = record.usage[record.usage["node_index"] == node_index]
        if not len(usage):
            findings.add_sum("unmeasured_node_count", 1)
            continue
        cores, background_cores = (
            float(np.ptp(np.interp([start_us, end_us], usage["time_us"], usage[field]))) / duration_s
            for field in ("cpu_s", "background_cpu_s")
        )
        peak_gib = memory_gib[node_index].max()
        for key in ("server_cores", f"role_{role}_cores"):
            findings.add_sum(key, cores)
        findings.add_sum("contingency_cores" if role == "whatif" else "compaction_cores", background_cores)
        findings.add_sum(f"role_{role}_memory_gib", peak_gib)
        findings.add_maximum(f"role_{role}_busiest_node_cores", cores)
        findings.add_maximum("max_node_memory_gib", peak_gib)
        if peak_gib > MAX_NODE_MEMORY_GIB:
            findings.add_violation("P3", f"node {name} used {peak_gib:.2f} GiB; the limit is {MAX_NODE_MEMORY_GIB} GiB")
    if record.disk_usage:
        sampled_at_us, local_bytes, archive_bytes = np.array(record.disk_usage).T
        add_series(simulation, "local_disk", sampled_at_us, local_bytes / GIB, findings)
        add_series(simulation, "archive", sampled_at_us, archive_bytes / GIB, findings)
    if len(times_us):
        add_series(simulation, "server_memory", times_us, memory_gib.sum(axis=0), findings)
        total_gib = memory_gib.sum(axis=0)
        findings.add_maximum("server_memory_gib", total_gib.max())
        is_late = times_us >= (start_us + end_us) / 2
        groups = {"server": total_gib}
        groups |= {f"role_{role}": memory_gib[np.equal(record.roles, role)].sum(axis=0) for role in set(record.roles)}
        for name, group_gib in groups.items():
            growth = compute_median_slope(times_us[is_late] / 60e6, group_gib[is_late])
            findings.add_maximum(f"{name}_memory_growth_gib_per_min", growth)


def compute_median_slope(times: FloatArray, values: FloatArray) -> float | None:
    """Return the median slope between samples half of the series apart, which a single peak does not move."""
    if not (distance := len(times) // 2):
        return None
    return float(np.median((values[distance:] - values[:-distance]) / (times[distance:] - times[:-distance])))
