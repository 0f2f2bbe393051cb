"""The log's SegmentCodec for batches of readings. Compaction runs in a child process, and expansion in the caller."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

import msgspec
import psutil

from gridtwin.compaction.slots import acquire_slot
from gridtwin.log.segment import Segment
from gridtwin.model.storage import ModelLocation
from gridtwin.runtime.jobs import JobProcess
from gridtwin.runtime.launcher import get_module_command

JOB_TIMEOUT_S = 600.0
"""A segment takes seconds of CPU, of which the idle priority gets little on a busy machine."""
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
    reading_count: int
    checksum: int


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
        self._process = JobProcess(
            "compactor", get_module_command("gridtwin.compaction.worker", *options), JOB_TIMEOUT_S
        )
        self._idle_timer: asyncio.TimerHandle | None = None
        self._compacted_bytes = self._compacted_reading_count = 0

    def get_status(self) -> dict[str, float]:
        """Return totals since the node started, for the segments that it compacted itself."""
        times = os.times()
        cpu_time_s = times.children_user + times.children_system
        if self._process.pid is not None:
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
            if self._process.pid is None:
                self._started_at_s = time.monotonic()
            result = msgspec.msgpack.decode(await self._process.run_job(job), type=CompactionResult)
        except BaseException:
            self.close()
            raise
        self._idle_timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_S, self.close)
        self._compacted_bytes += output_path.stat().st_size
        self._compacted_reading_count += result.reading_count
        return result.checksum

    def expand_segment(self, path: Path, indexes: Sequence[int], areas: Sequence[int] | None) -> Iterator[bytes]:
        from gridtwin.compaction.reader import expand_payloads

        return expand_payloads(path, indexes, areas)

    def close(self) -> None:
        self._process.stop()
        if self._slot is not None:
            self._slot.close()
            self._slot = None
