"""The WebSocket over which clients follow versions. `protocol.subscription` defines its messages."""

import asyncio
import contextlib
import functools

import msgspec
from aiohttp import WSCloseCode, WSMsgType, hdrs, web
from prometheus_client import Counter, Gauge, Histogram

from gridtwin.api import limits
from gridtwin.api.access import SOCKET_PROTOCOL
from gridtwin.api.cpu_shares import CPU_SHARES_KEY
from gridtwin.api.routing import Call, RouteTable
from gridtwin.api.services import Services
from gridtwin.api.subscriber import Subscriber
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.protocol.subscription import (
    CLOSE_INVALID_INPUT,
    CLOSE_UNAUTHENTICATED,
    SUBSCRIPTION_PATH,
    Acknowledge,
    ClientMessage,
    Subscribe,
)
from gridtwin.runtime.rate_limits import RateLimitedError, TokenBucket

HEARTBEAT_INTERVAL_S = 30.0
CLOSE_TIMEOUT_S = 1.0
MAX_CLOSE_REASON_BYTES = 123

SOCKETS = Gauge("gridtwin_api_sockets", "Open subscription sockets, standbys included.")
SENT_BYTES = Counter("gridtwin_api_update_bytes", "Bytes of updates sent to subscribers.")
UPDATE_AGE_SECONDS = Histogram(
    "gridtwin_api_update_age_seconds",
    "Age of a version's as-of time when it is sent to a subscriber.",
    buckets=(0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 1.0, 2.0, 5.0),
)

routes = RouteTable("Subscriptions")
_decoder: msgspec.json.Decoder[ClientMessage] = msgspec.json.Decoder(ClientMessage)
_DATA_TYPES = (WSMsgType.TEXT, WSMsgType.BINARY)
_CONTROL_TYPES = (WSMsgType.PING, WSMsgType.PONG)


def _encode_frame_header(size_bytes: int) -> bytes:
    """Return the start of a final, binary, unmasked frame (RFC 6455, section 5.2)."""
    if size_bytes < 126:
        return bytes((0x82, size_bytes))
    return b"\x82\x7e" + size_bytes.to_bytes(2) if size_bytes < 2**16 else b"\x82\x7f" + size_bytes.to_bytes(8)


class _Connection:
    def __init__(self, call: Call, socket: web.WebSocketResponse) -> None:
        self._services = call.services
        self._socket = socket
        self._request = call.request
        self._call_in_share = functools.partial(
            call.request.app[CPU_SHARES_KEY].call_in_share, call.principal.name, limits.SOCKET_CPU
        )
        self._subscriber = Subscriber(call.services.currency, call.services.pairs)
        self._may_send = asyncio.Event()

    async def receive_messages(self) -> None:
        """Return when the client closes; raise a GridtwinError if it breaks the protocol or a limit."""
        message_bucket = TokenBucket(limits.SOCKET_MESSAGES)
        ping_bucket = TokenBucket(limits.SOCKET_PINGS)
        change_bucket = TokenBucket(limits.SUBSCRIPTION_CHANGES)
        feed = self._services.feed
        try:
            while (frame := await self._socket.receive()).type in _DATA_TYPES + _CONTROL_TYPES:
                if frame.type in _CONTROL_TYPES:
                    ping_bucket.take_token()
                    if frame.type == WSMsgType.PING:
                        await self._socket.pong(frame.data)
                    continue
                message_bucket.take_token()
                try:
                    message = _decoder.decode(frame.data)
                except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
                    raise InvalidInputError(f"message is invalid: {error}") from error
                if isinstance(message, Acknowledge):
                    self._subscriber.acknowledge(message.request_id, message.version)
                elif isinstance(message, Subscribe):
                    change_bucket.take_token()
                    areas = self._services.resolve_areas(message.areas)
                    self._subscriber.subscribe(message.request_id, areas, message.min_version, message.history_id)
                    feed.add_listener(self._offer_update)
                else:
                    self._subscriber.pause()
                    feed.remove_listener(self._offer_update)
                if self._subscriber.needs_head or (feed.snapshot and self._subscriber.may_lack(feed.snapshot)):
                    self._may_send.set()
        finally:
            feed.remove_listener(self._offer_update)

    def _offer_update(self) -> None:
        """Send a new version at once, or leave it to `send_delayed_updates` if anything must be awaited."""
        must_wait = self._subscriber.needs_head or self._services.currency.has_overdue_watermark
        if must_wait or not self._call_in_share(self._send_update):
            self._may_send.set()

    def _send_update(self) -> None:
        """Nothing is added to a write buffer. The client's acknowledgement of its content causes another call."""
        services, transport = self._services, self._request.transport
        if transport is None or transport.is_closing() or self._socket.closed or transport.get_write_buffer_size():
            return
        if (snapshot := services.feed.snapshot) and (pieces := self._subscriber.create_update(snapshot)):
            size_bytes = sum(map(len, pieces))
            # aiohttp's `send_bytes` needs a task, and two system calls for a large message.
            transport.writelines((_encode_frame_header(size_bytes), *pieces))
            SENT_BYTES.inc(size_bytes)
            UPDATE_AGE_SECONDS.observe((services.currency.get_present_us() - snapshot.manifest.as_of_us) / 1e6)

    async def send_delayed_updates(self) -> None:
        services, subscriber = self._services, self._subscriber
        while True:
            await self._may_send.wait()
            self._may_send.clear()
            while subscriber.needs_head:
                generation = subscriber.generation
                try:
                    subscriber.confirm_head(generation, (await services.heads.get_head()).version)
                except UnavailableError as error:
                    await asyncio.sleep(error.retry_after_s)
            if services.feed.snapshot is not None:
                # A shard that supplied a frame is healthy, so another node can confirm it if this one cannot.
                records = services.feed.snapshot.records
                await services.currency.wait_for_watermarks(a for a in subscriber.areas if records[a].has_frame)
            self._send_update()


