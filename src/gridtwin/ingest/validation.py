"""Validates, marks and classifies the batches of one group commit, in place and in one kernel call."""

from enum import IntEnum

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, IndexArray, RecordArray
from gridtwin.jit import compile_leaf_kernel
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.sensors import Position, Quality, SensorKind
from gridtwin.protocol.batch import (
    FORMAT_VERSION,
    HAS_FUTURE_READINGS,
    HEADER_DTYPE,
    HEADER_SIZE,
    IS_JUDGED,
    LIVE_WINDOW_US,
    MAX_CLAIM_DISTANCE_US,
    MAX_CLOCK_LEAD_US,
    MAX_EVENT_TIME_US,
    MAX_OFFSET_US,
    MAX_READING_COUNT,
    READING_DTYPE,
    READING_SIZE,
)
from gridtwin.protocol.gateway import ACKNOWLEDGEMENT, InvalidReading, MessageType, Rejection

MAX_NAMED_READING_COUNT = 32


class Verdict(IntEnum):
    LIVE = 0
    REPLAY = 1
    """The batch is old, or all of it is in the future."""
    INVALID_SIZE = 2
    INVALID_BASE_TIME = 3
    INVALID_INTERVAL = 4
    OVERLOADED = 5
    """Set by admission control, like NEEDS_CREDIT."""
    NEEDS_CREDIT = 6
    CLOCK_UNPROVEN = 7
    """Set by the clock check: the batch was either delayed or stamped by a slow clock."""
    OVER_RATE_SHARE = 8
    OVER_DISK_SHARE = 9
    LEAD_UNVERIFIED = 10
    """Set by the clock check: either the batch is from the future, or this node's clock is behind."""
    CLOCK_DISPUTED = 11
    """Set by the clock check: the gateway's clock differs from the cluster's, and so do most others."""
    CLOCK_UNBOUNDED = 12
    """Set by the clock check: a delay on the uplink may hide that the gateway's clock is fast."""


RESULT_DTYPE = np.dtype(
    [
        ("min_time_us", "<i8"),
        ("max_time_us", "<i8"),
        ("clock_lead_us", "<i8"),
        ("max_lead_us", "<i8"),  # Of the readings, the claim and the clock that stamped them.
        ("judged_until_us", "<i8"),  # An input: the gateway has judged the event times up to this one.
        ("offset", "<i4"),
        ("size", "<i4"),
        ("gateway_index", "<i4"),
        ("reading_count", "<i4"),
        ("invalid_count", "<i4"),
        ("verdict", "<i4"),
        ("late_count", "<i4"),  # The readings that were over 1 s old when their flush interval began.
        ("has_good_time", "?"),  # It has a claim, or a reading without a clock flag.
        ("needs_proof", "?"),  # Such a time is good only if the batch has arrived promptly.
        ("needs_lookup", "?"),  # A reading with a clock flag may be stored without one.
    ],
    align=True,
)

_ACKNOWLEDGEMENT_SIZE = ACKNOWLEDGEMENT.size
_ACKNOWLEDGEMENT_TAG = MessageType.ACKNOWLEDGEMENT | FORMAT_VERSION << 8
_FUTURE = int(Quality.FUTURE)
_CLOCK_UNSYNCHRONIZED = int(Quality.CLOCK_UNSYNCHRONIZED)
_CLOCK_FLAGS = _FUTURE | _CLOCK_UNSYNCHRONIZED
_MAX_POSITION = float(max(Position))


