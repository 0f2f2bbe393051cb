"""A branch with only MW meters has no loading. Its lower bound is shown as one, and can be a violation."""

import dataclasses
import re

import numpy as np
import pytest
from playwright.sync_api import expect

from gridtwin.model.assembly import build_system
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import FIRST_BRANCH_KIND, SensorKind
from gridtwin.model.tables import select_rows
from tests.console.field import create_system, find_branch, find_radial_branch
from tests.console.pages import get_alarm, get_section, open_tab

FEEDER_NAME = "Feeder with MW meters"
BOUND_PERCENT = 140


@pytest.fixture(scope="module")
def system():
    """The feeder's rating is a current, so its bound also depends on the voltage at its from end."""
    system = create_system()
    grid, sensors = system.grid, system.sensors
    (branch, bus), flow = find_radial_branch(system), solve_power_flow(grid)
    branches, from_bus = grid.branches, grid.branches.from_bus_index[branch]
    branches.name[branch], branches.rating_voltage_pu[branch] = FEEDER_NAME.encode(), 1.1
    rated_flow_mva = 1.1 * abs(flow.from_power_mva[branch].real / flow.voltage_pu[from_bus])
    branches.rating_mva[branch] = 100 * rated_flow_mva / BOUND_PERCENT
    grid.buses.is_zero_injection[from_bus] = False
    is_omitted = np.where(
        sensors.kind < FIRST_BRANCH_KIND,
        (sensors.element_index == bus) | (sensors.element_index == from_bus),
        sensors.element_index == branch,
    ) & ~np.isin(sensors.kind, [SensorKind.P_FLOW_MW, SensorKind.P_INJECTION_MW, SensorKind.BREAKER])
    kept = select_rows(sensors, np.flatnonzero(~is_omitted))
    return build_system(grid, dataclasses.replace(kept, gateway_id=sensors.gateway_id), 4)


def test_overload_with_a_lower_bound_is_listed_and_marked_as_a_bound(open_page, field, system):
    page = open_page()
    open_tab(page, "Grid")
    row = get_section(page, "Limit violations").get_by_role("button").filter(has_text=FEEDER_NAME)
    expect(row).to_contain_text(re.compile(r"overload.*at least 1(3[6-9]|4[0-3])[\d.]* ± .*inferred"))
    open_tab(page, "Alarms")
    expect(get_alarm(page, f"{FEEDER_NAME}overload")).to_contain_text(re.compile(r"worst at least 1[34]\d"))

    field.open_branches([find_branch(system, FEEDER_NAME)])
    open_tab(page, "Grid")
    expect(row).to_have_count(0)
