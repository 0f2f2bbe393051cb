"""The compactor process: `python -m gridtwin.compaction.worker [--idle-priority]`."""

import functools
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec

from gridtwin.compaction.codec import CompactionJob, CompactionResult
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.segment import CorruptSegmentError, drop_cached_pages, get_record_bytes, read_record
from gridtwin.model.storage import ModelLocation
from gridtwin.runtime.jobs import prepare_child, serve_jobs
from gridtwin.runtime.priority import Priority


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


_load_model = functools.lru_cache(1)(ModelLocation.load_system)


def run_job(job: CompactionJob) -> bytes:
    """InvalidInputError says that the segment can never be compacted."""
    from gridtwin.compaction.writer import compact_payloads

    try:
        system = _load_model(job.model)
    except InvalidInputError as error:
        raise UnavailableError(str(error)) from error
    try:
        result = compact_payloads(system, job.first_index, _read_payloads(job), Path(job.output_path))
    except (CorruptSegmentError, OSError) as error:
        raise UnavailableError(str(error)) from error
    return msgspec.msgpack.encode(CompactionResult(*result))


if __name__ == "__main__":
    prepare_child(Priority.BACKGROUND if "--idle-priority" in sys.argv[1:] else None)
    serve_jobs(CompactionJob, run_job)
