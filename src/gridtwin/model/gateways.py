"""A gateway's status: how far its reports trail a given time, relative to its flush interval.

The estimator, the sequencer and the API all use this definition. See journal/measurement-model.md.
"""

from enum import IntEnum

import numpy as np

from gridtwin.arrays import ByteArray, FloatArray, Int64Array, RecordArray
from gridtwin.jit import compile_leaf_kernel
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.structs import Struct, define_struct

DELIVERY_ALLOWANCE_US = 350_000
"""Derived: the slowest link of the field conditions takes 300 ms, and a clock may be 50 ms off."""
MAX_LATENESS_US = 1_000_000
"""Derived: positions are withheld from then on. With MAX_UNDECLARED_INTERVAL_US, the longest extra as-of lag (1.5 s)
and a version's delivery, a wrong position is then shown for less than 5 s."""
MAX_UNDECLARED_INTERVAL_US = 2_000_000
"""Derived: the slowest flush of the field conditions. It is assumed until a gateway has been observed."""
LEARNING_WINDOW_US = MAX_UNDECLARED_INTERVAL_US + DELIVERY_ALLOWANCE_US
"""Each such span of a gateway's reports contains a whole flush interval. A longer advance ends an outage."""


class GatewayStatus(IntEnum):
    CURRENT = 0
    """Its next flush is not due yet."""
    LATE = 1
    """A flush is overdue by at most MAX_LATENESS_US."""
    SILENT = 2
    """A flush is overdue by more, but its last reports still count."""
    EXPIRED = 3
    """It has not reported up to MAX_READING_AGE_US ago."""


_CADENCE_DTYPE = np.dtype(
    [
        ("reported_until_us", "<i8"),
        ("declared_interval_us", "<i8"),  # 0 if undeclared.
        ("window_us", "<i8"),  # The reported time that the present window covers.
        ("max_advance_us", "<i8"),  # Of `reported_until_us`, in the present window.
        ("previous_max_advance_us", "<i8"),
    ]
)


def classify_gateway(age_us: int, interval_us: int) -> int:
    """Return the GatewayStatus of a gateway that has reported up to `age_us` ago and flushes every `interval_us`."""
    if age_us > MAX_READING_AGE_US:
        return GatewayStatus.EXPIRED.value
    if age_us > interval_us + MAX_LATENESS_US:
        return GatewayStatus.SILENT.value
    return GatewayStatus.LATE.value if age_us > interval_us + DELIVERY_ALLOWANCE_US else GatewayStatus.CURRENT.value


_classify_gateway = compile_leaf_kernel(classify_gateway)


@define_struct
class GatewayMonitor(Struct):
    """Follows a fixed list of gateways. An undeclared flush interval is the longest recent advance of the reports."""

    interval_us: Int64Array
    status: ByteArray
    max_interval_us: int
    has_current_gateway: bool
    _cadences: RecordArray
    _time_us: int
    _elapsed_us: int

    def __init__(self, declared_interval_s: FloatArray) -> None:
        self._cadences = np.zeros(len(declared_interval_s), _CADENCE_DTYPE)
        self._cadences["declared_interval_us"] = np.nan_to_num(declared_interval_s) * 1e6
        self._cadences["previous_max_advance_us"] = MAX_UNDECLARED_INTERVAL_US
        self.interval_us = np.zeros(len(declared_interval_s), np.int64)
        self.status = np.full(len(declared_interval_s), GatewayStatus.EXPIRED, np.uint8)

    def adopt_intervals(self, interval_us: Int64Array) -> None:
        """Continue from the intervals that another monitor has measured, instead of MAX_UNDECLARED_INTERVAL_US."""
        self._cadences["previous_max_advance_us"] = self.interval_us[:] = interval_us
        self.max_interval_us = int(interval_us.max(initial=0))

    def update_status(self, time_us: int, age_us: RecordArray) -> None:
        update_statuses(self, time_us, np.array(age_us, np.int32))


@compile_leaf_kernel
def update_statuses(monitor: GatewayMonitor, time_us: int, age_us: RecordArray) -> None:
    """`age_us` is, for each gateway, `time_us` minus the event time up to which it has reported."""
    cadences, interval_us, status = monitor._cadences, monitor.interval_us, monitor.status
    elapsed_us = time_us - monitor._time_us if monitor._time_us else 0
    # The advance across a stall of the caller, as in a failover, spans several flushes.
    is_stalled = elapsed_us > max(DELIVERY_ALLOWANCE_US, 2 * monitor._elapsed_us)
    monitor._time_us, monitor._elapsed_us = time_us, elapsed_us
    monitor.max_interval_us, monitor.has_current_gateway = 0, False
    for index in range(len(cadences)):
        cadence, until_us = cadences[index], time_us - age_us[index]
        advance_us, cadence["reported_until_us"] = until_us - cadence["reported_until_us"], until_us
        if not is_stalled and 0 < advance_us <= LEARNING_WINDOW_US and age_us[index] <= MAX_READING_AGE_US:
            cadence["max_advance_us"] = max(cadence["max_advance_us"], advance_us)
            cadence["window_us"] += advance_us
            if cadence["window_us"] > LEARNING_WINDOW_US:
                cadence["previous_max_advance_us"] = cadence["max_advance_us"]
                cadence["max_advance_us"] = cadence["window_us"] = 0
        observed_us = max(cadence["max_advance_us"], cadence["previous_max_advance_us"])
        interval_us[index] = cadence["declared_interval_us"] or min(observed_us, MAX_UNDECLARED_INTERVAL_US)
        status[index] = _classify_gateway(age_us[index], interval_us[index])
        monitor.max_interval_us = max(monitor.max_interval_us, interval_us[index])
        monitor.has_current_gateway |= status[index] == GatewayStatus.CURRENT.value
