"""Labels of an area's settings: each report is tested against what the flows and voltages show."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.columns import Columns
from gridtwin.estimation.compilation import compile_entry
from gridtwin.estimation.measurements.settings import ReportedSettings
from gridtwin.estimation.network.layout import Structure, Tables
from gridtwin.estimation.publication.generators import label_generators, list_monitored_units
from gridtwin.estimation.solver.taps import TAP_DTYPE, find_critical_taps
from gridtwin.model.frame import RejectionReason
from gridtwin.model.sensors import ElementType
from gridtwin.model.settings import SETTING_ELEMENT_TYPES, compute_shunt_changes
from gridtwin.model.state import (
    REJECTION_DTYPE,
    SETTING_DTYPE,
    Label,
    Reason,
    SettingKind,
    State,
    ValueFlag,
    concatenate_records,
)
from gridtwin.model.system import System

POSITION_SIGMAS = 4.0
"""A position is possible if its parameter is within this many sigmas of the estimated one."""
TAP_TEST_INTERVAL_US = 1_000_000
"""Between tests of whether an area's taps are critical, each of which takes a solve."""
NO_PARAMETERS = np.zeros(0, SETTING_DTYPE)
_OBSERVED, _MEASURED, _NO_EVIDENCE = int(Label.OBSERVED), int(Reason.MEASURED), int(Reason.NO_EVIDENCE)
_CONFLICT, _CRITICAL = int(ValueFlag.CONFLICT), int(ValueFlag.CRITICAL)


@compile_entry
def label_reports(
    reported: RecordArray,
    is_fresh: BoolArray,
    taps: RecordArray,
    loaded_buses: IndexArray,
    cells: RecordArray,
    rows: RecordArray,
) -> bool:
    """Set `rows` to what is `reported`, and return whether all of that is fresh.

    `loaded_buses` has the bus of each shunt that is beside an injection, and otherwise -1. `cells` is `State.buses`.
    """
    are_all_fresh = True
    for index in range(len(rows)):
        rows[index] = reported[index]
        row, are_all_fresh = rows[index], are_all_fresh and is_fresh[index]
        row.reason = _MEASURED if is_fresh[index] else _NO_EVIDENCE
        if is_fresh[index]:
            row.value, row.sigma, row.label = row.reported_value, 0.0, _OBSERVED
            # At a bus with an injection, only a Q sensor can tell that injection from a shunt.
            row.flags = _CRITICAL * (loaded_buses[index] >= 0 and cells[loaded_buses[index], 3].label != _OBSERVED)
    for tap in taps:
        rows[tap.setting].flags = _CRITICAL * (tap.is_critical and is_fresh[tap.setting])
    return are_all_fresh


@compile_entry
def record_conflicts(rows: RecordArray, since_us: Int64Array, as_of_us: int) -> bool:
    """Update since when each of `rows` has been in conflict, and return whether any is."""
    has_conflict = False
    for index in range(len(rows)):
        since_us[index] = (since_us[index] or as_of_us) if rows[index].flags & _CONFLICT else 0
        has_conflict |= rows[index].flags & _CONFLICT != 0
    return has_conflict


