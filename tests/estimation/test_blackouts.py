"""A large outage stays known without a search, and beside a few readings that show it live."""

import numpy as np
import pytest

from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label
from tests.estimation.timeline import Timeline, create_chain_system

BUS_COUNT, TRIPPED_ID = 64, 3
DEAD_IDS = set(range(TRIPPED_ID + 1, BUS_COUNT + 1))


def create_timeline(area_count, unmeasured_ids=(), scan_period_s=""):
    """Return a chain with a gateway at each bus, after its first second. Its searches get no time from then on."""
    points = [("voltage_pu", bus, "", 0.002) for bus in range(1, BUS_COUNT + 1) if bus not in unmeasured_ids]
    for branch in range(1, BUS_COUNT):
        points += [("p_flow_mw", branch, "from", 0.1), ("q_flow_mvar", branch, "from", 0.1)]
        points += [("breaker", branch, side, "") for side in ("from", "to")]
    loads = [(0, 0)] + [(2, 0.4)] * (BUS_COUNT - 1)
    timeline = Timeline(create_chain_system(loads, (0.0004, 0.002, 0), points, area_count, "", scan_period_s))
    timeline.advance(1)
    timeline.estimator.advance_deferred_search = lambda: False
    return timeline


def complete_searches(timeline):
    del timeline.estimator.advance_deferred_search
    timeline.advance(0.3)
    timeline.estimator.advance_deferred_search = lambda: False


def find_sensor_id(timeline, kind, element_id):
    sensors, grid = timeline.system.sensors, timeline.system.grid
    ids = (grid.buses.id if kind == SensorKind.VOLTAGE_PU else grid.branches.id).take(
        sensors.element_index, mode="clip"
    )
    return timeline.sensor_ids[(sensors.kind == kind) & (ids == element_id)].item()


def list_dead_ids(timeline, state):
    is_dead = (state.energized["label"] != Label.UNKNOWN) & (state.energized["value"] == 0)
    return set(timeline.system.grid.buses.id[is_dead].tolist())


def find_border_bus_id(timeline):
    """Return the ID of the last bus of the chain whose successor is in another area."""
    system = timeline.system
    areas = np.searchsorted(system.partition.bus_start, np.argsort(system.grid.buses.id), "right")
    return int(np.flatnonzero(np.diff(areas))[-1]) + 1


@pytest.mark.parametrize("has_zero_clamp", [False, True])
def test_a_blackout_and_its_breakers_stay_known_while_searches_are_overdue(has_zero_clamp):
    timeline = create_timeline(4, unmeasured_ids=range(10, BUS_COUNT, 7))
    timeline.has_zero_clamp = has_zero_clamp
    timeline.switch_branch(TRIPPED_ID, False)
    if has_zero_clamp:  # Exact zeros need one search.
        complete_searches(timeline)
        timeline.switch_branch(TRIPPED_ID + 2, False)
    timeline.advance(3)
    is_distant = timeline.system.grid.branches.id[timeline.system.breakers.branch_index] > 20
    for sample in timeline.samples[-30:]:
        assert list_dead_ids(timeline, sample.state) >= set(range(20, BUS_COUNT + 1)), sample.time_s
        assert (sample.state.breakers["label"][is_distant] != Label.UNKNOWN).mean() > 0.9, sample.time_s
        assert timeline.list_errors(sample.time_s, sample.state) == []


@pytest.mark.parametrize("area_count", [1, 4])
@pytest.mark.parametrize("has_zero_clamp", [False, True])
@pytest.mark.parametrize("fault", ["power offset", "stuck voltage"])
def test_one_live_reading_puts_only_its_surroundings_in_doubt(fault, has_zero_clamp, area_count):
    timeline = create_timeline(area_count, unmeasured_ids=[40, 41] if fault == "power offset" else [41])
    timeline.has_zero_clamp = has_zero_clamp
    if fault == "stuck voltage":
        timeline.freeze_sensors(find_sensor_id(timeline, SensorKind.VOLTAGE_PU, 40))
    else:
        timeline.filters[find_sensor_id(timeline, SensorKind.Q_FLOW_MVAR, 40)] = lambda _: 0.8
    timeline.switch_branch(TRIPPED_ID, False)
    if has_zero_clamp:
        complete_searches(timeline)
    dead_ids = list_dead_ids(timeline, timeline.advance(0.5))
    assert not any(40 in list_dead_ids(timeline, sample.state) for sample in timeline.samples)
    assert dead_ids >= DEAD_IDS - set(range(37, 45))


def test_the_doubt_follows_buses_without_a_reading_across_a_border():
    border_id = find_border_bus_id(create_timeline(4))
    timeline = create_timeline(4, unmeasured_ids=range(border_id - 1, border_id + 3))
    assert find_border_bus_id(timeline) == border_id
    timeline.filters[find_sensor_id(timeline, SensorKind.Q_FLOW_MVAR, border_id - 1)] = lambda _: 0.8
    timeline.switch_branch(TRIPPED_ID, False)
    dead_ids = list_dead_ids(timeline, timeline.advance(0.5))
    assert dead_ids.isdisjoint(range(border_id - 2, border_id + 4))
    assert dead_ids >= DEAD_IDS - set(range(border_id - 4, border_id + 6))


def restore_unreported(area_count, scanned_bus_id=30):
    """Return a timeline in which only `scanned_bus_id` has been scanned since a closing that no status reports."""
    timeline = create_timeline(area_count, unmeasured_ids=range(10, BUS_COUNT, 3), scan_period_s=10)
    timeline.switch_branch(TRIPPED_ID, False)
    assert list_dead_ids(timeline, timeline.scan_sensors()) >= set(range(20, BUS_COUNT + 1))
    timeline.freeze_sensors(*timeline.sensor_ids[timeline.system.sensors.kind == SensorKind.BREAKER])
    timeline.switch_branch(TRIPPED_ID, True)
    timeline.scan_gateway(scanned_bus_id)
    timeline.advance(1)
    return timeline


@pytest.mark.parametrize("area_count", [1, 4])
def test_scans_from_before_a_voltage_returned_do_not_outvote_it(area_count):
    timeline = restore_unreported(area_count)
    for sample in timeline.samples[-15:]:
        assert not list_dead_ids(timeline, sample.state), sample.time_s


def test_exact_zeros_of_nearly_all_gateways_do_not_outvote_the_others():
    timeline = create_timeline(4)
    sensors = timeline.system.sensors
    is_failed = (sensors.kind != SensorKind.BREAKER) & ~np.isin(
        sensors.gateway_id[sensors.gateway_index], [b"g1", b"g2"]
    )
    timeline.filters = dict.fromkeys(timeline.sensor_ids[is_failed].tolist(), lambda _: 0.0)
    timeline.scan_sensors()
    timeline.advance(2)
    assert not any(list_dead_ids(timeline, sample.state) for sample in timeline.samples)
