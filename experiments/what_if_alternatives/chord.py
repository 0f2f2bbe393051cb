"""Speeds up a series of similar power flows by reusing one factorized Jacobian, with Anderson acceleration.

A result is accepted only on its true mismatch, so an outdated Jacobian costs time and never accuracy. The caller falls
back to Newton's method. journal/what-if.md has the measurements.
"""

from typing import Any

import numpy as np
from scipy.sparse import block_array, csc_matrix, diags_array
from scipy.sparse.linalg import splu

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray

MIN_NODE_COUNT = 2000
"""Below this size, Newton's method is as fast."""
TOLERANCE_PU = 2e-5
MAX_ITERATION_COUNT = 40
MAX_STEP = 1.0
"""In radians or per unit; a larger step means divergence."""


class ChordSolver:
    """The first island that it solves supplies the Jacobian."""

    def __init__(self, bus_count: int) -> None:
        self._factor: Any = None
        self._bus_variables = np.full((2, bus_count), -1)
        """For the first bus of each node of that island: the factor's rows for its angle and its magnitude."""

    def solve_island(
        self,
        admittance: csc_matrix,
        power: ComplexArray,
        setpoint: FloatArray,
        slack_share: FloatArray,
        start: ComplexArray,
        node_bus: IndexArray,
    ) -> ComplexArray | None:
        """Return voltages V with V conj(Y V) = power + slack_share * s for some real s, or None."""
        is_free = np.stack([np.ones(len(power), np.bool_), np.isnan(setpoint)])
        if self._factor is None and not self._factorize(admittance, start, is_free, node_bus):
            return None
        variables = self._bus_variables[:, node_bus]
        is_factored = is_free & (variables >= 0)
        rows = variables[is_factored]
        # A variable that the factor lacks, after a bus split or at a reactive limit, gets a Jacobi step.
        jacobi_scale = (is_free & ~is_factored) / np.abs(admittance.diagonal())
        matrix = admittance.tocsr()
        state = np.stack([np.angle(start), np.abs(start)])
        step_changes, target_changes = np.empty((2, MAX_ITERATION_COUNT, state.size))
        gram = np.zeros((MAX_ITERATION_COUNT, MAX_ITERATION_COUNT))
        previous_step = previous_target = np.zeros(state.size)
        for count in range(MAX_ITERATION_COUNT):
            voltage = state[1] * (np.cos(state[0]) + 1j * np.sin(state[0]))
            mismatch = power - voltage * np.conj(matrix @ voltage)
            residual = np.stack([mismatch.real - slack_share * mismatch.real.sum(), mismatch.imag]) * is_free
            if np.abs(residual).max() < TOLERANCE_PU:
                return np.asarray(voltage)
            right_side = np.zeros(self._factor.shape[0])
            right_side[rows] = residual[is_factored]
            correction = residual * jacobi_scale
            correction[is_factored] = self._factor.solve(right_side)[rows]
            correction[0] -= correction[0] @ slack_share
            if not np.abs(correction).max() < MAX_STEP:
                return None
            step = correction.ravel()
            target = state.ravel() + step
            state = target.reshape(2, -1)
            if count:
                step_changes[count - 1], target_changes[count - 1] = step - previous_step, target - previous_target
                gram[count - 1, :count] = gram[:count, count - 1] = step_changes[:count] @ step_changes[count - 1]
                scale = 1 / np.sqrt(gram.diagonal()[:count] + 1e-300)
                normalized = gram[:count, :count] * scale * scale[:, None] + 1e-10 * np.eye(count)
                weights = scale * np.linalg.solve(normalized, scale * (step_changes[:count] @ step))
                state = (target - weights @ target_changes[:count]).reshape(2, -1)
            previous_step, previous_target = step, target
        return None

    def _factorize(
        self, admittance: csc_matrix, voltage: ComplexArray, is_free: BoolArray, node_bus: IndexArray
    ) -> bool:
        # With D = diag(V) conj(Y diag(V)) and S = V conj(Y V):
        # dS/dangle = j (diag(S) - D), dS/d|V| = (diag(S) + D) / |V|.
        products = diags_array(voltage) @ (admittance @ diags_array(voltage)).conj()
        injection = diags_array(voltage * np.conj(admittance @ voltage))
        by_angle, by_magnitude = 1j * (injection - products), (injection + products) @ diags_array(1 / np.abs(voltage))
        # Grounding one angle removes the common rotation; the residual has no net P, so this takes none.
        grounding = diags_array((np.arange(len(voltage)) == 0) * 1e6)
        blocks = [[by_angle.real + grounding, by_magnitude.real], [by_angle.imag, by_magnitude.imag]]
        rows = np.flatnonzero(is_free)
        jacobian = block_array(blocks, format="csr")[rows][:, rows].tocsc()
        try:
            self._factor = splu(jacobian, "MMD_AT_PLUS_A", 0.001, 1, 1, {"SymmetricMode": True})
        except RuntimeError:
            return False
        self._bus_variables[:, node_bus] = np.where(is_free, np.cumsum(is_free).reshape(2, -1) - 1, -1)
        return True
