"""Chooses between the two centres of a pair, and keeps their version numbers apart."""

import asyncio
import contextlib
import copy
import logging
import math
from collections.abc import Callable, Sequence
from enum import IntEnum
from pathlib import Path
from typing import Any, Self

from gridtwin.client.operator_transport import OperatorTransport, Parameters, Response
from gridtwin.client.operator_update import read_monotonic_clock_s
from gridtwin.errors import AuthenticationError, CentreChangedError, GridtwinError, NotFoundError
from gridtwin.protocol.operator import DEGRADED_HEADER, VersionStatus
from gridtwin.runtime.credentials import UNKNOWN_ISSUER_MESSAGE
from gridtwin.runtime.profile import ConnectionProfile, load_profile

CHECK_DELAY_S = 1.5
"""A request or a subscription without progress for this long makes the client compare the centres."""
PROBE_TIMEOUT_S = 2.0
"""With CHECK_DELAY_S, it is well above the 1 s that a failover within a centre takes."""
MIN_CHECK_INTERVAL_S = 1.0
BLOCKING_CHECK_INTERVAL_S = 10.0
"""A stale response waits for a comparison only this often, so that a lost partner delays few of them."""

_NUMBERED_PARAMETERS = ("version", "known_at", "from_version", "to_version", "after", "page")
_PORTABLE_PREFIXES = ("/v1/history/", "/v1/alarms/")
"""Any other path with a further segment has an ID there."""
_PORTABLE_WRITES = ("/v1/overrides",)
"""They name nothing of one centre, and have no further effect if both centres get them."""

logger = logging.getLogger("gridtwin.client")


class Health(IntEnum):
    UNAVAILABLE = 0
    STALE = 1
    TELEMETRY_LOST = 2
    CURRENT = 3


def names_centre_data(method: str, path: str, parameters: Parameters | None) -> bool:
    """Return whether the request has a version, revision, cursor or ID, which only one centre can interpret."""
    if method != "GET":
        return path not in _PORTABLE_WRITES
    has_number = any((parameters or {}).get(name) is not None for name in _NUMBERED_PARAMETERS)
    return has_number or (path.count("/") > 2 and not path.startswith(_PORTABLE_PREFIXES))


