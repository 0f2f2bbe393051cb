"""Replays random combinations of field conditions, and reports the failures for each kind of fault.

    python -m benchmarks.replay.instances --count 2000 --jobs 16 --networks held_out --first-seed 100000
    python -m benchmarks.replay.instances --faults tap_step,frozen --timings prompt --count 40 --list
    python -m benchmarks.replay.instances --faults tap_step,frozen --timings prompt --show 17

An instance depends only on its seed and on the options that restrict the choice. The exit status is 1 if one fails.
"""

import argparse
import asyncio
import json
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass, field
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.replay.details import print_instance, print_versions
from benchmarks.replay.pipeline import START_US, Pipeline, PipelineOptions
from gridtwin.model.frame import RejectionReason
from gridtwin.simulator.instances import FAULTS, NETWORKS, TIMINGS, InstanceSpace, create_instance
from gridtwin.simulator.sampling import create_generator
from gridtwin.verification.accuracy import SampleEvaluation
from gridtwin.verification.check_state import Observable, StateChecker
from gridtwin.verification.clock import format_offset
from gridtwin.verification.false_values import ErrorMonitor, check_durations, check_past_state
from gridtwin.verification.records import MAX_DURATIONS_S
from gridtwin.verification.summary import Findings

SETTLING_US = 1_000_000
"""The estimator runs this long before its versions are checked."""
SAMPLE_DELAY_US = 5_000_000
"""Accuracy is measured this long after the last fault has started."""
PAST_STATE_DELAYS_S = ((0.0, 1.0), (1.0, 4.0))
"""One past state lies in each of these ranges after the first fault."""
MIN_COVERAGE = 0.95
WRONG_SETTING_FAULTS = ("tap_step", "capacitor_step", "tap_step_stuck", "capacitor_step_stuck", "generator_trip_stuck")
MAX_REJECTED_GOOD_COUNT = 2
"""In an instance whose only fault is a wrong setting."""


@dataclass
class Result:
    seed: int
    faults: tuple = ()
    description: str = ""
    durations_s: dict = field(default_factory=dict)
    """The longest non-exempt error of each kind."""
    sums: dict = field(default_factory=dict)
    """The sums of the checks' Findings."""
    error_ratio: float | None = None
    rejected_good_count: int = 0
    good_count: int = 0
    state_violation_count: int = 0
    """Of the labels, balances and ties, which need no ground truth, and of inferred values that nothing determines."""
    examples: list = field(default_factory=list)
    exception: str = ""
    cpu_s: float = 0.0
    has_lasting_error: bool = False
    """In the live versions, before the checker's exemptions."""

    @property
    def coverage(self):
        determinable_count = self.sums.get("determinable_value_count")
        return self.sums["covered_value_count"] / determinable_count if determinable_count else 1.0

    def list_failures(self):
        failures = [name for name, limit_s in MAX_DURATIONS_S.items() if self.durations_s.get(name, 0) > limit_s]
        failures += ["past_state"] * any(self.sums.get(f"past_{name}_count") for name in MAX_DURATIONS_S)
        has_wrong_setting = len(self.faults) == 1 and self.faults[0] in WRONG_SETTING_FAULTS
        failures += ["rejections"] * (has_wrong_setting and self.rejected_good_count > MAX_REJECTED_GOOD_COUNT)
        failures += ["state"] * bool(self.state_violation_count)
        return failures + ["coverage"] * (self.coverage < MIN_COVERAGE) + ["exception"] * bool(self.exception)


def list_past_times(instance):
    random = create_generator(instance.seed, "past states")
    return [instance.fault_times_us[0] + round(1e6 * random.uniform(*delays_s)) for delays_s in PAST_STATE_DELAYS_S]


def select_sample(instance, versions):
    """Return the version whose accuracy and inferred labels are checked."""
    start_us, end_us = instance.simulation.measurement_start_us, instance.fault_times_us[-1] + SAMPLE_DELAY_US
    checked = [version for version in versions if version.as_of_us >= start_us]
    return next((version for version in checked if version.as_of_us >= end_us), checked[-1])


