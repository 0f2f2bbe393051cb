"""The rows of a region: their values, derivatives and weights. `region.py` describes the layout."""

import math
from typing import NamedTuple

from gridtwin.arrays import ByteArray, FloatArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_inline
from gridtwin.estimation.explanations.region import RegionLayout
from gridtwin.estimation.network.layout import Structure
from gridtwin.estimation.parameters import EQUATION_TOLERANCE_RATIO
from gridtwin.estimation.solver.sparse import multiply_covariance

# The model of a branch. Up to CLOSED_BRANCH, bit 0 is set if the from end is closed, and bit 1 if the to end is.
OPEN_BRANCH = 0
FROM_CLOSED_ONLY = 1
TO_CLOSED_ONLY = 2
CLOSED_BRANCH = 3
ANY_END_OPEN = 4
ANY_POSITION = 5

MIN_EQUATION_VOLTAGE_PU = 0.5
"""Drops and losses are evaluated at no less than this, so that a de-energized part is a regular solution."""
MAX_CHARGING_RATIO = 0.6
"""The sigma of a flow that is either 0 or a line's charging power, relative to that power."""
MIN_DIRECTION_SIGMAS = 4.0
MAX_LOSS_RATIO = 0.1
"""The sigma of the balance of a branch whose position is open to doubt, relative to its loss."""


class Problem(NamedTuple):
    """What one explanation makes of a region's evidence. Arrays of rows have shape (element_count, 2)."""

    ends: RecordArray
    shunts: RecordArray
    flow_limits: FloatArray
    """The prior sigma of each end's flow."""
    tolerances: FloatArray
    """The sigma of each branch's equations, as a power."""
    measured: FloatArray
    variances: FloatArray
    """Of readings and zero injections; for links and balances, what is added to their tolerance."""
    models: ByteArray
    impedance_sigmas: FloatArray
    """For each branch, relative to its parameters."""
    sensitivities: FloatArray
    """Output: the variance of each link and balance for an impedance sigma of 1."""


@compile_inline
def _set_block(jacobian: FloatArray, entry: int, by_first: complex, by_second: complex) -> None:
    jacobian[entry, 0], jacobian[entry, 1] = by_first.real, by_second.real
    jacobian[entry, 2], jacobian[entry, 3] = by_first.imag, by_second.imag


@compile_inline
def compute_open_term(end: RecordArray, side: int) -> complex:
    """Return the power that `side` of a branch draws at 1 per unit of voltage while its other end is open."""
    near, far = (end["to_shunt"], end["from_shunt"]) if side else (end["from_shunt"], end["to_shunt"])
    admittance = (near + far / (1 + end["impedance"] * far)) * (1.0 if side else 1 / abs(end["tap"]) ** 2)
    return complex(admittance.real, -admittance.imag)


@compile_inline
def _set_row_pair(rows: RecordArray, element: int, measured: complex, first: float, second: float) -> None:
    """Set the targets of an element's rows, and their weights from the variances `first` and `second`."""
    rows[2 * element].measured, rows[2 * element + 1].measured = measured.real, measured.imag
    rows[2 * element].weight, rows[2 * element + 1].weight = 1 / first, 1 / second


