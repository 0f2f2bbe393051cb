"""An area's reported tap positions, shunt steps and generator statuses, and the parameters that follow from them."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, RecordArray
from gridtwin.estimation.measurements.expiry import MAX_LIVE_SILENCE_US
from gridtwin.estimation.network.layout import Tables
from gridtwin.model.frame import Frame
from gridtwin.model.grid import Branches
from gridtwin.model.sensors import MAX_READING_AGE_US, SETTING_KINDS
from gridtwin.model.settings import (
    SETTING_ELEMENT_TYPES,
    TAP_PARAMETERS,
    compute_shunt_changes,
    count_setting_quantities,
    create_unknown_settings,
)
from gridtwin.model.state import SettingKind
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows, select_rows
from gridtwin.model.validation import find_element_buses

MAX_ROUNDING_ERROR = 0.25
"""A reading that is further from an integer, such as that of a tap changer in motion, gives no position."""


class NominalParameters(NamedTuple):
    """The parameters of the branches and buses whose reported setting has changed. Indices are the `System`'s."""

    branch_index: IndexArray
    branches: Branches
    bus_index: IndexArray
    shunt_admittance_pu: ComplexArray


class ReportedSettings:
    """The settings of one area that have a sensor.

    The last usable report gives the nominal parameters. Once it is unusable, they are only a point of linearization.
    """

    def __init__(self, system: System, area: int) -> None:
        self._grid = grid = system.grid
        stop = int(system.partition.quantity_start[area + 1])
        self.quantity_rows = np.arange(stop - count_setting_quantities(system, area), stop, dtype=np.int32)
        self.rows: RecordArray = create_unknown_settings(system, self.quantity_rows)
        """SETTING_DTYPE. Only `reported_value` changes."""
        self.is_fresh: BoolArray = np.zeros(len(self.rows), np.bool_)
        """Where the latest frame has a reading of a position that exists, from a trusted gateway."""
        self.table_rows = [self._list_table_rows(*row) for row in self.rows[["kind", "element_index"]].tolist()]
        """For each setting, its rows in `grid.taps` or `grid.shunt_steps`."""
        tables = {SettingKind.TAP_POSITION: grid.taps.position, SettingKind.SHUNT_STEP: grid.shunt_steps.step}
        self.positions = [
            tables[kind][rows] if kind in tables else np.arange(2)
            for kind, rows in zip(self.rows["kind"].tolist(), self.table_rows, strict=True)
        ]
        self._applied: FloatArray = np.full(len(self.rows), np.nan)
        partition, elements = system.partition, self.rows["element_index"]
        self.bus_index = find_element_buses(grid, SETTING_ELEMENT_TYPES[self.rows["kind"]], elements)
        self._local_index = np.where(
            self.rows["kind"] == SettingKind.TAP_POSITION,
            elements - partition.branch_start[area],
            self.bus_index - partition.bus_start[area],
        )
        gateways = partition.gateway_start[area : area + 2]
        sensors = slice(*system.gateway_sensor_start[gateways])
        self.sensors = sensors.start + np.flatnonzero(np.isin(system.sensors.kind[sensors], SETTING_KINDS))
        self.sensor_setting = system.sensor_target_index[self.sensors] - (stop - len(self.rows))
        """For each of `sensors`, its index in `rows`."""
        self._sensor_gateway = system.sensors.gateway_index[self.sensors] - gateways[0]
        self._is_current: BoolArray = np.zeros(gateways[1] - gateways[0], np.bool_)
        self._may_be_fused: BoolArray = np.zeros(len(self.sensors), np.bool_)
        self._sensor_counts = np.zeros(len(self.rows), np.uint8)
        self.reset()

    def _list_table_rows(self, kind: int, element_index: int) -> IndexArray:
        if kind == SettingKind.TAP_POSITION:
            return np.flatnonzero(self._grid.taps.branch_index == element_index).astype(np.int32)
        if kind == SettingKind.SHUNT_STEP:
            shunt_id = self._grid.shunt_steps.shunt_id
            return np.flatnonzero(shunt_id == shunt_id[element_index]).astype(np.int32)
        return np.zeros(0, np.int32)

    def reset(self) -> None:
        """Forget every report. The caller restores the model's parameters."""
        self.rows["reported_value"] = self._applied[:] = np.nan
        self._is_distrusted, self._marked = np.zeros_like(self._is_current), b""

    def load_frame(self, frame: Frame, is_live: bool) -> tuple[Frame, NominalParameters | None]:
        """Return `frame` without the settings' quantities, and the parameters that have changed, if any."""
        if len(self.rows) == 0:
            return frame, None
        quantities, reported = frame.quantities[-len(self.rows) :], self.rows["reported_value"]
        position, self._sensor_counts = np.rint(quantities["value"]), quantities["sensor_count"]
        self._is_current = frame.gateway_age_us <= (MAX_LIVE_SILENCE_US if is_live else MAX_READING_AGE_US)
        self._may_be_fused = (frame.gateway_age_us <= MAX_READING_AGE_US)[self._sensor_gateway]
        if len(frame.excluded):
            self._may_be_fused &= ~find_rows(frame.excluded["sensor_index"], self.sensors)[1]
        self.is_fresh = (np.abs(quantities["value"] - position) <= MAX_ROUNDING_ERROR) & self._find_trusted_reports()
        for index in np.flatnonzero(self.is_fresh & (position != reported)):
            self.is_fresh[index] = position[index] in self.positions[index]
        reported[self.is_fresh] = position[self.is_fresh]
        is_changed = (reported != self._applied) & ~np.isnan(reported)
        self._applied[:] = reported
        is_changed &= self.rows["kind"] != SettingKind.GENERATOR_STATUS
        parameters = self._compute_parameters(is_changed) if is_changed.any() else None
        return replace(frame, quantities=frame.quantities[: -len(self.rows)]), parameters

    def _find_trusted_reports(self) -> BoolArray:
        """Return the settings whose fused reading includes one from a gateway that is neither silent nor distrusted."""
        is_trusted = (self._is_current & ~self._is_distrusted)[self._sensor_gateway]
        trusted_counts, other_counts = (
            np.bincount(self.sensor_setting, self._may_be_fused & is_counted, len(self.rows))
            for is_counted in (is_trusted, ~is_trusted)
        )
        return np.asarray((trusted_counts > 0) & (self._sensor_counts > other_counts))

    def mark_unknown_settings(self, tables: Tables, has_failed: BoolArray, distrusted_gateways: list[int]) -> bool:
        """Flag the taps and shunts without a usable report in `tables`. Return whether that has changed any flag.

        A report from a gateway that regains trust is usable from the next frame on.
        """
        if len(self.rows) == 0:
            return False
        self._is_distrusted = has_failed.copy()
        self._is_distrusted[[item for item in distrusted_gateways if 0 <= item < len(has_failed)]] = True
        if self._is_distrusted.any():
            self.is_fresh &= self._find_trusted_reports()
        if self._marked == self.is_fresh.tobytes():
            return False
        self._marked, is_changed = self.is_fresh.tobytes(), False
        for table, kind, unknown_name, free_name in (
            (tables.branches, SettingKind.TAP_POSITION, "has_unknown_tap", "is_tap_free"),
            (tables.buses, SettingKind.SHUNT_STEP, "has_unknown_shunt", "is_shunt_free"),
        ):
            is_unknown = np.zeros(len(table), np.bool_)
            is_unknown[self._local_index[(self.rows["kind"] == kind) & ~self.is_fresh]] = True
            is_changed |= bool((is_unknown != table[unknown_name]).any())
            table[free_name] = is_unknown & (table[free_name] | ~table[unknown_name])
            table[unknown_name] = is_unknown
        return is_changed

    def find_reported_rows(self, is_selected: BoolArray) -> IndexArray:
        """Return the table row of the reported position of each selected tap or shunt that has one."""
        reported = self.rows["reported_value"]
        indices = np.flatnonzero(is_selected & ~np.isnan(reported))
        return np.array([self.table_rows[i][self.positions[i] == reported[i]].item() for i in indices], np.int32)

    def _compute_parameters(self, is_changed: BoolArray) -> NominalParameters:
        grid, kind = self._grid, self.rows["kind"]
        taps = select_rows(grid.taps, self.find_reported_rows(is_changed & (kind == SettingKind.TAP_POSITION)))
        branches = select_rows(
            grid.branches, taps.branch_index, **{name: getattr(taps, name) for name in TAP_PARAMETERS}
        )
        # A bus's shunt depends on the steps of all its switched shunts, changed or not.
        is_shunt = kind == SettingKind.SHUNT_STEP
        rows = self.find_reported_rows(is_shunt & (is_changed & is_shunt).any())
        bus_index, position = np.unique(grid.shunt_steps.bus_index[rows], return_inverse=True)
        admittance = grid.buses.shunt_conductance_pu[bus_index] + 1j * grid.buses.shunt_susceptance_pu[bus_index]
        np.add.at(admittance, position, compute_shunt_changes(grid.shunt_steps, rows))
        return NominalParameters(taps.branch_index, branches, bus_index, admittance)
