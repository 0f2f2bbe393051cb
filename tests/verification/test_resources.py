"""The accounting of the server processes' CPU time and memory."""

import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.verification.check_servers import GIB, check_servers
from gridtwin.verification.resources import UsageLog, get_sample_times_us, sample_processes
from gridtwin.verification.summary import Findings

NODE_SCRIPT = """
import subprocess, sys
input()
subprocess.run([sys.executable, "-c", "import time\\nwhile time.process_time() < 0.5: pass"])
print(flush=True)
input()
"""


def test_child_process_that_exits_between_samples_is_counted():
    log, nodes = UsageLog(["whatif-0"], ["whatif"]), [SimpleNamespace(name="whatif-0")]
    with subprocess.Popen(
        [sys.executable, "-c", NODE_SCRIPT], 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as node:
        sample_processes(log, nodes, {"whatif-0": node.pid})
        node.stdin.write(b"\n")
        node.stdout.readline()
        sample_processes(log, nodes, {"whatif-0": node.pid})
        node.stdin.write(b"\n")
    sample_processes(log, nodes, {})
    before_s, after_s, exited_s = log.build_record(Findings()).usage["cpu_s"]
    assert after_s - before_s >= 0.45
    assert exited_s == after_s


def test_memory_growth_ignores_the_first_half_and_single_peaks(simulation):
    log, findings = UsageLog(["log-0", "worker-0"], ["log", "worker"]), Findings()
    times_us = get_sample_times_us(simulation, 1_000_000)
    for second, time_us in enumerate(times_us):
        worker_gib = np.minimum(0.1 * second, 0.5) + (time_us == times_us[-1])
        log.add_sample(time_us, "log-0", {0: (second, 0.25 * second)}, round(0.01 * second * GIB))
        log.add_sample(time_us, "worker-0", {0: (second, 0.0)}, round(worker_gib * GIB))
    check_servers(simulation, log.build_record(Findings()), findings)
    growths = [findings.maxima[f"{name}_memory_growth_gib_per_min"] for name in ("role_log", "role_worker", "server")]
    assert growths == pytest.approx([0.6, 0.0, 0.6], abs=1e-3)
    assert (findings.sums["server_cores"], findings.sums["compaction_cores"]) == pytest.approx((2.0, 0.25))
