"""A part of a gateway's points fails."""

import numpy as np
import pytest

from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, Reason
from tests.estimation.test_dead_buses import assert_reported_dead
from tests.estimation.timeline import GENERATORS, LOADS, Timeline, create_ring_system, import_tables, list_flow_sensors


def fail_input_card(timeline, gateway_bus_id=8, delay_s=4):
    timeline.advance(delay_s)
    timeline.filters |= dict.fromkeys(["v9", "p9", "q9", *list_flow_sensors(10)], lambda _: 0.0)
    timeline.filters |= dict.fromkeys(["cb10from", "cb10to"], lambda _: Position.OPEN)
    timeline.scan_gateway(gateway_bus_id)


def test_failed_input_card_does_not_deenergize_a_live_bus():
    timeline = Timeline(create_ring_system(substation=(8, 9), omitted=("p8", "q8")))
    fail_input_card(timeline)
    timeline.advance(8)
    assert not timeline.list_lasting_errors()


@pytest.mark.parametrize("load_mw", [4, 20])
def test_failed_input_card_is_not_confirmed_by_a_metered_bus(load_mw):
    timeline = Timeline(create_ring_system(substation=(8, 9)))
    timeline.change_load(9, load_mw - 20)
    fail_input_card(timeline)
    timeline.advance(18)
    assert not timeline.list_lasting_errors()


def test_failed_input_card_with_few_of_its_gateways_points_deenergizes_no_bus():
    timeline = Timeline(create_ring_system(substation=(3, 7, 8, 9), omitted=("p8", "q8", "p10to", "q10to")))
    fail_input_card(timeline, 3)
    for duration_s in (16, 3):
        timeline.advance(duration_s)
        timeline.move_areas()
    assert not timeline.list_lasting_errors()


@pytest.mark.parametrize("is_real", [False, True])
def test_opening_of_an_unmetered_coupler_and_a_failed_card_give_no_lasting_error(is_real):
    """Buses 2 and 3 are one substation's busbars. No load is metered, so no reading determines the coupler's flow."""
    rows = [f"v{bus},g{min(bus, 2)},voltage_pu,{bus},,0.002,periodic,," for bus in (1, 2, 3)]
    rows += [f"cb2{side},g2,breaker,2,{side},,on_change,," for side in ("from", "to")]
    for branch_id, side in ((1, "to"), (3, "from"), (4, "to"), (5, "to"), (6, "to")):
        for kind in ("p_flow_mw", "q_flow_mvar"):
            rows.append(f"{kind[0]}{branch_id},g2,{kind},{branch_id},{side},0.4,periodic,,")
    supply = (1, 2, 0.004, 0.1, 0, 0)
    lines = [supply, (2, 3, 0, 0.0005, 0, 0), (3, 4, 0.004, 0.05, 0, 0), *[supply] * 3]
    timeline = Timeline(import_tables({1: (0, 0), 2: (60, 8), 3: (15, 3), 4: (30, 5)}, GENERATORS[:1], lines, rows, 1))
    timeline.has_zero_clamp = True
    timeline.advance(4)
    if is_real:
        timeline.switch_branch(2, False)
        assert_reported_dead(timeline, timeline.advance(16), 3, 4)
    else:
        timeline.filters |= dict.fromkeys(["v3", "p3", "q3"], lambda _: 0.0)
        timeline.filters |= dict.fromkeys(["cb2from", "cb2to"], lambda _: Position.OPEN)
        timeline.scan_gateway(2)
        timeline.advance(16)
    assert not timeline.list_lasting_errors()


def create_substation_timeline(omitted=("p8", "q8")):
    timeline = Timeline(create_ring_system(substation=(8, 9), omitted=omitted))
    timeline.has_zero_clamp = True
    timeline.advance(4)
    return timeline


@pytest.mark.parametrize(("change_mw", "delay_s"), [(20, 3), (20, 0.1), (-20, 3)])
def test_load_step_at_the_supplying_bus_confirms_no_false_opening(change_mw, delay_s):
    timeline = create_substation_timeline()
    timeline.change_load(8, change_mw)
    fail_input_card(timeline, delay_s=delay_s)
    state = timeline.advance(3)
    assert not timeline.list_errors(timeline.time_s, state)


