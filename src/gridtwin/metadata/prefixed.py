"""A store's keys below one prefix."""

from collections.abc import Sequence

from gridtwin.metadata.limits import validate_entry
from gridtwin.runtime.metadata_store import MetadataStore, Versioned, read_in_order


class PrefixedStore:
    def __init__(self, store: MetadataStore, prefix: str) -> None:
        self._store = store
        self._prefix = prefix

    def _add_prefix(self, key: str) -> str:
        validate_entry(key)
        return self._prefix + key

    async def get(self, key: str) -> Versioned | None:
        return await self._store.get(self._add_prefix(key))

    async def get_many(self, keys: Sequence[str]) -> list[Versioned | None]:
        return await read_in_order(self._store, [self._add_prefix(key) for key in keys])

    async def list_prefix(self, prefix: str) -> dict[str, Versioned]:
        entries = await self._store.list_prefix(self._prefix + prefix)
        return {key.removeprefix(self._prefix): entry for key, entry in entries.items()}

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes | None) -> int | None:
        return await self._store.compare_and_swap(self._add_prefix(key), expected_revision, value)

    async def close(self) -> None:
        await self._store.close()
