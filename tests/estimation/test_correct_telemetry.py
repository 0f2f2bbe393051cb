"""Sequences of correctly reported changes between two scans leave no false value."""

import pytest

from gridtwin.model.state import Label, SettingKind
from tests.estimation.timeline import (
    FEEDER_ID,
    LOADS,
    Timeline,
    create_chain_system,
    create_ring_system,
    import_tables,
    list_flow_sensors,
)

LINE_ID = 6
ISLAND_BRANCH_IDS = 2, 4
"""Opening both leaves buses 3, 4, 7, 8 and 9 with the generator at bus 4."""


def create_scanned_timeline(open_branch_ids=(), generator_status=1):
    """Return a timeline whose analog sensors are scanned every 10 s, at 0.5 s after a scan."""
    timeline = Timeline(create_ring_system(scanned_buses=LOADS))
    for branch_id in open_branch_ids:
        timeline.switch_branch(branch_id, False)
    timeline.change_setting("generator", generator_status)
    timeline.advance(0.5)
    return timeline


def list_false_values(timeline):
    """Return the errors of all versions of the last 1.1 s that differ from every true value of the 5 s before them."""
    errors = [set(timeline.list_errors(sample.time_s, sample.state, 5.0)) for sample in timeline.samples[-12:]]
    return sorted(set.intersection(*errors))


def test_failed_reclose_leaves_no_false_value():
    timeline = create_scanned_timeline()
    for is_closed, duration_s in ((False, 0.5), (True, 0.2), (False, 6.5)):
        timeline.switch_branch(LINE_ID, is_closed)
        timeline.advance(duration_s)
    assert list_false_values(timeline) == []


def test_scan_between_trip_and_reclose_leaves_no_false_value():
    timeline = create_scanned_timeline()
    timeline.switch_branch(LINE_ID, False)
    timeline.advance(0.2)
    timeline.due_times_s[:] = 0.0
    timeline.advance(0.3)
    timeline.switch_branch(LINE_ID, True)
    timeline.advance(6.5)
    assert list_false_values(timeline) == []


@pytest.mark.parametrize("is_report_usable", [True, False])
def test_shunt_at_a_de_energized_bus_has_no_false_step(is_report_usable):
    timeline = Timeline(create_ring_system())
    timeline.has_zero_clamp = is_report_usable
    timeline.change_setting("capacitor", 1)
    timeline.advance(1)
    timeline.switch_branch(FEEDER_ID, False)
    timeline.advance(1)
    if not is_report_usable:
        timeline.filters["capacitor"] = lambda _: 0.5
    timeline.change_setting("capacitor", 0)
    settings = timeline.advance(6.5).settings
    labels = settings["label"][settings["kind"] == SettingKind.SHUNT_STEP].tolist()
    assert labels == [Label.OBSERVED if is_report_usable else Label.UNKNOWN]
    assert list_false_values(timeline) == []


def test_closing_the_ends_at_different_times_leaves_no_false_value():
    timeline = create_scanned_timeline([LINE_ID])
    timeline.switch_branch(LINE_ID, True, sides=(0,))
    timeline.advance(1.5)
    timeline.scan_sensors()
    timeline.switch_branch(LINE_ID, True, sides=(1,))
    timeline.advance(6.5)
    assert list_false_values(timeline) == []


@pytest.mark.parametrize("new_status", [0, 1])
def test_status_change_of_the_only_generator_of_an_island_leaves_no_false_value(new_status):
    timeline = create_scanned_timeline(ISLAND_BRANCH_IDS, 1 - new_status)
    timeline.change_setting("generator", new_status)
    timeline.advance(6.5)
    assert list_false_values(timeline) == []


def test_resynchronization_leaves_no_false_value():
    timeline = create_scanned_timeline()
    for branch_id in ISLAND_BRANCH_IDS:
        timeline.switch_branch(branch_id, False)
    timeline.advance(19.5)
    timeline.scan_sensors()
    timeline.switch_branch(ISLAND_BRANCH_IDS[0], True)
    timeline.advance(6.5)
    assert list_false_values(timeline) == []


