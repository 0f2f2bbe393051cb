"""A gateway's end of one connection to a log node."""

import asyncio
import socket
from typing import TYPE_CHECKING, cast

from gridtwin.errors import GridtwinError, InvalidInputError, UnavailableError, create_error
from gridtwin.model.times import get_monotonic_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.gateway import MessageType
from gridtwin.runtime.config import Address

if TYPE_CHECKING:
    from gridtwin.client.gateway_link import Link

_ACKNOWLEDGEMENT = int(MessageType.ACKNOWLEDGEMENT)


class Connection(asyncio.Protocol):
    def __init__(self, link: "Link", address: Address) -> None:
        self.address = address
        self.is_responsive = True
        self.left_s = 0.0
        """When the link last stopped using this connection."""
        self.retry_time_s = 0.0
        """Until when this node has said that it is unavailable."""
        self.transport: asyncio.Transport
        self.greeting: asyncio.Future[wire.Welcome | wire.Redirect | GridtwinError]
        self.greeting = asyncio.get_running_loop().create_future()
        self.socket: socket.socket | None = None
        self.welcome: wire.Welcome | None = None
        self.table_hashes: tuple[str | None, str | None] = None, None
        """Of the sensor table by which the node interprets wire indices."""
        self._link = link
        self._requested_at_us: int | None = None
        """The monotonic time of the Hello or ClockRequest that awaits its answer."""
        self._splitter = wire.MessageSplitter(wire.MAX_RESPONSE_SIZE)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._requested_at_us = get_monotonic_time_us()
        hello = self._link.owner.create_hello()
        self.table_hashes = hello.sensor_table_hash, hello.definitions_hash
        self.transport.write(wire.encode_control(hello))

    @property
    def node_address(self) -> Address:
        """The address that the node advertises. Behind a proxy it differs from `address`."""
        return (self.welcome and self.welcome.address) or self.address

    def request_cluster_time(self) -> None:
        if self._requested_at_us is None:
            self._requested_at_us = get_monotonic_time_us()
            self.transport.write(wire.encode_control(wire.ClockRequest(self._link.owner.read_gateway_time_us())))

    def get_clock_wait_s(self) -> float:
        """Return for how long a request for the cluster clock has been outstanding, or 0."""
        return 0.0 if self._requested_at_us is None else (get_monotonic_time_us() - self._requested_at_us) / 1e6

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail(UnavailableError(f"the connection closed ({exc or 'by the log node'})", 0.0))

    def data_received(self, data: bytes) -> None:
        if len(data) == wire.ACKNOWLEDGEMENT.size and not self._splitter.buffered_size:
            size, message_type, _, batch_id = wire.ACKNOWLEDGEMENT.unpack(data)
            if size == len(data) and message_type == _ACKNOWLEDGEMENT and self._link.connection is self:
                self._link.owner.handle_acknowledgement(batch_id)
                return
        self.is_responsive = True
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
        elif self.welcome is None and not self.greeting.done():
            if message_type == MessageType.REDIRECT:
                self.greeting.set_result(wire.decode_control(message, wire.Redirect))
            else:
                self.welcome = wire.decode_control(message, wire.Welcome)
                if self.welcome.sensors is not None:
                    self.table_hashes = self.welcome.sensor_table_hash, self.welcome.definitions_hash
                self._handle_cluster_time(self.welcome.time_us)
        elif message_type == MessageType.CLOCK_RESPONSE:
            self._handle_cluster_time(wire.decode_control(message, wire.ClockResponse).time_us)
        elif message_type == MessageType.ACKNOWLEDGEMENT and len(message) == wire.ACKNOWLEDGEMENT.size:
            owner.handle_acknowledgement(wire.ACKNOWLEDGEMENT.unpack(message)[3])
        elif message_type == MessageType.REFUSAL:
            owner.handle_control(wire.decode_control(message, wire.Refusal))
        elif message_type == MessageType.REJECTION:
            owner.handle_control(wire.decode_control(message, wire.Rejection))
        elif message_type == MessageType.MEMBERSHIP:
            membership = wire.decode_control(message, wire.Membership)
            self._link.record_members(membership.replicas, membership.fallbacks)
        elif message_type == MessageType.MOVE and self._link.connection is self:
            self._link.request_move(wire.decode_control(message, wire.Move).address)
        elif message_type == MessageType.SYNC_PENDING and self._link.connection is self:
            owner.handle_sync_pending()
        elif message_type == MessageType.CREDIT and self._link.connection is self:
            owner.handle_control(wire.decode_control(message, wire.Credit))

    def _handle_cluster_time(self, time_us: int | None) -> None:
        requested_at_us, self._requested_at_us = self._requested_at_us, None
        if requested_at_us is None or self.welcome is None:
            return
        if time_us is None:
            self._fail(UnavailableError("the log node's clock differs from the gateway's, and it cannot verify it"))
            return
        self._link.owner.record_cluster_time(time_us, requested_at_us)
        if not self.greeting.done():
            self.greeting.set_result(self.welcome)

    def _fail(self, error: GridtwinError) -> None:
        if not self.greeting.done():
            self.greeting.set_result(error)
        self.transport.abort()
        self._link.handle_loss(self, error)
