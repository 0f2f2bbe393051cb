"""Withholds live values that a switching event could have falsified since their gateway last reported.

The labels permit readings of up to 5 s, but a version is displayed some time after its as-of time. A position that was
published for the full 5 s would be shown wrong for longer than that. See journal/breaker-tests.md.
"""

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.readings import is_outdated
from gridtwin.estimation.network.layout import DISCOUNTED, Tables
from gridtwin.estimation.publication.label_rules import withhold_position, withhold_value
from gridtwin.model.gateways import GatewayStatus
from gridtwin.model.state import Label, Reason

_LATE, _SILENT = int(GatewayStatus.LATE), int(GatewayStatus.SILENT)
_UNKNOWN, _INFERRED = int(Label.UNKNOWN), int(Label.INFERRED)
_NO_EVIDENCE, _OVERRIDE = int(Reason.NO_EVIDENCE), int(Reason.OVERRIDE)
_IS_WITHHELD, _IS_SUPERSEDED, _IS_P_OBSOLETE = 1, 2, 4
"""A tie end's `silence`: the first two describe the gateway of its bus. The flag after the last is for Q.
The upper four bits belong to `overdue_searches`."""


@compile_helper
def _find_superseded_gateways(tables: Tables, gateway_age_us: RecordArray, is_superseded: BoolArray) -> None:
    """Mark the gateways with a reading or a report that newer ones contradict, or that precedes a step nearby."""
    for index in range(2 * tables.link_start):
        if tables.rows[index].verdict == DISCOUNTED:
            is_superseded[tables.history[index].gateway] = True
    for index in range(len(tables.ends)):
        if is_outdated(tables.ends, index):
            is_superseded[tables.ends[index].gateway] = True
        end, gateway = tables.ends[index], tables.buses[tables.ends[index].bus].gateway
        if gateway >= 0 and end.step_size > 0 and end.step_age_us < gateway_age_us[gateway]:
            is_superseded[gateway] = True


@compile_inline
def _is_withheld(status: int, is_superseded: bool) -> bool:
    return status == _SILENT or (status == _LATE and is_superseded)


@compile_helper
def find_withheld_gateways(
    tables: Tables, gateway_status: ByteArray, gateway_age_us: RecordArray, is_withheld: BoolArray
) -> None:
    """Set `is_withheld`, which is False, for the gateways whose values a live version withholds."""
    has_late_gateway = False
    for status in gateway_status:
        has_late_gateway |= status == _LATE
    if has_late_gateway:
        _find_superseded_gateways(tables, gateway_age_us, is_withheld)
    for gateway in range(len(is_withheld)):
        is_withheld[gateway] = _is_withheld(gateway_status[gateway], is_withheld[gateway])


@compile_inline
def is_tie_withheld(record: RecordArray) -> bool:
    """Return whether the area of a tie end withholds the values of its bus."""
    return bool(record["silence"] & _IS_WITHHELD)


@compile_inline
def _is_obsolete(past: RecordArray) -> bool:
    """Return whether a change has made a reading too uncertain to hold its value."""
    return bool(past["doubt_variance"] > past["variance"])


@compile_inline
def _rests_on_others(value: RecordArray, is_obsolete: bool) -> bool:
    return bool(value["label"] == _INFERRED or (value["label"] != _UNKNOWN and is_obsolete))


@compile_allocating
def describe_tie_silence(
    tables: Tables, gateway_status: ByteArray, gateway_age_us: RecordArray, tie_table: RecordArray
) -> None:
    """Give the neighbours, which may publish this area's ends of the ties, what they need to withhold them."""
    is_superseded = np.zeros(len(gateway_age_us), np.bool_)
    if (gateway_status == _LATE).any() or (gateway_status == _SILENT).any():
        _find_superseded_gateways(tables, gateway_age_us, is_superseded)
    for index in tables.tie_ends:
        gateway, flags = tables.buses[tables.ends[index].bus].gateway, 0
        if gateway >= 0 and _is_withheld(gateway_status[gateway], is_superseded[gateway]):
            flags = _IS_WITHHELD | _IS_SUPERSEDED * is_superseded[gateway]
        for part in range(2):
            flags |= _IS_P_OBSOLETE * _is_obsolete(tables.history[2 * (tables.flow_start + index) + part]) << part
        tie_table[tables.ends[index].tie_slot].silence = flags


