"""A gateway's clock, compared with the monotonic clock to find steps and pauses, and with the cluster clock."""

import bisect
import functools
import math
import operator
import time
import zlib
from collections import deque
from collections.abc import Callable
from enum import Enum
from pathlib import Path

import numpy as np

from gridtwin.client.gateway_clock_verdicts import (
    MAX_EXTRAPOLATION_US,
    MAX_PERIOD_COUNT,
    WRONG_STATUSES,
    ClockEpoch,
    ClockPeriod,
    ClockSample,
    ClockStamp,
    ClockStatus,
    TimeSource,
)
from gridtwin.errors import InvalidInputError
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_monotonic_time_us
from gridtwin.protocol.batch import (
    IS_OF_OTHER_CLOCK,
    IS_OF_UNKNOWN_CLOCK,
    MAX_CLOCK_LEAD_US,
    MAX_OFFSET_US,
    READING_DTYPE,
    Batch,
    encode_batch,
)

MAX_JITTER_US = 100_000
"""A smaller change of the offset from the monotonic clock is within the accuracy of event times."""
SAMPLE_INTERVAL_S = 10.0
MIN_SAMPLE_INTERVAL_S = 1.0
"""Applies while the clock is not proven correct, or reports look like the future."""
MAX_PRECISE_ROUND_TRIP_US = 2 * MAX_JITTER_US
"""Another sample would not decide what one with this round trip leaves undecided."""


class ClockChange(Enum):
    NONE = 0
    ADJUSTMENT = 1
    """A step of at most MAX_CLOCK_LEAD_US, after which the epoch continues."""
    PAUSE = 2
    STEP = 3
    """A new epoch has started. A machine that was suspended with all of its clocks shows this too."""


_QUALITIES = {ClockStatus.SLOW: Quality.CLOCK_UNSYNCHRONIZED, ClockStatus.FAST: Quality.FUTURE}


@functools.cache
def read_boot_id() -> int:
    """Return 32 bits that identify the origin of the monotonic clock, or 0 if the system has no boot ID."""
    try:
        return zlib.crc32(Path("/proc/sys/kernel/random/boot_id").read_bytes())
    except OSError:
        return 0


def convert_time_us(name: str, value: int) -> int:
    """Return the parameter `name` as a Python integer. It may be one of NumPy, which can overflow and is not JSON."""
    try:
        return operator.index(value)
    except TypeError:
        raise InvalidInputError(
            f"{name}={value!r} is invalid; expected an integer count of microseconds since 1970"
        ) from None


