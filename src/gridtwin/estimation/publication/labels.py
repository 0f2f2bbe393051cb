"""Turns an area's estimate into labelled values. docs/labels.md states the rules."""

import math

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import (
    compile_entry,
    compile_helper,
    compile_inline,
    make_unsigned,
    widen_integer,
)
from gridtwin.estimation.measurements.readings import (
    DEAD_VOLTAGE_PU,
    get_nonzero_age_us,
    get_observed_excess,
    is_determined,
    is_observed,
    is_outdated,
    is_rejected,
    is_significant,
    is_usable,
)
from gridtwin.estimation.network import layout
from gridtwin.estimation.network.breakers import get_evidence_age, select_hypotheses
from gridtwin.estimation.network.layout import (
    ALL_HYPOTHESES,
    CLOSED,
    DEAD,
    DISPUTED,
    FROM_CLOSED,
    LIVE,
    MODE_FREE,
    MODE_REMOTE,
    MODE_ZERO,
    OPEN,
    TO_CLOSED,
    UNREPORTED,
    Tables,
)
from gridtwin.estimation.network.physics import wrap_angle
from gridtwin.estimation.parameters import (
    EVENT_SPREAD_US,
    MAX_IMBALANCE_PU,
    PROTECTION_NOISE_SIGMAS,
    PROTECTION_SIGMAS,
    REFUTATION_SIGMAS,
)
from gridtwin.model.frame import NO_AGE_US, Evidence
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, Reason, ValueFlag

_UNKNOWN, _OBSERVED, _INFERRED = int(Label.UNKNOWN), int(Label.OBSERVED), int(Label.INFERRED)
_MEASURED, _DETERMINED, _UNOBSERVABLE = int(Reason.MEASURED), int(Reason.DETERMINED), int(Reason.UNOBSERVABLE)
_NOT_CONVERGED, _DE_ENERGIZED = int(Reason.NOT_CONVERGED), int(Reason.DE_ENERGIZED)
_BREAKER_OPEN, _SENSOR_REJECTED = int(Reason.BREAKER_OPEN), int(Reason.SENSOR_REJECTED)
_TOPOLOGY_UNKNOWN, _NO_RATING = int(Reason.TOPOLOGY_UNKNOWN), int(Reason.NO_RATING)
_NO_ANGLE_REFERENCE, _FROM_FLOWS = int(Reason.NO_ANGLE_REFERENCE), int(Reason.INFERRED_FROM_FLOWS)
_NO_EVIDENCE, _CONTRADICTED, _OVERRIDE = int(Reason.NO_EVIDENCE), int(Reason.CONTRADICTED), int(Reason.OVERRIDE)
_CRITICAL, _CONFLICT, _OVERRIDE_FLAG = int(ValueFlag.CRITICAL), int(ValueFlag.CONFLICT), int(ValueFlag.OVERRIDE)
_OVERRIDE_EVIDENCE, _FRESH = int(Evidence.OVERRIDE), int(Evidence.FRESH)
EXACT_EXCESS_RATIO = 1e-8
"""A value can depend very weakly on an undetermined one at the same bus, so it then needs a stricter test."""


@compile_inline
def _write_value(target: RecordArray, value: float, sigma: float, label: int, reason: int) -> None:
    is_known = label != _UNKNOWN
    target["value"], target["sigma"] = value if is_known else math.nan, sigma if is_known else math.nan
    target["label"], target["reason"] = label, reason


@compile_helper
def _has_known_drop(tables: Tables, index: int) -> bool:
    """Return whether a closed branch at bus `index` has a determined flow, so that its angle lacks only a reference."""
    for position in range(tables.buses[index].incident_start, tables.buses[index].incident_stop):
        end_index = tables.incident_ends[position]
        first_row = 2 * (tables.flow_start + end_index)
        is_known = is_determined(tables.rows[first_row]) and is_determined(tables.rows[first_row + 1])
        if is_known and tables.ends[end_index].mode in (layout.MODE_SERIES, layout.MODE_SHORT):
            return True
    return False


