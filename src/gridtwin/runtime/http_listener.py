"""Accepts HTTP connections within limits. aiohttp's own listener has none, and hides those in a TLS handshake."""

import array
import asyncio
import contextlib
import fcntl
import math
import socket
import ssl
import termios
from collections.abc import AsyncIterator, Callable
from typing import cast

from aiohttp import hdrs, web

from gridtwin.errors import GridtwinError
from gridtwin.runtime.config import Address
from gridtwin.runtime.connection_limits import ConnectionLimiter
from gridtwin.runtime.http_input import INPUT_CPU, ThrottledTransport
from gridtwin.runtime.rate_limits import RateLimiter, TokenBucket
from gridtwin.runtime.tasks import start_task
from gridtwin.sockets import shorten_retransmission_timeout

LISTEN_BACKLOG = 1024
ACCEPT_INTERVAL_S = 0.002
ACCEPT_BATCH_SIZE = 2
"""At most about 1,000 connections per second, so that a flood of them leaves most of the event loop to the others."""
ACCEPT_RETRY_DELAY_S = 0.1
WRITE_TIMEOUT_S = 15.0
"""A client that accepts nothing of a response or an update for this long is disconnected."""
PROGRESS_CHECK_INTERVAL_S = 0.5


def _count_unsent_bytes(transport: asyncio.Transport) -> int:
    """Include the kernel's queue, of which a slow client may have to read megabytes before it takes more."""
    queued = array.array("i", [0])
    if (connection := transport.get_extra_info("socket")) is not None:
        with contextlib.suppress(OSError, ValueError):  # The socket has been closed.
            fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, queued)
    return transport.get_write_buffer_size() + queued[0]


class _Connection(asyncio.Protocol):
    """Forwards to aiohttp's protocol, and reports the end of the connection, and ends one that does not read."""

    def __init__(
        self, handler: asyncio.Protocol, input_bucket: TokenBucket, on_closed: Callable[[asyncio.Protocol], None]
    ) -> None:
        self.handler = handler
        self.input: ThrottledTransport
        self._input_bucket = input_bucket
        self.handshake: asyncio.Task[None]
        self._on_closed = on_closed
        self._transport: asyncio.Transport | None = None
        self._progress_timer: asyncio.TimerHandle | None = None

    def abort(self) -> None:
        if self._transport is None:
            # A task that is cancelled before its first step would not close the socket.
            asyncio.get_running_loop().call_soon(self.handshake.cancel)
        else:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.input = ThrottledTransport(self._transport, self.handler.data_received, self._input_bucket)
        self.handler.connection_made(cast(asyncio.Transport, self.input))

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_closed(self.handler)
        self._stop_progress_checks()
        if self._transport is not None:
            self.handler.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self.input.add_data(data)

    def eof_received(self) -> bool | None:
        return self.handler.eof_received()

    def pause_writing(self) -> None:
        self._stop_progress_checks()
        self._check_progress(math.inf, 0.0)
        self.handler.pause_writing()

    def resume_writing(self) -> None:
        self._stop_progress_checks()
        self.handler.resume_writing()

    def _check_progress(self, previous_bytes: float, deadline_s: float) -> None:
        assert self._transport is not None
        loop, unsent_bytes = asyncio.get_running_loop(), _count_unsent_bytes(self._transport)
        if unsent_bytes < previous_bytes:
            deadline_s = loop.time() + WRITE_TIMEOUT_S
        if loop.time() >= deadline_s:
            self._transport.abort()
        else:
            arguments = unsent_bytes, deadline_s
            self._progress_timer = loop.call_later(PROGRESS_CHECK_INTERVAL_S, self._check_progress, *arguments)

    def _stop_progress_checks(self) -> None:
        if self._progress_timer is not None:
            self._progress_timer.cancel()


class HttpListener:
    """A connection counts as its address's until `assign_connection` makes it a person's."""

    def __init__(self, port_name: str, max_anonymous_count: int, max_assigned_count: int = 0) -> None:
        self._anonymous = ConnectionLimiter(port_name, max_anonymous_count)
        self._assigned = ConnectionLimiter(port_name, max_assigned_count)
        self._connections: dict[asyncio.Protocol, _Connection] = {}
        self._limiter = RateLimiter()

    def assign_connection(self, request: web.Request, name: str) -> None:
        if (connection := self._connections.get(request.protocol)) is not None:
            self._anonymous.remove_connection(connection)
            self._assigned.add_connection(connection, name, connection.abort)
            connection.input.use_bucket(self._limiter.get_bucket(name, INPUT_CPU))

    def close_if_refused(self, request: web.Request, response: web.StreamResponse) -> None:
        """Make `response` the connection's last if it refuses the credential, or leaves a part of the body unparsed.

        aiohttp then waits up to 10 s for the body's end, or until the client closes. Closing at once would send a
        reset, which can destroy the response before the client has read it.
        """
        if response.status == web.HTTPUnauthorized.status_code or not request.content.is_eof():
            response.force_close()
            response.headers[hdrs.CONNECTION] = "close"
            if (connection := self._connections.get(request.protocol)) is not None:
                connection.input.discard_input()

    async def _prepare_response(self, request: web.Request, response: web.StreamResponse) -> None:
        self.close_if_refused(request, response)

    @contextlib.asynccontextmanager
    async def serve(
        self, runner: web.AppRunner, address: Address, ssl_context: ssl.SSLContext | None
    ) -> AsyncIterator[None]:
        try:
            family, *_, socket_address = socket.getaddrinfo(address.host, address.port, type=socket.SOCK_STREAM)[0]
            listener = socket.create_server(socket_address, family=family, backlog=LISTEN_BACKLOG)
        except OSError as error:
            raise GridtwinError(f"cannot listen for HTTP on address={address}: {error.strerror}") from error
        with listener:
            listener.setblocking(False)
            runner.app.on_response_prepare.append(self._prepare_response)
            await runner.setup()
            task = start_task(self._accept_connections(listener, runner, ssl_context))
            try:
                yield
            finally:
                task.cancel()
                await asyncio.wait([task])
                listener.close()
                await runner.cleanup()
                for connection in list(self._connections.values()):
                    connection.abort()

    async def _accept_connections(
        self, listener: socket.socket, runner: web.AppRunner, ssl_context: ssl.SSLContext | None
    ) -> None:
        assert runner.server is not None
        loop = asyncio.get_running_loop()
        while True:
            for _ in range(ACCEPT_BATCH_SIZE):
                try:
                    accepted, (host, *_) = await loop.sock_accept(listener)
                except OSError:  # No descriptor is free, or the client has gone.
                    await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
                    continue
                shorten_retransmission_timeout(accepted)
                input_bucket = self._limiter.get_bucket(host, INPUT_CPU)
                connection = _Connection(runner.server(), input_bucket, self._remove_connection)
                connection.handshake = loop.create_task(self._open_connection(connection, accepted, ssl_context))
                self._connections[connection.handler] = connection
                self._anonymous.add_connection(connection, host, connection.abort)
            await asyncio.sleep(ACCEPT_INTERVAL_S)

    async def _open_connection(
        self, connection: _Connection, accepted: socket.socket, ssl_context: ssl.SSLContext | None
    ) -> None:
        try:
            await asyncio.get_running_loop().connect_accepted_socket(lambda: connection, accepted, ssl=ssl_context)
        except (OSError, asyncio.CancelledError):
            self._remove_connection(connection.handler)

    def _remove_connection(self, handler: asyncio.Protocol) -> None:
        if (connection := self._connections.pop(handler, None)) is not None:
            self._anonymous.remove_connection(connection)
            self._assigned.remove_connection(connection)
