"""HTTP requests to a set of equivalent API nodes, with failover."""

import asyncio
import contextlib
import math
from collections.abc import Mapping, Sequence
from pathlib import Path
from types import TracebackType
from typing import Any, NamedTuple, Self, TypeVar

import aiohttp
import msgspec

from gridtwin.client.operator_addresses import ApiNodeList
from gridtwin.client.operator_probes import SharedProbes
from gridtwin.client.operator_update import CurrencyClaim, read_monotonic_clock_s
from gridtwin.errors import (
    AuthenticationError,
    GridtwinError,
    HistoryChangedError,
    InvalidInputError,
    UnavailableError,
    create_error,
)
from gridtwin.protocol.operator import API_NODES_HEADER, VersionReport, VersionStatus
from gridtwin.protocol.subscription import HISTORY_ID_HEADER, STALE_AFTER_S
from gridtwin.runtime.config import Address
from gridtwin.runtime.credentials import UNKNOWN_ISSUER_MESSAGE
from gridtwin.runtime.profile import ConnectionProfile, load_profile

PROBE_INTERVAL_S = 0.2
"""A request that is unanswered for this long makes the client probe the node, and again at this interval."""
PROBE_TIMEOUT_S = 0.2
RETRY_DELAY_S = 0.05
BALANCED_RESEND_DELAY_S = 1.0
"""Behind a load balancer a probe can reach another node, so a slow request is resent, with a delay that doubles."""
READY_RESEND_FACTOR = 8.0
"""Lengthens that delay while every probe succeeds: then the request is slow, or its node has left the balancer."""

Result = TypeVar("Result")
Report = TypeVar("Report", bound=VersionStatus | VersionReport)
Parameters = Mapping[str, str | int | float | bool | Sequence[int] | None]


class Response(NamedTuple):
    body: bytes
    headers: Mapping[str, str]


def format_parameters(parameters: Parameters) -> dict[str, str]:
    """Spell query values as the API expects: None is omitted, and lists are comma-separated."""
    query = {}
    for name, value in parameters.items():
        if isinstance(value, bool):
            query[name] = "true" if value else "false"
        elif isinstance(value, str | int | float):
            query[name] = str(value)
        elif value is not None:
            query[name] = ",".join(map(str, value))
    return query


def parse_error(status: int, body: bytes) -> GridtwinError:
    try:
        error = msgspec.json.decode(body)["error"]
        return create_error(error["code"], error["message"], error.get("retry_after_s", RETRY_DELAY_S))
    except (msgspec.DecodeError, KeyError, TypeError):
        message = f"HTTP status {status}: {body[:200].decode(errors='replace')}"
        return UnavailableError(message) if status >= 500 or status == 429 else GridtwinError(message)


