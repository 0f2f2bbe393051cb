import numpy as np
import pytest

from gridtwin.model.gateways import GatewayMonitor, GatewayStatus

START_US = 1_800_000_000_000_000


def list_statuses(interval_s, is_declared, outage_s=np.inf, step_us=100_000):
    """Return the times and statuses of 20 s. Flushes take 300 ms, and stop at `outage_s`."""
    monitor = GatewayMonitor(np.array([interval_s if is_declared else np.nan]))
    times_us, statuses = np.arange(1_000_000, 21_000_000, step_us), []
    for time_us in times_us.tolist():
        until_us = min(time_us - 180_000, outage_s * 1e6) // (interval_s * 1e6) * interval_s * 1e6
        monitor.update_status(START_US + time_us, np.array([round(time_us - until_us)]))
        statuses.append(monitor.status[0])
    return times_us / 1e6, np.array(statuses)


@pytest.mark.parametrize("step_us", [30_000, 700_000])
@pytest.mark.parametrize("is_declared", [True, False])
@pytest.mark.parametrize("interval_s", [0.1, 0.5, 2.0])
def test_a_punctual_gateway_is_always_current(interval_s, is_declared, step_us):
    assert not list_statuses(interval_s, is_declared, step_us=step_us)[1].any()


@pytest.mark.parametrize("is_declared", [True, False])
@pytest.mark.parametrize("interval_s", [0.1, 2.0])
def test_statuses_count_from_the_flush_that_is_missed(interval_s, is_declared):
    times_s, statuses = list_statuses(interval_s, is_declared, outage_s=10)
    assert (np.diff(statuses.astype(int)) >= 0).all()
    first_times_s = [times_s[statuses == status][0] - 10 for status in list(GatewayStatus)[1:]]
    assert first_times_s == pytest.approx([interval_s + 0.35, interval_s + 1, 5], abs=0.11)


def test_a_stall_of_the_caller_does_not_count_as_a_flush_interval():
    monitor = GatewayMonitor(np.array([np.nan]))
    for time_us in [*range(0, 5_000_000, 100_000), 6_500_000, 6_600_000]:
        monitor.update_status(START_US + time_us, np.array([0]))
    assert monitor.interval_us.tolist() == [100_000]
