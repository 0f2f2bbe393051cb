"""One channel from a gateway to its shard: a connection to one replica, replaced when it fails or is slow."""

import asyncio
import random
import ssl
import time
from collections.abc import Callable, Sequence
from typing import Protocol, cast

import structlog

from gridtwin.errors import GridtwinError, InvalidInputError, UnavailableError, create_error
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.gateway import MessageType
from gridtwin.protocol.gateway_tls import TlsLayer
from gridtwin.runtime.config import Address

HANDSHAKE_TIMEOUT_S = 10.0
ATTEMPT_STAGGER_S = 0.5
"""A handshake that takes longer is joined by one with the next replica. It continues, so no work is discarded."""
MAX_RECONNECT_DELAY_S = 2.0
MAX_TIMEOUT_FACTOR = 16.0
TIMEOUT_DECAY = 0.997
"""For each tick without a timeout."""

SslContextSource = Callable[[Address], ssl.SSLContext | None]

logger = structlog.get_logger()


class LinkOwner(Protocol):
    def create_hello(self) -> wire.Hello: ...

    def handle_connection(self, welcome: wire.Welcome) -> None:
        """A new connection is in use; no response to what was sent earlier will arrive."""

    def handle_disconnection(self) -> None: ...

    def handle_acknowledgement(self, batch_id: int) -> None: ...

    def handle_control(self, message: wire.Refusal | wire.Rejection | wire.Credit) -> None: ...

    def get_response_wait_s(self, now_s: float) -> float:
        """Return for how long the oldest expected response has been outstanding, or 0."""


class _Connection(asyncio.Protocol):
    def __init__(self, link: "Link") -> None:
        self.transport: asyncio.Transport
        self.greeting: asyncio.Future[wire.Welcome | wire.Redirect | GridtwinError]
        self.greeting = asyncio.get_running_loop().create_future()
        self._link = link
        self._splitter = wire.MessageSplitter(wire.MAX_RESPONSE_SIZE)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.write(wire.encode_control(self._link.owner.create_hello()))

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail(UnavailableError(f"the connection closed ({exc or 'by the log node'})", 0.0))

    def data_received(self, data: bytes) -> None:
        if len(data) == wire.ACKNOWLEDGEMENT.size and not self._splitter.buffered_size:
            size, message_type, _, batch_id = wire.ACKNOWLEDGEMENT.unpack(data)
            if size == len(data) and message_type == _ACKNOWLEDGEMENT and self._link.connection is self:
                self._link.owner.handle_acknowledgement(batch_id)
                return
        try:
            for message in self._splitter.split_messages(data):
                self._handle_message(message)
        except InvalidInputError as error:
            self._fail(UnavailableError(f"the response is not the gateway protocol: {error}"))

    def _handle_message(self, message: bytes) -> None:
        owner, message_type = self._link.owner, message[4]
        if message_type == MessageType.FAILURE:
            failure = wire.decode_control(message, wire.Failure)
            self._fail(create_error(failure.code, failure.message, failure.retry_after_ms / 1000))
        elif not self.greeting.done():
            if message_type == MessageType.REDIRECT:
                self.greeting.set_result(wire.decode_control(message, wire.Redirect))
            else:
                self.greeting.set_result(wire.decode_control(message, wire.Welcome))
        elif self._link.connection is not self:
            return
        elif message_type == MessageType.ACKNOWLEDGEMENT and len(message) == wire.ACKNOWLEDGEMENT.size:
            owner.handle_acknowledgement(wire.ACKNOWLEDGEMENT.unpack(message)[3])
        elif message_type == MessageType.REFUSAL:
            owner.handle_control(wire.decode_control(message, wire.Refusal))
        elif message_type == MessageType.REJECTION:
            owner.handle_control(wire.decode_control(message, wire.Rejection))
        elif message_type == MessageType.CREDIT:
            owner.handle_control(wire.decode_control(message, wire.Credit))

    def _fail(self, error: GridtwinError) -> None:
        if not self.greeting.done():
            self.greeting.set_result(error)
        self.transport.abort()
        if self._link.connection is self:
            self._link.handle_loss(error)


_ACKNOWLEDGEMENT = int(MessageType.ACKNOWLEDGEMENT)


