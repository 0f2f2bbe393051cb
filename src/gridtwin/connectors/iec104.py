"""The controlling station of IEC 60870-5-104. The only ASDU that it can send is the station interrogation."""

import struct
from collections import deque
from collections.abc import Sequence

import numpy as np

from gridtwin.connectors.config import PROBE_INTERVAL_S, Iec104Device
from gridtwin.connectors.iec104_answers import AnswerTracker
from gridtwin.connectors.iec104_frames import (
    OBJECTS_OFFSET,
    SEQUENCE_MODULUS,
    START,
    STATION_INTERROGATION,
    decode_frames,
    is_input_type,
)
from gridtwin.connectors.iec104_queue import QueueMonitor
from gridtwin.connectors.samples import ALL_STATIONS, IS_POLLED, SAMPLES, DeviceError, Sink, split_key
from gridtwin.connectors.schedule import SnapshotSchedule
from gridtwin.model.sensors import Quality

ADDRESS_FORMAT = "an information object address from 0 to 16777215"
SEND_WINDOW = 12
"""The standard's k."""
ACKNOWLEDGEMENT_TIMEOUT_US = 15_000_000
"""The standard's t1. A device may delay its acknowledgement by t2, which is 10 s."""
MAX_ANSWER_DELAY_US = 60_000_000
"""Without other evidence, an interrogation counts as ignored after this long, rather than as queued."""
MIN_LENGTH, MAX_LENGTH = 4, 253
START_ACTIVATION, START_CONFIRMATION, TEST_ACTIVATION, TEST_CONFIRMATION = 0x07, 0x0B, 0x43, 0x83
END_OF_INITIALIZATION, INTERROGATION = 70, 100
ACTIVATION, ACTIVATION_CONFIRMATION, ACTIVATION_TERMINATION = 6, 7, 10
CAUSE_MASK = 0x3F
GLOBAL_STATION = 0xFFFF
_CONTROL = struct.Struct("<BBHH")
_ASDU_HEADER = struct.Struct("<BBBBH")


def parse_address(text: str) -> int | None:
    return int(text) if text.isascii() and text.isdecimal() and len(text) < 12 and int(text) < 1 << 24 else None


