"""What a region's sensors have shown about the time of an event: a step across it, or the absence of one."""

import numpy as np

from gridtwin.arrays import FloatArray, Int64Array, RecordArray
from gridtwin.estimation.alignment.likelihood import OBSERVATION_DTYPE, compute_gain
from gridtwin.estimation.alignment.parameters import TIME_BIN_US
from gridtwin.estimation.compilation import compile_allocating, compile_entry, compile_inline
from gridtwin.estimation.parameters import STEP_SIGMAS

ROW_DTYPE = np.dtype(
    [
        ("absence", OBSERVATION_DTYPE),
        ("noise", "f8"),  # The variance of one reading.
        ("first_us", "i8"),  # Its steps are known from this time on.
        ("confirmed_us", "i8"),  # It would have shown an earlier event.
        ("newest_us", "i8"),  # It cannot contain a later one.
        ("has_reading", "?"),
        ("is_witness", "?"),  # It can show the absence of a step.
        # The results.
        ("shift", "f8"),
        ("variance", "f8"),  # From the events' sizes and the linearization.
        ("ambiguity", "f8"),  # The variance from what the events were, when, and whether at all.
        ("event_us", "i8"),  # The time of the latest event that has shifted it.
        ("earlier_share", "f8"),  # The probability that it precedes the event of the last call of `apply_event`.
    ],
    align=True,
)
STEP_DTYPE = np.dtype(
    [
        ("observation", OBSERVATION_DTYPE),
        ("start_us", "i8"),
        ("end_us", "i8"),
        ("is_fitted", "?"),
        ("is_suspect", "?"),
        ("is_explained", "?"),
    ],
    align=True,
)
MIN_VARIANCE_SHARE = 0.1
"""Of a reading's variance. A smaller effect is ignored."""


@compile_inline
def _get_sign(step: RecordArray, time_us: int, since_us: int) -> int:
    """Return the multiple that `step` contains of an event at `time_us`, which reverts one at `since_us` (or 0)."""
    return int(step["start_us"] <= time_us <= step["end_us"]) - int(step["start_us"] <= since_us <= step["end_us"])


@compile_inline
def _get_witnessed_times(row: RecordArray, since_us: int) -> tuple[int, int]:
    """Return the range of times at which an event without a step of this reading is evidence against it.

    A reading that follows both an event and its reversal may have seen neither.
    """
    if since_us == 0:
        return row["first_us"] + 1, row["confirmed_us"] - 1
    return row["newest_us"] + 1, (1 << 62) * int(row["first_us"] < since_us < row["confirmed_us"])


@compile_allocating
def list_observations(
    rows: RecordArray, steps: RecordArray, time_us: int, since_us: int, target: RecordArray
) -> tuple[int, int]:
    """Write the fitted steps across `time_us` to `target`, and then the absences. Return both stop indices."""
    has_stepped, count = np.zeros(len(rows), np.bool_), 0
    for index in range(len(steps)):
        step, sign = steps[index], _get_sign(steps[index], time_us, since_us)
        if sign != 0:
            has_stepped[step.observation.row], target[count] = True, step.observation
            target[count].change *= sign
            count += step.is_fitted
    step_count = count
    for index in range(len(rows)):
        start_us, end_us = _get_witnessed_times(rows[index], since_us)
        if rows[index].is_witness and not has_stepped[index] and start_us <= time_us <= end_us:
            target[count], count = rows[index].absence, count + 1
    return step_count, count


