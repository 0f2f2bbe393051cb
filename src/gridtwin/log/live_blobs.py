"""A replica's share of the blobs that a restart or `metadata restore` reads. They never expire, and stay local."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import NamedTuple

import msgspec

from gridtwin.errors import DataDeletedError, GridtwinError, UnavailableError
from gridtwin.log.blob_copies import BlobCopies
from gridtwin.log.blobs import BlobRef, TaggedBlob
from gridtwin.log.entries import EntryId, StreamKind
from gridtwin.log.replica import Replica
from gridtwin.log.segment import CorruptSegmentError
from gridtwin.log.tagged_blobs import SERIES_COUNT, find_tagged_blobs
from gridtwin.runtime.rpc import RpcServer

CHANNEL = "log-archive"
COPY_INTERVAL_S = 60.0
RETRY_DELAY_S = 3.0
PEER_TIMEOUT_S = 5.0


class CheckLocalCopies(msgspec.Struct, array_like=True):
    """Answered with whether the receiver's own disk has an intact record of each of these blobs."""

    stream_id: int
    indexes: list[int]


class RetentionState(NamedTuple):
    published_us: int
    """The as-of time of the newest version."""
    pinned_blobs: Collection[BlobRef]
    """What the cluster needs to run, however old it is."""
    logged_version: int = 0
    """A version whose manifest is known to be in the log."""
    logged_positions: Mapping[int, int] = {}
    """For each series of tagged blobs, a position that is known to be in the log."""
    blob_counts: Mapping[int, int] = {}
    """The entries of each of a replica's blob streams that `pinned_blobs` covers. Later ones may be pinned too."""


FetchRetentionState = Callable[[bool], Awaitable[RetentionState | None]]
"""Its argument says whether the caller needs more than `published_us`."""


class LiveBlobs:
    def __init__(self, replica: Replica, fetch_state: FetchRetentionState | None) -> None:
        self._replica = replica
        self._fetch_state = fetch_state
        self._copies = BlobCopies(replica.store.directory)
        self._tagged_blobs: dict[int | None, TaggedBlob] = {}
        """This shard's newest of each series, and with the key None its newest manifest."""
        self._searched_counts: dict[int, int] = {}
        self._copied_counts: dict[int, int] = {}
        """Each live blob below these indexes has a copy, unless it was archived before."""
        self._copy_due_s = 0.0
        self._copy_lock = asyncio.Lock()

    def register_handlers(self, server: RpcServer) -> None:
        server.register(CheckLocalCopies, lambda request: asyncio.to_thread(self._has_local_copies, request))

    async def confirm_copies(self, stream_id: int, indexes: list[int]) -> bool:
        """Return whether every member of the shard can read these blobs without the archive."""
        core, request = self._replica.core, CheckLocalCopies(stream_id, indexes)
        contacts = {status.sender for status in core.get_current_statuses(time.monotonic())}
        if not contacts.issuperset(core.peers) or not await asyncio.to_thread(self._has_local_copies, request):
            return False
        try:
            clients = [self._replica.get_peer_client(name, CHANNEL) for name in core.peers]
            return all([await client.call(request, bool, PEER_TIMEOUT_S) for client in clients])
        except GridtwinError:  # Release 0.4.0 does not know the request.
            return False

    def _has_local_copies(self, request: CheckLocalCopies) -> bool:
        store, stream_id = self._replica.store, request.stream_id
        try:
            return all(
                self._copies.read_entry(EntryId(stream_id, index))
                if store.find_stored_segment(stream_id, index).is_archived
                else store.read_entry(stream_id, index)
                for index in request.indexes
            )
        except (DataDeletedError, UnavailableError):
            return False

    async def fetch_state(self) -> RetentionState | None:
        """Return the state with this shard's blobs alone, and with the tagged ones that no other shard supersedes."""
        counts = self._get_visible_counts()
        if self._fetch_state is None or (state := await self._fetch_state(any(counts.values()))) is None:
            return None
        await self._search_tagged_blobs(counts)
        blobs = [blob for blob in state.pinned_blobs if blob.shard == self._replica.shard]
        for series, blob in self._tagged_blobs.items():
            position = blob.tag if series is None else -blob.tag // SERIES_COUNT
            if position >= (state.logged_version if series is None else state.logged_positions.get(series, 0)):
                blobs.append(blob.ref)
        return state._replace(pinned_blobs=blobs, blob_counts=counts)

    async def require_copies(self, stream_id: int, end_index: int) -> None:
        """Return once the live blobs of the stream up to `end_index` have copies."""
        async with self._copy_lock:
            if self._copied_counts.get(stream_id, 0) < end_index:
                await self._update_copies()

    async def refresh_copies(self) -> None:
        """Also copies back what a peer or an earlier release has archived."""
        async with self._copy_lock:
            if time.monotonic() >= self._copy_due_s:
                await self._update_copies()

    def _get_visible_counts(self) -> dict[int, int]:
        streams = self._replica.core.streams.values()
        return {stream.stream_id: stream.visible_count for stream in streams if stream.kind == StreamKind.BLOB}

    async def _search_tagged_blobs(self, counts: dict[int, int]) -> None:
        replica = self._replica
        manifest, series_blobs = await asyncio.to_thread(
            find_tagged_blobs, replica.store, replica.shard, counts, self._searched_counts
        )
        for series, blob in ((None, manifest), *series_blobs.items()):
            if blob is not None:
                self._tagged_blobs[series] = max(self._tagged_blobs.get(series, blob), blob, key=TaggedBlob.get_rank)
        self._searched_counts = counts

    async def _update_copies(self) -> None:
        self._copy_due_s, counts = time.monotonic() + RETRY_DELAY_S, self._get_visible_counts()
        if (state := await self.fetch_state()) is not None:
            entry_ids = {EntryId(blob.stream_id, blob.index) for blob in state.pinned_blobs}
            if await asyncio.to_thread(self._replace_copies, entry_ids):
                self._copy_due_s = time.monotonic() + COPY_INTERVAL_S
        self._copied_counts = counts

    def _replace_copies(self, entry_ids: set[EntryId]) -> bool:
        """Return False if a blob has not arrived yet, or the archive has failed."""
        store, copied_ids, is_complete = self._replica.store, self._copies.list_entry_ids(), True
        is_archive_failing = False
        for entry_id in copied_ids - entry_ids:
            self._copies.delete_entry(entry_id)
        for entry_id in sorted(entry_ids - copied_ids):
            segment = store.search_stored_segment(entry_id.stream_id, entry_id.index)
            if segment is None or (segment.is_archived and is_archive_failing):
                is_complete = False
                continue
            try:
                with contextlib.suppress(DataDeletedError):
                    self._copies.write_entry(store.read_entry(entry_id.stream_id, entry_id.index))
            except CorruptSegmentError:
                is_complete = False  # A damaged segment is not archived before its repair.
            except UnavailableError:
                if not segment.is_archived:
                    raise
                is_complete, is_archive_failing = False, True
        return is_complete
