"""Reduces a block of entries to what a frame can use of each period of event time, in the ordinary batch format.

A period is one bucket of the latest-value table. What remains of it is each sensor's newest reading, and each breaker
sensor's first and last report of either position.
"""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, Int64Array, RecordArray
from gridtwin.history.point_layout import PointLayout
from gridtwin.intrinsics import load_word, store_word
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.model.sensors import Position, Quality
from gridtwin.protocol.batch import (
    HAS_FUTURE_READINGS,
    HEADER_DTYPE,
    HEADER_SIZE,
    MAX_OFFSET_US,
    MAX_READING_COUNT,
    READING_SIZE,
)
from gridtwin.protocol.packing import create_scratch, decode_newest_readings
from gridtwin.protocol.prefetching import get_prefetch_range, prefetch_rows
from gridtwin.telemetry.claims import has_valid_claim
from gridtwin.telemetry.layout import BUCKET_SHIFT

PERIOD_COUNT = 64
"""A set of periods is the bits of an int64."""
MAX_READINGS_PER_SENSOR = 6
BATCH_SENSOR_COUNT = MAX_READING_COUNT // MAX_READINGS_PER_SENSOR
NOT_SUMMARIZED = -1
"""The periods of a batch that has readings marked FUTURE or outside the summary's periods."""
SECTION_NAMES = ("status", "analog", "replaced")
"""The outputs of a period. "replaced" has the analog readings whose sensor has one in the next period too."""

SPAN_DTYPE = np.dtype(
    [
        ("entry_index", "<i4"),
        ("size", "<i4"),
        ("offset", "<i8"),
        ("periods", "<i8"),
        ("min_time_us", "<i8"),
        ("checksum", "<u8"),
    ]
)
"""Consecutive batches of one entry that have readings in the same periods, as a byte range."""
CLAIM_DTYPE = np.dtype([("gateway_index", "<i8"), ("reported_from_us", "<i8"), ("reported_until_us", "<i8")])

_OPEN_BITS, _CLOSED_BITS = np.array([Position.OPEN, Position.CLOSED], np.float32).view(np.uint32).tolist()
_VALUE_MASK = 0xFFFFFFFF
_CONFLICT = int(Quality.FUTURE) << 32
"""No reading with that flag is summarized."""
_OFFSET_MASK = (1 << BUCKET_SHIFT) - 1


class Accumulator(NamedTuple):
    """A gateway gets its rows when it first appears, so that only the memory of the block's gateways is touched."""

    first_period: int
    gateway_sensor_start: IndexArray
    gateway_flags: IndexArray
    gateway_status_start: IndexArray
    status_index: IndexArray
    is_breaker: BoolArray
    gateway_rows: IndexArray
    """For each gateway, its first row in `newest` and in `reports`, or -1. The last item has the next free rows."""
    gateway_periods: Int64Array
    newest: Int64Array
    """Shape (PERIOD_COUNT, rows): (1 + the offset in the period) << 40 | quality << 32 | the value's bits, or 0."""
    high_values: IndexArray
    """Of the same shape: the bits of the highest value where `newest` has _CONFLICT, and the lowest."""
    reports: IndexArray
    """Shape (PERIOD_COUNT, rows, 2, 2): for open and closed, 1 plus the first and the last offset, or 0."""
    scratch: RecordArray


class Workspace:
    """The memory of one accumulator at a time. Once every period has been taken, it is ready for the next."""

    def __init__(self, layout: PointLayout, areas: list[int]) -> None:
        self._layout = layout
        self._status_start = np.searchsorted(np.flatnonzero(layout.is_breaker), layout.catalog.point_start)
        self._scratch = create_scratch()
        sensor_count = int(np.diff(layout.catalog.point_start)[np.isin(layout.catalog.gateways.area, areas)].sum())
        self._newest = np.zeros((PERIOD_COUNT, sensor_count), np.int64)
        self._high_values = np.zeros((PERIOD_COUNT, sensor_count), np.int32)
        self._reports = np.zeros((PERIOD_COUNT, 1 + sensor_count, 2, 2), np.int32)
        output_size = sensor_count * (HEADER_SIZE + MAX_READINGS_PER_SENSOR * READING_SIZE)
        self.outputs: ByteArray = np.zeros((len(SECTION_NAMES), 1 + output_size), np.uint8)

    def create_accumulator(self, first_period: int) -> Accumulator:
        layout, gateway_count = self._layout, len(self._layout.catalog.gateways)
        gateway_rows = np.full((gateway_count + 1, 2), -1, np.int32)
        gateway_rows[-1] = 0
        return Accumulator(
            first_period,
            layout.catalog.point_start,
            layout.gateway_flags,
            self._status_start.astype(np.int32),
            layout.status_index,
            layout.is_breaker,
            gateway_rows,
            np.zeros(gateway_count, np.int64),
            self._newest,
            self._high_values,
            self._reports,
            self._scratch,
        )


