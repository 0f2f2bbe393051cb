"""Shares an API node's event loop between people, by the CPU time that their requests and sockets take.

Limits on counts cannot do this: the cost of a request or an update varies a thousandfold with what it asks for.
See journal/client-isolation.md.
"""

import asyncio
import contextlib
import time
import types
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine, Generator, Iterator
from typing import Any, TypeVar

from aiohttp import web

from gridtwin.api.limits import MAX_SCANS_PER_PERSON
from gridtwin.errors import UnavailableError
from gridtwin.runtime.rate_limits import RateLimit, RateLimitedError, TokenBucket

MIN_SLEEP_S = 0.001
"""The resolution of the event loop's timers."""
DISCONNECTION_POLL_INTERVAL_S = 0.1

Result = TypeVar("Result")


@contextlib.asynccontextmanager
async def _end_on_disconnection(request: web.Request) -> AsyncIterator[None]:
    """aiohttp can cancel only every handler with its connection, which would also interrupt writes."""
    loop = asyncio.get_running_loop()
    timer: asyncio.Handle

    def check_connection() -> None:
        nonlocal timer
        if request.transport is None:
            timeout.reschedule(loop.time())
        else:
            timer = loop.call_later(DISCONNECTION_POLL_INTERVAL_S, check_connection)

    timer = loop.call_soon(check_connection)
    try:
        async with asyncio.timeout(None) as timeout:
            yield
    except TimeoutError as error:
        raise UnavailableError("the client has disconnected") from error
    finally:
        timer.cancel()


class _Share:
    def __init__(self, limit: RateLimit) -> None:
        self.bucket = TokenBucket(limit)
        self.is_in_debt = False
        self.turn = asyncio.Lock()

    @property
    def must_wait(self) -> bool:
        return self.is_in_debt or self.turn.locked()

    async def wait_for_turn(self) -> None:
        async with self.turn:
            while (wait_s := self.bucket.reserve_tokens(0)) > 0:
                await asyncio.sleep(max(wait_s, MIN_SLEEP_S))


class CpuShares:
    """A share applies only while another person has a subscription here, so that idle time can be used."""

    def __init__(self) -> None:
        self._shares: dict[tuple[str, RateLimit], _Share] = {}
        self._socket_counts: Counter[str] = Counter()
        self._scan_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._scan_counts: Counter[str] = Counter()

    @contextlib.contextmanager
    def track_socket(self, name: str) -> Iterator[None]:
        self._socket_counts[name] += 1
        try:
            yield
        finally:
            self._socket_counts -= Counter([name])

    @contextlib.asynccontextmanager
    async def take_scan_turn(self, name: str, request: web.Request) -> AsyncIterator[None]:
        """Admit one scan of the log at a time for person `name`, so that the log nodes' queues stay open to others.

        The wait and the scan end with an UnavailableError once the client of `request` has disconnected.
        """
        if self._scan_counts[name] >= MAX_SCANS_PER_PERSON:
            raise RateLimitedError(f"name={name!r} has the limit of {MAX_SCANS_PER_PERSON} waiting scans", 1.0)
        self._scan_counts[name] += 1
        try:
            async with (
                _end_on_disconnection(request),
                self._scan_locks[name] if self._is_contended(name) else contextlib.nullcontext(),
            ):
                yield
        finally:
            self._scan_counts -= Counter([name])

    async def wait_for_write(self, name: str, limit: RateLimit) -> None:
        """Spread a burst of person `name`'s writes, whose syncs queue on the disks ahead of each version's."""
        if self._is_contended(name):
            await asyncio.sleep(self._get_share(name, limit).bucket.reserve_tokens(1))

    def _get_share(self, name: str, limit: RateLimit) -> _Share:
        return self._shares.get((name, limit)) or self._shares.setdefault((name, limit), _Share(limit))

    def _is_contended(self, name: str) -> bool:
        return len(self._socket_counts) > (name in self._socket_counts)

    async def run_in_share(self, name: str, limit: RateLimit, run: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        """Await `run()`, delaying each of its steps while person `name` has used more CPU time than `limit`."""
        return await self._drive_coroutine(name, self._get_share(name, limit), run())

    def call_in_share(self, name: str, limit: RateLimit, function: Callable[[], None]) -> bool:
        """Call `function` at the expense of person `name`, and return True, unless it would have to wait."""
        share = self._get_share(name, limit)
        if share.must_wait:
            return False
        start_s = time.thread_time()
        function()
        self._charge_share(name, share, start_s)
        return True

    def _charge_share(self, name: str, share: _Share, start_s: float) -> None:
        share.is_in_debt = self._is_contended(name) and share.bucket.reserve_tokens(time.thread_time() - start_s) > 0

    @types.coroutine
    def _drive_coroutine(
        self, name: str, share: _Share, coroutine: Coroutine[Any, Any, Result]
    ) -> Generator[Any, None, Result]:
        awaited: list[Any] = []  # What the last step yielded to the event loop.
        while True:
            error: BaseException | None = None
            try:
                yield from awaited
                if share.must_wait:
                    yield from share.wait_for_turn().__await__()
            except BaseException as thrown:
                error = thrown
            start_s = time.thread_time()
            try:
                awaited = [coroutine.send(None) if error is None else coroutine.throw(error)]
            except StopIteration as stop:
                result: Result = stop.value
                return result
            finally:
                self._charge_share(name, share, start_s)


CPU_SHARES_KEY = web.AppKey("cpu_shares", CpuShares)