def test_closing_confirms_no_later_false_opening():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    timeline.advance(6)
    timeline.switch_branch(10, True)
    fail_input_card(timeline, delay_s=3)
    state = timeline.advance(3)
    assert not timeline.list_errors(timeline.time_s, state)


def test_trip_soon_after_a_closing_is_no_failed_input_card():
    timeline = create_substation_timeline()
    for is_closed, duration_s in ((False, 7), (True, 2), (False, 4)):
        timeline.switch_branch(10, is_closed)
        state = timeline.advance(duration_s)
    assert_reported_dead(timeline, state, 9)


@pytest.mark.parametrize("omitted", [(), ("p8", "q8")], ids=str)
@pytest.mark.parametrize(("outage_s", "has_failover"), [(3, False), (15, True)])
def test_input_card_that_fails_during_an_outage_hides_no_restoration(outage_s, has_failover, omitted):
    timeline = create_substation_timeline(omitted)
    timeline.switch_branch(10, False)
    fail_input_card(timeline, delay_s=outage_s)
    if has_failover:
        timeline.move_areas()
    timeline.advance(3)
    timeline.switch_branch(10, True)
    state = timeline.advance(3)
    assert not timeline.list_errors(timeline.time_s, state)


@pytest.mark.parametrize("change_mw", [20, 5, -12])
def test_metered_load_step_leaves_a_bus_reported_dead(change_mw):
    timeline = create_substation_timeline(omitted=())
    timeline.switch_branch(10, False)
    timeline.advance(3)
    timeline.change_load(8, change_mw)
    assert_reported_dead(timeline, timeline.advance(4), 9)


@pytest.mark.parametrize("change_mw", [20, 5, -12])
def test_unmetered_load_step_withholds_only_what_a_hidden_restoration_would_change(monkeypatch, change_mw):
    """Both timelines have the same readings within 1 sigma, but bus 9 is live in only one."""
    monkeypatch.setitem(LOADS, 9, (20, 0))
    stepped, restored = timelines = create_substation_timeline(), create_substation_timeline()
    for timeline in timelines:
        timeline.switch_branch(10, False)
        fail_input_card(timeline)
    stepped.filters.clear()
    stepped.change_load(8, change_mw)
    restored.change_load(9, change_mw - 20)
    restored.switch_branch(10, True)
    for timeline in timelines:
        timeline.scan_sensors()
        state = timeline.advance(4)
        assert timeline.list_errors(timeline.time_s, state) == timeline.list_rejected_sensors(state) == []
        assert timeline.system.grid.buses.id[state.energized["label"] == Label.UNKNOWN].tolist() == [9]
        assert np.count_nonzero(state.breakers["label"] != Label.OBSERVED) == 2
    for first, second in zip(stepped.readings, restored.readings, strict=True):
        sigmas = np.nan_to_num(stepped.system.sensors.sigma[first.sensor_index])
        assert (np.abs(first.value - second.value) <= sigmas).all()


def test_input_card_that_fails_just_after_a_failover_deenergizes_no_bus():
    timeline = Timeline(create_ring_system(substation=(3, 7, 8, 9), omitted=("p8", "q8", "p10to", "q10to")))
    timeline.advance(4)
    timeline.move_areas()
    fail_input_card(timeline, 3, delay_s=0.2)
    state = timeline.advance(4)
    assert not timeline.list_errors(timeline.time_s, state)


def test_failed_card_hides_no_restoration_while_a_supply_meter_is_absent():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    fail_input_card(timeline)
    timeline.due_times_s[timeline.sensor_ids == "p9to"] = float("inf")
    timeline.advance(6)
    timeline.switch_branch(10, True)
    timeline.due_times_s[timeline.sensor_ids == "p9to"] = float("inf")
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


def test_failed_card_hides_no_restoration_of_a_reduced_load():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    fail_input_card(timeline)
    timeline.change_load(9, -11)
    timeline.switch_branch(10, True)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


