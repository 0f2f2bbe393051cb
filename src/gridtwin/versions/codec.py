"""The stored and wire encoding of one area's state; docs/versions.md specifies it.

A state is quantized to an image of integers. A keyframe holds the image, and a delta holds the difference from one
keyframe, never from another delta, so a client may skip versions.
"""

import functools
import math
import struct
import threading
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import zstandard

from gridtwin.arrays import FloatArray, Int64Array, RecordArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.state import (
    ANALOG_DTYPE,
    BRANCH_COLUMNS,
    BREAKER_DTYPE,
    BUS_COLUMNS,
    ENERGIZED_DTYPE,
    REJECTION_DTYPE,
    SETTING_DTYPE,
    Label,
    State,
)
from gridtwin.versions import codec_kernels as kernels

FORMAT_VERSION = 2
"""Format 1 lacks the count of settings, and is still written for a state without any."""
HEADER = struct.Struct("<HhIIII")
SETTING_COUNT = struct.Struct("<I")
SETTING_FIELD_COUNT = 7
SETTING_STEPS_PER_UNIT = 1e6
_NO_BASE: Int64Array = np.zeros(0, np.int64)


class Shape(NamedTuple):
    power_exponent: int
    """Powers are stored in steps of 10 ** -power_exponent MW or Mvar."""
    bus_count: int
    branch_count: int
    breaker_count: int
    setting_count: int = 0

    @property
    def image_size(self) -> int:
        """The number of integers that precede the rejections."""
        analog_count = self.bus_count * len(BUS_COLUMNS) + self.branch_count * len(BRANCH_COLUMNS)
        return (
            analog_count * kernels.ANALOG_FIELD_COUNT
            + self.bus_count * kernels.ENERGIZED_FIELD_COUNT
            + self.breaker_count * kernels.BREAKER_FIELD_COUNT
            + self.setting_count * SETTING_FIELD_COUNT
        )


@dataclass(frozen=True, slots=True)
class Keyframe:
    shape: Shape
    image: Int64Array


