"""Replays of the generated instances."""

from benchmarks.replay.instances import replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.simulator.instances import NETWORKS, InstanceSpace, create_instance


async def replay_seed(seed, search_budget=1.0, **choices):
    instance = create_instance(seed, START_US, InstanceSpace(networks=NETWORKS["held_out"], **choices))
    return (await replay_instance(instance, PipelineOptions(100.0, search_budget=search_budget, keeps_entries=True)))[0]
