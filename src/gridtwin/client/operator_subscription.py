"""A subscription that stays connected to every API node and receives from the one that delivers."""

import asyncio
import contextlib
import math
import random
from collections import OrderedDict
from collections.abc import Callable, Collection, Sequence
from types import TracebackType
from typing import Self

import aiohttp
import msgspec

from gridtwin.client.operator_transport import OperatorTransport
from gridtwin.client.operator_update import CurrencyClaim, EncodedKeyframe, Update, read_monotonic_clock_s
from gridtwin.errors import AuthenticationError, GridtwinError, InvalidInputError, PermissionDeniedError
from gridtwin.protocol.subscription import (
    CLOSE_INVALID_INPUT,
    CLOSE_UNAUTHENTICATED,
    MAX_UNACKNOWLEDGED_UPDATES,
    SUBSCRIPTION_PATH,
    Acknowledge,
    ClientMessage,
    Pause,
    Subscribe,
    decode_update,
)

FAILOVER_TIMEOUT_S = 0.5
"""Without a later version for this long, one more node is asked for updates; the first to deliver is kept. Versions are
up to 0.45 s apart before a step, whose delivery a false alarm would delay: the second node sends every keyframe."""
LAGGING_AGE_S = 1.0
"""An update that is older than this on arrival, or has stale areas, makes the client try one more node."""
TRIAL_DURATION_S = 0.5
MAX_TRIAL_INTERVAL_S = 8.0
"""Trials become rarer while updates keep lagging. If every node is overloaded, each trial only adds to the load."""
REQUEST_INTERVAL_S = 1.0
ACKNOWLEDGEMENT_DELAY_S = 0.06
"""An acknowledgement then delays no consumer, reaches the node after its other updates have left, and can cover two."""
CONNECT_TIMEOUT_S = 3.0
HEARTBEAT_INTERVAL_S = 10.0
RECONNECT_DELAY_S = 0.25
MAX_PENDING_REQUESTS = 64
BALANCED_TIMEOUT_S = 1.0
"""Behind a load balancer, one more socket is opened after this long without a version: it may reach another node."""
MAX_EXTRA_SOCKET_COUNT = 4

_encoder = msgspec.json.Encoder()


