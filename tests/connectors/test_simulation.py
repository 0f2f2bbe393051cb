"""Seeded faults against the sessions, the rules and the event log, on a virtual clock.

The delivery is a model: a flush is durable after 1 s unless the disk is full, and a crash loses the rest.
Set GRIDTWIN_FIELD_SEEDS=START:STOP for other seeds.
"""

import bisect
import itertools
import math
import os
import random
from collections import deque

import pytest

from gridtwin.connectors import event_log
from gridtwin.connectors.device_points import DevicePoints, recover_events
from gridtwin.connectors.point_list import parse_point_list
from gridtwin.connectors.protocols import get_protocol
from gridtwin.connectors.queues import ReadingQueues
from gridtwin.connectors.samples import ALL_STATIONS, DeviceError
from gridtwin.model.sensors import Quality
from tests.connectors.harness import CLOSED, OPEN, START_US, Reading
from tests.connectors.simulated_devices import (
    ANALOG_COUNT,
    BREAKER,
    Concentrator,
    Dnp3Outstation,
    Event,
    Iec104Outstation,
)

STEP_US, FAULT_DURATION_US, DURATION_US = 20_000, 90_000_000, 130_000_000
CLOCK_STEP_US = 600_000_000
SEEDS = range(*map(int, os.environ.get("GRIDTWIN_FIELD_SEEDS", "0:25").split(":")))
FAULTS = ["closed link", "silent link", "device restart", "burst", "clock step", "full disk", "crash"]


