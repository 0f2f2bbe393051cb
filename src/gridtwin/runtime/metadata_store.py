"""The interface of the metadata store. Every operation is linearizable."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol


class Versioned(NamedTuple):
    value: bytes
    revision: int
    """Positive, and larger after each write of the key."""


class MetadataStore(Protocol):
    """Each method raises UnavailableError after a bounded time without a quorum; a write may then have succeeded."""

    async def get(self, key: str) -> Versioned | None: ...

    async def list_prefix(self, prefix: str) -> dict[str, Versioned]: ...

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes | None) -> int | None:
        """Write `value`, or delete the key if it is None, provided that the key is at `expected_revision`.

        An `expected_revision` of 0 means that the key is absent. Returns the new revision, or None on a mismatch.
        """
        ...

    async def close(self) -> None: ...


async def read_in_order(store: MetadataStore, keys: Sequence[str]) -> list[Versioned | None]:
    """Read each key no earlier than the one before it. A store's `get_many` does that with fewer requests."""
    if hasattr(type(store), "get_many"):
        entries: list[Versioned | None] = await store.get_many(keys)  # type: ignore[attr-defined]
        return entries
    return [await store.get(key) for key in keys]
