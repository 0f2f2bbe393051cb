"""A small simulation, and the states that a correct system would publish for it."""

from pathlib import Path

import numpy as np
import pytest

from gridtwin.model.state import Label, Reason, create_unknown_state
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.check_state import Observable
from gridtwin.verification.overrides import apply_overrides
from gridtwin.verification.records import StateSample
from gridtwin.verification.reference import estimate_reference

SMOKE_PATH = Path(__file__).parents[2] / "scenarios" / "smoke.toml"
START_TIME_US = 1_800_000_000_000_000
OVERRIDES = [
    "duration_s=14",
    "impairments.fraction=0",
    "region_events=[{kind='gateway_outage', start_s=1, duration_s=12, size_fraction=0.25}]",
]


@pytest.fixture(scope="session")
def simulation():
    return Simulation(apply_overrides(load_scenario(SMOKE_PATH), OVERRIDES), 1, START_TIME_US)


def create_correct_sample(simulation, offset_s):
    """Return the reference's estimate as a published version."""
    system, as_of_us = simulation.system, simulation.measurement_start_us + round(offset_s * 1e6)
    truth, readings = (
        simulation.get_truth(as_of_us),
        simulation.get_reference_readings(as_of_us, as_of_us + 200_000),
    )
    reference = estimate_reference(
        system.grid,
        system.sensors,
        truth.is_closed,
        readings.sensor_index,
        readings.value,
        is_energized=truth.is_energized,
    )
    delivered, _, _ = simulation.get_delivered_readings(as_of_us, as_of_us + 200_000)
    observable = Observable(system, np.isin(np.arange(len(system.sensors)), delivered.sensor_index))
    state = create_unknown_state(len(system.grid.buses), len(system.grid.branches), len(system.breakers))
    for table, value, sigma, is_observed in (
        (state.buses, reference.bus_value, reference.bus_sigma, observable.buses),
        (state.branches[:, :4], reference.branch_value, reference.branch_sigma, observable.branches[:, :4]),
    ):
        table["value"], table["sigma"] = value, sigma
        table["label"] = np.where(np.isnan(value), Label.UNKNOWN, np.where(is_observed, Label.OBSERVED, Label.INFERRED))
    state.energized[:] = (1, Label.INFERRED, Reason.DETERMINED, 0, 0)
    breakers = state.breakers
    breakers["position"] = breakers["last_report_position"] = truth.breaker_positions * observable.breakers
    breakers["label"], breakers["evidence_age_us"] = Label.OBSERVED * observable.breakers, 100_000
    breakers["last_report_time_us"] = as_of_us - 100_000
    return StateSample(round(offset_s * 10), as_of_us, as_of_us + 200_000, state)


@pytest.fixture
def create_sample(simulation):
    return lambda offset_s: create_correct_sample(simulation, offset_s)
