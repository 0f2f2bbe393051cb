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

from gridtwin.arrays import FloatArray, Int64Array
from gridtwin.errors import InvalidInputError
from gridtwin.model.state import (
    ANALOG_DTYPE,
    BRANCH_COLUMNS,
    BREAKER_DTYPE,
    BUS_COLUMNS,
    ENERGIZED_DTYPE,
    REJECTION_DTYPE,
    State,
)
from gridtwin.versions import codec_kernels as kernels

FORMAT_VERSION = 1
HEADER = struct.Struct("<HhIIII")
_NO_BASE: Int64Array = np.zeros(0, np.int64)


class Shape(NamedTuple):
    power_exponent: int
    """Powers are stored in steps of 10 ** -power_exponent MW or Mvar."""
    bus_count: int
    branch_count: int
    breaker_count: int

    @property
    def image_size(self) -> int:
        """The number of integers that precede the rejections."""
        analog_count = self.bus_count * len(BUS_COLUMNS) + self.branch_count * len(BRANCH_COLUMNS)
        return (
            analog_count * kernels.ANALOG_FIELD_COUNT
            + self.bus_count * kernels.ENERGIZED_FIELD_COUNT
            + self.breaker_count * kernels.BREAKER_FIELD_COUNT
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
    shape = Shape(get_power_exponent(base_mva), len(state.buses), len(state.branches), len(state.breakers))
    image = _quantize(state, shape)[: shape.image_size]
    return Keyframe(shape, image), _pack(shape, image, _NO_BASE)


def encode_delta(keyframe: Keyframe, state: State) -> bytes:
    return _pack(keyframe.shape, _quantize(state, keyframe.shape), keyframe.image)


def decode_keyframe(data: bytes | memoryview) -> Keyframe:
    shape, image = _unpack(data, _NO_BASE)
    return Keyframe(shape, image[: shape.image_size])


def decode_state(keyframe: Keyframe, delta: bytes | memoryview) -> State:
    shape, image = _unpack(delta, keyframe.image)
    if shape != keyframe.shape:
        raise InvalidInputError(f"delta has {shape}, but its keyframe has {keyframe.shape}")
    state = State(
        np.zeros((shape.bus_count, len(BUS_COLUMNS)), ANALOG_DTYPE),
        np.zeros(shape.bus_count, ENERGIZED_DTYPE),
        np.zeros((shape.branch_count, len(BRANCH_COLUMNS)), ANALOG_DTYPE),
        np.zeros(shape.breaker_count, BREAKER_DTYPE),
        np.zeros((len(image) - shape.image_size) // 3, REJECTION_DTYPE),
    )
    scales = get_scales(shape.power_exponent)
    kernels.restore_state(state.buses, state.energized, state.branches, state.breakers, state.rejections, scales, image)
    return state


def _quantize(state: State, shape: Shape) -> Int64Array:
    image = np.empty(shape.image_size + 3 * len(state.rejections), np.int64)
    scales = get_scales(shape.power_exponent)
    kernels.quantize_state(
        state.buses, state.energized, state.branches, state.breakers, state.rejections, scales, image
    )
    return image


def _pack(shape: Shape, image: Int64Array, base: Int64Array) -> bytes:
    header = HEADER.pack(FORMAT_VERSION, *shape, (len(image) - shape.image_size) // 3)
    return _contexts.compressor.compress(header + kernels.pack_differences(image, base).data)


def _unpack(compressed: bytes | memoryview, base: Int64Array) -> tuple[Shape, Int64Array]:
    try:
        data = _contexts.decompressor.decompress(compressed)
        format_version, *counts, rejection_count = HEADER.unpack_from(data)
    except (zstandard.ZstdError, struct.error) as error:
        raise InvalidInputError(f"encoded area state is malformed: {error}") from error
    if format_version != FORMAT_VERSION:
        raise InvalidInputError(f"encoded area state has format_version={format_version}; expected {FORMAT_VERSION}")
    shape = Shape(*counts)
    integer_count = shape.image_size + 3 * rejection_count
    image = np.empty(min(integer_count, len(data)), np.int64)
    if not kernels.unpack_differences(np.frombuffer(data, np.uint8, offset=HEADER.size), base, image):
        raise InvalidInputError(f"encoded area state does not hold the {integer_count} integers of {shape}")
    return shape, image
