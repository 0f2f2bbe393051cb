"""Commands never look done when they are not, and no view says more than its data."""

import re
from datetime import datetime

import numpy as np
import pytest
from playwright.sync_api import expect

from gridtwin.cluster.initialization import get_profile_path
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
    run_what_if,
    select_element,
    wait_for_later_version,
)
from tests.console.scripted import (
    CORS_HEADERS,
    FAILURE,
    ScriptedAlarms,
    create_alarm,
    edit_what_if_results,
    hold_requests,
)
from tests.polling import wait_until


def test_sign_out_ends_the_session_through_another_node_or_says_that_it_has_not(page, supervisor):
    other_tab, origin = page.context.new_page(), page.evaluate("location.origin")
    other_tab.goto(origin)
    expect(get_status(other_tab)).to_contain_text("LIVE")
    page.route("**/v1/session", lambda route: route.abort())
    click_button(page, "Sign out")
    expect(page.get_by_role("alert").filter(has_text="still signed in")).to_be_visible()

    page.unroute("**/v1/session")
    page.route(f"{origin}/v1/session", lambda route: route.abort())
    click_button(page, "Sign out")
    for tab in (page, other_tab):
        expect(tab.get_by_label("Credential")).to_be_visible()


def test_link_signs_in_a_tab_that_another_has_signed_out(page, supervisor):
    other_tab, origin = page.context.new_page(), page.evaluate("location.origin")
    other_tab.goto(origin)
    expect(get_status(other_tab)).to_contain_text("LIVE")
    click_button(page, "Sign out")
    expect(other_tab.get_by_label("Credential")).to_be_visible()
    credential = load_profile(get_profile_path(supervisor.config_path, "viewer")).credential
    other_tab.evaluate(f"location.hash = 'token={credential}'")
    expect(get_status(other_tab)).to_contain_text("LIVE")
    assert credential not in other_tab.url


def test_second_click_does_not_acknowledge_the_next_alarm(page):
    alarms = ScriptedAlarms(page, *map(create_alarm, (1, 2, 3)))
    click_button(alarms.get_row("Alarm 1"), "Ack")
    expect(alarms.get_row("Alarm 1")).to_have_count(0)
    page.mouse.down()
    page.mouse.up()
    click_button(alarms.get_row("Alarm 3"), "Ack")
    expect(alarms.get_row("Alarm 3")).to_have_count(0)
    assert alarms.acknowledged_ids == [1, 3]


def test_shelving_that_has_no_effect_says_so_and_keeps_its_draft(page):
    alarms = ScriptedAlarms(page, create_alarm(1))
    row = alarms.get_row("Alarm 1")
    click_button(row, "Shelve…")
    row.get_by_label("Reason").fill("under repair")
    row.get_by_label("Returns after").select_option("12 hours")
    click_button(row, "Shelve for everyone")
    expect(row.get_by_role("alert")).to_contain_text("changed meanwhile")
    expect(row.get_by_label("Reason")).to_have_value("under repair")
    expect(row.get_by_label("Returns after")).to_have_value("43200")

    alarms.alarms = [create_alarm(2, key="undervoltage/1", name="Alarm 1")]
    expect(page.locator(".banners")).to_contain_text("Alarm 1 was not shelved")


def test_retry_of_a_failed_shelving_names_the_revision_that_the_form_opened_with(page):
    alarms = ScriptedAlarms(page, create_alarm(1))
    row, routes = alarms.get_row("Alarm 1"), hold_requests(page, "**/v1/alarms/shelve", "POST")

    def submit_form():
        click_button(row, "Shelve for everyone")
        wait_until(lambda: page.title() and routes)
        return routes.pop()

    click_button(row, "Shelve…")
    row.get_by_label("Reason").fill("under repair")
    route = submit_form()
    alarms.alarms = [create_alarm(1, priority="high", revision=2, annunciated_revision=2)]
    expect(row.locator(".priority")).to_have_text("H")
    route.fulfill(status=400, json=FAILURE, headers=CORS_HEADERS)
    expect(row.get_by_role("alert")).to_contain_text("The request was refused")
    route = submit_form()
    assert route.request.post_data_json["revision"] == 1
    route.fulfill(json=[], headers=CORS_HEADERS)
    expect(row.get_by_role("alert")).to_contain_text("changed meanwhile")
    assert submit_form().request.post_data_json["revision"] == 2


