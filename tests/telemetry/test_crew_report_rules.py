"""Single histories of a crew report, on the real code in virtual time. A result is (is_applied, is_overruled)."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.estimation.local import estimate_frames
from gridtwin.model.assembly import build_system
from gridtwin.model.frame import NO_AGE_US, CrewReport, Evidence
from gridtwin.model.sensors import Position, Quality
from gridtwin.model.state import Label
from gridtwin.telemetry.crew_reports.core import Outcome, create_state
from gridtwin.telemetry.crew_reports.frames import apply_report, find_verdict
from tests.estimation.support import AS_OF_US, create_case, create_system, find_meshed_branches, replace_branches
from tests.support.crew_simulation import (
    AGREES,
    DIFFERS,
    FAR_AREA,
    FAR_FLOW,
    NEAR_FLOW,
    NEUTRAL,
    SECOND_STATUS,
    STATUS,
    STATUSES,
    Reading,
    World,
)
from tests.telemetry.support import get_time_us

APPLIED, WITHHELD, OVERRULED = (True, False), (False, False), (False, True)
TRIGGERS = [None, "restart_nodes", "replace_worker", "move_gateway"]


@pytest.fixture
def world():
    with World() as world:
        yield world


def require_lasting_result(world, expected):
    """It holds in every version and in past states, also after a restart, a failover and two moves."""
    assert world.publish_versions(8) == expected
    for trigger in (world.restart_nodes, world.replace_worker, world.move_gateway, world.move_gateway):
        trigger()
        assert [world.publish_version() for _ in range(2)] == [expected] * 2
        assert world.is_applied_in_past(world.time_s - 0.5) == expected[0]


def send_statuses(world, sensor, *values):
    """Each is fresh in the next version."""
    for value in values:
        world.add_reading(sensor, world.time_s + 0.5, value)
        world.publish_version()


def test_a_report_applies_from_the_first_version_on_and_without_a_gap(world):
    assert world.publish_version(0.05) == APPLIED
    require_lasting_result(world, APPLIED)


def test_a_grid_without_reports_costs_no_request_and_no_byte():
    with World(duration_s=2) as world:
        world.publish_versions(3)
        counts = [shard.request_count for shard in world.shards]
        assert world.publish_versions(3) == WITHHELD
        assert [shard.request_count for shard in world.shards] == counts
        assert not any(record.crew_reports for record in world.records[len(world.manifests)])


def test_timely_readings_need_neither_a_scan_nor_a_review(world):
    world.publish_versions(4)
    counts = [shard.scan_count for shard in world.shards]
    for _ in range(100):
        for sensor in (NEAR_FLOW, FAR_FLOW):
            world.add_reading(sensor, world.time_s + 0.15, NEUTRAL)
        assert world.publish_version(0.1) == APPLIED
    assert world.is_applied_in_past(8.05)
    assert ([shard.scan_count for shard in world.shards], world.past_state_count) == (counts, 0)


@pytest.mark.parametrize("delay_s", [0, 10, 3600])
def test_an_operation_overrules_the_report_however_late_it_arrives(world, delay_s):
    world.publish_versions(3)
    world.publish_version(delay_s + 0.1)
    for time_s, value in ((2, DIFFERS), (1, AGREES)):
        world.add_reading(STATUS, time_s, value)
    assert not world.publish_version().is_applied
    assert world.publish_version() == OVERRULED
    assert (world.is_applied_in_past(0.5), world.is_applied_in_past(world.time_s - 0.5)) == (True, False)
    send_statuses(world, STATUS, AGREES)
    require_lasting_result(world, OVERRULED)


def test_a_change_from_the_position_before_the_report_is_an_operation(world):
    world.add_reading(STATUS, -13, AGREES)
    world.publish_versions(10)
    send_statuses(world, STATUS, DIFFERS, DIFFERS)
    assert (world.publish_version(), world.get_evidence()) == (OVERRULED, Evidence.FRESH)


@pytest.mark.parametrize(
    "reading", [(-8, DIFFERS), (2, DIFFERS, Quality.COMMUNICATION_LOST), (2, NEUTRAL)], ids=["older", "flagged", "bad"]
)
def test_a_status_that_is_older_or_void_leaves_the_report(world, reading):
    world.publish_versions(10)
    world.add_reading(STATUS, *reading)
    require_lasting_result(world, APPLIED)


@pytest.mark.parametrize("agreeing_sensor", STATUSES, ids=["identity_conflict", "sensors_disagree"])
@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("time_s", [2, 10], ids=["expired", "fresh"])
def test_a_simultaneous_agreement_settles_no_dispute(world, agreeing_sensor, step, time_s):
    world.publish_versions(10)
    for sensor, value in [(STATUS, DIFFERS), (agreeing_sensor, AGREES)][::step]:
        world.add_reading(sensor, time_s, value)
        world.publish_version()
    require_lasting_result(world, WITHHELD)


def test_a_stuck_sensor_disputes_the_report_while_it_is_not_suppressed(world):
    send_statuses(world, STATUS, DIFFERS, DIFFERS)
    assert world.get_evidence() == Evidence.CONFLICT
    require_lasting_result(world, WITHHELD)
    world.add_override(SECOND_STATUS, 100)
    assert world.publish_version() == WITHHELD
    world.add_override(STATUS, 10)
    assert world.publish_version() == APPLIED
    assert world.publish_versions(10) == WITHHELD


def test_a_fresh_agreement_of_another_sensor_settles_a_dispute_unless_that_is_suppressed(world):
    send_statuses(world, STATUS, DIFFERS)
    send_statuses(world, SECOND_STATUS, AGREES)
    require_lasting_result(world, APPLIED)
    world.add_override(SECOND_STATUS, 100)
    assert world.publish_version() == WITHHELD


def test_a_change_is_no_operation_while_another_sensor_agrees(world):
    send_statuses(world, STATUS, AGREES)
    for _ in range(20):
        world.add_reading(STATUS, world.time_s + 0.25, DIFFERS)
        send_statuses(world, SECOND_STATUS, AGREES)
    world.add_override(STATUS, 100)
    assert world.publish_versions(7) == APPLIED


def test_a_change_during_a_suppression_only_disputes_the_report_afterwards(world):
    send_statuses(world, STATUS, AGREES)
    world.add_override(STATUS, 10)
    send_statuses(world, STATUS, *[DIFFERS] * 12)
    require_lasting_result(world, WITHHELD)


@pytest.mark.parametrize(
    ("delay_s", "intervals_s", "expected"),
    [
        (0, [(-4, 2)], WITHHELD),
        (20, [(-4, 2)], WITHHELD),
        (20, [(15, 20), (-4, 2)], WITHHELD),
        (20, [(15, 20), (-4, -1)], APPLIED),
    ],
    ids=["fresh", "q114_late", "q114_late_before_a_gap", "ended_before_the_report"],
)
def test_a_position_from_before_the_report_disputes_it_once_heartbeats_confirm_it(
    world, delay_s, intervals_s, expected
):
    world.add_reading(STATUS, -3, DIFFERS)
    assert world.publish_version(delay_s + 0.1).is_applied == (delay_s > 0)
    gateway = world.model.layout.sensor_gateway[world.model.rows[STATUS]]
    for index, interval_s in enumerate(intervals_s):
        world.shards[0].table.intervals[gateway, index] = [*map(get_time_us, interval_s)]
    require_lasting_result(world, expected)


def test_chatter_disputes_the_report_but_is_no_operation(world):
    world.publish_version()
    world.advance_time(4)
    for index in range(8):
        world.add_reading(STATUS, 1.5 + 0.6 * index, (AGREES, DIFFERS)[index % 2])
    assert (world.publish_version(), world.get_evidence()) == (WITHHELD, Evidence.CHATTER)
    require_lasting_result(world, WITHHELD)


@pytest.mark.parametrize("trigger", TRIGGERS)
def test_q36_any_number_of_changes_that_flows_refute_overrules_no_report(world, trigger):
    for index in range(40):
        for value in (AGREES, DIFFERS, DIFFERS, DIFFERS):
            world.add_reading(NEAR_FLOW, world.time_s + 0.75, AGREES)
            send_statuses(world, STATUS, value)
        if trigger and index == 20:
            getattr(world, trigger)()
    for _ in range(8):  # The flows end, and the contact stays wrong.
        send_statuses(world, STATUS, DIFFERS)
        assert world.get_evidence() == Evidence.CONFLICT
    assert world.publish_versions(7) == WITHHELD
    world.add_override(STATUS, 100)
    assert world.publish_versions(3 if trigger == "move_gateway" else 1) == APPLIED  # A move's flows get a review.


@pytest.mark.parametrize("trigger", TRIGGERS)
@pytest.mark.parametrize(("value", "quality"), [(None, Quality.FUTURE), (None, Quality.INVALID), (0.0, 0)])
@pytest.mark.parametrize(("first", "resent"), [(DIFFERS, AGREES), (AGREES, DIFFERS)])
def test_q84_a_good_copy_of_any_void_status_changes_no_report(world, trigger, value, quality, first, resent):
    send_statuses(world, STATUS, first)
    world.publish_versions(1 if quality == Quality.FUTURE else 5)
    for time_s in (5, 8):
        world.add_reading(STATUS, time_s, resent if value is None else value, quality)
    assert world.publish_versions(20) == (first == AGREES, False)
    if trigger:
        getattr(world, trigger)()
    world.add_reading(STATUS, 5, resent)
    assert world.publish_versions(3) == (first == AGREES, False)


@pytest.mark.parametrize("sensor", [NEAR_FLOW, FAR_FLOW])
@pytest.mark.parametrize(("value", "expected"), [(NEUTRAL, APPLIED), (DIFFERS, OVERRULED)])
@pytest.mark.parametrize("trigger", TRIGGERS)
def test_q61_y210_late_flows_withhold_the_report_until_their_review(world, sensor, value, expected, trigger):
    world.publish_versions(10)
    world.is_history_up = False
    world.add_reading(sensor, 2, value)
    if trigger:
        getattr(world, trigger)()
    assert [world.publish_version() for _ in range(5)] == [WITHHELD] * 5
    assert not world.is_applied_in_past(9.5)
    world.is_history_up = True
    assert world.publish_versions(3) == expected
    assert world.is_applied_in_past(9.5) == (expected == APPLIED)


@pytest.mark.parametrize(("value", "expected"), [(NEUTRAL, APPLIED), (DIFFERS, OVERRULED)])
def test_q62_the_start_of_a_long_replay_is_reviewed(world, value, expected):
    world.publish_version(400)
    for time_s in range(1, 390, 6):
        world.add_reading(NEAR_FLOW, time_s, value if time_s == 1 else NEUTRAL)
    results = [world.publish_version() for _ in range(4)]
    assert results[-1] == expected
    assert set(results) == {WITHHELD, expected}


def test_a_fresh_agreement_spares_the_review_of_a_replay(world):
    world.publish_version(400)
    world.is_history_up = False
    world.add_reading(FAR_FLOW, 100, NEUTRAL)
    send_statuses(world, STATUS, AGREES)
    assert world.publish_versions(7) == APPLIED


def test_a_review_is_cancelled_once_a_status_has_agreed(world):
    world.publish_versions(10)
    world.add_reading(FAR_FLOW, 2, NEUTRAL)
    assert world.publish_version(0.05) == WITHHELD
    world.add_reading(STATUS, world.time_s, AGREES)
    world.publish_version(0.05)
    assert (world.publish_versions(7), world.past_state_count) == (APPLIED, 0)


def test_q110_flows_that_confirm_the_report_spare_no_review(world):
    world.publish_versions(10)
    world.add_reading(FAR_FLOW, 2, DIFFERS)
    world.add_reading(NEAR_FLOW, 10, AGREES)
    world.publish_version(0.05)
    world.add_reading(NEAR_FLOW, 10, DIFFERS)
    results = [world.publish_version() for _ in range(10)]
    assert (results[-1], APPLIED in results) == (OVERRULED, False)


@pytest.mark.parametrize(("value", "expected"), [(NEUTRAL, APPLIED), (DIFFERS, OVERRULED)])
def test_q111_a_flow_on_a_former_shard_withholds_the_report_until_it_is_forwarded(world, value, expected):
    world.publish_versions(10)
    world.move_gateway()
    world.store_reading(world.models[0], reading := Reading(NEAR_FLOW, 10.5, value))
    world.publish_versions(5)
    assert [world.publish_version() for _ in range(10)] == [WITHHELD] * 10
    world.store_reading(world.model, reading)
    assert world.publish_versions(20) == expected


@pytest.mark.parametrize("trigger", [None, "replace_worker", "move_gateway"])
def test_q113_a_report_whose_state_is_lost_applies_only_when_it_is_entered_again(world, trigger):
    world.add_reading(NEAR_FLOW, 0.5, DIFFERS)
    assert world.publish_versions(8) == OVERRULED
    world.replace_worker()
    world.tracker.mark_states_lost(world.model.area)
    world.publish_version(frameless_areas=[world.model.area])
    if trigger:
        getattr(world, trigger)()
    send_statuses(world, STATUS, AGREES)
    assert world.publish_versions(8) == OVERRULED
    world.add_override(STATUS, 100, "open")
    assert world.publish_versions(2) == APPLIED


def test_q115_a_reading_that_another_shard_stores_during_a_version_counts_in_the_next(world):
    world.publish_versions(10)
    summarize_readings = world.shards[FAR_AREA].service.summarize_readings

    async def store_reading_after_summary(request):
        summary = await summarize_readings(request)
        world.add_reading(FAR_FLOW, 2, DIFFERS)
        return summary

    world.shards[FAR_AREA].service.summarize_readings = store_reading_after_summary
    world.publish_version(0.05)
    assert not any(world.publish_version(0.05).is_applied for _ in range(10))


@pytest.mark.parametrize("sensor", [STATUS, FAR_FLOW])
def test_a_past_state_does_not_rest_on_an_agreement_that_a_later_copy_has_voided(world, sensor):
    world.is_history_up = False
    world.publish_versions(10)
    world.add_reading(sensor, 2, DIFFERS)
    send_statuses(world, STATUS, AGREES)
    world.publish_versions(9)
    assert world.is_applied_in_past(18.5)
    world.add_reading(STATUS, 10.5, AGREES, Quality.INVALID)
    send_statuses(world, SECOND_STATUS, AGREES)
    world.publish_versions(7)
    assert not world.is_applied_in_past(18.5)


def test_a_closed_report_returns_after_one_review_of_a_branch_that_is_open_at_its_far_end(world):
    world.advance_time(1)
    world.add_override(STATUS, 1000, "closed")
    world.publish_versions(10)
    world.is_history_up, world.is_branch_open = False, True
    world.add_reading(FAR_FLOW, 3, NEUTRAL)
    results = []
    for index in range(30):
        world.is_history_up = index >= 10
        world.add_reading(NEAR_FLOW, world.time_s + 0.5, NEUTRAL)
        results.append(world.publish_version())
    assert (results[:10], results[-10:]) == ([WITHHELD] * 10, [APPLIED] * 10)


def test_a_resent_flow_that_was_replaced_while_fresh_changes_no_report(world):
    world.add_reading(NEAR_FLOW, 0.2, DIFFERS)
    world.add_reading(NEAR_FLOW, 0.7, NEUTRAL)
    assert world.publish_versions(20) == APPLIED
    world.add_reading(NEAR_FLOW, 0.2, DIFFERS)
    assert (world.publish_versions(4), world.past_state_count) == (APPLIED, 0)


@pytest.mark.parametrize(("value", "expected"), [(AGREES, APPLIED), (DIFFERS, WITHHELD)])
def test_q35_a_moved_report_is_withheld_while_its_old_shard_is_down_also_after_a_lost_disk(world, value, expected):
    world.publish_versions(10)
    world.add_reading(STATUS, 2, value)
    world.shards[0].is_up = False
    world.move_gateway()
    for trigger in (world.restart_nodes, world.replace_worker, world.restart_nodes):
        assert world.publish_versions(2) == WITHHELD
        trigger()
    world.shards[0].is_up = True
    assert world.publish_versions(2) == expected


def test_a_report_returns_after_an_outage_of_the_far_shard(world):
    world.publish_version()
    world.shards[FAR_AREA].is_up = False
    for _ in range(10):
        world.add_reading(NEAR_FLOW, world.time_s, NEUTRAL)
        assert world.publish_version() == WITHHELD
    world.shards[FAR_AREA].is_up = True
    assert (world.publish_versions(2), world.past_state_count) == (APPLIED, 0)


@pytest.mark.parametrize(
    ("reading", "expected"),
    [((STATUS, 2, DIFFERS), WITHHELD), ((NEAR_FLOW, 2, DIFFERS), OVERRULED), ((NEAR_FLOW, 2, NEUTRAL), APPLIED)],
)
def test_q31_q53_a_report_without_a_state_is_withheld_until_its_readings_are_read(world, reading, expected):
    world.advance_time(1000)
    world.add_reading(*reading)
    world.restart_nodes()
    world.shards[0].is_log_readable = False
    assert world.publish_versions(3) == WITHHELD
    assert world.frames[0] is not None
    assert not world.is_applied_in_past(world.time_s - 0.5)
    world.shards[0].is_log_readable = True
    results = [world.publish_version() for _ in range(5)]
    assert (results[-1], set(results) - {WITHHELD, expected}) == (expected, set())


def test_the_marks_of_release_0_4_0_still_count(world):
    ((_, report),) = world.overrides
    world.advance_time(30)
    world.append_override(STATUS, replace(report, disputed_at_us=get_time_us(20)))
    assert world.publish_versions(2) == WITHHELD
    for time_s, value in ((1, AGREES), (2, DIFFERS)):
        world.add_reading(STATUS, time_s, value)
    world.append_override(STATUS, replace(report, disputed_at_us=get_time_us(20), confirmations_us=(get_time_us(4),)))
    assert world.publish_versions(2) == WITHHELD
    world.add_override(STATUS, 100)
    world.add_override(SECOND_STATUS, 100)
    assert world.publish_version() == APPLIED
    world.append_override(STATUS, replace(report, overruled_at_us=get_time_us(25)))
    assert not world.publish_version().is_applied


@pytest.mark.parametrize(("report_age_s", "expected_us"), [(60, AS_OF_US), (0, 0)])
def test_newer_flows_overrule_reports_although_they_do_not_tell_the_open_end(report_age_s, expected_us):
    charged = create_system(120, 1)
    zeros = np.zeros(len(charged.grid.branches))
    grid = replace_branches(charged.grid, from_susceptance_pu=zeros, to_susceptance_pu=zeros)
    system = build_system(grid, charged.sensors, 1)
    branch = int(find_meshed_branches(system, False, 1)[0])
    case = create_case(system, open_ends=[(branch, 0), (branch, 1)])
    (frame,), rows = case.get_frames(), [case.find_breaker(branch, side) for side in (0, 1)]
    created_at_us = AS_OF_US - report_age_s * 10**6
    reports = [CrewReport(row, created_at_us, Position.CLOSED, 2 * AS_OF_US, row, Evidence.NONE, []) for row in rows]
    frame.breakers["evidence"][rows] = Evidence.NONE
    for report in reports:
        apply_report(frame, report, AS_OF_US)
    estimate = estimate_frames(system, [frame], AS_OF_US)
    assert estimate.breakers["label"][rows].tolist() == [Label.UNKNOWN] * 2
    for report in reports:
        state = create_state(report)
        state.add_verdict(find_verdict(system, 0, frame, estimate, report, AS_OF_US), AS_OF_US, [0])
        assert state.overruled_at_us == expected_us


@pytest.mark.parametrize(("is_open", "expected"), [(False, Outcome.CONFIRMED), (True, Outcome.EXCLUDED)])
def test_flows_without_claims_decide_between_a_report_and_a_changed_status(is_open, expected):
    system = create_system(120, 1)
    branch = int(find_meshed_branches(system, False, 1)[0])
    case = create_case(system, open_ends=[(branch, 0)] * is_open)
    (frame,), row = case.get_frames(), case.find_breaker(branch, 0)
    frame.gateway_age_us[:] = NO_AGE_US
    names = ["evidence", "position", "sensor_position", "change_age_us"]
    frame.breakers[names][row] = Evidence.CONFLICT, Position.OPEN, Position.OPEN, 100_000
    report = CrewReport(row, 1, Position.CLOSED, 2 * AS_OF_US, row, Evidence.FRESH, [])
    verdict = find_verdict(system, 0, frame, estimate_frames(system, [frame], AS_OF_US), report, AS_OF_US)
    assert verdict.outcome == expected


def test_an_operation_before_the_first_version_with_a_report_overrules_it(world):
    world.add_reading(STATUS, -0.5, AGREES)
    world.advance_time(10)
    world.add_reading(STATUS, 0.5, DIFFERS)
    assert world.publish_versions(8).is_overruled


def test_a_resend_from_just_before_the_report_is_no_operation_of_a_sensor_that_was_stuck_already(world):
    for time_s, value in ((-10, AGREES), (-5, DIFFERS), (0.5, DIFFERS)):
        world.add_reading(STATUS, time_s, value)
    world.publish_versions(8)
    world.add_reading(STATUS, -10, AGREES)
    assert not world.publish_versions(8).is_overruled
