"""Sigmas of the versions at the time of a step, which no periodic reading shows yet."""

from pathlib import Path

import numpy as np

from benchmarks.replay.pipeline import START_US
from benchmarks.replay.step_versions import measure_outlier_fractions
from gridtwin.estimation.measurements.lag import compute_step_ratio
from gridtwin.estimation.parameters import MAX_STEP_RATIO
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.overrides import apply_overrides

SCALED_NORMAL_DAY = [
    "warmup_s=6",
    "duration_s=30",
    "grid.seed=1",
    "grid.bus_count=1000",
    "grid.sensor_count=37000",
    "grid.gateway_count=160",
    "grid.area_count=8",
    "traffic.readings_per_s=53000",
    "events.load_steps_per_s=3",
    "events.breaker_operations_per_s=0.25",
]


async def test_99_percent_of_the_values_are_within_three_sigmas_at_the_time_of_a_step():
    scenario = apply_overrides(load_scenario(Path(__file__).parents[2] / "scenarios/normal.toml"), SCALED_NORMAL_DAY)
    first_fractions, _ = await measure_outlier_fractions(Simulation(scenario, 1, START_US), 22)
    assert np.mean(first_fractions) <= 0.01


def test_only_steps_above_their_time_average_widen_the_lag_term():
    assert compute_step_ratio(np.zeros((8, 2))) == 1
    assert compute_step_ratio(np.full((8, 2), 5.0)) == 1
    assert compute_step_ratio(np.array([[0.0, 5.0]] * 8)) == 1
    assert compute_step_ratio(np.array([[900.0, 20.0]] + [[0.0, 0.0]] * 7)) == MAX_STEP_RATIO
