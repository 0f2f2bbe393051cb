"""The server's side of one subscription, without I/O."""

from collections import deque
from collections.abc import Hashable, Sequence

from gridtwin.api.currency import CurrencyMonitor
from gridtwin.api.feed import Snapshot
from gridtwin.api.silence import summarize_silence
from gridtwin.centres.pairing import PairingService
from gridtwin.protocol.subscription import (
    FORMAT_VERSION,
    MAX_UNACKNOWLEDGED_UPDATES,
    UpdateHeader,
    encode_entry,
    encode_header,
)
from gridtwin.versions.reader import AreaRecord


class Subscriber:
    """Decides which version a connection gets next. It never queues one, so a slow client only skips versions."""

    def __init__(self, currency: CurrencyMonitor, pairs: PairingService | None = None) -> None:
        self.areas: Sequence[int] = ()
        """Empty while the subscription is paused."""
        self.generation = 0
        """Identifies the latest `subscribe`, for which the caller must read the head and call `confirm_head`."""
        self.needs_head = False
        self._currency, self._pairs = currency, pairs
        self._min_version = 0
        self._history_id: str | None = None
        self._sent_version = 0
        self._request_id = 0
        self._present_at_request_us = 0
        self._unacknowledged_versions: deque[int] = deque()
        self._keyframe_ids: dict[int, Hashable] = {}
        self._sent_keyframe_ids: object = None
        """Those of the last snapshot that was sent for `areas`."""
        self._is_prefix = False
        """Whether `areas` are consecutive from 0."""

    def subscribe(self, request_id: int, areas: Sequence[int], min_version: int, history_id: str | None = None) -> None:
        self.areas, self._sent_keyframe_ids, self._is_prefix = areas, None, list(areas) == list(range(len(areas)))
        self._history_id = history_id
        self.generation += 1
        self.needs_head = True
        # The version that was sent last may be sent again, because the areas may differ.
        self._min_version = max(min_version, self._sent_version)
        self._record_request(request_id)

    def confirm_head(self, generation: int, version: int) -> None:
        if generation == self.generation:
            self.needs_head = False
            self._min_version = max(self._min_version, version)

    def pause(self) -> None:
        self.areas = ()
        self.needs_head = False

    def acknowledge(self, request_id: int, version: int) -> None:
        while self._unacknowledged_versions and self._unacknowledged_versions[0] <= version:
            self._unacknowledged_versions.popleft()
        self._record_request(request_id)

    def may_lack(self, snapshot: Snapshot) -> bool:
        return bool(self.areas) and snapshot.manifest.version >= min(self._min_version, self._sent_version + 1)

    def create_update(self, snapshot: Snapshot) -> list[bytes] | None:
        """Return the pieces of the message for `snapshot` and count it as sent, or None if it must not be sent."""
        manifest = snapshot.manifest
        if self._history_id not in (None, manifest.history_id):
            # The update tells the client that the cluster was erased.
            self._history_id, self._min_version = None, self._sent_version
        is_window_full = len(self._unacknowledged_versions) >= MAX_UNACKNOWLEDGED_UPDATES
        if not self.areas or self.needs_head or is_window_full or manifest.version < self._min_version:
            return None
        self._sent_version = manifest.version
        self._min_version = manifest.version + 1
        self._unacknowledged_versions.append(manifest.version)
        entries, notable = self._select_entries(snapshot), snapshot.notable_records
        records = [notable[area] for area in self.areas if area in notable] if notable else []
        header = UpdateHeader(
            FORMAT_VERSION,
            manifest.model_hash,
            manifest.version,
            manifest.as_of_us,
            self._request_id,
            self._present_at_request_us - manifest.as_of_us,
            self._find_stale_areas(snapshot, records),
            *summarize_silence(records),
            history_id=manifest.history_id,
        )
        if self._pairs is not None:
            header.pair = self._pairs.describe_version(manifest)
        return [encode_header(header), *entries]

    def _select_entries(self, snapshot: Snapshot) -> list[bytes]:
        has_keyframes = snapshot.keyframe_ids is self._sent_keyframe_ids
        if has_keyframes and self._is_prefix and len(self.areas) == len(snapshot.entries):
            return snapshot.all_entries
        entries = [snapshot.entries[area] for area in self.areas]
        for index, area in enumerate(() if has_keyframes else self.areas):
            if self._keyframe_ids.get(area) != (record := snapshot.records[area]).keyframe_id:
                self._keyframe_ids[area] = record.keyframe_id
                entries[index] = encode_entry(area, record.keyframe, record.delta)
        self._sent_keyframe_ids = snapshot.keyframe_ids
        return entries

    def _find_stale_areas(self, snapshot: Snapshot, notable_records: list[AreaRecord]) -> list[int]:
        if self._currency.has_overdue_watermark:
            return self._currency.find_stale_areas({area: snapshot.records[area].has_frame for area in self.areas})
        return [record.area for record in notable_records if not record.has_frame]

    def _record_request(self, request_id: int) -> None:
        self._request_id = request_id
        self._present_at_request_us = self._currency.get_present_us()
