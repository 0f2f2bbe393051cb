"""The log's SegmentCodec for batches of readings. Compaction runs in a child process, and expansion in the caller."""

import asyncio
import contextlib
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

import msgspec
import psutil

from gridtwin.compaction.slots import acquire_slot
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.log.segment import Segment
from gridtwin.model.storage import ModelLocation
from gridtwin.runtime.launcher import bind_to_parent, get_module_command

IDLE_TIMEOUT_S = 3.0
"""The child process, which holds a few hundred MiB, exits after this long without a job."""
MAX_PROCESS_AGE_S = 60.0
"""A busy one exits after this long, so that the machine's other nodes get its slot."""


class CompactionJob(msgspec.Struct):
    stream_id: int
    first_index: int
    end_index: int
    raw_path: str
    output_path: str
    model: ModelLocation


class CompactionResult(msgspec.Struct):
    reading_count: int = 0
    checksum: int = 0
    error: str | None = None
    is_permanent: bool = False


class ParquetCodec:
    """Runs one job at a time."""

    def __init__(
        self,
        locate_model: Callable[[], ModelLocation] | None = None,
        slot_directory: Path | None = None,
        *,
        has_idle_priority: bool = True,
    ) -> None:
        """Codecs with the same `slot_directory` share a limited number of child processes.

        Without `locate_model`, the codec can only expand.
        """
        self._locate_model = locate_model
        self._slot_directory = slot_directory
        self._slot: BinaryIO | None = None
        self._started_at_s = 0.0
        options = ["--idle-priority"] if has_idle_priority else []
        self._command = bind_to_parent(get_module_command("gridtwin.compaction.worker", *options))
        self._process: subprocess.Popen[bytes] | None = None
        self._idle_timer: asyncio.TimerHandle | None = None
        self._compacted_bytes = self._compacted_reading_count = 0

    def get_status(self) -> dict[str, float]:
        """Return totals since the node started, for the segments that it compacted itself."""
        times = os.times()
        cpu_time_s = times.children_user + times.children_system
        if self._process is not None:
            with contextlib.suppress(psutil.Error):
                cpu_time_s += sum(psutil.Process(self._process.pid).cpu_times()[:2])
        return {
            "cpu_time_s": cpu_time_s,
            "compacted_bytes": self._compacted_bytes,
            "compacted_reading_count": self._compacted_reading_count,
        }

    async def compact_segment(self, segment: Segment, raw_path: Path, output_path: Path) -> int:
        assert self._locate_model is not None
        paths = str(raw_path), str(output_path)
        job = CompactionJob(segment.stream_id, segment.first_index, segment.end_index, *paths, self._locate_model())
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        if time.monotonic() - self._started_at_s > MAX_PROCESS_AGE_S:
            self.close()
        try:
            if self._slot is None and self._slot_directory is not None:
                self._slot = await acquire_slot(self._slot_directory)
            self._process = self._process or self._start_process()
            result = await asyncio.to_thread(_run_job, self._process, job)
        except BaseException:
            self.close()
            raise
        self._idle_timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_S, self.close)
        if result.error is not None:
            raise InvalidInputError(result.error) if result.is_permanent else UnavailableError(result.error)
        self._compacted_bytes += output_path.stat().st_size
        self._compacted_reading_count += result.reading_count
        return result.checksum

    def expand_segment(self, path: Path, indexes: Sequence[int], areas: Sequence[int] | None) -> Iterator[bytes]:
        from gridtwin.compaction.reader import expand_payloads

        return expand_payloads(path, indexes, areas)

    def close(self) -> None:
        if self._process is not None:
            self._process.kill()
            # A process at idle priority can take long to exit.
            threading.Thread(target=_reap_process, args=(self._process,), daemon=True).start()
            self._process = None
        if self._slot is not None:
            self._slot.close()
            self._slot = None

    def _start_process(self) -> subprocess.Popen[bytes]:
        self._started_at_s = time.monotonic()
        # The event loop's own subprocess support would fork the whole node, and stall it meanwhile.
        return subprocess.Popen(self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def _run_job(process: subprocess.Popen[bytes], job: CompactionJob) -> CompactionResult:
    assert process.stdin is not None
    assert process.stdout is not None
    os.write(process.stdin.fileno(), msgspec.json.encode(job) + b"\n")
    line = process.stdout.readline()
    if not line:
        raise UnavailableError(f"the compactor process exited with status={process.wait()}")
    return msgspec.json.decode(line, type=CompactionResult)


def _reap_process(process: subprocess.Popen[bytes]) -> None:
    with process:
        process.wait()
