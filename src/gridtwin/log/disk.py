"""How full a log node's disk is, and which appends that still permits."""

import shutil
from collections import deque
from enum import IntEnum
from pathlib import Path

from gridtwin.log.entries import StreamKind

MAX_FILE_SYSTEM_RESERVE_BYTES = 2**30
FORECAST_INTERVAL_S = 10.0
FORECAST_SAMPLE_COUNT = 360
MIN_FORECAST_SAMPLE_COUNT = 4


class DiskState(IntEnum):
    NORMAL = 0
    ALARM = 1
    REPLAY_REFUSED = 2
    READINGS_REFUSED = 3
    RESULTS_REFUSED = 4
    FULL = 5
    """The replica no longer stores its peers' entries either."""


REFUSAL_STATE = {
    StreamKind.REPLAY: DiskState.REPLAY_REFUSED,
    StreamKind.LIVE: DiskState.READINGS_REFUSED,
    StreamKind.BLOB: DiskState.RESULTS_REFUSED,
    StreamKind.CHECKPOINT: DiskState.FULL,
}
"""The lowest state in which appends of each kind are refused."""

_STATE_THRESHOLDS = (0.75, 0.85, 0.93, 0.98, 1.0)


def classify_disk_usage(used_bytes: int, capacity_bytes: int) -> DiskState:
    return DiskState(sum(used_bytes >= threshold * capacity_bytes for threshold in _STATE_THRESHOLDS))


def compute_free_bytes(used_bytes: int, capacity_bytes: int) -> float:
    """Return how much more can be stored before live readings are refused."""
    return max(0.0, _STATE_THRESHOLDS[DiskState.READINGS_REFUSED - 1] * capacity_bytes - used_bytes)


def measure_capacity(directory: Path, used_bytes: int, max_data_bytes: int | None) -> int:
    """Return how large the log in `directory` may become, leaving 3% or 1 GiB of the file system for others."""
    usage = shutil.disk_usage(directory)
    reserve_bytes = min(MAX_FILE_SYSTEM_RESERVE_BYTES, usage.total * 3 // 100)
    capacity_bytes = used_bytes + max(0, usage.free - reserve_bytes)
    return capacity_bytes if max_data_bytes is None else min(capacity_bytes, max_data_bytes)


class FillForecast:
    """Extrapolates the last hour's decline of the free bytes, which includes what other users of the disk write."""

    def __init__(self) -> None:
        self._samples: deque[tuple[float, float]] = deque(maxlen=FORECAST_SAMPLE_COUNT)

    def estimate_days(self, now_s: float, free_bytes: float) -> float | None:
        """Return the time until `free_bytes` is 0, or None if it is not declining or the node has just started."""
        if not self._samples or now_s - self._samples[-1][0] >= FORECAST_INTERVAL_S:
            self._samples.append((now_s, free_bytes))
        start_s, start_bytes = self._samples[0]
        if not free_bytes:
            return 0.0
        if len(self._samples) < MIN_FORECAST_SAMPLE_COUNT or start_bytes <= free_bytes:
            return None
        return round(free_bytes / (start_bytes - free_bytes) * (now_s - start_s) / 86_400, 3)
