"""Each field condition is checked on the readings that gateways offer."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import IS_DISCRETE, SETTING_KINDS, Position, SensorKind
from gridtwin.model.tables import select_rows
from gridtwin.model.validation import find_home_buses
from gridtwin.simulator.instances import FAULTS, InstanceSpace, create_instance
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import CorruptionKind
from gridtwin.simulator.tables import GridChangeKind
from gridtwin.verification.check_state import Observable
from tests.simulator.builders import GRID, START_US, collect_offers, create_scenario, create_simulation, get_true_values

QUIET = {"load_steps_per_s": 0, "breaker_operations_per_s": 0}
TIMING = {
    "flush_interval_s": [0.1, 2],
    "scan_fraction": 0.3,
    "deadband_fraction": 0.3,
    "integrity_poll_s": 10,
    "event_spread_ms": 300,
    "link_delay_ms": [50, 300],
}


@pytest.fixture(scope="module")
def timed():
    return create_simulation(timing=TIMING, events={"timing": "poisson", "load_fluctuation": 0.05})


def create_synthetic_instance(fault, timing="prompt", seed=0):
    space = InstanceSpace([fault], [1], ["synthetic120"], [5], [timing], [3])
    return create_instance(seed, START_US, space)


def read_sensors(simulation, indices, start_us, end_us):
    readings, _ = collect_offers(simulation)
    is_in_period = (start_us <= readings.event_time_us) & (readings.event_time_us < end_us)
    return select_rows(readings, np.isin(readings.sensor_index, indices) & is_in_period)


def test_gateways_flush_and_scan_as_the_point_list_declares(timed):
    (readings, arrivals_us), sensors = collect_offers(timed), timed.system.sensors
    identities = np.column_stack([readings.sensor_index, readings.event_time_us])
    assert len(np.unique(identities, axis=0)) == len(readings)
    gateways = sensors.gateway_index[readings.sensor_index]
    assert np.ptp(sensors.gateway_flush_interval_s) > 1
    for gateway, interval_s in enumerate(sensors.gateway_flush_interval_s):
        assert np.diff(np.unique(arrivals_us[gateways == gateway])).min() == round(interval_s * 1e6)
        ages_us = (arrivals_us - readings.event_time_us)[gateways == gateway]
        delay_us = timed.tables.gateways["link_delay_us"][gateway]
        assert 50_000 <= delay_us <= ages_us.min() <= ages_us.max() < delay_us + interval_s * 1e6
    scanned = np.flatnonzero(sensors.scan_period_s <= 5)
    assert len(scanned)
    for sensor in scanned[::20]:
        gaps_us = np.diff(np.sort(readings.event_time_us[readings.sensor_index == sensor]))
        assert set(gaps_us) == {round(sensors.scan_period_s[sensor] * 1e6)}


def test_deadband_sensor_stays_within_its_deadband_without_periodic_reports(timed):
    sensors, time_us = timed.system.sensors, timed.end_us - 3_000_000
    offers, _ = collect_offers(timed)
    is_poll = offers.event_time_us % 2 == 0
    counts = np.bincount(offers.sensor_index[is_poll], minlength=len(sensors))[sensors.deadband > 0]
    assert set(counts) <= {1, 2, 3}
    # Exceptions are at most 300 ms late, so this compares with the true value of a time that all have reported.
    readings = timed.get_delivered_readings(time_us, timed.end_us)[0]
    readings = select_rows(readings, sensors.deadband[readings.sensor_index] > 0)
    assert len(readings) == len(counts)
    assert (time_us - readings.event_time_us).max() > 8_000_000
    limit = (sensors.deadband + 4.1 * sensors.sigma)[readings.sensor_index]
    is_within = np.zeros(len(readings), bool)
    for true_time_us in range(time_us - 300_000, time_us + 1, 20_000):
        moved = type(readings)(
            readings.sensor_index, np.full(len(readings), true_time_us), readings.value, readings.quality
        )
        is_within |= np.abs(get_true_values(timed, moved) - readings.value) <= limit
    assert is_within.all()


def test_steps_have_their_own_times_and_start_at_the_flush_that_carries_them(timed):
    (readings, arrivals_us), system, steps = collect_offers(timed), timed.system, timed.get_steps()
    loads = steps[steps["kind"] == 0]
    assert len(np.unique(loads["event_time_us"])) == len(loads) > 10
    delays_us = []
    for step in steps[steps["kind"] == 1]:
        sensor = system.breakers.sensor_index[step["element_index"]]
        is_report = (readings.sensor_index == sensor) & (readings.event_time_us >= step["event_time_us"])
        is_report &= readings.event_time_us % 4 == 1
        first = np.flatnonzero(is_report)[readings.event_time_us[is_report].argmin()]
        link_delay_us = timed.tables.gateways["link_delay_us"][system.sensors.gateway_index[sensor]]
        assert (readings.value[first], arrivals_us[first] - link_delay_us) == (step["after"], step["flush_time_us"])
        delays_us.append(readings.event_time_us[first] - step["event_time_us"])
    assert 150_000 < max(delays_us) < 300_000


def test_truth_is_a_power_flow_of_the_true_grid_and_not_of_the_model():
    kinds = [kind.name.lower() for kind in GridChangeKind]
    simulation = create_simulation(
        grid={**GRID, "line_error_range": [0.03, 0.1]},
        events={**QUIET, "load_drift": 0},
        grid_events=[{"kind": kind, "start_s": 2, "spread_s": 3, "duration_s": 8} for kind in kinds],
    )
    assert len(np.unique(simulation.tables.grid_changes["start_row"])) == len(kinds)
    model, start_us = simulation.system.grid, simulation.measurement_start_us
    before, during, after = (simulation.get_true_grid(start_us + s * 1_000_000) for s in (1, 7, 15))
    is_line = model.branches.kind == 0
    error = np.abs(before.branches.reactance_pu[is_line] / model.branches.reactance_pu[is_line] - 1)
    assert 0.03 <= error.min() < error.max() <= 0.1
    for table, column in (
        ("branches", "ratio"),
        ("branches", "reactance_pu"),
        ("buses", "shunt_susceptance_pu"),
        ("buses", "is_zero_injection"),
        ("generators", "is_in_service"),
    ):
        first, second, third = (getattr(getattr(grid, table), column) for grid in (before, during, after))
        assert ((first != second).sum(), (first != third).sum()) == (1, 0)
    flows_mw = simulation.get_truth(start_us + 7_000_000).branches[:, 0]
    assert flows_mw == pytest.approx(solve_power_flow(during).from_power_mva.real, abs=1e-3)
    assert flows_mw != pytest.approx(solve_power_flow(model).from_power_mva.real, abs=1)


@pytest.mark.parametrize("fault", ["stuck_one_end", "stuck_both_ends", "frozen", "frozen_with_noise"])
def test_failed_telemetry_reports_the_closed_branch_after_its_trip(fault):
    instance = create_synthetic_instance(fault)
    simulation, time_us = instance.simulation, instance.fault_times_us[0] + 10
    sensors, (trip,) = simulation.system.sensors, simulation.tables.trips
    assert not simulation.get_truth(time_us).is_closed[trip["branch_index"]].any()
    corrupt = simulation.tables.corruptions["sensor_index"]
    statuses = np.flatnonzero((sensors.kind == SensorKind.BREAKER) & (sensors.element_index == trip["branch_index"]))
    readings = read_sensors(simulation, statuses, time_us - 20, simulation.end_us)
    assert np.array_equal(readings.value == Position.CLOSED, np.isin(readings.sensor_index, corrupt))
    assert np.isin(statuses, corrupt).sum() in {"stuck_one_end": [1], "stuck_both_ends": [2]}.get(fault, [1, 2])
    if fault.startswith("frozen"):
        analog = corrupt[~IS_DISCRETE[sensors.kind[corrupt]]][0]
        values = read_sensors(simulation, [analog], time_us, simulation.end_us).value
        assert len(np.unique(values)) == (1 if fault == "frozen" else len(values))
        assert len(values) >= 4


def test_rebooted_gateway_sends_zeros_of_good_quality():
    instance = create_synthetic_instance("reboot_zeros_and_open")
    simulation, sensors = instance.simulation, instance.simulation.system.sensors
    (period,) = simulation.get_offline_periods()
    own = np.flatnonzero(sensors.gateway_index == period["gateway_index"])
    readings = read_sensors(simulation, own, period["end_us"], simulation.end_us)
    assert set(readings.sensor_index) == set(own)
    assert np.array_equal(readings.value, (sensors.kind[readings.sensor_index] == SensorKind.BREAKER) * Position.OPEN)
    assert not readings.quality.any()


def test_unset_clock_counts_from_1970_and_is_no_evidence():
    simulation = create_synthetic_instance("reboot_1970", "mixed").simulation
    (readings, arrivals_us), (period,) = collect_offers(simulation), simulation.get_offline_periods()
    gateway_index = simulation.system.sensors.gateway_index
    is_own = gateway_index[readings.sensor_index] == period["gateway_index"]
    is_unset = is_own & (arrivals_us > period["end_us"])
    assert is_unset.any()
    assert np.array_equal(readings.event_time_us < 60_000_000, is_unset)
    delivered = simulation.get_delivered_readings(simulation.end_us, simulation.end_us)[0]
    assert (
        delivered.event_time_us[gateway_index[delivered.sensor_index] == period["gateway_index"]] < period["end_us"]
    ).all()


@pytest.mark.parametrize("kind", ["tap_step", "capacitor_step", "generator_trip"])
@pytest.mark.parametrize("is_stuck", [False, True])
def test_position_sensor_follows_its_equipment_unless_it_is_stuck(kind, is_stuck):
    instance = create_synthetic_instance(f"{kind}_{'stuck' if is_stuck else 'reported'}")
    simulation, time_us = instance.simulation, instance.fault_times_us[0]
    before, after = (simulation.get_delivered_readings(t, t + 200_000)[0] for t in (time_us - 1000, time_us + 1000))
    before, after = (
        readings.value[np.isin(simulation.system.sensors.kind[readings.sensor_index], SETTING_KINDS)]
        for readings in (before, after)
    )
    assert np.array_equal(after, np.round(after))
    assert (before != after).sum() == (not is_stuck)
    is_setting = np.isin(simulation.system.sensors.kind, SETTING_KINDS)
    observable = Observable(simulation.system, is_setting)
    assert not observable.buses.any()
    assert not observable.branches.any()


def test_unmetered_buses_have_only_breaker_sensors_and_sigmas_follow_the_values():
    system = create_simulation(grid={**GRID, "unmetered_fraction": 0.4, "noise": "of_value"}, events=QUIET).system
    sensors, is_analog = system.sensors, system.sensors.kind != SensorKind.BREAKER
    buses = find_home_buses(system.grid, sensors.kind, sensors.element_index, sensors.side)
    assert (len(sensors), len(system.breakers)) == (GRID["sensor_count"], 2 * len(system.grid.branches))
    assert len(np.unique(buses[is_analog])) == pytest.approx(0.6 * GRID["bus_count"], abs=3)
    assert set(sensors.sigma[sensors.kind == SensorKind.VOLTAGE_PU]) == {0.002}
    is_flow = (sensors.kind == SensorKind.P_FLOW_MW) & (sensors.side == 0)
    power_mva = np.abs(solve_power_flow(system.grid).from_power_mva)[sensors.element_index[is_flow]]
    assert np.median(power_mva / sensors.sigma[is_flow]) == pytest.approx(100)


@pytest.mark.parametrize("fault", list(FAULTS))
def test_each_fault_occurs_in_its_instance(fault):
    simulation = create_synthetic_instance(fault, "mixed", seed=3).simulation
    tables, scenario = simulation.tables, simulation.scenario
    record_count = sum(map(len, (tables.trips, tables.grid_changes, tables.corruptions, tables.offline_periods)))
    assert bool(record_count or scenario.grid.line_error_range[1] or scenario.impairments.fraction) == (fault != "none")


def test_instance_depends_only_on_its_seed():
    space = InstanceSpace(["swapped", "tap_step"], [2], ["synthetic120"])
    first, second, other = (create_instance(seed, START_US, space) for seed in (4, 4, 6))
    assert first.faults == ("swapped", "tap_step")
    values = [collect_offers(instance.simulation, 30)[0].value for instance in (first, second, other)]
    assert np.array_equal(values[0], values[1])
    assert not np.array_equal(values[0], values[2])
    corruptions = first.simulation.tables.corruptions
    assert set(corruptions["kind"]) == {CorruptionKind.SWAPPED}
    assert (
        corruptions["column"].tolist()
        == first.simulation.tables.sensors["column"][corruptions["sensor_index"]].tolist()[::-1]
    )


@pytest.mark.parametrize(
    ("sections", "message"),
    [
        ({"timing": {"scan_period_s": [10, 2]}}, "lower bound first"),
        ({"timing": {"scan_fraction": 0.7, "deadband_fraction": 0.7}}, "sum of at most 1"),
        ({"grid_events": [{"kind": "tap_step", "start_s": 1, "telemetry": "frozen"}]}, "needs a trip"),
        ({"grid_events": [{"kind": "trip", "start_s": 1, "position_sensor": "stuck"}]}, "not possible"),
    ],
)
def test_contradictory_field_conditions_are_refused(sections, message):
    with pytest.raises(ValueError, match=message):
        create_scenario(**sections)


def test_poisson_storm_differs_from_the_storm_only_in_its_timing():
    directory = Path(__file__).parents[2] / "scenarios"
    storm, poisson = (load_scenario(directory / f"{name}.toml") for name in ("storm", "storm_poisson"))
    events = replace(poisson.events, timing="grouped")
    assert replace(poisson, events=events, description=storm.description) == storm != poisson