@compile_helper
def _has_known_context(tables: Tables, index: int) -> bool:
    """Return whether the other row of the element, and the voltage at its bus, are determined."""
    element = index // 2
    if element < tables.injection_start:
        return index % 2 == 0 or is_determined(tables.rows[index - 1]) or _has_known_drop(tables, element)
    bus = (
        element - tables.injection_start
        if element < tables.flow_start
        else tables.ends[element - tables.flow_start].bus
    )
    return is_determined(tables.rows[index ^ 1]) and is_determined(tables.rows[2 * bus + 1])


@compile_inline
def _get_excess(row: RecordArray) -> float:
    return get_observed_excess(row) if is_observed(row) else float(row["excess"])


@compile_entry
def compute_sigmas(tables: Tables) -> None:
    """Set `sigma` and `plain_label` in the trends, for `label_buses` and `label_branches`."""
    rows, doubts, trends = tables.rows, tables.doubts, tables.trends
    for index in range(2 * tables.current_start):
        row, doubt, trend = rows[index], doubts[index], trends[index]
        variance = row.variance + trend.lag_variance + doubt.parameter_variance
        trend.sigma = math.sqrt(variance + _get_excess(row))
        is_exact = is_determined(row) & (row.excess <= EXACT_EXCESS_RATIO * row.variance) & (not is_rejected(row))
        trend.plain_label = _OBSERVED if is_observed(row) else _INFERRED if is_exact else _UNKNOWN
    for index in range(2 * tables.current_start):
        row, doubt, trend = rows[index], doubts[index], trends[index]
        if doubt.protection_variance != 0:  # A sigma grows only if it does not cover a hidden error and the noise yet.
            variance = row.variance + trend.lag_variance + doubt.parameter_variance
            noise_sigma = PROTECTION_NOISE_SIGMAS / PROTECTION_SIGMAS * math.sqrt(variance)
            variance = max(variance, (math.sqrt(doubt.protection_variance) + noise_sigma) ** 2)
            trend.sigma = math.sqrt(variance + _get_excess(row))


@compile_helper
def _label_doubtful_row(tables: Tables, index: int, unknown_reason: int) -> tuple[int, int]:
    """Return the label and the reason of a row without a `plain_label`."""
    row = tables.rows[index]
    if is_determined(row) and (row.excess <= EXACT_EXCESS_RATIO * row.variance or _has_known_context(tables, index)):
        return _INFERRED, _SENSOR_REJECTED if is_rejected(row) else _DETERMINED
    if row.reading_weight > 0 and (is_rejected(row) or row.verdict == layout.DIVERGED):
        return _UNKNOWN, _SENSOR_REJECTED if is_rejected(row) else _NOT_CONVERGED
    return _UNKNOWN, unknown_reason


@compile_inline
def _write_row(
    target: RecordArray, tables: Tables, index: int, value: float, scale: float, unknown_reason: int
) -> None:
    label, sigma = widen_integer(tables.trends[index].plain_label), tables.trends[index].sigma * scale
    flags = _CRITICAL * tables.is_critical[np.uint64(index)]
    if label != _UNKNOWN:
        _write_value(target, value * scale, sigma, label, _MEASURED if label == _OBSERVED else _DETERMINED)
    else:
        label, reason = _label_doubtful_row(tables, index, unknown_reason)
        _write_value(target, value * scale, sigma, label, reason)
        flags *= label != _UNKNOWN
    target["flags"] = flags


@compile_inline
def _write_reading(target: RecordArray, row: RecordArray, scale: float) -> None:
    """Write a value that no equation relates to other readings."""
    if is_usable(row):
        _write_value(target, row["measured"] * scale, scale / math.sqrt(row["reading_weight"]), _OBSERVED, _MEASURED)
        target["flags"] = _CRITICAL
    else:
        _write_value(target, 0.0, 0.0, _UNKNOWN, _SENSOR_REJECTED if is_rejected(row) else _UNOBSERVABLE)


