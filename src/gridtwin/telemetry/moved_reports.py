"""Fetches the evidence against a moving gateway's crew reports from its old shard, before a frame relies on them."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from gridtwin.log.client import ShardClient
from gridtwin.log.cuts import encode_cut
from gridtwin.log.replica import Replica
from gridtwin.model.catalog import PointCatalog
from gridtwin.telemetry.messages import ReportEvidenceRequest
from gridtwin.telemetry.override_keys import find_moved_row
from gridtwin.telemetry.overrides import Override
from gridtwin.telemetry.status_records import append_override
from gridtwin.telemetry.table import TelemetryTable

FETCH_TIMEOUT_S = 1.0


class EvidenceFetcher:
    """For a table that is prepared, but not active yet. Afterwards, the old shard forwards the evidence."""

    def __init__(self, replica: Replica, shards: ShardClient, previous: PointCatalog, table: TelemetryTable) -> None:
        self._replica, self._shards = replica, shards
        self._previous_hash, self._table = previous.system.content_hash, table
        catalog = table.layout.catalog
        self._old_shards = {
            int(catalog.gateway_index[new_key]): int(previous.gateways.area[key]) % shards.shard_count
            for name, key in previous.newest_gateway_keys.items()
            if (new_key := catalog.newest_gateway_keys.get(name, key)) != key
        }
        """By the row of each gateway that moves."""
        self._appended: set[Override] = set()

    def select_reports(self, areas: Sequence[int], as_of_us: int) -> list[Override]:
        """Return the crew reports of the gateways that move into `areas`."""
        layout = self._table.layout
        return [
            item
            for item in (self._table.overrides.select_active(as_of_us) if self._old_shards else ())
            if (gateway := int(layout.sensor_gateway[item.sensor_index])) in self._old_shards
            if item.position and not item.overruled_at_us and layout.gateway_area[gateway] in areas
        ]

    async def fetch_evidence(self, reports: list[Override]) -> None:
        """Return once the log and the table have it. Raise UnavailableError if an old shard does not answer."""
        layout, request = self._table.layout, ReportEvidenceRequest(self._previous_hash)
        records: list[Override] = []
        for shard in {self._old_shards[int(layout.sensor_gateway[item.sensor_index])] for item in reports}:
            records += await self._shards.call(shard, request, list[Override], FETCH_TIMEOUT_S, hedge_delay_s=0.1)
        # The copy of any other report could revive it, if this change is abandoned and the report is withdrawn.
        identities, copies = {(item.sensor_index, item.created_at_us) for item in reports}, set()
        for record in records:
            row = find_moved_row(layout.catalog, record.sensor_index)
            if row is not None and (record.kind == "suppression" or (row, record.created_at_us) in identities):
                area = int(layout.gateway_area[layout.sensor_gateway[row]])
                if area % self._shards.shard_count == self._replica.shard:
                    copies.add(replace(record, moved_to_area=area))
        # Without the suppressions, a change in the statuses could count as an operation.
        for kind in ("suppression", "breaker_position"):
            added = [item for item in copies - self._appended if item.kind == kind]
            for entry_id in await asyncio.gather(*(append_override(self._replica, item) for item in added)):
                # Two peers can commit an entry before the local disk has synced it, and only then is it visible here.
                await self._replica.wait_for_cut(
                    encode_cut(None, {entry_id.stream_id: entry_id.index + 1}), FETCH_TIMEOUT_S
                )
            self._appended.update(added)
