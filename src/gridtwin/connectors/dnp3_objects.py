"""Decodes the blocks of input objects in a DNP3 response, by the layouts of dnp3py."""

import functools
import re
from collections.abc import Iterable

import numpy as np
from dnp3.application.fragment import ObjectBlock
from dnp3.objects.layout import PointKind, ValueCodec, layout_for

from gridtwin.arrays import ByteArray, Int64Array, RecordArray
from gridtwin.connectors.samples import (
    HAS_INVALID_TIME,
    HAS_TIME,
    IS_POLLED,
    SAMPLES,
    DeviceError,
    SampleKind,
    create_key,
    read_number,
    read_unsigned,
    split_key,
    write_sample,
)
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.model.sensors import Quality

ADDRESS_FORMAT = "analog:INDEX, binary:INDEX or double:INDEX"
MAX_FRAGMENT_SIZE = 8192
"""Even packed bits then fit SAMPLES. The usual size is 2,048."""
COMMON_TIME_GROUP, SYNCHRONIZED_VARIATION = 51, 1
_STATIC_GROUPS = (1, 3, 30)
_KINDS = {
    PointKind.ANALOG_INPUT: SampleKind.ANALOG,
    PointKind.BINARY_INPUT: SampleKind.SINGLE,
    PointKind.DOUBLE_BIT_INPUT: SampleKind.DOUBLE,
}
_KIND_NAMES = ("analog", "binary", "double")
"""By SampleKind."""
_KIND_SHIFT = 32
_WIDTHS = {0: 0, 1: 1, 2: 2, 3: 4}
_RANGE_WIDTHS, _COUNT_WIDTHS = {0: 1, 1: 2, 2: 4}, {7: 1, 8: 2, 9: 4}


def parse_address(text: str) -> int | None:
    match = re.fullmatch(r"(analog|binary|double) ?: ?([0-9]{1,9})", text)
    return None if match is None else _KIND_NAMES.index(match[1]) << _KIND_SHIFT | int(match[2])


def format_address(key: int) -> str:
    kind, index = divmod(split_key(key)[1], 1 << _KIND_SHIFT)
    return f"{_KIND_NAMES[kind]}:{index}"


@functools.cache
def _describe_object(group: int, variation: int) -> Int64Array | None:
    """Return the `layout` of `_decode_block`, or None for an object that is no input of an estimate."""
    if (layout := layout_for(group, variation)) is None or layout.point_kind not in _KINDS:
        return None
    is_float = layout.codec in (ValueCodec.FLOAT32, ValueCodec.FLOAT64)
    flags = IS_POLLED if group in _STATIC_GROUPS else 0
    sizes = layout.bits_per_point, layout.has_flags, layout.value_width, layout.time.octets
    return np.array([_KINDS[layout.point_kind], *sizes, is_float, flags], np.int64)


def decode_objects(
    blocks: Iterable[ObjectBlock], station: int, static_quality: int, event_quality: int
) -> tuple[int, int]:
    """Write the inputs of one fragment to SAMPLES. Return their number, and that of the other objects.

    dnp3py has checked that each block's data has the size that its header declares.
    """
    sample_count = skipped_count = common_time_ms = 0
    for block in blocks:
        header, data = block.header, block.data
        prefix_width, range_code = _WIDTHS.get(header.qualifier >> 4, 0), header.qualifier & 0x0F
        if width := _RANGE_WIDTHS.get(range_code, 0):
            first, offset = int.from_bytes(data[:width], "little"), 2 * width
            count = int.from_bytes(data[width:offset], "little") - first + 1
        else:
            first, offset = 0, _COUNT_WIDTHS.get(range_code, 0)
            count = int.from_bytes(data[:offset], "little")
        if header.group == COMMON_TIME_GROUP:
            is_synchronized = header.variation == SYNCHRONIZED_VARIATION and count == 1
            common_time_ms = int.from_bytes(data[-6:], "little") if is_synchronized else 0
        elif (layout := _describe_object(header.group, header.variation)) is None:
            skipped_count += count
        elif count:
            if not width and not prefix_width:
                raise DeviceError(f"objects of group {header.group} have qualifier={header.qualifier}, without indices")
            quality = static_quality if header.group in _STATIC_GROUPS else event_quality
            objects, samples = (
                np.frombuffer(data, np.uint8, offset=offset),
                SAMPLES[sample_count : sample_count + count],
            )
            _decode_block(
                objects, layout, create_key(station, 0), first, prefix_width, common_time_ms, quality, samples
            )
            sample_count += count
    return sample_count, skipped_count


@compile_inline_kernel
def _convert_flags(flags: int, kind: int) -> int:
    """The two highest bits of a binary input are its state."""
    quality = 0 if flags & 0x03 == 0x01 else Quality.INVALID.value  # It must be online, and not restarted.
    quality |= Quality.COMMUNICATION_LOST.value if flags & 0x04 else 0
    quality |= Quality.SUBSTITUTED.value if flags & 0x18 else 0  # Forced remotely or locally.
    if kind != SampleKind.ANALOG:
        return quality | (Quality.QUESTIONABLE.value if flags & 0x20 else 0)  # Chatter filter.
    quality |= Quality.OUT_OF_RANGE.value if flags & 0x20 else 0
    return quality | (Quality.QUESTIONABLE.value if flags & 0x40 else 0)  # Reference error.


@compile_leaf_kernel
def _decode_block(
    data: ByteArray,
    layout: Int64Array,
    station_key: int,
    first_index: int,
    prefix_width: int,
    common_time_ms: int,
    common_quality: int,
    samples: RecordArray,
) -> None:
    kind, bit_count, flag_width, value_width, time_width, is_float, common_flags = layout
    for row in range(len(samples)):
        position = row * (prefix_width + flag_width + value_width + time_width)
        index = read_unsigned(data, position, prefix_width) if prefix_width else first_index + row
        position += prefix_width
        flags = int(data[position]) if flag_width else 0x01
        position += flag_width
        if bit_count:
            value = float(int(data[row * bit_count // 8]) >> row * bit_count % 8 & (1 << bit_count) - 1)
        elif value_width:
            value = read_number(data, position, value_width, is_float != 0)
        else:
            value = float(flags >> (7 if kind == SampleKind.SINGLE else 6))
        time_ms = read_unsigned(data, position + value_width, time_width)
        if time_width == 2:
            time_ms = common_time_ms + time_ms if common_time_ms else 0
        time_flags = 0 if not time_width else HAS_TIME if time_ms else HAS_TIME | HAS_INVALID_TIME
        key, quality = station_key | kind << _KIND_SHIFT | index, _convert_flags(flags, kind) | common_quality
        write_sample(samples[row], key, time_ms * 1000, value, kind, quality, common_flags | time_flags)
