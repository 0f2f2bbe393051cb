"""Recovers intact records from the files in `damaged/`, and deletes each file once the replica has its entries again.

A replica holds only a prefix of a stream, so the records that follow a damaged one are set aside. If the other holder's
file is damaged at a later record, they are the only copy.
"""

import asyncio
import contextlib
import time
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from gridtwin.log.entries import Entry, StreamKind, get_stream_kind
from gridtwin.log.messages import LogEntries
from gridtwin.log.replica import FETCH_BYTES, Replica
from gridtwin.log.segment import (
    EntryLocation,
    find_record_locations,
    find_record_offsets,
    parse_segment_name,
    read_record,
)
from gridtwin.log.store import DAMAGED_DIRECTORY_NAME

IDLE_INTERVAL_S = 0.5
ACTIVE_INTERVAL_S = 0.02


class DamagedFile(NamedTuple):
    path: Path
    stream_id: int
    end_index: int
    offsets: dict[int, int]
    """Of the intact records, by index."""


def index_damaged_files(directory: Path) -> list[DamagedFile]:
    files = []
    for path in (directory / DAMAGED_DIRECTORY_NAME).glob("*"):
        if (key := parse_segment_name(path.name)) is not None:
            offsets = find_record_offsets(path, key[0]) if path.suffix == ".seg" else {}
            files.append(DamagedFile(path, key[0], max(offsets, default=key[1]) + 1, offsets))
    return files


class Gap(msgspec.Struct):
    """Consecutive entries of which a member's damaged files have no intact record."""

    end_index: int
    locations: dict[int, EntryLocation]
    """By index, of the records whose headers are intact."""


def find_gap(directory: Path, stream_id: int, indexes: range) -> Gap:
    """Return the gap that starts at the first of `indexes`, and ends within them."""
    files = [
        file for file in index_damaged_files(directory) if file.stream_id == stream_id and file.path.suffix == ".seg"
    ]
    end_index = min((index for file in files for index in file.offsets if index in indexes), default=indexes.stop)
    locations = (item for file in files for item in find_record_locations(file.path, stream_id))
    return Gap(end_index, {index: location for index, location in locations if indexes.start <= index < end_index})


def read_salvageable_entries(directory: Path, kind: StreamKind) -> Iterator[Entry]:
    """A file that is deleted meanwhile is skipped: the replica then has its entries."""
    for path, stream_id, _, offsets in index_damaged_files(directory):
        if get_stream_kind(stream_id) == kind:
            with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
                for index, offset in offsets.items():
                    if (entry := read_record(file.fileno(), offset, stream_id, index)) is not None:
                        yield entry


def list_salvageable_indexes(files: list[DamagedFile]) -> dict[int, Collection[int]]:
    indexes: dict[int, Collection[int]] = {}
    for file in files:
        if file.offsets:
            indexes[file.stream_id] = {*indexes.get(file.stream_id, ()), *file.offsets}
    return indexes


async def salvage_damaged_files(replica: Replica, files: list[DamagedFile]) -> None:
    """Return when none of `files` is left."""
    core = replica.core
    while files:
        interval_s = IDLE_INTERVAL_S
        for file in list(files):
            path, stream_id, end_index, offsets = file
            start_index = core.find_missing_entries({stream_id: end_index}, time.monotonic()).get(stream_id)
            if stream_id in core.streams and core.streams[stream_id].visible_count >= end_index:
                path.unlink(missing_ok=True)
                files.remove(file)
                core.salvageable_indexes = list_salvageable_indexes(files)
            elif start_index in offsets and (
                entries := await asyncio.to_thread(_read_entries, path, stream_id, start_index, offsets)
            ):
                replica.handle_message(LogEntries(core.name, stream_id, entries, True))
                interval_s = ACTIVE_INTERVAL_S
        await asyncio.sleep(interval_s)


def _read_entries(path: Path, stream_id: int, start_index: int, offsets: dict[int, int]) -> list[Entry]:
    entries: list[Entry] = []
    with path.open("rb", buffering=0) as file:
        while (index := start_index + len(entries)) in offsets and offsets[index] - offsets[start_index] < FETCH_BYTES:
            if (entry := read_record(file.fileno(), offsets[index], stream_id, index)) is None:
                break
            entries.append(entry)
    return entries
