"""A warm live area iterates by itself, and asks for a round only if its boundary would move."""

import numpy as np
import pytest

from benchmarks.replay.instances import replay_instance
from benchmarks.replay.pipeline import START_US, PipelineOptions
from gridtwin.estimation.boundary.blocks import BoundaryBlock
from gridtwin.estimation.boundary.influence import measure_influence
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.network.layout import MODE_SERIES
from gridtwin.model.state import Reason
from gridtwin.simulator.instances import NETWORKS, InstanceSpace, create_instance
from tests.estimation.support import (
    assert_power_balances,
    assert_ties_agree,
    create_case,
    create_system,
    get_coverage,
    get_errors,
)


def create_solved_block(matrix, right_hand_side):
    block, upper = BoundaryBlock(np.arange(2)), np.triu_indices(4)
    block.information[:4], block.information[block.side_length : -1] = right_hand_side, matrix[upper]
    block.result[:4] = np.linalg.solve(matrix, right_hand_side)
    block.result[block.side_length :] = np.linalg.inv(matrix)[upper]
    return block


def test_the_influence_of_a_changed_block_equals_that_of_a_new_solve():
    random = np.random.default_rng(0)
    rows, readings = random.normal(size=(12, 4)), random.normal(size=12)
    old, new = (create_solved_block(rows[:n].T @ rows[:n], rows[:n].T @ readings[:n]) for n in (12, 7))
    solved_information, old.information = old.information, new.information
    influence = measure_influence(old, solved_information)
    old_covariance, covariance = (np.linalg.inv(rows[:n].T @ rows[:n]) for n in (12, 7))
    functions = np.vstack([np.eye(4), [[1, 0, -1, 0], [0, 1, 0, -1]]])
    shifts = functions @ (new.result[:4] - old.result[:4]) / np.sqrt(np.diag(functions @ covariance @ functions.T))
    assert influence.shift_sigmas == pytest.approx(np.abs(shifts).max())
    assert influence.variance_ratio == pytest.approx((np.diag(covariance) / np.diag(old_covariance)).max())


def test_removing_the_only_information_about_a_boundary_unknown_has_an_infinite_influence():
    block = create_solved_block(np.diag([4.0, 2.0, 1.0, 8.0]), np.ones(4))
    solved_information = block.information.copy()
    block.information[block.side_length] = 0.0
    assert measure_influence(block, solved_information).variance_ratio == np.inf


def test_a_poor_linearization_point_inside_an_area_costs_neither_a_round_nor_coverage():
    system = create_system(1000, 8)
    estimator = Estimator(system)
    create_case(system).estimate(estimator)
    tables = estimator.get_area(3).tables
    degrees = tables.buses["incident_stop"] - tables.buses["incident_start"]
    ends = tables.ends[(tables.ends["mode"] == MODE_SERIES) & (tables.ends["tie_slot"] < 0)]
    tables.estimate_point[ends["bus"][degrees[ends["bus"]] == 1][0], 0] += 0.1
    case = create_case(system, 1, time_s=0.05)
    state = case.estimate(estimator, is_live=True)
    assert estimator.round_count == 1
    assert get_coverage(state) == 1
    assert get_errors(case, state).max() < 5
    assert_power_balances(system, state)
    assert_ties_agree(system, state)


async def test_no_zero_injection_is_withheld_for_the_error_of_one_iteration():
    counts, instance = [], create_instance(460111, START_US, InstanceSpace(networks=NETWORKS["held_out"]))

    def count_unconverged_buses(_pipeline, sample, _frames):
        counts.append(np.count_nonzero(sample.state.buses["reason"][:, 0] == Reason.NOT_CONVERGED))

    await replay_instance(instance, PipelineOptions(100.0, keeps_entries=True), count_unconverged_buses)
    assert not any(counts[-60:])
