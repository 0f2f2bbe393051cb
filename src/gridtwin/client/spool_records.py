"""The records in a spool's segment: a CRC-32, and a batch message whose body is followed by its ClockStamp."""

import struct
import zlib
from typing import NamedTuple

import msgspec

from gridtwin.client.gateway_clock_verdicts import ClockSpan, ClockStamp, ClockStatus
from gridtwin.protocol.batch import (
    BATCH_MESSAGE_TYPE,
    FORMAT_VERSION,
    HEADER,
    HEADER_SIZE,
    MAX_BATCH_SIZE,
    MAX_EVENT_TIME_US,
    Batch,
    decode_batch,
    encode_batch,
)

MAX_STAMP_SIZE = 1 << 17

_PREFIX = struct.Struct("<II")
"""The CRC-32 of the message that follows, and the message's own first field, its size."""
_CHECKSUM_SIZE = 4
MIN_RECORD_SIZE = _CHECKSUM_SIZE + HEADER_SIZE
_BATCH_TAG = bytes([BATCH_MESSAGE_TYPE, FORMAT_VERSION])
"""Follows _PREFIX in every record."""
_HAS_STAMP = 0x8000
"""In a record's flags. Its batch ID is then the size of the stamp."""

_OLD_MONOTONIC_TIME = struct.Struct("<16xq")
_OLD_STATUS_MASK = 0x3F
_OLD_CORRECT, _OLD_SLOW, _OLD_FAST = 2, 3, 4
_OLD_OTHER_CLOCK, _OLD_INVALIDATION = 1, 2
"""Release 0.4.0 has the source of the times in the upper byte of the flags, and their status in the lower."""

_STAMP_DECODER = msgspec.msgpack.Decoder(ClockStamp)


class SpoolRecord(NamedTuple):
    batch: Batch
    stamp: ClockStamp | None = None
    """None in a record of release 0.3.0 or earlier."""


def encode_record(record: SpoolRecord) -> bytes:
    batch, stamp = record.batch, b"" if record.stamp is None else msgspec.msgpack.encode(record.stamp)
    extended = msgspec.structs.replace(batch, body=bytes(batch.body) + stamp)
    message = encode_batch(extended, len(stamp), 0, _HAS_STAMP if stamp else 0)
    return zlib.crc32(message).to_bytes(_CHECKSUM_SIZE, "little") + message


def decode_record(data: bytes, boot_id: int) -> SpoolRecord:
    """`data` has passed `check_record`."""
    message = data[_CHECKSUM_SIZE:]
    _, _, _, flags, stamp_size, *_ = HEADER.unpack_from(message)
    if flags & _HAS_STAMP:
        return SpoolRecord(decode_batch(message[:-stamp_size]), _STAMP_DECODER.decode(message[-stamp_size:]))
    return SpoolRecord(decode_batch(message), _convert_old_stamp(message, boot_id) if flags else None)


def check_record(data: bytes, offset: int) -> int:
    """Return the size of the record at `offset`, or 0 if no intact one starts there."""
    if offset + _PREFIX.size > len(data):
        return 0
    checksum, message_size = _PREFIX.unpack_from(data, offset)
    message = memoryview(data)[offset + _CHECKSUM_SIZE :][:message_size]
    is_plausible = HEADER_SIZE <= message_size <= MAX_BATCH_SIZE + MAX_STAMP_SIZE and len(message) == message_size
    return _CHECKSUM_SIZE + len(message) if is_plausible and zlib.crc32(message) == checksum else 0


def find_record(data: bytes, offset: int) -> tuple[int, int] | None:
    """Return the offset and the size of the first intact record from `offset` on. No damaged size is followed."""
    while (tag_offset := data.find(_BATCH_TAG, offset + _PREFIX.size)) >= 0:
        offset = tag_offset - _PREFIX.size
        if size := check_record(data, offset):
            return offset, size
        offset += 1
    return None


def _convert_old_stamp(message: bytes, present_boot_id: int) -> ClockStamp:
    """A record of release 0.4.0 keeps its verdict. Only a sample of its own boot can still refute or replace it."""
    _, _, _, flags, boot_id, *_, offset_us = HEADER.unpack_from(message)
    (monotonic_us,) = _OLD_MONOTONIC_TIME.unpack_from(message)
    source, old_status = flags >> 8, flags & _OLD_STATUS_MASK
    status = {_OLD_SLOW: ClockStatus.UNSYNCHRONIZED, _OLD_FAST: ClockStatus.FAST}.get(old_status)
    if status is None and source == _OLD_OTHER_CLOCK:
        status = ClockStatus.GOOD
    elif status is None and boot_id != present_boot_id:
        status = ClockStatus.GOOD if old_status == _OLD_CORRECT else ClockStatus.UNSYNCHRONIZED
    span = ClockSpan(0, MAX_EVENT_TIME_US, offset_us)
    return ClockStamp(boot_id, monotonic_us, 0, (span,), source == _OLD_INVALIDATION, status)