def test_failed_card_hides_no_restoration_of_an_export_after_a_failover():
    timeline = create_substation_timeline()
    timeline.change_load(9, -65)
    timeline.advance(6)
    timeline.switch_branch(10, False)
    fail_input_card(timeline)
    timeline.move_areas()
    timeline.advance(3)
    timeline.switch_branch(10, True)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


def test_brief_error_of_a_supply_meter_leaves_a_bus_reported_dead():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    timeline.advance(15)
    timeline.filters["p9to"] = lambda value: value - 24
    timeline.advance(1.5)
    timeline.filters.clear()
    assert_reported_dead(timeline, timeline.advance(16), 9)


@pytest.mark.parametrize("delay_s", [1.5, 5])
def test_later_fall_of_a_load_does_not_cancel_a_hidden_restoration(delay_s):
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    fail_input_card(timeline)
    timeline.change_load(9, -11)
    timeline.switch_branch(10, True)
    timeline.advance(delay_s)
    timeline.change_load(8, -9)
    state = timeline.advance(3)
    assert not timeline.list_errors(timeline.time_s, state)


def test_a_failed_analog_card_deenergizes_no_bus():
    timeline = Timeline(create_ring_system(substation=(3, 7, 8, 9), omitted=("p8", "q8", "p10to", "q10to")))
    timeline.advance(4)
    timeline.filters |= dict.fromkeys(["v9", "p9", "q9", *list_flow_sensors(10)], lambda _: 0.0)
    for duration_s in (16, 3):
        timeline.advance(duration_s)
        timeline.move_areas()
    assert not timeline.list_lasting_errors()


@pytest.mark.parametrize("area_count", [1, 10])
def test_false_opening_of_a_branchs_only_status_gives_no_lasting_zero_flow(area_count):
    omitted = ["p8", "q8", "p9", "q9", "cb10to", *list_flow_sensors(10)]
    timeline = Timeline(create_ring_system(area_count, omitted=omitted))
    timeline.advance(4)
    timeline.filters["cb10from"] = lambda _: Position.OPEN
    timeline.scan_gateway(8)
    state = timeline.advance(8)
    assert timeline.list_errors(timeline.time_s, state) == timeline.list_lasting_errors() == []


def create_large_substation_timeline(**options):
    """The card of bus 9 has under 30% of its gateway's readings."""
    return Timeline(create_ring_system(substation=(3, 7, 8, 9), omitted=("p8", "q8", "p10to", "q10to"), **options))


def assert_failover_hides_no_failed_card(has_supply_scan):
    timeline = create_large_substation_timeline(scanned_buses=[3, 7, 8], scan_period_s=4)
    fail_input_card(timeline, 9, delay_s=4.5)
    timeline.due_times_s[np.isin(timeline.sensor_ids, [*timeline.filters, *["p9to"] * has_supply_scan])] = 0
    timeline.advance(1)
    timeline.move_areas()
    state = timeline.advance(10)
    assert not timeline.list_errors(timeline.time_s, state)


def test_failed_card_deenergizes_no_bus_after_a_failover_before_the_supply_is_scanned():
    assert_failover_hides_no_failed_card(has_supply_scan=False)


def test_load_step_rejects_no_sensor_of_a_gateway_that_reads_only_zeros():
    timeline = Timeline(create_ring_system(omitted=("p6", "q6", "p11from", "q11from")))
    timeline.has_zero_clamp = True
    timeline.advance(4)
    timeline.switch_branch(11, False, (1,))
    timeline.advance(5)
    timeline.change_load(6, -8)
    state = timeline.advance(5)
    assert timeline.list_errors(timeline.time_s, state) == timeline.list_rejected_sensors(state) == []


def test_outage_of_the_supplying_bus_before_its_next_scan_hides_no_restoration():
    timeline = Timeline(
        create_ring_system(substation=(8, 9), omitted=("p8", "q8"), scanned_buses=LOADS, scan_period_s=2)
    )
    timeline.has_zero_clamp = True
    timeline.advance(5)
    timeline.switch_branch(10, False)
    fail_input_card(timeline)
    timeline.advance(3)
    timeline.switch_branch(10, True)
    timeline.advance(1)
    timeline.switch_branch(9, False)
    timeline.filters["p9to"] = lambda _: np.nan
    timeline.advance(4)
    del timeline.filters["p9to"]
    timeline.switch_branch(9, True)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


