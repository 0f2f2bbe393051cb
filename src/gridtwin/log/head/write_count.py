"""Counts the writes to the metadata store that clients are told of, other than versions.

The count is incremented after such a write, and is in the log before the client is told. A store with a lower count has
gone back in time, even if no version was published meanwhile.
"""

from gridtwin.errors import UnavailableError
from gridtwin.runtime.metadata_store import MetadataStore, Versioned

WRITE_COUNT_KEY = "writes/count"
RESTORE_MARGIN = 2**20
"""More than can have been counted without reaching the log."""


async def fetch_write_count(metadata: MetadataStore) -> tuple[int, int]:
    """Also return the revision of its key."""
    return decode_write_count(await metadata.get(WRITE_COUNT_KEY))


def decode_write_count(stored: Versioned | None) -> tuple[int, int]:
    return (0, 0) if stored is None else (int(stored.value), stored.revision)


async def increment_write_count(metadata: MetadataStore, known_count: int) -> int:
    """Return a count that the store has reached only after this call began. It must have `known_count` already."""
    count, revision = await fetch_write_count(metadata)
    if count >= known_count:
        if await metadata.compare_and_swap(WRITE_COUNT_KEY, revision, b"%d" % (count + 1)) is not None:
            return count + 1
        if (later_count := (await fetch_write_count(metadata))[0]) > count:
            return later_count  # Another writer's increment serves both.
    raise UnavailableError(f"the metadata store has gone back to write_count={count}", 1.0)


async def restore_write_count(metadata: MetadataStore, known_count: int, time_ms: int) -> None:
    """Exceed every earlier count. The time covers those that only an unreachable node knows."""
    count, revision = await fetch_write_count(metadata)
    restored_count = max(count, known_count + RESTORE_MARGIN, time_ms)
    if await metadata.compare_and_swap(WRITE_COUNT_KEY, revision, b"%d" % restored_count) is None:
        raise UnavailableError(f"key={WRITE_COUNT_KEY!r} was changed during the restore; run only one at a time")
