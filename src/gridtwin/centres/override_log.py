"""A centre's logged overrides, in the form in which the partner reads and this centre stores them."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from gridtwin.errors import NotFoundError
from gridtwin.model.elements import ElementIndex
from gridtwin.protocol.centres import OverridesReply, PortableOverride
from gridtwin.protocol.overrides import MAX_OVERRIDE_DURATION_US, Override
from gridtwin.protocol.sensor_info import describe_sensors
from gridtwin.telemetry.queries import TelemetryQueries


class LoggedOverrides:
    """Implements `OverrideView`."""

    def __init__(self, queries: TelemetryQueries, elements: ElementIndex, get_time_us: Callable[[], int]) -> None:
        self._queries, self._elements, self._get_time_us = queries, elements, get_time_us
        self._system = queries.catalog.system

    @property
    def model_hash(self) -> str:
        return self._system.content_hash

    async def list_buckets(self, digests: dict[str, int], since_us: int = 0) -> OverridesReply:
        """An older record has expired, and so has every record that it replaced."""
        since_us, reply = max(since_us, self._get_time_us() - MAX_OVERRIDE_DURATION_US), OverridesReply({}, {})

        async def add_shard(shard: int) -> None:
            prefix = f"{self.model_hash[:16]}/{shard}/"  # A digest covers rows, whose meaning is the model's.
            suffixes = ((key.removeprefix(prefix), digest) for key, digest in digests.items() if key.startswith(prefix))
            known = {int(text): digest for text, digest in suffixes if text.isdecimal() and len(text) < 16}
            buckets = await self._queries.fetch_override_buckets(shard, since_us, known)
            reply.digests |= {f"{prefix}{key}": digest for key, digest in buckets.digests.items()}
            for key, records in buckets.records.items():
                reply.records[f"{prefix}{key}"] = self._convert_to_portable(records)

        await asyncio.gather(*map(add_shard, self._queries.shards))
        return reply

    def has_sensor(self, record: PortableOverride) -> bool:
        try:
            return self._convert_to_portable([self._convert_to_local(record)]) == [record]
        except NotFoundError:
            return False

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