class SettingLabeller:
    def __init__(self, system: System, area: int, reports: ReportedSettings, buses: Columns) -> None:
        """`buses` is the table of the area's `Tables`."""
        self._grid, self._reports, self._buses = system.grid, reports, buses
        self._first_bus = int(system.partition.bus_start[area])
        rows = reports.rows
        self._conflict_since_us = np.zeros(len(rows), np.int64)
        self._bus_index, self._sensors, self._sensor_setting = (
            reports.bus_index,
            reports.sensors,
            reports.sensor_setting,
        )
        taps = np.flatnonzero(rows["kind"] == SettingKind.TAP_POSITION.value)
        self._taps, self._tap_test_period = np.zeros(len(taps), TAP_DTYPE), -1
        self._taps["setting"], self._taps["branch"] = (
            taps,
            rows["element_index"][taps] - system.partition.branch_start[area],
        )
        for name, column in (("changes_shift", system.grid.taps.shift_deg), ("changes_ratio", system.grid.taps.ratio)):
            self._taps[name] = [np.ptp(column[reports.table_rows[tap]]) > 0 for tap in taps]
        is_loaded = (rows["kind"] == SettingKind.SHUNT_STEP.value) & ~system.grid.buses.is_zero_injection[
            self._bus_index
        ]
        self._loaded_buses = np.where(is_loaded, self._bus_index - self._first_bus, -1).astype(np.int32)
        self._units = list_monitored_units(system.grid, rows, self._bus_index, self._first_bus)
        self._shunt_changes: dict[int, tuple[FloatArray, bool]] = {}
        """By setting: the susceptance that each step adds to the model's, and whether no other shunt is at its bus."""
        self._parameters, self._sorted_parameters, self._suspects = NO_PARAMETERS, NO_PARAMETERS, list[int]()
        """The latest estimated parameters, which change only with a conclusion, and what follows from them."""

    def test_taps(self, tables: Tables, structure: Structure, as_of_us: int, is_live: bool) -> None:
        """Call this after a solve. A live attempt keeps the results of the same TAP_TEST_INTERVAL_US."""
        if len(self._taps) == 0:
            return
        period = as_of_us // TAP_TEST_INTERVAL_US if is_live else -1
        if not is_live or period != self._tap_test_period:
            find_critical_taps(tables, structure, self._taps)
        self._tap_test_period = period

    def add_settings(
        self, state: State, as_of_us: int, gateway_status: ByteArray | None, parameters: RecordArray = NO_PARAMETERS
    ) -> State:
        """Return `state` with its settings, and with the sensors whose position the flows contradict as rejected.

        `parameters` (SETTING_DTYPE) are the estimated parameters that differ from the reported or the model's. One that
        not every plausible explanation needs is UNKNOWN. A live attempt passes `gateway_status`, and then withholds
        the reports of silent gateways, as it does their positions.
        """
        reports = self._reports
        if parameters is not self._parameters:
            self._parameters, self._sorted_parameters = parameters, _sort_settings(parameters)
            self._suspects = self._find_suspects(parameters) if len(reports.rows) else []
        parameters = self._sorted_parameters
        if len(reports.rows) == 0:
            return replace(state, settings=concatenate_records([parameters])) if len(parameters) else state
        rows = np.zeros(len(reports.rows), SETTING_DTYPE)
        are_all_fresh = label_reports(reports.rows, reports.is_fresh, self._taps, self._loaded_buses, state.buses, rows)
        for index in self._suspects:
            self._test_position(rows, index, self._parameters)
        label_generators(self._units, self._buses, state.buses, state.energized, rows)
        if gateway_status is not None and (is_silent := reports.find_silent_rows(gateway_status)).any():
            is_silent &= rows["label"] == _OBSERVED
            rows[["value", "sigma", "label", "reason", "flags"]][is_silent] = np.nan, np.nan, 0, _NO_EVIDENCE, 0
        rejections = state.rejections
        if record_conflicts(rows, self._conflict_since_us, as_of_us):
            rejections = self._add_rejections(rejections, rows["flags"] & _CONFLICT != 0)
        if not are_all_fresh:
            parameters = _sort_settings(self._add_free_shunts(parameters, state))
        rows = concatenate_records([rows, parameters]) if len(parameters) else rows
        return State(state.buses, state.energized, state.branches, state.breakers, rejections, rows)

    def _add_free_shunts(self, parameters: RecordArray, state: State) -> RecordArray:
        """List as unknown each shunt that keeps the published reactive injection of its bus from balancing."""
        is_free = self._buses["is_shunt_free"][: len(state.buses)] & (state.buses["label"][:, 3] != Label.UNKNOWN.value)
        shunts = np.zeros(np.count_nonzero(is_free), SETTING_DTYPE)
        shunts["kind"], shunts["element_index"] = SettingKind.SHUNT_MVAR, self._first_bus + np.flatnonzero(is_free)
        shunts["value"] = shunts["sigma"] = shunts["reported_value"] = np.nan
        shunts["reason"] = Reason.UNOBSERVABLE
        is_shunt = parameters["kind"] == SettingKind.SHUNT_MVAR.value
        is_replaced = is_shunt & np.isin(parameters["element_index"], shunts["element_index"])
        return concatenate_records([parameters[~is_replaced], shunts])

    def _find_suspects(self, parameters: RecordArray) -> list[int]:
        """Return the taps and shunts at whose branch or bus a parameter is in doubt."""
        kind, rows = parameters["kind"], self._reports.rows
        if (kind == SettingKind.REACTANCE_PU.value).all():
            return []
        branches = parameters["element_index"][
            (kind == SettingKind.TAP_RATIO.value) | (kind == SettingKind.PHASE_SHIFT_DEG.value)
        ]
        buses = parameters["element_index"][SETTING_ELEMENT_TYPES[kind] == ElementType.BUS.value]
        is_suspect = (rows["kind"] == SettingKind.TAP_POSITION.value) & np.isin(rows["element_index"], branches)
        is_suspect |= (rows["kind"] == SettingKind.SHUNT_STEP.value) & np.isin(self._bus_index, buses)
        return list(np.flatnonzero(is_suspect).tolist())

    def _tabulate_parameters(self, index: int) -> tuple[int, dict[SettingKind, FloatArray], bool]:
        """Return a setting's branch or bus, its parameters at each position, and whether only it can change them."""
        grid, reports = self._grid, self._reports
        table_rows = reports.table_rows[index]
        if reports.rows["kind"][index] == SettingKind.TAP_POSITION.value:
            columns = {SettingKind.TAP_RATIO: grid.taps.ratio, SettingKind.PHASE_SHIFT_DEG: grid.taps.shift_deg}
            tables = {kind: column[table_rows] for kind, column in columns.items()}
            return int(reports.rows["element_index"][index]), tables, True
        bus, steps = int(self._bus_index[index]), grid.shunt_steps
        is_other = (reports.rows["kind"] == SettingKind.SHUNT_STEP.value) & (self._bus_index == bus)
        is_other[index] = False
        others = compute_shunt_changes(steps, reports.find_reported_rows(is_other)).imag.sum() if is_other.any() else 0
        if index not in self._shunt_changes:  # These take passes over the whole grid's shunts.
            is_alone = np.count_nonzero(steps.is_initial & (steps.bus_index == bus)) == 1
            self._shunt_changes[index] = compute_shunt_changes(steps, table_rows).imag, bool(is_alone)
        changes, is_alone = self._shunt_changes[index]
        susceptance = grid.buses.shunt_susceptance_pu[bus] + others + changes
        return bus, {SettingKind.SHUNT_MVAR: susceptance * grid.base_mva}, is_alone

    def _test_position(self, rows: RecordArray, index: int, parameters: RecordArray) -> None:
        element_index, tables, is_alone = self._tabulate_parameters(index)
        positions, row = self._reports.positions[index], rows[index : index + 1]
        is_possible, is_certain = np.ones(len(positions), np.bool_), True
        for kind, values in tables.items():
            found = parameters[(parameters["kind"] == kind) & (parameters["element_index"] == element_index)]
            if len(found) and np.ptp(values) > 0:
                is_certain &= found["label"][0] != Label.UNKNOWN.value
                is_possible &= ~(np.abs(values - found["value"][0]) > POSITION_SIGMAS * found["sigma"][0])
        is_fresh, is_selected = self._reports.is_fresh[index], np.ones(1, np.bool_)
        if (
            is_fresh
            and SettingKind.SHUNT_MVAR in tables
            and self._buses["has_unknown_shunt"][element_index - self._first_bus]
        ):
            row["flags"] = ValueFlag.CRITICAL.value  # Another shunt at its bus can explain any difference.
            return
        if is_certain and is_fresh and is_possible[positions == row["reported_value"]].any():
            return
        if is_certain and is_alone and is_possible.sum() == 1:
            _set_values(row, is_selected, positions[is_possible], Label.INFERRED, Reason.INFERRED_FROM_FLOWS)
        elif is_fresh:
            _set_values(row, is_selected, np.nan, Label.UNKNOWN, Reason.CONTRADICTED)
        row["flags"] = ValueFlag.CONFLICT.value * (is_certain and is_alone and is_fresh)

    def _add_rejections(self, rejections: RecordArray, is_conflict: BoolArray) -> RecordArray:
        is_new = is_conflict[self._sensor_setting] & ~np.isin(self._sensors, rejections["sensor_index"])
        added = np.zeros(np.count_nonzero(is_new), REJECTION_DTYPE)
        added["sensor_index"], added["reason"] = self._sensors[is_new], RejectionReason.CONTRADICTED_BY_FLOWS
        added["since_us"] = self._conflict_since_us[self._sensor_setting[is_new]]
        merged = np.concatenate([rejections, added], dtype=REJECTION_DTYPE)
        return merged[np.argsort(merged["sensor_index"])]


def _set_values(
    rows: RecordArray, is_selected: BoolArray, value: RecordArray | float, label: Label, reason: Reason
) -> None:
    if is_selected.any():
        np.copyto(rows["value"], value, where=is_selected)
        rows["sigma"][is_selected] = np.nan if label == Label.UNKNOWN.value else 0.0
        rows["label"][is_selected], rows["reason"][is_selected] = label.value, reason.value


def _sort_settings(settings: RecordArray) -> RecordArray:
    return settings.take(np.lexsort((settings["element_index"], settings["kind"])))
