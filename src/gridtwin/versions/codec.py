"""The stored and wire encoding of one area's state; docs/versions.md specifies it.

A state is quantized to an image of integers. A keyframe holds the image, and a delta holds the difference from one
keyframe, never from another delta, so a client may skip versions. A sparse image omits the repeated cells.
"""

import functools
import math
import struct
import threading
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
import zstandard

from gridtwin.arrays import FloatArray, IndexArray, Int64Array, RecordArray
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
from gridtwin.versions import sparse_kernels

FORMAT_VERSION = 3
"""The sparse one. Format 2 is dense; format 1 lacks its count of settings, and is written for a state without any."""
HEADER = struct.Struct("<HhIIII")
EXTRA_COUNTS = {1: struct.Struct("<"), 2: struct.Struct("<I"), 3: struct.Struct("<III")}
"""They follow the header, by format: the counts of settings, of sources, and of the integers after the rejections."""
SETTING_FIELD_COUNT = 7
SETTING_STEPS_PER_UNIT = 1e6
_NO_BASE: Int64Array = np.zeros(0, np.int64)
_NO_LINKS: IndexArray = np.zeros(0, np.int32)


class Shape(NamedTuple):
    power_exponent: int
    """Powers are stored in steps of 10 ** -power_exponent MW or Mvar."""
    bus_count: int
    branch_count: int
    breaker_count: int
    setting_count: int = 0

    source_count: int | None = None
    """None for a dense image."""

    @property
    def cell_count(self) -> int:
        return self.bus_count * len(BUS_COLUMNS) + self.branch_count * len(BRANCH_COLUMNS)

    @property
    def table_size(self) -> int:
        """The number of integers that precede the settings in a dense image."""
        return (
            self.cell_count * kernels.ANALOG_FIELD_COUNT
            + self.bus_count * kernels.ENERGIZED_FIELD_COUNT
            + self.breaker_count * kernels.BREAKER_FIELD_COUNT
        )

    @property
    def template_size(self) -> int:
        """A template lacks the values, the sigma codes and the two times of each breaker."""
        return self.table_size - 2 * (self.cell_count + self.breaker_count)

    @property
    def setting_start(self) -> int:
        return self.table_size if self.source_count is None else 2 * (self.source_count + self.breaker_count)

    @property
    def image_size(self) -> int:
        """The number of integers that precede the rejections."""
        return self.setting_start + self.setting_count * SETTING_FIELD_COUNT


@dataclass(frozen=True, slots=True)
class Keyframe:
    shape: Shape
    image: Int64Array
    template: IndexArray
    links: IndexArray
    """Like `template`, it is empty for a dense image."""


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


def encode_keyframe(state: State, base_mva: float, is_sparse: bool = False) -> tuple[Keyframe, bytes]:
    """`is_sparse` suits a state in which most cells repeat another. Release 0.4.0 cannot decode the result."""
    counts = len(state.buses), len(state.branches), len(state.breakers), len(state.settings)
    shape = Shape(get_power_exponent(base_mva), *counts)
    if not is_sparse:
        image = _quantize(state, shape)[: shape.image_size]
        return Keyframe(shape, image, _NO_LINKS, _NO_LINKS), _pack(shape, image, _NO_BASE)
    template, positions = np.zeros(shape.template_size, np.int32), _quantize_positions(state, shape)[0]
    links = sparse_kernels.link_cells(state.buses, state.branches, get_scales(shape.power_exponent), template)
    first = kernels.ENERGIZED_FIELD_COUNT * shape.bus_count
    template[shape.cell_count :][:first] = positions[:first].clip(max=np.iinfo(np.int32).max)
    template[shape.cell_count + first :] = positions[first + 2 * shape.breaker_count :]
    shape = shape._replace(source_count=int(links.max(initial=0)))
    image = _quantize_sparse(state, shape, template, links)[0][: shape.image_size]
    tail = np.concatenate([template, np.diff(links, prepend=0)], dtype=np.int64)
    return Keyframe(shape, image, template, links), _pack(shape, image, _NO_BASE, tail)


def encode_delta(keyframe: Keyframe, state: State) -> bytes:
    shape = keyframe.shape._replace(setting_count=len(state.settings))
    if shape.source_count is None:
        return _pack(shape, _quantize(state, shape), _get_base(keyframe, shape))
    image, patches = _quantize_sparse(state, shape, keyframe.template, keyframe.links)
    return _pack(shape, image, _get_base(keyframe, shape), patches)


def decode_keyframe(data: bytes | memoryview) -> Keyframe:
    shape, image, tail = _unpack(data, None)
    template, links = tail[: shape.template_size].astype(np.int32), tail[shape.template_size :].cumsum()
    if shape.source_count is not None and (
        len(tail) != shape.template_size + shape.cell_count
        or links.max(initial=0) > shape.source_count
        or links.min(initial=0) < -shape.source_count
    ):
        raise InvalidInputError(f"encoded keyframe does not hold the template and the links of {shape}")
    return Keyframe(shape, image[: shape.image_size].copy(), template, links.astype(np.int32))