@compile_entry
def linearize_region(
    layout: RegionLayout,
    problem: Problem,
    structure: Structure,
    point: FloatArray,
    rows: RecordArray,
    values: FloatArray,
    voltage_prior_sigma: float,
) -> None:
    """Set `values`, the Jacobian and each row's `measured` and `weight` at `point`: bus voltages, then end flows."""
    jacobian, start, variances = structure.jacobian, structure.entry_start, problem.variances
    bus_count = len(problem.shunts)
    for element in range(layout.prior_start):
        measured = complex(problem.measured[element, 0], problem.measured[element, 1])
        _set_row_pair(rows, element, measured, variances[element, 0], variances[element, 1])
    for slot in range(len(point)):
        is_bus = slot < bus_count
        prior = layout.prior_start + slot
        for element in (slot if is_bus else bus_count + slot, prior):
            values[2 * element], values[2 * element + 1] = point[slot, 0], point[slot, 1]
            _set_block(jacobian, start[element], 1 + 0j, 1j)
        if is_bus:
            nominal = 1.0 if point[slot, 1] > MIN_EQUATION_VOLTAGE_PU else 0.0
            _set_row_pair(rows, prior, complex(point[slot, 0], nominal), 1.0, voltage_prior_sigma**2)
        else:
            variance = problem.flow_limits[slot - bus_count] ** 2
            _set_row_pair(rows, prior, 0j, variance, variance)

    for index in range(len(layout.current_ends)):
        end_index, element = layout.current_ends[index], layout.current_start + index
        voltage = max(point[layout.end_bus[end_index], 1], MIN_EQUATION_VOLTAGE_PU)
        flow = complex(point[bus_count + end_index, 0], point[bus_count + end_index, 1]) + 1e-12
        # A magnitude has two solutions, so it needs readings of both components of the flow to choose one.
        near = far = 2 * bus_count + end_index
        if end_index < 2 * len(problem.models) and problem.models[end_index // 2] == CLOSED_BRANCH:
            far = 2 * bus_count + (end_index ^ 1)
        guide = near if variances[near, 0] + variances[near, 1] <= variances[far, 0] + variances[far, 1] else far
        if variances[guide, 0] + variances[guide, 1] > (problem.measured[element, 0] / MIN_DIRECTION_SIGMAS) ** 2:
            rows[2 * element].weight = 0.0
        expected = complex(problem.measured[guide, 0], problem.measured[guide, 1])
        if guide != near:
            end = problem.ends[end_index]
            expected = (end.from_shunt + end.to_shunt).conjugate() + end.impedance * abs(expected) ** 2 - expected
        direction = flow if (flow * expected.conjugate()).real >= 0 else expected
        direction *= 1 / (abs(direction) * voltage)
        current = (flow * direction.conjugate()).real
        values[2 * element], values[2 * element + 1] = current, 0.0
        _set_block(jacobian, start[element], 0j, -current / voltage + 0j)
        _set_block(jacobian, start[element] + 1, direction.real + 0j, direction.imag + 0j)

    for index in range(bus_count + len(layout.constrained_buses)):
        bus = index if index < bus_count else layout.constrained_buses[index - bus_count]
        element = bus_count + index if index < bus_count else layout.constraint_start + index - bus_count
        power, entry = problem.shunts[bus] * point[bus, 1] ** 2, start[element]
        _set_block(jacobian, entry, 0j, 2 * point[bus, 1] * problem.shunts[bus])
        for position in range(layout.incident_start[bus], layout.incident_start[bus + 1]):
            slot, entry = bus_count + layout.incident_ends[position], entry + 1
            power += complex(point[slot, 0], point[slot, 1])
            _set_block(jacobian, entry, 1 + 0j, 1j)
        values[2 * element], values[2 * element + 1] = power.real, power.imag

    for branch in range(len(problem.models)):
        end, model, tolerance = problem.ends[2 * branch], problem.models[branch], problem.tolerances[branch]
        first, second, slot = layout.end_bus[2 * branch], layout.end_bus[2 * branch + 1], bus_count + 2 * branch
        sent, received = complex(point[slot, 0], point[slot, 1]), complex(point[slot + 1, 0], point[slot + 1, 1])
        ratio, impedance = abs(end.tap), end.impedance
        from_voltage, to_voltage = point[first, 1], point[second, 1]
        from_shunt, to_shunt = end.from_shunt.conjugate() / ratio**2, end.to_shunt.conjugate()
        # With the series flow S at the to end: V_from / (tap * V_to) = 1 - z * conj(S) / V_to^2.
        series = received - to_shunt * to_voltage**2
        inverse_square = 1 / max(to_voltage, MIN_EQUATION_VOLTAGE_PU) ** 2
        voltage_slope = -2 / to_voltage if to_voltage > MIN_EQUATION_VOLTAGE_PU else 0.0
        series_slope = -2 * to_voltage * to_shunt
        slope = -impedance * inverse_square
        drop = slope * series.conjugate()
        gain = max(abs(1 + drop), 1e-3)
        inverse = (1 + drop).conjugate() / gain**2
        by_p, by_voltage = slope * inverse, (drop * voltage_slope + slope * series_slope.conjugate()) * inverse
        link, entry, far = layout.link_start + branch, start[layout.link_start + branch], to_voltage * gain
        shift = math.atan2(end.tap.imag, end.tap.real) + math.atan2(drop.imag, 1 + drop.real)
        values[2 * link], values[2 * link + 1] = point[first, 0] - point[second, 0] - shift, from_voltage / ratio - far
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
        values[2 * balance], values[2 * balance + 1] = mismatch.real, mismatch.imag

        resistance, reactance, sensitivities = impedance.real, impedance.imag, problem.sensitivities
        sensitivities[link, 0] = (reactance * series.real) ** 2 + (resistance * series.imag) ** 2
        sensitivities[link, 1] = (resistance * series.real) ** 2 + (reactance * series.imag) ** 2
        sensitivities[balance, 0], sensitivities[balance, 1] = loss.real**2, loss.imag**2 + charging.imag**2
        relative = problem.impedance_sigmas[branch] ** 2
        link_variance = max(abs(impedance) * tolerance, 3e-6) ** 2 if model == CLOSED_BRANCH else math.inf
        angle_variance = link_variance + variances[link, 0] + relative * sensitivities[link, 0]
        if max(from_voltage, to_voltage) < MIN_EQUATION_VOLTAGE_PU:
            angle_variance = math.inf  # A de-energized loop has no angles that its phase shifts could contradict.
        _set_row_pair(
            rows, link, 0j, angle_variance, link_variance + variances[link, 1] + relative * sensitivities[link, 1]
        )
        active = tolerance**2 + relative * sensitivities[balance, 0]
        reactive = tolerance**2 + relative * sensitivities[balance, 1]
        shunt = from_shunt + to_shunt
        if model == ANY_POSITION:
            active += (MAX_LOSS_RATIO * loss.real) ** 2 + (MAX_CHARGING_RATIO * shunt.real) ** 2
            reactive += (MAX_LOSS_RATIO * loss.imag) ** 2 + (MAX_CHARGING_RATIO * shunt.imag) ** 2
        elif model in (OPEN_BRANCH, ANY_END_OPEN):
            active = reactive = math.inf
        _set_row_pair(rows, balance, 0j, active, reactive)
        for side in range(2):
            if model == ANY_END_OPEN:
                active = tolerance**2 + (MAX_CHARGING_RATIO * shunt.real) ** 2
                reactive = tolerance**2 + (MAX_CHARGING_RATIO * shunt.imag) ** 2
                _set_row_pair(rows, layout.zero_start + 2 * branch + side, 0j, active, reactive)
            elif model < CLOSED_BRANCH and model >> side & 1 == 0:
                _set_row_pair(rows, layout.zero_start + 2 * branch + side, 0j, tolerance**2, tolerance**2)


@compile_entry
def take_region_step(
    layout: RegionLayout, problem: Problem, structure: Structure, point: FloatArray, rows: RecordArray
) -> tuple[float, float]:
    """Move `point` by the solved step. Return the weighted sum of squares after it, and its linearization error.

    The error is a bound on the second-order terms of the branch equations, in their sigmas.
    """
    bus_count, solution, slots = len(problem.shunts), structure.solution, structure.variable_slot
    for variable in range(len(slots)):
        slot = slots[variable]
        point[slot, 0] += solution[variable, 0, 0]
        point[slot, 1] += solution[variable, 1, 0]
        if slot < bus_count:
            point[slot, 1] = min(max(point[slot, 1], -0.1), 1.6)
        else:
            limit = 3 * problem.flow_limits[slot - bus_count]
            point[slot, 0], point[slot, 1] = (
                min(max(point[slot, 0], -limit), limit),
                min(max(point[slot, 1], -limit), limit),
            )
    squares = error = 0.0
    for index in range(len(rows)):
        residual, bus = rows[index].residual, index // 2 - layout.prior_start
        if 0 <= bus < bus_count and index % 2 == 1:
            # The prior of a voltage has two modes, and the step may have changed the nearer one.
            error = math.inf if abs(rows[index].measured - point[bus, 1]) > MIN_EQUATION_VOLTAGE_PU else error
            residual = min(abs(point[bus, 1]), abs(point[bus, 1] - 1))
        squares += rows[index].weight * residual**2
    for branch in range(len(problem.models)):
        if problem.models[branch] in (CLOSED_BRANCH, ANY_POSITION):
            entry, end = structure.entry_start[layout.link_start + branch], problem.ends[2 * branch]
            bus, flow = structure.entry_variable[entry + 1], structure.entry_variable[entry + 2]
            slot = bus_count + 2 * branch + 1
            flow_step, voltage_step = math.hypot(solution[flow, 0, 0], solution[flow, 1, 0]), abs(solution[bus, 1, 0])
            size = math.hypot(point[slot, 0], point[slot, 1])
            change = flow_step + size * voltage_step
            second_order = (
                abs(end.impedance) * change**2 + (flow_step + abs(end.to_shunt) * voltage_step) * voltage_step
            )
            error = max(error, second_order**2 * rows[2 * (layout.balance_start + branch) + 1].weight)
    for index in range(len(layout.current_ends)):
        element = layout.current_start + index
        if rows[2 * element].weight > 0:
            slot, bus = bus_count + layout.current_ends[index], layout.end_bus[layout.current_ends[index]]
            current = math.hypot(point[slot, 0], point[slot, 1]) / max(point[bus, 1], MIN_EQUATION_VOLTAGE_PU)
            row = rows[2 * element]
            error = max(error, ((row.measured - current - row.residual) / EQUATION_TOLERANCE_RATIO) ** 2 * row.weight)
    return squares, math.sqrt(error)


@compile_entry
def compute_occam_term(structure: Structure, rows: RecordArray) -> float:
    """Return ln det(gain) plus the log variances of all rows: the part of -2 ln(marginal likelihood) without data."""
    total = 0.0
    for column in range(structure.interior_count):
        block = structure.factor[structure.column_start[column]]
        determinant = abs(block[0] * block[3] - block[1] * block[2])
        total -= 2 * math.log(determinant) if determinant > 0 else 0.0
    for index in range(len(rows)):
        total -= math.log(rows[index].weight) if rows[index].weight > 0 else 0.0
    return total


@compile_allocating
def compute_covariances(structure: Structure, row_factors: FloatArray, product: FloatArray) -> None:
    multiply_covariance(structure, row_factors, product)
