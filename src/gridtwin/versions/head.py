"""The only writer of the head. All safety of versions rests on its compare-and-swap."""

import asyncio

from gridtwin.log.blobs import BlobRef, BlobStore
from gridtwin.metadata.store import MetadataStore
from gridtwin.versions.manifest import HEAD_KEY, Head, Manifest, PartRef, create_ancestors, decode_record, encode_record


class TermLostError(Exception):
    """Another sequencer has written a higher term."""


class HeadWriter:
    """Holds the last head that this sequencer read or wrote. Its methods must not run concurrently."""

    def __init__(self, metadata: MetadataStore, blob_store: BlobStore) -> None:
        self._metadata = metadata
        self._blob_store = blob_store
        self.head = Head(0, None)
        self.revision = 0
        self._manifest_blob: asyncio.Task[BlobRef] | None = None

    async def read_head(self) -> None:
        stored = await self._metadata.get(HEAD_KEY)
        if stored is not None and stored.revision != self.revision:
            self._set_head(decode_record(stored.value, Head), stored.revision)

    async def confirm_term(self) -> None:
        revision = self.revision
        await self.read_head()
        if self.revision != revision:
            raise TermLostError(f"the head has term={self.head.term}")

    async def start_term(self) -> None:
        """Increment the term, which makes every earlier commit that is still in flight fail."""
        await self._swap_head(Head(self.head.term + 1, self.head.manifest))

    async def commit_version(
        self, as_of_us: int, time_us: int, model_hash: str, parts: tuple[PartRef, ...]
    ) -> Manifest:
        """Commit the next version. After UnavailableError it may or may not exist, and a new term must start."""
        parent = self.head.manifest
        if parent is None:
            manifest = Manifest(1, as_of_us, time_us, model_hash, parts, ())
        else:
            assert as_of_us > parent.as_of_us
            if self._manifest_blob is None:
                self._store_manifest()
            assert self._manifest_blob is not None
            ancestors = create_ancestors(parent, await self._manifest_blob)
            time_us = max(time_us, parent.committed_at_us + 1)
            manifest = Manifest(parent.version + 1, as_of_us, time_us, model_hash, parts, ancestors)
        await self._swap_head(Head(self.head.term, manifest))
        self._store_manifest()
        return manifest

    async def _swap_head(self, head: Head) -> None:
        revision = await self._metadata.compare_and_swap(HEAD_KEY, self.revision, encode_record(head))
        if revision is None:
            raise TermLostError(f"the head is no longer at revision={self.revision}")
        self._set_head(head, revision)

    def _set_head(self, head: Head, revision: int) -> None:
        self.head, self.revision, self._manifest_blob = head, revision, None

    def _store_manifest(self) -> None:
        """Start to store the head's manifest, off the critical path of the next commit."""
        assert self.head.manifest is not None
        self._manifest_blob = asyncio.create_task(self._blob_store.put(encode_record(self.head.manifest)))
        self._manifest_blob.add_done_callback(lambda task: task.cancelled() or task.exception())
