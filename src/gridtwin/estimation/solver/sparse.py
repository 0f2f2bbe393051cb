"""Block-sparse Cholesky factorization of an area's gain matrix, with rank detection and selected inversion.

A pivot below its threshold marks an unknown that the readings do not determine. That unknown is held fixed in the
step, which leaves every determined value and variance exact. In the probe columns it takes a large random value
instead, so that each probe solution is a random vector of the null space.
"""

import math

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, RecordArray
from gridtwin.columns import add_unordered, keep_largest
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_entry,
    compile_helper,
    compile_inline,
    make_unsigned,
    widen_integer,
)
from gridtwin.estimation.network.layout import PROBE_COUNT, SIDE_COUNT, Structure, Tables
from gridtwin.estimation.parameters import (
    MAX_REMOVED_LEVERAGE,
    MIN_EFFECT_SIGMAS,
    RANK_PIVOT_RATIO,
    REMOVED_WEIGHT_RATIO,
    ROUNDING_RATIO,
)
from gridtwin.estimation.solver.lanes import (
    Lanes,
    broadcast_value,
    load_half,
    load_lanes,
    multiply_blocks,
    pack_lanes,
    shuffle_lanes,
    store_half,
    store_lanes,
    transpose_block,
    unpack_lanes,
)


@compile_helper
def compute_probe(pivot: float, scale: float, unknown: int, side: int) -> float:
    """Return the value of an undetermined `unknown` in probe `side`.

    A weakly determined unknown moves by about its sigma. An undetermined one moves as far as the rounding errors of
    gain entries of size `scale` permit without disturbing determined values.
    """
    amplitude = min(max(3e15 / max(scale, 1.0), 3.0), 1e4)
    if pivot > ROUNDING_RATIO * scale:
        amplitude = min(amplitude, 1 / math.sqrt(pivot))
    mixed = (unknown * 2654435761 + side * 40503 + 12345) & 0x7FFFFFFF
    mixed = ((mixed ^ (mixed >> 15)) * 1103515245) & 0x7FFFFFFF
    mixed = ((mixed ^ (mixed >> 13)) * 1664525) & 0x7FFFFFFF
    uniform = (mixed >> 7) / 2.0**24 - 0.5
    return amplitude * (math.copysign(0.5, uniform) + 2 * uniform)


@compile_inline
def _subtract_product(target: Lanes, a: Lanes, b: Lanes) -> Lanes:
    first = shuffle_lanes(a, "0022") * shuffle_lanes(b, "0101")
    return target - first - shuffle_lanes(a, "1133") * shuffle_lanes(b, "2323")


@compile_inline
def _load_sides(sides: FloatArray, variable: int) -> tuple[Lanes, Lanes]:
    """Return a variable's two unknowns, each in all right-hand sides."""
    return load_lanes(sides, 2 * variable), load_lanes(sides, 2 * variable + 1)


@compile_inline
def _store_sides(sides: FloatArray, variable: int, first: Lanes, second: Lanes) -> None:
    store_lanes(sides, 2 * variable, first)
    store_lanes(sides, 2 * variable + 1, second)


@compile_inline
def _broadcast_block(blocks: FloatArray, index: int) -> tuple[Lanes, Lanes, Lanes, Lanes]:
    row = blocks[np.uint64(index)]
    return broadcast_value(row[0]), broadcast_value(row[1]), broadcast_value(row[2]), broadcast_value(row[3])


@compile_inline
def _get_item(indices: IndexArray, position: int) -> int:
    """Spares the test for a negative position."""
    return widen_integer(indices[np.uint64(position)])