class _Contexts(threading.local):
    """A zstandard context must not be shared between threads."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(level=1)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


@functools.cache
def get_scales(power_exponent: int) -> FloatArray:
    """Return the steps per unit of each of BUS_COLUMNS and BRANCH_COLUMNS."""
    return np.array([1e6, 1e4, *[10.0**power_exponent] * 6, 1e2])


def get_power_exponent(base_mva: float) -> int:
    """Return the exponent whose step is at most 1e-5 per unit."""
    return math.ceil(5 - math.log10(base_mva) - 1e-9)


def encode_keyframe(state: State, base_mva: float) -> tuple[Keyframe, bytes]:
    counts = len(state.buses), len(state.branches), len(state.breakers), len(state.settings)
    shape = Shape(get_power_exponent(base_mva), *counts)
    image = _quantize(state, shape)[: shape.image_size]
    return Keyframe(shape, image), _pack(shape, image, _NO_BASE)


def encode_delta(keyframe: Keyframe, state: State) -> bytes:
    shape = Shape(*keyframe.shape[:-1], len(state.settings))
    return _pack(shape, _quantize(state, shape), _get_base(keyframe, shape))


def decode_keyframe(data: bytes | memoryview) -> Keyframe:
    shape, image = _unpack(data, None)
    return Keyframe(shape, image[: shape.image_size])


def decode_state(keyframe: Keyframe, delta: bytes | memoryview) -> State:
    shape, image = _unpack(delta, keyframe)
    stop = shape.image_size
    start = stop - shape.setting_count * SETTING_FIELD_COUNT
    state = State(
        np.zeros((shape.bus_count, len(BUS_COLUMNS)), ANALOG_DTYPE),
        np.zeros(shape.bus_count, ENERGIZED_DTYPE),
        np.zeros((shape.branch_count, len(BRANCH_COLUMNS)), ANALOG_DTYPE),
        np.zeros(shape.breaker_count, BREAKER_DTYPE),
        np.zeros((len(image) - stop) // 3, REJECTION_DTYPE),
        np.zeros(shape.setting_count, SETTING_DTYPE),
    )
    tables = state.buses, state.energized, state.branches, state.breakers, state.rejections
    kernels.restore_state(*tables, get_scales(shape.power_exponent), image, stop)
    if shape.setting_count:
        _restore_settings(state.settings, image[start:stop].reshape(SETTING_FIELD_COUNT, -1))
    return state


def _get_base(keyframe: Keyframe, shape: Shape) -> Int64Array:
    """Return the integers from which a delta differs. They include the settings only if their count is the same."""
    if shape[:-1] != keyframe.shape[:-1]:
        raise InvalidInputError(f"delta has {shape}, but its keyframe has {keyframe.shape}")
    if shape.setting_count == keyframe.shape.setting_count:
        return keyframe.image
    return keyframe.image[: Shape(*shape[:-1]).image_size]


def _quantize(state: State, shape: Shape) -> Int64Array:
    stop = shape.image_size
    image = np.empty(stop + 3 * len(state.rejections), np.int64)
    tables = state.buses, state.energized, state.branches, state.breakers, state.rejections
    kernels.quantize_state(*tables, get_scales(shape.power_exponent), image, stop)
    if shape.setting_count:
        start = stop - shape.setting_count * SETTING_FIELD_COUNT
        _quantize_settings(state.settings, image[start:stop].reshape(SETTING_FIELD_COUNT, -1))
    return image


def _quantize_settings(settings: RecordArray, columns: Int64Array) -> None:
    is_known = settings["label"] != Label.UNKNOWN
    has_report = np.abs(settings["reported_value"]) < kernels.MAX_VALUE_STEPS
    columns[0], columns[1] = settings["kind"], settings["element_index"]
    columns[2] = settings["label"] + 4 * settings["flags"].astype(np.int64) + 1024 * settings["reason"].astype(np.int64)
    columns[3] = np.rint(np.where(is_known, settings["value"], 0) * SETTING_STEPS_PER_UNIT)
    columns[4] = np.ceil(np.where(is_known, settings["sigma"], 0) * SETTING_STEPS_PER_UNIT)
    columns[5], columns[6] = has_report, np.where(has_report, settings["reported_value"], 0)


def _restore_settings(settings: RecordArray, columns: Int64Array) -> None:
    settings["kind"], settings["element_index"], status, value, sigma, has_report, reported = columns
    settings["label"], settings["flags"], settings["reason"] = status & 3, (status >> 2) & 255, status >> 10
    settings["value"], settings["sigma"] = np.where(status & 3, [value, sigma], np.nan) / SETTING_STEPS_PER_UNIT
    settings["reported_value"] = np.where(has_report, reported, np.nan)


def _pack(shape: Shape, image: Int64Array, base: Int64Array) -> bytes:
    header = HEADER.pack(
        FORMAT_VERSION if shape.setting_count else 1, *shape[:-1], (len(image) - shape.image_size) // 3
    )
    if shape.setting_count:
        header += SETTING_COUNT.pack(shape.setting_count)
    return _contexts.compressor.compress(header + kernels.pack_differences(image, base).data)


def _unpack(compressed: bytes | memoryview, keyframe: Keyframe | None) -> tuple[Shape, Int64Array]:
    try:
        data = _contexts.decompressor.decompress(compressed)
        format_version, *counts, rejection_count = HEADER.unpack_from(data)
        if format_version not in (1, FORMAT_VERSION):
            raise InvalidInputError(f"encoded area state has {format_version=}; expected 1 to {FORMAT_VERSION}")
        counts += SETTING_COUNT.unpack_from(data, HEADER.size) if format_version > 1 else ()
    except (zstandard.ZstdError, struct.error) as error:
        raise InvalidInputError(f"encoded area state is malformed: {error}") from error
    shape = Shape(*counts)
    integer_count = shape.image_size + 3 * rejection_count
    image = np.empty(min(integer_count, len(data)), np.int64)
    varints = np.frombuffer(data, np.uint8, offset=HEADER.size + SETTING_COUNT.size * (format_version > 1))
    if not kernels.unpack_differences(varints, _NO_BASE if keyframe is None else _get_base(keyframe, shape), image):
        raise InvalidInputError(f"encoded area state does not hold the {integer_count} integers of {shape}")
    return shape, image
