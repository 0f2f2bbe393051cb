"""The extra as-of lag, in virtual time."""

from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.versions.lateness import MAX_EXTRA_LAG_US, LagController, LatenessMeter

INTERVAL_US = 50_000
GATEWAY_COUNT = 200


def simulate_attempts(duration_s, get_reported_until_us):
    """Return each attempt's extra lag and the age of its oldest gateway, given the newest time that each reported."""
    meter, controller, as_of_us, rows = LatenessMeter(), LagController(), -1, []
    for now_us in range(0, round(duration_s * 1e6), INTERVAL_US):
        as_of_us = max(now_us - controller.get_extra_lag_us(now_us / 1e6), as_of_us + 1)
        age_us = np.maximum(as_of_us - get_reported_until_us(now_us), 0).astype(np.int32)
        counts = meter.count_gateways(as_of_us, {0: SimpleNamespace(gateway_age_us=age_us), 1: None})
        controller.record_attempt(now_us / 1e6, now_us - as_of_us, [counts, []])
        rows.append((now_us - as_of_us, age_us.max()))
    return np.array(rows).T


def select_gateways(count):
    return np.arange(GATEWAY_COUNT) < count


def test_the_as_of_time_follows_gateways_that_stay_late_and_returns_afterwards():
    lags_us, ages_us = simulate_attempts(90, lambda now_us: now_us - 400_000 * select_gateways(20 * (now_us < 60e6)))
    assert (ages_us[:1200] > 0).mean() < 0.06
    assert lags_us.max() < 700_000
    assert lags_us[-1] == 0


def test_the_extra_lag_is_bounded():
    lags_us, _ = simulate_attempts(10, lambda now_us: now_us - 4_000_000 * select_gateways(100))
    assert lags_us.max() == MAX_EXTRA_LAG_US


@pytest.mark.parametrize(
    "get_reported_until_us",
    [
        lambda now_us: np.where(select_gateways(100), min(now_us, 3_000_000), now_us),
        lambda now_us: now_us - 1_000_000 * select_gateways(6),
        lambda now_us: now_us - 200_000 * select_gateways(100 * (3e6 < now_us < 3.6e6)),
    ],
    ids=["outage", "few_slow_clocks", "short_delay"],
)
def test_the_as_of_time_does_not_wait_for(get_reported_until_us):
    assert not simulate_attempts(10, get_reported_until_us)[0].any()
