"""Removes the clock flags of readings that the log already has without one.

The flags of all copies of a reading are joined, so such a resend would void an acknowledged reading.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_intdigest

from gridtwin.arrays import BoolArray, Int64Array, RecordArray
from gridtwin.errors import DataDeletedError, UnavailableError
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.sensors import Quality
from gridtwin.protocol.batch import HAS_FUTURE_READINGS, HEADER_DTYPE, HEADER_SIZE, READING_DTYPE
from gridtwin.runtime.tasks import start_task
from gridtwin.telemetry.pages import PageCursor
from gridtwin.telemetry.queries import ReadingPage
from gridtwin.telemetry.scan import mix_bits

CLOCK_FLAGS = int(Quality.CLOCK_UNSYNCHRONIZED | Quality.FUTURE)
LOOKUP_TIMEOUT_S = 2.0
"""A batch is then refused. Its lookup continues, and the result serves the resend."""
RESULT_LIFETIME_S = 30.0
MAX_QUEUED_READING_COUNT = 1_000_000
MAX_RANGE_GAP_US = 1_000_000
"""Lookups whose event times are closer than this share a scan."""
MAX_REST_S = 0.5

ReadPage = Callable[[Int64Array, int, int, PageCursor | None], Awaitable[ReadingPage]]
"""Returns the acknowledged readings of some sensor keys in a half-open range of event time, after a cursor."""


class _Lookup(NamedTuple):
    start_us: int
    end_us: int
    sensor_keys: Int64Array
    hashes: NDArray[np.uint64]
    """A row for each key that the gateway has had, and a column for each flagged reading."""
    is_found: asyncio.Future[BoolArray | Exception]


class GoodCopyFinder:
    """Runs one scan at a time, for all waiting batches, and then rests for as long as that took."""

    def __init__(self, read_page: ReadPage) -> None:
        self._read_page = read_page
        self._queue: list[_Lookup] = []
        self._queued_reading_count = 0
        self._results: dict[int, asyncio.Future[BoolArray | Exception]] = {}
        """By the hash of a batch's flagged readings."""
        self._task: asyncio.Task[None] | None = None

    def close(self) -> None:
        if self._task is not None:
            self._task.cancel()

    async def clear_flags(
        self, catalog: PointCatalog, payload: bytearray, offsets: list[int], reads_earlier_keys: bool
    ) -> None:
        """Change the validated batches at `offsets` in `payload`, or raise UnavailableError."""
        if self._queued_reading_count > MAX_QUEUED_READING_COUNT:
            raise UnavailableError(f"{self._queued_reading_count} flagged readings await their lookup in the log")
        keys = [self._start_lookup(catalog, payload, offset, reads_earlier_keys) for offset in offsets]
        futures = [self._results[key] for key in keys]
        if (await asyncio.wait(futures, timeout=LOOKUP_TIMEOUT_S))[1]:
            raise UnavailableError("the flagged readings await their lookup in the log")
        for key in keys:
            self._results.pop(key, None)
        for offset, future in zip(offsets, futures, strict=True):
            if isinstance(is_found := future.result(), Exception):
                raise UnavailableError(f"the flagged readings cannot be looked up in the log: {is_found}")
            if is_found.any():
                _clear_flags(payload, offset, is_found)

    def _start_lookup(self, catalog: PointCatalog, payload: bytearray, offset: int, reads_earlier_keys: bool) -> int:
        header, readings = _view_batch(payload, offset)
        readings, gateway = readings[readings["stamp"] & CLOCK_FLAGS > 0], int(header["gateway_index"])
        times_us = header["base_time_us"] + (readings["stamp"] >> 8).astype(np.int64)
        gateway_ids = catalog.gateways.id
        gateways = np.flatnonzero(gateway_ids == gateway_ids[gateway]) if reads_earlier_keys else np.array([gateway])
        points = catalog.point_start[gateways, None] + readings["wire_index"].astype(np.int64)
        # An earlier key lacks the sensors that were added later.
        points = np.where(points < catalog.point_start[gateways + 1, None], points, points[-1])
        sensor_keys = catalog.sensor_key[points].astype(np.int64)
        hashes = _hash_readings(sensor_keys, times_us, readings["value"])
        if (key := xxh3_128_intdigest(hashes.tobytes())) not in self._results:
            self._results[key] = future = asyncio.get_running_loop().create_future()
            future.add_done_callback(lambda _: self._schedule_expiry(key))
            time_range_us = int(times_us.min()), int(times_us.max()) + 1
            self._queue.append(_Lookup(*time_range_us, np.unique(sensor_keys), hashes, future))
            self._queued_reading_count += hashes.size
            self._task = self._task or start_task(self._run_lookups())
        return key

    def _schedule_expiry(self, key: int) -> None:
        asyncio.get_running_loop().call_later(RESULT_LIFETIME_S, self._results.pop, key, None)

    async def _run_lookups(self) -> None:
        while self._queue:
            start_s, lookups, self._queue = time.monotonic(), self._queue, []
            lookups.sort(key=lambda lookup: lookup.start_us)
            starts_us, ends_us = np.array([lookup[:2] for lookup in lookups]).T
            is_first = starts_us[1:] > np.maximum.accumulate(ends_us)[:-1] + MAX_RANGE_GAP_US
            for rows in np.split(np.arange(len(lookups)), np.flatnonzero(is_first) + 1):
                await self._complete_lookups([lookups[row] for row in rows.tolist()])
            await asyncio.sleep(min(time.monotonic() - start_s, MAX_REST_S))
        self._task = None

    async def _complete_lookups(self, lookups: list[_Lookup]) -> None:
        hashes = np.unique(np.concatenate([lookup.hashes.ravel() for lookup in lookups]))
        sensor_keys = np.unique(np.concatenate([lookup.sensor_keys for lookup in lookups]))
        start_us, end_us = lookups[0].start_us, max(lookup.end_us for lookup in lookups)
        is_found, cursor, error = np.zeros(len(hashes), np.bool_), None, None
        try:
            while True:
                readings, cursor = await self._read_page(sensor_keys, start_us, end_us, cursor)
                readings = readings[readings["quality"] & CLOCK_FLAGS == 0]
                stored = _hash_readings(readings["sensor_index"], readings["event_time_us"], readings["value"])
                rows = np.minimum(np.searchsorted(hashes, stored), len(hashes) - 1)
                is_found[rows[hashes[rows] == stored]] = True
                if cursor is None:
                    break
        except DataDeletedError:
            pass  # No query of this range is answered either.
        except Exception as failure:
            error = failure
        for lookup in lookups:
            self._queued_reading_count -= lookup.hashes.size
            lookup.is_found.set_result(error or np.asarray(is_found[np.searchsorted(hashes, lookup.hashes)].any(0)))


