"""Turns a configuration frame of IEEE C37.118.2 (CFG-2 or CFG-3) into the layout of its data frames.

A channel is addressed by its name, so that a reordering in the device cannot give a sensor another's values.
"""

import math
import re
import struct
from collections import Counter
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.connectors.samples import MAX_SAMPLE_COUNT, STATION_SHIFT, DeviceError, create_key

ADDRESS_FORMAT = "magnitude:NAME, angle:NAME, analog:NAME, digital:NAME, frequency or rocof"
HEADER_SIZE, CHECKSUM_SIZE = 14, 2
MAGNITUDE, ANGLE, NUMBER, DIGITAL, UNUSED_DIGITAL = range(5)
CHANNEL_DTYPE = np.dtype(
    [
        ("key", "<i8"),
        ("scale", "<f8"),
        ("offset", "<f8"),
        ("position", "<i4"),  # In the data frame.
        ("status_position", "<i4"),
        ("type", "u1"),
        ("bit", "u1"),
        ("is_float", "?"),
        ("is_polar", "?"),
    ],
    align=True,
)


class Layout(NamedTuple):
    channels: RecordArray
    status_positions: Int64Array
    frame_size: int
    time_base: int
    addresses: dict[int, str]
    """By key."""


def parse_address(text: str) -> int | None:
    """Return a hash of the address, ignoring case and repeated spaces."""
    text = re.sub(r" ?: ?", ":", " ".join(text.lower().split()), count=1)
    if not re.fullmatch(r"(magnitude|angle|analog|digital):.+|frequency|rocof", text):
        return None
    return xxh3_64_intdigest(text.encode()) >> 64 - STATION_SHIFT


class _Reader:
    def __init__(self, data: bytes, is_third: bool) -> None:
        self._data, self._is_third = data, is_third
        self.offset = 0

    def read_fields(self, fields: str) -> tuple[Any, ...]:
        try:
            values = struct.unpack_from(f">{fields}", self._data, self.offset)
        except struct.error:
            raise DeviceError(f"the configuration ends after {len(self._data)} bytes, within a PMU") from None
        self.offset += struct.calcsize(f">{fields}")
        return values

    def read_names(self, count: int) -> list[str]:
        """An empty or ambiguous name is extended by `#` and the channel's index."""
        names = []
        for _ in range(count):
            size = self.read_fields("B")[0] if self._is_third else 16
            text = self.read_fields(f"{size}s")[0].partition(b"\0")[0].decode(errors="replace")
            names.append(" ".join("".join(item if item.isprintable() else " " for item in text).split()))
        counts = Counter(map(str.lower, names))
        return [name if name and counts[name.lower()] == 1 else f"{name}#{index}" for index, name in enumerate(names)]


def parse_configuration(body: bytes, is_third: bool) -> Layout:
    """`body` starts at TIME_BASE and ends with DATA_RATE."""
    reader, rows, addresses = _Reader(body, is_third), list[tuple[Any, ...]](), dict[int, str]()
    time_base, pmu_count = reader.read_fields("IH")
    position, status_positions = HEADER_SIZE, []
    for _ in range(pmu_count):
        status_positions.append(position)
        position = _parse_pmu(reader, is_third, position, rows, addresses)
    if reader.offset + 2 != len(body) or not time_base & 0xFFFFFF:
        raise DeviceError(
            f"the configuration has {time_base=} and {len(body)} bytes; expected {reader.offset + 2} bytes"
        )
    channels, size = np.array(rows, CHANNEL_DTYPE), position + CHECKSUM_SIZE
    return Layout(channels, np.array(status_positions, np.int64), size, time_base & 0xFFFFFF, addresses)


def _parse_pmu(
    reader: _Reader, is_third: bool, status_position: int, rows: list[tuple[Any, ...]], addresses: dict[int, str]
) -> int:
    """Add the PMU's channels, and return the position after its data."""
    reader.read_names(1)
    station, formats, phasor_count, analog_count, word_count = reader.read_fields("H16x4H" if is_third else "5H")
    if len(rows) + 2 * phasor_count + analog_count + 16 * word_count + 2 > MAX_SAMPLE_COUNT:
        raise DeviceError(f"the configuration has over {MAX_SAMPLE_COUNT} channels")
    is_polar, has_float_phasors, has_float_analogs, has_float_frequency = (bool(formats >> bit & 1) for bit in range(4))
    phasor_names, analog_names, digital_names = map(reader.read_names, (phasor_count, analog_count, 16 * word_count))
    position = status_position + 2

    def add_channel(address: str, kind: int, is_float: bool, scale: float, offset: float, bit: int = 0) -> None:
        key = create_key(station, parse_address(address) or 0)
        if key in addresses:
            raise DeviceError(f"the configuration has {address!r} of {station=} twice")
        addresses[key] = address
        rows.append((key, scale, offset, position, status_position, kind, bit, is_float, is_polar))

    if is_third:
        phasor_scales = [reader.read_fields("4xff") for _ in phasor_names]
        analog_scales = [reader.read_fields("ff") for _ in analog_names]
    else:
        units = reader.read_fields(f"{phasor_count}I{4 * analog_count}x")  # The meaning of ANUNIT is not standardized.
        phasor_scales = [(1.0 if has_float_phasors else (unit & 0xFFFFFF) * 1e-5, 0.0) for unit in units]
        analog_scales = [(1.0, 0.0)] * analog_count
    valid_masks = reader.read_fields("2xH" * word_count)
    nominal_hz = 50.0 if reader.read_fields("21xH2x" if is_third else "H2x")[0] & 1 else 60.0
    for name, (scale, adjustment_rad) in zip(phasor_names, phasor_scales, strict=True):
        add_channel(f"magnitude:{name}", MAGNITUDE, has_float_phasors, scale if scale > 0 else math.nan, 0.0)
        add_channel(f"angle:{name}", ANGLE, has_float_phasors, math.degrees(1), -math.degrees(adjustment_rad))
        position += 8 if has_float_phasors else 4
    for name, scale, offset in (("frequency", 0.001, nominal_hz), ("rocof", 0.01, 0.0)):
        scale, offset = (1.0, 0.0) if has_float_frequency else (scale, offset)
        add_channel(name, NUMBER, has_float_frequency, scale, offset)
        position += 4 if has_float_frequency else 2
    for name, (scale, offset) in zip(analog_names, analog_scales, strict=True):
        add_channel(f"analog:{name}", NUMBER, has_float_analogs, scale or math.nan, offset)
        position += 4 if has_float_analogs else 2
    for word_index, valid_mask in enumerate(valid_masks):
        for bit in range(16):
            kind = DIGITAL if valid_mask >> bit & 1 else UNUSED_DIGITAL
            add_channel(f"digital:{digital_names[16 * word_index + bit]}", kind, False, 1.0, 0.0, bit)
        position += 2
    return position
