"""A centre's logged overrides, in the form in which the partner reads and this centre stores them."""

import asyncio
import math
import time
from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from gridtwin.errors import NotFoundError, UnavailableError
from gridtwin.log.head.manifest import Manifest
from gridtwin.model.elements import ElementIndex
from gridtwin.model.sensors import ELEMENT_TYPES, ElementType
from gridtwin.model.system import System
from gridtwin.model.validation import find_element_buses
from gridtwin.protocol.centres import OverridesReply, PortableOverride
from gridtwin.protocol.overrides import MAX_OVERRIDE_DURATION_US, Override
from gridtwin.protocol.sensor_info import describe_sensors
from gridtwin.telemetry.crew_reports.stored import read_overruling_times
from gridtwin.telemetry.override_writer import OverrideWriter
from gridtwin.telemetry.queries import TelemetryQueries
from gridtwin.versions.reader import VersionReader

OVERRULED_KEY = "overruled"
OVERRULED_LIFETIME_S = 2.0
SHARD_TIMEOUT_S = 1.5
REPLY_TIMEOUT_S = 2.25
"""Below the link's timeout, so that the answers of the other shards reach the partner."""


class LoggedOverrides:
    """Implements `OverrideView`."""

    def __init__(
        self, queries: TelemetryQueries, writer: OverrideWriter, elements: ElementIndex, get_time_us: Callable[[], int]
    ) -> None:
        self._queries, self._elements, self._get_time_us = queries, elements, get_time_us
        self._writer, self._system = writer, queries.catalog.system
        self._definitions: dict[str, PortableOverride] = {}
        self._shard_problems: dict[int, str] = {}
        """Of the shards that have not answered `list_buckets`."""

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
            try:
                async with asyncio.timeout(SHARD_TIMEOUT_S):
                    buckets = await self._queries.fetch_override_buckets(shard, since_us, known)
            except (UnavailableError, TimeoutError) as error:
                reply.problem = self._shard_problems[shard] = f"shard {shard} is unavailable: {error!r}"
                return
            reply.digests |= {f"{prefix}{key}": digest for key, digest in buckets.digests.items()}
            for key, records in buckets.records.items():
                reply.records[f"{prefix}{key}"] = convert_to_portable(self._system, records)

        await asyncio.gather(*map(add_shard, self._queries.shards))
        return reply

    async def list_overruled(self, reader: VersionReader, manifest: Manifest) -> list[PortableOverride]:
        """Return a marked copy of each crew report that is overruled in `manifest`, unless the log has one."""
        overrides = await self._queries.list_overrides(self._get_time_us())
        reports = [item for item in overrides if item.position and not item.overruled_at_us]
        times_us = await read_overruling_times(reader, manifest, self._system, reports) if reports else {}
        marked = [replace(report, overruled_at_us=time_us) for report, time_us in times_us.items() if time_us]
        return convert_to_portable(self._system, marked)

    def has_sensor(self, record: PortableOverride) -> bool:
        if (known := self._definitions.get(record.sensor_id)) is None:
            try:
                (known,) = convert_to_portable(self._system, [self._convert_to_local(record)])
            except NotFoundError:
                return False
            self._definitions[record.sensor_id] = known
        location_hash = record.location_hash or known.location_hash
        return known == replace(record, override=known.override, location_hash=location_hash)

    async def append_record(self, record: PortableOverride) -> None:
        override = self._convert_to_local(record)
        if problem := self._shard_problems.get(self._queries.get_sensor_shard(override.sensor_index)):
            raise UnavailableError(problem)
        await self._writer.renew_last_write(override)
        await self._queries.append_override(override)

    def _convert_to_local(self, record: PortableOverride) -> Override:
        return replace(record.override, sensor_index=self._elements.sensors.find_row(record.sensor_id))


def convert_to_portable(system: System, records: list[Override]) -> list[PortableOverride]:
    rows = [record.sensor_index for record in records]
    return [
        PortableOverride(
            item.sensor_id,
            item.kind,
            item.element_id,
            item.side,
            replace(record, sensor_index=0),
            xxh3_64_intdigest(msgspec.json.encode((item.gateway_id, *location))) >> 1,
        )
        for item, record, location in zip(
            describe_sensors(system, rows), records, _locate_elements(system, rows), strict=True
        )
    ]


def _locate_elements(system: System, sensor_rows: list[int]) -> list[list[int]]:
    """Return the ID of each element's bus, and for a branch also that of its to bus and its number of circuits.

    No key is used, because equal models with different predecessors have different ones.
    """
    grid, branches, rows = system.grid, system.grid.branches, np.asarray(sensor_rows, np.int64)
    types, elements = ELEMENT_TYPES[system.sensors.kind[rows]], system.sensors.element_index[rows]
    locations, is_branch = np.zeros((len(rows), 3), np.int64), types == ElementType.BRANCH
    locations[:, 0] = grid.buses.id[find_element_buses(grid, types, elements)]
    locations[is_branch, 1] = grid.buses.id[branches.to_bus_index[elements[is_branch]]]
    ends = branches.from_bus_index.astype(np.int64) * len(grid.buses) + branches.to_bus_index
    selected = ends[elements[is_branch]]
    circuits = np.sort(ends[np.isin(ends, selected)])
    locations[is_branch, 2] = circuits.searchsorted(selected, "right") - circuits.searchsorted(selected)
    return list(locations.tolist())


class OverruledReports:
    """One more bucket for the partner, which may lack the readings that have overruled a report for hours of replay."""

    def __init__(self, reader: VersionReader) -> None:
        self._reader = reader
        self._records: list[PortableOverride] = []
        self._model_hash, self._read_at_s = "", -math.inf

    async def add_bucket(self, view: LoggedOverrides, digests: dict[str, int], reply: OverridesReply) -> None:
        manifest, now_s = self._reader.newest_manifest, time.monotonic()
        if manifest and (view.model_hash != self._model_hash or now_s - self._read_at_s > OVERRULED_LIFETIME_S):
            try:
                async with asyncio.timeout(REPLY_TIMEOUT_S - SHARD_TIMEOUT_S * bool(reply.problem)):
                    records = await view.list_overruled(self._reader, manifest)
            except (UnavailableError, TimeoutError) as error:
                reply.problem = reply.problem or f"the overruled reports are unavailable: {error!r}"
                return
            self._records, self._model_hash, self._read_at_s = records, view.model_hash, now_s
        reply.digests[OVERRULED_KEY] = digest = xxh3_64_intdigest(msgspec.json.encode(self._records)) >> 1
        if digests.get(OVERRULED_KEY) != digest:
            reply.records[OVERRULED_KEY] = self._records
