"""The console on a pair of centres with TLS."""

import re

import pytest
from playwright.sync_api import expect

from gridtwin.runtime.profile import load_profile
from tests.centres.support import run_pair
from tests.console.field import TRIGGER_NAME, Field, find_branch
from tests.console.pages import (
    click_button,
    fill_crew_report,
    get_breaker_id,
    get_section,
    get_status,
    open_tab,
    select_element,
    wait_for_later_version,
    wait_until_known,
)
from tests.console.scripted import CORS_HEADERS
from tests.polling import TIMEOUT_S


@pytest.fixture(scope="module")
def pair(system, tmp_path_factory):
    with (
        run_pair(tmp_path_factory.mktemp("pair"), system) as pair,
        Field(system, pair.supervisors["north"].config_path),
    ):
        yield pair


@pytest.fixture
def page(browser, pair):
    profile, errors = load_profile(pair.get_profile_path()), []
    context = browser.new_context(viewport={"width": 1400, "height": 900}, ignore_https_errors=True)
    page = context.new_page()
    page.set_default_timeout(1000 * TIMEOUT_S)
    page.on("pageerror", lambda error: errors.append(error.stack))
    page.goto(f"{profile.get_url(profile.addresses[0])}/#token={profile.credential}")
    yield use_centre(page, "north")
    context.close()
    assert errors == []


def get_centre(page):
    return page.get_by_label("Centre", exact=True)


def use_centre(page, name):
    wait_until_known(page)
    if get_centre(page).inner_text() != name:  # A starved machine can have caused a change.
        click_button(page, f"Use {name}")
    expect(get_centre(page)).to_have_text(name)
    return wait_until_known(page)


def test_a_link_to_a_version_is_not_opened_at_the_other_centre(page):
    open_tab(page, "History")
    click_button(page, "Freeze this version")
    expect(get_status(page)).to_contain_text("HISTORY")
    page.wait_for_url("**centre=north*")
    link = page.url
    click_button(page, "Use south")
    expect(page.get_by_text("CHANGED TO CENTRE south")).to_be_visible()
    expect(get_status(page)).to_contain_text("LIVE")
    page.goto(link)
    expect(page.get_by_text("The link is to a version of centre north")).to_be_visible()
    expect(get_status(page)).to_contain_text("LIVE")


def test_a_change_of_centre_keeps_the_drafts_and_drops_the_check(page):
    click_button(inspector := select_element(page, TRIGGER_NAME), "What if it trips?")
    click_button(inspector, "Add to the order: open")
    order = get_section(page, "Switching order")

    def serve_running_job(route):
        """The pair has no what-if node."""
        if route.request.method == "POST":
            job = {"id": "0" * 32, "status": "running", "step_count": 0, "order": route.request.post_data_json}
            route.fulfill(json=job, headers=CORS_HEADERS)

    page.route(re.compile("/v1/switching-orders"), serve_running_job)
    click_button(order, "Check on the displayed version")
    expect(order.get_by_role("status")).to_contain_text("Checked 0 of 1 steps")
    click_button(page, "Use south")
    expect(get_centre(page)).to_have_text("south")
    expect(order.get_by_role("listitem")).to_contain_text(TRIGGER_NAME)
    expect(order.get_by_role("status")).to_have_count(0)
    open_tab(page, "What-if")
    expect(get_section(page, "New what-if")).to_contain_text(f"Lose branch {TRIGGER_NAME}")


def test_the_page_leaves_a_silent_centre_and_says_what_may_be_missing(system, pair, page):
    select_element(page, get_breaker_id(system, find_branch(system, TRIGGER_NAME)))
    fill_crew_report(page, "closed", "Seen from the road")
    with pair.pause_nodes("north"):
        expect(page.get_by_text("Centre north gave no current estimate.")).to_be_visible()
        expect(get_centre(page)).to_have_text("south")
        expect(get_status(page)).to_contain_text("LIVE")
        wait_for_later_version(page)
        expect(page.get_by_text("CREW REPORTS MAY BE OUTDATED")).to_be_visible()
        expect(page.get_by_text("Centre north does not answer.")).to_be_visible()
        expect(page.get_by_label("Reason")).to_have_value("Seen from the road")
        click_button(page, "Log report")
        expect(page.get_by_text("may be outdated", exact=True)).to_be_visible()
        click_button(page, "Reload from south")
        page.wait_for_url(lambda url: f":{pair.supervisors['north'].config.get_nodes('api')[0].port + 1}/" not in url)
        expect(get_status(page)).to_contain_text("LIVE")
        expect(get_centre(page)).to_have_text("south")
    expect(page.get_by_text("CREW REPORTS MAY BE OUTDATED")).to_be_hidden()
    use_centre(page, "north")
    open_tab(page, "Overrides")
    expect(page.get_by_role("tabpanel").get_by_text("Seen from the road")).to_be_visible()
