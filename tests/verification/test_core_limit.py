import os
import subprocess
import sys

import numpy as np
import pytest

from gridtwin.simulator.scenario import CoreLimitSpec
from gridtwin.verification.cpu_faults import confine_processes
from gridtwin.verification.histogram import build_histogram
from gridtwin.verification.report import measure_recovery_s

PROGRAM = """
import subprocess, sys, threading
child = subprocess.Popen(["cat"])
thread = threading.Thread(target=child.wait)
thread.start()
print(child.pid, thread.native_id, flush=True)
"""


def test_a_core_limit_confines_threads_and_children_until_it_ends():
    all_cores = os.sched_getaffinity(0)
    with subprocess.Popen([sys.executable, "-c", PROGRAM], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        thread_ids = [process.pid, *map(int, process.stdout.readline().split())]
        with confine_processes(lambda: [process.pid], 1):
            assert [os.sched_getaffinity(item) for item in thread_ids] == [{min(all_cores)}] * 3
            assert os.sched_getaffinity(0) == all_cores
        assert [os.sched_getaffinity(item) for item in thread_ids] == [all_cores] * 3


@pytest.mark.parametrize(("slow_until_s", "expected_s"), [(25, 0), (37, 10), (45, 1e6)])
def test_recovery_ends_when_the_median_freshness_has_returned(slow_until_s, expected_s):
    seconds = np.arange(45)
    latency_ms = np.where((seconds >= 10) & (seconds < slow_until_s), 900.0, 400.0)
    limit = CoreLimitSpec(core_count=12, start_s=10, duration_s=15)
    assert measure_recovery_s(build_histogram(latency_ms, seconds, 45), limit) == expected_s
