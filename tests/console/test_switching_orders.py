"""A busbar transfer on a running cluster with node-breaker substations, in the browser and through the client."""

import re

import pytest
from playwright.sync_api import expect

from gridtwin.errors import NotFoundError, PermissionDeniedError
from gridtwin.protocol.switching import OrderStep
from tests.console.pages import click_button, get_section, open_tab, select_element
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
