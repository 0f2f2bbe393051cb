"""Turns the samples of every protocol into readings. See journal/field-protocols.md.

The cluster trusts an on-change sensor's last good reading for as long as its gateway runs. So a point is *voided*, with
a flagged reading at the present time, as soon as its last reading may no longer be true.

1. Each reading comes from a sample. Nothing is repeated on a timer.
2. A polled value counts from its arrival, unless it is an analog value with a time: that counts from its time.
   From an outstation, an old time is that of the last change, unless the point is *continuous* or its changes are late.
3. An event is the present value only if it is recent, its point's newest, and later than the last loss of events.
   Any other is history. It is stored at its own time, and voids the point if it contradicts the present value.
   It is stored after a reading with a later time only if it is known to be newer. Equal times keep their order.
4. A position in history proves nothing about any later time, and an analog value nothing beyond MAX_EVENT_AGE_US.
5. An event is flagged if its time is invalid or from a fast clock, or if it has none and may have waited in a queue.
6. A polled value that contradicts an event that came after the request, or a newer event, voids the point.
7. A loss of events voids the points from the last time at which the device was known to be complete.
8. A point is voided if a snapshot omits it, or if nothing confirms it for a time. A position is voided from its last
   confirmation.
9. A group, the points of one station and gateway on one link, is frozen and flagged if none of its values has changed
   for a time, which is short if one was continuous, or if it repeats stale analog values and sends nothing recent.
   A group without analog values is frozen with any other of its station or gateway.
10. Noise contradicts nothing. An analog event that cannot be ordered after the present value, but is within its noise,
   voids the point only when that value is MAX_UNORDERED_AGE_US old. Such a poll does not replace a recent timed event.
"""

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.client.gateway_readings import MAX_VALUE
from gridtwin.connectors import event_dating as dating
from gridtwin.connectors import freeze_detection as freezing
from gridtwin.connectors.point_state import MAX_EVENT_AGE_US
from gridtwin.connectors.queues import LAST, TAKE_COUNT, append_reading
from gridtwin.connectors.samples import (
    HAS_INVALID_TIME,
    HAS_TIME,
    IS_POLLED,
    IS_SUMMER_TIME,
    IS_ZERO_PHASOR,
    Record,
    SampleKind,
)
from gridtwin.connectors.time_zones import convert_to_utc
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.model.sensors import Position, Quality
from gridtwin.protocol.batch import MAX_CLOCK_LEAD_US

MIN_REPEAT_INTERVAL_US = 1_000_000
"""An unchanged position is forwarded at most this often, which still keeps a periodic breaker sensor fresh."""
ON_CHANGE_REPEAT_INTERVAL_US = 30_000_000
"""The same for a position that the client repeats by itself. It only restores one that the client has flagged."""
MAX_UNORDERED_AGE_US = 2_400_000
"""The default poll interval and its jitter. With the period of `expire_points`, it is below MAX_EVENT_AGE_US."""
MAX_UNORDERED_COUNT = 1000
"""Those without a time are stored in as many microseconds before the present value."""
MAX_PREFERRED_AGE_US = 1_500_000
"""Of an event that a poll does not replace. The next poll comes before the cluster's limit on a reading's age."""
ZERO_TOLERANCE = 1e-6
"""Of a point's offset: the rounding error of a raw value that stands for 0."""
MAX_READINGS_PER_SAMPLE = 3
MAX_READINGS_PER_VOID = 2

OUTCOMES = ("forwarded", "flagged", "unchanged", "late", "mistimed", "contradictory", "unmapped")
FORWARDED, FLAGGED, UNCHANGED, LATE, MISTIMED, CONTRADICTORY, UNMAPPED = range(len(OUTCOMES))

_INVALID, _QUESTIONABLE = int(Quality.INVALID), int(Quality.QUESTIONABLE)
_UNSYNCHRONIZED = int(Quality.CLOCK_UNSYNCHRONIZED)