def test_failed_crew_report_is_announced_after_its_form_has_gone(page, system):
    select_element(page, get_breaker_id(system, find_branch(system, WEAK_NAME)))
    routes = hold_requests(page, "**/v1/overrides", "POST")
    click_button(fill_crew_report(page, "closed", "seen"), "Log report")
    wait_until(lambda: page.title() and routes)
    select_element(page, TRIGGER_NAME)
    routes[0].fulfill(status=400, json=FAILURE, headers=CORS_HEADERS)
    expect(page.locator(".banners")).to_contain_text(re.compile("Not confirmed.*The request was refused"))


def test_alarm_summaries_describe_their_members(page):
    acknowledged = {"state": "acknowledged", "acknowledged_by": "operator"}
    alarms = ScriptedAlarms(
        page,
        create_alarm(1, state="returned", ended_at="2027-01-08T12:01:00Z"),
        create_alarm(2, **acknowledged),
        create_alarm(3, group="group", is_unknown=True),
        create_alarm(4, group="group", is_unknown=True, priority="medium", **acknowledged),
    )
    rows = alarms.section.locator(".alarm-row")
    expect(rows).to_have_text([re.compile("^M.*0 active, 2 now unknown"), re.compile("Alarm 2"), re.compile("Alarm 1")])
    alarms.alarms = [create_alarm(5, state="shelved", shelved_until="2027-01-08T13:00:00Z")]
    expect(get_section(page, "Newest unacknowledged")).to_contain_text("1 on the shelf")


def test_what_if_gives_no_all_clear_between_steps(page):
    freeze_normal_version(page)
    run_what_if(page, TRIGGER_NAME, "What if it trips?")
    open_tab(page, "Grid")
    expect(get_section(page, "Limit violations")).to_contain_text(re.compile(f"next on overload.*{WEAK_NAME}"))
    expect(page.get_by_role("tab", name="Grid")).to_contain_text("?")


def test_what_if_shows_a_restored_bus_and_lists_its_assumed_load(page, field, system):
    branch, bus = find_radial_branch(system)
    bus_query, bus_name = f"bus {system.grid.buses.id[bus]}", system.grid.buses.name[bus].decode()
    field.open_branches([branch])
    select_element(page, bus_query)
    state = get_section(page, "State")
    freeze_version(page, lambda: "DE-ENERGIZED" in state.inner_text())
    click_button(select_element(page, get_breaker_id(system, branch, 0)), "What if it closes?")
    run_what_if(page, get_breaker_id(system, branch, 1), "What if it closes?")
    select_element(page, bus_query)
    expect(state.locator(".verdict")).to_have_text("ENERGIZEDsimulated")
    outcome = get_section(page, "Simulated outcome")
    expect(outcome).to_contain_text(re.compile(r"Load restored[\d.]+ MW, assumed"))
    expect(outcome).to_contain_text(f"{bus_name}: injects")


def test_what_if_locates_shed_load_and_counts_every_changed_flow(page, system):
    def edit_result(result):
        result["steps"][0]["shed_bus_ids"] = [int(system.grid.buses.id[0])]
        result["flow_change_count"] = 4321

    freeze_normal_version(page)
    edit_what_if_results(page, edit_result)
    run_what_if(page, TRIGGER_NAME, "What if it trips?")
    expect(get_section(page, "Changed flows at the end")).to_contain_text(re.compile("4,321.*has the largest"))
    get_section(page, "Buses that shed load").get_by_role("button").first.click()
    expect(get_section(page, "State")).to_contain_text("Load is shed here from step 1")
    page.unroute_all(behavior="ignoreErrors")


def test_values_have_their_sigma_and_its_precision_in_the_diagram_and_the_inspector(page, system):
    freeze_normal_version(page)
    version = page.get_by_label("Version", exact=True).inner_text()
    state = page.evaluate(f"fetch('/v1/state?version={version}').then((response) => response.json())")
    rated = [branch for branch in state["branches"] if branch["loading_percent"]["sigma"]]
    errors = [abs((cell := item["loading_percent"])["value"] - round(cell["value"])) / cell["sigma"] for item in rated]
    branch = rated[np.argmax(errors)]
    assert max(errors) > 1
    inspector = select_element(page, f"branch {branch['id']}")
    value_text = inspector.get_by_role("row", name="Loading").locator("td").first.inner_text()
    cell = branch["loading_percent"]
    assert float(value_text.split()[0]) == pytest.approx(cell["value"], abs=0.51 * cell["sigma"])
    click_button(inspector, "One-line diagram")
    expect(get_section(page, "One-line diagram").locator(".diagram")).to_contain_text(re.compile(r"\d ±[\d.]+ MW"))


