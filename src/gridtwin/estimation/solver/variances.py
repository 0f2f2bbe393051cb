"""Reuses an area's variances and critical rows over attempts, and decides when they are computed again."""

from typing import Final

import numpy as np

from gridtwin.arrays import ByteArray, FloatArray, IndexArray
from gridtwin.estimation.boundary.blocks import BoundaryBlock
from gridtwin.estimation.compilation import (
    compile_entry,
    compile_stage,
)
from gridtwin.estimation.network.layout import Structure, Tables
from gridtwin.estimation.parameters import (
    BOUNDARY_WEIGHT_CHANGE,
    COVARIANCE_BATCH_US,
    INTERIOR_WEIGHT_CHANGE,
    URGENT_WEIGHT_CHANGE,
    VARIANCE_ERROR,
    VARIANCE_PERIOD,
)
from gridtwin.estimation.solver import critical, sparse
from gridtwin.structs import Struct, define_struct


@define_struct
class Variances(Struct):
    has_new_critical: bool
    _tables: Tables
    _block: BoundaryBlock
    _period: Final[int]
    _critical_errors: FloatArray
    _undetermined_rows: IndexArray
    """The rows that were undetermined and had no weight when the variances were computed."""
    _undetermined_excess: FloatArray
    """Their `excess` at that time, in float32. Screening overwrites that of the tables."""
    _undetermined_count: int
    _modes: ByteArray
    """The mode of each end, and then whether each bus is solved, in the previous round."""
    _structure_id: int
    _age: int
    _has_critical: bool
    _needs_variances: bool
    _is_covariance_queued: bool
    _is_batch_due: bool

    def __init__(self, tables: Tables, block: BoundaryBlock, area: int) -> None:
        self._tables, self._block, self._period = tables, block, VARIANCE_PERIOD - area % 5
        self._critical_errors = np.zeros(len(tables.rows))
        self._undetermined_rows = np.empty(len(tables.rows), np.int32)
        self._undetermined_excess = np.empty(len(tables.rows), np.float32)
        self._modes = np.zeros(len(tables.ends) + len(tables.buses), np.uint8)
        self._structure_id, self._needs_variances, block.needs_covariance = -1, True, True

    def hold_boundary(self) -> None:
        """Call this before a solve that reuses the boundary's covariance, although the block has changed."""
        self._block.has_new_covariance, self._block.needs_covariance = True, False


@compile_stage
def start_attempt(variances: Variances, as_of_us: int, previous_as_of_us: int) -> None:
    variances._is_batch_due = as_of_us // COVARIANCE_BATCH_US != previous_as_of_us // COVARIANCE_BATCH_US


@compile_entry
def _measure_undetermined_change(variances: Variances) -> float:
    change = 0.0
    for position in range(variances._undetermined_count):
        weight = variances._tables.rows[variances._undetermined_rows[position]].weight
        change = max(change, weight * variances._undetermined_excess[position] if weight > 0 else 0.0)
    return change


@compile_entry
def _record_modes(tables: Tables, modes: ByteArray) -> bool:
    """Return whether they have changed. The rows of an unsolved bus have no variance by which to measure a change."""
    is_changed, end_count = False, len(tables.ends)
    for index in range(end_count):
        is_changed |= modes[index] != tables.ends[index].mode
        modes[index] = tables.ends[index].mode
    for index in range(len(tables.buses)):
        is_changed |= modes[end_count + index] != tables.buses[index].is_solved
        modes[end_count + index] = tables.buses[index].is_solved
    return is_changed


@compile_stage
def request_update(
    variances: Variances, structure: Structure, are_overwritten: bool, is_exact: bool, is_live: bool
) -> None:
    """Call this once a round's weights are set. `are_overwritten` if screening has replaced the rows' variances."""
    tables, block = variances._tables, variances._block
    change = max(sparse.measure_weight_change(tables), _measure_undetermined_change(variances))
    is_new = _record_modes(tables, variances._modes) or structure.identifier != variances._structure_id
    block.needs_covariance |= is_exact or change > URGENT_WEIGHT_CHANGE or is_new
    # Other requests are made by all areas in the same attempts, so that most attempts carry none.
    variances._is_covariance_queued |= change > BOUNDARY_WEIGHT_CHANGE
    if variances._is_batch_due or not is_live:
        block.needs_covariance |= variances._is_covariance_queued
        variances._is_covariance_queued = False
    variances._needs_variances |= change > INTERIOR_WEIGHT_CHANGE or are_overwritten


@compile_stage
def add_critical_errors(variances: Variances, structure: Structure) -> None:
    variances.has_new_critical = False
    if variances._has_critical:
        critical.add_critical_errors(variances._tables, structure, variances._critical_errors)


@compile_stage
def update_rows(variances: Variances, structure: Structure) -> bool:
    """Compute the variances after a solve if they are due, and return whether they were."""
    block = variances._block
    is_due = block.has_new_covariance or variances._needs_variances
    if is_due:
        sparse.compute_variances(variances._tables, structure, True)
        variances._structure_id, variances._needs_variances, variances._age = structure.identifier, False, 0
    is_current = block.needs_covariance and block.has_new_covariance
    variances._tables.variance_error[0] = 0.0 if is_current else VARIANCE_ERROR
    block.needs_covariance &= not is_current
    return is_due


@compile_entry
def find_critical_rows(variances: Variances, structure: Structure) -> None:
    """Call this once the rows have new variances, and the residuals of the same solve."""
    rows, count = variances._tables.rows, 0
    variances._has_critical, has_new = critical.draw_critical_errors(
        variances._tables, variances._critical_errors, variances._has_critical
    )
    variances.has_new_critical |= has_new
    for index in range(2 * structure.element_count):
        if rows[index].excess > rows[index].variance and rows[index].weight == 0:
            variances._undetermined_rows[count], variances._undetermined_excess[count] = index, rows[index].excess
            count += 1
    variances._undetermined_count = count


@compile_stage
def finish_attempt(variances: Variances, structure: Structure) -> None:
    if variances.has_new_critical:
        critical.mark_dependent_rows(variances._tables, structure, variances._critical_errors)
    variances._age += 1
    variances._needs_variances |= variances._age >= variances._period
