"""How what-if nodes divide runs and agree on them, and the alarms that a finished run gives."""

import dataclasses

import msgspec
import pytest

from gridtwin.alarms.table import AlarmTable, Change, Checkpoint
from gridtwin.api.contingency_alarms import describe_conditions
from gridtwin.errors import UnavailableError
from gridtwin.protocol.contingencies import (
    MAX_ALARM_COUNT,
    BaseCaseSummary,
    Contingency,
    ContingencyRequest,
    OutageViolation,
)
from gridtwin.whatif.contingencies.messages import Page, RunUpdate
from gridtwin.whatif.contingencies.runs import MAX_OPEN_RUN_COUNT, SHARE_SIZE, RunTable

SHARE_COUNT = 7


def create_row(outage_id, finding=None, violations=()):
    outcome = "secure" if finding is None else "no_solution" if finding == "no_solution" else "violation"
    return Contingency(
        "branch", outage_id, outcome, 50, 1, 1, 0, 0, finding, 0, list(violations), len(violations), False
    )


def create_summary(version, outage_count, **fields):
    as_of = f"2026-01-08T12:00:{version:02}Z"
    return BaseCaseSummary(version=version, as_of=as_of, base_state_sha256="", outage_count=outage_count, **fields)


def solve_share(table, rank=0, node_count=1, findings=None, error=None):
    run = table.running
    index = run.choose_share(rank, node_count)
    ids = range(index * SHARE_SIZE, (index + 1) * SHARE_SIZE)
    rows = [] if error else [create_row(outage_id, (findings or {}).get(outage_id)) for outage_id in ids]
    table.add_share(run, index, create_summary(run.version, SHARE_COUNT * SHARE_SIZE), rows, error)
    return index


def exchange_shares(*tables):
    for table in tables:
        for peer in tables:
            data = msgspec.msgpack.encode(peer.list_updates(table.create_request()))
            table.apply_updates(msgspec.msgpack.decode(data, type=list[RunUpdate]))


def start_table(version):
    table = RunTable()
    table.start_run(ContingencyRequest(version), is_continuous=True)
    return table


def describe_run(run, limit=5):
    return run.describe_run(Page(0, limit), 0)


def test_nodes_that_start_different_versions_agree_and_solve_each_share_once():
    tables = [start_table(version) for version in (11, 10, 12)]
    exchange_shares(*tables)
    assert [table.running.version for table in tables] == [10, 10, 10]
    indices = [solve_share(tables[0], 0, 3)]
    for _ in range(2):
        exchange_shares(*tables)
        indices += [solve_share(table, rank, 3) for rank, table in enumerate(tables)]
    exchange_shares(*tables)
    assert sorted(indices) == list(range(SHARE_COUNT))
    assert [(table.finished.version, table.running) for table in tables] == [(10, None)] * 3
    assert tables[0].list_updates(tables[1].create_request()) == []


def test_the_survivor_finishes_the_shares_of_a_node_that_it_still_counts():
    survivor, lost = start_table(10), start_table(10)
    solve_share(survivor, 0, 2)
    exchange_shares(survivor, lost)
    solve_share(lost, 1, 2)
    while survivor.running:
        assert describe_run(survivor.running).verdict == "incomplete"
        solve_share(survivor, 0, 2)
    report = describe_run(survivor.finished)
    assert (report.status, report.verdict, report.finished_count) == ("done", "secure", SHARE_COUNT * SHARE_SIZE)
    restarted = RunTable()
    exchange_shares(restarted, survivor, lost)
    assert describe_run(restarted.finished) == describe_run(lost.finished) == report


def test_a_run_without_shares_or_with_a_failed_one_is_not_secure():
    table = start_table(10)
    assert (describe_run(table.running).status, describe_run(table.running).verdict) == ("queued", "incomplete")
    solve_share(table, error="the process exited")
    while table.running:
        solve_share(table)
    report = describe_run(table.finished)
    assert (report.status, report.verdict) == ("done", "incomplete")
    assert "the process exited" in report.warnings[0]


