"""Figures from the inspector's record: accuracy, coverage, version gaps and the detection of corrupt sensors."""

import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import MAX_READING_AGE_US, SensorKind
from gridtwin.model.system import System
from gridtwin.runtime.process import get_core_count
from gridtwin.simulator.simulation import CorruptionKind, Simulation
from gridtwin.verification.accuracy import SampleEvaluation, compute_prediction_sigmas, describe_sample
from gridtwin.verification.check_state import Observable, StateChecker
from gridtwin.verification.check_subscribers import check_subscriber, measure_max_gap
from gridtwin.verification.exemptions import CONTRADICTION_SIGMAS
from gridtwin.verification.false_values import check_versions
from gridtwin.verification.records import InspectorRecord
from gridtwin.verification.summary import Findings

COVERAGE_TARGET = 0.99
DETECTION_TIMEOUT_US = 10_000_000
FLAGGED_BY_QUALITY = (CorruptionKind.SUBSTITUTED, CorruptionKind.COMMUNICATION_LOST)


def add_neighbour_areas(system: System, areas: Int64Array) -> Int64Array:
    ends = get_end_buses(system.grid)
    end_area = np.searchsorted(system.partition.bus_start, ends, side="right") - 1
    return np.union1d(areas, end_area[np.isin(end_area, areas).any(axis=1)])


def find_worker_areas(simulation: Simulation, worker_index: int) -> Int64Array:
    """Return the worker's areas and their neighbours, assuming equal contiguous shares of the areas."""
    area_count = simulation.system.partition.area_count
    worker = np.arange(area_count) * simulation.scenario.cluster.worker_count // area_count
    return add_neighbour_areas(simulation.system, np.flatnonzero(worker == worker_index))


def measure_covered_gap(simulation: Simulation, record: InspectorRecord, findings: Findings) -> None:
    """Measure the longest time without a version that meets the coverage target.

    The reference is too slow for every version. Instead an area's determinable values are taken to be the 90th
    percentile of what it published, but at least 99% of the maximum. Areas at or beside an offline gateway are left
    out.
    """
    updates, system = record.subscriber.updates, simulation.system
    is_covered = np.zeros(len(updates), bool)
    if len(updates):
        expected = np.maximum(
            np.percentile(record.known_counts, 90, axis=0), COVERAGE_TARGET * record.known_counts.max(axis=0)
        )
        deficit = np.maximum(expected - record.known_counts, 0)
        periods = simulation.get_offline_periods()
        for start_us, end_us in set(zip(periods["start_us"].tolist(), periods["end_us"].tolist(), strict=True)):
            gateways = periods["gateway_index"][(periods["start_us"] == start_us) & (periods["end_us"] == end_us)]
            areas = np.searchsorted(system.partition.gateway_start, gateways, side="right") - 1
            is_affected = (start_us <= updates["as_of_us"]) & (updates["as_of_us"] < end_us + MAX_READING_AGE_US)
            deficit[np.ix_(is_affected, add_neighbour_areas(system, areas))] = 0
        missing_fractions = deficit.sum(axis=1) / max(expected.sum(), 1)
        is_covered = (missing_fractions < 1 - COVERAGE_TARGET) & expected.any()
        findings.add_maximum(
            "max_missing_fraction", missing_fractions[_is_measured(simulation, updates)].max(initial=0)
        )
    measure_max_gap(simulation, updates["received_at_us"][is_covered], findings)
    findings.add_sum("uncovered_version_count", (~is_covered & _is_measured(simulation, updates)).sum())


def _is_measured(simulation: Simulation, updates: RecordArray) -> RecordArray:
    return np.asarray(
        (simulation.measurement_start_us <= updates["as_of_us"]) & (updates["as_of_us"] < simulation.end_us)
    )


def measure_false_flags(simulation: Simulation, record: InspectorRecord, findings: Findings) -> None:
    good_count = len(simulation.system.sensors) - len(simulation.get_corruptions())
    counts = record.flagged_good_counts[_is_measured(simulation, record.subscriber.updates)]
    if len(counts) and good_count:
        findings.add_maximum("good_sensor_flagged_fraction", counts.mean() / good_count)
        findings.add_maximum("good_sensor_flagged_peak_fraction", counts.max() / good_count)
        findings.add_maximum("good_sensor_ever_flagged_fraction", record.ever_flagged_good_count / good_count)


