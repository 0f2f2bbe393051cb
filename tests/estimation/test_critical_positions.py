"""A position or energization that nothing else checks has the flag `critical`, and the age of its evidence."""

import json

import pytest

from gridtwin.model.export.json_state import JsonEncoder
from gridtwin.model.export.table import create_table
from gridtwin.model.state import Label, ValueFlag
from gridtwin.versions.codec import decode_state, encode_delta, encode_keyframe
from tests.estimation.timeline import (
    FEEDER_ID,
    SPUR_ID,
    TRANSFORMER_ID,
    Timeline,
    create_ring_system,
    list_flow_sensors,
)


def list_critical_breakers(timeline, state):
    system, rows = timeline.system, state.breakers["flags"] & ValueFlag.CRITICAL.value != 0
    assert (state.breakers["label"][rows] != Label.UNKNOWN).all()
    return sorted(timeline.sensor_ids[system.breakers.sensor_index[rows]])


def list_critical_buses(timeline, state):
    return sorted(timeline.system.grid.buses.id[state.energized["flags"] == ValueFlag.CRITICAL])


@pytest.mark.parametrize("area_count", [1, 3, 10])
def test_a_closed_position_is_critical_unless_a_meter_at_either_end_shows_a_flow(area_count):
    timeline = Timeline(create_ring_system(area_count, omitted=[*list_flow_sensors(7), "p1to", "q1to", "p2from"]))
    state = timeline.advance(2)
    past = timeline.estimate_past(timeline.samples[-1], timeline.samples[-2])
    for item in (state, past, timeline.estimate_files()):
        assert list_critical_breakers(timeline, item) == ["cb7from", "cb7to"]
        assert list_critical_buses(timeline, item) == []


@pytest.mark.parametrize("area_count", [1, 10])
def test_every_position_in_a_dead_island_is_critical(area_count):
    timeline = Timeline(create_ring_system(area_count))
    timeline.advance(2)
    timeline.switch_branch(TRANSFORMER_ID, False)
    state = timeline.advance(3)
    assert list_critical_breakers(timeline, state) == [
        f"cb{branch}{side}" for branch in (10, TRANSFORMER_ID, FEEDER_ID) for side in ("from", "to")
    ]
    assert list_critical_buses(timeline, state) == []


@pytest.mark.parametrize(("omitted", "expected"), [([], []), (list_flow_sensors(7), ["cb7from", "cb7to"])])
def test_an_open_position_is_critical_unless_a_meter_shows_that_the_flow_has_ended(omitted, expected):
    timeline = Timeline(create_ring_system(omitted=omitted, charging_pu=0.1))
    timeline.advance(2)
    timeline.switch_branch(7, False)
    assert list_critical_breakers(timeline, timeline.advance(3)) == expected


@pytest.mark.parametrize(("substation", "expected"), [((), []), ((6, 10), [10])])
def test_an_outage_that_only_one_gateway_reports_is_critical(substation, expected):
    timeline = Timeline(create_ring_system(substation=substation))
    timeline.advance(2)
    timeline.switch_branch(SPUR_ID, False)
    state = timeline.advance(3)
    assert state.energized[timeline.find_bus(10)][["value", "label"]].item() == (0, Label.OBSERVED)
    assert list_critical_buses(timeline, state) == expected


def test_the_flag_and_the_age_of_an_energization_reach_every_format():
    timeline = Timeline(create_ring_system(substation=(6, 10)))
    timeline.advance(2)
    timeline.switch_branch(SPUR_ID, False)
    timeline.advance(3.3)
    system, state = timeline.system, timeline.samples[-1].state
    keyframe, _ = encode_keyframe(timeline.samples[0].state, system.grid.base_mva)
    state = decode_state(keyframe, encode_delta(keyframe, state))
    buses = json.loads(JsonEncoder(system).encode(state, None, {}))["buses"]
    energized = {bus["id"]: bus["energized"] for bus in buses}
    assert energized[6] == {"value": True, "label": "observed", "reason": "measured"}
    assert (energized[10]["flags"], energized[10]["evidence_age_ms"]) == (["critical"], 200)
    rows = create_table(system, state, None, 1, timeline.as_of_us).to_pylist()
    found = {
        row["element_id"]: (row["flags"], row["evidence_age_ms"]) for row in rows if row["quantity"] == "energized"
    }
    assert (found["6"], found["10"]) == (("", None), ("critical", 200))
