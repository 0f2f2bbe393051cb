"""Follows the paths from buses without a reading through all areas, for `supply_paths`.

A *pocket* is a set of one area's buses that have no reading of their energization, and that may be connected. Each area
describes those at its ties before the solve, and every worker joins them. Only a reading starts a path, so two pockets
cannot support each other. See journal/border-paths.md.
"""

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_helper, compile_inline, widen_integer
from gridtwin.estimation.measurements.readings import is_usable
from gridtwin.estimation.network.breakers import get_estimated_flow, is_refuted
from gridtwin.estimation.network.layout import ALL_HYPOTHESES, BOTH_CLOSED, LIVE, OPEN, UNREPORTED, Tables
from gridtwin.estimation.publication.silence import find_withheld_gateways
from gridtwin.model.frame import NO_AGE_US

PATH_DTYPE = np.dtype(
    [
        ("pocket", "<i4"),  # The slot of the first tie end of its pocket. That record has the next three fields.
        ("inner_ms", "<u2"),  # Of the oldest position inside the pocket.
        ("supply_ms", "<u2"),  # Of the oldest position on the best closed path to a reading.
        ("isolation_ms", "<u2"),  # Of the oldest opening around the pocket.
        ("closed_ms", "<u2"),  # Of the evidence that this end is closed.
        ("open_ms", "<u2"),
        ("has_flow", "?"),
        ("is_pocket", "?"),  # Otherwise its bus has a reading, or is withheld.
    ],
    align=True,
)
"""For each tie slot: the ages of the evidence for its bus's energization. NO_AGE_MS means that there is none."""
NO_AGE_MS = np.iinfo(np.uint16).max
_NO_POCKET = -1


@compile_inline
def convert_age_to_us(age_ms: int) -> int:
    return NO_AGE_US if age_ms == NO_AGE_MS else 1000 * widen_integer(age_ms)


