"""Measures the estimator's CPU time on recorded frames, and prints digests that show whether its results have changed.

    python -m benchmarks.replay.attempts record storm.frames scenarios/storm.toml --end-s 4 --interval-ms 100
    python -m benchmarks.replay.attempts record-steps storm.frames scenarios/storm.toml --end-s 9
    python -m benchmarks.replay.attempts run storm.frames --worker-count 8

`record-steps` chooses as-of times as the sequencer does for steps.
All workers share one core, and each has a virtual clock that only its own CPU time and the arrival of messages advance.
So the critical path is that of workers on their own cores, with messages that take no time. A recording is a
pickle, so run only your own.
"""

from gridtwin.runtime.process import configure_environment, retain_freed_memory

configure_environment()
retain_freed_memory()

import argparse  # noqa: E402
import asyncio  # noqa: E402
import copy  # noqa: E402
import cProfile  # noqa: E402
import gc  # noqa: E402
import pickle  # noqa: E402
import pstats  # noqa: E402
import sys  # noqa: E402
import time  # noqa: E402
from contextlib import nullcontext  # noqa: E402
from dataclasses import fields, replace  # noqa: E402
from pathlib import Path  # noqa: E402

import numpy as np  # noqa: E402
from numpy.lib.recfunctions import repack_fields  # noqa: E402
from xxhash import xxh3_64  # noqa: E402

from benchmarks.replay import scenario  # noqa: E402
from benchmarks.replay.pipeline import START_US  # noqa: E402
from benchmarks.replay.step_versions import generate_frames  # noqa: E402
from benchmarks.replay.workers import IDLE_STEPS_PER_MS  # noqa: E402
from gridtwin.estimation.boundary.placement import assign_areas  # noqa: E402
from gridtwin.estimation.compilation import interpret_stages  # noqa: E402
from gridtwin.estimation.estimator import Estimator  # noqa: E402
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, EXCLUDED_DTYPE, QUANTITY_DTYPE  # noqa: E402
from gridtwin.model.state import concatenate_states  # noqa: E402
from gridtwin.model.storage import load_system, save_system  # noqa: E402
from gridtwin.simulator.scenario import load_scenario  # noqa: E402
from gridtwin.simulator.simulation import Simulation  # noqa: E402

DTYPES = {
    "quantities": QUANTITY_DTYPE,
    "breakers": BREAKER_EVIDENCE_DTYPE,
    "excluded": EXCLUDED_DTYPE,
    "gateway_age_us": np.dtype(np.int32),
}


def get_model_path(path):
    return path.with_name(f"{path.name}.model")


def record_frames(path, arguments):
    replay, attempts = scenario.Replay(scenario.parse_options(arguments)), []
    workers = replay.pipeline.workers
    run_attempt = workers.run_attempt

    async def run_recorded(as_of_us, frames):
        attempts.append((as_of_us, copy.deepcopy(frames)))
        return await run_attempt(as_of_us, frames)

    workers.run_attempt = run_recorded
    asyncio.run(replay.run())
    save_attempts(path, replay.simulation, attempts)


def record_step_frames(path, arguments):
    options = scenario.parse_options(arguments)
    simulation = Simulation(load_scenario(options.scenario), options.seed, START_US)
    end_s = min(simulation.scenario.warmup_s + options.end_s, simulation.scenario.length_us / 1e6)
    attempts = [(as_of_us, copy.deepcopy(frames)) for as_of_us, *_, frames in generate_frames(simulation, end_s)]
    save_attempts(path, simulation, attempts)


def save_attempts(path, simulation, attempts):
    save_system(simulation.system, get_model_path(path))
    path.write_bytes(pickle.dumps((simulation.measurement_start_us, attempts)))


class _Wait:
    def __await__(self):
        yield self


class TimedExchange:
    """Implements `Exchange`, and keeps its worker's CPU time and virtual clock."""

    def __init__(self, index, mailboxes):
        self._index, self._mailboxes = index, mailboxes
        self.cpu_s = self.wait_s = self._resumed_s = 0.0

    def _read_clock(self):
        return self.cpu_s + self.wait_s + time.thread_time() - self._resumed_s

    def run_step(self, function, *arguments):
        self._resumed_s = time.thread_time()
        try:
            return function(*arguments)
        finally:
            self.cpu_s += time.thread_time() - self._resumed_s

    def send(self, worker_index, tag, payload):
        self._mailboxes[self._index, worker_index, tag] = self._read_clock(), payload

    async def receive(self, worker_index, tag):
        while (worker_index, self._index, tag) not in self._mailboxes:
            await _Wait()
        sent_s, payload = self._mailboxes.pop((worker_index, self._index, tag))
        self.wait_s += max(sent_s - self._read_clock(), 0.0)
        return payload

    def poll(self, worker_index, tag):
        return self._mailboxes.pop((worker_index, self._index, tag), (0, None))[1]


def run_attempt(estimators, area_worker, as_of_us, frames):
    """Return the states, the checkpoints, and each worker's exchange."""
    mailboxes, states, checkpoints = {}, {}, {}
    exchanges = [TimedExchange(index, mailboxes) for index in range(len(estimators))]

    async def run_worker(index):
        own = await estimators[index].estimate(as_of_us, frames, area_worker, index, exchanges[index])
        states.update(own)
        checkpoints.update(estimators[index].create_checkpoints(own))

    pending = {index: run_worker(index) for index in range(len(estimators))}
    while pending:
        for index, coroutine in list(pending.items()):
            try:
                while exchanges[index].run_step(coroutine.send, None) is None:
                    pass
            except StopIteration:
                del pending[index]
    return states, checkpoints, exchanges


