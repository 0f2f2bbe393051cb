"""A worker's side of crew reports: connects the rules in `core` to frames, summaries, estimates and reviews."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Coroutine, Mapping
from dataclasses import dataclass, field
from typing import Any

import structlog

from gridtwin.arrays import BoolArray
from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.log.head.manifest import Manifest
from gridtwin.model.frame import CrewReport, Evidence, Frame
from gridtwin.model.sensors import Position
from gridtwin.model.state import State
from gridtwin.model.system import System
from gridtwin.runtime.tasks import start_task
from gridtwin.telemetry import client
from gridtwin.telemetry.crew_reports.client import SummaryQuery, is_known_superset
from gridtwin.telemetry.crew_reports.core import (
    Cursor,
    Outcome,
    ReportId,
    ReportState,
    Verdict,
    create_loss_marker,
    create_state,
    get_report_id,
)
from gridtwin.telemetry.crew_reports.frames import apply_report, find_verdict, ignore_report
from gridtwin.telemetry.crew_reports.messages import Review, ReviewRequest
from gridtwin.telemetry.crew_reports.stored import decode_states, encode_states, read_states
from gridtwin.telemetry.crew_reports.watches import Watch, create_watches, find_breaker, list_former_areas
from gridtwin.versions.reader import VersionReader

MAX_WAIT_S = 0.1
"""How long an attempt waits for summaries after its frames. It covers one hedge."""
RETRY_DELAY_S = 0.2
REVIEW_RETRY_DELAY_S = 1.0
MAX_REVIEW_DELAY_S = 30.0
"""Between reviews that clear nothing, because their states have no verdict."""

logger = structlog.get_logger()


def _get_time_s() -> float:
    return asyncio.get_running_loop().time()


@dataclass(eq=False)
class _Tracked:
    area: int
    state: ReportState
    report: CrewReport | None = None
    """From the newest frame."""
    watch: Watch | None = None
    """None until the state is known to be the newest, and may be advanced."""
    preparation: asyncio.Task[None] | None = None
    requests: dict[int, asyncio.Task[None]] = field(default_factory=dict)
    """By shard, the newest one."""
    required_cut: bytes | None = None
    """A cut that the cursor on the area's own shard is known to contain."""
    slow_shards: set[int] = field(default_factory=set)
    """Their last summary failed or came too late, so no attempt waits for the next."""
    review: asyncio.Task[None] | None = None
    is_branch_open: bool = False
    """In the latest estimate, which lacked the report. One review stands for all successive such estimates."""


