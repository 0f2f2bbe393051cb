"""The rows of a region: their values, derivatives and weights. `region.py` describes the layout."""

import cmath
import math
from typing import NamedTuple

from gridtwin.arrays import ByteArray, FloatArray, IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_inline, make_unsigned, widen_integer
from gridtwin.estimation.explanations.region import RegionLayout
from gridtwin.estimation.parameters import (
    EQUATION_TOLERANCE_RATIO,
    MAX_CHARGING_RATIO,
    MAX_LOSS_RATIO,
    MIN_DIRECTION_SIGMAS,
    MIN_EQUATION_VOLTAGE_PU,
)
from gridtwin.estimation.solver.incremental import LeastSquares, load_pair, store_block, store_pair
from gridtwin.estimation.solver.patterns import Pattern

# The model of a branch. Up to CLOSED_BRANCH, bit 0 is set if the from end is closed, and bit 1 if the to end is.
OPEN_BRANCH = 0
FROM_CLOSED_ONLY = 1
TO_CLOSED_ONLY = 2
CLOSED_BRANCH = 3
ANY_END_OPEN = 4
ANY_POSITION = 5


class Problem(NamedTuple):
    """A region's evidence, and the assumptions of its latest solve. Arrays of rows have shape (element_count, 2)."""

    ends: RecordArray
    shunts: RecordArray
    flow_limits: FloatArray
    """The prior sigma of each end's flow."""
    tolerances: FloatArray
    """The sigma of each branch's equations, as a power."""
    voltage_prior_sigma: float
    origin: FloatArray
    """The point of linearization: bus voltages, then end flows."""
    measured: FloatArray
    variances: FloatArray
    """Of readings and zero injections; for links, what is added to their tolerance."""
    models: ByteArray
    impedance_sigmas: FloatArray
    """For each branch, relative to its parameters."""
    sensitivities: FloatArray
    """The variance of each link and balance for an impedance sigma of 1."""


@compile_inline
def _set_block(jacobian: FloatArray, entry: int, by_first: complex, by_second: complex) -> None:
    store_block(jacobian, entry, by_first.real, by_second.real, by_first.imag, by_second.imag)


@compile_inline
def _get_complex(table: FloatArray, index: int) -> complex:
    return complex(table[make_unsigned(index), 0], table[make_unsigned(index), 1])


@compile_inline
def _get_magnitude(value: complex) -> float:
    """Several times faster than `abs`, which guards against overflow."""
    return math.sqrt(value.real**2 + value.imag**2)


@compile_inline
def compute_open_term(end: RecordArray, side: int) -> complex:
    """Return the power that `side` of a branch draws at 1 per unit of voltage while its other end is open."""
    near, far = (end["to_shunt"], end["from_shunt"]) if side else (end["from_shunt"], end["to_shunt"])
    admittance = (near + far / (1 + end["impedance"] * far)) * (1.0 if side else 1 / abs(end["tap"]) ** 2)
    return complex(admittance.real, -admittance.imag)


@compile_inline
def _set_variances(rows: LeastSquares, element: int, first: float, second: float) -> None:
    store_pair(rows.weights, element, 1 / first, 1 / second)
    rows.is_changed[make_unsigned(element)] = True


@compile_inline
def _set_reading(problem: Problem, rows: LeastSquares, element: int, value: complex) -> None:
    mismatch, variances = _get_complex(problem.measured, element) - value, _get_complex(problem.variances, element)
    store_pair(rows.mismatches, element, mismatch.real, mismatch.imag)
    _set_variances(rows, element, variances.real, variances.imag)


