"""The console where the model differs from the grid, or from the model of a draft or a link."""

import dataclasses
import re
import subprocess

import numpy as np
import pytest
from playwright.sync_api import expect

from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import SensorKind
from gridtwin.model.tables import select_rows
from tests.console.field import TRIGGER_NAME, Field, create_system, find_branch
from tests.console.pages import click_button, get_section, get_status, read_version, select_element
from tests.console.test_workflow import EditedModel, get_module_command, save_model


def create_unsensed_system(is_in_service):
    """Return the console's grid, in which the trigger line has no status sensors."""
    base = create_system()
    sensors, branches, branch = base.sensors, base.grid.branches, find_branch(base, TRIGGER_NAME)
    kept = select_rows(
        sensors, np.flatnonzero((sensors.kind != SensorKind.BREAKER) | (sensors.element_index != branch))
    )
    branches.is_from_closed[branch] = branches.is_to_closed[branch] = is_in_service
    return build_system(base.grid, dataclasses.replace(kept, gateway_id=sensors.gateway_id), 4)


@pytest.fixture(scope="module")
def system():
    return create_unsensed_system(True)


@pytest.fixture
def live_page(open_page, supervisor, system):
    with Field(system, supervisor.config_path):
        page = open_page()
        expect(get_status(page)).to_contain_text("LIVE")
        yield page


def apply_model(page, supervisor, model, directory):
    arguments = ("model", "apply", supervisor.config_path, "--model", save_model(model, directory / "model"))
    with page.expect_response(lambda response: "/v1/model" in response.url, timeout=60_000):
        subprocess.run(get_module_command("gridtwin", *arguments), check=True)


def test_a_line_with_a_flow_is_not_drawn_as_open(live_page, system):
    """Only the page's model has the line open. tests/estimation/test_cold_start.py tests the estimator's part."""

    def open_line(route):
        model, branch = route.fetch().json(), find_branch(system, TRIGGER_NAME)
        model["branches"]["is_from_closed"][branch] = model["branches"]["is_to_closed"][branch] = False
        route.fulfill(json=model)

    live_page.route(re.compile(r"/v1/model(\?|$)"), open_line)
    live_page.reload()
    expect(get_status(live_page)).to_contain_text("LIVE")
    inspector = select_element(live_page, TRIGGER_NAME)
    expect(inspector).to_contain_text("open in the model")
    inspector.get_by_role("row", name="P from").filter(has_text="±").wait_for()
    click_button(inspector, "One-line diagram")
    bay = live_page.locator(f'g:has(> g[aria-label="{TRIGGER_NAME}"])')
    bay.wait_for()
    expect(bay.locator('path[d="M-7 -5h14M-7 5h14"]')).to_have_count(0)


def test_a_draft_and_a_link_keep_their_elements_after_a_renumbering(live_page, supervisor, system, tmp_path):
    generators = system.grid.generators
    old_id, bus_id = generators.id[0], system.grid.buses.id[generators.bus_index[0]]
    row = len(system.grid.substations) - 1
    link = f"{live_page.url.partition('#')[0]}#version={read_version(live_page)}&diagram={row}"

    def read_diagram_title():
        live_page.goto(link)
        expect(get_status(live_page)).to_contain_text("HISTORY")
        return get_section(live_page, "One-line diagram").get_by_role("heading").all_inner_texts()

    expected, grid = read_diagram_title(), system.grid
    click_button(live_page, "Return to live")
    expect(get_status(live_page)).to_contain_text("LIVE")
    click_button(select_element(live_page, f"bus {bus_id}"), f"What if generator {old_id} trips?")
    buses = dataclasses.replace(grid.buses, substation_index=row - grid.buses.substation_index)
    grid = dataclasses.replace(grid, buses=buses, substations=select_rows(grid.substations, np.arange(row, -1, -1)))
    grid = dataclasses.replace(grid, generators=dataclasses.replace(generators, id=generators.id + 1))
    apply_model(live_page, supervisor, EditedModel(grid, system.sensors), tmp_path)
    expect(get_section(live_page, "New what-if")).to_contain_text(f"Lose generator {old_id + 1}")
    assert read_diagram_title() == expected
    live_page.goto(f"{link.partition('#')[0]}#diagram=0")  # The same substation in the live model.
    expect(get_status(live_page)).to_contain_text("LIVE")
    assert get_section(live_page, "One-line diagram").get_by_role("heading").all_inner_texts() == expected
