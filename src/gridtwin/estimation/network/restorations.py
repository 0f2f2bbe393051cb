"""Detects that a branch may have reclosed behind inputs that failed during its outage.

Such inputs keep reading exactly 0 and open, so the restoration shows only as a step in the balance of the supplying
bus. A step of an unmetered load there gives the same readings.
"""

import math

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper, widen_integer
from gridtwin.estimation.network.breakers import has_two_sources
from gridtwin.estimation.network.layout import CLOSED, OPEN, Tables
from gridtwin.estimation.network.supply_steps import (
    CONFIRMED,
    REVOKED,
    get_opening_verdict,
    get_reading_time,
    set_opening_verdict,
)
from gridtwin.estimation.parameters import (
    EVENT_SPREAD_US,
    MAX_CONFIRMATION_DELAY_US,
    MIN_ZERO_COUNT,
    MIN_ZERO_SHARE,
    REFUTATION_SIGMAS,
    RIVAL_SIGMAS,
    STEP_MEMORY_US,
)
from gridtwin.model.frame import QuantityFlag

MAX_TOLERATED_SHARE = 0.5
"""Of the interrupted flow. A larger change of the supply is nearer to a reclosed branch than to an open one."""
_ZERO, _SCANNED = int(QuantityFlag.ZERO), int(QuantityFlag.SCANNED)


@compile_helper
def _is_exact_zero(fact: RecordArray) -> bool:
    return bool(fact["is_present"] and fact["flags"] & _ZERO != 0)


@compile_helper
def _has_nonzero_reading(tables: Tables, row_index: int) -> bool:
    fact = tables.facts[row_index]
    return bool(tables.history[row_index].gateway >= 0 and fact.is_present and not _is_exact_zero(fact))


