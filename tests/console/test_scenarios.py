"""The rows that the simulator's scenarios produce, on a small grid."""

import dataclasses
import re
import subprocess
import tomllib
from pathlib import Path

import msgspec
import numpy as np
import pytest
from playwright.sync_api import expect

from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import SensorKind
from gridtwin.runtime.launcher import bind_to_parent, get_module_command
from gridtwin.simulator.preparation import load_scenario_system
from gridtwin.simulator.scenario import load_scenario
from tests.console.pages import get_alarm, get_section, open_tab, select_element

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
GRID = {"bus_count": 200, "sensor_count": 3000, "gateway_count": 12, "area_count": 4, "setting_sensor_fraction": 0.5}
MIN_VOLTAGE_PU = 1.2
"""The slack bus has this limit, which no scenario's voltages reach."""


def write_scenario(directory, **sections):
    content = {"format_version": 1, "warmup_s": 0, "duration_s": 120, "grid": GRID, **sections}
    path = directory / "scenario.toml"
    path.write_bytes(msgspec.toml.encode({**content, "traffic": {"readings_per_s": 3000}}))
    return path


def read_section(scenario_name, section):
    return tomllib.loads((SCENARIO_DIRECTORY / f"{scenario_name}.toml").read_text())[section]


def read_item(scenario_name, section, kind, **changes):
    """Return one event of a full-size scenario, which lasts until the test has seen it."""
    item = next(item for item in read_section(scenario_name, section) if item["kind"] == kind)
    return {**item, "start_s": 3, "duration_s": 115, **changes}


@pytest.fixture(scope="module")
def system(tmp_path_factory):
    system = load_scenario_system(load_scenario(write_scenario(tmp_path_factory.mktemp("scenario"))), 1)
    buses = system.grid.buses
    buses = dataclasses.replace(
        buses,
        min_voltage_pu=np.where(buses.is_slack, MIN_VOLTAGE_PU, buses.min_voltage_pu),
        max_voltage_pu=np.where(buses.is_slack, 1.3, buses.max_voltage_pu),
    )
    return build_system(dataclasses.replace(system.grid, buses=buses), system.sensors, GRID["area_count"])


@pytest.fixture
def start_scenario(supervisor, tmp_path):
    processes = []

    def start_scenario(**sections):
        arguments = ("simulate", write_scenario(tmp_path, **sections), "--config", supervisor.config_path)
        processes.append(subprocess.Popen(bind_to_parent(get_module_command("gridtwin", *arguments))))

    yield start_scenario
    for process in processes:
        process.kill()
        process.wait()


def test_blackout_chatter_low_voltage_and_settings_have_rows(start_scenario, open_page, system):
    start_scenario(
        region_events=[read_item("islanding", "region_events", "blackout", size_fraction=0.05)],
        corruptions=[read_item("bad_telemetry", "corruptions", "chatter", count=2)],
    )
    page = open_page()
    expect(get_alarm(page, "loss of supply")).to_contain_text("since")
    expect(get_alarm(page, "undervoltage")).to_contain_text(re.compile(r"worst [\d.]+ ± [\d.]+ pu"))
    open_tab(page, "Grid")
    expect(get_section(page, "Limit violations")).to_contain_text("below 1.200, over 99% likely")
    get_section(page, "De-energized buses").locator(".row").first.click()
    expect(page.get_by_label("Selected element")).to_contain_text("DE-ENERGIZED")
    open_tab(page, "Events")
    expect(get_section(page, "Breaker events")).to_contain_text(re.compile(r"chatter \d+ changes"))

    branch = system.sensors.element_index[system.sensors.kind == SensorKind.TAP_POSITION][0]
    taps = system.grid.taps
    (position,) = taps.position[(taps.branch_index == branch) & taps.is_initial]
    select_element(page, f"Transformer {system.grid.branches.id[branch]}")
    expect(get_section(page, "Settings")).to_contain_text(
        f"Tap position{position} observed".replace("-", "\N{MINUS SIGN}")
    )


def test_replay_after_a_reconnection_has_rows(start_scenario, open_page):
    page = open_page()
    open_tab(page, "Telemetry")
    start_scenario(backlog={**read_section("reconnect", "backlog"), "start_s": 4})
    row = get_section(page, "Replay").locator(".row").first
    expect(row).to_contain_text(re.compile(r"area \d, connected.* (left|to go)"))