class CrewReportTracker:
    """Serves one model. Without a report, no method does more than look at the frames' empty lists."""

    def __init__(
        self,
        system: System,
        shards: client.ShardCaller,
        reader: VersionReader,
        request_review: Callable[[ReviewRequest], Awaitable[Review]],
    ) -> None:
        self._system, self._shards, self._reader, self._request_review = system, shards, reader, request_review
        self._shard_map = shards.get_map(system)
        self._areas: dict[int, dict[ReportId, _Tracked]] = {}
        self._base: Manifest | None = None
        self._as_of_us = 0
        """Of the newest frames that have been requested."""
        self._requested_at_s = self._frames_duration_s = 0.0
        self._tasks: set[asyncio.Task[None]] = set()

    def start_generation(self, base: Manifest | None, areas: Collection[int]) -> None:
        self._base = base
        self._areas = {area: items for area, items in self._areas.items() if area in areas}

    def adopt_states(self, area: int, data: bytes) -> None:
        """Continue `area` from the result of `encode_area` in the generation's base."""
        self._areas.pop(area, None)
        if states := decode_states(data):
            self._areas[area] = {state.id: _Tracked(area, state) for state in states}

    def mark_states_lost(self, area: int) -> None:
        """Continue `area` although its states in the generation's base are lost for good."""
        self.adopt_states(area, encode_states([create_loss_marker(self._base.as_of_us)] if self._base else []))

    def encode_area(self, area: int) -> bytes:
        return encode_states([item.state for item in self._areas.get(area, {}).values()])

    def encode_states(self) -> dict[int, bytes]:
        return {area: self.encode_area(area) for area in self._areas}

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def request_summaries(self, as_of_us: int) -> None:
        """Call this just before the frames are requested. The summaries follow them, and so arrive with them."""
        self._as_of_us, self._requested_at_s = as_of_us, _get_time_s()
        if items := [item for items in self._areas.values() for item in items.values()]:
            asyncio.get_running_loop().call_soon(self._start_requests, items, {})

    async def add_frames(
        self,
        as_of_us: int,
        frames: Mapping[int, Frame | None],
        cuts: Mapping[int, bytes],
        unread_areas: Collection[int],
    ) -> set[ReportId]:
        """Return the reports whose cursors have reached the version. `unread_areas` await `adopt_states`."""
        areas = (area for area in frames if area not in unread_areas)
        listed = [item for area in areas for item in self._add_frame(area, frames[area], as_of_us)]
        if not listed:
            return set()
        self._frames_duration_s = _get_time_s() - self._requested_at_s
        deadline_s = _get_time_s() + MAX_WAIT_S
        if unprepared := [item for item in listed if item.preparation is None]:
            task = self._start_task(self._prepare_reports(unprepared))
            for item in unprepared:
                item.preparation = task
            await asyncio.wait([task], timeout=MAX_WAIT_S)
        # A version waits only for the summaries that can make it apply a report.
        candidates = [item for item in listed if item.report and item.state.is_uncontested(item.report)]
        while True:
            self._start_requests(listed, cuts)
            awaited = [(item, shard) for item in candidates for shard in self._list_missing_shards(item, cuts)]
            awaited = [(item, shard) for item, shard in awaited if shard not in item.slow_shards]
            if not awaited:
                return {item.state.id for item in listed if item.watch and not self._list_missing_shards(item, cuts)}
            if (timeout_s := deadline_s - _get_time_s()) > 0:
                await asyncio.wait({item.requests[shard] for item, shard in awaited}, timeout=timeout_s)
            else:
                for item, shard in awaited:
                    item.slow_shards.add(shard)

    def apply_reports(self, as_of_us: int, frames: Mapping[int, Frame | None], covered: Collection[ReportId]) -> None:
        """Update `frames`, after the previous attempt's `add_estimates`. `covered` is the result of `add_frames`."""
        for items in self._areas.values():
            for item in items.values():
                item.state.is_covered = False
        for item, frame, report in self._list_reports(frames):
            item.state.start_version(as_of_us, item.state.id in covered)
            if item.state.overruled_at_us:
                ignore_report(frame, report)
            elif item.state.is_applicable(report, as_of_us):
                apply_report(frame, report, as_of_us)

    def add_estimates(
        self,
        as_of_us: int,
        frames: Mapping[int, Frame | None],
        states: Mapping[int, State],
        unexplained_areas: Collection[int],
        has_frame: BoolArray,
        list_unlocated_openings: Callable[[int], Collection[int]],
    ) -> None:
        """`unexplained_areas` still search for an explanation of their readings. `has_frame` is for the whole grid.

        `list_unlocated_openings` returns an area's breakers whose branch is open, with no report at either end.
        """
        for item, frame, report in self._list_reports(frames):
            if not (state := item.state).overruled_at_us and item.watch is not None:
                verdict = find_verdict(self._system, item.area, frame, states[item.area], report, as_of_us)
                if verdict.outcome == Outcome.NEUTRAL and item.area in unexplained_areas:
                    verdict = Verdict(Outcome.UNDECIDED)
                state.add_verdict(verdict, as_of_us, [area for area in item.watch.analog_areas if has_frame[area]])
                was_open, item.is_branch_open = (
                    item.is_branch_open,
                    (
                        verdict.outcome == Outcome.NEUTRAL
                        and report.position == Position.CLOSED
                        and frame.breakers["evidence"][report.row] != Evidence.OVERRIDE
                        and report.row in list_unlocated_openings(item.area)
                    ),
                )
                if item.is_branch_open and not was_open:
                    state.require_review(as_of_us)
                self._schedule_review(item)

    def _schedule_review(self, item: _Tracked) -> None:
        """A live status often agrees within a few versions, before the review has cost a past state."""
        state, is_needed = item.state, bool(item.state.list_unreviewed(item.state.as_of_us))
        if item.review is None or item.review.done():
            if is_needed and state.is_covered and not state.is_disputed:
                item.review = self._start_task(self._review_report(item))
        elif not is_needed:
            item.review.cancel()
            state.finish_review([])

    def _list_reports(self, frames: Mapping[int, Frame | None]) -> list[tuple[_Tracked, Frame, CrewReport]]:
        return [
            (item, frame, report)
            for area, items in self._areas.items()
            if (frame := frames.get(area)) is not None
            for report in frame.reports or ()
            if (item := items.get(get_report_id(report))) is not None and not item.state.is_orphan
        ]

    def _add_frame(self, area: int, frame: Frame | None, as_of_us: int) -> list[_Tracked]:
        """Return the area's reports that are in force and not overruled."""
        if frame is None or frame.reports is None or not (frame.reports or area in self._areas):
            return []
        previous, items = self._areas.pop(area, {}), {}
        for report in frame.reports:
            if (item := previous.pop(report_id := get_report_id(report), None)) is None:
                item = _Tracked(area, create_state(report))
                item.state.apply_loss_markers((other.state for other in previous.values()), as_of_us)
                item.state.is_orphan = not item.state.overruled_at_us and self._may_have_moved(item)
            item.report, items[report_id] = report, item
            if not (item.state.overruled_at_us or item.state.is_orphan):
                item.state.add_frame(report, as_of_us)
        listed = [item for item in items.values() if item.state.is_orphan or not item.state.overruled_at_us]
        for report_id, item in previous.items():
            if as_of_us < item.state.expires_at_us and (item.state.is_orphan or self._has_left(item)):
                item.state.is_orphan = True
                items[report_id] = _Tracked(area, item.state) if item.report else item
        if items:
            self._areas[area] = items
        return listed

    def _may_have_moved(self, item: _Tracked) -> bool:
        is_older = self._base is not None and item.state.created_at_us <= self._base.as_of_us
        return is_older and bool(list_former_areas(self._system, item.state.breaker_key) - {item.area})

    def _has_left(self, item: _Tracked) -> bool:
        found = find_breaker(self._system, item.state.breaker_key)
        return found is not None and found[1] != item.area

    async def _prepare_reports(self, items: list[_Tracked]) -> None:
        """Find their watched points, and the states that the former areas of moved breakers have."""
        starts = self._system.partition.breaker_start
        breakers = [int(starts[item.area]) + item.report.row for item in items if item.report]
        watches = await asyncio.to_thread(create_watches, self._system, breakers, self._shard_map)
        for item, watch in zip(items, watches, strict=True):
            item.watch = None if item.state.is_orphan else watch
        if moved := [item for item in items if item.state.is_orphan]:
            stored = await self._read_moved_states(moved)
            for item, watch in zip(items, watches, strict=True):
                if item in moved and item.report:
                    item.state.apply_loss_markers(stored.values(), self._as_of_us)
                    item.state, item.watch = stored.get(item.state.id, item.state), watch
                    item.state.is_orphan = False
                    item.state.add_frame(item.report, self._as_of_us)
        for item in items:
            item.state.require_origin(self._as_of_us)

    async def _read_moved_states(self, items: list[_Tracked]) -> dict[ReportId, ReportState]:
        breakers = [(item.state.breaker_key, item.area) for item in items]
        while self._base is not None:
            try:
                return await read_states(self._reader, self._base, self._system, breakers)
            except (UnavailableError, TimeoutError):
                await asyncio.sleep(RETRY_DELAY_S)
            except GridtwinError as error:
                logger.warning("crew_report_states_lost", areas=[area for _, area in breakers], error=str(error))
                return {(marker := create_loss_marker(self._base.as_of_us)).id: marker}
        return {}

    def _list_missing_shards(self, item: _Tracked, cuts: Mapping[int, bytes]) -> list[int]:
        """Rule 1. The cut of another area is unknown here, so its shard's summary counts if it has the as-of time."""
        if item.watch is None or item.state.overruled_at_us:
            return []
        own_shard, cut, missing = self._shard_map.area_shards[item.area], cuts.get(item.area), []
        for shard in item.watch.points:
            cursor = item.state.get_cursor(shard)
            if cursor.cut is None or cursor.as_of_us != self._as_of_us:
                missing.append(shard)
            elif shard == own_shard and cut and cut != item.required_cut:
                missing += [] if is_known_superset(cursor.cut, cut) else [shard]
        return missing

    def _start_requests(self, items: list[_Tracked], cuts: Mapping[int, bytes]) -> None:
        """A state has one request to each shard at a time, and states with the same cursor share it."""
        groups: defaultdict[tuple[int, Cursor, bytes], list[_Tracked]] = defaultdict(list)
        for item in items:
            for shard in self._list_missing_shards(item, cuts):
                if shard not in item.requests or item.requests[shard].done():
                    cut = cuts.get(item.area, b"") if shard == self._shard_map.area_shards[item.area] else b""
                    groups[shard, item.state.get_cursor(shard), cut].append(item)
        for (shard, _, cut), members in groups.items():
            task = self._start_task(self._advance_cursors(shard, members, self._as_of_us, cut))
            for item in members:
                item.requests[shard] = task

    async def _advance_cursors(self, shard: int, items: list[_Tracked], as_of_us: int, cut: bytes) -> None:
        query = SummaryQuery(shard, [(item.state, item.watch) for item in items if item.watch])
        start_s = _get_time_s()
        while True:
            try:
                summary = await query.fetch_summary(self._shards, as_of_us, cut)
                break
            except GridtwinError as error:
                if all(shard in item.slow_shards for item in items):
                    logger.debug("crew_reports_withheld", shard=shard, error=str(error))
                    return await asyncio.sleep(RETRY_DELAY_S)
                if _get_time_s() - start_s > MAX_WAIT_S:
                    logger.warning("crew_reports_withheld", shard=shard, error=str(error))
                    for item in items:
                        item.slow_shards.add(shard)
                await asyncio.sleep(client.RETRY_DELAY_S)
        query.add_summary(summary, as_of_us, self._as_of_us)
        for item in items:
            if shard == self._shard_map.area_shards[item.area]:
                item.required_cut = cut
            if _get_time_s() - start_s <= self._frames_duration_s + MAX_WAIT_S:
                item.slow_shards.discard(shard)

    async def _review_report(self, item: _Tracked) -> None:
        """Only this task clears expired times, so its failure costs availability alone."""
        state, delay_s = item.state, RETRY_DELAY_S
        while self._areas.get(item.area, {}).get(state.id) is item and (spans := state.list_unreviewed(state.as_of_us)):
            state.start_review()
            review = Review([])
            try:
                review = await self._request_review(ReviewRequest(state.id, spans, state.evaluated))
                delay_s = 0.0 if review.reviewed else min(max(2 * delay_s, RETRY_DELAY_S), MAX_REVIEW_DELAY_S)
            except GridtwinError as error:
                logger.debug("crew_report_review_failed", breaker_key=state.breaker_key, error=str(error))
                delay_s = REVIEW_RETRY_DELAY_S
            state.finish_review(review.reviewed)
            state.overrule_report(review.excluded_at_us, review.excluded_at_us)
            await asyncio.sleep(delay_s)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = start_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task
