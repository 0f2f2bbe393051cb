"""Withholds a de-energization that rests on one gateway's exact zeros, whether or not a search has ended.

`explanations.zeros` decides the same question with the readings of the neighbouring areas, but its conclusion can be
pending or outdated. This check sees only one area, so it accepts an outage that continues across a tie.
See journal/exact-zeros.md.
"""

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array, RecordArray
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_allocating_helper,
    compile_helper,
    compile_inline,
    widen_integer,
)
from gridtwin.estimation.measurements.readings import DEAD_VOLTAGE_PU
from gridtwin.estimation.network.layout import BOTH_CLOSED, DEAD, OPEN, Tables
from gridtwin.estimation.network.outages import is_exact_zero, is_reported_open
from gridtwin.estimation.publication.cells import CELLS_PER_ELEMENT, LOADING_COLUMN
from gridtwin.estimation.publication.label_rules import withhold_value
from gridtwin.model.state import Label, Reason

_UNKNOWN, _REPORTED_DEAD, _TOPOLOGY_UNKNOWN = (
    int(Label.UNKNOWN),
    int(Reason.REPORTED_DEAD),
    int(Reason.TOPOLOGY_UNKNOWN),
)
_DE_ENERGIZED, _NO_GATEWAY = int(Reason.DE_ENERGIZED), -1


@compile_inline
def _is_own_dead_bus(tables: Tables, bus: int) -> bool:
    return bool(bus < tables.own_count and tables.buses[bus].energization == DEAD)


@compile_allocating_helper
def _label_dead_parts(tables: Tables) -> Int64Array:
    """Return for each bus the lowest index among the dead buses that branches without an open report join to it."""
    parts, has_changed = np.arange(len(tables.buses)), True
    while has_changed:
        has_changed = False
        for index in range(len(tables.ends)):
            bus, far_bus = widen_integer(tables.ends[index].bus), widen_integer(tables.ends[index].far_bus)
            is_joined = _is_own_dead_bus(tables, bus) and _is_own_dead_bus(tables, far_bus)
            if is_joined and parts[bus] < parts[far_bus] and not is_reported_open(tables, index):
                parts[far_bus], has_changed = parts[bus], True
    return parts


