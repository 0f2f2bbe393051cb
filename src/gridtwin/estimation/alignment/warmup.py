"""Calls each kernel of the alignment with empty arguments of its types."""

import numpy as np

from gridtwin.estimation.alignment import likelihood, observations
from gridtwin.estimation.alignment.sensitivities import PATTERN_DTYPE


def load_alignment_kernels() -> None:
    responses, patterns = np.zeros((2, 2), np.float32), np.zeros((0, 2), PATTERN_DTYPE)
    rows, steps = np.zeros(0, observations.ROW_DTYPE), np.zeros(0, observations.STEP_DTYPE)
    observed, indices = np.zeros(0, likelihood.OBSERVATION_DTYPE), np.zeros(0, np.int64)
    fits = likelihood.Fits(np.zeros(0), np.zeros((0, 2)), np.zeros((0, 2, 2)))
    likelihood.fit_candidates(responses, patterns, fits.costs, observed, fits)
    likelihood.predict_effects(responses, patterns, fits.costs, fits, indices, fits.factors)
    likelihood.compute_gains(observed, fits.costs, fits.costs)
    likelihood.measure_effects(responses, patterns.ravel(), indices, fits.costs)
    observations.list_observations(rows, steps, 0, 0, observed)
    observations.score_times(rows, steps, fits.costs, indices, 0, fits.costs)
    observations.apply_event(rows, steps, np.zeros((3, 2)), np.zeros(1, np.int64), np.ones(1), 0, 1.0)
