"""A log node's handle on its scanner process, and the messages between the two."""

import math

import msgspec

from gridtwin.history.messages import AnyScan
from gridtwin.log.segment import Segment
from gridtwin.model.storage import ModelLocation
from gridtwin.protocol.operator import ErrorDetail
from gridtwin.runtime.config import LogConfig
from gridtwin.runtime.jobs import HANG_TIMEOUT_S, JobProcess
from gridtwin.runtime.launcher import get_module_command

SCAN_TIMEOUT_S = 120.0


class ScannerSettings(msgspec.Struct):
    store_directory: str
    shard: int
    log: LogConfig


class ScanJob(msgspec.Struct):
    scan: AnyScan
    open_segments: list[Segment]
    model: ModelLocation | None = None
    budget_bytes_per_s: float = math.inf


class ScanResult(msgspec.Struct):
    response: msgspec.Raw
    error: ErrorDetail | None
    damaged_segments: list[tuple[int, int]]
    disk_bytes: int = 0
    """What the process has read from and written to the disk since its last result."""


class ScannerProcess:
    def __init__(self, settings: ScannerSettings) -> None:
        uses_s3 = any(location.startswith("s3://") for location in settings.log.archive_locations)
        self._process = JobProcess(
            "history scanner",
            get_module_command("gridtwin.history.scanner", msgspec.json.encode(settings).decode()),
            SCAN_TIMEOUT_S,
            max_sleep_s=SCAN_TIMEOUT_S if uses_s3 else HANG_TIMEOUT_S,
            # A table's arrays span all shards, and each area that a scan writes would fill huge pages of its own.
            environment={"NUMPY_MADVISE_HUGEPAGE": "0"},
        )

    async def run_job(self, job: ScanJob) -> ScanResult:
        return msgspec.msgpack.decode(await self._process.run_job(job), type=ScanResult)

    def close(self) -> None:
        self._process.stop()
