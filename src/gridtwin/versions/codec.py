"""The stored and wire encoding of one area's state; docs/versions.md specifies it.

A state is quantized to an image of integers. A keyframe holds the image, and a delta holds the difference from one
keyframe, never from another delta, so a client may skip versions. A sparse image omits the repeated cells.
"""

import functools
import math
import struct
import threading
from collections.abc import Sequence
from dataclasses import dataclass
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
    concatenate_records,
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


@dataclass
class Keyframe:
    shape: Shape
    image: Int64Array
    template: IndexArray
    links: IndexArray
    """Like `template`, it is empty for a dense image."""

    @functools.cached_property
    def plan(self) -> sparse_kernels.Plan:
        counts = self.shape.bus_count, self.shape.branch_count, self.shape.source_count or 0
        scales = get_scales(self.shape.power_exponent)
        return sparse_kernels.Plan(
            *sparse_kernels.create_plan(self.template, self.links, counts, len(BUS_COLUMNS), scales)
        )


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
    template, links = np.zeros(shape.template_size, np.int32), np.zeros(shape.cell_count, np.int32)
    source_count = sparse_kernels.create_template(_get_tables(state), get_scales(shape.power_exponent), template, links)
    keyframe = Keyframe(shape := shape._replace(source_count=source_count), _NO_BASE, template, links)
    keyframe.image = _quantize_sparse(state, shape, keyframe)[0][: shape.image_size]
    return keyframe, _pack(shape, keyframe.image, _NO_BASE, sparse_kernels.join_tail(template, links))


def encode_delta(keyframe: Keyframe, state: State) -> bytes:
    shape = keyframe.shape._replace(setting_count=len(state.settings))
    if shape.source_count is None:
        return _pack(shape, _quantize(state, shape), _get_base(keyframe, shape))
    image, patches = _quantize_sparse(state, shape, keyframe)
    return _pack(shape, image, _get_base(keyframe, shape), patches)


def decode_keyframe(data: bytes | memoryview) -> Keyframe:
    shape, image, tail = _unpack(data, None)
    if shape.source_count is None:
        return Keyframe(shape, image[: shape.image_size].copy(), _NO_LINKS, _NO_LINKS)
    if len(tail) == shape.template_size + shape.cell_count:
        template, links = np.empty(shape.template_size, np.int32), np.empty(shape.cell_count, np.int32)
        if sparse_kernels.split_tail(tail, template, links) <= shape.source_count:
            return Keyframe(shape, image[: shape.image_size].copy(), template, links)
    raise InvalidInputError(f"encoded keyframe does not hold the template and the links of {shape}")


def decode_state(keyframe: Keyframe, delta: bytes | memoryview) -> State:
    return _decode_area(keyframe, delta, _create_tables(*keyframe.shape[1:4]))


def decode_states(keyframes: Sequence[Keyframe], deltas: Sequence[bytes | memoryview]) -> State:
    """Like `concatenate_states` of each `decode_state`, without a copy of the tables."""
    starts = np.cumsum([(0, 0, 0), *(keyframe.shape[1:4] for keyframe in keyframes)], axis=0).tolist()
    whole, states = _create_tables(*starts[-1]), []
    for keyframe, delta, start, stop in zip(keyframes, deltas, starts[:-1], starts[1:], strict=True):
        buses, branches, breakers = map(slice, start, stop)
        tables = whole.buses[buses], whole.energized[buses], whole.branches[branches], whole.breakers[breakers]
        states.append(_decode_area(keyframe, delta, sparse_kernels.Tables(*tables)))
    lists = [state.rejections for state in states], [state.settings for state in states]
    return State(*whole, *map(concatenate_records, lists))


def _create_tables(bus_count: int, branch_count: int, breaker_count: int) -> sparse_kernels.Tables:
    return sparse_kernels.Tables(
        np.zeros((bus_count, len(BUS_COLUMNS)), ANALOG_DTYPE),
        np.zeros(bus_count, ENERGIZED_DTYPE),
        np.zeros((branch_count, len(BRANCH_COLUMNS)), ANALOG_DTYPE),
        np.zeros(breaker_count, BREAKER_DTYPE),
    )


def _get_tables(state: State) -> sparse_kernels.Tables:
    tables = state.buses, state.energized, state.branches, state.breakers
    return sparse_kernels.Tables._make(map(np.ascontiguousarray, tables))


def _decode_area(keyframe: Keyframe, delta: bytes | memoryview, tables: sparse_kernels.Tables) -> State:
    shape, image, patches = _unpack(delta, keyframe)
    start, stop, scales = shape.setting_start, shape.image_size, get_scales(shape.power_exponent)
    rejections = np.zeros((len(image) - stop) // 3, REJECTION_DTYPE)
    state = State(*tables, rejections, np.zeros(shape.setting_count, SETTING_DTYPE))
    kernels.restore_state(*(tables if shape.source_count is None else _NO_TABLES), rejections, scales, image, stop)
    if shape.source_count is not None and not sparse_kernels.restore_state(
        tables, scales, keyframe.template, keyframe.links, *_split_sparse_image(shape, image), patches
    ):
        raise InvalidInputError(f"encoded area state has a patch outside the image of {shape}")
    if shape.setting_count:
        _restore_settings(state.settings, image[start:stop].reshape(SETTING_FIELD_COUNT, -1))
    return state


_NO_TABLES = _create_tables(0, 0, 0)


def _get_base(keyframe: Keyframe, shape: Shape) -> Int64Array:
    """Return the integers from which a delta differs. They include the settings only if their count is the same."""
    if shape._replace(setting_count=keyframe.shape.setting_count) != keyframe.shape:
        raise InvalidInputError(f"delta has {shape}, but its keyframe has {keyframe.shape}")
    if shape.setting_count == keyframe.shape.setting_count:
        return keyframe.image
    return keyframe.image[: shape.setting_start]


def _quantize(state: State, shape: Shape) -> Int64Array:
    """Return the image. Of a sparse one, it fills only the settings and the rejections."""
    image = np.empty((stop := shape.image_size) + 3 * len(state.rejections), np.int64)
    tables = (
        (state.buses, state.energized, state.branches, state.breakers) if shape.source_count is None else _NO_TABLES
    )
    kernels.quantize_state(*tables, state.rejections, get_scales(shape.power_exponent), image, stop)
    if shape.setting_count:
        _quantize_settings(state.settings, image[shape.setting_start : stop].reshape(SETTING_FIELD_COUNT, -1))
    return image


def _split_sparse_image(shape: Shape, image: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return the values and sigma codes of the sources, and the two times of the breakers."""
    middle = shape.setting_start - 2 * shape.breaker_count
    return image[:middle].reshape(2, -1), image[middle : shape.setting_start].reshape(2, -1)


def _quantize_sparse(state: State, shape: Shape, keyframe: Keyframe) -> tuple[Int64Array, Int64Array]:
    """Return the sparse image and its patches."""
    if (counts := (len(state.buses), len(state.branches), len(state.breakers))) != shape[1:4]:
        raise InvalidInputError(f"state has {counts} buses, branches and breakers, but its keyframe has {shape}")
    image, scales = _quantize(state, shape), get_scales(shape.power_exponent)
    tables = keyframe.template, keyframe.links, keyframe.plan, *_split_sparse_image(shape, image)
    return image, sparse_kernels.encode_state(_get_tables(state), scales, *tables)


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
