"""The packed form in which a log node stores and replicates a validated batch. See journal/packed-batches.md.

A packed batch has the ordinary header, with its format's version and its own size, so a reader can skip it or decode
it alone. It holds the same valid readings in another order. `packing_v4` describes the body.
"""

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, RecordArray
from gridtwin.jit import compile_inline_kernel, compile_kernel, compile_leaf_kernel
from gridtwin.protocol import packing_v2, packing_v3, packing_v4
from gridtwin.protocol.batch import (
    BATCH_MESSAGE_TYPE,
    FORMAT_VERSION,
    HEADER_DTYPE,
    HEADER_SIZE,
    MAX_BATCH_SIZE,
    MAX_OFFSET_US,
    MAX_READING_COUNT,
    READING_DTYPE,
    READING_SIZE,
    WORD_READING_DTYPE,
)

_NO_SENSORS = np.zeros(0, np.bool_)


@compile_leaf_kernel
def _copy_bytes(source: ByteArray, target: ByteArray) -> None:
    for index in range(np.uint64(len(source))):
        target[index] = source[index]


@compile_leaf_kernel
def _pack_batches(
    payload: ByteArray, offsets: IndexArray, output: ByteArray, workspace: packing_v4.Workspace, is_packed: bool
) -> int:
    end = 0
    for offset in offsets:
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        plain_size, target = HEADER_SIZE + header["reading_count"] * READING_SIZE, output[end:]
        body = payload[offset + HEADER_SIZE : offset + plain_size]
        size = min(packing_v4.encode_body(body, target, workspace), plain_size) if is_packed else plain_size
        _copy_bytes(payload[offset : offset + (HEADER_SIZE if size < plain_size else size)], target)
        header = target[:HEADER_SIZE].view(HEADER_DTYPE)[0]
        header["size"] = size
        header["format_version"] = packing_v4.FORMAT_VERSION if size < plain_size else FORMAT_VERSION
        end += size
    return end


@compile_leaf_kernel
def _find_offsets(payload: ByteArray, offsets: IndexArray) -> int:
    count = offset = 0
    while offset < len(payload):
        offsets[count] = offset
        offset += payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]["size"]
        count += 1
    return count


def list_batch_offsets(payload: bytes | ByteArray) -> IndexArray:
    data, offsets = np.frombuffer(payload, np.uint8).view(), np.empty(len(payload) // HEADER_SIZE, np.int32)
    data.flags.writeable = False  # One signature for both.
    return offsets[: _find_offsets(data, offsets)]


class BatchPacker:
    """Holds the buffers of one thread."""

    def __init__(self) -> None:
        self._output = np.empty(0, np.uint8)
        self._workspace = packing_v4.create_workspace()

    def pack_batches(self, payload: bytearray | ByteArray, offsets: IndexArray, is_packed: bool = True) -> bytes:
        """Return an entry of the validated batches at `offsets`. A batch that would not shrink keeps its form.

        So do all without `is_packed`.
        """
        if len(self._output) < len(payload) + MAX_BATCH_SIZE:  # An attempt can be up to a fifth larger than its batch.
            self._output = np.empty(len(payload) + 2 * MAX_BATCH_SIZE, np.uint8)
        size = _pack_batches(np.frombuffer(payload, np.uint8), offsets, self._output, self._workspace, is_packed)
        return self._output[:size].tobytes()

    def pack_payload(self, payload: ByteArray) -> bytes:
        """Like `pack_batches`, for all of a sequence of batches."""
        return self.pack_batches(payload, list_batch_offsets(payload))


def create_scratch() -> RecordArray:
    """Return the space into which one batch is decoded."""
    return np.empty(MAX_READING_COUNT, READING_DTYPE)


@compile_leaf_kernel
def decode_newest_readings(
    payload: ByteArray, offset: int, until_us: int, is_breaker: BoolArray, scratch: RecordArray
) -> int:
    """Like `decode_readings`, but it can omit those after the offset `until_us`, and any that a newer one replaces.

    Some of either kind may remain, and the order of the rows is arbitrary.
    `is_breaker` is by wire index; a breaker's readings do not replace each other. If it is empty, none do.
    """
    header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
    batch = payload[offset : offset + header["size"]]
    if header["format_version"] == packing_v4.FORMAT_VERSION:
        return packing_v4.decode_body(batch, until_us, is_breaker, scratch.view(np.uint8))
    if header["format_version"] == packing_v3.FORMAT_VERSION:
        return packing_v3.decode_body(batch, until_us, is_breaker, scratch.view(WORD_READING_DTYPE))
    if header["format_version"] == packing_v2.FORMAT_VERSION:
        return packing_v2.decode_body(batch, until_us, is_breaker, scratch.view(WORD_READING_DTYPE))
    _copy_bytes(batch[HEADER_SIZE : HEADER_SIZE + header["reading_count"] * READING_SIZE], scratch.view(np.uint8))
    return int(header["reading_count"])


@compile_inline_kernel
def decode_last_readings(payload: ByteArray, offset: int, is_breaker: BoolArray, scratch: RecordArray) -> int:
    """Like `decode_newest_readings` for all of the batch, but it can omit the replaced readings of breakers too."""
    header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
    if header["format_version"] == packing_v4.FORMAT_VERSION:
        return packing_v4.decode_heads(payload[offset : offset + header["size"]], scratch.view(np.uint8))
    return decode_newest_readings(payload, offset, MAX_OFFSET_US, is_breaker, scratch)


@compile_leaf_kernel
def decode_readings(payload: ByteArray, offset: int, scratch: RecordArray) -> int:
    """Write the valid readings of the batch at `offset`, in either form, to `scratch`, and return their count."""
    return decode_newest_readings(payload, offset, MAX_OFFSET_US, _NO_SENSORS, scratch)


@compile_leaf_kernel
def count_readings(payload: ByteArray) -> int:
    """Return the number of valid readings in a sequence of stored batches."""
    count = offset = 0
    while offset < len(payload):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        count += header["reading_count"]
        offset += header["size"]
    return count


@compile_kernel
def _unpack_batches(payload: ByteArray) -> ByteArray:
    """Returns an empty array if no batch is packed."""
    offset = size = 0
    is_packed = False
    while offset + HEADER_SIZE <= len(payload):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        if header["message_type"] != BATCH_MESSAGE_TYPE or header["size"] < HEADER_SIZE:
            break
        is_packed |= packing_v2.FORMAT_VERSION <= header["format_version"] <= packing_v4.FORMAT_VERSION
        offset += header["size"]
        size += HEADER_SIZE + header["reading_count"] * READING_SIZE
    output = np.empty(size if is_packed and offset == len(payload) else 0, np.uint8)
    offset = start = 0
    while start < len(output):
        _copy_bytes(payload[offset : offset + HEADER_SIZE], output[start:])
        header = output[start : start + HEADER_SIZE].view(HEADER_DTYPE)[0]
        size = HEADER_SIZE + header["reading_count"] * READING_SIZE
        decode_readings(payload, offset, output[start + HEADER_SIZE : start + size].view(READING_DTYPE))
        offset += header["size"]
        header["size"], header["format_version"] = size, FORMAT_VERSION
        start += size
    return output


def unpack_payload(payload: bytes) -> bytes:
    """Return the entry with every batch in the form of the wire. Any other payload is returned unchanged."""
    return _unpack_batches(np.frombuffer(payload, np.uint8)).tobytes() or payload
