"""The parallel compilation must learn the signatures that the estimator really uses."""

import subprocess
import sys

SCRIPT = """
from gridtwin.estimation.compilation import record_signatures
from gridtwin.estimation.warmup import call_kernels

recorded = record_signatures(call_kernels)
assert len(recorded) > 50 and not any(kernel.signatures for kernel in recorded)
call_kernels()
assert all(kernel.signatures in ([], [signature]) for kernel, signature in recorded.items())
assert sum(bool(kernel.signatures) for kernel in recorded) > 50
"""


def test_recorded_signatures_equal_those_of_a_real_run():
    # Kernels are bound at their first call, so this needs a new process.
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