def test_sigmas_cover_a_change_within_the_deadbands_of_several_areas():
    bus_count = 8
    points = [("voltage_pu", bus, "", 0.002) for bus in range(1, bus_count + 1)]
    for kind in ("p_flow_mw", "q_flow_mvar"):
        points += 2 * [(kind, branch, side, 0.2) for branch in range(1, bus_count) for side in ("from", "to")]
    loads = [(0, 0)] * (bus_count - 1) + [(600, 50)]
    timeline = Timeline(create_chain_system(loads, (0.0001, 0.002, 0), points, area_count=4, deadband=12))
    timeline.advance(1)
    timeline.change_load(bus_count, 11)
    timeline.advance(6.5)
    assert list_false_values(timeline) == []


@pytest.mark.parametrize("positions", [[False], [False, True]])
def test_a_scan_that_lags_a_reported_operation_leaves_no_false_value(positions):
    timeline = create_scanned_timeline()
    lagging_ids = {name for name in timeline.sensor_ids if name[0] in "pqv"} - set(list_flow_sensors(LINE_ID))
    for is_closed in positions:
        timeline.scan_sensors()
        timeline.freeze_sensors(*lagging_ids)
        timeline.switch_branch(LINE_ID, is_closed)
        timeline.advance(0.2)
        timeline.due_times_s[:] = 0.0
        timeline.advance(0.1)
        timeline.filters.clear()
        timeline.advance(1)
    timeline.advance(5.5)
    assert list_false_values(timeline) == []


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_loss_that_the_slack_alone_takes_up_leaves_no_false_value(is_cut_off):
    units = (1, 0, 200), (4, 80, 90), (3, 20, 900)  # The bus, the output and the capacity of each.
    generators = [(bus, p_mw, 0, 900, -900, 1, 100, 1, max_p_mw, 0) for bus, p_mw, max_p_mw in units]
    rows = ["generator,g4,generator_status,2,,,on_change,,"]
    for bus in range(1, 5):
        for kind, sigma in (("voltage_pu", 0.002), ("p_injection_mw", 0.4), ("q_injection_mvar", 0.4)):
            rows.append(f"{kind}{bus},g{bus},{kind},{bus},,{sigma},periodic,10,")
    for branch, (bus, *_) in enumerate(units, 1):
        for end_bus, side in ((2, "from"), (bus, "to")):
            rows.append(f"p{branch}{side},g{end_bus},p_flow_mw,{branch},{side},0.4,periodic,10,")
            rows.append(f"cb{branch}{side},g{end_bus},breaker,{branch},{side},,on_change,,")
    lines = [(2, bus, 0.002, 0.02, 0, 0) for bus, *_ in units]
    system = import_tables({1: (0, 0), 2: (150, 10), 3: (0, 0), 4: (0, 0)}, generators, lines, rows, 1)
    timeline = Timeline(system, distribute_slack=False)
    timeline.advance(1)
    if is_cut_off:
        timeline.switch_branch(2, False)
    else:
        timeline.change_setting("generator", 0)
    timeline.advance(0.5)
    timeline.scan_gateway(4)
    timeline.advance(6.5)
    assert list_false_values(timeline) == []


@pytest.mark.parametrize(
    ("name", "kind", "parameter_kind"),
    [
        ("tap", SettingKind.TAP_POSITION, SettingKind.TAP_RATIO),
        ("capacitor", SettingKind.SHUNT_STEP, SettingKind.SHUNT_MVAR),
    ],
)
def test_a_new_report_replaces_the_estimated_parameter_at_once(name, kind, parameter_kind):
    timeline = Timeline(create_ring_system())
    timeline.filters[name] = lambda _: 0.5
    assert parameter_kind in timeline.advance(2).settings["kind"]
    timeline.filters.clear()
    timeline.change_setting(name, 1)
    timeline.due_times_s[timeline.sensor_ids != name] = timeline.time_s + 0.3
    settings = timeline.advance(0.1).settings
    assert parameter_kind not in settings["kind"]
    assert settings["value"][settings["kind"] == kind].tolist() == [1]
