"""Checks and figures from what gateways offered, what was acknowledged, and what could be read back."""

import numpy as np

from gridtwin.simulator.record import DigestTable, GatewayRecord
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.clock import format_offset
from gridtwin.verification.histogram import NEVER_MS, build_histogram
from gridtwin.verification.records import RawSample, StorageRecord, StoredDigests
from gridtwin.verification.summary import Findings, Promise

BUSY_DRAIN_US = 9_000_000
"""Gateways wait 10 s after the run. An acknowledgement in the last second shows that they were still sending."""


def check_digests(
    simulation: Simulation, gateways: GatewayRecord, table: DigestTable, stored: StoredDigests, findings: Findings
) -> None:
    """Each interval holds at least its acknowledged readings and at most its offered ones, unchanged."""
    rows, cells = stored.rows, (stored.rows, slice(stored.first_interval, None))
    offered, acknowledged = table.offered_count[cells], table.acknowledged_count[cells]
    is_changed = (stored.count == offered) & (stored.checksum != table.offered_checksum[cells])
    is_changed |= (stored.count == acknowledged) & (stored.checksum != table.acknowledged_checksum[cells])
    outcomes: list[tuple[Promise, np.ndarray, str]] = [
        ("P1", stored.count < acknowledged, "lacks acknowledged readings"),
        ("P1", is_changed, "has the expected count with another checksum"),
        ("P2", stored.count > offered, "has more readings than the distinct ones offered"),
    ]
    if acknowledged.any():
        findings.mark_checked("P1")
    if stored.count.any():
        findings.mark_checked("P2")
    for promise, is_violation, description in outcomes:
        if is_violation.any():
            row, interval = np.argwhere(is_violation)[0]
            gateway_id = simulation.system.sensors.gateway_id[gateways.gateway_index[rows[row]]].decode()
            start_us = table.start_us[rows[row]] + (stored.first_interval + interval) * table.interval_us
            findings.add_violation(
                promise,
                f"gateway {gateway_id}, interval from {format_offset(simulation, start_us)}, {description}: "
                f"stored={stored.count[row, interval]}, acknowledged={acknowledged[row, interval]}, "
                f"offered={offered[row, interval]} ({is_violation.any(axis=1).sum()} gateways of this process)",
                is_violation.sum(),
            )
    findings.add_sum("read_back_reading_count", stored.count.sum())


def check_raw_sample(simulation: Simulation, sample: RawSample, findings: Findings) -> None:
    """The readings themselves, because the cluster computes its checksums with code of its own."""
    stored = list(zip(sample.sensor_index.tolist(), sample.event_time_us.tolist(), sample.value.tolist(), strict=True))
    flush = simulation.generate_flush(sample.gateway_index, sample.flush_index)
    offered = zip(flush.sensor_index.tolist(), flush.event_time_us.tolist(), flush.value.tolist(), strict=True)
    expected = {reading for reading in offered if sample.start_us <= reading[1] < sample.end_us}
    context = f"flush {sample.flush_index} of gateway index {sample.gateway_index}"
    if missing := expected - set(stored):
        findings.add_violation("P1", f"{context}: (sensor, time, value) {min(missing)} is not returned", len(missing))
    if duplicate_count := len(stored) - len(set(stored)):
        findings.add_violation("P2", f"{context}: {duplicate_count} readings are returned twice", duplicate_count)


def check_responses(simulation: Simulation, gateways: GatewayRecord, findings: Findings) -> None:
    """P3. After a retry signal a client holds its other flushes back, so the cluster cannot answer those.

    That excuses a gateway whose refused flush is still open. If that flush has been acknowledged, it excuses the
    gateway only while the cluster was still working off this process's queues when the process stopped waiting.
    """
    flushes = gateways.flushes
    is_open = (flushes["sent_at_us"] > 0) & (flushes["acknowledged_at_us"] == 0) & ~flushes["is_discarded"]
    is_open &= flushes["rejected_count"] == 0
    is_ignored = is_open.any(axis=1) & ~(is_open & (flushes["refusal_count"] > 0)).any(axis=1)
    is_draining = flushes["acknowledged_at_us"].max() > simulation.end_us + BUSY_DRAIN_US
    for row in np.flatnonzero(is_ignored):
        first_us = flushes["sent_at_us"][row, is_open[row].argmax()]
        if (
            is_draining
            and ((flushes["refusal_count"][row] > 0) & (flushes["acknowledged_at_us"][row] > first_us)).any()
        ):
            findings.add_sum("held_back_flush_count", is_open[row].sum())
            continue
        findings.add_violation(
            "P3",
            f"gateway index {gateways.gateway_index[row]} got no acknowledgement, retry signal or rejection for "
            f"{is_open[row].sum()} flushes, the first sent at {format_offset(simulation, first_us)}",
        )


def measure_traffic(simulation: Simulation, gateways: GatewayRecord, findings: Findings) -> None:
    summary, flushes = gateways.summary, gateways.flushes
    for name in ("offered", "acknowledged", "rejected", "discarded", "backlog"):
        findings.add_sum(f"{name}_reading_count", getattr(summary, f"{name}_reading_count"))
    for name in ("retry_count", "skipped_flush_count", "backlog_remaining_count"):
        findings.add_sum(name, getattr(summary, name))
    for name in ("schedule_lag_p99_ms", "schedule_lag_max_ms", "reconnect_max_s"):
        findings.add_maximum(name, getattr(summary, name))
    findings.add_sum("missed_schedule_count", not summary.is_schedule_held)
    if summary.backlog_start_us and summary.backlog_end_us:
        findings.add_maximum("backlog_duration_s", (summary.backlog_end_us - summary.backlog_start_us) / 1e6)
    answered_us = flushes["acknowledged_at_us"]
    is_in_period = (answered_us >= simulation.measurement_start_us) & (answered_us < simulation.end_us)
    findings.add_sum("accepted_reading_count", flushes["reading_count"][is_in_period].sum())
    flushes = flushes[flushes["sent_at_us"] >= simulation.measurement_start_us]
    is_acknowledged = flushes["acknowledged_at_us"] > 0
    latency_ms = np.where(is_acknowledged, (flushes["acknowledged_at_us"] - flushes["sent_at_us"]) / 1000, NEVER_MS)
    findings.add_histogram("acknowledgement", build_histogram(latency_ms))
    findings.add_sum("sent_reading_count", flushes["reading_count"].sum())
    findings.add_sum("promptly_acknowledged_reading_count", flushes["reading_count"][latency_ms <= 1000].sum())


def check_storage(simulation: Simulation, record: StorageRecord, findings: Findings) -> None:
    findings.mark_checked("P3")
    for error in record.read_errors:
        findings.add_violation("P1", f"acknowledged readings are unreadable: {error}")
    check_digests(simulation, record.gateways, record.gateways.live, record.live, findings)
    check_digests(simulation, record.gateways, record.gateways.backlog, record.backlog, findings)
    for sample in record.raw_samples:
        check_raw_sample(simulation, sample, findings)
    check_responses(simulation, record.gateways, findings)
    measure_traffic(simulation, record.gateways, findings)
