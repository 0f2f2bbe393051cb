"""Random switching with correct telemetry of any timing, and failovers in between."""

import numpy as np
import pytest

from gridtwin.model.frame import RejectionReason
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label
from tests.estimation.timeline import END_BUSES, FEEDER_ID, LOADS, Timeline, create_ring_system, list_flow_sensors

SETTING_POSITIONS = {"tap": range(-4, 5), "capacitor": range(4), "generator": range(2)}


def create_random_timeline(random, scanned_shares=(0, 0.5, 1), status_period_s=None):
    scanned_share = random.choice(scanned_shares)
    omitted = [f"v{bus}" for bus in LOADS if random.random() < 0.25]
    omitted += list_flow_sensors(*(branch for branch in END_BUSES if random.random() < 0.2))
    system = create_ring_system(
        int(random.choice([1, 2, 4])),
        scanned_buses=[bus for bus in LOADS if random.random() < scanned_share],
        omitted=omitted,
        charging_pu=random.choice([0.02, 0.1, 0.3]),
        status_period_s=status_period_s,
    )
    timeline, is_scanned = Timeline(system, int(random.integers(1 << 30))), system.sensors.scan_period_s > 0
    timeline.advance(0.1)
    timeline.due_times_s[is_scanned] = random.uniform(0, 10, len(LOADS))[system.sensors.gateway_index[is_scanned]]
    timeline.due_times_s[is_scanned] %= system.sensors.scan_period_s[is_scanned]
    timeline.advance(1)
    return timeline


def apply_random_change(timeline, random, open_branch_ids):
    choice = random.random()
    if open_branch_ids and choice < 0.35:
        timeline.switch_branch(open_branch_ids.pop(random.integers(len(open_branch_ids))), True)
    elif choice < 0.7:  # Branch 1 stays closed, so that the slack bus supplies the ring.
        open_branch_ids.append(int(random.choice(np.setdiff1d(list(END_BUSES), [1, *open_branch_ids]))))
        timeline.switch_branch(open_branch_ids[-1], False, [(0,), (1,), (0, 1)][random.integers(3)])
    else:
        name = random.choice(list(SETTING_POSITIONS))
        timeline.change_setting(name, random.choice(SETTING_POSITIONS[name]))


def list_false_values(timeline):
    """A false value differs from all true values of the last 5 s, and may last 1 s."""
    errors = [set(timeline.list_errors(sample.time_s, sample.state, 5.0)) for sample in timeline.samples]
    return sorted(set().union(*(set.intersection(*errors[index : index + 11]) for index in range(len(errors) - 10))))


@pytest.mark.parametrize("seed", range(12, 24))
def test_correct_telemetry_leaves_no_error_and_no_rejected_status(seed):
    random, open_branch_ids = np.random.default_rng(seed), []
    timeline = create_random_timeline(random)
    for _ in range(3):
        apply_random_change(timeline, random, open_branch_ids)
        timeline.advance(random.uniform(0.5, 9))
        if random.random() < 0.3:
            timeline.move_areas()
    state = timeline.advance(11)
    assert list_false_values(timeline) == []
    assert RejectionReason.CONTRADICTED_BY_FLOWS not in state.rejections["reason"]


def apply_rapid_change(timeline, random, branch_ids, is_closed):
    """Operate one or both ends of one of `branch_ids`, or change a setting. Return a description."""
    if random.random() < 0.25:
        name = str(random.choice(list(SETTING_POSITIONS)))
        position = int(random.choice(SETTING_POSITIONS[name]))
        timeline.change_setting(name, position)
        return f"{name}={position}"
    branch_id, sides = int(random.choice(branch_ids)), [[0], [1], [0, 1], [0, 1]][random.integers(4)]
    is_closed[branch_id, sides] = is_closing = not is_closed[branch_id, sides].all()
    timeline.switch_branch(branch_id, is_closing, sides)
    return f"{'close' if is_closing else 'open'} {branch_id} {sides}"


def run_rapid_sequence(seed, status_period_s=None, has_load_steps=False):
    """Operate a few branches repeatedly, mostly between two scans. Return the timeline and the changes."""
    random, is_closed = np.random.default_rng(seed), np.ones((len(END_BUSES) + 1, 2), np.bool_)
    timeline, changes = create_random_timeline(random, (0.5, 1, 1), status_period_s), []
    branch_ids = random.choice(list(END_BUSES)[1:], random.integers(1, 4), replace=False)
    if random.random() < 0.3:  # These two separate an island with a generator.
        branch_ids = np.array([2, random.choice([3, 4, 4])])
    if random.random() < 0.5:
        for branch_id in branch_ids:
            is_closed[branch_id] = False
            timeline.switch_branch(branch_id, False)
        changes.append(f"{timeline.time_s} open {branch_ids}")
        timeline.advance(random.choice([11, 20]))
    for _ in range(random.integers(2, 6)):
        changes.append(f"{timeline.time_s} {apply_rapid_change(timeline, random, branch_ids, is_closed)}")
        timeline.advance(random.choice([0.2, 0.5, 1, 2, 4]))
        if random.random() < 0.15:
            changes.append(f"{timeline.time_s} scan")
            timeline.due_times_s[:] = 0.0
            timeline.advance(0.3)
        if has_load_steps and random.random() < 0.4:
            bus_id, change_mw = int(random.choice([2, 3, 5, 6, 8, 9, 10])), int(random.choice([-10, 15, 25]))
            changes.append(f"{timeline.time_s} load {bus_id} {change_mw:+}")
            timeline.change_load(bus_id, change_mw)
            timeline.scan_gateway(bus_id)
        if random.random() < 0.05:
            changes.append(f"{timeline.time_s} failover")
            timeline.move_areas()
    timeline.advance(11)
    return timeline, changes


