"""Compares a cluster's answers with the reference model, for the grid of `tests.console.field`."""

import asyncio
import time

from gridtwin.model.times import get_system_time_us, parse_time
from tests.console.field import MARKUP_NAME, WEAK_NAME, find_radial_branch
from tests.operations.reference_model import AlarmModel, ReportModel
from tests.polling import TIMEOUT_S

TRIGGER_BREAKER_ID = "cb-107f"
RADIAL_BREAKER_ID = "cb-143f"
"""Only its own gateway's readings determine its position, and the energization of the bus that it feeds."""
REMOVABLE_BREAKER_ID = "cb-38t"
BREAKER_IDS = (TRIGGER_BREAKER_ID, RADIAL_BREAKER_ID, REMOVABLE_BREAKER_ID)
MODELLED_KINDS = ("overload", "loss_of_supply")
"""A stalled machine or a transient can raise the other kinds, so their occurrences have no exact model."""


class Oracle:
    def __init__(self, system):
        self.reports, self.alarms = ReportModel(), AlarmModel()
        self.positions = dict.fromkeys(BREAKER_IDS, "closed")
        self.edits = set()
        self.is_outage = False
        self._inputs, self._changed_at_us = None, 0
        sensors = system.sensors
        self.sensor_rows = {name: sensors.id.tolist().index(name.encode()) for name in BREAKER_IDS}
        self.gateway_index = int(sensors.gateway_index[self.sensor_rows[RADIAL_BREAKER_ID]])
        self._gateway_id = sensors.gateway_id[self.gateway_index].decode()
        self._bus_name = system.grid.buses.name[find_radial_branch(system)[1]].decode()

    def is_silent(self, breaker_id):
        return self.is_outage and breaker_id == RADIAL_BREAKER_ID

    def is_removed(self, breaker_id):
        return "remove_sensor" in self.edits and breaker_id == REMOVABLE_BREAKER_ID

    def _record_readings(self):
        for breaker_id, report in self.reports.listed.items():
            if not self.is_silent(breaker_id):
                report.record_reading(self.positions[breaker_id])
        self.alarms.record_condition(MARKUP_NAME, "high" if "reduce_rating" in self.edits else "medium")
        self.alarms.record_condition(WEAK_NAME, "high" if self.positions[TRIGGER_BREAKER_ID] == "open" else None)
        if not self.is_outage:
            is_dead = self.positions[RADIAL_BREAKER_ID] == "open"
            self.alarms.record_condition(self._bus_name, "high" if is_dead else None)
        elif self.reports.get_applied_position(RADIAL_BREAKER_ID) == "open":
            self.alarms.record_condition(self._bus_name, "high")

    async def _compare_reports(self, client):
        """Only the overruling may lag. Every other difference fails at once."""
        listed = {item.sensor.sensor_id: item for item in await client.list_overrides()}
        actual, expected = (
            {breaker_id: (item.author, item.position, item.created_at) for breaker_id, item in reports.items()}
            for reports in (listed, self.reports.listed)
        )
        assert actual == expected, f"{actual=}, {expected=}"
        differences = []
        for breaker_id, report in self.reports.listed.items():
            overruled_at = listed[breaker_id].overruled_at
            assert overruled_at or not report.overruled_at, f"{breaker_id}: {report} is no longer overruled"
            if overruled_at:
                assert report.may_be_overruled, f"{breaker_id}: {report} is overruled without a contrary reading"
                report.must_be_overruled, report.overruled_at = True, overruled_at
            elif report.must_be_overruled:
                differences.append(f"{breaker_id}: {report} is not overruled")
        return differences

    def _compare_breakers(self, state):
        for breaker in state["breakers"]:
            if (breaker_id := breaker["id"]) in BREAKER_IDS:
                actual = breaker["position"].get("value"), breaker["position"]["label"]
                report, position = self.reports.listed.get(breaker_id), self.positions[breaker_id]
                if breaker["position"]["reason"] == "override":
                    assert report, f"{breaker} rests on a report that has ended"
                    assert (report.position, report.overruled_at) == (actual[0], None), f"{breaker}: {report=}"
                if self.is_silent(breaker_id):
                    position = self.reports.get_applied_position(breaker_id)
                    expected = [(position, "inferred" if position else "unknown")]
                elif report and report.is_disputed and not report.must_be_overruled:
                    expected = [(None, "unknown")]
                else:
                    expected = [(position, "observed")]
                if actual not in expected:
                    yield f"{breaker}: {expected=}, {report=}"

    async def compare_alarms(self, client):
        alarms = (await client.list_alarms()).alarms
        listed = [alarm for alarm in alarms if alarm.kind in MODELLED_KINDS]
        actual, expected = [], []
        for item in listed:
            author = {"acknowledged": item.acknowledged_by, "shelved": item.shelved_by}.get(item.state)
            actual.append((item.name, item.priority, item.state, author, not item.ended_at, item.occurrence_count))
        for item in self.alarms.listed.values():
            expected.append((item.name, item.priority, item.state, item.author, item.is_active, item.occurrence_count))
        if sorted(actual) != sorted(expected):
            return [f"alarms: {actual=}, {expected=}"]
        for item in listed:
            occurrence = self.alarms.listed[item.name]
            assert occurrence.id in (None, item.id), f"{occurrence} has the ID {item.id}"
            occurrence.id = item.id
        return []

    async def _compare_outage(self, client):
        alarms = (await client.list_alarms()).alarms
        is_active = any(alarm.element_id == self._gateway_id and not alarm.ended_at for alarm in alarms)
        return [] if is_active == self.is_outage else [f"silent_gateway: {is_active=}, {self.is_outage=}"]

    async def wait_for_agreement(self, clients):
        """Wait until each of `clients` has a version later than the last change, and answers as the model does."""
        self._record_readings()
        report_times = {report.created_at for report in self.reports.listed.values()}
        inputs = report_times, dict(self.positions), set(self.edits), self.is_outage
        if inputs != self._inputs:
            self._inputs, self._changed_at_us = inputs, get_system_time_us()
        start_us, deadline_s = self._changed_at_us, time.monotonic() + TIMEOUT_S
        for client in clients:
            while True:
                state = await client.get_state()
                is_later = parse_time(state["as_of"]) > start_us
                differences = list(self._compare_breakers(state)) if is_later else [f"no version after {start_us=}"]
                differences += await self._compare_reports(client)
                differences += await self.compare_alarms(client) + await self._compare_outage(client)
                if not differences:
                    break
                assert time.monotonic() < deadline_s, f"as of {state['as_of']}: {differences}"
                await asyncio.sleep(0.1)
        print(f"  agreed: {self.is_outage=}, {self.reports.listed}, {list(self.alarms.listed.values())}")

    async def check_alarm_history(self, client):
        closed = [item async for item in client.iterate_closed_alarms() if item.kind in MODELLED_KINDS]
        actual, expected = (sorted((item.id, item.name) for item in items) for items in (closed, self.alarms.closed))
        assert actual == expected, f"{actual=}, {expected=}"