class Link:
    """The owner calls `handle_tick` every few milliseconds while the link is open."""

    def __init__(
        self, owner: LinkOwner, addresses: Sequence[Address], get_ssl_context: SslContextSource, timeout_s: float
    ) -> None:
        self.owner = owner
        self.connection: _Connection | None = None
        self.is_open = False
        self.is_settled = False
        """While this holds and no response is outstanding, the link needs no ticks."""
        self.error: GridtwinError | None = None
        """Why the last connection or attempt failed, until a connection succeeds."""
        self.addresses = list(addresses)
        """The next attempt uses the first address."""
        random.shuffle(self.addresses)
        self._initial_addresses = tuple(addresses)
        self._get_ssl_context = get_ssl_context
        self._min_timeout_s = self._timeout_s = timeout_s * random.uniform(1.0, 1.25)
        self._address: Address | None = None
        self._attempts: dict[Address, asyncio.Task[None]] = {}
        self._attempt_count = 0
        self._next_attempt_s = 0.0
        self._must_switch = False

    def open(self, delay_s: float = 0.0) -> None:
        if not self.is_open:
            self.is_open = True
            self._attempt_count = 0
            self._next_attempt_s = time.monotonic() + delay_s
            self.handle_tick(time.monotonic())

    def close(self) -> None:
        self.is_open = False
        self._cancel_attempts()
        self._drop_connection()

    def request_switch(self) -> None:
        """Move to another replica as soon as one answers."""
        self._must_switch, self.is_settled = True, False

    def handle_tick(self, now_s: float) -> None:
        needs_connection = self._needs_connection(now_s)
        self.is_settled = not needs_connection and self._timeout_s == self._min_timeout_s
        if needs_connection:
            if now_s >= self._next_attempt_s:
                self._start_attempt(now_s)
        elif self._timeout_s > self._min_timeout_s:
            self._timeout_s = max(self._min_timeout_s, self._timeout_s * TIMEOUT_DECAY)

    def handle_loss(self, error: GridtwinError) -> None:
        self.error = error
        self._drop_connection()
        self.handle_tick(time.monotonic())

    def _needs_connection(self, now_s: float) -> bool:
        return self.connection is None or self._must_switch or self.owner.get_response_wait_s(now_s) > self._timeout_s

    def _drop_connection(self) -> None:
        connection, self.connection, self._address, self.is_settled = self.connection, None, None, False
        if connection is not None:
            connection.transport.abort()
            self.owner.handle_disconnection()

    def _cancel_attempts(self) -> None:
        for task in self._attempts.values():
            task.cancel()
        self._attempts.clear()

    def _start_attempt(self, now_s: float) -> None:
        candidates = [address for address in self.addresses if address not in self._attempts]
        if self._attempt_count < len(self.addresses) - 1:
            candidates = [address for address in candidates if address != self._address]
        if not candidates:
            return
        address = candidates[0]
        self.addresses.remove(address)
        self.addresses.append(address)
        self._next_attempt_s = now_s + _get_backoff_s(ATTEMPT_STAGGER_S, 2 * len(self._attempts))
        self._attempt_count += 1
        self._attempts[address] = asyncio.create_task(self._run_attempt(address))

    async def _run_attempt(self, address: Address) -> None:
        connection = _Connection(self)
        greeting: wire.Welcome | wire.Redirect | GridtwinError
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                ssl_context = self._get_ssl_context(address)
                protocol = connection if ssl_context is None else TlsLayer(connection, ssl_context, address.host)
                await asyncio.get_running_loop().create_connection(lambda: protocol, address.host, address.port)
                greeting = await connection.greeting
        except OSError as error:
            greeting = UnavailableError(f"log node {address} is unreachable: {error!r}", 0.0)
        except GridtwinError as error:
            greeting = error
        except asyncio.CancelledError:
            _abort_connection(connection)
            raise
        self._attempts.pop(address, None)
        now_s = time.monotonic()
        if isinstance(greeting, wire.Welcome) and not connection.transport.is_closing():
            is_needed = self._needs_connection(now_s)
            if self.connection is not None:
                # If every replica is slow, handshakes and retransmissions prolong that, so each makes the next rarer.
                self._timeout_s = min(2 * self._timeout_s, MAX_TIMEOUT_FACTOR * self._min_timeout_s)
            if is_needed:
                self._adopt_connection(connection, address, greeting, now_s)
                return
            self._attempt_count = 0
        elif isinstance(greeting, wire.Redirect) and greeting.replicas:
            self.addresses = random.sample(greeting.replicas, len(greeting.replicas))
            self._next_attempt_s = now_s + _get_backoff_s(0.01, self._attempt_count)
        elif isinstance(greeting, GridtwinError):
            self._record_failure(greeting, now_s)
        _abort_connection(connection)

    def _adopt_connection(self, connection: _Connection, address: Address, welcome: wire.Welcome, now_s: float) -> None:
        self._cancel_attempts()
        self._drop_connection()
        self.connection, self._address, self.error = connection, address, None
        self._must_switch, self._attempt_count = False, 0
        self._next_attempt_s = now_s + _get_backoff_s(0.1, 0)
        if welcome.replicas and set(welcome.replicas) != set(self.addresses):
            self.addresses = random.sample(welcome.replicas, len(welcome.replicas))
        self.owner.handle_connection(welcome)

    def _record_failure(self, error: GridtwinError, now_s: float) -> None:
        if isinstance(error, UnavailableError):
            delay_s = max(error.retry_after_s, _get_backoff_s(0.01, self._attempt_count))
        else:
            delay_s = _get_backoff_s(MAX_RECONNECT_DELAY_S, 0)
            if str(error) != str(self.error):
                logger.error("gateway_connection_refused", error=str(error))
        self.error = error
        self._next_attempt_s = now_s + delay_s
        if self._attempt_count > 2 * len(self.addresses):
            self.addresses += [address for address in self._initial_addresses if address not in self.addresses]


def _abort_connection(connection: _Connection) -> None:
    if hasattr(connection, "transport"):
        connection.transport.abort()


def _get_backoff_s(initial_s: float, attempt_count: int) -> float:
    return min(initial_s * 2.0 ** min(attempt_count, 16), MAX_RECONNECT_DELAY_S) * random.uniform(0.5, 1.0)
