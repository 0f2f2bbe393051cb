"""Decodes the frames (APDUs) of IEC 60870-5-104, with its fixed field sizes."""

import numpy as np

from gridtwin.arrays import ByteArray, RecordArray
from gridtwin.connectors.samples import (
    HAS_INVALID_TIME,
    HAS_TIME,
    IS_POLLED,
    IS_SUMMER_TIME,
    STATION_SHIFT,
    SampleKind,
    read_number,
    read_unsigned,
    write_sample,
)
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.model.sensors import Quality

START = 0x68
SEQUENCE_MODULUS = 1 << 15
OBJECTS_OFFSET = 12
"""After the start, length and control fields, and the ASDU's type, qualifier, cause and common address."""
MAX_OBJECT_COUNT = 127
STATION_INTERROGATION = 20
"""The only cause that the gateway requests. Any other, such as a background scan, may have waited in a queue."""

SINGLE, DOUBLE, STEP, NORMALIZED, BARE_NORMALIZED, SCALED, FLOAT = range(1, 8)
_ELEMENT_SIZES = np.array([0, 1, 1, 2, 3, 2, 3, 5])
_ELEMENTS, _TIME_SIZES = np.zeros((2, 256), np.int64)
"""By type identification. The element is 0 for a type that is no input of an estimate."""
for _types, _time_size in (((1, 3, 5, 9, 11, 13), 0), ((2, 4, 6, 10, 12, 14), 3), ((30, 31, 32, 34, 35, 36), 7)):
    _ELEMENTS[list(_types)], _TIME_SIZES[list(_types)] = (SINGLE, DOUBLE, STEP, NORMALIZED, SCALED, FLOAT), _time_size
_ELEMENTS[21] = BARE_NORMALIZED
_MONTH_START_DAYS = np.arange("2000-01", "2100-02", dtype="datetime64[M]").astype("datetime64[D]").astype(np.int64)


@compile_inline_kernel
def _decode_time(data: ByteArray, offset: int) -> tuple[int, int]:
    """Return the local time and the sample flags of a CP56Time2a."""
    millisecond, minute, hour = read_unsigned(data, offset, 2), int(data[offset + 2]), int(data[offset + 3])
    day, month, year = int(data[offset + 4]) & 0x1F, int(data[offset + 5]) & 0x0F, int(data[offset + 6]) & 0x7F
    flags = HAS_TIME | (IS_SUMMER_TIME if hour & 0x80 else 0)
    is_invalid, minute, hour = minute & 0x80, minute & 0x3F, hour & 0x1F
    if is_invalid or millisecond > 59_999 or minute > 59 or hour > 23 or not 1 <= month <= 12 or year > 99 or not day:
        return 0, flags | HAS_INVALID_TIME
    month_index = 12 * year + month - 1
    day += _MONTH_START_DAYS[month_index] - 1
    if day >= _MONTH_START_DAYS[month_index + 1]:
        return 0, flags | HAS_INVALID_TIME
    return (((day * 24 + hour) * 60 + minute) * 60_000 + millisecond) * 1000, flags


@compile_inline_kernel
def _decode_element(data: ByteArray, offset: int, element: int) -> tuple[float, int, int]:
    """Return the value, its SampleKind and its quality."""
    first, descriptor = int(data[offset]), int(data[offset + _ELEMENT_SIZES[element] - 1])
    quality, kind = 0, SampleKind.ANALOG.value
    if element in (SINGLE, DOUBLE):  # The low bits are the value, not the overflow flag.
        kind = SampleKind.SINGLE.value if element == SINGLE else SampleKind.DOUBLE.value
        value, descriptor = float(first & (1 if element == SINGLE else 3)), descriptor & 0xF0
    elif element == STEP:
        value, kind = float((first & 0x3F) - (first & 0x40)), SampleKind.STEP.value
        quality = Quality.QUESTIONABLE.value if first & 0x80 else 0  # In transit.
    else:
        value = read_number(data, offset, 4 if element == FLOAT else 2, element == FLOAT)
        value /= 32768 if element in (NORMALIZED, BARE_NORMALIZED) else 1
        descriptor = 0 if element == BARE_NORMALIZED else descriptor
    quality |= Quality.OUT_OF_RANGE.value if descriptor & 0x01 else 0
    quality |= Quality.QUESTIONABLE.value if descriptor & 0x50 else 0  # Blocked, or not topical.
    quality |= Quality.SUBSTITUTED.value if descriptor & 0x20 else 0
    quality |= Quality.INVALID.value if descriptor & 0x80 else 0
    return value, kind, quality


@compile_leaf_kernel
def decode_frames(data: ByteArray, offset: int, sequence: int, samples: RecordArray) -> tuple[int, int, int, int, int]:
    """Decode the valid frames with inputs from `offset` on, until any other frame or the end of `samples`.

    Returns the next offset, the numbers of frames and of samples, the last frame's N(R), and the station if the frames
    answer an interrogation, or else -1. All such frames of one call have the same station.
    """
    frame_count = sample_count = acknowledgement = 0
    interrogated_station = -1
    while offset + OBJECTS_OFFSET <= len(data) and sample_count + MAX_OBJECT_COUNT <= len(samples):
        end, element = offset + 2 + int(data[offset + 1]), _ELEMENTS[data[offset + 6]]
        is_next = read_unsigned(data, offset + 2, 2) == (sequence + frame_count) % SEQUENCE_MODULUS << 1
        if data[offset] != START or end > len(data) or not is_next or data[offset + 4] & 1 or not element:
            break
        count, is_sequence, time_size = (
            int(data[offset + 7]) & 0x7F,
            data[offset + 7] >> 7,
            _TIME_SIZES[data[offset + 6]],
        )
        size, position = _ELEMENT_SIZES[element] + time_size, offset + OBJECTS_OFFSET
        if not count or end - position != count * size + 3 * (1 if is_sequence else count):
            break
        cause, station = int(data[offset + 8]), read_unsigned(data, offset + 10, 2)
        common_quality = (Quality.TEST.value if cause & 0x80 else 0) | (Quality.INVALID.value if cause & 0x40 else 0)
        cause &= 0x3F
        if cause == STATION_INTERROGATION:
            if interrogated_station not in (-1, station):
                break
            interrogated_station = station
        address = 0
        for index in range(count):
            if index and is_sequence:
                address += 1
            else:
                address, position = read_unsigned(data, position, 3), position + 3
            value, kind, quality = _decode_element(data, position, element)
            time_us, flags = 0, HAS_TIME | HAS_INVALID_TIME if time_size else 0  # A CP24Time2a has no hour.
            if time_size == 7:
                time_us, flags = _decode_time(data, position + size - 7)
            key, flags = (
                station << STATION_SHIFT | address,
                flags | (IS_POLLED if cause == STATION_INTERROGATION else 0),
            )
            write_sample(samples[sample_count + index], key, time_us, value, kind, quality | common_quality, flags)
            position += size
        acknowledgement = read_unsigned(data, offset + 4, 2) >> 1
        offset, frame_count, sample_count = end, frame_count + 1, sample_count + count
    return offset, frame_count, sample_count, acknowledgement, interrogated_station


def is_input_type(type_id: int) -> bool:
    return bool(_ELEMENTS[type_id])
