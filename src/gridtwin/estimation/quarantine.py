"""Extends the rejection of a faulty gateway to all of its analog readings."""

import math

import numpy as np

from gridtwin.arrays import IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating
from gridtwin.estimation.layout import QUARANTINED, Tables
from gridtwin.model.frame import RejectionReason

MIN_DISAGREEING_SENSOR_COUNT = 12
MIN_DISAGREEING_SHARE = 0.2
_OUTVOTED, _DISPUTED = int(RejectionReason.OUTVOTED), int(RejectionReason.DISPUTED)


@compile_allocating
def extend_quarantines(tables: Tables, excluded: RecordArray, gateway_sensor_start: IndexArray) -> bool:
    """Quarantine the gateways whose redundant sensors disagree widely. Return whether any was not quarantined yet.

    A quarantined gateway's other readings, such as those that have just returned, are added: nothing can check them.
    """
    rows, history = tables.rows, tables.history
    sensor_counts = np.diff(gateway_sensor_start)
    counts, is_quarantined = np.zeros(len(sensor_counts), np.int32), np.zeros(len(sensor_counts), np.bool_)
    for item in excluded:
        if item.reason in (_OUTVOTED, _DISPUTED):
            counts[np.searchsorted(gateway_sensor_start, item.sensor_index, side="right") - 1] += 1
    is_disagreeing = (counts >= MIN_DISAGREEING_SENSOR_COUNT) & (counts >= MIN_DISAGREEING_SHARE * sensor_counts)
    for index in range(2 * tables.link_start):
        if rows[index].verdict == QUARANTINED:
            is_quarantined[history[index].gateway] = True
    is_new = (is_disagreeing & ~is_quarantined).any()
    is_quarantined |= is_disagreeing
    for index in range(2 * tables.link_start if is_quarantined.any() else 0):
        past = history[index]
        past.is_quarantine_held = past.gateway >= 0 and is_disagreeing[past.gateway]
        if rows[index].reading_weight > 0 and is_quarantined[past.gateway] and past.gross_error < math.inf:
            rows[index].verdict, past.gross_error = QUARANTINED, 0.0
    return bool(is_new)