@compile_allocating_helper
def _find_witnessed_parts(tables: Tables, parts: Int64Array) -> BoolArray:
    """Return which `parts` have a low voltage that is not exactly 0, zeros of two gateways, or a tie to a dead bus."""
    is_witnessed, gateways = np.zeros(len(parts), np.bool_), np.full(len(parts), _NO_GATEWAY)
    for bus in range(tables.own_count):
        row, part = 2 * bus + 1, parts[bus]
        if tables.facts[row].is_present and tables.rows[row].measured < DEAD_VOLTAGE_PU:
            gateway = widen_integer(tables.history[row].gateway)
            is_witnessed[part] |= not is_exact_zero(tables, row) or gateways[part] not in (_NO_GATEWAY, gateway)
            gateways[part] = gateway
    for position in range(len(tables.tie_ends)):
        index = widen_integer(tables.tie_ends[position])
        end, is_closed = tables.ends[index], tables.branches[index // 2].accepted == BOTH_CLOSED
        is_far_dead = tables.buses[end.far_bus].energization == DEAD and not is_reported_open(tables, index)
        is_witnessed[parts[end.bus]] |= is_closed or is_far_dead
    return is_witnessed


@compile_allocating_helper
def _find_suspect_gateways(tables: Tables, parts: Int64Array, is_unwitnessed: BoolArray) -> BoolArray:
    """Return the gateways whose exact zeros report the outage of the buses with `is_unwitnessed`."""
    is_suspect, has_zero = np.zeros(len(tables.reported_times_us), np.bool_), np.zeros(len(parts), np.bool_)
    for index in range(len(tables.ends)):
        bus = widen_integer(tables.ends[index].bus)
        if is_unwitnessed[bus]:
            for row in (2 * bus + 1, 2 * (tables.injection_start + bus), 2 * (tables.flow_start + index)):
                if is_exact_zero(tables, row):
                    is_suspect[tables.history[row].gateway] = has_zero[parts[bus]] = True
    # A part without a zero of its own is reported dead by those of the branches that lead to it.
    for index in range(len(tables.ends)):
        bus, row = tables.ends[index].bus, 2 * (tables.flow_start + (index ^ 1))
        if is_unwitnessed[bus] and not has_zero[parts[bus]] and is_exact_zero(tables, row):
            is_suspect[tables.history[row].gateway] = True
    return is_suspect


@compile_helper
def _is_opening_suspect(tables: Tables, index: int, is_suspect: BoolArray) -> bool:
    """Return whether no report but a suspect gateway's shows the branch of end `index` open."""
    for end in (tables.ends[index], tables.ends[index ^ 1]):
        if end.report == OPEN and (end.breaker < 0 or end.is_override or not is_suspect[end.gateway]):
            return False
    return True


@compile_allocating_helper
def _find_unproven_buses(tables: Tables) -> BoolArray:
    """Return the dead buses without a witness, to which only a suspect gateway's reports deny a supply."""
    parts, is_unproven = _label_dead_parts(tables), np.zeros(len(tables.buses), np.bool_)
    is_witnessed, is_unwitnessed = _find_witnessed_parts(tables, parts), np.zeros(len(parts), np.bool_)
    for bus in range(tables.own_count):
        is_unwitnessed[bus] = _is_own_dead_bus(tables, bus) and not is_witnessed[parts[bus]]
    is_suspect = _find_suspect_gateways(tables, parts, is_unwitnessed)
    has_changed = bool(is_suspect.any())
    while has_changed:
        has_changed = False
        for index in range(len(tables.ends)):
            end = tables.ends[index]
            may_supply = tables.buses[end.far_bus].energization != DEAD or is_unproven[end.far_bus]
            is_new = may_supply and is_unwitnessed[end.bus] and not is_unproven[end.bus]
            if is_new and _is_opening_suspect(tables, index, is_suspect):
                is_unproven[end.bus] = has_changed = True
    return is_unproven


@compile_helper
def withhold_outages(
    tables: Tables, is_unproven: BoolArray, buses: RecordArray, energized: RecordArray, branches: RecordArray
) -> None:
    """Label the buses with `is_unproven` as reported dead, and withhold the flows that only their outage makes 0."""
    for bus in range(tables.own_count):
        if is_unproven[bus] and energized[bus].label != _UNKNOWN:
            energized[bus].label, energized[bus].reason = _UNKNOWN, _REPORTED_DEAD
            for column in range(CELLS_PER_ELEMENT):
                withhold_value(buses[bus, column], _REPORTED_DEAD)
    for branch in range(len(branches)):
        if is_unproven[tables.ends[2 * branch].bus] or is_unproven[tables.ends[2 * branch + 1].bus]:
            for column in range(CELLS_PER_ELEMENT):
                if branches[branch, column].reason == _DE_ENERGIZED:
                    withhold_value(branches[branch, column], _TOPOLOGY_UNKNOWN)
                    withhold_value(branches[branch, LOADING_COLUMN], _TOPOLOGY_UNKNOWN)


@compile_allocating
def withhold_unproven_outages(
    tables: Tables, buses: RecordArray, energized: RecordArray, branches: RecordArray
) -> None:
    """Change the labelled `buses`, `energized` and `branches` in place."""
    has_zero = False
    for index in range(len(tables.ends)):
        bus = widen_integer(tables.ends[index].bus)
        if _is_own_dead_bus(tables, bus):
            flow_row = 2 * (tables.flow_start + (index & ~1))
            for row in (2 * bus + 1, 2 * (tables.injection_start + bus), flow_row, flow_row + 2):
                has_zero |= is_exact_zero(tables, row)
    if not has_zero:
        return
    withhold_outages(tables, _find_unproven_buses(tables), buses, energized, branches)