@compile_entry
def assemble_gain(tables: Tables, structure: Structure) -> None:
    """Set `factor` to H' W H and the first right-hand side to H' W (z - h)."""
    rows, values = tables.rows, tables.values
    jacobian, gain, forward, pairs = structure.jacobian, structure.factor, structure.forward, structure.pairs
    entry_start, entry_variable, pair_start = structure.entry_start, structure.entry_variable, structure.pair_start
    for block in range(len(gain)):
        store_lanes(gain, block, broadcast_value(0.0))
    for unknown in range(2 * len(forward)):
        store_lanes(forward, unknown, broadcast_value(0.0))
    for element in range(structure.element_count):
        first, second = rows[np.uint64(2 * element)], rows[np.uint64(2 * element + 1)]
        w0, w1 = first.weight, second.weight
        if w0 == 0.0 and w1 == 0.0:
            continue
        r0 = w0 * (first.measured - values[np.uint64(2 * element)])
        r1 = w1 * (second.measured - values[np.uint64(2 * element + 1)])
        weights, mismatches = pack_lanes(w0, w0, w1, w1), pack_lanes(r0, r0, r1, r1)
        for entry in range(_get_item(entry_start, element), _get_item(entry_start, element + 1)):
            variable, products = (
                make_unsigned(_get_item(entry_variable, entry)),
                load_lanes(jacobian, entry) * mismatches,
            )
            y0, y1, _, _ = unpack_lanes(products + shuffle_lanes(products, "2301"))
            forward[variable, 0, 0] += y0
            forward[variable, 1, 0] += y1
        for pair in range(
            make_unsigned(_get_item(pair_start, element)), make_unsigned(_get_item(pair_start, element + 1))
        ):
            a, b = load_lanes(jacobian, pairs[pair, 0]) * weights, load_lanes(jacobian, pairs[pair, 1])
            block = pairs[pair, 2]
            store_lanes(gain, block, load_lanes(gain, block) + multiply_blocks(transpose_block(a), b))


@compile_helper
def _prescribe_probes(structure: Structure, column: int, part: int, pivot: float, scale: float) -> None:
    """Give an undetermined unknown its probe values, and move their products to the right-hand sides."""
    factor, forward, block_row = structure.factor, structure.forward, structure.block_row
    for side in range(1, 1 + PROBE_COUNT):
        probe = compute_probe(pivot, scale, 2 * structure.variable_slot[column] + part, side)
        structure.prescribed[column, part, side] = probe
        for block in range(structure.column_start[column], structure.column_start[column + 1]):
            forward[block_row[block], 0, side] -= factor[block, part] * probe
            forward[block_row[block], 1, side] -= factor[block, 2 + part] * probe