class GatewayClock:
    def __init__(self, read_time_us: Callable[[], int], max_idle_s: float) -> None:
        """More than `max_idle_s` between two calls of `advance_time` is a pause."""
        self.read_time_us: Callable[[], int] = lambda: convert_time_us("clock()", read_time_us())
        self.time_us = self.read_time_us()
        """Of the last `advance_time`. It increases strictly within an epoch."""
        self.step_us = 0
        """By how much the last `advance_time` found the clock changed."""
        self._monotonic_us = get_monotonic_time_us()
        self._offset_us = self.time_us - self._monotonic_us
        self._recorded_offset_us = self._offset_us
        """After the period's start or its last recorded step."""
        self.epoch = ClockEpoch(self.time_us, ClockPeriod(self._offset_us))
        self.first_period = self.epoch.period
        """Its end is the first sample after the batches of earlier processes."""
        self.stamp_before_change = self.create_stamp()
        """Of the time before the last pause or step."""
        self.is_wrong = False
        """By the last sample of this epoch that has decided it."""
        self.next_sample_s = 0.0
        self._sampled_s = 0.0
        self._max_idle_us = max_idle_s * 1e6
        self._open_periods = [self.epoch.period]
        """Those that no sample has decided yet."""
        self._wrong_periods: deque[ClockPeriod] = deque(maxlen=MAX_PERIOD_COUNT)
        """Those in which the clock turned wrong, until they have `stored_until_us`."""
        self.last_sample: ClockSample | None = None
        """The last one of this boot that has decided a period."""

    def adopt_stamps(self, stamps: list[ClockStamp | None], last_sample: ClockSample | None) -> None:
        """Continue from the spool of earlier processes: the next sample ends the periods that they left open."""
        self.last_sample = self.first_period.earlier_sample = last_sample
        periods = {stamp.period for stamp in stamps if stamp is not None and stamp.period is not None}
        for period in periods:
            if period.end is None or period.is_undecided:
                period.inherited_end = period.end
                self._open_periods.append(period)
        for stamp in stamps:
            if stamp is not None and stamp.period is None and stamp.final_status == ClockStatus.UNVERIFIED:
                stamp.period = self.first_period

    def advance_time(self) -> ClockChange:
        before_us, time_us, after_us = get_monotonic_time_us(), self.read_time_us(), get_monotonic_time_us()
        # The offset moves only as far as the sample proves, so a delay between these three calls is no step.
        offset_us = min(max(self._offset_us, time_us - after_us), time_us - before_us)
        time_us = max(time_us, after_us + offset_us - MAX_JITTER_US)
        self.step_us, idle_us = offset_us - self._offset_us, after_us - self._monotonic_us
        max_step_us = MAX_JITTER_US if self.is_wrong else MAX_CLOCK_LEAD_US
        has_stepped = abs(self.step_us) > max_step_us or self.time_us - time_us > MAX_CLOCK_LEAD_US
        if has_stepped or idle_us > self._max_idle_us:
            self.stamp_before_change = self.create_stamp()
        self._offset_us, self._monotonic_us = offset_us, after_us
        if has_stepped:
            period = ClockPeriod(offset_us, earlier_sample=self.last_sample)
            self.time_us, self.epoch = time_us, ClockEpoch(time_us - idle_us, period)
            self.is_wrong, self._recorded_offset_us = False, offset_us
            self._open_periods.append(self.epoch.period)
            return ClockChange.STEP
        if abs(offset_us - self._recorded_offset_us) > MAX_JITTER_US:
            self._recorded_offset_us = offset_us
            self.epoch.period.record_step(after_us - idle_us, after_us)
        self.time_us, self.epoch.period.offset_us = max(time_us, self.time_us + 1), offset_us
        if self.step_us < 0:
            self.epoch.start_us = min(self.epoch.start_us, time_us - idle_us)
        if idle_us > self._max_idle_us:
            return ClockChange.PAUSE
        return ClockChange.ADJUSTMENT if abs(self.step_us) > MAX_JITTER_US else ClockChange.NONE

    def record_cluster_time(self, time_us: int, requested_at_us: int) -> bool:
        """A log node has read `time_us` from the cluster clock since the monotonic time `requested_at_us`.

        Returns False if the round trip was too long to judge the clock.
        """
        now_us, period = get_monotonic_time_us(), self.epoch.period
        sample = ClockSample(now_us, time_us - now_us, time_us - requested_at_us)
        is_imprecise = now_us - requested_at_us > MAX_PRECISE_ROUND_TRIP_US
        for item in self._open_periods:
            is_undecided = is_imprecise and sample.compute_status(item.offset_us) == ClockStatus.UNVERIFIED
            item.end, item.is_undecided = sample, is_undecided
            if [status in WRONG_STATUSES for status in item.list_statuses()] == [False, True]:
                self._wrong_periods.append(item)
        self._open_periods = [item for item in self._open_periods if item.is_undecided]
        is_decided, status = not self._open_periods, sample.compute_status(period.offset_us)
        if period not in self._open_periods:
            self.epoch.start_period(sample)
            self._recorded_offset_us = self._offset_us
            self._open_periods.append(self.epoch.period)
            self.is_wrong, self.last_sample = status in WRONG_STATUSES, sample
        self._sampled_s = time.monotonic()
        interval_s = SAMPLE_INTERVAL_S if status == ClockStatus.CORRECT else MIN_SAMPLE_INTERVAL_S
        self.next_sample_s = self._sampled_s + interval_s
        return is_decided

    def list_open_periods(self) -> list[ClockPeriod]:
        """Return the periods that `record_cluster_time` can change."""
        return list(self._open_periods)

    def record_stored_claim(self, stored_until_us: int) -> bool:
        """A batch whose claim ends later has not reached the log, so its flag would change no stored reading.

        Returns whether a period has changed, which requires that the clock turned wrong in it.
        """
        has_changed = False
        while self._wrong_periods:
            period = self._wrong_periods.pop()
            # A claim from after the period says nothing about its batches.
            if period.end is not None and stored_until_us <= period.end.monotonic_us + period.offset_us:
                period.stored_until_us, has_changed = stored_until_us, True
        return has_changed

    def create_stamp(self) -> ClockStamp:
        """Return the stamp for the time of the last `advance_time`."""
        epoch = self.epoch
        return ClockStamp(self._offset_us, monotonic_us=self._monotonic_us, period=epoch.period, epoch=epoch)

    def derive_stamp(self, stamp: ClockStamp, source: TimeSource, batch: Batch, until_us: int = 0) -> ClockStamp:
        """Return the stamp for `batch`, which was reported at the time of `stamp`. Its claim ends at `until_us`."""
        assert stamp.offset_us is not None
        assert stamp.epoch is not None
        offset_us, monotonic_us, period = stamp.offset_us, stamp.monotonic_us, stamp.period
        derived = ClockStamp(offset_us, source, monotonic_us=monotonic_us, period=period, epoch=stamp.epoch)
        late_until_us = stamp.compute_late_until_us()
        if source == TimeSource.OTHER:
            derived.offset_us = batch.base_time_us - monotonic_us
            if derived.offset_us - offset_us > MAX_CLOCK_LEAD_US:  # Either of the two clocks may be the wrong one.
                self.next_sample_s = min(self.next_sample_s, self._sampled_s + MIN_SAMPLE_INTERVAL_S)
        elif (time_us := until_us or batch.base_time_us) <= late_until_us:
            # The spool keeps only the stamp's period, so no reading may be from a later one, which can still be open.
            span_us = int(np.frombuffer(batch.body, READING_DTYPE)["stamp"].max(initial=0)) >> 8
            time_us = max(time_us, batch.base_time_us + span_us)
            if time_us <= late_until_us:
                derived = derived.backdate_stamp(time_us)
        if source == TimeSource.GATEWAY:
            assert derived.period is not None
            derived.late_until_us = late_until_us
            derived.acknowledged_until_us = (derived.period.acknowledged_us or (0, 0))[1]
        return derived

    def find_stamp(self, batch: Batch) -> ClockStamp:
        """Return the stamp for a batch that the application has encoded. Only its times show which clock it used."""
        stamp, time_us = self.create_stamp(), max(batch.base_time_us, batch.reported_until_us)
        stamp.monotonic_us = get_monotonic_time_us()
        age_us = stamp.monotonic_us + self._offset_us - time_us
        max_lead_us = MAX_CLOCK_LEAD_US if batch.reported_until_us else MAX_JITTER_US
        if time_us < self.epoch.start_us or age_us < -max_lead_us:
            return self.derive_stamp(stamp, TimeSource.OTHER, batch)
        return self.derive_stamp(stamp, TimeSource.GATEWAY, batch, batch.reported_until_us and time_us)

    def encode_batch(self, batch: Batch, batch_id: int, stamp: ClockStamp | None) -> bytes:
        """Return the message for `batch`, with its readings flagged if their clock was wrong.

        A log node checks only the present clock, and only for the time since its connection opened.
        """
        now_us, flags = get_monotonic_time_us(), IS_OF_OTHER_CLOCK
        if stamp is None:
            flags |= IS_OF_UNKNOWN_CLOCK
        elif stamp.source == TimeSource.OTHER:
            batch = _flag_future_readings(batch, stamp)
        else:
            flags = 0 if stamp.epoch is self.epoch else IS_OF_OTHER_CLOCK
            status, judged = stamp.compute_status(), judge_late_readings(batch, stamp, MAX_EXTRAPOLATION_US)
            if status == ClockStatus.CORRECT and (judged is None or stamp.list_samples()[1] is None):
                stamp.final_status = status
            if judged is not None:
                batch = judged
            elif status == ClockStatus.SLOW and stamp.source == TimeSource.INVALIDATION:
                batch = Batch(b"", batch.base_time_us)  # The claims of a slow clock confirm no earlier report.
            elif status in _QUALITIES:
                batch = _flag_readings(batch, _QUALITIES[status])
        # This is the time of the present epoch's clock, even after a step that `advance_time` has not seen yet.
        return encode_batch(batch, batch_id, now_us + self._offset_us, flags)


