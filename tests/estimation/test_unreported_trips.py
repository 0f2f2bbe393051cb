"""Changes that no status reports, because it is stuck or its gateway is frozen with noise or late."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.replay.instances import replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.estimation.checkpoints import Section, read_section
from gridtwin.estimation.explanations.disputes import DISPUTE_DTYPE
from gridtwin.estimation.parameters import STEP_MEMORY_US
from gridtwin.history.estimator import split_state
from gridtwin.model.catalog import get_sensor_keys
from gridtwin.simulator.instances import NETWORKS, InstanceSpace, create_instance
from gridtwin.verification.false_values import ErrorFinder
from tests.estimation.timeline import Timeline, create_ring_system

ANY_FAULTS = InstanceSpace(networks=NETWORKS["held_out"])
FROZEN_GATEWAY = InstanceSpace(["frozen_with_noise"], [1], NETWORKS["held_out"])


async def replay_seed(seed, space, worker_count=1):
    instance = create_instance(seed, START_US, space)
    return (await replay_instance(instance, PipelineOptions(100.0, worker_count=worker_count, keeps_entries=True)))[0]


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


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(201368, id="old readings hide the fit at first"),
        pytest.param(200918, id="its readings would keep a cut-off feeder live"),
        pytest.param(200735, id="the far end has reported the opening"),
    ],
)
async def test_a_gateway_that_has_not_shown_a_change_is_distrusted_until_it_shows_one(seed):
    assert_no_wrong_answers(await replay_seed(seed, ANY_FAULTS))


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(360006, id="the meters that show the trip would be blamed"),
        pytest.param(420006, id="the status that shows the trip would be blamed"),
    ],
)
async def test_priors_do_not_decide_a_dispute_between_two_gateways(seed):
    assert_no_wrong_answers(await replay_seed(seed, FROZEN_GATEWAY))


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(460679, id="the gateway that shows the trip is cheaper to discard"),
        pytest.param(461022, id="its voltages are the only live ones in a blackout"),
        pytest.param(461589, id="the far status is stuck too"),
        pytest.param(200114, id="a restoration hides the misfit just after the gateway has been blamed"),
        pytest.param(461839, id="the misfit is small, and no reading has stepped"),
    ],
)
async def test_a_disputed_gateway_gives_no_wrong_answer(seed):
    assert_no_wrong_answers(await replay_seed(seed, ANY_FAULTS))


async def test_a_dispute_outlasts_a_failover():
    instance, moved_areas = create_instance(461839, START_US, ANY_FAULTS), []
    simulation, finder = instance.simulation, ErrorFinder(instance.simulation)

    def move_areas_during_dispute(pipeline, sample, _frames):
        workers = pipeline.workers
        if moved_areas:
            assert len(finder.find_errors(sample.state, sample.as_of_us, sample.received_at_us).breakers) == 0
            assert any(read_section(item, Section.DISPUTES) for item in workers.checkpoints.values())
        elif sample.as_of_us > simulation.measurement_start_us + 8_000_000:
            for area, state in enumerate(split_state(simulation.system, sample.state)):
                workers.estimators[0].adopt(area, state, workers.checkpoints[area])
                moved_areas.append(area)

    await replay_instance(instance, PipelineOptions(100.0, keeps_entries=True), move_areas_during_dispute)
    assert moved_areas


async def test_the_last_live_readings_before_a_dead_bus_may_be_frozen():
    assert_no_wrong_answers(await replay_seed(360002, FROZEN_GATEWAY))


@pytest.mark.parametrize("worker_count", [1, 3])
async def test_a_gateway_is_distrusted_if_only_another_area_finds_its_freeze(worker_count):
    space = InstanceSpace(fault_counts=[1], networks=["synthetic120"])
    assert_no_wrong_answers(await replay_seed(6, space, worker_count))


async def test_two_gateways_that_contradict_each_other_without_a_step_give_no_wrong_answer():
    assert_no_wrong_answers(await replay_seed(5, InstanceSpace(fault_counts=[1], networks=["synthetic120"])))


async def test_an_opening_that_would_leave_live_readings_without_a_source_is_not_believed():
    assert (await replay_seed(200049, ANY_FAULTS)).list_failures() == []


async def test_the_false_openings_of_a_restarted_gateway_discredit_no_neighbour():
    assert (await replay_seed(330085, ANY_FAULTS)).list_failures() == []


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(201188, id="a step arrives before the gateway is late"),
        pytest.param(201865, id="a conclusion exists"),
        pytest.param(201209, id="the gateway has reported an earlier event"),
    ],
)
async def test_a_step_that_a_late_gateway_has_not_reported_discounts_its_readings(seed):
    assert_no_wrong_answers(await replay_seed(seed, ANY_FAULTS))


async def test_a_value_far_from_its_reading_is_withheld_although_the_reading_looks_critical():
    assert_no_wrong_answers(await replay_seed(350148, ANY_FAULTS))


async def test_the_sigma_of_a_discounted_injection_covers_an_unreported_shunt_step():
    assert_no_wrong_answers(await replay_seed(200535, ANY_FAULTS))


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


def test_one_large_step_ends_a_dispute():
    timeline = Timeline(create_ring_system())
    timeline.advance(2)
    explainer, sensor = timeline.estimator.get_area(0).explainer, np.flatnonzero(timeline.sensor_ids == "p10")
    key, now_us = get_sensor_keys(timeline.system, sensor).item(), timeline.as_of_us
    explainer.adopt_disputes(np.array([(key, now_us, now_us, STEP_MEMORY_US)], DISPUTE_DTYPE).tobytes())
    timeline.advance(1)
    assert explainer.encode_disputes()
    timeline.filters["p10"] = lambda value: value + 20
    timeline.advance(2)
    assert not explainer.encode_disputes()


async def test_a_step_among_deadbands_starts_the_search_that_finds_a_frozen_gateway():
    assert_no_wrong_answers(await replay_seed(720057, FROZEN_GATEWAY))
