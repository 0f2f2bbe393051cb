"""Reuses an area's variances and critical rows over attempts, and decides when they are computed again."""

import numpy as np

from gridtwin.estimation.boundary.blocks import BoundaryBlock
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


class Variances:
    def __init__(self, tables: Tables, block: BoundaryBlock, area: int) -> None:
        self._tables, self._block = tables, block
        self._period = VARIANCE_PERIOD - area % 5
        self._critical_errors = np.zeros(len(tables.rows))
        self._undetermined_rows = np.zeros(0, np.int64)
        """The rows that were undetermined and had no weight when the variances were computed."""
        self._undetermined_excess = np.zeros(0, np.float32)
        """Their `excess` at that time. Screening overwrites that of the tables."""
        self._has_critical = self.has_new_critical = False
        self._is_covariance_queued = self._is_batch_due = False
        self._modes, self._variance_age = b"", 0
        self._variance_structure: Structure | None = None
        self._needs_variances = self._block.needs_covariance = True

    def start_attempt(self, as_of_us: int, previous_as_of_us: int) -> None:
        self._is_batch_due = as_of_us // COVARIANCE_BATCH_US != previous_as_of_us // COVARIANCE_BATCH_US

    def request_update(self, structure: Structure, are_overwritten: bool, is_exact: bool, is_live: bool) -> None:
        """Call this once a round's weights are set. `are_overwritten` if screening has replaced the rows' variances."""
        change = sparse.measure_weight_change(self._tables)
        if len(self._undetermined_rows):
            weights = self._tables.rows["weight"][self._undetermined_rows]
            changes = weights[weights > 0].astype(np.float64) * self._undetermined_excess[weights > 0]
            change = max(change, float(changes.max(initial=0.0)))
        # The rows of a bus that was not solved have no variance by which to measure a change of their weights.
        modes = self._tables.ends["mode"].tobytes() + self._tables.buses["is_solved"].tobytes()
        self._block.needs_covariance |= (
            is_exact
            or change > URGENT_WEIGHT_CHANGE
            or modes != self._modes
            or structure is not self._variance_structure
        )
        # Other requests are made by all areas in the same attempts, so that most attempts carry none.
        self._is_covariance_queued |= change > BOUNDARY_WEIGHT_CHANGE
        if self._is_batch_due or not is_live:
            self._block.needs_covariance |= self._is_covariance_queued
            self._is_covariance_queued = False
        self._needs_variances |= change > INTERIOR_WEIGHT_CHANGE or are_overwritten
        self._modes = modes

    def hold_boundary(self) -> None:
        """Call this before a solve that reuses the boundary's covariance, although the block has changed."""
        self._block.has_new_covariance, self._block.needs_covariance = True, False

    def add_critical_errors(self, structure: Structure) -> None:
        self.has_new_critical = False
        if self._has_critical:
            critical.add_critical_errors(self._tables, structure, self._critical_errors)

    def update_rows(self, structure: Structure) -> bool:
        """Compute the variances after a solve if they are due, and return whether they were."""
        if is_due := self._block.has_new_covariance or self._needs_variances:
            sparse.compute_variances(self._tables, structure, True)
            self._variance_structure, self._needs_variances, self._variance_age = structure, False, 0
        is_current = self._block.needs_covariance and self._block.has_new_covariance
        self._tables.variance_error[0] = 0.0 if is_current else VARIANCE_ERROR
        self._block.needs_covariance &= not is_current
        return is_due

    def find_critical_rows(self) -> None:
        """Call this once the rows have new variances, and the residuals of the same solve."""
        self._has_critical, has_new_critical = critical.draw_critical_errors(self._tables, self._critical_errors)
        self.has_new_critical |= has_new_critical
        rows = self._tables.rows
        self._undetermined_rows = np.flatnonzero((rows["excess"] > rows["variance"]) & (rows["weight"] == 0))
        self._undetermined_excess = rows["excess"][self._undetermined_rows]

    def finish_attempt(self, structure: Structure) -> None:
        if self.has_new_critical:
            critical.mark_dependent_rows(self._tables, structure, self._critical_errors)
        self._variance_age += 1
        self._needs_variances |= self._variance_age >= self._period
