"""Finds the taps that no reading checks: an error of the ratio or shift moves the estimate, and leaves no residual."""

import math

import numpy as np

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_helper, widen_integer
from gridtwin.estimation.network.layout import MODE_SERIES, MODE_SHORT, Structure, Tables
from gridtwin.estimation.parameters import SEARCH_SIGMAS, SHIFT_SIGMA_RAD, TAP_SIGMA
from gridtwin.estimation.solver.sparse import multiply_covariance

TAP_DTYPE = np.dtype(
    [("setting", "i4"), ("branch", "i4"), ("changes_shift", "?"), ("changes_ratio", "?"), ("is_critical", "?")],
    align=True,
)


@compile_helper
def _differentiate_rows(tables: Tables, structure: Structure, branch: int, part: int, changes: FloatArray) -> None:
    """Set each row's change if only `branch` sees its from bus's angle (`part` 0) or magnitude (1) rise by 1."""
    changes.fill(0.0)
    if tables.ends[2 * branch].mode == MODE_SHORT:
        for link in range(structure.element_count - tables.link_start):
            changes[2 * (tables.link_start + link) + part] = (
                structure.variable_slot[link] == len(tables.buses) + 2 * branch
            )
        return
    for side in range(2):
        end, element = tables.ends[2 * branch + side], tables.flow_start + 2 * branch + side
        # A flow's first entry is for its own bus, and its second for the far one.
        block, injection = structure.jacobian[structure.entry_start[element] + side], tables.injection_start + end.bus
        changes[2 * element] = changes[2 * injection] = block[part]
        changes[2 * element + 1] = changes[2 * injection + 1] = block[2 + part]
        if end.current_element >= 0:
            p, q = tables.values[2 * element], tables.values[2 * element + 1]
            scale = max(math.hypot(p, q), 1e-12) * tables.point[end.bus, 1]
            changes[2 * end.current_element] = (p * block[part] + q * block[2 + part]) / scale


@compile_allocating
def find_critical_taps(tables: Tables, structure: Structure, taps: RecordArray) -> None:
    """Set `is_critical` in `taps` (TAP_DTYPE) where a typical error of the tap would start no search.

    A tie's far end has readings in another area, so its tap is not critical.
    """
    changes, weighted, fitted = np.zeros(len(tables.rows)), np.zeros(len(tables.rows)), np.zeros(len(tables.rows))
    for tap in taps:
        tap.is_critical = not tables.branches[tap.branch].is_tie
        for part in range(2 if tables.ends[2 * tap.branch].mode in (MODE_SERIES, MODE_SHORT) else 0):
            if not (tap.is_critical and (tap.changes_ratio if part else tap.changes_shift)):
                continue
            _differentiate_rows(tables, structure, widen_integer(tap.branch), part, changes)
            for index in range(2 * structure.element_count):
                weighted[index] = tables.rows[index].weight * changes[index] if changes[index] != 0 else 0.0
            multiply_covariance(structure, weighted, fitted)
            square_sum = 0.0
            for index in range(2 * structure.element_count):
                if weighted[index] != 0:
                    square_sum += weighted[index] * (changes[index] - fitted[index])
            tap.is_critical = not square_sum * (TAP_SIGMA if part else SHIFT_SIGMA_RAD) ** 2 >= SEARCH_SIGMAS**2
