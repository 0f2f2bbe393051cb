"""A restart reads only recent statuses."""

import asyncio
import contextlib
import time

from gridtwin.errors import UnavailableError
from gridtwin.telemetry.messages import FramesRequest
from tests.telemetry.support import NOW_US, get_time_us
from tests.telemetry.test_status_backfill import shard  # noqa: F401


async def test_a_restart_with_a_crew_report_needs_no_archive(shard, monkeypatch):  # noqa: F811
    for offset_s in (*range(-900, 0, 100), -5):
        previous_cut = await shard.append_reading("v-far", offset_s, 1.0)
    await shard.append_reading("v-far", 0, 1.0)
    scan_entries = shard.replica.scan_entries

    def scan_local_entries(*arguments, **options):
        for entry in scan_entries(*arguments, **options):
            if entry.max_event_us < get_time_us(-75):
                raise UnavailableError("the archive is not mounted")
            yield entry

    monkeypatch.setattr(shard.replica, "scan_entries", scan_local_entries)
    service, response, deadline_s = await shard.start_service(), None, time.monotonic() + 5
    while response is None and time.monotonic() < deadline_s:
        with contextlib.suppress(UnavailableError):
            response = service._handle_frames(FramesRequest([0, 1], NOW_US, [previous_cut]))
        await asyncio.sleep(0.05)
    assert response is not None
