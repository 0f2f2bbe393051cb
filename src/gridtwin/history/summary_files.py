"""The file of one block's summary: checksummed sections, and then their index.

It outlives its scanner, whose successor would otherwise read the log for every query. It is never synced, because
whatever fails a checksum is read from the log instead.
"""

import contextlib
import os
import struct
from importlib.metadata import version
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

SUMMARY_DIRECTORY_NAME = "history-summaries"
"""In a replica's store."""
_TRAILER = struct.Struct("<QQQ")
_RELEASE = version("gridtwin")


class Section(NamedTuple):
    offset: int
    size: int
    checksum: int


def read_section(descriptor: int, offset: int, size: int, checksum: int) -> bytes:
    data = os.pread(descriptor, size, offset)
    if xxh3_64_intdigest(data) != checksum:
        raise OSError(f"{size} bytes at offset={offset} fail their checksum")
    return data


class SummaryIndex(msgspec.Struct):
    stream_id: int
    block: tuple[int, int]
    """The first index and the end index of the entries."""
    fingerprint: int
    """Of the entries' locations and times, which a repaired or restored segment may not share."""
    first_period: int
    release: str = _RELEASE
    override_indexes: list[int] = []
    sections: dict[tuple[str, int], Section] = {}
    """By name and period."""


class Summary:
    def __init__(self, path: Path, file: IO[bytes], index: SummaryIndex, size_bytes: int = 0) -> None:
        self.path, self.file, self.index, self.size_bytes = path, file, index, size_bytes

    def write_section(self, name: str, period: int, data: memoryview) -> None:
        if len(data):
            self.file.write(data)
            self.index.sections[name, period] = Section(self.size_bytes, len(data), xxh3_64_intdigest(data))
            self.size_bytes += len(data)

    def write_index(self) -> None:
        """Call this after the last section."""
        data = msgspec.msgpack.encode(self.index)
        self.file.write(data + _TRAILER.pack(self.size_bytes, len(data), xxh3_64_intdigest(data)))
        self.file.flush()

    def read_section(self, name: str, period: int = 0) -> bytes:
        section = self.index.sections.get((name, period))
        return b"" if section is None else read_section(self.file.fileno(), *section)

    def delete_file(self) -> None:
        for step in (self.file.close, self.path.unlink):
            with contextlib.suppress(OSError):
                step()


def create_summary_file(directory: Path, index: SummaryIndex) -> Summary:
    directory.mkdir(exist_ok=True)
    path = directory / f"{index.stream_id}-{index.block[0]}-{index.block[1]}"
    return Summary(path, path.open("w+b"), index)


def load_summaries(directory: Path) -> list[Summary]:
    """Return the complete summaries of this release, oldest first, and delete the other files."""
    summaries = []
    with contextlib.suppress(OSError):
        for path in sorted(directory.iterdir(), key=lambda item: item.stat().st_mtime_ns):
            if (summary := _load_summary(path)) is None:
                path.unlink()
            else:
                summaries.append(summary)
    return summaries


def _load_summary(path: Path) -> Summary | None:
    with contextlib.suppress(OSError, msgspec.DecodeError), contextlib.ExitStack() as stack:
        file = stack.enter_context(path.open("rb"))
        end = file.seek(-_TRAILER.size, os.SEEK_END)
        section = Section(*_TRAILER.unpack(file.read()))
        if section.offset + section.size == end:
            index = msgspec.msgpack.decode(read_section(file.fileno(), *section), type=SummaryIndex)
            if index.release == _RELEASE:
                stack.pop_all()
                return Summary(path, file, index, section.offset)
    return None
