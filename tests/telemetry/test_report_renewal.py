"""Crew reports that last until they are withdrawn."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.model.frame import CrewReport, Evidence
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.protocol.overrides import MAX_OVERRIDE_DURATION_US, Override, OverrideIndex, create_withdrawal
from gridtwin.telemetry.crew_reports.core import create_state
from tests.telemetry.test_override_writer import Cluster
from tests.topology.support import create_substations, find_loaded_coupler, remove_statuses

DAY_US = 86_400_000_000


class RecordingCluster(Cluster):
    is_partner_behind = False

    def __init__(self):
        system = create_substations("double_busbar", "case30")
        super().__init__(remove_statuses(system, [find_loaded_coupler(system)]))
        self.records, sensor = [], int(np.argmax(self.system.sensors.is_manual))
        times_us = self.now_us, self.now_us + MAX_OVERRIDE_DURATION_US
        self.report = Override("breaker_position", sensor, "ada", "by hand", *times_us, "open", is_until_withdrawn=True)

    async def call(self, shard, request, *_):
        if hasattr(request, "override"):
            self.records.append(request.override)
            return None
        return getattr(self.restart_log(), f"select_{request.selection}")(request.as_of_us)

    def restart_log(self):
        """A restarted log node reads only the records of the last 7 days."""
        index = OverrideIndex(self.now_us, self.system)
        for record in self.records:
            if record.created_at_us + MAX_OVERRIDE_DURATION_US >= self.now_us:
                index.add_override(record)
        return index

    async def write_override(self, override, replaces_us=None):
        await self.create_writer().write_override(override, replaces_us, True, lambda: None)

    async def run_days(self, day_count):
        """Return the active rows of every half day, with two API nodes that renew."""
        rows = []
        for _ in range(2 * day_count):
            self.now_us += DAY_US // 2
            rows.append(self.restart_log().select_active_rows(self.now_us)[["created_at_us", "position"]].tolist())
            for writer in (self.create_writer(), self.create_writer()):
                await writer.renew_reports()
                await writer.renew_replacements(self.is_partner_behind)
        return rows

    async def copy_records(self, partner):
        since_us = self.now_us - MAX_OVERRIDE_DURATION_US
        for record in [item for item in partner.records if item.created_at_us > since_us and item not in self.records]:
            await self.create_writer().renew_last_write(record)
            self.records.append(record)
        self.is_partner_behind = False


@pytest.fixture
def cluster():
    return RecordingCluster()


async def test_report_keeps_its_identity_for_weeks_and_ends_for_good_when_withdrawn(cluster):
    await cluster.write_override(report := cluster.report)
    assert await cluster.run_days(30) == [[(report.created_at_us, Position.OPEN)]] * 60
    assert len(cluster.records) == 28
    await cluster.write_override(create_withdrawal(report, "bob", "closed", cluster.now_us), report.created_at_us)
    assert await cluster.run_days(10) == [[]] * 20


async def test_withdrawal_that_arrives_days_late_replaces_the_renewals_made_meanwhile(cluster):
    await cluster.write_override(cluster.report)
    await cluster.run_days(9)
    withdrawal = create_withdrawal(cluster.report, "bob", "at the other centre", cluster.now_us + 1)
    await cluster.run_days(3)
    cluster.records.append(withdrawal)
    assert await cluster.run_days(10) == [[]] * 20


async def create_partitioned_pair(duration_days=0):
    """Return north and south. Only north has replaced their report, with a record that lasts `duration_days`."""
    north, south = RecordingCluster(), RecordingCluster()
    for centre in (north, south):
        await centre.write_override(centre.report)
        await centre.run_days(5)
        centre.now_us += DAY_US // 4
        centre.is_partner_behind = True
    record = create_withdrawal(north.report, "bob", "operated", north.now_us)
    if duration_days:
        record = replace(record, position="closed", expires_at_us=north.now_us + duration_days * DAY_US)
    await north.write_override(record, north.report.created_at_us)
    return north, south


async def assert_no_report_after_partition(north, south):
    await north.copy_records(south)
    await south.copy_records(north)
    for centre in (north, south):
        assert await centre.run_days(12) == [[]] * 24
        assert centre.restart_log().list_records() == []


@pytest.mark.parametrize(("partition_days", "duration_days"), [(5, 0), (8, 0), (30, 0), (8, 1), (8, 7), (30, 7)])
async def test_replaced_report_does_not_return_after_a_long_partition(partition_days, duration_days):
    """O41."""
    north, south = await create_partitioned_pair(duration_days)
    rows, applied_count = await north.run_days(partition_days), max(2 * duration_days - 1, 0)
    assert [len(items) for items in rows] == [1] * applied_count + [0] * (len(rows) - applied_count)
    assert all(await south.run_days(partition_days))
    await assert_no_report_after_partition(north, south)


@pytest.mark.parametrize("outage_days", [6, 8, 30])
async def test_withdrawn_report_does_not_return_after_an_outage_of_the_withdrawing_centre(outage_days):
    """O42."""
    north, south = await create_partitioned_pair()
    await south.run_days(outage_days)
    north.now_us = south.now_us
    await assert_no_report_after_partition(north, south)


async def test_renewed_withdrawal_does_not_replace_a_later_report_of_the_partner():
    north, south = await create_partitioned_pair()
    await south.run_days(1)
    times_us = {"created_at_us": south.now_us, "expires_at_us": south.now_us + MAX_OVERRIDE_DURATION_US}
    await south.write_override(report := replace(south.report, **times_us), south.report.created_at_us)
    await south.run_days(11)
    await north.run_days(12)
    await north.copy_records(south)
    assert await north.run_days(10) == [[(report.created_at_us, Position.OPEN)]] * 20


async def test_no_renewal_replaces_a_later_entry(cluster):
    await cluster.write_override(cluster.report)
    withdrawal = create_withdrawal(cluster.report, "bob", "at the other centre", cluster.now_us + 1)
    await cluster.run_days(5)
    assert cluster.records[-1].created_at_us > withdrawal.created_at_us
    cluster.records.append(withdrawal)
    assert await cluster.run_days(1) == [[]] * 2


async def test_report_with_a_duration_expires(cluster):
    await cluster.write_override(replace(cluster.report, is_until_withdrawn=False))
    assert (await cluster.run_days(8))[12:14] == [[(cluster.report.created_at_us, Position.OPEN)], []]


async def test_no_report_is_renewed_while_its_gateway_moves(cluster):
    await cluster.write_override(cluster.report)
    cluster.now_us += 5 * DAY_US
    await cluster.create_writer().set_fence([int(cluster.system.sensors.gateway_index[cluster.report.sensor_index])])
    with pytest.raises(UnavailableError, match="model is being changed"):
        await cluster.create_writer().renew_reports()
    assert cluster.records == [cluster.report]


async def test_only_the_report_of_a_switch_without_a_sensor_may_lack_a_duration(cluster):
    sensors = cluster.system.sensors
    monitored = int(np.argmax((sensors.kind == SensorKind.BREAKER) & ~sensors.is_manual))
    for changes in ({"sensor_index": monitored}, {"kind": "suppression", "position": None}):
        with pytest.raises(InvalidInputError, match="duration_s is missing"):
            await cluster.write_override(replace(cluster.report, **changes))


@pytest.mark.parametrize(
    ("age_days", "has_proof", "is_overruled"), [(6, False, False), (8, True, False), (8, False, True)]
)
def test_renewed_report_without_its_state_never_applies(age_days, has_proof, is_overruled):
    state = create_state(CrewReport(0, DAY_US, Position.OPEN, 20 * DAY_US, 0, Evidence.NONE, []))
    if has_proof:
        state.get_cursor(0)
    state.require_origin((1 + age_days) * DAY_US)
    assert bool(state.overruled_at_us) == is_overruled
