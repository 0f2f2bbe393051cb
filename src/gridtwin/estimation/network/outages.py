"""Gives the reason `reported_dead` to the unknown buses whose own readings and statuses describe an outage."""

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.network.layout import LIVE, OPEN, Tables
from gridtwin.model.frame import QuantityFlag
from gridtwin.model.state import Label, Reason

_ZERO, _UNKNOWN = int(QuantityFlag.ZERO), int(Label.UNKNOWN)
_NO_EVIDENCE, _REPORTED_DEAD = int(Reason.NO_EVIDENCE), int(Reason.REPORTED_DEAD)


@compile_inline
def is_exact_zero(tables: Tables, row_index: int) -> bool:
    fact = tables.facts[row_index]
    return bool(fact.is_present and fact.flags & _ZERO != 0)


@compile_inline
def is_reported_open(tables: Tables, end_index: int) -> bool:
    return OPEN in (tables.ends[end_index].report, tables.ends[end_index ^ 1].report)


@compile_inline
def has_zero_opening(tables: Tables, end_index: int) -> bool:
    """Return whether the branch of `end_index` is reported open, and one of its P readings is exactly 0."""
    first_row = 2 * (tables.flow_start + (end_index & ~1))
    is_open = is_reported_open(tables, end_index)
    return is_open and (is_exact_zero(tables, first_row) or is_exact_zero(tables, first_row + 2))


@compile_helper
def _spread_marks(tables: Tables, is_marked: BoolArray, is_excluded: BoolArray) -> None:
    """Extend `is_marked` along the branches without a reported opening, to the buses without `is_excluded`."""
    is_growing = True
    while is_growing:
        is_growing = False
        for index in range(len(tables.ends)):
            end = tables.ends[index]
            is_new = is_marked[end.bus] and not (is_marked[end.far_bus] or is_excluded[end.far_bus])
            if is_new and not is_reported_open(tables, index):
                is_marked[end.far_bus] = is_growing = True


@compile_allocating
def label_reported_outages(tables: Tables, buses: RecordArray, energized: RecordArray) -> None:
    """Change the reasons in the labelled `buses` and `energized`. No label changes."""
    has_unknown_bus = False
    for item in energized:
        has_unknown_bus |= item.label == _UNKNOWN
    if not has_unknown_bus:
        return
    is_dead, is_supplied = np.zeros(len(tables.buses), np.bool_), np.ones(len(tables.buses), np.bool_)
    for index in range(tables.own_count):
        bus = tables.buses[index]
        is_dead[index] = energized[index].label == _UNKNOWN and is_exact_zero(tables, 2 * index + 1)
        is_supplied[index] = not is_dead[index] and (bus.is_source or bus.reading == LIVE)
    _spread_marks(tables, is_supplied, is_dead)
    for index in range(len(tables.ends)):
        bus_index = widen_integer(tables.ends[index].bus)
        if not is_supplied[bus_index]:
            has_zero_injection = is_exact_zero(tables, 2 * (tables.injection_start + bus_index))
            is_dead[bus_index] |= has_zero_opening(tables, index) or (
                has_zero_injection and is_reported_open(tables, index)
            )
    _spread_marks(tables, is_dead, is_supplied)
    for index in range(tables.own_count):
        if is_dead[index] and energized[index].label == _UNKNOWN and energized[index].reason != _NO_EVIDENCE:
            energized[index].reason = _REPORTED_DEAD
            for value in buses[index]:
                value.reason = _REPORTED_DEAD if value.label == _UNKNOWN else value.reason
