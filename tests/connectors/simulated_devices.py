"""Devices on a virtual clock. Each gets requests in `receive_data`, and returns what it sends from `take_output`."""

import struct
from collections import deque
from datetime import UTC, datetime
from typing import NamedTuple

from dnp3.datalink.builder import build_unconfirmed_user_data
from dnp3.datalink.parser import FrameParser
from pyc37.frame import ConfigFrame2

from gridtwin.connectors.config import C37118Device, Dnp3Device, Iec104Device
from tests.connectors.harness import CLOSED
from tests.connectors.test_c37118 import create_frame

ANALOG_COUNT = 5
BREAKER = ANALOG_COUNT
"""The index of the only position, after those of the analog values."""


class Event(NamedTuple):
    index: int
    value: float
    time_us: int
    tag_us: int | None


class QueuingDevice:
    queues_answers = False

    def __init__(self, generator):
        self.values = [0.0] * ANALOG_COUNT + [CLOSED]
        self.acknowledged = []
        self._queue, self._capacity = deque(), generator.choice([20, 200, 2000])
        self._has_overflowed = self._has_restarted = False

    def add_event(self, event):
        self.values[event.index] = event.value
        if len(self._queue) >= self._capacity:
            self._queue.popleft()
            self._has_overflowed = True
        self._queue.append(event)

    def restart(self):
        self.reset_connection()
        self._queue.clear()
        self._has_restarted = True


