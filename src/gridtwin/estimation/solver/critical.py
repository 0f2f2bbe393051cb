"""Finds the values that rest on a critical sensor: one that no other reading checks.

Each critical row gets a random error of about one sigma, and the values that move are marked. The errors travel through
the next sweep, as the right-hand side CRITICAL_SIDE. Until then, an area solves for their effect on its own rows.
"""

import math

import numpy as np

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_inline
from gridtwin.estimation.network.layout import CRITICAL_SIDE, Structure, Tables
from gridtwin.estimation.parameters import CRITICAL_REDUNDANCY, DIFFERENCE_TOLERANCE
from gridtwin.estimation.solver.sparse import compute_probe, is_effect_significant, multiply_covariance


@compile_inline
def _is_critical(row: RecordArray) -> bool:
    redundancy = 1 - row["weight"] * row["variance"]
    # A reused covariance makes the redundancy inexact. The residual is exact, and a critical row has none.
    has_no_residual = row["weight"] * row["residual"] ** 2 < CRITICAL_REDUNDANCY**2
    is_critical = (redundancy < CRITICAL_REDUNDANCY) | ((redundancy < DIFFERENCE_TOLERANCE) & has_no_residual)
    return bool(is_critical & (row["reading_weight"] > 0) & (row["sensor_count"] <= 1))


@compile_entry
def draw_critical_errors(tables: Tables, errors: FloatArray, has_errors: bool) -> tuple[bool, bool]:
    """Set `errors` to each critical row's weighted error. Return whether there is any, and whether any is new.

    Without `has_errors`, they are all 0 so far.
    """
    critical_count, has_new = 0, False
    for index in range(2 * tables.link_start):
        critical_count += _is_critical(tables.rows[index])
    for index in range(2 * tables.link_start if has_errors or critical_count > 0 else 0):
        row, is_critical = tables.rows[index], _is_critical(tables.rows[index])
        has_new |= is_critical and errors[index] == 0
        errors[index] = math.sqrt(row.weight) * compute_probe(1.0, 0.0, index, 1) if is_critical else 0.0
    return critical_count > 0, has_new


@compile_entry
def add_critical_errors(tables: Tables, structure: Structure, errors: FloatArray) -> None:
    """Add H' `errors` to the assembled right-hand side CRITICAL_SIDE."""
    for index in range(2 * tables.link_start):
        if errors[index] != 0 and tables.rows[index].weight > 0:
            for entry in range(structure.entry_start[index // 2], structure.entry_start[index // 2 + 1]):
                for part in range(2):
                    derivative = structure.jacobian[entry, 2 * (index % 2) + part]
                    structure.forward[structure.entry_variable[entry], part, CRITICAL_SIDE] += (
                        derivative * errors[index]
                    )


@compile_allocating
def mark_dependent_rows(tables: Tables, structure: Structure, errors: FloatArray) -> None:
    """Set `is_critical` on the rows that `errors` move, before any sweep has carried them."""
    effects = np.zeros(len(tables.rows))
    multiply_covariance(structure, errors, effects)
    for index in range(2 * tables.link_start):
        tables.is_critical[index] |= is_effect_significant(tables.rows[index], effects[index])