def test_line_between_unknown_breakers_is_dashed_and_its_panel_agrees_with_itself(page, field, system):
    branch = find_branch(system, TRIGGER_NAME)
    breaker_ids = [get_breaker_id(system, branch, side) for side in (0, 1)]
    inspector = select_element(page, breaker_ids[0])
    position = get_section(page, "Position")
    field.offline_gateways = frozenset(
        [int(system.sensors.gateway_index[system.sensors.id == breaker_ids[0].encode()][0])]
    )
    freeze_version(page, lambda: "UNKNOWN" in position.inner_text())
    expect(position).not_to_contain_text("Telemetryfresh")
    click_button(inspector, "One-line diagram")
    line = get_section(page, "One-line diagram").get_by_role("button", name=TRIGGER_NAME, exact=True)
    expect(line.locator(".conductor")).to_have_class(re.compile("unknown"))


def test_live_trend_ends_at_the_displayed_version(page, field, system):
    branch, _ = find_radial_branch(system)
    select_element(page, get_breaker_id(system, branch))
    trend = get_section(page, "Trend")
    click_button(trend, "Show the trend")
    expect(trend).to_contain_text(": closed, observed")
    hold_requests(page, re.compile("/v1/history/series"), "GET")
    field.open_branches([branch])
    expect(trend).to_contain_text(": open, observed")
    click_button(trend, "Export CSV")
    expect(trend).to_contain_text("Exporting…")


def test_trip_and_reclose_show_both_times(page, system):
    first, last = "2027-01-08T12:00:01.250Z", "2027-01-08T12:00:02.500Z"
    group = {"breaker_id": get_breaker_id(system, 0), "earliest_time": first, "first_event_time": first}
    group |= {"last_earliest_time": last, "last_event_time": last, "change_count": 2, "is_chatter": False}
    group |= {"previous_position": "closed", "position": "closed", "positions": ["open", "closed"]}
    body = {"as_of": last, "group_count": 1, "groups": [group]}
    page.route(re.compile("/v1/history/breaker-events"), lambda route: route.fulfill(json=body, headers=CORS_HEADERS))
    open_tab(page, "Events")
    expect(get_section(page, "Breaker events")).to_contain_text("first 12:00:01.250 last 12:00:02.500")


def test_history_controls_follow_the_view(page):
    def read_time():
        return datetime.fromisoformat(page.get_by_label("Time in UTC").input_value())

    def move(title):
        as_of = page.get_by_label("As of").inner_text()
        click_button(page, title)
        expect(page.get_by_label("As of")).not_to_have_text(as_of)

    first_version = page.evaluate("fetch('/v1/state?version=1').then((response) => response.json())")
    first_time = datetime.fromisoformat(first_version["as_of"]).timestamp()
    wait_until(lambda: page.evaluate("Date.now() / 1000") > first_time + 20)
    wait_for_later_version(page)
    freeze_version(page, lambda: True)
    frozen = datetime.fromisoformat(page.get_by_label("As of").inner_text()[:19])
    assert read_time() == frozen
    move("\N{MINUS SIGN}10 s")
    assert (frozen - read_time()).total_seconds() == 10
    click_button(page, "As known now")
    known_now = page.get_by_role("button", name="As known now")
    expect(known_now).to_have_attribute("aria-pressed", "true")
    move("+10 s")
    expect(known_now).to_have_attribute("aria-pressed", "true")


def test_what_if_keeps_its_mode_and_its_wait_can_be_stopped(page):
    click_button(select_element(page, TRIGGER_NAME), "What if it trips?")
    page.get_by_label("Power flow").select_option("dc")
    open_tab(page, "Grid")
    open_tab(page, "What-if")
    expect(page.get_by_label("Power flow")).to_have_value("dc")
    hold_requests(page, "**/v1/what-ifs", "POST")
    click_button(page, "Run on the displayed version")
    click_button(page, "Stop waiting")
    expect(page.get_by_text("Running the what-if")).to_have_count(0)


def test_search_results_close_when_the_focus_leaves(page):
    page.get_by_label("Search", exact=True).fill(PARALLEL_NAME)
    expect(page.get_by_role("listbox")).to_be_visible()
    open_tab(page, "Areas")
    expect(page.get_by_role("listbox")).to_have_count(0)
