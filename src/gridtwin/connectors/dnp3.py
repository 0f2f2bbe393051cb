"""A DNP3 master (IEEE 1815) on dnp3py's frame builders, transport function and application parser.

It can send only confirmations and the four requests below. None operates an output or sets the time.
"""

from collections.abc import Sequence

from dnp3.application.fragment import ResponseFragment, TruncationReason
from dnp3.application.parser import ParseError, parse_response
from dnp3.core.flags import IIN
from dnp3.datalink.builder import build_ack, build_link_status, build_unconfirmed_user_data
from dnp3.transport.reassembler import Reassembler, ReassemblyError
from dnp3.transport.segment import TransportSegment

from gridtwin.connectors.config import Dnp3Device
from gridtwin.connectors.dnp3_frames import LINK_HEADER, split_frames
from gridtwin.connectors.dnp3_objects import MAX_FRAGMENT_SIZE, decode_objects, format_address
from gridtwin.connectors.samples import HAS_INVALID_TIME, HAS_TIME, SAMPLES, DeviceError, Sink
from gridtwin.connectors.schedule import SnapshotSchedule
from gridtwin.model.sensors import Quality

_EVENT_CLASSES = bytes.fromhex("3c0206 3c0306 3c0406")
READ_EVENTS = b"\x01" + _EVENT_CLASSES
READ_ALL = READ_EVENTS + bytes.fromhex("3c0106")
"""The integrity poll. Class 0 comes last, so that no buffered event follows the present value."""
ENABLE_UNSOLICITED = b"\x14" + _EVENT_CLASSES
CLEAR_RESTART = bytes.fromhex("02 500100 0707 00")
"""Writes 0 to the internal indication 1.7. Without that, the next restart could not be seen."""
RESPONSE, UNSOLICITED_RESPONSE = 0x81, 0x82
RESET_LINK, TEST_LINK, CONFIRMED_DATA, UNCONFIRMED_DATA, REQUEST_LINK_STATUS = 0, 2, 3, 4, 9
_IS_PRIMARY, _FRAME_COUNT_BIT = 0x40, 0x20
_FIRST_AND_FINAL, _IS_UNSOLICITED = 0xC0, 0x10
_RESTART, _OVERFLOW, _NEEDS_TIME = int(IIN.DEVICE_RESTART), int(IIN.EVENT_BUFFER_OVERFLOW), int(IIN.NEED_TIME)
_HAS_EVENTS = int(IIN.CLASS_1_EVENTS | IIN.CLASS_2_EVENTS | IIN.CLASS_3_EVENTS)
_IS_REFUSED = int(IIN.NO_FUNC_CODE_SUPPORT | IIN.OBJECT_UNKNOWN | IIN.PARAMETER_ERROR)


