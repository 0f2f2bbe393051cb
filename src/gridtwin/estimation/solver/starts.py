"""Decides whether a solve of one area by itself gives a better first linearization point than a flat start."""

from gridtwin.estimation.measurements.parameters import MIN_MEASURED_SHARE
from gridtwin.estimation.network.layout import Tables

MAX_APPROACH_ROUND_COUNT = 6
"""Fitted. A flat start that has not settled after this many rounds is tested for weak branches anyway."""


def can_solve_alone(tables: Tables) -> bool:
    has_reading = tables.rows["reading_weight"][2 * tables.flow_start : 2 * tables.current_start : 2] > 0
    measured_count = int(has_reading.reshape(-1, 2).any(axis=1).sum())
    return len(tables.tie_ends) == 0 or measured_count >= MIN_MEASURED_SHARE * len(tables.branches)
