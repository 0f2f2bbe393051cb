"""The batch of readings, in little-endian layout. The log stores it in this form, or in that of `packing`.

A batch is a header (HEADER_DTYPE) followed by a body (READING_DTYPE rows). A log entry is a sequence of batches.
"""

import struct
from typing import Any, TypeAlias

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from gridtwin.arrays import IndexArray
from gridtwin.errors import InvalidInputError

FORMAT_VERSION = 1
BATCH_MESSAGE_TYPE = 1

READING_DTYPE = np.dtype([("wire_index", "<u2"), ("value", "<f4"), ("stamp", "<u4")])
"""`wire_index` is the sensor's index within its gateway; `stamp` is (event_time_us - base_time_us) << 8 | quality."""
WORD_READING_DTYPE = np.dtype([("wire_index", "<u2"), ("value", "<u4"), ("stamp", "<u4")])
"""READING_DTYPE with the bits of the value."""

HEADER_DTYPE = np.dtype(
    [
        ("size", "<u4"),  # Of the whole message, in bytes.
        ("message_type", "u1"),
        ("format_version", "u1"),
        ("flags", "<u2"),  # The log node replaces the gateway's IS_JUDGED with its own flags.
        ("batch_id", "<u4"),  # Chosen by the gateway, and repeated in the response.
        ("reading_count", "<u4"),  # Set by the log node: the valid readings, which it moves to the front.
        ("gateway_index", "<u4"),  # Set by the log node, from the credential: the gateway's permanent key.
        ("newest_offset_us", "<i4"),  # Set by the log node: of the newest reading not marked FUTURE, or -1.
        ("base_time_us", "<i8"),
        ("reported_from_us", "<i8"),
        ("reported_until_us", "<i8"),
        ("sent_at_us", "<i8"),  # The gateway's clock at this transmission.
    ]
)
HEADER = struct.Struct("<IBBHI12xqqqq")
"""The fields of HEADER_DTYPE that a gateway sets."""

HEADER_SIZE = HEADER_DTYPE.itemsize
READING_SIZE = READING_DTYPE.itemsize
MAX_OFFSET_US = (1 << 24) - 1
MAX_READING_COUNT = 65_536
MAX_BODY_SIZE = MAX_READING_COUNT * READING_SIZE
MAX_BATCH_SIZE = HEADER_SIZE + MAX_BODY_SIZE
MAX_EVENT_TIME_US = 1 << 54
"""Event times lie in (0, MAX_EVENT_TIME_US), which ends in the year 2540."""

IS_JUDGED = 1
"""A gateway's header flag: it has proven or flagged each time that its clock gave, so `sent_at_us` is not checked."""
HAS_FUTURE_READINGS = 1
"""A header flag: the log node marked at least one reading as Quality.FUTURE."""
ADDED_POINT_SHIFT = 1
"""The other bits of the flags count the wire indices that model changes had added to the gateway when the batch was
stored, up to MAX_ADDED_POINT_COUNT. A reader with an older model sees from them that it must check each wire index."""
MAX_ADDED_POINT_COUNT = 0xFFFF >> ADDED_POINT_SHIFT

LIVE_WINDOW_US = 10_000_000
"""A batch whose newest reading is older than this is replay, on whichever connection it arrives."""
MAX_CLOCK_LEAD_US = 1_000_000
"""A reading or a gateway clock that is further ahead of the cluster clock is marked as Quality.FUTURE."""
INTEGRITY_INTERVAL_US = 10_000_000
"""The longest time between two reports of an on-change breaker, which bounds how far a reader of the log looks back."""
MAX_CLAIM_US = 16_000_000
"""The longest reported interval that counts, which bounds how far a reader of the log looks ahead."""
MAX_CLAIM_DISTANCE_US = 4 * MAX_OFFSET_US
"""A reported interval that ends this far from the base time of its batch's readings is not in the event-time index."""

Body: TypeAlias = bytes | bytearray | memoryview


class Batch(msgspec.Struct, gc=False):
    """Readings of one gateway, with the interval of event time that they complete.

    The interval is a claim: every on-change breaker report with an event time in (reported_from_us,
    reported_until_us] is in this batch. Consecutive intervals take the role of sequence numbers, so event time that
    no batch claims is a sequence gap. With reported_until_us=0 the batch claims nothing.
    """

    body: Body
    """At most MAX_READING_COUNT rows of READING_DTYPE, as bytes that must not change afterwards."""
    base_time_us: int
    reported_from_us: int = 0
    reported_until_us: int = 0
    token: Any = None
    """The caller's own reference, which is neither sent nor spooled."""

    @property
    def reading_count(self) -> int:
        return len(self.body) // READING_SIZE


def encode_added_counts(added_point_count: IndexArray) -> IndexArray:
    """Return the header flags for each gateway."""
    return np.minimum(added_point_count, MAX_ADDED_POINT_COUNT) << ADDED_POINT_SHIFT


def encode_batch(batch: Batch, batch_id: int, sent_at_us: int, flags: int = 0) -> bytes:
    """Return the message that carries `batch`."""
    body = batch.body
    header = HEADER.pack(
        HEADER_SIZE + len(body),
        BATCH_MESSAGE_TYPE,
        FORMAT_VERSION,
        flags,
        batch_id,
        batch.base_time_us,
        batch.reported_from_us,
        batch.reported_until_us,
        sent_at_us,
    )
    return header + body


def decode_batch(message: bytes) -> Batch:
    """Return the batch in a message from `encode_batch`."""
    *_, base_time_us, reported_from_us, reported_until_us, _ = HEADER.unpack_from(message)
    return Batch(message[HEADER_SIZE:], base_time_us, reported_from_us, reported_until_us)


def create_batches(
    wire_index: ArrayLike, event_time_us: ArrayLike, value: ArrayLike, quality: ArrayLike = 0
) -> list[Batch]:
    """Encode readings, in the order of their event times, as batches that claim no interval."""
    indices, times, values, qualities = np.broadcast_arrays(
        np.atleast_1d(wire_index), np.asarray(event_time_us, np.int64), value, quality
    )
    for name, column, low, high in (
        ("wire_index", indices, 0, 0xFFFF),
        ("event_time_us", times, 1, MAX_EVENT_TIME_US - MAX_OFFSET_US - 1),
        ("quality", qualities, 0, 0xFF),
    ):
        invalid = column[(column < low) | (column > high)]
        if len(invalid):
            raise InvalidInputError(f"{name}={invalid[0]} is out of range; expected {low} to {high}")
    order = np.argsort(times, kind="stable")
    sorted_times = times[order]
    batches = []
    start = 0
    while start < len(order):
        base_time_us = int(sorted_times[start])
        end = min(int(np.searchsorted(sorted_times, base_time_us + MAX_OFFSET_US, "right")), start + MAX_READING_COUNT)
        rows = order[start:end]
        body = np.empty(len(rows), READING_DTYPE)
        body["wire_index"] = indices[rows]
        with np.errstate(over="ignore"):  # The log node rejects the resulting infinity and names the reading.
            body["value"] = values[rows]
        body["stamp"] = (times[rows] - base_time_us) << 8 | qualities[rows].astype(np.int64)
        batches.append(Batch(body.tobytes(), base_time_us))
        start = end
    return batches
