"""Remembers the reported changes of taps, shunts and generators, so that no older reading refutes one."""

from functools import cached_property

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, RecordArray
from gridtwin.estimation.alignment.parameters import MODEL_ERROR
from gridtwin.estimation.alignment.sensitivities import compute_regulating_capacities
from gridtwin.estimation.explanations.evidence import SETTING_CHANGE_DTYPE
from gridtwin.estimation.measurements.expiry import MAX_LIVE_SILENCE_US
from gridtwin.estimation.measurements.settings import ReportedSettings
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.parameters import MAX_CONFIRMATION_DELAY_US
from gridtwin.model.generation import LOAD_ERROR_FRACTION
from gridtwin.model.state import SettingKind
from gridtwin.model.system import System

CHANGE_HISTORY_DTYPE = np.dtype(
    [
        ("start_us", "i8"),  # The latest time at which the old position was confirmed.
        ("end_us", "i8"),  # The earliest time at which the new one was.
        ("setting", "i4"),
        ("old_position", "f4"),
        ("new_position", "f4"),
        ("injection", "c8"),  # For a generator: the estimate at its bus before the change; 0 without one.
    ]
)


class SettingChanges:
    def __init__(self, system: System, area: int, tables: Tables, settings: ReportedSettings, max_age_us: int) -> None:
        """`max_age_us` is the greatest age at which any reading of the grid counts."""
        self._grid, self._tables, self._settings, self._max_age_us = system.grid, tables, settings, max_age_us
        self._first_bus = int(system.partition.bus_start[area])
        self._first_branch = int(system.partition.branch_start[area])
        self._sensor_gateway = system.sensors.gateway_index[settings.sensors] - system.partition.gateway_start[area]
        self.positions = np.full(len(settings.rows), np.nan)
        """The latest usable report of each setting."""
        self.confirmed_at_us = np.zeros(len(settings.rows), np.int64)
        self.changes = np.zeros(0, CHANGE_HISTORY_DTYPE)
        is_status = settings.rows["kind"] == SettingKind.GENERATOR_STATUS
        self._injection_rows = 2 * (tables.injection_start + settings.bus_index - self._first_bus) * is_status
        self._sampled_at_us = np.zeros(len(settings.rows), np.int64)
        self._samples_pu = np.full((2, len(settings.rows)), np.nan)
        """The estimated P at each unit's bus at two confirmations of its status. The first is older than any delay."""

    @cached_property
    def model_positions(self) -> FloatArray:
        grid, settings = self._grid, self._settings
        is_initial = {
            SettingKind.TAP_POSITION: grid.taps.is_initial,
            SettingKind.SHUNT_STEP: grid.shunt_steps.is_initial,
        }
        elements = settings.rows[["kind", "element_index"]].tolist()
        positions = [
            positions[is_initial[kind][rows].argmax()] if kind in is_initial else grid.generators.is_in_service[element]
            for (kind, element), rows, positions in zip(elements, settings.table_rows, settings.positions, strict=True)
        ]
        return np.array(positions, np.float64)

    @cached_property
    def _capacities_mw(self) -> FloatArray:
        """The regulating capacity of each setting that is a generator's status."""
        rows, capacities_mw = self._settings.rows, np.zeros(len(self._settings.rows))
        is_status = rows["kind"] == SettingKind.GENERATOR_STATUS
        capacities_mw[is_status] = compute_regulating_capacities(self._grid.generators)[
            rows["element_index"][is_status]
        ]
        return capacities_mw

    def remove_invalid_positions(self) -> None:
        """Call this after loading the history of another model, whose settings may have other positions."""
        valid = self._settings.positions
        self.positions[[index for index, item in enumerate(self.positions) if item not in valid[index]]] = np.nan
        changes = self.changes[["setting", "old_position", "new_position"]].tolist()
        self.changes = self.changes[np.array([old in valid[i] and new in valid[i] for i, old, new in changes], bool)]

    def record_changes(self, quantities: RecordArray, as_of_us: int) -> bool:
        """Call this after the settings have loaded the frame of `quantities`. Return whether one has changed."""
        settings = self._settings
        if len(settings.rows) == 0:
            return False
        times_us = np.int64(as_of_us) - quantities["newest_age_us"][-len(settings.rows) :]
        reported = settings.rows["reported_value"]
        changed = np.flatnonzero(settings.is_fresh & (np.abs(reported - self.positions) > 0))
        if len(changed) or len(self.changes):
            new = np.zeros(len(changed), CHANGE_HISTORY_DTYPE)
            new["setting"], new["start_us"], new["end_us"] = changed, self.confirmed_at_us[changed], times_us[changed]
            new["old_position"], new["new_position"] = self.positions[changed], reported[changed]
            new["injection"] = [self._get_injection(setting) for setting in changed.tolist()]
            changes = np.concatenate([self.changes, new])
            ages_us = as_of_us - changes["end_us"]  # Negative if earlier frames follow a checkpoint; they repeat it.
            self.changes = changes[(ages_us >= 0) & (ages_us <= self._max_age_us)]
        np.copyto(self.positions, reported, where=settings.is_fresh)
        np.copyto(self.confirmed_at_us, times_us, where=settings.is_fresh)
        if (is_due := np.abs(self.confirmed_at_us - self._sampled_at_us) > MAX_CONFIRMATION_DELAY_US).any():
            estimates = self._tables.estimates[self._injection_rows[is_due]]
            self._samples_pu[:, is_due] = self._samples_pu[1, is_due], np.where(estimates != 0, estimates, np.nan)
            self._sampled_at_us[is_due] = self.confirmed_at_us[is_due]
        return len(changed) > 0

    def list_generator_changes(self, is_start: bool) -> list[tuple[int, int]]:
        """Return the area's bus and the time of each start of a unit, or of each stop of a bus's last source."""
        if len(self.changes) == 0:
            return []
        grid, settings, results = self._grid, self._settings, []
        is_status = settings.rows["kind"] == SettingKind.GENERATOR_STATUS
        for setting, position, time_us in self.changes[["setting", "new_position", "end_us"]].tolist():
            if not is_status[setting] or position != is_start:
                continue
            bus, is_online = int(settings.bus_index[setting]), grid.generators.is_in_service.copy()
            is_online[settings.rows["element_index"][is_status]] = self.positions[is_status] != 0
            if is_start or not (is_online[grid.generators.bus_index == bus].any() or grid.buses.load_p_mw[bus] < 0):
                results.append((bus - self._first_bus, time_us))
        return results

    def sum_capacity_changes(self) -> FloatArray:
        """Return the regulating capacity, in MW, that the latest usable statuses add to the model's at each bus."""
        settings, generators = self._settings, self._grid.generators
        if len(settings.rows) == 0:
            return np.zeros(self._tables.own_count)
        is_reported = (settings.rows["kind"] == SettingKind.GENERATOR_STATUS) & ~np.isnan(self.positions)
        units = settings.rows["element_index"][is_reported]
        signs = self.positions[is_reported] - generators.is_in_service[units]
        changes_mw = signs * self._capacities_mw[is_reported]
        buses = settings.bus_index[is_reported] - self._first_bus
        return np.bincount(buses, changes_mw, self._tables.own_count).astype(np.float64)

    def _get_injection(self, setting: int) -> complex:
        """Return 0 if the estimate has just moved: a late report may follow the readings of its own effect."""
        if self._settings.rows["kind"][setting] != SettingKind.GENERATOR_STATUS:
            return 0j
        row = self._injection_rows[setting]
        injection = complex(*np.nan_to_num(self._tables.estimates[row : row + 2]))
        has_moved = np.abs(self._samples_pu[:, setting] - injection.real) > MODEL_ERROR * abs(injection)
        return 0j if has_moved.any() else injection

    def list_changes(self, as_of_us: int, gateway_age_us: IndexArray) -> RecordArray:
        """Return the changes (SETTING_CHANGE_DTYPE) of the settings whose report is usable, or has only expired."""
        if len(self.changes) == 0:
            return np.zeros(0, SETTING_CHANGE_DTYPE)
        is_trusted = self._settings.is_fresh.copy()
        is_trusted[self._settings.sensor_setting[gateway_age_us[self._sensor_gateway] > MAX_LIVE_SILENCE_US]] = True
        changes = self.changes[is_trusted[self.changes["setting"]]]
        listed = np.zeros(len(changes), SETTING_CHANGE_DTYPE)
        listed["kind"] = self._settings.rows["kind"][changes["setting"]]
        for name in ("start", "end"):
            listed[f"{name}_age_us"] = np.clip(as_of_us - changes[f"{name}_us"], 0, self._max_age_us)
        for record, change in zip(listed, changes, strict=True):
            record["index"], record["change"], record["sigmas"] = self._measure_change(change)
        return listed

    def _measure_change(self, change: RecordArray) -> tuple[int, complex, float | tuple[float, float]]:
        grid, settings, setting = self._grid, self._settings, int(change["setting"])
        kind, element = settings.rows[["kind", "element_index"]][setting].tolist()
        if kind == SettingKind.GENERATOR_STATUS:
            generators, bus = grid.generators, grid.generators.bus_index[element]
            load = complex(grid.buses.load_p_mw[bus], grid.buses.load_q_mvar[bus]) / grid.base_mva
            output, is_alone = complex(change["injection"]) + load, np.count_nonzero(generators.bus_index == bus) == 1
            if change["new_position"] == 0 and change["injection"] != 0:
                # The sensitivities hold the bus's voltage, so they say little about reactive power without the unit.
                active_sigma = LOAD_ERROR_FRACTION * abs(load) + abs(output.real) * (not is_alone)
                return bus - self._first_bus, -output.real * is_alone, (active_sigma, abs(output) + active_sigma)
            capacity_mw = min(np.nan_to_num(generators.max_p_mw[element]), 10 * grid.base_mva)
            return bus - self._first_bus, 0j, max(capacity_mw, abs(generators.p_mw[element])) / grid.base_mva
        old, new = (
            settings.table_rows[setting][settings.positions[setting] == change[name]].item()
            for name in ("old_position", "new_position")
        )
        if kind == SettingKind.TAP_POSITION:
            taps = grid.taps
            shift_rad = np.radians(taps.shift_deg[new] - taps.shift_deg[old])
            return 2 * (element - self._first_branch), complex(np.log(taps.ratio[new] / taps.ratio[old]), shift_rad), 0
        steps = grid.shunt_steps
        conductance, susceptance = (
            column[new] - column[old] for column in (steps.conductance_pu, steps.susceptance_pu)
        )
        return steps.bus_index[new] - self._first_bus, complex(-conductance, susceptance), 0