def test_a_node_that_could_not_prepare_a_run_continues_it_with_the_shares_of_a_peer():
    failed, healthy = start_table(10), start_table(10)
    summary = create_summary(10, 0, cannot_answer="The base case could not be prepared.")
    failed.add_share(failed.running, 0, summary, [], "the process exited")
    solve_share(healthy)
    solve_share(healthy)
    exchange_shares(failed, healthy)
    while failed.running:
        solve_share(failed)
    report = describe_run(failed.finished)
    assert (report.cannot_answer, report.outage_count) == (None, SHARE_COUNT * SHARE_SIZE)
    assert (report.verdict, report.finished_count, report.warnings) == ("secure", SHARE_COUNT * SHARE_SIZE, [])


def test_a_failed_share_does_not_spread_and_is_replaced_by_the_result_of_a_peer():
    failed, healthy = start_table(10), start_table(10)
    solve_share(failed, error="the process exited")
    while failed.running:
        solve_share(failed)
    exchange_shares(healthy, failed)
    assert solve_share(healthy) == 0
    exchange_shares(failed, healthy)
    assert describe_run(failed.finished) == describe_run(healthy.finished)
    assert describe_run(failed.finished).verdict == "secure"


def test_a_solved_share_replaces_the_failure_of_a_peer():
    failed, healthy = start_table(10), start_table(10)
    run, summary = healthy.running, create_summary(10, 0, cannot_answer="The base case could not be prepared.")
    failed.add_share(failed.running, 0, summary, [], "the process exited")
    exchange_shares(healthy, failed)
    healthy.add_share(run, 0, create_summary(10, 1), [create_row(1)], None)
    assert describe_run(healthy.finished).verdict == "secure"


def test_the_worst_findings_come_first_and_among_them_the_new_ones():
    table = RunTable()
    for version, findings in ((10, {5: "limit", 900: "lost_load"}), (20, {5: "limit", 900: "limit", 7: "lost_load"})):
        table.start_run(ContingencyRequest(version), is_continuous=True)
        while table.running:
            solve_share(table, findings=findings)
    rows = describe_run(table.finished, 4).contingencies
    assert [(row.id, row.is_new) for row in rows] == [(900, True), (5, False), (7, True), (0, False)]
    assert list(table.runs) == ["continuous-20"]


def test_open_requests_are_limited():
    table = RunTable()
    for version in (*range(1, MAX_OPEN_RUN_COUNT + 1), 1):
        table.start_run(ContingencyRequest(version), is_continuous=False)
    with pytest.raises(UnavailableError, match="limit"):
        table.start_run(ContingencyRequest(99), is_continuous=False)


def test_an_alarm_needs_the_deadband_and_ends_only_on_a_run_that_checked_its_element(small_system):
    conditions, alarms, branches = (
        describe_conditions(small_system),
        AlarmTable(Checkpoint(revision=0)),
        small_system.grid.branches,
    )
    first, second, weak = branches.id[:3].tolist()

    def apply_run(version, loading_percent, outage_count=2, **fields):
        violations = [OutageViolation("overload", weak, loading_percent, 100, 80)] * (loading_percent > 100)
        rows = [create_row(outage, "limit" if violations else None, violations) for outage in (first, second)]
        table = start_table(version)
        table.add_share(table.running, 0, create_summary(version, outage_count, **fields), rows, None)
        changes = conditions.list_changes(describe_run(table.finished), alarms.open.values())
        alarms.apply_change(Change(alarms.plan_conditions(changes)))
        return [(alarm.element_id, alarm.state, alarm.is_unknown) for alarm in alarms.open.values()]

    assert apply_run(1, 101) == []
    assert apply_run(2, 110) == apply_run(3, 101) == [(weak, "unacknowledged", False)]
    for is_enabled, ended_at in ((True, None), (False, "now")):
        changes = conditions.list_changes_without_run(alarms.open.values(), "now", is_enabled)
        assert [(item.is_unknown, item.ended_at) for item in changes] == [(True, ended_at)]
    assert apply_run(4, 90, outage_count=3) == [(weak, "unacknowledged", True)]
    unchecked_bus_ids = [int(small_system.grid.buses.id[branches.from_bus_index[2]])]
    assert apply_run(5, 90, unchecked_bus_ids=unchecked_bus_ids) == [(weak, "unacknowledged", True)]
    assert apply_run(6, 90) == [(weak, "returned", False)]


