"""Admits an API node's what-if requests in batches, because each one reads or writes the metadata store.

The requests of one batch share their reads; see `batched_reads`.
"""

import asyncio
from collections import deque
from collections.abc import Callable

from gridtwin.runtime.rate_limits import RateLimit, TokenBucket

BATCH_INTERVAL_S = 0.25
PROMPT_REQUESTS = RateLimit("prompt_what_if_requests", 2, 5)
"""Up to this, a request that arrives alone waits for no batch."""

_Waiter = tuple[asyncio.Future[None], Callable[[], None]]


class RequestPacer:
    """Admits `batch_size` requests per BATCH_INTERVAL_S, and the owners in turn."""

    def __init__(self, batch_size: int) -> None:
        self._batch_size = batch_size
        self._bucket = TokenBucket(PROMPT_REQUESTS)
        self._prompt_lock = asyncio.Lock()
        self._waiters: dict[str, deque[_Waiter]] = {}

    async def wait_for_admission(self, owner: str, require_connection: Callable[[], None]) -> None:
        """`require_connection` raises if the client has abandoned its request, which then delays no other."""
        loop = asyncio.get_running_loop()
        if not self._waiters:
            if self._bucket.reserve_tokens(1) == 0 and not self._prompt_lock.locked():
                async with self._prompt_lock:
                    await asyncio.sleep(0)
                return require_connection()
            self._bucket.return_tokens(1)
            loop.call_later(BATCH_INTERVAL_S, self._admit_batch)
        future: asyncio.Future[None] = loop.create_future()
        self._waiters.setdefault(owner, deque()).append((future, require_connection))
        return await future

    def _admit_batch(self) -> None:
        count = 0
        while self._waiters and count < self._batch_size:
            waiters = self._waiters.pop(owner := next(iter(self._waiters)))
            future, require_connection = waiters.popleft()
            if waiters:
                self._waiters[owner] = waiters
            if future.done():
                continue
            try:
                require_connection()
            except Exception as error:
                future.set_exception(error)
            else:
                future.set_result(None)
                count += 1
        if self._waiters:
            asyncio.get_running_loop().call_later(BATCH_INTERVAL_S, self._admit_batch)
