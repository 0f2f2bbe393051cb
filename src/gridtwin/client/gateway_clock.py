"""A gateway's clock, compared with the monotonic clock to find steps and pauses, and with the cluster clock."""

import functools
import operator
import re
import secrets
import zlib
from collections import deque
from collections.abc import Callable
from enum import Enum
from pathlib import Path

import msgspec
import numpy as np

from gridtwin.client.gateway_clock_verdicts import (
    Boot,
    ClockSample,
    ClockSpan,
    ClockStamp,
    ClockStatus,
    Verdict,
    add_sample,
    apply_verdict,
    compare_offset,
    judge_stamp,
)
from gridtwin.errors import InvalidInputError
from gridtwin.model.times import get_monotonic_time_us
from gridtwin.protocol.batch import IS_JUDGED, MAX_CLOCK_LEAD_US, READING_DTYPE, Batch, encode_batch

MAX_JITTER_US = 100_000
"""A smaller change of the offset from the monotonic clock is within the accuracy of event times."""
SAMPLE_INTERVAL_US = 10_000_000
DOUBTFUL_SAMPLE_INTERVAL_US = 1_000_000
"""Applies while the last sample does not prove the clock right."""
MIN_SAMPLE_INTERVAL_US = 200_000
"""Applies while a batch waits for a sample."""
MAX_EXTRAPOLATION_US = 15_000_000
MAX_SPAN_COUNT = 1024


class ClockChange(Enum):
    NONE = 0
    ADJUSTMENT = 1
    """A step of at most MAX_CLOCK_LEAD_US, after which the epoch continues."""
    PAUSE = 2
    STEP = 3
    """A new epoch has started. A machine that was suspended with all of its clocks shows this too."""


class ClockState(msgspec.Struct, frozen=True, gc=False):
    """The clock at one call of `advance_time`. An epoch is a time in which it ran without a STEP."""

    time_us: int
    monotonic_us: int
    offset_us: int
    span_start_us: int
    """The lowest time that the clock can have shown with `offset_us`."""
    epoch_start_us: int
    epoch_number: int


@functools.cache
def read_boot_id() -> int:
    """Return 32 bits that identify the origin of the monotonic clock. Without a boot ID, each process has its own."""
    try:
        return zlib.crc32(Path("/proc/sys/kernel/random/boot_id").read_bytes())
    except OSError:
        return secrets.randbits(32)


