"""Groups new alarms by their probable cause."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import dijkstra

from gridtwin.alarms.elements import Elements
from gridtwin.alarms.rules import find_unsupplied_buses
from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.model.graph import build_adjacency, find_components
from gridtwin.model.sensors import Position
from gridtwin.model.state import Label, State
from gridtwin.model.system import System
from gridtwin.protocol.alarms import AlarmKind, Condition

SWITCHING_WINDOW_US = 15_000_000
"""An operation explains the alarms that start within this time: the rules' delays, and the estimate's recovery."""
MAX_SWITCHING_DISTANCE = 5
"""In branches."""
_SUBJECTS = {
    "overload": "Overloads",
    "undervoltage": "Low voltages",
    "overvoltage": "High voltages",
    "breaker_conflict": "Breakers that contradict flows",
    "unknown_region": "Unknown voltages",
}


class Cause(NamedTuple):
    group: str
    text: str


class CauseFinder:
    def __init__(self, system: System, elements: dict[str, Elements]) -> None:
        branches = system.grid.branches
        self._system = system
        self._elements = elements
        self._ends = np.stack([branches.from_bus_index, branches.to_bus_index])
        self._adjacency = build_adjacency(len(system.grid.buses), *self._ends)
        self._positions = np.zeros(len(system.breakers), np.uint8)
        """The last known position of each breaker."""
        self._operations: dict[int, tuple[int, Cause]] = {}
        """By branch, the as-of time and the description of a recent operation."""

    def inherit_operations(
        self, previous: "CauseFinder", branches: tuple[IndexArray, IndexArray], breakers: tuple[IndexArray, IndexArray]
    ) -> None:
        """`branches` and `breakers` are the rows of the same elements in this model and in that of `previous`."""
        self._positions[breakers[0]] = previous._positions[breakers[1]]
        pairs = zip(branches[0].tolist(), branches[1].tolist(), strict=True)
        self._operations = {row: previous._operations[old] for row, old in pairs if old in previous._operations}

    def record_operations(self, state: State, as_of_us: int) -> None:
        positions, is_known = state.breakers["position"], state.breakers["label"] != Label.UNKNOWN
        branches = self._elements["branch"]
        self._operations = {
            key: item for key, item in self._operations.items() if as_of_us - item[0] < SWITCHING_WINDOW_US
        }
        for breaker in np.flatnonzero(is_known & (self._positions != 0) & (positions != self._positions)).tolist():
            branch = int(self._system.breakers.branch_index[breaker])
            text = f"{branches.names[branch]} {'opened' if positions[breaker] == Position.OPEN else 'closed'}"
            # The two ends of a branch report at different times, and are one operation.
            if branch not in self._operations or self._operations[branch][1].text != text:
                self._operations[branch] = as_of_us, Cause(f"switching/{branches.keys[branch]}/{as_of_us}", text)
        self._positions = np.where(is_known, positions, self._positions)

    def find_grid_causes(self, kind: AlarmKind, buses: IndexArray, state: State) -> list[Cause]:
        """Return the nearest recent operation for each of `buses`, or else its dead island or its area."""
        bus_elements = self._elements["bus"]
        nearby_buses = buses
        if kind == "loss_of_supply":
            is_dead = find_unsupplied_buses(state)
            _, island = find_components(len(is_dead), *self._ends[:, is_dead[self._ends].all(axis=0)])
            nearby_buses = self._find_island_representatives(island)[island[buses]]
        causes = []
        for bus, operation in zip(nearby_buses.tolist(), self._find_operations(nearby_buses), strict=True):
            area = bus_elements.areas[bus]
            if operation is not None:
                causes.append(operation)
            elif kind == "loss_of_supply":
                subject = "Reported outage" if state.energized["label"][bus] == Label.UNKNOWN else "Blackout"
                causes.append(Cause(f"island/{bus_elements.keys[bus]}", f"{subject} around {bus_elements.names[bus]}"))
            else:
                causes.append(Cause(f"{kind}/{area}", f"{_SUBJECTS[kind]} in area {area}"))
        return causes

    def find_telemetry_causes(
        self, areas: IndexArray, is_silent: BoolArray, active: Iterable[Condition], as_of_us: int
    ) -> list[Cause]:
        """Return a cause for each of `areas`. Adjacent areas with silent gateways are one outage."""
        has_outage = np.zeros(self._system.partition.area_count, np.bool_)
        has_outage[self._elements["gateway"].areas[is_silent]] = True
        ties = self._elements["bus"].areas[self._ends]
        _, outage = find_components(len(has_outage), *ties[:, has_outage[ties].all(axis=0)])
        causes = {outage[item.area]: Cause(item.group, item.cause) for item in active if has_outage[item.area]}
        for area in areas[has_outage[areas]].tolist():
            causes.setdefault(outage[area], Cause(f"outage/{area}/{as_of_us}", f"Loss of telemetry around area {area}"))
        return [
            causes.get(outage[area]) or Cause(f"unknown_region/{area}", f"{_SUBJECTS['unknown_region']} in area {area}")
            for area in areas.tolist()
        ]

    def _find_island_representatives(self, island: IndexArray) -> IndexArray:
        """Return a bus of each island: one at the newest operation on it, if there is any."""
        representatives = np.unique(island, return_index=True)[1].astype(np.int32)
        for branch in sorted(self._operations, key=self._operations.__getitem__):
            representatives[island[self._ends[:, branch]]] = self._ends[:, branch]
        return representatives

    def _find_operations(self, buses: IndexArray) -> list[Cause | None]:
        by_bus = {
            bus: self._operations[branch][1]
            for branch in sorted(self._operations, key=self._operations.__getitem__)
            for bus in self._ends[:, branch].tolist()
        }
        if not by_bus:
            return [None] * len(buses)
        *_, sources = dijkstra(
            self._adjacency,
            indices=list(by_bus),
            unweighted=True,
            limit=MAX_SWITCHING_DISTANCE,
            min_only=True,
            return_predecessors=True,
        )
        return [by_bus.get(source) for source in sources[buses].tolist()]