class Iec104Session:
    def __init__(self, device: Iec104Device, stations: Sequence[int], sink: Sink, now_us: int) -> None:
        self.output = bytearray(_CONTROL.pack(START, 4, START_ACTIVATION, 0))
        self.confirmed_us = now_us
        self.skipped_count = 0
        self._device, self._stations, self._sink = device, list(stations) or [device.station], sink
        self._timeout_us = round(device.timeout_s * 1e6)
        self._input = b""
        self._is_started = False
        self._probe_us: int | None = now_us
        """When the unanswered STARTDT or TESTFR was sent. Its answer follows all data that the device sent earlier."""
        self._send_sequence = self._receive_sequence = self._acknowledged_sequence = 0
        self._send_times_us: deque[int] = deque()
        """Of the frames that the device has not acknowledged."""
        self._queue_monitor = QueueMonitor(sink, device.acknowledgement_count, now_us)
        self._answers = AnswerTracker(sink.unanswered_counts)
        self._schedule = SnapshotSchedule(device.poll_interval_s)
        self._due_stations: deque[int] = deque()
        self._unconfirmed_stations = dict.fromkeys(self._stations)
        """Those whose points need no interrogation in time, since they are void. They come last, in this order."""
        self._interrogation_times_us: dict[int, int] = {}
        """By station, when its running interrogation was last heard of."""
        self._overdue_periods_us: dict[int, tuple[int, int]] = {}
        """By station, from and until when a late answer may come. It would pass for that of another interrogation."""

    def format_address(self, key: int) -> str:
        return str(split_key(key)[1])

    def request_snapshot(self) -> None:
        self._schedule.is_requested = True

    def handle_tick(self, now_us: int) -> None:
        self._check_timeouts(now_us)
        is_probe_due = now_us >= self.confirmed_us + PROBE_INTERVAL_S * 1e6
        if self._probe_us is None and (is_probe_due or self._queue_monitor.needs_probe(now_us)):
            self._probe_us = now_us
            self.output += _CONTROL.pack(START, 4, TEST_ACTIVATION, 0)
        for station, time_us in list(self._interrogation_times_us.items()):
            if now_us > time_us + self._timeout_us:
                self._finish_interrogation(station)
                if not self._answers.record_timeout(station):
                    self._overdue_periods_us[station] = now_us, now_us + MAX_ANSWER_DELAY_US
                self._end_cycle(station, now_us)
        self._start_interrogations(now_us)
        self._acknowledge_frames(1, now_us)

    def receive_data(self, data: bytes, now_us: int) -> None:
        self._check_timeouts(now_us)  # After a pause of this process, the data is of unknown age.
        self._queue_monitor.report_silence(now_us, self._probe_us)
        data, offset = self._input + data, 0
        array = np.frombuffer(data, np.uint8)
        while offset + 2 <= len(data):
            length = data[offset + 1]
            if data[offset] != START or not MIN_LENGTH <= length <= MAX_LENGTH:
                raise DeviceError(f"a frame starts with {data[offset : offset + 2].hex()}; expected 68 and a length")
            if offset + 2 + length > len(data):
                break
            if self._answers.awaits_first_frame and 2 + length >= OBJECTS_OFFSET:
                self._examine_first_frame(data[offset : offset + OBJECTS_OFFSET])
            offset, frame_count, sample_count, acknowledgement, station = decode_frames(
                array, offset, self._receive_sequence, SAMPLES
            )
            if not frame_count:
                self._handle_frame(data[offset : offset + 2 + length], now_us)
                offset += 2 + length
                continue
            self._count_frames(frame_count, acknowledgement)
            if station in self._interrogation_times_us:
                is_polled = SAMPLES["flags"][:sample_count] & IS_POLLED != 0
                if is_answer := self._answers.record_values(station, SAMPLES["key"][:sample_count][is_polled]):
                    self._interrogation_times_us[station] = now_us
                # As events, stale values would match the next answer: a false proof.
                if not is_answer or self._answers.may_be_stale(station):
                    events = SAMPLES[:sample_count][~is_polled]
                    SAMPLES[: len(events)], sample_count = events, len(events)
            elif station >= 0:  # It answers a request that has timed out, or one of an earlier connection.
                SAMPLES["flags"][:sample_count] &= 0xFF ^ IS_POLLED
            self._sink.add_samples(sample_count)
        self._input = data[offset:]
        self._queue_monitor.finish_read(now_us)
        self._start_interrogations(now_us)
        self._acknowledge_frames(self._device.acknowledgement_count, now_us)

    def _examine_first_frame(self, header: bytes) -> None:
        """Unless it answers this connection's interrogation, the device has a queue from before.

        A confirmation can overtake that queue, so the frame after it decides.
        """
        type_id, _, cause, _, _ = _ASDU_HEADER.unpack_from(header, _CONTROL.size)
        has_request = _CONTROL.unpack_from(header)[3] != 0
        is_confirmation = has_request and (type_id, cause) == (INTERROGATION, ACTIVATION_CONFIRMATION)
        if type_id != END_OF_INITIALIZATION and not is_confirmation:
            is_answer = type_id == INTERROGATION or cause & CAUSE_MASK == STATION_INTERROGATION
            self._answers.record_first_frame(is_answer and has_request)

    def _acknowledge_frames(self, min_count: int, now_us: int) -> None:
        if (self._receive_sequence - self._acknowledged_sequence) % SEQUENCE_MODULUS >= min_count:
            self._queue_monitor.record_acknowledgement(now_us)
            self._acknowledged_sequence = self._receive_sequence
            self.output += _CONTROL.pack(START, 4, 1, self._receive_sequence << 1)

    def _check_timeouts(self, now_us: int) -> None:
        probe_us = self._probe_us or self.confirmed_us + PROBE_INTERVAL_S * 1e6
        if now_us > probe_us + self._timeout_us:
            name = "TESTFR" if self._is_started else "STARTDT"
            raise DeviceError(f"{name} is unanswered after timeout_s={self._device.timeout_s:g}")
        if self._send_times_us and now_us > self._send_times_us[0] + ACKNOWLEDGEMENT_TIMEOUT_US:
            raise DeviceError(f"an interrogation is unacknowledged after {ACKNOWLEDGEMENT_TIMEOUT_US / 1e6:g} s")

    def _handle_frame(self, frame: bytes, now_us: int) -> None:
        """Handle a frame that `decode_frames` has not accepted."""
        _, length, first, second = _CONTROL.unpack_from(frame)
        if first & 1 and length == 4 and not second & 1:
            if first == 1:
                self._count_frames(0, second >> 1)
            elif first == TEST_ACTIVATION:
                self.output += _CONTROL.pack(START, 4, TEST_CONFIRMATION, 0)
            elif first == (TEST_CONFIRMATION if self._is_started else START_CONFIRMATION):
                if self._probe_us is not None:
                    self._queue_monitor.handle_confirmation(self._probe_us, now_us)
                    if self._queue_monitor.proven_us == now_us:
                        self._answers.record_empty_queue(self._interrogation_times_us)
                self._is_started, self.confirmed_us, self._probe_us = True, self._probe_us or self.confirmed_us, None
            else:
                raise DeviceError(f"the control field {frame[2:].hex()} is unexpected")
            return
        if first & 1 or second & 1 or len(frame) < OBJECTS_OFFSET:
            raise DeviceError(f"the control field {frame[2:6].hex()} is invalid for {length=}")
        if first >> 1 != self._receive_sequence:
            raise DeviceError(f"a frame has N(S)={first >> 1}; expected {self._receive_sequence}")
        type_id, qualifier, cause, _, station = _ASDU_HEADER.unpack_from(frame, _CONTROL.size)
        if is_input_type(type_id):
            raise DeviceError(f"an ASDU with {type_id=} and {qualifier=} cannot have {length=}")
        self._count_frames(1, second >> 1)
        if type_id == END_OF_INITIALIZATION:
            # A device may announce its restart under an address of its own, which its points do not have.
            is_whole_device = station == GLOBAL_STATION or len(self._stations) == 1
            duration_us = now_us - self.confirmed_us
            self._sink.declare_loss(
                ALL_STATIONS if is_whole_device else station, Quality.COMMUNICATION_LOST, duration_us
            )
            self.request_snapshot()
        elif type_id != INTERROGATION:
            self.skipped_count += qualifier & 0x7F
        is_termination = (type_id, cause) == (INTERROGATION, ACTIVATION_TERMINATION)
        if is_termination and self._answers.finish_unterminated_answer(station):
            return
        is_end = type_id == INTERROGATION and cause != ACTIVATION_CONFIRMATION  # Terminated or refused.
        if station in self._interrogation_times_us:
            if is_end and self._answers.may_be_stale(station):
                del self._interrogation_times_us[station]
                self._due_stations.appendleft(station)
            elif is_end:
                self._finish_interrogation(station)
                self._overdue_periods_us.clear()  # A queue would have delivered the earlier answers first.
            elif type_id == INTERROGATION or cause == STATION_INTERROGATION:
                self._interrogation_times_us[station] = now_us
        elif type_id == INTERROGATION and station in self._overdue_periods_us:
            # The queue may also hold an answer for an earlier connection, which has passed for one of this one.
            interval_us = round(self._device.poll_interval_s * 1e6)
            self._overdue_periods_us[station] = now_us, now_us + interval_us + self._timeout_us
        if is_end:
            self._answers.record_termination(station)

    def _count_frames(self, received_count: int, acknowledgement: int) -> None:
        pending_count = (self._send_sequence - acknowledgement) % SEQUENCE_MODULUS
        if pending_count > len(self._send_times_us):
            raise DeviceError(f"a frame has N(R)={acknowledgement}, but the next to be sent is {self._send_sequence}")
        while len(self._send_times_us) > pending_count:
            self._send_times_us.popleft()
        self._queue_monitor.received_count += received_count
        self._receive_sequence = (self._receive_sequence + received_count) % SEQUENCE_MODULUS

    def _finish_interrogation(self, station: int) -> None:
        del self._interrogation_times_us[station]
        self._unconfirmed_stations.pop(station, None)
        self._sink.finish_snapshot(station)

    def _end_cycle(self, silent_station: int, now_us: int) -> None:
        """Void the stations that are now overdue. If each silent one took its timeout, the last would stay trusted."""
        for station in self._due_stations:
            if station not in self._unconfirmed_stations:
                self._sink.declare_loss(station, Quality.COMMUNICATION_LOST, now_us - self.confirmed_us)
        overdue_stations = dict.fromkeys(self._due_stations)
        self._unconfirmed_stations = overdue_stations | self._unconfirmed_stations | {silent_station: None}
        if self._due_stations:
            self.request_snapshot()
        self._due_stations.clear()

    def _is_overdue(self, station: int, now_us: int) -> bool:
        from_us, until_us = self._overdue_periods_us.get(station, (0, 0))
        return self._queue_monitor.proven_us <= from_us and now_us < until_us

    def _start_interrogations(self, now_us: int) -> None:
        due, running = self._due_stations, self._interrogation_times_us
        if self._is_started and not due and not running and self._schedule.take_turn(now_us):
            due.extend(station for station in self._stations if station not in self._unconfirmed_stations)
            for station in self._unconfirmed_stations:
                if self._is_overdue(station, now_us):  # As after an unanswered one, only recent events still count.
                    self._sink.finish_snapshot(station)
                    self._sink.begin_snapshot(station)
                else:
                    due.append(station)
        while due and len(running) < self._device.max_interrogation_count and len(self._send_times_us) < SEND_WINDOW:
            station = due.popleft()
            running[station] = now_us
            self._answers.record_request(station)
            self._sink.begin_snapshot(station)
            asdu = _ASDU_HEADER.pack(INTERROGATION, 1, ACTIVATION, 0, station) + bytes([0, 0, 0, STATION_INTERROGATION])
            self.output += _CONTROL.pack(START, 4 + len(asdu), self._send_sequence << 1, self._receive_sequence << 1)
            self.output += asdu
            self._send_sequence = (self._send_sequence + 1) % SEQUENCE_MODULUS
            self._acknowledged_sequence = self._receive_sequence
            self._queue_monitor.record_acknowledgement(now_us)
            self._send_times_us.append(now_us)
