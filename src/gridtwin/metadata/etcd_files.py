"""Notices damage to the files that an etcd member reads only at its start, while its peers can still replace them.

etcd verifies them at its start, and afterwards only appends. Any change of what it has written is therefore damage.
"""

import asyncio
import contextlib
import errno
import os
import struct
import time
from pathlib import Path

from xxhash import xxh3_64

from gridtwin.metadata.etcd_maintenance import CHECK_INTERVAL_S, MAX_CHECK_INTERVAL_S, PAUSE_FACTOR

FRAME_HEADER = struct.Struct("<Q")
"""Of a record in the write-ahead log: 56 bits of length, and the padding in the next three. 0 marks the end."""
CHUNK_BYTES = 1 << 20


class FileVerifier:
    def __init__(self, directory: Path) -> None:
        """`directory` is etcd's data directory."""
        self._directory = directory / "member"
        self._prefixes: dict[Path, tuple[int, int]] = {}
        """The size and hash of the part of each file that no longer changes."""

    def find_damaged_file(self) -> Path | None:
        """Return a file whose written part has changed since the last call. It blocks."""
        known, self._prefixes = self._prefixes, {}
        for path in (*self._directory.glob("wal/*.wal"), *sorted(self._directory.glob("snap/*.snap"))[-1:]):
            with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
                descriptor, digest = file.fileno(), xxh3_64()
                if hasattr(os, "posix_fadvise"):
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                known_bytes, known_hash = known.get(path, (0, digest.intdigest()))
                _hash_range(descriptor, digest, 0, known_bytes)
                if digest.intdigest() != known_hash:
                    return path
                is_log = path.suffix == ".wal"
                end = _find_last_record(descriptor, known_bytes) if is_log else os.fstat(descriptor).st_size
                _hash_range(descriptor, digest, known_bytes, end)
                self._prefixes[path] = (end, digest.intdigest())
        return None


async def watch_files(directory: Path, is_running: asyncio.Event) -> str:
    """Return the cause once a file is damaged. etcd may cut off a torn record until `is_running` is first set."""
    await is_running.wait()
    verifier = FileVerifier(directory)
    while True:
        start_s = time.monotonic()
        try:
            if (path := await asyncio.to_thread(verifier.find_damaged_file)) is not None:
                return f"the written part of {path} has changed"
        except OSError as error:
            if error.errno == errno.EIO:
                return f"a file in {directory} is unreadable: {error}"
        pause_s = PAUSE_FACTOR * (time.monotonic() - start_s)
        await asyncio.sleep(min(max(CHECK_INTERVAL_S, pause_s), MAX_CHECK_INTERVAL_S))


def _hash_range(descriptor: int, digest: xxh3_64, start: int, end: int) -> None:
    for offset in range(start, end, CHUNK_BYTES):
        digest.update(os.pread(descriptor, min(CHUNK_BYTES, end - offset), offset))


def _find_last_record(descriptor: int, offset: int) -> int:
    """Return the offset of the last record from `offset` on. Only that one may be partly written."""
    last_offset = offset
    while len(header := os.pread(descriptor, FRAME_HEADER.size, offset)) == FRAME_HEADER.size and any(header):
        (length,) = FRAME_HEADER.unpack(header)
        last_offset, offset = offset, offset + FRAME_HEADER.size + (length & (2**56 - 1)) + (length >> 56 & 7)
    return last_offset
