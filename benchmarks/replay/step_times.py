"""Compares the step times that log nodes would report with the times of the power flows.

Each wrong time costs an attempt, behind which the true step may wait. See journal/tail-of-steps.md.
"""

import argparse

import numpy as np

from benchmarks.replay.fleet import GROUP_COMMIT_US, GatewayFleet
from benchmarks.replay.pipeline import START_US
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.steps import StepDetector
from gridtwin.telemetry.table import TelemetryTable
from gridtwin.verification.overrides import apply_overrides

WARMUP_US = 3_000_000
MAX_ERROR_US = 1000


def list_reported_times_us(simulation, end_us):
    areas = range(simulation.system.partition.area_count)
    layout = TableLayout(simulation.system, areas)
    fleet, detector = GatewayFleet(simulation, 0, np.random.default_rng(0)), StepDetector(layout)
    slots, times_us = TelemetryTable(layout, areas, START_US).arrays.slots, set()
    for now_us in range(START_US, end_us, GROUP_COMMIT_US):
        for payload in fleet.take_entries(now_us):
            detector.add_entry(payload, slots, now_us - MAX_READING_AGE_US)
            times_us.update(detector.take_step_times_us())
    return np.array(sorted(times_us))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--end-s", type=float, default=30)
    parser.add_argument("--set", action="append", default=[])
    arguments = parser.parse_args()
    scenario = apply_overrides(load_scenario(arguments.scenario), arguments.set)
    simulation = Simulation(scenario, arguments.seed, START_US)
    end_us, flows_us = START_US + round(arguments.end_s * 1e6), np.asarray(simulation.flow_times_us)
    times_us = list_reported_times_us(simulation, end_us)
    times_us = times_us[times_us > START_US + WARMUP_US]
    errors_us = times_us - flows_us[np.abs(times_us[:, None] - flows_us).argmin(axis=1)]
    true_us = np.unique(simulation.get_steps()["event_time_us"])
    true_us = true_us[(true_us > START_US + WARMUP_US) & (true_us < end_us - 200_000)]
    found_count = np.count_nonzero(np.abs(true_us[:, None] - times_us).min(axis=1) <= MAX_ERROR_US)
    print(f"found {found_count} of {len(true_us)} times; the other reports in s, and their errors in ms:")
    wrong = np.column_stack([times_us - simulation.measurement_start_us, errors_us])[np.abs(errors_us) > MAX_ERROR_US]
    print(*(f"{time_us / 1e6:.3f}:{error_us // 1000}" for time_us, error_us in wrong))


if __name__ == "__main__":
    main()
