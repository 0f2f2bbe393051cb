"""Which positions of a branch the estimate of its region permits, and how old the readings behind them are."""

import math

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.estimation import parameters
from gridtwin.estimation.compilation import compile_allocating, compile_inline
from gridtwin.estimation.explanations.energization import find_idle_buses, find_live_readings
from gridtwin.estimation.explanations.equations import ANY_POSITION, CLOSED_BRANCH
from gridtwin.estimation.explanations.hypotheses import Kind
from gridtwin.estimation.explanations.reductions import reduce_any
from gridtwin.estimation.explanations.region import RegionLayout
from gridtwin.estimation.explanations.score import Analysis, Assumptions
from gridtwin.estimation.explanations.search import Search, Steps
from gridtwin.estimation.network.layout import (
    ALL_HYPOTHESES,
    BOTH_CLOSED,
    CLOSED,
    FROM_CLOSED,
    OPEN,
    TO_CLOSED,
    UNREPORTED,
)

MAX_RESOLUTION_COUNT = 3
_LIMIT = parameters.REFUTATION_SIGMAS**2
_MIN_PRIOR_VARIANCE = (parameters.VOLTAGE_PRIOR_SIGMA_PU / 3) ** 2
"""A larger variance of a voltage stems from the priors, which refute nothing."""
_MIN_PRIOR_VOLTAGE_PU = 1 - parameters.REFUTATION_SIGMAS * parameters.VOLTAGE_PRIOR_SIGMA_PU


def resolve_positions(
    search: Search, assumptions: Assumptions, reports: ByteArray
) -> Steps[tuple[Analysis, ByteArray]]:
    """Free every branch without trusted `reports`, and return the positions that its estimate does not refute.

    A branch that must be closed regains its equations, which may decide others. One that the best explanation opens
    never does: the estimate would be that of a rival alone.
    """
    scorer, models, region = search.scorer, assumptions.models, search.scorer.region
    positions = np.zeros(len(models), np.uint8)
    undecided = np.flatnonzero(reduce_any(reports == UNREPORTED))
    models[undecided], point = ANY_POSITION, search.get_fit(search.best).point
    opened = [item.subject for item in search.best if item.kind == Kind.POSITION and item.level != CLOSED_BRANCH]
    is_live = find_live_readings(region, assumptions.measured, scorer.variances + assumptions.added_variances)
    for remaining_count in range(MAX_RESOLUTION_COUNT, -1, -1):
        analysis = scorer.analyze(assumptions, scorer.solve(assumptions, point))
        yield
        point, is_idle = analysis.fit.point, find_idle_buses(region, scorer.evidence, is_live, models == CLOSED_BRANCH)
        columns = analysis.weights, analysis.residuals, analysis.variances, analysis.sensitivities, point
        branches = scorer.evidence.ends, scorer.tolerances, region.is_transformer, reports
        positions[undecided] = list_possible_positions(region.layout, columns, branches, is_idle, undecided)
        positions[opened] = np.where(positions[opened] == BOTH_CLOSED, ALL_HYPOTHESES, positions[opened])
        is_closed = positions[undecided] == BOTH_CLOSED
        if not is_closed.any() or remaining_count == 0:
            break
        models[undecided[is_closed]], undecided = CLOSED_BRANCH, undecided[~is_closed]
    return analysis, positions


@compile_inline
def _find_flow_limits(
    columns: tuple[FloatArray, ...], layout: RegionLayout, is_idle: BoolArray, end: int
) -> tuple[float, float]:
    """Return the squared sigmas by which the P and the Q at `end` must differ from a value to refute it.

    The voltage prior keeps idle buses live, so their charging and shunts draw a flow that no reading shows. It is
    proportional to V², so it has V / (2 sigma of V) sigmas. Without a meter at `end`, the limit is 1.5 times that.
    The shunts of n buses with separate priors have sqrt(n) times as many, so Q refutes nothing beside such a bus.
    Nor does P if the readings have refuted the prior, because that conflict distorts the fit.
    """
    weights, variances, point, limit, has_only_prior = columns[0], columns[2], columns[4], _LIMIT, False
    if weights[2 * len(is_idle) + end, 1] > 0:
        return _LIMIT, _LIMIT
    for bus in (layout.end_bus[end], layout.end_bus[end ^ 1]):
        if is_idle[bus] and variances[bus, 1] > 0:
            limit = max(limit, (0.75 * point[bus, 1]) ** 2 / variances[bus, 1])
            if variances[bus, 1] >= _MIN_PRIOR_VARIANCE:
                has_only_prior, limit = True, limit if point[bus, 1] > _MIN_PRIOR_VOLTAGE_PU else math.inf
    return _LIMIT if weights[2 * len(is_idle) + end, 0] > 0 else limit, math.inf if has_only_prior else limit


