"""Measures the sigmas of the first version after each power flow, against those of the other versions.

Without --interval-ms, the as-of times resemble the sequencer's for grouped steps. See journal/attempt-scheduling.md.
"""

import argparse
import asyncio
from itertools import pairwise

import numpy as np

from benchmarks.replay.fleet import GatewayFleet
from benchmarks.replay.pipeline import START_US
from benchmarks.replay.workers import WorkerGroup
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.table import TelemetryTable
from gridtwin.verification.accuracy import RESOLUTIONS
from gridtwin.verification.field import flatten_tables, get_reference_grid, get_true_quantities
from gridtwin.verification.network import get_kind_offsets

LAG_US = 130_000
FOLLOW_UP_OFFSETS_US = (80_000, *range(240_000, 5_000_000, 200_000))
STEP_NOTICE_US = 100_000


def list_step_as_of_times_us(flow_times_us):
    times_us = []
    for flow_us, next_flow_us in pairwise(-(-flow_times_us // 1000) * 1000):
        follow_ups_us = flow_us + np.array(FOLLOW_UP_OFFSETS_US)
        times_us += [int(flow_us), *follow_ups_us[follow_ups_us < next_flow_us - STEP_NOTICE_US].tolist()]
    return sorted(set(times_us))


def compute_outlier_fraction(simulation, state, as_of_us):
    """Return the fraction of the published values that are over 3 sigma from truth, without exemptions."""
    grid = get_reference_grid(simulation, as_of_us)
    value, sigma = (flatten_tables(grid, state.buses[name], state.branches[name]) for name in ("value", "sigma"))
    error = np.abs(value - get_true_quantities(grid, simulation.get_truth(as_of_us)))
    is_outlier = error > 3 * sigma + RESOLUTIONS.repeat(np.diff(get_kind_offsets(grid)))
    return is_outlier[np.isfinite(error)].mean()


def generate_frames(simulation, end_s, interval_ms=None):
    """Yield each attempt's as-of time, the next one's, whether a power flow has preceded it, and its frames."""
    start_us, end_us = START_US + 2_000_000, START_US + round(end_s * 1e6)
    flows_us = np.asarray(simulation.flow_times_us)
    flows_us = flows_us[(flows_us > start_us) & (flows_us < end_us)]
    times_us = range(start_us, end_us, interval_ms * 1000) if interval_ms else list_step_as_of_times_us(flows_us)
    fleet = GatewayFleet(simulation, 0.0, np.random.default_rng(0), np.inf)
    areas = range(simulation.system.partition.area_count)
    table, previous_us = TelemetryTable(TableLayout(simulation.system), areas, 1), 0
    for as_of_us, next_us in pairwise(times_us):
        for entry in fleet.take_entries(as_of_us + LAG_US):
            table.add_entry(entry)
        is_first, previous_us = ((previous_us < flows_us) & (flows_us <= as_of_us)).any(), as_of_us
        yield as_of_us, next_us, is_first, dict(enumerate(table.build_frames(areas, as_of_us)))


async def measure_outlier_fractions(simulation, end_s, interval_ms=None):
    """Return the outlier fractions of the first versions after a power flow, and those of the others."""
    workers, first_fractions, other_fractions = WorkerGroup(simulation.system, 1, None), [], []
    for as_of_us, next_us, is_first, frames in generate_frames(simulation, end_s, interval_ms):
        state = await workers.run_attempt(as_of_us, frames)
        workers.run_deferred_searches(2 * (next_us - as_of_us) / 1e3)
        if as_of_us >= simulation.measurement_start_us:
            fraction = compute_outlier_fraction(simulation, state, as_of_us)
            (first_fractions if is_first else other_fractions).append(fraction)
    return first_fractions, other_fractions


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--end-s", type=float, default=22.0)
    parser.add_argument("--interval-ms", type=int)
    options = parser.parse_args()
    simulation = Simulation(load_scenario(options.scenario), options.seed, START_US)
    results = asyncio.run(measure_outlier_fractions(simulation, options.end_s, options.interval_ms))
    for name, fractions in zip(("first", "other"), results, strict=True):
        print(f"{len(fractions)} {name} versions: mean {np.mean(fractions):.2%}, maximum {max(fractions):.2%}")
