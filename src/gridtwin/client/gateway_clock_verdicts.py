"""Judges a batch by the samples of the cluster clock before and after it was stamped. It reads no clock.

See journal/bugs/J4-J8-Q3-dated-clock-verdicts.md.
"""

import math
from collections import deque
from dataclasses import dataclass, field, replace
from enum import IntEnum
from typing import NamedTuple

from gridtwin.protocol.batch import MAX_CLOCK_LEAD_US

MAX_DRIFT_RATE = 200e-6
"""A faster change of a clock's error is not the drift of an oscillator, so it need not have been uniform."""
MAX_EXTRAPOLATION_US = 15_000_000
"""How long after a sample its verdict applies while no later one exists."""
MAX_PERIOD_COUNT = 1024
MAX_EARLIER_OFFSET_COUNT = 256


class ClockStatus(IntEnum):
    """The spool stores these numbers."""

    UNVERIFIED = 1
    CORRECT = 2
    SLOW = 3
    FAST = 4


WRONG_STATUSES = (ClockStatus.SLOW, ClockStatus.FAST)


class TimeSource(IntEnum):
    """The origin of a batch's event times. The spool stores these numbers."""

    GATEWAY = 0
    OTHER = 1
    """The gateway's clock did not stamp them. They are wrong only if they were in the future when reported."""
    INVALIDATION = 2
    """The client added the readings for reports that looked mistimed, as correct ones do to a slow clock."""


class ClockSample(NamedTuple):
    """Bounds on the cluster clock minus the monotonic clock."""

    monotonic_us: int
    min_offset_us: int
    max_offset_us: int

    @property
    def offset_us(self) -> int:
        return (self.min_offset_us + self.max_offset_us) // 2

    def compute_status(self, offset_us: int) -> ClockStatus:
        """Return what this sample proves about a clock that is `offset_us` ahead of the monotonic clock."""
        min_lead_us, max_lead_us = offset_us - self.max_offset_us, offset_us - self.min_offset_us
        if min_lead_us > MAX_CLOCK_LEAD_US:
            return ClockStatus.FAST
        if max_lead_us < -MAX_CLOCK_LEAD_US:
            return ClockStatus.SLOW
        return ClockStatus.CORRECT if max(max_lead_us, -min_lead_us) <= MAX_CLOCK_LEAD_US else ClockStatus.UNVERIFIED


@dataclass(eq=False, slots=True)
class ClockPeriod:
    """The part of an epoch between two samples."""

    offset_us: int
    """The latest value of the clock minus the monotonic clock."""
    start: ClockSample | None = None
    end: ClockSample | None = None
    earlier_sample: ClockSample | None = None
    """Without `start`, the last sample before the step or the restart. It decides only if a reboot precedes `end`."""
    acknowledged_us: tuple[int, int] | None = None
    """The first and the last event time of the batches that were sent as good and acknowledged."""
    stored_until_us: int | None = None
    """The end of the gateway's newest stored claim, from a Welcome after `end` showed a wrong clock."""
    start_time_us: int = 0
    """Event times up to this one belong to earlier periods of the epoch."""
    earlier_offsets: tuple[tuple[int, int, int], ...] = ()
    """For each small step of the clock, the monotonic times between which it occurred, and `offset_us` before it."""
    is_undecided: bool = False
    """The round trip of `end` was too long to judge the clock, so the next sample of the same boot replaces it."""
    inherited_end: ClockSample | None = None
    """The undecided `end` of an earlier process, which may have sent the batches before it with its verdict."""

    def record_step(self, from_monotonic_us: int, until_monotonic_us: int) -> None:
        """Call it before `offset_us` changes."""
        if len(self.earlier_offsets) < MAX_EARLIER_OFFSET_COUNT:
            self.earlier_offsets += ((from_monotonic_us, until_monotonic_us, self.offset_us),)

    def is_acknowledged(self, time_us: int) -> bool:
        return self.acknowledged_us is not None and self.acknowledged_us[0] <= time_us <= self.acknowledged_us[1]

    def list_statuses(self) -> list[ClockStatus]:
        samples = self.start, self.end
        return [sample.compute_status(self.offset_us) if sample else ClockStatus.UNVERIFIED for sample in samples]


