"""The screen never looks more certain, or more current, than the estimate."""

import re
from datetime import UTC, datetime

import numpy as np
from playwright.sync_api import expect

from gridtwin.cluster.initialization import get_profile_path
from gridtwin.model.sensors import SensorKind
from gridtwin.runtime.profile import load_profile
from tests.console.field import PARALLEL_NAME, TRIGGER_NAME, WEAK_NAME, find_branch, find_radial_branch
from tests.console.pages import (
    click_button,
    fill_crew_report,
    freeze_normal_version,
    freeze_version,
    get_breaker_id,
    get_section,
    get_status,
    open_tab,
    read_version,
    run_what_if,
    select_element,
    silence_all_gateways,
)
from tests.polling import wait_until


def fail_requests(page, pattern):
    body = {"error": {"code": "unavailable", "message": "The shard is unreachable."}}
    headers = {"Access-Control-Allow-Origin": "*"}
    page.route(pattern, lambda route: route.fulfill(status=503, json=body, headers=headers))


def read_age_s(locator):
    return float(re.search(r"([\d.]+) s (old|silent)", locator.inner_text())[1])


def test_refuted_crew_report_never_returns_and_the_loss_of_telemetry_is_announced(page, field, system, supervisor):
    select_element(page, get_breaker_id(system, find_branch(system, TRIGGER_NAME)))
    report, position = fill_crew_report(page, "open", "wrong bay"), get_section(page, "Position")
    click_button(report, "Log report")
    expect(report).to_contain_text(re.compile(r"OPEN overruled.*by operator at \d{4}-.*never applies again"))

    silence_all_gateways(page, field)
    gateway_count = len(system.sensors.gateway_id)
    expect(page.get_by_label("Silent gateways", exact=True).first).to_have_text(f"{gateway_count} of {gateway_count}")
    expect(position).to_contain_text(re.compile("UNKNOWN.*Last reportclosed"))
    expect(report).to_contain_text("overruled")

    expect(get_status(page)).to_contain_text("NO TELEMETRY")
    expect(page).to_have_title(re.compile("NO TELEMETRY"))
    expect(page.locator(".banner.stale")).to_contain_text("4 of 4 areas have lost their telemetry")
    expect(page.get_by_label("Areas", exact=True)).to_have_text("4 of 4 silent")
    for name in ("Alarms", "Telemetry", "Areas"):
        expect(page.get_by_role("tab", name=name).locator(".urgent")).to_have_text(re.compile(r"\d+"))
    metrics_url = f"http://{supervisor.config.get_nodes('api')[0].monitoring_address}/metrics"
    headers = {"Authorization": f"Bearer {load_profile(get_profile_path(supervisor.config_path, 'viewer')).credential}"}
    wait_until(lambda: "gridtwin_telemetry_lost 1.0" in page.request.get(metrics_url, headers=headers).text())


def test_report_that_only_the_status_disputes_leaves_the_position_unknown(page, field, system):
    # Both sides of this breaker are dead, so no flow depends on its position.
    branch, _ = find_radial_branch(system)
    field.open_branches([branch])
    select_element(page, get_breaker_id(system, branch, side=1))
    position = get_section(page, "Position")
    expect(position).to_contain_text("OPENobserved")
    report = fill_crew_report(page, "closed", "seen on site")
    click_button(report, "Log report")
    expect(report).to_contain_text("CLOSED disputed")
    expect(position).to_contain_text(re.compile("UNKNOWN.*Last reportopen"))
    click_button(report, "Withdraw")
    report.get_by_label("Reason").fill("wrong bay")
    click_button(report, "Log withdrawal")
    expect(position).to_contain_text("OPENobserved")


