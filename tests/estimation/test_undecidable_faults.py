"""Faults whose readings a correct grid could have produced. The safe answer is the flag `critical`."""

import numpy as np
import pytest

from benchmarks.replay.instances import replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.model.state import ValueFlag
from gridtwin.simulator.instances import NETWORKS, InstanceSpace, create_instance
from gridtwin.verification.false_values import ErrorFinder
from tests.estimation.timeline import Timeline, create_chain_system

HELD_OUT_SPACE = InstanceSpace(networks=NETWORKS["held_out"])


@pytest.mark.parametrize(
    ("seed", "space"),
    [
        pytest.param(330072, HELD_OUT_SPACE, id="E3: an unmetered parallel line trips with stuck statuses"),
        pytest.param(460222, HELD_OUT_SPACE, id="statuses are stuck in a blackout"),
        pytest.param(17, InstanceSpace(), id="E4: a gateway reports false openings in a blackout"),
    ],
)
async def test_every_position_that_was_never_true_is_critical_in_versions_and_past_states(seed, space):
    instance, states, pipelines = create_instance(seed, START_US, space), [], set()

    def record_version(pipeline, sample, _):
        pipelines.add(pipeline)
        states.append((sample.as_of_us, sample.state))

    await replay_instance(instance, PipelineOptions(100.0, keeps_entries=True), record_version)
    (pipeline,), finder = pipelines, ErrorFinder(instance.simulation)
    times_us = [instance.fault_times_us[0] + delay_us for delay_us in range(500_000, 4_000_000, 1_000_000)]
    for time_us, state in [*states, *((time_us, pipeline.compute_past_state(time_us)) for time_us in times_us)]:
        errors = finder.find_errors(state, time_us, time_us)
        rows = errors.breakers["index"][finder.find_never_true(errors)[1]]
        assert (state.breakers["flags"][rows] & ValueFlag.CRITICAL.value).all(), (time_us, rows)


def test_a_flow_that_an_unmodelled_load_would_falsify_unnoticed_is_critical():
    """E8. The model has no load at the middle bus of a chain, which is measured only at its head."""
    points = [("voltage_pu", 1, "", 0.002), ("p_flow_mw", 1, "from", 0.6), ("q_flow_mvar", 1, "from", 0.6)]
    timeline = Timeline(create_chain_system([(0, 0), (0, 0), (60, 15)], (0.005, 0.03, 0), points))
    timeline.change_load(2, 20)
    timeline.change_load(3, -20)
    twin_flow = timeline.truths[0].branches[timeline.find_branch(1), :2]
    np.testing.assert_allclose(timeline.truths[-1].branches[timeline.find_branch(1), :2], twin_flow, atol=3 * 0.6)
    state = timeline.advance(2)
    assert (state.branches["flags"][timeline.find_branch(2), :4] == ValueFlag.CRITICAL).all()
    assert (state.buses["flags"][timeline.find_bus(3), 2:] == ValueFlag.CRITICAL).all()
