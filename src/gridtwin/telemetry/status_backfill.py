"""Adds to a table the old status readings that may contradict a crew report, but that no version has evaluated.

A table lacks old readings after a rebuild, and after a catch-up with compacted segments. For those that a version has
evaluated, the log has the marks. The others are outside that version's cut, or near the newest event time within it.
"""

import asyncio
import bisect
import itertools
import weakref
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import structlog

from gridtwin.arrays import RecordArray
from gridtwin.errors import DataDeletedError, UnavailableError
from gridtwin.log.cuts import encode_cut
from gridtwin.log.entries import Entry
from gridtwin.log.replica import Replica
from gridtwin.model.catalog import get_sensor_keys
from gridtwin.model.sensors import Quality, Readings
from gridtwin.protocol.batch import MAX_EVENT_TIME_US
from gridtwin.telemetry.apply import record_late_batch
from gridtwin.telemetry.layout import STATUS_LOOKBACK_US, TableArrays, TableLayout
from gridtwin.telemetry.messages import STORED_READING_DTYPE, FramesRequest
from gridtwin.telemetry.scan import EntryScan, scan_readings
from gridtwin.telemetry.table import TelemetryTable

RETRY_DELAY_S = 1.0

logger = structlog.get_logger()


class StatusBackfill:
    def __init__(self, replica: Replica, areas: Sequence[int]) -> None:
        self._replica = replica
        self._areas = areas
        self._complete_from_us = 0
        """The tables have every visible status reading from this event time on."""
        self._recent_counts: dict[int, int] | None = None
        """A cut with every omitted entry, and a reading that is STATUS_LOOKBACK_US after `_complete_from_us`."""
        self._scans: weakref.WeakKeyDictionary[TelemetryTable, dict[int, asyncio.Task[None]]]
        self._scans = weakref.WeakKeyDictionary()
        """For each table, by the sensor index of the crew report."""
        self._complete_areas: weakref.WeakKeyDictionary[TelemetryTable, set[int]] = weakref.WeakKeyDictionary()
        """For each table, the areas that have passed `require_readings` since the last omission."""

    def record_omission(self, now_us: int) -> None:
        """Declare that the tables may lack visible readings that are older than STATUS_LOOKBACK_US."""
        self._complete_from_us, self._recent_counts = now_us - STATUS_LOOKBACK_US, None
        for task in (task for tasks in self._scans.values() for task in tasks.values()):
            task.cancel()
        self._scans.clear()
        self._complete_areas.clear()

    def record_event_time(self, newest_event_time_us: int) -> None:
        if self._recent_counts is None and newest_event_time_us >= self._complete_from_us + STATUS_LOOKBACK_US:
            self._recent_counts = intersect_cuts(self._replica, [self._replica.get_cut()]) or None

    def has_evaluated_omissions(self, counts: dict[int, int]) -> bool:
        """Return whether a version whose cut has `counts` has evaluated every reading that the tables may lack."""
        recent_counts = self._recent_counts
        return recent_counts is not None and all(counts.get(key, 0) >= count for key, count in recent_counts.items())

    def has_readings(self, table: TelemetryTable, area: int) -> bool:
        """Return whether `table` is known to have the readings for the crew reports in `area`."""
        as_of_us = int(table.area_as_of_us.max())
        return area in self._complete_areas.get(table, ()) or not len(self._select_reports(table, [area], as_of_us))

    def require_readings(self, table: TelemetryTable, request: FramesRequest) -> None:
        """Raise UnavailableError until `table` has the readings for the crew reports in `request.areas`."""
        if len(reports := self._select_reports(table, request.areas, request.as_of_us)):
            counts = intersect_cuts(self._replica, request.previous_cuts)
            if not self.has_evaluated_omissions(counts):
                self._require_scans(table, request, reports, counts)
            self._complete_areas.setdefault(table, set()).update(request.areas)

    def _select_reports(self, table: TelemetryTable, areas: Sequence[int], as_of_us: int) -> RecordArray:
        """Return the reports that omitted readings may contradict."""
        reports, layout = table.overrides.select_active_rows(as_of_us), table.layout
        if not len(reports):
            return reports
        is_relevant = np.isin(layout.gateway_area[layout.sensor_gateway[reports["sensor_index"]]], areas)
        is_relevant &= (reports["position"] >= 0) & (reports["overruled_at_us"] == 0)
        return np.compress(is_relevant & (reports["created_at_us"] < self._complete_from_us), reports)

    def _require_scans(
        self, table: TelemetryTable, request: FramesRequest, reports: RecordArray, counts: dict[int, int]
    ) -> None:
        tasks = self._scans.setdefault(table, {})
        if len(unscanned := reports[~np.isin(reports["sensor_index"], list(tasks))]):
            task = asyncio.create_task(self._add_readings(table, unscanned, counts))
            tasks.update(dict.fromkeys(unscanned["sensor_index"].tolist(), task))
        for task in {tasks[sensor] for sensor in reports["sensor_index"].tolist()}:
            if not task.done():
                raise UnavailableError(f"the statuses after the crew reports of areas={request.areas} are being read")
            task.result()

    async def _add_readings(self, table: TelemetryTable, reports: RecordArray, previous_counts: dict[int, int]) -> None:
        layout, cut, previous_cut = table.layout, self._replica.get_cut(), encode_cut(None, previous_counts)
        start_us, end_us = int(reports["created_at_us"].min()) - STATUS_LOOKBACK_US, self._complete_from_us
        is_cancelled, scanned = False, TelemetryTable(layout, self._areas, MAX_EVENT_TIME_US)

        def scan_previous_cut(min_us: int, max_us: int, areas: Sequence[int]) -> Iterator[Entry]:
            return self._replica.scan_entries(min_us, max_us, previous_cut, areas, skips_deleted=True)

        def scan_unevaluated(min_us: int, max_us: int, areas: Sequence[int]) -> Iterable[Entry]:
            newest_us = _find_newest_time(layout, scan_previous_cut, self._areas, min_us, max_us)
            entries = itertools.chain(
                scan_previous_cut(newest_us - STATUS_LOOKBACK_US, max_us, areas),
                self._replica.scan_entries(min_us, max_us, cut, areas, True, previous_counts),
            )
            for entry in itertools.takewhile(lambda _: not is_cancelled, entries):
                scanned.add_entry(layout.translator.translate_payload(entry.payload))
                yield entry

        try:
            while True:
                try:
                    arguments = layout, scan_unevaluated, reports, start_us, end_us
                    table.add_readings(await asyncio.to_thread(read_statuses, *arguments))
                    _merge_event_times(table.arrays, scanned.arrays)
                    return
                except (OSError, DataDeletedError, UnavailableError) as error:
                    logger.warning("status_backfill_failed", error=str(error))
                    await asyncio.sleep(RETRY_DELAY_S)
        finally:
            is_cancelled = True