class AlarmedRuns:
    """Applies runs of one share to an alarm table."""

    def __init__(self, system):
        self.conditions, self.table = describe_conditions(system), AlarmTable(Checkpoint(revision=0))

    def apply_changes(self, changes):
        self.table.apply_change(Change(self.table.plan_conditions(changes)))
        return {alarm.element_id: (alarm.state, alarm.is_unknown) for alarm in self.table.open.values()}

    def apply_rows(self, rows, **fields):
        table = start_table(1)
        table.add_share(table.running, 0, create_summary(1, len(rows), **fields), rows, None)
        return self.apply_changes(self.conditions.list_changes(describe_run(table.finished), self.table.open.values()))


def create_overload_row(outage_id, *branch_ids):
    return create_row(outage_id, "limit", [OutageViolation("overload", key, 120, 100, 80) for key in branch_ids])


@pytest.mark.parametrize("end", ["from_bus_index", "to_bus_index"])
def test_a_run_neither_raises_nor_confirms_an_alarm_at_an_unchecked_bus(small_system, end):
    runs, branches = AlarmedRuns(small_system), small_system.grid.branches
    outage, weak = branches.id[:2].tolist()
    rows, bus_ids = [create_overload_row(outage, weak)], [int(small_system.grid.buses.id[getattr(branches, end)[1]])]
    assert runs.apply_rows(rows, unchecked_bus_ids=bus_ids) == {}
    assert runs.apply_rows(rows) == {weak: ("unacknowledged", False)}
    assert runs.apply_rows(rows, unchecked_bus_ids=bus_ids) == {weak: ("unacknowledged", True)}


def test_a_bus_at_which_the_base_case_departs_gets_its_alarm_and_cannot_end_it(small_system):
    runs, branches = AlarmedRuns(small_system), small_system.grid.branches
    outage, weak = branches.id[:2].tolist()
    bus_ids = [int(small_system.grid.buses.id[branches.from_bus_index[1]])]
    fields = {"unchecked_bus_ids": bus_ids, "departing_bus_ids": bus_ids}
    assert runs.apply_rows([create_overload_row(outage, weak)], **fields) == {weak: ("unacknowledged", False)}
    assert runs.apply_rows([create_row(outage)], **fields) == {weak: ("unacknowledged", True)}


def test_an_alarm_does_not_end_while_its_outage_has_no_solution_or_unlisted_violations(small_system):
    runs = AlarmedRuns(small_system)
    outage, weak, other = small_system.grid.branches.id[:3].tolist()
    runs.apply_rows([create_overload_row(outage, weak)])
    row = create_overload_row(outage, other)
    assert runs.apply_rows([msgspec.structs.replace(row, violation_count=2)])[weak] == ("unacknowledged", True)
    assert runs.apply_rows([create_row(outage, "no_solution")])[weak] == ("unacknowledged", True)
    assert runs.apply_rows([row])[weak] == ("returned", False)


def test_the_limit_on_violation_alarms_leaves_room_for_an_outage_without_a_solution(small_system):
    runs = AlarmedRuns(small_system)
    outage, collapsing, *others = small_system.grid.branches.id.tolist()
    rows = [create_overload_row(outage, *others)]
    assert len(runs.apply_rows(rows)) == MAX_ALARM_COUNT < len(others)
    assert collapsing in runs.apply_rows([*rows, create_row(collapsing, "no_solution")])


def test_alarms_take_the_ids_of_a_new_model_before_it_has_a_run(small_system):
    runs, grid = AlarmedRuns(small_system), small_system.grid
    outage, weak = grid.branches.id[:2].tolist()
    runs.apply_rows([create_overload_row(outage, weak)])
    branches = dataclasses.replace(grid.branches, id=grid.branches.id + 1)
    renumbered = describe_conditions(
        dataclasses.replace(small_system, grid=dataclasses.replace(grid, branches=branches))
    )
    changes = renumbered.list_changes_without_run(runs.table.open.values(), "now", is_enabled=True)
    assert runs.apply_changes(changes) == {weak + 1: ("unacknowledged", True)}
    assert renumbered.list_changes_without_run(runs.table.open.values(), "now", is_enabled=True) == []
