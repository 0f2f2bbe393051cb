"""Finds the readings that a gateway stored before it moved to another area, and sent again afterwards.

A moved gateway has a new key with the same wire indices, so each shard has one copy and neither can tell.
"""

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array, RecordArray
from gridtwin.model.catalog import PointCatalog
from gridtwin.telemetry.scan import mix_bits


def _locate_sensors(catalog: PointCatalog, sensor_keys: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return the gateway key and the wire index of each sensor."""
    points = catalog.point_index[sensor_keys]
    gateway_keys = catalog.get_gateway_keys(points)
    return gateway_keys, points - catalog.point_start[gateway_keys]


def has_moved_gateway(catalog: PointCatalog, sensor_keys: Int64Array) -> bool:
    """Return whether the sensors are of several keys of one gateway."""
    gateway_keys = np.unique(_locate_sensors(catalog, sensor_keys)[0])
    return len(np.unique(catalog.gateways.id[gateway_keys])) < len(gateway_keys)


def _list_contents(catalog: PointCatalog, readings: RecordArray) -> Int64Array:
    """Return each reading's identity, independent of keys, in three columns, and the bits of its value in a fourth."""
    gateway_keys, wire_index = _locate_sensors(catalog, readings["sensor_index"])
    gateway = np.unique(catalog.gateways.id, return_inverse=True)[1][gateway_keys]
    return np.stack([readings["event_time_us"], gateway, wire_index, readings["value"].view("<u4")], axis=1)


def _sort_contents(catalog: PointCatalog, readings: RecordArray) -> tuple[Int64Array, BoolArray]:
    """Return the stable order of `_list_contents`, and where each sorted row differs from its predecessor.

    `np.unique(axis=0)` would hold the GIL during a much slower sort.
    """
    contents = _list_contents(catalog, readings)
    order = np.lexsort(contents.T[::-1])
    return order, np.diff(contents[order], axis=0, prepend=-1) != 0


def find_conflicting_readings(catalog: PointCatalog, readings: RecordArray) -> BoolArray:
    """Mark each row of STORED_READING_DTYPE whose identity has another value in `readings`, under any key."""
    order, is_different = _sort_contents(catalog, readings)
    identity_index = np.cumsum(is_different[:, :3].any(axis=1))
    is_conflict = np.empty(len(readings), np.bool_)
    is_conflict[order] = np.bincount(identity_index[is_different.any(axis=1)])[identity_index] > 1
    return is_conflict


def find_resent_readings(catalog: PointCatalog, readings: RecordArray) -> BoolArray:
    """Mark each row of STORED_READING_DTYPE that repeats an earlier row under another key."""
    order, is_different = _sort_contents(catalog, readings)
    is_resent = np.empty(len(readings), np.bool_)
    is_resent[order] = ~is_different.any(axis=1)
    return is_resent


def compute_checksum(catalog: PointCatalog, readings: RecordArray) -> np.uint64:
    """Return what `readings` add to the checksum of a digest."""
    mix = mix_bits.py_func  # type: ignore[attr-defined]  # On arrays, without a compilation.
    content = _locate_sensors(catalog, readings["sensor_index"])[1].astype(np.uint64) << np.uint64(32)
    return np.uint64(
        mix(mix(readings["event_time_us"].astype(np.uint64)) ^ content ^ readings["value"].view("<u4")).sum()
    )
