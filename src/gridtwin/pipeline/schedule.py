"""Decides when the next attempt starts, and with which as-of time. No I/O; time is an argument.

An attempt is due when the gateways are about to have reported past a step, and otherwise periodically. Its as-of time
follows the shards' watermarks. See journal/attempt-scheduling.md.
"""

import math
import statistics
from typing import NamedTuple

from gridtwin.pipeline.lateness import MAX_EXTRA_LAG_US, LagLimit
from gridtwin.protocol.batch import MAX_CLOCK_LEAD_US
from gridtwin.runtime.config import EstimationConfig
from gridtwin.telemetry.messages import ProgressRequest, ShardProgress
from gridtwin.telemetry.watermark import TOLERATED_LATE_SHARE
from gridtwin.versions.messages import IDLE_VERSION_INTERVAL_S

MAX_LAG_STEP_US = 350_000
"""From one attempt to the next. A replica declines an as-of time that is LAG_MARGIN_US older than the last one was."""
MAX_LEAD_US = 100_000
EARLY_START_US = 25_000
"""An attempt for a step starts up to MAX_LEAD_US ahead of the watermarks, and this long before its last flush is due.
Its requests wait on the log nodes, which apply the earlier readings meanwhile."""
STALL_TIMEOUT_S = 0.05
"""A watermark that has not advanced for this long, beyond the polling interval, is not expected to advance soon."""
LATE_SHARD_MARGIN_US = 50_000
"""A shard is late if its lag exceeds the median by this much. Half of the gateways of a stalled one are then behind."""
STEP_NOTICE_S = 0.1
"""A step is known about this long before its attempt is due. A periodic attempt is postponed by as much."""
FOLLOW_UP_FACTOR = 2.0
"""After a step, the interval is this multiple of the time since its attempt, since searches conclude in that time."""
FOLLOW_UP_PAUSE_S = 0.04
"""After the solve of a step's attempt, in which its version is stored, committed and delivered without competition."""
MERGE_WINDOW_US = 40_000
"""An attempt waits for a known step that follows its own within this time, which is about half of a solve."""
MAX_EARLY_START_COUNT = 5
MAX_PACED_EARLY_START_COUNT = 2
"""So many steps in a row start an attempt before the previous one has been solved and its pause has ended. Under
continuous steps that would only cost CPU, and leave the searches no time.
The second limit holds while they are behind."""
MAX_UNSOLVED_COUNT = 2
LOOKAHEAD_SHARE = 0.5
MAX_LOOKAHEAD_US = 40_000
"""Under continuous steps, the as-of time leads the watermarks by that share of the time that frames take. The log nodes
need it anyway, for the earlier readings."""
MAX_PENDING_STEP_COUNT = 256
BACKLOG_INTERVAL_S = 0.17
BACKLOG_PAUSE_S = 0.05
"""While searches are behind, an attempt counts as at least that long, and this pause follows it. Searches get only the
workers' idle time, but attempts that are over 250 ms apart take more rounds."""
SLOW_ATTEMPT_S = 0.4
MAX_BACKLOG_PAUSE_S = 0.45
"""The pause grows by half of the time by which attempts are slower: on a slow machine, searches are slow too."""
BACKLOG_RAMP_S = 0.6
"""The pause grows to its full length while a backlog lasts this long. It also ends when the searches do."""
LASTING_BACKLOG_S = 2.0
LASTING_PAUSE_RATIO = 1.2
MAX_LASTING_INTERVAL_S = 0.6
"""After LASTING_BACKLOG_S, the pause grows within as long again to this ratio of an attempt's duration, or until
attempts are this far apart. At 0.75 s the estimator would withhold more. See journal/search-capacity.md."""


class AttemptPlan(NamedTuple):
    as_of_us: int
    lead_us: int | None
    """From here on, the last fields of RunAttempt."""
    is_urgent: bool
    late_shards: tuple[int, ...]
    is_paced: bool
    cancels_previous: bool
    is_very_late: bool


class _Watermark(NamedTuple):
    time_us: int
    advanced_at_s: float


