"""One timer for all gateway clients of an event loop, so that a process can run thousands."""

import asyncio
import time
from typing import Protocol

TICK_INTERVAL_S = 0.04


class TickReceiver(Protocol):
    def handle_tick(self, now_s: float, lag_s: float) -> None: ...


class Ticker:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.receivers: set[TickReceiver] = set()
        self._loop = loop
        self._tick_time_s = time.monotonic()
        loop.call_later(TICK_INTERVAL_S, self._handle_tick)

    def _handle_tick(self) -> None:
        if not self.receivers:
            del _tickers[self._loop]
            return
        self._loop.call_later(TICK_INTERVAL_S, self._handle_tick)
        now_s = time.monotonic()
        lag_s, self._tick_time_s = max(0.0, now_s - self._tick_time_s - TICK_INTERVAL_S), now_s
        for receiver in tuple(self.receivers):
            receiver.handle_tick(now_s, lag_s)


_tickers: dict[asyncio.AbstractEventLoop, Ticker] = {}


def get_ticker(loop: asyncio.AbstractEventLoop) -> Ticker:
    """The result stops at its first tick without receivers."""
    _tickers[loop] = _tickers.get(loop) or Ticker(loop)
    return _tickers[loop]
