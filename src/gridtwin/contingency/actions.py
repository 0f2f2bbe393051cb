"""Translates a request's actions to rows of the model."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray
from gridtwin.errors import InvalidInputError, NotFoundError
from gridtwin.model.grid import Branches, BranchKind, Generators, get_end_buses, list_equipment_ends
from gridtwin.model.system import System
from gridtwin.model.tables import remove_padding
from gridtwin.protocol.what_if import Action


@dataclass
class Outage:
    end_positions: dict[tuple[int, int], bool] = field(default_factory=dict)
    """Whether each (branch index, side) is closed afterwards."""
    generator_indices: list[int] = field(default_factory=list)
    bus_indices: list[int] = field(default_factory=list)

    def list_branches(self) -> list[int]:
        return list(dict.fromkeys(branch for branch, _ in self.end_positions))

    def apply_positions(self, is_closed: BoolArray) -> BoolArray:
        """Return a copy of `is_closed`, of shape (2, branch_count), with the positions afterwards."""
        is_closed = is_closed.copy()
        for (branch, side), is_end_closed in self.end_positions.items():
            is_closed[side, branch] = is_end_closed
        return is_closed


class ActionResolver:
    def __init__(self, system: System) -> None:
        self._system = system

    @cached_property
    def breaker_ids(self) -> NDArray[np.bytes_]:
        return self._system.sensors.id[self._system.breakers.sensor_index]

    def resolve_actions(self, actions: Sequence[Action]) -> Outage:
        grid, breakers = self._system.grid, self._system.breakers
        outage = Outage()
        for action in actions:
            ends: list[tuple[int, int]] = []
            if action.type in ("open_breaker", "close_breaker"):
                row = self._find_breaker(action)
                ends = [(int(breakers.branch_index[row]), int(breakers.side[row]))]
            elif action.type == "lose_branch":
                ends = list_equipment_ends(grid, self.find_branch(action))
            elif action.type == "lose_generator":
                outage.generator_indices.append(_find_element(grid.generators, action))
            else:
                names = grid.substations.name
                row = _find_row(np.arange(len(names)) if isinstance(action.id, int) else names, action)
                is_lost = grid.buses.substation_index == row
                outage.bus_indices += np.flatnonzero(is_lost).tolist()
                rows = np.flatnonzero(is_lost[grid.branches.from_bus_index] | is_lost[grid.branches.to_bus_index])
                ends = [(branch, side) for branch in rows.tolist() for side in (0, 1)]
            is_closed = action.type == "close_breaker"
            for end in ends:
                if outage.end_positions.setdefault(end, is_closed) != is_closed:
                    raise InvalidInputError(f"{action.type} id={action.id!r} contradicts an earlier action")
        return outage

    def find_branch(self, action: Action) -> int:
        """The source ID of a three-winding transformer or a tie line gives its first branch."""
        grid = self._system.grid
        try:
            return _find_element(grid.branches, action)
        except NotFoundError:
            points = np.flatnonzero(grid.buses.is_inner_point)
            ids = np.array([text.rpartition(b"/")[0] for text in grid.buses.source_id[points].tolist()], np.bytes_)
            if action.id == "":
                raise
            return int(np.argmax((get_end_buses(grid) == points[_find_row(ids, action)]).any(axis=1)))

    def is_end_linked(self, branch: int, side: int) -> bool:
        """Return whether the end closes with the other one: a switch is one device, although each end has a status."""
        branches, breakers = self._system.grid.branches, self._system.breakers
        has_breaker = ((breakers.branch_index == branch) & (breakers.side == side)).any()
        return bool(branches.switch_kind[branch] or (branches.kind[branch] == BranchKind.COUPLER and not has_breaker))

    def _find_breaker(self, action: Action) -> int:
        """A breaker's ID prevails over a switch's source ID."""
        branches, rows = self._system.grid.branches, self._system.breakers.branch_index
        try:
            return _find_row(self.breaker_ids, action)
        except NotFoundError:
            if action.id == "":
                raise
            return _find_row(np.where(branches.switch_kind[rows] > 0, branches.source_id[rows], b""), action)


def _find_element(table: Branches | Generators, action: Action) -> int:
    return find_element_row(table.id, table.source_id, action.id, action.type.partition("_")[2])


def find_element_row(ids: NDArray[Any], source_ids: NDArray[Any], element_id: int | str, element: str) -> int:
    """An ID prevails over a source ID of the same digits."""
    try:
        return find_row(ids, element_id, element)
    except NotFoundError:
        if element_id == "":
            raise
        return find_row(source_ids, element_id, element)


def _find_row(ids: NDArray[Any], action: Action) -> int:
    return find_row(ids, action.id, action.type.partition("_")[2])


def find_row(ids: NDArray[Any], element_id: int | str, element: str) -> int:
    """`element` names the kind in an error."""
    text = str(element_id)
    if ids.dtype.kind == "S":
        rows = np.flatnonzero(ids == (key := text.encode(errors="replace")))
        if len(rows) == 0 and key.strip():
            rows = np.flatnonzero(remove_padding(ids) == remove_padding(np.array([key])))
    else:
        rows = np.flatnonzero(ids == int(text)) if text.removeprefix("-").isdecimal() else np.zeros(0, np.intp)
    if len(rows) == 0:
        raise NotFoundError(f"{element} id={element_id!r} does not exist")
    if len(rows) > 1:
        raise InvalidInputError(
            f"{element} id={element_id!r} is ambiguous; expected one of the rows {rows[:9].tolist()}"
        )
    return int(rows[0])