@dataclass(eq=False, slots=True)
class ClockEpoch:
    """A time in which one process's clock ran without a step."""

    start_us: int
    """The lowest time that the clock can have shown in it."""
    period: ClockPeriod
    earlier_periods: deque[ClockPeriod] = field(default_factory=lambda: deque(maxlen=MAX_PERIOD_COUNT))

    def start_period(self, sample: ClockSample) -> None:
        """Successive periods with one status are merged, so that a stable clock needs one entry."""
        period, periods = self.period, self.earlier_periods
        if periods and not period.earlier_offsets and not periods[-1].earlier_offsets:
            merged = replace(period, start=periods[-1].start, start_time_us=periods[-1].start_time_us)
            if len({*periods[-1].list_statuses(), *period.list_statuses(), *merged.list_statuses()}) == 1:
                periods.pop()
                period = merged
        periods.append(period)
        self.period = ClockPeriod(period.offset_us, sample, start_time_us=sample.monotonic_us + period.offset_us)

    def find_period(self, time_us: int) -> ClockPeriod:
        for period in self.earlier_periods:
            if period.end is not None and time_us - period.offset_us <= period.end.monotonic_us:
                return period
        return self.period


@dataclass(eq=False, slots=True)
class ClockStamp:
    """The state of the gateway's clock when a batch was created."""

    offset_us: int | None
    """The clock, or with TimeSource.OTHER the base time, minus the monotonic clock. None after a reboot."""
    source: TimeSource = TimeSource.GATEWAY
    final_status: ClockStatus = ClockStatus.UNVERIFIED
    """While a copy of the batch may be stored, no later sample changes its verdict."""
    monotonic_us: int = 0
    period: ClockPeriod | None = None
    epoch: ClockEpoch | None = None
    """None for an earlier process."""
    reported_until_us: int = 0
    """The end of the batch's claim, or 0."""
    late_until_us: int = 0
    """Readings up to this event time were over 1 s old when reported, so each is judged by its own time."""
    spooled_status: ClockStatus = ClockStatus.UNVERIFIED
    """Without `epoch`, it applies to the late readings from before `period`, in addition to their spooled flags."""
    acknowledged_until_us: float = math.inf
    """The end of `period.acknowledged_us` when the batch was reported. A later reading cannot be a resend of one."""

    def list_samples(self) -> tuple[ClockSample | None, ClockSample | None]:
        start, end = (self.period.start, self.period.end) if self.period else (None, None)
        return start, end if end and end.monotonic_us >= self.monotonic_us else None

    def compute_status(self, max_extrapolation_us: float = MAX_EXTRAPOLATION_US) -> ClockStatus:
        if self.final_status in WRONG_STATUSES or self.offset_us is None or self.period is None:
            return self.final_status
        if self.source == TimeSource.OTHER:
            is_future = (lead_us := self.compute_min_lead_us()) is not None and lead_us > MAX_CLOCK_LEAD_US
            return ClockStatus.FAST if is_future else ClockStatus.UNVERIFIED
        if self._may_be_stored_as_good(self.period, self.offset_us):
            return ClockStatus.CORRECT
        start, end = self.list_samples()
        if start is not None and end is not None:
            return _compute_status_between(start, end, self.monotonic_us, self.offset_us)
        if start is not None and (self.epoch is None or self.monotonic_us - start.monotonic_us <= max_extrapolation_us):
            return start.compute_status(self.offset_us)
        return ClockStatus.UNVERIFIED if end is None else end.compute_status(self.offset_us)

    def _may_be_stored_as_good(self, period: ClockPeriod, offset_us: int) -> bool:
        may_be_sent = self.final_status == ClockStatus.CORRECT
        if period.stored_until_us is None or not self.reported_until_us:
            start, end = period.start, period.inherited_end
            if start is not None and end is not None and self.monotonic_us <= end.monotonic_us:
                may_be_sent |= _compute_status_between(start, end, self.monotonic_us, offset_us) == ClockStatus.CORRECT
            return may_be_sent
        if self.epoch is None and period.start is not None:  # The spool does not record a later transmission.
            may_be_sent |= period.start.compute_status(offset_us) == ClockStatus.CORRECT
        return may_be_sent and self.reported_until_us <= period.stored_until_us

    def compute_late_until_us(self) -> int:
        """Return the newest event time that is late at the time of this stamp."""
        assert self.offset_us is not None
        return self.monotonic_us + self.offset_us - MAX_CLOCK_LEAD_US - 1

    def backdate_stamp(self, time_us: int) -> "ClockStamp":
        """Return the last occurrence of `time_us` at which the clock is proven wrong, or else the last one."""
        occurrences = self.list_occurrences(time_us)[0]
        return max(reversed(occurrences), key=lambda stamp: stamp.compute_status(math.inf) in WRONG_STATUSES)

    def list_occurrences(self, time_us: int) -> tuple[list["ClockStamp"], int]:
        """Return a stamp for each earlier moment of one period at which the clock can have shown `time_us`.

        The second value increases with `time_us` whenever the offsets of these stamps change within the period.
        """
        period, offset_us = self.period, self.offset_us
        assert period is not None
        assert offset_us is not None
        if self.epoch is not None and time_us <= period.start_time_us:
            period = self.epoch.find_period(time_us)
            offset_us = period.offset_us
        steps = [step for step in period.earlier_offsets if step[0] <= self.monotonic_us]
        stamps: list[ClockStamp] = []
        start_us, boundary_count = -math.inf, 0
        for next_start_us, end_us, earlier_offset_us in (*steps, (math.inf, math.inf, offset_us)):
            monotonic_us = time_us - earlier_offset_us
            boundary_count += (monotonic_us >= start_us) + (monotonic_us >= end_us)
            if monotonic_us < end_us and (monotonic_us >= start_us or not stamps):
                stamps.append(
                    ClockStamp(earlier_offset_us, self.source, ClockStatus.UNVERIFIED, monotonic_us, period, self.epoch)
                )
            start_us = next_start_us
        return stamps, boundary_count

    def inherit_verdict(self, batch_stamp: "ClockStamp") -> None:
        """Adopt the final verdict of this late reading's batch, unless the reading was flagged when that was sent."""
        start = self.list_samples()[0]
        assert self.offset_us is not None
        was_flagged = start is not None and start.compute_status(self.offset_us) in WRONG_STATUSES
        if batch_stamp.final_status != ClockStatus.CORRECT or not was_flagged:
            self.final_status, self.reported_until_us = batch_stamp.final_status, batch_stamp.reported_until_us

    def record_acknowledgement(self, base_time_us: int) -> None:
        if self.period is not None and self.offset_us is not None and self.compute_status() == ClockStatus.CORRECT:
            time_us = max(self.monotonic_us + self.offset_us, self.reported_until_us)
            from_us = max(base_time_us, self.late_until_us)
            first_us, last_us = self.period.acknowledged_us or (from_us, time_us)
            self.period.acknowledged_us = min(first_us, from_us), max(last_us, time_us)

    def compute_min_lead_us(self) -> int | None:
        """Return the lead over the cluster clock that every adjacent sample proves, or None without one."""
        start, end = self.list_samples()
        offsets_us = [sample.max_offset_us for sample in (start, end) if sample is not None]
        if start is not None and end is not None:
            max_offset_us = start.max_offset_us + round(MAX_DRIFT_RATE * (end.monotonic_us - start.monotonic_us))
            if end.min_offset_us <= max_offset_us:  # A long round trip is no evidence of a pause.
                offsets_us[1] = min(end.max_offset_us, max_offset_us)
        return self.offset_us - max(offsets_us) if offsets_us and self.offset_us is not None else None

    def reset_status(self) -> None:
        """A node has refused the batch, possibly for a lag that the last sample did not show yet."""
        if self.epoch is not None:
            self.final_status = ClockStatus.UNVERIFIED

    def finalize_status(self) -> "ClockStamp":
        """Return a copy with the verdict that applies if no further sample follows, as after a reboot."""
        status, period = self.compute_status(math.inf), self.period
        if period is not None and not any(self.list_samples()) and self.source != TimeSource.OTHER:
            status = replace(self, period=replace(period, start=period.earlier_sample)).compute_status(math.inf)
        return ClockStamp(self.offset_us, self.source, status)


def _compute_status_between(start: ClockSample, end: ClockSample, monotonic_us: int, offset_us: int) -> ClockStatus:
    first, last = start.compute_status(offset_us), end.compute_status(offset_us)
    if first == last or last == ClockStatus.UNVERIFIED:
        return first
    duration_us = max(end.monotonic_us - start.monotonic_us, 1)
    min_change_us = max(end.min_offset_us - start.max_offset_us, start.min_offset_us - end.max_offset_us)
    # A monotonic clock loses time at once when its machine is paused, but gains time only gradually.
    if min_change_us <= MAX_DRIFT_RATE * duration_us or (first, last) == (ClockStatus.CORRECT, ClockStatus.FAST):
        fraction = min(max((monotonic_us - start.monotonic_us) / duration_us, 0.0), 1.0)
        cluster_offset_us = start.offset_us + round(fraction * (end.offset_us - start.offset_us))
        return ClockSample(monotonic_us, cluster_offset_us, cluster_offset_us).compute_status(offset_us)
    return first if first in WRONG_STATUSES else last  # The change has no date, so the error may apply to any batch.