class Iec104Outstation(QueuingDevice):
    """Like lib60870, it sends its events at a fixed pace, and an interrogation's answer ahead of them or behind."""

    config = Iec104Device(name="d", host="h")
    addresses = tuple(str(index + 1) for index in range(BREAKER + 1))

    def __init__(self, generator):
        super().__init__(generator)
        self._pace_us, self._unacknowledged = generator.choice([0, 20_000, 100_000]), deque()
        self.queues_answers = generator.random() < 0.3
        self.reset_connection()

    def reset_connection(self):
        self._queue = deque(filter(None, (*self._unacknowledged, *self._queue)))
        self._unacknowledged, self._answers, self._output = deque(), deque(), b""
        self._is_started, self._sent_count, self._received_count, self._next_event_us = False, 0, 0, 0

    def receive_data(self, data):
        while data:
            frame, data = data[: 2 + data[1]], data[2 + data[1] :]
            if frame[2] & 3 == 3:
                self._is_started = True
                self._output += bytes([0x68, 4, (frame[2] & 0xFC) << 1 | 3, 0, 0, 0])
                continue
            while self._sent_count - len(self._unacknowledged) < int.from_bytes(frame[4:6], "little") >> 1:
                self.acknowledged += filter(None, [self._unacknowledged.popleft()])
            if not frame[2] & 1:
                self._received_count += 1
                analogs = b"".join(struct.pack("<fB", value, 0) for value in self.values[:BREAKER])
                answers = [
                    frame[6:8] + b"\x07" + frame[9:],
                    struct.pack("<BBHHHx", 13, 0x80 | ANALOG_COUNT, 20, 1, 1) + analogs,
                    struct.pack("<BBHHHxB", 3, 1, 20, 1, BREAKER + 1, self.values[BREAKER]),
                    frame[6:8] + b"\x0a" + frame[9:],
                ]
                (self._queue if self.queues_answers else self._answers).extend(answers)

    def take_output(self, now_us):
        output, self._output = self._output, b""
        while self._is_started and len(self._unacknowledged) < 12:
            if self._answers:
                event, asdu = None, self._answers.popleft()
            elif self._queue and now_us >= self._next_event_us:
                event, self._next_event_us = self._queue.popleft(), now_us + self._pace_us
                event, asdu = (event, self._encode_event(event)) if isinstance(event, Event) else (None, event)
            else:
                break
            output += struct.pack("<BBHH", 0x68, 4 + len(asdu), self._sent_count << 1, self._received_count << 1) + asdu
            self._sent_count += 1
            self._unacknowledged.append(event)
        return output

    def _encode_event(self, event):
        is_timed, is_breaker = event.tag_us is not None, event.index == BREAKER
        asdu = struct.pack("<BBHHHx", [[13, 36], [3, 31]][is_breaker][is_timed], 1, 3, 1, event.index + 1)
        asdu += bytes([event.value]) if is_breaker else struct.pack("<fB", event.value, 0)
        if is_timed:
            tag = datetime.fromtimestamp(event.tag_us // 10**6, UTC)
            fields = tag.minute, tag.hour, tag.day, tag.month, tag.year - 2000
            asdu += struct.pack("<H5B", event.tag_us // 1000 % 60_000, *fields)
        return asdu


class Dnp3Outstation(QueuingDevice):
    """It limits the events of a response, and announces the others in its indications."""

    config = Dnp3Device(name="d", host="h", use_unsolicited=False)
    addresses = (*(f"analog:{index}" for index in range(ANALOG_COUNT)), "double:0")

    def __init__(self, generator):
        super().__init__(generator)
        self._max_event_count, self._unconfirmed = generator.choice([4, 12]), []
        self.reset_connection()

    def reset_connection(self):
        self._requeue_events()
        self._output = b""

    def _requeue_events(self):
        self._queue.extendleft(reversed(self._unconfirmed))
        self._unconfirmed = []

    def receive_data(self, data):
        for request in (frame.user_data[1:] for frame in FrameParser().feed(data)):
            if request[1] == 0:
                self.acknowledged += self._unconfirmed
                self._unconfirmed, self._has_overflowed = [], False
                continue
            self._requeue_events()
            self._has_restarted &= request[1] != 2
            while request[1] == 1 and self._queue and len(self._unconfirmed) < self._max_event_count:
                self._unconfirmed.append(self._queue.popleft())
            objects = b"".join(map(self._encode_event, self._unconfirmed))
            if request.endswith(b"\x3c\x01\x06"):
                objects += bytes([30, 5, 0, 0, ANALOG_COUNT - 1])
                objects += b"".join(struct.pack("<Bf", 1, value) for value in self.values[:BREAKER])
                objects += bytes([3, 2, 0, 0, 0, self.values[BREAKER] << 6 | 1])
            indications = 0x02 * bool(self._queue) | 0x80 * self._has_restarted | 0x800 * self._has_overflowed
            control = 0xC0 | 0x20 * bool(self._unconfirmed) | request[0] & 0x0F
            segment = struct.pack("<BBBH", 0xC0, control, 0x81, indications) + objects
            self._output += build_unconfirmed_user_data(3, 1, False, segment).to_bytes()

    def take_output(self, now_us):
        output, self._output = self._output, b""
        return output

    def _encode_event(self, event):
        tag = b"" if event.tag_us is None else (event.tag_us // 1000).to_bytes(6, "little")
        if event.index == BREAKER:
            return bytes([4, 2 if tag else 1, 0x17, 1, 0, event.value << 6 | 1]) + tag
        return struct.pack("<6Bf", 32, 7 if tag else 5, 0x17, 1, event.index, 1, event.value) + tag


class Concentrator:
    """It sends 10 frames a second, and marks some as unsynchronized. Nothing is acknowledged."""

    config = C37118Device(name="d", host="h")
    addresses = (*(f"analog:A{index}" for index in range(ANALOG_COUNT)), "digital:D0")
    acknowledged = ()

    def __init__(self, generator):
        self.values, self._generator = [0.0] * ANALOG_COUNT + [CLOSED], generator
        names = ["V", *(f"A{index}" for index in range(ANALOG_COUNT)), *(f"D{bit}" for bit in range(16))]
        units = [(1, "v")], [(1, "rms")] * ANALOG_COUNT, [(0, 0xFFFF)]
        frame = ConfigFrame2(1, 10**6, 1, "S", 1, (True,) * 4, 1, ANALOG_COUNT, 1, names, *units, 50, 1, 10)
        self._configuration = frame.convert2bytes()
        self.reset_connection()

    def add_event(self, event):
        self.values[event.index] = event.value

    def reset_connection(self):
        self._output, self._is_started = b"", False

    restart = reset_connection

    def receive_data(self, data):
        self._is_started = data[15] == 2
        self._output += b"" if self._is_started else self._configuration

    def take_output(self, now_us):
        output, self._output = self._output, b""
        if self._is_started and now_us % 100_000 == 0:
            status, is_closed = 0x2000 * (self._generator.random() < 0.02), self.values[BREAKER] == CLOSED
            body = struct.pack(f">H{4 + ANALOG_COUNT}fH", status, 1, 0, 0, 0, *self.values[:BREAKER], is_closed)
            output += create_frame(0, body, *divmod(now_us, 10**6))
        return output
