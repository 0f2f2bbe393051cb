"""Trips that no status reports, because it is stuck or its gateway is frozen with noise."""

from dataclasses import replace

import pytest

from benchmarks.replay.instances import replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.simulator.instances import NETWORKS, InstanceSpace, create_instance

ANY_FAULTS = InstanceSpace(networks=NETWORKS["held_out"])
FROZEN_GATEWAY = InstanceSpace(["frozen_with_noise"], [1], NETWORKS["held_out"])


async def replay_seed(seed, space):
    instance = create_instance(seed, START_US, space)
    return (await replay_instance(instance, PipelineOptions(100.0, keeps_entries=True)))[0]


def assert_no_wrong_answers(result):
    assert set(result.list_failures()) <= {"coverage"}, result.examples


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(320044, id="a wrong impedance fits"),
        pytest.param(320136, id="a load that the model lacks fits"),
    ],
)
async def test_a_frozen_gateway_rivals_a_fault_that_begins_with_another_gateways_step(seed):
    assert_no_wrong_answers(await replay_seed(seed, FROZEN_GATEWAY))


@pytest.mark.parametrize("seed", [pytest.param(310115, id="capacitor"), pytest.param(310240, id="tap")])
async def test_an_unreported_setting_change_discredits_no_gateway(seed):
    assert (await replay_seed(seed, ANY_FAULTS)).list_failures() == []


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(200378, id="the gateway that showed the opening fails"),
        pytest.param(201837, id="an inferred flow ends"),
    ],
)
async def test_a_tripped_branch_with_stuck_statuses_is_not_shown_closed(seed):
    assert_no_wrong_answers(await replay_seed(seed, ANY_FAULTS))


@pytest.mark.parametrize(
    ("seed", "space"),
    [
        pytest.param(320044, FROZEN_GATEWAY, id="frozen gateway"),
        pytest.param(
            34,
            InstanceSpace(["stuck_both_ends"], [1], ["case57", "case118", "case39"], [5], ["prompt"]),
            id="stuck statuses between unmetered buses",
        ),
    ],
)
async def test_a_doubt_outlasts_the_steps_that_began_it(seed, space):
    assert_no_wrong_answers(await replay_seed(seed, replace(space, observation_s=25.0)))
