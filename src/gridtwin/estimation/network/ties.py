"""What areas tell each other about their ties, and the decisions that all of them derive identically from it."""

import cmath
import math
from typing import TypeAlias

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, RecordArray
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_entry,
    compile_helper,
    widen_integer,
)
from gridtwin.estimation.measurements.readings import is_determined, is_observed, is_outdated, is_rejected
from gridtwin.estimation.network.breakers import (
    Flow,
    check_flows,
    get_estimated_flow,
    get_evidence_age,
    get_measured_flow,
    is_connection_undecided,
    is_unreported,
    select_hypotheses,
)
from gridtwin.estimation.network.corrections import apply_correction, copy_correction, is_correction_set
from gridtwin.estimation.network.layout import (
    ALL_HYPOTHESES,
    BOTH_CLOSED,
    CLOSED,
    DEAD,
    DISPUTED,
    IS_BOUNDED,
    LIVE,
    MODE_SERIES,
    NEEDS_SEARCH,
    TIE_BOUNDED,
    TIE_DEAD,
    TIE_DROP_FLAGS,
    TIE_P_BALANCED,
    TIE_P_OBSERVED,
    TIE_P_REJECTED,
    TIE_RELAXED,
    TIE_UNCONFIRMED,
    TIE_UNEXPLAINED,
    TIE_WAKES,
    UNDETERMINED,
    UNREPORTED,
    Tables,
)
from gridtwin.estimation.network.physics import (
    MAX_MAGNITUDE_PU,
    MIN_MAGNITUDE_PU,
    compute_square,
    compute_voltage_ratio,
    wrap_angle,
)

SlotDecisions: TypeAlias = tuple[RecordArray, IndexArray]
"""By tie slot: the tie's accepted hypotheses with their flags, and the `sourceless_age_us` of the end's island."""