@compile_inline
def _write_zero(target: RecordArray, row: RecordArray, reason: int) -> None:
    """Write a value that is exactly zero; it is observed if a reading agrees."""
    is_confirmed = row["reading_weight"] > 0 and row["measured"] ** 2 * row["reading_weight"] < 25
    _write_value(target, 0.0, 0.0, _OBSERVED if is_confirmed else _INFERRED, reason)


@compile_inline
def _update_shunt_sigma(tables: Tables, bus: int) -> float:
    """Return the sigma that an unreported switching of the shunt leaves in the reactive injection of `bus`.

    Only the injection's own reading separates the two. Without it, any change from the baseline may be the shunt's.
    """
    index = 2 * (tables.injection_start + bus) + 1
    past, trend, size = tables.history[index], tables.trends[index], abs(tables.buses[bus].nominal_shunt.imag)
    has_reading = is_observed(tables.rows[index])
    if has_reading and past.doubt_variance > past.variance:
        return float(size / REFUTATION_SIGMAS)
    if has_reading or trend.baseline == 0:
        trend.baseline = tables.estimates[index]
    return float(min(size, abs(tables.estimates[index] - trend.baseline)) / REFUTATION_SIGMAS)


@compile_inline
def _write_bus_value(target: RecordArray, tables: Tables, bus: int, column: int, index: int, base_mva: float) -> None:
    """Write the estimate of row `index`, or the model's zero injection."""
    estimate = tables.estimates[np.uint64(index)]
    if column == 0:
        _write_row(target, tables, index, estimate, 1.0, _UNOBSERVABLE)
    elif column == 1:
        _write_row(target, tables, index, wrap_angle(estimate), 180 / math.pi, _UNOBSERVABLE)
    elif tables.buses[bus].zero_injection_weight > 0:
        sigma = math.sqrt(tables.doubts[index].protection_variance) * base_mva
        _write_value(target, 0.0, sigma, _INFERRED, _DETERMINED)
    else:
        _write_row(target, tables, index, estimate, base_mva, _UNOBSERVABLE)
        if column == 3 and target["label"] != _UNKNOWN:
            target["sigma"] = max(target["sigma"], _update_shunt_sigma(tables, bus) * base_mva)


@compile_entry
def label_buses(tables: Tables, base_mva: float, values: RecordArray, energized: RecordArray) -> None:
    rows, is_disputed = tables.rows, False
    for index in range(len(tables.branches)):
        is_disputed = is_disputed or _is_zero_flow_disputed(tables, 2 * index)
    for index in range(tables.own_count):
        bus, voltage = tables.buses[index], rows[2 * index + 1]
        injection = 2 * (tables.injection_start + index)
        row_indices = (2 * index + 1, 2 * index, injection, injection + 1)
        has_disputed_flow = False
        for position in range(bus.incident_start, bus.incident_stop if is_disputed else 0):
            has_disputed_flow |= _is_zero_flow_disputed(tables, widen_integer(tables.incident_ends[position]))
        is_ordinary = (bus.energization == LIVE) & bus.is_solved & bus.has_reference
        is_ordinary &= not (bus.is_unexplained | bus.is_unsettled | bus.is_shunt_free | has_disputed_flow)
        if is_ordinary:
            for column in range(4):
                _write_bus_value(values[index, column], tables, index, column, row_indices[column], base_mva)
        for column in range(0 if is_ordinary else 4):
            target, row_index = values[index, column], row_indices[column]
            if bus.energization == DEAD and column != 1:
                _write_zero(target, rows[row_index], _DE_ENERGIZED)
            elif bus.is_unexplained:
                _write_value(target, 0.0, 0.0, _UNKNOWN, _CONTRADICTED)
            elif bus.is_unsettled:
                _write_value(target, 0.0, 0.0, _UNKNOWN, _NOT_CONVERGED)
            elif column >= 2 and bus.zero_injection_weight > 0:
                _write_bus_value(target, tables, index, column, row_index, base_mva)
            elif bus.energization in (DEAD, DISPUTED):
                _write_value(target, 0.0, 0.0, _UNKNOWN, _DE_ENERGIZED if bus.energization == DEAD else _CONTRADICTED)
            elif not bus.is_solved:
                _write_value(target, 0.0, 0.0, _UNKNOWN, _UNOBSERVABLE)
            elif (column >= 2 and has_disputed_flow) or (column == 3 and bus.is_shunt_free):
                _write_reading(target, rows[row_index], base_mva)
            elif column == 1 and not bus.has_reference:
                _write_value(target, 0.0, 0.0, _UNKNOWN, _NO_ANGLE_REFERENCE)
            else:
                _write_bus_value(target, tables, index, column, row_index, base_mva)
        state = energized[index]
        if bus.energization == LIVE:
            state.value = 1
            state.label, state.reason = (_OBSERVED, _MEASURED) if is_observed(voltage) else (_INFERRED, _DETERMINED)
        elif bus.energization == DEAD:
            is_measured = voltage.reading_weight > 0 and voltage.measured < DEAD_VOLTAGE_PU
            state.label, state.reason = _OBSERVED if is_measured else _INFERRED, _DE_ENERGIZED
        else:
            state.reason = _CONTRADICTED if bus.energization == DISPUTED else _UNOBSERVABLE


