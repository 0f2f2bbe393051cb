"""The rules that keep a large outage known without a search, although a few of its readings are wrong.

See journal/bugs/X501-blackout-shown-late.md.
"""

import math

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.readings import DEAD_VOLTAGE_PU, SIGNIFICANT_SIGMAS
from gridtwin.estimation.network.islands import find_root, join_sets, may_be_closed
from gridtwin.estimation.network.layout import DEAD, DISPUTED, LIVE, Tables
from gridtwin.estimation.network.outages import is_exact_zero, is_reported_open
from gridtwin.estimation.parameters import EVENT_SPREAD_US
from gridtwin.estimation.publication.border_paths import NO_AGE_MS
from gridtwin.model.frame import NO_AGE_US, QuantityFlag

_UNPROMPT = int(QuantityFlag.SCANNED | QuantityFlag.ON_CHANGE)
_NO_GATEWAY = -1


@compile_inline
def _has_dead_voltage(tables: Tables, bus_index: int) -> bool:
    """Unlike the row's verdict, this is the same inside a pocket."""
    row, doubt = tables.rows[2 * bus_index + 1], tables.doubts[2 * bus_index + 1]
    return bool(row.reading_weight > 0 and row.measured < DEAD_VOLTAGE_PU and doubt.added_variance < math.inf)


@compile_inline
def _has_power(tables: Tables, element: int) -> bool:
    row = tables.rows[2 * element]
    return bool(row.measured**2 * row.reading_weight > SIGNIFICANT_SIGMAS**2)


@compile_helper
def _may_be_dead(tables: Tables, bus_index: int) -> bool:
    """Return whether `bus_index` is an own bus with a dead voltage, or without any reading of voltage or power."""
    if bus_index >= tables.own_count:
        return False
    if tables.rows[2 * bus_index + 1].reading_weight > 0:
        return _has_dead_voltage(tables, bus_index)
    has_power = _has_power(tables, tables.injection_start + bus_index)
    for position in range(tables.buses[bus_index].incident_start, tables.buses[bus_index].incident_stop):
        has_power |= _has_power(tables, tables.flow_start + tables.incident_ends[position])
    return not has_power


@compile_allocating
def mark_witnessed_outages(tables: Tables) -> None:
    """Set `has_witnessed_outage` from the loaded readings and reports, before any verdict of this attempt.

    A part is a set of buses without a live reading that no reported opening separates. It needs dead voltages of two
    gateways, of which one may be beyond a tie. Those may have restarted together, so exact zeros only continue an
    outage that the previous attempt has accepted.
    """
    buses, dead_count = tables.buses, 0
    for index in range(tables.own_count):
        buses[index].has_witnessed_outage = False
        dead_count += _has_dead_voltage(tables, index)
    if dead_count == 0:
        return
    parents, is_member = np.arange(len(buses), dtype=np.int32), np.zeros(len(buses), np.bool_)
    for index in range(tables.own_count):
        is_member[index] = _may_be_dead(tables, index)
    for index in range(0, len(tables.ends), 2):
        end = tables.ends[index]
        if is_member[end.bus] and is_member[end.far_bus] and not is_reported_open(tables, index):
            join_sets(parents, widen_integer(end.bus), widen_integer(end.far_bus))
    gateways = np.full(len(buses), _NO_GATEWAY)
    has_two_gateways, has_inexact_zero = np.zeros((2, len(buses)), np.bool_)
    for index in range(tables.own_count):
        if _has_dead_voltage(tables, index):
            root, gateway = find_root(parents, index), widen_integer(tables.history[2 * index + 1].gateway)
            has_two_gateways[root] |= gateways[root] not in (_NO_GATEWAY, gateway)
            has_inexact_zero[root] |= not is_exact_zero(tables, 2 * index + 1)
            gateways[root] = gateway
    for index in tables.tie_ends:
        end, root = tables.ends[index], find_root(parents, widen_integer(tables.ends[index].bus))
        is_far_dead = buses[end.far_bus].energization == DEAD and not is_reported_open(tables, widen_integer(index))
        has_two_gateways[root] |= is_far_dead and gateways[root] != _NO_GATEWAY
    for index in range(tables.own_count):
        root, was_dead = find_root(parents, index), buses[index].energization == DEAD
        buses[index].has_witnessed_outage = has_two_gateways[root] and (has_inexact_zero[root] or was_dead)


