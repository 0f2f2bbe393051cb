"""Replays a scenario through the telemetry table and the estimator in one process, in virtual time.

    python experiments/replay_estimator.py scenarios/storm.toml --seed 3 --interval-ms 600 --lateness-ms 500

The result depends only on the arguments. It applies the benchmark's checks to every version, and compares the
benchmark's five samples and the versions with the largest errors with the reference estimate.
"""

import argparse
import asyncio
import contextlib
import copy
import time
from collections import Counter, deque

import numpy as np
from msgspec.structs import replace

from gridtwin.estimation.boundary.exchange import create_memory_exchanges
from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.estimation.estimator import Estimator
from gridtwin.model.sensors import MAX_READING_AGE_US, Quality
from gridtwin.model.state import Label, concatenate_states
from gridtwin.protocol import batch
from gridtwin.simulator.encoding import encode_flushes
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation, StepKind
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.table import TelemetryTable
from gridtwin.verification.accuracy import SampleEvaluation
from gridtwin.verification.check_state import Observable, StateChecker
from gridtwin.verification.clock import format_offset
from gridtwin.verification.inspector import plan_samples
from gridtwin.verification.records import WRONG_BREAKER_DTYPE, StateSample
from gridtwin.verification.simulated_field import SimulatedField
from gridtwin.verification.subscriber import STEP_SHARE
from gridtwin.verification.summary import Findings
from gridtwin.versions.lateness import LagController, LatenessMeter

START_US = 1_800_000_000_000_000
PROCESS_COUNT = 8
"""The gateways of one simulated process are late together."""
DELIVERY_US = 5_000
GROUP_COMMIT_US = 20_000
RESOLUTIONS = np.array([1e-6, 1e-4, 1e-3, 1e-3, 1e-3, 1e-3])
SIGMA_LIMITS = np.array([0.02, 9.0, 5.0, 5.0, 5.0, 5.0])


def split_message(header, body):
    """Return `body` as batches of at most MAX_BODY_SIZE, with copies of `header`."""
    if len(body) <= batch.MAX_BODY_SIZE:
        return header.tobytes() + body
    parts = []
    for start in range(0, len(body), batch.MAX_BODY_SIZE):
        part = body[start : start + batch.MAX_BODY_SIZE]
        header["size"], header["reading_count"] = batch.HEADER_SIZE + len(part), len(part) // batch.READING_SIZE
        parts += [header.tobytes(), part]
    return b"".join(parts)


