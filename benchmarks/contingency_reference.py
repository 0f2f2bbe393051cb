"""N-1 by lightsim2grid's full Newton method, with exact reactive limits. It shares no code with `gridtwin.contingency`.

For MATPOWER cases with one island and without couplers. The largest island after an outage is solved. All generators
share its imbalance by capacity, within their limits.
"""

import numpy as np
from lightsim2grid import lightsim2grid_cpp as lightsim
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from gridtwin.model.power_flow import compute_branch_admittance, solve_power_flow

MAX_ROUND_COUNT = 30
MAX_RELEASE_COUNT = 3


class ReferenceAnalysis:
    def __init__(self, grid):
        self.grid, branches, generators, flow = grid, grid.branches, grid.generators, solve_power_flow(grid)
        self.ends = np.stack([branches.from_bus_index, branches.to_bus_index])
        self.is_closed = branches.is_from_closed & branches.is_to_closed
        self.blocks = compute_branch_admittance(branches, self.is_closed, self.is_closed)
        self.min_mw = np.minimum(generators.min_p_mw, flow.generator_p_mw)
        self.max_mw = np.maximum(generators.max_p_mw, flow.generator_p_mw)
        self.base = flow.voltage_pu, flow.generator_p_mw, np.zeros(len(grid.buses))
        self.base = self._solve_island(self.is_closed, generators.is_in_service)

    def solve_outage(self, kind, index):
        """Return the loadings in percent and the voltages, NaN outside the island, or None without a solution."""
        is_closed, is_running = self.is_closed.copy(), self.grid.generators.is_in_service.copy()
        (is_closed if kind == "branch" else is_running)[index] = False
        if (solution := self._solve_island(is_closed, is_running)) is None:
            return None
        (first, second), blocks = solution[0][self.ends], self.blocks * is_closed
        flows = first * (blocks[0] * first + blocks[1] * second), second * (blocks[2] * first + blocks[3] * second)
        return 100 * self.grid.base_mva * np.abs(flows).max(axis=0) / self.grid.branches.rating_mva, abs(solution[0])

    def _dispatch_generators(self, p_mw, is_running, change_mw):
        target_mw, p_mw = p_mw[is_running].sum() + change_mw, p_mw * is_running
        while abs(deficit_mw := target_mw - p_mw.sum()) > 1e-6:
            weight = (
                np.maximum(self.max_mw, 0) * is_running * (p_mw < self.max_mw if deficit_mw > 0 else p_mw > self.min_mw)
            )
            if not weight.any():
                break
            p_mw = np.clip(p_mw + deficit_mw * weight / weight.sum(), self.min_mw, self.max_mw) * is_running
        return p_mw

    def _solve_island(self, is_closed, is_running):
        grid, buses, generators, count = self.grid, self.grid.buses, self.grid.generators, len(self.grid.buses)
        (first, second), bus = self.ends[:, is_closed], generators.bus_index
        island = connected_components(sparse.coo_array((np.ones(len(first)), (first, second)), (count, count)), False)[
            1
        ]
        is_live = island == np.bincount(island).argmax()
        positions = np.r_[first, first, second, second], np.r_[first, second, first, second]
        matrix = sparse.csc_matrix((self.blocks[:, is_closed].ravel(), positions), (count, count))
        matrix = sparse.csc_matrix(matrix + sparse.diags(buses.shunt_conductance_pu + 1j * buses.shunt_susceptance_pu))
        matrix = matrix if is_live.all() else matrix[is_live][:, is_live]
        is_running = is_running & is_live[bus]
        is_source = is_running & ~np.isnan(generators.voltage_setpoint_pu)

        def sum_by_bus(values):
            return np.bincount(bus, values, count)[is_live]

        voltage, p_mw, side = self.base[0][is_live], self.base[1], self.base[2][is_live]
        low, high = (
            sum_by_bus(np.where(is_source, limit, 0)) for limit in (generators.min_q_mvar, generators.max_q_mvar)
        )
        has_source, release_count = sum_by_bus(is_source) > 0, np.zeros(len(voltage))
        setpoint = sum_by_bus(np.where(is_source, generators.voltage_setpoint_pu, 0)) / np.maximum(
            sum_by_bus(is_source), 1
        )
        load = (buses.load_p_mw + 1j * buses.load_q_mvar)[is_live] - 1j * sum_by_bus(
            generators.q_mvar * is_running * ~is_source
        )
        change_mw = (voltage * (matrix @ voltage).conj() * grid.base_mva + load).real.sum() - p_mw[is_running].sum()
        for _ in range(MAX_ROUND_COUNT):
            p_mw, is_regulated = self._dispatch_generators(p_mw, is_running, change_mw), has_source & (side == 0)
            power = sum_by_bus(p_mw) - load + 1j * np.where(side > 0, high, np.where(side < 0, low, 0))
            weight = sum_by_bus(np.clip(self.max_mw, 1e-3, 1e5) * is_source) * is_regulated
            slack, pq = (np.flatnonzero(mask).astype(np.int32) for mask in (is_regulated, ~is_regulated))
            start, solver = np.where(is_regulated, setpoint * voltage / abs(voltage), voltage), lightsim.NR_KLU()
            if len(slack) == 0 or not solver.compute_pf(
                matrix, start, power / grid.base_mva, slack, weight / weight.sum(), slack[:0], pq, 15, 1e-7
            ):
                return None
            voltage = np.array(solver.get_V())
            output = voltage * (matrix @ voltage).conj() * grid.base_mva + load
            change_mw = output.real.sum() - p_mw.sum()
            is_released = has_source & (side * (abs(voltage) - setpoint) > 1e-6) & (release_count < MAX_RELEASE_COUNT)
            passed = is_regulated * ((output.imag > high + 1e-3) * 1 - (output.imag < low - 1e-3))
            if not (is_released.any() or passed.any() or abs(change_mw) > 1):
                full_voltage, full_side = np.full(count, np.nan, complex), np.zeros(count)
                full_voltage[is_live], full_side[is_live] = voltage, side
                return full_voltage, self._dispatch_generators(p_mw, is_running, change_mw), full_side
            side, release_count = side * ~is_released + passed, release_count + is_released
        return None
