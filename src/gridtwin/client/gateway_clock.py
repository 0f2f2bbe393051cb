"""A gateway's clock, compared with the monotonic clock to find steps and pauses, and with the cluster clock."""

import functools
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, IntEnum
from pathlib import Path

import numpy as np

from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_monotonic_time_us
from gridtwin.protocol.batch import (
    IS_OF_OTHER_CLOCK,
    MAX_CLOCK_LEAD_US,
    MAX_UNPROVEN_DURATION_US,
    READING_DTYPE,
    Batch,
    encode_batch,
)

MAX_JITTER_US = 100_000
"""A smaller change of the offset from the monotonic clock is within the accuracy of event times."""


class ClockStatus(IntEnum):
    """The spool stores these numbers."""

    UNVERIFIED = 1
    CORRECT = 2
    SLOW = 3
    FAST = 4


class ClockChange(Enum):
    NONE = 0
    ADJUSTMENT = 1
    """A step of at most MAX_CLOCK_LEAD_US, after which the epoch continues."""
    PAUSE = 2
    STEP = 3
    """A new epoch has started. A machine that was suspended with all of its clocks shows this too."""


_QUALITIES = {ClockStatus.SLOW: Quality.CLOCK_UNSYNCHRONIZED, ClockStatus.FAST: Quality.FUTURE}


@dataclass(eq=False, slots=True)
class ClockEpoch:
    """A period in which one process's clock ran without a step."""

    offset_us: int | None
    """The clock minus the monotonic clock, or None if the machine has rebooted since."""
    status: ClockStatus = ClockStatus.UNVERIFIED
    start_us: int = 0
    verified_at_us: int = 0


@functools.cache
def read_boot_id() -> int:
    """Return 32 bits that identify the origin of the monotonic clock, or 0 if the system has no boot ID."""
    try:
        return zlib.crc32(Path("/proc/sys/kernel/random/boot_id").read_bytes())
    except OSError:
        return 0


class GatewayClock:
    def __init__(self, read_time_us: Callable[[], int], max_idle_s: float) -> None:
        """More than `max_idle_s` between two calls of `advance_time` is a pause."""
        self.read_time_us = read_time_us
        self.time_us = read_time_us()
        """Of the last `advance_time`. It increases strictly within an epoch."""
        self.step_us = 0
        """By how much the last `advance_time` found the clock changed."""
        self._monotonic_us = get_monotonic_time_us()
        self._offset_us = self.time_us - self._monotonic_us
        self.epoch = ClockEpoch(self._offset_us, start_us=self.time_us)
        self._max_idle_us = max_idle_s * 1e6
        self._cluster_offsets_us: tuple[int, int] | None = None
        """Bounds on the cluster clock minus the monotonic clock."""

    def advance_time(self) -> ClockChange:
        before_us, time_us, after_us = get_monotonic_time_us(), self.read_time_us(), get_monotonic_time_us()
        # The offset moves only as far as the sample proves, so a delay between these three calls is no step.
        offset_us = min(max(self._offset_us, time_us - after_us), time_us - before_us)
        time_us = max(time_us, after_us + offset_us - MAX_JITTER_US)
        self.step_us, self._offset_us = offset_us - self._offset_us, offset_us
        idle_us, self._monotonic_us = after_us - self._monotonic_us, after_us
        max_step_us = MAX_JITTER_US if self.epoch.status in _QUALITIES else MAX_CLOCK_LEAD_US
        if abs(self.step_us) > max_step_us or self.time_us - time_us > MAX_CLOCK_LEAD_US:
            self.time_us, self.epoch = time_us, ClockEpoch(offset_us, start_us=time_us)
            return ClockChange.STEP
        self.time_us, self.epoch.offset_us = max(time_us, self.time_us + 1), offset_us
        if idle_us > self._max_idle_us:
            return ClockChange.PAUSE
        return ClockChange.ADJUSTMENT if abs(self.step_us) > MAX_JITTER_US else ClockChange.NONE

    def record_cluster_time(self, time_us: int, requested_at_us: int) -> None:
        """A log node has read `time_us` from the cluster clock since the monotonic time `requested_at_us`."""
        self._cluster_offsets_us = time_us - get_monotonic_time_us(), time_us - requested_at_us
        self.epoch.status, self.epoch.verified_at_us = self._compute_status(self.epoch), self._extrapolate_time_us()

    def find_epoch(self, batch: Batch) -> ClockEpoch | None:
        """Return the present epoch, or None if the times of `batch` lie outside it."""
        time_us = max(batch.base_time_us, batch.reported_until_us)
        is_inside = (
            self.epoch.start_us - MAX_CLOCK_LEAD_US <= time_us <= self._extrapolate_time_us() + MAX_CLOCK_LEAD_US
        )
        return self.epoch if is_inside else None

    def encode_batch(self, batch: Batch, batch_id: int, epoch: ClockEpoch | None) -> bytes:
        """Return the message for `batch`, with its readings flagged if the clock of `epoch` was wrong.

        A log node checks only the present clock, and only for the time since its connection opened.
        """
        if epoch is None:
            status = ClockStatus.UNVERIFIED
        elif epoch is self.epoch:
            is_covered = batch.base_time_us <= epoch.verified_at_us + MAX_UNPROVEN_DURATION_US
            status = epoch.status if is_covered else ClockStatus.UNVERIFIED
        else:
            # The monotonic clock may have stood still at the epoch's end, so a correct one is not judged again.
            status = epoch.status if epoch.status == ClockStatus.CORRECT else self._compute_status(epoch)
        if status in _QUALITIES:
            readings = np.frombuffer(batch.body, READING_DTYPE).copy()
            readings["stamp"] |= int(_QUALITIES[status])
            batch = Batch(readings.tobytes(), batch.base_time_us)
        flags = 0 if epoch is self.epoch else IS_OF_OTHER_CLOCK
        return encode_batch(batch, batch_id, self._extrapolate_time_us(), flags)

    def _extrapolate_time_us(self) -> int:
        """Return the time of the present epoch's clock, even after a step that `advance_time` has not seen yet."""
        return get_monotonic_time_us() + self._offset_us

    def _compute_status(self, epoch: ClockEpoch) -> ClockStatus:
        if epoch.offset_us is None or self._cluster_offsets_us is None:
            return epoch.status
        max_lead_us, min_lead_us = (epoch.offset_us - offset_us for offset_us in self._cluster_offsets_us)
        if min_lead_us > MAX_CLOCK_LEAD_US:
            return ClockStatus.FAST
        if max_lead_us < -MAX_CLOCK_LEAD_US:
            return ClockStatus.SLOW
        return ClockStatus.CORRECT if max(max_lead_us, -min_lead_us) <= MAX_CLOCK_LEAD_US else epoch.status
