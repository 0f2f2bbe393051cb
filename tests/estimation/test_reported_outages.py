"""Real outages that only one gateway's exact zeros show, with other events around them."""

import numpy as np

from tests.estimation.test_dead_buses import assert_opening_is_observed, assert_reported_dead, open_inside_substation
from tests.estimation.test_input_cards import create_substation_timeline
from tests.estimation.timeline import (
    END_BUSES,
    GENERATORS,
    LOADS,
    SPUR_ID,
    TRANSFORMER_ID,
    Timeline,
    create_ring_system,
    import_tables,
    list_flow_sensors,
)
from tests.support.instances import replay_seed


def test_an_opening_inside_a_partly_metered_substation_is_no_failed_gateway():
    timeline = open_inside_substation(TRANSFORMER_ID, [0, 1], 1, ["p3", "q3", "p4", "q4", *list_flow_sensors(3)])
    assert_opening_is_observed(timeline, timeline.advance(3), TRANSFORMER_ID)


def test_opening_an_unloaded_line_inside_a_substation_is_no_failed_gateway(monkeypatch):
    monkeypatch.setitem(LOADS, 10, (0, 0))
    timeline = Timeline(create_ring_system(substation=(6, 10)))
    timeline.has_zero_clamp = True
    timeline.advance(3)
    timeline.switch_branch(11, False)
    assert_reported_dead(timeline, timeline.advance(8), 10)


async def test_a_restart_at_an_idle_bus_gives_no_false_past_state():
    result = await replay_seed(371006, faults=["reboot_zeros_and_open", "reboot_zeros"], fault_counts=[1])
    assert "past_state" not in result.list_failures(), result.examples


def test_trip_of_an_exporting_feeder_is_no_failed_gateway(monkeypatch):
    monkeypatch.setitem(LOADS, 9, (-20, 3))
    timeline = create_substation_timeline(omitted=())
    timeline.switch_branch(10, False)
    assert_reported_dead(timeline, timeline.advance(6), 9)


def test_longer_error_of_a_supply_meter_leaves_a_bus_reported_dead():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    for offset_mw in (0, 24, 0):
        timeline.filters["p9to"] = lambda value, offset_mw=offset_mw: value - offset_mw
        state = timeline.advance(6)
    assert_reported_dead(timeline, state, 9)


def open_spur_among_staggered_scans(scan_period_s):
    system = create_ring_system(
        substation=(6, 10), omitted=("p6", "q6"), scanned_buses=LOADS, scan_period_s=scan_period_s
    )
    timeline, is_scanned = Timeline(system), system.sensors.scan_period_s > 0
    timeline.has_zero_clamp = True
    timeline.advance(0.1)
    timeline.due_times_s[is_scanned] = np.random.default_rng(0).uniform(0, scan_period_s, is_scanned.sum())
    timeline.advance(5)
    timeline.switch_branch(SPUR_ID, False)
    return timeline


def test_generator_that_stops_among_staggered_scans_leaves_a_bus_reported_dead():
    timeline = open_spur_among_staggered_scans(2)
    timeline.advance(1)
    timeline.change_setting("generator", 0)
    assert_reported_dead(timeline, timeline.advance(12), 10)


def test_failover_after_remote_switching_leaves_a_bus_reported_dead():
    timeline = open_spur_among_staggered_scans(4)
    timeline.advance(11)
    timeline.switch_branch(4, False)
    timeline.advance(2.5)
    timeline.move_areas()
    assert_reported_dead(timeline, timeline.advance(12), 10)


def create_deadband_timeline(end_buses, loads, gateways, unmetered_buses=(), status_timing="on_change,"):
    """Deadbands are 10 sigma, and no injection is metered. `gateways` maps a bus to the bus whose gateway it shares."""
    points, rows = [(bus, "voltage_pu", bus, "", 0.002) for bus in loads], []
    for branch_id, buses in enumerate(end_buses, 1):
        for bus, side in zip(buses, ("from", "to"), strict=True):
            points += [(bus, kind, branch_id, side, 0.4) for kind in ("p_flow_mw", "q_flow_mvar")]
            rows.append(f"cb{branch_id}{side},g{gateways.get(bus, bus)},breaker,{branch_id},{side},,{status_timing},")
    rows += [
        f"s{index},g{gateways.get(bus, bus)},{kind},{element_id},{side},{sigma},on_change,,{10 * sigma}"
        for index, (bus, kind, element_id, side, sigma) in enumerate(points)
        if bus not in unmetered_buses
    ]
    lines = [(*buses, 0.008, 0.045, 0.02, 0) for buses in end_buses]
    timeline = Timeline(import_tables(loads, GENERATORS, lines, rows, 1))
    timeline.has_zero_clamp = True
    timeline.advance(8.3)
    return timeline


def test_opening_among_wide_deadbands_is_reported_dead():
    timeline = create_deadband_timeline(END_BUSES.values(), LOADS, {10: 6})
    timeline.switch_branch(SPUR_ID, False)
    assert_reported_dead(timeline, timeline.advance(8), 10)


def test_load_step_at_the_supplying_bus_leaves_a_bus_reported_dead():
    timeline = Timeline(create_ring_system(omitted=("p6", "q6", "p11from", "q11from")))
    timeline.has_zero_clamp = True
    timeline.advance(4)
    timeline.switch_branch(11, False, (1,))
    timeline.advance(5)
    timeline.change_load(6, -8)
    assert_reported_dead(timeline, timeline.advance(5), 10)