@compile_entry
def describe_tie_ends(tables: Tables, is_estimated: bool, is_global: bool, tie_table: RecordArray) -> None:
    """Write the area's rows of `tie_table`, with flows from the latest solve if `is_estimated`, or else as measured."""
    point = tables.estimate_point
    for tie_end in tables.tie_ends:
        index = widen_integer(tie_end)
        end = tables.ends[index]
        record, branch = tie_table[end.tie_slot], tables.branches[index // 2]
        flow = get_estimated_flow(tables, index) if is_estimated else get_measured_flow(tables, index)
        record.p, record.q, record.p_variance, record.q_variance, record.reading = flow
        if is_global and not tables.buses[end.bus].is_solved:
            # The neighbour publishes this flow, which must balance with the values of the bus.
            record.p = record.q = 0.0
            record.p_variance = record.q_variance = 0.0 if tables.buses[end.bus].energization == DEAD else math.inf
        record.angle, record.magnitude = wrap_angle(point[end.bus, 0]), point[end.bus, 1]
        if is_global and not (tables.buses[end.bus].is_solved and is_determined(tables.rows[2 * end.bus + 1])):
            record.magnitude = 0.0 if tables.buses[end.bus].energization == DEAD else math.nan
        if not is_global:
            ratio = compute_voltage_ratio(
                end.drop_slope, end.drop_offset, point[end.bus, 1], point[len(tables.buses) + index]
            )
            record.far_angle = record.angle + cmath.phase(ratio)
        record.age_us, record.change_age_us = get_evidence_age(tables, index), end.change_age_us
        record.component, record.report = tables.buses[end.bus].component, end.report
        record.step_size, record.step_age_us = end.step_size if end.is_step_new else 0.0, end.step_age_us
        record.plausible, record.assumed_far_report = branch.plausible, tables.ends[index ^ 1].assumed_report
        record.conclusion_age_us = end.conclusion_age_us if branch.plausible else 0
        copy_correction(branch.estimated, record.correction)
        record.silence = 0
        record.flags = TIE_UNEXPLAINED * tables.buses[end.bus].is_unexplained | end.drop_flags
        record.flags |= TIE_DEAD * (tables.buses[end.bus].energization == DEAD)
        record.flags |= TIE_RELAXED * branch.is_relaxed | TIE_UNCONFIRMED * branch.is_unconfirmed
        record.flags |= TIE_BOUNDED * (branch.may_be_bounded and branch.plausible != 0)
        is_current = not is_outdated(tables.ends, index)
        for part in range(2):
            row = tables.rows[2 * (tables.flow_start + index) + part]
            record.flags |= (
                TIE_P_OBSERVED * (is_observed(row) and is_current) + TIE_P_REJECTED * is_rejected(row)
            ) << part
            if is_global and tables.buses[end.bus].is_solved and (is_observed(row) or is_determined(row)):
                value = tables.estimates[2 * (tables.flow_start + index) + part]
                record.p, record.q = (record.p, np.float32(value)) if part else (np.float32(value), record.q)
                record.flags |= TIE_P_BALANCED << part


@compile_entry
def copy_descriptions(source: RecordArray, slots: IndexArray, target: RecordArray) -> None:
    """Copy the fields that `describe_tie_ends` writes."""
    for slot in slots:
        source[slot].supply_time_ms = target[slot].supply_time_ms
        target[slot] = source[slot]


@compile_helper
def get_recorded_flow(record: RecordArray, change_age_us: int) -> Flow:
    """Return a tie end's flow, which is undetermined if it rests on readings from before a breaker operated."""
    penalty = math.inf if record["age_us"] > change_age_us else 0.0
    p_variance, q_variance = record["p_variance"] + penalty, record["q_variance"] + penalty
    return np.float64(record["p"]), np.float64(record["q"]), p_variance, q_variance, widen_integer(record["reading"])


@compile_helper
def _combine_conclusions(first: RecordArray, second: RecordArray) -> int:
    """Return the positions of a tie that neither of its areas refutes; 0 if both leave them to the reports."""
    of_first = first["plausible"] if first["assumed_far_report"] == second["report"] else 0
    of_second = second["plausible"] if second["assumed_far_report"] == first["report"] else 0
    return widen_integer(of_first & of_second or of_first | of_second)


@compile_entry
def write_briefs(tie_table: RecordArray, slots: IndexArray, briefs: RecordArray) -> None:
    for slot in slots:
        record, brief = tie_table[slot], briefs[slot]
        brief.angle, brief.magnitude, brief.far_angle = record.angle, record.magnitude, record.far_angle
        brief.component, brief.supply_time_ms, brief.reading = record.component, record.supply_time_ms, record.reading


@compile_entry
def decide_ties(
    ends: RecordArray, branches: RecordArray, tie_table: RecordArray, tie_indices: IndexArray, briefs: RecordArray
) -> None:
    """Set `accepted` in the briefs of the ties with `tie_indices`."""
    for tie_index in tie_indices:
        tie = widen_integer(tie_index)
        slots = ends[2 * tie].tie_slot, ends[2 * tie + 1].tie_slot
        first, second = tie_table[slots[0]], tie_table[slots[1]]
        ends[2 * tie].report, ends[2 * tie + 1].report = first.report, second.report
        accepted, needs_search = _combine_conclusions(first, second), False
        if (first.flags | second.flags) & TIE_UNEXPLAINED:
            accepted = ALL_HYPOTHESES
        elif accepted == 0:
            possible = ALL_HYPOTHESES
            if first.report != CLOSED or second.report != CLOSED:
                change_age_us = min(first.change_age_us, second.change_age_us)
                sent, received = get_recorded_flow(first, change_age_us), get_recorded_flow(second, change_age_us)
                possible = check_flows(ends, branches[tie], tie, sent, received)
            accepted = select_hypotheses(ends, tie, ALL_HYPOTHESES)
            if possible == BOTH_CLOSED or is_unreported(ends, tie):
                accepted = accepted & possible or ALL_HYPOTHESES
            needs_search = is_connection_undecided(accepted)
        is_bounded = first.flags & second.flags & TIE_BOUNDED != 0 and is_connection_undecided(accepted)
        is_bounded &= not needs_search and (first.flags | second.flags) & (TIE_UNEXPLAINED | TIE_UNCONFIRMED) == 0
        for slot in slots:
            briefs[slot].accepted = accepted | NEEDS_SEARCH * needs_search | IS_BOUNDED * is_bounded


@compile_allocating
def list_links(
    briefs: RecordArray, tie_slots: IndexArray, first_components: IndexArray
) -> tuple[IndexArray, FloatArray, RecordArray]:
    """Return the tie arguments of `resolve_islands`. `first_components` are those of each slot's area."""
    count = len(tie_slots)
    tie_components, gaps, modelled = np.empty((count, 2), np.int32), np.empty(count), np.empty(count, np.uint8)
    for tie in range(count):
        first, second = briefs[tie_slots[tie, 0]], briefs[tie_slots[tie, 1]]
        tie_components[tie, 0] = first_components[tie_slots[tie, 0]] + first.component
        tie_components[tie, 1] = first_components[tie_slots[tie, 1]] + second.component
        modelled[tie] = BOTH_CLOSED if first.accepted & IS_BOUNDED else first.accepted & ALL_HYPOTHESES
        gaps[tie] = first.far_angle - second.angle
    return tie_components, gaps, modelled


@compile_entry
def write_decisions(
    briefs: RecordArray,
    first_components: IndexArray,
    slot_variable: IndexArray,
    islands: RecordArray,
    slots: SlotDecisions,
    base: FloatArray,
) -> None:
    for slot in range(len(briefs)):
        brief, variable = briefs[slot], slot_variable[slot]
        island = islands[first_components[slot] + brief.component]
        slots[0][slot], slots[1][slot] = brief.accepted, island.sourceless_age_us
        base[variable, 0], base[variable, 1] = brief.angle + island.rotation, brief.magnitude


@compile_entry
def apply_islands(
    tables: Tables, islands: RecordArray, components: RecordArray, tie_table: RecordArray, slots: SlotDecisions
) -> tuple[bool, bool]:
    """Adopt the whole grid's decisions about the area's components and ties.

    Return whether a tie's position calls for a search, and whether a neighbour's new conclusion or step does.
    """
    ends, needs_search, is_woken = tables.ends, False, False
    slot_accepted, sourceless_ages_us = slots
    for index in range(tables.own_count):
        bus = tables.buses[index]
        island = islands[bus.component]
        bus.energization, bus.is_solved = island.energization, island.is_solved
        # A claim about energization needs every reading of the bus's voltage on its side.
        if (bus.has_live_reading and bus.energization == DEAD) or (bus.dead_sensor_count and bus.energization == LIVE):
            bus.energization = DISPUTED
        bus.sourceless_age_us = island.sourceless_age_us
        bus.uses_angles, bus.has_reference = island.uses_angles, island.has_reference
        bus.is_reference = island.is_reference and components[bus.component].reference_bus == index
        if bus.had_slack and not island.has_slack:
            bus.has_rate, bus.anchor_time_us = False, 0
        bus.island_rate, bus.had_slack = island.rate, island.has_slack
        tables.point[index, 0] += island.rotation
    for index in tables.tie_ends:
        end, branch = ends[index ^ 1], tables.branches[index // 2]
        record = tie_table[end.tie_slot]
        end.report, end.change_age_us = record.report, record.change_age_us
        end.drop_flags = record.flags & TIE_DROP_FLAGS
        tables.buses[end.bus].energization = DEAD if record.flags & TIE_DEAD else UNDETERMINED
        tables.buses[end.bus].sourceless_age_us = sourceless_ages_us[end.tie_slot]
        branch.accepted = slot_accepted[end.tie_slot] & ALL_HYPOTHESES
        branch.needs_search = slot_accepted[end.tie_slot] & NEEDS_SEARCH != 0
        branch.is_bounded = slot_accepted[end.tie_slot] & IS_BOUNDED != 0
        branch.is_unconfirmed |= record.flags & TIE_UNCONFIRMED != 0
        needs_search |= branch.needs_search
        # After a step at the far end, the new flows can fit without a residual although the tie has opened.
        is_inferred_closed = branch.plausible == BOTH_CLOSED and ends[index].report == UNREPORTED
        is_woken |= record.flags & TIE_WAKES != 0 or (is_inferred_closed and record.step_size > 0)
        if branch.plausible and end.report != end.assumed_report:
            branch.plausible, needs_search = 0, True
        first, second = (tie_table[ends[index & ~1].tie_slot], tie_table[ends[index | 1].tie_slot])
        apply_correction(
            tables, index // 2, first.correction if is_correction_set(first.correction) else second.correction
        )
    return needs_search, is_woken


@compile_entry
def place_ghosts(tables: Tables, boundary_buses: IndexArray, variables: IndexArray, base: FloatArray) -> None:
    """Set each ghost's voltage from the flow of its stiffest closed tie or, without one, to the shared base."""
    buses, ends, point = tables.buses, tables.ends, tables.point
    for position in range(len(boundary_buses)):
        ghost, stiffness = boundary_buses[position], 0.0
        if ghost < tables.own_count:
            continue
        point[ghost, 0], point[ghost, 1] = base[variables[position], 0], base[variables[position], 1]
        for incident in range(buses[ghost].incident_start, buses[ghost].incident_stop):
            index = tables.incident_ends[incident] ^ 1
            end = ends[index]
            if end.mode == MODE_SERIES and compute_square(end.mutual_term) > stiffness:
                stiffness = compute_square(end.mutual_term)
                ratio = compute_voltage_ratio(
                    end.drop_slope, end.drop_offset, point[end.bus, 1], point[len(buses) + index]
                )
                point[ghost, 0] = point[end.bus, 0] + cmath.phase(ratio)
                magnitude = point[end.bus, 1] * math.sqrt(compute_square(ratio))
                point[ghost, 1] = min(max(magnitude, MIN_MAGNITUDE_PU), MAX_MAGNITUDE_PU)


@compile_entry
def compute_offsets(
    point: FloatArray, boundary_buses: IndexArray, variables: IndexArray, base: FloatArray, offsets: FloatArray
) -> None:
    for position in range(len(boundary_buses)):
        offsets[position, 0] = wrap_angle(point[boundary_buses[position], 0] - base[variables[position], 0])
        offsets[position, 1] = point[boundary_buses[position], 1] - base[variables[position], 1]
