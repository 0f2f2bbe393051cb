"""Divides each bus's net injection, which is all that a version knows, between its load and its generators."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from gridtwin.contingency.generator_rules import divide_totals
from gridtwin.model.grid import Buses, CapabilityCurves, Generators

EXTERNAL_GRID_CAPACITY_MW = 1e5
LOAD_UNCERTAINTY = 0.25


@dataclass(frozen=True)
class Division:
    generators: Generators
    """With their present output, and limits that include it."""
    load_mva: ComplexArray
    output_range_mw: FloatArray
    """Shape (2, generator_count): the outputs that other divisions give. Equal where the injection is the output."""


def divide_injections(
    buses: Buses, generators: Generators, injection_mva: ComplexArray, tolerance_mw: FloatArray
) -> Division:
    """Keep each load at its schedule as far as the limits of the `generators` in service at its bus allow.

    `tolerance_mw` is the uncertainty of each injection, or NaN if the injection is assumed.
    """
    bus, is_running = generators.bus_index, generators.is_in_service

    def sum_by_bus(values: FloatArray | BoolArray) -> FloatArray:
        return np.bincount(bus, values * is_running, len(buses)).astype(np.float64)

    def distribute(amount: FloatArray, weight: FloatArray) -> FloatArray:
        return np.asarray(amount[bus] * weight * is_running / np.maximum(sum_by_bus(weight), 1e-12)[bus])

    is_terminal = generators.dc_line_number > 0
    is_shown = (sum_by_bus(is_running) == 1) & (buses.load_p_mw == 0)
    scheduled_mw, is_assumed = _schedule_dc_lines(
        generators, injection_mva.real[bus], is_shown[bus] & is_running, np.isfinite(tolerance_mw)[bus]
    )
    limits = np.clip([generators.min_p_mw, generators.max_p_mw], -EXTERNAL_GRID_CAPACITY_MW, EXTERNAL_GRID_CAPACITY_MW)
    capacity_mw = np.maximum(limits[1], scheduled_mw)
    low_mw = np.where(is_terminal, scheduled_mw, np.minimum(limits[0], scheduled_mw))
    high_mw = np.where(is_terminal, scheduled_mw, np.fmax(capacity_mw, generators.rating_mw))
    bus_low_mw, bus_scheduled_mw, bus_high_mw = map(sum_by_bus, (low_mw, scheduled_mw, high_mw))
    has_generator, has_load = sum_by_bus(is_running) > 0, buses.load_p_mw != 0

    # Generation that would be negative shows a load above its schedule, and says nothing about the generators.
    rest_mw = injection_mva.real + buses.load_p_mw
    is_load_refuted = (rest_mw < np.minimum(bus_low_mw, 0) - np.nan_to_num(tolerance_mw)) & (has_load | ~buses.is_slack)
    is_load_refuted &= has_load | (sum_by_bus(is_terminal) == 0)
    limited_mw = np.clip(rest_mw, bus_low_mw, np.maximum(bus_high_mw, injection_mva.real))
    generation_mw = np.select([is_load_refuted, has_load], [bus_scheduled_mw, limited_mw], rest_mw)

    deviation_mw = np.clip(generation_mw, bus_low_mw, bus_high_mw) - bus_scheduled_mw
    # A unit that is not scheduled to consume does so only after the others at its bus have reached their minimum.
    floor_mw = np.where((scheduled_mw < 0) | (low_mw <= -EXTERNAL_GRID_CAPACITY_MW), low_mw, np.maximum(low_mw, 0))
    consumed_mw = np.maximum(sum_by_bus(floor_mw) - bus_scheduled_mw - deviation_mw, 0)
    room_mw = np.where(deviation_mw[bus] > 0, high_mw - scheduled_mw, scheduled_mw - floor_mw)
    p_mw = scheduled_mw * is_running + distribute(deviation_mw + consumed_mw, room_mw)
    p_mw -= distribute(consumed_mw, floor_mw - low_mw)
    p_mw += distribute(generation_mw - sum_by_bus(p_mw), np.abs(p_mw) + 1e-6)

    # Units that regulate voltage take the rest of Q. Without one, the load does, or else the other units.
    is_regulating = ~np.isnan(generators.voltage_setpoint_pu)
    has_regulator = sum_by_bus(is_regulating) > 0
    rest_mvar = injection_mva.imag + buses.load_q_mvar - sum_by_bus(generators.q_mvar)
    rest_mvar *= has_regulator | ~(has_load | is_load_refuted)
    weight = (np.abs(p_mw) + 1e-6) * (is_regulating | ~has_regulator[bus])
    q_mvar = generators.q_mvar * is_running + distribute(rest_mvar, weight)

    low_mw, high_mw = np.minimum(low_mw, p_mw), np.maximum(high_mw, p_mw)
    load_mw = LOAD_UNCERTAINTY * np.abs(buses.load_p_mw)
    load_mw[is_load_refuted] = np.inf
    down_mw, up_mw = p_mw - low_mw, high_mw - p_mw
    lowest_mw = p_mw - np.minimum(down_mw, (load_mw + sum_by_bus(up_mw))[bus] - up_mw) * is_running
    highest_mw = p_mw + np.minimum(up_mw, (load_mw + sum_by_bus(down_mw))[bus] - down_mw) * is_running
    margin_mw = LOAD_UNCERTAINTY * np.maximum(np.abs(buses.load_p_mw[bus]), np.abs(p_mw)) * is_assumed * is_running
    return Division(
        replace(
            generators,
            p_mw=p_mw,
            q_mvar=q_mvar,
            min_p_mw=np.where(is_terminal, p_mw, low_mw),
            max_p_mw=np.where(is_terminal, p_mw, np.maximum(capacity_mw, p_mw)),
        ),
        (sum_by_bus(p_mw) + 1j * sum_by_bus(q_mvar)) * has_generator - injection_mva,
        np.stack([lowest_mw - margin_mw, highest_mw + margin_mw]),
    )


def interpolate_reactive_limits(generators: Generators, curves: CapabilityCurves) -> Generators:
    """Return `generators` with the limits of their `curves` at their present output."""
    min_q_mvar, max_q_mvar = generators.min_q_mvar.copy(), generators.max_q_mvar.copy()
    for row in np.flatnonzero(np.isin(generators.id, curves.generator_id)):
        is_point = curves.generator_id == generators.id[row]
        for limits, values in ((min_q_mvar, curves.min_q_mvar), (max_q_mvar, curves.max_q_mvar)):
            limits[row] = np.interp(generators.p_mw[row], curves.p_mw[is_point], values[is_point])
    return replace(generators, min_q_mvar=min_q_mvar, max_q_mvar=max_q_mvar)


def compute_reactive_ranges(generators: Generators) -> tuple[FloatArray, FloatArray]:
    """Return the midpoints and the widths in Mvar."""
    min_mvar, max_mvar = generators.min_q_mvar.clip(-5e4, 5e4), generators.max_q_mvar.clip(-5e4, 5e4)
    return (min_mvar + max_mvar) / 2, np.maximum(max_mvar - min_mvar, 1e-3)


def share_reactive_power(
    generators: Generators,
    rows: NDArray[np.integer | np.bool_],
    group: NDArray[np.integer],
    total_mvar: FloatArray,
    bias_mvar: FloatArray | float = 0.0,
) -> FloatArray:
    """Divide each group's total among its `rows`, at equal fractions of their reactive ranges plus `bias_mvar`.

    The other arrays have one item for each of `rows`.
    """
    midpoint_mvar, range_mvar = (column[rows] for column in compute_reactive_ranges(generators))
    is_sharing = np.ones(len(group), np.bool_)
    return divide_totals(group.astype(np.int64), is_sharing, midpoint_mvar + bias_mvar, range_mvar, total_mvar)


def compute_reactive_biases(generators: Generators, bus_node: IndexArray, is_q_assumed: BoolArray) -> FloatArray:
    """Return the `bias_mvar` that keeps the published Q of each bus, in the nodes where none of it is assumed."""
    bus, node = generators.bus_index, bus_node[generators.bus_index]
    is_regulating = generators.is_in_service & ~np.isnan(generators.voltage_setpoint_pu)
    rows = is_regulating & ~np.isin(node, node[is_regulating & is_q_assumed[bus]])
    by_bus_mvar, by_node_mvar = (
        share_reactive_power(generators, rows, group, np.bincount(group, generators.q_mvar[rows])[group].astype(float))
        for group in (bus[rows], node[rows])
    )
    bias_mvar = np.zeros(len(generators))
    bias_mvar[rows] = by_bus_mvar - by_node_mvar
    return bias_mvar


def _schedule_dc_lines(
    generators: Generators, shown_mw: FloatArray, is_shown: BoolArray, is_injection_known: BoolArray
) -> tuple[FloatArray, BoolArray]:
    """Return the schedules, with each DC line at the power that a terminal shows, and the assumed terminals."""
    p_mw, is_assumed = generators.p_mw.copy(), generators.dc_line_number > 0
    is_stopped = is_assumed & np.isin(generators.dc_line_number, generators.dc_line_number[~generators.is_in_service])
    p_mw[is_stopped], is_assumed[is_stopped] = np.where(is_shown, shown_mw, 0)[is_stopped], False
    for row in np.flatnonzero(is_assumed & is_shown):
        is_on_line = generators.dc_line_number == generators.dc_line_number[row]
        p_mw[is_on_line & ~is_shown] -= shown_mw[row] - generators.p_mw[row]
        p_mw[row] = shown_mw[row]
        is_assumed[is_on_line] &= ~is_injection_known[row]
    return p_mw, is_assumed
