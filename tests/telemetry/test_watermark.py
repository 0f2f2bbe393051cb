"""The watermark of a shard, in virtual time."""

import numpy as np
import pytest

from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE
from gridtwin.telemetry.watermark import GRACE_US, MAX_SILENCE_US, MIN_USUAL_DELAY_US, WatermarkTracker

START_US = 10**12
TICK_US = 5_000
GATEWAY_COUNT = 200
DELAY_US = 20_000
PUNCTUAL_LAG_US = 100_000 + DELAY_US


def select_gateways(count):
    return np.arange(GATEWAY_COUNT) < count


def simulate_flushes(duration_s, get_sent_until_us, interval_us=100_000):
    """Return the watermark's age at each tick, and the count of gateways behind it.

    `get_sent_until_us` tells for an elapsed time up to when each gateway's flushes have arrived.
    """
    phase_us = np.random.default_rng(0).integers(0, np.broadcast_to(interval_us, GATEWAY_COUNT))
    tracker, until_us, rows = WatermarkTracker(), np.zeros(GATEWAY_COUNT, np.int64), []
    for elapsed_us in range(0, round(duration_s * 1e6), TICK_US):
        sent_us = START_US + np.broadcast_to(get_sent_until_us(elapsed_us - DELAY_US), GATEWAY_COUNT).astype(np.int64)
        newest_us = sent_us - (sent_us + phase_us) % interval_us
        headers = np.zeros(GATEWAY_COUNT, HEADER_DTYPE)
        headers["size"], headers["gateway_index"] = HEADER_SIZE, np.arange(GATEWAY_COUNT)
        headers["reported_from_us"], headers["reported_until_us"] = newest_us - interval_us, newest_us
        tracker.add_entry(headers[newest_us > until_us].tobytes(), START_US + elapsed_us)
        until_us = np.maximum(until_us, newest_us)
        watermark_us = tracker.compute_watermark_us(START_US + elapsed_us)
        rows.append((START_US + elapsed_us - watermark_us, (until_us < watermark_us).sum()))
    return np.array(rows).T


def get_ticks(start_s, end_s):
    return slice(round(start_s * 1e6 / TICK_US), round(end_s * 1e6 / TICK_US))


def test_the_watermark_is_the_oldest_flush_of_punctual_gateways():
    ages_us, behind_counts = simulate_flushes(3, lambda time_us: time_us)[:, get_ticks(1, 3)]
    assert 0.9 * PUNCTUAL_LAG_US < ages_us.min() <= ages_us.max() <= PUNCTUAL_LAG_US
    assert not behind_counts.any()


@pytest.mark.parametrize("late_count", [20, GATEWAY_COUNT])
def test_the_watermark_follows_gateways_that_stay_late_and_returns_with_their_next_flush(late_count):
    ages_us, behind_counts = simulate_flushes(
        8, lambda time_us: time_us - 400_000 * select_gateways(late_count * (2e6 < time_us < 6e6))
    )
    assert not behind_counts[get_ticks(2.6, 6)].any()
    assert ages_us.max() <= 400_000 + PUNCTUAL_LAG_US
    assert ages_us[get_ticks(6.05, 8)].max() <= PUNCTUAL_LAG_US


def test_the_watermark_waits_for_the_failover_of_a_third_of_the_gateways():
    ages_us, behind_counts = simulate_flushes(
        4, lambda time_us: np.where(select_gateways(67) & (2e6 < time_us < 2.6e6), 2e6, time_us)
    )
    assert behind_counts[get_ticks(1, 4)].max() <= 0.05 * GATEWAY_COUNT
    assert ages_us[get_ticks(2.65, 4)].max() <= PUNCTUAL_LAG_US


