"""Judges a batch by the samples of the cluster clock before and after it was stamped. It reads no clock.

See journal/bug-J4-J8-Q3-dated-clock-verdicts.md.
"""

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
        if periods and len({*periods[-1].list_statuses(), *period.list_statuses()}) == 1:
            period = replace(period, start=periods.pop().start)
        periods.append(period)
        self.period = ClockPeriod(period.offset_us, sample)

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
    """Once a copy of the batch may be stored, no later sample changes its verdict."""
    monotonic_us: int = 0
    period: ClockPeriod | None = None
    epoch: ClockEpoch | None = None
    """None for an earlier process."""

    def list_samples(self) -> tuple[ClockSample | None, ClockSample | None]:
        start, end = (self.period.start, self.period.end) if self.period else (None, None)
        return start, end if end and end.monotonic_us >= self.monotonic_us else None

    def compute_status(self, max_extrapolation_us: float = MAX_EXTRAPOLATION_US) -> ClockStatus:
        if self.final_status != ClockStatus.UNVERIFIED or self.offset_us is None:
            return self.final_status
        if self.source == TimeSource.OTHER:
            is_future = (lead_us := self.compute_min_lead_us()) is not None and lead_us > MAX_CLOCK_LEAD_US
            return ClockStatus.FAST if is_future else ClockStatus.UNVERIFIED
        start, end = self.list_samples()
        if start is not None and end is not None:
            return _compute_status_between(start, end, self.monotonic_us, self.offset_us)
        if start is not None and self.monotonic_us - start.monotonic_us <= max_extrapolation_us:
            return start.compute_status(self.offset_us)
        return ClockStatus.UNVERIFIED if end is None else end.compute_status(self.offset_us)

    def compute_min_lead_us(self) -> int | None:
        """Return the lead over the cluster clock that every adjacent sample proves, or None without one."""
        offsets_us = [sample.max_offset_us for sample in self.list_samples() if sample is not None]
        return self.offset_us - max(offsets_us) if offsets_us and self.offset_us is not None else None

    def reset_status(self) -> None:
        """A node has refused the batch, possibly for a lag that the last sample did not show yet."""
        if self.epoch is not None:
            self.final_status = ClockStatus.UNVERIFIED

    def finalize_status(self) -> "ClockStamp":
        """Return a copy for the spool, whose reader has none of this process's samples."""
        return ClockStamp(self.offset_us, self.source, self.compute_status(float("inf")))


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
