import itertools
from types import SimpleNamespace

import pytest

from gridtwin.telemetry import scan_pacing
from gridtwin.telemetry.scan_pacing import ScanPacer


@pytest.mark.parametrize("has_live_traffic", [False, True])
def test_a_long_scan_yields_the_cpu_only_beside_live_traffic(monkeypatch, has_live_traffic):
    delays_s, cpu_times_s = [], itertools.count(step=0.01)
    monkeypatch.setattr(scan_pacing, "time", SimpleNamespace(thread_time=cpu_times_s.__next__, sleep=delays_s.append))
    entries = ScanPacer(lambda: has_live_traffic).pace_entries(range(1000))
    assert list(itertools.islice(entries, 20)) == list(range(20))
    assert not delays_s
    assert list(entries) == list(range(20, 1000))
    assert bool(delays_s) == has_live_traffic