@compile_entry
def factorize_gain(tables: Tables, structure: Structure, damping: float) -> float:
    """Eliminate the interior variables in place, with forward substitution, and return the boundary's entry scale.

    A diagonal block then holds T, the inverse of its Cholesky factor; boundary columns hold the Schur complement.
    A positive `damping` adds that multiple of each pivot threshold to the diagonal instead of detecting the rank.
    """
    factor, forward, scales = structure.factor, structure.forward, structure.scales
    column_start, block_row, targets = structure.column_start, structure.block_row, structure.targets
    for column in range(len(scales)):
        diagonal = make_unsigned(column_start[column])
        scales[column] = max(factor[diagonal, 0], factor[diagonal, 3])
        _store_sides(structure.prescribed, column, broadcast_value(0.0), broadcast_value(0.0))
    cursor = 0
    for column in range(structure.interior_count):
        diagonal, stop, scale = _get_item(column_start, column), _get_item(column_start, column + 1), scales[column]
        threshold = tables.min_pivots[make_unsigned(structure.variable_slot[column])]
        shift = damping * threshold
        threshold = max(RANK_PIVOT_RATIO * threshold if damping == 0.0 else 0.0, ROUNDING_RATIO * scale)
        d0, _, coupling, d3 = unpack_lanes(load_lanes(factor, diagonal))
        major = 0 if d0 >= d3 else 1
        major_pivot, minor_pivot = (d3 + shift, d0 + shift) if major else (d0 + shift, d3 + shift)
        major_inverse = multiplier = minor_inverse = 0.0
        if major_pivot > threshold:
            major_inverse, multiplier = 1 / math.sqrt(major_pivot), coupling / major_pivot
            minor_pivot -= multiplier * coupling
        else:
            _prescribe_probes(structure, column, major, major_pivot, scale)
        if minor_pivot > threshold:
            minor_inverse = 1 / math.sqrt(minor_pivot)
        else:
            _prescribe_probes(structure, column, 1 - major, minor_pivot, scale)
        inverse = pack_lanes(major_inverse, 0.0, -multiplier * minor_inverse, minor_inverse)
        inverse = shuffle_lanes(inverse, "1032") if major else inverse
        store_lanes(factor, diagonal, inverse)
        (t0, t1, t2, t3), (y0, y1) = _broadcast_block(factor, diagonal), _load_sides(forward, column)
        y0, y1 = t0 * y0 + t1 * y1, t2 * y0 + t3 * y1
        _store_sides(forward, column, y0, y1)
        for block in range(diagonal + 1, stop):
            store_lanes(factor, block, multiply_blocks(load_lanes(factor, block), transpose_block(inverse)))
        for block in range(diagonal + 1, stop):
            row = _get_item(block_row, block)
            (b0, b1, b2, b3), (x0, x1) = _broadcast_block(factor, block), _load_sides(forward, row)
            _store_sides(forward, row, x0 - b0 * y0 - b1 * y1, x1 - b2 * y0 - b3 * y1)
            square = max(factor[np.uint64(block), 0] ** 2, factor[np.uint64(block), 2] ** 2)
            cancelled = scale * min(major_inverse * major_inverse * square, 1.0)
            scales[np.uint64(row)] = max(scales[np.uint64(row)], cancelled)
            transposed, shift_index = transpose_block(load_lanes(factor, block)), cursor - block
            for other in range(block, stop):
                target = _get_item(targets, shift_index + other)
                difference = _subtract_product(load_lanes(factor, target), load_lanes(factor, other), transposed)
                store_lanes(factor, target, difference)
            cursor += stop - block
    boundary_scale = 0.0
    for column in range(structure.interior_count, len(scales)):
        boundary_scale = max(boundary_scale, scales[column])
    return boundary_scale


@compile_entry
def substitute_backward(structure: Structure) -> None:
    """Complete `solution`, whose boundary variables are given."""
    factor, solution, column_start = structure.factor, structure.solution, structure.column_start
    for column in range(structure.interior_count - 1, -1, -1):
        diagonal, (y0, y1) = _get_item(column_start, column), _load_sides(structure.forward, column)
        for block in range(_get_item(column_start, column + 1) - 1, diagonal, -1):
            a0, a1, a2, a3 = _broadcast_block(factor, block)
            x0, x1 = _load_sides(solution, _get_item(structure.block_row, block))
            y0, y1 = y0 - (a0 * x0 + a2 * x1), y1 - (a1 * x0 + a3 * x1)
        (t0, t1, t2, t3), (p0, p1) = _broadcast_block(factor, diagonal), _load_sides(structure.prescribed, column)
        _store_sides(solution, column, p0 + t0 * y0 + t2 * y1, p1 + t1 * y0 + t3 * y1)


@compile_inline
def _fold_transposed_product(upper: Lanes, lower: Lanes) -> Lanes:
    """Return A' B from the products of B with the lanes "0022" and with the lanes "1133" of A, or from their sums."""
    p0, p1, _, _ = unpack_lanes(upper + shuffle_lanes(upper, "2301"))
    _, _, p2, p3 = unpack_lanes(lower + shuffle_lanes(lower, "2301"))
    return pack_lanes(p0, p1, p2, p3)


