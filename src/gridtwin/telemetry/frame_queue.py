"""Holds requests for frames until the watermark reaches their as-of time, and then releases them one at a time."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

CHECK_INTERVAL_S = 0.004
"""Between entries, since the watermark also follows the clock, and advances when a silent gateway is given up."""
RELEASE_PASS_COUNT = 3
"""The passes of the event loop from the release of a request until its response is written."""


class _Waiter(NamedTuple):
    rank: float
    as_of_us: int
    deadline_s: float


class FrameQueue:
    """Each response leaves before the next is built, so its worker loads it meanwhile, and the log waits less."""

    def __init__(
        self, get_watermark_us: Callable[[], int], handle_wait: Callable[[int], None] = lambda _: None
    ) -> None:
        """`handle_wait` gets the watermark after each check that finds waiting requests, and none that is ready."""
        self._handle_wait = handle_wait
        self._get_watermark_us = get_watermark_us
        self._waiters: dict[asyncio.Future[None], _Waiter] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._is_check_scheduled = False

    @property
    def has_waiters(self) -> bool:
        return bool(self._waiters)

    async def wait_for_turn(self, as_of_us: int, max_wait_s: float, rank: float) -> None:
        """Return once the watermark has reached `as_of_us`, or after `max_wait_s`. The lowest `rank` goes first."""
        loop = asyncio.get_running_loop()
        future = loop.create_future()
        self._waiters[future] = _Waiter(rank, as_of_us, loop.time() + max_wait_s)
        self.schedule_check()
        try:
            await future
        finally:
            del self._waiters[future]

    def schedule_check(self, pass_count: int = 1) -> None:
        """Call this when the watermark may have advanced."""
        if self._waiters and not self._is_check_scheduled:
            self._is_check_scheduled = True
            asyncio.get_running_loop().call_soon(self._release_next, pass_count - 1)

    def _release_next(self, remaining_pass_count: int) -> None:
        self._is_check_scheduled = False
        if remaining_pass_count:
            self.schedule_check(remaining_pass_count)
            return
        if self._timer is not None:
            self._timer.cancel()
        loop, watermark_us = asyncio.get_running_loop(), self._get_watermark_us()
        ready = [
            future
            for future, waiter in self._waiters.items()
            if not future.done() and (waiter.as_of_us <= watermark_us or waiter.deadline_s <= loop.time())
        ]
        if ready:
            min(ready, key=self._waiters.__getitem__).set_result(None)
            self.schedule_check(RELEASE_PASS_COUNT)
        else:
            self._timer = loop.call_later(CHECK_INTERVAL_S, self.schedule_check)
            self._handle_wait(watermark_us)