async def replay_instance(instance, options, inspect=None):
    """Return the instance's Result, and the non-exempt errors of its versions.

    `inspect` is called with (pipeline, sample, frames) before each version is checked.
    """
    simulation, findings = instance.simulation, Findings()
    pipeline, monitor, versions = Pipeline(simulation, options), ErrorMonitor(simulation), []
    start_us, state_findings = simulation.measurement_start_us, Findings()
    checker = StateChecker(simulation.system, state_findings)
    observable = Observable(simulation.system, np.ones(len(simulation.system.sensors), bool))
    async for version, frames in pipeline.generate_versions(start_us - SETTLING_US, simulation.end_us):
        if inspect:
            inspect(pipeline, version, frames)
        if version.as_of_us >= start_us:
            checker.check(version.state, observable, format_offset(simulation, version.as_of_us))
            monitor.add_version(version.state, version.as_of_us, version.received_at_us)
            versions.append(version)
    errors, sample = monitor.finish(findings), select_sample(instance, versions)
    if count := pipeline.workers.unfounded_count:
        state_findings.add_violation("P5", f"the final check has withheld {count} unfounded labels", count)
    for time_us in list_past_times(instance):
        check_past_state(simulation, pipeline.compute_past_state(time_us), time_us, simulation.end_us, findings)
    evaluation = SampleEvaluation(simulation, sample)
    evaluation.measure(findings)
    evaluation.check_inferred_labels(state_findings)
    is_good = simulation.tables.sensors["corruption_index"] < 0
    rejections = sample.state.rejections[sample.state.rejections["reason"] != RejectionReason.SUPERSEDED]
    delivered, _, is_noisy = simulation.get_delivered_readings(sample.as_of_us, sample.received_at_us)
    is_good[delivered.sensor_index[is_noisy]] = False
    area_count = simulation.system.partition.area_count
    result = Result(
        instance.seed,
        instance.faults,
        f"{instance.network}, {instance.sensor_density} sensors/bus, {area_count} areas, {instance.timing}",
        {name: findings.maxima.get(f"{name}_max_s", 0.0) for name in MAX_DURATIONS_S},
        findings.sums,
        evaluation.compute_error_ratio(),
        int(is_good[rejections["sensor_index"]].sum()),
        int(is_good.sum()),
        sum(state_findings.violation_counts.values()),
        findings.examples.get("P5", []) + [examples[0] for examples in state_findings.examples.values() if examples],
    )
    times_us = np.array([version.received_at_us for version in monitor.versions])
    result.has_lasting_error = any(
        check_durations(simulation, name, times_us, [version.tables[table] for version in monitor.versions], Findings())
        for table, name in enumerate(MAX_DURATIONS_S)
    )
    return result, errors


def run_seed(space, options, seed):
    start_cpu_s, result = time.process_time(), Result(seed, (space.faults[seed % len(space.faults)],))
    try:
        result = asyncio.run(replay_instance(create_instance(seed, START_US, space), options))[0]
    except Exception:
        result.exception = traceback.format_exc(limit=-3)
    result.cpu_s = time.process_time() - start_cpu_s
    return result


def format_row(name, results):
    def add_sums(key):
        return sum(result.sums.get(key, 0) for result in results)

    def count_failures(*names):
        return sum(bool(set(names) & set(result.list_failures())) for result in results)

    ratios = [result.error_ratio for result in results if result.error_ratio is not None]
    cells = [
        len(results),
        count_failures("false_value"),
        count_failures("wrong_breaker"),
        count_failures("wrong_energization"),
        count_failures("past_state"),
        count_failures("state"),
        count_failures("coverage"),
        f"{add_sums('covered_value_count') / max(add_sums('determinable_value_count'), 1):.3f}",
        f"{add_sums('three_sigma_count') / max(add_sums('published_value_count'), 1):.3f}",
        f"{add_sums('one_sigma_count') / max(add_sums('random_value_count'), 1):.2f}",
        f"{np.median(ratios or [np.nan]):.2f}",
        f"{100 * sum(r.rejected_good_count for r in results) / max(sum(r.good_count for r in results), 1):.2f}",
        max(result.rejected_good_count for result in results),
        f"{add_sums('false_value_count') / max(add_sums('checked_value_count'), 1):.0e}",
        sum(bool(result.sums.get("exempt_false_value_count")) for result in results),
        count_failures("exception"),
    ]
    return f"{name:24}" + "".join(f"{cell:>8}" for cell in cells)


