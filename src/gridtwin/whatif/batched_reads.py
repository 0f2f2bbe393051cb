"""Lets the checked reads of one iteration of the event loop share a request to the metadata store.

Each checked read includes the head, and goes to two members, which costs far more than a further key.
"""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from gridtwin.log.head.checked_store import CheckedStore
from gridtwin.runtime.metadata_store import MetadataStore, Versioned, read_in_order

MAX_BATCH_KEY_COUNT = 64


class _Batch(NamedTuple):
    keys: dict[str, None]
    task: asyncio.Task[dict[str, Versioned | None]]


class _BatchingStore:
    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._open_batch: _Batch | None = None

    async def get_many(self, keys: Sequence[str]) -> list[Versioned | None]:
        """A shared key is read at its last position. That keeps each caller's order, since all end with the head."""
        if (batch := self._open_batch) is None or len(batch.keys) + len(keys) > MAX_BATCH_KEY_COUNT:
            batch_keys: dict[str, None] = {}
            batch = self._open_batch = _Batch(batch_keys, asyncio.create_task(self._read_batch(batch_keys)))
            batch.task.add_done_callback(lambda task: task.cancelled() or task.exception())
        for key in keys:
            batch.keys[key] = batch.keys.pop(key, None)
        entries = await asyncio.shield(batch.task)
        return [entries[key] for key in keys]

    async def _read_batch(self, keys: dict[str, None]) -> dict[str, Versioned | None]:
        self._open_batch = None  # A later call must not share a read that was issued before it.
        return dict(zip(keys, await read_in_order(self._store, list(keys)), strict=True))

    async def get(self, key: str) -> Versioned | None:
        return await self._store.get(key)

    async def list_prefix(self, prefix: str) -> dict[str, Versioned]:
        return await self._store.list_prefix(prefix)

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes | None) -> int | None:
        return await self._store.compare_and_swap(key, expected_revision, value)

    async def close(self) -> None:
        await self._store.close()


def create_batching_store(store: MetadataStore) -> MetadataStore:
    """Return a view of `store` with the same checks."""
    if not isinstance(store, CheckedStore):
        return store
    return CheckedStore(_BatchingStore(store.unchecked), store.witness, store.polled)