@functools.cache
def detect_pausable_machine() -> bool:
    """Return False only if the processor states that it has no hypervisor, as x86 does on Linux."""
    try:
        flags = re.search(r"^flags\s*:(.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    except OSError:
        return True
    return flags is None or "hypervisor" in flags[1].split()


def convert_time_us(name: str, value: int) -> int:
    """Return the parameter `name` as a Python integer. It may be one of NumPy, which can overflow and is not JSON."""
    try:
        return operator.index(value)
    except TypeError:
        raise InvalidInputError(
            f"{name}={value!r} is invalid; expected an integer count of microseconds since 1970"
        ) from None


class GatewayClock:
    def __init__(self, read_time_us: Callable[[], int], max_idle_s: float, may_be_paused: bool) -> None:
        """More than `max_idle_s` between two calls of `advance_time` is a pause of the process."""
        self._read_time_us = read_time_us
        self.time_us = self.read_time_us()
        """Of the last `advance_time`. It increases strictly within an epoch."""
        self.step_us = 0
        """By how much the last `advance_time` found the clock changed."""
        self.monotonic_us = get_monotonic_time_us()
        self.offset_us = self._span_offset_us = self.time_us - self.monotonic_us
        self._span_start_us = self._epoch_start_us = self.time_us
        self._epoch_number = 0
        self._earlier_spans: deque[tuple[ClockSpan, int]] = deque(maxlen=MAX_SPAN_COUNT)
        """Each with its epoch number."""
        self._max_idle_us = max_idle_s * 1e6
        self.state_before_change = self.get_state()
        """Of the time before the last pause or step."""
        self.boot_id, self._may_be_paused = read_boot_id(), may_be_paused
        self.judges = [ClockJudge(self, may_be_paused)]
        """One for each centre."""

    def add_judge(self) -> "ClockJudge":
        self.judges.append(ClockJudge(self, self._may_be_paused))
        return self.judges[-1]

    def read_time_us(self) -> int:
        time_us = self._read_time_us()
        return time_us if type(time_us) is int else convert_time_us("clock()", time_us)

    def advance_time(self) -> ClockChange:
        before_us, time_us, after_us = get_monotonic_time_us(), self.read_time_us(), get_monotonic_time_us()
        if (
            time_us - after_us <= self.offset_us <= time_us - before_us
            and after_us - before_us <= MAX_JITTER_US
            and time_us > self.time_us
            and after_us - self.monotonic_us <= self._max_idle_us
        ):  # The usual case of what follows: the offset is unchanged.
            self.time_us, self.monotonic_us, self.step_us = time_us, after_us, 0
            return ClockChange.NONE
        # The offset moves only as far as the sample proves, so a delay between these three calls is no step.
        offset_us = min(max(self.offset_us, time_us - after_us), time_us - before_us)
        time_us = max(time_us, after_us + offset_us - MAX_JITTER_US)
        self.step_us, idle_us = offset_us - self.offset_us, after_us - self.monotonic_us
        max_step_us = MAX_JITTER_US if any(judge.is_wrong for judge in self.judges) else MAX_CLOCK_LEAD_US
        has_stepped = abs(self.step_us) > max_step_us or self.time_us - time_us > MAX_CLOCK_LEAD_US
        if has_stepped or idle_us > self._max_idle_us:
            self.state_before_change = self.get_state()
        if has_stepped or abs(offset_us - self._span_offset_us) > MAX_JITTER_US:
            span = ClockSpan(self._span_start_us, after_us + self.offset_us, self.offset_us)
            self._earlier_spans.append((span, self._epoch_number))
            self._span_start_us, self._span_offset_us = time_us - idle_us, offset_us
            self._epoch_start_us = min(self._epoch_start_us, self._span_start_us)
            for judge in self.judges:  # A prompt batch of the new offset would prove a late one of the old.
                judge.suspend_extrapolation()
        self.offset_us, self.monotonic_us = offset_us, after_us
        if has_stepped:
            self.time_us, self._epoch_start_us = time_us, self._span_start_us
            self._epoch_number += 1
            for judge in self.judges:
                judge.update_status()
            return ClockChange.STEP
        self.time_us = max(time_us, self.time_us + 1)
        if idle_us > self._max_idle_us:
            return ClockChange.PAUSE
        return ClockChange.ADJUSTMENT if abs(self.step_us) > MAX_JITTER_US else ClockChange.NONE

    def get_state(self) -> ClockState:
        return ClockState(
            self.time_us,
            self.monotonic_us,
            self.offset_us,
            self._span_start_us,
            self._epoch_start_us,
            self._epoch_number,
        )

    def create_stamp(
        self, batch: Batch, state: ClockState, newest_time_us: int = 0, is_invalidation: bool = False
    ) -> ClockStamp:
        """Return the stamp for `batch`, which was reported at `state`. By default its readings give `newest_time_us`.

        An event time counts as this clock's if the clock has shown it, in the present epoch or else in an earlier one.
        """
        if not newest_time_us:
            offset_us = int(np.frombuffer(batch.body, READING_DTYPE)["stamp"].max(initial=0)) >> 8
            newest_time_us = max(batch.base_time_us + offset_us, batch.reported_until_us)
        from_us = batch.reported_from_us if 0 < batch.reported_from_us < batch.base_time_us else batch.base_time_us
        # A claim does not bound the times of its batch's readings, which may be slightly ahead of it.
        until_us = newest_time_us + MAX_CLOCK_LEAD_US if batch.reported_until_us else newest_time_us
        epoch_end_us = state.time_us + MAX_CLOCK_LEAD_US
        spans = [(state.span_start_us, epoch_end_us, state.offset_us)]
        for span, epoch_number in self._earlier_spans:
            if epoch_number == state.epoch_number:
                spans.append(span)
            elif epoch_number < state.epoch_number:
                spans.append((span.from_us, min(span.until_us, state.epoch_start_us - 1), span.offset_us))
                spans.append((max(span.from_us, epoch_end_us + 1), span.until_us, span.offset_us))
        overlaps: tuple[ClockSpan, ...] = ()
        for start_us, end_us, offset_us in spans:
            start_us, end_us = start_us if start_us > from_us else from_us, end_us if end_us < until_us else until_us
            if start_us <= end_us:
                overlaps += (ClockSpan(start_us, end_us, offset_us),)
        return ClockStamp(self.boot_id, state.monotonic_us, newest_time_us, overlaps, is_invalidation)

    def create_backlog_stamp(self) -> ClockStamp:
        """Return the stamp for a record of release 0.3.0 or earlier, which only the present clock can judge."""
        return ClockStamp(self.boot_id, self.monotonic_us, 0, (ClockSpan(0, self.time_us, self.offset_us),))


class ClockJudge:
    """Judges the times of a GatewayClock by samples of one cluster's clock, so a wrong one flags nothing elsewhere."""

    def __init__(self, clock: GatewayClock, may_be_paused: bool) -> None:
        self.clock = clock
        self.boot = Boot(may_be_paused)
        self.boots = {clock.boot_id: self.boot}
        self.is_wrong = False
        """By the last sample."""
        self._requested_us, self._sample_interval_us = clock.monotonic_us, 0

    def adopt_boots(self, boots: dict[int, Boot]) -> None:
        """Continue with the samples that earlier processes have saved."""
        for boot_id, boot in boots.items():
            if boot_id == self.clock.boot_id:
                self.boot.samples = tuple(item for item in boot.samples if item.received_us <= self.clock.monotonic_us)
            else:
                self.boots[boot_id] = Boot(boot.may_be_paused, boot.samples, None)

    def record_cluster_time(self, time_us: int, requested_us: int) -> None:
        """A log node has read `time_us` from the cluster clock since the monotonic time `requested_us`."""
        now_us = get_monotonic_time_us()
        sample = ClockSample(requested_us, now_us, time_us - now_us, time_us - requested_us)
        self.boot.samples = add_sample(self.boot, sample)
        self.boot.extrapolation_end_us = now_us + MAX_EXTRAPOLATION_US
        self._requested_us = max(self._requested_us, requested_us)
        self.update_status()

    def suspend_extrapolation(self) -> None:
        """Make the times after the last sample wait for the next."""
        self.boot.extrapolation_end_us = 0

    def record_dispute(self) -> None:
        """Most gateways contradict the cluster clock, so the latest samples that contradict this one are void."""
        while self.boot.samples and self._compare_last_sample() > ClockStatus.UNDECIDED:
            self.boot.samples = self.boot.samples[:-1]
        self.suspend_extrapolation()
        self.update_status()

    def expedite_sample(self) -> None:
        self._sample_interval_us = MIN_SAMPLE_INTERVAL_US

    def take_sample_turn(self) -> bool:
        """Return whether a request for the cluster clock is due. It then counts as sent."""
        if is_due := (now_us := get_monotonic_time_us()) >= self._requested_us + self._sample_interval_us:
            self._requested_us = now_us
            self._sample_interval_us = min(self._sample_interval_us, DOUBTFUL_SAMPLE_INTERVAL_US)
        return is_due

    def judge_stamp(self, stamp: ClockStamp) -> Verdict:
        verdict = judge_stamp(self.boots.get(stamp.boot_id) or Boot(True, (), None), stamp)
        if verdict.is_undecided:
            self.expedite_sample()
        return verdict

    def encode_batch(self, batch: Batch, batch_id: int, stamp: ClockStamp, verdict: Verdict) -> bytes:
        """Return the message for `batch`. Provisional times go with the present time of the clock that gave them."""
        offset_us = verdict.provisional_offset_us
        if verdict.flagged_ranges:
            batch = apply_verdict(batch, verdict, stamp.is_invalidation)
        if offset_us is None:
            return encode_batch(batch, batch_id, get_monotonic_time_us() + self.clock.offset_us, IS_JUDGED)
        return encode_batch(batch, batch_id, get_monotonic_time_us() + offset_us)

    def _compare_last_sample(self) -> ClockStatus:
        samples = self.boot.samples
        return compare_offset(self.clock.offset_us, *samples[-1][2:]) if samples else ClockStatus.UNDECIDED

    def update_status(self) -> None:
        status = self._compare_last_sample()
        self.is_wrong = status > ClockStatus.UNDECIDED
        self._sample_interval_us = SAMPLE_INTERVAL_US if status is ClockStatus.GOOD else DOUBTFUL_SAMPLE_INTERVAL_US
