import os
import signal
import sys

import psutil
import pytest

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.runtime import jobs

CHILD = """
import os, time
from gridtwin.errors import InvalidInputError
from gridtwin.runtime.jobs import serve_jobs

def compute(duration_s):
    end_s = time.monotonic() + duration_s
    while time.monotonic() < end_s:
        pass
    return b"computed"

def refuse():
    raise InvalidInputError("refused")

serve_jobs(str, lambda code: eval(code) or b"")
"""


@pytest.fixture
def create_process(monkeypatch):
    monkeypatch.setattr(jobs, "SAMPLE_INTERVAL_S", 0.05)
    monkeypatch.setattr(jobs, "HANG_TIMEOUT_S", 0.5)
    processes = []

    def create(timeout_s=300.0, max_sleep_s=0.5):
        processes.append(jobs.JobProcess("test", [sys.executable, "-c", CHILD], timeout_s, max_sleep_s=max_sleep_s))
        return processes[-1]

    yield create
    for process in processes:
        process.stop()


async def test_a_job_that_works_or_fails_keeps_its_process(create_process):
    process = create_process()
    assert await process.run_job("print('noise') or bytes(5_000_000)") == bytes(5_000_000)
    pid = process.pid
    with pytest.raises(InvalidInputError, match="refused"):
        await process.run_job("refuse()")
    assert (await process.run_job("compute(1.5)"), process.pid) == (b"computed", pid)


@pytest.mark.parametrize(
    ("code", "options", "expected_message"),
    [
        ("time.sleep(600)", {}, "no progress"),
        (f"os.kill(os.getpid(), {signal.SIGSTOP.value})", {"max_sleep_s": 600}, "no progress"),
        ("os._exit(3)", {}, "exited"),
        ("1 / 0", {}, "exited"),
    ],
)
async def test_a_failed_child_is_replaced(create_process, code, options, expected_message):
    """A28."""
    process = create_process(**options)
    child = psutil.Process(int(await process.run_job("b'%d' % os.getpid()")))
    with pytest.raises(UnavailableError, match=expected_message):
        await process.run_job(code)
    assert await process.run_job("b'next'") == b"next"
    assert child.pid != process.pid != os.getpid()
    assert not psutil.wait_procs([child], 60)[1]


async def test_an_endless_job_ends_at_its_timeout(create_process):
    with pytest.raises(UnavailableError, match="timeout_s=1"):
        await create_process(timeout_s=1.0).run_job("compute(600)")
