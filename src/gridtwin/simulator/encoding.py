"""Encodes generated readings as batch bodies, and keeps their digests without using any server code."""

import numpy as np

from gridtwin.arrays import IndexArray, Int64Array, RecordArray
from gridtwin.jit import compile_leaf_kernel
from gridtwin.protocol import batch
from gridtwin.simulator.kernels import mix_bits
from gridtwin.simulator.record import DigestTable
from gridtwin.simulator.tables import DUPLICATE_FLAG, FLUSH_DTYPE, UNSET_CLOCK_FLAG


def describe_flush(readings: RecordArray) -> RecordArray:
    """Return a FLUSH_DTYPE table whose one row covers all of `readings`."""
    flushes = np.zeros(1, FLUSH_DTYPE)
    flushes["end"] = len(readings)
    return flushes


@compile_leaf_kernel
def write_bodies(
    flushes: RecordArray, readings: RecordArray, latest_base_us: Int64Array, body: RecordArray, times_us: Int64Array
) -> None:
    for position in range(len(flushes)):
        base_us, newest_us = latest_base_us[position], -(1 << 62)
        for index in range(flushes[position].start, flushes[position].end):
            base_us, newest_us = min(base_us, readings[index].time_us), max(newest_us, readings[index].time_us)
        for index in range(flushes[position].start, flushes[position].end):
            reading, row = readings[index], body[index]
            row.wire_index, row.value = reading.sensor, reading.value
            row.stamp = (reading.time_us - base_us) << 8 | reading.quality
        times_us[position, 0], times_us[position, 1] = base_us, newest_us


def encode_flushes(
    flushes: RecordArray, readings: RecordArray, latest_base_us: Int64Array
) -> tuple[memoryview, Int64Array]:
    """Return the flushes' concatenated bodies, and each one's base time (at most `latest_base_us`) and newest time."""
    body = np.empty(flushes["end"][-1], batch.READING_DTYPE)
    times_us = np.empty((len(flushes), 2), np.int64)
    write_bodies(flushes, readings, latest_base_us, body, times_us)
    return body.view(np.uint8).data, times_us


@compile_leaf_kernel
def add_digests(
    flushes: RecordArray,
    readings: RecordArray,
    rows: IndexArray,
    epoch_us: Int64Array,
    start_us: Int64Array,
    interval_us: int,
    digests: RecordArray,
) -> None:
    """Add each flush's first copies to `digests[row, interval]`, a (count, checksum) pair of uint64."""
    for position in range(len(flushes)):
        row = rows[position]
        interval, interval_start_us = 0, start_us[row]
        for index in range(flushes[position].start, flushes[position].end):
            reading = readings[index]
            if reading.flags & (DUPLICATE_FLAG | UNSET_CLOCK_FLAG):
                continue
            event_time_us = epoch_us[row] + reading.time_us
            if not 0 <= event_time_us - interval_start_us < interval_us:
                interval = (event_time_us - start_us[row]) // interval_us
                interval_start_us = start_us[row] + interval * interval_us
                if not 0 <= interval < digests.shape[1]:
                    raise IndexError("an event time lies outside the digest table")
            value_bits = np.uint64(np.float32(reading.value).view(np.uint32))
            content = np.uint64(reading.sensor) << np.uint64(32) | value_bits
            digests[row, interval, 0] += np.uint64(1)
            digests[row, interval, 1] += mix_bits(mix_bits(np.uint64(event_time_us)) ^ content)


class DigestBuilder:
    """Accumulates the digests of some gateways' readings, in consecutive intervals."""

    def __init__(self, epoch_us: Int64Array, start_us: Int64Array, interval_us: int, interval_count: int) -> None:
        """Each gateway's clock shows `epoch_us` at the start of the run, and `start_us` at its first interval."""
        self._epoch_us = epoch_us
        self._start_us = start_us
        self._interval_us = interval_us
        shape = (len(epoch_us), interval_count, 2)
        self._offered = np.zeros(shape, np.uint64)
        self._unacknowledged = np.zeros(shape, np.uint64)

    def add_offered(self, flushes: RecordArray, readings: RecordArray, rows: IndexArray) -> None:
        add_digests(flushes, readings, rows, self._epoch_us, self._start_us, self._interval_us, self._offered)

    def add_unacknowledged(self, flushes: RecordArray, readings: RecordArray, rows: IndexArray) -> None:
        """Exclude offered readings from the acknowledged digests."""
        add_digests(flushes, readings, rows, self._epoch_us, self._start_us, self._interval_us, self._unacknowledged)

    def build_table(self) -> DigestTable:
        offered, acknowledged = self._offered, self._offered - self._unacknowledged
        return DigestTable(
            self._start_us,
            self._interval_us,
            offered[..., 0].astype(np.int64),
            offered[..., 1],
            acknowledged[..., 0].astype(np.int64),
            acknowledged[..., 1],
        )
