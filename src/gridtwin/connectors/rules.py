"""Turns the samples of every protocol into readings. See journal/field-protocols.md.

The cluster trusts an on-change sensor's last good reading for as long as its gateway runs. So a point is *voided*, with
a flagged reading at the present time, as soon as its last reading may no longer be true.

1. Each reading comes from a sample. Nothing is repeated on a timer.
2. A polled value counts from its arrival, unless it is an analog value with a time: that counts from its time.
   From an outstation, an old time is that of the last change, unless the point is *continuous* or its changes are late.
3. An event is the present value only if it is recent, its point's newest, and later than the last loss of events.
   Any other is history. It is stored at its own time, and voids the point if it contradicts the present value.
4. A position in history proves nothing about any later time.
5. An event with an invalid or future time is flagged. So is one without a time before its point's first snapshot,
   since it may have been buffered. Each such change of a position is stored; flagged analog values are sampled.
6. A polled value that contradicts an event that came after the request, or a newer event, voids the point.
7. A loss of events voids the points from the last time at which the device was known to be complete.
8. A point is voided if a snapshot omits it, or if nothing confirms it for a time. A position is voided from its last
   confirmation.
9. A group, the points of one station and gateway on one link, is frozen and flagged if none of its values has changed
   for a time, which is short if one was continuous, or if it repeats stale analog values and sends nothing recent.
   A group without analog values is frozen with any other of its station or gateway.
"""

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.client.gateway_readings import MAX_VALUE
from gridtwin.connectors.queues import append_reading
from gridtwin.connectors.samples import HAS_INVALID_TIME, HAS_TIME, IS_POLLED, IS_SUMMER_TIME, Record, SampleKind
from gridtwin.connectors.time_zones import convert_to_utc
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel
from gridtwin.model.sensors import Position, Quality
from gridtwin.protocol.batch import MAX_CLOCK_LEAD_US

MAX_EVENT_AGE_US = 3_000_000
"""An event that took longer may have a successor that is still queued in its device."""
MAX_LEAD_US = MAX_CLOCK_LEAD_US - 100_000
MIN_REPEAT_INTERVAL_US = 1_000_000
"""An unchanged position is forwarded at most this often, which still keeps a periodic breaker sensor fresh."""
ON_CHANGE_REPEAT_INTERVAL_US = 30_000_000
"""The same for a position that the client repeats by itself. It only restores one that the client has flagged."""
MIN_CONTINUOUS_US = 10_000_000
"""An analog point is continuous if it has changed for this long, at intervals of at most MAX_EVENT_AGE_US.

It then has no deadband that would explain a constant value. An exact 0 is never continuous: devices clamp small values.
"""
MAX_READINGS_PER_SAMPLE = 3
MAX_READINGS_PER_VOID = 2

POINT_DTYPE = np.dtype(
    [
        ("scale", "<f8"),
        ("offset", "<f8"),
        ("value", "<f8"),  # With `quality`, of the reading at `reported_us`, which is the point's present one.
        ("reported_us", "<i8"),
        ("newest_value", "<f8"),  # With `newest_quality`, of the sample with the newest device time.
        ("newest_us", "<i8"),
        ("event_value", "<f8"),  # With `event_quality`, of the last event. It counts only with `has_event`.
        ("good_value", "<f8"),  # Of the last sample without a quality flag.
        ("continuous_from_us", "<i8"),  # With `changed_us`, the last series of changes without a long interval.
        ("changed_us", "<i8"),
        ("confirmed_us", "<i8"),
        ("requested_us", "<i8"),  # Of the last snapshot.
        ("loss_us", "<i8"),  # Events before this time may be missing.
        ("gateway_index", "<i4"),
        ("group_index", "<i4"),
        ("sensor_index", "<u2"),
        ("quality", "u1"),
        ("newest_quality", "u1"),
        ("event_quality", "u1"),
        ("is_breaker", "?"),
        ("is_repeated", "?"),  # By the client.
        ("is_inverted", "?"),
        ("is_discrete", "?"),  # By its last sample.
        ("is_continuous", "?"),
        ("is_delayed", "?"),  # An earlier sample should have had its change, and no change was recent since.
        ("is_polled", "?"),  # A snapshot has contained it.
        ("has_event", "?"),  # Since `requested_us`.
        ("has_snapshot", "?"),  # Since `loss_us`.
    ],
    align=True,
)
GROUP_DTYPE = np.dtype(
    [
        ("max_unchanged_us", "<i8"),
        ("max_stale_us", "<i8"),
        ("changed_us", "<i8"),
        ("fresh_us", "<i8"),  # The newest time of a recent sample, or the arrival of a change without one.
        ("continuous_count", "<i4"),
        ("gateway_index", "<i4"),
        ("station", "<i4"),
        ("is_outstation", "?"),  # The device measures these points itself.
        ("has_frozen_sibling", "?"),
        ("has_analog", "?"),
        ("has_stale_analog", "?"),  # Since `fresh_us`.
        ("was_frozen", "?"),  # At the last `expire_points`.
    ],
    align=True,
)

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
def _is_frozen(group: Record, now_us: int) -> bool:
    if not group["has_analog"]:
        return bool(group["has_frozen_sibling"])
    max_unchanged_us = group["max_stale_us"] if group["continuous_count"] else group["max_unchanged_us"]
    is_unchanged = 0 < group["changed_us"] < now_us - max_unchanged_us
    return bool(is_unchanged or (group["has_stale_analog"] and group["fresh_us"] < now_us - group["max_stale_us"]))


