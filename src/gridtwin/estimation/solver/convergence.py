"""Measures how exact a Gauss-Newton step was, and confines the consequences where it was not."""

import math

import numpy as np

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.columns import add_unordered, keep_largest
from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_helper, compile_inline
from gridtwin.estimation.measurements.readings import is_determined, is_observed
from gridtwin.estimation.network.layout import DIVERGED, MODE_SERIES, MODE_SHORT, Tables
from gridtwin.estimation.network.physics import MAX_MAGNITUDE_PU, MIN_MAGNITUDE_PU
from gridtwin.estimation.parameters import (
    CONSTRAINT_WEIGHT_RATIO,
    CURRENT_WEIGHT_RATIO,
    MAX_IMBALANCE_PU,
    MAX_VOLTAGE_SPREAD_PU,
    MIN_CONSTRAINT_WEIGHT,
    SETTLED_SIGMAS,
)


@compile_inline
def _get_step_weight(tables: Tables, index: int) -> float:
    """A zero injection counts with the sigma of the sensors around it, and a current only refines other readings."""
    row = tables.rows[index]
    weight = row.weight * (CURRENT_WEIGHT_RATIO if index >= 2 * tables.current_start else 1.0)
    is_constraint = (row.reading_weight == 0) & (row.weight > 0) & (index < 2 * tables.flow_start)
    return float(max(row.weight * CONSTRAINT_WEIGHT_RATIO, MIN_CONSTRAINT_WEIGHT) if is_constraint else weight)


@compile_inline
def _get_squared_error(tables: Tables, index: int) -> float:
    row = tables.rows[index]
    return float((row.measured - tables.estimates[index] - row.residual) ** 2 * _get_step_weight(tables, index))


@compile_entry
def measure_step(tables: Tables) -> tuple[float, float, float]:
    """Return the largest linearization error, change of a reading's estimate, and residual, each in sigmas."""
    rows, values, estimates = tables.rows, tables.values, tables.estimates
    error = change = residual = total = 0.0
    for index in range(2 * tables.link_start):
        weight = _get_step_weight(tables, index)
        error = keep_largest(error, _get_squared_error(tables, index))
        change = keep_largest(change, (estimates[index] - values[index]) ** 2 * weight)
        residual = keep_largest(residual, (rows[index].measured - estimates[index]) ** 2 * weight)
        total = add_unordered(total, estimates[index])
    if not math.isfinite(total):
        return math.inf, math.inf, math.inf
    return math.sqrt(error), math.sqrt(change), math.sqrt(residual)


@compile_inline
def _is_unbalanced(tables: Tables, index: int) -> bool:
    """Return whether bus `index` has a zero injection that its estimated flows miss by too much to be published."""
    bus, row = tables.buses[index], 2 * (tables.injection_start + index)
    if not (bus.zero_injection_weight > 0 and bus.is_solved):
        return False
    reactive = 0.0 if bus.is_shunt_free else tables.estimates[row + 1]
    return bool(max(abs(tables.estimates[row]), abs(reactive)) > MAX_IMBALANCE_PU)


@compile_entry
def has_unbalanced_bus(tables: Tables) -> bool:
    is_found = False
    for index in range(tables.own_count):
        is_found |= _is_unbalanced(tables, index)
    return is_found


@compile_helper
def _list_home_buses(tables: Tables, home: IndexArray) -> None:
    """Set each element's bus; for the far end of a tie, the near one."""
    for index in range(len(tables.buses)):
        home[index] = index
    for index in range(tables.own_count):
        home[tables.injection_start + index] = index
    for index in range(len(tables.ends)):
        end = tables.ends[index]
        home[tables.flow_start + index] = end.bus if end.is_own else end.far_bus
        if end.current_element >= 0:
            home[end.current_element] = end.bus


@compile_helper
def _spread_hops(tables: Tables, hop_count: IndexArray, max_hop_count: int) -> None:
    for _ in range(max_hop_count):
        for index in range(len(tables.ends)):
            end = tables.ends[index]
            hop_count[end.far_bus] = max(hop_count[end.far_bus], hop_count[end.bus] - 1)


