"""The part of `OperatorClient` that concerns raw readings, gateways and overrides."""

import io
from collections.abc import AsyncIterator, Sequence
from typing import Literal

import msgspec
import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.client.operator_centres import CentreRouter
from gridtwin.client.operator_transport import Parameters
from gridtwin.client.operator_update import CurrencyClaim, read_monotonic_clock_s
from gridtwin.model.times import format_time
from gridtwin.protocol import operator as wire
from gridtwin.telemetry.messages import MAX_PAGE_READING_COUNT


def _load_array(data: bytes) -> RecordArray:
    array: RecordArray = np.load(io.BytesIO(data), allow_pickle=False)
    return array


class TelemetryClient(CentreRouter):
    async def iterate_readings(
        self, start_us: int, end_us: int, *, gateway_id: str | None = None, sensor_id: str | None = None
    ) -> AsyncIterator[RecordArray]:
        """Yield pages of the distinct readings of one gateway or sensor in [start_us, end_us), by event time.

        The fields are event_time_us, sensor_index, value, quality and is_conflict. `sensor_index` is the permanent
        `SensorInfo.sensor_key`, which equals the row in a cluster's first model.
        """
        parameters: Parameters = {
            "gateway_id": gateway_id,
            "sensor_id": sensor_id,
            "start": format_time(start_us),
            "end": format_time(end_us),
            "limit": MAX_PAGE_READING_COUNT,
            "format": "npy",
        }
        client, after = self, None
        while True:
            response = await client.request("GET", "/v1/readings", {**parameters, "after": after})
            client = client.get_centre_client()
            yield _load_array(response.body)
            if (after := response.headers.get("Gridtwin-Next-After")) is None:
                return

    async def read_readings(
        self, start_us: int, end_us: int, *, gateway_id: str | None = None, sensor_id: str | None = None
    ) -> RecordArray:
        """Return all pages of `iterate_readings` as one array."""
        pages = self.iterate_readings(start_us, end_us, gateway_id=gateway_id, sensor_id=sensor_id)
        return np.concatenate([page async for page in pages])

    async def get_checksums(
        self, start_us: int, end_us: int, interval_us: int, *, gateway_indices: Sequence[int] | None = None
    ) -> RecordArray:
        """Return the `count` and `checksum` of distinct readings, of shape (gateway_count, interval_count).

        `gateway_indices` are at most 2,000 rows of the model's `gateway_ids`; by default, all gateways.
        """
        parameters: Parameters = {
            "gateway_indices": gateway_indices,
            "start": format_time(start_us),
            "end": format_time(end_us),
            "interval_us": int(interval_us),
            "format": "npy",
        }
        return _load_array((await self.request("GET", "/v1/checksums", parameters)).body)

    async def list_gateways(self, *, status: wire.GatewayStatus | None = None, limit: int = 100) -> wire.GatewayReport:
        """Return the totals, and `limit` gateways with those that need attention first."""
        claim = CurrencyClaim(read_monotonic_clock_s(), 0.0)
        report = await self.get_typed("/v1/gateways", {"status": status, "limit": limit}, wire.GatewayReport)
        report.stale = claim.is_expired()
        return report

    async def list_overrides(self) -> list[wire.OverrideInfo]:
        return await self.get_typed("/v1/overrides", {}, list[wire.OverrideInfo])

    async def report_breaker(
        self, breaker_id: str, position: Literal["open", "closed"], *, reason: str, duration_s: float | None
    ) -> wire.OverrideInfo:
        """Log a crew's report of a breaker position. Requires the operator role, as do the other overrides.

        For a switch without a sensor, a `duration_s` of None lasts until the report is withdrawn.
        """
        return await self._submit_override("breaker_position", breaker_id, reason, duration_s, position)

    async def suppress_sensor(self, sensor_id: str, *, reason: str, duration_s: float) -> wire.OverrideInfo:
        return await self._submit_override("suppression", sensor_id, reason, duration_s)

    async def withdraw_override(
        self, kind: wire.OverrideKind, sensor_id: str, *, reason: str, created_at: str | None = None
    ) -> wire.OverrideInfo:
        """With the `created_at` of a listed override, this is refused if another has replaced it."""
        return await self._submit_override(kind, sensor_id, reason, 0, replaces=created_at or msgspec.UNSET)

    async def _submit_override(
        self,
        kind: wire.OverrideKind,
        sensor_id: str,
        reason: str,
        duration_s: float | None,
        position: Literal["open", "closed"] | None = None,
        replaces: str | msgspec.UnsetType = msgspec.UNSET,
    ) -> wire.OverrideInfo:
        now = await self.get_typed("/v1/time", {}, wire.ClusterTime)
        body = wire.OverrideRequest(
            kind=kind,
            sensor_id=sensor_id,
            reason=reason,
            duration_s=duration_s,
            position=position,
            created_at=now.time,
            replaces=replaces,
        )
        response = await self.request("POST", "/v1/overrides", body=body)
        return msgspec.json.decode(response.body, type=wire.OverrideInfo)
