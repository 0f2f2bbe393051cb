"""An operator's tasks, performed in Chromium on a running cluster."""

import itertools
import re
import subprocess
import sys
from datetime import UTC, datetime

import numpy as np
import pytest
from playwright.sync_api import expect

from gridtwin.api.routes.console import STATIC_DIRECTORY
from gridtwin.model.sensors import SensorKind
from gridtwin.runtime.profile import load_profile
from tests.console.field import (
    MARKUP_NAME,
    TRIGGER_NAME,
    WEAK_NAME,
    ZERO_OFFSET,
    compute_sensor_values,
    find_branch,
    find_radial_branch,
)
from tests.console.pages import (
    capture_map,
    click_button,
    find_sensors,
    freeze_normal_version,
    freeze_version,
    get_breaker_id,
    get_section,
    get_status,
    open_tab,
    read_version,
    select_element,
    silence_all_gateways,
    wait_for_later_version,
)
from tests.polling import wait_until

READ_STATUS_AFTER_FIVE_SECONDS = """() => new Promise((resolve) =>
    setTimeout(() => resolve(document.querySelector(".banners").textContent), 5000))"""


def test_trust_is_shown_overall_and_per_area(page):
    expect(page.get_by_label("Areas", exact=True)).to_have_text("4 of 4 current")
    expect(page.get_by_label("As of")).to_have_text(re.compile(r"\d\d:\d\d:\d\d\.\d UTC"))
    expect(page.get_by_label("Age", exact=True)).to_have_text(re.compile(r"[0-4]\.\d s"))
    wait_for_later_version(page)
    open_tab(page, "Areas")
    expect(page.get_by_role("button", name=re.compile(r"Area \d: current, 0 of"))).to_have_count(4)


def test_banner_appears_within_five_seconds_of_pausing_every_api_node(page, supervisor):
    names = [node.name for node in supervisor.config.get_nodes("api")]
    for name in names:
        supervisor.pause_node(name)
    try:
        assert "STALE" in page.evaluate(READ_STATUS_AFTER_FIVE_SECONDS)
        expect(page).to_have_title(re.compile("STALE"))
        expect(page.get_by_label("Areas", exact=True)).to_have_text("4 of 4 stale")
        expect(
            get_section(page, "Coverage").get_by_role("row", name="Breakers").get_by_role("cell").first
        ).to_have_text("0")
    finally:
        for name in names:
            supervisor.resume_node(name)
    expect(get_status(page)).to_contain_text("LIVE")


def test_wrong_clock_has_no_effect_and_waking_from_sleep_is_stale(open_page, field):
    script = "const now = Date.now; window.leadMs = -3600e3; Date.now = () => now() + window.leadMs;"
    page = open_page(init_script=script)
    expect(get_status(page)).to_contain_text("LIVE")
    # While a machine sleeps, its wall clock advances and performance.now() does not.
    status = page.evaluate("""async () => {
        window.leadMs += 60e3;
        document.dispatchEvent(new Event("visibilitychange"));
        await null;
        return document.querySelector(".status").textContent;
    }""")
    assert "STALE" in status
    expect(get_status(page)).to_contain_text("LIVE")


def test_page_starts_afresh_when_the_cluster_has_another_history(page):
    with page.expect_event("load"):
        page.evaluate("""() => {
            const parse = JSON.parse;
            JSON.parse = (text) => parse(text.replace(/"history_id":"/, '$&other'));
        }""")
    expect(get_status(page)).to_contain_text("LIVE")


def test_page_fails_over_when_its_api_node_is_killed(page, supervisor, system):
    name = supervisor.config.get_nodes("api")[0].name
    supervisor.kill_node(name, restart=False)
    try:
        for _ in range(3):
            wait_for_later_version(page)
        expect(get_status(page)).to_contain_text("LIVE")
        breaker_id = get_breaker_id(system, find_branch(system, WEAK_NAME))
        select_element(page, breaker_id)
        expect(get_section(page, "Sensors")).to_contain_text(breaker_id)
    finally:
        supervisor.start_node(name)
        supervisor.wait_until_ready()


def test_each_map_layer_draws_another_image(page):
    freeze_normal_version(page)
    images = [capture_map(page)]
    for layer, legend_text in (("Loading", "Loading 85 to 100%"), ("Labels", "Flow inferred")):
        click_button(page.get_by_role("group", name="Layer"), layer)
        expect(page.get_by_label("Legend")).to_contain_text(legend_text)
        images.append(wait_until(lambda: (image := capture_map(page)) not in images and image))
    expect(page.get_by_text("needs WebGL")).to_have_count(0)


