"""Staleness in the results that are not typed reports: the JSON state and exported files."""

from collections.abc import Mapping
from typing import Any, Self

import msgspec

from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.protocol.operator import PAIR_HEADER, PairStatus, VersionReport


def expire_breakers(breakers: list[dict[str, Any]], age_s: float) -> None:
    """Apply `Update.get_current_breakers` to the breakers of a JSON state that is `age_s` old."""
    for breaker in breakers:
        position = breaker["position"]
        if breaker["evidence_age_ms"] is not None:
            breaker["evidence_age_ms"] += 1000 * age_s
        is_expired = breaker["evidence_age_ms"] is None or breaker["evidence_age_ms"] > MAX_READING_AGE_US / 1000
        if is_expired and position["label"] != "unknown" and "override" not in position.get("flags", ()):
            position.update(value=None, label="unknown", reason="no_evidence")
            if breaker["evidence"] == "fresh":
                breaker["evidence"] = "expired"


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
            pair=msgspec.json.decode(headers[PAIR_HEADER], type=PairStatus) if PAIR_HEADER in headers else None,
        )
        return state
