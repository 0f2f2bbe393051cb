"""Replays a scenario through the telemetry table and the estimator in one process, in virtual time.

    python -m benchmarks.replay.scenario scenarios/storm.toml --seed 3 --interval-ms 600 --lateness-ms 500

The result depends only on the arguments. It applies the benchmark's checks to every version, and compares the
benchmark's five samples and the versions with the largest errors with the reference estimate.
"""

import argparse
import asyncio
import copy
import math
from collections import Counter

import numpy as np
from msgspec.structs import replace

from benchmarks.replay.pipeline import START_US, Pipeline, PipelineOptions
from gridtwin.model.state import Label
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation, StepKind
from gridtwin.verification.accuracy import RESOLUTIONS, SampleEvaluation
from gridtwin.verification.check_state import Observable, StateChecker
from gridtwin.verification.clock import format_offset
from gridtwin.verification.false_values import ErrorMonitor
from gridtwin.verification.inspector import plan_samples
from gridtwin.verification.subscriber import STEP_SHARE
from gridtwin.verification.summary import Findings

SIGMA_LIMITS = np.array([0.02, 9.0, 5.0, 5.0, 5.0, 5.0])


def compute_errors(state, truth):
    """Return (absolute error, sigma) for voltages, angles, P and Q injections, and P and Q flows."""
    buses, flows = state.buses["value"] - truth.buses, state.branches["value"][:, :4] - truth.branches[:, :4]
    buses[:, 1] = (buses[:, 1] + 180) % 360 - 180
    errors = [(np.abs(buses[:, column]), state.buses["sigma"][:, column].copy()) for column in range(4)]
    return errors + [
        (np.abs(flows[:, part::2]).ravel(), state.branches["sigma"][:, part:4:2].ravel()) for part in (0, 1)
    ]


