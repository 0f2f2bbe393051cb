"""A flow of exactly 0 and a de-energized bus have no sigma to cover a doubt, so no reading may speak against them."""

import numpy as np
import pytest

from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label
from tests.estimation.timeline import END_BUSES, Timeline, create_ring_system


def list_false_values(timeline, samples):
    return [(item.time_s, error) for item in samples for error in timeline.list_errors(item.time_s, item.state, 5)]


@pytest.mark.parametrize("silence_s", [0.1, 6])
@pytest.mark.parametrize("gateway_ids", [["g8", "g9"], ["g6", "g10"], ["g3", "g7", "g8", "g9"]])
def test_neighbouring_gateways_that_restart_with_zeros_prove_no_outage(gateway_ids, silence_s):
    timeline = Timeline(create_ring_system())
    timeline.advance(1)
    timeline.silent_gateways.update(gateway_ids)
    timeline.advance(silence_s)
    timeline.silent_gateways.clear()
    sensors = timeline.system.sensors
    is_restarted = np.isin(sensors.gateway_id.astype(str)[sensors.gateway_index], gateway_ids)
    for sensor_id in timeline.sensor_ids[is_restarted & (sensors.kind < SensorKind.BREAKER)]:
        timeline.filters[sensor_id] = lambda _: 0.0
    timeline.scan_sensors()
    state = timeline.advance(1.5)
    assert list_false_values(timeline, timeline.samples) == []
    assert state.buses["label"][timeline.find_bus(5), 0] == Label.OBSERVED


@pytest.mark.parametrize("delay_s", [0.8, 1.2])
def test_a_trip_nearby_does_not_hide_the_flow_that_refutes_an_open_status(delay_s):
    timeline = Timeline(create_ring_system(scanned_buses=END_BUSES[4], scan_period_s=2))
    timeline.advance(1.5)
    timeline.filters["cb4from"] = lambda _: float(Position.OPEN)
    timeline.due_times_s[timeline.sensor_ids == "cb4from"] = 0
    timeline.advance(delay_s)
    first_index = len(timeline.samples)
    timeline.switch_branch(7, False)
    timeline.advance(1.5)
    assert list_false_values(timeline, timeline.samples[first_index:]) == []
