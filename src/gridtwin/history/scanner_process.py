"""A log node's handle on its scanner process, and the messages between the two."""

import math
import os
import subprocess
import threading

import msgspec

from gridtwin.errors import UnavailableError
from gridtwin.history.messages import AnyScan
from gridtwin.history.recent_entries import RingLocation, RingWriter
from gridtwin.log.segment import Segment
from gridtwin.model.storage import ModelLocation
from gridtwin.protocol.operator import ErrorDetail
from gridtwin.runtime.config import LogConfig
from gridtwin.runtime.launcher import bind_to_parent, get_module_command
from gridtwin.runtime.pipes import read_message, write_message

RING_SEGMENT_COUNT = 3
"""A segment is indexed once it is sealed, and each replica fills one."""
MAX_RING_BYTES = 256 << 20


class ScannerSettings(msgspec.Struct):
    store_directory: str
    shard: int
    shard_count: int
    log: LogConfig


class ScanJob(msgspec.Struct):
    scan: AnyScan
    open_segments: list[Segment]
    model: ModelLocation | None = None
    recent_entries: list[RingLocation] = []
    budget_bytes_per_s: float = math.inf


class ScanResult(msgspec.Struct):
    response: msgspec.Raw
    error: ErrorDetail | None
    damaged_segments: list[tuple[int, int]]
    disk_bytes: int = 0
    """What the process has read from and written to the disk since its last result."""


class ScannerProcess:
    """Create it on the main thread: the kernel kills the child when the creating thread exits."""

    def __init__(self, settings: ScannerSettings) -> None:
        self.ring = RingWriter(min(RING_SEGMENT_COUNT * settings.log.segment_bytes, MAX_RING_BYTES))
        arguments = msgspec.json.encode(settings).decode(), str(self.ring.descriptor)
        command = get_module_command("gridtwin.history.scanner", *arguments)
        # A table's arrays span all shards, and each area that a scan writes would fill huge pages of its own.
        environment = {**os.environ, "NUMPY_MADVISE_HUGEPAGE": "0"}
        self._process = subprocess.Popen(
            bind_to_parent(command),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=environment,
            pass_fds=[self.ring.descriptor],
        )

    def run_job(self, job: ScanJob) -> ScanResult:
        """It blocks, and runs one job at a time."""
        assert self._process.stdin is not None
        assert self._process.stdout is not None
        try:
            write_message(self._process.stdin, msgspec.msgpack.encode(job))
            return msgspec.msgpack.decode(read_message(self._process.stdout), type=ScanResult)
        except (OSError, EOFError) as error:
            raise UnavailableError(f"the history scanner exited with status={self._process.wait()}") from error

    def close(self) -> None:
        self._process.kill()
        self.ring.close()
        # A process at low priority can take long to exit.
        threading.Thread(target=self._process.wait, daemon=True).start()
