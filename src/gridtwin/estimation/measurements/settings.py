"""An area's reported tap positions, shunt steps and generator statuses, and the parameters that follow from them."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, RecordArray
from gridtwin.model.frame import Frame
from gridtwin.model.grid import Branches
from gridtwin.model.settings import (
    TAP_PARAMETERS,
    compute_shunt_changes,
    count_setting_quantities,
    create_unknown_settings,
)
from gridtwin.model.state import SettingKind
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows, select_rows

MAX_ROUNDING_ERROR = 0.25
"""A reading that is further from an integer, such as that of a tap changer in motion, gives no position."""


class NominalParameters(NamedTuple):
    """The parameters of the branches and buses whose reported setting has changed. Indices are the `System`'s."""

    branch_index: IndexArray
    branches: Branches
    bus_index: IndexArray
    shunt_admittance_pu: ComplexArray


class ReportedSettings:
    """The settings of one area that have a sensor. Each keeps its last reported position as the estimator's prior."""

    def __init__(self, system: System, area: int) -> None:
        self._grid = grid = system.grid
        stop = int(system.partition.quantity_start[area + 1])
        self.quantity_rows = np.arange(stop - count_setting_quantities(system, area), stop, dtype=np.int32)
        self.rows: RecordArray = create_unknown_settings(system, self.quantity_rows)
        """SETTING_DTYPE. Only `reported_value` changes."""
        self.is_fresh: BoolArray = np.zeros(len(self.rows), np.bool_)
        """Where the latest frame has a usable reading of a position that exists."""
        self.table_rows = [self._list_table_rows(*row) for row in self.rows[["kind", "element_index"]].tolist()]
        """For each setting, its rows in `grid.taps` or `grid.shunt_steps`."""
        tables = {SettingKind.TAP_POSITION: grid.taps.position, SettingKind.SHUNT_STEP: grid.shunt_steps.step}
        self.positions = [
            tables[kind][rows] if kind in tables else np.arange(2)
            for kind, rows in zip(self.rows["kind"].tolist(), self.table_rows, strict=True)
        ]
        self._applied: FloatArray = np.full(len(self.rows), np.nan)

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

    def adopt_reports(self, settings: RecordArray) -> None:
        """Continue from the `settings` of a state that another worker published."""
        keys = [table["element_index"] * len(SettingKind) + table["kind"] for table in (settings, self.rows)]
        source, is_found = find_rows(keys[0], keys[1])
        self.rows["reported_value"][is_found] = settings["reported_value"][source[is_found]]

    def load_frame(self, frame: Frame) -> tuple[Frame, NominalParameters | None]:
        """Return `frame` without the settings' quantities, and the parameters that have changed, if any."""
        if len(self.rows) == 0:
            return frame, None
        value, reported = frame.quantities["value"][-len(self.rows) :], self.rows["reported_value"]
        position = np.rint(value)
        self.is_fresh = np.abs(value - position) <= MAX_ROUNDING_ERROR
        for index in np.flatnonzero(self.is_fresh & (position != reported)):
            self.is_fresh[index] = position[index] in self.positions[index]
        reported[self.is_fresh] = position[self.is_fresh]
        is_changed = (reported != self._applied) & ~np.isnan(reported)
        self._applied[:] = reported
        is_changed &= self.rows["kind"] != SettingKind.GENERATOR_STATUS
        parameters = self._compute_parameters(is_changed) if is_changed.any() else None
        return replace(frame, quantities=frame.quantities[: -len(self.rows)]), parameters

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