@compile_inline
def _convert_age_to_ms(age_us: int) -> int:
    return widen_integer(min((widen_integer(age_us) + 999) // 1000, NO_AGE_MS))


@compile_inline
def get_link_age_ms(first: RecordArray, second: RecordArray, accepted: int) -> int:
    """Return the age of the evidence that the branch with these two ends is closed."""
    if accepted != BOTH_CLOSED:
        return NO_AGE_MS
    return 0 if first["has_flow"] or second["has_flow"] else widen_integer(max(first["closed_ms"], second["closed_ms"]))


@compile_inline
def _get_opening_age_ms(first: RecordArray, second: RecordArray, accepted: int) -> int:
    return NO_AGE_MS if accepted & BOTH_CLOSED else widen_integer(min(first["open_ms"], second["open_ms"]))


@compile_helper
def _describe_end(
    tables: Tables, index: int, reports: RecordArray, latches: RecordArray, is_withheld: BoolArray, record: RecordArray
) -> None:
    end, row, age_ms = tables.ends[index], tables.rows[2 * (tables.flow_start + index)], 0
    if end.breaker >= 0 and not end.is_override:
        age_us = end.conclusion_age_us if tables.branches[index // 2].plausible else 0
        age_ms = _convert_age_to_ms(age_us if end.report == UNREPORTED else reports[end.breaker].evidence_age_us)
        age_ms = NO_AGE_MS if is_withheld[end.gateway] or latches[end.breaker].position != 0 else age_ms
    flow, gateway = get_estimated_flow(tables, index), tables.buses[end.bus].gateway
    is_current = gateway < 0 or not is_withheld[gateway]
    is_idle = is_current and is_usable(row) and not is_refuted(row.measured, 1 / row.reading_weight, 0.0)
    record["closed_ms"], record["has_flow"] = age_ms, is_current and is_refuted(flow[0], flow[2], 0.0)
    # 0 is reserved for a meter and the model; see `unmeasured_outages`.
    record["open_ms"] = 0 if is_idle else max(age_ms, end.breaker >= 0) if end.report == OPEN else NO_AGE_MS


@compile_inline
def _describe_bus(bus: RecordArray, is_withheld: BoolArray) -> tuple[bool, int, int]:
    """Return whether `bus` is in a pocket, and otherwise its `supply_ms` and `isolation_ms`."""
    if bus["gateway"] >= 0 and is_withheld[bus["gateway"]]:
        return False, NO_AGE_MS, NO_AGE_MS
    if bus["reading"] == LIVE:
        return False, 0, NO_AGE_MS
    return (False, 0, 0) if bus["dead_sensor_count"] > 0 else (True, NO_AGE_MS, 0)


@compile_allocating
def describe_pockets(
    tables: Tables,
    reports: RecordArray,
    latches: RecordArray,
    gateway_status: ByteArray,
    gateway_age_us: RecordArray,
    is_live: bool,
    paths: RecordArray,
) -> None:
    """Write the area's rows of `paths`. `reports` is the frame's breakers, and `latches` their published doubts."""
    is_withheld, pair = np.zeros(len(gateway_age_us), np.bool_), np.empty(2, PATH_DTYPE)
    if is_live:
        find_withheld_gateways(tables, gateway_status, gateway_age_us, is_withheld)
    pockets, stack = np.full(tables.own_count, _NO_POCKET, np.int32), np.empty(tables.own_count, np.int32)
    for tie_end in tables.tie_ends:
        first_bus, slot = tables.ends[tie_end].bus, tables.ends[tie_end].tie_slot
        record = paths[slot]
        _describe_end(tables, widen_integer(tie_end), reports, latches, is_withheld, record)
        is_pocket, record.supply_ms, record.isolation_ms = _describe_bus(tables.buses[first_bus], is_withheld)
        record.is_pocket, record.inner_ms, count = is_pocket, 0, 0
        if is_pocket and pockets[first_bus] == _NO_POCKET:
            pockets[first_bus], stack[0], count = slot, first_bus, 1
        record.pocket = pockets[first_bus] if is_pocket else slot
        while count:
            bus, count = tables.buses[stack[count - 1]], count - 1
            for position in range(bus.incident_start, bus.incident_stop):
                index = widen_integer(tables.incident_ends[position])
                far_bus, accepted = tables.ends[index].far_bus, widen_integer(tables.branches[index // 2].accepted)
                if far_bus >= tables.own_count:
                    continue
                for side in range(2):
                    _describe_end(tables, index ^ side, reports, latches, is_withheld, pair[side])
                link_ms = get_link_age_ms(pair[0], pair[1], accepted)
                is_far_pocket, supply_ms, isolation_ms = _describe_bus(tables.buses[far_bus], is_withheld)
                if is_far_pocket and accepted & BOTH_CLOSED:
                    record.inner_ms = max(record.inner_ms, link_ms)
                    if pockets[far_bus] == _NO_POCKET:
                        pockets[far_bus], stack[count], count = slot, far_bus, count + 1
                    continue
                opening_ms = _get_opening_age_ms(pair[0], pair[1], accepted)
                opening_ms = opening_ms if is_far_pocket else min(opening_ms, isolation_ms)
                record.supply_ms = min(record.supply_ms, max(link_ms, supply_ms))
                record.isolation_ms = max(record.isolation_ms, opening_ms)
        record.supply_ms = max(record.supply_ms, record.inner_ms)


@compile_allocating
def join_pockets(paths: RecordArray, briefs: RecordArray, far_slots: IndexArray) -> None:
    """Extend each pocket's `supply_ms` and `isolation_ms` across the ties, whose decisions are in `briefs`."""
    slots, count = np.empty(len(paths), np.int32), 0
    for slot in range(len(paths)):
        slots[count] = slot
        count += paths[slot].is_pocket
    has_changed = True
    while has_changed:
        has_changed = False
        for slot in slots[:count]:
            end, far_end = paths[slot], paths[far_slots[slot]]
            pocket, far_pocket = paths[end.pocket], paths[far_end.pocket]
            accepted = widen_integer(briefs[slot].accepted) & ALL_HYPOTHESES
            supply_ms = max(get_link_age_ms(end, far_end, accepted), far_pocket.supply_ms, pocket.inner_ms)
            isolation_ms = min(_get_opening_age_ms(end, far_end, accepted), far_pocket.isolation_ms)
            if supply_ms < pocket.supply_ms:
                pocket.supply_ms, has_changed = supply_ms, True
            if isolation_ms > pocket.isolation_ms:
                pocket.isolation_ms, has_changed = isolation_ms, True
