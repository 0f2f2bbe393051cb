"""Converts frames and states between a system and its reduced form."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, RecordArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, QUANTITY_DTYPE, Evidence, Frame, RejectionReason
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import ElementType, SensorKind
from gridtwin.model.settings import SETTING_ELEMENT_TYPES
from gridtwin.model.state import (
    ANALOG_DTYPE,
    BRANCH_COLUMNS,
    BREAKER_DTYPE,
    BUS_COLUMNS,
    ENERGIZED_DTYPE,
    REJECTION_DTYPE,
    SettingKind,
    State,
    ValueFlag,
    concatenate_records,
    create_unknown_area_state,
)
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows
from gridtwin.topology import contraction, frames, layout, states
from gridtwin.topology.graph import localize_rows, map_bus_quantities, map_end_breakers
from gridtwin.topology.groups import SwitchGroups
from gridtwin.topology.injections import InjectionMemory
from gridtwin.topology.positions import MIN_POWER_PU, Readings, StateTables, get_tables
from gridtwin.topology.reduced_system import RowMap, reduce_system
from gridtwin.topology.warmup import warm_up_kernels

_NO_ROWS = np.zeros(0, REJECTION_DTYPE)


class Reduction:
    """For one choice of expanded groups. It is not thread-safe."""

    def __init__(self, groups: SwitchGroups, is_expanded: BoolArray) -> None:
        self.groups, self.is_expanded = groups, (is_expanded := is_expanded | groups.is_irreducible)
        self.is_unsettled = np.zeros(len(is_expanded), np.bool_)
        """The caller sets it for the expanded groups whose doubts the estimator has had no time to raise again."""
        self._reduced = reduce_system(groups, is_expanded)
        self.system = self._reduced.system
        """The reduced system."""
        self.bus_index = self._reduced.bus_index
        """For each bus of the whole system: the reduced bus that has its readings and equipment."""
        warm_up_kernels()  # It fixes the kernels' signatures, whichever arrays come first.
        self._scratch = layout.create_scratch(max(groups.max_group_size, groups.switchyards.max_group_size))
        self._min_power_mw = MIN_POWER_PU * self.system.grid.base_mva
        self._areas = self._create_area_tables()

    def _create_area_tables(self) -> list[layout.AreaTables]:
        groups, reduced, whole, system = self.groups, self._reduced, self.groups.system, self.system
        end_breakers, partition = map_end_breakers(system), system.partition
        breaker_branch = reduced.branches.targets[whole.breakers.branch_index]
        breaker_rows = np.where(breaker_branch >= 0, end_breakers[breaker_branch, whole.breakers.side], -1)
        quantity_rows = system.sensor_target_index[reduced.sensors.targets[groups.quantity_sensor]]
        has_bay = np.zeros(len(whole.grid.branches), np.bool_)
        has_bay[groups.bays.branch[(reduced.terminal_branch >= 0) & (groups.bays.branch >= 0)]] = True
        group_table = groups.groups.copy()
        group_table["is_expanded"] = self.is_expanded
        shared = groups.nodes, groups.links, groups.switches, self._create_terminals(), self._create_sections()
        starts = whole.partition
        columns = (
            (group_table, groups.group_start),
            (localize_rows(partition.bus_start, reduced.buses.targets), starts.bus_start),
            (localize_rows(partition.branch_start, reduced.branches.targets), starts.branch_start),
            (localize_rows(partition.breaker_start, breaker_rows), starts.breaker_start),
            (localize_rows(partition.quantity_start, quantity_rows), starts.quantity_start),
            (has_bay, starts.branch_start),
            (groups.normal_positions, starts.breaker_start),
        )
        slices = zip(*(np.split(column, start[1:-1]) for column, start in columns), strict=True)
        return [layout.AreaTables(first, *shared, *others) for first, *others in slices]

    def _create_sections(self) -> RecordArray:
        sections, partition, bus = self.groups.sections.copy(), self.system.partition, self._reduced.section_bus
        sections["bus"] = localize_rows(partition.bus_start, bus)
        for name, kind in (("voltage_row", SensorKind.VOLTAGE_PU), ("angle_row", SensorKind.ANGLE_DEG)):
            sections[name] = localize_rows(partition.quantity_start, map_bus_quantities(self.system, kind)[bus])
        return sections

    def _create_terminals(self) -> RecordArray:
        groups, system, partition = self.groups, self.system, self.system.partition
        terminals, rows = concatenate_records([groups.terminals]), np.flatnonzero(self._reduced.terminal_branch >= 0)
        branch, side, bus = self._reduced.terminal_branch[rows], groups.bays.side[rows], groups.bays.bus[rows]
        area, end_breakers = groups.group_area[groups.bus_group[bus]], map_end_breakers(system)
        terminals["breaker"] = -1
        for name, starts, values in (
            ("breaker", partition.breaker_start, end_breakers[branch, side]),
            ("branch", partition.branch_start, branch),
            ("bus", partition.bus_start, self.bus_index[bus]),
            ("far_bus", partition.bus_start, get_end_buses(system.grid)[branch, 1 - side]),
            ("far_breaker", partition.breaker_start, end_breakers[branch, 1 - side]),
        ):
            terminals[name][rows] = localize_rows(starts, values, area)
        branches = system.grid.branches
        terminals["is_far_closed"][rows] = np.where(
            side, branches.is_from_closed[branch], branches.is_to_closed[branch]
        )
        return terminals

    def get_breaker_rows(self, area: int) -> RecordArray:
        """Return, for each breaker of the whole system's `area`, its row in the reduced area, or -1."""
        return self._areas[area].breaker_rows

    def _read_frame(self, area: int, frame: Frame, as_of_us: int = 0) -> tuple[Readings, ByteArray]:
        """Also return, for each breaker, the position of its crew report or assumption if the estimate omits that."""
        tables = self._areas[area]
        lengths, expected = (
            (len(frame.quantities), len(frame.breakers)),
            (len(tables.quantity_rows), len(tables.breaker_rows)),
        )
        if lengths != expected:
            raise InvalidInputError(f"the frame of {area=} has {lengths} quantities and breakers; expected {expected}")
        reports = np.ascontiguousarray(frame.breakers, BREAKER_EVIDENCE_DTYPE)
        quantities, omitted = np.ascontiguousarray(frame.quantities, QUANTITY_DTYPE), np.zeros(len(reports), np.uint8)
        # A crew report that does not apply still ends the assumption of the normal position.
        if unapplied := [item for item in frame.reports or () if reports["evidence"][item.row] == Evidence.NONE]:
            reports, rows = reports.copy(), [item.row for item in unapplied]
            reports["evidence"][rows], omitted[rows] = Evidence.EXPIRED, [item.position for item in unapplied]
        readings = Readings(quantities, reports, self._min_power_mw, as_of_us)
        return self.groups.switchyards.omit_refuted_openings(area, self._scratch, readings, frame, omitted), omitted

    def reduce_frame(self, area: int, frame: Frame, needs: ByteArray) -> Frame:
        """`needs` has an item for each group of the grid. Those of `area` are set to what the frame shows."""
        readings, partition = self._read_frame(area, frame)[0], self.system.partition
        quantities = np.zeros(partition.quantity_start[area + 1] - partition.quantity_start[area], QUANTITY_DTYPE)
        reports = np.zeros(partition.breaker_start[area + 1] - partition.breaker_start[area], BREAKER_EVIDENCE_DTYPE)
        area_needs, tables = needs[self.groups.group_start[area] :], self._areas[area]
        frames.reduce_frame(
            tables, self._scratch, readings.quantities, readings.reports, quantities, reports, area_needs
        )
        return Frame(
            quantities, reports, _move_sensors(frame.excluded, self._reduced.sensors.targets), frame.gateway_age_us
        )

    def expand_state(
        self,
        area: int,
        reduced: State,
        frame: Frame | None,
        as_of_us: int,
        needs: ByteArray,
        memory: InjectionMemory,
        previous: State | None = None,
    ) -> State:
        """Return the state in the whole system's rows, and raise the area's items of `needs` to what it shows.

        It updates `memory`. `OutageReview` must complete the result.
        """
        if frame is None:
            return create_unknown_area_state(self.groups.system.partition, area)
        tables = self._areas[area]
        whole = StateTables(
            np.zeros((len(tables.bus_rows), len(BUS_COLUMNS)), ANALOG_DTYPE),
            np.zeros(len(tables.bus_rows), ENERGIZED_DTYPE),
            np.zeros((len(tables.branch_rows), len(BRANCH_COLUMNS)), ANALOG_DTYPE),
            np.zeros(len(tables.breaker_rows), BREAKER_DTYPE),
        )
        (readings, omitted), start = self._read_frame(area, frame, as_of_us), self.groups.group_start[area]
        settings = self._expand_settings(reduced.settings, needs)
        memory.mark_lost_shunts(area, settings)
        states.expand_state(
            tables,
            self._scratch,
            readings,
            get_tables(reduced),
            whole,
            memory.records,
            self.is_unsettled[start:],
            needs[start:],
        )
        self.groups.switchyards.review_state(area, self._scratch, readings, frame, omitted, whole)
        earlier = _NO_ROWS if previous is None else previous.rejections
        return State(*whole, self._list_rejections(area, reduced.rejections, frame, whole, earlier, as_of_us), settings)

    def _list_rejections(
        self,
        area: int,
        reduced: RecordArray,
        frame: Frame,
        whole_state: StateTables,
        previous: RecordArray,
        as_of_us: int,
    ) -> RecordArray:
        """Add to the `reduced` rejections those of the statuses of eliminated switches."""
        sensors, whole = self._reduced.sensors, self.groups.system
        rejections = _move_sensors(reduced, _invert_map(sensors, reduced["sensor_index"]), is_indexed=False)
        rejections = self.groups.switchyards.remove_unfounded_rejections(area, rejections, whole_state.branches)
        is_listed = sensors.targets[frame.excluded["sensor_index"]] < 0
        rows = np.flatnonzero(whole_state.breakers["flags"] & ValueFlag.CONFLICT.value)
        if not len(rows) and not is_listed.any():
            return rejections
        excluded = frame.excluded[is_listed & (frame.excluded["reason"] != RejectionReason.SUPERSEDED)]
        rows = whole.partition.breaker_start[area] + rows[self._areas[area].breaker_rows[rows] < 0]
        added = np.zeros(len(rows) + len(excluded), REJECTION_DTYPE)
        added["sensor_index"] = np.concatenate([whole.breakers.sensor_index[rows], excluded["sensor_index"]])
        added["reason"][: len(rows)], added["reason"][len(rows) :] = (
            RejectionReason.CONTRADICTED_BY_FLOWS,
            excluded["reason"],
        )
        earlier, is_carried = find_rows(previous["sensor_index"], added["sensor_index"])
        added["since_us"] = as_of_us
        added["since_us"][is_carried] = previous["since_us"][earlier[is_carried]]
        rejections = np.concatenate([rejections, added])
        return rejections[np.unique(rejections["sensor_index"], return_index=True)[1]].astype(REJECTION_DTYPE)

    def _expand_settings(self, settings: RecordArray, needs: ByteArray) -> RecordArray:
        if not len(settings):
            return settings
        reduced, settings, element_type = self._reduced, settings.copy(), SETTING_ELEMENT_TYPES[settings["kind"]]
        is_bus, is_branch = element_type == ElementType.BUS, element_type == ElementType.BRANCH
        settings["element_index"][is_bus] = reduced.buses.sources[settings["element_index"][is_bus]]
        settings["element_index"][is_branch] = _invert_map(reduced.branches, settings["element_index"][is_branch])
        settings = settings[settings["element_index"] >= 0]
        # A split busbar can look like a wrong impedance.
        branch = settings["element_index"][settings["kind"] == SettingKind.REACTANCE_PU]
        branches = self.groups.system.grid.branches
        group = self.groups.bus_group[np.concatenate([branches.from_bus_index[branch], branches.to_bus_index[branch]])]
        needs[group[group >= 0]] = np.maximum(needs[group[group >= 0]], layout.Need.SUSPECT)
        return settings

    def list_published_needs(self, area: int, state: State, needs: ByteArray) -> None:
        """Raise to REQUIRED the `needs` of the groups that must be expanded to describe the area's `state`."""
        area_needs = needs[self.groups.group_start[area] :]
        contraction.list_published_needs(self._areas[area], self._scratch, get_tables(state), area_needs)

    def contract_tables(self, area: int, state: State) -> State:
        """Like `contract_state`, but without rejections and settings. Only the area's own expansions affect it."""
        result = create_unknown_area_state(self.system.partition, area)
        reports = (np.empty(len(item.breakers), BREAKER_EVIDENCE_DTYPE) for item in (state, result))
        contraction.contract_state(self._areas[area], self._scratch, get_tables(state), get_tables(result), *reports)
        return result

    def contract_lists(self, contracted: State, state: State) -> State:
        """Return `contracted` with the rejections and settings of `state`, in the rows of the reduced system."""
        reduced, settings = self._reduced, state.settings.copy()
        element_type = SETTING_ELEMENT_TYPES[settings["kind"]]
        for table, rows in ((ElementType.BUS, reduced.bus_index), (ElementType.BRANCH, reduced.branches.targets)):
            settings["element_index"][element_type == table] = rows[settings["element_index"][element_type == table]]
        rejections = _move_sensors(state.rejections, reduced.sensors.targets)
        return replace(contracted, rejections=rejections, settings=settings[settings["element_index"] >= 0])

    def contract_state(self, area: int, state: State) -> State:
        """Return the area's published `state` in the rows of the reduced system."""
        return self.contract_lists(self.contract_tables(area, state), state)


