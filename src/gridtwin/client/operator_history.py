"""The part of `OperatorClient` that concerns the past. Without `known_at`, a query uses the latest version."""

import math
from collections.abc import Sequence

from gridtwin.client.operator_centres import CentreRouter
from gridtwin.client.operator_transport import Parameters
from gridtwin.client.operator_update import CurrencyClaim, Update, read_monotonic_clock_s
from gridtwin.model.times import format_optional_time, format_time
from gridtwin.protocol.history import BreakerEventReport, ChangeReport, Provenance, Series
from gridtwin.protocol.operator import VersionInfo
from gridtwin.protocol.subscription import STALE_AFTER_S, decode_update

_EXPIRED_AGE_S = math.nextafter(STALE_AFTER_S, math.inf)


class HistoryClient(CentreRouter):
    async def find_version_at(self, time_us: int) -> VersionInfo:
        """Return the version that operators saw at `time_us`."""
        return await self.get_typed("/v1/history/version", {"time": format_time(time_us)}, VersionInfo)

    async def export_past_state(
        self, time_us: int, known_at: int | None = None, areas: Sequence[int] | None = None, export_format: str = "json"
    ) -> bytes:
        """Return the state at `time_us` as a file in the format json, arrow, csv, parquet or matpower."""
        parameters = {"time": format_time(time_us), "known_at": known_at, "areas": areas, "format": export_format}
        return (await self.request("GET", "/v1/history/state", parameters)).body

    async def get_past_update(
        self, time_us: int, known_at: int | None = None, areas: Sequence[int] | None = None
    ) -> Update:
        """Return the state at `time_us` as NumPy arrays. It never claims to be current."""
        parameters: Parameters = {"time": format_time(time_us), "known_at": known_at, "areas": areas}
        response = await self.request("GET", "/v1/history/encoded-state", parameters)
        header, keyframes, deltas = decode_update(response.body)
        claim = CurrencyClaim(read_monotonic_clock_s(), _EXPIRED_AGE_S)
        update = Update.from_response(header, claim, keyframes, deltas, self.fetched_model_hashes)
        update.centre = self.centre
        return update

    async def list_changes(
        self,
        time_us: int,
        from_version: int,
        to_version: int | None = None,
        areas: Sequence[int] | None = None,
        *,
        limit: int = 100,
    ) -> ChangeReport:
        """Return how the state at `time_us` was revised between two versions, and the late readings."""
        parameters: Parameters = {
            "time": format_time(time_us),
            "from_version": from_version,
            "to_version": to_version,
            "areas": areas,
            "limit": limit,
        }
        return await self.get_typed("/v1/history/changes", parameters, ChangeReport)

    async def get_series(
        self,
        quantity: str,
        start_us: int,
        end_us: int | None = None,
        *,
        bus_id: int | None = None,
        branch_id: int | None = None,
        breaker_id: str | None = None,
        known_at: int | None = None,
        point_count: int = 10,
        revised: bool = True,
    ) -> Series:
        """Return one element's `quantity` at evenly spaced times; without `revised`, as it was published then."""
        parameters: Parameters = {
            "quantity": quantity,
            "start": format_time(start_us),
            "end": format_optional_time(end_us),
            "bus_id": bus_id,
            "branch_id": branch_id,
            "breaker_id": breaker_id,
            "known_at": known_at,
            "point_count": point_count,
            "revised": revised,
        }
        return await self.get_report("/v1/history/series", parameters, Series)

    async def list_breaker_events(
        self,
        start_us: int,
        end_us: int | None = None,
        *,
        known_at: int | None = None,
        areas: Sequence[int] | None = None,
        breaker_id: str | None = None,
        limit: int = 100,
    ) -> BreakerEventReport:
        """Return the reported changes of position in the inclusive range, newest first."""
        parameters: Parameters = {
            "start": format_time(start_us),
            "end": format_optional_time(end_us),
            "known_at": known_at,
            "areas": areas,
            "breaker_id": breaker_id,
            "limit": limit,
        }
        return await self.get_report("/v1/history/breaker-events", parameters, BreakerEventReport, areas)

    async def get_provenance(
        self,
        *,
        bus_id: int | None = None,
        branch_id: int | None = None,
        breaker_id: str | None = None,
        version: int | None = None,
        time_us: int | None = None,
    ) -> Provenance:
        """Return the readings behind one element's values, at `time_us` or else at the version's as-of time."""
        parameters: Parameters = {
            "bus_id": bus_id,
            "branch_id": branch_id,
            "breaker_id": breaker_id,
            "version": version,
            "time": format_optional_time(time_us),
        }
        return await self.get_report("/v1/provenance", parameters, Provenance)
