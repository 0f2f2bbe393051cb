"""Decides which batches a log node accepts. It does no I/O and reads no clock."""

import math
from collections.abc import Iterator
from typing import Generic, TypeVar

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.ingest.replay_rate import ReplayRate
from gridtwin.ingest.validation import Verdict
from gridtwin.jit import compile_kernel
from gridtwin.protocol.batch import READING_SIZE

HEAVY_PENDING_BYTES = 16 << 20
"""Above this many unacknowledged live bytes, gateways that send more than the mean are refused."""
MAX_PENDING_BYTES = 24 << 20
STANDING_PENDING_BYTES = 10 << 20
MAX_STANDING_DURATION_S = 0.5
"""Pending bytes that stay above STANDING_PENDING_BYTES for this long are no burst. Both limits then shrink, because
such a queue adds no throughput, and delays every gateway and the replicas' frames."""
STANDING_LIMIT_DIVISOR = 4
MAX_REPLAY_PENDING_BYTES = 8 << 20
USAGE_DECAY_S = 1.0
SLOW_ROUND_S = 0.5
"""Shorter rounds need no refusals: the longer a round, the more batches share each read and each write."""
MAX_SLOW_DURATION_S = 1.5
"""After rounds of reading have been slow for this long, the CPU is the limit and heavy gateways are refused too."""
ROUND_BUDGET_S = 0.1
MAX_OVER_BUDGET_DURATION_S = 0.3
MIN_LARGE_BATCH_BYTES = 16 << 10
"""Refusing a batch of this size costs far less than storing it. Once rounds keep exceeding their budget, the large
batches of heavy gateways are refused for the rest of each round, so that the other gateways do not time out."""

MAX_RETRY_BYTES_PER_S = 50e6
"""Retry delays are spaced so that refused data returns to this node at no more than this rate."""
MIN_RETRY_BYTES_PER_S = 1e6
RETRY_SHARE = 0.2
"""Reading a refused batch takes CPU time too. While that is the limit, the rate is this share of the accepted rate."""

MIN_CREDIT = 8192
MAX_CREDIT = 131_072
CONTROL_INTERVAL_S = 0.2

GATEWAY_DTYPE = np.dtype(
    [
        ("usage_bytes", "<f8"),  # Accepted live bytes, with exponential decay.
        ("credit", "<i8"),  # In readings; the last batch of a credit can make it negative.
        ("clock_lead_us", "<i8"),
        ("invalid_count", "<i8"),
        ("reading_count", "<i8"),
        ("late_count", "<i8"),
    ]
)

_LIVE, _REPLAY = Verdict.LIVE.value, Verdict.REPLAY.value

Waiter = TypeVar("Waiter")


@compile_kernel
def _admit_batches(
    results: RecordArray,
    gateways: RecordArray,
    mean_usage_bytes: float,
    live_pending_bytes: int,
    limit_divisor: int,
    replay_pending_bytes: int,
    spare_credit: float,
) -> tuple[float, int, int, int, int]:
    """Returns the remaining spare credit, the number of flawless live batches, their readings and their time range."""
    live_count = reading_count = max_time_us = 0
    min_time_us = np.iinfo(np.int64).max
    for index in range(len(results)):
        result = results[index]
        gateway = gateways[result["gateway_index"]]
        gateway["clock_lead_us"] = result["clock_lead_us"]
        gateway["invalid_count"] += result["invalid_count"]
        gateway["reading_count"] += result["reading_count"]
        gateway["late_count"] += result["late_count"]
        if result["verdict"] == _LIVE:
            limit_bytes = HEAVY_PENDING_BYTES if gateway["usage_bytes"] > mean_usage_bytes else MAX_PENDING_BYTES
            if live_pending_bytes >= limit_bytes // limit_divisor:
                result["verdict"] = Verdict.OVERLOADED.value
                continue
            live_pending_bytes += result["size"]
            gateway["usage_bytes"] += result["size"]
            live_count += result["invalid_count"] == 0 and not result["needs_lookup"]
            reading_count += result["reading_count"]
            min_time_us, max_time_us = min(min_time_us, result["min_time_us"]), max(max_time_us, result["max_time_us"])
        elif result["verdict"] == _REPLAY:
            cost = max(result["reading_count"] + result["invalid_count"], 1)
            if replay_pending_bytes >= MAX_REPLAY_PENDING_BYTES or (gateway["credit"] <= 0 and spare_credit <= 0):
                result["verdict"] = Verdict.NEEDS_CREDIT.value
                continue
            replay_pending_bytes += result["size"]
            if gateway["credit"] > 0:
                gateway["credit"] -= cost
            else:
                spare_credit -= cost
    return spare_credit, live_count, reading_count, min_time_us, max_time_us


