"""Decides the crew reports of a past state: the states in its base version, advanced to the cuts that know it."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from gridtwin.log.client import ShardClient
from gridtwin.log.head.manifest import Manifest
from gridtwin.log.head.version_cuts import VersionCuts
from gridtwin.model.frame import CrewReport, Evidence, Frame
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.system import System
from gridtwin.telemetry.crew_reports.client import SummaryQuery
from gridtwin.telemetry.crew_reports.core import Cursor, ReportId, ReportState, create_state, get_report_id
from gridtwin.telemetry.crew_reports.frames import apply_report, ignore_report
from gridtwin.telemetry.crew_reports.stored import read_states
from gridtwin.telemetry.crew_reports.watches import Watch, create_watches, find_breaker
from gridtwin.telemetry.override_writer import MAX_REQUEST_AGE_US
from gridtwin.versions.reader import VersionReader

MAX_CURSOR_LAG_US = MAX_REQUEST_AGE_US
"""A report whose state is further behind the base is withheld, as it was then: its proof can take days of the log."""


class Decisions(NamedTuple):
    applied: set[ReportId]
    overruled: set[ReportId]

    def update_frames(self, frames: Mapping[int, Frame], time_us: int) -> None:
        for frame in frames.values():
            for report in frame.reports or ():
                if get_report_id(report) in self.overruled:
                    ignore_report(frame, report)
                elif get_report_id(report) in self.applied and report.evidence != Evidence.FRESH:
                    apply_report(frame, report, time_us)


class _PastReport(NamedTuple):
    breaker: int
    report: CrewReport
    state: ReportState
    later: ReportState | None


class PastReports:
    def __init__(self, shards: ShardClient, reader: VersionReader) -> None:
        self._shards, self._reader = shards, reader

    async def decide_reports(
        self,
        system: System,
        base: Manifest | None,
        known_at: Manifest,
        time_us: int,
        frames: Mapping[int, Frame],
        assumed: ReportId | None = None,
    ) -> Decisions:
        """`frames` are those of `time_us` in the cuts of `known_at`.

        The report `assumed` applies without a proof, and so does an uncontested one at the other end of its branch:
        flows may exclude only the two together, and must then overrule both.
        """
        decisions = Decisions({assumed} if assumed else set(), set())
        reports = [(area, item) for area, frame in frames.items() for item in frame.reports or ()]
        if not (reports := [(area, item) for area, item in reports if get_report_id(item) != assumed]):
            return decisions
        breakers = [(item.breaker_key, area) for area, item in reports]
        base_states = await read_states(self._reader, base, system, breakers) if base else {}
        if (later_system := await self._reader.load_model(known_at)).content_hash != system.content_hash:
            breakers += [(key, found[1]) for key, _ in breakers if (found := find_breaker(later_system, key))]
        later_states = await read_states(self._reader, known_at, later_system, breakers)
        candidates = []
        for area, report in reports:
            state = base_states.get(get_report_id(report)) or create_state(report)
            later = later_states.get(state.id)
            is_far_end = assumed is not None and report.breaker_key == assumed[0] ^ 1
            known_until_us = time_us - is_far_end * MAX_READING_AGE_US
            if state.overruled_at_us or (later and 0 < later.overruled_at_us <= known_until_us):
                decisions.overruled.add(state.id)
                continue
            state.add_frame(report, time_us)
            start_us = min((cursor.as_of_us for cursor in state.cursors.values()), default=state.created_at_us)
            if is_far_end and state.is_uncontested(report):
                decisions.applied.add(state.id)
            elif state.is_uncontested(report) and start_us >= (base.as_of_us if base else time_us) - MAX_CURSOR_LAG_US:
                breaker = int(system.partition.breaker_start[area]) + report.row
                candidates.append(_PastReport(breaker, report, state, later))
        if unproven := [item for item in candidates if not (item.later and item.state.adopt_proof(item.later))]:
            await self._advance_states(system, unproven, known_at, time_us)
        for _, report, state, later in candidates:
            state.start_version(time_us, is_covered=True)
            if later is not None:
                state.adopt_reviews(later)
            if state.is_applicable(report, time_us):
                decisions.applied.add(state.id)
        return decisions

    async def _advance_states(self, system: System, items: list[_PastReport], known_at: Manifest, time_us: int) -> None:
        shard_map, cuts = self._shards.get_map(system), VersionCuts(known_at, self._shards.initial_shard_count)
        watches = await asyncio.to_thread(create_watches, system, [item.breaker for item in items], shard_map)
        groups: defaultdict[tuple[int, Cursor, bytes], list[tuple[ReportState, Watch]]] = defaultdict(list)
        for item, watch in zip(items, watches, strict=True):
            placements = ((area, shard) for area in watch.stored_areas for shard in shard_map.list_stored_shards(area))
            for shard, cut in {(shard, cuts.get_cut(area, shard)) for area, shard in placements}:
                groups[shard, item.state.get_cursor(shard), cut].append((item.state, watch))
        queries = [(SummaryQuery(shard, watched), cut) for (shard, _, cut), watched in groups.items()]
        summaries = await asyncio.gather(
            *(query.fetch_summary(self._shards, time_us, cut, is_past=True) for query, cut in queries)
        )
        for (query, _), summary in zip(queries, summaries, strict=True):
            query.add_summary(summary, time_us, 0)