@compile_inline
def _linearize_branch(
    layout: RegionLayout, problem: Problem, start: IndexArray, rows: LeastSquares, branch: int
) -> None:
    jacobian, point, variances, bus_count = rows.jacobian, problem.origin, problem.variances, len(problem.shunts)
    end, model, tolerance = problem.ends[2 * branch], problem.models[branch], problem.tolerances[branch]
    first, second, slot = layout.end_bus[2 * branch], layout.end_bus[2 * branch + 1], bus_count + 2 * branch
    sent, received = _get_complex(point, slot), _get_complex(point, slot + 1)
    ratio, impedance = _get_magnitude(end.tap), end.impedance
    from_voltage, to_voltage = point[first, 1], point[second, 1]
    from_shunt, to_shunt = end.from_shunt.conjugate() / ratio**2, end.to_shunt.conjugate()
    # With the series flow S at the to end: V_from / (tap * V_to) = 1 - z * conj(S) / V_to^2.
    series = received - to_shunt * to_voltage**2
    inverse_square = 1 / max(to_voltage, MIN_EQUATION_VOLTAGE_PU) ** 2
    voltage_slope = -2 / to_voltage if to_voltage > MIN_EQUATION_VOLTAGE_PU else 0.0
    series_slope = -2 * to_voltage * to_shunt
    slope = -impedance * inverse_square
    drop = slope * series.conjugate()
    gain = max(_get_magnitude(1 + drop), 1e-3)
    inverse = (1 + drop).conjugate() / gain**2
    by_p, by_voltage = slope * inverse, (drop * voltage_slope + slope * series_slope.conjugate()) * inverse
    link, entry, far = layout.link_start + branch, start[layout.link_start + branch], to_voltage * gain
    shift = cmath.phase(1 + drop) + (cmath.phase(end.tap) if end.tap.imag or end.tap.real < 0 else 0.0)
    store_pair(rows.mismatches, link, shift + point[second, 0] - point[first, 0], far - from_voltage / ratio)
    _set_block(jacobian, entry, 1 + 0j, 1j / ratio)
    _set_block(jacobian, entry + 1, -1 + 0j, complex(-by_voltage.imag, -gain - far * by_voltage.real))
    _set_block(jacobian, entry + 2, complex(-by_p.imag, -far * by_p.real), complex(by_p.real, -far * by_p.imag))

    balance, entry = layout.balance_start + branch, start[layout.balance_start + branch]
    loss = impedance * (series.real**2 + series.imag**2) * inverse_square
    charging = from_shunt * from_voltage**2 + to_shunt * to_voltage**2
    if model in (FROM_CLOSED_ONLY, TO_CLOSED_ONLY):
        side = int(model == TO_CLOSED_ONLY)
        term, voltage = compute_open_term(end, side), to_voltage if side else from_voltage
        mismatch, loss = (received if side else sent) - term * voltage**2, 0j
        for offset in range(4):
            _set_block(jacobian, entry + offset, 0j, 0j)
        _set_block(jacobian, entry + side, 0j, -2 * voltage * term)
        _set_block(jacobian, entry + 2 + side, 1 + 0j, 1j)
    else:
        mismatch = sent + received - charging - loss
        factor = 2 * impedance * inverse_square
        loss_slope = loss * voltage_slope + factor * (series * series_slope.conjugate()).real
        _set_block(jacobian, entry, 0j, -2 * from_voltage * from_shunt)
        _set_block(jacobian, entry + 1, 0j, series_slope - loss_slope)
        _set_block(jacobian, entry + 2, 1 + 0j, 1j)
        _set_block(jacobian, entry + 3, 1 - factor * series.real, 1j - factor * series.imag)
    store_pair(rows.mismatches, balance, -mismatch.real, -mismatch.imag)

    resistance, reactance, sensitivities = impedance.real, impedance.imag, problem.sensitivities
    # Across a large angle, a wrong reactance changes the magnitude too, even without any reactive flow.
    rotated = series.conjugate() * inverse * gain
    sensitivities[link, 0] = (reactance * rotated.real) ** 2 + (resistance * rotated.imag) ** 2
    sensitivities[link, 1] = (resistance * rotated.real) ** 2 + (reactance * rotated.imag) ** 2
    sensitivities[link, 1] += (reactance * to_shunt.imag) ** 2  # The series flow excludes the charging.
    sensitivities[balance, 0], sensitivities[balance, 1] = loss.real**2, loss.imag**2 + charging.imag**2
    relative = problem.impedance_sigmas[branch] ** 2
    link_variance = max(_get_magnitude(impedance) * tolerance, 3e-6) ** 2 if model == CLOSED_BRANCH else math.inf
    angle_variance = link_variance + variances[link, 0] + relative * sensitivities[link, 0]
    if max(from_voltage, to_voltage) < MIN_EQUATION_VOLTAGE_PU:
        angle_variance = math.inf  # A de-energized loop has no angles that its phase shifts could contradict.
    _set_variances(rows, link, angle_variance, link_variance + variances[link, 1] + relative * sensitivities[link, 1])
    active = tolerance**2 + relative * sensitivities[balance, 0]
    reactive = tolerance**2 + relative * sensitivities[balance, 1]
    shunt = from_shunt + to_shunt
    if model == ANY_POSITION:
        active += (MAX_LOSS_RATIO * loss.real) ** 2 + (MAX_CHARGING_RATIO * shunt.real) ** 2
        reactive += (MAX_LOSS_RATIO * loss.imag) ** 2 + (MAX_CHARGING_RATIO * shunt.imag) ** 2
    elif model in (OPEN_BRANCH, ANY_END_OPEN):
        active = reactive = math.inf
    _set_variances(rows, balance, active, reactive)
    for side in range(2):
        if model == ANY_END_OPEN:
            active = tolerance**2 + (MAX_CHARGING_RATIO * shunt.real) ** 2
            reactive = tolerance**2 + (MAX_CHARGING_RATIO * shunt.imag) ** 2
            _set_variances(rows, layout.zero_start + 2 * branch + side, active, reactive)
        elif model < CLOSED_BRANCH and model >> side & 1 == 0:
            _set_variances(rows, layout.zero_start + 2 * branch + side, tolerance**2, tolerance**2)
        else:
            variance = problem.flow_limits[2 * branch + side] ** 2
            _set_variances(rows, layout.zero_start + 2 * branch + side, variance, variance)


