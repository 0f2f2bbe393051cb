"""The true network, which may have buses and branches that the model lacks, solved with pandapower's matrices."""

from dataclasses import dataclass

import numpy as np
from pandapower.pypower import idx_brch, idx_bus
from pandapower.pypower.dSbus_dV import dSbus_dV
from pandapower.pypower.makeYbus import makeYbus
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import spsolve

MAX_ITERATION_COUNT = 12
VOLTAGE_RANGE_PU = (0.8, 1.2)


class UnsuitableCaseError(Exception):
    """The drawn network has no element for the fault, or no operating point with it."""


@dataclass
class Flow:
    """Complex voltages in per unit, and complex powers in MVA. `ends` has shape (branch_count, 2)."""

    voltages: np.ndarray
    injections: np.ndarray
    ends: np.ndarray
    is_closed: np.ndarray


class Network:
    """`bus` and `branch` are MATPOWER matrices. The model's elements come first, in the model's order."""

    def __init__(self, grid):
        buses, branches, generators = grid.buses, grid.branches, grid.generators
        self.base_mva, self.slack = grid.base_mva, int(np.argmax(buses.is_slack))
        self.slack_angle_rad = np.radians(buses.angle_deg[self.slack])
        self.bus = np.zeros((len(buses), idx_bus.bus_cols))
        self.bus[:, idx_bus.PD], self.bus[:, idx_bus.QD] = buses.load_p_mw, buses.load_q_mvar
        self.bus[:, idx_bus.GS] = buses.shunt_conductance_pu * grid.base_mva
        self.bus[:, idx_bus.BS] = buses.shunt_susceptance_pu * grid.base_mva
        self.branch = np.zeros((len(branches), idx_brch.branch_cols))
        for column, values in (
            (idx_brch.F_BUS, branches.from_bus_index),
            (idx_brch.T_BUS, branches.to_bus_index),
            (idx_brch.BR_R, branches.resistance_pu),
            (idx_brch.BR_X, branches.reactance_pu),
            (idx_brch.BR_B, branches.from_susceptance_pu + branches.to_susceptance_pu),
            (idx_brch.TAP, branches.ratio),
            (idx_brch.SHIFT, branches.shift_deg),
            (idx_brch.BR_STATUS, branches.is_from_closed & branches.is_to_closed),
        ):
            self.branch[:, column] = values
        online = np.flatnonzero(generators.is_in_service)
        self.generation_mw = np.bincount(generators.bus_index[online], generators.p_mw[online], len(buses))
        self.setpoints_pu = np.full(len(buses), np.nan)
        self.setpoints_pu[generators.bus_index[online]] = generators.voltage_setpoint_pu[online]

    @property
    def end_buses(self):
        return self.branch[:, [idx_brch.F_BUS, idx_brch.T_BUS]].astype(int)

    def add_bus(self):
        self.bus = np.vstack([self.bus, np.zeros(self.bus.shape[1])])
        self.generation_mw, self.setpoints_pu = np.append(self.generation_mw, 0), np.append(self.setpoints_pu, np.nan)
        return len(self.bus) - 1

    def solve_flow(self):
        """Newton's method from a flat start."""
        count, is_closed = len(self.bus), self.branch[:, idx_brch.BR_STATUS] > 0
        graph = sparse.coo_array((np.ones(is_closed.sum()), tuple(self.end_buses[is_closed].T)), (count, count))
        if connected_components(graph, directed=False)[0] > 1:
            raise UnsuitableCaseError("the network has an island")
        admittance, *end_admittances = makeYbus(self.base_mva, self.bus, self.branch)
        scheduled = (self.generation_mw - self.bus[:, idx_bus.PD] - 1j * self.bus[:, idx_bus.QD]) / self.base_mva
        magnitude, angle = np.nan_to_num(self.setpoints_pu, nan=1.0), np.full(count, self.slack_angle_rad)
        free = np.flatnonzero(np.concatenate([np.arange(count) != self.slack, np.isnan(self.setpoints_pu)]))
        for _ in range(MAX_ITERATION_COUNT):
            voltages = magnitude * np.exp(1j * angle)
            injections = voltages * np.conj(admittance @ voltages)
            mismatch = np.concatenate([(scheduled - injections).real, (scheduled - injections).imag])[free]
            if np.abs(mismatch).max() < 1e-9:
                break
            gradient = sparse.hstack(dSbus_dV(admittance, voltages)[::-1])
            step = np.zeros(2 * count)
            step[free] = spsolve(sparse.vstack([gradient.real, gradient.imag]).tocsr()[free][:, free], mismatch)
            angle, magnitude = angle + step[:count], magnitude + step[count:]
        else:
            raise UnsuitableCaseError(f"the power flow did not converge in {MAX_ITERATION_COUNT} iterations")
        if magnitude.min() < VOLTAGE_RANGE_PU[0] or magnitude.max() > VOLTAGE_RANGE_PU[1]:
            raise UnsuitableCaseError(f"a voltage is outside {VOLTAGE_RANGE_PU=}")
        ends = voltages[self.end_buses] * np.conj(np.column_stack([matrix @ voltages for matrix in end_admittances]))
        return Flow(voltages, injections * self.base_mva, ends * self.base_mva, is_closed)