def test_ages_advance_and_failed_polls_show_an_error_and_keep_drafts(page, field, system):
    branch = find_branch(system, TRIGGER_NAME)
    breaker_id = get_breaker_id(system, branch)
    click_button(select_element(page, breaker_id), "Show readings and residuals")
    reading = get_section(page, "Readings").locator(".item").filter(has_text=breaker_id).first
    expect(reading).to_contain_text(re.compile("s old, usedclosed"))
    field.open_branches([branch])
    expect(reading).to_contain_text(re.compile("s old, usedopen"))

    report = fill_crew_report(page, "open", "first")
    click_button(report, "Log report")
    expect(report).to_contain_text("firstby operator")
    click_button(report, "Withdraw")
    report.get_by_label("Reason").fill("half a sent")
    field.offline_gateways = frozenset([len(system.sensors.gateway_id) - 1])
    open_tab(page, "Telemetry")
    gateway = get_section(page, "Silent gateways").get_by_role("button", name="s silent")
    expect(gateway).to_be_visible()

    fail_requests(page, re.compile("/v1/(provenance|overrides|gateways|alarms)"))
    expect(report.get_by_role("alert")).to_contain_text("could not be refreshed")
    expect(get_section(page, "Silent gateways").get_by_role("alert")).to_contain_text("The shard is unreachable")
    ages_s = np.array([read_age_s(reading), read_age_s(gateway)])
    wait_until(lambda: (np.array([read_age_s(reading), read_age_s(gateway)]) > ages_s + 2).all())
    expect(reading).to_contain_text("was used")
    expect(reading.locator(".row-end")).to_have_css("font-weight", "400")
    expect(report.get_by_label("Reason")).to_have_value("half a sent")
    open_tab(page, "Overrides")
    expect(get_section(page, "Overrides in force").get_by_role("alert")).to_contain_text("could not be loaded")
    open_tab(page, "Alarms")
    expect(get_section(page, "Alarms").get_by_role("alert")).to_contain_text("Alarms may be missing")


def test_future_time_is_refused_and_a_revision_lists_what_became_known_or_unknown(page, field, system):
    open_tab(page, "History")
    page.get_by_label("Time in UTC").fill("2099-01-01T00:00")
    click_button(page, "Go (UTC)")
    expect(page.get_by_role("alert")).to_contain_text("2099-01-01 00:00:00 UTC is in the future")

    # The live estimator withholds the values of a gateway that is merely late, and a past estimate has other sigmas.
    field.keeps_readings, field.offline_gateways = False, frozenset(range(3))
    expect(page.get_by_label("Silent gateways", exact=True)).to_contain_text("3 of")
    freeze_version(page, lambda: True)
    shown_version = read_version(page)

    def is_revised():
        click_button(page, "As known now")
        expect(page.get_by_text("Estimating the past again")).to_have_count(0)
        return read_version(page) > shown_version

    wait_until(is_revised)
    shown = page.evaluate(f"fetch('/v1/state?version={shown_version}').then((response) => response.json())")
    query = f"time={shown['as_of']}&known_at={read_version(page)}"
    revised = page.evaluate(f"fetch('/v1/history/state?{query}').then((response) => response.json())")
    changed_count = sum(
        (before["voltage_pu"]["value"] is None) != (after["voltage_pu"]["value"] is None)
        for before, after in zip(shown["buses"], revised["buses"], strict=True)
    )
    assert int(get_section(page, "Revised since it was shown").locator(".count").inner_text()) >= changed_count


def test_events_show_a_reclose_and_the_interval_of_an_operation_in_an_outage(page, field, system):
    branch, _ = find_radial_branch(system)
    inspector = select_element(page, get_breaker_id(system, branch))
    name, position = inspector.get_by_role("heading", level=2).inner_text(), get_section(page, "Position")
    field.open_branches([branch])
    expect(position).to_contain_text("OPEN")
    field.open_branches([])
    open_tab(page, "Events")
    event = get_section(page, "Breaker events").get_by_role("button").filter(has_text=name).first
    expect(event).to_contain_text("closed → open → closed")

    branch = find_branch(system, PARALLEL_NAME)
    name = select_element(page, get_breaker_id(system, branch)).get_by_role("heading", level=2).inner_text()
    field.keeps_readings = False
    silence_all_gateways(page, field)
    field.open_branches([branch])
    operated_at = datetime.now(UTC)
    expect(page.get_by_label("Silent gateways", exact=True).first).not_to_contain_text(re.compile("^0"))
    field.offline_gateways = frozenset()
    open_tab(page, "Events")
    event = get_section(page, "Breaker events").get_by_role("button").filter(has_text=name).first
    expect(event).to_contain_text(re.compile(r"closed → openbetween [\d:]+ and [\d:]+$"))
    start, end = re.findall(r"\d\d:\d\d:\d\d", event.inner_text())
    assert start <= f"{operated_at:%H:%M:%S}" <= end or end < start


def test_events_say_what_they_omit_and_open(page, field, system):
    sensors = np.flatnonzero(system.sensors.kind == SensorKind.BREAKER)
    field.forced_values = dict.fromkeys(sensors[:200].tolist(), "intermediate")
    open_tab(page, "Events")
    events = get_section(page, "Breaker events")
    expect(events).to_contain_text(re.compile(r"The newest 60 of \d+ in the 10 min"))
    events.get_by_role("button", name=re.compile(r"^and \d+ more")).click()
    wait_until(lambda: events.locator(".row").count() > 60)


