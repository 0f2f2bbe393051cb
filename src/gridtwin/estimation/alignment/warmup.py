"""Compiles or loads each kernel of the alignment."""

import numpy as np

from gridtwin.estimation.alignment import fitting, likelihood, observations
from gridtwin.estimation.alignment.responses import FactorizedNetwork, SparseRows, solve_responses
from gridtwin.estimation.alignment.sensitivities import PATTERN_DTYPE
from gridtwin.estimation.compilation import load_kernel


def load_alignment_kernels() -> None:
    responses, patterns = np.zeros((2, 2), np.float32), np.zeros((1, 2), PATTERN_DTYPE)
    rows, steps = np.zeros(2, observations.ROW_DTYPE), np.zeros(0, observations.STEP_DTYPE)
    indices, scores, effects, flags = np.zeros(1, np.int64), np.ones(1), np.zeros((3, 2)), np.zeros(2, np.bool_)
    readings = fitting.Readings(rows, steps, responses, np.zeros(2, np.uint8), np.zeros(2, np.int64))
    matrix = SparseRows(np.zeros(1, np.int32), np.zeros(1, np.int32), scores)
    network = FactorizedNetwork(matrix, matrix, matrix, matrix, matrix.starts, scores)
    load_kernel(solve_responses, network, 0, 0, responses, scores)
    load_kernel(likelihood.list_causes, responses, patterns, 0)
    load_kernel(likelihood.measure_largest_effects, responses, patterns.ravel())
    load_kernel(observations.score_times, rows, steps, effects[0], indices, 0, scores)
    load_kernel(observations.apply_event, rows, steps, effects, indices, np.ones(1), 0, 1.0)
    load_kernel(fitting.compute_shares, scores)
    load_kernel(fitting.select_seed, steps, flags)
    load_kernel(fitting.widen_shared_variances, rows, effects, 0)
    load_kernel(fitting.mix_effects, readings, np.zeros((2, 1, 2)), scores)
    load_kernel(
        fitting.fit_event, readings, likelihood.Candidates(patterns, 1.0, scores, indices), indices, indices, -1, 0
    )
    load_kernel(fitting.is_location_open, rows, effects, 0)
    load_kernel(fitting.has_new_step, steps, flags, effects, indices, flags, False)
