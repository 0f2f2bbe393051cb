"""The tables of the switchyards that `assumptions` reviews, and the calls of its kernels."""

import itertools

import numpy as np

from gridtwin.arrays import ByteArray, RecordArray
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, Evidence, Frame, RejectionReason
from gridtwin.model.graph import find_components
from gridtwin.model.grid import find_source_buses, get_end_buses
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Reason
from gridtwin.model.system import System
from gridtwin.topology import assumptions, layout
from gridtwin.topology.graph import (
    SwitchGraph,
    find_areas,
    find_injection_buses,
    find_manual_breakers,
    find_metered_branches,
    find_switches,
    map_power_readings,
)
from gridtwin.topology.positions import Readings, StateTables

_FLOW_KINDS = SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR, SensorKind.CURRENT_KA
_RESIDUAL_REASONS = RejectionReason.RESIDUAL, RejectionReason.REVERSED, RejectionReason.MISSCALED


class Switchyards(SwitchGraph):
    """Only those with a manual point, a metered switch or a crew report are reviewed. The others have one group."""

    def __init__(self, system: System) -> None:
        ends = get_end_buses(system.grid)
        areas = find_areas(system.partition.bus_start, ends)
        is_switch, is_special = find_switches(system) & (areas[:, 0] == areas[:, 1]), find_metered_branches(system)
        is_special[system.breakers.branch_index[find_manual_breakers(system)]] = True
        count, component = find_components(len(system.grid.buses), *ends[is_switch].T)
        super().__init__(system, is_switch, component, np.bincount(component, minlength=count) > 1)
        self._is_special = np.bincount(self.switch_group, is_special[self.switch_branch], len(self.groups)) > 0
        self._breaker_group = np.full(len(system.breakers), -1, np.int32)
        self._breaker_group[self.switch_breaker] = self.switch_group
        branch, side = np.nonzero(~is_switch[:, None] & (self.bus_group >= 0)[ends])
        injections = np.flatnonzero(find_injection_buses(system) & (self.bus_group >= 0))
        bus = np.concatenate([ends[branch, side], injections]).astype(np.int32)
        order, padding = self._sort_by_group("terminal", np.arange(len(bus)), self.bus_group[bus]), (0, len(injections))
        bus, branch, side = bus[order], np.pad(branch, padding, constant_values=-1)[order], np.pad(side, padding)[order]
        terminals = np.zeros(len(bus), layout.TERMINAL_DTYPE)
        terminals["kind"] = np.where(branch >= 0, layout.BRANCH_END, layout.RESIDENT)
        terminals["node"], terminals["is_source"] = self._bus_node[bus], find_source_buses(system.grid)[bus]
        terminals["p_row"], terminals["q_row"] = map_power_readings(system, bus, branch, side)
        shared = self.nodes, self.links, self.switches, terminals, np.zeros(0, layout.SECTION_DTYPE)
        rows, flags, positions = np.zeros(0, np.int32), np.zeros(0, np.bool_), np.zeros(0, np.uint8)
        tables = layout.AreaTables(self.groups, *shared, rows, rows, rows, rows, flags, positions)
        self._areas = [
            tables._replace(groups=self.groups[start:stop][self._is_special[start:stop]])
            for start, stop in itertools.pairwise(self.group_start.tolist())
        ]

    def _select_tables(self, area: int, frame: Frame) -> layout.AreaTables:
        if not frame.reports:
            return self._areas[area]
        start, stop = self.group_start[area : area + 2]
        groups = self._breaker_group[self.system.partition.breaker_start[area] :][[item.row for item in frame.reports]]
        is_selected = self._is_special[start:stop].copy()
        is_selected[groups[groups >= 0] - start] = True
        return self._areas[area]._replace(groups=self.groups[start:stop][is_selected])

    def omit_refuted_openings(
        self, area: int, scratch: layout.Scratch, readings: Readings, frame: Frame, omitted: ByteArray
    ) -> Readings:
        """Return `readings` without the assumed and crew-reported openings of which a meter refutes at least one.

        Each of these breakers gets OPEN in `omitted`.
        """
        tables = self._select_tables(area, frame)
        if not len(tables.groups) or not assumptions.find_refuted_openings(tables, scratch, readings, omitted):
            return readings
        reports = readings.reports.copy()
        reports["evidence"][omitted != layout.UNKNOWN] = Evidence.EXPIRED
        return readings._replace(reports=reports)

    def review_state(
        self,
        area: int,
        scratch: layout.Scratch,
        readings: Readings,
        frame: Frame,
        omitted: ByteArray,
        state: StateTables,
    ) -> None:
        if len((tables := self._select_tables(area, frame)).groups):
            reports = np.ascontiguousarray(frame.breakers, BREAKER_EVIDENCE_DTYPE)
            assumptions.review_switchyards(tables, scratch, readings, reports, omitted, state)

    def remove_unfounded_rejections(self, area: int, rejections: RecordArray, branches: RecordArray) -> RecordArray:
        """Return `rejections` without the meters of switches whose estimated flow rested on unknown positions."""
        if not len(rejections) or not len(self._areas[area].groups):
            return rejections
        sensors, start = self.system.sensors, self.system.partition.branch_start[area]
        branch = sensors.element_index[rejections["sensor_index"]]
        is_removed = np.isin(sensors.kind[rejections["sensor_index"]], _FLOW_KINDS)
        is_removed &= np.isin(rejections["reason"], _RESIDUAL_REASONS) & (start <= branch)
        is_removed &= branch < start + len(branches)
        rows = branch[is_removed]
        is_withheld = (branches["reason"][rows - start, :4] == Reason.TOPOLOGY_UNKNOWN).any(axis=1)
        is_removed[is_removed] = is_withheld & (self.system.grid.branches.switch_kind[rows] > 0)
        return np.asarray(rejections[~is_removed])