def print_table(groups):
    print(f"{'':32}{'instances with a failure':^48}{'5 s after the fault':^48}")
    names = "count fals>1s brkr>5s enrg>5s past state cov<.95 "
    names += "cover 3sigma 1sigma ratio good% goodmax false exempt crash"
    print(f"{'':24}" + "".join(f"{name:>8}" for name in names.split()))
    for name, members in groups.items():
        if members:
            print(format_row(name, members))


def print_report(results):
    """A row of one fault has the instances with only that fault."""
    groups = {name: [result for result in results if result.faults == (name,)] for name in FAULTS}
    groups["two faults"] = [result for result in results if len(result.faults) > 1]
    for name in TIMINGS:
        groups[f"timing {name}"] = [result for result in results if result.description.endswith(f", {name}")]
    print_table(groups | {"all": results})
    print(f"{sum(result.has_lasting_error for result in results)} instances have a lasting error before exemptions")
    print(f"{np.mean([result.cpu_s for result in results]):.2f} CPU-seconds for each instance")


def print_result(result):
    durations = " ".join(f"{name}={value:.1f}s" for name, value in result.durations_s.items() if value)
    print(
        f"seed {result.seed}: {'+'.join(result.faults)} ({result.description}) failed={result.list_failures()}",
        f"{durations} coverage={result.coverage:.3f} good_rejected={result.rejected_good_count}",
        *(f"\n    {line}" for line in [*result.examples, *result.exception.splitlines()]),
    )


def split_names(text):
    return NETWORKS.get(text) or text.split(",")


def split_counts(text):
    return [int(part) for part in text.split(",")]


def add_space_arguments(parser):
    for name in ("faults", "networks", "timings"):
        parser.add_argument(f"--{name}", type=split_names, help="separated by commas")
    for name in ("fault-counts", "sensor-densities", "area-counts"):
        parser.add_argument(f"--{name}", type=split_counts, help="separated by commas")
    parser.add_argument("--observation-s", type=float, help="from the last fault to the end; 30 shows lasting errors")


def create_space(arguments):
    choices = {name: value for name, value in vars(arguments).items() if name in InstanceSpace.__dataclass_fields__}
    return InstanceSpace(**{name: value for name, value in choices.items() if value})


def parse_arguments():
    epilog = f"faults: {' '.join(FAULTS)}\n\ntimings: {' '.join(TIMINGS)}\n\nnetworks: {NETWORKS}"
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--count", type=int, default=4 * len(FAULTS))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=split_counts, help="separated by commas; they replace the range")
    parser.add_argument("--jobs", type=int, default=3)
    add_space_arguments(parser)
    parser.add_argument("--interval-ms", type=float, default=100.0, help="between versions")
    parser.add_argument("--search-budget", type=float, default=1.0, help="the share of the usual time for searches")
    parser.add_argument("--worker-count", type=int, default=1)
    parser.add_argument("--list", action="store_true", help="describe each instance that fails")
    parser.add_argument("--show", type=int, metavar="SEED", help="print one instance's faults and versions")
    parser.add_argument("--output", type=Path, help="write each instance's result as a line of JSON")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    space = create_space(arguments)
    options = PipelineOptions(
        arguments.interval_ms,
        worker_count=arguments.worker_count,
        search_budget=arguments.search_budget,
        keeps_entries=True,
    )
    if arguments.show is not None:
        instance, samples = create_instance(arguments.show, START_US, space), []
        print_instance(instance)
        result, errors = asyncio.run(replay_instance(instance, options, lambda _, sample, __: samples.append(sample)))
        print_versions(
            instance.simulation, instance.simulation.tables.sensors["corruption_index"] >= 0, samples, errors
        )
        print_result(result)
        return bool(result.list_failures())
    seeds = arguments.seeds or range(arguments.first_seed, arguments.first_seed + arguments.count)
    run = partial(run_seed, space, options)
    results = [run(seeds[0])]  # Loads the kernels once, before the processes fork.
    with ProcessPoolExecutor(arguments.jobs) as pool:
        results += pool.map(run, seeds[1:])
    for result in results:
        if result.exception or (arguments.list and result.list_failures()):
            print_result(result)
    print_report(results)
    if arguments.output:
        arguments.output.write_text("".join(json.dumps(asdict(result)) + "\n" for result in results))
    return any(result.list_failures() for result in results)


if __name__ == "__main__":
    sys.exit(main())