@compile_leaf_kernel
def _assign_rows(accumulator: Accumulator, gateway: int) -> bool:
    rows = accumulator.gateway_rows
    if rows[gateway, 0] < 0:
        sensor_count = accumulator.gateway_sensor_start[gateway + 1] - accumulator.gateway_sensor_start[gateway]
        if rows[-1, 0] + sensor_count > accumulator.newest.shape[1]:
            return False
        rows[gateway, 0], rows[gateway, 1] = rows[-1, 0], rows[-1, 1]
        rows[-1, 0] += sensor_count
        rows[-1, 1] += accumulator.gateway_status_start[gateway + 1] - accumulator.gateway_status_start[gateway]
    return True


@compile_inline_kernel
def _get_value_rank(bits: int) -> int:
    """Return an integer that is ordered like the float32 in the lowest 32 `bits`."""
    return -(bits & 0x7FFFFFFF) if bits & 0x80000000 else bits & 0x7FFFFFFF


@compile_leaf_kernel
def _merge_readings(stored: int, reading: int, high_values: IndexArray, row: int) -> int:
    """Return what remains of two readings of one identity."""
    low, high = stored, int(high_values[row]) if stored & _CONFLICT else stored
    low = reading if _get_value_rank(reading) < _get_value_rank(low) else low
    high = reading if _get_value_rank(reading) > _get_value_rank(high) else high
    has_conflict = _get_value_rank(low) != _get_value_rank(high)
    if has_conflict:
        high_values[row] = high << 32 >> 32
    return (stored | reading) & ~_VALUE_MASK | _CONFLICT * has_conflict | low & _VALUE_MASK


@compile_leaf_kernel
def _accumulate_batch(accumulator: Accumulator, payload: ByteArray, offset: int) -> int:
    """Add the readings of the batch at `offset`, and return their periods."""
    newest, reports, origin_us = accumulator.newest, accumulator.reports, accumulator.first_period << BUCKET_SHIFT
    header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
    gateway, base_us = header["gateway_index"], header["base_time_us"] - origin_us
    first, last = base_us >> BUCKET_SHIFT, (base_us + max(header["newest_offset_us"], 0)) >> BUCKET_SHIFT
    is_regular = first >= 0 and last < PERIOD_COUNT and not header["flags"] & HAS_FUTURE_READINGS
    if not is_regular or not _assign_rows(accumulator, gateway):
        return NOT_SUMMARIZED
    first_sensor, first_row = accumulator.gateway_sensor_start[gateway], accumulator.gateway_rows[gateway, 0]
    status_shift = accumulator.gateway_rows[gateway, 1] - accumulator.gateway_status_start[gateway]
    status_index = accumulator.status_index[first_sensor:]
    # Within one period, only the newest reading of a run counts. An empty array selects all readings.
    is_breaker = accumulator.is_breaker[first_sensor:]
    periods, rows, row_count = 0, accumulator.scratch.view(np.uint8), newest.shape[1]
    slots = newest.reshape(newest.size)[first_row:]
    start, end = get_prefetch_range(payload, offset, accumulator.gateway_sensor_start)
    prefetch_rows(slots, last * row_count, last * row_count + end - start)
    selection = is_breaker[: len(is_breaker) if first == last else 0]
    count = decode_newest_readings(payload, offset, MAX_OFFSET_US, selection, accumulator.scratch)
    for index in range(count):
        wire_index, word = load_word(rows, index * READING_SIZE) & 0xFFFF, load_word(rows, index * READING_SIZE + 2)
        time_us = base_us + (word >> 40 & MAX_OFFSET_US)
        period, time = time_us >> BUCKET_SHIFT, (time_us & _OFFSET_MASK) + 1
        row, payload_bits = np.uint64(period * row_count + wire_index), word & (1 << 40) - 1
        stored, reading = slots[row], time << 40 | payload_bits
        periods |= 1 << period
        slots[row] = max(stored, reading)
        if 0 < stored ^ reading < 1 << 40:
            slots[row] = _merge_readings(stored, reading, accumulator.high_values[period], first_row + wire_index)
        if payload_bits in (_OPEN_BITS, _CLOSED_BITS) and is_breaker[np.uint64(wire_index)]:
            status = status_index[np.uint64(wire_index)]
            times = reports[period, status + status_shift, int(payload_bits == _CLOSED_BITS)]
            times[0] = min(times[0], time) if times[0] else time
            times[1] = max(times[1], time)
    accumulator.gateway_periods[gateway] |= periods
    return periods


