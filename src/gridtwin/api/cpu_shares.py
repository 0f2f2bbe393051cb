"""Shares an API node's event loop between people, by the CPU time that their requests and sockets take.

Limits on counts cannot do this: the cost of a request or an update varies a thousandfold with what it asks for.
See journal/client-isolation.md.
"""

import asyncio
import time
import types
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar

from gridtwin.runtime.rate_limits import RateLimit, TokenBucket

Result = TypeVar("Result")


class CpuShare:
    """One person's share for one kind of work. It applies only while `is_contended`, so that idle time is usable."""

    def __init__(self, limit: RateLimit, is_contended: Callable[[], bool]) -> None:
        self._bucket = TokenBucket(limit)
        self._is_contended = is_contended
        self._turn = asyncio.Lock()
        self._is_in_debt = False

    async def wait_for_turn(self) -> None:
        """Return at once unless the share is used up. Waiters then continue one at a time, in order."""
        if self._is_in_debt or self._turn.locked():
            async with self._turn:
                await asyncio.sleep(0)  # The previous waiter's work is charged by now.
                while (wait_s := self._bucket.reserve_tokens(0)) > 0:
                    await asyncio.sleep(max(wait_s, 0.001))
                self._is_in_debt = False

    async def run_metered(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        """Run `coroutine`, and charge the CPU time of its steps."""
        return await self._drive_coroutine(coroutine)

    @types.coroutine
    def _drive_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Generator[Any, None, Result]:
        error: BaseException | None = None
        while True:
            start_s = time.thread_time()
            try:
                future = coroutine.send(None) if error is None else coroutine.throw(error)
            except StopIteration as stop:
                result: Result = stop.value
                return result
            finally:
                self._charge_time(time.thread_time() - start_s)
            try:
                error = None
                yield future
            except BaseException as thrown:
                error = thrown

    def _charge_time(self, cpu_s: float) -> None:
        if self._is_contended():
            self._is_in_debt = self._bucket.reserve_tokens(cpu_s) > 0
