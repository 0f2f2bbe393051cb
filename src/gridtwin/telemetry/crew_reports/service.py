"""A log node's side of crew reports: it summarizes the watched readings, and keeps no state on any report."""

import asyncio
import itertools
from collections.abc import Callable, Iterable, Mapping

from gridtwin.errors import DataDeletedError, UnavailableError
from gridtwin.log.cuts import decode_cut
from gridtwin.log.entries import Entry
from gridtwin.log.replica import Replica
from gridtwin.protocol.batch import MAX_EVENT_TIME_US
from gridtwin.protocol.packing import create_scratch
from gridtwin.telemetry.crew_reports.messages import ReadingSummary, SummaryRequest
from gridtwin.telemetry.crew_reports.summaries import RecentEntries, SummaryBuilder
from gridtwin.telemetry.crew_reports.watches import WIRE_INDEX_BITS

CUT_TIMEOUT_S = 1.0
MAX_SHORT_SCAN_US = 10_000_000
"""A scan of more event time is paced like a client's, and never delays the short ones."""
MAX_RUNNING_SCANS = 2


class SummaryService:
    def __init__(
        self,
        replica: Replica,
        get_time_us: Callable[[], int],
        require_completeness: Callable[[int], object],
        find_areas: Callable[[set[int]], list[int] | None],
        pace_entries: Callable[[Iterable[Entry]], Iterable[Entry]],
    ) -> None:
        """`require_completeness` raises unless the replica may serve an as-of time. `find_areas` gets gateway keys."""
        self._replica = replica
        self._get_time_us = get_time_us
        self._require_completeness = require_completeness
        self._find_areas = find_areas
        self._pace_entries = pace_entries
        self._recent = RecentEntries(get_time_us())
        self._scratch = create_scratch()
        self._semaphores = {is_paced: asyncio.Semaphore(MAX_RUNNING_SCANS) for is_paced in (False, True)}

    def add_entry(self, entry: Entry) -> None:
        self._recent.add_entry(entry, self._get_time_us())

    async def summarize_readings(self, request: SummaryRequest) -> ReadingSummary:
        replica = self._replica
        await replica.wait_for_cut(request.cut, CUT_TIMEOUT_S)
        start_counts = await self._resolve_start(request.start.cut)
        if request.is_past:
            return await self._scan_log(request, start_counts, request.cut)
        self._require_completeness(request.as_of_us)
        cut = replica.get_cut()
        entries = self._recent.select_entries(
            request.start, start_counts, replica.resolve_cut(cut), self._get_time_us()
        )
        if entries is None:
            return await self._scan_log(request, start_counts, cut)
        builder = SummaryBuilder(request, self._scratch)
        builder.add_entries(entries, start_counts)
        return ReadingSummary(cut, builder.list_spans())

    async def _resolve_start(self, cut: bytes | None) -> Mapping[int, int] | None:
        """The replica need not contain `cut`: entries that it lacks are new again in a later summary."""
        if cut is None:
            return None
        try:
            return self._replica.resolve_cut(cut)
        except (UnavailableError, DataDeletedError):
            await self._replica.wait_until_complete(CUT_TIMEOUT_S)
        try:
            return self._replica.resolve_cut(cut)
        except (UnavailableError, DataDeletedError):  # The cut's checkpoint is lost, so the other streams count anew.
            return decode_cut(cut)[1]

    async def _scan_log(
        self, request: SummaryRequest, start_counts: Mapping[int, int] | None, cut: bytes
    ) -> ReadingSummary:
        areas = self._find_areas({address >> WIRE_INDEX_BITS for address in request.addresses})
        # A paced scan takes long, so it must not hold a slot that a live summary needs.
        is_paced, is_cancelled = request.is_past or request.as_of_us - request.start.as_of_us > MAX_SHORT_SCAN_US, False

        def list_spans() -> list[tuple[int, int, int, int]]:
            entries = self._scan_entries(request, start_counts, cut, areas)
            builder = SummaryBuilder(request)
            entries = itertools.takewhile(lambda _: not is_cancelled, entries)
            builder.add_entries(self._pace_entries(entries) if is_paced else entries, start_counts)
            return builder.list_spans()

        try:
            async with self._semaphores[is_paced]:
                return ReadingSummary(cut, await asyncio.to_thread(list_spans))
        except OSError as error:
            raise UnavailableError(f"the readings since as_of_us={request.start.as_of_us} are unreadable") from error
        finally:
            is_cancelled = True

    def _scan_entries(
        self, request: SummaryRequest, start_counts: Mapping[int, int] | None, cut: bytes, areas: list[int] | None
    ) -> Iterable[Entry]:
        """Yield the entries beyond `start_counts`, and those within it that have a time after the start's."""
        for entry in self._replica.scan_entries(request.start.as_of_us + 1, request.as_of_us, cut, areas, True):
            if start_counts is None or entry.index < start_counts.get(entry.stream_id, 0):
                yield entry
        if start_counts is not None:
            end_us = request.as_of_us if request.is_past else MAX_EVENT_TIME_US
            yield from self._replica.scan_entries(request.min_time_us + 1, end_us, cut, areas, True, start_counts)
