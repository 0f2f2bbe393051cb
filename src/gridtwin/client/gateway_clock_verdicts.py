"""Judges event times by the samples of the cluster clock that their boot has taken. It reads no clock.

A time is good only if samples bound its error to MAX_CLOCK_LEAD_US. All offsets are from the monotonic clock. That of
the cluster clock drifts slowly, and rises at once when the machine is paused. So an earlier sample bounds it from
below, and a later one from above. See journal/clock-proofs.md.
"""

import bisect
import operator
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

import msgspec
import numpy as np

from gridtwin.model.sensors import Quality
from gridtwin.protocol.batch import MAX_CLOCK_LEAD_US, MAX_EVENT_TIME_US, READING_DTYPE, Batch

MAX_DRIFT_RATE = 200e-6
"""A faster change of the cluster clock's offset is not the drift of an oscillator, so it need not have been uniform."""
MAX_PRECISE_WIDTH_US = 200_000
"""Another sample would not decide what one with bounds this close leaves undecided."""
MERGE_TOLERANCE_US = 50_000
MAX_SAMPLE_COUNT = 256


class ClockStatus(IntEnum):
    GOOD = 0
    PROVISIONAL = 1
    """Good unless the machine was paused since the last sample. A prompt arrival at a log node excludes that."""
    UNDECIDED = 2
    """The batch waits for another sample."""
    UNSYNCHRONIZED = int(Quality.CLOCK_UNSYNCHRONIZED)
    """The clock was slow, or no sample will ever prove it right."""
    FAST = int(Quality.FUTURE)


class ClockSample(NamedTuple):
    """A log node has read the cluster clock between two monotonic times, which bounds its offset."""

    requested_us: int
    received_us: int
    min_offset_us: int
    max_offset_us: int

    @property
    def width_us(self) -> int:
        return self.max_offset_us - self.min_offset_us

    @property
    def is_precise(self) -> bool:
        return self.width_us <= MAX_PRECISE_WIDTH_US


class Boot(msgspec.Struct):
    """What is known about one run of the monotonic clock."""

    may_be_paused: bool
    samples: tuple[ClockSample, ...] = ()
    extrapolation_end_us: int | None = 0
    """The monotonic time up to which the last sample applies without a later one. None once the boot has ended."""


class ClockSpan(NamedTuple):
    """The gateway's clock can have shown the times from `from_us` to `until_us`, inclusive, with `offset_us`."""

    from_us: int
    until_us: int
    offset_us: int


