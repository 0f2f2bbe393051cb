"""Keeps older flow readings from hiding a step in an injection.

A step that is large for the injection's sensor can be below the reporting threshold of the less accurate flow sensors
around it. Until those report again, each is uncertain by the part of the step that it may carry.
"""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_helper, widen_integer
from gridtwin.estimation.measurements.readings import REPORTED_CHANGE_SIGMAS, update_reading_weight
from gridtwin.estimation.network.layout import Tables

MAX_HOP_COUNT = 3
NEIGHBOUR_HOP_COUNT = 2
STEP_MEMORY_US = 5_000_000
REACTIVE_RATIO = 0.33
"""Derived: a load with a power factor of 0.95 moves Q by this share of P."""


@compile_helper
def _discount_end(tables: Tables, index: int) -> None:
    end = tables.ends[index]
    flow_row = 2 * (tables.flow_start + index)
    for row_index in (flow_row, flow_row + 1, 2 * widen_integer(end.current_element)):
        if row_index < 0:
            continue
        row, past = tables.rows[row_index], tables.history[row_index]
        if row.reading_weight > 0 and past.oldest_age_us > end.step_age_us:
            stale_share = min((past.oldest_age_us - end.step_age_us) / (past.oldest_age_us - row.age_us + 1), 1.0)
            hidden = stale_share * min(end.step_size, REPORTED_CHANGE_SIGMAS * past.sensor_sigma)
            hidden *= REACTIVE_RATIO if row_index == flow_row + 1 else 1.0
            past.hidden_variance = max(past.hidden_variance, hidden**2)
            update_reading_weight(row, past)


@compile_allocating
def discount_hidden_steps(tables: Tables, tie_table: RecordArray, elapsed_us: int) -> None:
    """Spread each bus's new step over the branches whose readings precede it, and lower those readings' weights.

    With a negative `elapsed_us`, spread the steps that neighbours announce in `tie_table` instead. Otherwise,
    earlier steps age by `elapsed_us`.
    """
    buses, ends, rows = tables.buses, tables.ends, tables.rows
    hop_count = np.zeros(len(buses), np.int8)
    for index in range(len(ends) if elapsed_us >= 0 else 0):
        end = ends[index]
        if end.step_size > 0:
            end.step_age_us, end.is_step_new = min(end.step_age_us + elapsed_us, STEP_MEMORY_US), False
            _discount_end(tables, index)
            if end.step_age_us == STEP_MEMORY_US:
                end.step_size = 0.0
    for index in tables.tie_ends[: 0 if elapsed_us >= 0 else len(ends)]:
        bus, record = buses[ends[index].bus], tie_table[ends[index ^ 1].tie_slot]
        if record.step_size > 0:
            bus.step_size, bus.step_age_us = record.step_size, record.step_age_us
    for index in range(tables.own_count):
        if buses[index].step_size > 0:
            hop_count[index] = MAX_HOP_COUNT if elapsed_us >= 0 else NEIGHBOUR_HOP_COUNT
    for level in range(hop_count.max(), 0, -1):
        for index in range(tables.own_count):
            bus = buses[index]
            for position in range(bus.incident_start, bus.incident_stop if hop_count[index] == level else 0):
                near = tables.incident_ends[position]
                is_reported = False
                for end_index in (widen_integer(near), widen_integer(near ^ 1)):
                    row_index = 2 * (tables.flow_start + end_index)
                    is_reported |= (
                        rows[row_index].reading_weight > 0
                        and tables.history[row_index].oldest_age_us <= bus.step_age_us
                    )
                    end = ends[end_index]
                    end.step_size, end.step_age_us, end.is_step_new = bus.step_size, bus.step_age_us, True
                    _discount_end(tables, end_index)
                far = ends[near].far_bus
                if not is_reported and far < tables.own_count and hop_count[far] < level - 1:
                    hop_count[far], buses[far].step_size, buses[far].step_age_us = (
                        level - 1,
                        bus.step_size,
                        bus.step_age_us,
                    )
    for index in range(tables.own_count):
        if hop_count[index] > 0:
            buses[index].step_size = 0.0
