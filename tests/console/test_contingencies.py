"""N-1 on a running cluster with two what-if nodes: in the client, the alarm list and the browser."""

import json
import re
import subprocess
import sys
import urllib.request
from dataclasses import replace

import pytest
from playwright.sync_api import expect

from gridtwin.cluster.initialization import get_profile_path
from gridtwin.errors import NotFoundError, PermissionDeniedError
from gridtwin.model.storage import save_system
from gridtwin.protocol.contingencies import OutageId
from gridtwin.runtime.profile import load_profile
from tests.console.cluster import run_cluster
from tests.console.field import TRIGGER_NAME, WEAK_NAME, find_branch
from tests.console.pages import click_button, get_alarm, get_section, get_status, open_tab, select_element
from tests.polling import TIMEOUT_S, wait_until

OLD_USER_AGENT = "Python/3.11 aiohttp/3.13.2"


@pytest.fixture(scope="module")
def supervisor(system, tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("console"), system, has_contingencies=True) as supervisor:
        yield supervisor


def get_branch_id(system, name):
    return int(system.grid.branches.id[find_branch(system, name)])


def fetch_alarm_kinds(supervisor, path, user_agent):
    profile = load_profile(get_profile_path(supervisor.config_path, "viewer"))
    headers = {"Authorization": f"Bearer {profile.credential}", "User-Agent": user_agent}
    request = urllib.request.Request(profile.get_url(profile.addresses[0]) + path, headers=headers)
    with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
        return {alarm["kind"] for alarm in json.load(response)["alarms"]}


def test_the_list_names_its_version_and_a_row_opens_as_a_what_if(page):
    open_tab(page, "N-1")
    section = get_section(page, "If one element is lost")
    row = section.get_by_role("button", name=re.compile(f"^{TRIGGER_NAME}"))
    expect(row).to_contain_text(re.compile(rf"{WEAK_NAME} at \d+"))
    expect(section).to_contain_text(re.compile(r"simulated on version \d+, .* old Not secure"))
    row.press("Enter")
    expect(get_status(page)).to_contain_text("SIMULATION")
    expect(get_section(page, "Simulated outcome")).to_contain_text(f"Lose branch {TRIGGER_NAME}")
    expect(get_section(page, "Spread")).to_contain_text(WEAK_NAME)


def test_the_list_names_the_worst_outage_and_a_row_has_details_and_spares_a_draft(page):
    """U516, U519"""
    click_button(select_element(page, WEAK_NAME), "What if it trips?")
    open_tab(page, "N-1")
    section = get_section(page, "If one element is lost")
    expect(section).to_contain_text(re.compile("The worst.* is the loss of .*new rows come first"))
    section.get_by_label(f"Details of {TRIGGER_NAME}").press("Enter")
    expect(section.get_by_role("button", name=re.compile(rf"^{WEAK_NAME} ?overload"))).to_be_visible()
    section.get_by_role("button", name=re.compile(f"^{TRIGGER_NAME}")).first.press("Enter")
    expect(get_section(page, "Simulated outcome")).to_contain_text(f"Lose branch {TRIGGER_NAME}")
    expect(get_section(page, "New what-if").locator(".item")).to_have_text([f"Lose branch {WEAK_NAME}Remove"])
    expect(page.get_by_label("Selected element").get_by_role("heading", level=2)).to_have_text(TRIGGER_NAME)


def test_the_worst_outage_is_named_although_new_rows_fill_the_first_page(page, system):
    """U653"""
    trigger_id = get_branch_id(system, TRIGGER_NAME)
    new_ids = [branch_id for branch_id in system.grid.branches.id.tolist() if branch_id != trigger_id][:40]

    def serve_status(route):
        status = (response := route.fetch()).json()
        if (run := status.get("finished")) and run["contingencies"]:
            row = run["contingencies"][0] | {"kind": "branch", "finding": "limit"}
            rows = [row | {"id": branch_id, "is_new": True, "severity": 1} for branch_id in new_ids]
            rows.append(row | {"id": trigger_id, "is_new": False, "severity": 100})
            run["finding_counts"] |= {"no_solution": 0, "limit": len(rows)}
            run["contingencies"] = rows[: int(re.search(r"limit=(\d+)", route.request.url)[1])]
        route.fulfill(response=response, json=status)

    page.route(re.compile("/v1/contingencies"), serve_status)
    open_tab(page, "N-1")
    section = get_section(page, "If one element is lost")
    expect(section).to_contain_text(f"The worst is the loss of {TRIGGER_NAME}")
    expect(section.locator(".outage")).to_have_count(30)
    page.unroute_all(behavior="ignoreErrors")


