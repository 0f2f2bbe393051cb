"""An undetermined value is invented, except for a zero that fresh and uncontradicted open statuses determine."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.model.sensors import Position, SensorKind
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.accuracy import SampleEvaluation
from gridtwin.verification.overrides import apply_overrides
from tests.verification.conftest import SMOKE_PATH, START_TIME_US, create_correct_sample

BLACKOUT = "{kind='blackout', start_s=1, duration_s=4, size_fraction=0.2}"
OVERRIDES = [
    "grid.sensor_count=1800",
    "grid.unmetered_fraction=0.4",
    "impairments.fraction=0",
    "events.breaker_operations_per_s=0",
    "timing.link_delay_ms=[300, 300]",
    f"region_events=[{BLACKOUT}]",
]


def create_restoration(delay_us, *overrides):
    """Return the simulation, and a sample that still shows the first blackout `delay_us` after its end."""
    simulation = Simulation(apply_overrides(load_scenario(SMOKE_PATH), [*OVERRIDES, *overrides]), 1, START_TIME_US)
    as_of_us = simulation.measurement_start_us + 4_500_000
    is_dead = ~simulation.get_truth(as_of_us).is_energized
    end_row = simulation.tables.trips["end_row"].min()
    as_of_us = int(simulation.flow_times_us[end_row]) + delay_us
    assert simulation.get_truth(as_of_us).is_energized[is_dead].any()
    sample = replace(create_correct_sample(simulation, 4.5), as_of_us=as_of_us, received_at_us=as_of_us + 200_000)
    return simulation, sample


def replace_readings(monkeypatch, simulation, sensor_index, value):
    find_usable_readings = simulation._find_usable_readings

    def find_replaced_readings(*arguments):
        readings, flags = find_usable_readings(*arguments)
        readings.value[np.isin(readings.sensor_index, sensor_index)] = value
        return readings, flags

    monkeypatch.setattr(simulation, "_find_usable_readings", find_replaced_readings)


@pytest.mark.parametrize(("delay_us", "is_invented"), [(70_000, False), (1_000_000, True)])
def test_the_zeros_of_a_restored_bus_are_invented_once_the_closing_is_reported(delay_us, is_invented):
    simulation, sample = create_restoration(delay_us)
    evaluation = SampleEvaluation(simulation, sample)
    assert ((sample.state.buses["value"] == 0) & np.isnan(evaluation.reference.bus_value)).any()
    assert evaluation.find_invented_values().any() == is_invented


def test_an_undelivered_closing_determines_no_value_other_than_zero():
    simulation, sample = create_restoration(70_000)
    cells = sample.state.buses[:, 2]
    is_undetermined = np.isnan(SampleEvaluation(simulation, sample).reference.bus_value[:, 2])
    bus = np.flatnonzero(is_undetermined & (cells["value"] == 0))[0]
    cells["value"][bus], cells["sigma"][bus] = simulation.get_truth(sample.as_of_us).buses[bus, 2], 10.0
    assert SampleEvaluation(simulation, sample).find_invented_values().sum() == 1


def test_an_undelivered_status_elsewhere_does_not_excuse_the_zeros_of_a_restored_bus(monkeypatch):
    outage = "{kind='blackout', start_s=4, duration_s=4, size_fraction=0.02}"
    simulation, sample = create_restoration(1_000_000, f"region_events=[{BLACKOUT}, {outage}]")
    system, truth = simulation.system, simulation.get_truth(sample.as_of_us)
    earlier = simulation.get_truth(simulation.measurement_start_us + 3_000_000)
    opened = np.flatnonzero((truth.breaker_positions == Position.OPEN) & (earlier.breaker_positions == Position.CLOSED))
    is_late = (system.sensors.kind == SensorKind.BREAKER) & (system.sensor_target_index == opened[0])
    expected = SampleEvaluation(simulation, sample).find_invented_values()
    assert expected.any()
    replace_readings(monkeypatch, simulation, np.flatnonzero(is_late), Position.CLOSED)
    assert (SampleEvaluation(simulation, sample).find_invented_values() == expected).all()


def test_an_undelivered_closing_does_not_excuse_zeros_that_delivered_voltages_contradict(monkeypatch):
    simulation, sample = create_restoration(70_000)
    replace_readings(
        monkeypatch, simulation, np.flatnonzero(simulation.system.sensors.kind == SensorKind.VOLTAGE_PU), 1
    )
    assert SampleEvaluation(simulation, sample).find_invented_values().any()