@compile_inline_kernel
def _record_analog_change(point: Record, group: Record, raw_value: float, now_us: int) -> None:
    if point["changed_us"] < now_us - MAX_EVENT_AGE_US or raw_value == 0:
        point["continuous_from_us"] = now_us
    is_continuous = point["continuous_from_us"] <= now_us - MIN_CONTINUOUS_US
    group["continuous_count"] += np.int64(is_continuous) - np.int64(point["is_continuous"])
    point["changed_us"], point["is_continuous"] = now_us, is_continuous


@compile_inline_kernel
def _report_present(
    entries: RecordArray, lists: Int64Array, point: Record, time_us: int, value: float, quality: int
) -> None:
    """Make this the point's newest reading, even if a device's clock is slightly behind that of the last one."""
    point["value"], point["quality"] = value, quality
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
    if quality == point["quality"] and (value == point["value"] or (is_unusable and not point["is_discrete"])):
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
    append_reading(entries, lists, point, time_us, value, quality)
    if point["is_discrete"] and not quality:
        append_reading(entries, lists, point, time_us + 1, value, _QUESTIONABLE)  # Rule 4.


@compile_inline_kernel
def _apply_sample(
    entries: RecordArray,
    lists: Int64Array,
    point: Record,
    group: Record,
    sample: Record,
    flags: int,
    time_us: int,
    now_us: int,
) -> tuple[int, bool]:
    """Return the outcome, and whether a snapshot is needed. `time_us` is in UTC, or 0 if it is invalid."""
    value, quality = convert_value(point, sample["kind"], sample["value"]), int(sample["quality"])
    if np.isnan(value):
        value, quality = 0.0, quality | _INVALID
    is_discrete = point["is_discrete"] = sample["kind"] != SampleKind.ANALOG
    group["has_analog"] |= not is_discrete
    is_timed = flags & HAS_TIME != 0 and time_us != 0
    is_recent = is_timed and now_us - MAX_EVENT_AGE_US <= time_us <= now_us + MAX_LEAD_US
    is_steady = False
    if not quality:
        has_changed = value != point["good_value"]
        if has_changed and not is_discrete:
            _record_analog_change(point, group, sample["value"], now_us)
            is_overdue = point["has_snapshot"] and time_us < point["confirmed_us"] - MAX_EVENT_AGE_US
            point["is_delayed"] = is_timed and not is_recent and (is_overdue or point["is_delayed"])
        if group["is_outstation"] and flags & IS_POLLED and not (point["is_continuous"] or point["is_delayed"]):
            is_old = point["newest_us"] < time_us < now_us - MAX_EVENT_AGE_US
            is_steady = is_timed and (is_old or time_us == point["newest_us"])  # Rule 2.
        if (is_recent and time_us > group["fresh_us"]) or (not is_timed and has_changed and not is_discrete):
            group["fresh_us"], group["has_stale_analog"] = time_us if is_timed else now_us, False
        elif is_timed and not is_recent and not is_discrete and (flags & IS_POLLED or time_us == point["newest_us"]):
            group["has_stale_analog"] |= not is_steady
        if has_changed:
            point["good_value"], group["changed_us"] = value, now_us
    frozen_flag = _QUESTIONABLE if _is_frozen(group, now_us) else 0

    if flags & IS_POLLED:
        point["is_polled"], point["has_snapshot"], point["confirmed_us"] = True, True, now_us
        if not quality:
            is_overtaken = point["event_quality"] != 0 or (is_discrete and value != point["event_value"])
            is_outdated = is_timed and is_discrete and time_us < point["newest_us"] and value != point["newest_value"]
            if (point["has_event"] and is_overtaken) or is_outdated:  # Rule 6.
                _forward_sample(entries, lists, point, now_us, value, _QUESTIONABLE)
                return CONTRADICTORY, not is_outdated
            if point["has_event"] and not is_discrete and not point["quality"]:
                return UNCHANGED, False  # The event may be the newer one.
        if is_discrete or quality or is_steady or not is_timed:
            return _forward_sample(entries, lists, point, now_us, value, quality | frozen_flag), False

    is_same_time, is_newest = time_us == point["newest_us"], time_us >= point["newest_us"]
    if is_timed and is_same_time and value == point["newest_value"] and quality == point["newest_quality"]:
        return UNCHANGED, False
    if not flags & IS_POLLED:
        point["has_event"], point["event_value"], point["event_quality"] = True, value, quality

    if not flags & HAS_TIME and point["has_snapshot"]:
        point["confirmed_us"] = now_us
        return _forward_sample(entries, lists, point, now_us, value, quality | frozen_flag), False
    if not is_timed or time_us > now_us + MAX_LEAD_US:  # Rule 5.
        _forward_sample(entries, lists, point, now_us, value, quality | _UNSYNCHRONIZED)
        return MISTIMED if flags & HAS_TIME else FLAGGED, is_discrete

    if is_newest:
        point["newest_us"], point["newest_value"], point["newest_quality"] = time_us, value, quality
    quality |= frozen_flag
    if is_newest and is_recent and (flags & IS_POLLED or time_us >= point["loss_us"]):
        point["confirmed_us"] = now_us
        return _forward_sample(entries, lists, point, time_us, value, quality), False
    if not is_same_time:  # Another quality or value for one time would void what is stored.
        _store_history(entries, lists, point, time_us, value, quality)
    is_contradicted = not point["quality"] and (quality != 0 or value != point["value"])
    if is_contradicted or time_us + 1 >= point["reported_us"]:  # Rule 3.
        _report_present(entries, lists, point, max(now_us, time_us + 2), value, quality or _QUESTIONABLE)
    return LATE, point["quality"] != 0