@compile_inline
def _linearize_current(
    layout: RegionLayout, problem: Problem, start: IndexArray, rows: LeastSquares, index: int
) -> None:
    point, variances, bus_count = problem.origin, problem.variances, len(problem.shunts)
    end_index, element = layout.current_ends[index], layout.current_start + index
    near = far = 2 * bus_count + end_index
    is_changed = rows.is_changed[element]
    if end_index < 2 * len(problem.models):
        is_changed |= rows.is_changed[layout.link_start + end_index // 2]
        if problem.models[end_index // 2] == CLOSED_BRANCH:
            far = 2 * bus_count + (end_index ^ 1)
    if not (is_changed or rows.is_changed[near] or rows.is_changed[far]):
        return
    voltage = max(point[layout.end_bus[end_index], 1], MIN_EQUATION_VOLTAGE_PU)
    flow = _get_complex(point, bus_count + end_index) + 1e-12
    # A magnitude has two solutions, so it needs readings of both components of the flow to choose one.
    guide = near if variances[near, 0] + variances[near, 1] <= variances[far, 0] + variances[far, 1] else far
    expected = _get_complex(problem.measured, guide)
    if guide != near:
        end = problem.ends[end_index]
        expected = (end.from_shunt + end.to_shunt).conjugate() + end.impedance * abs(expected) ** 2 - expected
    direction = flow if (flow * expected.conjugate()).real >= 0 else expected
    direction *= 1 / (_get_magnitude(direction) * voltage)
    current = (flow * direction.conjugate()).real
    _set_reading(problem, rows, element, current + 0j)
    if variances[guide, 0] + variances[guide, 1] > (problem.measured[element, 0] / MIN_DIRECTION_SIGMAS) ** 2:
        rows.weights[2 * element] = 0.0
    _set_block(rows.jacobian, start[element], 0j, -current / voltage + 0j)
    _set_block(rows.jacobian, start[element] + 1, direction.real + 0j, direction.imag + 0j)


@compile_entry
def move_origin(
    layout: RegionLayout, problem: Problem, pattern: Pattern, rows: LeastSquares, point: FloatArray
) -> None:
    """Set the priors at `point`, and have the next `linearize_region` evaluate all other rows there."""
    bus_count, start = len(problem.shunts), pattern.entry_start
    rows.is_changed[:] = True
    for slot in range(len(point)):
        prior, value = layout.prior_start + slot, _get_complex(point, slot)
        problem.origin[slot, 0], problem.origin[slot, 1] = value.real, value.imag
        _set_block(rows.jacobian, start[slot if slot < bus_count else bus_count + slot], 1 + 0j, 1j)
        _set_block(rows.jacobian, start[prior], 1 + 0j, 1j)
        if slot < bus_count:
            store_pair(rows.mismatches, prior, 0.0, (value.imag > MIN_EQUATION_VOLTAGE_PU) - value.imag)
            _set_variances(rows, prior, 1.0, problem.voltage_prior_sigma**2)
        else:
            variance = problem.flow_limits[slot - bus_count] ** 2
            store_pair(rows.mismatches, prior, -value.real, -value.imag)
            _set_variances(rows, prior, variance, variance)


@compile_entry
def linearize_region(
    layout: RegionLayout,
    problem: Problem,
    pattern: Pattern,
    rows: LeastSquares,
    measured: FloatArray,
    variances: FloatArray,
    added_variances: FloatArray,
    models: ByteArray,
    impedance_sigmas: FloatArray,
) -> None:
    """Store the given assumptions in `problem`, and evaluate the rows that they or a new origin have changed."""
    jacobian, start, is_changed, point = rows.jacobian, pattern.entry_start, rows.is_changed, problem.origin
    bus_count = len(problem.shunts)
    for element in range(layout.balance_start):
        value = _get_complex(measured, element)
        variance = _get_complex(variances, element) + _get_complex(added_variances, element)
        if value != _get_complex(problem.measured, element) or variance != _get_complex(problem.variances, element):
            problem.measured[element, 0], problem.measured[element, 1] = value.real, value.imag
            problem.variances[element, 0], problem.variances[element, 1] = variance.real, variance.imag
            is_changed[element] = True

    for branch in range(len(models)):
        is_same = (
            models[branch] == problem.models[branch] and impedance_sigmas[branch] == problem.impedance_sigmas[branch]
        )
        if is_changed[layout.link_start + branch] or not is_same:
            problem.models[branch], problem.impedance_sigmas[branch] = models[branch], impedance_sigmas[branch]
            _linearize_branch(layout, problem, start, rows, branch)
    for slot in range(len(point)):
        element = slot if slot < bus_count else bus_count + slot
        if is_changed[element]:
            _set_reading(problem, rows, element, _get_complex(point, slot))
    for index in range(len(layout.current_ends)):
        _linearize_current(layout, problem, start, rows, index)

    for index in range(bus_count + len(layout.constrained_buses)):
        element = bus_count + index if index < bus_count else layout.constraint_start + index - bus_count
        if is_changed[element]:
            bus = index if index < bus_count else layout.constrained_buses[index - bus_count]
            power, entry = problem.shunts[bus] * point[bus, 1] ** 2, widen_integer(start[element])
            _set_block(jacobian, entry, 0j, 2 * point[bus, 1] * problem.shunts[bus])
            for position in range(layout.incident_start[bus], layout.incident_start[bus + 1]):
                power, entry = power + _get_complex(point, bus_count + layout.incident_ends[position]), entry + 1
                _set_block(jacobian, entry, 1 + 0j, 1j)
            _set_reading(problem, rows, element, power)


@compile_entry
def take_region_step(
    layout: RegionLayout, problem: Problem, pattern: Pattern, rows: LeastSquares, point: FloatArray
) -> tuple[float, float]:
    """Set `point` to the origin plus the solved step.

    Returns:
        What the voltages' priors add to the squares of the linear problem there, and the linearization error: a bound
        on the second-order terms of the branch equations, in their sigmas.
    """
    bus_count, variables, origin = len(problem.shunts), pattern.slot_variable, problem.origin
    squares = error = 0.0
    for bus in range(bus_count):
        angle_step, step = load_pair(rows.step, variables[bus])
        voltage = min(max(origin[bus, 1] + step, -0.1), 1.6)
        point[bus, 0], point[bus, 1] = origin[bus, 0] + angle_step, voltage
        # The prior of a voltage has two modes, and the step may have changed the nearer one.
        if abs((origin[bus, 1] > MIN_EQUATION_VOLTAGE_PU) - voltage) > MIN_EQUATION_VOLTAGE_PU:
            error = math.inf
        row = 2 * (layout.prior_start + bus) + 1
        squares += rows.weights[row] * (min(abs(voltage), abs(voltage - 1)) ** 2 - rows.residuals[row] ** 2)
    for slot in range(bus_count, len(point)):
        (active, reactive), limit = load_pair(rows.step, variables[slot]), 3 * problem.flow_limits[slot - bus_count]
        point[slot, 0] = min(max(origin[slot, 0] + active, -limit), limit)
        point[slot, 1] = min(max(origin[slot, 1] + reactive, -limit), limit)
    for branch in range(len(problem.models)):
        if problem.models[branch] in (CLOSED_BRANCH, ANY_POSITION):
            slot, end = bus_count + 2 * branch + 1, problem.ends[2 * branch]
            flow_step = _get_magnitude(complex(*load_pair(rows.step, variables[slot])))
            voltage_step = abs(load_pair(rows.step, variables[layout.end_bus[2 * branch + 1]])[1])
            change = flow_step + _get_magnitude(_get_complex(point, slot)) * voltage_step
            second_order = _get_magnitude(end.impedance) * change**2
            second_order += (flow_step + _get_magnitude(end.to_shunt) * voltage_step) * voltage_step
            error = max(error, second_order**2 * rows.weights[2 * (layout.balance_start + branch) + 1])
    for index in range(len(layout.current_ends)):
        element, end_index = layout.current_start + index, layout.current_ends[index]
        if rows.weights[2 * element] > 0:
            voltage = max(point[layout.end_bus[end_index], 1], MIN_EQUATION_VOLTAGE_PU)
            current = _get_magnitude(_get_complex(point, bus_count + end_index)) / voltage
            difference = problem.measured[element, 0] - current - rows.residuals[2 * element]
            error = max(error, (difference / EQUATION_TOLERANCE_RATIO) ** 2 * rows.weights[2 * element])
    return squares, math.sqrt(error)
