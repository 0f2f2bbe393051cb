"""Edits of a model that leave the physical grid as it is, so that one ground truth holds before and after them.

New rows go to the front of their tables, which shifts the position of every other row.
"""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from gridtwin.arrays import BoolArray
from gridtwin.model.grid import BranchKind, Grid
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, SensorKind, Sensors
from gridtwin.model.tables import concatenate_tables, encode_text, invert_permutation, join_text, select_rows


def _create_row(table: Any, **values: Any) -> Any:
    """Return the first row of `table` with `values`."""
    columns = {
        name: encode_text([value]) if isinstance(value, str) else np.array([value], getattr(table, name).dtype)
        for name, value in values.items()
    }
    return select_rows(table, np.zeros(1, np.int32), **columns)


def _set_cell(table: Any, row: int, **values: Any) -> Any:
    columns = {name: getattr(table, name).copy() for name in values}
    for name, value in values.items():
        columns[name][row] = value
    return replace(table, **columns)


@dataclass(frozen=True)
class EditedModel:
    grid: Grid
    sensors: Sensors

    def find_bus(self, bus_id: int) -> int:
        return int(np.flatnonzero(self.grid.buses.id == bus_id)[0])

    def find_branch(self, branch_id: int) -> int:
        return int(np.flatnonzero(self.grid.branches.id == branch_id)[0])

    def add_bus(self, bus_id: int, neighbour_id: int) -> "EditedModel":
        """Add a bus without load, in a substation of its own beside that of `neighbour_id`."""
        grid, neighbour = self.grid, self.find_bus(neighbour_id)
        location = select_rows(grid.substations, grid.buses.substation_index[[neighbour]])
        substation = replace(location, name=encode_text([f"New {bus_id}"]), x_km=location.x_km + 1)
        zeros = dict.fromkeys(("shunt_conductance_pu", "shunt_susceptance_pu", "load_p_mw", "load_q_mvar"), 0.0)
        bus = _create_row(
            grid.buses,
            id=bus_id,
            name=f"New {bus_id}",
            substation_index=len(grid.substations),
            base_kv=grid.buses.base_kv[neighbour],
            is_zero_injection=True,
            is_slack=False,
            **zeros,
        )
        grid = replace(grid, substations=concatenate_tables([grid.substations, substation]))
        return replace(self, grid=grid)._replace_buses(
            concatenate_tables([bus, grid.buses]), np.arange(len(grid.buses)) + 1
        )

    def remove_bus(self, bus_id: int) -> "EditedModel":
        """The bus must have no branch and no sensor."""
        is_kept = self.grid.buses.id != bus_id
        return self._replace_buses(select_rows(self.grid.buses, is_kept), np.cumsum(is_kept) - 1)

    def add_open_line(self, branch_id: int, from_id: int, to_id: int, reactance_pu: float = 0.05) -> "EditedModel":
        branches = self.grid.branches
        zeros = {f"{end}_{name}_pu": 0.0 for end in ("from", "to") for name in ("conductance", "susceptance")}
        line = _create_row(
            branches,
            id=branch_id,
            name=f"New {branch_id}",
            kind=BranchKind.LINE,
            from_bus_index=self.find_bus(from_id),
            to_bus_index=self.find_bus(to_id),
            resistance_pu=0.0,
            reactance_pu=reactance_pu,
            ratio=1.0,
            shift_deg=0.0,
            rating_mva=100.0,
            is_from_closed=False,
            is_to_closed=False,
            **zeros,
        )
        return self._replace_branches(concatenate_tables([line, branches]), np.arange(len(branches)) + 1)

    def remove_branch(self, branch_id: int) -> "EditedModel":
        row, sensors = self.find_branch(branch_id), self.sensors
        model = self.remove_sensors(
            (ELEMENT_TYPES[sensors.kind] == ElementType.BRANCH) & (sensors.element_index == row)
        )
        is_kept = self.grid.branches.id != branch_id
        return model._replace_branches(select_rows(self.grid.branches, is_kept), np.cumsum(is_kept) - 1)

    def change_branch(self, branch_id: int, **values: Any) -> "EditedModel":
        branches = _set_cell(self.grid.branches, self.find_branch(branch_id), **values)
        return replace(self, grid=replace(self.grid, branches=branches))

    def change_bus(self, bus_id: int, **values: Any) -> "EditedModel":
        return replace(self, grid=replace(self.grid, buses=_set_cell(self.grid.buses, self.find_bus(bus_id), **values)))

    def renumber_branches(self) -> "EditedModel":
        """Make each ID the branch's row number, as in a MATPOWER case. Branches keep the order of their IDs."""
        rank = invert_permutation(np.argsort(self.grid.branches.id))
        return replace(
            self, grid=replace(self.grid, branches=replace(self.grid.branches, id=rank.astype(np.int64) + 1))
        )

    def add_sensor(
        self, sensor_id: str, gateway_id: str, kind: SensorKind, element_id: int, sigma: float
    ) -> "EditedModel":
        """Add a periodic sensor, at the from end of a branch. A gateway that does not exist is added too."""
        sensors = self.sensors
        if gateway_id.encode() not in sensors.gateway_id:
            sensors = replace(
                sensors,
                gateway_id=np.concatenate([encode_text([gateway_id]), sensors.gateway_id]),
                gateway_flush_interval_s=np.append(np.nan, sensors.gateway_flush_interval_s),
                gateway_index=sensors.gateway_index + 1,
            )
        row = _create_row(
            sensors,
            id=sensor_id,
            gateway_index=np.flatnonzero(sensors.gateway_id == gateway_id.encode())[0],
            kind=kind,
            element_index=(self.find_bus if ELEMENT_TYPES[kind] == ElementType.BUS else self.find_branch)(element_id),
            side=0,
            sigma=sigma,
            is_on_change=False,
            scan_period_s=np.nan,
            deadband=np.nan,
        )
        return replace(self, sensors=sensors)._insert_sensors(row)

    def copy_sensors(self, is_copied: BoolArray) -> "EditedModel":
        """Add a second sensor like each of those selected."""
        ids = join_text(self.sensors.id[is_copied], b"-copy")
        return self._insert_sensors(select_rows(self.sensors, is_copied, id=ids))

    def _insert_sensors(self, added: Sensors) -> "EditedModel":
        rest = replace(self.sensors, gateway_id=added.gateway_id[:0], gateway_flush_interval_s=np.zeros(0))
        return replace(self, sensors=concatenate_tables([added, rest]))

    def change_sensor(self, sensor_id: str, **values: Any) -> "EditedModel":
        row = int(np.flatnonzero(self.sensors.id == sensor_id.encode())[0])
        return replace(self, sensors=_set_cell(self.sensors, row, **values))

    def remove_sensors(self, is_removed: BoolArray) -> "EditedModel":
        """A gateway goes with its last sensor."""
        sensors = select_rows(self.sensors, ~is_removed)
        used, gateway_index = np.unique(sensors.gateway_index, return_inverse=True)
        columns = {name: getattr(sensors, name)[used] for name in ("gateway_id", "gateway_flush_interval_s")}
        return replace(self, sensors=replace(sensors, gateway_index=gateway_index.astype(np.int32), **columns))

    def _replace_buses(self, buses: Any, new_index: Any) -> "EditedModel":
        grid, new_index = self.grid, new_index.astype(np.int32)
        ends = {name: new_index[getattr(grid.branches, name)] for name in ("from_bus_index", "to_bus_index")}
        grid = replace(
            grid,
            buses=buses,
            branches=replace(grid.branches, **ends),
            generators=replace(grid.generators, bus_index=new_index[grid.generators.bus_index]),
            shunt_steps=replace(grid.shunt_steps, bus_index=new_index[grid.shunt_steps.bus_index]),
        )
        return EditedModel(grid, self._move_sensors(ElementType.BUS, new_index))

    def _replace_branches(self, branches: Any, new_index: Any) -> "EditedModel":
        taps = replace(self.grid.taps, branch_index=new_index[self.grid.taps.branch_index].astype(np.int32))
        return EditedModel(
            replace(self.grid, branches=branches, taps=taps), self._move_sensors(ElementType.BRANCH, new_index)
        )

    def _move_sensors(self, element_type: ElementType, new_index: Any) -> Sensors:
        element_index = self.sensors.element_index.copy()
        is_moved = ELEMENT_TYPES[self.sensors.kind] == element_type
        element_index[is_moved] = new_index[element_index[is_moved]]
        return replace(self.sensors, element_index=element_index)
