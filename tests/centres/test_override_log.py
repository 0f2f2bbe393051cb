"""The real OverrideCopier between the real views of two centres, whose shards are in memory."""

import asyncio
import contextlib
import dataclasses
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from gridtwin.centres.override_copier import OverrideCopier
from gridtwin.centres.override_log import LoggedOverrides
from gridtwin.errors import UnavailableError
from gridtwin.log.lost_overrides import create_withdrawals
from gridtwin.log.segment import Deletion, Segment, SegmentSummary
from gridtwin.model.elements import ElementIndex
from gridtwin.model.sensors import SensorKind
from gridtwin.protocol.overrides import Override, OverrideIndex
from gridtwin.telemetry.override_buckets import OverrideBucketsRequest, select_buckets

NOW_US = 10**15


class Centre:
    """It stands for TelemetryQueries. The sensors alternate between two shards."""

    shards = (0, 1)

    def __init__(self, system, now_us=NOW_US):
        self.catalog, self.now_us = SimpleNamespace(system=system), now_us
        self.indexes, self.down_shards = [OverrideIndex(0), OverrideIndex(0)], set()

    def get_sensor_shard(self, row):
        return row % 2

    def _get_index(self, shard):
        if shard in self.down_shards:
            raise UnavailableError("no replica answers")
        return self.indexes[shard]

    async def fetch_override_buckets(self, shard, since_us, digests):
        return select_buckets(self._get_index(shard), OverrideBucketsRequest("", since_us, digests), self.now_us)

    async def append_override(self, override):
        self._get_index(override.sensor_index % 2).add_override(override)

    async def open_view(self):
        return LoggedOverrides(self, AsyncMock(), ElementIndex(self.catalog.system), lambda: self.now_us)

    async def fetch_overrides(self, digests):
        return await (await self.open_view()).list_buckets(digests)

    def list_rows(self):
        return sorted(record.sensor_index for index in self.indexes for record in index.list_records())


@contextlib.asynccontextmanager
async def run_copier(centre, partner):
    task = asyncio.create_task((copier := OverrideCopier(centre, partner, lambda: centre.now_us)).run())
    try:
        yield copier
    finally:
        task.cancel()


def create_suppression(row, time_us=NOW_US):
    return Override("suppression", row, "ada", "reason", time_us, time_us + 10**9)


@pytest.mark.parametrize("change", ["to_bus", "gateway"])
async def test_an_override_is_not_copied_to_another_sensor_with_the_same_ids(small_system, change):
    """A502."""
    grid, sensors = small_system.grid, small_system.sensors
    row = int(np.argmax(sensors.kind == SensorKind.BREAKER))
    if change == "gateway":
        sensors = dataclasses.replace(sensors, gateway_id=np.roll(sensors.gateway_id, 1))
    else:
        to_bus_index = grid.branches.to_bus_index.copy()
        to_bus_index[sensors.element_index[row]] = (to_bus_index[sensors.element_index[row]] + 7) % len(grid.buses)
        grid = dataclasses.replace(grid, branches=dataclasses.replace(grid.branches, to_bus_index=to_bus_index))
    north, south = Centre(dataclasses.replace(small_system, grid=grid, sensors=sensors)), Centre(small_system)
    await south.append_override(create_suppression(row))
    async with run_copier(north, south) as copier:
        with pytest.raises(UnavailableError, match="differs in this model"):
            await copier.copy_now()
        assert (north.list_rows(), copier.copied_until_us) == ([], 0)


@pytest.mark.parametrize("is_at_source", [False, True])
async def test_an_unavailable_shard_withholds_only_its_own_overrides_and_the_lease(small_system, is_at_source):
    """R509."""
    north, south = Centre(small_system), Centre(small_system)
    for row in range(100):
        await south.append_override(create_suppression(row))
    (south if is_at_source else north).down_shards.add(0)
    async with run_copier(north, south) as copier:
        with pytest.raises(UnavailableError, match="no replica answers"):
            await copier.copy_now()
        assert north.list_rows() == list(range(1, 100, 2))
        assert not copier.is_confirmed(small_system.content_hash, NOW_US + 10**6)
        north.down_shards = south.down_shards = set()
        await copier.copy_now()
        assert (north.list_rows(), copier.copied_until_us) == (list(range(100)), NOW_US)


async def test_a_write_is_refused_if_an_earlier_one_with_a_faster_clock_would_replace_it(small_system):
    """O43."""
    north, south = Centre(small_system), Centre(small_system, NOW_US + 120 * 10**6)
    await south.append_override(create_suppression(0, south.now_us))
    for row in (0, 1):
        await (source := Centre(small_system)).append_override(create_suppression(row))
        ((record,),) = (await source.fetch_overrides({})).records.values()
        async with run_copier(north, south) as copier:
            with pytest.raises(UnavailableError, match="clock differs"):
                await copier.copy_now()
            with contextlib.nullcontext() if row else pytest.raises(UnavailableError, match="enter it at the partner"):
                copier.require_no_later_record(record)


def test_the_withdrawal_of_an_accepted_loss_does_not_end_a_newer_report_of_the_partner():
    """A605."""
    report = Override("breaker_position", 0, "ada", "Seen", NOW_US, NOW_US + 10**9, "open")
    newer = Override("breaker_position", 0, "bob", "Seen", NOW_US + 10, NOW_US + 10**9, "closed")
    summary = SegmentSummary(1, 0, 0, deletion=Deletion.LOST, newest_override_us=NOW_US + 20)
    index = OverrideIndex(0)
    for record in (report, *create_withdrawals([report], [Segment(0, 0, [], summary=summary)])):
        index.add_override(record)
    assert [index.select_active(NOW_US + offset_us) for offset_us in (20, 21)] == [[report], []]
    index.add_override(newer)
    assert index.select_active(NOW_US + 30) == [newer]


async def test_the_last_write_of_a_target_is_renewed_before_a_copied_record_is_logged(small_system):
    """O42. tests/telemetry/test_report_renewal.py has the effect of that renewal."""
    north, south, writer, logged_rows = Centre(small_system), Centre(small_system), AsyncMock(), []
    writer.renew_last_write.side_effect = lambda _: logged_rows.extend(north.list_rows())
    await south.append_override(override := create_suppression(3))
    ((record,),) = (await south.fetch_overrides({})).records.values()
    await LoggedOverrides(north, writer, ElementIndex(small_system), lambda: NOW_US).append_record(record)
    writer.renew_last_write.assert_awaited_once_with(override)
    assert (logged_rows, north.list_rows()) == ([], [3])
