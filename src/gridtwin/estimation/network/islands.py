"""Connectivity: components inside an area, and islands, energization and angle references across all areas."""

import cmath
import math

import numpy as np

from gridtwin.arrays import FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.estimation.alignment.parameters import CLOCK_TOLERANCE_US
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_helper,
    compile_inline,
    widen_integer,
)
from gridtwin.estimation.measurements.readings import MIN_VOLTAGE_PU, is_significant, is_usable
from gridtwin.estimation.network.layout import (
    BOTH_CLOSED,
    DEAD,
    DISPUTED,
    LIVE,
    MODE_SERIES,
    MODE_SHORT,
    REJECTED,
    UNDETERMINED,
    Tables,
)
from gridtwin.estimation.network.outages import is_exact_zero, is_reported_open
from gridtwin.estimation.network.physics import compute_voltage_ratio, wrap_angle
from gridtwin.estimation.parameters import MAX_CONFIRMATION_DELAY_US
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_SCAN_PERIOD_S

MIN_ROTATION_RAD = 0.05
"""A smaller misalignment is left to the solve, in which a rotation is exactly linear."""
AGREEMENT_RAD = 1e-5
MAX_WARM_MAGNITUDE_PU = 0.2
SIMULTANEOUS_US = 1_000
RATE_TOLERANCE = 0.01
"""In radians per second: load changes alone make the rates of angle readings scatter less than this."""
MIN_SOURCELESS_BUS_COUNT = 4
"""Readings at fewer buses than this do not prove that an island is energized although the model has no source in it."""
MIN_OUTVOTING_RATIO = 20
"""With this many dead voltage sensors for each bus that reads live, only the surroundings of those are disputed."""
RESTORATION_MEMORY_US = round(1e6 * MAX_SCAN_PERIOD_S) + MAX_CONFIRMATION_DELAY_US
NO_RANK = np.iinfo(np.int64).max


@compile_inline
def find_root(parent: IndexArray, item: int) -> int:
    while parent[item] != item:
        parent[item] = parent[parent[item]]
        item = parent[item]
    return item


@compile_inline
def join_sets(parent: IndexArray, first: int, second: int) -> None:
    first, second = find_root(parent, first), find_root(parent, second)
    parent[max(first, second)] = min(first, second)


@compile_inline
def may_be_closed(modelled: int) -> bool:
    return modelled == 0 or modelled & BOTH_CLOSED != 0


@compile_helper
def _get_live_age(tables: Tables, index: int) -> int:
    """Return the age of the newest reading that shows a voltage or active power at bus `index`."""
    bus, voltage = tables.buses[index], tables.rows[2 * index + 1]
    age_us = widen_integer(voltage.age_us if is_usable(voltage) else NO_AGE_US)
    for position in range(bus.incident_start - 1, bus.incident_stop):
        is_flow = position >= bus.incident_start
        element = tables.flow_start + tables.incident_ends[position] if is_flow else tables.injection_start + index
        if is_significant(tables.rows[2 * element]):
            age_us = min(age_us, tables.rows[2 * element].age_us)
    return age_us


@compile_inline
def _get_restoration_age(tables: Tables, index: int) -> int:
    """Return the age of a step from dead to live in the voltage of bus `index`, while scans may precede it."""
    fact, row = tables.facts[2 * index + 1], tables.rows[2 * index + 1]
    if not (fact.step_size > MIN_VOLTAGE_PU and is_usable(row)):
        return NO_AGE_US
    age_us = widen_integer(fact.time_us - fact.step_time_us + row.age_us)
    return age_us if age_us <= RESTORATION_MEMORY_US else NO_AGE_US