@compile_inline
def _invert_on_pattern(structure: Structure) -> None:
    """Complete `covariance` from its boundary block (Takahashi)."""
    factor, covariance, unit = structure.factor, structure.covariance, structure.unit
    column_start, targets, zero = structure.column_start, structure.targets, broadcast_value(0.0)
    column_cursor = len(targets)
    for column in range(structure.interior_count - 1, -1, -1):
        diagonal, stop = _get_item(column_start, column), _get_item(column_start, column + 1)
        inverse = load_lanes(factor, diagonal)
        for block in range(diagonal + 1, stop):
            store_lanes(unit, block - diagonal, multiply_blocks(load_lanes(factor, block), inverse))
            store_lanes(covariance, block, zero)
        column_cursor -= (stop - diagonal) * (stop - diagonal - 1) >> 1
        cursor, own = column_cursor, multiply_blocks(transpose_block(inverse), inverse)
        for block in range(diagonal + 1, stop):
            multiplier, row_variance = (
                load_lanes(unit, block - diagonal),
                load_lanes(covariance, _get_item(targets, cursor)),
            )
            upper, lower = (
                shuffle_lanes(row_variance, "0022") * multiplier,
                shuffle_lanes(row_variance, "1133") * multiplier,
            )
            shift = cursor - block
            for other in range(block + 1, stop):
                known, other_multiplier = (
                    load_lanes(covariance, _get_item(targets, shift + other)),
                    load_lanes(unit, other - diagonal),
                )
                store_lanes(covariance, other, _subtract_product(load_lanes(covariance, other), known, multiplier))
                upper += shuffle_lanes(known, "0022") * other_multiplier
                lower += shuffle_lanes(known, "1133") * other_multiplier
            result = load_lanes(covariance, block) - _fold_transposed_product(upper, lower)
            store_lanes(covariance, block, result)
            own -= multiply_blocks(transpose_block(multiplier), result)
            cursor += stop - block
        store_lanes(covariance, diagonal, shuffle_lanes(own, "0113"))


@compile_entry
def compute_variances(tables: Tables, structure: Structure, is_global: bool) -> None:
    """Complete `covariance` on the factor's pattern, from its boundary block, and set each row's variance."""
    _invert_on_pattern(structure)
    rows, jacobian, pairs, pair_start = tables.rows, structure.jacobian, structure.pairs, structure.pair_start
    basis = tables.variance_basis
    for element in range(structure.element_count):
        sums = broadcast_value(0.0)
        for pair in range(
            make_unsigned(_get_item(pair_start, element)), make_unsigned(_get_item(pair_start, element + 1))
        ):
            product = multiply_blocks(
                load_lanes(jacobian, pairs[pair, 0]), load_lanes(structure.covariance, pairs[pair, 2])
            )
            sums += product * (load_lanes(jacobian, pairs[pair, 1]) * broadcast_value(structure.pair_counts[pair]))
        first, _, second, _ = unpack_lanes(sums + shuffle_lanes(sums, "1032"))
        for index, variance in ((np.uint64(2 * element), first), (np.uint64(2 * element + 1), second)):
            # The merge tree can amplify rounding errors until a variance is negative. The error then bounds it.
            rows[index].variance = abs(variance) if is_global else max(variance, 0.0)
            if is_global:
                basis[index].weight, basis[index].variance = rows[index].weight, abs(variance)


@compile_entry
def measure_weight_change(tables: Tables) -> float:
    """Return the largest relative change in a row's variance that its weight has caused since `variance_basis`."""
    rows, basis, first_current_row = tables.rows, tables.variance_basis, 2 * tables.current_start
    largest = removed_active = removed_reactive = 0.0
    for index in range(2 * tables.link_start):
        row, weight, variance = rows[index], basis[index].weight, basis[index].variance
        # P and angles barely check Q and magnitudes, and a current is never a flow's only evidence.
        is_removed = (row.weight < REMOVED_WEIGHT_RATIO * weight) & (index < first_current_row)
        removed_active = add_unordered(removed_active, weight * variance if is_removed & (index & 1 == 0) else 0.0)
        removed_reactive = add_unordered(removed_reactive, weight * variance if is_removed & (index & 1 == 1) else 0.0)
        largest = keep_largest(largest, abs(row.weight - weight) * (variance + (row.excess if weight == 0 else 0.0)))
    return math.inf if max(removed_active, removed_reactive) > MAX_REMOVED_LEVERAGE else largest


@compile_inline
def is_effect_significant(row: RecordArray, effect: float) -> bool:
    return bool(effect * effect > MIN_EFFECT_SIGMAS**2 * row["variance"] + 1e-18)


