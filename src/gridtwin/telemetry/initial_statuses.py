"""Logs, at a log node's first start, the statuses that follow each crew report. Release 0.3.0 logged none."""

import asyncio
import contextlib
from functools import partial
from pathlib import Path

import structlog

from gridtwin.errors import DataDeletedError, GridtwinError
from gridtwin.log.replica import Replica
from gridtwin.telemetry.override_keys import convert_to_stored
from gridtwin.telemetry.service import COMPLETENESS_TIMEOUT_S, FrameService
from gridtwin.telemetry.status_backfill import read_statuses
from gridtwin.telemetry.status_records import append_override
from gridtwin.telemetry.table import TelemetryTable

MARKER_NAME = "statuses-logged"
SCAN_WINDOW_US = 60_000_000
RETRY_DELAY_S = 5.0

logger = structlog.get_logger()


async def log_initial_statuses(frames: FrameService, replica: Replica, data_directory: Path) -> None:
    """Frames do not wait for it, because the scan may need the archive."""
    marker_path = data_directory / MARKER_NAME
    while not await asyncio.to_thread(marker_path.exists):
        try:
            await replica.wait_until_complete(COMPLETENESS_TIMEOUT_S)
            if (table := frames.models.active.table) is not None:
                await _log_statuses(frames, replica, table)
                if table is frames.models.active.table:
                    return await asyncio.to_thread(marker_path.touch, 0o600)
        except (GridtwinError, OSError) as error:
            logger.warning("initial_statuses_delayed", error=str(error))
        await asyncio.sleep(RETRY_DELAY_S)


async def _log_statuses(frames: FrameService, replica: Replica, table: TelemetryTable) -> None:
    """Scan backwards until every sensor has a good reading, or its report's creation is reached."""
    if not (areas := frames.areas):
        return
    end_us = int(table.area_as_of_us[areas].min())
    while len(reports := table.crew_reports.select_silent_reports(areas, int(table.area_as_of_us.max()), end_us)):
        start_us = max(end_us - SCAN_WINDOW_US, int(reports["created_at_us"].min()))
        read_window = partial(read_statuses, table.layout, reports=reports, start_us=start_us, end_us=end_us)
        with contextlib.suppress(DataDeletedError):
            table.add_readings(await frames.run_scan(None, read_window))
        end_us = start_us
    for copy in table.crew_reports.create_copies(areas, int(table.area_as_of_us.max()), only_unlogged=True):
        await append_override(replica, convert_to_stored(table.layout.system, copy))
