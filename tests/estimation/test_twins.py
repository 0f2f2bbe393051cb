"""Undecidable instances have a twin without any fault. `test_undecidable_faults.py` tests their protection."""

import numpy as np
import pytest

from benchmarks.replay.instances import select_sample
from benchmarks.replay.pipeline import START_US
from benchmarks.replay.twins import MAX_MISFIT_SIGMAS, fit_twin_state, judge_instance
from gridtwin.model.state import Label
from gridtwin.simulator.instances import NETWORKS, InstanceSpace, create_instance
from gridtwin.verification.accuracy import SampleEvaluation
from gridtwin.verification.records import ERROR_DTYPE
from gridtwin.verification.reference import get_bus_table

SPACE = InstanceSpace(networks=NETWORKS["held_out"])


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(330072, id="one of two unmetered parallel lines trips with stuck statuses"),
        pytest.param(201254, id="a frozen gateway hides a trip that moves no other reading"),
        pytest.param(460222, id="stuck statuses in a blackout"),
        pytest.param(460362, id="a gateway's inverted statuses in a blackout"),
        pytest.param(461578, id="an inverted status in a blackout"),
        pytest.param(461086, id="a wrong reactance that no loop checks"),
    ],
)
async def test_every_wrong_answer_is_right_in_a_twin_without_a_fault(seed):
    verdict = await judge_instance(create_instance(seed, START_US, SPACE))
    assert verdict.is_undecidable, verdict


async def test_a_trip_that_moves_other_readings_by_almost_three_sigmas_has_a_twin():
    space = InstanceSpace(["frozen_with_noise"], [1], NETWORKS["held_out"])
    verdict = await judge_instance(create_instance(720053, START_US, space))
    assert verdict.is_undecidable, verdict


async def test_the_open_statuses_of_a_gateway_that_restarts_into_a_blackout_are_right_in_a_twin():
    verdict = await judge_instance(create_instance(17, START_US, InstanceSpace()))
    assert verdict.is_undecidable, verdict


async def test_the_values_that_rest_on_a_wrong_zero_injection_are_right_in_a_twin(monkeypatch):
    """The checker accepts these values, unless its reference loses the model's zero injections."""
    estimate, faults = SampleEvaluation._estimate, ["radial_trip", "stuck_both_ends", "unmodelled_load"]
    monkeypatch.setattr(SampleEvaluation, "_estimate", lambda *arguments: estimate(*arguments[:3]))
    space = InstanceSpace(faults, [1, 2], sensor_densities=[5], area_counts=[1])
    verdict = await judge_instance(create_instance(21, START_US, space))
    assert verdict.is_undecidable, verdict


async def test_a_value_that_no_reading_determines_is_not_right_in_a_twin(monkeypatch):
    def publish_invented_value(instance, samples):
        sample = select_sample(instance, samples)
        truth, cells = instance.simulation.get_truth(sample.as_of_us), sample.state.buses[:, 2]
        is_undetermined = get_bus_table(
            instance.simulation.system.grid, np.isnan(SampleEvaluation(instance.simulation, sample).reference.value)
        )
        bus = np.flatnonzero(is_undetermined[:, 2] & (cells["label"] == Label.UNKNOWN))[0]
        cells["value"][bus], cells["sigma"][bus], cells["label"][bus] = truth.buses[bus, 2], 1.0, Label.INFERRED
        return sample

    monkeypatch.setattr("benchmarks.replay.twins.select_sample", publish_invented_value)
    space = InstanceSpace(["outage"], [1], sensor_densities=[5], area_counts=[1], timings=["prompt"])
    verdict = await judge_instance(create_instance(1, START_US, space))
    assert verdict.misfit_sigmas <= MAX_MISFIT_SIGMAS
    assert verdict.unexplained_count == verdict.wrong_answer_count == 1


@pytest.mark.parametrize("seed", [pytest.param(461589, id="frozen gateway"), pytest.param(460877, id="wrong lines")])
def test_a_fault_that_the_readings_show_has_no_twin(seed):
    simulation = create_instance(seed, START_US, SPACE).simulation
    twin = fit_twin_state(simulation, len(simulation.flow_times_us) - 1, np.zeros(0, ERROR_DTYPE))
    assert MAX_MISFIT_SIGMAS < twin.misfit_sigmas < np.inf
