"""A busbar transfer on a running cluster with node-breaker substations, in the browser and through the client."""

import re

import pytest
from playwright.sync_api import expect

from gridtwin.errors import NotFoundError, PermissionDeniedError
from gridtwin.protocol.names import list_display_names
from gridtwin.protocol.switching import OrderStep
from tests.console.pages import click_button, get_section, open_tab, run_what_if, select_element, wait_for_later_version
from tests.console.scripted import CORS_HEADERS, FAILURE
from tests.contingency.substation import create_system, find_bay, get_switch_id
from tests.polling import wait_until


@pytest.fixture(scope="module")
def system():
    return create_system()


@pytest.fixture
def steps(call, field):
    """The correct transfer, once the cluster knows the bay."""
    bay = find_bay()
    steps = [
        OrderStep("close_breaker", get_switch_id(bay.new_selector)),
        OrderStep("open_breaker", get_switch_id(bay.old_selector)),
    ]

    def is_known():
        update = call("get_update")
        return all(update.get_state(0).buses["label"][:, 0]) and all(update.get_state(0).breakers["label"])

    wait_until(is_known)
    return steps


def test_a_transfer_passes_and_fails_in_the_wrong_order_through_the_api(call, steps):
    job = call("check_switching_order", steps, title="Transfer", max_angle_deg=20)
    assert (job.status, job.result.verdict, job.result.version) == ("done", "pass", job.version)
    assert call("get_switching_order", job.id, role="viewer").result == job.result
    result = call("check_switching_order", steps[::-1], version=job.version).result
    assert (result.verdict, result.first_failed_step) == ("fail", 1)
    assert [problem.kind for problem in result.steps[0].problems[:2]] == ["breaks_current", "lost_load"]
    assert result.steps[0].lost_load_mw == pytest.approx(94.2, abs=1)
    with pytest.raises(NotFoundError, match="step 3: breaker id='none'"):
        call("check_switching_order", [*steps, OrderStep("open_breaker", "none")])
    with pytest.raises(NotFoundError, match="what-if"):
        call("get_what_if", job.id)
    with pytest.raises(PermissionDeniedError):
        call("check_switching_order", steps, role="viewer")


def test_an_order_is_edited_checked_and_shared_in_the_browser(open_page, steps):
    page = open_page()
    open_tab(page, "Orders")
    section = get_section(page, "Switching order")
    section.get_by_label("Operation").select_option("close_breaker")
    section.get_by_label("ID", exact=True).fill(steps[0].id)
    click_button(section, "Add step")
    click_button(select_element(page, steps[1].id), "Add to the order: open")
    section.get_by_label("Title").fill("<b>Transfer</b>")
    click_button(section, "Check on the displayed version")
    expect(section.get_by_role("status")).to_contain_text("Every step passes")

    items = section.get_by_role("listitem")
    click_button(items.nth(1), "Earlier")
    expect(section).not_to_contain_text("pass")
    click_button(section, "Check on the displayed version")
    expect(section.get_by_role("status")).to_contain_text("The order fails at step 1")
    expect(items.first).to_contain_text(re.compile(r"1\. Open .*fail.*breaks a current of 9\d.*MW of load is lost"))

    link = page.get_by_label("Link to this view")
    expect(link).to_have_value(re.compile("order=[0-9a-f]{32}"))
    viewer_page = open_page("viewer")
    expect(viewer_page.get_by_role("tab", name="Orders")).to_be_visible()
    viewer_page.goto(link.input_value())
    shared = get_section(viewer_page, "Switching order")
    expect(shared.get_by_role("status")).to_contain_text("The order fails at step 1")
    expect(shared.get_by_label("Title")).to_have_value("<b>Transfer</b>")
    expect(shared.get_by_role("button", name="Remove")).to_have_count(0)


def enter_steps(page, steps):
    open_tab(page, "Orders")
    section = get_section(page, "Switching order")
    for step in steps:
        section.get_by_label("Operation").select_option(step.type)
        section.get_by_label("ID", exact=True).fill(step.id)
        section.get_by_label("ID", exact=True).press("Enter")
    return section


def check_passing_order(page, steps):
    """Check again until the displayed version has the normal positions, which the previous test may have changed."""
    section = enter_steps(page, steps)
    status = section.get_by_role("status")

    def is_passing():
        wait_for_later_version(page)
        click_button(section, "Check on the displayed version")
        expect(status).to_contain_text("simulated on version")
        expect(status).not_to_contain_text("Looking for changes")
        return "Every step passes" in status.inner_text()

    wait_until(is_passing)
    return section


def list_step_titles(section):
    return [text.partition(". ")[2] for text in section.get_by_role("listitem").locator("strong").all_inner_texts()]


def test_a_verdict_stops_passing_when_a_breaker_operates_or_changes_cannot_be_listed(page, field, steps):
    """U502, U521"""
    section = check_passing_order(page, steps)
    page.route("**/v1/switching-orders/*", lambda route: route.abort())
    expect(section.get_by_role("status")).to_contain_text("It is not known whether the grid has changed")
    page.unroute("**/v1/switching-orders/*")
    expect(section.get_by_role("status")).to_contain_text("Every step passes")
    coupler = find_bay().coupler
    name = select_element(page, get_switch_id(coupler)).get_by_role("heading", level=2).inner_text()
    field.open_branches([coupler])
    expect(section).to_contain_text(f"{get_switch_id(coupler)} ({name})")
    expect(section.get_by_role("status")).to_contain_text("passed on that version. That may no longer hold")
    expect(section.get_by_role("listitem").locator(".tag")).to_have_text(["passed then"] * 2)