@compile_helper
def _get_far_row(tables: Tables, row_index: int) -> int:
    return 2 * (tables.flow_start + ((row_index // 2 - tables.flow_start) ^ 1))


@compile_helper
def _get_balance_row(tables: Tables, bus_index: int, position: int, since_us: int, as_of_us: int) -> tuple[int, int]:
    """Return a P row of the balance of `bus_index`, and its sign, which is 0 without a reading.

    `position` indexes `incident_ends`. The bus's `incident_stop` stands for its injection.
    """
    if position == tables.buses[bus_index].incident_stop:
        row_index = 2 * (tables.injection_start + bus_index)
        return row_index, -1 if _has_nonzero_reading(tables, row_index) else 0
    for max_absence_us in (0, STEP_MEMORY_US):  # `bursts` may withhold the readings that follow a step.
        for side in range(2):
            row_index = 2 * (tables.flow_start + (widen_integer(tables.incident_ends[position]) ^ side))
            fact = tables.facts[row_index]
            # A dead meter at the other end may have missed a step after `since_us`.
            is_needed = fact.step_start_us > since_us and fact.flags & _ZERO == 0
            is_needed &= _is_exact_zero(tables.facts[_get_far_row(tables, row_index)])
            is_recent = as_of_us - fact.time_us < (STEP_MEMORY_US if is_needed else max_absence_us)
            if tables.history[row_index].gateway >= 0 and (fact.is_present or is_recent):
                return row_index, 1 - 2 * side
    return 0, 0


@compile_helper
def _is_far_meter_constant(tables: Tables, row_index: int, since_us: int, until_us: int) -> bool:
    """Return whether the meter at the other end of the flow `row_index` rules out a step between the two times."""
    if row_index < 2 * tables.flow_start:
        return False
    far_row = _get_far_row(tables, row_index)
    is_constant = tables.facts[far_row].flags & _SCANNED == 0 and tables.facts[far_row].step_time_us < since_us
    return bool(is_constant and _has_nonzero_reading(tables, far_row) and get_reading_time(tables, far_row) > until_us)


@compile_helper
def _add_balance_steps(tables: Tables, index: int, since_us: int, as_of_us: int) -> tuple[int, float, float, bool]:
    """Add to the `supply_change` of end `index` the steps at its bus that began after `since_us`.

    A step counts once every row has a later reading, so that a flow through the bus cancels out. Return the longest
    duration of an added step, or -1 without any; the variance of the balance; the sum of the pending steps; and whether
    an added step may be a change of the bus's load after the revocation.
    """
    end, bus_index = tables.ends[index], widen_integer(tables.ends[index].bus)
    bus, read_until_us, until_us, variance, duration_us = tables.buses[bus_index], as_of_us, since_us, 0.0, -1
    is_live, pending_change, row_count, is_new_change = False, 0.0, 0, False
    for position in range(bus.incident_start, bus.incident_stop + 1):
        row_index, sign = _get_balance_row(tables, bus_index, position, since_us, as_of_us)
        if sign != 0:
            read_until_us = min(read_until_us, get_reading_time(tables, row_index))
            variance += tables.facts[row_index].variance * _has_nonzero_reading(tables, row_index)
            is_live |= _has_nonzero_reading(tables, row_index)
            row_count += _has_nonzero_reading(tables, row_index) or tables.facts[row_index].step_time_us > since_us
    for is_adding in (False, True):
        for position in range(bus.incident_start, bus.incident_stop + 1):
            row_index, sign = _get_balance_row(tables, bus_index, position, since_us, as_of_us)
            for step in tables.steps[: len(tables.steps) * (sign != 0 and tables.facts[row_index].step_time_us > 0)]:
                if step.row != row_index or not since_us < step.start_us <= step.end_us:
                    continue
                # The step that de-energizes the bus says nothing about the branch, but the earlier ones do.
                change = sign * step.change * (is_live or step.end_us < tables.facts[row_index].step_time_us)
                if not is_adding and step.end_us + EVENT_SPREAD_US < read_until_us:
                    until_us = max(until_us, step.end_us + EVENT_SPREAD_US)
                elif is_adding and step.start_us <= until_us:
                    end.supply_change += change
                    start_us = step.start_us if tables.facts[row_index].flags & _SCANNED else step.end_us
                    if row_count < 2 or start_us > end.revoked_at_us + EVENT_SPREAD_US:
                        onset_us = end.revoked_at_us - MAX_CONFIRMATION_DELAY_US - 2 * (step.end_us - step.start_us)
                        is_new_change |= not _is_far_meter_constant(tables, row_index, onset_us, since_us)
                    duration_us = max(duration_us, step.end_us - step.start_us)
                elif is_adding:
                    pending_change += change
    end.supply_summed_until_us = until_us
    return duration_us, variance, pending_change, is_new_change


@compile_helper
def _test_supply_change(tables: Tables, index: int, opened_at_us: int, verdict: int, as_of_us: int) -> int:
    """Return the `verdict` of the opening at `opened_at_us` after the new steps at the bus of end `index`."""
    end, far_end = tables.ends[index], tables.ends[index ^ 1]
    since_us = max(widen_integer(end.supply_summed_until_us), opened_at_us + EVENT_SPREAD_US)
    duration_us, variance, pending_change, is_new_change = _add_balance_steps(tables, index, since_us, as_of_us)
    # The upper limit also allows for the changes that are too small to count as steps.
    sigma, tolerance = math.sqrt(2 * variance), MAX_TOLERATED_SHARE * max(end.switched_flow, far_end.switched_flow)
    limit = min(max(tolerance, RIVAL_SIGMAS * sigma), REFUTATION_SIGMAS * sigma)
    tables.branches[index // 2].has_pending_supply_step |= abs(pending_change) > limit
    if duration_us < 0:
        return verdict
    max_delay_us = MAX_CONFIRMATION_DELAY_US + 2 * duration_us
    # One branch's scan may have merged the next event with the opening, while another shows it separately.
    if abs(end.supply_change + end.opening_mismatch) < abs(end.supply_change):
        end.supply_change += end.opening_mismatch * (end.supply_summed_until_us - opened_at_us <= max_delay_us)
    end.opening_mismatch = 0.0
    if abs(end.supply_change) > limit:
        end.revoked_at_us = as_of_us if verdict == CONFIRMED else end.revoked_at_us
        return REVOKED
    # Scans that fall between two events, or a meter's brief error, are compensated by the next readings.
    is_transient = end.supply_summed_until_us - end.revoked_at_us <= max_delay_us and not is_new_change
    end.supply_change, end.revoked_at_us = 0.0, 0
    return CONFIRMED if is_transient and far_end.revoked_at_us == 0 else verdict


@compile_entry
def revoke_confirmations(tables: Tables, as_of_us: int) -> tuple[bool, bool]:
    """Revoke each confirmed opening since which the balance of one of its buses has stepped, in either direction.

    Return whether a verdict has changed, and whether any is REVOKED.
    """
    has_changed = has_revoked = False
    for index in range(len(tables.branches)):
        first, second, opened_at_us, previous = tables.ends[2 * index], tables.ends[2 * index + 1], as_of_us, 0
        tables.branches[index].may_have_reclosed = tables.branches[index].has_pending_supply_step = False
        for end in (first, second):
            if end.report != CLOSED and get_opening_verdict(end) in (CONFIRMED, REVOKED):
                opened_at_us, previous = min(opened_at_us, end.opened_at_us), max(previous, get_opening_verdict(end))
        verdict = previous
        for end_index in (2 * index, 2 * index + 1):
            end = tables.ends[end_index]
            if previous and end.is_own:
                verdict = _test_supply_change(tables, end_index, opened_at_us, verdict, as_of_us)
            else:
                end.supply_change, end.supply_summed_until_us, end.revoked_at_us = 0.0, 0, 0
        for end in (first, second):
            if previous and get_opening_verdict(end) in (CONFIRMED, REVOKED):
                set_opening_verdict(end, verdict)
        has_changed, has_revoked = has_changed or verdict != previous, has_revoked or verdict == REVOKED
    return has_changed, has_revoked


@compile_helper
def _has_other_witness(tables: Tables, index: int) -> bool:
    """Return whether a second gateway or a bus's known injection can tell if the branch of end `index` is open."""
    for end in (tables.ends[index], tables.ends[index ^ 1]):
        if end.is_own and not _is_exact_zero(tables.facts[2 * end.bus + 1]):
            bus, row_index = tables.buses[end.bus], 2 * (tables.injection_start + widen_integer(end.bus))
            is_live = _has_nonzero_reading(tables, 2 * widen_integer(end.bus) + 1)
            if (bus.zero_injection_weight > 0 and is_live) or _has_nonzero_reading(tables, row_index):
                return True
    return has_two_sources(tables.ends[index], tables.ends[index ^ 1])


@compile_helper
def _resembles_failed_inputs(tables: Tables, quantity_map: RecordArray, gateway: int) -> bool:
    """Return whether `gateway` has so many exact zeros that a search would distrust it without a confirmed opening."""
    count, zero_count, has_zero_voltage = 0, 0, False
    for target in quantity_map:
        if target.gateway == gateway and tables.facts[target.row].is_present:
            is_zero = _is_exact_zero(tables.facts[target.row])
            count, zero_count = count + 1, zero_count + is_zero
            has_zero_voltage |= is_zero and target.row < 2 * tables.injection_start and target.row % 2 == 1
    return has_zero_voltage and max(MIN_ZERO_SHARE * count, MIN_ZERO_COUNT) <= zero_count


@compile_entry
def remove_unconfirmed_zeros(tables: Tables, quantity_map: RecordArray, quantities: RecordArray) -> None:
    """Remove from `quantities` and the facts the exact zeros of each gateway that rest on a REVOKED opening alone.

    Its other readings stay in use, and no sensor is rejected, because nothing shows that any has failed.
    """
    for index in range(len(tables.ends)):
        end, gateway = tables.ends[index], widen_integer(tables.ends[index].gateway)
        if end.report == CLOSED or get_opening_verdict(end) != REVOKED or _has_other_witness(tables, index):
            continue
        if not _resembles_failed_inputs(tables, quantity_map, gateway):
            continue
        for position in range(len(quantity_map)):
            fact, quantity = tables.facts[quantity_map[position].row], quantities[position]
            if quantity_map[position].gateway == gateway and _is_exact_zero(fact):
                fact.is_present, quantity.value, quantity.sensor_count = False, math.nan, 0
        for other_index in range(len(tables.ends)):
            other, far_end = tables.ends[other_index], tables.ends[other_index ^ 1]
            is_confirmed = CONFIRMED in (get_opening_verdict(other), get_opening_verdict(far_end))
            if other.breaker >= 0 and other.gateway == gateway and other.report == OPEN and not other.is_override:
                is_confirmed |= has_two_sources(other, far_end) or (far_end.is_override and far_end.report == OPEN)
                tables.branches[other_index // 2].may_have_reclosed = not is_confirmed