def test_a_violation_raises_an_alarm_that_a_client_of_release_0_4_is_not_sent(page, call, supervisor):
    open_tab(page, "Alarms")
    expect(get_alarm(page, WEAK_NAME)).to_contain_text(re.compile(r"N-1.*If .* is lost"))
    assert ("contingency", WEAK_NAME) in [(alarm.kind, alarm.name) for alarm in call("list_alarms").alarms]
    kinds = fetch_alarm_kinds(supervisor, "/v1/alarms", OLD_USER_AGENT)
    assert "overload" in kinds
    assert "contingency" not in kinds


def test_a_list_of_outages_is_checked_and_refused_where_it_is_wrong(page, call, system):
    outage = OutageId("branch", get_branch_id(system, TRIGGER_NAME))
    run = call("run_contingencies", [outage])
    [row] = run.contingencies
    assert (run.verdict, row.finding) == ("insecure", "limit")
    assert get_branch_id(system, WEAK_NAME) in [item.element_id for item in row.violations]
    with pytest.raises(NotFoundError, match="generator id=987654"):
        call("submit_contingency_run", [OutageId("generator", 987654)])
    with pytest.raises(PermissionDeniedError):
        call("submit_contingency_run", [outage], role="viewer")
    with pytest.raises(NotFoundError, match="0" * 32):
        call("get_contingency_run", "0" * 32)


def test_runs_continue_without_a_node_and_repeat_identically_after_all_are_lost(page, call, supervisor):
    first, second = (node.name for node in supervisor.config.get_nodes("whatif"))
    submitted = call("submit_contingency_run")
    supervisor.kill_node(first, restart=False)
    expected = call("run_contingencies", version=submitted.version)
    assert len(expected.contingencies) == expected.outage_count > 100
    wait_until(lambda: getattr(call("get_contingencies").finished, "version", 0) > submitted.version)
    supervisor.kill_node(second, restart=False)
    supervisor.start_node(first)
    assert call("run_contingencies", version=submitted.version).contingencies == expected.contingencies
    supervisor.start_node(second)


def test_a_closed_alarm_is_not_in_the_history_of_a_client_of_release_0_4(page, call, supervisor, field):
    def find_alarm(is_ended):
        alarms = (item for item in call("list_alarms").alarms if (item.kind, item.name) == ("contingency", WEAK_NAME))
        return next((alarm for alarm in alarms if bool(alarm.ended_at) == is_ended), None)

    wait_until(lambda: find_alarm(is_ended=False))
    field.open_branches([find_branch(field.system, WEAK_NAME)])
    call("acknowledge_alarms", [wait_until(lambda: find_alarm(is_ended=True))])
    assert "contingency" in fetch_alarm_kinds(supervisor, "/v1/alarms/history", "gridtwin")
    assert "contingency" not in fetch_alarm_kinds(supervisor, "/v1/alarms/history", OLD_USER_AGENT)


def test_a_run_warns_of_later_switching_and_is_stale_after_a_model_change(page, call, supervisor, field, tmp_path):
    system, grid = field.system, field.system.grid
    outages = [OutageId("branch", get_branch_id(system, TRIGGER_NAME))]

    def run_with_weak_line():
        """The cluster may not yet have published the field's reset after the previous test."""
        run = call("run_contingencies", outages)
        weak_id = get_branch_id(system, WEAK_NAME)
        has_overload = any(item.element_id == weak_id for row in run.contingencies for item in row.violations)
        return has_overload and not run.warnings and run

    run = wait_until(run_with_weak_line)
    assert not run.is_stale
    field.open_branches([find_branch(system, WEAK_NAME)])
    wait_until(lambda: "topology has changed" in " ".join(call("get_contingency_run", run.id).warnings))
    branches = replace(grid.branches, rating_mva=0.9 * grid.branches.rating_mva)
    save_system(replace(system, grid=replace(grid, branches=branches)), tmp_path / "model")
    command = "model", "apply", supervisor.config_path, "--model", tmp_path / "model"
    subprocess.run([sys.executable, "-m", "gridtwin", *command], check=True, timeout=TIMEOUT_S)
    wait_until(lambda: call("get_contingency_run", run.id).is_stale)
    assert "model has changed" in " ".join(call("get_contingency_run", run.id).warnings)