def test_page_decodes_the_values_that_the_api_serves(page, system):
    freeze_normal_version(page)
    state = page.evaluate(f"fetch('/v1/state?version={read_version(page)}').then((response) => response.json())")
    branch_id = system.grid.branches.id[find_branch(system, TRIGGER_NAME)]
    (branch,) = (item for item in state["branches"] if item["id"] == branch_id)
    select_element(page, TRIGGER_NAME)
    rows = get_section(page, "Flows").get_by_role("row")
    expect(rows).to_have_count(5)
    for index, name in enumerate(("p_from_mw", "q_from_mvar", "p_to_mw", "q_to_mvar"), start=1):
        value_text, label = rows.nth(index).locator("td").all_inner_texts()
        value, _, sigma, _ = value_text.replace("\N{MINUS SIGN}", "-").split()
        assert float(value) == pytest.approx(branch[name]["value"], abs=0.051)
        assert float(sigma) == pytest.approx(branch[name]["sigma"], rel=0.4)
        assert label == branch[name]["label"]


def test_search_map_and_diagram_tell_known_from_de_energized_and_unknown(page, field, system):
    branch, bus = find_radial_branch(system)
    inspector = select_element(page, system.grid.buses.name[bus].decode())
    click_button(inspector, "Close")

    def pick_centre():
        page.get_by_label("Map", exact=True).click()
        return inspector.get_by_role("heading", level=2).all_inner_texts() == [system.grid.buses.name[bus].decode()]

    wait_until(pick_centre)  # The search moves the bus to the centre of the map.
    voltage_row = inspector.get_by_role("row", name="Voltage")
    expect(voltage_row).to_have_text(re.compile(r"[01]\.\d{3,4} ± [\d.]+ pu(observed|inferred)"))
    click_button(inspector, "One-line diagram")
    diagram = get_section(page, "One-line diagram").locator(".diagram")
    expect(diagram.get_by_role("button", name="breaker CLOSED, observed").first).to_be_visible()

    field.open_branches([branch])
    expect(inspector).to_contain_text("DE-ENERGIZED")
    expect(diagram).to_contain_text("de-energized")
    expect(diagram.get_by_role("button", name="breaker OPEN, observed").first).to_be_visible()

    field.offline_gateways = frozenset(range(len(system.sensors.gateway_id)))
    expect(voltage_row).to_have_text("Voltage?unknown")
    expect(inspector).not_to_contain_text("DE-ENERGIZED")
    expect(diagram.get_by_role("button", name="breaker UNKNOWN").first).to_be_visible()


def test_bus_that_only_exact_zeros_show_dead_is_reported_dead_and_may_be_energized(page, field, system):
    branch, bus = find_radial_branch(system)
    inspector = select_element(page, f"bus {system.grid.buses.id[bus]}")
    expect(inspector).to_contain_text("ENERGIZED")
    values = compute_sensor_values(system, np.arange(len(system.grid.branches)) != branch)
    field.forced_values = {index: 0.0 for index, value in enumerate(values) if value == ZERO_OFFSET}
    field.open_branches([branch])
    expect(inspector).to_contain_text(re.compile("MAY BE ENERGIZED.*Reported dead"))
    expect(inspector).not_to_contain_text("DE-ENERGIZED")
    field.forced_values = {}
    expect(inspector).to_contain_text("DE-ENERGIZED")
    expect(inspector).not_to_contain_text("Reported dead")


def test_breaker_check_shows_its_evidence_and_a_conflict_with_the_flows(page, field, system):
    branch = find_branch(system, TRIGGER_NAME)
    sensors = find_sensors(system, SensorKind.BREAKER, branch)
    inspector = select_element(page, get_breaker_id(system, branch))
    position = get_section(page, "Position")
    expect(position).to_contain_text(re.compile(r"CLOSEDobserved.*Evidence age[0-4]\.\d s"))
    expect(position).to_contain_text(system.sensors.gateway_id[system.sensors.gateway_index[sensors[0]]].decode())
    expect(get_section(page, "Flows through it")).to_contain_text("agrees with a closed breaker")
    freeze_normal_version(page)
    click_button(inspector, "Show readings and residuals")
    expect(get_section(page, "Readings")).to_contain_text(get_breaker_id(system, branch))
    click_button(page, "Return to live")
    open_tab(page, "Grid")

    field.forced_values = dict.fromkeys(sensors, "open")
    expect(get_section(page, "Flows through it")).to_contain_text("CONTRADICT the reported position")
    expect(position).to_contain_text(re.compile("CLOSEDinferred.*Last reportopen"))
    expect(get_section(page, "Contradicted breaker reports")).to_contain_text(TRIGGER_NAME)


