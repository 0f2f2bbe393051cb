"""Follows the active flow of each branch without a P sensor, so that its end counts like that of a measured one."""

from gridtwin.estimation.compilation import compile_entry
from gridtwin.estimation.measurements.readings import is_determined
from gridtwin.estimation.network.layout import BOTH_CLOSED, Tables
from gridtwin.estimation.parameters import MIN_DROP_SIGMAS, RIVAL_SIGMAS, STEP_MEMORY_US
from gridtwin.model.frame import QuantityFlag

_SCANNED = int(QuantityFlag.SCANNED)


@compile_entry
def record_inferred_flows(tables: Tables, as_of_us: int) -> None:
    """After a solve, write each such flow into the unused fact of its from end. Its only step is a drop to zero."""
    for index in range(len(tables.branches)):
        end, row_index = tables.ends[2 * index], 2 * (tables.flow_start + 2 * index)
        has_sensor = tables.history[row_index].gateway >= 0 or tables.history[row_index + 2].gateway >= 0
        if has_sensor or tables.branches[index].is_tie:
            continue
        row, fact, bus = tables.rows[row_index], tables.facts[row_index], tables.buses[end.bus]
        is_settled = bus.is_solved and not (bus.is_unsettled or tables.buses[end.far_bus].is_unsettled)
        if not (is_settled and is_determined(row) and tables.branches[index].accepted & BOTH_CLOSED):
            continue
        fact.value, fact.is_present, fact.flags = tables.estimates[row_index], True, _SCANNED
        fact.variance = row.variance + tables.doubts[row_index].parameter_variance
        if fact.value**2 > MIN_DROP_SIGMAS**2 * fact.variance:
            fact.step_size, fact.time_us, fact.step_time_us = abs(fact.value), as_of_us, 0
        was_loaded = fact.step_time_us == 0 and as_of_us - fact.time_us < STEP_MEMORY_US
        if was_loaded and fact.value**2 < RIVAL_SIGMAS**2 * fact.variance:
            # The estimate may have rested on readings of any age, so any opening since them explains the drop.
            fact.step_time_us, fact.step_start_us = as_of_us, as_of_us - STEP_MEMORY_US
