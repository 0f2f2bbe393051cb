"""Builds the model that follows another: the same areas, and the same key for everything that kept its meaning."""

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import IndexArray, TextArray
from gridtwin.model.assembly import assemble_system
from gridtwin.model.catalog import PointCatalog, get_element_keys, get_element_sides, get_keys
from gridtwin.model.grid import Grid
from gridtwin.model.importers.system import MAX_GATEWAY_SENSOR_COUNT
from gridtwin.model.keys import GatewayKeys, Keys, Points
from gridtwin.model.sensors import Sensors
from gridtwin.model.storage import compute_content_hash
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts, concatenate_tables, find_rows, select_rows
from gridtwin.model.validation import find_home_buses, require_rows, validate_grid, validate_sensors
from gridtwin.protocol.sensor_table import create_sensor_table, describe_table, keep_circuit_ids
from gridtwin.rollout.areas import assign_bus_areas
from gridtwin.rollout.branches import assign_branch_keys
from gridtwin.rollout.positions import keep_positions
from gridtwin.rollout.stale_sensors import refuse_stale_sensors

_IDENTITY_COLUMNS = ("id", "gateway_key", "kind", "element_key", "side")


def build_successor(previous: System, grid: Grid, sensors: Sensors) -> System:
    """Return `grid` and `sensors` as the next model of a cluster that has `previous`."""
    validate_grid(grid)
    validate_sensors(grid, sensors)
    grid, sensors = keep_positions(previous.grid, grid), _drop_unused_gateways(sensors)
    catalog, old_keys = PointCatalog(previous), get_keys(previous)
    branch_key, branch_keys = assign_branch_keys(previous, grid, sensors)
    refuse_stale_sensors(previous, grid, sensors, branch_key)
    bus_area = assign_bus_areas(catalog, grid, sensors)
    gateway_area = np.empty(len(sensors.gateway_id), np.int32)
    home_bus = find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)
    gateway_area[sensors.gateway_index] = bus_area[home_bus]
    old_points = _create_points(previous.grid, previous.sensors, old_keys.branch_key, old_keys.gateway_key)
    old_points = replace(old_points, sensor_key=old_keys.sensor_key, wire_index=old_keys.wire_index)
    gateway_key, is_added, known = _assign_gateway_keys(
        catalog, sensors.gateway_id, gateway_area, concatenate_tables([old_points, old_keys.retired])
    )
    points = _create_points(grid, sensors, branch_key, gateway_key)
    retired = _assign_points(points, known, len(catalog.gateways) + int(is_added.sum()))
    point_count = np.bincount(np.concatenate([points.gateway_key, retired.gateway_key]))[gateway_key]
    expected = f"at most {MAX_GATEWAY_SENSOR_COUNT} sensors, removed ones included; give the gateway another ID"
    is_valid = point_count <= MAX_GATEWAY_SENSOR_COUNT
    require_rows(is_valid, "gateway", sensors.gateway_id, "sensor_count", point_count, expected)
    added = GatewayKeys(sensors.gateway_id[is_added], gateway_area[is_added], point_count[is_added].astype(np.int32))

    wire_order = np.argsort(points.wire_index, kind="stable")
    system = assemble_system(
        grid,
        select_rows(sensors, wire_order),
        bus_area,
        previous.partition.merge_children,
    )
    gateway_order = find_rows(sensors.gateway_id, system.sensors.gateway_id)[0]
    order = np.lexsort((points.wire_index, np.argsort(gateway_order)[sensors.gateway_index]))
    keys = Keys(
        sensor_key=points.sensor_key[order],
        wire_index=points.wire_index[order],
        gateway_key=gateway_key[gateway_order],
        branch_key=branch_key[find_rows(grid.branches.id, system.grid.branches.id)[0]],
        retired=retired,
        gateways=concatenate_tables([old_keys.gateways, added]),
        branches=branch_keys,
        earlier_tables=old_keys.earlier_tables,
    )
    keys = keep_circuit_ids(previous, replace(system, keys=keys))
    keys = replace(keys, earlier_tables=_list_earlier_tables(catalog, PointCatalog(replace(system, keys=keys))))
    system = replace(system, keys=keys, shard_map=previous.shard_map)
    return replace(system, content_hash=compute_content_hash(system))


def _drop_unused_gateways(sensors: Sensors) -> Sensors:
    used, gateway_index = np.unique(sensors.gateway_index, return_inverse=True)
    return replace(
        sensors,
        gateway_index=gateway_index.astype(np.int32),
        gateway_id=sensors.gateway_id[used],
        gateway_flush_interval_s=sensors.gateway_flush_interval_s[used],
    )


def _create_points(grid: Grid, sensors: Sensors, branch_key: IndexArray, gateway_key: IndexArray) -> Points:
    """Return the identities of `sensors`, with uninitialized sensor keys and wire indices."""
    return Points(
        id=sensors.id,
        sensor_key=np.empty(len(sensors), np.int32),
        gateway_key=gateway_key[sensors.gateway_index],
        wire_index=np.empty(len(sensors), np.int32),
        kind=sensors.kind,
        element_key=get_element_keys(grid, sensors, branch_key),
        side=get_element_sides(grid, sensors),
        is_on_change=sensors.is_on_change,
    )


