"""When a log node reads its gateways' sockets."""

import asyncio
import time

from gridtwin.ingest.polling import SocketPoller

EXPEDITED_INTERVAL_S = 0.004
MAX_EXPEDITED_DURATION_S = 0.2
BULK_POLL_INTERVAL_S = 0.002
"""After a large read the sender may be waiting for its window, so the sockets are also read between the rounds."""


class RoundTimer:
    """Rounds follow each other at a fixed interval while there is input. An idle node sleeps until there is some."""

    def __init__(self, interval_s: float) -> None:
        self._interval_s = interval_s
        self.interval_factor = 1.0
        """It does not apply to expedited rounds."""
        self._scheduled_s = time.monotonic()
        self._expedited_until_s = 0.0
        self._wakeup: asyncio.Future[None] | None = None

    def expedite_rounds(self, duration_s: float) -> None:
        until_s = time.monotonic() + min(duration_s, MAX_EXPEDITED_DURATION_S)
        self._expedited_until_s = max(self._expedited_until_s, until_s)
        self.wake_up()

    def is_expedited(self) -> bool:
        return time.monotonic() < self._expedited_until_s

    async def wait_for_round(self, poller: SocketPoller, max_idle_s: float) -> float:
        """Return the monotonic time at which the next round was due. Without input, wait up to `max_idle_s`."""
        if not poller.had_input:
            loop, descriptor = asyncio.get_running_loop(), poller.selector.fileno()
            loop.add_reader(descriptor, self.wake_up)
            try:
                await self._sleep(max_idle_s)
            finally:
                loop.remove_reader(descriptor)
        earliest_s = time.monotonic()
        await asyncio.sleep(0)
        while True:
            now_s, interval_s = time.monotonic(), self.interval_factor * self._interval_s
            if now_s < self._expedited_until_s:
                earliest_s = max(earliest_s, min(now_s, self._scheduled_s + interval_s))
                interval_s = min(self._interval_s, EXPEDITED_INTERVAL_S)
            due_s = max(self._scheduled_s + interval_s, earliest_s)
            if due_s - now_s < 0.0005:  # The event loop's timers have a resolution of 1 ms.
                self._scheduled_s = due_s
                return due_s
            if poller.had_bulk_input and due_s - now_s > 2 * BULK_POLL_INTERVAL_S:
                await self._sleep(BULK_POLL_INTERVAL_S)
                await poller.read_sockets(now_s)
            else:
                await self._sleep(due_s - now_s)

    async def _sleep(self, duration_s: float) -> None:
        loop = asyncio.get_running_loop()
        self._wakeup = loop.create_future()
        timer = loop.call_later(duration_s, self.wake_up)
        try:
            await self._wakeup
        finally:
            timer.cancel()

    def wake_up(self) -> None:
        """End the wait for input. The next round still keeps its interval."""
        if self._wakeup is not None and not self._wakeup.done():
            self._wakeup.set_result(None)
