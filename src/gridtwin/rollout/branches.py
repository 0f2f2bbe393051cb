"""Gives each branch of a changed grid its permanent key.

A branch with a source ID is identified by that, unless it is connected elsewhere. A MATPOWER branch has only a row
number, which changes when another row is inserted. It is therefore identified by its end buses, and among parallel
circuits by its impedance, sensors, ID or order.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable
from dataclasses import replace
from functools import cached_property

import numpy as np

from gridtwin.arrays import IndexArray, TextArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.catalog import get_keys
from gridtwin.model.grid import Grid, get_end_buses
from gridtwin.model.keys import BranchKeys, Keys
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType, Sensors
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts, find_rows

Ends = tuple[int, int]


class _Circuits:
    """The branches of one grid, grouped by their end buses."""

    def __init__(self, grid: Grid, sensors: Sensors, matched_rows: IndexArray) -> None:
        self._branches, self._sensors = grid.branches, sensors
        self.ids: list[int] = grid.branches.id.tolist()
        end_ids = (grid.buses.id[end].tolist() for end in (grid.branches.from_bus_index, grid.branches.to_bus_index))
        self.ends: list[Ends] = list(zip(*end_ids, strict=True))
        self.rows: defaultdict[Ends, list[int]] = defaultdict(list)
        """In the order of their IDs, without `matched_rows`."""
        order = np.argsort(grid.branches.id)
        for row in order[~np.isin(order, matched_rows)].tolist():
            self.rows[self.ends[row]].append(row)

    @cached_property
    def _sensor_groups(self) -> tuple[TextArray, IndexArray]:
        """The IDs of the branch sensors in the order of their branches, and each branch's first."""
        rows = np.flatnonzero(ELEMENT_TYPES[self._sensors.kind] == ElementType.BRANCH)
        rows = rows[np.argsort(self._sensors.element_index[rows], kind="stable")]
        return self._sensors.id[rows], compute_group_starts(self._sensors.element_index[rows], len(self.ids))

    def get_impedance(self, row: int) -> tuple[float, float]:
        return float(self._branches.resistance_pu[row]), float(self._branches.reactance_pu[row])

    def get_sensor_id_set(self, row: int) -> frozenset[bytes]:
        ids, starts = self._sensor_groups
        return frozenset(ids[starts[row] : starts[row + 1]].tolist())

    def get_sensor_ids(self, row: int) -> Hashable:
        return self.get_sensor_id_set(row) or object()

    def get_id(self, row: int) -> int:
        return self.ids[row]


def assign_branch_keys(previous: System, grid: Grid, sensors: Sensors) -> tuple[IndexArray, BranchKeys]:
    """Return the key of each branch of `grid`, and all keys. A branch that returns regains its key."""
    keys = get_keys(previous)
    matched_rows, matched_old_rows = _match_source_ids(previous.grid, grid)
    old, new = _Circuits(previous.grid, previous.sensors, matched_old_rows), _Circuits(grid, sensors, matched_rows)
    occupied_ends = set(old.ends)
    old_ends = dict(zip(old.ids, old.ends, strict=True))
    has_stable_ids = all(old_ends.get(id_, ends) == ends for id_, ends in zip(new.ids, new.ends, strict=True))
    key_ends = list(zip(keys.branches.from_bus_id.tolist(), keys.branches.to_bus_id.tolist(), strict=True))
    retired: defaultdict[Ends, list[int]] = defaultdict(list)
    for key in np.setdiff1d(np.arange(len(key_ends)), keys.branch_key).tolist():
        retired[key_ends[key]].append(key)
    branch_key = np.empty(len(new.ids), np.int32)
    branch_key[matched_rows] = keys.branch_key[matched_old_rows]
    for ends, rows in new.rows.items():
        old_rows = _match_circuits(old, new, ends, has_stable_ids)
        added_rows = [row for row in rows if row not in old_rows]
        regained_keys = _match_retired_circuits(keys, retired[ends], new, added_rows, ends in occupied_ends)
        for row in rows:
            if row in old_rows:
                branch_key[row] = keys.branch_key[old_rows[row]]
            elif row in regained_keys:
                branch_key[row] = regained_keys[row]
            else:
                branch_key[row] = len(key_ends)
                key_ends.append(ends)
    impedances = np.full((2, len(key_ends)), np.nan)
    impedances[:, : len(keys.branches)] = keys.branches.resistance_pu, keys.branches.reactance_pu
    impedances[:, keys.branch_key] = previous.grid.branches.resistance_pu, previous.grid.branches.reactance_pu
    impedances[:, branch_key] = np.nan
    end_ids = np.array(key_ends, np.int64).reshape(-1, 2)
    initial_ids = np.concatenate([keys.branches.list_initial_ends(), end_ids[len(keys.branches) :]])
    end_ids[branch_key] = grid.buses.id[get_end_buses(grid)]
    from_id, to_id = end_ids.T.copy()
    initial_from_id, initial_to_id = np.where(initial_ids == end_ids, np.nan, initial_ids).T.copy()
    branch_keys = BranchKeys(from_id, to_id, *impedances)
    return branch_key, replace(branch_keys, initial_from_bus_id=initial_from_id, initial_to_bus_id=initial_to_id)