@compile_helper
def _is_dead_since(tables: Tables, bus_index: int, restoration_age_us: int) -> bool:
    """Return whether the voltage of `bus_index` reads dead, and would have shown a restoration of that age."""
    fact = tables.facts[2 * bus_index + 1]
    age_us = fact.oldest_age_us if fact.flags & _UNPROMPT or fact.is_gateway_behind else 0
    return bool(tables.buses[bus_index].dead_sensor_count > 0 and age_us + EVENT_SPREAD_US < restoration_age_us)


@compile_helper
def _spread_disputes(tables: Tables, is_barrier: BoolArray, is_disputed: BoolArray) -> None:
    """Extend `is_disputed` along the branches that may be closed, up to and including the buses with `is_barrier`."""
    is_growing = True
    while is_growing:
        is_growing = False
        for index in range(len(tables.ends)):
            end = tables.ends[index]
            is_new = is_disputed[end.bus] and not (is_barrier[end.bus] or is_disputed[end.far_bus])
            if is_new and end.far_bus < tables.own_count and may_be_closed(tables.branches[index // 2].accepted):
                is_disputed[end.far_bus] = is_growing = True


@compile_allocating
def dispute_live_outliers(tables: Tables, islands: RecordArray, tie_table: RecordArray, paths: RecordArray) -> None:
    """In a dead island with `has_live_outlier`, dispute each bus that no dead voltage separates from a live reading.

    The first dead voltages on each path are disputed too, with all exact zeros of their gateways. A live voltage may
    be the first sign of a restoration, so only the dead voltages that are newer count.
    """
    buses, has_outlier = tables.buses, False
    for index in range(tables.own_count):
        has_outlier |= islands[buses[index].component].has_live_outlier
    if not has_outlier:
        return
    is_barrier, is_disputed = np.zeros((2, len(buses)), np.bool_)
    for index in range(tables.own_count):
        bus, island = buses[index], islands[buses[index].component]
        is_barrier[index] = not island.has_live_outlier or _is_dead_since(tables, index, island.restoration_age_us)
        is_disputed[index] = not is_barrier[index] and (bus.reading == LIVE or bus.dead_sensor_count > 0)
    for index in tables.tie_ends:
        far_end = tables.ends[index ^ 1]
        path, is_live = paths[far_end.tie_slot], tie_table[far_end.tie_slot].reading == LIVE
        is_disputed[far_end.bus] |= paths[path.pocket].isolation_ms == NO_AGE_MS if path.is_pocket else is_live
        # `paths` counts each dead voltage, also one that precedes a restoration.
        may_be_restored = islands[buses[far_end.far_bus].component].restoration_age_us < NO_AGE_US
        is_disputed[far_end.bus] |= may_be_restored and not is_barrier[far_end.far_bus]
    _spread_disputes(tables, is_barrier, is_disputed)
    is_suspect = np.zeros(len(tables.reported_times_us), np.bool_)
    for index in range(tables.own_count):
        if is_disputed[index] and is_exact_zero(tables, 2 * index + 1):
            is_suspect[tables.history[2 * index + 1].gateway] = True
    for index in range(tables.own_count):
        if is_exact_zero(tables, 2 * index + 1) and is_suspect[tables.history[2 * index + 1].gateway]:
            is_barrier[index] = not islands[buses[index].component].has_live_outlier
    _spread_disputes(tables, is_barrier, is_disputed)
    for index in range(tables.own_count):
        if is_disputed[index] and islands[buses[index].component].has_live_outlier:
            buses[index].energization = DISPUTED
