"""What has changed since the version of a what-if, a switching order or an N-1 run."""

import time
from typing import TYPE_CHECKING

from gridtwin.errors import DataDeletedError, NotFoundError, UnavailableError

if TYPE_CHECKING:
    from gridtwin.api.services import Services

MAX_LISTED_BREAKER_COUNT = 10
CACHE_TTL_S = 3.0
"""Consoles poll N-1, and each comparison reads the newest state on a what-if node."""


class ChangeWarnings:
    def __init__(self, services: "Services") -> None:
        self._services = services
        self._cache: dict[tuple[int, bool], tuple[float, list[str]]] = {}

    async def list_cached_warnings(self, version: int, is_stale: bool) -> list[str]:
        """`is_stale` is part of the cache key, so that a run which turns stale gets the reason at once."""
        key, now_s = (version, is_stale), time.monotonic()
        self._cache = {other: entry for other, entry in self._cache.items() if entry[0] > now_s}
        if (entry := self._cache.get(key)) is None:
            try:
                warnings = await self.list_warnings(version)
            except (DataDeletedError, NotFoundError):
                warnings = ["The version is no longer stored, so changes since then could not be checked."]
            entry = self._cache[key] = time.monotonic() + CACHE_TTL_S, warnings
        return entry[1]

    async def list_warnings(self, version: int) -> list[str]:
        services, warnings = self._services, []
        newest = services.reader.newest_manifest
        if newest is not None and newest.model_hash != (await services.reader.get_manifest(version)).model_hash:
            warnings.append("The model has changed since the version; IDs are those of the version's model.")
        if newest is not None and (pair := services.pairs.describe_version(newest)) and pair.overrides_may_be_outdated:
            warnings.append(
                f"Crew reports may be outdated, because they cannot be confirmed with centre {pair.partner}."
            )
        try:
            breaker_ids = await services.what_ifs.list_switched_breakers(version)
        except UnavailableError:
            return [*warnings, "Whether the topology has changed since the version could not be checked."]
        if breaker_ids:
            names = ", ".join(breaker_ids[:MAX_LISTED_BREAKER_COUNT])
            warnings.append(
                "The topology has changed since the version, differs from what was assumed, or is no longer known, "
                f"at {len(breaker_ids)} breakers, units, taps or shunts, such as {names}."
            )
        return warnings
