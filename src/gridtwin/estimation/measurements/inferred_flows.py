"""Follows the active flow of each branch without a P sensor, so that its end counts like that of a measured one."""

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry, compile_helper
from gridtwin.estimation.measurements.readings import is_determined
from gridtwin.estimation.network.layout import BOTH_CLOSED, TIE_DROPPED, TIE_P_OBSERVED, TIE_P_REJECTED, Tables
from gridtwin.estimation.parameters import MIN_DROP_SIGMAS, RIVAL_SIGMAS, STEP_MEMORY_US
from gridtwin.model.frame import QuantityFlag

TIE_DROP_MEMORY_US = 2 * STEP_MEMORY_US
"""An area describes a tie's drop for this long, because other areas may see it a whole scan period later."""
_MIN_STEP_SIZE_PU = 1e-6
_SCANNED = int(QuantityFlag.SCANNED)


@compile_helper
def _record_far_drop(fact: RecordArray, record: RecordArray, as_of_us: int) -> None:
    """Make `fact` show a drop for exactly as long as the `record` of a tie's far end does, so that both areas agree."""
    fact["is_present"], fact["flags"] = record["flags"] & TIE_DROPPED != 0, _SCANNED
    if not fact["is_present"] and record["p"] ** 2 > MIN_DROP_SIGMAS**2 * record["p_variance"]:
        fact["step_size"], fact["step_time_us"] = abs(record["p"]), 0
        fact["step_start_us"] = as_of_us - record["age_us"] if record["flags"] & TIE_P_OBSERVED else 0
    if fact["is_present"] and as_of_us - fact["step_time_us"] > TIE_DROP_MEMORY_US:
        fact["step_time_us"], fact["step_start_us"] = as_of_us, max(fact["step_start_us"], as_of_us - STEP_MEMORY_US)
        fact["step_size"] = max(fact["step_size"], _MIN_STEP_SIZE_PU)
        fact["variance"] = (fact["step_size"] / (2 * MIN_DROP_SIGMAS)) ** 2


@compile_helper
def _has_reactive_flow(tables: Tables, index: int) -> bool:
    """Return whether the estimate of Q at end `index` exceeds what an open branch could draw."""
    row_index = 2 * (tables.flow_start + index) + 1
    row, charging = tables.rows[row_index], abs(tables.branches[index // 2].total_shunt.imag)
    variance = row.variance + tables.doubts[row_index].parameter_variance
    excess = abs(tables.estimates[row_index]) - 2 * charging
    return bool(is_determined(row) and excess > MIN_DROP_SIGMAS * variance**0.5)


@compile_entry
def record_inferred_flows(tables: Tables, tie_table: RecordArray, as_of_us: int) -> None:
    """After a solve, write each such flow into the unused fact of its first own end. Its only step is a drop to 0."""
    for index in range(len(tables.branches)):
        end_index = 2 * index + (not tables.ends[2 * index].is_own)
        end, row_index = tables.ends[end_index], 2 * (tables.flow_start + end_index)
        far_row_index = 2 * (tables.flow_start + (end_index ^ 1))
        has_sensor = tables.history[row_index].gateway >= 0 or tables.history[far_row_index].gateway >= 0
        if tables.branches[index].is_tie:
            record = tie_table[tables.ends[end_index ^ 1].tie_slot]
            _record_far_drop(tables.facts[far_row_index], record, as_of_us)
            has_sensor |= record.flags & (TIE_P_OBSERVED | TIE_P_REJECTED) != 0
        if has_sensor:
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
        if was_loaded and fact.value**2 < RIVAL_SIGMAS**2 * fact.variance and not _has_reactive_flow(tables, end_index):
            # The estimate may have rested on readings of any age, so any opening since them explains the drop.
            fact.step_time_us, fact.step_start_us = as_of_us, as_of_us - STEP_MEMORY_US
