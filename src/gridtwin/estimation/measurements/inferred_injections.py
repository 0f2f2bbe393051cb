"""Follows the active injections that an area estimates, so that a search can tell whether a step has changed them."""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry
from gridtwin.estimation.measurements.readings import is_determined
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.parameters import STEP_MEMORY_US, STEP_SIGMAS

SAMPLE_DTYPE = np.dtype([("power", "f8"), ("variance", "f8"), ("time_us", "i8")])
BASELINE, NEXT_BASELINE, REFERENCE = range(3)
"""The samples of a bus. The baseline is the first, or older than STEP_MEMORY_US. The reference is the latest change."""


@compile_entry
def record_injections(tables: Tables, samples: RecordArray, is_monitored: RecordArray, as_of_us: int) -> bool:
    """After a solve, update `samples`. Return whether the injection of a bus with `is_monitored` has changed."""
    has_changed = False
    for index in range(tables.own_count):
        bus, row_index, own = tables.buses[index], 2 * (tables.injection_start + index), samples[index]
        if not bus.is_solved or bus.is_unsettled or not is_determined(tables.rows[row_index]):
            continue
        power, variance = tables.estimates[row_index], tables.rows[row_index].variance
        is_first = not 0 < own[NEXT_BASELINE].time_us <= as_of_us
        is_due = as_of_us - own[NEXT_BASELINE].time_us > STEP_MEMORY_US
        is_step = (power - own[REFERENCE].power) ** 2 > 2 * STEP_SIGMAS**2 * variance
        has_changed |= is_step and is_monitored[index] and not is_first
        if is_due:
            own[BASELINE] = own[NEXT_BASELINE]
        for column in range(len(own)):
            if is_first or (column == NEXT_BASELINE and is_due) or (column == REFERENCE and is_step):
                own[column].power, own[column].variance, own[column].time_us = power, variance, as_of_us
    return has_changed
