"""Spaces the what-if requests that an API node processes, because each one reads or writes the metadata store."""

import asyncio
import time
from collections.abc import Callable
from weakref import WeakValueDictionary


class RequestPacer:
    """Admits one request per `interval_s`, and the owners in turn."""

    def __init__(self, interval_s: float) -> None:
        self._interval_s = interval_s
        self._next_admission_s = 0.0
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def wait_for_admission(self, owner: str, require_connection: Callable[[], None]) -> None:
        """`require_connection` raises if the client has abandoned its request, which then delays no other."""
        async with self._locks.setdefault(owner, asyncio.Lock()):
            require_connection()
            now_s = time.monotonic()
            admission_s = max(now_s, self._next_admission_s)
            self._next_admission_s = admission_s + self._interval_s
            await asyncio.sleep(admission_s - now_s)