@compile_helper
def _withhold_inferred_flows(tables: Tables, tie_table: RecordArray, index: int, branches: RecordArray) -> None:
    for column in range(4 if index < len(branches) else 0):
        end = tables.ends[2 * index + column // 2]
        if end.is_own:
            is_obsolete = _is_obsolete(tables.history[2 * (tables.flow_start + 2 * index) + column])
        else:
            is_obsolete = tie_table[end.tie_slot].silence & _IS_P_OBSOLETE << column % 2 != 0
        if _rests_on_others(branches[index, column], is_obsolete):
            withhold_value(branches[index, column], _NO_EVIDENCE)
            withhold_value(branches[index, 4], _NO_EVIDENCE)


@compile_helper
def withhold_inferred_powers(
    tables: Tables, tie_table: RecordArray, index: int, buses: RecordArray, branches: RecordArray
) -> None:
    bus = tables.buses[index]
    for column in range(2, 4):
        is_obsolete = _is_obsolete(tables.history[2 * (tables.injection_start + index) + column - 2])
        if _rests_on_others(buses[index, column], is_obsolete) and bus.zero_injection_weight == 0:
            withhold_value(buses[index, column], _NO_EVIDENCE)
    for position in range(bus.incident_start, bus.incident_stop):
        _withhold_inferred_flows(tables, tie_table, widen_integer(tables.incident_ends[position]) // 2, branches)


@compile_allocating
def withhold_unconfirmed_values(
    tables: Tables,
    tie_table: RecordArray,
    gateway_status: ByteArray,
    gateway_age_us: RecordArray,
    is_grid_silent: bool,
    buses: RecordArray,
    energized: RecordArray,
    breakers: RecordArray,
    branches: RecordArray,
) -> None:
    """Withhold the values of silent gateways, and of late ones that newer evidence has superseded."""
    for index in tables.tie_ends:
        flags = tie_table[tables.ends[index ^ 1].tie_slot].silence
        if flags & _IS_SUPERSEDED:
            withhold_inferred_powers(tables, tie_table, widen_integer(tables.ends[index].bus), buses, branches)
        elif flags & _IS_WITHHELD and not is_grid_silent:
            _withhold_inferred_flows(tables, tie_table, widen_integer(index) // 2, branches)
    is_overdue = (gateway_status == _LATE) | (gateway_status == _SILENT)
    if not is_overdue.any():
        return
    is_superseded = np.zeros(len(gateway_age_us), np.bool_)
    _find_superseded_gateways(tables, gateway_age_us, is_superseded)
    # Without a newer reading anywhere in the grid, the analog values are those of one recent state.
    is_synchronous = is_grid_silent and is_overdue.all() and not is_superseded.any()
    for index in range(tables.own_count):
        bus = tables.buses[index]
        if bus.gateway < 0 or not _is_withheld(gateway_status[bus.gateway], is_superseded[bus.gateway]):
            continue
        energized[index].value, energized[index].label, energized[index].reason = 0, _UNKNOWN, _NO_EVIDENCE
        if is_synchronous and buses[index, 0].value != 0:
            continue
        for column in range(2):
            withhold_value(buses[index, column], _NO_EVIDENCE)
        withhold_inferred_powers(tables, tie_table, index, buses, branches)
        # A neighbour's injection can be the sum of this gateway's old flow and of newer ones.
        for position in range(bus.incident_start, bus.incident_stop if is_superseded[bus.gateway] else 0):
            far_bus = widen_integer(tables.ends[tables.incident_ends[position]].far_bus)
            if far_bus < tables.own_count:
                withhold_inferred_powers(tables, tie_table, far_bus, buses, branches)
    for index in range(len(tables.ends)):
        end = tables.ends[index]
        if end.breaker < 0 or not _is_withheld(gateway_status[end.gateway], is_superseded[end.gateway]):
            continue
        breaker = breakers[end.breaker]
        # A position that other gateways' newer readings determine stays.
        is_old = breaker.evidence_age_us >= gateway_age_us[end.gateway]
        if is_old and breaker.label != _UNKNOWN and breaker.reason != _OVERRIDE:
            withhold_position(breaker, _NO_EVIDENCE)
