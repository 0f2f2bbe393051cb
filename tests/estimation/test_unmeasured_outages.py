"""One wrong status never shows a live bus as de-energized, and a real outage is still reported."""

import pytest

from gridtwin.alarms.rules import find_dead_buses, find_unsupplied_buses
from tests.estimation.timeline import SPUR_ID, Timeline, create_ring_system, list_flow_sensors

UNMETERED = ["v10", "p10", "q10", "p6", "q6", *list_flow_sensors(SPUR_ID)]


@pytest.mark.parametrize("area_count", [1, 3, 10])
@pytest.mark.parametrize("sensor_ids", [["cb11from"], ["cb11from", "cb11to"]], ids=["one status", "one gateway"])
def test_open_statuses_without_any_zero_show_no_live_bus_as_de_energized(sensor_ids, area_count):
    substation = (6, 10) if len(sensor_ids) == 2 else ()
    timeline = Timeline(
        create_ring_system(min(area_count, 10 - len(substation)), omitted=UNMETERED, substation=substation)
    )
    timeline.advance(1)
    timeline.filters = dict.fromkeys(sensor_ids, lambda _: 1.0)
    timeline.scan_sensors()
    timeline.advance(6)
    assert not any(find_dead_buses(sample.state).any() for sample in timeline.samples)


@pytest.mark.parametrize(
    ("substation", "measured_id", "is_proven"),
    [((6, 10), None, False), ((), None, True), *(((6, 10), name, True) for name in ("v10", "p10", "p11from"))],
)
def test_a_real_outage_is_de_energized_if_confirmed_and_otherwise_reported(substation, measured_id, is_proven):
    omitted = [name for name in UNMETERED if name != measured_id]
    timeline = Timeline(create_ring_system(omitted=omitted, substation=substation))
    timeline.advance(1)
    timeline.switch_branch(SPUR_ID, False)
    state, bus_ids = timeline.advance(6), timeline.system.grid.buses.id
    assert bus_ids[find_unsupplied_buses(state)].tolist() == [10]
    assert find_dead_buses(state).any() == is_proven
