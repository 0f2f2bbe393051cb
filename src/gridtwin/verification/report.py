"""The flat benchmark report; docs/benchmarking.md defines each key."""

import math
from typing import get_args

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array
from gridtwin.simulator.scenario import CoreLimitSpec
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification import soak
from gridtwin.verification.freshness import explain_tail
from gridtwin.verification.histogram import NEVER_MS, get_percentile_ms
from gridtwin.verification.summary import Findings, Promise

Report = dict[str, object]

UPPER_TARGETS = {
    "freshness_p99_ms": 250.0,
    "breaker_freshness_p99_ms": 250.0,
    "worst_area_freshness_p95_ms": 500.0,
    "max_version_gap_ms": 1000.0,
    "server_cores": 12.0,
    "server_memory_gib": 24.0,
    "error_ratio": 1.5,
    "wrong_breaker_max_s": 5.0,
    "wrong_energization_max_s": 5.0,
    "false_value_max_s": 1.0,
    "false_value_fraction": 1e-5,
    "what_if_p95_s": 3.0,
    "history_p95_s": 2.0,
    "stored_bytes_per_reading": 6.0,
    "model_change_max_s": 30.0,
}
LOWER_TARGETS = {"coverage": 0.99, "three_sigma_fraction": 0.99}
CLEAN_ERROR_RATIO = 1.05
CLEAN_ONE_SIGMA_RANGE = (0.60, 0.76)
MIN_STEP_COUNT = 2000
FULL_SIZE_BUS_COUNT = 38_000
NORMAL_DAY_READINGS_PER_S = 2e6
NORMAL_DAY_CORES = 8.0
TLS_CORES = 14.0
MAX_INTERFERENCE_RATIO = 1.25
MIN_ISOLATION_SAMPLE_COUNT = 100
RECOVERY_SPAN_S = 5
CORE_LIMIT_TARGETS = {"max_missing_fraction": 0.05, "core_limit_recovery_s": 10.0}

RATIOS = {
    "false_value_fraction": ("false_value_count", "checked_value_count"),
    "coverage": ("covered_value_count", "determinable_value_count"),
    "three_sigma_fraction": ("three_sigma_count", "published_value_count"),
    "one_sigma_fraction": ("one_sigma_count", "random_value_count"),
    "reference_three_sigma_fraction": ("reference_three_sigma_count", "determinable_value_count"),
    "ten_sigma_fraction": ("ten_sigma_count", "published_value_count"),
    "corrupt_sensor_detection_fraction": ("detected_sensor_count", "detectable_corrupt_sensor_count"),
    "acknowledged_within_1_s_fraction": ("promptly_acknowledged_reading_count", "sent_reading_count"),
    "received_version_fraction": ("received_version_count", "subscribed_version_count"),
    "stored_bytes_per_reading": ("compacted_bytes", "compacted_reading_count"),
    "written_bytes_per_reading": ("written_bytes", "written_reading_count"),
}
PERCENTILES = {
    "freshness_p50_ms": ("freshness_by_area", 50),
    "freshness_p90_ms": ("freshness_by_area", 90),
    "freshness_p99_ms": ("freshness_by_area", 99),
    "breaker_freshness_p99_ms": ("breaker_freshness", 99),
    **{
        f"{name}_p{percent}_ms": (name, percent)
        for name in ("acknowledgement", "step_to_as_of", "version_age", "first_version")
        for percent in (50, 99)
    },
}


def _get_load_periods(simulation: Simulation, findings: Findings) -> dict[str, tuple[float, float]]:
    """Return the start and end, in seconds after the warm-up, of each load that must not disturb the live estimate."""
    scenario, periods = simulation.scenario, {}
    clients = scenario.clients
    if clients.what_ifs_per_s or clients.history_queries_per_s or clients.stalled_count:
        periods["queries"] = (clients.load_start_s, scenario.duration_s)
    if burst_ms := get_percentile_ms(findings.histograms.get("what_if_burst"), 100):
        periods["what_if_burst"] = (clients.load_start_s, clients.load_start_s + burst_ms / 1000)
    if scenario.backlog:
        start_s = scenario.backlog.start_s
        periods["replay"] = (start_s, start_s + findings.maxima.get("backlog_duration_s", scenario.duration_s))
    return periods


