"""Withholds the values that have become imprecise because a change or a rival has discounted their readings.

Such a reading's variance is a guess at what the grid has done since. Where that guess decides a value, no reading
determines it. Prompt sensors report again within a second, so nothing is lost for long.
"""

import math

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_inline
from gridtwin.estimation.network.layout import DISCOUNTED, Tables
from gridtwin.estimation.parameters import MAX_DISCOUNT_SIGMAS, MAX_DISCOUNTED_VOLTAGE_SIGMA, MIN_WITHHELD_SIGMA_MW
from gridtwin.model.state import Label, Reason

_UNKNOWN, _CONTRADICTED = int(Label.UNKNOWN), int(Reason.CONTRADICTED)


@compile_inline
def _withhold_value(target: RecordArray) -> None:
    target["value"] = target["sigma"] = math.nan
    target["label"], target["reason"], target["flags"] = _UNKNOWN, _CONTRADICTED, 0


@compile_inline
def _is_imprecise(tables: Tables, target: RecordArray, row_index: int, base_mva: float) -> bool:
    sensor_sigma = max(tables.history[row_index].sensor_sigma, tables.typical_sigma)
    limit = max(MAX_DISCOUNT_SIGMAS * sensor_sigma, MIN_WITHHELD_SIGMA_MW / base_mva)
    return bool(target["sigma"] > 0 and tables.rows[row_index].variance > limit**2)


@compile_inline
def _has_discounted_reading(tables: Tables, bus: int) -> bool:
    """Return whether the injection of `bus`, or a flow at it or at a far end, is discounted."""
    start, stop = tables.buses[bus].incident_start, tables.buses[bus].incident_stop
    for position in range(2 * start - 1, 2 * stop):
        element = tables.injection_start + bus
        if position >= 2 * start:
            element = tables.flow_start + (tables.incident_ends[position // 2] ^ position % 2)
        for row_index in range(2 * element, 2 * element + 2):
            row, past = tables.rows[row_index], tables.history[row_index]
            is_discounted = row.verdict == DISCOUNTED or past.doubt_variance > MAX_DISCOUNT_SIGMAS**2 * past.variance
            if row.reading_weight > 0 and is_discounted:
                return True
    return False


@compile_entry
def withhold_discounted_values(tables: Tables, base_mva: float, buses: RecordArray, branches: RecordArray) -> None:
    for index in range(tables.own_count):
        is_imprecise = tables.rows[2 * index + 1].variance > MAX_DISCOUNTED_VOLTAGE_SIGMA**2
        if is_imprecise and buses[index, 0].sigma > 0 and _has_discounted_reading(tables, index):
            _withhold_value(buses[index, 0])
    for index in range(2 * tables.own_count):
        target = buses[index // 2, 2 + index % 2]
        is_imprecise = _is_imprecise(tables, target, 2 * tables.injection_start + index, base_mva)
        if is_imprecise and _has_discounted_reading(tables, index // 2):
            _withhold_value(target)
    for index in range(4 * len(branches)):
        target, end = branches[index // 4, index % 4], tables.ends[index // 2]
        is_imprecise = _is_imprecise(tables, target, 2 * tables.flow_start + index, base_mva)
        if is_imprecise and _has_discounted_reading(tables, int(end.bus if end.is_own else end.far_bus)):
            _withhold_value(target)
            _withhold_value(branches[index // 4, 4])