def decode_state(keyframe: Keyframe, delta: bytes | memoryview) -> State:
    shape, image, patches = _unpack(delta, keyframe)
    if shape.source_count is not None:
        shape, image = shape._replace(source_count=None), _expand_image(keyframe, image, patches)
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
    if shape._replace(setting_count=keyframe.shape.setting_count) != keyframe.shape:
        raise InvalidInputError(f"delta has {shape}, but its keyframe has {keyframe.shape}")
    if shape.setting_count == keyframe.shape.setting_count:
        return keyframe.image
    return keyframe.image[: shape.setting_start]


def _quantize(state: State, shape: Shape, omitted_count: int = 0) -> Int64Array:
    """Return the dense image. `omitted_count` is the number of its first integers whose tables `state` lacks."""
    stop = shape.image_size - omitted_count
    image = np.empty(stop + 3 * len(state.rejections), np.int64)
    tables = state.buses, state.energized, state.branches, state.breakers, state.rejections
    kernels.quantize_state(*tables, get_scales(shape.power_exponent), image, stop)
    if shape.setting_count:
        start = stop - shape.setting_count * SETTING_FIELD_COUNT
        _quantize_settings(state.settings, image[start:stop].reshape(SETTING_FIELD_COUNT, -1))
    return image


def _quantize_positions(state: State, shape: Shape) -> tuple[Int64Array, Int64Array]:
    """Return two parts of the dense image: the energization and breakers, and the settings and rejections."""
    dense = shape._replace(source_count=None)
    analog_size = dense.cell_count * kernels.ANALOG_FIELD_COUNT
    image = _quantize(replace(state, buses=state.buses[:0], branches=state.branches[:0]), dense, analog_size)
    return image[: dense.table_size - analog_size], image[dense.table_size - analog_size :]


def _split_sparse_image(shape: Shape, image: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return the values and sigma codes of the sources, and the two times of the breakers."""
    middle = shape.setting_start - 2 * shape.breaker_count
    return image[:middle].reshape(2, -1), image[middle : shape.setting_start].reshape(2, -1)


def _quantize_sparse(
    state: State, shape: Shape, template: IndexArray, links: IndexArray
) -> tuple[Int64Array, Int64Array]:
    """Return the sparse image and its patches."""
    if (counts := (len(state.buses), len(state.branches), len(state.breakers))) != shape[1:4]:
        raise InvalidInputError(f"state has {counts} buses, branches and breakers, but its keyframe has {shape}")
    positions, lists = _quantize_positions(state, shape)
    image = np.empty(shape.setting_start + len(lists), np.int64)
    image[shape.setting_start :], scales = lists, get_scales(shape.power_exponent)
    tables = template, links, *_split_sparse_image(shape, image)
    return image, sparse_kernels.encode_state(state.buses, state.branches, scales, positions, *tables)


def _expand_image(keyframe: Keyframe, sparse: Int64Array, patches: Int64Array) -> Int64Array:
    shape, middle = keyframe.shape, keyframe.shape.bus_count * len(BUS_COLUMNS)
    image = np.empty(shape.table_size + len(sparse) - shape.setting_start, np.int64)
    image[shape.table_size :] = sparse[shape.setting_start :]
    tables = keyframe.template, keyframe.links[:middle], keyframe.links[middle:], shape.bus_count
    if not sparse_kernels.expand_image(
        *tables, *_split_sparse_image(shape, sparse), patches, image[: shape.table_size]
    ):
        raise InvalidInputError(f"encoded area state has a patch outside the image of {shape}")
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


def _pack(shape: Shape, image: Int64Array, base: Int64Array, tail: Int64Array = _NO_BASE) -> bytes:
    format_version = 3 if shape.source_count is not None else 2 if shape.setting_count else 1
    extra_counts = EXTRA_COUNTS[format_version]
    pieces: list[bytes | memoryview] = [
        HEADER.pack(format_version, *shape[:4], (len(image) - shape.image_size) // 3),
        extra_counts.pack(*(shape.setting_count, shape.source_count, len(tail))[: extra_counts.size // 4]),
        kernels.pack_differences(image, base).data,
        kernels.pack_differences(tail, _NO_BASE).data if len(tail) else b"",
    ]
    return _contexts.compressor.compress(b"".join(pieces))


def _unpack(compressed: bytes | memoryview, keyframe: Keyframe | None) -> tuple[Shape, Int64Array, Int64Array]:
    """Also return the integers after the rejections."""
    try:
        data = _contexts.decompressor.decompress(compressed)
        format_version, *counts, rejection_count = HEADER.unpack_from(data)
        if format_version not in EXTRA_COUNTS:
            raise InvalidInputError(f"encoded area state has {format_version=}; expected 1 to {FORMAT_VERSION}")
        counts += EXTRA_COUNTS[format_version].unpack_from(data, HEADER.size)
    except (zstandard.ZstdError, struct.error) as error:
        raise InvalidInputError(f"encoded area state is malformed: {error}") from error
    shape = Shape(*counts[:6])
    image_size = shape.image_size + 3 * rejection_count
    integer_count = image_size + sum(counts[6:])
    image = np.empty(min(integer_count, len(data)), np.int64)
    varints = np.frombuffer(data, np.uint8, offset=HEADER.size + EXTRA_COUNTS[format_version].size)
    base = _NO_BASE if keyframe is None else _get_base(keyframe, shape)
    if not kernels.unpack_differences(varints, base, image) or len(image) < integer_count:
        raise InvalidInputError(f"encoded area state does not hold the {integer_count} integers of {shape}")
    return shape, image[:image_size], image[image_size:]
