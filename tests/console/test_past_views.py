"""A past view shows the time that was asked for, all that differs from what was shown, and the warnings of its time."""

import json
import math
import re
import time
from datetime import UTC, datetime, timedelta
from urllib.parse import parse_qs, urlsplit

from playwright.sync_api import expect

from tests.console.field import TRIGGER_NAME, find_branch
from tests.console.pages import (
    click_button,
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
from tests.console.scripted import CORS_HEADERS, FAILURE, hold_requests
from tests.polling import wait_until


def test_a_time_in_a_gap_between_versions_shows_the_grid_at_that_time(page, field, system, supervisor, open_page):
    """U204"""
    branch, position = find_branch(system, TRIGGER_NAME), get_section(page, "Position")
    select_element(page, get_breaker_id(system, branch))
    field.open_branches([branch])
    expect(position).to_contain_text("OPENobserved")
    names = [node.name for node in supervisor.config.get_nodes("sequencer")]
    try:
        for name in names:
            supervisor.pause_node(name)
        expect(get_status(page)).to_contain_text("STALE")
        field.open_branches([])
        sample_count = field.sample_count + 2 * len(system.sensors.gateway_id)
        wait_until(lambda: field.sample_count >= sample_count)
        requested_s = math.ceil(time.time()) + 4
        wait_until(lambda: time.time() > requested_s + 1)
    finally:
        for name in names:
            supervisor.resume_node(name)
    expect(position).to_contain_text("CLOSEDobserved")

    requested = datetime.fromtimestamp(requested_s, UTC)
    open_tab(page, "History")
    page.get_by_label("Time in UTC").fill(f"{requested:%Y-%m-%dT%H:%M:%S}".removesuffix(":00"))
    click_button(page, "Go (UTC)")
    expect(page.get_by_role("alert")).to_contain_text(f"STALE THENThis is not the grid at {requested:%F %T}")
    click_button(page, "As known now")
    expect(page.get_by_label("As of")).to_have_text(f"{requested:%F %T}.0 UTC")
    viewer_page = open_page("viewer")
    expect(get_status(viewer_page)).to_contain_text("LIVE")
    viewer_page.goto(page.get_by_label("Link to this view").input_value())
    for view in (page, viewer_page):
        expect(view.get_by_label("As of")).to_have_text(f"{requested:%F %T}.0 UTC")
        expect(get_section(view, "Position")).to_contain_text("CLOSED")
        expect(view.get_by_role("region", name="Late readings").locator(".count")).to_be_visible()


def test_a_revision_lists_differences_that_no_late_reading_caused(page, field, system):
    """U205: every past state is that of a later version, in which a line is open."""
    freeze_normal_version(page)
    link, branch, position = page.url, find_branch(system, TRIGGER_NAME), get_section(page, "Position")
    click_button(page, "Return to live")
    select_element(page, get_breaker_id(system, branch))
    field.open_branches([branch])
    freeze_version(page, lambda: "OPEN" in position.inner_text())
    path = f"/v1/encoded-state?version={read_version(page)}"
    page.route(
        re.compile("/v1/history/encoded-state"),
        lambda route: route.fulfill(response=route.fetch(url=route.request.url.partition("/v1/")[0] + path)),
    )
    page.goto(link)
    expect(position).to_have_count(0)
    expect(page.get_by_text("Loading version")).to_have_count(0)
    expect(page.locator(".banner.history")).to_contain_text(re.search(r"version=(\d+)", link)[1] + ".")
    click_button(page, "As known now")
    differences = get_section(page, "Revised since it was shown")
    expect(differences.locator(".row").first).to_contain_text(re.compile("was shown as CLOSED, .*OPEN"))
    expect(differences).to_contain_text(re.compile(r"was shown as [^,]+ (MW|Mvar)"))


def test_a_version_without_telemetry_keeps_its_warnings_in_history(page, field, system):
    """U209"""
    silence_all_gateways(page, field)
    expect(get_status(page)).to_contain_text("NO TELEMETRY")
    gateway_count = len(system.sensors.gateway_id)
    silent_count = page.get_by_label("Silent gateways", exact=True).first
    freeze_version(page, lambda: silent_count.all_inner_texts() == [f"{gateway_count} of {gateway_count}"])
    expect(page.locator(".banner.stale")).to_contain_text("NO TELEMETRY THEN4 of 4 areas had lost their telemetry")
    open_tab(page, "Areas")
    expect(page.get_by_role("button", name=re.compile(r"^Area \d: silent"))).to_have_count(4)


def test_an_area_without_a_frame_stays_stale_in_history(page):
    def mark_area(route):
        body = (response := route.fetch()).body()
        end = 4 + int.from_bytes(body[:4], "little")
        header = json.loads(body[4:end])
        text = json.dumps(header | {"frameless_areas": sorted({2, *header["frameless_areas"]})}).encode()
        route.fulfill(response=response, body=len(text).to_bytes(4, "little") + text + body[end:])

    page.route(re.compile("/v1/encoded-state"), mark_area)
    freeze_version(page, lambda: True)
    expect(page.locator(".banners")).to_contain_text(re.compile(r"STALE AREAS? THENArea [\d, ]*2"))
    open_tab(page, "Areas")
    expect(page.get_by_role("button", name="Area 2: stale")).to_be_visible()


def test_steps_back_add_up_while_the_past_is_loading(page):
    """U218"""
    freeze_version(page, lambda: True)
    shown = datetime.fromisoformat(page.get_by_label("Time in UTC").input_value()).replace(tzinfo=UTC)
    routes = hold_requests(page, re.compile("/v1/history/version"), "GET")
    for _ in range(3):
        click_button(page, "\N{MINUS SIGN}1 min")
    wait_until(lambda: page.title() and len(routes) >= 3)
    times = {re.search(r"time=([^&.]+)", route.request.url)[1].replace("%3A", ":") for route in routes}
    assert sorted((shown - datetime.fromisoformat(f"{text}Z")).total_seconds() for text in times) == [60, 120, 180]


def test_a_step_back_from_the_live_view_ignores_a_refused_time(page):
    """U507"""
    started_at = datetime.now(UTC)
    open_tab(page, "History")
    page.get_by_label("Time in UTC").fill("2001-01-01T00:00")
    click_button(page, "Go (UTC)")
    expect(page.locator(".banners")).to_contain_text("is before the first version")
    with page.expect_request(re.compile("/v1/history/version")) as request:
        click_button(page, "\N{MINUS SIGN}1 min")
    [requested] = parse_qs(urlsplit(request.value.url).query)["time"]
    assert datetime.fromisoformat(requested) > started_at - timedelta(minutes=2)


def test_an_operation_after_the_shown_version_is_no_revision_of_it(page, field, system):
    """U508: the link has a version from before the trip, and a time after it.

    A breaker may be listed as unknown: a past state withholds a position that a version just before it lacked.
    """
    freeze_normal_version(page)
    shown_version, branch = read_version(page), find_branch(system, TRIGGER_NAME)
    shown_time = page.get_by_label("As of").inner_text()
    click_button(page, "Return to live")
    position = get_section(select_element(page, get_breaker_id(system, branch)), "Position")
    field.open_branches([branch])
    expect(position).to_contain_text("OPENobserved")
    fields = f"version={shown_version}&known={read_version(page)}&time={round(1000 * time.time())}"
    page.goto(f"{page.url.partition('#')[0]}#{fields}&breaker={get_breaker_id(system, branch)}")
    differences = get_section(page, "Revised since it was shown")
    expect(differences).to_contain_text("Listed are")
    expect(position).to_contain_text("OPEN")
    expect(differences).not_to_contain_text("OPEN")
    expect(differences).to_contain_text(f"Compared at {shown_time}, the time of the version that was shown.")


def test_the_export_of_a_trend_ends_where_its_chart_does(page):
    """U509"""
    trend = get_section(select_element(page, TRIGGER_NAME), "Trend")
    click_button(trend, "Show the trend")
    expect(trend.get_by_role("img")).to_be_visible()
    wait_for_later_version(page)
    version = read_version(page)
    with page.expect_request(re.compile("format=csv")) as request:
        click_button(trend, "Export CSV")
    assert int(re.search(r"known_at=(\d+)", request.value.url)[1]) >= version


def test_a_link_outlasts_a_failed_load_and_a_truncated_time_is_refused(page):
    """U522"""
    version, address, banners = read_version(page), page.url.partition("#")[0], page.locator(".banners")
    pattern = re.compile("/v1/encoded-state")
    page.route(pattern, lambda route: route.fulfill(status=400, json=FAILURE, headers=CORS_HEADERS))
    page.goto(f"{address}#version={version}")
    expect(banners).to_contain_text("The request was refused")
    wait_for_later_version(page)
    page.reload()
    expect(banners).to_contain_text("The request was refused")
    page.unroute(pattern)
    click_button(banners, "Try again")
    expect(banners).to_contain_text(f"as operators saw it in version {version}.")
    page.goto(f"{address}#version={version}&time=17995")
    expect(banners).to_contain_text("The link is incomplete or damaged")
    expect(get_status(page)).to_contain_text("LIVE")
