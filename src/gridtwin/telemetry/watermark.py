"""Finds the event time up to which a shard's punctual gateways have all reported.

A frame that mixes late and punctual gateways describes no grid that ever existed, so attempts wait for this time. It
depends only on each gateway's latest flushes, so a delay ends with its cause. See journal/attempt-scheduling.md.
"""

import numpy as np

from gridtwin.arrays import ByteArray, Int64Array, RecordArray
from gridtwin.jit import compile_kernel, compile_leaf_kernel
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE, MAX_CLOCK_LEAD_US
from gridtwin.protocol.overrides import is_override

MAX_AWAITED_INTERVAL_US = 150_000
"""A gateway that flushes less often is never awaited."""
INTERVAL_DECAY = 0.9
"""Of a gateway's longest flush interval, in each flush. A gateway that skips empty flushes thus stays a slow one."""
TOLERATED_LATE_SHARE = 0.03
TOLERATED_LATE_COUNT = 2
"""The usual delay of a flush is what all but so many gateways needed. Those cannot hold the watermark back."""
MIN_USUAL_DELAY_US = 20_000
GRACE_US = 20_000
"""How long beyond the usual delay a flush is awaited."""
OUTAGE_SHARE = 0.05
SILENCE_PER_SHARE_US = 3_000_000
MAX_SILENCE_US = 700_000
"""An outage looks like a delay at first. The more gateways beyond OUTAGE_SHARE are overdue together, the likelier is a
stalled disk or link, and the longer they are awaited. The limit covers the failover from a lost log node."""

_GATEWAY_DTYPE = np.dtype([("until_us", "<i8"), ("delay_us", "<i8"), ("interval_us", "<i8")])
"""The end of the newest reported interval, its age when it became visible, and the longest recent interval."""


@compile_leaf_kernel
def _record_flushes(gateways: RecordArray, payload: ByteArray, now_us: int) -> int:
    """Return the rows that `gateways` needs for all of `payload`. The call can be repeated."""
    offset = row_count = 0
    while offset < len(payload):
        header = payload[offset : offset + HEADER_SIZE].view(HEADER_DTYPE)[0]
        offset += header["size"]
        key, until_us = int(header["gateway_index"]), header["reported_until_us"]
        row_count = max(row_count, key + 1)
        if key >= len(gateways) or not -MAX_CLOCK_LEAD_US <= now_us - until_us <= MAX_READING_AGE_US:
            continue
        gateway = gateways[key]
        if until_us > gateway["until_us"] or gateway["until_us"] > now_us + MAX_CLOCK_LEAD_US:
            interval_us = min(until_us - header["reported_from_us"], MAX_READING_AGE_US)
            gateway["interval_us"] = max(interval_us, int(INTERVAL_DECAY * gateway["interval_us"]))
            gateway["until_us"], gateway["delay_us"] = until_us, now_us - until_us
    return int(row_count)


@compile_kernel
def _compute_watermark(
    gateways: RecordArray, now_us: int, expected_us: int, very_late_delay_us: int
) -> tuple[int, int, int, int]:
    rows: Int64Array = np.empty(len(gateways), np.int64)
    delays_us: Int64Array = np.empty(len(gateways), np.int64)
    live_count = very_late_count = count = 0
    for row in range(len(gateways)):
        gateway = gateways[row]
        if now_us - gateway["until_us"] - gateway["delay_us"] <= gateway["interval_us"] + MAX_SILENCE_US:
            live_count += 1
            very_late_count += gateway["delay_us"] > very_late_delay_us
            if gateway["interval_us"] <= MAX_AWAITED_INTERVAL_US:
                rows[count], delays_us[count] = row, gateway["delay_us"]
                count += 1
    rank = count - 1 - max(int(TOLERATED_LATE_SHARE * live_count), TOLERATED_LATE_COUNT)
    usual_us = max(np.partition(delays_us[:count], rank)[rank] if rank >= 0 else 0, MIN_USUAL_DELAY_US)
    overdue_count = 0
    for row in rows[:count]:
        overdue_count += now_us > gateways[row]["until_us"] + gateways[row]["interval_us"] + usual_us
    excess_count = max(overdue_count - max(OUTAGE_SHARE * live_count, TOLERATED_LATE_COUNT), 0.0)
    timeout_us = usual_us + GRACE_US + int(SILENCE_PER_SHARE_US * excess_count / max(live_count, 1))
    watermark_us, behind_count = now_us, 0
    for row in rows[:count]:
        gateway = gateways[row]
        is_punctual = gateway["delay_us"] <= usual_us + GRACE_US
        if is_punctual and now_us <= gateway["until_us"] + gateway["interval_us"] + timeout_us:
            watermark_us = min(watermark_us, gateway["until_us"])
            behind_count += gateway["until_us"] < expected_us
    return int(watermark_us), int(behind_count), live_count, int(very_late_count)


class WatermarkTracker:
    """Follows the stored entries of one shard, by gateway key, so it serves every model. It reads no clock."""

    def __init__(self) -> None:
        self._gateways: RecordArray = np.zeros(0, _GATEWAY_DTYPE)

    def add_entry(self, payload: bytes, now_us: int) -> None:
        """Note that `payload` has become visible at `now_us`."""
        if is_override(payload):
            return
        data = np.frombuffer(payload, np.uint8)
        while (added_count := _record_flushes(self._gateways, data, now_us) - len(self._gateways)) > 0:
            self._gateways = np.concatenate([self._gateways, np.zeros(added_count, _GATEWAY_DTYPE)])

    def compute_watermark_us(self, now_us: int) -> int:
        """Return `now_us` if no gateway is awaited. The result falls when more gateways turn out to be late."""
        return _compute_watermark(self._gateways, now_us, 0, 0)[0]

    def count_gateways(self, now_us: int, expected_us: int, very_late_delay_us: int) -> tuple[int, int, int]:
        """Return how many gateways hold the watermark below `expected_us`, are reporting, and are very late."""
        return _compute_watermark(self._gateways, now_us, expected_us, very_late_delay_us)[1:]
