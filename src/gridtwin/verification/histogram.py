"""Latency histograms that can be added across machines. A percentile is rounded up, by at most 1% or 1 ms."""

import numpy as np
from numpy.typing import ArrayLike

from gridtwin.arrays import Int64Array

NEVER_MS = 1e9
"""The latency of something that never happened."""
_TARGETS_MS = (250.0, 500.0, 1000.0, 2000.0, 3000.0, 5000.0)
UPPER_EDGES_MS = np.unique(np.concatenate([np.ceil(1.01 ** np.arange(1340)), _TARGETS_MS, [NEVER_MS]]))


def build_histogram(
    latency_ms: ArrayLike, group: ArrayLike = 0, group_count: int = 1, weights: ArrayLike | None = None
) -> Int64Array:
    """Return the counts, or the sums of the integer `weights`, with shape (group_count, bin_count)."""
    bins = np.searchsorted(UPPER_EDGES_MS, np.minimum(latency_ms, NEVER_MS))
    cells = np.asarray(group, np.int64) * len(UPPER_EDGES_MS) + bins
    return np.bincount(cells, weights, group_count * len(UPPER_EDGES_MS)).astype(np.int64).reshape(group_count, -1)


def find_percentile_bin(histogram: Int64Array, percent: float) -> int:
    """Return the bin of the nearest-rank percentile over all groups of `histogram`."""
    cumulative = histogram.reshape(-1, len(UPPER_EDGES_MS)).sum(axis=0).cumsum()
    return int(np.searchsorted(cumulative, cumulative[-1] * percent / 100 - 1e-9))


def get_percentile_ms(histogram: Int64Array | None, percent: float) -> float | None:
    """Return the upper edge of the percentile's bin, or None if `histogram` is empty."""
    if histogram is None or not histogram.any():
        return None
    return float(UPPER_EDGES_MS[find_percentile_bin(histogram, percent)])
