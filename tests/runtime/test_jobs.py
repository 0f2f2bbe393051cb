import asyncio
import errno
import os
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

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


async def test_a_job_does_not_wait_for_the_default_thread_pool(create_process):
    loop, is_released = asyncio.get_running_loop(), threading.Event()
    loop.set_default_executor(ThreadPoolExecutor(1))
    blocker = loop.run_in_executor(None, is_released.wait)
    try:
        assert await create_process().run_job("b'done'") == b"done"
    finally:
        is_released.set()
        await blocker


async def test_a_child_that_cannot_start_fails_only_its_job(create_process, monkeypatch):
    def refuse_process(*_, **__):
        raise OSError(errno.ENOMEM, "Cannot allocate memory")

    process = create_process()
    with monkeypatch.context() as patch:
        patch.setattr(jobs.subprocess, "Popen", refuse_process)
        with pytest.raises(UnavailableError, match="cannot start"):
            await process.run_job("b'done'")
    assert await process.run_job("b'done'") == b"done"