def _match_source_ids(old: Grid, new: Grid) -> tuple[IndexArray, IndexArray]:
    """Return the rows in `new` and in `old` of the branches that keep their source ID and their connections.

    A node takes its ID from one of its elements, so adding or removing another can change it. An end also keeps its
    connection if only one grid has its old or its new bus, and both buses have the same substation and voltage.
    """
    old_rows, is_found = find_rows(old.branches.source_id, new.branches.source_id)
    rows = np.flatnonzero(is_found & (new.branches.source_id != b"")).astype(np.int32)
    rows = rows[np.bincount(old_rows[rows])[old_rows[rows]] == 1]
    old_buses, buses = get_end_buses(old)[old_rows[rows]], get_end_buses(new)[rows]
    old_ids, ids = old.buses.id[old_buses], new.buses.id[buses]
    is_renamed = ~np.isin(old_ids, new.buses.id) | ~np.isin(ids, old.buses.id)
    is_renamed &= (old_ids != ids[:, ::-1]) & (old_ids[:, ::-1] != ids)  # Otherwise the branch is reversed.
    is_renamed &= old.buses.base_kv[old_buses] == new.buses.base_kv[buses]
    old_names = old.substations.name[old.buses.substation_index[old_buses]]
    is_renamed &= old_names == new.substations.name[new.buses.substation_index[buses]]
    rows = rows[((old_ids == ids) | is_renamed).all(axis=1)]
    return rows, old_rows[rows]


def _match_retired_circuits(
    keys: Keys, retired_keys: list[int], new: _Circuits, rows: list[int], has_active_circuit: bool
) -> dict[int, int]:
    """Return the key that each of the added `rows` regains. All are between the same buses."""
    if not rows or not retired_keys:
        return {}
    if len(rows) == len(retired_keys) == 1 and not has_active_circuit:
        return {rows[0]: retired_keys[0]}
    points, branches = keys.retired, keys.branches
    is_on_branch = ELEMENT_TYPES[points.kind] == ElementType.BRANCH
    key_ids = {key: frozenset(points.id[is_on_branch & (points.element_key == key)].tolist()) for key in retired_keys}
    row_ids = {row: new.get_sensor_id_set(row) for row in rows}
    common_ids = frozenset().union(*key_ids.values()) & frozenset().union(*row_ids.values())
    key_features = {
        key: ((float(branches.resistance_pu[key]), float(branches.reactance_pu[key])), ids & common_ids)
        for key, ids in key_ids.items()
    }
    row_features = {row: (new.get_impedance(row), ids & common_ids) for row, ids in row_ids.items()}
    matches: dict[int, int] = {}
    for part in (slice(0, 2), slice(0, 1), slice(1, 2)):  # Both features, the impedance, the sensor IDs.
        for feature in dict.fromkeys(features[part] for features in row_features.values()):
            equal_rows = [row for row in rows if row not in matches and row_features[row][part] == feature]
            free_keys = (key for key in retired_keys if key not in matches.values())
            equal_keys = [key for key in free_keys if key_features[key][part] == feature]
            if any(feature) and len(equal_rows) == len(equal_keys):
                matches.update(zip(equal_rows, equal_keys, strict=True))
    return matches


def _match_circuits(old: _Circuits, new: _Circuits, ends: Ends, has_stable_ids: bool) -> dict[int, int]:
    """Return the old row of each new row between `ends` that has one."""
    old_rows, new_rows = list(old.rows[ends]), list(new.rows[ends])
    if len(old_rows) == len(new_rows) == 1:
        return {new_rows[0]: old_rows[0]}
    if sorted(map(old.get_impedance, old_rows)) == sorted(map(new.get_impedance, new_rows)):
        return dict(zip(sorted(new_rows, key=new.get_impedance), sorted(old_rows, key=old.get_impedance), strict=True))
    features: list[Callable[[_Circuits, int], Hashable]] = [_Circuits.get_impedance, _Circuits.get_sensor_ids]
    matches = {}
    for get_feature in [*features, _Circuits.get_id] if has_stable_ids else features:
        if not old_rows or not new_rows:
            break
        old_features = {row: get_feature(old, row) for row in old_rows}
        new_features = {row: get_feature(new, row) for row in new_rows}
        for row, feature in new_features.items():
            candidates = [old_row for old_row, old_feature in old_features.items() if old_feature == feature]
            if len(candidates) == 1 and list(new_features.values()).count(feature) == 1:
                matches[row] = candidates[0]
                old_rows.remove(candidates[0])
                new_rows.remove(row)
    if len(old_rows) == len(new_rows):
        return matches | dict(zip(new_rows, old_rows, strict=True))
    if old_rows and new_rows:
        raise InvalidInputError(
            f"the circuits from bus {ends[0]} to bus {ends[1]} are ambiguous: branches "
            f"{[old.ids[row] for row in old_rows]} of the present model became {[new.ids[row] for row in new_rows]}; "
            "expected each remaining circuit to keep a distinct impedance, its sensor IDs or its branch ID"
        )
    return matches
