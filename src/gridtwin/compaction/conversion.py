"""Converts the raw segments of an archive or a backup, which never change there, to Parquet files elsewhere."""

import re
from collections.abc import Iterator
from pathlib import Path

from gridtwin.compaction.writer import compact_payloads
from gridtwin.errors import InvalidInputError
from gridtwin.log.entries import READING_KINDS, get_stream_kind
from gridtwin.log.segment import compute_file_checksum, get_record_bytes, read_record, require_file_checksum
from gridtwin.model.system import System
from gridtwin.protocol.packing import unpack_payload

_OBJECT_NAME = re.compile(r"([0-7][0-9a-f]{15})-(\d{10})-([0-9a-f]{16})\.seg")


def convert_segments(system: System, source_directory: Path, output_directory: Path) -> Iterator[Path]:
    """Yield each new file. Existing ones are kept, so a second call continues an interrupted one."""
    segments = [
        (path, match)
        for path in sorted(source_directory.rglob("*.seg"))
        if (match := _OBJECT_NAME.fullmatch(path.name)) and get_stream_kind(int(match[1], 16)) in READING_KINDS
    ]
    if not segments:
        raise InvalidInputError(f"{source_directory} has no raw segment of readings from an archive or a backup")
    output_directory.mkdir(parents=True, exist_ok=True)
    for path, match in segments:
        output_path = output_directory / f"{path.stem}.parquet"
        if output_path.exists():
            continue
        if compute_file_checksum(path) != int(match[3], 16):
            raise InvalidInputError(f"{path} fails its checksum; use another copy")
        temporary_path = output_path.with_suffix(".tmp")
        payloads = _read_payloads(path, int(match[1], 16), int(match[2]))
        require_file_checksum(
            temporary_path, compact_payloads(system, int(match[2]), payloads, temporary_path).checksum
        )
        yield temporary_path.replace(output_path)


def _read_payloads(path: Path, stream_id: int, index: int) -> Iterator[bytes]:
    """The file of a replica that crashed can end with a torn record."""
    offset = 0
    with path.open("rb", buffering=0) as file:
        while (entry := read_record(file.fileno(), offset, stream_id, index)) is not None:
            offset, index = offset + get_record_bytes(len(entry.payload)), index + 1
            yield unpack_payload(entry.payload)
