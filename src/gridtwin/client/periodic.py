"""Timers that keep their phase."""

import asyncio
from collections.abc import Callable

TIMER_RESOLUTION_S = 0.001
"""A timer of uvloop can fire this much early."""


def call_at_next_period(start_s: float, period_s: float, callback: Callable[[], None]) -> asyncio.TimerHandle:
    """Schedule `callback` for the next multiple of `period_s` after the loop time `start_s`.

    Timers that restart from their own firing time merge whenever the loop is late, until all of them fire at once.
    """
    loop = asyncio.get_running_loop()
    delay_s = period_s - (loop.time() - start_s) % period_s
    return loop.call_later(delay_s if delay_s > TIMER_RESOLUTION_S else delay_s + period_s, callback)
