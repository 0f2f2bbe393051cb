"""Open bugs of the estimate's accuracy and sigmas. Each is in docs/known-issues.md."""

from pathlib import Path

import numpy as np

from benchmarks.replay.pipeline import START_US
from benchmarks.replay.step_versions import measure_outlier_fractions
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.overrides import apply_overrides
from tests.estimation.timeline import Timeline, create_ring_system
from tests.known_bugs.test_field_faults import mark_open_bug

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


@mark_open_bug("E40: no periodic reading shows a step yet in the version that has its time")
async def test_99_percent_of_the_values_are_within_three_sigmas_at_the_time_of_a_step():
    scenario = apply_overrides(load_scenario(Path(__file__).parents[2] / "scenarios/normal.toml"), SCALED_NORMAL_DAY)
    first_fractions, _ = await measure_outlier_fractions(Simulation(scenario, 1, START_US), 22)
    assert np.mean(first_fractions) <= 0.01


@mark_open_bug("E41: one noisy reading of the only voltage sensor behind a transformer is taken for a moved tap")
def test_one_noisy_voltage_reading_does_not_move_the_estimate_by_its_whole_error():
    timeline, reading_error_pu = Timeline(create_ring_system(omitted=("tap", "v7", "v9"))), -0.0126
    timeline.advance(3)
    bus, is_noisy = timeline.find_bus(8), timeline.sensor_ids == "v8"
    true_pu = timeline.truths[-1].buses[bus, 0]
    timeline.filters["v8"] = lambda _: true_pu + reading_error_pu
    timeline.due_times_s[is_noisy | (timeline.sensor_ids == "p8")] = 0
    timeline.advance(0.1)
    timeline.due_times_s[is_noisy] = timeline.time_s + 1
    assert abs(timeline.advance(0.8).buses[bus, 0]["value"] - true_pu) < abs(reading_error_pu) / 2
