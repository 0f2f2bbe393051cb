"""Copies what a moved gateway sends about the time before its move to its earlier keys and shards.

A past state uses the model of its time, and therefore reads only the key and the shard that the gateway had then.
"""

import asyncio
import types
from collections import defaultdict
from collections.abc import Callable

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.ingest.messages import EarlierBatches
from gridtwin.ingest.points import GatewayPoints
from gridtwin.log.client import ShardClient
from gridtwin.model.sensors import Quality
from gridtwin.protocol.batch import HAS_FUTURE_READINGS, HEADER_DTYPE, HEADER_SIZE, READING_DTYPE

COPY_TIMEOUT_S = 2.0


class BatchCopier:
    def __init__(self, shards: ShardClient, get_activation_us: Callable[[], int]) -> None:
        """`get_activation_us` returns a time from which the active model is in force. No move is later."""
        self._shards = shards
        self._get_activation_us = get_activation_us

    def select_batches(self, points: GatewayPoints, payload: bytearray, results: RecordArray) -> BoolArray:
        """Mark the batches of moved gateways whose readings or claim begin before the active model."""
        is_selected: BoolArray = points.is_moved[results["gateway_index"]]
        for row in np.flatnonzero(is_selected).tolist():
            header = np.frombuffer(payload, HEADER_DTYPE, 1, results["offset"][row])[0]
            start_us = results["min_time_us"][row]
            is_selected[row] = min(start_us, header["reported_from_us"] or start_us) < self._get_activation_us()
        return is_selected

    async def copy_batches(self, points: GatewayPoints, payload: bytearray, batches: RecordArray) -> None:
        """Return once the copies of the validated `batches` are durable."""
        gateways, copies = points.catalog.gateways, defaultdict(list)
        for key, offset in batches[["gateway_index", "offset"]].tolist():
            for earlier_key in np.flatnonzero(gateways.id[:key] == gateways.id[key]).tolist():
                shard = int(gateways.area[earlier_key]) % self._shards.shard_count
                copies[shard].append(_create_copy(points, payload, offset, earlier_key))
        times_us = int(batches["min_time_us"].min()), int(batches["max_time_us"].max())
        await asyncio.gather(
            *(
                self._shards.call(
                    shard, EarlierBatches(b"".join(items), *times_us), types.NoneType, COPY_TIMEOUT_S, channel="copies"
                )
                for shard, items in copies.items()
            )
        )


def _create_copy(points: GatewayPoints, payload: bytearray, offset: int, gateway_key: int) -> bytes:
    """It omits the sensors that were added after the gateway had left `gateway_key`."""
    header = np.frombuffer(payload, HEADER_DTYPE, 1, offset).copy()
    readings = np.frombuffer(payload, READING_DTYPE, header["reading_count"][0], offset + HEADER_SIZE)
    start, end = points.catalog.point_start[gateway_key : gateway_key + 2]
    readings = readings[readings["wire_index"] < end - start]
    is_future = readings["stamp"] & int(Quality.FUTURE) > 0
    header["size"], header["reading_count"] = HEADER_SIZE + readings.nbytes, len(readings)
    header["gateway_index"] = gateway_key
    header["flags"] = points.flags[gateway_key] | (HAS_FUTURE_READINGS if is_future.any() else 0)
    header["newest_offset_us"] = (readings["stamp"][~is_future] >> 8).astype(np.int32).max(initial=-1)
    return b"".join((header.tobytes(), readings.tobytes()))