def test_a_check_says_that_it_omits_the_displayed_what_if(page, steps):
    """U505"""
    run_what_if(page, get_switch_id(find_bay().coupler), "What if it opens?")
    section = enter_steps(page, steps)
    click_button(section, "Check without the what-if")
    expect(section.get_by_role("status")).to_contain_text("does not include the displayed what-if")
    expect(section).not_to_contain_text("Every step passes")


def test_the_verdict_and_the_first_failed_step_of_a_long_order_are_in_view(page, steps):
    """U506"""
    page.set_viewport_size({"width": 1280, "height": 800})
    section = enter_steps(page, [steps[1], *[steps[0]] * 11])
    click_button(section, "Check on the displayed version")
    verdict = section.get_by_role("status").filter(has_text="The order fails at step 1")
    expect(verdict).to_be_in_viewport(ratio=1)
    expect(section.get_by_role("listitem").first).to_be_in_viewport()
    section.get_by_role("button", name="Clear").scroll_into_view_if_needed()
    expect(verdict).to_be_in_viewport(ratio=1)


def test_an_order_outlasts_a_reload_and_links(page, call, steps):
    """U516, U522"""
    section, address = enter_steps(page, steps), page.url.partition("#")[0]
    section.get_by_label("Title").fill("Mine")
    titles = list_step_titles(section)
    page.reload()
    expect(section.get_by_label("Title")).to_have_value("Mine")
    assert list_step_titles(section) == titles

    job = call("check_switching_order", steps[:1], title="Theirs")
    page.route("**/v1/switching-orders/*", lambda route: route.fulfill(status=400, json=FAILURE, headers=CORS_HEADERS))
    page.goto(f"{address}#order={job.id}&tab=orders")
    expect(section).to_contain_text("The link's order could not be loaded")
    expect(section.get_by_role("listitem")).to_have_count(0)
    page.unroute("**/v1/switching-orders/*")
    page.reload()
    expect(section.get_by_label("Title")).to_have_value("Theirs")
    click_button(page, "Return to my order")
    expect(section.get_by_label("Title")).to_have_value("Mine")
    assert list_step_titles(section) == titles

    click_button(section, "Check on the displayed version")
    page.wait_for_url("**order=*")
    page.reload()
    expect(section.get_by_role("status")).to_contain_text("simulated on version")
    expect(page.get_by_role("button", name="Return to my order")).to_have_count(0)


def test_repeated_input_and_a_step_too_many_lose_no_step(page, call, steps):
    """U517"""
    section = enter_steps(page, [*steps, OrderStep("open_breaker", "third"), OrderStep("open_breaker", "fourth")])
    first, second, third, fourth = list_step_titles(section)
    section.get_by_role("button", name="Later").first.focus()
    page.keyboard.press("Enter")
    page.keyboard.press("Enter")
    assert list_step_titles(section) == [second, third, first, fourth]
    section.get_by_role("button", name="Remove").nth(1).dblclick()
    assert list_step_titles(section) == [second, first, fourth]

    job = call("check_switching_order", [steps[0]] * 100)
    page.goto(f"{page.url.partition('#')[0]}#order={job.id}&tab=orders")
    expect(section.get_by_role("listitem")).to_have_count(100)
    click_button(select_element(page, steps[1].id), "Add to the order: open")
    expect(page.locator(".banners")).to_contain_text("an order has at most 100 steps")
    expect(section.get_by_role("status")).to_contain_text(f"simulated on version {job.version}")


def test_a_displayed_name_can_be_searched_for_and_entered_as_a_step(page, call, system, steps):
    """U520, U521"""
    switch, model = find_bay().breaker, call("get_model")
    alarm_name = list_display_names(model, "breaker")[model.breakers.id.index(get_switch_id(switch))]
    for query in (alarm_name, system.grid.branches.name[switch].decode()):
        inspector = select_element(page, query)
        expect(get_section(inspector, "Position")).to_contain_text("CLOSED")
        name = inspector.get_by_role("heading", level=2).inner_text()
        inspector.get_by_label("Close", exact=True).click()
    generators, buses = system.grid.generators, system.grid.buses
    substation = system.grid.substations.name[buses.substation_index[generators.bus_index[1]]].decode()
    section = enter_steps(page, [OrderStep("open_breaker", name), OrderStep("stop_generator", str(generators.id[1]))])
    expected = [f"1. Open {name}", f"2. Stop generator {generators.id[1]} at {substation}"]
    expect(section.get_by_role("listitem").locator("strong")).to_have_text(expected)
    click_button(section, "Check on the displayed version")
    expect(section.get_by_role("status")).to_contain_text("The order fails at step 1")


def test_a_verdict_follows_the_grid_after_the_loss_of_its_api_node(page, field, supervisor, steps):
    section, name = check_passing_order(page, steps), supervisor.config.get_nodes("api")[0].name
    supervisor.kill_node(name, restart=False)
    try:
        field.open_branches([find_bay().coupler])
        expect(section.get_by_role("status")).to_contain_text("That may no longer hold")
        expect(section).to_contain_text(get_switch_id(find_bay().coupler))
    finally:
        supervisor.start_node(name)
        supervisor.wait_until_ready()