def test_failed_card_of_a_small_load_deenergizes_no_bus():
    timeline = create_large_substation_timeline()
    timeline.change_load(9, -18)
    fail_input_card(timeline, 3)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


def test_failed_card_deenergizes_no_bus_before_the_supply_is_scanned():
    timeline = create_large_substation_timeline(scanned_buses=[3, 7, 8, 9], scan_period_s=4)
    timeline.advance(0.5)
    timeline.due_times_s[:] = np.random.default_rng(2).uniform(0.5, 4, len(timeline.due_times_s))
    fail_input_card(timeline, 9, delay_s=8)
    timeline.due_times_s[np.isin(timeline.sensor_ids, ["cb10from", "cb10to"])] = 0
    timeline.advance(8)
    assert not timeline.list_lasting_errors()


def test_failed_card_deenergizes_no_bus_after_a_failover_among_staggered_scans():
    assert_failover_hides_no_failed_card(has_supply_scan=True)


def test_failed_card_with_few_points_hides_no_restoration():
    timeline = create_large_substation_timeline()
    timeline.advance(4)
    timeline.switch_branch(10, False)
    fail_input_card(timeline, 3)
    timeline.switch_branch(10, True)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


def test_hidden_restoration_before_an_outage_gives_no_lasting_false_value():
    timeline = Timeline(
        create_ring_system(substation=(8, 9), omitted=("p8", "q8"), scanned_buses=LOADS, scan_period_s=2)
    )
    timeline.has_zero_clamp = True
    timeline.advance(5.9)
    timeline.switch_branch(10, False)
    fail_input_card(timeline, delay_s=2)
    timeline.advance(5)
    for branch_id, is_closed, duration_s in ((10, True, 2), (9, False, 2), (9, True, 9)):
        timeline.switch_branch(branch_id, is_closed)
        timeline.advance(duration_s)
    assert not timeline.list_lasting_errors()


def test_simultaneous_fall_of_a_load_hides_no_restoration():
    timeline = create_substation_timeline()
    timeline.switch_branch(10, False)
    fail_input_card(timeline)
    timeline.change_load(9, -6)
    timeline.switch_branch(10, True)
    timeline.change_load(8, -14)
    state = timeline.advance(7)
    assert not timeline.list_errors(timeline.time_s, state)


@pytest.mark.parametrize(
    ("area_count", "substation", "omitted", "silent_gateway"),
    [
        pytest.param(1, (3, 7, 8, 9), ("v9", "p9", "q9", "p8", "q8"), "g3", id="no sensor at the bus"),
        pytest.param(1, (3, 7, 8, 9), ("v9", "p8", "q8", *list_flow_sensors(10)), "g3", id="only an injection meter"),
        pytest.param(10, (), ("p10from", "q10from"), "g8", id="the supply is in another area"),
    ],
)
def test_failed_card_deenergizes_its_bus_in_no_version(area_count, substation, omitted, silent_gateway):
    timeline = Timeline(create_ring_system(area_count, substation=substation, omitted=omitted))
    timeline.advance(4)
    timeline.filters |= dict.fromkeys(["v9", "p9", "q9", "p10to", "q10to"], lambda _: 0.0)
    timeline.filters["cb10to"] = lambda _: Position.OPEN
    if substation:
        timeline.filters |= {"cb10from": lambda _: Position.OPEN, "p10from": lambda _: 0.0, "q10from": lambda _: 0.0}
    timeline.scan_sensors()
    timeline.advance(3)
    timeline.silent_gateways = {silent_gateway}
    timeline.advance(6)
    timeline.silent_gateways = set()
    timeline.advance(2)
    cells = np.array([sample.state.energized[timeline.find_bus(9)] for sample in timeline.samples])
    assert ((cells["label"] == Label.UNKNOWN) | cells["value"]).all()
    assert cells["value"][-1] or cells["reason"][-1] == Reason.REPORTED_DEAD
