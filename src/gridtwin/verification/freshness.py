"""Freshness samples from a client's record, and the parts into which the slowest ones divide."""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.simulator.simulation import Simulation, StepKind
from gridtwin.verification.check_subscribers import measure_max_gap
from gridtwin.verification.clock import format_offset
from gridtwin.verification.histogram import NEVER_MS, build_histogram, find_percentile_bin
from gridtwin.verification.records import SubscriberRecord
from gridtwin.verification.summary import MAX_SLOW_STEP_COUNT, Findings

FRESHNESS_PARTS = ("as_of_wait", "version_age", "later_version")
"""A step's first version is the first received one whose as-of time is not before the step. The parts run from the
flush to that as-of time, from there to the version's receipt, and from there until the step has shown."""


def measure_freshness(simulation: Simulation, record: SubscriberRecord, findings: Findings) -> None:
    """Take one sample for each step in the client's areas."""
    steps, shown = simulation.get_steps(), record.shown_steps
    latency_ms = np.full(len(steps), NEVER_MS)
    latency_ms[shown["step_index"]] = (shown["shown_at_us"] - steps["flush_time_us"][shown["step_index"]]) / 1000
    _measure_parts(steps[shown["step_index"]], record, findings)
    subscribed = np.flatnonzero(np.isin(steps["area"], record.areas))
    for step_index in subscribed[np.argsort(-latency_ms[subscribed])[:MAX_SLOW_STEP_COUNT]].tolist():
        description = _describe_step(simulation, steps[step_index])
        findings.add_slow_step(description, latency_ms[step_index], record.first_displays.get(step_index, ""))
    steps, latency_ms = steps[subscribed], latency_ms[subscribed]
    second = (steps["event_time_us"] - simulation.measurement_start_us) // 1_000_000
    second_count = int(simulation.scenario.duration_s) + 1
    area_count = simulation.system.partition.area_count
    findings.add_histogram("freshness_by_area", build_histogram(latency_ms, steps["area"], area_count))
    findings.add_histogram("freshness_by_second", build_histogram(latency_ms, second, second_count))
    findings.add_histogram("breaker_freshness", build_histogram(latency_ms[steps["kind"] == StepKind.BREAKER]))
    _measure_versions(simulation, record, findings)


def _measure_parts(steps: RecordArray, record: SubscriberRecord, findings: Findings) -> None:
    """`steps` are those of `record.shown_steps`. Each part is summed in the bin of its sample's whole latency."""
    shown = record.shown_steps
    first = record.updates[np.searchsorted(np.maximum.accumulate(record.updates["as_of_us"]), steps["event_time_us"])]
    times_us = np.array([steps["flush_time_us"], first["as_of_us"], first["received_at_us"], shown["shown_at_us"]])
    latency_ms = (times_us[-1] - times_us[0]) / 1000
    weights = [np.ones(len(steps)), shown["as_of_us"] > first["as_of_us"], *np.diff(times_us, axis=0) // 1000]
    findings.add_histogram("freshness_parts", np.vstack([build_histogram(latency_ms, weights=row) for row in weights]))
    findings.add_histogram("first_version", build_histogram((first["received_at_us"] - steps["flush_time_us"]) / 1000))
    findings.add_histogram("step_to_as_of", build_histogram((shown["as_of_us"] - steps["event_time_us"]) / 1000))


def _measure_versions(simulation: Simulation, record: SubscriberRecord, findings: Findings) -> None:
    updates = record.updates
    is_measured = (updates["as_of_us"] >= simulation.measurement_start_us) & (updates["as_of_us"] < simulation.end_us)
    updates = updates[is_measured]
    findings.add_histogram("version_age", build_histogram((updates["received_at_us"] - updates["as_of_us"]) / 1000))
    version_count = int(np.ptp(updates["version"])) + 1 if len(updates) else 0
    findings.add_maximum("version_count", version_count)
    findings.add_sum("received_version_count", len(updates))
    findings.add_sum("subscribed_version_count", version_count)
    measure_max_gap(simulation, record.updates["received_at_us"], findings)


def _describe_step(simulation: Simulation, step: np.void) -> str:
    if step["kind"] == StepKind.BREAKER:
        change = f"breaker index {step['element_index']} to position {step['after']:.0f}"
    else:
        change = f"bus index {step['element_index']} by {step['after'] - step['before']:.3g} MW"
    return f"{change} in area {step['area']} at {format_offset(simulation, step['event_time_us'])}"


def explain_tail(findings: Findings) -> dict[str, object]:
    """Return the mean parts of the slowest 1% of the samples that showed, and the slowest steps."""
    figures: dict[str, object] = {}
    parts = findings.histograms["freshness_parts"]
    if parts[0].any():
        count, later_count, *sums_ms = parts[:, find_percentile_bin(parts[0], 99) :].sum(axis=1).tolist()
        figures |= {f"freshness_tail_{name}_ms": ms / count for name, ms in zip(FRESHNESS_PARTS, sums_ms, strict=True)}
        figures["freshness_tail_later_version_fraction"] = later_count / count
    figures["slowest_steps"] = [
        f"{'never' if latency_ms >= NEVER_MS else f'{latency_ms:.0f} ms'}: {step}"
        + (f", at first {first_display}" if first_display else "")
        for step, (latency_ms, first_display) in findings.slow_steps.items()
    ]
    return figures
