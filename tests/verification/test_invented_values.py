"""An inferred value is judged on the topology that the correct readings of its version describe."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.accuracy import SampleEvaluation
from gridtwin.verification.overrides import apply_overrides
from tests.verification.conftest import SMOKE_PATH, START_TIME_US, create_correct_sample

OVERRIDES = [
    "grid.sensor_count=1800",
    "grid.unmetered_fraction=0.4",
    "impairments.fraction=0",
    "events.breaker_operations_per_s=0",
    "timing.link_delay_ms=[300, 300]",
    "region_events=[{kind='blackout', start_s=1, duration_s=4, size_fraction=0.2}]",
]


@pytest.mark.parametrize(("delay_us", "is_invented"), [(70_000, False), (1_000_000, True)])
def test_the_zeros_of_a_restored_bus_are_invented_once_the_closing_is_reported(delay_us, is_invented):
    simulation = Simulation(apply_overrides(load_scenario(SMOKE_PATH), OVERRIDES), 1, START_TIME_US)
    as_of_us = int(simulation.flow_times_us[simulation.tables.trips["end_row"][0]]) + delay_us
    sample = replace(create_correct_sample(simulation, 4.5), as_of_us=as_of_us, received_at_us=as_of_us + 200_000)
    evaluation = SampleEvaluation(simulation, sample)
    assert ((sample.state.buses["value"] == 0) & np.isnan(evaluation.reference.bus_value)).any()
    assert evaluation.find_invented_values().any() == is_invented
