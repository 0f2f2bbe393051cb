"""One model's latest-value table on a log node, which follows the log while it is built and afterwards."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from gridtwin.arrays import Int64Array
from gridtwin.log.entries import Entry
from gridtwin.protocol.batch import MAX_EVENT_TIME_US
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.scan import EntryScan, rebuild_table
from gridtwin.telemetry.steps import StepDetector
from gridtwin.telemetry.table import TelemetryTable
from gridtwin.telemetry.table_copy import copy_table, find_source_rows

MAX_FOREGROUND_ENTRY_COUNT = 16
"""More entries than this that arrived during a rebuild are added in a thread: another table may be serving frames."""

ScanRunner = Callable[[Callable[[EntryScan], TelemetryTable]], Awaitable[TelemetryTable]]
"""Runs a function in a thread, on the entries that are visible at the time of the call."""


class LiveTable:
    def __init__(self, layout: TableLayout, areas: Sequence[int], source: TelemetryTable | None = None) -> None:
        """`source` is the table of the preceding model, provided that no later one is active yet."""
        self._source = source
        self.layout = layout
        self.table: TelemetryTable | None = None
        """None until a rebuild has finished."""
        self.steps = StepDetector(layout)
        self._areas = areas
        self.area_set = frozenset(areas)
        self._backlog: list[Entry] = []

    def add_entry(self, entry: Entry, min_step_time_us: int | None = None) -> None:
        """With `min_step_time_us`, detect the steps from that event time on."""
        if self.table is None:
            self._backlog.append(entry)
            return
        payload = self.layout.translator.translate_payload(entry.payload)
        if min_step_time_us is not None:
            self.steps.add_entry(payload, self.table.arrays.slots, min_step_time_us)
        self.table.add_entry(payload)

    def resume_step_detection(self, min_step_time_us: int) -> None:
        """Examine the readings that the slots lack. Their steps would otherwise be found again in every later one."""
        self.steps.forget_reports()
        if self.table is not None:
            for payload in self.table.list_pending_payloads():
                self.steps.add_batches(payload, self.table.arrays.slots, min_step_time_us)

    async def rebuild(self, run_scan: ScanRunner, get_as_of_us: Callable[[], Int64Array]) -> None:
        """`get_as_of_us` returns, for each area, the lowest as-of time that a request may still have."""
        self.table, self._backlog = None, []
        table = await self._copy_source(run_scan)
        if table is None:
            as_of_us = int(get_as_of_us().min())
            table = await run_scan(
                lambda scan: rebuild_table(self.layout, scan, self._areas, as_of_us, MAX_EVENT_TIME_US)
            )

        def add_backlog(entries: list[Entry], times_us: Int64Array) -> TelemetryTable:
            table.advance_time(times_us)
            for entry in entries:
                table.add_entry(self.layout.translator.translate_payload(entry.payload))
            return table

        while True:
            entries, self._backlog, times_us = self._backlog, [], get_as_of_us()
            await run_scan(lambda _: add_backlog(entries, times_us))  # noqa: B023
            if len(self._backlog) <= MAX_FOREGROUND_ENTRY_COUNT:
                break
        self.table, self._backlog = add_backlog(self._backlog, get_as_of_us()), []

    async def _copy_source(self, run_scan: ScanRunner) -> TelemetryTable | None:
        source, self._source = self._source, None
        if source is None:
            return None
        if (rows := await asyncio.to_thread(find_source_rows, source.layout, self.layout, self._areas)) is None:
            return None
        table, as_of_us = await copy_table(source, self.layout, self._areas, rows)

        def add_entries(scan: EntryScan) -> TelemetryTable:
            # The event time range of an override includes all of the time for which it matters.
            for entry in scan(as_of_us, MAX_EVENT_TIME_US, self._areas):
                table.add_entry(self.layout.translator.translate_payload(entry.payload))
            return table

        return await run_scan(add_entries)