@compile_helper
def _write_far_flow(target: RecordArray, record: RecordArray, part: int, base_mva: float) -> None:
    value, variance = (record["q"], record["q_variance"]) if part else (record["p"], record["p_variance"])
    label = _INFERRED if variance < math.inf else _UNKNOWN
    _write_value(
        target, value * base_mva, math.sqrt(variance) * base_mva, label, _DETERMINED if label else _TOPOLOGY_UNKNOWN
    )


@compile_helper
def _adopt_far_flow(value: float, record: RecordArray, part: int) -> float:
    """Return the neighbour's flow if `value` agrees with it: differences would add up at a bus with several ties."""
    far_value = np.float64(record["q"] if part else record["p"])
    is_balanced = widen_integer(record["flags"]) >> part & layout.TIE_P_BALANCED != 0
    return far_value if is_balanced and abs(far_value - value) <= MAX_IMBALANCE_PU else value


@compile_inline
def _is_relaxed_tie(tables: Tables, tie_table: RecordArray, index: int) -> bool:
    branch = tables.branches[index]
    if not branch.is_tie or branch.modelled != layout.BOTH_CLOSED:
        return False
    flags = tie_table[tables.ends[2 * index].tie_slot].flags | tie_table[tables.ends[2 * index + 1].tie_slot].flags
    return bool(flags & layout.TIE_RELAXED)


