"""What retention needs from the whole cluster: the time from which it counts, and the blobs that it must keep.

Those are the blobs of the newest version, of all models, of the alarm list and of the index of answers.
"""

import msgspec

from gridtwin.alarms.store import AlarmStore
from gridtwin.errors import DataDeletedError
from gridtwin.log.archiver import RetentionState, get_retention_step_us
from gridtwin.log.blobs import BlobRef, BlobStore
from gridtwin.metadata.store import MetadataStore
from gridtwin.model.times import get_system_time_us
from gridtwin.rollout.records import ModelRecord
from gridtwin.versions.answers import AnswerStore
from gridtwin.versions.manifest import HEAD_KEY, Head, decode_record

CLOCK_KEY = "log/v1/retention-clock"
MAX_CLOCK_SPEED = 2


class _RetentionClock(msgspec.Struct):
    retention_s: float
    step: int
    """The step of the cluster time in which `time_us` was set."""
    time_us: int


async def advance_retention_clock(metadata: MetadataStore, retention_s: float, now_us: int) -> int:
    """Return a time that follows `now_us` at no more than MAX_CLOCK_SPEED steps for each step.

    A cluster clock that jumps ahead by a year would otherwise delete everything at once.
    """
    step_us = get_retention_step_us(retention_s)
    step = now_us // step_us
    while True:
        stored, time_us = await metadata.get(CLOCK_KEY), step * step_us
        clock = None if stored is None else msgspec.json.decode(stored.value, type=_RetentionClock)
        if clock is not None and clock.retention_s == retention_s:
            if 0 <= clock.step - step <= 1:
                return clock.time_us
            time_us = min(time_us, clock.time_us + MAX_CLOCK_SPEED * step_us)
        value = msgspec.json.encode(_RetentionClock(retention_s, step, time_us))
        if await metadata.compare_and_swap(CLOCK_KEY, stored.revision if stored else 0, value) is not None:
            return time_us


class RetentionPlanner:
    def __init__(self, metadata: MetadataStore, blobs: BlobStore, retention_s: float) -> None:
        self._retention_s = retention_s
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
        time_us = await advance_retention_clock(self._metadata, self._retention_s, manifest.as_of_us)
        return RetentionState(time_us, [*blobs, *await self._alarms.list_blobs()])

    async def _read_record(self, blob: BlobRef) -> ModelRecord:
        if blob not in self._records:
            try:
                self._records[blob] = decode_record(await self._blobs.get(blob), ModelRecord)
            except DataDeletedError:
                return ModelRecord(b"", [], [])
        return self._records[blob]
