"""Splits a stream into DNP3 link frames. dnp3py's parser would take 70% of a gateway's time, for its checksums."""

import itertools
import struct

import numpy as np
from dnp3.core.crc import compute_crc

from gridtwin.arrays import ByteArray, Int64Array
from gridtwin.connectors.samples import DeviceError, read_unsigned
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel

LINK_HEADER = struct.Struct("<3xBHH")
"""The control octet, the destination and the source."""
_START, _HEADER_SIZE, _BLOCK_SIZE, _MIN_LENGTH = 0x6405, LINK_HEADER.size, 16, 5
_CRC_TABLE = np.array([compute_crc(bytes([byte])) ^ 0xFFFF for byte in range(256)], np.int64)


def split_frames(data: bytes) -> tuple[list[bytes], bytes]:
    """Return the complete frames without their checksums, and the rest of `data`."""
    content, ends = np.empty(len(data), np.uint8), np.zeros(len(data) // _HEADER_SIZE + 1, np.int64)
    count, offset = _remove_checksums(np.frombuffer(data, np.uint8), content, ends)
    if offset < 0:
        raise DeviceError("a link frame has a wrong start, length or checksum")
    frames = content.tobytes()
    return [frames[start:end] for start, end in itertools.pairwise(ends[: count + 1].tolist())], data[offset:]


@compile_inline_kernel
def _copy_block(data: ByteArray, offset: int, size: int, content: ByteArray, position: int) -> bool:
    """Return whether the checksum that follows the block is right."""
    crc = 0
    for index in range(size):
        content[position + index] = data[offset + index]
        crc = crc >> 8 ^ _CRC_TABLE[(crc ^ data[offset + index]) & 0xFF]
    return crc ^ 0xFFFF == read_unsigned(data, offset + size, 2)


@compile_leaf_kernel
def _remove_checksums(data: ByteArray, content: ByteArray, ends: Int64Array) -> tuple[int, int]:
    """Write the frames to `content`, and their ends to `ends[1:]`. Return their count and the rest's offset, or -1."""
    offset = count = 0
    while offset + _HEADER_SIZE + 2 <= len(data):
        size, position = read_unsigned(data, offset + 2, 1) - _MIN_LENGTH, ends[count]
        is_valid = _copy_block(data, offset, _HEADER_SIZE, content, position)
        if not is_valid or read_unsigned(data, offset, 2) != _START or size < 0:
            return count, -1
        if offset + _HEADER_SIZE + size + 2 * (1 + (size + _BLOCK_SIZE - 1) // _BLOCK_SIZE) > len(data):
            break
        offset, position = offset + _HEADER_SIZE + 2, position + _HEADER_SIZE
        for start in range(0, size, _BLOCK_SIZE):
            block_size = min(_BLOCK_SIZE, size - start)
            if not _copy_block(data, offset, block_size, content, position):
                return count, -1
            offset, position = offset + block_size + 2, position + block_size
        count += 1
        ends[count] = position
    return count, offset
