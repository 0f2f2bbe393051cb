"""The format of a spool's small files: JSON with two copies of a document, each with its own size and checksum.

A reader finds the copies by their prefix, so damage elsewhere in the file, or a change of its length, does not matter.
"""

import contextlib
import errno
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec
import structlog
from xxhash import xxh3_64_hexdigest

from gridtwin.files import write_file_atomically

SECTOR_SIZE = 512
BLOCK_SIZE = 4096
"""The second copy starts at a multiple of this, so that no sector or page holds a part of both."""

_COPY_FORMAT = b'{"checksum":"%b","size":%d,"document":%b}'
_COPY_PREFIX = re.compile(rb'"checksum":"([0-9a-f]{16})","size":(\d{1,9}),"document":')

Document = TypeVar("Document")

logger = structlog.get_logger()


def write_spool_file(path: Path, document: object) -> None:
    """Replace `path` durably; raises OSError."""
    write_file_atomically(path, _encode_file(msgspec.json.encode(document)))


def read_spool_file(
    path: Path, document_type: type[Document], extract_old_body: Callable[[bytes], bytes] = bytes
) -> Document | None:
    """Return None if `path` does not exist. A file with one damaged copy, or of an earlier release, is rewritten.

    `extract_old_body` returns the document's JSON from a file of release 0.4.0 or earlier.
    Raises msgspec.DecodeError if no copy is intact, and OSError.
    """
    try:
        data = read_sectors(path)
    except FileNotFoundError:
        return None
    body = _find_intact_body(data)
    try:
        document = msgspec.json.decode(body or extract_old_body(data), type=document_type)
    except (ValueError, msgspec.DecodeError) as error:
        raise msgspec.DecodeError(f"no copy passes its checksum ({error})") from error
    if body is None or data != _encode_file(body):
        if body is not None:
            logger.warning("spool_file_damaged", path=str(path))
        try:
            write_spool_file(path, document)
        except OSError as error:
            logger.error("spool_file_not_repaired", path=str(path), error=str(error))
    return document


def read_optional_file(
    path: Path, document_type: type[Document], extract_old_body: Callable[[bytes], bytes] = bytes
) -> Document | None:
    """Like `read_spool_file`, for a file without which the client can start: an error is only logged."""
    try:
        return read_spool_file(path, document_type, extract_old_body)
    except (OSError, msgspec.DecodeError) as error:
        logger.error("spool_file_unreadable", path=str(path), error=str(error))
        return None


def write_optional_file(path: Path, document: object) -> bool:
    """Return whether `path` was written. An error is logged."""
    try:
        write_spool_file(path, document)
    except OSError as error:
        logger.error("spool_file_not_saved", path=str(path), error=str(error))
        return False
    return True


def read_sectors(path: Path) -> bytes:
    """Return the file's bytes, with zeros for each sector that cannot be read."""
    with path.open("rb", buffering=0) as file:
        try:
            return file.read()
        except OSError as error:
            if error.errno != errno.EIO:
                raise
        data = bytearray(path.stat().st_size)
        for offset in range(0, len(data), SECTOR_SIZE):
            with contextlib.suppress(OSError):
                sector = os.pread(file.fileno(), SECTOR_SIZE, offset)
                data[offset : offset + len(sector)] = sector
        return bytes(data)


def _encode_file(body: bytes) -> bytes:
    copy = _COPY_FORMAT % (xxh3_64_hexdigest(body).encode(), len(body), body)
    first = b'{"original":%b,\n' % copy
    return b'%b%b"copy":%b}\n' % (first, b" " * (-len(first) % BLOCK_SIZE), copy)


def _find_intact_body(data: bytes) -> bytes | None:
    for match in _COPY_PREFIX.finditer(data):
        body = data[match.end() : match.end() + int(match[2])]
        if xxh3_64_hexdigest(body).encode() == match[1]:
            return body
    return None
