"""The unsigned records, one for each name, that list the browser sessions that have ended.

They can only take access away, so any API node may write them. While a cluster has its cluster key, they also hold its
revocations.
"""

import time
from collections.abc import Callable, Iterable

import msgspec

from gridtwin.runtime.credentials import Principal
from gridtwin.runtime.metadata_store import MetadataStore

RECORD_CACHE_NAME = "revocations.json"
"""In a node's data directory."""
MAX_ENDED_SESSION_COUNT = 256
"""For each person. One more ends every session that began before the oldest of them."""
FULL_REFRESH_INTERVAL_S = 30.0

_RECORD_PREFIX = "credentials/records/"
_CHANGE_MARKER_KEY = "credentials/changed"


class CredentialRecord(msgspec.Struct, frozen=True):
    principal: Principal
    """Of the latest generation."""
    is_revoked: bool = False
    format_version: int = 1
    ended_session_ids: tuple[int, ...] = ()
    """Ascending."""

    def has_session_ended(self, session_id: int) -> bool:
        ids = self.ended_session_ids
        return session_id in ids or (len(ids) >= MAX_ENDED_SESSION_COUNT and 0 < session_id < ids[0])

    def merge_record(self, other: "CredentialRecord | None") -> "CredentialRecord":
        """Return what this record and `other`, for the same name, say together."""
        if other is None:
            return self
        latest = max(other, self, key=lambda record: (record.principal.generation, record.is_revoked))
        ids = sorted({*self.ended_session_ids, *other.ended_session_ids})[-MAX_ENDED_SESSION_COUNT:]
        return msgspec.structs.replace(latest, ended_session_ids=tuple(ids))


class GetCredentialRecords(msgspec.Struct):
    """Answered with the records that a node applies."""


class CredentialRecords:
    def __init__(self, on_change: Callable[[], None] = lambda: None) -> None:
        self._on_change = on_change
        self._records: dict[str, CredentialRecord] = {}
        self._unsaved_subjects: set[str] = set()
        self._marker_revision = 0
        self._next_full_refresh_s = 0.0

    def get_record(self, principal: Principal) -> CredentialRecord | None:
        return self._records.get(principal.subject)

    def get_records(self) -> list[CredentialRecord]:
        return [record for _, record in sorted(self._records.items())]

    def add_records(self, records: Iterable[CredentialRecord]) -> None:
        """Nothing is undone by it."""
        has_changed = False
        for record in records:
            known = self.get_record(record.principal)
            if (merged := record.merge_record(known)) != known:
                self._records[record.principal.subject] = merged
                has_changed = True
        if has_changed:
            self._on_change()

    def end_session(self, principal: Principal) -> None:
        """Refuse the session of `principal` on this node. `save_changes` tells the others."""
        holder = msgspec.structs.replace(principal, session_id=0)
        self.add_records([CredentialRecord(holder, ended_session_ids=(principal.session_id,))])
        self._unsaved_subjects.add(principal.subject)

    async def restore_records(self, store: MetadataStore, records: Iterable[CredentialRecord]) -> None:
        self.add_records(records)
        self._unsaved_subjects.update(self._records)
        await self.save_changes(store)

    async def save_changes(self, store: MetadataStore) -> None:
        for subject in list(self._unsaved_subjects):
            while True:
                entry, known = await store.get(_RECORD_PREFIX + subject), self._records[subject]
                stored = None if entry is None else msgspec.json.decode(entry.value, type=CredentialRecord)
                if (record := known.merge_record(stored)) == stored:
                    if known is self._records[subject]:
                        break
                else:
                    revision = entry.revision if entry else 0
                    await store.compare_and_swap(_RECORD_PREFIX + subject, revision, msgspec.json.encode(record))
                    # A mismatch is harmless: another writer has then changed the marker after this record's write.
                    marker = await store.get(_CHANGE_MARKER_KEY)
                    await store.compare_and_swap(_CHANGE_MARKER_KEY, marker.revision if marker else 0, b"1")
            self._unsaved_subjects.discard(subject)

    async def refresh_if_changed(self, store: MetadataStore) -> None:
        marker = await store.get(_CHANGE_MARKER_KEY)
        revision = marker.revision if marker else 0
        # The periodic refresh covers a writer that failed between the record and the marker.
        if revision != self._marker_revision or time.monotonic() >= self._next_full_refresh_s:
            entries = await store.list_prefix(_RECORD_PREFIX)
            self.add_records([msgspec.json.decode(entry.value, type=CredentialRecord) for entry in entries.values()])
            self._marker_revision, self._next_full_refresh_s = revision, time.monotonic() + FULL_REFRESH_INTERVAL_S