class Admission(Generic[Waiter]):
    """Live batches are limited by pending bytes, and replay by credits that are granted round-robin."""

    def __init__(self, gateway_count: int) -> None:
        self.gateways: RecordArray = np.zeros(gateway_count, GATEWAY_DTYPE)
        self.replay_rate = ReplayRate()
        self.waiters: dict[int, tuple[Waiter, int]] = {}
        """The gateways that have requested credit, with their backlog in readings, in the order of their requests."""
        self._usage_bytes = self._mean_usage_bytes = 0.0
        self._spare_credit = float(MIN_CREDIT)
        self._control_elapsed_s = 0.0
        self._has_demand = False
        self.is_replaying = False
        """Whether there was demand for credit in the last CONTROL_INTERVAL_S."""
        self._slow_duration_s = 0.0
        self._over_budget_duration_s = 0.0
        self._standing_duration_s = 0.0

    def admit_batches(
        self, results: RecordArray, live_pending_bytes: int, replay_pending_bytes: int
    ) -> tuple[int, int, int, int]:
        """Set the verdict of each refused batch.

        Returns the count of accepted live batches without an invalid reading or a lookup, and the reading count and the
        lowest and highest event time of all accepted live batches.
        """
        divisor = self._get_limit_divisor()
        if self._slow_duration_s > MAX_SLOW_DURATION_S:
            live_pending_bytes = max(live_pending_bytes, HEAVY_PENDING_BYTES // divisor)
        self._spare_credit, live_count, reading_count, min_time_us, max_time_us = _admit_batches(
            results,
            self.gateways,
            self._mean_usage_bytes,
            live_pending_bytes,
            divisor,
            replay_pending_bytes,
            float(self._spare_credit),  # Another type would compile the kernel again, and stall the node meanwhile.
        )
        return live_count, reading_count, min_time_us, max_time_us

    def record_round(self, duration_s: float) -> None:
        """Record how long it took to read every socket once. One pause of the process is no overload."""
        is_slow = duration_s > SLOW_ROUND_S
        self._slow_duration_s = self._slow_duration_s + min(duration_s, SLOW_ROUND_S) if is_slow else 0.0

    def record_group(self, round_s: float, elapsed_s: float) -> None:
        """Record a group commit, `round_s` after its round was due and `elapsed_s` after the last one."""
        step_s = min(elapsed_s, ROUND_BUDGET_S / 2) * (1.0 if round_s > ROUND_BUDGET_S else -0.1)
        duration_s = min(max(self._over_budget_duration_s + step_s, 0.0), 2 * MAX_OVER_BUDGET_DURATION_S)
        self._over_budget_duration_s = duration_s

    def must_refuse_large_batch(self, gateway: int, round_s: float) -> bool:
        is_short_of_cpu = round_s > ROUND_BUDGET_S and self._over_budget_duration_s > MAX_OVER_BUDGET_DURATION_S
        return is_short_of_cpu and self.is_heavy(gateway)

    def record_pending(self, live_pending_bytes: int, elapsed_s: float) -> None:
        """Record the pending bytes before a group commit, `elapsed_s` after the last call."""
        step_s = min(elapsed_s, MAX_STANDING_DURATION_S / 4)
        step_s *= 1.0 if live_pending_bytes > STANDING_PENDING_BYTES // self._get_limit_divisor() else -0.5
        self._standing_duration_s = min(max(self._standing_duration_s + step_s, 0.0), 3 * MAX_STANDING_DURATION_S)

    def _get_limit_divisor(self) -> int:
        return STANDING_LIMIT_DIVISOR if self._standing_duration_s > MAX_STANDING_DURATION_S else 1

    def get_retry_bytes_per_s(self) -> float:
        if self._over_budget_duration_s <= MAX_OVER_BUDGET_DURATION_S:
            return MAX_RETRY_BYTES_PER_S
        return min(max(RETRY_SHARE * self._usage_bytes / USAGE_DECAY_S, MIN_RETRY_BYTES_PER_S), MAX_RETRY_BYTES_PER_S)

    def is_heavy(self, gateway: int) -> bool:
        return bool(self.gateways["usage_bytes"][gateway] > self._mean_usage_bytes)

    def advance_time(self, elapsed_s: float) -> None:
        self._has_demand |= bool(self.waiters) or self._spare_credit <= 0
        rate = self.replay_rate.readings_per_s
        self._spare_credit = min(self._spare_credit + rate * elapsed_s, max(MIN_CREDIT, 0.08 * rate))
        self._control_elapsed_s += elapsed_s
        if self._control_elapsed_s < CONTROL_INTERVAL_S:
            return
        usage_bytes = self.gateways["usage_bytes"]
        usage_bytes *= math.exp(-self._control_elapsed_s / USAGE_DECAY_S)
        self._usage_bytes = float(usage_bytes.sum())
        self._mean_usage_bytes = self._usage_bytes / max(1, int(np.count_nonzero(usage_bytes >= 1.0)))
        self.is_replaying = self._has_demand
        self.replay_rate.adjust_rate(self._has_demand)
        self._control_elapsed_s, self._has_demand = 0.0, False

    def grant_credits(self, replay_pending_bytes: int) -> Iterator[tuple[Waiter, int]]:
        """Yield waiters with their credit. While any gateway waits, nothing is spare for batches without credit."""
        room = (MAX_REPLAY_PENDING_BYTES // 2 - replay_pending_bytes) // READING_SIZE
        size = int(min(max(self._spare_credit / max(1, len(self.waiters)), MIN_CREDIT), MAX_CREDIT))
        credits = self.gateways["credit"]
        while self.waiters and self._spare_credit > 0 and room > 0:
            gateway = next(iter(self.waiters))
            waiter, backlog_count = request = self.waiters.pop(gateway)
            debt = max(-int(credits[gateway]), 0)
            cost = min(size, debt + backlog_count)
            self._spare_credit -= cost
            room -= cost
            credits[gateway] = min(credits[gateway] + cost, 2 * MAX_CREDIT)
            if cost > debt:
                yield waiter, cost - debt
            else:
                self.waiters[gateway] = request
