"""A log node's side of history queries. Its event loop only checks cuts and forwards bytes."""

import asyncio
import contextlib
import shutil
import time

import msgspec
from prometheus_client import Histogram

from gridtwin.errors import DataDeletedError, UnavailableError, create_error
from gridtwin.history import messages
from gridtwin.history.scanner_process import ScanJob, ScannerProcess, ScannerSettings, ScanResult
from gridtwin.history.summary_files import SUMMARY_DIRECTORY_NAME
from gridtwin.log.replica import Replica
from gridtwin.model.storage import ModelLocation
from gridtwin.runtime.context import NodeContext

MAX_OPEN_SCAN_COUNT = 16
CUT_TIMEOUT_S = 1.0
IDLE_TIMEOUT_S = 10.0
"""After this long without a request, the scanner ends. The preferred replica gets one every second, and a scanner that
has stood in for it during a fault takes about 0.5 GiB."""
SUMMARY_TIMEOUT_S = 60.0
"""After this long, its summaries are deleted too."""

SCAN_SECONDS = Histogram("gridtwin_history_scan_seconds", "Time that the scanner spent on one request", ["scan"])


class ShardHistory:
    def __init__(self, context: NodeContext, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._process: ScannerProcess | None = None
        self._lost_segment_count = replica.store.lost_segment_count
        self._lock = asyncio.Lock()
        self._open_scan_count = 0
        self._used_at_s = time.monotonic()
        self._has_summaries = True
        """At first, an earlier process may have left some."""

    async def run(self) -> None:
        server = self._context.server
        server.register(messages.ProbeScanner, lambda _: None)
        server.register(messages.ScanFrames, self._run_scan)
        server.register(messages.ScanLateReadings, self._run_scan)
        server.register(messages.ScanBreakerChanges, self._run_scan)
        server.register(messages.ScanBreakerRuns, self._run_scan)
        server.register(messages.IndexSegments, lambda scan: None if self._lock.locked() else self._run_scan(scan))
        try:
            while True:
                await asyncio.sleep(IDLE_TIMEOUT_S / 4)
                await self.release_idle_resources(time.monotonic())
        finally:
            self._stop_process()

    async def release_idle_resources(self, now_s: float) -> None:
        idle_s = 0.0 if self._open_scan_count else now_s - self._used_at_s
        if idle_s > IDLE_TIMEOUT_S:
            self._stop_process()
        if idle_s > SUMMARY_TIMEOUT_S and self._has_summaries:
            self._has_summaries = False
            async with self._lock:
                directory = self._replica.store.directory / SUMMARY_DIRECTORY_NAME
                await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)

    async def _run_scan(self, scan: messages.AnyScan) -> msgspec.Raw:
        if self._open_scan_count >= MAX_OPEN_SCAN_COUNT:
            raise UnavailableError(f"{MAX_OPEN_SCAN_COUNT} history scans are queued, which is the limit", 0.5)
        self._open_scan_count += 1
        try:
            for cut in scan.list_cuts():
                await self._replica.wait_for_stored_cut(cut, CUT_TIMEOUT_S)
            models = self._context.models
            system = await models.find_model(scan.model_hash) if scan.model_hash else models.system
            async with self._lock:
                with SCAN_SECONDS.labels(type(scan).__name__).time():
                    result = await self._run_job(scan, models.locate_model(system))
                self._replica.store.require_no_loss_since(self._lost_segment_count)
                self._replica.store.budget.charge_bytes(result.disk_bytes)
                if result.damaged_segments:
                    await asyncio.to_thread(self._check_segments, result.damaged_segments)
        finally:
            self._open_scan_count -= 1
            self._used_at_s = time.monotonic()
        if result.error is not None:
            raise create_error(result.error.code, result.error.message, result.error.retry_after_s or 0.1)
        return result.response

    async def _run_job(self, scan: messages.AnyScan, model: ModelLocation) -> ScanResult:
        config, store = self._context.config, self._replica.store
        if self._lost_segment_count != store.lost_segment_count:
            # The scanner's caches rely on the range of each sealed segment, which an accepted loss can split.
            self._stop_process()
            self._lost_segment_count = store.lost_segment_count
        if self._process is None:
            settings = ScannerSettings(str(store.directory), self._replica.shard, config.log)
            self._process = ScannerProcess(settings)
            store.caches_live_entries = self._has_summaries = True
        job = ScanJob(scan, store.list_open_segments(), model, store.budget.bytes_per_s)
        try:
            return await self._process.run_job(job)
        except BaseException:
            self._stop_process()
            raise

    def _check_segments(self, keys: list[tuple[int, int]]) -> None:
        """Read what the scanner could not, so that the store repairs it if it is damaged and was not just replaced."""
        store = self._replica.store
        for key in keys:
            with contextlib.suppress(DataDeletedError, UnavailableError):
                segment = store.find_segment(*key)
                for _ in store.read_segment(segment, range(segment.first_index, segment.end_index)):
                    pass

    def _stop_process(self) -> None:
        if self._process is not None:
            self._process.close()
            self._process, self._replica.store.caches_live_entries = None, False
