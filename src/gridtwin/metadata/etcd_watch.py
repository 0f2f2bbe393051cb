"""Confirms the writes of one busy key from the members' watch streams, which saves the read after each write.

A member sends an event once it has applied a committed transaction, whose comparison it evaluates on its own database.
The event therefore proves as much as that read. See journal/nine-machines.md.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator
from typing import Any

from gridtwin.errors import UnavailableError
from gridtwin.metadata.etcd_values import decode_entries, encode_bytes

IDLE_TIMEOUT_S = 5.0
RECONNECTION_DELAY_S = 1.0

OpenStream = Callable[[int, dict[str, Any]], AsyncGenerator[dict[str, Any], None]]
"""Takes a member's index and a request, and yields its responses until it raises UnavailableError or ends."""


class PendingWrite:
    def __init__(self, write_id: bytes, value: bytes) -> None:
        self.write_id, self.value = write_id, value
        self.confirmation: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        """The revision, once two members have applied the write at it."""
        self.first_index: int | None = None
        """The member whose event came first. That is etcd's leader, or one that is as near."""
        self._revisions: dict[int, int] = {}

    def record_member(self, member_index: int, revision: int) -> None:
        self._revisions[member_index] = revision
        if list(self._revisions.values()).count(revision) >= 2 and not self.confirmation.done():
            self.confirmation.set_result(revision)


class KeyWatch:
    """Its streams end IDLE_TIMEOUT_S after the last write, and the next write opens them again."""

    def __init__(self, key: bytes, open_stream: OpenStream) -> None:
        self.key = key
        self._open_stream = open_stream
        self._writes: list[PendingWrite] = []
        self._written_at_s = 0.0
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._open_indices: set[int] = set()

    @property
    def can_confirm(self) -> bool:
        return len(self._open_indices) >= 2

    @contextlib.contextmanager
    def expect_write(self, write_id: bytes, value: bytes, member_indices: Iterable[int]) -> Iterator[PendingWrite]:
        self._written_at_s = time.monotonic()
        for index in member_indices:
            if index not in self._tasks or self._tasks[index].done():
                self._tasks[index] = asyncio.create_task(self._follow_member(index))
        self._writes.append(write := PendingWrite(write_id, value))
        try:
            yield write
        finally:
            self._writes.remove(write)

    async def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()
        await asyncio.gather(*self._tasks.values(), return_exceptions=True)

    async def _follow_member(self, index: int) -> None:
        stream = self._open_stream(index, {"create_request": {"key": encode_bytes(self.key), "filters": ["NODELETE"]}})
        try:
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with contextlib.aclosing(stream), asyncio.timeout(IDLE_TIMEOUT_S) as timeout:
                    async for response in stream:
                        if (result := response.get("result")) is None or result.get("canceled"):
                            break
                        self._open_indices.add(index)
                        self._record_events(index, result.get("events", ()))
                        idle_s = time.monotonic() - self._written_at_s
                        timeout.reschedule(asyncio.get_running_loop().time() + IDLE_TIMEOUT_S - idle_s)
        finally:
            self._open_indices.discard(index)
        await asyncio.sleep(RECONNECTION_DELAY_S)

    def _record_events(self, member_index: int, events: Iterable[dict[str, Any]]) -> None:
        for stored in decode_entries({"kvs": [event["kv"] for event in events]}):
            for write in self._writes:
                if (stored.key, stored.write_id, stored.entry.value) == (self.key, write.write_id, write.value):
                    write.first_index = member_index if write.first_index is None else write.first_index
                    write.record_member(member_index, stored.entry.revision)
