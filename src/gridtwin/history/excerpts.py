"""A part of the grid as a system of its own, so that an estimate of it costs in proportion to its size."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.estimation.checkpoints import CheckpointKeys, list_checkpoint_keys
from gridtwin.model.frame import Frame
from gridtwin.model.grid import Grid, get_end_buses
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, SensorKind
from gridtwin.model.settings import SETTING_ELEMENT_TYPES, find_setting_areas
from gridtwin.model.state import State
from gridtwin.model.system import Partition, System, list_area_rows
from gridtwin.model.tables import find_rows, select_rows
from gridtwin.model.validation import take_by_type


def _find_positions(rows: RecordArray, index: RecordArray) -> IndexArray:
    return np.searchsorted(rows, index).astype(np.int32)


def _prune_merge_tree(merge_children: IndexArray, areas: list[int]) -> IndexArray:
    nodes, rows = {area: index for index, area in enumerate(areas)}, list[list[int]]()
    for node, pair in enumerate(merge_children.tolist(), len(merge_children) + 1):
        children = [nodes[child] for child in pair if child in nodes]
        if len(children) == 2:
            nodes[node] = len(areas) + len(rows)
            rows.append(children)
        elif children:
            nodes[node] = children[0]
    return np.array(rows, np.int32).reshape(-1, 2)


class Excerpt:
    """The selected buses, in their areas, and the branches between them.

    An *edge* bus has a branch to another bus. It stands for the rest of the grid, so it is a source whose injection is
    free. Unless every bus is selected, angle sensors are left out, and angles have an arbitrary reference.
    """

    def __init__(self, system: System, is_selected: BoolArray) -> None:
        self._whole, grid, partition = system, system.grid, system.partition
        self.is_whole = bool(is_selected.all())
        end_buses = get_end_buses(grid)
        is_inside = is_selected[end_buses[:, 0]] & is_selected[end_buses[:, 1]]
        is_edge = np.zeros(len(is_selected), np.bool_)
        is_edge[end_buses[~is_inside]] = True
        self._element_masks = [
            is_selected,
            is_inside,
            is_selected[grid.shunt_steps.bus_index],
            is_selected[grid.generators.bus_index],
        ]
        """By ElementType."""
        self._elements = [np.flatnonzero(mask) for mask in self._element_masks]
        self.buses, self.branches = self._elements[:2]
        self.is_edge: BoolArray = is_edge[self.buses]
        self.areas: list[int] = np.flatnonzero(np.diff(np.searchsorted(self.buses, partition.bus_start))).tolist()
        """The index of each area in the whole system."""
        self.breakers = np.flatnonzero(is_inside[system.breakers.branch_index])
        if self.is_whole or not self.areas:
            self.system = system
            return

        def select_points(rows: IndexArray, kind: RecordArray, element_index: RecordArray) -> RecordArray:
            kind, element_index = kind[rows], element_index[rows]
            is_kept = self._contains_elements(ELEMENT_TYPES[kind], element_index) & (kind != SensorKind.ANGLE_DEG)
            is_injection = (kind == SensorKind.P_INJECTION_MW) | (kind == SensorKind.Q_INJECTION_MVAR)
            is_kept[is_injection] &= ~is_edge[element_index[is_injection]]
            return np.asarray(rows[is_kept])

        rows = list_area_rows(partition.quantity_start, self.areas)
        self._quantities = select_points(rows, system.quantities.kind, system.quantities.element_index)
        rows = list_area_rows(system.gateway_sensor_start[partition.gateway_start], self.areas)
        self._sensors = select_points(rows, system.sensors.kind, system.sensors.element_index)
        self.system = self._create_system()

    def select_frames(self, frames: Mapping[int, Frame]) -> dict[int, Frame]:
        """Convert those of the whole system's `frames` that are in `areas`."""
        if self.is_whole:
            return dict(frames)
        whole, own, selected = self._whole.partition, self.system.partition, {}
        for index, area in enumerate(self.areas):
            if (frame := frames.get(area)) is not None:
                quantities = self._quantities[slice(*own.quantity_start[index : index + 2])]
                breakers = self.breakers[slice(*own.breaker_start[index : index + 2])]
                sensors = self._sensors[slice(*self.system.gateway_sensor_start[own.gateway_start[index : index + 2]])]
                rows, is_kept = find_rows(sensors, frame.excluded["sensor_index"])
                excluded = frame.excluded[is_kept]
                excluded["sensor_index"] = self.system.gateway_sensor_start[own.gateway_start[index]] + rows[is_kept]
                selected[index] = Frame(
                    frame.quantities.take(quantities - whole.quantity_start[area]),
                    frame.breakers.take(breakers - whole.breaker_start[area]),
                    excluded,
                    frame.gateway_age_us,
                )
        return selected

    def select_checkpoint_keys(self, index: int) -> CheckpointKeys:
        """Return the whole system's keys for the rows of the excerpt's area `index`."""
        area, whole, own = self.areas[index], self._whole.partition, self.system.partition
        keys = list_checkpoint_keys(self._whole, area)
        if self.is_whole:
            return keys
        rows = self.breakers, self.buses, self._quantities
        starts = ((item.breaker_start, item.bus_start, item.quantity_start) for item in (own, whole))
        return CheckpointKeys._make(
            column[selected[own_start[index] : own_start[index + 1]] - whole_start[area]]
            for column, selected, own_start, whole_start in zip(keys, rows, *starts, strict=True)
        )

    def select_state(self, whole: State) -> State:
        """Return a copy of the excerpt's values, energization and positions, without rejections and settings."""
        return State(
            whole.buses.take(self.buses, 0),
            whole.energized.take(self.buses),
            whole.branches.take(self.branches, 0),
            whole.breakers.take(self.breakers),
            whole.rejections[:0],
        )

    def insert_state(
        self, whole: State, state: State, is_bus_revised: BoolArray, is_branch_revised: BoolArray
    ) -> State:
        """Return `whole` with the rows of `state`, and with its rejections and settings on the revised elements.

        The tables of `whole` are changed in place.
        """
        system = self._whole
        whole.buses[self.buses], whole.energized[self.buses] = state.buses, state.energized
        whole.branches[self.branches], whole.breakers[self.breakers] = state.branches, state.breakers
        masks = [np.zeros(len(mask), np.bool_) for mask in self._element_masks[:2]]
        masks[0][self.buses], masks[1][self.branches] = is_bus_revised, is_branch_revised
        masks += [masks[0][system.grid.shunt_steps.bus_index], masks[0][system.grid.generators.bus_index]]

        def is_sensor_revised(rejections: RecordArray) -> BoolArray:
            sensors, rows = system.sensors, rejections["sensor_index"]
            return take_by_type(masks, ELEMENT_TYPES[sensors.kind[rows]], sensors.element_index[rows])

        def is_setting_revised(settings: RecordArray) -> BoolArray:
            return take_by_type(masks, SETTING_ELEMENT_TYPES[settings["kind"]], settings["element_index"])

        rejections, settings = state.rejections.copy(), state.settings.copy()
        if not self.is_whole:
            rejections["sensor_index"] = self._sensors[rejections["sensor_index"]]
        element_types = SETTING_ELEMENT_TYPES[settings["kind"]]
        settings["element_index"] = take_by_type(self._elements, element_types, settings["element_index"])
        _, rows, old_rows = np.intersect1d(rejections["sensor_index"], whole.rejections["sensor_index"], True, True)
        rejections["since_us"][rows] = whole.rejections["since_us"][old_rows]
        rejections, settings = (
            np.concatenate([old[~is_revised(old)], new[is_revised(new)]], dtype=new.dtype)
            for old, new, is_revised in (
                (whole.rejections, rejections, is_sensor_revised),
                (whole.settings, settings, is_setting_revised),
            )
        )
        order = np.lexsort((settings["element_index"], settings["kind"], find_setting_areas(system, settings)))
        return replace(whole, rejections=rejections[np.argsort(rejections["sensor_index"])], settings=settings[order])

    def _contains_elements(self, element_type: RecordArray, element_index: RecordArray) -> BoolArray:
        return take_by_type(self._element_masks, element_type, element_index)

    def _convert_elements(self, kind: RecordArray, element_index: RecordArray) -> IndexArray:
        positions = [np.cumsum(mask, dtype=np.int32) - 1 for mask in self._element_masks]
        return take_by_type(positions, ELEMENT_TYPES[kind], element_index)

    def _create_grid(self) -> Grid:
        grid = self._whole.grid
        buses, branches = select_rows(grid.buses, self.buses), select_rows(grid.branches, self.branches)
        steps, generators = (
            select_rows(grid.shunt_steps, self._elements[2]),
            select_rows(grid.generators, self._elements[3]),
        )
        taps = select_rows(grid.taps, self._element_masks[ElementType.BRANCH][grid.taps.branch_index])
        return replace(
            grid,
            buses=replace(
                buses, is_zero_injection=buses.is_zero_injection & ~self.is_edge, is_slack=buses.is_slack | self.is_edge
            ),
            branches=replace(
                branches,
                from_bus_index=_find_positions(self.buses, branches.from_bus_index),
                to_bus_index=_find_positions(self.buses, branches.to_bus_index),
            ),
            generators=replace(generators, bus_index=_find_positions(self.buses, generators.bus_index)),
            taps=replace(taps, branch_index=_find_positions(self.branches, taps.branch_index)),
            shunt_steps=replace(steps, bus_index=_find_positions(self.buses, steps.bus_index)),
        )

    def _create_system(self) -> System:
        whole, partition = self._whole, self._whole.partition
        gateways = list_area_rows(partition.gateway_start, self.areas)
        sensors, quantities = select_rows(whole.sensors, self._sensors), select_rows(whole.quantities, self._quantities)
        breakers, targets = select_rows(whole.breakers, self.breakers), whole.sensor_target_index[self._sensors]

        def find_starts(rows: RecordArray, starts: IndexArray, groups: RecordArray | list[int]) -> IndexArray:
            return np.append(np.searchsorted(rows, starts[groups]), len(rows)).astype(np.int32)

        return System(
            self._create_grid(),
            replace(
                sensors,
                gateway_index=_find_positions(gateways, sensors.gateway_index),
                element_index=self._convert_elements(sensors.kind, sensors.element_index),
                gateway_id=sensors.gateway_id[gateways],
                gateway_flush_interval_s=sensors.gateway_flush_interval_s[gateways],
            ),
            find_starts(self._sensors, whole.gateway_sensor_start, gateways),
            np.where(
                sensors.kind == SensorKind.BREAKER,
                _find_positions(self.breakers, targets),
                _find_positions(self._quantities, targets),
            ),
            replace(quantities, element_index=self._convert_elements(quantities.kind, quantities.element_index)),
            replace(
                breakers,
                branch_index=_find_positions(self.branches, breakers.branch_index),
                sensor_index=_find_positions(self._sensors, breakers.sensor_index),
            ),
            Partition(
                find_starts(self.buses, partition.bus_start, self.areas),
                find_starts(self.branches, partition.branch_start, self.areas),
                find_starts(gateways, partition.gateway_start, self.areas),
                find_starts(self._quantities, partition.quantity_start, self.areas),
                find_starts(self.breakers, partition.breaker_start, self.areas),
                _prune_merge_tree(partition.merge_children, self.areas),
            ),
            content_hash="",
        )