@compile_leaf_kernel
def _validate_readings(
    readings: RecordArray, is_breaker: BoolArray, is_on_change: BoolArray, min_offset_us: int, max_offset_us: int
) -> tuple[int, int, int, int, int, int, bool]:
    """Move the valid readings to the front, and mark those after `max_offset_us` as FUTURE.

    Returns their count, the count before `min_offset_us`, their lowest and highest offset, the highest unmarked offset
    or -1, the union of their stamps' bits, and whether an on-change report became unusable.
    """
    count = late_count = bits = 0
    low_us, high_us, newest_us = MAX_OFFSET_US, -1, -1
    has_lost_report = False
    for index in range(len(readings)):
        reading = readings[index]
        wire_index, value = reading["wire_index"], reading["value"]
        if wire_index >= len(is_breaker):
            continue
        if not np.isfinite(value) or (
            is_breaker[wire_index] and not (0.0 <= value <= _MAX_POSITION and value == np.floor(value))
        ):
            has_lost_report |= is_on_change[wire_index]
            continue
        offset_us = reading["stamp"] >> 8
        if offset_us > max_offset_us or reading["stamp"] & _FUTURE:
            reading["stamp"] |= _FUTURE
            has_lost_report |= is_on_change[wire_index]
        else:
            newest_us = max(newest_us, offset_us)
            if reading["stamp"] & _CLOCK_UNSYNCHRONIZED and offset_us < min_offset_us:
                has_lost_report |= is_on_change[wire_index]  # It would replace no earlier report.
        late_count += offset_us < min_offset_us
        bits |= reading["stamp"]
        low_us, high_us = min(low_us, offset_us), max(high_us, offset_us)
        if count != index:
            readings[count] = readings[index]
        count += 1
    return count, late_count, low_us, high_us, newest_us, bits, has_lost_report


@compile_leaf_kernel
def _find_flagged_readings(readings: RecordArray) -> tuple[int, int]:
    """Return the count and the lowest offset of the readings with a clock flag."""
    count, low_us = 0, MAX_OFFSET_US
    for index in range(len(readings)):
        if readings[index]["stamp"] & _CLOCK_FLAGS:
            count, low_us = count + 1, min(low_us, readings[index]["stamp"] >> 8)
    return count, low_us


@compile_leaf_kernel
def validate_batches(
    payload: ByteArray,
    gateway_index: IndexArray,
    gateway_sensor_start: IndexArray,
    is_breaker: BoolArray,
    is_on_change: BoolArray,
    now_us: int,
    results: RecordArray,
    acknowledgements: ByteArray,
) -> None:
    """Complete the headers of the correctly framed batches in `payload`, and write a result and a message for each."""
    words = acknowledgements.view(np.uint32)
    offset = 0
    for index in range(len(gateway_index)):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        body = payload[offset + HEADER_SIZE : offset + header["size"]]
        gateway, result = gateway_index[index], results[index]
        words[3 * index] = _ACKNOWLEDGEMENT_SIZE
        words[3 * index + 1] = _ACKNOWLEDGEMENT_TAG
        words[3 * index + 2] = header["batch_id"]
        result["offset"] = offset
        result["size"] = header["size"]
        result["gateway_index"] = gateway
        result["clock_lead_us"] = min(max(header["sent_at_us"], 0), MAX_EVENT_TIME_US) - now_us
        offset += header["size"]
        base_us, until_us = header["base_time_us"], header["reported_until_us"]
        if len(body) % READING_SIZE or len(body) > MAX_READING_COUNT * READING_SIZE:
            result["verdict"] = Verdict.INVALID_SIZE.value
            continue
        if not 0 < base_us < MAX_EVENT_TIME_US - MAX_OFFSET_US:
            result["verdict"] = Verdict.INVALID_BASE_TIME.value
            continue
        if until_us and not 0 < header["reported_from_us"] <= until_us < MAX_EVENT_TIME_US:
            result["verdict"] = Verdict.INVALID_INTERVAL.value
            continue

        judged_until_us = MAX_EVENT_TIME_US if header["flags"] & IS_JUDGED else result["judged_until_us"]
        lead_us = 0 if header["flags"] & IS_JUDGED else result["clock_lead_us"]
        flush_start_us = header["reported_from_us"] if until_us else now_us + result["clock_lead_us"]
        max_us = now_us + MAX_CLOCK_LEAD_US
        if lead_us > MAX_CLOCK_LEAD_US:
            max_us = min(max_us, judged_until_us)
        start, end = gateway_sensor_start[gateway], gateway_sensor_start[gateway + 1]
        readings = body.view(READING_DTYPE)
        count, late_count, low_us, high_us, newest_us, bits, has_lost_report = _validate_readings(
            readings,
            is_breaker[start:end],
            is_on_change[start:end],
            flush_start_us - MAX_CLOCK_LEAD_US - base_us,
            max_us - base_us,
        )
        result["max_lead_us"] = max(lead_us, until_us - now_us, base_us + high_us - now_us if count else 0)
        is_distant = count > 0 and abs(until_us - base_us) >= MAX_CLAIM_DISTANCE_US
        if has_lost_report or is_distant or until_us > max_us or not until_us:
            header["reported_from_us"] = header["reported_until_us"] = until_us = 0
        header["flags"] = HAS_FUTURE_READINGS if bits & _FUTURE else 0
        header["reading_count"] = count
        header["gateway_index"] = gateway
        header["newest_offset_us"] = newest_us

        if count:
            min_time_us, max_time_us = base_us + low_us, base_us + high_us
            is_live = newest_us >= 0 and base_us + newest_us >= now_us - LIVE_WINDOW_US
            if until_us:
                min_time_us, max_time_us = min(min_time_us, until_us), max(max_time_us, until_us)
        else:
            min_time_us = max_time_us = until_us or now_us
            is_live = max_time_us >= now_us - LIVE_WINDOW_US
        result["min_time_us"] = min_time_us
        result["max_time_us"] = max_time_us
        result["reading_count"] = count
        result["invalid_count"] = len(readings) - count
        result["late_count"] = late_count
        flagged_count = 0
        if bits & _CLOCK_FLAGS:
            flagged_count, flagged_us = _find_flagged_readings(readings[:count])
            # The readings of a claimed flush are new, and one that is still in the future was never stored as good.
            max_resent_us = flush_start_us - MAX_CLOCK_LEAD_US - 1 if until_us else now_us + MAX_CLOCK_LEAD_US
            result["needs_lookup"] = base_us + flagged_us <= max_resent_us
        result["has_good_time"] = until_us != 0 or flagged_count < count
        result["needs_proof"] = result["has_good_time"] and max_time_us > judged_until_us
        result["verdict"] = Verdict.LIVE.value if is_live else Verdict.REPLAY.value