@compile_inline
def _count_earlier_times(times_us: Int64Array, time_us: int) -> int:
    """`times_us` ascend in steps of TIME_BIN_US."""
    return min(int(max(time_us - times_us[0], 0) + TIME_BIN_US - 1) // TIME_BIN_US, len(times_us))


@compile_inline
def add_interval(times_us: Int64Array, start_us: int, end_us: int, gain: float, changes: FloatArray) -> None:
    """Add `gain` to the cumulative sums of `changes` at the `times_us` from `start_us` to `end_us`."""
    if gain != 0 and start_us <= end_us:
        first, stop = _count_earlier_times(times_us, start_us), _count_earlier_times(times_us, end_us + 1)
        if first < len(changes):
            changes[first] += gain
        if stop < len(changes):
            changes[stop] -= gain


@compile_entry
def score_times(
    rows: RecordArray, steps: RecordArray, effects: FloatArray, times_us: Int64Array, since_us: int, scores: FloatArray
) -> None:
    """Set what an event with these `effects` would take off the misfit, at each of the sorted `times_us`."""
    scores[:] = 0.0
    for index in range(len(rows)):
        row = rows[index]
        if abs(effects[index]) > row.absence.threshold and row.is_witness:
            start_us, end_us = _get_witnessed_times(row, since_us)
            add_interval(times_us, start_us, end_us, compute_gain(row.absence, effects, 1), scores)
    for index in range(len(steps)):
        step = steps[index]
        row, is_reverse = rows[step.observation.row], step.start_us <= since_us <= step.end_us
        first_us, last_us = (step.end_us + 1, times_us[-1]) if is_reverse else (step.start_us, step.end_us)
        if first_us > times_us[-1] or last_us < times_us[0]:
            continue
        if step.is_fitted:
            add_interval(
                times_us, first_us, last_us, compute_gain(step.observation, effects, 1 - 2 * is_reverse), scores
            )
        if row.is_witness:
            start_us, end_us = _get_witnessed_times(row, since_us)
            add_interval(
                times_us, max(first_us, start_us), min(last_us, end_us), -compute_gain(row.absence, effects, 1), scores
            )
    for index in range(1, len(scores)):
        scores[index] += scores[index - 1]


@compile_allocating
def apply_event(
    rows: RecordArray,
    steps: RecordArray,
    effects: FloatArray,
    times_us: Int64Array,
    time_shares: FloatArray,
    since_us: int,
    probability: float,
) -> None:
    """Take an event off the steps across its most probable time, and add it to the readings from before it.

    `effects` has shape (3, row_count): the mean, its variance, and the variance among the event's locations.
    """
    mean, variance, spread = effects[0], effects[1], effects[2]
    time_us, has_stepped = times_us[np.argmax(time_shares)], np.zeros(len(rows), np.bool_)
    later_shares = np.zeros(len(times_us) + 1)
    for index in range(len(times_us) - 1, -1, -1):
        later_shares[index] = later_shares[index + 1] + time_shares[index]
    for index in range(len(steps)):
        has_stepped[steps[index].observation.row] |= steps[index].start_us <= time_us <= steps[index].end_us
    is_undecided = False
    for index in range(len(rows)):
        row, square = rows[index], mean[index] ** 2
        row.earlier_share = 0.0
        if not row.has_reading or not since_us <= row.newest_us or row.confirmed_us > times_us[-1]:
            continue
        # A reading that is not certainly older may already contain the change, or refute it.
        # One with a step across the most probable time precedes the event only at the times after that step.
        share = later_shares[
            _count_earlier_times(times_us, row.newest_us + 1 if has_stepped[index] else row.confirmed_us)
        ]
        row.earlier_share = (
            share + later_shares[_count_earlier_times(times_us, row.newest_us + has_stepped[index])]
        ) / 2
        share = probability * row.earlier_share
        if share * (square + variance[index] + spread[index]) > MIN_VARIANCE_SHARE * row.noise:
            row.shift += share * mean[index]
            row.variance += share * variance[index]
            row.ambiguity += share * (spread[index] + (1 - share) * square)
            # The shift must last as long as this reading, even if the event more probably precedes it.
            row.event_us = max(row.event_us, time_us, row.confirmed_us)
            is_undecided |= share * square > row.absence.threshold**2
    for index in range(len(steps)):
        step, sign = steps[index], _get_sign(steps[index], time_us, since_us)
        if sign != 0:
            observation = step.observation
            square, row_index = observation.change**2, observation.row
            observation.change -= sign * mean[row_index]
            observation.variance += variance[row_index] + spread[row_index]
            if observation.change**2 < STEP_SIGMAS**2 * observation.variance and not step.is_suspect:
                # Until the old readings are renewed, a step may be a fault of its sensor.
                rows[row_index].ambiguity += (1 - probability) * square * is_undecided
                step.is_explained = True
