"""The bound on the newest acknowledged event time, and the rate limiter, on injected clocks."""

import asyncio

import pytest

from gridtwin.api.currency import CurrencyMonitor
from gridtwin.errors import UnavailableError
from gridtwin.runtime.rate_limits import RateLimit, RateLimitedError, TokenBucket
from tests.polling import TIMEOUT_S


def test_present_is_the_later_of_the_cluster_clock_and_the_advanced_watermarks():
    cluster_time_us, now_s = 50_000_000, 7.0
    monitor = CurrencyMonitor(lambda: [0, 1] * 4, lambda: cluster_time_us, lambda: now_s)
    monitor.record_watermark(0, 0, requested_at_s=7.0)
    assert monitor.get_present_us() == 50_000_000
    monitor.record_watermark(1, 60_000_000, requested_at_s=7.0)
    now_s = 9.0
    assert monitor.get_present_us() == 62_000_000


def test_areas_of_a_shard_that_has_not_answered_for_five_seconds_are_stale():
    now_s = 0.0
    monitor = CurrencyMonitor(lambda: [0, 1] * 4, lambda: 0, lambda: now_s)
    has_frame = {0: True, 1: True, 2: False, 3: True}
    assert monitor.find_stale_areas(has_frame) == [0, 1, 2, 3]
    monitor.record_watermark(0, 0, requested_at_s=1.0)
    monitor.record_watermark(1, 0, requested_at_s=0.0)
    now_s = 4.9
    assert monitor.find_stale_areas(has_frame) == [2]
    now_s = 5.1
    assert monitor.find_stale_areas(has_frame) == [1, 2, 3]


async def test_a_failed_watermark_poll_is_repeated_before_the_next_interval(monkeypatch):
    monkeypatch.setattr("gridtwin.api.currency.POLL_INTERVAL_S", 10 * TIMEOUT_S)
    monitor, errors = (
        CurrencyMonitor(lambda: [0] * 8, lambda: 0, lambda: 0.0),
        [UnavailableError("the table is being rebuilt")],
    )

    async def get_watermark(shard):
        if errors:
            raise errors.pop()
        return 0

    task = asyncio.create_task(monitor.run(get_watermark, lambda: [0]))
    try:
        async with asyncio.timeout(TIMEOUT_S):
            while monitor.find_stale_areas({0: True}):
                await asyncio.sleep(0.01)
    finally:
        task.cancel()
    assert not errors


def test_token_bucket_allows_a_burst_and_then_its_rate():
    now_s = 0.0
    bucket = TokenBucket(RateLimit("test", requests_per_s=2, burst=3), lambda: now_s)
    for _ in range(3):
        bucket.take_token()
    with pytest.raises(RateLimitedError) as refusal:
        bucket.take_token()
    assert refusal.value.retry_after_s == 0.5
    now_s = 0.5
    bucket.take_token()
    with pytest.raises(RateLimitedError):
        bucket.take_token()
