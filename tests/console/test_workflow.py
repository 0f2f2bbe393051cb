"""Alarms, navigation, search and trends, as a shift uses them."""

import re
import subprocess
from urllib.parse import urlsplit

import numpy as np
import pyarrow.csv
import pyarrow.parquet
from playwright.sync_api import expect

from gridtwin.model.sensors import FIRST_BRANCH_KIND
from gridtwin.runtime.launcher import get_module_command
from gridtwin.verification.model_edits import EditedModel
from tests.console.field import MARKUP_NAME, PARALLEL_NAME, TRIGGER_NAME, WEAK_NAME, find_branch
from tests.console.pages import (
    click_button,
    freeze_normal_version,
    freeze_version,
    get_alarm,
    get_section,
    get_status,
    open_tab,
    run_what_if,
    select_element,
    silence_all_gateways,
    wait_until_known,
)
from tests.polling import TIMEOUT_S, wait_until
from tests.rollout.support import save_model

OUTAGE_TIMEOUT_S = 30
"""`OUTAGE_TIMEOUT_MS` of console/src/actions/whatIf.ts."""


def test_alarm_is_shared_outlasts_an_outage_and_leaves_a_trace(page, field, system, open_page):
    open_tab(page, "Alarms")
    viewer_page = open_page("viewer")
    field.open_branches([find_branch(system, TRIGGER_NAME)])
    alarm = get_alarm(page, WEAK_NAME)
    expect(alarm).to_contain_text(re.compile(r"overload, worst [\d.]+ ± [\d.]+ %, (observed|inferred)since \d\d:"))
    click_button(alarm, "Ack")
    expect(get_alarm(viewer_page, WEAK_NAME)).to_contain_text("acknowledged by operator")
    expect(viewer_page.get_by_role("button", name=re.compile(r"^(Ack|Shelve…)"))).to_have_count(0)

    gateway_count = len(system.sensors.gateway_id)
    # Area 0 joins all others. If two that are not adjacent were silent a version before it, they would be two groups.
    field.offline_gateways = frozenset({0})
    open_tab(page, "Telemetry")
    expect(get_section(page, "Silent gateways").get_by_role("button", name="s silent")).to_have_count(1)
    open_tab(page, "Alarms")
    field.offline_gateways = frozenset(range(gateway_count))
    expect(get_alarm(page, WEAK_NAME)).to_contain_text("now unknown")
    flood = (
        get_section(page, "Alarms")
        .locator(".alarm-row")
        .filter(has_text=f"{gateway_count} \N{MULTIPLICATION SIGN} silent gateway")
        .first
    )
    expect(flood).to_contain_text("Loss of telemetry")
    # These join the group after their on-delay, and an acknowledgement covers only the alarms that were shown.
    expect(flood).to_contain_text(f"{system.partition.area_count} \N{MULTIPLICATION SIGN} unknown voltages")
    click_button(flood, "Ack all")
    expect(flood).to_contain_text(" 0 unacknowledged")

    field.reset()
    expect(get_section(page, "Alarms").get_by_text(WEAK_NAME)).to_have_count(0)
    click_button(get_section(page, "Alarms"), "Closed")
    expect(get_alarm(page, WEAK_NAME)).to_contain_text(re.compile(r"[\d:]+ to [\d:]+, ended, acknowledged by operator"))


def test_shelved_alarm_leaves_the_list_until_it_is_unshelved(page):
    open_tab(page, "Alarms")
    alarms, alarm = get_section(page, "Alarms"), get_alarm(page, f"{MARKUP_NAME}overload")
    click_button(alarm, "Shelve…")
    alarm.get_by_label("Reason").fill("rating under review")
    click_button(alarm, "Shelve for everyone")
    expect(alarm).to_have_count(0)
    click_button(alarms, "Shelved 1")
    expect(alarm).to_contain_text(re.compile("shelved by operator until .*: rating under review"))
    click_button(alarm, "Unshelve")
    expect(get_section(page, "Newest unacknowledged")).to_contain_text(MARKUP_NAME)
    assert page.locator("img").count() == 0