def test_events_violations_silent_gateways_and_rejected_sensors_are_listed(page, field, system):
    field.open_branches([find_branch(system, TRIGGER_NAME)])
    worst_violation = get_section(page, "Limit violations").get_by_role("button").first
    expect(worst_violation).to_contain_text(re.compile(rf"{WEAK_NAME}overload, over 99% likely[\d.]+ ± [\d.]+ %"))

    weak = find_branch(system, WEAK_NAME)
    chattering = find_sensors(system, SensorKind.BREAKER, weak)
    field.forced_values = {sensor: itertools.cycle(["open", "closed"]).__next__ for sensor in chattering}
    open_tab(page, "Events")
    events = get_section(page, "Breaker events").get_by_role("button")
    expect(events.first).to_contain_text(re.compile(rf"{WEAK_NAME}.*chatter \d+ changes"))
    expect(events.filter(has_text=TRIGGER_NAME).first).to_contain_text("open")

    sensor = int(np.flatnonzero(system.sensors.kind == SensorKind.VOLTAGE_PU)[0])
    gateway = len(system.sensors.gateway_id) - 1
    field.forced_values, field.offline_gateways = {sensor: 1.4}, frozenset([gateway])
    open_tab(page, "Telemetry")
    expect(get_section(page, "Rejected sensors")).to_contain_text(f"{system.sensors.id[sensor].decode()} (voltage pu)")
    expect(get_section(page, "Silent gateways").get_by_role("button")).to_have_text(
        [re.compile(rf"{system.sensors.gateway_id[gateway].decode()}.* silent")]
    )
    expect(get_section(page, "Replay")).to_contain_text("No gateway has a backlog")
    field.remaining_reading_count = 12_000
    expect(get_section(page, "Replay")).to_contain_text("12,000 readings to go")


def test_what_if_from_a_selected_line_steps_through_the_spread(page):
    freeze_normal_version(page)
    base_version = read_version(page)
    click_button(select_element(page, TRIGGER_NAME), "What if it trips?")
    click_button(page, "Run on the displayed version")
    expect(get_status(page)).to_contain_text("SIMULATION")
    expect(page.get_by_text("SIMULATION, NOT LIVE")).to_be_visible()
    expect(page.get_by_label("Step", exact=True)).to_contain_text("Step 1 of")
    first_image = capture_map(page)
    click_button(page, "Next")
    expect(get_section(page, "Spread").locator(".selected")).to_contain_text(re.compile(f"{WEAK_NAME}.*overload"))
    wait_until(lambda: capture_map(page) != first_image)

    outcome = get_section(page, "Simulated outcome").locator("dl").text_content()
    page.reload()
    expect(get_section(page, "Simulated outcome").locator("dl")).to_have_text(outcome)
    assert read_version(page) == base_version
    click_button(page, "Return to live")
    expect(get_status(page)).to_contain_text("LIVE")


def test_history_compares_what_was_shown_with_what_is_known_now_and_can_be_shared(page, field, system, open_page):
    branch = find_branch(system, TRIGGER_NAME)
    select_element(page, get_breaker_id(system, branch))
    silence_all_gateways(page, field)
    field.open_branches([branch])
    sample_count = field.sample_count
    wait_until(lambda: field.sample_count > sample_count + 2 * len(system.sensors.gateway_id))
    sampled_at = datetime.now(UTC)
    freeze_version(
        page, lambda: datetime.fromisoformat(page.get_by_label("As of").inner_text()[:-4] + "Z") > sampled_at
    )
    expect(page.get_by_text("HISTORY, NOT LIVE")).to_be_visible()
    expect(page.get_by_label("Age", exact=True)).to_have_count(0)
    expect(get_section(page, "Position")).to_contain_text("UNKNOWN")
    shown_version, as_of = read_version(page), page.get_by_label("As of").inner_text()

    field.offline_gateways = frozenset()
    viewer_page = open_page("viewer")
    select_element(viewer_page, get_breaker_id(system, branch))
    expect(get_section(viewer_page, "Position")).to_contain_text("OPEN")
    revised_row = get_section(page, "Revised since it was shown").get_by_role("button", name=TRIGGER_NAME).first

    def is_revised():
        wait_for_later_version(viewer_page)
        click_button(page, "As known now")
        expect(page.get_by_text("Estimating the past again")).to_have_count(0)
        return revised_row.is_visible() and "OPEN" in revised_row.inner_text()

    wait_until(is_revised)  # The late readings are replayed in the background.
    expect(revised_row).to_contain_text("was shown as unknownOPEN")
    expect(page.get_by_label("As of")).to_have_text(as_of)
    expect(page.get_by_role("region", name="Late readings in area").locator(".item").first).to_be_visible()

    viewer_page.goto(page.get_by_label("Link to this view").input_value())
    expect(viewer_page.get_by_text("HISTORY, NOT LIVE")).to_be_visible()
    expect(get_section(viewer_page, "Position")).to_contain_text("OPEN")
    assert read_version(viewer_page) == read_version(page) > shown_version
    click_button(viewer_page, "As shown then")
    expect(get_section(viewer_page, "Position")).to_contain_text("UNKNOWN")
    assert read_version(viewer_page) == shown_version


