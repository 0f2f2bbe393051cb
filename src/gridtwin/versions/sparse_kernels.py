"""Kernels of the sparse encoding, for the states of a node-breaker model. docs/versions.md specifies it.

Most analog cells of such a state repeat another cell, up to the sign, and most statuses never change. A keyframe has a
*template* with the statuses, and a *link* from each cell to its *source*, which is a distinct pair of a value and a
sigma. A delta has the sources, the breakers' times, and a *patch* for each integer that these do not reproduce. So it
decodes to the same image as a dense delta, and a reader needs neither the model nor the topology processor.
"""

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.jit import compile_inline_kernel, compile_kernel, compile_leaf_kernel
from gridtwin.versions.codec_kernels import (
    AGE_STEP_US,
    ANALOG_FIELD_COUNT,
    ENERGIZED_FIELD_COUNT,
    get_status,
    quantize_cell,
)

_MS_PER_AGE_STEP = AGE_STEP_US // 1000
_HASH_FACTOR = np.uint64(0x9E3779B97F4A7C15)


@compile_leaf_kernel
def _link_table(
    table: RecordArray, scales: FloatArray, template: IndexArray, links: IndexArray, slots: IndexArray, keys: FloatArray
) -> None:
    """`slots` is a hash table of rows of `keys`. Row 0 has the number of sources, and each other their two numbers."""
    row_count, column_count = table.shape
    mask, source_count = np.uint64(len(slots) - 1), int(keys[0, 0])
    for column in range(column_count):
        for row in range(row_count):
            item, index = table[row, column], column * row_count + row
            steps, sigma_steps = item["value"] * scales[column], item["sigma"] * scales[column]
            template[index] = status = quantize_cell(item, scales[column])[2]
            if status & 3 == 0 or (steps == 0 and sigma_steps == 0):
                continue
            bits = np.float64(abs(steps) + sigma_steps).view(np.uint64)
            slot = ((bits ^ bits >> np.uint64(29)) * _HASH_FACTOR) >> np.uint64(32) & mask
            while slots[slot] and (abs(keys[slots[slot], 0]) != abs(steps) or keys[slots[slot], 1] != sigma_steps):
                slot = (slot + np.uint64(1)) & mask
            if not slots[slot]:
                slots[slot] = source_count = source_count + 1
                keys[source_count, 0], keys[source_count, 1] = steps, sigma_steps
            links[index] = slots[slot] if keys[slots[slot], 0] == steps else -slots[slot]
    keys[0, 0] = source_count


@compile_kernel
def link_cells(buses: RecordArray, branches: RecordArray, scales: FloatArray, template: IndexArray) -> IndexArray:
    """Write the analog statuses to `template`, and return the links. Sources count from 1, in order of first use."""
    cell_count, slot_count = buses.size + branches.size, 2
    while slot_count < 2 * cell_count:
        slot_count *= 2
    links, slots, keys = np.zeros(cell_count, np.int32), np.zeros(slot_count, np.int32), np.empty((cell_count + 1, 2))
    keys[0, 0] = 0
    _link_table(buses, scales[: buses.shape[1]], template, links, slots, keys)
    _link_table(branches, scales[buses.shape[1] :], template[buses.size :], links[buses.size :], slots, keys)
    return links


@compile_inline_kernel
def _add_patch(patches: Int64Array, size: int, index: int, value: int, expected: int) -> int:
    if value == expected:
        return size
    patches[size], patches[size + 1] = index, value
    return size + 2


@compile_leaf_kernel
def _encode_table(
    table: RecordArray,
    scales: FloatArray,
    template: IndexArray,
    offset: int,
    links: IndexArray,
    sources: Int64Array,
    keys: FloatArray,
    patches: Int64Array,
    sizes: tuple[int, int],
) -> tuple[int, int]:
    """`offset` is the table's in the dense image, and `keys` has the numbers of each source.

    `sizes`, like the result, counts the sources and the integers of the patches.
    """
    row_count, column_count = table.shape
    count, (source_count, size) = row_count * column_count, sizes
    for column in range(column_count):
        scale = scales[column]
        for row in range(row_count):
            item, cell = table[np.uint64(row), np.uint64(column)], column * row_count + row
            link, expected_status = links[np.uint64(cell)], template[np.uint64(cell)]
            source, sign = np.uint64(abs(link)), 1 if link >= 0 else -1
            steps, sigma_steps = item["value"] * scale, item["sigma"] * scale
            is_repeated = (sign * steps == keys[source, 0]) & (sigma_steps == keys[source, 1])
            if (get_status(item) == expected_status) & (is_repeated | (item["label"] == 0)):
                continue
            value, code, status = quantize_cell(item, scale)
            if abs(link) > source_count:
                source_count += 1
                sources[0, source_count - 1], sources[1, source_count - 1] = value, code
                keys[source, 0], keys[source, 1] = steps if status & 3 else np.nan, sigma_steps
            elif status & 3:  # Nothing reads the numbers of an unknown cell.
                expected_value = sources[0, abs(link) - 1] if link else 0
                expected_code = sources[1, abs(link) - 1] if link else 0
                size = _add_patch(patches, size, offset + cell, value, sign * expected_value)
                size = _add_patch(patches, size, offset + count + cell, code, expected_code)
            size = _add_patch(patches, size, offset + 2 * count + cell, status, expected_status)
    return source_count, size


