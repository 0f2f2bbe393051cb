"""Labels of an area's settings: each report is tested against what the flows and voltages show."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, RecordArray
from gridtwin.estimation.measurements.settings import ReportedSettings
from gridtwin.estimation.network.layout import Structure, Tables
from gridtwin.estimation.solver.taps import is_tap_critical
from gridtwin.model.frame import RejectionReason
from gridtwin.model.generation import OUTPUT_SIGMAS, POWER_RESOLUTION_PU, estimate_generation, sum_scheduled_generation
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


class SettingLabeller:
    def __init__(self, system: System, area: int, reports: ReportedSettings, buses: RecordArray) -> None:
        """`buses` is the table of the area's `Tables`."""
        self._grid, self._reports, self._buses = system.grid, reports, buses
        self._first_bus = int(system.partition.bus_start[area])
        rows = reports.rows
        self._conflict_since_us = np.zeros(len(rows), np.int64)
        self._taps = np.flatnonzero(rows["kind"] == SettingKind.TAP_POSITION.value)
        self._tap_branches = (rows["element_index"][self._taps] - system.partition.branch_start[area]).tolist()
        columns = system.grid.taps.shift_deg, system.grid.taps.ratio
        self._is_adjustable = [
            np.ptp([item[reports.table_rows[tap]] for item in columns], axis=1) > 0 for tap in self._taps
        ]
        self._is_tap_critical, self._tap_test_period = np.zeros(len(self._taps), np.bool_), -1
        if len(rows) == 0:
            return
        self._bus_index, self._sensors, self._sensor_setting = (
            reports.bus_index,
            reports.sensors,
            reports.sensor_setting,
        )
        is_loaded = ~system.grid.buses.is_zero_injection[self._bus_index]
        self._loaded_shunts = np.flatnonzero((rows["kind"] == SettingKind.SHUNT_STEP.value) & is_loaded)
        generators = system.grid.generators
        self._statuses = np.flatnonzero(rows["kind"] == SettingKind.GENERATOR_STATUS.value)
        self._generator_buses, self._status_bus = np.unique(self._bus_index[self._statuses], return_inverse=True)
        self._scheduled_mw = sum_scheduled_generation(system.grid)[self._generator_buses]
        load_p_mw = system.grid.buses.load_p_mw[self._generator_buses]
        self._has_load = (load_p_mw != 0) | (system.grid.buses.load_q_mvar[self._generator_buses] != 0)
        self._has_negative_load = load_p_mw < 0
        monitored = rows["element_index"][self._statuses]
        self._min_p_mw = generators.min_p_mw[monitored]
        self._max_p_mw = np.maximum(generators.max_p_mw, generators.p_mw)[monitored].clip(0, 1e9)
        has_other = np.isin(self._generator_buses, np.delete(generators.bus_index, monitored))
        self._has_unmonitored_source = has_other[self._status_bus]

    def test_taps(self, tables: Tables, structure: Structure, as_of_us: int, is_live: bool) -> None:
        """Call this after a solve. A live attempt keeps the results of the same TAP_TEST_INTERVAL_US."""
        if len(self._taps) == 0:
            return
        period = as_of_us // TAP_TEST_INTERVAL_US if is_live else -1
        if not is_live or period != self._tap_test_period:
            self._is_tap_critical[:] = [
                is_tap_critical(tables, structure, *tap)
                for tap in zip(self._tap_branches, self._is_adjustable, strict=True)
            ]
        self._tap_test_period = period

    def add_settings(self, state: State, as_of_us: int, parameters: RecordArray = NO_PARAMETERS) -> State:
        """Return `state` with its settings, and with the sensors whose position the flows contradict as rejected.

        `parameters` (SETTING_DTYPE) are the estimated parameters that differ from the reported or the model's. One that
        not every plausible explanation needs is UNKNOWN.
        """
        reports = self._reports
        if len(reports.rows) == 0:
            return replace(state, settings=_sort_settings(parameters)) if len(parameters) else state
        rows = concatenate_records([reports.rows])
        rows["reason"] = Reason.NO_EVIDENCE.value
        _set_values(rows, reports.is_fresh, rows["reported_value"], Label.OBSERVED, Reason.MEASURED)
        rows["flags"][self._taps] = ValueFlag.CRITICAL.value * (self._is_tap_critical & reports.is_fresh[self._taps])
        if len(self._loaded_shunts):
            # At a bus with an injection, only a Q sensor can tell that injection from a shunt.
            is_unchecked = (
                state.buses["label"][self._bus_index[self._loaded_shunts] - self._first_bus, 3] != Label.OBSERVED.value
            )
            rows["flags"][self._loaded_shunts] = ValueFlag.CRITICAL.value * (
                is_unchecked & reports.is_fresh[self._loaded_shunts]
            )
        for index in self._find_suspects(parameters):
            self._test_position(rows, index, parameters)
        if len(self._statuses):
            statuses = rows.take(self._statuses)
            self._test_generators(statuses, state)
            rows.put(self._statuses, statuses)

        is_conflict = rows["flags"] & ValueFlag.CONFLICT.value != 0
        since_us = self._conflict_since_us
        since_us[:] = np.where(since_us == 0, as_of_us, since_us) * is_conflict
        rejections = self._add_rejections(state.rejections, is_conflict) if is_conflict.any() else state.rejections
        if not reports.is_fresh.all():
            parameters = self._add_free_shunts(parameters, state)
        if len(parameters):
            rows = concatenate_records([rows, _sort_settings(parameters)])
        return replace(state, settings=rows, rejections=rejections)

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
        others = compute_shunt_changes(steps, reports.find_reported_rows(is_other)).imag.sum()
        susceptance = grid.buses.shunt_susceptance_pu[bus] + others + compute_shunt_changes(steps, table_rows).imag
        is_alone = np.count_nonzero(steps.is_initial & (steps.bus_index == bus)) == 1
        return bus, {SettingKind.SHUNT_MVAR: susceptance * grid.base_mva}, bool(is_alone)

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

    def _test_generators(self, rows: RecordArray, state: State) -> None:
        """Compare the statuses with each bus's generation, which the limits of the units that are online bound."""
        bus, local_buses = self._status_bus, self._generator_buses - self._first_bus
        generation = estimate_generation(
            self._grid, self._generator_buses, state.buses.take(local_buses, axis=0), self._scheduled_mw
        )
        p_mw, tolerance_mw, is_idle = (column[bus] for column in generation)
        energized = state.energized.take(local_buses[bus])
        is_dead = (energized["label"] != Label.UNKNOWN.value) & (energized["value"] == 0)
        is_online, is_offline = rows["value"] == 1, rows["value"] == 0

        def sum_by_bus(values: FloatArray | BoolArray) -> FloatArray:
            return np.asarray(np.bincount(bus, values)[bus], np.float64)

        is_alone = (sum_by_bus(np.ones(len(bus))) == 1) & ~self._has_unmonitored_source
        # A schedule determines nothing. Beside a load, the injection is only a lower bound of the generation.
        is_exact, cells = ~self._has_load[bus], state.buses[local_buses[bus], 2]
        margin_mw = 2 * (OUTPUT_SIGMAS * cells["sigma"] + POWER_RESOLUTION_PU * self._grid.base_mva)
        min_p_mw = np.where(self._has_negative_load[bus], -np.inf, cells["value"] - margin_mw)
        is_pumping = is_exact & (self._min_p_mw < 0) & (p_mw < -margin_mw)
        has_output = is_alone & ((min_p_mw > 0) | is_pumping) & ~is_dead
        # A unit without a minimum output may be online at 0 MW, so an idle bus only puts its report in doubt.
        # So may any unit in an island, whose load sets its output.
        # `had_slack` also counts the paths over undecided breakers, and `has_reference` does not.
        is_connected = (self._buses["had_slack"][local_buses] & self._buses["has_reference"][local_buses])[bus]
        has_minimum = (self._min_p_mw > 2 * tolerance_mw) & is_connected
        is_stopped = is_dead | (is_exact & is_idle & has_minimum)
        is_too_low = is_exact & (p_mw + margin_mw < sum_by_bus(np.where(is_online, self._min_p_mw, 0)) / 2)
        is_too_high = min_p_mw > 1.5 * sum_by_bus(self._max_p_mw * ~is_offline)
        is_doubted = (is_online & is_idle) | (is_online & is_too_low & ~is_alone & ~self._has_unmonitored_source)
        is_doubted |= is_offline & is_too_high & ~self._has_unmonitored_source
        _set_values(rows, is_doubted, np.nan, Label.UNKNOWN, Reason.CONTRADICTED)
        # Generation that the model nets with the load can make a bus export, so that only puts a report in doubt.
        is_running = has_output & is_exact
        _set_values(rows, is_running & ~is_online, 1, Label.INFERRED, Reason.INFERRED_FROM_FLOWS)
        _set_values(rows, is_stopped & ~is_offline, 0, Label.INFERRED, Reason.INFERRED_FROM_FLOWS)
        # The unit's own breaker may well be closed on a de-energized bus.
        is_conflict = (is_running & is_offline) | (is_stopped & is_online & ~is_dead)
        is_unchecked = np.isnan(p_mw) | np.where(is_exact, is_online & (np.abs(p_mw) <= tolerance_mw), ~has_output)
        is_unchecked &= rows["label"] == Label.OBSERVED.value
        rows["flags"] = ValueFlag.CONFLICT.value * is_conflict + ValueFlag.CRITICAL.value * is_unchecked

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