class Dnp3Session:
    def __init__(self, device: Dnp3Device, stations: Sequence[int], sink: Sink, now_us: int) -> None:
        self.output = bytearray()
        self.confirmed_us = now_us
        self.skipped_count = 0
        self._device, self._sink = device, sink
        self._timeout_us = round(device.timeout_s * 1e6)
        self._input, self._reassembler = b"", Reassembler(MAX_FRAGMENT_SIZE)
        self._frame_count_bit: int | None = None
        """Of the last confirmed link frame, to recognize its retransmission."""
        self._transport_sequence = self._sequence = 0
        self._request: bytes | None = None
        self._requested_us = self._polled_us = now_us
        self._was_poll = False
        """Of the last finished request. Polls alternate with setup requests, so that these never delay events twice."""
        self._is_first_fragment = True
        self._last_unsolicited = b""
        self._schedule = SnapshotSchedule(device.poll_interval_s)
        self._indications = 0
        self._has_backlog = False
        """The last response had values, and announced more events."""
        self._has_lost_events = False
        """Since the last complete integrity poll."""
        self._setup_requests = [ENABLE_UNSOLICITED] if device.use_unsolicited else []
        self._send_next_request(now_us)

    def format_address(self, key: int) -> str:
        return format_address(key)

    def request_snapshot(self) -> None:
        self._schedule.is_requested = True

    def handle_tick(self, now_us: int) -> None:
        self._check_timeout(now_us)
        self._send_next_request(now_us)

    def receive_data(self, data: bytes, now_us: int) -> None:
        self._check_timeout(now_us)  # After a pause of this process, the data is of unknown age.
        frames, self._input = split_frames(self._input + data)
        try:
            for frame in frames:
                if self._accept_frame(frame) and (
                    fragment := self._reassembler.add(TransportSegment.from_bytes(frame[LINK_HEADER.size :]))
                ):
                    self._handle_fragment(fragment.data, parse_response(fragment.data), now_us)
        except (ParseError, ReassemblyError, ValueError) as error:
            raise DeviceError(f"a response is invalid: {error}") from error
        self._send_next_request(now_us)

    def _check_timeout(self, now_us: int) -> None:
        """The limit is for the whole response, because later events wait behind it."""
        idle_us = self._device.event_poll_interval_s * 1e6 if self._request is None else 0
        if now_us > self._requested_us + idle_us + self._timeout_us:
            raise DeviceError(
                f"station={self._device.station} has not answered master_address={self._device.master_address} "
                f"completely within timeout_s={self._device.timeout_s:g}"
            )

    def _accept_frame(self, frame: bytes) -> bool:
        """Answer the link layer, and return whether the frame has new user data."""
        control, destination, source = LINK_HEADER.unpack_from(frame)
        addresses, function = (self._device.station, self._device.master_address), control & 0x0F
        if (source, destination) != addresses or not control & _IS_PRIMARY:
            return False
        if function == REQUEST_LINK_STATUS:
            self.output += build_link_status(*addresses, True).to_bytes()
        elif function in (RESET_LINK, TEST_LINK, CONFIRMED_DATA):
            self.output += build_ack(*addresses, True).to_bytes()
            is_new = control & _FRAME_COUNT_BIT != self._frame_count_bit
            self._frame_count_bit = None if function == RESET_LINK else control & _FRAME_COUNT_BIT
            return bool(is_new and function == CONFIRMED_DATA)
        return bool(function == UNCONFIRMED_DATA)

    def _handle_fragment(self, data: bytes, response: ResponseFragment, now_us: int) -> None:
        control, function = response.header.control, response.header.function
        if function == UNSOLICITED_RESPONSE and control.uns:
            if data != self._last_unsolicited:
                self._last_unsolicited = data
                self._apply_response(response, False, now_us)
        elif function != RESPONSE or control.uns:
            raise DeviceError(f"a response has the function code {function}; expected {RESPONSE}")
        elif self._request is None or (control.seq, control.fir) != (self._sequence, self._is_first_fragment):
            if self._request is not None and not self._is_first_fragment:
                raise DeviceError(f"a fragment has the sequence number {control.seq}; expected {self._sequence}")
            return  # It answers an earlier request, as can happen behind a serial server.
        else:
            self._apply_response(response, self._request == READ_ALL, now_us)
            self._sequence, self._is_first_fragment = (self._sequence + 1) % 16, control.fin
            if control.fin:
                self._finish_request(bool(response.objects))
        if control.con:
            self._send_fragment(bytes([_FIRST_AND_FINAL | _IS_UNSOLICITED * control.uns | control.seq, 0]))

    def _apply_response(self, response: ResponseFragment, is_snapshot: bool, now_us: int) -> None:
        device, indications, truncation = self._device, int(response.header.iin), response.truncation
        if truncation is not None and truncation.reason != TruncationReason.UNKNOWN_WIDTH:
            raise DeviceError(f"a response is invalid at offset {truncation.offset}: {truncation.reason.value}")
        raised, self._indications = indications & ~self._indications, indications
        if raised & _OVERFLOW:
            self._has_lost_events = True
        if raised & _RESTART:
            self._setup_requests = [CLEAR_RESTART, *([ENABLE_UNSOLICITED] if device.use_unsolicited else [])]
        quality = Quality.INVALID if indications & IIN.CONFIG_CORRUPT else Quality.GOOD
        event_quality = quality | (Quality.QUESTIONABLE if self._has_lost_events else 0)
        sample_count, skipped_count = decode_objects(response.objects, device.station, int(quality), int(event_quality))
        self.skipped_count += skipped_count + (truncation is not None)
        # An unknown object hides those after it. `finish_snapshot` voids the points that a snapshot then lacks.
        has_hidden_events = truncation is not None and not is_snapshot
        if has_loss := raised & (_RESTART | _OVERFLOW) or has_hidden_events:
            cause = Quality.COMMUNICATION_LOST if raised & _RESTART else Quality.QUESTIONABLE
            self._sink.declare_loss(device.station, cause, now_us - self.confirmed_us)
        if indications & _OVERFLOW or (has_loss and not (is_snapshot and response.header.control.fir)):
            self.request_snapshot()
        self._has_backlog = bool(sample_count and indications & _HAS_EVENTS)
        if indications & _NEEDS_TIME:  # Its clock is not set, and this master sets none.
            SAMPLES["flags"][:sample_count] &= 0xFF ^ (HAS_TIME | HAS_INVALID_TIME)
        if sample_count:
            self._sink.add_samples(sample_count)

    def _finish_request(self, has_objects: bool) -> None:
        if self._request == READ_ALL:
            self._has_lost_events = False
            self._sink.finish_snapshot(self._device.station)
        self._was_poll = self._request in (READ_ALL, READ_EVENTS)
        if self._was_poll:
            if self._request == READ_EVENTS and self._indications & _IS_REFUSED:
                self.request_snapshot()
            self._polled_us = self._requested_us
            if not self._indications & _HAS_EVENTS or not has_objects:  # The indications can be stuck.
                self.confirmed_us = self._requested_us
                self._sink.confirm_drained()
        self._request = None

    def _send_next_request(self, now_us: int) -> None:
        if self._request is not None:
            return
        if self._setup_requests and self._was_poll:
            self._request = self._setup_requests.pop(0)
        elif self._schedule.take_turn(now_us):
            self._request = READ_ALL
            self._sink.begin_snapshot(self._device.station)
        elif (
            self._setup_requests
            or self._has_backlog
            or now_us >= self._polled_us + self._device.event_poll_interval_s * 1e6
        ):
            self._request = READ_EVENTS
        else:
            return
        self._requested_us = now_us
        self._send_fragment(bytes([_FIRST_AND_FINAL | self._sequence]) + self._request)

    def _send_fragment(self, fragment: bytes) -> None:
        segment = bytes([_FIRST_AND_FINAL | self._transport_sequence]) + fragment
        self._transport_sequence = (self._transport_sequence + 1) % 64
        addresses = self._device.station, self._device.master_address
        self.output += build_unconfirmed_user_data(*addresses, True, segment).to_bytes()