def create_rejection(catalog: PointCatalog, message: bytes, gateway: int, verdict: int) -> Rejection:
    """Name what `validate_batches` found invalid in `message`, which is the batch as it was received."""
    header = np.frombuffer(message, HEADER_DTYPE, 1)[0]
    batch_id, base_time_us = int(header["batch_id"]), int(header["base_time_us"])
    cause = {
        Verdict.INVALID_SIZE: f"the body has {len(message) - HEADER_SIZE} bytes; "
        f"expected at most {MAX_READING_COUNT} readings of {READING_SIZE} bytes",
        Verdict.INVALID_BASE_TIME: f"base_time_us={base_time_us} is invalid; expected microseconds since 1970",
        Verdict.INVALID_INTERVAL: f"reported_from_us={header['reported_from_us']} and reported_until_us="
        f"{header['reported_until_us']} are invalid; expected ascending microseconds since 1970",
    }.get(Verdict(verdict))
    if cause is not None:
        return Rejection(batch_id, cause, is_whole_batch=True)

    readings = np.frombuffer(message, READING_DTYPE, offset=HEADER_SIZE)
    start, end = (int(index) for index in catalog.point_start[gateway : gateway + 2])
    is_unknown = readings["wire_index"] >= end - start
    points = np.minimum(start + readings["wire_index"].astype(np.int64), len(catalog) - 1)
    is_breaker = catalog.get_column("kind", points) == SensorKind.BREAKER
    with np.errstate(invalid="ignore"):
        is_valid = np.where(is_breaker, np.isin(readings["value"], list(Position)), np.isfinite(readings["value"]))
    rows = np.flatnonzero(is_unknown | ~is_valid)
    named = []
    for row in rows[:MAX_NAMED_READING_COUNT].tolist():
        wire_index, value, stamp = readings[row].item()
        if is_unknown[row]:
            text = f"wire_index={wire_index} is unknown; the gateway has {end - start} sensors"
        else:
            expected = "0, 1, 2 or 3" if is_breaker[row] else "a finite number"
            sensor_id = catalog.get_column("id", points[row : row + 1])[0].decode()
            text = f"value={value} of sensor_id={sensor_id!r} is invalid; expected {expected}"
        named.append(InvalidReading(row, wire_index, base_time_us + (stamp >> 8), text))
    return Rejection(batch_id, f"{len(rows)} readings are invalid, first: {named[0].message}", False, len(rows), named)
