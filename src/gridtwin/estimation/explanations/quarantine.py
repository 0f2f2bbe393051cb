"""Extends the distrust of many sensors of one gateway to its other sensors, which perhaps nothing can check."""

import math

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_allocating, compile_helper
from gridtwin.estimation.measurements.readings import is_determined, is_rejected
from gridtwin.estimation.network.layout import CLOSED, FROM_CLOSED, QUARANTINED, REJECTED, TO_CLOSED, Tables
from gridtwin.model.frame import Evidence, RejectionReason

MIN_DISAGREEING_SENSOR_COUNT = 12
MIN_DISAGREEING_SHARE = 0.2
MIN_REJECTED_COUNT = 8
MIN_REJECTED_SHARE = 0.25
MIN_REVERSED_SCORE = 4
"""A gateway whose powers are all reversed agrees with itself, so only the few at its edge can be contradicted. Each
element whose reading is the negative of the previous estimate scores 1, or 2 if the reading is already rejected.
One whose size has changed scores -1, because a real reversal of flows changes their sizes too."""
REVERSAL_TOLERANCE = 0.1
MIN_REVERSED_SIGMAS = 10.0
MIN_REFUTED_REPORT_COUNT = 4
MIN_REFUTED_REPORT_SHARE = 0.4
_FRESH = int(Evidence.FRESH)
_OUTVOTED, _DISPUTED = int(RejectionReason.OUTVOTED), int(RejectionReason.DISPUTED)


@compile_helper
def _score_reversal(tables: Tables, index: int) -> int:
    """Return the evidence of a power reading that its gateway has reversed it; see MIN_REVERSED_SCORE."""
    row, estimate = tables.rows[index], tables.estimates[index]
    if not (row.reading_weight > 0 and is_determined(row)):
        return 0
    noise = MIN_REVERSED_SIGMAS * math.sqrt(1 / row.reading_weight + row.variance)
    tolerance = REVERSAL_TOLERANCE * abs(estimate)
    if abs(estimate) > noise and abs(row.measured + estimate) < tolerance:
        return 2 if is_rejected(row) else 1
    return -1 if abs(abs(row.measured) - abs(estimate)) > max(noise, tolerance) else 0


@compile_allocating
def extend_quarantines(tables: Tables, excluded: RecordArray, gateway_sensor_start: IndexArray) -> bool:
    """Quarantine the gateways with many outvoted or rejected readings, or several reversed. Return whether any is new.

    A quarantined gateway's other readings, such as those that have just returned, are added: nothing can check them.
    """
    rows, history = tables.rows, tables.history
    sensor_counts = np.diff(gateway_sensor_start)
    counts, is_quarantined = np.zeros(len(sensor_counts), np.int32), np.zeros(len(sensor_counts), np.bool_)
    for item in excluded:
        if item.reason in (_OUTVOTED, _DISPUTED):
            counts[np.searchsorted(gateway_sensor_start, item.sensor_index, side="right") - 1] += 1
    is_disagreeing = (counts >= MIN_DISAGREEING_SENSOR_COUNT) & (counts >= MIN_DISAGREEING_SHARE * sensor_counts)
    counts[:] = 0
    for element in range(tables.injection_start, tables.current_start):
        scores = _score_reversal(tables, 2 * element), _score_reversal(tables, 2 * element + 1)
        if scores[0] != 0 or scores[1] != 0:
            gateway = history[2 * element + (scores[0] == 0)].gateway
            counts[gateway] += min(scores) if min(scores) < 0 else max(scores)
    is_disagreeing |= counts >= MIN_REVERSED_SCORE
    reading_counts, rejected_counts = np.zeros_like(counts), np.zeros_like(counts)
    for index in range(2 * tables.link_start):
        row, past = rows[index], history[index]
        if row.verdict == QUARANTINED:
            is_quarantined[past.gateway] = True
        elif row.reading_weight > 0:
            reading_counts[past.gateway] += 1
            rejected_counts[past.gateway] += row.verdict == REJECTED and past.gross_error < math.inf
    is_faulty = (rejected_counts >= MIN_REJECTED_COUNT) & (rejected_counts >= MIN_REJECTED_SHARE * reading_counts)
    # With several faulty gateways the rejections themselves are unreliable, and the area withdraws instead.
    is_faulty &= (2 * rejected_counts > rejected_counts.sum()) & (np.count_nonzero(is_quarantined) <= 1)
    is_new = ((is_disagreeing | is_faulty) & ~is_quarantined).any()
    is_quarantined |= is_disagreeing | is_faulty
    for index in range(2 * tables.link_start if is_quarantined.any() else 0):
        past = history[index]
        past.is_quarantine_held = past.gateway >= 0 and is_disagreeing[past.gateway]
        if rows[index].reading_weight > 0 and is_quarantined[past.gateway] and past.gross_error < math.inf:
            rows[index].verdict, past.gross_error = QUARANTINED, 0.0
    return bool(is_new)


@compile_allocating
def find_distrusted_gateways(tables: Tables, breakers: RecordArray, gateway_count: int) -> BoolArray:
    """Return the gateways with many reports that the previous attempt refuted, and that have not changed since."""
    report_counts, refuted_counts = np.zeros(gateway_count, np.int32), np.zeros(gateway_count, np.int32)
    for index in range(len(tables.ends)):
        end, published = tables.ends[index], tables.branches[index // 2].published
        if end.breaker >= 0 and breakers[end.breaker].evidence == _FRESH:
            position, closed_here = breakers[end.breaker].position, TO_CLOSED if index % 2 else FROM_CLOSED
            is_refuted = published != 0 and published & (closed_here if position == CLOSED else ~closed_here) == 0
            report_counts[end.gateway] += 1
            refuted_counts[end.gateway] += is_refuted and position == end.last_position
            end.last_position = position
    return (refuted_counts >= MIN_REFUTED_REPORT_COUNT) & (refuted_counts >= MIN_REFUTED_REPORT_SHARE * report_counts)