def measure_detection(
    simulation: Simulation, record: InspectorRecord, evaluations: Sequence[SampleEvaluation], findings: Findings
) -> None:
    """Count the analog sensors that are detectably corrupt for their first 10 s, and those flagged by then."""
    corruptions, sensors = simulation.get_corruptions(), simulation.system.sensors
    is_eligible = sensors.kind[corruptions["sensor_index"]] < SensorKind.BREAKER
    is_eligible &= corruptions["end_us"] - corruptions["start_us"] >= DETECTION_TIMEOUT_US
    for start_us in np.unique(corruptions["start_us"][is_eligible]).tolist():
        rows = np.flatnonzero(is_eligible & (corruptions["start_us"] == start_us))
        index, deadline_us = corruptions["sensor_index"][rows], start_us + DETECTION_TIMEOUT_US
        nearest = min(evaluations, key=lambda evaluation: abs(evaluation.sample.as_of_us - deadline_us))
        limit = CONTRADICTION_SIGMAS * compute_prediction_sigmas(
            sensors, nearest.reference, nearest.readings.sensor_index, index
        )
        limit[np.isin(corruptions["kind"][rows], FLAGGED_BY_QUALITY)] = 0.0
        is_detectable = np.ones(len(rows), bool)
        for time_us in range(start_us + 1_000_000, deadline_us, 2_000_000):
            is_detectable &= simulation.get_corruption_sigmas(time_us)[index] >= limit
            is_detectable &= simulation.get_online_gateways(time_us)[sensors.gateway_index[index]]
        flagged_at_us = record.flagged_at_us[rows]
        findings.add_sum("detectable_corrupt_sensor_count", is_detectable.sum())
        findings.add_sum(
            "detected_sensor_count", (is_detectable & (flagged_at_us > 0) & (flagged_at_us <= deadline_us)).sum()
        )


def check_observed_labels(simulation: Simulation, evaluation: SampleEvaluation) -> Findings:
    """Repeat the checks on every version, now with the exact set of sensors that had a reading."""
    findings, system, sample = Findings(), simulation.system, evaluation.sample
    times_us = range(sample.as_of_us - MAX_READING_AGE_US, sample.received_at_us + 1, 50_000)
    was_online = np.any([simulation.get_online_gateways(time_us) for time_us in times_us], axis=0)
    has_evidence = system.sensors.is_on_change & was_online[system.sensors.gateway_index]
    has_evidence[evaluation.delivered.sensor_index] = True
    checker = StateChecker(system, findings)
    context = describe_sample(simulation, sample)
    checker.check(sample.state, Observable(system, has_evidence), context, sample.omitted_flows)
    return findings


def _copy_simulation(simulation: Simulation, lock: "threading.Lock") -> Simulation:
    """A Simulation generates readings in buffers of its own, so threads cannot share one."""
    # NumPy parses each file's header with `ast`, which is not thread-safe in early Python 3.11 (CPython issue 106905).
    with lock:
        return Simulation(simulation.scenario, simulation.seed, simulation.start_time_us)


def check_inspector(simulation: Simulation, record: InspectorRecord, findings: Findings, skips_accuracy: bool) -> None:
    findings.merge(record.findings)
    findings.add_sum("inspected_version_count", _is_measured(simulation, record.subscriber.updates).sum())
    check_subscriber(simulation, record.subscriber, findings)
    measure_covered_gap(simulation, record, findings)
    measure_false_flags(simulation, record, findings)
    copy_simulation = partial(_copy_simulation, simulation, threading.Lock())
    check_versions(simulation, record.errors, findings, copy_simulation)
    if skips_accuracy or not record.samples:
        return
    with ThreadPoolExecutor(get_core_count()) as executor:
        evaluations = list(executor.map(lambda sample: SampleEvaluation(copy_simulation(), sample), record.samples))
    for evaluation in evaluations:
        findings.merge(check_observed_labels(simulation, evaluation))
        evaluation.check_inferred_labels(findings)
        if (fault_index := evaluation.sample.fault_index) is None:
            evaluation.measure(findings)
        else:
            areas = find_worker_areas(simulation, int(simulation.scenario.node_faults[fault_index].index))
            findings.add_maximum("faulted_area_error_ratio", evaluation.compute_error_ratio(areas))
    ratios = [item.compute_error_ratio() for item in evaluations if item.sample.fault_index is None]
    if known_ratios := [ratio for ratio in ratios if ratio is not None]:
        findings.add_maximum("median_error_ratio", np.median(known_ratios))
    measure_detection(simulation, record, evaluations, findings)
