"""What an operator does on a page, and reads from it."""

import numpy as np
from playwright.sync_api import expect

from gridtwin.model.sensors import SensorKind
from tests.console.field import MARKUP_NAME
from tests.polling import wait_until


def find_sensors(system, kind, branch, side=0):
    sensors = system.sensors
    return np.flatnonzero((sensors.kind == kind) & (sensors.element_index == branch) & (sensors.side == side)).tolist()


def get_breaker_id(system, branch, side=0):
    return system.sensors.id[find_sensors(system, SensorKind.BREAKER, branch, side)[0]].decode()


def get_section(page, name):
    return page.get_by_role("region", name=name, exact=True)


def get_status(page):
    return page.get_by_label("Status", exact=True)


def read_version(page):
    return int(page.get_by_label("Version", exact=True).inner_text())


def wait_for_later_version(page):
    version = read_version(page)
    expect(page.get_by_label("Version", exact=True)).not_to_have_text(str(version))
    assert read_version(page) > version


def select_element(page, query):
    page.get_by_label("Search", exact=True).fill(query)
    page.get_by_role("listbox").get_by_role("option").first.click()
    return page.get_by_label("Selected element")


def open_tab(page, name):
    page.get_by_role("tab", name=name).click()


def click_button(scope, name):
    scope.get_by_role("button", name=name).first.click()


def freeze_version(page, is_expected):
    """Leave the page on a stored version that satisfies `is_expected`; on a loaded machine some lack an area."""

    def try_version():
        click_button(page, "Freeze this version")
        expect(get_status(page)).to_contain_text("HISTORY")
        if is_expected():
            return True
        click_button(page, "Return to live")
        return False

    open_tab(page, "History")
    wait_until(try_version)


def freeze_normal_version(page):
    """Freeze a version with nothing unknown, in which the only violation is the overload that the grid starts with."""

    def is_normal():
        open_tab(page, "Grid")
        unknown_counts = get_section(page, "Coverage").locator("tbody td:last-child").all_inner_texts()
        alarms = page.get_by_role("tabpanel").locator(".row-title").all_inner_texts()
        open_tab(page, "History")
        return unknown_counts == ["0", "0"] and alarms == [MARKUP_NAME]

    freeze_version(page, is_normal)


def capture_map(page):
    return page.get_by_label("Map", exact=True).screenshot()


def silence_all_gateways(page, field):
    gateway_count = len(field.system.sensors.gateway_id)
    field.offline_gateways = frozenset(range(gateway_count))
    open_tab(page, "Telemetry")
    expect(get_section(page, "Silent gateways").get_by_role("button", name="s silent")).to_have_count(gateway_count)


def wait_until_known(page):
    expect(get_status(page)).to_contain_text("LIVE")
    open_tab(page, "Grid")
    expect(get_section(page, "Coverage").locator("tbody td:last-child")).to_have_text(["0", "0"])
    return page


def fill_crew_report(page, position, reason):
    report = get_section(page, "Crew report")
    click_button(report, "Enter a crew report")
    report.get_by_label("Position that the crew saw").select_option(position)
    report.get_by_label("Reason").fill(reason)
    return report


def get_alarm(page, text):
    """Return the row of one alarm, and open the groups until it is shown."""
    alarms = get_section(page, "Alarms")
    row = alarms.locator(".alarm-row[role=listitem]").filter(has_text=text).first

    def is_shown():
        alarms.locator("[aria-expanded=false], .more").evaluate_all("(items) => items.forEach((item) => item.click())")
        return row.is_visible()

    wait_until(is_shown)
    return row


def run_what_if(page, query, button):
    click_button(select_element(page, query), button)
    click_button(page, "Run on the displayed version")
    expect(get_status(page)).to_contain_text("SIMULATION")