def _find_undisturbed_seconds(simulation: Simulation, second_count: int) -> BoolArray:
    seconds, is_undisturbed = np.arange(second_count), np.ones(second_count, bool)
    for fault in simulation.scenario.node_faults:
        is_undisturbed &= (seconds + 1 < fault.start_s - 1) | (seconds > fault.start_s + fault.duration_s + 1)
    return is_undisturbed


def _check_isolation(simulation: Simulation, findings: Findings, by_second: Int64Array, report: Report) -> None:
    """P12. A missed target is blamed on a load only by comparison with a part of the same run without it.

    A run that misses the target can violate P12, but never pass it: its baseline may have been disturbed.
    """
    seconds, target_ms = np.arange(len(by_second)), UPPER_TARGETS["freshness_p99_ms"]
    is_usable, is_inconclusive = _find_undisturbed_seconds(simulation, len(by_second)), False
    for name, (start_s, end_s) in _get_load_periods(simulation, findings).items():
        is_loaded = (seconds + 1 > start_s) & (seconds < end_s)
        loaded_ms = get_percentile_ms(by_second[is_usable & is_loaded], 99)
        baseline = by_second[is_usable & ~is_loaded]
        baseline_ms = get_percentile_ms(baseline, 99) if baseline.sum() >= MIN_ISOLATION_SAMPLE_COUNT else None
        report[f"freshness_with_{name}_p99_ms"], report[f"freshness_without_{name}_p99_ms"] = loaded_ms, baseline_ms
        if loaded_ms is None:
            continue
        if baseline_ms is not None:
            report[f"freshness_with_{name}_ratio"] = loaded_ms / baseline_ms
        if loaded_ms <= target_ms:
            findings.mark_checked("P12")
        elif baseline_ms is not None and (baseline_ms <= target_ms or loaded_ms > MAX_INTERFERENCE_RATIO * baseline_ms):
            findings.add_violation("P12", f"p99 freshness is {loaded_ms} ms with {name}, {baseline_ms} ms without")
        else:
            is_inconclusive = True
    if is_inconclusive and not findings.violation_counts.get("P12"):
        findings.violation_counts.pop("P12", None)


def measure_recovery_s(by_second: Int64Array, limit: CoreLimitSpec) -> float:
    """Return the time from the end of `limit` until RECOVERY_SPAN_S have the median of those before it."""
    earlier_ms = get_percentile_ms(by_second[: int(limit.start_s)][-RECOVERY_SPAN_S:], 50) or 0.0
    end_s = limit.start_s + limit.duration_s
    for second in range(math.ceil(end_s), len(by_second) - RECOVERY_SPAN_S + 1):
        later_ms = get_percentile_ms(by_second[second : second + RECOVERY_SPAN_S], 50)
        if later_ms is not None and later_ms <= MAX_INTERFERENCE_RATIO * earlier_ms:
            return second - end_s
    return NEVER_MS / 1000


def _find_missed_targets(simulation: Simulation, report: Report) -> list[str]:
    scenario, upper, lower = simulation.scenario, UPPER_TARGETS | soak.TARGETS, dict(LOWER_TARGETS)
    if len(simulation.system.grid.buses) >= FULL_SIZE_BUS_COUNT:
        lower["step_count"] = MIN_STEP_COUNT
    if scenario.traffic.readings_per_s <= NORMAL_DAY_READINGS_PER_S and not scenario.backlog:
        upper["server_cores"] = NORMAL_DAY_CORES
    elif scenario.cluster.tls:
        upper["server_cores"] = TLS_CORES
    upper |= {f"freshness_with_{name}_ratio": MAX_INTERFERENCE_RATIO for name in ("queries", "what_if_burst", "replay")}
    upper |= {"faulted_area_error_ratio": upper["error_ratio"], "good_sensor_flagged_fraction": 0.001}
    lower |= {"acknowledged_within_1_s_fraction": 0.999, "corrupt_sensor_detection_fraction": 0.95}
    upper |= CORE_LIMIT_TARGETS if scenario.core_limit else {}
    is_impaired = scenario.impairments.fraction or scenario.corruptions or scenario.grid.parameter_error
    if not (is_impaired or scenario.region_events or scenario.gateway_faults or scenario.node_faults):
        upper["error_ratio"] = CLEAN_ERROR_RATIO
        lower["one_sigma_fraction"], upper["one_sigma_fraction"] = CLEAN_ONE_SIGMA_RANGE
    return [
        name
        for name, value in report.items()
        if isinstance(value, int | float) and not lower.get(name, -math.inf) <= value <= upper.get(name, math.inf)
    ]


