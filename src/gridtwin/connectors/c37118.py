"""The client of IEEE C37.118.2 over TCP. It can only request the configuration and turn the data frames on."""

import struct
from binascii import crc_hqx
from collections.abc import Sequence

import numpy as np

from gridtwin.connectors.c37118_configuration import CHECKSUM_SIZE, HEADER_SIZE, Layout, parse_configuration
from gridtwin.connectors.c37118_frames import decode_data_frame
from gridtwin.connectors.config import C37118Device
from gridtwin.connectors.samples import MAX_SAMPLE_COUNT, SAMPLES, DeviceError, Sink

SYNC = 0xAA
DATA_FRAME, SECOND_CONFIGURATION, COMMAND_FRAME, THIRD_CONFIGURATION = 0, 3, 4, 5
TURN_ON, SEND_SECOND_CONFIGURATION, SEND_THIRD_CONFIGURATION = 2, 5, 6
LAST_FRAGMENT = 0xFFFF
MAX_CONFIGURATION_BYTES = 4 << 20
_PREFIX = struct.Struct(">BBHH")


class C37118Session:
    def __init__(self, device: C37118Device, stations: Sequence[int], sink: Sink, now_us: int) -> None:
        self.output = bytearray()
        self.confirmed_us = now_us
        self.skipped_count = 0
        self._device, self._sink = device, sink
        self._timeout_us = round(device.timeout_s * 1e6)
        self._is_third = device.configuration_frame == 3
        self._input = b""
        self._layout: Layout | None = None
        """None while a configuration is awaited. Data frames are skipped then, since their meaning may have changed."""
        self._addresses: dict[int, str] = {}
        self._fragments: list[bytes] = []
        self._change_signature = 0
        self._is_turned_on = False
        self._request_configuration()

    def format_address(self, key: int) -> str:
        return self._addresses[key]

    def request_snapshot(self) -> None:
        """Each data frame is one."""

    def handle_tick(self, now_us: int) -> None:
        if now_us > self.confirmed_us + self._timeout_us:
            name = f"CFG-{self._device.configuration_frame}" if self._layout is None else "data"
            raise DeviceError(f"no {name} frame has arrived for timeout_s={self._device.timeout_s:g}")

    def receive_data(self, data: bytes, now_us: int) -> None:
        self.handle_tick(now_us)  # After a pause of this process, the data is of unknown age.
        data, offset, sample_count = self._input + data, 0, 0
        array = np.frombuffer(data, np.uint8)
        try:
            while offset + _PREFIX.size <= len(data):
                sync, type_and_version, size, station = _PREFIX.unpack_from(data, offset)
                if sync != SYNC or size < HEADER_SIZE + CHECKSUM_SIZE:
                    raise DeviceError(f"a frame starts with {data[offset : offset + 4].hex()}; expected aa and a size")
                start, offset = offset, offset + size
                if offset > len(data):
                    offset = start
                    break
                if crc_hqx(data[start:offset], 0xFFFF):
                    raise DeviceError("a frame fails its checksum")
                if station != self._device.station:
                    raise DeviceError(f"a frame has the ID code {station}; expected station={self._device.station}")
                if type_and_version >> 4 != DATA_FRAME:
                    self._handle_frame(
                        type_and_version >> 4, data[start + HEADER_SIZE : offset - CHECKSUM_SIZE], now_us
                    )
                elif (layout := self._layout) is None:
                    self.skipped_count += 1
                else:
                    channels, status_positions, frame_size, time_base, _ = layout
                    if size != frame_size:
                        raise DeviceError(f"a data frame has {size} bytes; expected {frame_size} by the configuration")
                    if sample_count + len(channels) > MAX_SAMPLE_COUNT:
                        self._sink.add_samples(sample_count)
                        sample_count = 0
                    signature = decode_data_frame(
                        array, start, channels, status_positions, time_base, SAMPLES, sample_count
                    )
                    if signature == self._change_signature:
                        sample_count, self.confirmed_us = sample_count + len(channels), now_us
                    else:  # Editions of the standard differ in whether the change comes with the bit's rise or fall.
                        self._change_signature = signature
                        self._request_configuration()
        finally:
            if sample_count:
                self._sink.add_samples(sample_count)
        self._input = data[offset:]

    def _handle_frame(self, frame_type: int, body: bytes, now_us: int) -> None:
        if frame_type not in (SECOND_CONFIGURATION, THIRD_CONFIGURATION):
            return
        if (frame_type == THIRD_CONFIGURATION) != self._is_third:
            if self._layout is not None:  # An unrequested one announces a change.
                self._request_configuration()
            return
        self._layout = None
        if self._is_third and (body := self._join_fragments(body)) == b"":
            return
        self._layout = parse_configuration(body, self._is_third)
        self._addresses |= self._layout.addresses
        if not self._is_turned_on:
            self._is_turned_on, self.confirmed_us = True, now_us
            self._send_command(TURN_ON)

    def _join_fragments(self, body: bytes) -> bytes:
        """Return the whole configuration, or nothing while fragments are missing."""
        index, expected_index = int.from_bytes(body[:2]), len(self._fragments) + 1
        if index != expected_index and index != (LAST_FRAGMENT if self._fragments else 0):
            raise DeviceError(f"a CFG-3 frame has CONT_IDX={index}; expected {expected_index}")
        self._fragments.append(body[2:])
        if sum(map(len, self._fragments)) > MAX_CONFIGURATION_BYTES:
            raise DeviceError(f"the configuration has over {MAX_CONFIGURATION_BYTES} bytes")
        if index == expected_index:
            return b""
        body, self._fragments = b"".join(self._fragments), []
        return body

    def _request_configuration(self) -> None:
        self._layout = None
        self._send_command(SEND_THIRD_CONFIGURATION if self._is_third else SEND_SECOND_CONFIGURATION)

    def _send_command(self, command: int) -> None:
        version = 2 if self._is_third else 1
        frame = _PREFIX.pack(SYNC, COMMAND_FRAME << 4 | version, 18, self._device.station) + struct.pack(
            ">8xH", command
        )
        self.output += frame + crc_hqx(frame, 0xFFFF).to_bytes(2)
