"""N-1 on a running cluster with two what-if nodes: in the client, the alarm list and the browser."""

import json
import re
import urllib.request

import pytest
from playwright.sync_api import expect

from gridtwin.cluster.initialization import get_profile_path
from gridtwin.errors import NotFoundError, PermissionDeniedError
from gridtwin.protocol.contingencies import OutageId
from gridtwin.runtime.profile import load_profile
from tests.console.cluster import run_cluster
from tests.console.field import TRIGGER_NAME, WEAK_NAME, find_branch
from tests.console.pages import get_alarm, get_section, get_status, open_tab
from tests.polling import TIMEOUT_S, wait_until


@pytest.fixture(scope="module")
def supervisor(system, tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("console"), system, has_contingencies=True) as supervisor:
        yield supervisor


def get_branch_id(system, name):
    return int(system.grid.branches.id[find_branch(system, name)])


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


def test_a_violation_raises_an_alarm_that_a_client_of_release_0_4_is_not_sent(page, call, supervisor):
    open_tab(page, "Alarms")
    expect(get_alarm(page, WEAK_NAME)).to_contain_text(re.compile(r"N-1.*If .* is lost"))
    assert ("contingency", WEAK_NAME) in [(alarm.kind, alarm.name) for alarm in call("list_alarms").alarms]
    profile = load_profile(get_profile_path(supervisor.config_path, "viewer"))
    headers = {"Authorization": f"Bearer {profile.credential}", "User-Agent": "Python/3.11 aiohttp/3.13.2"}
    request = urllib.request.Request(f"{profile.get_url(profile.addresses[0])}/v1/alarms", headers=headers)
    with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
        kinds = {alarm["kind"] for alarm in json.load(response)["alarms"]}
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