@pytest.mark.parametrize(
    "seed",
    [*range(8), 24, 39, 62, 76, 106, 110, 115, 143, 155, 183, 279, 355, 473, 527, 586, 1151, 1202, 1228, 2133, 2155],
)
def test_several_changes_between_two_scans_leave_no_false_value(seed):
    timeline, changes = run_rapid_sequence(seed)
    assert list_false_values(timeline) == [], changes


@pytest.mark.parametrize("area_count", [1, 4])
@pytest.mark.parametrize("first_report_s", [2.0, np.inf])
def test_an_opening_that_flows_show_before_the_far_ends_first_report_discredits_no_status(area_count, first_report_s):
    timeline = Timeline(create_ring_system(area_count, charging_pu=0.0))
    timeline.switch_branch(7, False, [1])
    timeline.due_times_s[timeline.sensor_ids == "cb7to"] = first_report_s
    breaker = timeline.advance(5).breakers[timeline.find_breaker(7, 0)]
    assert (breaker["label"], breaker["position"]) == (Label.OBSERVED, Position.CLOSED)


def test_a_gateway_stays_trusted_after_the_far_end_opens():
    timeline = Timeline(create_ring_system(scanned_buses=[10], omitted=list_flow_sensors(2, 3, 8)))
    timeline.advance(4.1)
    timeline.switch_branch(2, False, [0])
    assert timeline.advance(7).buses["label"][timeline.find_bus(3), 2] == Label.OBSERVED


@pytest.mark.parametrize("omitted", [[], ["v9"], ["v9", *list_flow_sensors(9)]])
def test_a_load_that_stops_behind_an_unmetered_line_discredits_no_gateway(omitted):
    timeline = Timeline(create_ring_system(scanned_buses=[2], scan_period_s=4, omitted=omitted + list_flow_sensors(10)))
    timeline.advance(4.1)
    timeline.change_load(9, -20)
    labels = timeline.advance(7).buses["label"]
    assert labels[timeline.find_bus(8), 2] == Label.OBSERVED
    assert "v9" in omitted or labels[timeline.find_bus(9), 0] == Label.OBSERVED


@pytest.mark.parametrize(
    ("seed", "status_period_s"),
    [
        pytest.param(10000, 2, id="a generator trips in a restored part"),
        pytest.param(2044, None, id="an opening moves the voltage at an offline generator"),
        pytest.param(3018, None, id="an offline generator takes no reactive power from a closing"),
        pytest.param(11180, 2, id="the same with scanned statuses"),
        pytest.param(2026, None, id="a step from an earlier operation does not date a later one"),
        pytest.param(2228, None, id="a step from a generator trip does not date the opening that cuts it off"),
        pytest.param(3264, None, id="a scan of all gateways probably follows a capacitor step but precedes it"),
        pytest.param(5166, None, id="a generator trip moves the charging of a line that is open at one end"),
        pytest.param(5194, None, id="a scan just before a reclose has stepped with the trip"),
        pytest.param(13054, 2, id="an operation precedes its scanned status by more than the spread of reports"),
        pytest.param(11080, 2, id="an idle generator behind an undecided breaker may be online"),
        pytest.param(11020, 2, id="a feeder opens before its status is scanned"),
        pytest.param(11109, 2, id="a feeder closes before its status is scanned"),
    ],
)
def test_older_scans_follow_combined_changes(seed, status_period_s):
    timeline, changes = run_rapid_sequence(seed, status_period_s)
    assert list_false_values(timeline) == [], changes


@pytest.mark.parametrize("area_count", [1, 4])
@pytest.mark.parametrize("prompt_buses", [{8}, {9}, {8, 9}])
def test_a_load_step_in_a_restored_part_reaches_older_scans_of_its_supply(area_count, prompt_buses):
    timeline = Timeline(create_ring_system(area_count, scanned_buses=LOADS.keys() - prompt_buses))
    for is_closed in (False, True):
        timeline.switch_branch(FEEDER_ID, is_closed)
        timeline.advance(1)
    timeline.scan_sensors()
    timeline.change_load(9, 25)
    state = timeline.advance(7.5)
    assert list_false_values(timeline) == []
    assert timeline.list_rejected_sensors(state) == []


@pytest.mark.parametrize("area_count", [1, 4])
def test_an_opening_that_two_gateways_report_is_observed_before_the_next_scan(area_count):
    timeline = Timeline(create_ring_system(area_count, scanned_buses=LOADS))
    timeline.advance(1)
    timeline.switch_branch(FEEDER_ID, False)
    assert (timeline.advance(2).breakers["label"] == Label.OBSERVED).all()