def test_crew_report_is_marked_never_observed_and_part_of_history(page, field, system):
    select_element(page, get_breaker_id(system, find_branch(system, WEAK_NAME)))
    silence_all_gateways(page, field)
    position, report = get_section(page, "Position"), get_section(page, "Crew report")
    click_button(report, "Enter a crew report")
    report.get_by_label("Position that the crew saw").select_option("open")
    report.get_by_label("Reason").fill(MARKUP_NAME)
    click_button(report, "Log report")
    expect(position).to_contain_text("OPENinferredCrew report")
    expect(report).to_contain_text(f"OPEN applied{MARKUP_NAME}by operator at")
    freeze_version(page, lambda: "Crew report" in position.inner_text())
    link = page.get_by_label("Link to this view").input_value()
    click_button(page, "Return to live")

    open_tab(page, "Overrides")
    overrides = get_section(page, "Overrides in force")
    click_button(overrides, "Withdraw")
    overrides.get_by_label("Reason").fill("wrong bay")
    click_button(overrides, "Log withdrawal")
    expect(position).to_contain_text("UNKNOWN")
    page.goto(link)
    expect(position).to_contain_text("OPENinferredCrew report")


def test_suppressed_sensor_is_rejected_and_a_viewer_cannot_change_it(page, open_page, system):
    branch = find_branch(system, TRIGGER_NAME)
    sensor_id = system.sensors.id[
        (system.sensors.kind == SensorKind.P_FLOW_MW) & (system.sensors.element_index == branch)
    ][0].decode()
    inspector = select_element(page, TRIGGER_NAME)
    inspector.get_by_role("button", name=f"Suppress {sensor_id}", exact=True).click()
    inspector.get_by_label("Reason").fill("under calibration")
    click_button(inspector, "Log suppression")
    open_tab(page, "Telemetry")
    expect(get_section(page, "Rejected sensors")).to_contain_text(f"{sensor_id} (p flow mw)suppressed by an operator")

    viewer_inspector = select_element(open_page("viewer"), TRIGGER_NAME)
    expect(viewer_inspector).to_contain_text("under calibration")
    expect(viewer_inspector.get_by_role("button", name=re.compile("Suppress|Withdraw|What if"))).to_have_count(0)


def test_markup_in_a_name_stays_text(page):
    expect(get_section(page, "Limit violations")).to_contain_text(MARKUP_NAME)
    inspector = select_element(page, "<img")
    expect(inspector.get_by_role("heading", level=2)).to_have_text(MARKUP_NAME)
    expect(page.locator(".map-name", has_text=MARKUP_NAME)).to_have_count(1)
    click_button(inspector, "One-line diagram")
    expect(get_section(page, "One-line diagram").get_by_role("heading")).to_have_text(MARKUP_NAME)
    assert page.locator("img").count() == 0
    assert "injected" not in page.title()


def test_link_signs_in_and_revocation_signs_out(open_page, field, supervisor, tmp_path):
    def run_credentials_command(*arguments):
        command = [
            sys.executable,
            "-m",
            "gridtwin",
            "credentials",
            arguments[0],
            supervisor.config_path,
            *arguments[1:],
        ]
        subprocess.run(command, check=True)

    anonymous = open_page(role=None)
    anonymous.get_by_label("Credential").fill("gt1.wrong")
    click_button(anonymous, "Sign in")
    expect(anonymous.get_by_role("alert")).to_contain_text("not issued by this cluster")

    run_credentials_command("issue", "guest", "--role", "viewer", "--output", tmp_path / "guest.toml")
    credential = load_profile(tmp_path / "guest.toml").credential
    page = open_page(role=None, credential=credential)
    expect(get_status(page)).to_contain_text("LIVE")
    assert credential not in page.url
    page.reload()
    expect(get_status(page)).to_contain_text("LIVE")
    run_credentials_command("revoke", "guest")
    expect(page.get_by_role("alert")).to_contain_text("revoked")
    expect(get_status(page)).to_have_count(0)


def test_without_webgl_the_map_says_so_and_the_rest_works(page):
    script = "OffscreenCanvas.prototype.getContext = () => null;" + (STATIC_DIRECTORY / "drawWorker.js").read_text()
    page.context.route("**/drawWorker.js", lambda route: route.fulfill(body=script, content_type="text/javascript"))
    page.reload()
    expect(page.get_by_text("The map needs WebGL 2")).to_be_visible()
    expect(select_element(page, WEAK_NAME).get_by_role("row", name="Loading")).to_contain_text("±")
    wait_for_later_version(page)
