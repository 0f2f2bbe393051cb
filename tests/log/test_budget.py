import asyncio
import threading
import time

import numpy as np
import pytest

from gridtwin.ingest.replay_rate import ReplayRate
from gridtwin.log.budget import CONTROL_INTERVAL_S, MIN_BYTES_PER_S, DiskBudget, RateController, pace_io
from gridtwin.log.entries import StreamKind
from tests.log.harness import LogCluster, wait_until

NAMES = ("a0", "b0", "c0")


def simulate_disk(controllers, capacity, live_rate, base_latency_s, duration_s, start_times_s=None):
    """Every node uses its whole budget. Return the sync latencies and each node's rates over the last half."""
    queued_bytes, latencies_s, rates = 0.0, [], []
    for step in range(round(duration_s / CONTROL_INTERVAL_S)):
        is_active = step * CONTROL_INTERVAL_S >= np.array(start_times_s or [1.0] * len(controllers))
        rates.append(is_active * [controller.bytes_per_s for controller in controllers])
        queued_bytes += (live_rate + rates[-1].sum() - capacity) * CONTROL_INTERVAL_S
        queued_bytes = np.clip(queued_bytes, 0, 16e6)
        latencies_s.append(base_latency_s + queued_bytes / capacity)
        for controller, rate in zip(controllers, rates[-1], strict=True):
            controller.adjust_rate(latencies_s[-1:], rate)
    return np.array(latencies_s[len(rates) // 2 :]), np.array(rates[len(rates) // 2 :])


@pytest.mark.parametrize(
    ("node_count", "capacity", "live_rate", "base_latency_s"),
    [(12, 400e6, 290e6, 0.001), (12, 3e9, 290e6, 0.0005), (1, 100e6, 25e6, 0.03)],
)
def test_nodes_use_most_of_a_disk_that_they_share_and_keep_its_queue_short(
    node_count, capacity, live_rate, base_latency_s
):
    controllers, start_times_s = [RateController() for _ in range(node_count)], range(1, 2 * node_count, 2)
    latencies_s, rates = simulate_disk(controllers, capacity, live_rate, base_latency_s, 400, list(start_times_s))
    assert rates.sum(axis=1).mean() > 0.6 * (capacity - live_rate)
    assert np.percentile(latencies_s, 75) < 1.5 * base_latency_s + 0.005
    assert rates.mean(axis=0).min() > 0.5 * rates.mean()


def test_a_disk_that_live_traffic_saturates_is_never_taken_for_a_slow_one():
    controllers = [RateController()]
    simulate_disk(controllers, 400e6, 100e6, 0.001, 10)
    assert simulate_disk(controllers, 400e6, 410e6, 0.001, 600)[1].max() == MIN_BYTES_PER_S
    assert simulate_disk(controllers, 400e6, 100e6, 0.001, 20)[1].mean() > 150e6


def test_replay_goes_below_its_own_minimum_if_the_disks_have_less():
    rate = ReplayRate()
    rate.max_bytes_per_s = MIN_BYTES_PER_S / 3
    for _ in range(50):
        rate.adjust_rate(is_replaying=True)
    assert 0 < rate.readings_per_s < 100_000


async def test_background_threads_keep_to_the_rate_with_one_chunk_in_flight():
    budget, chunk_lock = DiskBudget(), threading.Lock()

    def transfer_chunks():
        for _ in range(10):
            with pace_io(200_000):
                assert chunk_lock.acquire(blocking=False)
                time.sleep(0)
                chunk_lock.release()

    start_s = time.monotonic()
    await asyncio.gather(*(budget.run_in_thread(transfer_chunks) for _ in range(4)))
    assert time.monotonic() - start_s >= 38 * 200_000 / budget.bytes_per_s
    budget.close()


async def test_slow_syncs_on_one_replica_limit_the_replay_of_all(tmp_path):
    async with LogCluster(tmp_path) as cluster:
        store, write_entries = cluster["c0"].store, cluster["c0"].store.write_entries

        async def append_forever():
            while True:
                await cluster.append("a0", b"reading", 1, StreamKind.LIVE)
                await asyncio.sleep(0.02)

        appends = asyncio.create_task(append_forever())
        await asyncio.sleep(3 * CONTROL_INTERVAL_S)
        store.write_entries = lambda entries: (time.sleep(0.3), write_entries(entries))
        await wait_until(lambda: all(cluster[name].get_replay_bytes_per_s() <= MIN_BYTES_PER_S for name in NAMES))
        del store.write_entries
        await wait_until(lambda: all(cluster[name].get_replay_bytes_per_s() > MIN_BYTES_PER_S for name in NAMES))
        appends.cancel()