@compile_leaf_kernel
def _patch_integers(values: Int64Array, template: IndexArray, offset: int, patches: Int64Array, size: int) -> int:
    for index in range(len(values)):
        size = _add_patch(patches, size, offset + index, values[index], template[index])
    return size


@compile_kernel
def encode_state(
    buses: RecordArray,
    branches: RecordArray,
    scales: FloatArray,
    positions: Int64Array,
    template: IndexArray,
    links: IndexArray,
    sources: Int64Array,
    times: Int64Array,
) -> Int64Array:
    """Fill the two rows of `sources` and of `times`, and return the patches.

    `positions` is the part of the dense image that has the energization and the breakers.
    """
    keys = np.full((sources.shape[1] + 1, 2), np.nan)
    keys[0], patches = 0.0, np.empty(2 * (ANALOG_FIELD_COUNT * len(links) + len(positions)), np.int64)
    split, offset = buses.shape[1], ANALOG_FIELD_COUNT * buses.size
    sizes = _encode_table(buses, scales[:split], template, 0, links, sources, keys, patches, (0, 0))
    branch_tables = template[buses.size :], offset, links[buses.size :]
    size = _encode_table(branches, scales[split:], *branch_tables, sources, keys, patches, sizes)[1]
    offset, first, count = ANALOG_FIELD_COUNT * len(links), ENERGIZED_FIELD_COUNT * len(buses), times.shape[1]
    size = _patch_integers(positions[:first], template[len(links) :], offset, patches, size)
    start = first + 2 * count
    size = _patch_integers(positions[start:], template[len(links) + first :], offset + start, patches, size)
    for row in range(count):
        # For a periodic sensor, this sum is nearly the as-of time, and so the same in every row.
        times[0, row] = positions[first + row]
        times[1, row] = positions[first + count + row] + times[0, row] // _MS_PER_AGE_STEP
    for index in range(size - 2, 0, -2):
        patches[index] -= patches[index - 2]
    return patches[:size]


@compile_leaf_kernel
def _expand_table(template: IndexArray, links: IndexArray, sources: Int64Array, image: Int64Array) -> None:
    count = len(links)
    for cell in range(count):
        link = links[cell]
        value, code = (sources[0, abs(link) - 1], sources[1, abs(link) - 1]) if link else (0, 0)
        image[cell] = value if link > 0 else -value
        image[np.uint64(count + cell)], image[np.uint64(2 * count + cell)] = code, template[cell]


@compile_leaf_kernel
def _copy_integers(source: IndexArray, target: Int64Array) -> None:
    for index in range(len(source)):
        target[index] = source[index]


@compile_leaf_kernel
def expand_image(
    template: IndexArray,
    bus_links: IndexArray,
    branch_links: IndexArray,
    bus_count: int,
    sources: Int64Array,
    times: Int64Array,
    patches: Int64Array,
    image: Int64Array,
) -> bool:
    """Fill `image`, the dense one up to its settings. Return whether every patch is inside it."""
    _expand_table(template, bus_links, sources, image)
    _expand_table(template[len(bus_links) :], branch_links, sources, image[ANALOG_FIELD_COUNT * len(bus_links) :])
    cell_count, energized_size = len(bus_links) + len(branch_links), ENERGIZED_FIELD_COUNT * bus_count
    first, count = ANALOG_FIELD_COUNT * cell_count + energized_size, times.shape[1]
    _copy_integers(template[cell_count : cell_count + energized_size], image[first - energized_size :])
    _copy_integers(template[cell_count + energized_size :], image[first + 2 * count :])
    for row in range(count):
        image[first + row] = times[0, row]
        image[first + count + row] = times[1, row] - times[0, row] // _MS_PER_AGE_STEP
    target = 0
    for patch in range(len(patches) // 2):
        target += patches[2 * patch]
        if not 0 <= target < len(image):
            return False
        image[target] = patches[2 * patch + 1]
    return True