def judge_late_readings(batch: Batch, stamp: ClockStamp, max_extrapolation_us: float = math.inf) -> Batch | None:
    """Return `batch` with each reading flagged by the clock at its own time, or None if `stamp` can judge them all."""
    if batch.base_time_us > stamp.late_until_us:
        return None
    batch_status = stamp.compute_status(max_extrapolation_us)

    def judge_time(time_us: int) -> tuple[ClockStatus, bool, object]:
        """Return the status, whether a good copy may be stored, and a key that makes equal results contiguous."""
        if time_us > stamp.late_until_us:
            return batch_status, False, None
        occurrences, boundary_count = stamp.list_occurrences(time_us)
        period = occurrences[0].period
        assert period is not None
        if stamp.epoch is None and time_us <= period.start_time_us:
            return stamp.spooled_status, False, stamp
        for earlier in occurrences if period is stamp.period else ():
            earlier.inherit_verdict(stamp)
        statuses = [earlier.compute_status(max_extrapolation_us) for earlier in occurrences]
        is_new_time = period is stamp.period and time_us > stamp.acknowledged_until_us
        if period.is_acknowledged(time_us) and not (is_new_time and len(set(statuses)) > 1):
            return ClockStatus.CORRECT, True, (period, boundary_count, statuses)
        is_after = period.acknowledged_us is not None and time_us > period.acknowledged_us[1]
        status = next((item for item in statuses if item in WRONG_STATUSES), statuses[0])
        return status, False, (period, is_after, boundary_count, statuses)

    readings = np.frombuffer(batch.body, READING_DTYPE).copy()
    times_us = batch.base_time_us + (readings["stamp"] >> 8).astype(np.int64)
    sorted_us, start, has_own_verdicts = np.sort(times_us), 0, False
    while start < len(sorted_us):
        status, is_acknowledged, _ = result = judge_time(int(sorted_us[start]))
        end = bisect.bisect_left(sorted_us, True, start, key=lambda time_us: judge_time(int(time_us)) != result)
        has_own_verdicts |= is_acknowledged or status != batch_status
        if status in _QUALITIES:
            is_selected = (times_us >= sorted_us[start]) & (times_us <= sorted_us[end - 1])
            readings["stamp"][is_selected] |= int(_QUALITIES[status])
        start = end
    if not has_own_verdicts:
        return None
    claim_us = (0, 0) if batch_status in WRONG_STATUSES else (batch.reported_from_us, batch.reported_until_us)
    return Batch(readings.tobytes(), batch.base_time_us, *claim_us)


