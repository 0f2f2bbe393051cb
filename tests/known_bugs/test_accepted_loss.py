"""Open bugs of an accepted loss. Each is in docs/known-issues.md."""

import pytest

from gridtwin.log.lost_overrides import create_withdrawals
from gridtwin.log.segment import Deletion, Segment, SegmentSummary
from gridtwin.protocol.overrides import Override
from tests.centres.test_override_log import NOW_US, Centre, create_suppression, run_copier


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="A605: a withdrawal does not name the lost overrides")
async def test_a_partner_that_has_the_only_lost_override_keeps_its_crew_report(small_system):
    north, south = Centre(small_system, NOW_US + 100), Centre(small_system, NOW_US + 100)
    report = Override("breaker_position", 0, "ada", "Seen", NOW_US, NOW_US + 10**9, "open")
    summary = SegmentSummary(1, 0, 0, deletion=Deletion.LOST, newest_override_us=NOW_US + 20)
    for record in (report, create_suppression(2, NOW_US + 20)):
        await south.append_override(record)
    for record in (report, *create_withdrawals([report], [Segment(0, 0, [], summary=summary)])):
        await north.append_override(record)
    async with run_copier(south, north) as copier:
        await copier.copy_now()
    assert "open" in [item.position for item in south.indexes[0].select_active(south.now_us)]
