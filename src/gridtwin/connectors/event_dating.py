"""The evidence on when an event happened: how long it can have waited in its device, and whether that clock is right.

A device may answer a poll ahead of its queued events, so an answer proves nothing about them. The queue is *drained*
if the session says so, or if the events have already delivered the changes that a snapshot shows.
"""

import numpy as np

from gridtwin.connectors.point_state import MAX_EVENT_AGE_US
from gridtwin.connectors.samples import Record
from gridtwin.jit import compile_inline_kernel
from gridtwin.protocol.batch import MAX_CLOCK_LEAD_US

MAX_LEAD_US = MAX_CLOCK_LEAD_US - 100_000
MIN_COMPARED_COUNT = 4
"""Fewer polled values can equal old events by chance."""
MAX_MATCH_PROBABILITY = 0.25
"""A match is weak evidence if an old event would give it with a higher probability."""
COARSE_WEIGHT = 0.25
"""Of such a match, towards MIN_COMPARED_COUNT."""
MAX_CHANGE_COUNT = 256
"""The share of a point's changes that recur is taken over at most this many."""
MIN_MATCH_RATIO = 4
"""Changes that are still queued, against those delivered in MAX_EVENT_AGE_US, give the delay as a fraction of that."""
MAX_MATCH_DELAY_US = 500_000
RENEWAL_AGE_US = 2_400_000
"""An event without a time requests a snapshot if the queue was last drained this long ago, until the proof is twice as
old as it may be. More polls would only delay a real backlog."""
MIN_NOISE_CHANGE_COUNT, MIN_CHANGES_PER_RECURRENCE = 8, 10
"""A point's noise is known after this many changes, unless its values recur: those are steps."""
NOISE_FACTOR = 5.0
"""Of the median change. Two samples of normal noise differ by more once in a thousand times."""
MEDIAN_STEP_FACTOR = 1.1
AGE_WINDOW_US = 10_000_000
MIN_TIMELY_US = 120_000_000
"""Without a proof of a drained queue, recent times clear a clock after this long. A delay that equals the clock's error
for so long is implausible."""


@compile_inline_kernel
def _can_match_by_chance(point: Record, event_count: int) -> bool:
    """Return whether one of `event_count` old events may equal a polled value, judged by how often its values recur."""
    return bool(event_count * np.int64(point["recurrence_count"]) > MAX_MATCH_PROBABILITY * point["change_count"])


@compile_inline_kernel
def record_polled_value(link: Record, point: Record, value: float) -> None:
    """Call it for a sample without a quality flag, before `good_value` changes."""
    is_ahead = value != point["good_value"]
    if point["is_event_source"] and point["has_snapshot"] and not point["is_discrete"]:
        is_delivered = value != point["polled_value"] and point["changed_us"] >= link["monotonic_us"] - MAX_EVENT_AGE_US
        if not link["matched_count"] and not link["unmatched_count"]:
            link["compared_us"] = link["now_us"]
        link["unmatched_count"] += is_ahead
        link["matched_count"] += is_delivered and not is_ahead
        link["coarse_count"] += (is_ahead or is_delivered) and _can_match_by_chance(point, 1)
    point["polled_value"], point["polled_us"], point["unpolled_change_count"] = value, link["now_us"], 0
    if is_ahead:
        point["poll_ahead_us"] = link["now_us"]


