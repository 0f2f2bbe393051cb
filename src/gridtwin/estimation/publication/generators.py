"""Compares the reported statuses of an area's generators with what the published injections say about them."""

import math
from typing import Final

import numpy as np

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.columns import Columns
from gridtwin.estimation.compilation import compile_entry, compile_helper, compile_inline
from gridtwin.model.generation import LOAD_ERROR_FRACTION, OUTPUT_SIGMAS, POWER_RESOLUTION_PU, sum_scheduled_generation
from gridtwin.model.grid import Grid
from gridtwin.model.state import Label, Reason, SettingKind, ValueFlag
from gridtwin.structs import Struct, define_struct

_UNKNOWN, _OBSERVED, _INFERRED = int(Label.UNKNOWN), int(Label.OBSERVED), int(Label.INFERRED)
_CONTRADICTED, _FROM_FLOWS = int(Reason.CONTRADICTED), int(Reason.INFERRED_FROM_FLOWS)
_CONFLICT, _CRITICAL = int(ValueFlag.CONFLICT), int(ValueFlag.CRITICAL)
_UNIT_DTYPE = np.dtype(
    [
        ("setting", "i4"),
        ("bus", "i4"),  # Within the area. The loads and the schedule are those of the bus.
        *((name, "f8") for name in ("load_p_mw", "load_q_mvar", "scheduled_mw", "min_p_mw", "max_p_mw")),
        ("has_unmonitored_source", "?"),
    ],
    align=True,
)


@define_struct
class MonitoredUnits(Struct):
    units: RecordArray
    """The generators with a status sensor, sorted by bus."""
    resolution_mw: Final[float]


def list_monitored_units(grid: Grid, settings: RecordArray, bus_index: IndexArray, first_bus: int) -> MonitoredUnits:
    """`bus_index` has the bus of each of an area's `settings`."""
    rows = np.flatnonzero(settings["kind"] == SettingKind.GENERATOR_STATUS.value)
    rows = rows[np.argsort(bus_index[rows], kind="stable")]
    units, generators, buses, monitored = (
        np.zeros(len(rows), _UNIT_DTYPE),
        grid.generators,
        bus_index[rows],
        settings["element_index"][rows],
    )
    if len(rows):
        units["setting"], units["bus"] = rows, buses - first_bus
        units["load_p_mw"], units["load_q_mvar"] = grid.buses.load_p_mw[buses], grid.buses.load_q_mvar[buses]
        units["scheduled_mw"], units["min_p_mw"] = sum_scheduled_generation(grid)[buses], generators.min_p_mw[monitored]
        units["max_p_mw"] = np.maximum(generators.max_p_mw, generators.p_mw)[monitored].clip(0, 1e9)
        units["has_unmonitored_source"] = np.isin(buses, np.delete(generators.bus_index, monitored))
    return MonitoredUnits(units, POWER_RESOLUTION_PU * grid.base_mva)


@compile_inline
def _estimate_generation(unit: RecordArray, cells: RecordArray, resolution_mw: float) -> tuple[float, float, bool]:
    """Return the injection plus the scheduled load at the unit's bus, the tolerance of that, and whether it is idle.

    It is if active and reactive generation are both zero, and the load could not hide the scheduled output. Every
    comparison is false where the injection is unknown.
    """
    p_mw, q_mvar = cells[2].value + unit["load_p_mw"], cells[3].value + unit["load_q_mvar"]
    load_error = LOAD_ERROR_FRACTION * math.hypot(unit["load_p_mw"], unit["load_q_mvar"])
    p_tolerance = OUTPUT_SIGMAS * cells[2].sigma + load_error + resolution_mw
    is_idle = abs(p_mw) <= p_tolerance and abs(q_mvar) <= OUTPUT_SIGMAS * cells[3].sigma + load_error + resolution_mw
    return p_mw, p_tolerance, is_idle and (load_error == 0 or unit["scheduled_mw"] > 2 * p_tolerance)


@compile_helper
def _test_bus(
    units: RecordArray, resolution_mw: float, bus: RecordArray, cells: RecordArray, is_dead: bool, rows: RecordArray
) -> None:
    """Test the `units` of one `bus`. The limits of those that are online bound its generation."""
    lowest_mw = highest_mw = 0.0
    for unit in units:
        lowest_mw += unit.min_p_mw if rows[unit.setting].value == 1 else 0.0
        highest_mw += unit.max_p_mw * (rows[unit.setting].value != 0)
    first, (p_mw, tolerance_mw, is_idle) = units[0], _estimate_generation(units[0], cells, resolution_mw)
    has_other, is_alone = first.has_unmonitored_source, len(units) == 1 and not first.has_unmonitored_source
    # A schedule determines nothing. Beside a load, the injection is only a lower bound of the generation.
    is_exact, margin_mw = (
        first.load_p_mw == 0 and first.load_q_mvar == 0,
        2 * (OUTPUT_SIGMAS * cells[2].sigma + resolution_mw),
    )
    min_p_mw = -math.inf if first.load_p_mw < 0 else cells[2].value - margin_mw
    is_too_low, is_too_high = is_exact and p_mw + margin_mw < lowest_mw / 2, min_p_mw > 1.5 * highest_mw
    for unit in units:
        row = rows[unit.setting]
        is_online, is_offline = row.value == 1, row.value == 0
        is_pumping = is_exact and unit.min_p_mw < 0 and p_mw < -margin_mw
        has_output = is_alone and (min_p_mw > 0 or is_pumping) and not is_dead
        # A unit without a minimum output may be online at 0 MW, so an idle bus only puts its report in doubt.
        # So may any unit in an island, whose load sets its output.
        # `had_slack` also counts the paths over undecided breakers, and `has_reference` does not.
        has_minimum = unit.min_p_mw > 2 * tolerance_mw and bus["had_slack"] and bus["has_reference"]
        # Generation that the model nets with the load can make a bus export, so that only puts a report in doubt.
        is_stopped, is_running = is_dead or (is_exact and is_idle and has_minimum), has_output and is_exact
        is_doubted = is_online and (is_idle or (is_too_low and not is_alone and not has_other))
        if is_doubted or (is_offline and is_too_high and not has_other):
            row.value, row.sigma, row.label, row.reason = math.nan, math.nan, _UNKNOWN, _CONTRADICTED
        if (is_running and not is_online) or (is_stopped and not is_offline):
            row.value, row.sigma, row.label, row.reason = (
                not (is_stopped and not is_offline),
                0.0,
                _INFERRED,
                _FROM_FLOWS,
            )
        # The unit's own breaker may well be closed on a de-energized bus.
        is_conflict = (is_running and is_offline) or (is_stopped and is_online and not is_dead)
        is_unchecked = math.isnan(p_mw) or ((is_online and abs(p_mw) <= tolerance_mw) if is_exact else not has_output)
        row.flags = _CONFLICT * is_conflict + _CRITICAL * (is_unchecked and row.label == _OBSERVED)


@compile_entry
def label_generators(
    monitored: MonitoredUnits, buses: Columns, cells: RecordArray, energized: RecordArray, rows: RecordArray
) -> None:
    """Change the reported statuses in `rows`. `buses` is the table of the area's `Tables`, and `cells` of its state."""
    units, first = monitored.units, 0
    for stop in range(1, len(units) + 1):
        bus = units[first].bus
        if stop == len(units) or units[stop].bus != bus:
            is_dead = energized[bus].label != _UNKNOWN and energized[bus].value == 0
            _test_bus(units[first:stop], monitored.resolution_mw, buses[bus], cells[bus], is_dead, rows)
            first = stop
