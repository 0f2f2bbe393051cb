"""Enforces the definitions of the labels on a finished state, whatever the earlier stages did.

Every live version, past state and offline estimate passes this check last. It compares the state with the unfiltered
frame, and makes unknown each value whose label claims evidence that the frame lacks. See journal/final-checks.md.
"""

import math

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_inline, widen_integer
from gridtwin.estimation.network.layout import TIE_END_DTYPE, TIE_P_OBSERVED, StateTables
from gridtwin.estimation.publication.cells import (
    CELLS_PER_ELEMENT,
    LOADING_COLUMN,
    NO_ROW,
    SETTING_KEY_STRIDE,
    VOLTAGE_COLUMN,
    CellIndex,
)
from gridtwin.model.frame import NO_AGE_US, Evidence, QuantityFlag
from gridtwin.model.sensors import MAX_READING_AGE_US, Position
from gridtwin.model.state import Label, Reason, State, ValueFlag

_UNKNOWN, _OBSERVED = int(Label.UNKNOWN), int(Label.OBSERVED)
_NO_EVIDENCE, _NOT_CONVERGED = int(Reason.NO_EVIDENCE), int(Reason.NOT_CONVERGED)
_OVERRIDE, _BREAKER_OPEN = int(Reason.OVERRIDE), int(Reason.BREAKER_OPEN)
_FRESH, _OVERRIDE_EVIDENCE = int(Evidence.FRESH), int(Evidence.OVERRIDE)
_OPEN, _CLOSED, _CRITICAL = int(Position.OPEN), int(Position.CLOSED), int(ValueFlag.CRITICAL)
_DISPUTED = int(QuantityFlag.DISPUTED)
_NO_TIES = np.zeros(0, TIE_END_DTYPE)


@compile_inline
def withhold_value(target: RecordArray, reason: int) -> None:
    """Make a record of ANALOG_DTYPE or SETTING_DTYPE unknown."""
    target["value"] = target["sigma"] = math.nan
    target["label"], target["reason"], target["flags"] = _UNKNOWN, reason, 0


@compile_inline
def withhold_row(values: RecordArray, reason: int) -> None:
    """Make the known values in a row of `State.buses` or `State.branches` unknown."""
    for column in range(len(values)):
        if values[column].label != _UNKNOWN:
            withhold_value(values[column], reason)


@compile_inline
def withhold_position(breaker: RecordArray, reason: int) -> None:
    breaker["position"], breaker["label"], breaker["reason"], breaker["flags"] = 0, _UNKNOWN, reason, 0
    breaker["evidence_age_us"] = NO_AGE_US


@compile_inline
def withhold_open_flows(branch: RecordArray, reason: int) -> None:
    """Withhold the flows of a row of `State.branches` that are zero only because a breaker is open."""
    for column in range(CELLS_PER_ELEMENT):
        if branch[column].reason == _BREAKER_OPEN:
            withhold_value(branch[column], reason)


@compile_inline
def _has_reading(index: CellIndex, quantities: RecordArray, row: int) -> bool:
    if row == NO_ROW:
        return False
    if quantities[row].flags & _DISPUTED:  # In a burst of noise, the last clean reading counts until it expires.
        return True
    return bool(math.isfinite(quantities[row].value) and quantities[row].newest_age_us <= index.max_ages_us[row])


@compile_inline
def _check_value(target: RecordArray, has_reading: bool) -> bool:
    """Return whether `target` broke a rule."""
    if target["label"] == _UNKNOWN:
        has_number = not (math.isnan(target["value"]) and math.isnan(target["sigma"]))
        target["value"] = target["sigma"] = math.nan
        return has_number
    if not (math.isfinite(target["value"]) and 0 <= target["sigma"] < math.inf):
        withhold_value(target, _NOT_CONVERGED)
    elif target["label"] == _OBSERVED and not has_reading:
        withhold_value(target, _NO_EVIDENCE)
    return bool(target["label"] == _UNKNOWN)


@compile_inline
def _is_position_founded(breaker: RecordArray, report: RecordArray, max_age_us: int) -> bool:
    if breaker["position"] not in (_OPEN, _CLOSED):
        return False
    is_reported = breaker["position"] == report["position"]
    if breaker["label"] == _OBSERVED:
        return bool(is_reported and report["evidence"] == _FRESH and report["evidence_age_us"] <= MAX_READING_AGE_US)
    if breaker["reason"] == _OVERRIDE:
        return bool(is_reported and report["evidence"] == _OVERRIDE_EVIDENCE)
    return bool(breaker["evidence_age_us"] <= max_age_us)


@compile_entry
def check_labels(
    index: CellIndex,
    state: StateTables,
    settings: RecordArray,
    quantities: RecordArray,
    reports: RecordArray,
    tie_table: RecordArray,
) -> int:
    """Change `state` and its `settings` in place, and return the number of values that broke a rule.

    `quantities`, with those of the settings, and `reports` are the frame's tables.
    """
    (buses, energized, branches, breakers), count = state, 0
    for row in range(len(breakers)):
        breaker, branch = breakers[row], index.breaker_branches[row]
        if breaker.label == _UNKNOWN:
            count += breaker.position != 0
            breaker.position, breaker.flags = 0, breaker.flags & ~_CRITICAL
        elif not _is_position_founded(breaker, reports[row], index.max_age_us):
            if breaker.position == _OPEN and branch != NO_ROW:
                withhold_open_flows(branches[branch], _NO_EVIDENCE)
            withhold_position(breaker, _NO_EVIDENCE)
            count += 1
    for bus in range(len(buses)):
        for column in range(CELLS_PER_ELEMENT):
            has_reading = _has_reading(index, quantities, index.cell_rows[CELLS_PER_ELEMENT * bus + column])
            count += _check_value(buses[bus, column], has_reading)
            if column == VOLTAGE_COLUMN and energized[bus].label == _OBSERVED and not has_reading:
                energized[bus].value, energized[bus].label, energized[bus].reason = 0, _UNKNOWN, _NO_EVIDENCE
                count += 1
        if energized[bus].label == _UNKNOWN:
            energized[bus].flags = energized[bus].evidence_age_us = 0
    for branch in range(len(branches)):
        loading, first_cell = branches[branch, LOADING_COLUMN], CELLS_PER_ELEMENT * (len(buses) + branch)
        count += _check_value(loading, False)
        for column in range(CELLS_PER_ELEMENT):
            has_reading = _has_reading(index, quantities, index.cell_rows[first_cell + column])
            if column >= 2 and index.far_slots[branch] != NO_ROW:
                far_end = tie_table[index.far_slots[branch]]
                has_reading = far_end.flags & TIE_P_OBSERVED << column - 2 != 0 and far_end.age_us <= index.max_age_us
            count += _check_value(branches[branch, column], has_reading)
            if branches[branch, column].label == _UNKNOWN and loading.label != _UNKNOWN:
                withhold_value(loading, branches[branch, column].reason)
    for setting in settings:
        key = SETTING_KEY_STRIDE * widen_integer(setting.kind) + setting.element_index
        position = np.searchsorted(index.setting_keys, key)
        has_sensor = position < len(index.setting_keys) and index.setting_keys[position] == key
        count += _check_value(setting, has_sensor and _has_reading(index, quantities, index.setting_rows[position]))
    return count


def enforce_label_rules(index: CellIndex, state: State, quantities: RecordArray, reports: RecordArray) -> int:
    """Like `check_labels`, for the whole grid."""
    tables = state.buses, state.energized, state.branches, state.breakers
    return check_labels(index, tables, state.settings, quantities, reports, _NO_TIES)
