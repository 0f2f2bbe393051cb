"""Kernels of the sparse encoding, for the states of a node-breaker model. docs/versions.md specifies it.

Most analog cells of such a state repeat another cell, up to the sign, and most statuses never change. A keyframe has a
*template* with the statuses, and a *link* from each cell to its *source*, which is a distinct pair of a value and a
sigma. A delta has the sources, the breakers' times, and a *patch* for each integer that these do not reproduce. So it
decodes to the same state as a dense delta, and a reader needs neither the model nor the topology processor.

The format numbers the cells of each table by column. The encoder visits them by row, as they lie in memory.
"""

from typing import NamedTuple

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.jit import compile_inline_kernel, compile_kernel, compile_leaf_kernel
from gridtwin.model.frame import NO_AGE_US
from gridtwin.versions.codec_kernels import (
    AGE_STEP_US,
    ANALOG_FIELD_COUNT,
    ENERGIZED_FIELD_COUNT,
    SIGMA_STEPS,
    get_age_steps,
    get_energization_status,
    quantize_cell,
)

BREAKER_STATUS_COUNT = 6
_MS_PER_AGE_STEP = AGE_STEP_US // 1000
_HASH_FACTOR = np.uint64(0x9E3779B97F4A7C15)
_NAN_BITS = int(np.float64(np.nan).view(np.int64))
_NAN_SIGMA_BITS = int(np.float32(np.nan).view(np.uint32))
_SIGN_BIT = -(1 << 63)
_SIGMA_MASK, _STATUS_MASK = (1 << 32) - 1, (1 << 56) - (1 << 32)
"""Of the second word of an ANALOG_DTYPE. The status is its label, reason and flags."""
_ZERO_SLOT, _UNKNOWN_SLOT, _UNMATCHED_SLOT = 0, 1, 2
"""Source n has slot 2n + 2, and its negative the next."""


class Tables(NamedTuple):
    buses: RecordArray
    energized: RecordArray
    branches: RecordArray
    breakers: RecordArray


class Plan(NamedTuple):
    """What an encoder expects of each row, in a form that it compares without quantizing."""

    cells: Int64Array
    """By row, buses first: the slot that has the cell's numbers, plus its status as in the record."""
    sources: IndexArray
    """For each source, its first cell as an index of `cells`, and its index of the scales."""
    energized: Int64Array
    breakers: Int64Array


@compile_leaf_kernel
def _link_table(
    table: RecordArray, scales: FloatArray, template: IndexArray, links: IndexArray, slots: IndexArray, keys: FloatArray
) -> None:
    """`slots` is a hash table of rows of `keys`. Row 0 has the number of sources, and each other their two numbers."""
    row_count, column_count = table.shape
    mask, source_count = np.uint64(len(slots) - 1), int(keys[0, 0])
    for column in range(column_count):
        for row in range(row_count):
            item, index = table[np.uint64(row), np.uint64(column)], np.uint64(column * row_count + row)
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


@compile_inline_kernel
def _get_breaker_statuses(item: RecordArray) -> int:
    """Return the last six fields of the dense image, one in each byte."""
    word = np.int64(item["position"]) | np.int64(item["label"]) << 8 | np.int64(item["reason"]) << 16
    word |= np.int64(item["flags"]) << 24 | np.int64(item["evidence"]) << 32
    return int(word | np.int64(item["last_report_position"]) << 40)


@compile_kernel
def create_template(tables: Tables, scales: FloatArray, template: IndexArray, links: IndexArray) -> int:
    """Fill `template` and `links`, which are 0. Return the number of sources: they count from 1, by their first use."""
    (buses, energized, branches, breakers), slot_count = tables, 2
    while slot_count <= len(links):
        slot_count *= 2
    slots, keys = np.zeros(slot_count, np.int32), np.empty((len(links) + 1, 2))
    keys[0, 0] = 0
    _link_table(buses, scales[: buses.shape[1]], template, links, slots, keys)
    _link_table(branches, scales[buses.shape[1] :], template[buses.size :], links[buses.size :], slots, keys)
    fields, count = template[len(links) :], len(energized)
    for row in range(count):
        fields[row], fields[count + row] = energized[row].value, energized[row].label
        fields[2 * count + row] = min(get_energization_status(energized[row]), (1 << 31) - 1)
    fields, count = fields[ENERGIZED_FIELD_COUNT * count :], len(breakers)
    for row in range(count):
        word = _get_breaker_statuses(breakers[row])
        for field in range(BREAKER_STATUS_COUNT):
            fields[np.uint64(field * count + row)] = word >> 8 * field & 255
    return int(keys[0, 0])