class ClockStamp(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The gateway's clock when a batch was reported. The spool stores it."""

    boot_id: int
    monotonic_us: int
    newest_time_us: int
    spans: tuple[ClockSpan, ...]
    """Other event times are of another clock, and wrong only if they were in the future."""
    is_invalidation: bool = False
    """The client added the readings for reports that looked mistimed, as correct ones do to a slow clock."""
    fixed_status: ClockStatus | None = None
    """The verdict in a record of release 0.4.0."""


class Verdict(msgspec.Struct, frozen=True, gc=False):
    is_undecided: bool
    provisional_offset_us: int | None
    """The lowest offset of the times that need a prompt arrival as their proof, or None without any."""
    flagged_ranges: list[tuple[int, int, ClockStatus]]
    """Inclusive ranges of event time."""


_get_requested_us, _get_received_us = operator.itemgetter(0), operator.itemgetter(1)
_GOOD, _PROVISIONAL, _UNDECIDED, _UNSYNCHRONIZED, _FAST = ClockStatus


def add_sample(boot: Boot, sample: ClockSample) -> tuple[ClockSample, ...]:
    """Return the boot's samples with `sample`, narrowed by its predecessor, and without those that it supersedes."""
    samples = list(boot.samples)
    if samples and sample.requested_us < samples[-1].requested_us:  # A faster connection has answered meanwhile.
        return boot.samples
    if samples:
        last = samples[-1]
        drift_us = round(MAX_DRIFT_RATE * (sample.received_us - last.requested_us))
        if abs(_compute_change_us(last, sample)) <= drift_us:
            sample = sample._replace(min_offset_us=max(sample.min_offset_us, last.min_offset_us - drift_us))
            if not boot.may_be_paused:
                sample = sample._replace(max_offset_us=min(sample.max_offset_us, last.max_offset_us + drift_us))
    while samples and _is_superseded(samples, sample):
        samples.pop()
    return (*samples[1 - MAX_SAMPLE_COUNT :], sample)


def _is_superseded(samples: list[ClockSample], sample: ClockSample) -> bool:
    """The last of `samples` is if it shows no change, and `sample` says all that it does."""
    last = samples[-1]
    is_refined = not last.is_precise and abs(_compute_change_us(last, sample)) <= MERGE_TOLERANCE_US
    if len(samples) == 1:  # The first sample bounds all times before the second from below, so it must be a good one.
        return is_refined and sample.width_us < last.width_us
    excess_us = max(last.min_offset_us - sample.min_offset_us, sample.max_offset_us - last.max_offset_us)
    is_covered = excess_us <= MERGE_TOLERANCE_US or (is_refined and sample.is_precise)
    return is_covered and abs(_compute_change_us(samples[-2], last)) <= MERGE_TOLERANCE_US


def _compute_change_us(start: ClockSample, end: ClockSample) -> int:
    """Return the smallest change of the cluster clock's offset that explains both samples."""
    return max(end.min_offset_us - start.max_offset_us, 0) + min(end.max_offset_us - start.min_offset_us, 0)


def _compute_bounds(boot: Boot, monotonic_us: int) -> tuple[int, int, int]:
    """Return bounds on the cluster clock's offset at `monotonic_us`, and the index of the next sample."""
    samples = boot.samples
    if monotonic_us > (last := samples[-1]).received_us:
        return last.min_offset_us, last.max_offset_us, len(samples)
    start_index = max(bisect.bisect_right(samples, monotonic_us, key=_get_received_us) - 1, 0)
    start = samples[start_index]
    if (index := bisect.bisect_left(samples, monotonic_us, key=_get_requested_us)) == len(samples):
        return start.min_offset_us, start.max_offset_us, index
    end = samples[index]
    min_us, max_us = _interpolate_bounds(boot, start, end, monotonic_us)
    if not (start.is_precise and end.is_precise):  # A slow sample must not hide the proof of a more distant one.
        start, end = _find_narrowest_sample(samples[start_index::-1]), _find_narrowest_sample(samples[index:])
        distant_min_us, distant_max_us = _interpolate_bounds(boot, start, end, monotonic_us)
        common_min_us, common_max_us = max(min_us, distant_min_us), min(max_us, distant_max_us)
        drift_us = MAX_DRIFT_RATE * (end.received_us - start.requested_us)  # Slow samples do not show it.
        if common_min_us <= common_max_us + drift_us:
            min_us, max_us = sorted((common_min_us, common_max_us))
    return min_us, max_us, index


def _find_narrowest_sample(samples: tuple[ClockSample, ...]) -> ClockSample:
    """Return the first precise one of `samples`, or else the one with the closest bounds."""
    return min(samples, key=lambda sample: max(sample.width_us, MAX_PRECISE_WIDTH_US))


def _interpolate_bounds(boot: Boot, start: ClockSample, end: ClockSample, monotonic_us: int) -> tuple[int, int]:
    """Return bounds on the cluster clock's offset at `monotonic_us`, which is between `start` and `end`."""
    change_us, duration_us = _compute_change_us(start, end), max(end.received_us - start.requested_us, 1)
    if abs(change_us) > MAX_DRIFT_RATE * duration_us:  # The change has no date.
        return min(start.min_offset_us, end.min_offset_us), max(start.max_offset_us, end.max_offset_us)
    past_us = change_us * (monotonic_us - start.requested_us) // duration_us
    min_us, max_us = start.min_offset_us + past_us, end.max_offset_us + past_us - change_us
    if boot.may_be_paused:
        return min_us, max_us
    return max(min_us, end.min_offset_us + past_us - change_us), min(max_us, start.max_offset_us + past_us)


def compare_offset(offset_us: int, min_offset_us: int, max_offset_us: int) -> ClockStatus:
    """Return what bounds on the cluster clock's offset prove about a clock with `offset_us`."""
    if max_offset_us - MAX_CLOCK_LEAD_US <= offset_us <= min_offset_us + MAX_CLOCK_LEAD_US:
        return _GOOD
    if offset_us > max_offset_us + MAX_CLOCK_LEAD_US:
        return _FAST
    return _UNSYNCHRONIZED if offset_us < min_offset_us - MAX_CLOCK_LEAD_US else _UNDECIDED


def _awaits_sample(boot: Boot, index: int) -> bool:
    """Return whether another sample can narrow the bounds of a time whose next sample has `index`."""
    return boot.extrapolation_end_us is not None and not any(sample.is_precise for sample in boot.samples[index:])


def judge_time(boot: Boot, monotonic_us: int, offset_us: int) -> ClockStatus:
    """Return the status of the time that a clock with `offset_us` showed at `monotonic_us`."""
    if not boot.samples:
        return _UNDECIDED if _awaits_sample(boot, 0) else _UNSYNCHRONIZED
    min_us, max_us, index = _compute_bounds(boot, monotonic_us)
    status, end_us = compare_offset(offset_us, min_us, max_us), boot.extrapolation_end_us
    if index == len(boot.samples):
        if end_us is not None and monotonic_us > end_us:
            return _UNDECIDED
        if status is _GOOD and boot.may_be_paused:
            return _UNSYNCHRONIZED if end_us is None else _PROVISIONAL
    if status is _UNDECIDED:
        is_refuted = index < len(boot.samples) and compare_offset(offset_us, *boot.samples[index][2:]) > _UNDECIDED
        return _UNDECIDED if _awaits_sample(boot, index) and not is_refuted else _UNSYNCHRONIZED
    return status


def judge_stamp(boot: Boot, stamp: ClockStamp) -> Verdict:
    """Judge a batch. The work depends on the spans and samples that it overlaps, and not on its readings."""
    # Nearly every batch has one span, of a clock that was right at the last sample, and lies after that sample.
    if len(stamp.spans) == 1 and boot.samples and stamp.fixed_status is None:
        from_us, _, offset_us = stamp.spans[0]
        _, received_us, min_offset_us, max_offset_us = boot.samples[-1]
        if (
            received_us < from_us - offset_us
            and received_us < stamp.monotonic_us <= (boot.extrapolation_end_us or 0)
            and max_offset_us - MAX_CLOCK_LEAD_US <= offset_us <= min_offset_us + MAX_CLOCK_LEAD_US
            and stamp.newest_time_us <= stamp.monotonic_us + min_offset_us + MAX_CLOCK_LEAD_US
        ):
            return Verdict(False, offset_us if boot.may_be_paused else None, [])
    return judge_spans(boot, stamp)


def judge_spans(boot: Boot, stamp: ClockStamp) -> Verdict:
    """The general case of `judge_stamp`."""
    if stamp.fixed_status is not None:
        return Verdict(False, None, [(0, MAX_EVENT_TIME_US, stamp.fixed_status)] if stamp.fixed_status else [])
    is_undecided, provisional_offset_us, flagged_ranges = False, None, []
    for span in stamp.spans:
        from_us, offset_us = span.from_us, span.offset_us
        for until_us in _list_range_ends(boot, span, stamp.monotonic_us):
            status = judge_time(boot, min(until_us - offset_us, stamp.monotonic_us), offset_us)
            if status is _PROVISIONAL:
                provisional_offset_us = min(offset_us, provisional_offset_us or offset_us)
            elif status is _UNDECIDED:
                is_undecided = True
            elif status is not _GOOD:
                flagged_ranges.append((from_us, until_us, status))
            from_us = until_us + 1
    # Whichever clock gave a time, it is wrong if it was in the future when it was reported.
    if boot.samples:
        min_us, max_us, index = _compute_bounds(boot, stamp.monotonic_us)
        if stamp.newest_time_us > stamp.monotonic_us + min_us + MAX_CLOCK_LEAD_US:
            is_undecided |= not flagged_ranges and _awaits_sample(boot, index)
            if stamp.newest_time_us > (limit_us := stamp.monotonic_us + max_us + MAX_CLOCK_LEAD_US):
                flagged_ranges.append((limit_us + 1, MAX_EVENT_TIME_US, _FAST))
    return Verdict(is_undecided, provisional_offset_us, flagged_ranges)


def _list_range_ends(boot: Boot, span: ClockSpan, reported_us: int) -> Iterator[int]:
    """Divide `span` into ranges of times that have the same earlier and later sample."""
    from_us, until_us = span.from_us - span.offset_us, min(span.until_us - span.offset_us, reported_us)
    if (samples := boot.samples) and from_us < samples[-1].received_us:
        start = bisect.bisect_left(samples, from_us, key=_get_received_us)
        end = bisect.bisect_right(samples, until_us, key=_get_requested_us)
        ends_us = {end_us for sample in samples[start:end] for end_us in (sample.requested_us, sample.received_us - 1)}
        yield from (end_us + span.offset_us for end_us in sorted(ends_us) if from_us <= end_us < until_us)
    yield span.until_us


def apply_verdict(batch: Batch, verdict: Verdict, is_invalidation: bool = False) -> Batch:
    """Return `batch` with its flags. It loses its claim unless only readings from well before that have any."""
    if not verdict.flagged_ranges:
        return batch
    if is_invalidation and all(status is _UNSYNCHRONIZED for _, _, status in verdict.flagged_ranges):
        return Batch(b"", batch.base_time_us)  # The claims of such a clock confirm no earlier report.
    readings = np.frombuffer(batch.body, READING_DTYPE).copy()
    times_us = batch.base_time_us + (readings["stamp"] >> 8).astype(np.int64)
    for from_us, until_us, status in verdict.flagged_ranges:
        readings["stamp"][(times_us >= from_us) & (times_us <= until_us)] |= int(status)
    if max(until_us for _, until_us, _ in verdict.flagged_ranges) < batch.reported_from_us - MAX_CLOCK_LEAD_US:
        return Batch(readings.tobytes(), batch.base_time_us, batch.reported_from_us, batch.reported_until_us)
    return Batch(readings.tobytes(), batch.base_time_us)