@compile_inline_kernel
def convert_value(point: Record, kind: int, value: float) -> float:
    """Return the value in the sensor's unit, or NaN if the sample has none for such a sensor."""
    if kind == SampleKind.SINGLE or kind == SampleKind.DOUBLE:
        if kind == SampleKind.DOUBLE and (value == Position.INTERMEDIATE.value or value == Position.BAD.value):
            return value if point["is_breaker"] else np.nan
        is_on = (value == (Position.CLOSED.value if kind == SampleKind.DOUBLE else 1)) != point["is_inverted"]
        if point["is_breaker"]:
            return float(Position.CLOSED.value if is_on else Position.OPEN.value)
        value = 1.0 if is_on else 0.0
    elif point["is_breaker"]:
        return np.nan
    elif point["is_inverted"]:
        value = -value
    value = value * point["scale"] + point["offset"]
    return value if abs(value) <= MAX_VALUE else np.nan


@compile_inline_kernel
def _report_present(
    entries: RecordArray, lists: Int64Array, point: Record, time_us: int, value: float, quality: int
) -> None:
    """Make this the point's newest reading. It must be flagged, or known to be newer than the last one."""
    point["value"], point["quality"] = value, quality
    point["unordered_count"], point["is_timed_event"] = 0, False
    point["reported_us"] = max(time_us, point["reported_us"] + 1)
    append_reading(entries, lists, point, point["reported_us"], value, quality)


@compile_inline_kernel
def _void_point(
    entries: RecordArray, lists: Int64Array, point: Record, quality: int, since_us: int, now_us: int
) -> None:
    if point["reported_us"] < now_us - 1 and since_us < now_us:
        _report_present(entries, lists, point, since_us, point["value"], quality)
    _report_present(entries, lists, point, now_us, point["value"], quality)


@compile_inline_kernel
def _forward_sample(
    entries: RecordArray, lists: Int64Array, point: Record, time_us: int, value: float, quality: int
) -> int:
    is_unusable = quality & _UNSYNCHRONIZED != 0
    if quality == point["quality"] and value == point["value"]:
        if time_us < point["reported_us"] and not is_unusable:
            append_reading(entries, lists, point, time_us, value, quality)
            return LATE
        min_interval_us = MIN_REPEAT_INTERVAL_US if point["is_discrete"] or is_unusable else 1
        min_interval_us = ON_CHANGE_REPEAT_INTERVAL_US if point["is_repeated"] else min_interval_us
        if time_us < point["reported_us"] + min_interval_us:
            return UNCHANGED
    _report_present(entries, lists, point, time_us, value, quality)
    return FLAGGED if quality else FORWARDED


