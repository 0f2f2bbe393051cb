"""What retention needs from the whole cluster: the time from which it counts, and the blobs that it must keep.

Those are the blobs of the newest version, of all models, of the alarm list and of the index of answers.
"""

from gridtwin.alarms.store import AlarmStore
from gridtwin.errors import DataDeletedError
from gridtwin.log.archiver import RetentionState
from gridtwin.log.blobs import BlobRef, BlobStore
from gridtwin.metadata.store import MetadataStore
from gridtwin.model.times import get_system_time_us
from gridtwin.rollout.records import ModelRecord
from gridtwin.versions.answers import AnswerStore
from gridtwin.versions.manifest import HEAD_KEY, Head, decode_record


class RetentionPlanner:
    def __init__(self, metadata: MetadataStore, blobs: BlobStore) -> None:
        self._metadata = metadata
        self._blobs = blobs
        self._alarms = AlarmStore(metadata, blobs, get_system_time_us)
        self._records: dict[BlobRef, ModelRecord] = {}

    async def fetch_state(self) -> RetentionState | None:
        """Return None while there is no version, as after a loss of the metadata store."""
        stored = await self._metadata.get(HEAD_KEY)
        if stored is None or (manifest := decode_record(stored.value, Head).manifest) is None:
            return None
        blobs = [blob for part in manifest.parts for blob in (part.blob, part.keyframe_blob)]
        if manifest.activation is not None:
            for activation in (manifest.activation, *(await self._read_record(manifest.activation.record)).earlier):
                blobs += [activation.record, *(await self._read_record(activation.record)).chunks]
        blobs += await AnswerStore(self._metadata, self._blobs).list_runs()
        return RetentionState(manifest.as_of_us, [*blobs, *await self._alarms.list_blobs()])

    async def _read_record(self, blob: BlobRef) -> ModelRecord:
        if blob not in self._records:
            try:
                self._records[blob] = decode_record(await self._blobs.get(blob), ModelRecord)
            except DataDeletedError:
                return ModelRecord(b"", [], [])
        return self._records[blob]
