"""Start voltages for buses that a version or the last step has no voltage for, and for islands that are joined."""

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from gridtwin.model.graph import find_components, find_group_maxima
from gridtwin.model.grid import Grid, get_end_buses


def _get_stored_voltages(grid: Grid) -> ComplexArray:
    buses = grid.buses
    return np.asarray(np.where(buses.voltage_pu > 0, buses.voltage_pu, 1) * np.exp(1j * np.deg2rad(buses.angle_deg)))


def _get_unloaded_ratios(grid: Grid) -> ComplexArray:
    """Return V_to / V_from of each branch without a flow."""
    return np.asarray(np.exp(-1j * np.deg2rad(grid.branches.shift_deg)) / grid.branches.ratio)


def _propagate_voltages(grid: Grid, is_conducting: BoolArray, ratio: ComplexArray, voltage: ComplexArray) -> IndexArray:
    """Fill each NaN of `voltage` from the nearest known one, by the branches' `ratio`. Return each bus's origin."""
    ends, origin = get_end_buses(grid)[is_conducting].T, np.arange(len(voltage), dtype=np.int32)
    source, target = np.concatenate([ends, ends[::-1]], axis=1)
    ratio = np.concatenate([ratio[is_conducting], 1 / ratio[is_conducting]])
    while True:
        is_pending = np.isnan(voltage[target])
        source, target, ratio = source[is_pending], target[is_pending], ratio[is_pending]
        is_ready = ~np.isnan(voltage[source])
        if not is_ready.any():
            return origin
        voltage[target[is_ready]] = voltage[source[is_ready]] * ratio[is_ready]
        origin[target[is_ready]] = origin[source[is_ready]]


def guess_voltages(
    grid: Grid, is_conducting: BoolArray, magnitude_pu: FloatArray, angle_deg: FloatArray
) -> ComplexArray:
    """Return the known voltages. Others follow from a neighbour's, as in the model's solution or else without flow."""
    stored, (from_bus, to_bus) = _get_stored_voltages(grid), get_end_buses(grid).T
    has_solution = (grid.buses.voltage_pu[from_bus] > 0) & (grid.buses.voltage_pu[to_bus] > 0)
    # A flat profile, which a case that was never solved has, would omit the transformers' phase shifts.
    has_solution &= stored[from_bus] != stored[to_bus]
    ratio = np.where(has_solution, stored[to_bus] / stored[from_bus], _get_unloaded_ratios(grid))
    voltage = np.where(magnitude_pu > 0, magnitude_pu, np.nan) * np.exp(1j * np.deg2rad(angle_deg))
    _, island = find_components(len(voltage), from_bus[is_conducting], to_bus[is_conducting])
    seeds = find_group_maxima(island, 2 * ~np.isnan(voltage) + grid.buses.is_slack)
    voltage[seeds] = np.where(np.isnan(voltage[seeds]), stored[seeds], voltage[seeds])
    _propagate_voltages(grid, is_conducting, ratio, voltage)
    return np.asarray(voltage)


def join_voltages(
    grid: Grid, is_conducting: BoolArray, voltage: ComplexArray, island: IndexArray, is_held: BoolArray
) -> ComplexArray:
    """Return a start after breakers have closed. `voltage` is NaN at de-energized buses, and stays so if they do.

    The angles of separate islands are unrelated, so each earlier `island` is rotated to match across the branch that
    joins it to another. One with a bus that `is_held`, by an external grid, keeps its angles.
    """
    voltage, ratio, (from_bus, to_bus) = voltage.copy(), _get_unloaded_ratios(grid), get_end_buses(grid).T
    group = island[_propagate_voltages(grid, is_conducting, ratio, voltage)]
    for branch in np.flatnonzero(is_conducting & (group[from_bus] != group[to_bus])).tolist():
        first, second = from_bus[branch], to_bus[branch]
        turn = np.angle(voltage[first] * ratio[branch] / voltage[second])
        if is_held[group == group[second]].any():
            first, second, turn = second, first, -turn
        is_moved = group == group[second]
        if group[first] != group[second] and not is_held[is_moved].any():
            voltage[is_moved] *= np.exp(1j * turn)
        group[is_moved] = group[first]
    return voltage
