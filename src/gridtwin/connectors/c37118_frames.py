"""Decodes the data frames of IEEE C37.118.2."""

import math

import numpy as np

from gridtwin.arrays import ByteArray, Int64Array, RecordArray
from gridtwin.connectors.c37118_configuration import ANGLE, DIGITAL, MAGNITUDE, NUMBER
from gridtwin.connectors.samples import (
    HAS_INVALID_TIME,
    HAS_TIME,
    IS_ZERO_PHASOR,
    Record,
    SampleKind,
    read_number,
    read_unsigned,
    write_sample,
)
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.model.sensors import Quality

MISSING_INTEGER = -32768
MAX_ANGLE_TIME_QUALITY, MAX_ANGLE_PMU_TIME_QUALITY = 5, 3
"""The codes, in FRACSEC and in STAT, for an error within 10 us. That is 0.2 degrees."""
MAX_TIME_QUALITY = 9
"""An error within 0.1 s, which suffices for any other value."""
_DATA_ERRORS = np.array([Quality.GOOD, Quality.INVALID, Quality.TEST, Quality.INVALID], np.int64)
_IS_UNSYNCHRONIZED, _IS_SORTED_BY_ARRIVAL, _IS_UNLOCKED = 0x2000, 0x1000, 0x0030
_HAS_NEW_CONFIGURATION, _IS_MODIFIED = 0x0400, 0x0200


@compile_inline_kernel
def _decode_number(data: ByteArray, position: int, is_float: bool) -> float:
    value = read_number(data, position, 4 if is_float else 2, is_float, True)
    return value if is_float or value != MISSING_INTEGER else np.nan


@compile_inline_kernel
def _decode_phasor(data: ByteArray, position: int, channel: Record) -> tuple[float, bool]:
    """Return the magnitude or the angle in radians, or NaN if it is missing, and whether it is the angle of a 0."""
    is_float = channel["is_float"]
    second = _decode_number(data, position + (4 if is_float else 2), is_float)
    if channel["is_polar"] and not is_float:
        first, second = float(read_unsigned(data, position, 2, True)), second * 1e-4
    else:
        first = _decode_number(data, position, is_float)
    if not (math.isfinite(first) and math.isfinite(second)):
        return np.nan, False
    if channel["type"] == MAGNITUDE:
        return first if channel["is_polar"] else math.sqrt(first * first + second * second), False
    if first == 0 and (channel["is_polar"] or second == 0):
        return np.nan, True
    return second if channel["is_polar"] else math.atan2(second, first), False


@compile_leaf_kernel
def decode_data_frame(
    data: ByteArray,
    start: int,
    channels: RecordArray,
    status_positions: Int64Array,
    time_base: int,
    samples: RecordArray,
    first_sample: int,
) -> int:
    """Write a sample for each channel. Return a number that changes when any PMU announces a new configuration.

    The frame at `start` must have the size of its layout.
    """
    time_quality, fraction = data[start + 10] & 0x0F, read_unsigned(data, start + 11, 3, True)
    time_us = read_unsigned(data, start + 6, 4, True) * 1_000_000 + (fraction * 1_000_000 + time_base // 2) // time_base
    is_time_invalid = fraction >= time_base or time_quality > MAX_TIME_QUALITY
    for index in range(len(channels)):
        channel = channels[index]
        position, status = start + channel["position"], read_unsigned(data, start + channel["status_position"], 2, True)
        quality = _DATA_ERRORS[status >> 14] | (Quality.SUBSTITUTED.value if status & _IS_MODIFIED else 0)
        has_invalid_time = is_time_invalid or status & (_IS_UNSYNCHRONIZED | _IS_SORTED_BY_ARRIVAL)
        kind, is_zero_phasor = SampleKind.ANALOG.value, False
        if channel["type"] == NUMBER:
            value = _decode_number(data, position, channel["is_float"])
        elif channel["type"] == MAGNITUDE or channel["type"] == ANGLE:
            value, is_zero_phasor = _decode_phasor(data, position, channel)
        else:
            value, kind = float(read_unsigned(data, position, 2, True) >> channel["bit"] & 1), SampleKind.SINGLE.value
            quality |= 0 if channel["type"] == DIGITAL else Quality.INVALID.value
        value = value * channel["scale"] + channel["offset"]
        if channel["type"] == ANGLE:
            value = value if abs(value) <= 180 else (value + 180) % 360 - 180
            is_inexact = time_quality > MAX_ANGLE_TIME_QUALITY or status >> 6 & 7 > MAX_ANGLE_PMU_TIME_QUALITY
            has_invalid_time = has_invalid_time or is_inexact or status & _IS_UNLOCKED
        flags = HAS_TIME | (HAS_INVALID_TIME if has_invalid_time else 0) | (IS_ZERO_PHASOR if is_zero_phasor else 0)
        write_sample(samples[first_sample + index], channel["key"], time_us, value, kind, quality, flags)
    signature = 0
    for position in status_positions:
        signature = signature * 3 + (
            1 if read_unsigned(data, start + position, 2, True) & _HAS_NEW_CONFIGURATION else 0
        )
    return signature
