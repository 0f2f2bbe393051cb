"""The frames of node-to-node RPC.

A frame is FRAME_HEADER (body length, kind, name length, request ID), the message type's name in ASCII, and a
MessagePack body. A connection begins with the HELLO frames of `rpc_handshake`, whose request ID is the protocol
version. The name of the client's is empty, or the number of the log shard for which all later messages are meant.
"""

import struct
from collections.abc import Iterator
from enum import IntEnum

import msgspec

from gridtwin.errors import InvalidInputError

PROTOCOL_VERSION = 2
NODE_TOKEN_PROTOCOL_VERSION = 1
"""Of a cluster that still has its cluster key. The only HELLO has the node token as its body."""
MAX_BODY_BYTES = 128 << 20
MAX_HELLO_BYTES = 16 << 10
MAX_COPIED_BODY_BYTES = 8 << 10
FRAME_HEADER = struct.Struct("<IBBI")


class FrameKind(IntEnum):
    HELLO = 1
    REQUEST = 2
    NOTIFICATION = 3
    RESPONSE = 4
    ERROR = 5


class RpcFrame(msgspec.Struct, frozen=True, gc=False):
    kind: int
    request_id: int
    name: bytes
    body: memoryview


def encode_frame(kind: FrameKind, request_id: int, name: bytes, body: bytes) -> tuple[bytes, ...]:
    """Return the frame in pieces. A large body is not copied, and a small one shares a TLS record with its header."""
    if len(body) > MAX_BODY_BYTES:
        raise InvalidInputError(f"RPC message {name.decode()} has {len(body)} bytes; expected at most {MAX_BODY_BYTES}")
    header = FRAME_HEADER.pack(len(body), kind, len(name), request_id) + name
    return (header + body,) if len(body) <= MAX_COPIED_BODY_BYTES else (header, body)


class FrameParser:
    """Splits a byte stream into frames. Bodies are views of immutable memory, and stay valid."""

    def __init__(self, max_body_bytes: int = MAX_BODY_BYTES) -> None:
        self.max_body_bytes = max_body_bytes
        self._chunks: list[bytes] = []
        self._buffered_bytes = 0
        self._required_bytes = FRAME_HEADER.size

    def parse_frames(self, chunk: bytes) -> Iterator[RpcFrame]:
        self._chunks.append(chunk)
        self._buffered_bytes += len(chunk)
        if self._buffered_bytes < self._required_bytes:
            return
        data = b"".join(self._chunks)
        view = memoryview(data)
        offset = 0
        while len(data) - offset >= FRAME_HEADER.size:
            body_bytes, kind, name_bytes, request_id = FRAME_HEADER.unpack_from(data, offset)
            if body_bytes > self.max_body_bytes:
                raise InvalidInputError(
                    f"RPC frame has body_bytes={body_bytes}; expected at most {self.max_body_bytes}"
                )
            name_start = offset + FRAME_HEADER.size
            body_start = name_start + name_bytes
            end = body_start + body_bytes
            if end > len(data):
                self._required_bytes = end - offset
                break
            yield RpcFrame(kind, request_id, data[name_start:body_start], view[body_start:end])
            offset = end
        else:
            self._required_bytes = FRAME_HEADER.size
        self._buffered_bytes = len(data) - offset
        self._chunks = [data[offset:]] if self._buffered_bytes else []
