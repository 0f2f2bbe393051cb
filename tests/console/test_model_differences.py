"""The console where the model differs from the grid, or from the model of a draft or a link."""

import dataclasses
import subprocess
import time

import numpy as np
import pytest
from playwright.sync_api import expect

from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import FIRST_BRANCH_KIND, SensorKind
from gridtwin.model.tables import select_rows
from gridtwin.model.times import get_system_time_us
from tests.console.field import REPORT_INTERVAL_S, TRIGGER_NAME, Field, create_system, find_branch
from tests.console.pages import click_button, get_section, get_status, read_version, select_element
from tests.console.test_workflow import EditedModel, get_module_command, save_model
from tests.polling import TIMEOUT_S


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
    return create_unsensed_system(False)


@pytest.fixture
def live_page(open_page, supervisor, call):
    """The gateways that meter the trigger line start first. For the other order, see E144."""
    system, start_us = create_unsensed_system(True), get_system_time_us()
    sensors, field = system.sensors, Field(system, supervisor.config_path)
    is_meter = (sensors.kind >= FIRST_BRANCH_KIND) & (sensors.element_index == find_branch(system, TRIGGER_NAME))
    first_gateways = set(sensors.gateway_index[is_meter].tolist())
    field.offline_gateways, field.keeps_readings = set(range(len(sensors.gateway_id))) - first_gateways, False
    with field:
        page, deadline_s = open_page(), time.monotonic() + TIMEOUT_S
        for gateway in first_gateways:
            gateway_id = sensors.gateway_id[gateway].decode()
            while not len(call("read_readings", start_us, get_system_time_us(), gateway_id=gateway_id)):
                assert time.monotonic() < deadline_s, f"no reading of {gateway_id} is stored"
                time.sleep(REPORT_INTERVAL_S)
        field.offline_gateways = frozenset()
        expect(get_status(page)).to_contain_text("LIVE")
        yield page


def apply_model(page, supervisor, model, directory):
    arguments = ("model", "apply", supervisor.config_path, "--model", save_model(model, directory / "model"))
    with page.expect_response(lambda response: "/v1/model" in response.url, timeout=60_000):
        subprocess.run(get_module_command("gridtwin", *arguments), check=True)


def test_a_line_with_a_flow_is_not_drawn_as_open(live_page):
    inspector = select_element(live_page, TRIGGER_NAME)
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
