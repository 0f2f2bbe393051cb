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
from gridtwin.simulator.substations import BayFinder, add_substations
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.console.pages import click_button, get_section, run_what_if, select_element
from tests.console.scripted import edit_what_if_results
from tests.topology.support import find_loaded_line, list_line_breakers

LIST_SYMBOLS = """(svg) => [...svg.querySelectorAll(".breaker")].map((symbol) => {
    const { x, y } = symbol.getBoundingClientRect();
    return [x, y, symbol.closest(".target").getAttribute("aria-label")];
})"""
MEASURE_SMALLEST_TEXT = """(svg) => Math.min(...[...svg.querySelectorAll("text")].map(
    (text) => parseFloat(getComputedStyle(text).fontSize) * text.getScreenCTM().a))"""
MEASURE_CENTRE = "(frame) => (frame.scrollLeft + frame.clientWidth / 2) / frame.scrollWidth"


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
    expect(view.get_by_role("button", name=f"{node_name}: may be energized")).to_be_attached()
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


def find_branch_with_single_breakers(system, kind):
    """Return a branch of `kind` that has a meter and one breaker at each end."""
    grid, finder = system.grid, BayFinder(system.grid)
    metered = system.sensors.element_index[system.sensors.kind == SensorKind.P_FLOW_MW]
    return next(
        row
        for row in np.intersect1d(np.flatnonzero(grid.branches.kind == kind), metered)
        if all(len(finder.list_breakers(node)) == 1 for node in get_end_buses(grid)[row].tolist())
    )


def test_the_ends_of_a_line_show_its_bays_and_its_steps_operate_their_breakers(page, field, system):
    """U503"""
    branches, line = system.grid.branches, find_loaded_line(system)
    breakers = list_line_breakers(system, line)
    inspector = select_element(page, f"Line {branches.id[line]}")
    ends = get_section(inspector, "Ends")
    expect(ends.get_by_text("bay CLOSED")).to_have_count(2)
    field.open_branches(breakers)
    expect(ends.get_by_text("bay OPEN")).to_have_count(2)
    expect(ends.get_by_text("breaker OPEN")).to_have_count(len(breakers))
    click_button(inspector, "Add to the order: close")
    expected = [re.compile(f"Close .*: {branches.name[row].decode()}") for row in breakers]
    steps = get_section(page, "Switching order").get_by_role("listitem")
    expect(steps).to_have_count(len(expected))
    assert all(pattern.search(" ".join(steps.all_inner_texts())) for pattern in expected)
    ends.get_by_text("breaker OPEN").first.click()
    expect(get_section(inspector, "In the bay of")).to_contain_text(branches.name[line].decode())
    expect(inspector).not_to_contain_text("no breaker")


def test_a_what_if_opens_the_breakers_of_a_tripped_line_and_counts_busbars(page, system):
    """U504, U512"""
    grid, line = system.grid, find_branch_with_single_breakers(system, BranchKind.LINE)
    pickups = [{"branch_id": int(grid.branches.id[row]), "pickup_percent": 211 - 120 * row} for row in (0, 1)]
    results = []
    edit_what_if_results(page, lambda result: results.append(result) or result.update(near_pickups=pickups))
    run_what_if(page, f"Line {grid.branches.id[line]}", "What if it trips?")
    expect(get_section(page, "Ends").get_by_text("breaker OPEN, simulated")).to_have_count(2)
    expect(get_section(page, "Near their relay's pickup").locator(".row-end")).to_have_text(["91 %simulated"])
    expect(get_section(page, "Above their relay's pickup for a time")).to_contain_text("211 %")
    click_button(page, "One-line diagram")
    view = get_section(page, "One-line diagram")
    expect(view.get_by_role("button", name="breaker OPEN, simulated")).to_have_count(1)
    expect(view.get_by_role("button", name="out of service, simulated")).to_have_count(1)

    click_button(page, "Return to live")
    click_button(page, "Clear")
    substation = grid.buses.substation_index[grid.branches.to_bus_index[line]]
    run_what_if(page, grid.substations.name[substation].decode(), "What if it is lost?")
    lost_ids = [bus_id for step in results[-1]["steps"] for bus_id in step["lost_bus_ids"]]
    busbar_count = np.isin(grid.buses.id[np.isfinite(grid.buses.max_voltage_pu)], lost_ids).sum()
    assert 0 < busbar_count < len(lost_ids)
    expect(get_section(page, "Simulated outcome")).to_contain_text(re.compile(rf"Buses lost{busbar_count}\D"))


