"""A centre's logged overrides, in the form in which the partner reads and this centre stores them."""

import asyncio
import math
import time
from collections.abc import Callable

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from gridtwin.errors import NotFoundError
from gridtwin.log.head.manifest import Manifest
from gridtwin.model.elements import ElementIndex
from gridtwin.protocol.centres import OverridesReply, PortableOverride
from gridtwin.protocol.overrides import MAX_OVERRIDE_DURATION_US, Override
from gridtwin.protocol.sensor_info import describe_sensors
from gridtwin.telemetry.crew_reports.stored import read_overruling_times
from gridtwin.telemetry.queries import TelemetryQueries
from gridtwin.versions.reader import VersionReader

OVERRULED_KEY = "overruled"
OVERRULED_LIFETIME_S = 2.0


class LoggedOverrides:
    """Implements `OverrideView`."""

    def __init__(self, queries: TelemetryQueries, elements: ElementIndex, get_time_us: Callable[[], int]) -> None:
        self._queries, self._elements, self._get_time_us = queries, elements, get_time_us
        self._system = queries.catalog.system
        self._definitions: dict[str, tuple[str, int, str | None]] = {}

    @property
    def model_hash(self) -> str:
        return self._system.content_hash

    async def list_buckets(self, digests: dict[str, int], since_us: int = 0) -> OverridesReply:
        """An older record has expired, and so has every record that it replaced."""
        reply = OverridesReply({}, {}, self._get_time_us())
        since_us = max(since_us, reply.time_us - MAX_OVERRIDE_DURATION_US)

        async def add_shard(shard: int) -> None:
            prefix = f"{self.model_hash[:16]}/{shard}/"  # A digest covers rows, whose meaning is the model's.
            suffixes = ((key.removeprefix(prefix), digest) for key, digest in digests.items() if key.startswith(prefix))
            known = {int(text): digest for text, digest in suffixes if text.isdecimal() and len(text) < 19}
            buckets = await self._queries.fetch_override_buckets(shard, since_us, known)
            reply.digests |= {f"{prefix}{key}": digest for key, digest in buckets.digests.items()}
            for key, records in buckets.records.items():
                reply.records[f"{prefix}{key}"] = self._convert_to_portable(records)

        await asyncio.gather(*map(add_shard, self._queries.shards))
        return reply

    async def list_overruled(self, reader: VersionReader, manifest: Manifest) -> list[PortableOverride]:
        """Return a marked copy of each crew report that is overruled in `manifest`, unless the log has one."""
        overrides = await self._queries.list_overrides(self._get_time_us())
        reports = [item for item in overrides if item.position and not item.overruled_at_us]
        times_us = await read_overruling_times(reader, manifest, self._system, reports) if reports else {}
        marked = [replace(report, overruled_at_us=time_us) for report, time_us in times_us.items() if time_us]
        return self._convert_to_portable(marked)

    def has_sensor(self, record: PortableOverride) -> bool:
        if (known := self._definitions.get(record.sensor_id)) is None:
            try:
                (own,) = self._convert_to_portable([self._convert_to_local(record)])
            except NotFoundError:
                return False
            known = self._definitions[record.sensor_id] = own.sensor_kind, own.element_id, own.side
        return known == (record.sensor_kind, record.element_id, record.side)

    async def append_record(self, record: PortableOverride) -> None:
        await self._queries.append_override(self._convert_to_local(record))

    def _convert_to_local(self, record: PortableOverride) -> Override:
        return replace(record.override, sensor_index=self._elements.sensors.find_row(record.sensor_id))

    def _convert_to_portable(self, records: list[Override]) -> list[PortableOverride]:
        sensors = describe_sensors(self._system, [record.sensor_index for record in records])
        return [
            PortableOverride(item.sensor_id, item.kind, item.element_id, item.side, replace(record, sensor_index=0))
            for item, record in zip(sensors, records, strict=True)
        ]


class OverruledReports:
    """One more bucket for the partner, which may lack the readings that have overruled a report for hours of replay."""

    def __init__(self, reader: VersionReader) -> None:
        self._reader = reader
        self._records: list[PortableOverride] = []
        self._model_hash, self._read_at_s = "", -math.inf

    async def add_bucket(self, view: LoggedOverrides, digests: dict[str, int], reply: OverridesReply) -> None:
        manifest, now_s = self._reader.newest_manifest, time.monotonic()
        if manifest and (view.model_hash != self._model_hash or now_s - self._read_at_s > OVERRULED_LIFETIME_S):
            records = await view.list_overruled(self._reader, manifest)
            self._records, self._model_hash, self._read_at_s = records, view.model_hash, now_s
        reply.digests[OVERRULED_KEY] = digest = xxh3_64_intdigest(msgspec.json.encode(self._records)) >> 1
        if digests.get(OVERRULED_KEY) != digest:
            reply.records[OVERRULED_KEY] = self._records
