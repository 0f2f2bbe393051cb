"""Logs the copies of crew reports that hold their breakers' statuses, for a rebuilt table or a gateway's new key."""

import asyncio
import time
from collections.abc import Sequence

import structlog
from msgspec.structs import replace

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.log.entries import EntryId, StreamKind
from gridtwin.log.replica import Replica
from gridtwin.telemetry.override_keys import convert_to_stored, find_moved_row
from gridtwin.telemetry.overrides import MAX_OVERRIDE_DURATION_US, Override, encode_override
from gridtwin.telemetry.queries import TelemetryQueries
from gridtwin.telemetry.table import TelemetryTable

RETRY_DELAY_S = 0.5
FORWARD_INTERVAL_S = 0.1
FORWARD_DURATION_S = 10.0
"""For the readings and marks that were in flight at the activation."""

logger = structlog.get_logger()


class StatusRecorder:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._tasks: dict[int, asyncio.Task[None]] = {}
        """The running appends, by sensor key."""

    def record_statuses(self, table: TelemetryTable, areas: Sequence[int], as_of_us: int) -> None:
        """Call this after each build of frames. Until a copy is in the log, each call finds it again."""
        for copy in table.crew_reports.create_copies(areas, as_of_us, only_unlogged=True):
            stored = convert_to_stored(table.layout.system, copy)
            if stored.sensor_index not in self._tasks:
                self._tasks[stored.sensor_index] = asyncio.create_task(self._append_copy(stored))

    async def _append_copy(self, stored: Override) -> None:
        try:
            await append_override(self._replica, stored)
        except UnavailableError as error:
            logger.warning("statuses_not_logged", sensor_index=stored.sensor_index, error=str(error))
            await asyncio.sleep(RETRY_DELAY_S)
        finally:
            del self._tasks[stored.sensor_index]


async def append_override(replica: Replica, stored: Override) -> EntryId:
    # The time range lets every scan find the override for as long as it can replace an earlier one.
    start_us = stored.created_at_us
    return await replica.append(StreamKind.LIVE, encode_override(stored), start_us, start_us + MAX_OVERRIDE_DURATION_US)


def list_report_evidence(table: TelemetryTable, areas: Sequence[int]) -> list[Override]:
    """Return the marked reports, the copies with statuses, and the ended suppressions of the reports' breakers."""
    as_of_us = int(table.area_as_of_us.max())
    records = table.crew_reports.create_copies(areas, as_of_us)
    for report in (item for item in table.overrides.select_unexpired(as_of_us) if item.position):
        if report.overruled_at_us or report.disputed_at_us:
            records.append(report)
        for sensor in table.crew_reports.list_breaker_sensors(report):
            records += (item for item in table.overrides.list_suppressions(sensor) if item.expires_at_us <= as_of_us)
    return records


async def forward_report_evidence(
    table: TelemetryTable, areas: Sequence[int], queries: TelemetryQueries, duration_s: float = FORWARD_DURATION_S
) -> None:
    """Copy the evidence in `table` to the keys of the gateways that the model of `queries` has just moved.

    `model apply` has copied the overrides before the activation, but the old keys get readings until after it.
    """
    deadline_s, forwarded = time.monotonic() + duration_s, set[Override]()

    async def forward_record(record: Override) -> None:
        sensor_key = convert_to_stored(table.layout.system, record).sensor_index
        try:
            if (row := find_moved_row(queries.catalog, sensor_key)) is not None:
                await queries.append_override(replace(record, sensor_index=row))
        except UnavailableError:
            return await asyncio.sleep(RETRY_DELAY_S)
        except GridtwinError as error:
            logger.error("override_not_forwarded", sensor_index=sensor_key, error=str(error))
        forwarded.add(record)

    while (records := set(list_report_evidence(table, areas)) - forwarded) or time.monotonic() < deadline_s:
        # Without the suppressions, a change in the statuses could count as an operation.
        records = {item for item in records if item.kind == "suppression"} or records
        await asyncio.gather(*map(forward_record, records), asyncio.sleep(FORWARD_INTERVAL_S))