@compile_inline
def _is_withheld(tables: Tables, tie_table: RecordArray, index: int, part: int) -> bool:
    """Return whether a free flow could disagree, by its noise, with a published position or with the neighbour."""
    end, branch = tables.ends[index], tables.branches[index // 2]
    if _is_relaxed_tie(tables, tie_table, index // 2):  # Its meters need none of its equations.
        if end.is_own:
            return not is_observed(tables.rows[2 * (tables.flow_start + index) + part])
        return bool(tie_table[end.tie_slot].flags >> part & layout.TIE_P_OBSERVED == 0)
    if end.mode not in (MODE_FREE, MODE_REMOTE):
        return False
    is_open = branch.accepted & (TO_CLOSED if index % 2 else FROM_CLOSED) == 0
    return bool(
        is_open or is_outdated(tables.ends, index) or (branch.is_tie and tables.ends[index ^ 1].mode != MODE_ZERO)
    )


@compile_helper
def _label_flows(tables: Tables, tie_table: RecordArray, base_mva: float, index: int, values: RecordArray) -> None:
    rows, ends, buses, branch = tables.rows, tables.ends, tables.buses, tables.branches[index]
    is_open = branch.modelled != 0 and branch.modelled & layout.BOTH_CLOSED == 0
    free_reason = _UNOBSERVABLE if branch.modelled == layout.BOTH_CLOSED else _TOPOLOGY_UNKNOWN
    is_disputed = _is_zero_flow_disputed(tables, 2 * index)
    for side in range(2):
        end = ends[2 * index + side]
        bus = buses[end.bus if end.is_own else end.far_bus]
        # A ghost shares its island with the own bus only while the tie is closed.
        is_far = not end.is_own and (branch.modelled != layout.BOTH_CLOSED or _is_relaxed_tie(tables, tie_table, index))
        for part in range(2):
            target, row_index = values[2 * side + part], 2 * (tables.flow_start + 2 * index + side) + part
            if is_disputed:
                _write_value(target, 0.0, 0.0, _UNKNOWN, _TOPOLOGY_UNKNOWN)
                continue
            if end.mode == MODE_ZERO or (is_open and end.open_term == 0):
                _write_zero(target, rows[row_index], _BREAKER_OPEN)
            elif bus.is_solved and (buses[end.bus].is_unsettled or buses[end.far_bus].is_unsettled):
                is_unexplained = buses[end.bus].is_unexplained or buses[end.far_bus].is_unexplained
                _write_value(target, 0.0, 0.0, _UNKNOWN, _CONTRADICTED if is_unexplained else _NOT_CONVERGED)
                continue
            elif _is_withheld(tables, tie_table, 2 * index + side, part):
                _write_value(target, 0.0, 0.0, _UNKNOWN, free_reason)
                continue
            elif is_far:
                _write_far_flow(target, tie_table[end.tie_slot], part, base_mva)
            elif bus.energization == DEAD:
                _write_zero(target, rows[row_index], _DE_ENERGIZED)
            elif not bus.is_solved:
                _write_value(
                    target, 0.0, 0.0, _UNKNOWN, _CONTRADICTED if bus.energization == DISPUTED else _UNOBSERVABLE
                )
            else:
                reason = free_reason if end.mode in (MODE_FREE, MODE_REMOTE) else _UNOBSERVABLE
                value = tables.estimates[row_index]
                if not end.is_own:
                    value = _adopt_far_flow(value, tie_table[end.tie_slot], part)
                _write_row(target, tables, row_index, value, base_mva, reason)
            flags = 0 if end.is_own else widen_integer(tie_table[end.tie_slot].flags) >> part
            if flags & layout.TIE_P_OBSERVED:
                if target.label == _UNKNOWN:
                    _write_far_flow(target, tie_table[end.tie_slot], part, base_mva)
                target.label, target.reason = (
                    _OBSERVED,
                    _MEASURED if target.reason == _DETERMINED else target.reason,
                )
            elif flags & layout.TIE_P_REJECTED:
                target.reason = _SENSOR_REJECTED


@compile_inline
def _is_ordinary(tables: Tables, index: int) -> bool:
    """Return whether `_label_flows` would only call `_write_row` for each flow of branch `index`."""
    is_ordinary = (tables.branches[index].modelled == layout.BOTH_CLOSED) & (not tables.branches[index].is_tie)
    for end in (tables.ends[np.uint64(2 * index)], tables.ends[np.uint64(2 * index + 1)]):
        bus = tables.buses[make_unsigned(end.bus)]
        is_ordinary &= (end.mode != MODE_FREE) & bus.is_solved & (not bus.is_unsettled) & (bus.energization != DEAD)
    return bool(is_ordinary)


@compile_inline
def _label_loading(values: RecordArray, rating_mva: float) -> None:
    """`values` is a row of `State.branches`."""
    loading, sent, received = (
        values[4],
        values[0].value ** 2 + values[1].value ** 2,
        values[2].value ** 2 + values[3].value ** 2,
    )
    if not rating_mva > 0:
        _write_value(loading, 0.0, 0.0, _UNKNOWN, _NO_RATING)
    elif math.isnan(sent + received):
        _write_value(loading, 0.0, 0.0, _UNKNOWN, _UNOBSERVABLE)
    else:
        column = 2 * (received > sent)
        p, q, apparent = values[np.uint64(column)], values[np.uint64(column + 1)], math.sqrt(max(sent, received))
        spread, scale = math.sqrt((p.value * p.sigma) ** 2 + (q.value * q.sigma) ** 2), 100 / rating_mva
        sigma = spread / apparent if apparent > 0 else max(p.sigma, q.sigma)
        _write_value(loading, apparent * scale, sigma * scale, _INFERRED, _DETERMINED)
        loading.flags = values[0].flags | values[1].flags | values[2].flags | values[3].flags


@compile_entry
def label_branches(tables: Tables, tie_table: RecordArray, base_mva: float, values: RecordArray) -> None:
    for index in range(len(values)):
        if _is_ordinary(tables, index):
            for column in range(4):
                row_index = 2 * tables.flow_start + 4 * index + column
                value = tables.estimates[np.uint64(row_index)]
                _write_row(values[index, column], tables, row_index, value, base_mva, _UNOBSERVABLE)
        else:
            _label_flows(tables, tie_table, base_mva, index, values[index])
        _label_loading(values[index], tables.branches[index].rating * base_mva)


@compile_helper
def _is_opening_disputed(tables: Tables, index: int) -> bool:
    """Return whether only end `index` cuts off buses that have shown a voltage or a flow since it reported open."""
    end = tables.ends[index]
    if end.report != OPEN or tables.ends[index ^ 1].report == OPEN:
        return False
    is_disputed = False
    for end_index in (index, index ^ 1):
        bus_index = tables.ends[end_index].bus
        bus, voltage = tables.buses[bus_index], tables.rows[2 * bus_index + 1]
        age_us = voltage.age_us if voltage.reading_weight > 0 else get_evidence_age(tables, end_index)
        is_disputed |= bus.energization == DISPUTED and bus.reading == LIVE and age_us <= end.change_age_us
        is_disputed |= bus.sourceless_age_us < end.change_age_us - EVENT_SPREAD_US
    return is_disputed


@compile_inline
def _is_zero_flow_disputed(tables: Tables, index: int) -> bool:
    """Return whether only a disputed report, and no P reading, shows that the branch of end `index` carries no flow."""
    if not 0 < tables.branches[index // 2].modelled < layout.BOTH_CLOSED:
        return False
    for end_index in (index, index ^ 1):
        if is_usable(tables.rows[2 * (tables.flow_start + end_index)]):
            return False
    return _is_opening_disputed(tables, index) or _is_opening_disputed(tables, index ^ 1)


@compile_helper
def _get_flow_age_us(tables: Tables, index: int) -> int:
    """Return the age of a trusted reading since the latest operation that shows P through end `index`'s branch.

    The result is NO_AGE_US without such a reading.
    """
    change_age_us, age_us = min(tables.ends[index].change_age_us, tables.ends[index ^ 1].change_age_us), NO_AGE_US
    for end_index in (index, index ^ 1):
        row_index = 2 * (tables.flow_start + end_index)
        row, past = tables.rows[row_index], tables.history[row_index]
        is_newer = past.oldest_age_us + EVENT_SPREAD_US < change_age_us
        if is_newer and is_significant(row) and abs(row.measured) > 2 * abs(tables.ends[end_index].open_term.real):
            age_us = min(age_us, get_nonzero_age_us(row, past))
    return age_us


@compile_helper
def _get_support_age_us(tables: Tables, tie_table: RecordArray, index: int, is_closed: bool) -> int:
    """Return the age of the flow or the conclusion that gives end `index` its position; 0 without either.

    A conclusion has not seen the readings that have arrived since its search began.
    """
    end, far_end = tables.ends[index], tables.ends[index ^ 1]
    age_us = end.conclusion_age_us if tables.branches[index // 2].plausible else 0
    age_us = max(age_us, 0 if far_end.is_own else tie_table[far_end.tie_slot].conclusion_age_us)
    flow_age_us = _get_flow_age_us(tables, index) if is_closed else NO_AGE_US
    if flow_age_us < NO_AGE_US:
        age_us = min(age_us or MAX_READING_AGE_US, flow_age_us)
    return widen_integer(age_us)


@compile_entry
def label_breakers(tables: Tables, tie_table: RecordArray, evidence: RecordArray, breakers: RecordArray) -> None:
    ends = tables.ends
    for index in range(len(ends)):
        end, far_end, branch = ends[index], ends[index ^ 1], tables.branches[index // 2]
        if not end.is_own:
            continue
        published = branch.accepted
        if end.breaker < 0:
            continue
        target, report = breakers[end.breaker], evidence[end.breaker]
        target.last_report_time_us, target.last_report_position = report.last_report_time_us, report.sensor_position
        target.evidence, target.evidence_age_us = report.evidence, NO_AGE_US
        closed_here = TO_CLOSED if index % 2 else FROM_CLOSED
        may_be_closed, may_be_open = published & closed_here != 0, published & ~closed_here != 0
        reported = end.report
        if report.evidence == _FRESH:  # A doubt outlasts the report that it concerns.
            reported = OPEN if end.is_refuted else CLOSED if end.is_doubted or end.may_be_cut else reported
        is_inferred = (CLOSED if may_be_closed else OPEN) != reported
        if (
            may_be_closed == may_be_open
            or (branch.is_overdue and not end.is_override and not may_be_closed)
            or (end.report == OPEN and _is_opening_disputed(tables, index))
            or (not may_be_closed and _get_flow_age_us(tables, index) < NO_AGE_US)
            or (
                tables.buses[end.bus].is_conflicted
                and end.report != OPEN
                and not is_significant(tables.rows[2 * (tables.flow_start + index)])
            )
            or (is_inferred and tables.buses[end.bus].is_unsettled)
            or (is_inferred and may_be_closed and not tables.buses[end.bus].is_solved)  # No flow can show that.
        ):
            is_refuted = published & select_hypotheses(ends, index // 2, ALL_HYPOTHESES) == 0
            is_suspected = end.may_be_cut or (end.is_doubted and far_end.report != OPEN)
            is_refuted |= end.is_refuted or (is_suspected and published & layout.BOTH_CLOSED == 0)
            is_refuted |= (
                end.is_doubted and end.is_between_flows and far_end.report != OPEN and not end.has_fitting_angles
            )
            target.reason = _NO_EVIDENCE if reported == UNREPORTED else _CONTRADICTED
            target.flags = _CONFLICT * (
                reported != UNREPORTED and end.silence_us == 0 and (is_refuted or _is_opening_disputed(tables, index))
            )
            continue
        target.position = CLOSED if may_be_closed else OPEN
        if is_inferred or (end.is_distrusted and branch.plausible != 0 and not end.is_override):
            far_age_us = get_evidence_age(tables, index ^ 1) if far_end.is_own else tie_table[far_end.tie_slot].age_us
            age_us = max(get_evidence_age(tables, index), far_age_us)
            for row_index in range(2 * tables.link_start if age_us < 0 else 0):
                age_us = max(age_us, tables.rows[row_index].age_us if is_observed(tables.rows[row_index]) else 0)
            age_us = max(age_us, _get_support_age_us(tables, tie_table, index, may_be_closed))
            target.label, target.reason, target.evidence_age_us = _INFERRED, _FROM_FLOWS, age_us
            is_distrusted = report.evidence == _FRESH and end.silence_us == 0 and target.position != report.position
            target.flags = _CONFLICT if (is_inferred and reported != UNREPORTED) or is_distrusted else 0
        elif report.evidence == _OVERRIDE_EVIDENCE:
            target.label, target.reason, target.flags = _INFERRED, _OVERRIDE, _OVERRIDE_FLAG
            target.evidence_age_us = report.evidence_age_us
        else:
            target.label, target.reason, target.evidence_age_us = _OBSERVED, _MEASURED, report.evidence_age_us
