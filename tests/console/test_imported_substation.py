"""A substation that is imported from XIIDM, and whose disconnectors have no sensors."""

import re

import numpy as np
import pytest
from playwright.sync_api import expect

from gridtwin.model.assembly import build_system
from gridtwin.model.grid import SwitchKind
from gridtwin.model.importers.switches import add_manual_points
from gridtwin.model.sensors import SensorKind, Sensors
from tests.console.pages import click_button, fill_crew_report, get_section, run_what_if, select_element
from tests.contingency.networks import BASE_KV, create_stations, find_rows, import_system


def create_meters(grid):
    """Return a status for each breaker, P and Q at both ends of each line, and a voltage for each first busbar."""
    kinds, flow_kinds = grid.branches.switch_kind, (SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR)
    rows = [(SensorKind.BREAKER, row, 0, 0) for row in np.flatnonzero(kinds == SwitchKind.BREAKER)]
    rows += [(SensorKind.BREAKER, row, 1, 0) for row in find_rows(grid.branches, "DIRECT")]
    rows += [(kind, row, side, 0.1) for row in np.flatnonzero(kinds == 0) for kind in flow_kinds for side in (0, 1)]
    busbars = np.flatnonzero(np.isin(grid.buses.source_id, [b"A.1", b"B.1"]))
    rows += [(SensorKind.VOLTAGE_PU, row, 0, 0.002) for row in busbars]
    kind, element, side, sigma = map(np.array, zip(*rows, strict=True))
    return Sensors(
        np.array([f"s{row}".encode() for row in range(len(rows))]),
        np.zeros(len(rows), np.int32),
        kind.astype(np.uint8),
        element.astype(np.int32),
        side.astype(np.uint8),
        sigma,
        np.zeros(len(rows), np.bool_),
        np.array([b"gw"]),
    )


def add_unusual_lines(source, station):
    """Add lines that end in a bay with a bypass, a load-break switch or only selectors, and at a bus with a coupler."""
    network, impedances = source.network, {"r": 0.5, "x": 5, "g1": 0, "g2": 0, "b1": 0, "b2": 0}
    station.add_switch("BYPASS", (source.add_line("BYPASSED", station), 1), is_open=True)
    for name, node in (("CABLE", 50), ("SPUR", 52)):
        for busbar in (0, 1):
            station.add_switch(f"B.{name}.{busbar + 1}", (busbar, node), is_open=busbar > 0)
    station.add_switch("B.CABLE.LBS", (50, 51), "LOAD_BREAK_SWITCH")
    network.create_voltage_levels(id="C", substation_id="S", topology_kind="BUS_BREAKER", nominal_v=BASE_KV)
    network.create_buses(id=["C.1", "C.2"], voltage_level_id=["C", "C"])
    network.create_switches(id="COUPLER", voltage_level_id="C", bus1_id="C.1", bus2_id="C.2", kind="BREAKER")
    network.create_loads(id="C.LOAD", voltage_level_id="C", bus_id="C.2", p0=10, q0=2)
    for name, level, terminal in (
        ("CABLE", "B", {"node2": 51}),
        ("SPUR", "B", {"node2": 52}),
        ("DIRECT", "C", {"bus2_id": "C.1"}),
        ("SECOND", "C", {"bus2_id": "C.2"}),
    ):
        ends = {"voltage_level1_id": "A", "node1": source.add_bay(f"A.{name}"), "voltage_level2_id": level}
        network.create_lines(id=name, **ends, **terminal, **impedances)


@pytest.fixture(scope="module")
def system(tmp_path_factory):
    source, station = create_stations(1, 2)
    source.add_generator("UNIT", 60)
    station.add_load("LOAD", 60, 10)
    for name in ("L1", "L2"):
        source.add_line(name, station)
    add_unusual_lines(source, station)
    grid = import_system(source.network, tmp_path_factory.mktemp("import")).grid
    return build_system(grid, add_manual_points(grid, create_meters(grid)), 1)


def test_a_switch_without_a_sensor_is_shown_as_assumed_until_a_crew_reports_it(open_page, field):
    """U511, U515, U524"""
    inspector = select_element(page := open_page(), "B.L1.2")
    position = get_section(inspector, "Position")
    expect(position).to_contain_text(re.compile("UNKNOWN.*it has no sensor.*Sensornone"))
    expect(get_section(inspector, "Sensors").locator(".count")).to_have_text("0")
    expect(inspector).not_to_contain_text("closed in the model")
    click_button(inspector, "Show readings and residuals")
    expect(get_section(inspector, "Readings").locator("details")).to_contain_text("p flow mw")

    click_button(inspector, "One-line diagram")
    view = get_section(page, "One-line diagram")
    expect(view.get_by_role("button", name="B.L1.2: disconnector UNKNOWN, assumed open")).to_be_attached()
    expect(view.get_by_role("button", name="B.L1.CB: breaker CLOSED, observed")).to_be_attached()
    click_button(fill_crew_report(page, "open", "seen"), "Log report")
    expect(view.get_by_role("button", name="B.L1.2: disconnector OPEN, inferred")).to_be_attached()


@pytest.mark.parametrize(
    ("line", "opened", "closed"),
    [
        ("BYPASSED", ["A.BYPASSED.CB", "B.BYPASSED.CB"], ["A.BYPASSED.CB", "B.BYPASSED.CB"]),
        ("CABLE", ["A.CABLE.CB", "B.CABLE.LBS"], ["A.CABLE.CB", "B.CABLE.LBS"]),
        ("SPUR", ["A.SPUR.CB", "B.SPUR.1"], ["B.SPUR.1", "A.SPUR.CB"]),
        ("DIRECT", ["A.DIRECT.CB", "DIRECT"], ["A.DIRECT.CB", "DIRECT"]),
    ],
)
def test_the_steps_of_a_line_operate_only_the_switches_that_connect_it(open_page, field, line, opened, closed):
    """U651, U652"""
    inspector = select_element(page := open_page(), line)
    click_button(inspector, "Add to the order: open")
    click_button(inspector, "Add to the order: close")
    steps = [("Open", name) for name in opened] + [("Close", name) for name in closed]
    expected = [re.compile(rf"{verb} .*(?<![\w.]){re.escape(name)}(?![\w.])") for verb, name in steps]
    expect(get_section(page, "Switching order").get_by_role("listitem").locator("strong")).to_have_text(expected)


def test_a_what_if_leaves_the_coupler_behind_a_line_breaker_closed(open_page, field):
    """U652"""
    position = get_section(select_element(page := open_page(), "COUPLER"), "Position")
    expect(position).to_contain_text("CLOSED")
    run_what_if(page, "DIRECT", "What if it trips?")
    expect(get_section(page, "Ends").get_by_text("breaker OPEN, simulated")).to_have_count(2)
    sides = get_section(select_element(page, "COUPLER"), "Either side")
    expect(sides).to_contain_text("C.1")
    expect(sides).not_to_contain_text("de-energized")
    expect(position).not_to_contain_text("OPEN")