@compile_inline
def _project_row(tables: Tables, index: int, changes: Lanes) -> None:
    row, (step, first_probe, second_probe, effect) = tables.rows[np.uint64(index)], unpack_lanes(changes)
    tables.is_critical[np.uint64(index)] = is_effect_significant(row, effect)
    row.residual = row.measured - tables.values[np.uint64(index)] - step
    row.excess = 0.5 * (first_probe * first_probe + second_probe * second_probe)


@compile_entry
def project_solution(tables: Tables, structure: Structure) -> None:
    """Set each row's `residual` after the step, its `excess` from the probes, and `is_critical`."""
    entry_start = structure.entry_start
    for element in range(structure.element_count):
        first = second = broadcast_value(0.0)
        for entry in range(_get_item(entry_start, element), _get_item(entry_start, element + 1)):
            j0, j1, j2, j3 = _broadcast_block(structure.jacobian, entry)
            x0, x1 = _load_sides(structure.solution, _get_item(structure.entry_variable, entry))
            first, second = first + j0 * x0 + j1 * x1, second + j2 * x0 + j3 * x1
        _project_row(tables, 2 * element, first)
        _project_row(tables, 2 * element + 1, second)


@compile_inline
def _add_product(vector: FloatArray, index: int, block: Lanes, pair: Lanes) -> None:
    """Add `block` times `pair` to the pair `index` of `vector`."""
    product = shuffle_lanes(block, "0202") * shuffle_lanes(pair, "0000") + shuffle_lanes(block, "1313") * shuffle_lanes(
        pair, "1111"
    )
    store_half(vector, 2 * index, load_half(vector, 2 * index) + product)


@compile_inline
def _sum_halves(lanes: Lanes) -> Lanes:
    return lanes + shuffle_lanes(lanes, "2301")


@compile_allocating
def multiply_covariance(structure: Structure, row_factors: FloatArray, product: FloatArray) -> None:
    """Set `product` to H G^-1 H' `row_factors`, with the whole grid's gain matrix G and the area's rows H."""
    factor, covariance, jacobian = structure.factor, structure.covariance, structure.jacobian
    column_start, block_row, zero = structure.column_start, structure.block_row, broadcast_value(0.0)
    entry_start, entry_variable = structure.entry_start, structure.entry_variable
    variable_count, interior_count = len(column_start) - 1, structure.interior_count
    vector, result = np.zeros(2 * variable_count), np.zeros(2 * variable_count)
    for element in range(structure.element_count):
        if row_factors[np.uint64(2 * element)] != 0.0 or row_factors[np.uint64(2 * element + 1)] != 0.0:
            for entry in range(_get_item(entry_start, element), _get_item(entry_start, element + 1)):
                block = transpose_block(load_lanes(jacobian, entry))
                _add_product(vector, _get_item(entry_variable, entry), block, load_half(row_factors, 2 * element))
    for column in range(interior_count):
        if vector[np.uint64(2 * column)] != 0.0 or vector[np.uint64(2 * column + 1)] != 0.0:
            diagonal, pair = _get_item(column_start, column), load_half(vector, 2 * column)
            store_half(vector, 2 * column, zero)
            _add_product(vector, column, load_lanes(factor, diagonal), pair)
            negated = zero - load_half(vector, 2 * column)
            for index in range(diagonal + 1, _get_item(column_start, column + 1)):
                _add_product(vector, _get_item(block_row, index), load_lanes(factor, index), negated)
    for column in range(interior_count, variable_count):
        diagonal, pair, sums = _get_item(column_start, column), load_half(vector, 2 * column), zero
        _add_product(result, column, load_lanes(covariance, diagonal), pair)
        for row in range(column + 1, variable_count):
            block = load_lanes(covariance, diagonal + row - column)
            _add_product(result, row, block, pair)
            sums += block * shuffle_lanes(load_half(vector, 2 * row), "0011")
        store_half(result, 2 * column, load_half(result, 2 * column) + _sum_halves(sums))
    for column in range(interior_count - 1, -1, -1):
        diagonal, sums = _get_item(column_start, column), zero
        for index in range(_get_item(column_start, column + 1) - 1, diagonal, -1):
            sums += load_lanes(factor, index) * shuffle_lanes(
                load_half(result, 2 * _get_item(block_row, index)), "0011"
            )
        pair = load_half(vector, 2 * column) - _sum_halves(sums)
        store_half(result, 2 * column, _sum_halves(load_lanes(factor, diagonal) * shuffle_lanes(pair, "0011")))
    for element in range(structure.element_count):
        sums = zero
        for entry in range(_get_item(entry_start, element), _get_item(entry_start, element + 1)):
            sums += load_lanes(jacobian, entry) * load_half(result, 2 * _get_item(entry_variable, entry))
        store_half(product, 2 * element, shuffle_lanes(sums, "0202") + shuffle_lanes(sums, "1313"))