def _check_socket_limits(services: Services, name: str) -> None:
    if len(services.sockets) >= limits.MAX_SOCKETS:
        raise UnavailableError(f"this node has {limits.MAX_SOCKETS} sockets, which is the limit", 1.0)
    if sum(principal.name == name for principal in services.sockets.values()) >= limits.MAX_SOCKETS_PER_PERSON:
        raise RateLimitedError(f"name={name!r} has the limit of {limits.MAX_SOCKETS_PER_PERSON} sockets", 1.0)


async def _serve_socket(call: Call, socket: web.WebSocketResponse, revoked: asyncio.Event) -> tuple[int, str]:
    """Return the close code and reason."""
    connection = _Connection(call, socket)
    run_in_share = functools.partial(
        call.request.app[CPU_SHARES_KEY].run_in_share, call.principal.name, limits.SOCKET_CPU
    )
    coroutines = (
        run_in_share(connection.receive_messages),
        run_in_share(connection.send_delayed_updates),
        revoked.wait(),
    )
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
            task.result()
    except InvalidInputError as error:
        return CLOSE_INVALID_INPUT, str(error)
    except (UnavailableError, OSError) as error:
        return WSCloseCode.TRY_AGAIN_LATER, str(error)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return (CLOSE_UNAUTHENTICATED, "the credential has been revoked") if revoked.is_set() else (WSCloseCode.OK, "")


@routes.add("GET", SUBSCRIPTION_PATH, media_types=("application/octet-stream",))
async def subscribe(call: Call) -> web.StreamResponse:
    """Follow versions of some areas over a WebSocket.

    Send `{"type": "subscribe", "request_id": 1, "areas": [0, 1]}`, and answer each binary update with
    `{"type": "acknowledge", "request_id": N, "version": K}`. docs/api.md specifies the messages.
    """
    services, request = call.services, call.request
    offered = request.headers.get(hdrs.SEC_WEBSOCKET_PROTOCOL)
    if offered and SOCKET_PROTOCOL not in map(str.strip, offered.split(",")):
        # aiohttp would log the offered subprotocols, one of which may be a credential.
        raise InvalidInputError(f"Sec-WebSocket-Protocol must include {SOCKET_PROTOCOL!r}")
    _check_socket_limits(services, call.principal.name)
    socket = web.WebSocketResponse(
        timeout=CLOSE_TIMEOUT_S,
        heartbeat=HEARTBEAT_INTERVAL_S,
        protocols=[SOCKET_PROTOCOL],
        autoping=False,  # aiohttp would answer any number of pings in one step.
        compress=False,
        max_msg_size=limits.MAX_SOCKET_MESSAGE_BYTES,
    )
    with (
        services.watch_revocation(call.principal) as revoked,
        SOCKETS.track_inprogress(),
        request.app[CPU_SHARES_KEY].track_socket(call.principal.name),
    ):
        await socket.prepare(request)
        code, reason = await _serve_socket(call, socket, revoked)
    reason_bytes = reason.encode()[:MAX_CLOSE_REASON_BYTES].decode(errors="ignore").encode()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(CLOSE_TIMEOUT_S):
            await socket.close(code=code, message=reason_bytes)
    # A graceful close would keep the unsent updates of a client that does not read.
    if request.transport is not None and request.transport.get_write_buffer_size():
        request.transport.abort()
    return socket
