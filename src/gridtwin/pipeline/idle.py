"""Runs work in the time in which the event loop has nothing else to do."""

import asyncio
import time
from collections.abc import Callable

import structlog

IDLE_PASS_COUNT = 8
"""A message passes through fewer callbacks than this before it is answered, or starts a long computation."""
MAX_IDLE_DURATION_S = 0.0005
"""That many passes of an idle loop take a tenth of this."""

logger = structlog.get_logger()


class IdleRunner:
    """Calls `run_step` whenever the loop is idle, until it returns False. A message waits for at most one step."""

    def __init__(self, run_step: Callable[[], bool]) -> None:
        self._run_step = run_step
        self._task: asyncio.Task[None] | None = None

    def wake(self) -> None:
        """Call this when there may be new steps."""
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._run_steps())

    async def _run_steps(self) -> None:
        while True:
            started_at_s = time.monotonic()
            for _ in range(IDLE_PASS_COUNT):
                await asyncio.sleep(0)
            try:
                if time.monotonic() - started_at_s < MAX_IDLE_DURATION_S and not self._run_step():
                    return
            except Exception as error:
                logger.error("idle_step_failed", exc_info=error)
                return
