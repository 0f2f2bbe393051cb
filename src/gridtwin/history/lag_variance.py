"""Gives a past estimate the variance of readings that lag a moving grid, which only successive estimates can measure.

The live estimator measured it, so it is taken from the sigmas that were published at that time.
See journal/sigma-calibration.md.
"""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.model.state import State

MAX_LAG_QUANTILE = 0.95
"""A larger excess of a published variance over the past one is due to readings that have arrived since."""


def add_lag_variances(past: State, published: State) -> None:
    """Raise the sigmas of `past` in place. Both states cover the whole grid."""
    for past_table, published_table in ((past.buses, published.buses), (past.branches, published.branches)):
        for column in range(past_table.shape[1]):
            _raise_sigmas(past_table["sigma"][:, column], published_table["sigma"][:, column])


def _raise_sigmas(sigmas: RecordArray, published_sigmas: RecordArray) -> None:
    is_estimated = sigmas > 0  # Exact values, such as the flow through an open breaker, stay exact.
    variances = sigmas[is_estimated] ** 2
    excess = np.maximum(published_sigmas[is_estimated] ** 2 - variances, 0)
    is_known = np.isfinite(excess)
    if is_known.any():
        median, limit = np.quantile(excess[is_known], [0.5, MAX_LAG_QUANTILE])
        sigmas[is_estimated] = np.sqrt(variances + np.where(is_known, np.minimum(excess, limit), median))
