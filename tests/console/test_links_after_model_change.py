"""Links of the console after a model change."""

import dataclasses

import numpy as np
from playwright.sync_api import expect

from gridtwin.model.tables import select_rows
from tests.console.pages import get_section, get_status, read_version
from tests.console.test_model_differences import apply_model, live_page, system
from tests.console.test_workflow import EditedModel

__all__ = ["live_page", "system"]


def test_a_live_link_keeps_its_substation_after_a_renumbering(live_page, supervisor, system, tmp_path):
    grid, row, url = system.grid, len(system.grid.substations) - 1, live_page.url.partition("#")[0]
    heading = get_section(live_page, "One-line diagram").get_by_role("heading").first
    live_page.goto(f"{url}#diagram={row}")
    expected, link = heading.inner_text(), live_page.url
    buses = dataclasses.replace(grid.buses, substation_index=row - grid.buses.substation_index)
    grid = dataclasses.replace(grid, buses=buses, substations=select_rows(grid.substations, np.arange(row, -1, -1)))
    grid = dataclasses.replace(grid, generators=dataclasses.replace(grid.generators, id=grid.generators.id + 1))
    apply_model(live_page, supervisor, EditedModel(grid, system.sensors), tmp_path)
    live_page.goto("about:blank")
    live_page.goto(link)
    expect(get_status(live_page)).to_contain_text("LIVE")
    assert heading.inner_text() == expected


def test_a_damaged_link_raises_an_alert(live_page, supervisor, system, tmp_path):
    version, grid = read_version(live_page), system.grid
    grid = dataclasses.replace(grid, generators=dataclasses.replace(grid.generators, id=grid.generators.id + 2))
    apply_model(live_page, supervisor, EditedModel(grid, system.sensors), tmp_path)
    live_page.goto(f"{live_page.url.partition('#')[0]}#version={version}")
    expect(get_status(live_page)).to_contain_text("HISTORY")
    live_page.goto(f"{live_page.url.partition('#')[0]}#whatif=abc")
    expect(get_status(live_page)).to_contain_text("LIVE")
    expect(live_page.get_by_role("alert").filter(has_text="incomplete or damaged")).to_be_visible()
