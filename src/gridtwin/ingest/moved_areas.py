"""Stores what a shard receives for an area on every other shard that needs it. See journal/shard-map.md.

The area's present shard and the target of its move need everything. A former shard needs what precedes the move,
because a past state is read from the shard of its time.
"""

import asyncio
import types
from collections.abc import Callable
from typing import Any

import numpy as np

from gridtwin.arrays import BoolArray, Int64Array, RecordArray
from gridtwin.log.client import ShardClient
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.shard_map import PENDING_US, ShardMap
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE
from gridtwin.protocol.ingest import AreaEntry
from gridtwin.protocol.overrides import decode_override, is_override
from gridtwin.protocol.packing import list_batch_offsets
from gridtwin.telemetry.override_keys import get_override_area

COPY_TIMEOUT_S = 2.0
COPY_HEDGE_DELAY_S = 0.1
COPY_CHANNEL = "copies"


def read_headers(payload: bytes | bytearray, offsets: np.ndarray[Any, Any]) -> RecordArray:
    headers: RecordArray = np.ndarray(max(len(payload) - HEADER_SIZE + 1, 0), HEADER_DTYPE, payload, strides=(1,))
    selected: RecordArray = headers[offsets]
    return selected


def find_start_times_us(headers: RecordArray) -> Int64Array:
    """Return, for each batch, a time that none of its readings and no part of its reported interval precedes."""
    base_us = np.where(headers["reading_count"] > 0, headers["base_time_us"], PENDING_US - 1)
    return np.minimum(base_us, np.where(headers["reported_from_us"] > 0, headers["reported_from_us"], base_us))


def select_entry_part(catalog: PointCatalog, payload: bytes, area_end_us: Int64Array) -> bytes:
    """Return the batches or the override of a stored entry that begin before `area_end_us` of their area."""
    if is_override(payload):
        override = decode_override(payload)
        is_known = 0 <= override.sensor_index < len(catalog)
        return (
            payload if is_known and override.created_at_us < area_end_us[get_override_area(catalog, override)] else b""
        )
    offsets = list_batch_offsets(payload)
    headers, gateway_area = read_headers(payload, offsets), catalog.gateways.area
    # A key that the model lacks comes from a later model, whose node has routed it.
    rows = np.flatnonzero(headers["gateway_index"] < len(gateway_area))
    rows = rows[find_start_times_us(headers)[rows] < area_end_us[gateway_area[headers["gateway_index"][rows]]]]
    if len(rows) == len(offsets):
        return payload
    view, bounds = memoryview(payload), zip(offsets[rows].tolist(), headers["size"][rows].tolist(), strict=True)
    return b"".join(view[offset : offset + size] for offset, size in bounds)


class Routes:
    """What one shard sends to the others under one model."""

    def __init__(self, catalog: PointCatalog, shard_map: ShardMap, shard: int, activation_us: int) -> None:
        """`activation_us` is a time from which the model is in force."""
        self.catalog, area_count = catalog, len(shard_map.area_shards)
        end_us = np.zeros((shard_map.shard.max() + 1, area_count), np.int64)
        end_us[shard_map.shard, shard_map.area] = max(activation_us, shard_map.last_start_us)
        end_us[shard_map.area_shards, np.arange(area_count)] = PENDING_US
        end_us[list(shard_map.target_shards.values()), list(shard_map.target_shards)] = PENDING_US
        end_us[shard : shard + 1] = 0
        self.area_end_us = {other: row for other, row in enumerate(end_us) if row.any()}
        """By shard, for each area, the event time before which that shard needs a copy."""
        self.gateway_end_us: Int64Array = end_us.max(axis=0)[catalog.gateways.area]
        """For each gateway key, the latest of those times."""
        self.has_moves = catalog.system.shard_map is not None
        """Otherwise a shard receives only its own areas."""


class AreaCopier:
    def __init__(
        self, shards: ShardClient, shard: int, catalog: PointCatalog, get_activation_us: Callable[[], int]
    ) -> None:
        self._shards, self._shard, self._get_activation_us = shards, shard, get_activation_us
        self.set_model(catalog)

    def set_model(self, catalog: PointCatalog) -> None:
        activation_us = self._get_activation_us() if catalog.system.shard_map else 0
        self.routes = Routes(catalog, self._shards.get_map(catalog.system), self._shard, activation_us)

    def select_batches(self, payload: bytearray, batches: RecordArray) -> BoolArray:
        """Mark those of the validated `batches` that another shard needs."""
        start_us = find_start_times_us(read_headers(payload, batches["offset"]))
        is_selected: BoolArray = start_us < self.routes.gateway_end_us[batches["gateway_index"]]
        return is_selected

    async def copy_entry(self, entry: AreaEntry) -> None:
        """Return once the copies that the model at that moment requires are durable. Append `entry` without a wait.

        A sender with the same model has made them all. One with another may not know of a move.
        """
        routes = None
        while routes is not self.routes:
            routes = self.routes
            model_hash, path = routes.catalog.system.content_hash, [*entry.path, self._shard]
            calls = []
            for shard, end_us in routes.area_end_us.items() if model_hash != entry.model_hash else ():
                if shard not in path and (part := select_entry_part(routes.catalog, entry.payload, end_us)):
                    copy = AreaEntry(part, entry.min_event_us, entry.max_event_us, entry.is_live, model_hash, path)
                    calls.append(send_copy(self._shards, shard, copy))
            if calls:
                await asyncio.gather(*calls)


async def send_copy(shards: ShardClient, shard: int, entry: AreaEntry) -> None:
    await shards.call(
        shard, entry, types.NoneType, COPY_TIMEOUT_S, hedge_delay_s=COPY_HEDGE_DELAY_S, channel=COPY_CHANNEL
    )
