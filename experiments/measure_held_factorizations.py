"""Bounds what held factorizations could save: counts the areas that need a new one, and the merges above them.

    python -m experiments.measure_held_factorizations storm.frames

The frames are from `benchmarks.replay.attempts record`. An area can hold its factorization while no mode changes and no
weight moves a variance by more than a threshold. The change counts from the previous attempt, which favours holding.
See journal/stage-kernels.md.
"""

import pickle
import sys
from pathlib import Path

import numpy as np

from benchmarks.replay.attempts import run_attempt
from gridtwin.estimation.compilation import interpret_stages
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.solver import sparse, variances
from gridtwin.estimation.warmup import warm_up_kernels

THRESHOLDS = np.array([0.15, 0.6, 2.0, 30.0])


def compute_merge_share(solver, is_changed):
    """Return the share of the tree's multiplications that lies on the paths from the changed areas to the root."""
    changed, costs = list(is_changed), []
    for node, (left, right) in solver._children.items():
        count, size = solver._fronts[node].eliminated_count, 2 * len(solver._front_variables[node])
        changed.append(changed[left] or changed[right])
        costs.append(count * (size**2 - size * count + count**2 / 3))
    return np.dot(costs, changed[len(is_changed) :]) / sum(costs)


def main():
    system, start_us, attempts = pickle.loads(Path(sys.argv[1]).read_bytes())
    warm_up_kernels()
    estimator, area_worker = Estimator(system), np.zeros(system.partition.area_count, np.int32)
    request_update, changes, rows = variances.request_update, {}, []

    def record_change(state, *arguments):
        has_new_modes = variances._record_modes(state._tables, state._modes.copy())
        changes.setdefault(id(state), np.inf if has_new_modes else sparse.measure_weight_change(state._tables))
        request_update(state, *arguments)
        state._needs_variances = True

    variances.request_update = record_change
    for as_of_us, frames in attempts:
        changes.clear()
        while estimator.advance_deferred_search():
            pass
        with interpret_stages():
            run_attempt([estimator], area_worker, as_of_us, frames)
        if as_of_us >= start_us:
            is_changed = np.array([*changes.values()]) > THRESHOLDS[:, None]
            rows.append([(row.mean(), compute_merge_share(estimator._solver, row)) for row in is_changed])
    for threshold, (area_share, merge_share) in zip(THRESHOLDS, np.mean(rows, axis=0), strict=True):
        print(f"threshold {threshold}: {area_share:.0%} of the areas and {merge_share:.0%} of the merges refactorize")


if __name__ == "__main__":
    main()
