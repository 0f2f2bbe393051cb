"""Correct gateways and statuses stay in use beside a change or another's fault."""

import pytest

from benchmarks.replay.instances import replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.simulator.instances import create_instance
from tests.estimation.test_unreported_trips import ANY_FAULTS, assert_no_wrong_answers, replay_seed


async def test_a_step_that_an_event_explains_voids_no_status_of_a_gateway_with_slow_flushes():
    result = await replay_seed(460330, ANY_FAULTS)
    assert_no_wrong_answers(result)
    assert result.coverage > 0.85


@pytest.mark.parametrize(
    ("seed", "gateway"),
    [
        pytest.param(460048, 9, id="its neighbour has reversed all powers"),
        pytest.param(460114, 8, id="the same while the neighbour's scans arrive"),
        pytest.param(460087, 46, id="one of its sensors has stepped to a wrong value"),
        pytest.param(460172, 12, id="it has shown the outage beside its doubted statuses"),
    ],
)
async def test_a_correct_gateway_is_trusted_at_the_end(seed, gateway):
    distrusted_gateways = []

    def record_gateways(pipeline, _sample, frames):
        conclusions = (pipeline.workers.get_area(area).explainer.conclusion for area in frames)
        distrusted_gateways[:] = [item for own in conclusions if own for item in own.distrusted_gateways]

    instance, options = create_instance(seed, START_US, ANY_FAULTS), PipelineOptions(100.0, keeps_entries=True)
    assert_no_wrong_answers((await replay_instance(instance, options, record_gateways))[0])
    assert gateway not in distrusted_gateways
