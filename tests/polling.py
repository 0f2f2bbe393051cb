"""Waiting for a condition, with a timeout that a loaded machine does not reach."""

import asyncio
import time

import psutil

from gridtwin.errors import UnavailableError

TIMEOUT_S = 120.0


def wait_until(condition, timeout_s=TIMEOUT_S):
    deadline_s = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline_s, f"the condition is still false after {timeout_s} s"
        time.sleep(0.05)
    return result


async def retry_while_unavailable(operation, *arguments, timeout_s=TIMEOUT_S):
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            return await operation(*arguments)
        except UnavailableError:
            if time.monotonic() > deadline_s:
                raise
            await asyncio.sleep(0.05)


def has_exited(process):
    """An orphan stays a zombie in a container whose first process does not reap it."""
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True
