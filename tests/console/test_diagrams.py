"""One-line diagrams and the search, on a grid with node-breaker substations."""

import itertools
import re

import numpy as np
import pytest
from playwright.sync_api import expect

from gridtwin.model.assembly import build_system
from gridtwin.model.grid import BranchKind, SwitchKind, get_end_buses
from gridtwin.model.sensors import SensorKind
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.substations import add_substations
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.console.pages import click_button, get_section, select_element
from tests.topology.support import find_loaded_line, list_line_breakers

LIST_SYMBOLS = """(svg) => [...svg.querySelectorAll(".breaker")].map((symbol) => {
    const { x, y } = symbol.getBoundingClientRect();
    return [x, y, symbol.closest(".target").getAttribute("aria-label")];
})"""
MEASURE_SMALLEST_TEXT = """(svg) => Math.min(...[...svg.querySelectorAll("text")].map(
    (text) => parseFloat(getComputedStyle(text).fontSize) * text.getScreenCTM().a))"""


@pytest.fixture(scope="module")
def system():
    grid = create_synthetic_grid(100, seed=1)
    return build_system(*add_substations(grid, create_sensors(grid, 1700, 10, seed=1), 1), 2)


def open_diagram(page, system, substation):
    page.set_viewport_size({"width": 1366, "height": 768})
    page.goto(f"{page.url.partition('#')[0]}#diagram={substation}")
    view = get_section(page, "One-line diagram")
    expect(view.get_by_role("heading")).to_have_text(system.grid.substations.name[substation].decode())
    return view


def test_every_switch_has_its_own_symbol_and_the_text_is_readable(page, system):
    grid, branches = system.grid, system.grid.branches
    substations = grid.buses.substation_index[branches.from_bus_index]
    for substation in np.argsort(-np.bincount(grid.buses.substation_index), kind="stable")[:8]:
        svg = open_diagram(page, system, substation).locator(".diagram > svg")
        symbols, rows = svg.evaluate(LIST_SYMBOLS), (substations == substation) & (branches.switch_kind > 0)
        expected = [
            f"{name.decode()}: {SwitchKind(kind).name.lower()} {'CLOSED' if is_closed else 'OPEN'}, observed"
            for name, kind, is_closed in zip(
                branches.name[rows], branches.switch_kind[rows], branches.is_from_closed[rows], strict=True
            )
        ]
        assert sorted(label.split(": ", 1)[1] for *_, label in symbols) == sorted(expected)
        assert min(max(abs(a[0] - b[0]), abs(a[1] - b[1])) for a, b in itertools.combinations(symbols, 2)) > 24
        assert svg.evaluate(MEASURE_SMALLEST_TEXT) >= 11
        expect(svg.locator("text.name").first).to_be_in_viewport()


def test_followed_line_is_selected_and_its_trip_shows_in_its_bay(page, field, system):
    grid, line = system.grid, find_loaded_line(system)
    assert grid.branches.kind[line] == BranchKind.LINE
    near, far = grid.buses.substation_index[get_end_buses(grid)[line]]
    view, far_name = open_diagram(page, system, near), grid.substations.name[far].decode()
    view.get_by_role("link", name=far_name, exact=True).click()
    expect(view.get_by_role("heading")).to_have_text(far_name)
    name = grid.branches.name[line].decode()
    expect(view.locator(".target.selected")).to_have_attribute("aria-label", name)
    expect(view.locator(".target.selected")).to_be_in_viewport()
    expect(view.locator(".target.selected")).to_be_focused()
    expect(page.get_by_label("Selected element").get_by_role("heading", level=2)).to_have_text(name)

    field.open_branches(list_line_breakers(system, line))
    expect(view.get_by_role("button", name="breaker OPEN, observed").first).to_be_attached()
    node_name = grid.buses.name[grid.branches.to_bus_index[line]].decode()
    expect(view.get_by_role("button", name=f"{node_name}: de-energized")).to_be_attached()
    click_button(view, "Fit")
    expect(view.locator(".diagram > svg")).to_be_in_viewport(ratio=1)


def test_search_finds_a_sensor_and_a_line_with_its_ends_reversed(page, system):
    line = find_loaded_line(system)
    name, sensors = system.grid.branches.name[line].decode(), system.sensors
    sensor_id = sensors.id[(sensors.kind == SensorKind.P_FLOW_MW) & (sensors.element_index == line)][0].decode()
    expect(select_element(page, " - ".join(name.split(" - ")[::-1])).get_by_role("heading", level=2)).to_have_text(name)
    search, results = page.get_by_role("searchbox"), page.get_by_role("listbox", name="Search results")
    search.fill(sensor_id)
    expect(results.get_by_role("option").first).to_contain_text(re.compile(f"^{re.escape(name)}"))
    search.fill(f"{sensor_id}?&#")
    expect(results).to_have_text("Nothing matches.")
