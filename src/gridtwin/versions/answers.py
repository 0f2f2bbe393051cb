"""A write-once store for computed answers, so that a question has the same answer on every node, forever.

An answer's bytes go to the log. The log has no order, so a compare-and-swap in the metadata store chooses among
concurrent answers. Keys hash to BUCKET_COUNT metadata keys, whose older entries are sealed into the log; the metadata
store's size is therefore bounded.
"""

import asyncio
import hashlib

import msgspec

from gridtwin.errors import GridtwinError
from gridtwin.log.blobs import BlobRef, BlobStore
from gridtwin.metadata.store import MetadataStore
from gridtwin.versions.manifest import decode_record, encode_record

BUCKET_PREFIX = "answers/"
BUCKET_COUNT = 1024
MAX_RECENT_COUNT = 32
MAX_RUN_COUNT = 32_768
"""Sealed runs are merged up to this many entries."""
CHUNK_BYTES = 1 << 20
"""An answer is stored in pieces, so that it never holds up a result part for long."""


class _Entry(msgspec.Struct, array_like=True):
    sha256: bytes
    chunks: list[BlobRef]


class _Run(msgspec.Struct):
    entries: dict[bytes, _Entry]


class _Bucket(msgspec.Struct):
    recent: dict[bytes, _Entry]
    sealed: list[tuple[int, BlobRef]]
    """(entry count, _Run), oldest first."""


class AnswerStore:
    """Both methods raise UnavailableError if the log or the metadata store is unreachable."""

    def __init__(self, metadata: MetadataStore, blob_store: BlobStore) -> None:
        self._metadata = metadata
        self._blob_store = blob_store

    async def get_answer(self, key: str) -> bytes | None:
        digest, bucket_key = _hash_key(key)
        bucket, _ = await self._read_bucket(bucket_key)
        entry = await self._find_entry(bucket, digest)
        return None if entry is None else await self._read_entry(key, entry)

    async def put_answer(self, key: str, answer: bytes) -> bytes:
        """Store `answer` unless `key` has one already. Returns the answer that `key` has from now on."""
        digest, bucket_key = _hash_key(key)
        starts = range(0, len(answer), CHUNK_BYTES)
        chunks = [await self._blob_store.put(answer[start : start + CHUNK_BYTES]) for start in starts]
        while True:
            bucket, revision = await self._read_bucket(bucket_key)
            if (existing := await self._find_entry(bucket, digest)) is not None:
                return await self._read_entry(key, existing)
            if len(bucket.recent) >= MAX_RECENT_COUNT:
                await self._seal_recent(bucket)
            bucket.recent[digest] = _Entry(hashlib.sha256(answer).digest(), chunks)
            if await self._metadata.compare_and_swap(bucket_key, revision, encode_record(bucket)) is not None:
                return answer

    async def _read_bucket(self, bucket_key: str) -> tuple[_Bucket, int]:
        stored = await self._metadata.get(bucket_key)
        return (_Bucket({}, []), 0) if stored is None else (decode_record(stored.value, _Bucket), stored.revision)

    async def _read_run(self, blob: BlobRef) -> dict[bytes, _Entry]:
        return decode_record(await self._blob_store.get(blob), _Run).entries

    async def _find_entry(self, bucket: _Bucket, digest: bytes) -> _Entry | None:
        if digest in bucket.recent:
            return bucket.recent[digest]
        runs = await asyncio.gather(*(self._read_run(blob) for _, blob in bucket.sealed))
        return next((entries[digest] for entries in runs if digest in entries), None)

    async def _read_entry(self, key: str, entry: _Entry) -> bytes:
        answer = b"".join(await asyncio.gather(*map(self._blob_store.get, entry.chunks)))
        if hashlib.sha256(answer).digest() != entry.sha256:
            raise GridtwinError(f"the stored answer for key={key!r} does not match its SHA-256 hash")
        return answer

    async def _seal_recent(self, bucket: _Bucket) -> None:
        """Merge runs of equal size, as a binary counter carries, so that their number grows logarithmically."""
        entries, bucket.recent = bucket.recent, {}
        while bucket.sealed and bucket.sealed[-1][0] <= len(entries) <= MAX_RUN_COUNT // 2:
            entries |= await self._read_run(bucket.sealed.pop()[1])
        bucket.sealed.append((len(entries), await self._blob_store.put(encode_record(_Run(entries)))))


def _hash_key(key: str) -> tuple[bytes, str]:
    digest = hashlib.sha256(key.encode()).digest()[:16]
    return digest, f"{BUCKET_PREFIX}{int.from_bytes(digest) % BUCKET_COUNT}"
