"""Writes the small files of a spool directory in a thread, so that a slow disk delays no new reading."""

import asyncio
from collections.abc import Callable, Hashable, Iterable

from gridtwin.client.spool_threads import start_write

SENSOR_TABLE_KEY = "sensor_table"


class MetadataWriter:
    """Runs one write at a time, in order. Requests for a write that has not started yet are merged."""

    def __init__(self) -> None:
        self._queued_keys: dict[Callable[[], None], set[Hashable]] = {}
        self._running_keys: set[Hashable] = set()
        self._task: asyncio.Task[None] | None = None

    def schedule_write(self, write: Callable[[], None], keys: Iterable[Hashable] = ()) -> None:
        """`keys` are pending until `write` returns. It starts in a later iteration of the event loop."""
        self._queued_keys.setdefault(write, set()).update(keys)
        if self._task is None:
            self._task = asyncio.create_task(self._run_writes())

    def is_pending(self, key: Hashable) -> bool:
        return key in self._running_keys or any(key in keys for keys in self._queued_keys.values())

    async def wait_until_written(self) -> None:
        if self._task is not None:
            await asyncio.shield(self._task)

    async def _run_writes(self) -> None:
        try:
            while self._queued_keys:
                write = next(iter(self._queued_keys))
                self._running_keys = self._queued_keys.pop(write)
                await start_write(write)
        finally:
            self._running_keys, self._task = set(), None