class Replay:
    def __init__(self, options):
        self.options, scenario = options, load_scenario(options.scenario)
        if options.readings_per_s:
            scenario = replace(scenario, traffic=replace(scenario.traffic, readings_per_s=options.readings_per_s))
        self.simulation = simulation = Simulation(scenario, options.seed, START_US)
        names = PipelineOptions.__dataclass_fields__
        self.pipeline = Pipeline(simulation, PipelineOptions(**{k: v for k, v in vars(options).items() if k in names}))
        self._monitor = ErrorMonitor(simulation)
        self.findings = Findings()
        self._checker = StateChecker(simulation.system, self.findings)
        self._observable = Observable(simulation.system, np.ones(len(simulation.system.sensors), bool))
        self.steps = simulation.get_steps()
        self.shown_at_us, self.missed_counts = np.zeros(len(self.steps), np.int64), np.zeros(len(self.steps), int)
        self._planned_us = [time_us for time_us, _ in plan_samples(simulation)]
        self.samples, self.worst_samples, self.rows = [], [], []

    async def run(self, inspect=None):
        """`inspect` is called with (replay, as_of_us, frames, state, truth) after each measured version."""
        simulation, options = self.simulation, self.options
        start_us = simulation.measurement_start_us + round(options.start_s * 1e6)
        end_us = min(simulation.end_us, simulation.measurement_start_us + round(options.end_s * 1e6))
        async for sample, frames in self.pipeline.generate_versions(start_us - 4_000_000, end_us):
            if sample.as_of_us >= start_us:
                truth = simulation.get_truth(sample.as_of_us)
                self._record_version(replace(sample, version=len(self.rows)), truth)
                if inspect:
                    inspect(self, sample.as_of_us, frames, sample.state, truth)
        self._monitor.finish(self.findings)

    def _record_version(self, sample, truth):
        state, context = sample.state, format_offset(self.simulation, sample.as_of_us)
        self._checker.check(state, self._observable, context)
        self._record_steps(sample)
        self._monitor.add_version(state, sample.as_of_us, sample.received_at_us)
        errors = compute_errors(state, truth)
        scores = [
            error[sigma > 5 * step] / sigma[sigma > 5 * step]
            for (error, sigma), step in zip(errors, RESOLUTIONS[:6], strict=True)
        ]
        squares = [
            np.nansum(error[sigma < limit] ** 2) for (error, sigma), limit in zip(errors, SIGMA_LIMITS, strict=True)
        ]
        count, random_count = sum(np.isfinite(sigma).sum() for _, sigma in errors), sum(map(len, scores))
        row = {
            "one_sigma": sum((score < 1).sum() for score in scores) / max(random_count, 1),
            "beyond_three_sigma_percent": 100 * sum((score > 3).sum() for score in scores) / max(count, 1),
            "beyond_ten_sigma": sum((score > 10).sum() for score in scores),
            "voltage_rms": 1e3 * np.sqrt(squares[0] / len(state.buses)),
            "power_rms": np.sqrt(sum(squares[2:]) / sum(len(error) for error, _ in errors[2:])),
            "unknown_percent": 100 * (1 - count / sum(len(error) for error, _ in errors)),
            "unknown_breakers": (state.breakers["label"] == Label.UNKNOWN).sum(),
            "wrong_breakers": len(self._monitor.versions[-1].breakers),
            "age_s": (sample.received_at_us - sample.as_of_us) / 1e6,
            "rounds": self.pipeline.workers.round_count,
            "cpu_ms": 1e3 * self.pipeline.attempt_cpu_s,
            "deferred_cpu_ms": 1e3 * self.pipeline.deferred_cpu_s,
        }
        self.rows.append(row)
        if self.options.verbose:
            print(context, " ".join(f"{name}={value:.3g}" for name, value in row.items()), flush=True)
        if self._planned_us and self._planned_us[0] <= sample.as_of_us:
            self._planned_us.pop(0)
            self.samples.append(sample)
        self.worst_samples = [
            max([sample, *self.worst_samples], key=lambda item: self.rows[item.version][name])
            for name in ("voltage_rms", "power_rms")
        ]

    def _record_steps(self, sample):
        steps, state = self.steps, sample.state
        first_us = self.simulation.measurement_start_us + self.options.start_s * 1e6
        is_pending = (steps["event_time_us"] <= sample.as_of_us) & (sample.as_of_us < steps["hold_until_us"])
        for index in np.flatnonzero(is_pending & (self.shown_at_us == 0) & (steps["event_time_us"] > first_us)):
            step = steps[index]
            if step["kind"] == StepKind.BREAKER:
                is_shown = state.breakers["position"][step["element_index"]] == step["after"]
            else:
                value = state.buses["value"][step["element_index"], 2]
                is_shown = (value - step["before"]) / (step["after"] - step["before"]) >= STEP_SHARE
            self.shown_at_us[index] = sample.received_at_us * is_shown
            self.missed_counts[index] += not is_shown

    def print_report(self):
        simulation = self.simulation
        for name in self.rows[0]:
            values = [row[name] for row in self.rows]
            percentiles = "/".join(f"{value:.3g}" for value in np.percentile(values, [50, 90, 99, 100]))
            print(f"{name}: mean {np.mean(values):.4g}, p50/p90/p99/max {percentiles}")
        print("rounds:", sorted(Counter(row["rounds"] for row in self.rows).items()))
        is_timed = (self.shown_at_us > 0) | (self.missed_counts > 0)
        for kind in StepKind:
            if not (is_selected := is_timed & (self.steps["kind"] == kind)).any():
                continue
            delays_ms = np.where(self.shown_at_us, (self.shown_at_us - self.steps["flush_time_us"]) / 1e3, 1e9)
            percentiles = np.percentile(delays_ms[is_selected], [50, 90, 99, 100], method="higher").round()
            print(f"{kind.name} steps: p50/p90/p99/max ms {percentiles}, versions missed:", end=" ")
            print(sorted(Counter(self.missed_counts[is_selected].tolist()).items()))
        print(*(f"{name}={value:.3g}" for name, value in (self.findings.maxima | self.findings.sums).items()))
        for sample in [*self.samples, *self.worst_samples] if self.options.reference else []:
            findings, own = Findings(), copy.copy(simulation)
            evaluation = SampleEvaluation(own, sample)
            evaluation.measure(findings)
            evaluation.check_inferred_labels(self.findings)
            sums = findings.sums
            print(
                f"{format_offset(simulation, sample.as_of_us)} error_ratio={evaluation.compute_error_ratio() or 0:.2f}",
                f"coverage={sums['covered_value_count'] / sums['determinable_value_count']:.4f}",
                f"three_sigma={sums['three_sigma_count'] / sums['published_value_count']:.4f}",
                f"one_sigma={sums['one_sigma_count'] / sums['random_value_count']:.3f}",
            )
        print(
            "violations:", self.findings.violation_counts, *(f"\n{items}" for items in self.findings.examples.values())
        )


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    for name, default in (
        ("seed", 1),
        ("timing-seed", 0),
        ("worker-count", 1),
        ("readings-per-s", 0),
        ("start-s", 0.0),
        ("end-s", 1e9),
        ("interval-ms", 50.0),
        ("search-budget", 1.0),
        ("lag-ms", 120.0),
        ("lateness-ms", 0.0),
        ("gateway-speed", math.inf),
        ("gap-probability", 0.0),
        ("cancellation-probability", 0.0),
        ("missing-shard-probability", 0.0),
    ):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--fixed-lag", action="store_true")
    parser.add_argument("--reference", action="store_true")
    parser.add_argument("--verbose", action="store_true")
    return parser.parse_args(arguments)


if __name__ == "__main__":
    replay = Replay(parse_options())
    asyncio.run(replay.run())
    replay.print_report()
