"""Keeps each terminal's last injection, and the doubt that its end has raised, across attempts and workers."""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.checkpoints import Section, encode_section, read_section
from gridtwin.model.state import Reason, SettingKind, State
from gridtwin.model.tables import find_rows
from gridtwin.topology import layout
from gridtwin.topology.contraction import derive_injections
from gridtwin.topology.frames import DISAGREEMENT_SIGMAS
from gridtwin.topology.groups import SwitchGroups
from gridtwin.topology.positions import ENDED_FLOW_FRACTION, get_tables

_STORED_DTYPE = np.dtype([("bus_id", "<i8"), ("ended_at_us", "<i8"), ("power_mw", "<f4")])


class InjectionMemory:
    def __init__(self, groups: SwitchGroups) -> None:
        self._groups = groups
        self.records = np.zeros(len(groups.terminals), layout.INJECTION_DTYPE)
        """One for each terminal of the grid."""
        starts = np.append(groups.groups["terminal_start"], len(self.records))[groups.group_start].tolist()
        self._area_rows = list(map(slice, starts, starts[1:]))
        self._shunt_areas: set[int] = set()
        """Those with a record that `has_lost_shunt`."""

    def _list_injections(self, area: int) -> RecordArray:
        rows = self._area_rows[area]
        return np.asarray(rows.start + np.flatnonzero(self._groups.bays.kind[rows] != layout.BRANCH_END))

    def mark_lost_shunts(self, area: int, settings: RecordArray) -> None:
        """Set `has_lost_shunt` where the area's `settings` permit that a bank is off, although no report says so."""
        if area in self._shunt_areas:
            self._shunt_areas.remove(area)
            self.records["has_lost_shunt"][self._area_rows[area]] = False
        if not len(settings):
            return
        grid, is_contradicted = self._groups.system.grid, settings["reason"] == Reason.CONTRADICTED
        is_step = settings["kind"] == SettingKind.SHUNT_STEP
        is_step &= (is_contradicted | (settings["value"] == 0)) & (settings["reported_value"] > 0)
        sizes = settings[settings["kind"] == SettingKind.SHUNT_MVAR]
        if not len(sizes) and not is_step.any():
            return
        model_mvar = np.abs(grid.buses.shunt_susceptance_pu[sizes["element_index"]]) * grid.base_mva
        is_off = np.abs(sizes["value"]) <= DISAGREEMENT_SIGMAS * sizes["sigma"] + ENDED_FLOW_FRACTION * model_mvar
        sizes = sizes[(is_off | (sizes["reason"] == Reason.CONTRADICTED)) & (model_mvar > 0)]
        buses = np.append(sizes["element_index"], grid.shunt_steps.bus_index[settings["element_index"][is_step]])
        rows = self._list_injections(area)
        self.records["has_lost_shunt"][rows] = np.isin(self._groups.bays.bus[rows], buses)
        self._shunt_areas.add(area)

    def encode_area(self, area: int) -> bytes:
        """Return the checkpoint section with the records that the area's latest state does not show."""
        records = self.records[rows := self._area_rows[area]]
        indices = (records["is_outdated"] & (records["power_mw"] > 0) | (records["ended_at_us"] > 0)).nonzero()[0]
        if not len(indices):
            return b""
        stored = np.zeros(len(indices), _STORED_DTYPE)
        stored["bus_id"] = self._groups.system.grid.buses.id[self._groups.bays.bus[rows][indices]]
        stored["ended_at_us"], stored["power_mw"] = records["ended_at_us"][indices], records["power_mw"][indices]
        return encode_section(Section.INJECTIONS, stored.tobytes())

    def load_area(self, area: int, state: State | None, checkpoint: bytes) -> None:
        """Continue from a published `state` and its `checkpoint`."""
        groups, system = self._groups, self._groups.system
        self.records[self._area_rows[area]].view(np.uint8)[:] = 0
        if state is not None:
            tables = groups.nodes, groups.links, groups.switches, groups.terminals
            is_zero_injection = system.grid.buses.is_zero_injection[system.partition.bus_start[area] :]
            area_groups = groups.groups[groups.group_start[area] : groups.group_start[area + 1]]
            derive_injections(area_groups, *tables, is_zero_injection, get_tables(state), self.records)
        if len(stored := np.frombuffer(read_section(checkpoint, Section.INJECTIONS), _STORED_DTYPE)):
            rows = self._list_injections(area)
            indices, is_found = find_rows(system.grid.buses.id[groups.bays.bus[rows]], stored["bus_id"])
            for name in ("ended_at_us", "power_mw"):
                self.records[name][rows[indices[is_found]]] = stored[name][is_found]