class Simulation:
    def __init__(self, device_type, seed, path):
        self._generator = generator = random.Random(seed)
        self.device, self._path, self.now_us = device_type(generator), path, START_US
        self.delay_us = generator.choice([0, 40_000, 300_000, 480_000])
        self.resolution_us = generator.choice([None, None, 1000, 1000, 1_000_000])
        """Of the time tags."""
        self._tag_error_us = generator.choice([0, 0, -50_000, 12_000_000])
        self._change_rate = generator.choice([0.5, 2, 5])
        self.changes = [[(0, value)] for value in self.device.values]
        """For each point, each time and its new value."""
        self.readings = [[] for _ in self.device.values]
        self.gap_times_us = [math.inf]
        """Where the gateway's claims end."""
        self.has_stalled = False
        """The link was silent for less than its timeout."""
        self._fault_ends_us = dict.fromkeys(FAULTS, 0)
        self._clock_error_us = self._durable_until_us = 0
        self._start_gateway()

    def run(self):
        while self.now_us < START_US + DURATION_US:
            self.now_us += STEP_US
            is_faulty = 8_000_000 < self.now_us - START_US < FAULT_DURATION_US
            if is_faulty and self._generator.random() < STEP_US / 10e6:
                self._start_fault(self._generator.choice(FAULTS))
            self._change_value()
            if self._clock_error_us and not self._has_fault("clock step"):
                self._step_clock(0)
            try:
                self._exchange_data()
            except DeviceError:
                self._disconnect()
            if self.now_us % 200_000 == 0:
                self._flush_readings()

    def _has_fault(self, name):
        return self.now_us < self._fault_ends_us[name]

    def _start_fault(self, name):
        self._fault_ends_us[name] = self.now_us + self._generator.choice([1, 5, 20]) * 1_000_000
        self.has_stalled |= name == "silent link" and self._fault_ends_us[name] == self.now_us + 1_000_000
        if name == "crash" and self._tag_error_us <= 0:  # The verdict on a fast clock would not outlast it.
            self.gap_times_us.insert(-1, self._durable_until_us + 1000)
            self._start_gateway()
        elif name == "clock step" and not self._clock_error_us:
            self._step_clock(
                CLOCK_STEP_US if self._tag_error_us > 0 else self._generator.choice([-1, 1]) * CLOCK_STEP_US
            )
        elif name in ("closed link", "device restart"):
            self._disconnect()
            if name == "device restart":
                self.device.restart()

    def _step_clock(self, error_us):
        self._clock_error_us = error_us
        self.gap_times_us.insert(-1, self.now_us)
        self._disconnect()

    def _change_value(self):
        generator = self._generator
        rate = 25 if self._has_fault("burst") else self._change_rate
        if generator.random() < STEP_US / 1e6 * rate or self.now_us == START_US + 5_000_000:  # That shows a fast clock.
            index = generator.randrange(ANALOG_COUNT + 1)
            value = OPEN + CLOSED - self.device.values[index] if index == BREAKER else len(self.changes[index])
            tag_us = (
                self.resolution_us and (self.now_us + self._tag_error_us) // self.resolution_us * self.resolution_us
            )
            self.changes[index].append((self.now_us, value))
            self.device.add_event(Event(index, value, self.now_us, tag_us))

    def _start_gateway(self):
        config = self.device.config
        rows = [f"s{index},g,{address}" for index, address in enumerate(self.device.addresses)]
        point_list = parse_point_list("\n".join(["sensor_id,gateway_id,address", *rows]).encode(), [config])
        self._queues, self._session, self._flushes = ReadingQueues(1), None, deque()
        clocks = (lambda: self.now_us + self._clock_error_us), (lambda: self.now_us)
        self.points = DevicePoints(config, point_list, self._queues, *clocks)
        self.points.points["sensor_index"] = indices = [int(name[1:]) for name in self.points.sensor_ids.tolist()]
        self.points.points["is_breaker"] = [index == BREAKER for index in indices]
        self._event_log = event_log.EventLog(self._path)
        if not isinstance(self.device, Concentrator):
            recover_events(self._event_log, [self.points])
        self._disconnect()

    def _disconnect(self):
        if self._session is not None:
            duration_us = self.now_us - self._session.confirmed_us
            self.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, duration_us)
        self._session, self._connect_us = None, self.now_us + 1_000_000
        self._requests, self._responses = deque(), deque()
        self.device.reset_connection()

    def _exchange_data(self):
        now_us, points = self.now_us, self.points
        if self._session is None:
            if now_us < self._connect_us or self._has_fault("closed link") or self._has_fault("silent link"):
                return
            points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
            config = self.device.config
            self._session = get_protocol(config).create_session(config, points.stations, points, now_us)
        session, is_silent = self._session, self._has_fault("silent link")
        while self._requests and self._requests[0][0] <= now_us and not is_silent:
            self.device.receive_data(self._requests.popleft()[1])
        if output := self.device.take_output(now_us):
            self._responses.append((now_us + self.delay_us, output))
        while self._responses and self._responses[0][0] <= now_us and not is_silent:
            session.receive_data(self._responses.popleft()[1], now_us)
        if now_us % 200_000 == 0:
            if points.needs_snapshot:
                points.needs_snapshot = False
                session.request_snapshot()
            points.expire_points()
            session.handle_tick(now_us)
        if session.output:
            self._requests.append((now_us + self.delay_us, bytes(session.output)))
            session.output.clear()

    def _flush_readings(self):
        self._flushes.append((self.now_us, self._event_log.written_count, self._queues.take_readings(0) or ()))
        is_last = self.now_us >= START_US + DURATION_US
        while self._flushes and (is_last or self._flushes[0][0] < self.now_us - 1_000_000):
            if self._has_fault("full disk"):
                return
            self._durable_until_us, event_count, columns = self._flushes.popleft()
            self._event_log.release_events(event_count)
            for index, value, time_us, quality in zip(*(column.tolist() for column in columns), strict=True):
                is_clock_wrong = abs(time_us - START_US - DURATION_US // 2) > CLOCK_STEP_US // 2
                self.readings[index].append(Reading(time_us, value, quality | 64 * is_clock_wrong))

    def was_true(self, index, value, from_us, until_us):
        changes = self.changes[index]
        start, end = (bisect.bisect(changes, (time_us, math.inf)) for time_us in (from_us, until_us))
        return any(other == value for _, other in changes[start - 1 : end])


def list_used_readings(readings):
    """Yield each reading that the cluster uses, and the time of the next."""
    groups = [list(group) for _, group in itertools.groupby(sorted(set(readings)), lambda reading: reading.time_us)]
    for (reading, *conflicts), successors in zip(groups, [*groups[1:], None], strict=True):
        if not reading.quality and not conflicts:
            yield reading, successors[0].time_us if successors else math.inf


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("device_type", [Iec104Outstation, Dnp3Outstation, Concentrator])
def test_acknowledged_events_are_stored_and_good_readings_were_true(device_type, seed, tmp_path, monkeypatch):
    monkeypatch.setattr(event_log, "CAPACITY", 256)
    simulation = Simulation(device_type, seed, tmp_path / "events")
    simulation.run()

    stored_values = [{reading.value for reading in readings} for readings in simulation.readings]
    for event in simulation.device.acknowledged:
        assert event.value in stored_values[event.index], event
    # A poll's answer waits for the window and the link. Without a tag, an event may also have waited in the queue.
    max_age_us = 3 * simulation.delay_us + 200_000 + (simulation.resolution_us or 4_000_000)
    max_lead_us = (simulation.resolution_us or 0) + 50_000
    if device_type is Concentrator:
        max_age_us = max_lead_us = 0
    elif simulation.device.queues_answers or simulation.has_stalled:
        max_age_us += simulation.device.config.timeout_s * 1e6
    for index, readings in enumerate(simulation.readings):
        assert any(not reading.quality for reading in readings)
        for reading, next_us in list_used_readings(readings):
            time_us, value, _ = reading
            assert simulation.was_true(index, value, time_us - max_age_us, time_us + max_lead_us), (index, reading)
            gap_us = min(gap_us for gap_us in simulation.gap_times_us if gap_us >= time_us)
            end_us = min(next_us, gap_us, simulation.now_us)
            assert simulation.was_true(index, value, end_us - 5_000_000, end_us + max_lead_us), (index, reading, end_us)


@pytest.mark.parametrize("seed", [62828, 62864])
def test_answers_that_outlast_their_connection_in_a_long_queue_do_not_count(seed, tmp_path, monkeypatch):
    """D607."""
    test_acknowledged_events_are_stored_and_good_readings_were_true(Iec104Outstation, seed, tmp_path, monkeypatch)