def test_search_accepts_printed_names_and_asks_when_they_are_ambiguous(page, system):
    branches, search = system.grid.branches, page.get_by_label("Search", exact=True)
    heading = page.get_by_label("Selected element").get_by_role("heading", level=2)
    first_id, second_id = branches.id[branches.name == PARALLEL_NAME.encode()]
    shared_id = np.intersect1d(branches.id, system.grid.buses.id)[0]
    for query in (str(shared_id), PARALLEL_NAME):
        search.fill(query)
        search.press("Enter")
        expect(page.get_by_role("listbox")).to_contain_text("Which one?")
        expect(heading).to_have_count(0)
    names = page.get_by_role("listbox").get_by_role("option").locator("span").all_inner_texts()
    assert names[:2] == [f"{PARALLEL_NAME} #{first_id}", f"{PARALLEL_NAME} #{second_id}"]
    for query, expected in ((f"Line {first_id}", names[0]), (names[1], names[1]), (names[2], names[2])):
        search.fill(query)
        search.press("Enter")
        expect(heading).to_have_text(expected)
    search.fill("a")
    page.get_by_role("listbox").get_by_role("button", name="more").click()
    wait_until(lambda: page.get_by_role("listbox").get_by_role("option").count() > 100)


def test_silent_gateway_shows_its_equipment_and_every_list_opens(page, field, system):
    sensors, gateway = system.sensors, len(system.sensors.gateway_id) - 1
    field.offline_gateways = frozenset([gateway])
    open_tab(page, "Telemetry")
    click_button(get_section(page, "Silent gateways"), sensors.gateway_id[gateway].decode())
    equipment = get_section(page, "Equipment that it measures")
    expect(equipment).to_contain_text("bus ")
    while (more := equipment.locator(".more")).count():
        more.first.click()
    text = equipment.inner_text()
    for sensor in np.flatnonzero(sensors.gateway_index == gateway):
        table = system.grid.buses if sensors.kind[sensor] < FIRST_BRANCH_KIND else system.grid.branches
        assert table.name[sensors.element_index[sensor]].decode() in text

    silence_all_gateways(page, field)
    open_tab(page, "Grid")
    unknown = get_section(page, "Unknown voltages")
    expect(unknown.locator(".count")).to_have_text(str(len(system.grid.buses)))
    while (more := unknown.locator(".more")).count():
        more.first.click()
    expect(unknown.locator(".row")).to_have_count(len(system.grid.buses))


def test_back_focus_diagram_and_what_if_actions(page, system):
    buses = system.grid.buses
    bus = np.flatnonzero(buses.substation_index == np.bincount(buses.substation_index).argmax())[-1]
    select_element(page, WEAK_NAME)
    inspector = select_element(page, f"bus {buses.id[bus]}")
    inspector.get_by_role("button", name="One-line diagram").press("Enter")
    view = get_section(page, "One-line diagram")
    expect(view.locator(".target.selected").last).to_be_in_viewport()
    assert inspector.evaluate("(element) => element.contains(document.activeElement)")
    click_button(view, "Fit")
    expect(view.locator(".diagram > svg")).to_be_in_viewport(ratio=1)
    for _ in range(5):
        click_button(view, "Zoom in")
    expect(view.locator(".diagram > svg")).not_to_be_in_viewport(ratio=1)
    expect(view.locator(".target.selected").last).to_be_in_viewport()

    page.go_back()
    expect(view).to_have_count(0)
    page.go_back()
    expect(inspector.get_by_role("heading", level=2)).to_have_text(WEAK_NAME)
    freeze_version(page, lambda: True)
    page.go_back()
    expect(get_status(page)).to_contain_text("LIVE")
    page.go_forward()
    expect(get_status(page)).to_contain_text("HISTORY")

    run_what_if(page, TRIGGER_NAME, "What if it trips?")
    get_section(page, "Share this view").scroll_into_view_if_needed()
    click_button(select_element(page, WEAK_NAME), "What if it trips?")
    actions = get_section(page, "New what-if")
    expect(actions.get_by_text(f"Lose branch {WEAK_NAME}")).to_be_in_viewport()
    click_button(actions, "Clear")
    expect(actions).not_to_contain_text("Lose branch")

    page.goto(f"{page.url.partition('#')[0]}#whatif=abc")
    expect(page.get_by_role("alert")).to_contain_text("The link is incomplete or damaged")