class OperatorTransport:
    """Sends each request to the node that answered last, and to the next if that one is dead, hung or cut off."""

    def __init__(
        self, profile: ConnectionProfile | Path | str, *, first_node_index: int = 0, timeout_s: float = 30.0
    ) -> None:
        """`first_node_index`, modulo the node count, is the preferred API node; `timeout_s` includes retries."""
        if not isinstance(profile, ConnectionProfile):
            profile = load_profile(profile)
        if not profile.addresses:
            raise InvalidInputError("profile.addresses is empty; expected at least one API node")
        self._nodes = ApiNodeList(profile, first_node_index)
        self.urls = self._nodes.urls
        """Grows when the nodes announce another."""
        self.timeout_s = timeout_s
        self.highest_version = 0
        """The highest version that this client has returned as the latest; subscriptions skip lower ones."""
        self.highest_requested_version = 0
        """Like `highest_version`, without the versions of subscriptions."""
        self.history_id: str | None = None
        """Of the versions that this client has seen."""
        self.fetched_model_hashes: set[str] = set()
        self._credential = profile.credential
        self._ssl_context = next(filter(None, map(profile.get_ssl_context, profile.addresses)), None)
        self._preferred_index = 0
        self.is_credential_known = False
        """Whether a node has accepted it. Then the refusal by some nodes only shows that they are another cluster's."""
        self._session: aiohttp.ClientSession | None = None
        self._probes = SharedProbes()

    @property
    def session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._ssl_context or True, limit=0),
                headers={"Authorization": f"Bearer {self._credential}", "User-Agent": "gridtwin"},
                timeout=aiohttp.ClientTimeout(total=None),
                middlewares=[self._follow_membership],
            )
        return self._session

    @property
    def is_balanced(self) -> bool:
        """Whether the cluster has more API nodes than this client has addresses."""
        return self._nodes.count > len(self.urls)

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
            self._session = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        await self.close()

    def check_history_id(self, history_id: str | None) -> None:
        """Raise HistoryChangedError if a node reports another `history_id` than this client has seen."""
        if history_id is not None and self.history_id not in (None, history_id):
            raise HistoryChangedError(
                f"the cluster has {history_id=}; expected {self.history_id!r}. Its data was erased, so discard the "
                "version numbers that this client has returned, and create a new client"
            )
        self.history_id = history_id or self.history_id

    async def get_typed(self, path: str, parameters: Parameters, result_type: type[Result]) -> Result:
        return msgspec.json.decode((await self.request("GET", path, parameters)).body, type=result_type)

    async def get_report(
        self, path: str, parameters: Parameters, result_type: type[Report], areas: Sequence[int] | None = None
    ) -> Report:
        """Like `get_typed`, for a result that has an age if it is of the latest version. `areas` is its selection."""
        requested_at_s = read_monotonic_clock_s()
        report = await self.get_typed(path, parameters, result_type)
        self.update_staleness(report, requested_at_s, areas)
        return report

    def update_staleness(self, report: Report, requested_at_s: float, areas: Sequence[int] | None) -> None:
        """Add the duration of the request to the age. A report on a stored version has none, and stays as it is."""
        if report.age_s is None:
            return
        if report.stale_areas and report.age_s <= STALE_AFTER_S:  # That node may be cut off from a shard.
            self._preferred_index = (self._preferred_index + 1) % len(self.urls)
        claim = CurrencyClaim(requested_at_s, report.age_s)
        report.age_s = claim.get_age_s()
        if claim.is_expired():
            report.stale = True
            report.stale_areas = sorted({*report.stale_areas, *map(int, areas or range(report.area_count))})

    async def request_json(self, method: str, path: str, parameters: Parameters | None = None, body: Any = None) -> Any:
        return msgspec.json.decode((await self.request(method, path, parameters, body)).body)

    async def request(self, method: str, path: str, parameters: Parameters | None = None, body: Any = None) -> Response:
        """Send a request, with `body` as JSON. It may reach several nodes, so it must be idempotent.

        A slow request is sent to a second node only if the first fails a readiness probe, and the first is not
        abandoned. Behind a load balancer it is also sent on another connection, sooner if a probe fails.

        Raises the node's error, or UnavailableError if no node has answered after `timeout_s`.
        """
        query = format_parameters(parameters or {})
        data = None if body is None else msgspec.json.encode(body)
        loop = asyncio.get_running_loop()
        node_count = len(self.urls)
        order = [(self._preferred_index + offset) % node_count for offset in range(node_count)]
        retry_at_s = dict.fromkeys(order, 0.0)  # The nodes without a request in flight.
        attempts: dict[asyncio.Task[Response], int] = {}
        probe: asyncio.Task[None] | None = None  # Ends when the node of the newest attempt is not ready.
        failures: dict[str, str] = {}  # The last of each node.
        refusing_indices: set[int] = set()
        refusal: AuthenticationError | None = None  # From a node that may be another cluster's.
        resend_delay_s = BALANCED_RESEND_DELAY_S
        sent_at_s = loop.time()
        try:
            async with asyncio.timeout(self.timeout_s):
                while True:
                    wait_s = None
                    # Until a node has answered, a single address may be a load balancer's.
                    may_resend = self.is_balanced or (method == "GET" and node_count == 1 and not self._nodes.count)
                    is_ready = probe is not None and not probe.done()
                    resend_at_s = sent_at_s + resend_delay_s * (READY_RESEND_FACTOR if is_ready else 1)
                    if may_resend and attempts and loop.time() >= resend_at_s:
                        sent_at_s, resend_delay_s = loop.time(), 2 * resend_delay_s
                        resend_at_s = sent_at_s + resend_delay_s
                        index = order[len(attempts) % node_count]
                        attempts[loop.create_task(self._send(self.urls[index] + path, method, query, data))] = index
                    if retry_at_s and (not attempts or probe is None or probe.done()):
                        index = min(retry_at_s, key=retry_at_s.__getitem__)
                        if (wait_s := retry_at_s[index] - loop.time()) <= 0:
                            wait_s = None
                            del retry_at_s[index]
                            attempts[loop.create_task(self._send(self.urls[index] + path, method, query, data))] = index
                            probe = loop.create_task(self._wait_until_unready(self.urls[index], may_resend))
                    if not attempts:
                        await asyncio.sleep(wait_s or 0.0)
                        continue
                    watched = [*attempts, probe] if probe is not None and not probe.done() else [*attempts]
                    if may_resend:
                        wait_s = min(wait_s or math.inf, max(0.0, resend_at_s - loop.time()))
                    await asyncio.wait(watched, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                    for attempt in [attempt for attempt in attempts if attempt.done()]:
                        index = attempts.pop(attempt)
                        try:
                            response = attempt.result()
                        except UnavailableError as error:
                            failures[self.urls[index]] = str(error)
                            retry_at_s[index] = loop.time() + max(error.retry_after_s, RETRY_DELAY_S)
                        except AuthenticationError as error:
                            if str(error) != UNKNOWN_ISSUER_MESSAGE:
                                raise
                            refusal = error
                            refusing_indices.add(index)
                        else:
                            self._preferred_index, self.is_credential_known = index, True
                            return response
                        if refusal is not None and len(refusing_indices) == node_count:
                            raise refusal
                        if probe is not None:
                            probe.cancel()
                            probe = None
        except TimeoutError:
            if refusal is not None and not self.is_credential_known:
                raise refusal from None
            causes = "; ".join(f"{url}: {error}" for url, error in failures.items()) or "no response"
            raise UnavailableError(f"{method} {path} failed for timeout_s={self.timeout_s}: {causes}") from None
        finally:
            for task in (*attempts, probe):
                # Retrieving the exception of a finished attempt keeps asyncio from logging it.
                if task is not None and not task.cancel() and not task.cancelled():
                    task.exception()

    async def _follow_membership(
        self, request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        response = await handler(request)
        if announcement := response.headers.get(API_NODES_HEADER):
            self._nodes.record_announcement(Address(request.url.host or "", request.url.port or 0), announcement)
        return response

    async def _wait_until_unready(self, url: str, is_balanced: bool) -> None:
        await asyncio.sleep(PROBE_INTERVAL_S)
        await self._probes.wait_for_failure((url, is_balanced), lambda: self._run_probes(url, is_balanced))

    async def _run_probes(self, url: str, is_balanced: bool) -> None:
        """Behind a load balancer each probe closes its connection, so that the probes reach every node."""
        url, headers = url + "/readyz", {"Connection": "close"} if is_balanced else {}
        with contextlib.suppress(aiohttp.ClientError, OSError):
            while True:
                async with asyncio.timeout(PROBE_TIMEOUT_S), self.session.get(url, headers=headers) as response:
                    response.raise_for_status()
                    await response.read()
                await asyncio.sleep(PROBE_INTERVAL_S)

    async def _send(self, url: str, method: str, query: dict[str, str], data: bytes | None) -> Response:
        headers = {} if data is None else {"Content-Type": "application/json"}
        try:
            async with self.session.request(method, url, params=query, data=data, headers=headers) as response:
                body = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(str(error) or type(error).__name__, RETRY_DELAY_S) from error
        if response.status != 401:  # That node may belong to another cluster.
            self.check_history_id(response.headers.get(HISTORY_ID_HEADER))
        if not response.ok:
            raise parse_error(response.status, body)
        return Response(body, response.headers)