@compile_helper
def _extend_restorations(tables: Tables, components: RecordArray) -> None:
    """Pass each `restoration_age_us` to the dead components that no reported opening separates from it.

    A search may have inferred the opening between them from dead voltages that precede the restoration.
    """
    for index in range(len(tables.ends)):
        end = tables.ends[index]
        if tables.branches[index // 2].is_tie:
            continue
        near, far = components[tables.buses[end.bus].component], components[tables.buses[end.far_bus].component]
        is_earlier = far.restoration_age_us < near.restoration_age_us
        if is_earlier and near.live_count == 0 and far.live_count > 0 and not is_reported_open(tables, index):
            near.restoration_age_us = far.restoration_age_us


@compile_allocating
def summarize_components(tables: Tables, components: RecordArray) -> int:
    """Label each bus with its component, describe the components, and return their count.

    The buses' energization is set as far as the area alone can tell.
    """
    buses, ends, rows = tables.buses, tables.ends, tables.rows
    closed, possible = np.arange(tables.own_count, dtype=np.int32), np.arange(tables.own_count, dtype=np.int32)
    for index in range(len(tables.branches)):
        branch, end = tables.branches[index], ends[2 * index]
        if not branch.is_tie and may_be_closed(branch.modelled):
            join_sets(possible, widen_integer(end.bus), widen_integer(end.far_bus))
            if branch.modelled == BOTH_CLOSED:
                join_sets(closed, widen_integer(end.bus), widen_integer(end.far_bus))
    count = 0
    for index in range(tables.own_count):
        bus, root = buses[index], find_root(closed, index)
        bus.component = count if root == index else buses[root].component
        component = components[bus.component]
        if root == index:
            count += 1
            component.group, component.reference_rank = buses[find_root(possible, index)].component, NO_RANK
            component.live_count = component.dead_count = component.angle_count = component.oldest_angle_age_us = 0
            component.angle_cosine = component.angle_sine = 0.0
            component.rate_count, component.rate_sum, component.rate_square_sum = 0, 0.0, 0.0
            component.has_angle_sensor = component.had_slack = component.has_current_voltage = False
            component.newest_angle_age_us = component.live_age_us = NO_AGE_US
            component.has_slack = component.has_source = component.has_readings = False
            component.has_unconfirmed_opening = component.has_inexact_zero = False
            component.restoration_age_us = NO_AGE_US
        component.live_count += bus.reading == LIVE
        if bus.reading == LIVE and component.live_age_us > MAX_CONFIRMATION_DELAY_US:
            component.live_age_us = min(component.live_age_us, _get_live_age(tables, index))
        component.has_current_voltage |= bus.reading == LIVE and not rows[2 * index + 1].is_stale
        # The statuses may be wrong instead of a doubted voltage, so the bus is not shown as de-energized.
        component.has_current_voltage |= bus.has_live_reading and rows[2 * index + 1].verdict == REJECTED
        component.dead_count += bus.dead_sensor_count
        component.has_inexact_zero |= bus.dead_sensor_count > 0 and not is_exact_zero(tables, 2 * index + 1)
        component.restoration_age_us = min(component.restoration_age_us, _get_restoration_age(tables, index))
        component.has_slack |= bus.is_slack
        component.has_source |= bus.is_source
        component.has_readings |= bus.has_readings
        if bus.reference_rank < component.reference_rank:
            component.reference_rank, component.reference_bus = bus.reference_rank, index
            component.reference_error = wrap_angle(bus.reference_angle - tables.point[index, 0])
        angle = rows[2 * index]
        component.had_slack |= bus.had_slack
        component.has_angle_sensor |= tables.history[2 * index].sensor_sigma > 0
        if is_usable(angle):
            if bus.has_rate:
                component.rate_count += 1
                component.rate_sum += bus.measured_rate
                component.rate_square_sum += bus.measured_rate**2
            component.angle_count += 1
            component.angle_cosine += math.cos(angle.measured - tables.point[index, 0])
            component.angle_sine += math.sin(angle.measured - tables.point[index, 0])
            component.newest_angle_age_us = min(component.newest_angle_age_us, angle.age_us)
            component.oldest_angle_age_us = max(component.oldest_angle_age_us, angle.age_us)
    for index in range(len(ends)):
        if ends[index].is_own and tables.branches[index // 2].is_unconfirmed:
            components[buses[ends[index].bus].component].has_unconfirmed_opening = True
    for index in range(tables.own_count):
        component = components[buses[index].component]
        buses[index].is_solved = component.has_readings and component.dead_count <= component.live_count
    _extend_restorations(tables, components)
    return count


@compile_allocating
def exclude_stopped_sources(tables: Tables, components: RecordArray, stops: Int64Array, as_of_us: int) -> None:
    """A bus whose units have reported a stop is no source, unless a newer reading shows its component live.

    Each row of `stops` is a bus and the time of the report.
    """
    buses, is_stopped = tables.buses, np.zeros(tables.own_count, np.bool_)
    live_ages_us = np.full(len(components), NO_AGE_US, np.int64)
    for index in range(tables.own_count):
        if buses[index].reading == LIVE:
            row = buses[index].component
            live_ages_us[row] = min(live_ages_us[row], _get_live_age(tables, index))
    for index, time_us in stops:
        is_stopped[index] |= as_of_us - live_ages_us[buses[index].component] < time_us + CLOCK_TOLERANCE_US
    for component in components:
        component.has_source = False
    for index in range(tables.own_count):
        components[buses[index].component].has_source |= buses[index].is_source and not is_stopped[index]


@compile_helper
def _predict_far_voltage(tables: Tables, index: int) -> tuple[float, float]:
    end, flow = tables.ends[index], tables.point[len(tables.buses) + index]
    angle, magnitude = tables.point[end.bus, 0], tables.point[end.bus, 1]
    ratio = compute_voltage_ratio(end.drop_slope, end.drop_offset, magnitude, flow)
    return angle + cmath.phase(ratio), magnitude * abs(ratio)


@compile_allocating
def repair_start(tables: Tables, is_flat: bool) -> None:
    """Make the point plausible along a spanning forest of the closed branches, phase shifts included.

    Buses whose voltages already agree with the flows between them keep their differences. Across any other branch,
    as after a resynchronization, the far side is rotated to agree with the branch's flow.
    """
    buses, ends, point, own_count = tables.buses, tables.ends, tables.point, tables.own_count
    if is_flat:
        point.fill(0.0)
        point[: len(buses), 1] = 1.0
    rotation = np.full(own_count, np.nan)
    # A double-ended queue of ends to cross: those that agree are added at the front, and the others at the back.
    queue = np.empty(2 * len(ends) + 2, np.int32)
    for root in range(own_count):
        if not math.isnan(rotation[root]):
            continue
        rotation[root], bus = 0.0, root
        head = tail = len(ends) + 1
        while bus >= 0:
            for position in range(buses[bus].incident_start, buses[bus].incident_stop):
                index = tables.incident_ends[position]
                end = ends[index]
                if end.mode not in (MODE_SERIES, MODE_SHORT) or end.far_bus >= own_count:
                    continue
                angle, _ = _predict_far_voltage(tables, widen_integer(index))
                if abs(wrap_angle(point[end.far_bus, 0] + rotation[bus] - angle)) < AGREEMENT_RAD:
                    head -= 1
                    queue[head] = index
                else:
                    queue[tail] = index
                    tail += 1
            bus = -1
            while bus < 0 and head < tail:
                index, end = queue[head], ends[queue[head]]
                head += 1
                if math.isnan(rotation[end.far_bus]):
                    bus = widen_integer(end.far_bus)
                    angle, magnitude = _predict_far_voltage(tables, widen_integer(index))
                    difference = wrap_angle(point[bus, 0] + rotation[end.bus] - angle)
                    angle += difference if abs(difference) < AGREEMENT_RAD else 0.0
                    rotation[bus], point[bus, 0] = angle - point[bus, 0], angle
                    if not is_flat and abs(point[bus, 1] - magnitude) > MAX_WARM_MAGNITUDE_PU:
                        point[bus, 1] = min(max(magnitude, 0.9), 1.1)


@compile_inline
def _find_rotation(parent: IndexArray, offset: FloatArray, item: int) -> tuple[int, float]:
    rotation = 0.0
    while parent[item] != item:
        rotation += offset[item]
        item = parent[item]
    return item, rotation


@compile_allocating
def resolve_islands(
    components: RecordArray,
    tie_components: IndexArray,
    tie_gaps: FloatArray,
    tie_modelled: RecordArray,
    islands: RecordArray,
) -> None:
    """Fill `islands` (ISLAND_DTYPE) for the components of all areas.

    Args:
        components: With `group` as an index into this table.
        tie_components: Shape (tie_count, 2): the components at each tie's ends.
        tie_gaps: The rotation of the to end's component, relative to the from end's, that aligns the two.
        tie_modelled: Each tie's hypotheses.
    """
    count = len(components)
    closed, possible = np.arange(count, dtype=np.int32), np.arange(count, dtype=np.int32)
    size, offset = np.ones(count, np.int32), np.zeros(count)
    for index in range(count):
        join_sets(possible, index, widen_integer(components[index].group))
    for tie in range(len(tie_gaps)):
        first, second = widen_integer(tie_components[tie, 0]), widen_integer(tie_components[tie, 1])
        if may_be_closed(tie_modelled[tie]):
            join_sets(possible, first, second)
        (first, first_rotation), (second, second_rotation) = (
            _find_rotation(closed, offset, first),
            _find_rotation(closed, offset, second),
        )
        if tie_modelled[tie] == BOTH_CLOSED and first != second:
            gap = wrap_angle(tie_gaps[tie] + first_rotation - second_rotation)
            gap = gap if abs(gap) > MIN_ROTATION_RAD else 0.0
            if size[first] < size[second]:
                first, second, gap = second, first, -gap
            closed[second], offset[second] = first, gap
            size[first] += size[second]

    # Totals of each island, at its root.
    totals = components.copy()
    angle_sum = np.zeros(count, np.complex128)
    roots = np.empty(count, np.int32)
    for index in range(count):
        roots[index], islands[index].rotation = _find_rotation(closed, offset, index)
        component, total = components[index], totals[roots[index]]
        angle_sum[roots[index]] += complex(component.angle_cosine, component.angle_sine) * cmath.rect(
            1.0, -islands[index].rotation
        )
        if roots[index] != index:
            total.live_count += component.live_count
            total.dead_count += component.dead_count
            total.has_readings |= component.has_readings
            total.has_source |= component.has_source
            total.has_unconfirmed_opening |= component.has_unconfirmed_opening
            total.live_age_us = min(total.live_age_us, component.live_age_us)
            total.has_inexact_zero |= component.has_inexact_zero

    # Totals of each set of islands that undecided breakers may join, at its root.
    dead_counts, restoration_ages_us = np.zeros(count, np.int64), np.full(count, NO_AGE_US, np.int64)
    may_be_live, has_slack = np.zeros(count, np.bool_), np.zeros(count, np.bool_)
    newest_us, oldest_us = np.full(count, NO_AGE_US, np.int64), np.full(count, -1, np.int64)
    reference = np.full(count, -1, np.int32)
    has_source, live_counts = np.zeros(count, np.bool_), np.zeros(count, np.int64)
    has_sensor, had_slack, rates = np.zeros(count, np.bool_), np.zeros(count, np.bool_), np.zeros((count, 3))
    for index in range(count):
        component, total, group = components[index], totals[roots[index]], find_root(possible, index)
        dead_counts[group] += component.dead_count
        if total.dead_count > total.live_count:
            continue
        has_source[group] |= component.has_source
        live_counts[group] += component.live_count
        may_be_live[group] |= component.has_source or component.has_current_voltage
        has_slack[group] |= component.has_slack
        had_slack[group] |= component.had_slack
        has_sensor[group] |= component.has_angle_sensor
        rates[group, 0] += component.rate_count
        rates[group, 1] += component.rate_sum
        rates[group, 2] += component.rate_square_sum
        if component.angle_count > 0:
            newest_us[group] = min(newest_us[group], component.newest_angle_age_us)
            oldest_us[group] = max(oldest_us[group], component.oldest_angle_age_us)
        if reference[group] < 0 or component.reference_rank < components[reference[group]].reference_rank:
            reference[group] = index
    for index in range(count):
        group = find_root(possible, index)
        if totals[roots[index]].live_count <= dead_counts[group]:  # A larger live island has restorations of its own.
            restoration_ages_us[group] = min(restoration_ages_us[group], components[index].restoration_age_us)

    correction = np.zeros(count)
    for index in range(count):
        island, total, group = islands[index], totals[roots[index]], find_root(possible, index)
        if total.dead_count > total.live_count:
            # Many gateways can fail to exact zeros together, so those outvote no more than one bus.
            is_outvoted = total.dead_count >= MIN_OUTVOTING_RATIO * total.live_count
            is_outvoted &= total.has_inexact_zero or total.live_count <= 1
            island.energization = DEAD if is_outvoted else DISPUTED
            island.restoration_age_us = restoration_ages_us[group]
            island.has_live_outlier = is_outvoted and (total.live_count > 0 or island.restoration_age_us < NO_AGE_US)
        else:
            island.energization = (LIVE if total.live_count > 0 else UNDETERMINED) if may_be_live[group] else DEAD
        is_unproven = not may_be_live[group] or live_counts[group] < MIN_SOURCELESS_BUS_COUNT
        if total.live_count > 0 and total.live_count >= total.dead_count and not has_source[group] and is_unproven:
            island.energization = DISPUTED
        # A slowly scanned reading may precede the loss of supply that a report or another part of the group shows.
        is_cut_off = not has_source[group] or (total.has_unconfirmed_opening and not total.has_source)
        if (
            island.energization == LIVE
            and (dead_counts[group] > 0 or is_cut_off)
            and total.live_age_us > MAX_CONFIRMATION_DELAY_US
        ):
            island.energization = DISPUTED
        island.sourceless_age_us = NO_AGE_US if has_source[group] else total.live_age_us
        island.is_solved = total.has_readings and island.energization in (LIVE, UNDETERMINED)
        # Angles of different times can be combined only at a known frequency. An island that has just lost its slack
        # bus has a new one; with a slack bus, it is nominal unless the readings agree on another.
        rate = rates[group, 1] / max(rates[group, 0], 1.0)
        scatter = rates[group, 2] / max(rates[group, 0], 1.0) - rate**2
        has_rate = rates[group, 0] > 0 and scatter < (RATE_TOLERANCE + 0.1 * abs(rate)) ** 2
        has_rate &= has_slack[group] or not had_slack[group]
        island.rate, island.has_slack = rate if has_rate else 0.0, has_slack[group]
        is_synchronous = has_rate or has_slack[group] or oldest_us[group] - newest_us[group] <= SIMULTANEOUS_US
        island.uses_angles = oldest_us[group] >= 0 and is_synchronous
        uses_bus = not island.uses_angles and (has_slack[group] or not has_sensor[group])
        island.is_reference = uses_bus and reference[group] == index
        if island.uses_angles:
            island.has_reference = angle_sum[roots[index]] != 0
            correction[roots[index]] = cmath.phase(angle_sum[roots[index]])
        else:
            island.has_reference = uses_bus and reference[group] >= 0 and roots[reference[group]] == roots[index]
        if island.is_reference:
            correction[roots[index]] = wrap_angle(components[index].reference_error - island.rotation)
    for index in range(count):
        if abs(correction[roots[index]]) > MIN_ROTATION_RAD:
            islands[index].rotation += correction[roots[index]]