def test_what_if_shows_the_simulated_grid_warns_of_switching_and_links_to_its_step(page, field, system, open_page):
    branch, bus = find_radial_branch(system)
    freeze_normal_version(page)
    run_what_if(page, f"branch {system.grid.branches.id[branch]}", "What if it trips?")
    inspector = select_element(page, f"bus {system.grid.buses.id[bus]}")
    expect(inspector).to_contain_text("DE-ENERGIZEDsimulated")
    click_button(inspector, "One-line diagram")
    diagram = get_section(page, "One-line diagram").locator(".diagram")
    expect(diagram.get_by_role("button", name="breaker OPEN, simulated").first).to_be_visible()
    expect(diagram).to_contain_text("de-energized")
    flow = get_section(page, "Changed flows at the end").locator(".row").nth(1)
    expect(flow).to_contain_text(re.compile(r"was .* MW, (observed|inferred).* MW.*simulated"))
    simulated_mw = re.search(r"\S+ MW", flow.locator(".row-end").inner_text())[0]
    flow.click()
    expect(inspector.get_by_role("row", name="P from")).to_contain_text(f"{simulated_mw}simulated")

    click_button(page, "Back")
    expect(inspector.get_by_role("row", name="P from")).to_contain_text("±")
    viewer_page = open_page("viewer")
    expect(get_status(viewer_page)).to_contain_text("LIVE")
    viewer_page.goto(page.get_by_label("Link to this view").input_value())
    expect(viewer_page.get_by_label("Step", exact=True)).to_have_text("Before the actions")
    field.open_branches([find_branch(system, TRIGGER_NAME)])
    expect(page.locator(".banners")).to_contain_text("The topology has changed since the version")


def test_resting_pointer_hides_no_new_overload(page, field, system, open_page):
    alarm_page = open_page()
    get_section(alarm_page, "Alarms").get_by_role("listitem").first.hover()
    violations = get_section(page, "Limit violations")
    violations.get_by_role("button").first.hover()
    field.open_branches([find_branch(system, TRIGGER_NAME)])
    expect(violations.get_by_role("button").filter(has_text=WEAK_NAME)).to_be_in_viewport()
    expect(get_section(alarm_page, "Newest unacknowledged")).to_contain_text(WEAK_NAME)


def test_cancel_logs_nothing_and_a_withdrawal_spares_a_newer_report(page, open_page, system):
    breaker_id = get_breaker_id(system, find_branch(system, WEAK_NAME))
    select_element(page, breaker_id)
    held_routes, posted = [], []
    page.on("request", lambda request: request.method == "POST" and posted.append(request.post_data_json["reason"]))
    page.route("**/v1/time", lambda route: held_routes.append(route), times=1)
    report = fill_crew_report(page, "closed", "cancelled")
    click_button(report, "Log report")
    click_button(report, "Cancel")
    wait_until(lambda: page.title() and held_routes)[0].continue_()
    click_button(fill_crew_report(page, "closed", "mine"), "Log report")
    expect(report).to_contain_text("mineby operator")
    assert posted == ["mine"]

    click_button(report, "Withdraw")
    report.get_by_label("Reason").fill("done")
    # The page does not learn of the colleague's report, so only the server can refuse.
    page.route("**/v1/overrides", lambda route: route.continue_() if route.request.method != "GET" else route.abort())
    colleague = open_page("administrator")
    select_element(colleague, breaker_id)
    expect(get_section(colleague, "Crew report")).to_contain_text("mineby operator")
    click_button(fill_crew_report(colleague, "closed", "newer"), "Log report")
    expect(get_section(colleague, "Crew report")).to_contain_text("newerby administrator")
    click_button(report, "Log withdrawal")
    expect(report).to_contain_text(re.compile("Not confirmed: administrator entered a newer override"))
    page.unroute("**/v1/overrides")
    expect(report).to_contain_text("newerby administrator")
    expect(report).to_contain_text("Withdraw that one instead")


def test_tooltip_stays_inside_the_map(page, system):
    select_element(page, f"bus {system.grid.buses.id[0]}")
    surface, tooltip = page.get_by_label("Map", exact=True), page.locator(".tooltip")
    box = surface.bounding_box()
    corner = box["x"] + box["width"] - 6, box["y"] + box["height"] - 6
    page.mouse.move(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
    page.mouse.down()
    page.mouse.move(*corner)
    page.mouse.up()
    wait_until(lambda: page.mouse.move(*corner) or tooltip.is_visible())
    expect(tooltip).to_be_in_viewport(ratio=1)
    shown = tooltip.bounding_box()
    assert shown["x"] + shown["width"] <= box["x"] + box["width"]
