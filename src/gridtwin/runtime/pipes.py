"""Length-prefixed messages between a node and a child process, over the child's standard streams."""

import os
import struct
import sys
from typing import IO

LENGTH = struct.Struct("<Q")


def open_reply_stream() -> IO[bytes]:
    """In the child, return the pipe to the parent. From then on, whatever a library prints goes to standard error."""
    replies = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    return replies


def write_message(stream: IO[bytes], data: bytes) -> None:
    stream.writelines((LENGTH.pack(len(data)), data))
    stream.flush()


def read_message(stream: IO[bytes]) -> bytes:
    """Raises EOFError if the other process has exited."""
    if len(prefix := stream.read(LENGTH.size)) == LENGTH.size:
        (size,) = LENGTH.unpack(prefix)
        if len(data := stream.read(size)) == size:
            return data
    raise EOFError
