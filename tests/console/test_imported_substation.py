"""A substation that is imported from XIIDM, and whose disconnectors have no sensors."""

import re

import numpy as np
import pytest
from playwright.sync_api import expect

from gridtwin.model.assembly import build_system
from gridtwin.model.grid import SwitchKind
from gridtwin.model.importers.switches import add_manual_points
from gridtwin.model.sensors import SensorKind, Sensors
from tests.console.pages import click_button, fill_crew_report, get_section, select_element
from tests.contingency.networks import create_stations, import_system


def create_meters(grid):
    """Return a status for each breaker, P and Q at both ends of each line, and a voltage for each busbar."""
    kinds, flow_kinds = grid.branches.switch_kind, (SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR)
    rows = [(SensorKind.BREAKER, row, 0, 0) for row in np.flatnonzero(kinds == SwitchKind.BREAKER)]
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


@pytest.fixture(scope="module")
def system(tmp_path_factory):
    source, station = create_stations(1, 2)
    source.add_generator("UNIT", 60)
    station.add_load("LOAD", 60, 10)
    for name in ("L1", "L2"):
        source.add_line(name, station)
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
