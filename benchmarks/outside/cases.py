"""Draws a case from a fault's name and a seed, and judges the versions that the system published for it."""

import zlib
from functools import cache

import numpy as np

from benchmarks.outside.faults import FAULTS
from benchmarks.outside.field import END_S, FAULT_S, OutsideField, OutsideFleet
from benchmarks.outside.network import Network, UnsuitableCaseError
from benchmarks.outside.points import TIMINGS, create_system
from benchmarks.replay.instances import SAMPLE_DELAY_US, SETTLING_US, Result
from benchmarks.replay.pipeline import START_US, Pipeline, PipelineOptions
from gridtwin.model.importers import load_model
from gridtwin.simulator.scenario import MATPOWER_PREFIX, find_model_path
from gridtwin.verification.accuracy import SampleEvaluation
from gridtwin.verification.false_values import ErrorMonitor, check_past_state
from gridtwin.verification.records import MAX_DURATIONS_S
from gridtwin.verification.summary import Findings

NETWORKS = ("case39", "case57", "case118", "case118", "case_ACTIVSg200")
MAX_DRAW_COUNT = 60
PAST_STATE_TIMES_S = (FAULT_S + 0.5, FAULT_S + 2.5)


@cache
def _load_grid(name):
    return load_model(find_model_path(MATPOWER_PREFIX + name))[0]


def create_field(fault, seed, timing=None):
    """Even seeds have one sensor for each measured quantity, and odd seeds three."""
    random = np.random.default_rng([seed, zlib.crc32(fault.encode())])
    timing = timing or next((name for name in TIMINGS if fault.startswith(name)), "prompt")
    for _ in range(MAX_DRAW_COUNT):
        name, area_count = random.choice(NETWORKS), int(random.choice([1, 3, 6]))
        grid = _load_grid(name)
        system = create_system(grid, Network(grid).solve_flow(), 1 + 2 * (seed % 2), timing, area_count, random)
        field = OutsideField(system, random, START_US)
        field.notes += [name, f"{field.is_analog.sum() / len(grid.buses):.0f} sensors/bus", f"{area_count} areas"]
        try:
            FAULTS[fault](field)
            field.generate_readings()
        except UnsuitableCaseError:
            continue
        return field
    raise UnsuitableCaseError(f"{fault=} with {seed=} fits none of {MAX_DRAW_COUNT} draws")


async def replay_field(field):
    """Return the versions, and the past states by their times, from the table and the estimator in this process."""
    pipeline = Pipeline(field, PipelineOptions(100.0, keeps_entries=True), OutsideFleet(field))
    versions = pipeline.generate_versions(field.measurement_start_us - SETTLING_US, field.get_time_us(END_S))
    samples = [sample async for sample, _ in versions]
    return samples, {
        time_us: pipeline.compute_past_state(time_us) for time_us in map(field.get_time_us, PAST_STATE_TIMES_S)
    }


def judge_states(fault, seed, field, samples, past_states):
    """Return the Result, and the non-exempt errors of each version."""
    findings, monitor = Findings(), ErrorMonitor(field)
    samples = [sample for sample in samples if sample.as_of_us >= field.measurement_start_us]
    for sample in samples:
        monitor.add_version(sample.state, sample.as_of_us, sample.received_at_us)
    errors = monitor.finish(findings)
    for time_us, state in past_states.items():
        check_past_state(field, state, time_us, field.get_time_us(END_S), findings)
    sample = next(item for item in samples if item.as_of_us >= field.get_time_us(FAULT_S) + SAMPLE_DELAY_US)
    evaluation = SampleEvaluation(field, sample)
    evaluation.measure(findings)
    good_sensors = field.get_reference_readings(sample.as_of_us, sample.received_at_us).sensor_index
    result = Result(
        seed,
        (fault,),
        ", ".join(field.notes),
        {name: findings.maxima.get(f"{name}_max_s", 0.0) for name in MAX_DURATIONS_S},
        findings.sums,
        evaluation.compute_error_ratio(),
        int(np.isin(sample.state.rejections["sensor_index"], good_sensors).sum()),
        len(good_sensors),
        examples=findings.examples.get("P5", []),
    )
    return result, errors