@compile_entry
def export_boundary(structure: Structure, offsets: FloatArray, scale: float, information: FloatArray) -> bool:
    """Write `BoundaryBlock.information`, given the point's `offsets` from the shared base. Return if it is finite."""
    factor, forward, column_start = structure.factor, structure.forward, structure.column_start
    first, count = structure.interior_count, len(offsets)
    size = 2 * count
    for side in range(SIDE_COUNT):
        for unknown in range(size):
            information[side * size + unknown] = forward[first + unknown // 2, unknown % 2, side]
    cursor = SIDE_COUNT * size
    for column in range(count):
        diagonal, length = widen_integer(column_start[first + column]), count - column
        upper, lower = information[cursor : cursor + 2 * length], information[cursor + 2 * length - 1 :]
        sides, (x0, x1) = information[2 * column : size], (offsets[column, 0], offsets[column, 1])
        blocks, others = factor[diagonal : diagonal + length], offsets[column:]
        d0, _, d2, d3 = unpack_lanes(load_lanes(blocks, 0))
        y0, y1 = d0 * x0 + d2 * x1, d2 * x0 + d3 * x1
        upper[0], upper[1], lower[1] = d0, d2, d3
        for row in range(1, length):
            a0, a1, a2, a3 = blocks[row, 0], blocks[row, 1], blocks[row, 2], blocks[row, 3]
            even, odd = np.uint64(2 * row), np.uint64(2 * row + 1)
            upper[even], upper[odd], lower[even], lower[odd] = a0, a2, a1, a3
            y0, y1 = y0 + (a0 * others[row, 0] + a2 * others[row, 1]), y1 + (a1 * others[row, 0] + a3 * others[row, 1])
            sides[even] += a0 * x0 + a1 * x1
            sides[odd] += a2 * x0 + a3 * x1
        sides[0] += y0
        sides[1] += y1
        cursor += 4 * length - 1
    information[cursor] = scale
    total = scale
    for unknown in range(SIDE_COUNT * size):
        total += information[unknown]
    return math.isfinite(total)


@compile_entry
def import_boundary(structure: Structure, offsets: FloatArray, result: FloatArray, has_covariance: bool) -> None:
    """Read `BoundaryBlock.result` into `solution` and, if `has_covariance`, into `covariance`."""
    covariance, solution, column_start = structure.covariance, structure.solution, structure.column_start
    first, size = structure.interior_count, 2 * len(offsets)
    cursor = SIDE_COUNT * size
    for unknown in range(size):
        column, part = unknown // 2, unknown % 2
        for side in range(SIDE_COUNT):
            solution[first + column, part, side] = result[side * size + unknown]
        solution[first + column, part, 0] -= offsets[column, part]
    for column in range(len(offsets) if has_covariance else 0):
        diagonal, length = widen_integer(column_start[first + column]), len(offsets) - column
        upper, lower = result[cursor : cursor + 2 * length], result[cursor + 2 * length - 1 :]
        store_lanes(covariance, diagonal, pack_lanes(upper[0], upper[1], upper[1], lower[1]))
        for row in range(1, length):
            even, odd = np.uint64(2 * row), np.uint64(2 * row + 1)
            store_lanes(covariance, diagonal + row, pack_lanes(upper[even], lower[even], upper[odd], lower[odd]))
        cursor += 4 * length - 1