class ReductionCache:
    """Keeps the last system's groups, its reduction without expanded groups, and its last other one."""

    def __init__(self) -> None:
        self._compact: Reduction | None = None
        self._latest: Reduction | None = None

    def discard_latest(self) -> None:
        self._latest = None

    def get_reduction(self, system: System, is_expanded: BoolArray | None = None) -> Reduction:
        if self._compact is None or self._compact.groups.system.content_hash != system.content_hash:
            groups = SwitchGroups(system)
            self._compact, self._latest = Reduction(groups, np.zeros(len(groups.groups), np.bool_)), None
        if is_expanded is None or not (is_expanded & ~self._compact.is_expanded).any():
            return self._compact
        is_expanded = is_expanded | self._compact.is_expanded
        if self._latest is None or not np.array_equal(self._latest.is_expanded, is_expanded):
            self._latest = None  # The next one can then reuse its memory.
            self._latest = Reduction(self._compact.groups, is_expanded)
        return self._latest


def _invert_map(row_map: RowMap, rows: RecordArray) -> RecordArray:
    """Return the whole system's row of which each of the reduced `rows` is a copy, or -1."""
    sources = row_map.sources[rows]
    return np.where(row_map.targets[sources] == rows, sources, -1)


def _move_sensors(records: RecordArray, targets: RecordArray, *, is_indexed: bool = True) -> RecordArray:
    """Return the `records` that have a target. `targets` is by `sensor_index` if `is_indexed`, and else by record."""
    if not len(records):
        return records
    rows = targets[records["sensor_index"]] if is_indexed else targets
    moved = records[rows >= 0]
    moved["sensor_index"] = rows[rows >= 0]
    return moved
