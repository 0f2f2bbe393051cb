"""Elimination order and symbolic factorization of an area's gain matrix."""

import heapq
import itertools

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.estimation.compilation import compile_allocating, compile_helper, widen_integer
from gridtwin.estimation.network.layout import FLOW_NONE, FLOW_OWN, SIDE_COUNT, Structure, Tables
from gridtwin.estimation.solver.tiles import allocate_aligned

_identifiers = itertools.count()


@compile_helper
def _append_unmarked(source: IndexArray, marks: IndexArray, stamp: int, output: IndexArray, count: int) -> int:
    """Append the items of `source` whose mark is not `stamp` to `output[:count]`, mark them, and return the count."""
    for item in source:
        if marks[item] != stamp:
            marks[item] = stamp
            output[count] = item
            count += 1
    return count


@compile_allocating
def order_buses(tables: Tables, boundary_buses: IndexArray) -> IndexArray:
    """Return the buses in minimum-degree order, followed by `boundary_buses` in their given order."""
    buses, ends, incident = tables.buses, tables.ends, tables.incident_ends
    bus_count = len(buses)
    far_bus = np.empty(len(incident), np.int32)
    for position in range(len(incident)):
        far_bus[position] = ends[incident[position]].far_bus
    marks = np.full(bus_count, -1, np.int32)
    buffer = np.empty(bus_count, np.int32)
    # An injection couples all neighbours of its bus, so the gain graph joins buses at a distance of up to two.
    adjacency = []
    for bus in range(bus_count):
        marks[bus] = bus
        near = far_bus[buses[bus].incident_start : buses[bus].incident_stop]
        count = _append_unmarked(near, marks, bus, buffer, 0)
        for neighbour in near:
            if neighbour < tables.own_count:
                second = far_bus[buses[neighbour].incident_start : buses[neighbour].incident_stop]
                count = _append_unmarked(second, marks, bus, buffer, count)
        adjacency.append(buffer[:count].copy())
    is_pending = np.ones(bus_count, np.bool_)
    order = np.empty(bus_count, np.int32)
    interior_count = bus_count - len(boundary_buses)
    for position in range(len(boundary_buses)):
        is_pending[boundary_buses[position]] = False
        order[interior_count + position] = boundary_buses[position]
    heap = [len(adjacency[bus]) * bus_count + bus for bus in range(bus_count)]
    heapq.heapify(heap)
    stamp = bus_count
    position = 0
    while position < interior_count:
        degree, bus = divmod(heapq.heappop(heap), bus_count)
        if not is_pending[bus] or degree != len(adjacency[bus]):
            continue
        is_pending[bus] = False
        order[position] = bus
        position += 1
        for neighbour in adjacency[bus]:
            if is_pending[neighbour]:
                stamp += 1
                marks[bus] = marks[neighbour] = stamp
                count = _append_unmarked(adjacency[neighbour], marks, stamp, buffer, 0)
                count = _append_unmarked(adjacency[bus], marks, stamp, buffer, count)
                adjacency[neighbour] = buffer[:count].copy()
                heapq.heappush(heap, count * bus_count + neighbour)
        adjacency[bus] = buffer[:0]
    return order


@compile_allocating
def _list_entries(tables: Tables, bus_order: IndexArray) -> tuple[IndexArray, IndexArray, IndexArray]:
    """Return `variable_slot`, `entry_start` and `entry_variable`. Each element's first entry is its own bus."""
    buses, ends, source = tables.buses, tables.ends, tables.flow_source
    bus_count, end_count = len(buses), len(ends)
    slot_variable = np.empty(bus_count + end_count, np.int32)
    variable_slot = np.empty(bus_count + end_count, np.int32)
    link_count = 0
    for end in range(end_count):
        if source[end] == FLOW_OWN:
            variable_slot[link_count] = bus_count + end
            link_count += 1
    for position in range(bus_count):
        variable_slot[link_count + position] = bus_order[position]
    for variable in range(link_count + bus_count):
        slot_variable[variable_slot[variable]] = variable
    second = np.empty(end_count, np.int32)
    for end in range(end_count):
        flow_slot = bus_count + (end if source[end] == FLOW_OWN else end ^ 1)
        second[end] = slot_variable[ends[end].far_bus if source[end] == FLOW_NONE else flow_slot]
    start = np.zeros(tables.link_start + link_count + 1, np.int32)
    for bus in range(bus_count):
        start[bus + 1] = 1
    for bus in range(tables.own_count):
        start[tables.injection_start + bus + 1] = 1 + buses[bus].incident_stop - buses[bus].incident_start
    for element in range(len(start) - 1):
        if element >= tables.flow_start:
            start[element + 1] = 2 if element < tables.link_start else 3
        start[element + 1] += start[element]
    variables = np.empty(start[-1], np.int32)
    for bus in range(bus_count):
        variables[bus] = slot_variable[bus]
    for bus in range(tables.own_count):
        entry = start[tables.injection_start + bus]
        variables[entry] = slot_variable[bus]
        for position in range(buses[bus].incident_start, buses[bus].incident_stop):
            entry += 1
            variables[entry] = second[tables.incident_ends[position]]
    for end in range(end_count):
        for element in (tables.flow_start + end, widen_integer(ends[end].current_element)):
            if element >= 0:
                variables[start[element]] = slot_variable[ends[end].bus]
                variables[start[element] + 1] = second[end]
    for link in range(link_count):
        entry, link_end = start[tables.link_start + link], ends[variable_slot[link] - bus_count]
        variables[entry] = slot_variable[link_end.bus]
        variables[entry + 1] = link
        variables[entry + 2] = slot_variable[link_end.far_bus]
    return variable_slot[: link_count + bus_count].copy(), start, variables