class GatewayFleet:
    """Adds each flush to a table at its time of arrival."""

    def __init__(self, simulation, lateness_ms, random):
        self._simulation, gateway_count = simulation, len(simulation.tables.gateways)
        self.table = TelemetryTable(TableLayout(simulation.system), range(simulation.system.partition.area_count), 1)
        self._phase_us = simulation.tables.gateways["phase_us"]
        self._groups = [np.arange(index, gateway_count, PROCESS_COUNT, np.int32) for index in range(PROCESS_COUNT)]
        self._groups = [group[np.argsort(self._phase_us[group])] for group in self._groups]
        self._queues = [deque() for _ in self._groups]
        self._lateness_us = random.exponential(
            1e3 * lateness_ms, (PROCESS_COUNT, simulation.scenario.length_us // 10**6 + 9)
        )
        self._flush_index = 0

    def _encode_flush(self, process):
        simulation, gateways = self._simulation, self._groups[process]
        interval_us, offset_us = simulation.scenario.flush_interval_us, simulation.clock_offset_us[gateways]
        flushes, readings = simulation.traffic.generate_flushes(gateways, self._flush_index)
        end_us = self._flush_index * interval_us + self._phase_us[gateways]
        is_future = offset_us > batch.MAX_CLOCK_LEAD_US
        for flush in flushes[is_future]:
            readings["quality"][flush["start"] : flush["end"]] |= np.uint8(Quality.FUTURE)
        bodies, times_us = encode_flushes(flushes, readings, end_us - interval_us)
        headers, epoch_us = np.zeros(len(gateways), batch.HEADER_DTYPE), START_US + offset_us
        headers["reading_count"] = flushes["end"] - flushes["start"]
        headers["size"] = batch.HEADER_SIZE + headers["reading_count"] * batch.READING_SIZE
        headers["gateway_index"], headers["base_time_us"] = gateways, epoch_us + times_us[:, 0]
        headers["flags"] = is_future * batch.HAS_FUTURE_READINGS
        headers["newest_offset_us"] = np.where(is_future | (headers["reading_count"] == 0), -1, np.diff(times_us)[:, 0])
        headers["reported_until_us"] = (epoch_us + end_us) * ~is_future
        headers["reported_from_us"] = epoch_us + end_us - np.where(flushes["lost_status_count"], 0, interval_us)
        messages = [
            split_message(headers[row : row + 1], bodies[start * batch.READING_SIZE : end * batch.READING_SIZE])
            if is_online
            else b""
            for row, (start, end, _, is_online, _) in enumerate(flushes.tolist())
        ]
        knots_us = self._lateness_us[process]
        lateness_us = np.interp(end_us, 1e6 * np.arange(len(knots_us)), knots_us)
        committed_at_us = np.ceil((end_us + lateness_us + 2_500 * process) / GROUP_COMMIT_US) * GROUP_COMMIT_US
        arrivals_us = START_US + committed_at_us - 2_500 * process + DELIVERY_US
        self._queues[process].append([np.maximum.accumulate(arrivals_us), messages])

    def deliver_flushes(self, now_us):
        while START_US + self._flush_index * self._simulation.scenario.flush_interval_us <= now_us:
            for process in range(PROCESS_COUNT):
                self._encode_flush(process)
            self._flush_index += 1
        for queue in self._queues:
            while queue:
                arrivals_us, messages = queue[0]
                count = int(np.searchsorted(arrivals_us, now_us, side="right"))
                self.table.add_entry(b"".join(messages[:count])) if any(messages[:count]) else None
                if count < len(messages):
                    queue[0] = [arrivals_us[count:], messages[count:]]
                    break
                queue.popleft()


class WorkerGroup:
    """Runs attempts on estimators that share an event loop."""

    def __init__(self, system, worker_count, random):
        self._system, self._random = system, random
        self.estimators = [Estimator(system) for _ in range(worker_count)]
        self._active = list(self.estimators)
        self.area_worker = assign_areas(system.partition, worker_count)
        self._states = {}

    def get_area(self, area):
        return self._active[self.area_worker[area]].get_area(int(area))

    @property
    def round_count(self):
        return self._active[0].round_count

    async def run_attempt(self, as_of_us, frames):
        exchanges = create_memory_exchanges(len(self._active))
        calls = [
            estimator.estimate(as_of_us, frames, self.area_worker, index, exchanges[index])
            for index, estimator in enumerate(self._active)
        ]
        self._states = {area: state for part in await asyncio.gather(*calls) for area, state in part.items()}
        return concatenate_states([self._states[area] for area in sorted(self._states)])

    async def cancel_attempt(self, as_of_us, frames):
        """Cancel an attempt at a random point, then start a generation with a random subset of the workers."""
        states, task = self._states, asyncio.create_task(self.run_attempt(as_of_us, frames))
        for _ in range(self._random.integers(1, 25)):
            await asyncio.sleep(0)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        owners = [self._active[worker] for worker in self.area_worker]
        excluded = self._random.integers(2 * len(self.estimators)) if len(self.estimators) > 1 else 1
        self._active = [estimator for index, estimator in enumerate(self.estimators) if index != excluded]
        self.area_worker, self._states = assign_areas(self._system.partition, len(self._active)), states
        for area, state in states.items():
            if (estimator := self._active[self.area_worker[area]]) is not owners[area]:
                estimator.adopt(area, state)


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
        self._random = np.random.default_rng(options.timing_seed)
        self.fleet = GatewayFleet(simulation, options.lateness_ms, self._random)
        self.workers = WorkerGroup(simulation.system, options.worker_count, self._random)
        self.findings = Findings()
        self._checker = StateChecker(simulation.system, self.findings)
        self._observable = Observable(simulation.system, np.ones(len(simulation.system.sensors), bool))
        self.steps = simulation.get_steps()
        self.shown_at_us, self.missed_counts = np.zeros(len(self.steps), np.int64), np.zeros(len(self.steps), int)
        self._changes = simulation.get_breaker_changes()
        self.wrong_since_us, self.wrong_periods, self._previous_version = {}, [], None
        self._planned_us = [time_us for time_us, _ in plan_samples(simulation)]
        self.samples, self.worst_samples, self.rows = [], [], []

    async def run(self, inspect=None):
        """`inspect` is called with (replay, as_of_us, frames, state, truth) after each measured version."""
        options, simulation, random = self.options, self.simulation, self._random
        areas = range(simulation.system.partition.area_count)
        now_us, start_us = START_US + 500_000, simulation.measurement_start_us + round(options.start_s * 1e6)
        as_of_us, meter, controller = 0, LatenessMeter(), LagController()
        while now_us < min(simulation.end_us, simulation.measurement_start_us + options.end_s * 1e6):
            lagged_us = now_us - round(options.lag_ms * 1e3)
            as_of_us = max(lagged_us - controller.extra_lag_us, as_of_us + 1000)
            self.fleet.deliver_flushes(now_us)
            duration_us = round(options.interval_ms * 1e3 * random.uniform(0.7, 1.3))
            duration_us += round(random.uniform(1e6, 4e6)) * (random.random() < options.gap_probability)
            if as_of_us < start_us - 4_000_000:
                self.fleet.table.advance_time(as_of_us)
                now_us += 200_000
                continue
            now_us += duration_us
            frames = dict(enumerate(self.fleet.table.build_frames(areas, as_of_us)))
            if random.random() < options.missing_shard_probability:
                shard = random.integers(4)
                frames = {area: frame for area, frame in frames.items() if area % 4 != shard}
            if random.random() < options.cancellation_probability:
                await self.workers.cancel_attempt(as_of_us, frames)
                continue
            cpu_s = time.process_time()
            state = await self.workers.run_attempt(as_of_us, frames)
            cpu_s = time.process_time() - cpu_s
            counts = [] if options.fixed_lag else meter.count_gateways(as_of_us, frames)
            if controller.record_attempt(now_us / 1e6, lagged_us - as_of_us, [counts]) and as_of_us >= start_us:
                truth = simulation.get_truth(as_of_us)
                self._record_version(StateSample(len(self.rows), as_of_us, now_us, state), truth, cpu_s)
                if inspect:
                    inspect(self, as_of_us, frames, state, truth)
        self.wrong_periods += [(breaker, since_us, now_us) for breaker, since_us in self.wrong_since_us.items()]

    def _record_version(self, sample, truth, cpu_s):
        state, context = sample.state, format_offset(self.simulation, sample.as_of_us)
        self._checker.check(state, self._observable, context)
        self._record_steps(sample)
        self._record_breakers(sample, truth)
        errors = compute_errors(state, truth)
        scores = [
            error[sigma > 5 * step] / sigma[sigma > 5 * step]
            for (error, sigma), step in zip(errors, RESOLUTIONS, strict=True)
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
            "wrong_breakers": len(self.wrong_since_us),
            "age_s": (sample.received_at_us - sample.as_of_us) / 1e6,
            "rounds": self.workers.round_count,
            "cpu_ms": 1e3 * cpu_s,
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

    def _record_breakers(self, sample, truth):
        """A position is wrong from its true change, or from its display, until it is corrected or expires."""
        breakers, changes, now_us = sample.state.breakers, self._changes, sample.received_at_us
        expires_at_us = sample.as_of_us + MAX_READING_AGE_US - breakers["evidence_age_us"].astype(np.int64)
        is_wrong = (breakers["label"] != Label.UNKNOWN) & (breakers["position"] != truth.breaker_positions)
        is_wrong &= expires_at_us > now_us
        previous_as_of_us, previous_expiries_us = self._previous_version or (sample.as_of_us, expires_at_us)
        for breaker in list(self.wrong_since_us):
            if not is_wrong[breaker] or previous_expiries_us[breaker] < now_us:
                end_us = min(now_us, previous_expiries_us[breaker])
                self.wrong_periods.append((breaker, self.wrong_since_us.pop(breaker), end_us))
        is_recent = (previous_as_of_us < changes["time_us"]) & (changes["time_us"] <= sample.as_of_us)
        is_recent &= previous_expiries_us[changes["breaker_index"]] >= now_us
        changed_at_us = dict(changes[is_recent][["breaker_index", "time_us"]].tolist())
        for breaker in np.flatnonzero(is_wrong).tolist():
            self.wrong_since_us.setdefault(breaker, changed_at_us.get(breaker, now_us))
        self._previous_version = sample.as_of_us, expires_at_us * (breakers["label"] != Label.UNKNOWN)

    def print_report(self):
        simulation = self.simulation
        for name in self.rows[0]:
            values = [row[name] for row in self.rows]
            percentiles = "/".join(f"{value:.3g}" for value in np.percentile(values, [50, 90, 99, 100]))
            print(f"{name}: mean {np.mean(values):.4g}, p50/p90/p99/max {percentiles}")
        print("rounds:", sorted(Counter(row["rounds"] for row in self.rows).items()))
        is_timed = (self.shown_at_us > 0) | (self.missed_counts > 0)
        for kind in StepKind:
            is_selected = is_timed & (self.steps["kind"] == kind)
            delays_ms = np.where(self.shown_at_us, (self.shown_at_us - self.steps["flush_time_us"]) / 1e3, 1e9)
            percentiles = np.percentile(delays_ms[is_selected], [50, 90, 99, 100], method="higher").round()
            print(f"{kind.name} steps: p50/p90/p99/max ms {percentiles}, versions missed:", end=" ")
            print(sorted(Counter(self.missed_counts[is_selected].tolist()).items()))
        periods = np.array(sorted(self.wrong_periods, key=lambda period: period[1] - period[2]), WRONG_BREAKER_DTYPE)
        for period in periods[:8]:
            breaker, start_us, end_us = period.tolist()
            print(
                f"wrong breaker {breaker}: {(end_us - start_us) / 1e6:.2f} s from {format_offset(simulation, start_us)}"
            )
        for sample in [*self.samples, *self.worst_samples] if self.options.reference else []:
            findings, own = Findings(), copy.copy(simulation)
            evaluation = SampleEvaluation(SimulatedField(own), sample)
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
        ("lag-ms", 120.0),
        ("lateness-ms", 0.0),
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
