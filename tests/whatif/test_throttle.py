"""The CPU that a what-if node with a backlog takes, on simulated clocks."""

import math
from types import SimpleNamespace

import pytest

from gridtwin.whatif import throttle as throttle_module
from gridtwin.whatif.throttle import (
    MAX_DEFERRAL_S,
    MIN_BACKLOG_JOB_COUNT,
    MIN_CORES,
    CpuSample,
    JobThrottle,
    compute_spare_cores,
)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=1000.0, cpu_s=50.0)
    clock.monotonic, clock.process_time = lambda: clock.now_s, lambda: clock.cpu_s
    clock.sleep = lambda duration_s: setattr(clock, "now_s", clock.now_s + duration_s)
    monkeypatch.setattr(throttle_module, "time", clock)
    return clock


def measure_cores(throttle, clock, queueing_s=0.0):
    """Run 100 steps of 30 ms, each of which also waits `queueing_s` for a core."""
    start_s = clock.now_s
    for _ in range(100):
        clock.now_s, clock.cpu_s = clock.now_s + 0.03 + queueing_s, clock.cpu_s + 0.03
        throttle.wait_for_share()
    return 3 / (clock.now_s - start_s)


@pytest.mark.parametrize(
    ("job_count", "spare_cores", "expected_cores"),
    [
        (MIN_BACKLOG_JOB_COUNT - 1, -3, 1),
        (MIN_BACKLOG_JOB_COUNT, -3, MIN_CORES),
        (MIN_BACKLOG_JOB_COUNT, 0.8, 0.8),
        (MIN_BACKLOG_JOB_COUNT, 6, 1),
    ],
)
def test_only_a_backlog_is_limited_to_the_spare_cores(clock, job_count, spare_cores, expected_cores):
    throttle = JobThrottle(lambda: job_count)
    throttle.record_spare_cores(spare_cores)
    assert measure_cores(throttle, clock) == pytest.approx(expected_cores, rel=0.02)


@pytest.mark.parametrize("queueing_s", [0.01, 0.03, 0.06])
def test_the_wait_for_a_core_counts_as_a_pause(clock, queueing_s):
    throttle = JobThrottle(lambda: MIN_BACKLOG_JOB_COUNT)
    throttle.record_spare_cores(0)
    expected_cores = min(MIN_CORES, 0.03 / (0.03 + queueing_s))
    assert measure_cores(throttle, clock, queueing_s) == pytest.approx(expected_cores, rel=0.02)


def test_the_limit_ends_with_the_backlog(clock):
    jobs = [None] * MIN_BACKLOG_JOB_COUNT
    throttle = JobThrottle(jobs.__len__)
    throttle.record_spare_cores(0)
    jobs.pop()
    throttle.record_spare_cores(0)
    assert (throttle.cores, throttle.defers_background_work) == (math.inf, False)


def test_a_lasting_backlog_defers_continuous_analysis_only_for_a_while(clock):
    throttle = JobThrottle(lambda: MIN_BACKLOG_JOB_COUNT)
    throttle.record_spare_cores(0)
    assert throttle.defers_background_work
    clock.sleep(MAX_DEFERRAL_S)
    throttle.record_spare_cores(0)
    assert not throttle.defers_background_work


@pytest.mark.parametrize(("live_s", "niced_s", "expected_cores"), [(0, 0, 8), (10, 0, 1), (5, 3, 3)])
def test_the_live_path_keeps_a_reserve(live_s, niced_s, expected_cores):
    samples = CpuSample(10, 100, 100, 8), CpuSample(12, 100 + live_s, 100 + niced_s, 8)
    assert compute_spare_cores(*samples) == pytest.approx(expected_cores)