def _assign_gateway_keys(
    catalog: PointCatalog, gateway_id: TextArray, gateway_area: IndexArray, known: Points
) -> tuple[IndexArray, NDArray[np.bool_], Points]:
    """Return each gateway's key, whether it is new, and `known` with the points that the new keys inherit.

    A gateway that moves to another area keeps its wire indices under its new key, so its spool stays valid.
    """
    old_key = np.array([catalog.newest_gateway_keys.get(name.decode(), -1) for name in gateway_id.tolist()], np.int32)
    is_added = (old_key < 0) | (catalog.gateways.area[old_key] != gateway_area)
    key = np.where(is_added, len(catalog.gateways) + np.cumsum(is_added) - 1, old_key).astype(np.int32)
    moved_key = np.full(len(catalog.gateways), -1, np.int32)
    moved_key[old_key[is_added & (old_key >= 0)]] = key[is_added & (old_key >= 0)]
    rows = np.flatnonzero(moved_key[known.gateway_key] >= 0)
    sensor_key = len(known) + np.arange(len(rows), dtype=np.int32)
    inherited = select_rows(known, rows, gateway_key=moved_key[known.gateway_key[rows]], sensor_key=sensor_key)
    return key, is_added, concatenate_tables([known, inherited])


def _assign_points(points: Points, known: Points, gateway_count: int) -> Points:
    """Write the sensor keys and wire indices of `points`, and return the rest of `known`."""
    rows = _match_points(points, known, gateway_count)
    points.sensor_key[:], points.wire_index[:] = known.sensor_key[rows], known.wire_index[rows]
    added = np.flatnonzero(rows < 0)
    added = added[np.argsort(points.gateway_key[added], kind="stable")]
    gateway_key = points.gateway_key[added]
    rank = np.arange(len(added)) - compute_group_starts(gateway_key, gateway_count)[gateway_key]
    points.wire_index[added] = np.bincount(known.gateway_key, minlength=gateway_count)[gateway_key] + rank
    points.sensor_key[added] = len(known) + np.arange(len(added))
    is_retired = np.ones(len(known), np.bool_)
    is_retired[rows[rows >= 0]] = False
    retired_rows = np.flatnonzero(is_retired)
    return select_rows(known, retired_rows[np.argsort(known.sensor_key[retired_rows])])


def _match_points(points: Points, known: Points, gateway_count: int) -> IndexArray:
    """Return each point's row in `known`, or -1. Most keep their position in their gateway, and need no search."""
    order, known_order = (np.argsort(item.gateway_key, kind="stable") for item in (points, known))
    start, known_start = (compute_group_starts(item.gateway_key, gateway_count) for item in (points, known))
    positions = np.arange(len(points)) + np.repeat((known_start - start)[:-1], np.diff(start))
    rows = np.empty(len(points), np.int32)
    rows[order] = known_order[np.minimum(positions, len(known) - 1)]
    is_same = np.logical_and.reduce([getattr(known, name)[rows] == getattr(points, name) for name in _IDENTITY_COLUMNS])
    others = np.flatnonzero(~is_same)
    candidates = np.flatnonzero(np.bincount(rows[is_same], minlength=len(known)) == 0)
    rows[others] = -1
    if len(others) and len(candidates):
        dtype = np.dtype([(n, np.result_type(getattr(points, n), getattr(known, n))) for n in _IDENTITY_COLUMNS])
        queries, targets = select_rows(points, others), select_rows(known, candidates)
        found = _find_identities(_encode_identities(queries, dtype), _encode_identities(targets, dtype))
        rows[others] = np.where(found >= 0, candidates[found], -1)
    return rows


def _encode_identities(points: Points, dtype: np.dtype[Any]) -> NDArray[np.uint64]:
    """Return shape (len(points), word_count)."""
    words = np.zeros((len(points), -(-dtype.itemsize // 8)), np.uint64)
    records = np.ndarray(len(points), dtype, words, strides=words.strides[:1])
    for name in _IDENTITY_COLUMNS:
        records[name] = getattr(points, name)
    return words


def _find_identities(queries: NDArray[np.uint64], known: NDArray[np.uint64]) -> IndexArray:
    """Return each query's row in `known`, or -1. Sorting hashes is several times faster than sorting identities."""
    generator = np.random.default_rng(0)
    while True:
        factors = generator.integers(2**64, size=known.shape[1], dtype=np.uint64) | np.uint64(1)
        known_hashes, hashes = ((words ^ words >> np.uint64(32)) @ factors for words in (known, queries))
        order, query_order = np.argsort(known_hashes), np.argsort(hashes)
        if np.diff(known_hashes[order]).all():
            break
    rows = np.empty(len(queries), np.int32)
    rows[query_order] = order[np.minimum(np.searchsorted(known_hashes[order], hashes[query_order]), len(known) - 1)]
    return np.where((known[rows] == queries).all(axis=1), rows, -1).astype(np.int32)


def _list_earlier_tables(old: PointCatalog, new: PointCatalog) -> TextArray:
    tables = set(get_keys(new.system).earlier_tables.tolist())
    points = new.point_index[old.sensor_key]
    is_changed = (old.sensor_index < 0) != (new.sensor_index[points] < 0)
    is_changed |= old.get_column("is_on_change") != new.get_column("is_on_change", points)
    is_grown = np.diff(old.point_start) != np.diff(new.point_start)[: len(old.gateways)]
    changed_keys = {*old.get_gateway_keys(np.flatnonzero(is_changed)).tolist(), *np.flatnonzero(is_grown).tolist()}
    for gateway_id, key in old.newest_gateway_keys.items():
        if key not in changed_keys and key == new.newest_gateway_keys[gateway_id]:
            continue
        table = create_sensor_table(old, key)
        if table != create_sensor_table(new, new.newest_gateway_keys[gateway_id]):
            tables.add(describe_table(gateway_id, table.compute_hash()))
    return np.array(sorted(tables), np.bytes_)
