"""Kernels that read or write many unencrypted gateway sockets in one call, without Python for each."""

import socket

import numpy as np
from numba import types

from gridtwin.arrays import ByteArray, IndexArray
from gridtwin.ingest.admission import MIN_LARGE_BATCH_BYTES
from gridtwin.jit import compile_leaf_kernel
from gridtwin.protocol.batch import BATCH_MESSAGE_TYPE, FORMAT_VERSION, HEADER_DTYPE, HEADER_SIZE

_SIGNATURE = types.intp(types.intc, types.uintp, types.uintp, types.intc)
_receive = types.ExternalFunction("recv", _SIGNATURE)
_send = types.ExternalFunction("send", _SIGNATURE)
_SEND_FLAGS = int(socket.MSG_NOSIGNAL)


@compile_leaf_kernel
def receive_batches(descriptors: IndexArray, buffer: ByteArray, max_size: int, ends: IndexArray) -> tuple[int, int]:
    """Read each nonblocking socket once, while `buffer` has room for `max_size`, and write where its data ends.

    The end is inverted (~) unless the data is exactly one small batch. Returns the sockets read and the largest read.
    """
    end = largest_size = 0
    for index in range(len(descriptors)):
        if end + max_size > len(buffer):
            return index, largest_size
        size = max(_receive(descriptors[index], buffer.ctypes.data + np.uintp(end), np.uintp(max_size), 0), 0)
        header = buffer[end : end + HEADER_SIZE].view(HEADER_DTYPE)[0]
        is_batch = HEADER_SIZE <= size < MIN_LARGE_BATCH_BYTES and header["size"] == size
        is_batch &= header["message_type"] == BATCH_MESSAGE_TYPE and header["format_version"] == FORMAT_VERSION
        end += size
        ends[index] = end if is_batch else ~end
        largest_size = max(largest_size, size)
    return len(descriptors), largest_size


@compile_leaf_kernel
def send_messages(descriptors: IndexArray, messages: ByteArray) -> int:
    """Send the i-th of the equally long `messages` to the i-th socket, unless its descriptor is negative.

    Consecutive messages for one socket share a write. Returns the offset in `messages` at which a write was short
    or failed, or else the size of `messages`.
    """
    message_size = len(messages) // max(len(descriptors), 1)
    start = 0
    for index in range(len(descriptors)):
        if index + 1 < len(descriptors) and descriptors[index + 1] == descriptors[index]:
            continue
        size = (index + 1) * message_size - start
        if descriptors[index] >= 0:
            sent_size = _send(descriptors[index], messages.ctypes.data + np.uintp(start), np.uintp(size), _SEND_FLAGS)
            if sent_size != size:
                return int(start + max(sent_size, 0))
        start += size
    return start
