"""The ring of a breaker sensor's reports, against a count over all of them."""

from itertools import pairwise

import numpy as np
import pytest

from gridtwin.model.sensors import MAX_READING_AGE_US, Position, Quality, Readings
from gridtwin.telemetry.buckets import find_changes
from gridtwin.telemetry.layout import BUCKET_SHIFT
from gridtwin.telemetry.table import ADVANCE_STEP_US, stagger_times
from tests.telemetry.support import NOW_US, create_table


def count_changes(times_us, positions):
    """Only the first and the last report of each position in each bucket count."""
    groups = {}
    for report in zip(times_us.tolist(), positions.tolist(), strict=True):
        groups.setdefault((report[0] >> BUCKET_SHIFT, report[1]), []).append(report)
    reports = sorted(select(group) for group in groups.values() for select in (min, max))
    pairs = pairwise(reports)
    changes_us = [new[0] for old, new in pairs if old[1] != new[1] and new[0] >= NOW_US - MAX_READING_AGE_US]
    return len(changes_us), max(changes_us, default=0)


@pytest.mark.parametrize("span_s", [3, 7, 30, 3000])
def test_changes_are_counted_alike_in_any_order_and_after_any_gap(span_s):
    random = np.random.default_rng(span_s)
    for _ in range(50):
        count, table = int(random.integers(1, 40)), create_table([])
        sensor = int(np.flatnonzero(table.layout.is_breaker)[0])
        times_us = NOW_US - (random.random(count) ** 3 * span_s * 1e6).astype(np.int64)
        positions = random.choice([int(Position.OPEN), int(Position.CLOSED)], count)
        table.add_readings(Readings(np.full(count, sensor), times_us, positions, np.zeros(count, np.uint8)))
        arrays = table.arrays
        changes = find_changes(
            arrays.buckets, arrays.earlier_reports, arrays.status_index[sensor], NOW_US - MAX_READING_AGE_US
        )
        assert changes == count_changes(times_us, positions)


def test_released_arrays_equal_new_ones():
    table, random = create_table([]), np.random.default_rng(1)
    sensors = np.repeat(np.arange(len(table.layout.is_breaker)), 60)
    times_us = NOW_US - random.integers(20_000_000, size=len(sensors))
    qualities = random.choice([0, 0, int(Quality.FUTURE)], len(sensors))
    table.add_readings(Readings(sensors, times_us, random.integers(1, 3, len(sensors)), qualities))
    fresh, names = table.layout.create_arrays(), ["slots", "marks", "buckets", "earlier_reports", "seen_positions"]
    assert all(getattr(table.arrays, name).tobytes() != getattr(fresh, name).tobytes() for name in names)
    assert [array.tobytes() for array in table.release_arrays()[:-2]] == [array.tobytes() for array in fresh[:-2]]


def test_staggered_times_trail_by_less_than_a_step_and_advance_few_areas_at_once():
    rows = np.array([stagger_times(np.full(75, now_us)) for now_us in range(NOW_US, NOW_US + 2_000_000, 60_000)])
    delays_us = np.arange(NOW_US, NOW_US + 2_000_000, 60_000)[:, None] - rows
    assert 0 <= delays_us.min() <= delays_us.max() < ADVANCE_STEP_US
    assert (np.diff(rows, axis=0) >= 0).all()
    assert (np.diff(rows, axis=0) > 0).sum(axis=1).max() <= 12
