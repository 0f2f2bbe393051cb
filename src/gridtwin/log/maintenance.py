"""A replica's background work: sealing, disk accounting, repair, scrubbing and compaction."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Awaitable, Callable

import msgspec
import structlog

from gridtwin.errors import DataDeletedError, InvalidInputError, UnavailableError
from gridtwin.log import metrics
from gridtwin.log.budget import CONTROL_INTERVAL_S
from gridtwin.log.catalog import MAX_TIME_US
from gridtwin.log.disk import DiskState, FillForecast, classify_disk_usage, compute_free_bytes, measure_capacity
from gridtwin.log.replica import Replica
from gridtwin.log.segment import CorruptSegmentError, Segment, SegmentFormat, require_file_checksum
from gridtwin.log.status import count_missing_entries
from gridtwin.log.transfer import SegmentTransfer
from gridtwin.runtime.config import LogConfig

DISK_CHECK_INTERVAL_S = 0.2
WORK_INTERVAL_S = 1.0
REPAIR_RETRY_DELAY_S = 3.0
SCRUB_BYTES_PER_S = 16e6
CANDIDATE_COUNT = 12
"""How many of the oldest segments are considered at a time for compaction or archiving."""
SHORT_OF_SPACE_FRACTION = 0.5
SHORT_OF_SPACE_AGE_S = 10.0
"""On a disk that is fuller than the fraction, segments are compacted and archived at this age at the latest."""
BACKLOG_FRACTION = 0.6
"""On a disk that is fuller than this, archiving has fallen behind, and no longer waits for the budget."""
MIN_OVERDUE_AGE_S = 90.0
"""Archiving is overdue while its segment is older than this, and than twice `archive_after_s`."""
OVERDUE_RATE_FACTOR = 6
"""While archiving is overdue, the budget's threads get at least this multiple of the live write rate. The replica that
uploads a segment transfers it three times, and scrubbing takes up to half."""
WRITE_RATE_WEIGHT = 0.02
"""Of one control interval in the mean write rate."""
COMPACTION_TAKEOVER_S = 120.0
"""How long a replica waits for the responsible peer to compact a segment before it does so itself."""

logger = structlog.get_logger()


class Maintenance:
    def __init__(self, replica: Replica, transfer: SegmentTransfer, config: LogConfig) -> None:
        self._replica = replica
        self._store = replica.store
        self._transfer = transfer
        self._config = config
        self._stored_committed_counts = {key: item.committed_count for key, item in replica.core.streams.items()}
        self._compact_before_us = 0
        self._is_short_of_space = False
        self.has_archive_backlog = False
        self.archiving_sealed_us = MAX_TIME_US
        """The time at which the segment that is being archived was sealed."""
        self._write_bytes_per_s = 0.0
        self._write_sample = (time.monotonic(), self._store.live_written_bytes)
        self._forecast = FillForecast()
        self._awaited_since_s: dict[tuple[int, int], float] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.repeat_work(self.check_disk, DISK_CHECK_INTERVAL_S))
            tasks.create_task(self.repeat_work(self.adjust_budget, CONTROL_INTERVAL_S))
            for work in (self.seal_segments, self.repair_segments, self.compact_segments):
                tasks.create_task(self.repeat_work(work, WORK_INTERVAL_S))
            # The first pass starts at a random time, so that nodes that restart often are scrubbed too.
            await asyncio.sleep(random.uniform(0.01, 0.1) * self._config.scrub_interval_s)
            await self.repeat_work(self.scrub_segments, self._config.scrub_interval_s)

    async def check_disk(self) -> None:
        if self._store.catalog.is_corrupt:
            raise self._store.catalog.report_corruption("the node has to restart")
        core, used_bytes = self._replica.core, self._store.get_used_bytes()
        capacity_bytes = measure_capacity(self._store.directory, used_bytes, self._config.max_data_bytes)
        state = classify_disk_usage(used_bytes, capacity_bytes)
        self._replica.free_bytes = compute_free_bytes(used_bytes, capacity_bytes)
        days = self._replica.days_until_full = self._forecast.estimate_days(time.monotonic(), self._replica.free_bytes)
        metrics.DAYS_UNTIL_FULL.set(math.inf if days is None else days)
        self._is_short_of_space = used_bytes > SHORT_OF_SPACE_FRACTION * capacity_bytes
        self.has_archive_backlog = used_bytes > BACKLOG_FRACTION * capacity_bytes
        if state != core.disk_state:
            report = logger.info if state == DiskState.NORMAL else logger.warning
            report("log_disk_state", state=state.name.lower(), used_bytes=used_bytes, capacity_bytes=capacity_bytes)
            core.disk_state = state
        metrics.DATA_BYTES.set(used_bytes)
        metrics.CAPACITY_BYTES.set(capacity_bytes)
        metrics.DISK_STATE.set(state)

    async def adjust_budget(self) -> None:
        budget, latencies_s = self._store.budget, self._replica.writer.take_latencies_s()
        budget.adjust_rate(latencies_s)
        sampled_s, sampled_bytes = self._write_sample
        now_s, written_bytes = self._write_sample = time.monotonic(), self._store.live_written_bytes
        bytes_per_s = (written_bytes - sampled_bytes) / max(now_s - sampled_s, CONTROL_INTERVAL_S)
        self._write_bytes_per_s += WRITE_RATE_WEIGHT * (bytes_per_s - self._write_bytes_per_s)
        age_s = (self._store.get_time_us() - self.archiving_sealed_us) / 1e6
        is_overdue = age_s > max(2 * self._config.archive_after_s, MIN_OVERDUE_AGE_S)
        budget.min_thread_bytes_per_s = OVERDUE_RATE_FACTOR * self._write_bytes_per_s if is_overdue else 0.0
        self._replica.core.replay_bytes_per_s = budget.get_unreserved_bytes_per_s()
        metrics.SYNC_SECONDS.set(max(latencies_s, default=0.0))
        metrics.BUDGET_BYTES_PER_S.set(budget.bytes_per_s)

    async def seal_segments(self) -> None:
        core = self._replica.core
        metrics.MISSING_ENTRIES.set(count_missing_entries(self._replica))
        metrics.STORING_PEERS.set(len(core.get_storing_statuses(time.monotonic())))
        # The writer starts a new segment after a shorter pause, so replicas rarely disagree about boundaries.
        self._replica.writer.close_idle_segments(2 * core.limits.segment_idle_s)
        await asyncio.to_thread(self._store.seal_segments)
        counts = {
            stream_id: stream.visible_count
            for stream_id, stream in core.streams.items()
            if stream.visible_count != self._stored_committed_counts.get(stream_id, 0)
        }
        if counts:
            await asyncio.to_thread(self._store.catalog.store_committed_counts, counts)
            self._stored_committed_counts |= counts

    async def repair_segments(self) -> None:
        metrics.DAMAGED_SEGMENTS.set(len(self._store.damaged_segments))
        for stream_id, first_index in list(self._store.damaged_segments):
            segment = await asyncio.to_thread(self._store.catalog.find_segment, stream_id, first_index)
            if segment is None:
                self._replica.writer.close_segment(stream_id)
                continue
            try:
                await self._transfer.repair_segment(segment)
            except UnavailableError as error:
                logger.error("log_segment_repair_failed", segment=str(segment), error=str(error))
                await asyncio.sleep(REPAIR_RETRY_DELAY_S)
            else:
                logger.warning("log_segment_repaired", segment=str(segment))
                metrics.SEGMENT_OPERATIONS.labels("repair").inc()

    async def scrub_segments(self) -> None:
        """Read every local sealed segment once. A damaged one is thereby queued for repair."""
        catalog = self._store.catalog
        await asyncio.to_thread(catalog.check_integrity)
        rows = await asyncio.to_thread(catalog.list_streams)
        for row in random.sample(rows, len(rows)):
            index = 0
            while index < row.sealed_count:
                segment = await asyncio.to_thread(catalog.find_segment, row.stream_id, index)
                assert segment is not None
                if segment.local_bytes:
                    with contextlib.suppress(CorruptSegmentError):
                        await self._store.budget.run_in_thread(self._store.verify_file, segment)
                    metrics.SEGMENT_OPERATIONS.labels("scrub").inc()
                    await asyncio.sleep(segment.file_bytes / SCRUB_BYTES_PER_S)
                index = segment.end_index

    async def request_compaction(self, is_first_request: bool) -> int:
        """Have everything that is stored now compacted whatever its age, and return how many segments remain."""
        if is_first_request or not self._compact_before_us:
            self._replica.writer.close_idle_segments(0)
            await self.seal_segments()
            self._compact_before_us = self._store.get_time_us()
        return await asyncio.to_thread(self._store.catalog.count_compactable_segments, self._compact_before_us)

    async def compact_segments(self) -> None:
        """Compact the segments for which this replica is responsible, and copy the others from its peers."""
        has_progressed = self._store.codec is not None
        while has_progressed:
            has_progressed = False
            before_us = self.get_due_time_us(self._config.compact_after_s) if self._config.compaction else 0
            for segment in await self.find_candidates(True, max(before_us, self._compact_before_us)):
                has_progressed |= await self._compact_segment(segment)

    def get_due_time_us(self, age_s: float) -> int:
        age_s = min(age_s, SHORT_OF_SPACE_AGE_S) if self._is_short_of_space else age_s
        return self._store.get_time_us() - round(age_s * 1e6)

    async def repeat_work(self, work: Callable[[], Awaitable[None]], interval_s: float) -> None:
        while True:
            try:
                await work()
            except (OSError, DataDeletedError, UnavailableError) as error:
                if self._store.catalog.is_corrupt:
                    raise
                logger.warning("log_maintenance_failed", work=work.__name__, error=str(error))
            await asyncio.sleep(interval_s)

    async def find_candidates(
        self, is_compactable: bool, sealed_before_us: int, read_before_us: int = MAX_TIME_US
    ) -> list[Segment]:
        segments = await asyncio.to_thread(
            self._store.catalog.find_local_segments, is_compactable, sealed_before_us, CANDIDATE_COUNT, read_before_us
        )
        streams = self._replica.core.streams
        return [
            segment
            for segment in segments
            if segment.end_index <= streams[segment.stream_id].visible_count
            and (segment.stream_id, segment.first_index) not in self._store.damaged_segments
        ]

    async def _compact_segment(self, segment: Segment) -> bool:
        key, now_s, name = (segment.stream_id, segment.first_index), time.monotonic(), self._replica.core.name
        matches = await self._transfer.find_matches(segment)
        if not await self._transfer.copy_compacted_segment(matches):
            names = sorted([name, *matches])
            is_responsible = names[hash(key) % len(names)] == name or any(matches.values())
            if not is_responsible and now_s - self._awaited_since_s.setdefault(key, now_s) < COMPACTION_TAKEOVER_S:
                return False
            await self._run_codec(segment)
        self._awaited_since_s.pop(key, None)
        return True

    async def _run_codec(self, segment: Segment) -> None:
        store = self._store
        assert store.codec is not None
        with self._transfer.create_temporary_path() as path:
            try:
                # The child process reads the file from the page cache.
                await store.budget.run_in_thread(store.verify_file, segment)
                checksum = await store.codec.compact_segment(segment, store.get_sealed_path(segment), path)
            except UnavailableError:
                await asyncio.to_thread(store.verify_file, segment)
                raise
            except InvalidInputError as error:
                logger.error("log_segment_not_compactable", segment=str(segment), error=str(error))
                await asyncio.to_thread(store.keep_raw_segment, segment)
                return
            await store.budget.run_in_thread(require_file_checksum, path, checksum)
            compacted = msgspec.structs.replace(
                segment,
                format=SegmentFormat.COMPACTED,
                file_bytes=path.stat().st_size,
                file_checksum=checksum,
                has_verified_checksum=True,
            )
            await asyncio.to_thread(store.replace_segment, segment, compacted, path)
        metrics.SEGMENT_OPERATIONS.labels("compact").inc()
