"""Shares one series of readiness probes among the requests that wait for the same API node."""

import asyncio
from collections import Counter
from collections.abc import Callable, Coroutine, Hashable
from typing import Any


class SharedProbes:
    def __init__(self) -> None:
        self._tasks: dict[Hashable, asyncio.Task[None]] = {}
        self._waiter_counts: Counter[asyncio.Task[None]] = Counter()

    async def wait_for_failure(self, key: Hashable, run_probes: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """`run_probes` returns when a probe fails. It runs once for all callers with `key`, while any waits."""
        if (task := self._tasks.get(key)) is None or task.done() or task.cancelling():
            task = self._tasks[key] = asyncio.create_task(run_probes())
        self._waiter_counts[task] += 1
        try:
            await asyncio.shield(task)
        finally:
            self._waiter_counts -= Counter([task])
            if task not in self._waiter_counts:
                task.cancel()