@compile_leaf_kernel
def apply_samples(
    entries: RecordArray,
    lists: Int64Array,
    keys: Int64Array,
    points: RecordArray,
    groups: RecordArray,
    counts: Int64Array,
    offsets: Int64Array,
    samples: RecordArray,
    sample_count: int,
    flag_mask: int,
    now_us: int,
) -> bool:
    """Queue the readings of `samples`, count their outcomes, and return whether a snapshot is needed.

    `keys` are sorted, with one for each row of `points`. Several points may have one key.
    """
    needs_snapshot, row = False, 0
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
            outcome, is_needed = _apply_sample(entries, lists, point, group, sample, flags, time_us, now_us)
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
    entries: RecordArray, lists: Int64Array, points: RecordArray, groups: RecordArray, now_us: int
) -> None:
    """Rules 8 and 9. An analog point that no snapshot has contained may be one that is only sent cyclically."""
    for point in points:
        point["has_snapshot"] = True
        is_missing = point["confirmed_us"] < point["requested_us"] and (point["is_polled"] or point["is_discrete"])
        if is_missing and not point["quality"]:
            since_us = point["confirmed_us"] if point["is_discrete"] else now_us
            _void_point(entries, lists, point, Quality.COMMUNICATION_LOST.value, since_us, now_us)
        elif not point["quality"] and _is_frozen(groups[point["group_index"]], now_us):
            _report_present(entries, lists, point, now_us, point["value"], _QUESTIONABLE)


@compile_leaf_kernel
def declare_loss(
    entries: RecordArray, lists: Int64Array, points: RecordArray, quality: int, since_us: int, now_us: int
) -> None:
    """Rule 7."""
    for point in points:
        if point["reported_us"] > now_us + MAX_CLOCK_LEAD_US:  # The clock has been set back.
            point["reported_us"] = 0
        if not point["quality"]:
            _void_point(entries, lists, point, quality, since_us, now_us)
        point["loss_us"], point["newest_us"] = now_us, 0
        point["has_event"], point["has_snapshot"] = False, False


@compile_leaf_kernel
def expire_points(
    entries: RecordArray,
    lists: Int64Array,
    points: RecordArray,
    groups: RecordArray,
    max_unconfirmed_us: int,
    now_us: int,
) -> tuple[bool, bool]:
    """Rules 8 and 9. Return whether a group has frozen since the last call, and whether one has recovered."""
    has_frozen = has_recovered = False
    for group in groups:
        group["has_frozen_sibling"] = False
        for row in range(0 if group["has_analog"] else len(groups)):
            other = groups[row]
            if other["gateway_index"] == group["gateway_index"] or other["station"] == group["station"]:
                group["has_frozen_sibling"] |= other["has_analog"] and _is_frozen(other, now_us)
        was_frozen, group["was_frozen"] = group["was_frozen"], _is_frozen(group, now_us)
        has_frozen |= group["was_frozen"] and not was_frozen
        has_recovered |= was_frozen and not group["was_frozen"]
    for point in points:
        is_expired = point["confirmed_us"] < now_us - max_unconfirmed_us
        if (is_expired or groups[point["group_index"]]["was_frozen"]) and not point["quality"]:
            since_us = point["confirmed_us"] if is_expired and point["is_discrete"] else now_us
            _void_point(entries, lists, point, _QUESTIONABLE, since_us, now_us)
    return has_frozen, has_recovered