class CentreRouter(OperatorTransport):
    """With a profile of two centres, it uses the first until that is worse than the other, and so on in turn."""

    def __init__(
        self,
        profile: ConnectionProfile | Path | str,
        *,
        first_node_index: int = 0,
        timeout_s: float = 30.0,
        on_centre_change: Callable[[str, str], None] | None = None,
    ) -> None:
        """`on_centre_change` gets the names of the previous and the new centre. By default a warning is logged."""
        profile = profile if isinstance(profile, ConnectionProfile) else load_profile(profile)
        super().__init__(profile, first_node_index=first_node_index, timeout_s=timeout_s)
        profiles = profile.split_centres()
        self.centre = next(iter(profiles))
        """The name of the centre in use; empty if the profile has only one."""
        self.has_changed_centres = False
        self.followed_areas: list[Sequence[int]] = []
        """Of each running subscription that has selected some. They rank a centre before the whole grid does."""
        self._on_centre_change = on_centre_change or _log_change
        self._check: asyncio.Task[None] | None = None
        self._checked_at_s = -math.inf
        self._centre_changed = asyncio.Event()
        self._clients: dict[str, Any] = {}
        """For each of two centres, a client of the same class that has only that one."""
        if len(profiles) > 1:
            self._clients = {name: self._bind_client(name, item, first_node_index) for name, item in profiles.items()}

    def _bind_client(self, name: str, profile: ConnectionProfile, first_node_index: int) -> Self:
        client = copy.copy(self)
        OperatorTransport.__init__(client, profile, first_node_index=first_node_index, timeout_s=self.timeout_s)
        client.centre, client.fetched_model_hashes = name, self.fetched_model_hashes
        return client

    @property
    def has_two_centres(self) -> bool:
        return bool(self._clients)

    def get_centre_client(self, name: str | None = None) -> Self:
        """Return a client that only uses the centre `name`, by default the present one. It closes with this client.

        Only such a client accepts version numbers after a change of centres.
        """
        if not self._clients:
            return self
        client: Self | None = self._clients.get(name or self.centre)
        if client is None:
            raise NotFoundError(f"centre={name!r} is not in the profile; expected one of {', '.join(self._clients)}")
        client.timeout_s = self.timeout_s
        return client

    async def close(self) -> None:
        if self._check is not None:
            self._check.cancel()
            await asyncio.wait([self._check])
        for client in self._clients.values():
            await client.close()
        await super().close()

    async def choose_centre(self) -> str:
        """Change to the other centre if it is better than the present one, and return the name of the one in use."""
        if self._clients:
            await asyncio.shield(self._start_check())
        return self.centre

    async def _select_client(self, version: int | None) -> Self:
        """Return the client for a job on `version`. One on the latest version stays at the centre that is best now."""
        return self.get_centre_client(await self.choose_centre()) if version is None else self

    async def _resolve_version(self, version: int | None) -> tuple[Self, int]:
        """Like `_select_client`, but also return `version`, or the latest for None.

        A submission may be sent several times. Without a version, each copy would start a job on another one.
        """
        client = await self._select_client(version)
        if version is None:
            version = (await client.get_typed("/v1/status", {"areas": [0]}, VersionStatus)).version
        return client, version

    async def request(self, method: str, path: str, parameters: Parameters | None = None, body: Any = None) -> Response:
        """On return, `centre` is the one that has answered."""
        if not self._clients:
            return await super().request(method, path, parameters, body)
        is_numbered = names_centre_data(method, path, parameters)
        while True:
            if is_numbered and self.has_changed_centres:
                raise CentreChangedError(
                    f"{method} {path} names a version, revision or ID, but the client has changed to centre="
                    f"{self.centre!r}, where numbers mean other things; use `client.get_centre_client(update.centre)`"
                )
            if (response := await self._request_until_change(method, path, parameters, body)) is not None:
                return response

    async def _request_until_change(
        self, method: str, path: str, parameters: Parameters | None, body: Any
    ) -> Response | None:
        has_changed = self._centre_changed
        attempt = asyncio.create_task(self.get_centre_client().request(method, path, parameters, body))
        change = asyncio.create_task(has_changed.wait())
        try:
            while not (await asyncio.wait([attempt, change], timeout=CHECK_DELAY_S, return_when="FIRST_COMPLETED"))[0]:
                self._start_check()
            if attempt.done() and _is_doubtful(attempt):
                is_blocking = read_monotonic_clock_s() - self._checked_at_s > BLOCKING_CHECK_INTERVAL_S
                check = self._start_check()
                if is_blocking or attempt.exception() is not None:
                    await asyncio.shield(check)
            return None if has_changed.is_set() else attempt.result()
        finally:
            change.cancel()
            if not attempt.cancel() and not attempt.cancelled():
                attempt.exception()  # That keeps asyncio from logging it.

    def _start_check(self) -> asyncio.Task[None]:
        if self._check is None or self._check.done():
            self._check = asyncio.create_task(self._compare_centres())
        return self._check

    async def _compare_centres(self) -> None:
        await asyncio.sleep(max(0.0, self._checked_at_s + MIN_CHECK_INTERVAL_S - read_monotonic_clock_s()))
        (other,) = self._clients.keys() - {self.centre}
        selections = list(self.followed_areas)
        rank = await _fetch_rank(self._clients[self.centre], selections)
        if min(rank) < Health.CURRENT and await _fetch_rank(self._clients[other], selections) > rank:
            previous, self.centre, self.has_changed_centres = self.centre, other, True
            self.highest_version = self._clients[other].highest_version
            self._centre_changed.set()
            self._centre_changed = asyncio.Event()
            self._on_centre_change(previous, other)
        self._checked_at_s = read_monotonic_clock_s()


def _is_doubtful(attempt: asyncio.Task[Response]) -> bool:
    """A centre that has been down may also not know a credential yet that its partner has issued."""
    if (error := attempt.exception()) is not None:
        return isinstance(error, AuthenticationError) and str(error) == UNKNOWN_ISSUER_MESSAGE
    return DEGRADED_HEADER in attempt.result().headers


async def _fetch_rank(client: OperatorTransport, selections: Sequence[Sequence[int]]) -> list[Health]:
    """Return the health of each selection of areas, worst first, and then that of the whole grid."""
    *selected, whole = await asyncio.gather(*(_fetch_health(client, areas) for areas in [*selections, None]))
    return [*sorted(selected), whole]


async def _fetch_health(client: OperatorTransport, areas: Sequence[int] | None) -> Health:
    with contextlib.suppress(GridtwinError, TimeoutError):
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            status = await client.get_report("/v1/status", {"areas": areas}, VersionStatus, areas)
            return Health.STALE if status.stale else Health.TELEMETRY_LOST if status.telemetry_lost else Health.CURRENT
    return Health.UNAVAILABLE


def _log_change(previous: str, centre: str) -> None:
    logger.warning("Changed from centre %s to %s, whose version numbers and alarm IDs are its own", previous, centre)