def digest_attempt(states, checkpoints):
    digest, state = xxh3_64(), concatenate_states([states[area] for area in sorted(states)])
    for table in fields(state):
        digest.update(repack_fields(getattr(state, table.name)).tobytes())
    return digest.hexdigest(), xxh3_64(b"".join(checkpoints[area] for area in sorted(checkpoints))).hexdigest()


def collect_cells(states):
    state = concatenate_states([states[area] for area in sorted(states)])
    return np.concatenate([state.buses.ravel(), state.branches.ravel()])


def compare_cells(cells, reference):
    """For a change that rounds differently. Each array has a row for every tenth attempt."""
    is_known = (cells["sigma"] > 0) & (reference["sigma"] > 0)
    shifts = np.abs(cells["value"] - reference["value"])[is_known] / reference["sigma"][is_known]
    ratios = cells["sigma"][is_known] / reference["sigma"][is_known]
    print("shift in sigmas: p50/p99/p99.99", *np.percentile(shifts, [50, 99, 99.99]).round(6))
    print("sigma ratio: p0.01/p1/p50/p99/p99.99", *np.percentile(ratios, [0.01, 1, 50, 99, 99.99]).round(4))
    print("other labels:", np.count_nonzero(cells["label"] != reference["label"]), "of", cells.size)


def load_attempts(path):
    """Return the measurement's start, and the attempts. Their frames get the dtype objects that decoded ones have."""
    start_us, attempts = pickle.loads(path.read_bytes())
    for _, frames in attempts:
        for area, frame in frames.items():
            frames[area] = replace(frame, **{name: getattr(frame, name).view(dtype) for name, dtype in DTYPES.items()})
    return start_us, attempts


def replay_frames(options):
    system, (start_us, attempts) = load_system(get_model_path(options.path)), load_attempts(options.path)
    estimators = [Estimator(system) for _ in range(options.worker_count)]
    area_worker, profile = assign_areas(system.partition, options.worker_count), cProfile.Profile()
    for index, estimator in enumerate(estimators):
        estimator.prepare_searches(np.flatnonzero(area_worker == index))
    gc.freeze()
    worker_cpu_s = []
    rows, digests, cells, previous_us = [], [], [], attempts[0][0]
    for as_of_us, frames in attempts[: options.attempt_count]:
        start_s = time.thread_time()
        for _ in range(round(IDLE_STEPS_PER_MS * (as_of_us - previous_us) / 1e3)):
            if not sum(estimator.advance_deferred_search() for estimator in estimators):
                break
        search_s, previous_us = time.thread_time() - start_s, as_of_us
        if options.profile and as_of_us >= start_us:
            profile.enable()
        with interpret_stages() if options.interpret else nullcontext():
            states, checkpoints, exchanges = run_attempt(estimators, area_worker, as_of_us, frames)
        profile.disable()
        digests.append(" ".join(digest_attempt(states, checkpoints)))
        if len(digests) % 10 == 0:
            cells.append(collect_cells(states))
        if as_of_us >= start_us:
            cpu_s = [exchange.cpu_s for exchange in exchanges]
            worker_cpu_s.append(cpu_s)
            path_s = max(exchange.cpu_s + exchange.wait_s for exchange in exchanges)
            rows.append((np.mean(cpu_s), max(cpu_s), path_s, search_s / len(cpu_s), estimators[0].round_count / 1e3))
    names = "mean_worker_ms", "slowest_worker_ms", "critical_path_ms", "search_ms", "rounds"
    for name, values in zip(names, 1e3 * np.transpose(rows), strict=True):
        print(f"{name}: mean {values.mean():.2f}, p50/p90/max", *np.percentile(values, [50, 90, 100]).round(1))
    print(
        "each worker's mean:", *(1e3 * np.mean(worker_cpu_s, axis=0)).round(1), "with areas", *np.bincount(area_worker)
    )
    print("digest:", xxh3_64("".join(digests).encode()).hexdigest())
    if options.digests:
        options.digests.write_text("\n".join(digests) + "\n")
    if options.save:
        np.save(options.save, cells)
    if options.compare:
        compare_cells(np.array(cells), np.load(options.compare)[: len(cells)])
    if options.profile:
        print_profile(profile, len(rows) * options.worker_count, options.profile)


def print_profile(profile, attempt_count, row_count):
    print("calls, own ms and cumulative ms for each worker and attempt")
    rows = sorted(pstats.Stats(profile).stats.items(), key=lambda item: -item[1][3])
    for (path, _, name), (_, call_count, own_s, total_s, _) in rows[:row_count]:
        times = (f"{1e3 * time_s / attempt_count:6.2f}" for time_s in (own_s, total_s))
        print(f"{call_count / attempt_count:7.1f}", *times, f"{Path(path).name}:{name[:60]}")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--worker-count", type=int, default=8)
    parser.add_argument("--attempt-count", type=int)
    parser.add_argument("--profile", type=int, default=0, help="the number of functions to list")
    parser.add_argument("--interpret", action="store_true", help="lets --profile list the kernels")
    parser.add_argument("--digests", type=Path, help="a file for each attempt's digests of states and checkpoints")
    parser.add_argument("--save", type=Path, help="a .npy file for the values of every tenth attempt")
    parser.add_argument("--compare", type=Path, help="a file from --save")
    return parser.parse_args(sys.argv[2:])


if __name__ == "__main__":
    if sys.argv[1:2] == ["record"]:
        record_frames(Path(sys.argv[2]), sys.argv[3:])
    elif sys.argv[1:2] == ["record-steps"]:
        record_step_frames(Path(sys.argv[2]), sys.argv[3:])
    else:
        replay_frames(parse_options())