class _Connection:
    """One open WebSocket with the requests and keyframes that are specific to it."""

    def __init__(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        self.history_id: str | None = None
        """Of the last update."""
        self.is_active = False
        self.requested_at_s = 0.0
        self._socket = socket
        self._request_id = 0
        self._request_times_s: OrderedDict[int, float] = OrderedDict()
        self._received_version = 0
        self._unacknowledged_count = 0
        self._acknowledgement: asyncio.Task[None] | None = None
        self._keyframes: dict[int, EncodedKeyframe] = {}

    async def activate(self, areas: list[int] | None, min_version: int, history_id: str | None) -> None:
        self.is_active = True
        await self._send(Subscribe(self._create_request_id(), areas, min_version, history_id))

    async def pause(self) -> None:
        self.is_active = False
        await self._send(Pause())

    async def acknowledge_update(self) -> None:
        """Acknowledge after ACKNOWLEDGEMENT_DELAY_S, or at once if the node's window is about to fill."""
        self._unacknowledged_count += 1
        if self._unacknowledged_count >= MAX_UNACKNOWLEDGED_UPDATES - 1:
            await self.acknowledge()
        elif self._acknowledgement is None:
            self._acknowledgement = asyncio.create_task(self._acknowledge_later())

    async def _acknowledge_later(self) -> None:
        await asyncio.sleep(ACKNOWLEDGEMENT_DELAY_S)
        self._acknowledgement = None
        if self._unacknowledged_count:
            await self.acknowledge()

    async def close(self) -> None:
        if self._acknowledgement is not None:
            self._acknowledgement.cancel()
        await self._socket.close()

    async def acknowledge(self) -> None:
        self._unacknowledged_count = 0
        await self._send(Acknowledge(self._create_request_id(), self._received_version))

    def decode(self, message: bytes, fetched_hashes: Collection[str] = ()) -> Update:
        header, keyframes, deltas = decode_update(message)
        self._received_version, self.history_id = header.version, header.history_id
        if keyframes:
            # Earlier updates keep the previous dictionary.
            self._keyframes = self._keyframes | {area: EncodedKeyframe(data) for area, data in keyframes.items()}
        if not deltas.keys() <= self._keyframes.keys():
            raise InvalidInputError(f"version={header.version} lacks the keyframe of an area")
        # A request that was evicted counts as expired.
        requested_at_s = self._request_times_s.get(header.request_id, read_monotonic_clock_s() - MAX_PENDING_REQUESTS)
        claim = CurrencyClaim.from_header(header, requested_at_s)
        return Update(
            header.version, header.as_of_us, claim, self._keyframes, deltas, header.model_hash, fetched_hashes
        )

    def _create_request_id(self) -> int:
        self._request_id += 1
        self._request_times_s[self._request_id] = self.requested_at_s = read_monotonic_clock_s()
        if len(self._request_times_s) > MAX_PENDING_REQUESTS:
            self._request_times_s.popitem(last=False)
        return self._request_id

    async def _send(self, message: ClientMessage) -> None:
        # The receive loop observes the same failure and reconnects.
        with contextlib.suppress(aiohttp.ClientError, OSError):
            await self._socket.send_frame(_encoder.encode(message), aiohttp.WSMsgType.TEXT)


class Subscription:
    """An async iterator of `Update`s with increasing versions. A slow consumer skips to the newest.

    Use it as an async context manager. Iteration continues through any failure of nodes, and raises only if the
    credential is revoked or no node accepts it, the request is refused, or the cluster's data was erased.
    """

    def __init__(
        self,
        transport: OperatorTransport,
        areas: Sequence[int] | None,
        on_update: Callable[[Update], None] | None = None,
    ) -> None:
        self._on_update = on_update
        self.latest: Update | None = None
        """The newest update received."""
        self._transport = transport
        self._areas = None if areas is None else [int(area) for area in areas]
        self._connections: dict[int, _Connection] = {}
        self._urls = list(transport.urls)
        """For each index of `_connections`. The URL of a load balancer can appear several times."""
        self._refused_since_s: dict[int, float] = {}
        """For each index whose last connection attempt was refused for its credential."""
        self._extend_at_s = math.inf
        self._next_node_index = 0
        self._progress_at_s = read_monotonic_clock_s()
        self._trial: _Connection | None = None
        self._trial_started_at_s = -math.inf
        self._trial_interval_s = TRIAL_DURATION_S
        self._yielded_version = 0
        self._has_news = asyncio.Event()
        self._error: BaseException | None = None
        self._tasks: list[asyncio.Task[None]] = []

    async def __aenter__(self) -> Self:
        self._progress_at_s = read_monotonic_clock_s()
        self._extend_at_s = self._progress_at_s + BALANCED_TIMEOUT_S
        self._tasks = [self._create_main_task()]
        self._tasks[0].add_done_callback(self._record_failure)
        self._connect_to_new_nodes()
        return self

    async def __aexit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Update:
        self._require_started()
        transport = self._transport
        # A faster subscription raises `highest_version` while this one waits, and would always stay ahead.
        min_version = max(self._yielded_version + 1, transport.highest_version)
        while True:
            self.raise_if_failed()
            if self.latest is not None and self.latest.version >= max(min_version, transport.highest_requested_version):
                self._yielded_version = self.latest.version
                transport.highest_version = max(transport.highest_version, self.latest.version)
                return self.latest
            self._has_news.clear()
            await self._has_news.wait()

    def is_stale(self, area: int | None = None) -> bool:
        """Return whether `area`, or by default the whole subscription, must be shown as stale now."""
        return self.latest is None or self.latest.is_stale(area)

    def raise_if_failed(self) -> None:
        """Raise the error that ended the subscription, for a consumer that polls `latest` instead of iterating."""
        if self._error is not None:
            raise self._error

    def _create_main_task(self) -> asyncio.Task[None]:
        return asyncio.create_task(self._watch_progress())

    def _require_started(self) -> None:
        if not self._tasks:
            raise GridtwinError("the subscription is not started; use it in an `async with` statement")

    def _connect_to_new_nodes(self) -> None:
        urls, now_s = self._transport.urls, read_monotonic_clock_s()
        self._urls += [url for url in urls if url not in self._urls]
        has_capacity = len(self._urls) < len(urls) + MAX_EXTRA_SOCKET_COUNT
        if now_s >= self._extend_at_s and has_capacity and self._transport.is_balanced:
            self._urls.append(urls[len(self._urls) % len(urls)])
            self._extend_at_s = now_s + BALANCED_TIMEOUT_S
        for index in range(len(self._tasks) - 1, len(self._urls)):
            self._tasks.append(asyncio.create_task(self._keep_connected(index)))
            self._tasks[-1].add_done_callback(self._record_failure)

    def _record_failure(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            self._error = task.exception()
            self._has_news.set()

    async def _activate(self, index: int) -> None:
        self._next_node_index = index + 1
        min_version = self.latest.version + 1 if self.latest else 0
        await self._connections[index].activate(self._areas, min_version, self._transport.history_id)

    async def _activate_standby(self) -> _Connection | None:
        node_count = len(self._urls)
        for offset in range(node_count):
            index = (self._next_node_index + offset) % node_count
            if index in self._connections and not self._connections[index].is_active:
                connection = self._connections[index]
                await self._activate(index)
                return connection
        return None

    async def _keep_connection(self, connection: _Connection, is_lagging: bool, now_s: float) -> None:
        """Pause every other connection, except one on trial while `connection` delivers late."""
        self._progress_at_s, self._extend_at_s = now_s, now_s + BALANCED_TIMEOUT_S
        if not is_lagging:
            self._trial_interval_s = TRIAL_DURATION_S
        if not is_lagging or now_s - self._trial_started_at_s >= TRIAL_DURATION_S:
            self._trial = None
        for other in list(self._connections.values()):
            if other.is_active and other not in (connection, self._trial):
                await other.pause()
        if is_lagging and now_s - self._trial_started_at_s >= self._trial_interval_s:
            self._trial_started_at_s = now_s
            self._trial_interval_s = min(2 * self._trial_interval_s, MAX_TRIAL_INTERVAL_S)
            self._trial = await self._activate_standby()

    async def _watch_progress(self) -> None:
        while True:
            self._connect_to_new_nodes()
            remaining_s = self._progress_at_s + FAILOVER_TIMEOUT_S - read_monotonic_clock_s()
            if remaining_s > 0:
                await asyncio.sleep(remaining_s)
                continue
            self._progress_at_s = read_monotonic_clock_s()
            await self._activate_standby()
            for connection in list(self._connections.values()):
                if connection.is_active and self._progress_at_s - connection.requested_at_s > REQUEST_INTERVAL_S:
                    await connection.acknowledge()

    async def _keep_connected(self, index: int) -> None:
        url = self._urls[index] + SUBSCRIPTION_PATH
        while True:
            is_refused = False
            try:
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    socket = await self._transport.session.ws_connect(
                        url, max_msg_size=0, heartbeat=HEARTBEAT_INTERVAL_S, timeout=aiohttp.ClientWSTimeout(None, 0.2)
                    )
                self._refused_since_s.pop(index, None)
                self._transport.is_credential_known = True
                connection = self._connections[index] = _Connection(socket)
                try:
                    await self._receive_updates(index, connection, socket)
                finally:
                    self._connections.pop(index, None)
                    await connection.close()
            except aiohttp.WSServerHandshakeError as error:
                is_refused = error.status == 401
                if error.status == 403:
                    raise PermissionDeniedError(f"{url} does not permit this subscription") from None
            except (aiohttp.ClientError, OSError):
                pass
            if is_refused:
                self._record_refusal(index)
            else:
                self._refused_since_s.pop(index, None)
            if not any(connection.is_active for connection in self._connections.values()):
                await self._activate_standby()
            await asyncio.sleep(RECONNECT_DELAY_S * random.uniform(0.5, 1.5))

    def _record_refusal(self, index: int) -> None:
        """One refusal proves nothing: the address of a removed node may belong to another cluster now."""
        now_s, transport = read_monotonic_clock_s(), self._transport
        is_overdue = now_s - self._refused_since_s.setdefault(index, now_s) > transport.timeout_s
        if len(self._refused_since_s) == len(self._urls) or (is_overdue and not transport.is_credential_known):
            raise AuthenticationError(f"{self._urls[index]} refused the credential")

    def _is_improvement(self, connection: _Connection, update: Update) -> bool:
        """A node that is cut off from a shard delivers each version in time, but with more stale areas."""
        if self.latest is None:
            return True
        stale_areas, known_areas = update.claim.stale_areas, self.latest.claim.stale_areas
        is_on_trial = (
            connection is self._trial and read_monotonic_clock_s() - self._trial_started_at_s < TRIAL_DURATION_S
        )
        if update.version == self.latest.version:
            return stale_areas < known_areas and not update.claim.is_expired()
        return update.version > self.latest.version and not (is_on_trial and stale_areas > known_areas)

    async def _receive_updates(
        self, index: int, connection: _Connection, socket: aiohttp.ClientWebSocketResponse
    ) -> None:
        # The first URL is preferred at the start, so that the order of URLs spreads clients over nodes.
        may_start = index == 0 or self.latest is not None
        if may_start and not any(other.is_active for other in self._connections.values()):
            await self._activate(index)
        while (message := await socket.receive()).type is aiohttp.WSMsgType.BINARY:
            update = connection.decode(message.data, self._transport.fetched_model_hashes)
            self._transport.check_history_id(connection.history_id)
            if self._is_improvement(connection, update):
                self.latest = update
                if self._on_update is not None:
                    self._on_update(update)
                self._has_news.set()
                if connection.is_active:
                    is_lagging = update.get_age_s() >= LAGGING_AGE_S or bool(update.claim.stale_areas)
                    await self._keep_connection(connection, is_lagging, read_monotonic_clock_s())
            await connection.acknowledge_update()
        if message.type is aiohttp.WSMsgType.CLOSE and message.data == CLOSE_UNAUTHENTICATED:
            raise AuthenticationError(message.extra or "the credential was revoked")
        if message.type is aiohttp.WSMsgType.CLOSE and message.data == CLOSE_INVALID_INPUT:
            raise InvalidInputError(message.extra or "the subscription was refused")