@compile_inline_kernel
def finish_comparison(link: Record) -> None:
    """This is the only proof on a link that is never silent."""
    weighted_count = link["matched_count"] + link["unmatched_count"] - (1 - COARSE_WEIGHT) * link["coarse_count"]
    if weighted_count >= MIN_COMPARED_COUNT:
        excess = MIN_MATCH_RATIO * link["unmatched_count"] - link["matched_count"]
        link["missing_count"], link["missing_us"] = -(-excess // (MIN_MATCH_RATIO + 1)), link["compared_us"]
        if excess <= 0:
            link["drained_us"] = max(link["drained_us"], link["compared_us"] - 1)
        link["matched_count"] = link["unmatched_count"] = link["coarse_count"] = 0


@compile_inline_kernel
def is_prompt(link: Record, point: Record) -> bool:
    """Return whether an event that arrives now has waited for at most MAX_EVENT_AGE_US, and follows every loss."""
    return bool(link["drained_us"] >= max(link["now_us"] - MAX_EVENT_AGE_US, point["loss_us"]) or not link["has_queue"])


@compile_inline_kernel
def _follows_silence(link: Record, point: Record, time_us: int) -> bool:
    """Return whether an event that arrives now is prompt, and has entered the queue after what arrived at `time_us`."""
    return bool(is_prompt(link, point) and max(link["drained_us"], link["silent_us"]) >= time_us)


@compile_inline_kernel
def record_event_value(link: Record, point: Record, value: float) -> None:
    """Count a match that follows its poll closely. Call it before `event_value` changes.

    A backlog of coarse values has such matches by chance. So those of a point whose values recur only renew a proof,
    and only if they are improbable: otherwise the proof would last as long as the backlog.
    """
    if value != point["event_value"]:
        if value == point["earlier_event_value"]:
            point["recurred_us"] = link["monotonic_us"]
            point["recurrence_count"] += 1
        change, typical_change = abs(value - point["event_value"]), point["typical_change"]
        if point["change_count"] < MIN_NOISE_CHANGE_COUNT // 2:  # A step among the first must not set the scale.
            point["typical_change"] = min(change, typical_change) if point["change_count"] else change
        else:
            change = min(change, typical_change * MEDIAN_STEP_FACTOR)
            point["typical_change"] = max(change, typical_change / MEDIAN_STEP_FACTOR)
        point["earlier_event_value"] = point["event_value"]
        point["change_count"] += 1
        point["unpolled_change_count"] += 1
        if point["change_count"] == MAX_CHANGE_COUNT:
            point["change_count"] //= 2
            point["recurrence_count"] //= 2
    if not point["poll_ahead_us"] or value != point["polled_value"]:
        return
    is_compared = not point["is_discrete"] and point["poll_ahead_us"] >= link["missing_us"]
    is_compared = is_compared and link["now_us"] - link["missing_us"] <= MAX_MATCH_DELAY_US
    is_compared = is_compared and not _can_match_by_chance(point, point["unpolled_change_count"])
    if is_compared and (is_prompt(link, point) or point["recurred_us"] < link["monotonic_us"] - AGE_WINDOW_US):
        link["missing_count"] -= 1
        if link["missing_count"] == 0:
            link["drained_us"] = max(link["drained_us"], link["missing_us"] - 1)
    point["poll_ahead_us"] = 0


@compile_inline_kernel
def is_within_noise(point: Record, value: float) -> bool:
    """Return whether `value` is about as near to the good present value as successive events are to each other."""
    if point["quality"] or point["is_discrete"] or point["is_repeated"] or value == 0 or point["value"] == 0:
        return False
    min_change_count = max(MIN_NOISE_CHANGE_COUNT, MIN_CHANGES_PER_RECURRENCE * np.int64(point["recurrence_count"]))
    is_near = abs(value - point["value"]) <= NOISE_FACTOR * point["typical_change"]
    return bool(point["change_count"] >= min_change_count and is_near)


@compile_inline_kernel
def can_date_by_arrival(link: Record, point: Record) -> bool:
    """For an event without a time. It must also not be a predecessor of a polled value that has overtaken it."""
    return bool(point["has_snapshot"] and _follows_silence(link, point, point["poll_ahead_us"]))


@compile_inline_kernel
def needs_renewal(link: Record) -> bool:
    return bool(RENEWAL_AGE_US < link["now_us"] - link["drained_us"] < 2 * MAX_EVENT_AGE_US)


@compile_inline_kernel
def judge_device_clock(link: Record, group: Record, point: Record, time_us: int, is_event: bool, is_new: bool) -> bool:
    """Record a sample's valid time, and return whether the device's clock may be right.

    A fast clock's old times look right, so only a recent time of a change that cannot have waited lifts the verdict.
    """
    age_us, monotonic_us = link["now_us"] - time_us, link["monotonic_us"]
    if age_us < -MAX_LEAD_US:
        group["is_clock_fast"], group["untimely_us"] = True, monotonic_us
    elif not is_event:
        group["is_clock_fast"] &= not (is_new and point["has_snapshot"] and age_us <= MAX_EVENT_AGE_US)
    elif age_us > MAX_EVENT_AGE_US:
        group["untimely_us"] = monotonic_us
    elif not is_prompt(link, point):
        timely_us = min(monotonic_us - group["untimely_us"], link["now_us"] - point["loss_us"])
        group["is_clock_fast"] &= timely_us < MIN_TIMELY_US
    else:
        group["is_clock_fast"] = False
        if group["age_window_us"] < monotonic_us - AGE_WINDOW_US:
            group["previous_min_age_us"] = group["min_age_us"] if group["age_window_us"] else age_us
            group["min_age_us"], group["age_window_us"] = age_us, monotonic_us
        group["min_age_us"] = min(group["min_age_us"], age_us)
    return not group["is_clock_fast"]


@compile_inline_kernel
def follows_poll(link: Record, group: Record, point: Record, time_us: int) -> bool:
    """Return whether an event is newer than the point's polled value, although its time precedes that one's arrival.

    The lowest age of the group's prompt events is what the transmission and a slow clock add, without a queue.
    """
    min_age_us = min(group["min_age_us"], group["previous_min_age_us"], MAX_CLOCK_LEAD_US)
    return bool(time_us + min_age_us >= point["polled_us"] or _follows_silence(link, point, point["polled_us"]))
