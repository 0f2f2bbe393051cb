"""The replay in one process, through the cluster's frame and estimation code."""

from benchmarks.replay.instances import replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.simulator.instances import InstanceSpace, create_instance

OPTIONS = PipelineOptions(250.0, keeps_entries=True)


def create_clean_instance():
    return create_instance(1, START_US, InstanceSpace(["none"], [1], ["synthetic120"], [20], ["prompt"], [3]))


async def test_clean_instance_passes():
    result, _ = await replay_instance(create_clean_instance(), OPTIONS)
    assert result.list_failures() == []
    assert result.sums["checked_past_state_count"] == 2
    assert result.sums["determinable_value_count"] > 500


async def test_planted_false_value_fails_the_instance():
    def add_error(_pipeline, sample, _frames):
        sample.state.branches["value"][:, 0] += 100.0

    result, _ = await replay_instance(create_clean_instance(), OPTIONS, add_error)
    assert "false_value" in result.list_failures()


async def test_gateway_that_freezes_through_an_explained_event_sustains_no_false_value():
    result, _ = await replay_instance(
        create_instance(10038, START_US, InstanceSpace()), PipelineOptions(100.0, keeps_entries=True)
    )
    assert result.faults[0] == "frozen_with_noise"
    assert result.list_failures() == []