def intersect_cuts(replica: Replica, cuts: Sequence[bytes]) -> dict[int, int]:
    """Return the entry counts of the intersection of `cuts`. It is empty if the checkpoint of one is lost."""
    try:
        resolved = [replica.resolve_cut(cut) for cut in cuts or [b""]]
    except DataDeletedError:
        return {}
    return {key: min(counts.get(key, 0) for counts in resolved) for key in resolved[0]}


def _merge_event_times(target: TableArrays, source: TableArrays) -> None:
    """Add the times at which the review of late flows tests crew reports."""
    np.maximum(target.gateway_event_time_us, source.gateway_event_time_us, out=target.gateway_event_time_us)
    for gateway, index in np.argwhere(source.late_batches[:, :, 0])[::-1].tolist():
        record_late_batch(target.late_batches[gateway], source.late_batches[gateway, index, 0])


def _find_newest_time(layout: TableLayout, scan: EntryScan, areas: Sequence[int], start_us: int, end_us: int) -> int:
    """Return the newest event time that is not marked FUTURE, clamped to the range and rounded down."""
    table = TelemetryTable(layout, areas, MAX_EVENT_TIME_US)

    def is_after_readings(time_us: int) -> bool:
        entries = iter(scan(time_us, MAX_EVENT_TIME_US, areas))
        while table.newest_event_time_us < time_us:
            if (entry := next(entries, None)) is None:
                return True
            table.add_entry(layout.translator.translate_payload(entry.payload))
        return False

    times_us = range(start_us, end_us, STATUS_LOOKBACK_US // 4)
    # The search widens backwards from the end, because old entries may be in an unreachable archive.
    high, step = len(times_us), 1
    while (low := max(high - step, 0)) and is_after_readings(times_us[low]):
        high, step = low, 2 * step
    return times_us[bisect.bisect_left(times_us, True, low + 1, high, key=is_after_readings) - 1]


def read_statuses(layout: TableLayout, scan: EntryScan, reports: RecordArray, start_us: int, end_us: int) -> Readings:
    """Return the readings of every sensor of the breakers of `reports`, except those that are marked FUTURE."""
    catalog, target_index = layout.catalog, layout.system.sensor_target_index
    sensors = np.flatnonzero(layout.is_breaker & np.isin(target_index, target_index[reports["sensor_index"]]))
    is_selected = np.zeros(len(catalog), np.bool_)
    is_selected[catalog.point_index[get_sensor_keys(layout.system, sensors)]] = True
    chunks = scan_readings(layout, scan, is_selected, start_us, end_us)
    rows = np.concatenate([np.zeros(0, STORED_READING_DTYPE), *chunks])
    rows = rows[rows["quality"] & Quality.FUTURE == 0]
    sensor_index = catalog.sensor_index[catalog.point_index[rows["sensor_index"]]]
    return Readings(sensor_index, rows["event_time_us"], rows["value"], rows["quality"])