def _view_batch(payload: bytearray, offset: int) -> tuple[np.void, RecordArray]:
    header = np.frombuffer(payload, HEADER_DTYPE, 1, offset)[0]
    return header, np.frombuffer(payload, READING_DTYPE, header["reading_count"], offset + HEADER_SIZE)


def _hash_readings(sensor_keys: Int64Array, times_us: Int64Array, values: NDArray[np.float32]) -> NDArray[np.uint64]:
    mix = mix_bits.py_func  # type: ignore[attr-defined]  # On arrays, without a compilation.
    contents = sensor_keys.astype(np.uint64) << np.uint64(32) | (values + np.float32(0.0)).view("<u4")  # -0.0 is 0.0.
    hashes: NDArray[np.uint64] = mix(mix(times_us.astype(np.uint64)) ^ contents)
    return hashes


def _clear_flags(payload: bytearray, offset: int, is_found: BoolArray) -> None:
    """`is_found` has an element for each flagged reading. Such a reading stays, so that the batch keeps its claim."""
    header, readings = _view_batch(payload, offset)
    stamps = readings["stamp"]
    stamps[np.flatnonzero(stamps & CLOCK_FLAGS)[is_found]] &= ~np.uint32(CLOCK_FLAGS)
    is_future = stamps & int(Quality.FUTURE) > 0
    header["newest_offset_us"] = (stamps[~is_future] >> 8).astype(np.int32).max(initial=-1)
    if not is_future.any():
        header["flags"] &= ~np.uint16(HAS_FUTURE_READINGS)
