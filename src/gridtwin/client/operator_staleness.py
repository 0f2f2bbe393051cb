"""Adds the duration of a request to the age that its response states."""

from collections.abc import Mapping, Sequence
from typing import Self

from gridtwin.client.operator_update import CurrencyClaim
from gridtwin.protocol.operator import VersionReport, VersionStatus


def update_staleness(status: VersionStatus | VersionReport, requested_at_s: float, areas: Sequence[int] | None) -> None:
    """`areas` is the request's selection. The report on a stored version has no age, and stays as it is."""
    if status.age_s is not None:
        claim = CurrencyClaim(requested_at_s, status.age_s)
        status.age_s = claim.get_age_s()
        if claim.is_expired():
            status.stale = True
            status.stale_areas = sorted({*status.stale_areas, *map(int, areas or range(status.area_count))})


class ExportedState(bytes):
    """The bytes of an exported file. For the latest version, `status` says whether it is stale."""

    status: VersionReport

    @classmethod
    def from_response(cls, body: bytes, headers: Mapping[str, str]) -> Self:
        def parse_areas(name: str) -> list[int]:
            return [int(area) for area in headers.get(name, "").split(",") if area]

        state = cls(body)
        state.status = VersionReport(
            stale=headers.get("Gridtwin-Stale") == "true",
            stale_areas=parse_areas("Gridtwin-Stale-Areas"),
            age_s=float(headers["Gridtwin-Age-Seconds"]) if "Gridtwin-Age-Seconds" in headers else None,
            telemetry_lost=headers.get("Gridtwin-Telemetry-Lost") == "true",
            silent_areas=parse_areas("Gridtwin-Silent-Areas"),
            area_count=int(headers.get("Gridtwin-Area-Count", 0)),
        )
        return state
