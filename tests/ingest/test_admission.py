from collections import Counter

import numpy as np

from gridtwin.ingest import admission as limits
from gridtwin.ingest.admission import Admission, ReplayRate
from gridtwin.ingest.server import count_readings_until_completion
from gridtwin.ingest.validation import RESULT_DTYPE, Verdict


def admit_batch(admission, gateway, reading_count, verdict=Verdict.LIVE, pending_bytes=0):
    results = np.zeros(1, RESULT_DTYPE)
    results["gateway_index"], results["verdict"] = gateway, verdict
    results["reading_count"], results["size"] = reading_count, 10 * reading_count
    admission.admit_batches(results, pending_bytes, 0)
    return results["verdict"][0] == verdict


def test_heavy_gateways_are_refused_first():
    admission = Admission(3)
    for gateway, reading_count in enumerate((60_000, 100, 100)):
        admit_batch(admission, gateway, reading_count)
    admission.advance_time(1.0)
    assert not admit_batch(admission, 0, 100, pending_bytes=limits.HEAVY_PENDING_BYTES)
    assert admit_batch(admission, 1, 100, pending_bytes=limits.HEAVY_PENDING_BYTES)
    assert not admit_batch(admission, 1, 100, pending_bytes=limits.MAX_PENDING_BYTES)


def test_replay_is_shared_equally_whatever_the_batch_size_and_the_compliance():
    """Gateway 0 always sends the largest batch on any credit, and gateway 1 also sends without credit."""
    admission = Admission(200)
    replayed = Counter()
    for gateway in range(200):
        admission.waiters[gateway] = (gateway, 10**9)
    for _ in range(2000):
        admission.advance_time(0.02)
        for gateway, credit in list(admission.grant_credits(0)):
            reading_count = 65_536 if gateway == 0 else credit
            replayed[gateway] += reading_count * admit_batch(admission, gateway, reading_count, Verdict.REPLAY)
            admission.waiters[gateway] = (gateway, 10**9)
        replayed[1] += 4096 * admit_batch(admission, 1, 4096, Verdict.REPLAY)
    assert len(replayed) == 200
    assert max(replayed.values()) < 1.25 * min(replayed.values())


def test_the_replay_rate_settles_below_the_capacity_at_which_live_commits_slow_down():
    rate, history = ReplayRate(), []
    for step in range(400):
        rate.record_live_delay(0.1 if rate.readings_per_s > 2e6 else 0.004)
        rate.adjust_rate(is_replaying=step > 20)
        history.append(rate.readings_per_s)
    assert 1.2e6 < np.mean(history[200:]) < 2e6


def test_a_short_backlog_is_expected_to_complete_first():
    assert count_readings_until_completion(np.array([10.0, 0, 100, 10])).tolist() == [30, 0, 120, 30]


def test_a_standing_queue_lowers_the_limits_and_a_burst_does_not():
    admission, pending_bytes = Admission(1), limits.HEAVY_PENDING_BYTES - 1
    admission.record_pending(pending_bytes, 5.0)
    assert admit_batch(admission, 0, 100, pending_bytes=pending_bytes)
    for _ in range(100):
        admission.record_pending(pending_bytes, 0.02)
    assert not admit_batch(admission, 0, 100, pending_bytes=pending_bytes)
    for _ in range(200):
        admission.record_pending(0, 0.02)
    assert admit_batch(admission, 0, 100, pending_bytes=pending_bytes)


def test_slow_rounds_refuse_only_large_batches_of_heavy_gateways_and_one_pause_refuses_nothing():
    admission = Admission(2)
    admission.gateways["usage_bytes"] = 1e9, 1e3
    admission.advance_time(1.0)

    admission.record_group(2.0, 2.0)
    assert not admission.must_refuse_large_batch(0, 2.0)
    for _ in range(20):
        admission.record_group(0.2, 0.02)
    assert admission.must_refuse_large_batch(0, 0.2)
    assert not admission.must_refuse_large_batch(0, 0.01)
    assert not admission.must_refuse_large_batch(1, 0.2)


def test_a_low_replay_rate_compiles_no_kernel_while_batches_wait():
    admission = Admission(3)
    admit_batch(admission, 0, 10)
    signatures = list(limits._admit_batches.signatures)
    admission.replay_rate.readings_per_s = 1000.0
    admission.advance_time(0.01)
    admit_batch(admission, 0, 10)
    assert limits._admit_batches.signatures == signatures
