"""Block-sparse Cholesky factorization of an area's gain matrix, with rank detection and selected inversion.

A pivot below its threshold marks an unknown that the readings do not determine. That unknown is held fixed in the
step, which leaves every determined value and variance exact. In the probe columns it takes a large random value
instead, so that each probe solution is a random vector of the null space.
"""

import math

import numpy as np

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_allocating_helper,
    compile_entry,
    compile_helper,
    compile_inline,
    make_unsigned,
)
from gridtwin.estimation.network.layout import CRITICAL_SIDE, PROBE_COUNT, SIDE_COUNT, Structure, Tables
from gridtwin.estimation.parameters import (
    MAX_REMOVED_LEVERAGE,
    MIN_EFFECT_SIGMAS,
    RANK_PIVOT_RATIO,
    REMOVED_WEIGHT_RATIO,
    ROUNDING_RATIO,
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


@compile_entry
def assemble_gain(tables: Tables, structure: Structure) -> None:
    """Set `factor` to H' W H and the first right-hand side to H' W (z - h)."""
    rows, values = tables.rows, tables.values
    jacobian, gain, forward, pairs = structure.jacobian, structure.factor, structure.forward, structure.pairs
    entry_start, entry_variable, pair_start = structure.entry_start, structure.entry_variable, structure.pair_start
    gain.fill(0.0)
    forward.fill(0.0)
    for element in range(structure.element_count):
        w0, w1 = rows[2 * element].weight, rows[2 * element + 1].weight
        if w0 == 0.0 and w1 == 0.0:
            continue
        r0 = w0 * (rows[2 * element].measured - values[2 * element])
        r1 = w1 * (rows[2 * element + 1].measured - values[2 * element + 1])
        for entry in range(make_unsigned(entry_start[element]), make_unsigned(entry_start[element + 1])):
            variable = make_unsigned(entry_variable[entry])
            forward[variable, 0, 0] += jacobian[entry, 0] * r0 + jacobian[entry, 2] * r1
            forward[variable, 1, 0] += jacobian[entry, 1] * r0 + jacobian[entry, 3] * r1
        for pair in range(make_unsigned(pair_start[element]), make_unsigned(pair_start[element + 1])):
            left, right, block = (
                make_unsigned(pairs[pair, 0]),
                make_unsigned(pairs[pair, 1]),
                make_unsigned(pairs[pair, 2]),
            )
            a0, a1, a2, a3 = (
                w0 * jacobian[left, 0],
                w0 * jacobian[left, 1],
                w1 * jacobian[left, 2],
                w1 * jacobian[left, 3],
            )
            b0, b1, b2, b3 = jacobian[right, 0], jacobian[right, 1], jacobian[right, 2], jacobian[right, 3]
            gain[block, 0] += a0 * b0 + a2 * b2
            gain[block, 1] += a0 * b1 + a2 * b3
            gain[block, 2] += a1 * b0 + a3 * b2
            gain[block, 3] += a1 * b1 + a3 * b3


@compile_allocating
def factorize_gain(tables: Tables, structure: Structure, damping: float) -> float:
    """Eliminate the interior variables in place, with forward substitution, and return the boundary's entry scale.

    A diagonal block then holds T, the inverse of its Cholesky factor; boundary columns hold the Schur complement.
    A positive `damping` adds that multiple of each pivot threshold to the diagonal instead of detecting the rank.
    """
    factor, forward, prescribed = structure.factor, structure.forward, structure.prescribed
    column_start, block_row = structure.column_start, structure.block_row
    update_start, updates = structure.update_start, structure.updates
    variable_count = len(column_start) - 1
    position = np.empty(variable_count, np.uint32)
    # For each variable, the largest gain entry cancelled in its pivot, and the inverse of that pivot.
    scales = np.empty((variable_count, 2))
    boundary_scale = 0.0
    prescribed.fill(0.0)
    for column in range(variable_count):
        diagonal, stop = make_unsigned(column_start[column]), make_unsigned(column_start[column + 1])
        for block in range(diagonal, stop):
            position[make_unsigned(block_row[block])] = block
        scale = max(factor[diagonal, 0], factor[diagonal, 3])
        for update in range(make_unsigned(update_start[column]), make_unsigned(update_start[column + 1])):
            first, source = make_unsigned(updates[update, 0]), make_unsigned(updates[update, 1])
            b0, b1, b2, b3 = factor[first, 0], factor[first, 1], factor[first, 2], factor[first, 3]
            scale = max(scale, scales[source, 0] * min(scales[source, 1] * max(b0 * b0, b2 * b2), 1.0))
            for side in range(SIDE_COUNT):
                y0, y1 = forward[source, 0, side], forward[source, 1, side]
                forward[column, 0, side] -= b0 * y0 + b1 * y1
                forward[column, 1, side] -= b2 * y0 + b3 * y1
            for block in range(first, make_unsigned(column_start[source + make_unsigned(1)])):
                target = position[make_unsigned(block_row[block])]
                a0, a1, a2, a3 = factor[block, 0], factor[block, 1], factor[block, 2], factor[block, 3]
                factor[target, 0] -= a0 * b0 + a1 * b1
                factor[target, 1] -= a0 * b2 + a1 * b3
                factor[target, 2] -= a2 * b0 + a3 * b1
                factor[target, 3] -= a2 * b2 + a3 * b3
        if column >= structure.interior_count:
            boundary_scale = max(boundary_scale, scale)
            continue

        threshold = tables.min_pivots[structure.variable_slot[column]]
        shift = damping * threshold
        threshold = max(RANK_PIVOT_RATIO * threshold if damping == 0.0 else 0.0, ROUNDING_RATIO * scale)
        major = 0 if factor[diagonal, 0] >= factor[diagonal, 3] else 1
        minor = 1 - major
        major_pivot, coupling = factor[diagonal, 3 * major] + shift, factor[diagonal, 2]
        minor_pivot = factor[diagonal, 3 * minor] + shift
        major_inverse = multiplier = minor_inverse = 0.0
        if major_pivot > threshold:
            major_inverse, multiplier = 1 / math.sqrt(major_pivot), coupling / major_pivot
            minor_pivot -= multiplier * coupling
        if minor_pivot > threshold:
            minor_inverse = 1 / math.sqrt(minor_pivot)
        scales[column, 0], scales[column, 1] = scale, major_inverse * major_inverse
        if major_inverse == 0.0 or minor_inverse == 0.0:
            unknown = 2 * structure.variable_slot[column]
            for side in range(1, 1 + PROBE_COUNT):
                if major_inverse == 0.0:
                    prescribed[column, major, side] = compute_probe(major_pivot, scale, unknown + major, side)
                if minor_inverse == 0.0:
                    prescribed[column, minor, side] = compute_probe(minor_pivot, scale, unknown + minor, side)
                p0, p1 = prescribed[column, 0, side], prescribed[column, 1, side]
                for block in range(diagonal, stop):
                    forward[block_row[block], 0, side] -= factor[block, 0] * p0 + factor[block, 1] * p1
                    forward[block_row[block], 1, side] -= factor[block, 2] * p0 + factor[block, 3] * p1
        factor[diagonal, major], factor[diagonal, minor] = major_inverse, 0.0
        factor[diagonal, 2 + major], factor[diagonal, 2 + minor] = -multiplier * minor_inverse, minor_inverse
        t0, t1, t2, t3 = factor[diagonal, 0], factor[diagonal, 1], factor[diagonal, 2], factor[diagonal, 3]
        for side in range(SIDE_COUNT):
            y0, y1 = forward[column, 0, side], forward[column, 1, side]
            forward[column, 0, side], forward[column, 1, side] = t0 * y0 + t1 * y1, t2 * y0 + t3 * y1
        for block in range(diagonal + make_unsigned(1), stop):
            a0, a1, a2, a3 = factor[block, 0], factor[block, 1], factor[block, 2], factor[block, 3]
            factor[block, 0], factor[block, 1] = a0 * t0 + a1 * t1, a0 * t2 + a1 * t3
            factor[block, 2], factor[block, 3] = a2 * t0 + a3 * t1, a2 * t2 + a3 * t3
    return boundary_scale


@compile_entry
def substitute_backward(structure: Structure) -> None:
    """Complete `solution`, whose boundary variables are given."""
    factor, forward, solution = structure.factor, structure.forward, structure.solution
    column_start, block_row, prescribed = structure.column_start, structure.block_row, structure.prescribed
    for column in range(structure.interior_count - 1, -1, -1):
        diagonal = make_unsigned(column_start[column])
        for side in range(SIDE_COUNT):
            y0, y1 = forward[column, 0, side], forward[column, 1, side]
            for block in range(diagonal + make_unsigned(1), make_unsigned(column_start[column + 1])):
                row = make_unsigned(block_row[block])
                x0, x1 = solution[row, 0, side], solution[row, 1, side]
                y0 -= factor[block, 0] * x0 + factor[block, 2] * x1
                y1 -= factor[block, 1] * x0 + factor[block, 3] * x1
            solution[column, 0, side] = (
                factor[diagonal, 0] * y0 + factor[diagonal, 2] * y1 + prescribed[column, 0, side]
            )
            solution[column, 1, side] = (
                factor[diagonal, 1] * y0 + factor[diagonal, 3] * y1 + prescribed[column, 1, side]
            )


@compile_allocating
def compute_variances(tables: Tables, structure: Structure, is_global: bool) -> None:
    """Complete `covariance` on the factor's pattern (Takahashi), from its boundary block; set each row's variance."""
    factor, covariance = structure.factor, structure.covariance
    column_start, block_row = structure.column_start, structure.block_row
    unit = np.empty((len(column_start), 4))
    one = make_unsigned(1)
    for column in range(structure.interior_count - 1, -1, -1):
        diagonal, stop = make_unsigned(column_start[column]), make_unsigned(column_start[column + 1])
        t0, t1, t2, t3 = factor[diagonal, 0], factor[diagonal, 1], factor[diagonal, 2], factor[diagonal, 3]
        for block in range(diagonal + one, stop):
            a0, a1, a2, a3 = factor[block, 0], factor[block, 1], factor[block, 2], factor[block, 3]
            offset = block - diagonal
            unit[offset, 0], unit[offset, 1] = a0 * t0 + a1 * t2, a0 * t1 + a1 * t3
            unit[offset, 2], unit[offset, 3] = a2 * t0 + a3 * t2, a2 * t1 + a3 * t3
            covariance[block, 0] = covariance[block, 1] = covariance[block, 2] = covariance[block, 3] = 0.0
        d0, d1, d3 = t0 * t0 + t2 * t2, t0 * t1 + t2 * t3, t1 * t1 + t3 * t3
        for block in range(diagonal + one, stop):
            row, offset = make_unsigned(block_row[block]), block - diagonal
            u0, u1, u2, u3 = unit[offset, 0], unit[offset, 1], unit[offset, 2], unit[offset, 3]
            source = row_diagonal = make_unsigned(column_start[row])
            z0, z1, z3 = covariance[source, 0], covariance[source, 1], covariance[source, 3]
            s0, s1 = covariance[block, 0] - z0 * u0 - z1 * u2, covariance[block, 1] - z0 * u1 - z1 * u3
            s2, s3 = covariance[block, 2] - z1 * u0 - z3 * u2, covariance[block, 3] - z1 * u1 - z3 * u3
            is_dense = row >= structure.interior_count
            for other in range(block + one, stop):
                if is_dense:
                    source = make_unsigned(row_diagonal + make_unsigned(block_row[other]) - row)
                else:
                    source = make_unsigned(source + one)
                    while block_row[source] != block_row[other]:
                        source = make_unsigned(source + one)
                z0, z1, z2, z3 = (
                    covariance[source, 0],
                    covariance[source, 1],
                    covariance[source, 2],
                    covariance[source, 3],
                )
                covariance[other, 0] -= z0 * u0 + z1 * u2
                covariance[other, 1] -= z0 * u1 + z1 * u3
                covariance[other, 2] -= z2 * u0 + z3 * u2
                covariance[other, 3] -= z2 * u1 + z3 * u3
                offset = other - diagonal
                v0, v1, v2, v3 = unit[offset, 0], unit[offset, 1], unit[offset, 2], unit[offset, 3]
                s0 -= z0 * v0 + z2 * v2
                s1 -= z0 * v1 + z2 * v3
                s2 -= z1 * v0 + z3 * v2
                s3 -= z1 * v1 + z3 * v3
            covariance[block, 0], covariance[block, 1], covariance[block, 2], covariance[block, 3] = s0, s1, s2, s3
            d0 -= u0 * s0 + u2 * s2
            d1 -= u0 * s1 + u2 * s3
            d3 -= u1 * s1 + u3 * s3
        covariance[diagonal, 0], covariance[diagonal, 3] = d0, d3
        covariance[diagonal, 1] = covariance[diagonal, 2] = d1

    rows, jacobian, pairs, pair_start = tables.rows, structure.jacobian, structure.pairs, structure.pair_start
    entry_variable = structure.entry_variable
    for element in range(structure.element_count):
        first = second = 0.0
        for pair in range(make_unsigned(pair_start[element]), make_unsigned(pair_start[element + 1])):
            left, right, block = (
                make_unsigned(pairs[pair, 0]),
                make_unsigned(pairs[pair, 1]),
                make_unsigned(pairs[pair, 2]),
            )
            count = 1.0 if entry_variable[left] == entry_variable[right] else 2.0
            z0, z1, z2, z3 = covariance[block, 0], covariance[block, 1], covariance[block, 2], covariance[block, 3]
            b0, b1, b2, b3 = jacobian[right, 0], jacobian[right, 1], jacobian[right, 2], jacobian[right, 3]
            first += count * (jacobian[left, 0] * (z0 * b0 + z1 * b1) + jacobian[left, 1] * (z2 * b0 + z3 * b1))
            second += count * (jacobian[left, 2] * (z0 * b2 + z1 * b3) + jacobian[left, 3] * (z2 * b2 + z3 * b3))
        # The merge tree can amplify rounding errors until a variance is negative. The error then bounds the variance.
        if is_global:
            first, second = abs(first), abs(second)
        rows[2 * element].variance, rows[2 * element + 1].variance = max(first, 0.0), max(second, 0.0)
        for index in range(2 * element, 2 * element + 2 * is_global):
            tables.variance_basis[index, 0], tables.variance_basis[index, 1] = rows[index].weight, rows[index].variance


@compile_entry
def measure_weight_change(tables: Tables) -> float:
    """Return the largest relative change in a row's variance that its weight has caused since `variance_basis`."""
    rows, basis = tables.rows, tables.variance_basis
    largest = removed_active = removed_reactive = 0.0
    for index in range(2 * tables.link_start):
        row, weight, variance = rows[index], basis[index, 0], basis[index, 1]
        # P and angles barely check Q and magnitudes, and a current is never a flow's only evidence.
        if row.weight < REMOVED_WEIGHT_RATIO * weight and index < 2 * tables.current_start:
            removed_active += weight * variance * (1 - index % 2)
            removed_reactive += weight * variance * (index % 2)
        largest = max(largest, abs(row.weight - weight) * (variance + (row.excess if weight == 0 else 0.0)))
    return math.inf if max(removed_active, removed_reactive) > MAX_REMOVED_LEVERAGE else largest


@compile_inline
def is_effect_significant(row: RecordArray, effect: float) -> bool:
    return bool(effect * effect > MIN_EFFECT_SIGMAS**2 * row["variance"] + 1e-18)


@compile_entry
def project_solution(tables: Tables, structure: Structure) -> None:
    """Set each row's `residual` after the step, its `excess` from the probes, and `is_critical`."""
    rows, values, jacobian, solution = tables.rows, tables.values, structure.jacobian, structure.solution
    entry_start, entry_variable = structure.entry_start, structure.entry_variable
    for element in range(structure.element_count):
        step0 = step1 = first0 = first1 = second0 = second1 = effect0 = effect1 = 0.0
        for entry in range(make_unsigned(entry_start[element]), make_unsigned(entry_start[element + 1])):
            variable = make_unsigned(entry_variable[entry])
            j0, j1, j2, j3 = jacobian[entry, 0], jacobian[entry, 1], jacobian[entry, 2], jacobian[entry, 3]
            step0 += j0 * solution[variable, 0, 0] + j1 * solution[variable, 1, 0]
            step1 += j2 * solution[variable, 0, 0] + j3 * solution[variable, 1, 0]
            first0 += j0 * solution[variable, 0, 1] + j1 * solution[variable, 1, 1]
            first1 += j2 * solution[variable, 0, 1] + j3 * solution[variable, 1, 1]
            second0 += j0 * solution[variable, 0, 2] + j1 * solution[variable, 1, 2]
            second1 += j2 * solution[variable, 0, 2] + j3 * solution[variable, 1, 2]
            effect0 += j0 * solution[variable, 0, CRITICAL_SIDE] + j1 * solution[variable, 1, CRITICAL_SIDE]
            effect1 += j2 * solution[variable, 0, CRITICAL_SIDE] + j3 * solution[variable, 1, CRITICAL_SIDE]
        row, next_row = rows[2 * element], rows[2 * element + 1]
        tables.is_critical[2 * element] = is_effect_significant(row, effect0)
        tables.is_critical[2 * element + 1] = is_effect_significant(next_row, effect1)
        row.residual = row.measured - values[2 * element] - step0
        next_row.residual = next_row.measured - values[2 * element + 1] - step1
        row.excess = 0.5 * (first0 * first0 + second0 * second0)
        next_row.excess = 0.5 * (first1 * first1 + second1 * second1)


@compile_allocating_helper
def multiply_covariance(structure: Structure, row_factors: FloatArray, product: FloatArray) -> None:
    """Set `product` to H G^-1 H' `row_factors`, with the whole grid's gain matrix G and the area's rows H."""
    factor, covariance, jacobian = structure.factor, structure.covariance, structure.jacobian
    column_start, block_row = structure.column_start, structure.block_row
    entry_start, entry_variable = structure.entry_start, structure.entry_variable
    variable_count, interior_count = len(column_start) - 1, structure.interior_count
    vector, result = np.zeros((variable_count, 2)), np.zeros((variable_count, 2))
    for element in range(structure.element_count):
        f0, f1 = row_factors[2 * element], row_factors[2 * element + 1]
        if f0 != 0.0 or f1 != 0.0:
            for entry in range(entry_start[element], entry_start[element + 1]):
                vector[entry_variable[entry], 0] += jacobian[entry, 0] * f0 + jacobian[entry, 2] * f1
                vector[entry_variable[entry], 1] += jacobian[entry, 1] * f0 + jacobian[entry, 3] * f1
    for column in range(variable_count):
        diagonal, b0, b1 = column_start[column], vector[column, 0], vector[column, 1]
        if column >= interior_count:
            for block in range(diagonal, column_start[column + 1]):
                row = block_row[block]
                result[row, 0] += covariance[block, 0] * b0 + covariance[block, 1] * b1
                result[row, 1] += covariance[block, 2] * b0 + covariance[block, 3] * b1
                if block > diagonal:
                    result[column, 0] += covariance[block, 0] * vector[row, 0] + covariance[block, 2] * vector[row, 1]
                    result[column, 1] += covariance[block, 1] * vector[row, 0] + covariance[block, 3] * vector[row, 1]
        elif b0 != 0.0 or b1 != 0.0:
            y0 = vector[column, 0] = factor[diagonal, 0] * b0 + factor[diagonal, 1] * b1
            y1 = vector[column, 1] = factor[diagonal, 2] * b0 + factor[diagonal, 3] * b1
            for block in range(diagonal + 1, column_start[column + 1]):
                vector[block_row[block], 0] -= factor[block, 0] * y0 + factor[block, 1] * y1
                vector[block_row[block], 1] -= factor[block, 2] * y0 + factor[block, 3] * y1
    for column in range(interior_count - 1, -1, -1):
        diagonal, y0, y1 = column_start[column], vector[column, 0], vector[column, 1]
        for block in range(make_unsigned(diagonal + 1), make_unsigned(column_start[column + 1])):
            x0, x1 = result[make_unsigned(block_row[block]), 0], result[make_unsigned(block_row[block]), 1]
            y0 -= factor[block, 0] * x0 + factor[block, 2] * x1
            y1 -= factor[block, 1] * x0 + factor[block, 3] * x1
        result[column, 0] = factor[diagonal, 0] * y0 + factor[diagonal, 2] * y1
        result[column, 1] = factor[diagonal, 1] * y0 + factor[diagonal, 3] * y1
    for element in range(structure.element_count):
        f0 = f1 = 0.0
        for entry in range(make_unsigned(entry_start[element]), make_unsigned(entry_start[element + 1])):
            x0, x1 = result[make_unsigned(entry_variable[entry]), 0], result[make_unsigned(entry_variable[entry]), 1]
            f0 += jacobian[entry, 0] * x0 + jacobian[entry, 1] * x1
            f1 += jacobian[entry, 2] * x0 + jacobian[entry, 3] * x1
        product[2 * element], product[2 * element + 1] = f0, f1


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
    for unknown in range(size):
        column, part = unknown // 2, unknown % 2
        shift = column_start[first + column] - column
        offset, total = offsets[column, part], 0.0
        for other in range(unknown, size):
            value = factor[shift + (other >> 1), 2 * (other & 1) + part]
            information[cursor] = value
            cursor += 1
            total += value * offsets[other >> 1, other & 1]
            if other > unknown:
                information[other] += value * offset
        information[unknown] += total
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
        if has_covariance:
            shift = column_start[first + column] - column
            for other in range(unknown, size):
                covariance[shift + (other >> 1), 2 * (other & 1) + part] = result[cursor]
                cursor += 1
            covariance[shift + column, 1] = covariance[shift + column, 2]
