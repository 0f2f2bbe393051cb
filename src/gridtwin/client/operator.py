"""The Python client for people and their tools."""

from collections.abc import Sequence
from typing import Any

import msgspec

from gridtwin.client.operator_alarms import AlarmClient
from gridtwin.client.operator_contingencies import ContingencyClient
from gridtwin.client.operator_history import HistoryClient
from gridtwin.client.operator_pair_subscription import PairSubscription
from gridtwin.client.operator_staleness import ExportedState, expire_breakers
from gridtwin.client.operator_subscription import Subscription
from gridtwin.client.operator_switching import SwitchingClient
from gridtwin.client.operator_telemetry import TelemetryClient
from gridtwin.client.operator_transport import Parameters
from gridtwin.client.operator_update import CurrencyClaim, Update, read_monotonic_clock_s
from gridtwin.client.operator_what_if import WhatIfClient
from gridtwin.model.times import format_optional_time
from gridtwin.protocol import operator as wire
from gridtwin.protocol.subscription import decode_update


class OperatorClient(AlarmClient, ContingencyClient, HistoryClient, SwitchingClient, TelemetryClient, WhatIfClient):
    """Reads versions from whichever API node answers, and never returns a lower one of a centre as the latest.

    async with OperatorClient("clients/viewer.toml") as client, client.subscribe(areas=[0, 1]) as updates:
        async for update in updates:
            print(update.version, update.is_stale(), update.get_state(0).buses["value"][:, 0])
    """

    def subscribe(self, areas: Sequence[int] | None = None) -> Subscription:
        """Follow `areas`, by default the whole grid."""
        return (PairSubscription if self.has_two_centres else Subscription)(self, areas)

    _model: wire.GridModel | None = None

    async def get_model(self, model_hash: str | None = None) -> wire.GridModel:
        """Return the latest model, or the one with `model_hash`.

        The last one is cached by its hash, so `get_model(update.model_hash)` for each update costs no request.
        """
        model = self._model
        if model is None or model.model_hash != model_hash:
            model = self._model = await self.get_typed("/v1/model", {"model_hash": model_hash}, wire.GridModel)
            self.fetched_model_hashes.add(model.model_hash)
        return model

    async def get_past_model(self, time_us: int | None, known_at: int | None = None) -> wire.GridModel:
        """Return the model whose IDs a history query with these arguments takes."""
        parameters: Parameters = {"time": format_optional_time(time_us), "known_at": known_at}
        model = await self.get_typed("/v1/model", parameters, wire.GridModel)
        self.fetched_model_hashes.add(model.model_hash)
        return model

    async def get_status(self, areas: Sequence[int] | None = None) -> wire.VersionStatus:
        """Return the latest version's number and age. The age includes the time that this request took."""
        status = await self.get_report("/v1/status", {"areas": areas}, wire.VersionStatus, areas)
        self._record_version(status.version)
        return status

    async def get_version(self, version: int) -> wire.VersionInfo:
        return await self.get_typed(f"/v1/versions/{int(version)}", {}, wire.VersionInfo)

    async def get_update(self, areas: Sequence[int] | None = None, *, version: int | None = None) -> Update:
        """Return the latest or a stored version as NumPy arrays, exactly as a subscription delivers it."""
        requested_at_s = read_monotonic_clock_s()
        response = await self.request("GET", "/v1/encoded-state", {"areas": areas, "version": version})
        header, keyframes, deltas = decode_update(response.body)
        self._record_version(header.version)
        claim = CurrencyClaim.from_header(header, requested_at_s)
        update = Update.from_response(header, claim, keyframes, deltas, self.fetched_model_hashes)
        update.centre = self.centre or update.centre
        return update

    async def get_state(self, areas: Sequence[int] | None = None, *, version: int | None = None) -> dict[str, Any]:
        """Return the latest or a stored version as the API's JSON.

        The latest has `stale`, `stale_areas` and `age_s`, and a breaker whose evidence has expired is unknown.
        """
        requested_at_s = read_monotonic_clock_s()
        state: dict[str, Any] = await self.request_json("GET", "/v1/state", {"areas": areas, "version": version})
        if version is None:
            status = msgspec.convert(state, wire.VersionReport)
            self.update_staleness(status, requested_at_s, areas)
            state.update(age_s=status.age_s, stale=status.stale, stale_areas=status.stale_areas)
            expire_breakers(state["breakers"], state["age_s"])
        self._record_version(state["version"])
        return state

    async def export_state(
        self, export_format: str, areas: Sequence[int] | None = None, *, version: int | None = None
    ) -> ExportedState:
        """Return the latest or a stored version as a file in the format json, arrow, csv, parquet or matpower."""
        requested_at_s = read_monotonic_clock_s()
        response = await self.request("GET", "/v1/state", {"format": export_format, "areas": areas, "version": version})
        self._record_version(int(response.headers["Gridtwin-Version"]))
        state = ExportedState.from_response(response.body, response.headers)
        self.update_staleness(state.status, requested_at_s, areas)
        return state

    async def list_violations(
        self, areas: Sequence[int] | None = None, *, version: int | None = None, limit: int = 100
    ) -> wire.ViolationReport:
        parameters: Parameters = {"areas": areas, "version": version, "limit": limit}
        report = await self.get_report("/v1/violations", parameters, wire.ViolationReport, areas)
        self._record_version(report.version)
        return report

    async def list_rejections(
        self, areas: Sequence[int] | None = None, *, version: int | None = None, limit: int = 100
    ) -> wire.RejectionReport:
        parameters: Parameters = {"areas": areas, "version": version, "limit": limit}
        report = await self.get_report("/v1/rejections", parameters, wire.RejectionReport, areas)
        self._record_version(report.version)
        return report

    async def list_sensors(
        self, *, bus_id: int | None = None, branch_id: int | None = None, model_hash: str | None = None
    ) -> list[wire.SensorInfo]:
        parameters: Parameters = {"bus_id": bus_id, "branch_id": branch_id, "model_hash": model_hash}
        return await self.get_typed("/v1/sensors", parameters, list[wire.SensorInfo])

    async def get_cluster_status(self) -> Any:
        """Requires the administrator role."""
        return await self.request_json("GET", "/v1/cluster")

    async def list_audit_records(
        self, limit: int = 100, *, before: str | None = None, name: str | None = None
    ) -> list[wire.AuditRecord]:
        """Requires the administrator role."""
        return await self.get_typed(
            "/v1/audit", {"limit": limit, "before": before, "name": name}, list[wire.AuditRecord]
        )

    def _record_version(self, version: int) -> None:
        client = self.get_centre_client()
        self.highest_version = client.highest_version = max(client.highest_version, version)
        client.highest_requested_version = max(client.highest_requested_version, version)
