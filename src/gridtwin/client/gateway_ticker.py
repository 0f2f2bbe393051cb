"""One timer for all gateway clients of an event loop, so that a process can run thousands."""

import asyncio
import math
import time
from array import array
from collections.abc import Callable

TICK_INTERVAL_S = 0.04

TickHandler = Callable[[float, float], None]
"""Gets the monotonic time, and by how much the process is late with this tick."""


class _Ticker:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.handlers: dict[int, TickHandler] = {}
        self.due_times_s = array("d")
        """By the keys of `handlers`. A tick thus touches no object of a client that is not due."""
        self.free_indexes: list[int] = []
        self._loop = loop
        self._tick_time_s = time.monotonic()
        loop.call_later(TICK_INTERVAL_S, self._handle_tick)

    def _handle_tick(self) -> None:
        if not self.handlers:
            del _tickers[self._loop]
            return
        self._loop.call_later(TICK_INTERVAL_S, self._handle_tick)
        now_s = time.monotonic()
        lag_s, self._tick_time_s = max(0.0, now_s - self._tick_time_s - TICK_INTERVAL_S), now_s
        for index, due_s in enumerate(self.due_times_s):
            if due_s <= now_s:
                self.handlers[index](now_s, lag_s)


_tickers: dict[asyncio.AbstractEventLoop, _Ticker] = {}


class TickTimer:
    """While it runs, it calls `handler` at each tick from its due time on."""

    __slots__ = ("_due_times_s", "_handler", "_index", "_ticker")

    def __init__(self, handler: TickHandler) -> None:
        self._handler = handler
        self._ticker: _Ticker | None = None
        self._due_times_s, self._index = array("d", [0.0]), 0

    def set_due_time(self, due_s: float) -> None:
        self._due_times_s[self._index] = due_s

    def start(self) -> None:
        loop = asyncio.get_running_loop()
        self._ticker = ticker = _tickers[loop] = _tickers.get(loop) or _Ticker(loop)
        if not ticker.free_indexes:
            ticker.free_indexes.append(len(ticker.due_times_s))
            ticker.due_times_s.append(0.0)
        self._due_times_s, self._index = ticker.due_times_s, ticker.free_indexes.pop()
        ticker.handlers[self._index] = self._handler
        self.set_due_time(0.0)

    def stop(self) -> None:
        if (ticker := self._ticker) is not None:
            self.set_due_time(math.inf)
            del ticker.handlers[self._index]
            ticker.free_indexes.append(self._index)
            self._ticker, self._due_times_s, self._index = None, array("d", [0.0]), 0
