"""The sensor table that a gateway receives, and the definitions of its entries.

A definition is a hash of a point's ID, kind, element and side. It uses no key, because a restored cluster assigns the
keys of later changes again. Gateways store definitions, so their computation must never change.
"""

import itertools
from dataclasses import replace

import numpy as np
from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from gridtwin.arrays import FloatArray
from gridtwin.model.catalog import PointCatalog, get_element_keys, get_element_sides, get_keys
from gridtwin.model.keys import Keys
from gridtwin.model.sensors import ELEMENT_TYPES, IS_DISCRETE, ElementType, SensorKind
from gridtwin.model.system import System
from gridtwin.protocol.gateway import SensorTable


def create_sensor_table(catalog: PointCatalog, gateway_key: int) -> SensorTable:
    """A removed sensor stays in the table. If its ID has another meaning now, its entry is the empty string."""
    points = catalog.get_points(gateway_key)
    ids, rows = catalog.get_column("id", points), catalog.sensor_index[points]
    kind = catalog.get_column("kind", points)
    is_breaker, is_repeated = kind == SensorKind.BREAKER, IS_DISCRETE[kind] & catalog.get_column("is_on_change", points)
    names = [name.decode() for name in ids.tolist()]
    if (rows < 0).any():
        wire_indices = {names[index]: index for index in np.argsort(rows >= 0, kind="stable").tolist()}
        names = [name if wire_indices[name] == index else "" for index, name in enumerate(names)]
    return SensorTable(names, np.flatnonzero(is_breaker).tolist(), np.flatnonzero(is_repeated).tolist())


def describe_table(gateway_id: str, table_hash: str) -> bytes:
    """Return an item of `Keys.earlier_tables`."""
    return f"{table_hash} {gateway_id}".encode(errors="replace")


def list_circuit_ids(system: System) -> FloatArray:
    """Return, for each branch key, what distinguishes it from the others between its buses.

    That is 0 for the only one at the time of its creation, and otherwise a hash of its impedance then.
    """
    keys, branches = get_keys(system), system.grid.branches
    table = keys.branches
    rows = np.column_stack([table.list_initial_ends(), table.resistance_pu, table.reactance_pu])
    rows[keys.branch_key, 2], rows[keys.branch_key, 3] = branches.resistance_pu, branches.reactance_pu
    _, groups, counts = np.unique(rows[:, :2], axis=0, return_inverse=True, return_counts=True)
    circuit_ids = np.nan_to_num(table.circuit_id)
    is_parallel, groups = counts[groups.ravel()] > 1, groups.ravel()
    used = set(zip(groups[is_parallel].tolist(), table.circuit_id[is_parallel].tolist(), strict=True))
    for key in np.flatnonzero(is_parallel & np.isnan(table.circuit_id)).tolist():
        # Equal circuits are numbered in the order of their keys.
        hashes = (xxh3_64_intdigest(rows[key].astype("<f8").tobytes(), rank) >> 11 for rank in itertools.count())
        circuit_ids[key] = next(item for item in hashes if (groups[key], item) not in used)
        used.add((groups[key], circuit_ids[key]))
    return circuit_ids


def keep_circuit_ids(previous: System, system: System) -> Keys:
    """Return the keys of `system` with every circuit ID. A branch of `previous` keeps its own."""
    keys, old_ids = get_keys(system), list_circuit_ids(previous)
    circuit_id = np.pad(old_ids, (0, len(keys.branches) - len(old_ids)), constant_values=np.nan)
    keys = replace(keys, branches=replace(keys.branches, circuit_id=circuit_id))
    return replace(keys, branches=replace(keys.branches, circuit_id=list_circuit_ids(replace(system, keys=keys))))


class Definitions:
    def __init__(self, catalog: PointCatalog) -> None:
        self._catalog, system = catalog, catalog.system
        keys = get_keys(system)
        # With the retired points reversed, a negative row of `catalog.sensor_index` selects its own.
        element_keys = get_element_keys(system.grid, system.sensors, keys.branch_key), keys.retired.element_key[::-1]
        self._element_keys = np.concatenate(element_keys)
        self._sides = np.concatenate([get_element_sides(system.grid, system.sensors), keys.retired.side[::-1]])
        circuit_ids = list_circuit_ids(system).astype(np.int64)
        self._circuits = np.column_stack([keys.branches.list_initial_ends(), circuit_ids])

    def list_definitions(self, gateway_key: int) -> list[str]:
        """Return one for each wire index."""
        catalog, points = self._catalog, self._catalog.get_points(gateway_key)
        rows, kind = catalog.sensor_index[points], catalog.get_column("kind", points)
        fields = np.zeros((len(rows), 5), "<i8")
        fields[:, 0], fields[:, 1], fields[:, 2] = kind, self._sides[rows], self._element_keys[rows]
        is_branch = ELEMENT_TYPES[kind] == ElementType.BRANCH
        fields[is_branch, 2:] = self._circuits[fields[is_branch, 2]]
        ids = catalog.get_column("id", points).tolist()
        return [xxh3_64_hexdigest(row.tobytes() + name) for row, name in zip(fields, ids, strict=True)]