@compile_leaf_kernel
def accumulate_payload(
    accumulator: Accumulator, payload: ByteArray, spans: RecordArray, claims: RecordArray
) -> tuple[int, int]:
    """Add the readings of `payload`. Write its spans and its summarized claims, and return both counts."""
    offset = span_count = claim_count = 0
    while offset < len(payload):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        periods = _accumulate_batch(accumulator, payload, offset)
        if span_count == 0 or spans[span_count - 1]["periods"] != periods:
            span = spans[span_count]
            span["offset"], span["size"], span["periods"] = offset, 0, periods
            span["min_time_us"] = header["base_time_us"]
            span_count += 1
        span = spans[span_count - 1]
        span["size"] += header["size"]
        span["min_time_us"] = min(span["min_time_us"], header["base_time_us"])
        if periods != NOT_SUMMARIZED and has_valid_claim(header):
            claim = claims[claim_count]
            claim["gateway_index"] = header["gateway_index"]
            claim["reported_from_us"] = header["reported_from_us"]
            claim["reported_until_us"] = header["reported_until_us"]
            claim_count += 1
        offset += header["size"]
    return span_count, claim_count


@compile_inline_kernel
def _write_reading(body: ByteArray, count: int, wire_index: int, reading: int) -> int:
    """`reading` has the form of `Accumulator.newest`. Returns the number of readings written, which is 0 for 0."""
    store_word(body, count * READING_SIZE, wire_index)
    store_word(body, count * READING_SIZE + 2, (reading & ~_CONFLICT) - (1 << 40))
    return int(reading != 0)


@compile_leaf_kernel
def _write_header(output: ByteArray, size: int, gateway: int, flags: int, base_time_us: int, reading_count: int) -> int:
    """Complete the batch that starts at `size`, unless it is empty, and return the new size."""
    if not reading_count:
        return size
    output[size : size + HEADER_SIZE] = 0
    header = output[size : size + HEADER_SIZE].view(HEADER_DTYPE)[0]
    header["size"] = HEADER_SIZE + reading_count * READING_SIZE
    header["gateway_index"], header["reading_count"] = gateway, reading_count
    header["flags"] = flags
    header["base_time_us"], header["newest_offset_us"] = base_time_us, (1 << BUCKET_SHIFT) - 1
    return size + HEADER_SIZE + reading_count * READING_SIZE


@compile_leaf_kernel
def take_period(accumulator: Accumulator, period: int, outputs: ByteArray) -> tuple[int, int, int]:
    """Move the period's readings to batches without claims, and return the size of each of SECTION_NAMES.

    Periods must be taken in increasing order.
    """
    status, analog, replaced = outputs[0], outputs[1], outputs[2]
    status_size = analog_size = replaced_size = 0
    base_time_us = (accumulator.first_period + period) << BUCKET_SHIFT
    for gateway in range(len(accumulator.gateway_periods)):
        if not accumulator.gateway_periods[gateway] >> period & 1:
            continue
        first_sensor, end_sensor = accumulator.gateway_sensor_start[gateway : gateway + 2]
        flags = accumulator.gateway_flags[gateway]
        newest = accumulator.newest[period, accumulator.gateway_rows[gateway, 0] :]
        high_values = accumulator.high_values[period, accumulator.gateway_rows[gateway, 0] :]
        status_indexes = accumulator.status_index[first_sensor:]
        # The first period has been taken, so it is empty.
        following = accumulator.newest[(period + 1) % PERIOD_COUNT, accumulator.gateway_rows[gateway, 0] :]
        status_shift = accumulator.gateway_rows[gateway, 1] - accumulator.gateway_status_start[gateway]
        for start in range(0, end_sensor - first_sensor, BATCH_SENSOR_COUNT):
            end = min(start + BATCH_SENSOR_COUNT, end_sensor - first_sensor)
            statuses, analogs = status[status_size + HEADER_SIZE :], analog[analog_size + HEADER_SIZE :]
            others = replaced[replaced_size + HEADER_SIZE :]
            status_count = analog_count = replaced_count = 0
            for wire_index in range(start, end):
                index = np.uint64(wire_index)
                low, newest[index], status_index = newest[index], 0, status_indexes[index]
                high = low & ~_VALUE_MASK | high_values[index] & _VALUE_MASK if low & _CONFLICT else 0
                if status_index < 0:
                    is_replaced = following[index] != 0
                    analog_count += _write_reading(analogs, analog_count, wire_index, low * (not is_replaced))
                    replaced_count += _write_reading(others, replaced_count, wire_index, low * is_replaced)
                    if high:
                        analog_count += _write_reading(analogs, analog_count, wire_index, high)
                elif low:
                    status_count += _write_reading(statuses, status_count, wire_index, low)
                    status_count += _write_reading(statuses, status_count, wire_index, high)
                    for position, bits in enumerate((_OPEN_BITS, _CLOSED_BITS)):
                        times = accumulator.reports[period, status_index + status_shift, position]
                        for number in range(int(times[0] == times[1]), 2):
                            report = np.int64(times[number]) << 40 | bits
                            if times[number] and report != low & ~_CONFLICT:
                                status_count += _write_reading(statuses, status_count, wire_index, int(report))
                        times[0] = times[1] = 0
            status_size = _write_header(status, status_size, gateway, flags, base_time_us, status_count)
            analog_size = _write_header(analog, analog_size, gateway, flags, base_time_us, analog_count)
            replaced_size = _write_header(replaced, replaced_size, gateway, flags, base_time_us, replaced_count)
    return status_size, analog_size, replaced_size
