"""A worker that adopts a dispute has seen none of the gateway's earlier readings, which is no evidence of a change."""

from gridtwin.estimation.checkpoints import Section, read_section
from gridtwin.estimation.estimator import Estimator
from gridtwin.model.state import Label
from tests.estimation.timeline import SPUR_ID, Timeline, create_ring_system


def test_a_new_worker_keeps_the_dispute_about_a_frozen_gateway():
    timeline = Timeline(create_ring_system(omitted=("p6", "q6", "v6", f"cb{SPUR_ID}from")))
    timeline.advance(5)
    for sensor_id in ("v10", "p10", "q10", f"p{SPUR_ID}to", f"q{SPUR_ID}to"):
        sensor = timeline.sensor_ids == sensor_id
        frozen_value = timeline.true_values[sensor].item()
        timeline.filters[sensor_id] = lambda value, sensor=sensor, frozen_value=frozen_value: (
            value - timeline.true_values[sensor].item() + frozen_value
        )
    timeline.advance(2)
    timeline.change_load(10, -28)
    timeline.advance(8)
    (checkpoint,), state = timeline.samples[-1].checkpoints, timeline.samples[-1].state
    assert read_section(checkpoint, Section.DISPUTES)
    timeline.estimator, first_index = Estimator(timeline.system), len(timeline.samples)
    timeline.estimator.adopt(0, state, checkpoint)
    timeline.advance(4)
    for item in timeline.samples[first_index:]:
        assert read_section(item.checkpoints[0], Section.DISPUTES)
        assert (item.state.buses["label"][timeline.find_bus(10)] != Label.OBSERVED).all()