@compile_allocating
def drop_diverging_rows(tables: Tables, tolerance: float) -> None:
    """Exclude the power readings around the largest linearization errors, if those exceed `tolerance`."""
    rows, home = tables.rows, np.empty(tables.link_start, np.int32)
    _list_home_buses(tables, home)
    hop_count = np.zeros(len(tables.buses), np.int32)
    limit = tolerance**2
    for index in range(2 * tables.link_start):
        limit = max(limit, 1e-3 * _get_squared_error(tables, index))
    for index in range(2 * tables.link_start):
        if _get_squared_error(tables, index) > limit:
            hop_count[home[index // 2]] = max(hop_count[home[index // 2]], 1 if is_observed(rows[index]) else 2)
    _spread_hops(tables, hop_count, 1)
    for index in range(2 * tables.injection_start, 2 * tables.link_start):
        if hop_count[home[index // 2]] > 0 and is_observed(rows[index]):
            rows[index].verdict = DIVERGED


@compile_allocating
def mark_unexplained_buses(tables: Tables, scores: RecordArray, min_score: float) -> None:
    """Set `is_unexplained` at the area's buses with a row whose score is at least `min_score`."""
    home = np.empty(tables.link_start, np.int32)
    _list_home_buses(tables, home)
    for index in range(2 * tables.link_start):
        if scores[index] >= min_score and home[index // 2] < tables.own_count:
            tables.buses[home[index // 2]].is_unexplained = True


@compile_allocating
def mark_unsettled_buses(
    tables: Tables, scores: RecordArray, is_unsettled: bool, has_suspicious: bool, max_residual: float
) -> None:
    """Set `is_unsettled` at buses whose power does not balance, and around the last round's unresolved rows."""
    buses, estimates = tables.buses, tables.estimates
    hop_count = np.zeros(len(buses), np.int32)
    lowest = highest = 1.0
    for index in range(tables.own_count):
        if is_observed(tables.rows[2 * index + 1]):
            lowest, highest = min(lowest, estimates[2 * index + 1]), max(highest, estimates[2 * index + 1])
    for index in range(tables.own_count):
        is_outlier = not lowest - MAX_VOLTAGE_SPREAD_PU < estimates[2 * index + 1] < highest + MAX_VOLTAGE_SPREAD_PU
        if is_outlier and buses[index].is_solved and is_determined(tables.rows[2 * index + 1]):
            hop_count[index], is_unsettled = 2, True
    for index in range(len(tables.ends)):
        if tables.branches[index // 2].is_relaxed and tables.ends[index].is_own:
            end = tables.ends[index]
            has_current = end.current_element >= 0 and tables.rows[2 * end.current_element].weight > 0
            if has_current or end.mode in (MODE_SERIES, MODE_SHORT):
                hop_count[end.bus], is_unsettled = 2, True  # No round was left to solve without this branch.
    if is_unsettled:
        home = np.empty(tables.link_start, np.int32)
        _list_home_buses(tables, home)
        for index in range(2 * tables.link_start):
            error = _get_squared_error(tables, index) / SETTLED_SIGMAS**2
            count = int(error > 1) + int(error > 3**2) + int(error > 10**2) + int(error > 100**2)
            count = max(count, 2 * int(has_suspicious and scores[index] > 0))
            misfit = (tables.rows[index].measured - estimates[index]) ** 2 * _get_step_weight(tables, index)
            count = max(count, 3 * int(misfit > max_residual**2))
            hop_count[home[index // 2]] = max(hop_count[home[index // 2]], count)
        for index in range(len(buses)):
            if not MIN_MAGNITUDE_PU < estimates[2 * index + 1] < MAX_MAGNITUDE_PU:
                hop_count[index] = max(hop_count[index], 2)
        _spread_hops(tables, hop_count, 3)
    for index in range(len(buses)):
        buses[index].is_unsettled = hop_count[index] > 0 or buses[index].is_unexplained
        buses[index].is_conflicted = hop_count[index] > 0 and has_suspicious
        buses[index].is_unsettled |= _is_unbalanced(tables, index)
