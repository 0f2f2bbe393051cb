"""Converts the segments of an archive or a backup, which never change there, to Parquet files elsewhere."""

import itertools
import re
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from gridtwin.compaction.reader import expand_payloads, read_index_range
from gridtwin.compaction.writer import compact_payloads
from gridtwin.errors import InvalidInputError
from gridtwin.log.entries import READING_KINDS, get_stream_kind
from gridtwin.log.segment import compute_file_checksum, get_record_bytes, read_record, require_file_checksum
from gridtwin.model.system import System
from gridtwin.protocol.packing import unpack_payload

_OBJECT_NAME = re.compile(r"([0-7][0-9a-f]{15})-(\d{10})-([0-9a-f]{16})\.(seg|parquet)")


class _SegmentFile(NamedTuple):
    stream_id: int
    first_index: int
    checksum: int
    path: Path


def convert_segments(
    system: System,
    source_directory: Path,
    output_directory: Path,
    entry_counts: Mapping[int, int] | None = None,
    report: Callable[[str], None] = lambda _: None,
) -> Iterator[Path]:
    """Yield each new file. Existing ones are kept, so a second call continues an interrupted one.

    Each entry is in one file. `entry_counts` are those of the streams of the cluster of `system`. Any other entry is of
    a history that a restore has abandoned, in which its sensors' keys had other meanings.
    """
    if not (files := _list_files(source_directory, output_directory)):
        raise InvalidInputError(f"{source_directory} has no segment of readings from an archive or a backup")
    limits = dict.fromkeys((file.stream_id for file in files), sys.maxsize) if entry_counts is None else entry_counts
    own_files = [file for file in files if file.first_index < limits.get(file.stream_id, 0)]
    if len(own_files) < len(files):
        report(f"Skipping {len(files) - len(own_files)} segments that this cluster has never had")
    output_directory.mkdir(parents=True, exist_ok=True)
    converted = defaultdict[int, list[range]](list)
    for file in _parse_names(output_directory.glob("*.parquet")):
        converted[file.stream_id].append(read_index_range(file.path))
    for file in own_files:
        if not (output_path := output_directory / f"{file.path.stem}.parquet").exists():
            temporary_path = output_path.with_suffix(".tmp")
            if _convert_file(system, file, limits[file.stream_id], converted[file.stream_id], temporary_path):
                converted[file.stream_id].append(read_index_range(temporary_path))
                yield temporary_path.replace(output_path)


def _list_files(source_directory: Path, output_directory: Path) -> list[_SegmentFile]:
    """An output has the name of its source, so it is no source itself."""
    excluded, paths = output_directory.resolve(), source_directory.resolve().rglob("*")
    return _parse_names(path for path in paths if path.suffix == ".seg" or path.parent != excluded)


def _parse_names(paths: Iterable[Path]) -> list[_SegmentFile]:
    files = (
        _SegmentFile(int(match[1], 16), int(match[2]), int(match[3], 16), path)
        for path in paths
        if (match := _OBJECT_NAME.fullmatch(path.name))
    )
    return sorted(file for file in files if get_stream_kind(file.stream_id) in READING_KINDS)


def _convert_file(
    system: System, file: _SegmentFile, end_index: int, converted: Iterable[range], output_path: Path
) -> bool:
    """Write the entries of `file` below `end_index` that are not in `converted`, and return whether there are any."""
    if compute_file_checksum(file.path) != file.checksum:
        raise InvalidInputError(f"{file.path} fails its checksum; use another copy")
    if file.path.suffix == ".seg":
        payloads = _read_payloads(file.path, file.stream_id, file.first_index)
    else:
        payloads = expand_payloads(file.path, range(file.first_index, read_index_range(file.path).stop), None)
    overlapping = [indexes for indexes in converted if indexes.stop > file.first_index]
    entries = (
        (index, b"" if any(index in indexes for indexes in overlapping) else payload)
        for index, payload in zip(range(file.first_index, end_index), payloads, strict=False)
    )
    if (first := next((entry for entry in entries if entry[1]), None)) is None:
        return False
    selected = (payload for _, payload in itertools.chain([first], entries))
    require_file_checksum(output_path, compact_payloads(system, first[0], selected, output_path).checksum)
    return True


def _read_payloads(path: Path, stream_id: int, index: int) -> Iterator[bytes]:
    """The file of a replica that crashed can end with a torn record."""
    offset = 0
    with path.open("rb", buffering=0) as file:
        while (entry := read_record(file.fileno(), offset, stream_id, index)) is not None:
            offset, index = offset + get_record_bytes(len(entry.payload)), index + 1
            yield unpack_payload(entry.payload)