@pytest.mark.parametrize(
    "get_sent_until_us",
    [
        lambda time_us: np.where(select_gateways(8), min(time_us, 2e6), time_us),
        lambda time_us: time_us - 1_000_000 * select_gateways(6),
        lambda time_us: time_us - 60_000 * select_gateways(1),
        lambda time_us: time_us + 900_000 * select_gateways(50),
        lambda time_us: np.where(select_gateways(2), time_us // 500_000 * 500_000, time_us),
    ],
    ids=["regional_outage", "few_slow_clocks", "slightly_slow_clock", "fast_clocks", "bursts"],
)
def test_the_watermark_waits_at_most_the_grace_period_for(get_sent_until_us):
    ages_us, _ = simulate_flushes(4, get_sent_until_us)
    assert ages_us[get_ticks(1, 4)].max() <= PUNCTUAL_LAG_US + TICK_US + GRACE_US


@pytest.mark.parametrize("silent_count", [100, GATEWAY_COUNT])
def test_a_large_outage_holds_the_watermark_for_a_bounded_time(silent_count):
    ages_us, _ = simulate_flushes(
        5, lambda time_us: np.where(select_gateways(silent_count), min(time_us, 2e6), time_us)
    )
    assert ages_us.max() <= PUNCTUAL_LAG_US + TICK_US + MAX_SILENCE_US
    assert ages_us[get_ticks(2.9, 5)].max() <= PUNCTUAL_LAG_US


@pytest.mark.parametrize("max_interval_us", [500_000, 2_000_000])
def test_the_watermark_does_not_wait_for_slow_flushes(max_interval_us):
    interval_us = np.random.default_rng(0).integers(400_000, max_interval_us, GATEWAY_COUNT)
    assert not simulate_flushes(5, lambda time_us: time_us, interval_us)[0].any()


def test_two_late_gateways_hold_nothing_back_however_few_there_are():
    tracker, headers = WatermarkTracker(), np.zeros(2, HEADER_DTYPE)
    headers["size"], headers["gateway_index"] = HEADER_SIZE, [0, 7]
    headers["reported_until_us"] = START_US - MIN_USUAL_DELAY_US - GRACE_US - 1
    headers["reported_from_us"] = headers["reported_until_us"] - 100_000
    tracker.add_entry(headers.tobytes(), START_US)
    assert tracker.compute_watermark_us(START_US) == START_US


def test_only_awaited_gateways_count_as_behind():
    tracker, headers = WatermarkTracker(), np.zeros(GATEWAY_COUNT, HEADER_DTYPE)
    headers["size"], headers["gateway_index"] = HEADER_SIZE, np.arange(GATEWAY_COUNT)
    delays_us = DELAY_US + 400_000 * select_gateways(10) + 1_000_000 * select_gateways(2)
    headers["reported_until_us"], headers["reported_from_us"] = START_US - delays_us, START_US - delays_us - 100_000
    tracker.add_entry(headers.tobytes(), START_US)
    assert tracker.count_gateways(START_US, START_US - PUNCTUAL_LAG_US, PUNCTUAL_LAG_US) == (8, GATEWAY_COUNT, 10)


def test_the_watermark_follows_each_change_of_a_lasting_delay():
    ages_us, behind_counts = simulate_flushes(
        12, lambda time_us: time_us - (900_000 if 2e6 < time_us < 5e6 else 200_000 if time_us < 10e6 else 0)
    )
    assert not behind_counts[get_ticks(3, 12)].any()
    assert ages_us[get_ticks(3, 5)].min() > 900_000
    assert ages_us[get_ticks(5.05, 10)].max() <= 200_000 + PUNCTUAL_LAG_US
    assert ages_us[get_ticks(10.05, 12)].max() <= PUNCTUAL_LAG_US


def test_one_late_gateway_of_six_does_not_prolong_the_delay_of_three_others():
    def get_sent_until_us(time_us):
        delays_us = np.zeros(GATEWAY_COUNT)
        delays_us[0], delays_us[1:4] = 1_200_000, 200_000 * (2e6 < time_us < 4.5e6)
        return np.where(select_gateways(6), time_us - delays_us, -START_US)

    ages_us, _ = simulate_flushes(7, get_sent_until_us)
    assert ages_us[get_ticks(3, 4.5)].min() > 200_000
    assert ages_us[get_ticks(4.55, 7)].max() <= PUNCTUAL_LAG_US