@compile_inline
def _fits_flow(
    columns: tuple[FloatArray, ...], element: int, tolerance: float, limits: tuple[float, float], expected: complex
) -> bool:
    """Return whether the flow whose zero row is `element` may be `expected`, a line's charging or 0."""
    residuals, variances, is_fitting = columns[1], columns[2], True
    for part, power in enumerate((expected.real, expected.imag)):
        variance = variances[element, part] + tolerance**2 + (2 * parameters.POSITION_PARAMETER_SIGMA * power) ** 2
        is_fitting &= (residuals[element, part] + power) ** 2 < limits[part] * variance
    return is_fitting


@compile_inline
def _fits_link(columns: tuple[FloatArray, ...], link: int, is_transformer: bool) -> bool:
    residuals, variances, sensitivities, is_fitting = columns[1], columns[2], columns[3], True
    for part in range(2):
        variance = variances[link, part] + parameters.LOOP_SIGMA**2
        variance += parameters.POSITION_PARAMETER_SIGMA**2 * sensitivities[link, part]
        variance += parameters.TAP_SIGMA**2 * is_transformer * part / 4
        is_checked = variances[link, part] < _MIN_PRIOR_VARIANCE
        is_fitting &= not (is_checked and residuals[link, part] ** 2 > _LIMIT * variance)
    return is_fitting


@compile_allocating
def list_possible_positions(
    layout: RegionLayout,
    columns: tuple[FloatArray, ...],
    branches: tuple[RecordArray, FloatArray, BoolArray, ByteArray],
    is_idle: BoolArray,
    indices: Int64Array,
) -> ByteArray:
    """Return the positions of the branches `indices` that the estimate permits, and that fit their reports if any does.

    Args:
        columns: The weights, residuals, variances and sensitivities of an analysis, and its point.
        branches: The ends of the evidence, and each branch's tolerance, kind and reports.
        is_idle: The buses that may be de-energized. A line draws no charging from them.
    """
    ends, tolerances, is_transformer, reports = branches
    weights, point, positions = columns[0], columns[4], np.zeros(len(indices), np.uint8)
    for index, branch in enumerate(indices):
        shunt = (ends[2 * branch].from_shunt + ends[2 * branch].to_shunt).conjugate()
        possible, agreeing, is_read = ALL_HYPOTHESES & ~BOTH_CLOSED, ALL_HYPOTHESES, True
        for side, closed_here in enumerate((FROM_CLOSED, TO_CLOSED)):
            end = 2 * branch + side
            bus, element = layout.end_bus[end], layout.zero_start + end
            limits = _find_flow_limits(columns, layout, is_idle, end)
            is_zero = _fits_flow(columns, element, tolerances[branch], limits, 0j)
            is_charging = _fits_flow(columns, element, tolerances[branch], limits, shunt * point[bus, 1] ** 2)
            possible &= ~closed_here * is_zero | closed_here * (is_charging or (is_zero and is_idle[bus]))
            is_read &= is_zero or weights[2 * len(is_idle) + end, 1] > 0
            if reports[branch, side] != UNREPORTED:
                agreeing &= closed_here * (reports[branch, side] == CLOSED) | ~closed_here * (
                    reports[branch, side] == OPEN
                )
        # A line's charging is so small that any hidden fault nearby can fake it, so only its own readings prove it.
        possible |= possible > 0 and not is_read
        # Power that flows shows a closed branch, and a mismatch of its voltages then only a wrong parameter.
        possible |= BOTH_CLOSED * (
            possible == 0 or _fits_link(columns, layout.link_start + branch, is_transformer[branch])
        )
        positions[index] = possible & agreeing or possible
    return positions


@compile_allocating
def compute_position_ages_us(readings: RecordArray, bus_count: int, end_bus: IndexArray) -> Int64Array:
    """Return, for each pair of `end_bus`, the age of the oldest reading of its flows or else of those at its buses.

    `readings` are those of a region's Evidence. A branch without any at its buses gets the age of the oldest one.
    """
    ages_us, branch_ages_us = np.full(len(readings), -1), np.full(len(end_bus) // 2, -1)
    for element in range(len(readings)):
        for reading in readings[element]:
            if reading.variance < math.inf and reading.sensor_sigma > 0:
                ages_us[element] = max(ages_us[element], reading.age_us)
    bus_ages_us, flow_ages_us, oldest_us = ages_us[bus_count:], ages_us[2 * bus_count :], max(ages_us.max(), 0)
    for end, bus in enumerate(end_bus):
        bus_ages_us[bus] = max(bus_ages_us[bus], flow_ages_us[end])
    for end, bus in enumerate(end_bus):
        age_us = flow_ages_us[end] if flow_ages_us[end] >= 0 else bus_ages_us[bus]
        branch_ages_us[end // 2] = max(branch_ages_us[end // 2], age_us)
    for branch, age_us in enumerate(branch_ages_us):
        branch_ages_us[branch] = age_us if age_us >= 0 else oldest_us
    return branch_ages_us