def test_trend_has_a_band_and_a_gap_and_exports(page, field, system):
    inspector = select_element(page, f"bus {system.grid.buses.id[0]}")
    silence_all_gateways(page, field)
    expect(inspector.get_by_role("row", name="Voltage")).to_contain_text("unknown")
    field.reset()
    wait_until_known(page)
    trend = get_section(page, "Trend")
    click_button(trend, "Show the trend")

    def has_gap():
        for span in ("10 minutes", "2 minutes"):
            trend.get_by_label("Time span").select_option(span)
        expect(trend.get_by_role("img")).to_be_visible()
        return trend.locator(".band").count() >= 2

    wait_until(has_gap)
    freeze_version(page, lambda: True)  # An export ends at the displayed version, which must be the same for both.
    tables = []
    for name, read_table in (("CSV", pyarrow.csv.read_csv), ("Parquet", pyarrow.parquet.read_table)):
        with page.expect_download() as download:
            click_button(trend, f"Export {name}")
        tables.append(read_table(download.value.path()).select(["version", "value", "sigma", "label"]).to_pylist())
    assert tables[0] == tables[1]
    assert {row["value"] is None for row in tables[0]} == {True, False}
    assert all((row["value"] is None) == (row["label"] == "unknown") for row in tables[0])


def test_what_if_survives_the_loss_of_its_api_node(page, supervisor):
    freeze_normal_version(page)
    api_names = {node.public_address.port: node.name for node in supervisor.config.get_nodes("api")}
    worker_name, killed_names = supervisor.config.get_nodes("whatif")[0].name, []

    def kill_api_node(route):
        """The node accepts the job, and dies with the job's worker before the page learns of it."""
        if killed_names:
            route.continue_()
            return
        killed_names.append(api_names[urlsplit(route.request.url).port])
        route.fetch(timeout=1000 * TIMEOUT_S)
        supervisor.kill_node(killed_names[0], restart=False)
        supervisor.kill_node(worker_name)
        route.abort()

    page.route(re.compile("/v1/what-ifs$"), kill_api_node)
    # The page retries for OUTAGE_TIMEOUT_S by this clock, and a loaded machine can take longer to restart the worker.
    page.evaluate(
        """(rate) => {
            const readClock = performance.now.bind(performance), startMs = readClock();
            performance.now = () => startMs + rate * (readClock() - startMs);
        }""",
        OUTAGE_TIMEOUT_S / TIMEOUT_S,
    )
    try:
        run_what_if(page, TRIGGER_NAME, "What if it trips?")
        expect(get_section(page, "Spread")).to_contain_text(WEAK_NAME)
        assert killed_names
    finally:
        for name in killed_names:
            supervisor.start_node(name)
        supervisor.wait_until_ready()


def test_page_and_alarms_follow_a_change_of_the_model(page, supervisor, system, tmp_path):
    """This is the module's last test, because the cluster keeps the new model."""
    old_id = int(system.grid.branches.id[find_branch(system, MARKUP_NAME)])
    inspector = select_element(page, f"branch {old_id}")
    freeze_normal_version(page)
    past_link = page.url
    click_button(page, "Return to live")
    open_tab(page, "Alarms")
    alarm = get_alarm(page, f"{MARKUP_NAME}overload")
    click_button(alarm, "Ack")
    expect(alarm).to_contain_text("acknowledged by operator")
    progress = alarm.locator(".alarm-text > small").inner_text()

    bus_id = int(system.grid.buses.id[0])
    model = EditedModel(system.grid, system.sensors).change_branch(old_id, name=b"Renamed line")
    model = model.add_bus(9001, bus_id).add_open_line(0, bus_id, 9001).renumber_branches()
    arguments = ("model", "apply", supervisor.config_path, "--model", save_model(model, tmp_path / "model"))
    subprocess.run(get_module_command("gridtwin", *arguments), check=True)
    expect(inspector).to_contain_text(f"Line {old_id + 1} in area")
    expect(inspector.get_by_role("heading", level=2)).to_have_text("Renamed line")
    expect(inspector.get_by_role("row", name="Loading")).to_contain_text(re.compile(r"11\d(\.\d+)? ±"))
    expect(get_alarm(page, "Renamed lineoverload").locator(".alarm-text > small")).to_have_text(progress)
    expect(get_status(page)).to_contain_text("LIVE")

    page.goto(past_link)
    expect(get_status(page)).to_contain_text("HISTORY")
    expect(inspector.get_by_role("heading", level=2)).to_have_text(MARKUP_NAME)