def find_transformer_outage(system):
    """Return a transformer, and the breakers of its substation's lines. Its own would leave it only reported dead."""
    grid = system.grid
    substations = grid.buses.substation_index[get_end_buses(grid)]
    has_generator = np.isin(substations[:, 0], grid.buses.substation_index[grid.generators.bus_index])
    is_line = substations[:, 0] != substations[:, 1]
    lines = {
        row: np.flatnonzero(is_line & (substations == substations[row, 0]).any(axis=1))
        for row in np.flatnonzero((grid.branches.kind == BranchKind.TRANSFORMER) & ~has_generator & ~is_line)
    }
    transformer = min(lines, key=lambda row: len(lines[row]))
    return transformer, [breaker for line in lines[transformer] for breaker in list_line_breakers(system, line)]


def test_a_dead_transformer_is_hollow_and_a_disconnector_is_no_breaker(page, field, system):
    """U510"""
    grid, (transformer, breakers) = system.grid, find_transformer_outage(system)
    field.open_branches(breakers)
    inspector = select_element(page, f"Transformer {grid.branches.id[transformer]}")
    click_button(inspector, "One-line diagram")
    expect(get_section(page, "One-line diagram").locator(".target.selected .conductor.hollow")).to_have_count(1)
    disconnector = np.flatnonzero(grid.branches.switch_kind == SwitchKind.DISCONNECTOR)[0]
    select_element(page, f"Bus {grid.buses.id[grid.branches.to_bus_index[disconnector]]}")
    row = get_section(inspector, "Branches").locator(".row").filter(has_text=grid.branches.name[disconnector].decode())
    expect(row).to_contain_text(re.compile("disconnector (CLOSED|OPEN), observed"))
    expect(row.locator(".breaker rect").first).to_have_attribute("rx", "8")


def test_a_breaker_has_the_readings_of_its_bay(page, system):
    """U511, U515"""
    sensors, line = system.sensors, find_branch_with_single_breakers(system, BranchKind.LINE)
    meter = np.flatnonzero((sensors.kind == SensorKind.P_FLOW_MW) & (sensors.element_index == line))[0]
    breaker = list_line_breakers(system, line)[sensors.side[meter]]
    inspector = select_element(page, system.grid.branches.name[breaker].decode())
    expect(get_section(inspector, "Flows through it")).to_contain_text("Measured power flows")
    click_button(inspector, "Show readings and residuals")
    expect(get_section(inspector, "Readings").locator("details")).to_contain_text(sensors.id[meter].decode())


def test_a_narrow_window_keeps_the_buttons_and_a_zoom_keeps_the_centre(page, system):
    """U524"""
    substation = np.argmax(np.bincount(system.grid.buses.substation_index))
    page.set_viewport_size({"width": 1024, "height": 768})
    inspector = select_element(page, system.grid.substations.name[substation].decode())
    for button in page.locator(".toolbar button").all():
        expect(button).to_be_in_viewport(ratio=1)
    click_button(inspector, "One-line diagram")
    view = get_section(page, "One-line diagram")
    frame = view.locator(".diagram")
    expect(frame.locator("text.name").first).to_be_in_viewport()
    frame.evaluate("(frame) => frame.scrollTo(0.6 * frame.scrollWidth, 0)")
    centre = frame.evaluate(MEASURE_CENTRE)
    click_button(view, "Zoom in")
    assert frame.evaluate(MEASURE_CENTRE) == pytest.approx(centre, abs=0.01)