@compile_kernel
def join_tail(template: IndexArray, links: IndexArray) -> Int64Array:
    """Return a keyframe's last integers."""
    tail = np.empty(len(template) + len(links), np.int64)
    for index in range(len(template)):
        tail[index] = template[index]
    differences = tail[len(template) :]
    differences[:1] = links[:1]
    for index in range(len(links) - 1):
        differences[index + 1] = links[index + 1] - links[index]
    return tail


@compile_leaf_kernel
def split_tail(tail: Int64Array, template: IndexArray, links: IndexArray) -> int:
    """Invert `join_tail`, and return the largest absolute link."""
    for index in range(len(template)):
        template[index] = tail[index]
    differences, link, lowest, highest = tail[len(template) :], 0, 0, 0
    for index in range(len(links)):
        link += differences[index]
        links[index], lowest, highest = link, min(lowest, link), max(highest, link)
    return max(-max(lowest, -(1 << 62)), highest)


@compile_kernel
def create_plan(
    template: IndexArray, links: IndexArray, counts: tuple[int, int, int], bus_column_count: int, scales: FloatArray
) -> tuple[Int64Array, IndexArray, Int64Array, Int64Array]:
    """Return the fields of a `Plan`. `counts` are those of the buses, the branches and the sources."""
    cells, sources, start = np.empty(len(links), np.int64), np.full((counts[2], 2), -1, np.int32), 0
    for scale_index in range(len(scales)):
        is_bus = scale_index < bus_column_count
        row_count, stride = (counts[0], bus_column_count) if is_bus else (counts[1], len(scales) - bus_column_count)
        first = scale_index if is_bus else (counts[0] - 1) * bus_column_count + scale_index
        for row in range(row_count):
            link, status = links[np.uint64(start + row)], np.int64(template[np.uint64(start + row)])
            cell, slot = first + row * stride, _ZERO_SLOT if status & 3 else _UNKNOWN_SLOT
            if link:
                source = np.uint64(abs(link) - 1)
                if sources[source, 0] < 0:
                    sources[source, 0], sources[source, 1] = cell, scale_index
                is_comparable = scales[sources[source, 1]] == scales[scale_index]
                slot = 2 * abs(link) + 2 + (link < 0) if is_comparable else _UNMATCHED_SLOT
            cells[np.uint64(cell)] = slot | (status & 3) << 32 | (status >> 10) << 40 | (status >> 2 & 255) << 48
        start += row_count
    fields, count = template[len(links) :], counts[0]
    energized = np.empty(count, np.int64)
    for row in range(count):
        energized[row] = fields[row] | fields[count + row] << 8 | np.int64(fields[2 * count + row]) << 16
    fields = fields[ENERGIZED_FIELD_COUNT * count :]
    breakers = np.zeros(len(fields) // BREAKER_STATUS_COUNT, np.int64)
    for field in range(BREAKER_STATUS_COUNT):
        column = fields[field * len(breakers) :]
        for row in range(len(breakers)):
            breakers[row] |= np.int64(column[row]) << 8 * field
    return cells, sources, energized, breakers


@compile_inline_kernel
def _add_patch(patches: Int64Array, size: int, index: int, value: int, expected: int) -> int:
    if value == expected:
        return size
    patches[size], patches[size + 1] = index, value
    return size + 2


@compile_leaf_kernel
def _list_deviations(words: Int64Array, plan: Int64Array, slots: Int64Array, cells: IndexArray) -> int:
    """Write the indices of the cells, each two `words`, that differ from `plan` to `cells`, and return their count."""
    count = np.uint64(0)
    for cell in range(np.uint64(len(plan))):
        slot, index = np.uint64(2 * (plan[cell] & _SIGMA_MASK)), np.uint64(2 * cell)
        rest = (words[index + np.uint64(1)] & (_STATUS_MASK | _SIGMA_MASK)) ^ (plan[cell] & _STATUS_MASK)
        if (words[index] ^ slots[slot]) | (rest ^ slots[slot + np.uint64(1)]):
            cells[count], count = cell, count + np.uint64(1)
    return int(count)


@compile_leaf_kernel
def _patch_cells(
    table: RecordArray,
    scales: FloatArray,
    cells: IndexArray,
    tables: tuple[IndexArray, IndexArray, Int64Array],
    offset: int,
    patches: Int64Array,
    size: int,
) -> int:
    """`tables` are the template and the links from this table on, and the sources. `offset` is in the dense image."""
    (template, links, sources), (row_count, column_count) = tables, table.shape
    for cell in cells:
        row, column = divmod(cell, column_count)
        value, code, status = quantize_cell(table[row, column], scales[column])
        index = column * row_count + row
        if status & 3:  # Nothing reads the numbers of an unknown cell.
            link = links[index]
            expected_value, expected_code = (sources[0, abs(link) - 1], sources[1, abs(link) - 1]) if link else (0, 0)
            size = _add_patch(patches, size, offset + index, value, expected_value if link > 0 else -expected_value)
            size = _add_patch(patches, size, offset + table.size + index, code, expected_code)
        size = _add_patch(patches, size, offset + 2 * table.size + index, status, template[index])
    return size


@compile_leaf_kernel
def _patch_positions(tables: Tables, plan: Plan, offset: int, times: Int64Array, patches: Int64Array, size: int) -> int:
    """Also fill `times`. `offset` is that of the energization in the dense image."""
    count = len(tables.energized)
    for row in range(count):
        item, expected = tables.energized[row], plan.energized[row]
        status = get_energization_status(item)
        if np.int64(item.value) | np.int64(item.label) << 8 | status << 16 != expected:
            size = _add_patch(patches, size, offset + row, item.value, expected & 255)
            size = _add_patch(patches, size, offset + count + row, item.label, expected >> 8 & 255)
            size = _add_patch(patches, size, offset + 2 * count + row, status, expected >> 16)
    offset, count = offset + ENERGIZED_FIELD_COUNT * count, len(tables.breakers)
    for row in range(count):
        item, expected = tables.breakers[row], plan.breakers[row]
        # For a periodic sensor, this sum is nearly the as-of time, and so the same in every row.
        times[0, row] = time_ms = item.last_report_time_us // 1000
        times[1, row] = get_age_steps(item) + time_ms // _MS_PER_AGE_STEP
        word = _get_breaker_statuses(item)
        for field in range(BREAKER_STATUS_COUNT if word != expected else 0):
            index = offset + (2 + field) * count + row
            size = _add_patch(patches, size, index, word >> 8 * field & 255, expected >> 8 * field & 255)
    return size


@compile_kernel
def encode_state(
    tables: Tables,
    scales: FloatArray,
    template: IndexArray,
    links: IndexArray,
    plan: Plan,
    sources: Int64Array,
    times: Int64Array,
) -> Int64Array:
    """Fill the two rows of `sources` and of `times`, and return the patches."""
    buses, branches, split = tables.buses.reshape(-1), tables.branches.reshape(-1), tables.buses.size
    bus_words, branch_words = buses.view(np.int64), branches.view(np.int64)
    slots = np.empty(4 * len(plan.sources) + 8, np.int64)
    slots[:6] = (0, 0, _NAN_BITS, _NAN_SIGMA_BITS, -1, -1)
    for source in range(len(plan.sources)):
        cell, slot = plan.sources[source, 0], 4 * source + 8
        item = buses[cell] if cell < split else branches[cell - split]
        sources[0, source], sources[1, source], status = quantize_cell(item, scales[plan.sources[source, 1]])
        bits = np.float64(item.value).view(np.int64)
        slots[slot], slots[slot + 2] = bits, bits ^ _SIGN_BIT
        slots[slot + 1] = slots[slot + 3] = np.int64(np.float32(item.sigma).view(np.uint32)) if status & 3 else -1
    cells = np.empty(len(links), np.int32)
    bus_count = _list_deviations(bus_words, plan.cells[:split], slots, cells)
    count = bus_count + _list_deviations(branch_words, plan.cells[split:], slots, cells[bus_count:])
    patches = np.empty(2 * (ANALOG_FIELD_COUNT * count + len(template) - len(links)), np.int64)
    size = _patch_cells(tables.buses, scales, cells[:bus_count], (template, links, sources), 0, patches, 0)
    branch_tables, offset = (template[split:], links[split:], sources), ANALOG_FIELD_COUNT * split
    branch_scales = scales[tables.buses.shape[1] :]
    size = _patch_cells(tables.branches, branch_scales, cells[bus_count:count], branch_tables, offset, patches, size)
    size = _patch_positions(tables, plan, ANALOG_FIELD_COUNT * len(links), times, patches, size)
    return _order_patches(patches[:size], ANALOG_FIELD_COUNT * len(links) + len(template) + times.size)


@compile_kernel
def _order_patches(patches: Int64Array, index_count: int) -> Int64Array:
    """Return the patches with the differences of their indices, which repeat if the indices nearly ascend."""
    shift = 0
    while index_count >> shift > 255:
        shift += 1
    starts, ordered = np.zeros(257, np.int64), np.empty_like(patches)
    for index in range(0, len(patches), 2):
        starts[(patches[index] >> shift) + 1] += 2
    starts = starts.cumsum()
    for index in range(0, len(patches), 2):
        target = starts[patches[index] >> shift]
        ordered[target], ordered[target + 1] = patches[index], patches[index + 1]
        starts[patches[index] >> shift] += 2
    for index in range(len(patches) - 2, 0, -2):
        ordered[index] -= ordered[index - 2]
    return ordered


@compile_inline_kernel
def _restore_cell(item: RecordArray, status: int, link: int, sources: Int64Array, scale: float) -> None:
    item["label"], item["flags"], item["reason"] = status & 3, status >> 2 & 255, status >> 10 & 255
    if status & 3 == 0:
        item["value"] = item["sigma"] = np.nan
    elif link == 0:
        item["value"] = item["sigma"] = 0.0
    else:
        source = np.uint64(abs(link) - 1)
        item["value"] = (sources[0, source] if link > 0 else -sources[0, source]) / scale
        item["sigma"] = SIGMA_STEPS[sources[1, source] & 255] / scale


@compile_leaf_kernel
def _restore_table(
    table: RecordArray,
    scales: FloatArray,
    tables: tuple[IndexArray, IndexArray, Int64Array],
    offset: int,
    patches: Int64Array,
) -> None:
    """The arguments are those of `_patch_cells`."""
    (template, links, sources), (row_count, column_count) = tables, table.shape
    for column in range(column_count):
        for row in range(row_count):
            index = np.uint64(column * row_count + row)
            item = table[np.uint64(row), np.uint64(column)]
            _restore_cell(item, template[index], links[index], sources, scales[column])
    for is_status_pass in (True, False):
        target = -offset
        for patch in range(0, len(patches) - 1, 2):
            target, value = target + patches[patch], patches[patch + 1]
            if not 0 <= target < ANALOG_FIELD_COUNT * table.size or (target >= 2 * table.size) != is_status_pass:
                continue
            column, row = divmod(target % table.size, row_count)
            item = table[row, column]
            if is_status_pass:
                _restore_cell(item, value, links[target - 2 * table.size], sources, scales[column])
            elif item["label"] and target < table.size:
                item["value"] = value / scales[column]
            elif item["label"]:
                item["sigma"] = SIGMA_STEPS[value & 255] / scales[column]


@compile_inline_kernel
def _set_energization_field(item: RecordArray, field: int, value: int) -> None:
    if field == 0:
        item["value"] = value
    elif field == 1:
        item["label"] = value
    else:
        item["reason"], item["flags"] = value & 255, (value >> 8) & 255
        item["evidence_age_us"] = min((value >> 16) * AGE_STEP_US, NO_AGE_US)


@compile_inline_kernel
def _set_breaker_field(item: RecordArray, field: int, value: int) -> None:
    if field == 0:
        item["last_report_time_us"] = value * 1000
    elif field == 1:
        item["evidence_age_us"] = min(value * AGE_STEP_US, NO_AGE_US)
    elif field == 2:
        item["position"] = value
    elif field == 3:
        item["label"] = value
    elif field == 4:
        item["reason"] = value
    elif field == 5:
        item["flags"] = value
    elif field == 6:
        item["evidence"] = value
    else:
        item["last_report_position"] = value


@compile_leaf_kernel
def restore_state(
    tables: Tables,
    scales: FloatArray,
    template: IndexArray,
    links: IndexArray,
    sources: Int64Array,
    times: Int64Array,
    patches: Int64Array,
) -> bool:
    """Fill `tables`. Return whether every patch is inside the dense image."""
    buses, energized, branches, breakers = tables
    _restore_table(buses, scales, (template, links, sources), 0, patches)
    branch_tables = template[buses.size :], links[buses.size :], sources
    _restore_table(branches, scales[buses.shape[1] :], branch_tables, ANALOG_FIELD_COUNT * buses.size, patches)
    fields, energized_size = template[len(links) :], ENERGIZED_FIELD_COUNT * len(energized)
    for row in range(len(energized)):
        for field in range(ENERGIZED_FIELD_COUNT):
            _set_energization_field(energized[row], field, fields[np.uint64(field * len(energized) + row)])
    fields = fields[energized_size:]
    for row in range(len(breakers)):
        _set_breaker_field(breakers[row], 0, times[0, row])
        _set_breaker_field(breakers[row], 1, times[1, row] - times[0, row] // _MS_PER_AGE_STEP)
        for field in range(BREAKER_STATUS_COUNT):
            _set_breaker_field(breakers[row], 2 + field, fields[np.uint64(field * len(breakers) + row)])
    offset = ANALOG_FIELD_COUNT * len(links)
    target = -offset
    for patch in range(0, len(patches) - 1, 2):
        target += patches[patch]
        if not -offset <= target < energized_size + (2 + BREAKER_STATUS_COUNT) * len(breakers):
            return False
        if target >= energized_size:
            field, row = divmod(target - energized_size, len(breakers))
            _set_breaker_field(breakers[row], field, patches[patch + 1])
        elif target >= 0:
            field, row = divmod(target, len(energized))
            _set_energization_field(energized[row], field, patches[patch + 1])
    return True