@compile_inline_kernel
def _store_history(
    entries: RecordArray, lists: Int64Array, point: Record, time_us: int, value: float, quality: int
) -> None:
    """Rule 4. The analog values of each period of MAX_EVENT_AGE_US share the reading that ends their use."""
    append_reading(entries, lists, point, time_us, value, quality)
    if quality:
        return
    if point["is_discrete"] or point["is_repeated"]:
        append_reading(entries, lists, point, time_us + 1, value, _QUESTIONABLE)
        return
    end_us = ((time_us + 1) // MAX_EVENT_AGE_US + 1) * MAX_EVENT_AGE_US - 1  # No device's time tag equals it.
    gateway, previous_us, point["history_us"] = point["gateway_index"], point["history_us"], time_us
    if end_us == point["history_end_us"]:
        return
    is_queued = point["history_take_count"] == lists[gateway, TAKE_COUNT]
    if is_queued and previous_us < point["history_end_us"] < time_us <= previous_us + MAX_EVENT_AGE_US:
        # The predecessor needs no end. Only a queued one can be moved, because a crash must not separate the two.
        point["history_end_us"] = max(min(end_us, point["reported_us"] - 1), time_us + 1)
        entry = entries[point["history_entry"]]
        entry["time_us"], entry["value"] = point["history_end_us"], value
    elif end_us < point["reported_us"]:
        append_reading(entries, lists, point, end_us, value, _QUESTIONABLE)
        point["history_end_us"], point["history_entry"] = end_us, lists[gateway, LAST]
        point["history_take_count"] = lists[gateway, TAKE_COUNT]


@compile_inline_kernel
def _tolerate_event(point: Record, value: float, quality: int, now_us: int) -> bool:
    """Rule 10. Return whether the present value stays."""
    is_recent = point["reported_us"] >= now_us - MAX_UNORDERED_AGE_US and point["unordered_count"] < MAX_UNORDERED_COUNT
    is_tolerated = bool(not quality and is_recent and dating.is_within_noise(point, value))
    point["unordered_count"] += is_tolerated
    return is_tolerated


@compile_inline_kernel
def _record_good_sample(
    link: Record, point: Record, group: Record, value: float, is_zero: bool, is_polled: bool, time_us: int
) -> bool:
    """Collect the evidence for rule 9. Return whether a polled value's time is that of its last change (rule 2)."""
    now_us, monotonic_us, is_analog = link["now_us"], link["monotonic_us"], not point["is_discrete"]
    is_recent, has_changed = time_us >= now_us - MAX_EVENT_AGE_US, value != point["good_value"]
    is_old, is_steady = time_us != 0 and not is_recent, False
    if is_polled:
        dating.record_polled_value(link, point, value)
    if has_changed and is_analog:
        freezing.record_analog_change(point, group, is_zero, monotonic_us)
        is_overdue = point["has_snapshot"] and time_us < point["confirmed_us"] - MAX_EVENT_AGE_US
        point["is_delayed"] = is_old and (is_overdue or point["is_delayed"])
    if time_us and is_polled and group["is_outstation"] and not (point["is_continuous"] or point["is_delayed"]):
        is_steady = time_us == point["newest_us"] or (is_old and time_us > point["newest_us"])
    fresh_us = monotonic_us - (now_us - time_us if time_us else 0)
    if (is_recent and fresh_us > group["fresh_us"]) or (not time_us and has_changed and is_analog):
        group["fresh_us"], group["has_stale_analog"] = fresh_us, False
    elif is_old and is_analog and (is_polled or (time_us == point["newest_us"] and not has_changed)):
        group["has_stale_analog"] |= not is_steady
    if has_changed:
        point["good_value"], group["changed_us"] = value, monotonic_us
    return is_steady


@compile_inline_kernel
def _apply_timed_sample(
    entries: RecordArray,
    lists: Int64Array,
    link: Record,
    point: Record,
    group: Record,
    is_polled: bool,
    time_us: int,
    value: float,
    quality: int,
    frozen_flag: int,
) -> tuple[int, bool]:
    """Rule 3."""
    now_us, is_newest, is_same_time = link["now_us"], time_us >= point["newest_us"], time_us == point["newest_us"]
    # A device that only changes the quality, or is polled, may repeat the time of the last change.
    is_new_change = not is_same_time or (not is_polled and value != point["newest_value"])
    history_us = point["newest_stored_us"] + 2 if is_same_time else time_us
    if is_newest:
        point["newest_us"], point["newest_value"], point["newest_quality"] = time_us, value, quality
    if is_newest and time_us >= now_us - MAX_EVENT_AGE_US and (is_polled or time_us >= point["loss_us"]):
        is_in_order = time_us > point["reported_us"] or is_polled or quality | frozen_flag != 0
        if not is_in_order and not point["quality"]:
            is_in_order = point["is_timed_event"] or value == point["value"]
            is_in_order = is_in_order or dating.follows_poll(link, group, point, time_us)
        if is_in_order:
            outcome = _forward_sample(entries, lists, point, time_us, value, quality | frozen_flag)
            point["confirmed_us"] = now_us
            point["is_timed_event"] |= outcome == FORWARDED and not (is_polled or point["is_discrete"])
            point["newest_stored_us"] = point["reported_us"] if outcome in (FORWARDED, FLAGGED) else time_us
            return outcome, False
    is_contradicted = not point["quality"] and (quality | frozen_flag != 0 or value != point["value"])
    if is_contradicted and not is_polled and time_us >= now_us - MAX_EVENT_AGE_US:
        is_contradicted = not _tolerate_event(point, value, quality | frozen_flag, now_us)
    if is_contradicted or history_us + 1 >= point["reported_us"]:
        _report_present(entries, lists, point, max(now_us, history_us + 2), value, quality or _QUESTIONABLE)
    if is_new_change:
        _store_history(entries, lists, point, history_us, value, quality | (frozen_flag if is_polled else 0))
        point["newest_stored_us"] = history_us if is_newest else point["newest_stored_us"]
    return LATE, point["quality"] != 0


@compile_inline_kernel
def _apply_sample(
    entries: RecordArray,
    lists: Int64Array,
    link: Record,
    point: Record,
    group: Record,
    sample: Record,
    flags: int,
    time_us: int,
) -> tuple[int, bool]:
    """Return the outcome, and whether a snapshot is needed. `time_us` is in UTC, or 0 if it is missing or invalid."""
    value, quality = convert_value(point, sample["kind"], sample["value"]), int(sample["quality"])
    if np.isnan(value):
        value, quality = 0.0, quality | _INVALID
    now_us, is_polled, is_discrete = link["now_us"], flags & IS_POLLED != 0, sample["kind"] != SampleKind.ANALOG
    point["is_discrete"] = is_discrete
    group["has_analog"] |= not is_discrete
    is_mistimed = flags & HAS_TIME != 0 and not time_us
    if time_us:
        is_new = not quality and value != point["good_value"]
        is_mistimed = not dating.judge_device_clock(link, group, point, time_us, not is_polled, is_new)
    is_steady = False
    if flags & IS_ZERO_PHASOR:
        freezing.record_analog_change(point, group, True, link["monotonic_us"])
    elif not quality:
        is_zero = sample["value"] == 0 or abs(value) <= ZERO_TOLERANCE * abs(point["offset"])
        past_us = time_us if time_us <= now_us + dating.MAX_LEAD_US else 0
        is_steady = _record_good_sample(link, point, group, value, is_zero, is_polled, past_us)
    frozen_flag = _QUESTIONABLE if freezing.is_frozen(group, link["monotonic_us"]) else 0

    if is_polled:
        point["is_polled"], point["has_snapshot"], point["confirmed_us"] = True, True, now_us
        if not quality:
            is_overtaken = point["event_quality"] != 0 or (is_discrete and value != point["event_value"])
            is_outdated = is_discrete and 0 < time_us < point["newest_us"] and value != point["newest_value"]
            if (point["has_event"] and is_overtaken) or is_outdated:  # Rule 6.
                _forward_sample(entries, lists, point, now_us, value, _QUESTIONABLE)
                return CONTRADICTORY, not is_outdated
            if point["has_event"] and not is_discrete and not point["quality"] and not point["unordered_count"]:
                return UNCHANGED, False  # The event may be the newer one.
            is_preferred = point["is_timed_event"] and point["reported_us"] >= now_us - MAX_PREFERRED_AGE_US
            if is_preferred and not frozen_flag and dating.is_within_noise(point, value):
                return UNCHANGED, False  # Rule 10: its successors would look older than the poll.
        if is_discrete or quality or is_steady or not time_us:
            return _forward_sample(entries, lists, point, now_us, value, quality | frozen_flag), False

    is_repetition = value == point["newest_value"] and quality == point["newest_quality"]
    if time_us and time_us == point["newest_us"] and is_repetition:
        return UNCHANGED, False
    if not is_polled:
        dating.record_event_value(link, point, value)
        point["event_value"], point["event_quality"] = value, quality
        point["has_event"] = point["is_event_source"] = True

    if is_mistimed:  # Rule 5.
        _forward_sample(entries, lists, point, now_us, value, quality | _UNSYNCHRONIZED)
        return MISTIMED, is_discrete
    if time_us:
        return _apply_timed_sample(entries, lists, link, point, group, is_polled, time_us, value, quality, frozen_flag)
    if dating.can_date_by_arrival(link, point):
        point["confirmed_us"] = now_us
        outcome = _forward_sample(entries, lists, point, now_us, value, quality | frozen_flag)
        return outcome, dating.needs_renewal(link)
    if _tolerate_event(point, value, quality | frozen_flag, now_us):
        stored_us = point["reported_us"] - MAX_UNORDERED_COUNT - 1 + point["unordered_count"]
        append_reading(entries, lists, point, stored_us, value, _QUESTIONABLE)
        return FLAGGED, dating.needs_renewal(link)
    link["has_undated_event"] = True
    _forward_sample(entries, lists, point, now_us, value, quality | _UNSYNCHRONIZED)
    return FLAGGED, is_discrete or dating.needs_renewal(link)


@compile_leaf_kernel
def apply_samples(
    entries: RecordArray,
    lists: Int64Array,
    keys: Int64Array,
    points: RecordArray,
    groups: RecordArray,
    links: RecordArray,
    counts: Int64Array,
    offsets: Int64Array,
    samples: RecordArray,
    sample_count: int,
    flag_mask: int,
    now_us: int,
    monotonic_us: int,
) -> bool:
    """Queue the readings of `samples`, count their outcomes, and return whether a snapshot is needed.

    `keys` are sorted, with one for each row of `points`. Several points may have one key.
    """
    needs_snapshot, row, link = False, 0, links[0]
    link["now_us"], link["monotonic_us"] = now_us, monotonic_us
    for index in range(sample_count):
        sample = samples[index]
        key, flags, time_us = sample["key"], sample["flags"] & flag_mask, 0
        if not (row < len(keys) and keys[row] == key):  # Snapshots come in the order of their addresses.
            row = np.searchsorted(keys, key)
            if row == len(keys) or keys[row] != key:
                counts[UNMAPPED] += 1
                continue
        if flags & (HAS_TIME | HAS_INVALID_TIME) == HAS_TIME:
            time_us = max(convert_to_utc(offsets, sample["time_us"], flags & IS_SUMMER_TIME != 0, now_us), 0)
        while row < len(keys) and keys[row] == key:
            point = points[row]
            group = groups[point["group_index"]]
            outcome, is_needed = _apply_sample(entries, lists, link, point, group, sample, flags, time_us)
            counts[outcome] += 1
            needs_snapshot |= is_needed
            row += 1
    return needs_snapshot


@compile_leaf_kernel
def begin_snapshot(points: RecordArray, now_us: int) -> None:
    for point in points:
        point["requested_us"], point["has_event"] = now_us, False


@compile_leaf_kernel
def finish_snapshot(
    entries: RecordArray,
    lists: Int64Array,
    points: RecordArray,
    groups: RecordArray,
    links: RecordArray,
    now_us: int,
    monotonic_us: int,
) -> None:
    """Rules 8 and 9. An analog point that no snapshot has contained may be one that is only sent cyclically."""
    dating.finish_comparison(links[0])
    for point in points:
        point["has_snapshot"] = True
        is_missing = point["confirmed_us"] < point["requested_us"] and (point["is_polled"] or point["is_discrete"])
        if is_missing and not point["quality"]:
            since_us = point["confirmed_us"] if point["is_discrete"] else now_us
            _void_point(entries, lists, point, Quality.COMMUNICATION_LOST.value, since_us, now_us)
        elif not point["quality"] and freezing.is_frozen(groups[point["group_index"]], monotonic_us):
            _report_present(entries, lists, point, now_us, point["value"], _QUESTIONABLE)


@compile_leaf_kernel
def declare_loss(
    entries: RecordArray,
    lists: Int64Array,
    points: RecordArray,
    quality: int,
    duration_us: int,
    now_us: int,
    monotonic_us: int,
) -> None:
    """Rule 7."""
    for point in points:
        freezing.record_interruption(point, monotonic_us - duration_us)
        if point["reported_us"] > now_us + MAX_CLOCK_LEAD_US:  # The clock has been set back.
            point["reported_us"] = 0
        if not point["quality"]:
            _void_point(entries, lists, point, quality, now_us - duration_us, now_us)
        point["loss_us"], point["newest_us"] = now_us, 0
        point["polled_us"] = point["poll_ahead_us"] = 0
        point["has_event"], point["has_snapshot"] = False, False


@compile_leaf_kernel
def expire_points(
    entries: RecordArray,
    lists: Int64Array,
    points: RecordArray,
    groups: RecordArray,
    max_unconfirmed_us: int,
    now_us: int,
    monotonic_us: int,
) -> tuple[bool, bool]:
    """Rules 8 to 10. Return whether a group has frozen since the last call, and whether one has recovered."""
    has_frozen, has_recovered = freezing.update_groups(groups, monotonic_us)
    for point in points:
        is_expired = point["confirmed_us"] < now_us - max_unconfirmed_us
        is_expired |= point["unordered_count"] != 0 and point["reported_us"] < now_us - MAX_UNORDERED_AGE_US
        if (is_expired or groups[point["group_index"]]["was_frozen"]) and not point["quality"]:
            since_us = point["confirmed_us"] if is_expired and point["is_discrete"] else now_us
            _void_point(entries, lists, point, _QUESTIONABLE, since_us, now_us)
    return has_frozen, has_recovered
