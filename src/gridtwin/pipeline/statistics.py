"""The sequencer's metrics: how long each stage of a version took."""

from collections import Counter as CountByKey
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence

import numpy as np
from prometheus_client import Counter, Gauge, Histogram

RECENT_VERSION_COUNT = 500

STAGE_SECONDS = Histogram(
    "gridtwin_version_stage_seconds",
    "Duration of one stage of an attempt, on its slowest worker",
    ["stage"],
    buckets=(0.002, 0.005, 0.01, 0.02, 0.04, 0.06, 0.1, 0.15, 0.25, 0.5, 1, 5),
)
COMMITTED_VERSION = Gauge("gridtwin_committed_version", "The newest version that this sequencer committed")
ABANDONED_ATTEMPTS = Counter("gridtwin_abandoned_attempts", "Attempts abandoned because of a worker", ["reason"])


class PipelineStatistics:
    def __init__(self) -> None:
        self._version = 0
        self._abandoned_counts: CountByKey[str] = CountByKey()
        self._durations_s: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=RECENT_VERSION_COUNT))

    def record_version(
        self, version: int, worker_durations_s: Sequence[Mapping[str, float]], commit_s: float, attempt_s: float
    ) -> None:
        self._version = version
        COMMITTED_VERSION.set(version)
        slowest_s = {stage: max(item[stage] for item in worker_durations_s) for stage in worker_durations_s[0]}
        for stage, duration_s in {**slowest_s, "commit": commit_s, "attempt": attempt_s}.items():
            STAGE_SECONDS.labels(stage).observe(duration_s)
            self._durations_s[stage].append(duration_s)

    def record_abandoned_attempt(self, reason: str) -> None:
        ABANDONED_ATTEMPTS.labels(reason).inc()
        self._abandoned_counts[reason] += 1

    def get_summary(self) -> dict[str, object]:
        percentiles_ms = {
            stage: (np.percentile(durations_s, [50, 99]) * 1000).round(1).tolist()
            for stage, durations_s in self._durations_s.items()
        }
        return {
            "version": self._version,
            "abandoned_attempts": dict(self._abandoned_counts),
            "stage_p50_p99_ms": percentiles_ms,
        }
