"""The compactor process: `python -m gridtwin.compaction.worker [--idle-priority]`.

It answers each CompactionJob on its standard input, one line of JSON, with a CompactionResult on its standard output.
"""

import functools
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec

from gridtwin.compaction.codec import CompactionJob, CompactionResult
from gridtwin.errors import InvalidInputError
from gridtwin.log.segment import CorruptSegmentError, drop_cached_pages, get_record_bytes, read_record
from gridtwin.model.storage import ModelLocation
from gridtwin.runtime.priority import Priority, set_priority


def _read_payloads(job: CompactionJob) -> Iterator[bytes]:
    from gridtwin.protocol.packing import unpack_payload

    with open(job.raw_path, "rb", buffering=0) as file:
        offset = 0
        for index in range(job.first_index, job.end_index):
            entry = read_record(file.fileno(), offset, job.stream_id, index)
            if entry is None:
                raise CorruptSegmentError(f"entry {index} of {job.raw_path} fails its checksum")
            offset += get_record_bytes(len(entry.payload))
            yield unpack_payload(entry.payload)
        drop_cached_pages(file.fileno())


def serve_jobs() -> None:
    from gridtwin.compaction.writer import compact_payloads

    load_model = functools.lru_cache(1)(ModelLocation.load_system)
    for line in sys.stdin.buffer:
        job = msgspec.json.decode(line, type=CompactionJob)
        system, result = load_model(job.model), CompactionResult()
        try:
            result.reading_count, result.checksum = compact_payloads(
                system, job.first_index, _read_payloads(job), Path(job.output_path)
            )
        except (CorruptSegmentError, InvalidInputError, OSError) as error:
            result.error, result.is_permanent = str(error), isinstance(error, InvalidInputError)
        sys.stdout.buffer.write(msgspec.json.encode(result) + b"\n")
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    if "--idle-priority" in sys.argv[1:]:
        set_priority(Priority.BACKGROUND)
    serve_jobs()