def needs_next_sample(batch: Batch, stamp: ClockStamp | None) -> bool:
    """Return whether `batch` must wait: it is from the future, unless the machine was paused since the last sample."""
    if stamp is None or stamp.source != TimeSource.OTHER or stamp.list_samples()[1] is not None:
        return False
    is_recent = get_monotonic_time_us() - stamp.monotonic_us < MAX_CLOCK_LEAD_US
    return is_recent and _flag_future_readings(batch, stamp) is not batch


def _flag_future_readings(batch: Batch, stamp: ClockStamp) -> Batch:
    """Flag what was in the future when it was reported. A log node sees only what still is."""
    if stamp.final_status == ClockStatus.FAST:
        return _flag_readings(batch, Quality.FUTURE)
    lead_us = stamp.compute_min_lead_us()
    if lead_us is None or MAX_CLOCK_LEAD_US - lead_us >= MAX_OFFSET_US:
        return batch
    return _flag_readings(batch, Quality.FUTURE, max(MAX_CLOCK_LEAD_US - lead_us + 1, 0))


def _flag_readings(batch: Batch, quality: Quality, min_offset_us: int = 0) -> Batch:
    """Flag the readings from `min_offset_us` after the base time on. The claim goes unless that flags nothing."""
    readings = np.frombuffer(batch.body, READING_DTYPE).copy()
    is_flagged = readings["stamp"] >> 8 >= min_offset_us
    if min_offset_us and not is_flagged.any():
        return batch
    readings["stamp"][is_flagged] |= int(quality)
    return Batch(readings.tobytes(), batch.base_time_us)