class AttemptSchedule:
    def __init__(self, settings: EstimationConfig, polling_interval_s: float) -> None:
        self.extra_lag_us = 0
        """By which the newest attempt's as-of time trailed the clock beyond `as_of_lag_ms`."""
        self.has_search_backlog = False
        self.are_searches_finished = False
        """The workers with a backlog have done all of the searching that the newest attempt allows."""
        self._unpaced_at_s = -math.inf
        """The start of the newest attempt without a backlog."""
        self._early_start_count = 0
        """The newest attempts in a row whose steps came due during the previous step's attempt or pause."""
        self._has_waiting_step = False
        self._frames_duration_s = 0.0
        self._min_lag_us = int(settings.as_of_lag_ms * 1000)
        self.lag_limit = LagLimit(self._min_lag_us)
        self.min_interval_s = settings.version_interval_ms / 1000
        self.polling_interval_s = polling_interval_s
        self._watermarks: dict[int, _Watermark] = {}
        self._progress: dict[int, ShardProgress] = {}
        self._step_times_us: set[int] = set()
        self._started_at_s = self._solved_at_s = self._step_started_at_s = -math.inf
        """Of the newest attempt, and of the newest that was the first to cover a step."""

    def record_progress(self, shard: int, progress: ShardProgress | None, now_s: float) -> None:
        """Without `progress`, no replica of `shard` has answered, and attempts do not wait for it."""
        if progress is None:
            self._watermarks.pop(shard, None)
            self._progress.pop(shard, None)
        else:
            self._progress[shard] = progress
        self.lag_limit.record_progress(self._progress.values(), now_s)
        if progress is None:
            return
        previous = self._watermarks.get(shard)
        advanced_at_s = previous.advanced_at_s if previous and progress.watermark_us <= previous.time_us else now_s
        self._watermarks[shard] = _Watermark(progress.watermark_us, advanced_at_s)
        self._step_times_us.update(progress.step_times_us)
        while len(self._step_times_us) > MAX_PENDING_STEP_COUNT:
            self._step_times_us.remove(max(self._step_times_us))

    def create_progress_request(self, is_leader: bool) -> ProgressRequest:
        return ProgressRequest(is_leader, self._get_median_lag_us(), self.lag_limit.very_late_delay_us)

    def _get_median_lag_us(self) -> int:
        """Of the shards whose gateways are reporting."""
        lags_us = [progress.lag_us for progress in self._progress.values() if progress.gateway_count]
        return statistics.median_low(lags_us) if lags_us else self._min_lag_us

    def _find_late_shards(self) -> tuple[int, ...]:
        """Return the shards that are not awaited, because what holds them back is a small share of all gateways."""
        max_lag_us = self._get_median_lag_us() + LATE_SHARD_MARGIN_US
        counts = {shard: item.behind_count for shard, item in self._progress.items() if item.lag_us > max_lag_us}
        tolerated_count = TOLERATED_LATE_SHARE * sum(item.gateway_count for item in self._progress.values())
        return tuple(counts) if sum(counts.values()) <= tolerated_count else ()

    @property
    def has_pending_step(self) -> bool:
        return bool(self._step_times_us)

    def get_delay_s(self, now_s: float, clock_us: int) -> float:
        """Return when `plan_attempt`, which has just returned None, may return a plan without further progress."""
        step_delay_s = (min(self._step_times_us, default=math.inf) + self._min_lag_us - EARLY_START_US - clock_us) / 1e6
        delays_s = step_delay_s, self._get_due_time_s(False, False) - now_s, self._get_due_time_s(True, False) - now_s
        return min((delay_s for delay_s in delays_s if delay_s > 0), default=math.inf)

    def record_frames_duration(self, duration_s: float) -> None:
        """`duration_s` excludes the attempt's lead."""
        self._frames_duration_s = duration_s

    def record_solved(self, now_s: float) -> None:
        """Note that the newest attempt is solved. Only the first call counts."""
        self._solved_at_s = min(self._solved_at_s, now_s)

    def plan_attempt(
        self, now_s: float, clock_us: int, previous_as_of_us: int, is_due: bool, unsolved_count: int
    ) -> AttemptPlan | None:
        """Return the attempt that starts now, if any; with `is_due` there always is one. `min_interval_s` has passed.

        A step's attempt can start before the previous one is solved, so that its frames are ready then.
        """
        newest_us = clock_us - self._min_lag_us
        oldest_us = newest_us - min(self.extra_lag_us + MAX_LAG_STEP_US, self.lag_limit.max_extra_lag_us)
        complete_us = expected_us = newest_us - self.extra_lag_us * self.lag_limit.is_held
        reachable_us = complete_us + EARLY_START_US * bool(self._watermarks)
        late_shards = self._find_late_shards()
        for time_us, advanced_at_s in (item for shard, item in self._watermarks.items() if shard not in late_shards):
            is_advancing = now_s - advanced_at_s <= STALL_TIMEOUT_S + self.polling_interval_s
            elapsed_us = int((now_s - advanced_at_s) * 1e6) * is_advancing
            complete_us, expected_us = min(complete_us, time_us), min(expected_us, time_us + elapsed_us)
            reachable_us = min(reachable_us, time_us + max(elapsed_us, MAX_LEAD_US * is_advancing))
        max_step_us = max(reachable_us, oldest_us)
        due_steps_us = [time_us for time_us in self._step_times_us if time_us <= max_step_us]
        is_new_step = max(due_steps_us, default=0) > previous_as_of_us
        follows_step = self._step_started_at_s == self._started_at_s
        is_early = now_s < self._get_due_time_s(bool(due_steps_us), is_new_step)
        max_early_count = MAX_PACED_EARLY_START_COUNT if self.has_search_backlog else MAX_EARLY_START_COUNT
        is_urgent = is_new_step and (not follows_step or self._early_start_count < max_early_count)
        if is_early and not (is_due or (is_urgent and unsolved_count < MAX_UNSOLVED_COUNT)):
            self._has_waiting_step |= is_new_step
            return None
        was_step_early = is_new_step and follows_step and (is_early or self._has_waiting_step)
        self._early_start_count, self._has_waiting_step = (self._early_start_count + 1) * was_step_early, False
        self._unpaced_at_s = self._unpaced_at_s if self.has_search_backlog else now_s
        target_us = complete_us
        if due_steps_us:
            first_step_us = min((time_us for time_us in due_steps_us if time_us > previous_as_of_us), default=0)
            max_merged_us = min(first_step_us + MERGE_WINDOW_US, max(max_step_us, expected_us + MAX_LEAD_US))
            target_us = max(
                expected_us, first_step_us, *(item for item in self._step_times_us if item <= max_merged_us)
            )
        if is_new_step and not is_urgent:
            lookahead_us = min(int(LOOKAHEAD_SHARE * self._frames_duration_s * 1e6), MAX_LOOKAHEAD_US)
            target_us = max(target_us, min(expected_us + lookahead_us, reachable_us))
        if is_new_step:  # A step may lie anywhere in its millisecond.
            target_us = -(-target_us // 1000) * 1000
        as_of_us = max(max(target_us, oldest_us) // 1000 * 1000, previous_as_of_us + 1000)
        max_time_us = clock_us + MAX_CLOCK_LEAD_US  # The clock may have been set back.
        self._step_times_us = {time_us for time_us in self._step_times_us if as_of_us < time_us <= max_time_us}
        self._started_at_s, self._solved_at_s, self.extra_lag_us = now_s, math.inf, max(newest_us - as_of_us, 0)
        if is_new_step:
            self._step_started_at_s = now_s
        lead_us = max(as_of_us - expected_us, 0) if as_of_us <= target_us else None
        is_paced, cancels_previous = self.has_search_backlog, is_new_step and not follows_step and unsolved_count > 0
        is_urgent &= not is_paced
        is_very_late = self.extra_lag_us > MAX_EXTRA_LAG_US + 1000  # The as-of time is rounded down.
        return AttemptPlan(as_of_us, lead_us, is_urgent, late_shards, is_paced, cancels_previous, is_very_late)

    def _get_due_time_s(self, has_due_step: bool, is_new_step: bool) -> float:
        """A due step that is not new has arrived late, or was reported after its attempt had started."""
        if self._solved_at_s == math.inf:
            return math.inf
        interval_s = 0.0
        if not has_due_step:
            interval_s = min(FOLLOW_UP_FACTOR * (self._started_at_s - self._step_started_at_s), IDLE_VERSION_INTERVAL_S)
            interval_s += STEP_NOTICE_S * bool(self._step_times_us)
        if not is_new_step and self._step_started_at_s == self._started_at_s:
            interval_s = max(interval_s, self._solved_at_s - self._started_at_s + FOLLOW_UP_PAUSE_S)
        if not self.has_search_backlog or self.are_searches_finished:
            return self._started_at_s + interval_s
        duration_s = max(self._solved_at_s - self._started_at_s, self.min_interval_s, BACKLOG_INTERVAL_S)
        excess_s = max(duration_s - max(SLOW_ATTEMPT_S, self.min_interval_s), 0.0)
        pause_s = min(BACKLOG_PAUSE_S + excess_s / 2, MAX_BACKLOG_PAUSE_S)
        pause_s += self._started_at_s + duration_s - self._solved_at_s
        backlog_s, solve_s = self._solved_at_s - self._unpaced_at_s, self._solved_at_s - self._started_at_s
        pause_s *= min(backlog_s / BACKLOG_RAMP_S, 1.0)
        if backlog_s > LASTING_BACKLOG_S:
            lasting_pause_s = min(LASTING_PAUSE_RATIO * solve_s, MAX_LASTING_INTERVAL_S - solve_s)
            pause_s = max(pause_s, lasting_pause_s * min(backlog_s / LASTING_BACKLOG_S - 1, 1.0))
        return max(self._started_at_s + interval_s, self._solved_at_s + pause_s)
