"""Replay's rate on a model of a cluster whose versions age with it, while no delay on the log node grows."""

import msgspec
import numpy as np
import pytest

from gridtwin.ingest.replay_rate import MIN_REPLAY_RATE, ReplayRate
from gridtwin.protocol.ingest import PublicationDelay


def run_replay(rate, get_age_s, jitter=0.0, is_replaying=True, duration_s=120):
    """Return the mean rate and the mean age of the second half."""
    generator, rows = np.random.default_rng(1), []
    for interval in range(5 * duration_s):
        rows.append((rate.readings_per_s, age_s := get_age_s(rate.readings_per_s * is_replaying)))
        if interval % 2 and age_s is not None:
            rate.record_publication_delay(0.01, age_s * generator.lognormal(0, jitter))
        rate.adjust_rate(is_replaying)
    return np.array(rows[len(rows) // 2 :], float).mean(axis=0)


@pytest.mark.parametrize("jitter", [0.0, 0.12])
@pytest.mark.parametrize("spare_readings_per_s", [0.1e6, 2e6])
def test_replay_adds_little_to_the_age_of_versions(spare_readings_per_s, jitter):
    def get_age_s(readings_per_s):
        return 0.24 * max(readings_per_s / spare_readings_per_s, 1) ** 0.4

    rate = ReplayRate()
    run_replay(rate, get_age_s, jitter, is_replaying=False)
    readings_per_s, age_s = run_replay(rate, get_age_s, jitter)
    assert readings_per_s > 0.6 * spare_readings_per_s
    assert age_s < 1.15 * get_age_s(0)


def test_the_first_versions_of_a_cluster_do_not_raise_the_limit():
    rate = ReplayRate()
    run_replay(rate, lambda _: 1.5, is_replaying=False, duration_s=2)
    run_replay(rate, lambda _: 0.24, 0.12, is_replaying=False, duration_s=25)
    assert run_replay(rate, lambda rate: 0.24 + rate * 2e-7, 0.12, duration_s=30)[1] < 1.15 * 0.24


@pytest.mark.parametrize(("earlier_s", "later_s", "jitter"), [(0.6, 0.6, 0.4), (0.17, 0.4, 0.1), (0.17, None, 0.0)])
def test_replay_is_not_blamed_for_jitter_a_storm_or_a_lack_of_versions(earlier_s, later_s, jitter):
    rate = ReplayRate()
    run_replay(rate, lambda _: earlier_s, jitter, is_replaying=False)
    run_replay(rate, lambda _: 3.0, duration_s=2)
    assert run_replay(rate, lambda _: later_s, jitter)[0] > MIN_REPLAY_RATE


def test_the_notice_is_compatible_with_that_of_release_0_5_0():
    class ReleasedNotice(msgspec.Struct, array_like=True):
        delay_s: float

    assert msgspec.msgpack.decode(msgspec.msgpack.encode(PublicationDelay(1, 2)), type=ReleasedNotice).delay_s == 1
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(ReleasedNotice(1)), type=PublicationDelay).version_age_s == 0
