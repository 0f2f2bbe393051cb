"""A part of a gateway's points fails."""

from gridtwin.model.sensors import Position
from tests.estimation.timeline import Timeline, create_ring_system, list_flow_sensors


def test_failed_input_card_does_not_deenergize_a_live_bus():
    timeline = Timeline(create_ring_system(substation=(8, 9), omitted=("p8", "q8")))
    timeline.advance(4)
    timeline.filters |= dict.fromkeys(["v9", "p9", "q9", *list_flow_sensors(10)], lambda _: 0.0)
    timeline.filters |= dict.fromkeys(["cb10from", "cb10to"], lambda _: Position.OPEN)
    timeline.scan_gateway(8)
    timeline.advance(8)
    assert not timeline.list_lasting_errors()