@compile_allocating
def analyze_pattern(
    entry_start: IndexArray, entry_variable: IndexArray, variable_count: int, interior_count: int
) -> tuple[IndexArray, IndexArray, IndexArray, IndexArray, IndexArray, IndexArray]:
    """Return `pair_start`, `pairs`, `column_start`, `block_row`, `update_start` and `updates`."""
    element_count = len(entry_start) - 1
    capacity = 0
    for element in range(element_count):
        capacity += (entry_start[element + 1] - entry_start[element]) ** 2
    pairs = np.empty((capacity, 3), np.int32)
    pair_start = np.zeros(element_count + 1, np.int32)
    # The pairs of each gain row form a linked list.
    row_head = np.full(variable_count, -1, np.int32)
    next_pair = np.empty(capacity, np.int32)
    count = 0
    for element in range(element_count):
        for first in range(entry_start[element], entry_start[element + 1]):
            for second in range(entry_start[element], entry_start[element + 1]):
                if entry_variable[first] >= entry_variable[second]:
                    pairs[count, 0], pairs[count, 1] = first, second
                    next_pair[count] = row_head[entry_variable[first]]
                    row_head[entry_variable[first]] = count
                    count += 1
        pair_start[element + 1] = count

    # A factor row's pattern is the union of the elimination tree's paths from the gain row's entries.
    # The first pass counts blocks, and the second stores them.
    parent = np.full(variable_count, -1, np.int32)
    column_start = np.zeros(variable_count + 1, np.int32)
    update_start = np.zeros(variable_count + 1, np.int32)
    block_row = np.empty(0, np.int32)
    updates = np.empty((0, 2), np.int32)
    for is_storing in (False, True):
        cursor = column_start.copy()
        marks = np.full(variable_count, -1, np.int32)
        update_count = 0
        for row in range(variable_count):
            for column in range(min(row, interior_count), row + 1):
                marks[column] = row
                if is_storing:
                    block_row[cursor[column]] = row
                cursor[column] += 1
            pair = row_head[row]
            while pair >= 0:
                column = entry_variable[pairs[pair, 1]]
                while marks[column] != row:
                    marks[column] = row
                    if parent[column] < 0:
                        parent[column] = row
                    if is_storing:
                        block_row[cursor[column]] = row
                        updates[update_count, 0], updates[update_count, 1] = cursor[column], column
                    cursor[column] += 1
                    update_count += 1
                    column = parent[column]
                pairs[pair, 2] = cursor[entry_variable[pairs[pair, 1]]] - 1
                pair = next_pair[pair]
            update_start[row + 1] = update_count
        if not is_storing:
            for column in range(variable_count):
                column_start[column + 1] = column_start[column] + cursor[column]
            block_row = np.empty(column_start[-1], np.int32)
            updates = np.empty((update_count, 2), np.int32)
    return pair_start, pairs[:count].copy(), column_start, block_row, update_start, updates


@compile_allocating
def list_targets(column_start: IndexArray, block_row: IndexArray, column_count: int) -> tuple[IndexArray, IndexArray]:
    """Return `Pattern.target_start` and `Pattern.targets` for the first `column_count` columns."""
    target_start = np.zeros(column_start[column_count] + 1, np.int32)
    for column in range(column_count):
        target_start[column_start[column] + 1] = target_start[column_start[column]]
        for block in range(column_start[column] + 1, column_start[column + 1]):
            target_start[block + 1] = target_start[block] + column_start[column + 1] - block
    targets = np.empty(target_start[-1], np.int32)
    for block in range(column_start[column_count]):
        target = column_start[block_row[block]]
        for offset in range(target_start[block + 1] - target_start[block]):
            while block_row[target] != block_row[block + offset]:
                target += 1
            targets[target_start[block] + offset] = target
    return target_start, targets


def create_structure(tables: Tables, bus_order: IndexArray, boundary_count: int) -> Structure:
    """Analyze the gain matrix for `tables.flow_source`; the last `boundary_count` buses form a dense block."""
    variable_slot, entry_start, entry_variable = _list_entries(tables, bus_order)
    variable_count, interior_count = len(variable_slot), len(variable_slot) - boundary_count
    pair_start, pairs, column_start, block_row, *_ = analyze_pattern(
        entry_start, entry_variable, variable_count, interior_count
    )
    return Structure(
        identifier=next(_identifiers),
        interior_count=interior_count,
        element_count=len(entry_start) - 1,
        variable_slot=variable_slot,
        entry_start=entry_start,
        entry_variable=entry_variable,
        pair_start=pair_start,
        pairs=pairs,
        column_start=column_start,
        block_row=block_row,
        targets=list_targets(column_start, block_row, interior_count)[1],
        pair_counts=np.add(entry_variable[pairs[:, 0]] != entry_variable[pairs[:, 1]], 1, dtype=np.float32),
        jacobian=allocate_aligned(len(entry_variable), 4),
        factor=allocate_aligned(len(block_row), 4),
        covariance=allocate_aligned(len(block_row), 4),
        forward=allocate_aligned(variable_count, 2, SIDE_COUNT),
        prescribed=allocate_aligned(variable_count, 2, SIDE_COUNT),
        solution=allocate_aligned(variable_count, 2, SIDE_COUNT),
        scales=np.zeros(variable_count),
        unit=allocate_aligned(variable_count + 1, 4),
    )