def _round_figure(value: object) -> object:
    if not isinstance(value, float):
        return value
    return int(value) if value.is_integer() else float(f"{value:.6g}")


def build_report(simulation: Simulation, findings: Findings) -> Report:
    """Return the report of the merged `findings`, to which this adds the verdict on P12."""
    scenario, system, histograms = simulation.scenario, simulation.system, findings.histograms
    figures = {**findings.sums, **findings.maxima}
    duration_s = (simulation.end_us - simulation.measurement_start_us) / 1e6
    report: Report = dict.fromkeys(
        [*UPPER_TARGETS, *LOWER_TARGETS, "compaction_cores", "contingency_cores", "backlog_readings_per_s"]
    )
    report |= {
        "bus_count": len(system.grid.buses),
        "sensor_count": len(system.sensors),
        "gateway_count": len(system.sensors.gateway_id),
        "area_count": system.partition.area_count,
        "client_count": 0,
        "version_count": 0,
        "node_fault_count": 0,
        "seed": simulation.seed,
        "duration_s": duration_s,
        "step_count": len(simulation.get_steps()),
        "offered_readings_per_s": round(figures.pop("offered_reading_count") / duration_s),
        "acknowledged_readings_per_s": round(figures.pop("acknowledged_reading_count") / duration_s),
        "accepted_readings_per_s": round(figures.pop("accepted_reading_count", 0) / duration_s),
        "is_schedule_held": not figures.pop("missed_schedule_count"),
    }
    report |= {name: get_percentile_ms(histograms.get(key), percent) for name, (key, percent) in PERCENTILES.items()}
    for name in ("what_if", "what_if_burst", "history", "whole_grid_history"):
        percentile_ms = get_percentile_ms(histograms.get(name), 95)
        report[f"{name}_p95_s"] = None if percentile_ms is None else percentile_ms / 1000
    for name, (numerator, denominator) in RATIOS.items():
        report[name] = figures.pop(numerator, 0) / figures[denominator] if figures.get(denominator) else None
    if count := figures.pop("error_ratio_count", 0):
        report["accuracy_version_count"] = count
        report["error_ratio"] = math.sqrt(figures.pop("error_ratio_square_sum") / count)
    if square_error := figures.pop("unrevised_square_error", 0):
        report["late_reading_error_ratio"] = math.sqrt(figures.pop("revised_square_error") / square_error)
    if scenario.backlog:
        report["backlog_readings_per_s"] = figures["backlog_reading_count"] / figures.get(
            "backlog_duration_s", math.inf
        )
    if (by_area := histograms.get("freshness_by_area")) is not None and by_area.any():
        report["worst_area_freshness_p95_ms"] = max(get_percentile_ms(row, 95) or 0.0 for row in by_area)
        report["freshness_sample_count"], report["never_shown_sample_count"] = (
            int(by_area.sum()),
            int(by_area[:, -1].sum()),
        )
        by_second = histograms["freshness_by_second"]
        report["freshness_max_by_second_ms"] = [_round_figure(get_percentile_ms(row, 100)) for row in by_second]
        report |= explain_tail(findings)
        if scenario.cluster.archive_after_s is not None:
            report |= soak.describe_parts(findings, by_second, _find_undisturbed_seconds(simulation, len(by_second)))
        if scenario.core_limit is not None:
            report["core_limit_recovery_s"] = measure_recovery_s(by_second, scenario.core_limit)
        _check_isolation(simulation, findings, by_second, report)
    report |= dict(sorted(figures.items()))
    checked = [promise for promise in get_args(Promise) if promise in findings.violation_counts]
    report["missed_targets"] = _find_missed_targets(simulation, report)
    report["notes"] = findings.notes
    report["checked_promises"] = checked
    report["violation_count"] = sum(findings.violation_counts.values())
    report["violations"] = [
        f"{promise} ({findings.violation_counts[promise]} in all): {example}"
        for promise in checked
        for example in findings.examples.get(promise, [])
    ]
    return {name: _round_figure(value) for name, value in report.items()}
