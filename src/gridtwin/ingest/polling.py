"""Gateway sockets that are read together once per group commit, outside the event loop's own polling.

A batch is of no use before its group commit, so waking for each costs CPU and gains nothing. A round is also cut into
slices, so that no amount of input delays frame requests and replication. See journal/gateway-port.md.
"""

import asyncio
import select
import socket
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import structlog

from gridtwin.ingest.system_calls import receive_batches
from gridtwin.runtime.config import Address

READ_SIZE = 1 << 19
BULK_READ_SIZE = 1 << 17
"""After a read of this size the sender may be waiting for its window, so the next poll comes early."""
BULK_POLL_INTERVAL_S = 0.002
SLICE_S = 0.001
DIRECT_SLICE_COUNT = 192
"""About as many direct reads as fit in SLICE_S."""
MAX_WRITE_BUFFER_BYTES = 1 << 16
LISTEN_BACKLOG = 4096
ACCEPT_BATCH_SIZE = 64
KEEPALIVE_IDLE_S = 15

DirectHandler = Callable[[list[Any], bytes], None]
"""Gets protocols, and the concatenation of one batch from each."""

logger = structlog.get_logger()


class PolledTransport(asyncio.Transport):
    """The part of asyncio's transport contract that a gateway connection and its TLS layer use."""

    def __init__(self, poller: "SocketPoller", connection: socket.socket, protocol: asyncio.Protocol) -> None:
        super().__init__()
        self.protocol = protocol
        self.direct_descriptor = -1
        """The socket's descriptor while it can be read and written without this transport."""
        self.is_reading_enabled = True
        self._is_direct = False
        self._poller = poller
        self._socket = connection
        self._unsent = bytearray()
        self._is_writing_paused = False
        self._is_closing = False
        self._is_closed = False

    def set_direct(self, is_direct: bool) -> None:
        """Say whether the stream is between two messages, and a batch may go to the poller's DirectHandler."""
        self._is_direct = is_direct
        self._update_direct()

    def write(self, data: Any) -> None:
        if not self._unsent and not self._is_closing:
            try:
                size = self._socket.send(data)
            except BlockingIOError:
                size = 0
            except OSError as error:
                self.finish(error)
                return
            if size == len(data):
                return
            data = data[size:]
        if not self._is_closing:
            self._unsent += data
            self._update_state()

    def read_socket(self, buffer: memoryview) -> int:
        """Pass what has arrived to the protocol, and return its size."""
        try:
            size = self._socket.recv_into(buffer, READ_SIZE)
        except BlockingIOError:
            return 0
        except OSError as error:
            self.finish(error)
            return 0
        self.deliver_data(buffer[:size])
        return size

    def deliver_data(self, data: memoryview) -> None:
        """Empty `data` is the end of the stream."""
        try:
            if data:
                self.protocol.data_received(data.tobytes())
            else:
                self.close()
        except Exception as error:
            if not isinstance(error, OSError):
                logger.exception("gateway_connection_failed")
            self.finish(error)

    def send_unsent(self) -> None:
        try:
            del self._unsent[: self._socket.send(self._unsent)]
        except BlockingIOError:
            return
        except OSError as error:
            self.finish(error)
        self._update_state()

    def pause_reading(self) -> None:
        self.is_reading_enabled = False
        self._update_state()

    def resume_reading(self) -> None:
        self.is_reading_enabled = not self._is_closing
        self._update_state()

    def is_closing(self) -> bool:
        return self._is_closing

    def close(self) -> None:
        self._is_closing = True
        self.pause_reading()

    def abort(self) -> None:
        self.finish(None)

    def finish(self, error: Exception | None) -> None:
        if not self._is_closed:
            self._is_closed = self._is_closing = True
            self.is_reading_enabled = False
            self._update_direct()
            self._poller.remove_socket(self._socket)
            asyncio.get_running_loop().call_soon(self.protocol.connection_lost, error)

    def _update_direct(self) -> None:
        if self._is_direct and self.is_reading_enabled and not self._unsent:
            self.direct_descriptor = self._socket.fileno()
            self._poller.direct_protocols[self.direct_descriptor] = self.protocol
        else:
            self._poller.direct_protocols.pop(self.direct_descriptor, None)
            self.direct_descriptor = -1

    def _update_state(self) -> None:
        if self._is_closing and not self._unsent:
            self.finish(None)
        if self._is_closed:
            return
        self._update_direct()
        events = (select.POLLIN if self.is_reading_enabled else 0) | (select.POLLOUT if self._unsent else 0)
        self._poller.selector.modify(self._socket, events)
        if self._is_writing_paused != (len(self._unsent) > MAX_WRITE_BUFFER_BYTES):
            self._is_writing_paused = not self._is_writing_paused
            if self._is_writing_paused:
                self.protocol.pause_writing()
            else:
                self.protocol.resume_writing()


class SocketPoller:
    def __init__(
        self, address: Address, create_protocol: Callable[[], asyncio.Protocol], handle_batches: DirectHandler
    ) -> None:
        self.selector = select.epoll()
        self.direct_protocols: dict[int, Any] = {}
        """By descriptor, the protocols of the transports that have a `direct_descriptor`."""
        self._handle_batches = handle_batches
        self._create_protocol = create_protocol
        self._transports: dict[int, PolledTransport] = {}
        self._is_bulk = False
        self._buffer = memoryview(bytearray(3 * READ_SIZE))
        self._ends = np.empty(DIRECT_SLICE_COUNT, np.int32)
        family, *_, socket_address = socket.getaddrinfo(address.host, address.port, type=socket.SOCK_STREAM)[0]
        self._listener = socket.create_server(socket_address, family=family, backlog=LISTEN_BACKLOG)
        self._listener.setblocking(False)
        self.selector.register(self._listener, select.POLLIN)

    async def read_sockets(self, until_s: float) -> None:
        """Read what has arrived at the monotonic time `until_s`, and also earlier while large batches arrive."""
        while True:
            remaining_s = max(0.0, until_s - time.monotonic())
            is_early = self._is_bulk and remaining_s > 2 * BULK_POLL_INTERVAL_S
            await asyncio.sleep(BULK_POLL_INTERVAL_S if is_early else remaining_s)
            await self._read_ready_sockets()
            if not is_early:
                return

    def remove_socket(self, connection: socket.socket) -> None:
        del self._transports[connection.fileno()]
        self.selector.unregister(connection)
        connection.close()

    def close(self) -> None:
        for transport in list(self._transports.values()):
            transport.abort()
        self._listener.close()
        self.selector.close()

    async def _read_ready_sockets(self) -> None:
        ready, direct = self.selector.poll(0), self.direct_protocols
        queue = [descriptor for descriptor, _ in ready if descriptor in direct]
        others = [item for item in ready if item[0] not in direct] if len(queue) < len(ready) else []
        self._is_bulk = can_accept = False
        slice_end_s = time.monotonic() + SLICE_S
        while queue or others:
            if queue:
                del queue[: self._read_directly(queue[:DIRECT_SLICE_COUNT])]
            else:
                descriptor, events = others.pop()
                can_accept |= descriptor == self._listener.fileno()
                self._handle_events(descriptor, events)
            if time.monotonic() > slice_end_s:
                await asyncio.sleep(0)
                slice_end_s = time.monotonic() + SLICE_S
        if can_accept:  # Last, so that no descriptor of this round is reused within it.
            self._accept_connections()

    def _handle_events(self, descriptor: int, events: int) -> None:
        if (transport := self._transports.get(descriptor)) is None:
            return
        if events & select.POLLOUT:
            transport.send_unsent()
        if transport.is_reading_enabled:
            self._is_bulk |= transport.read_socket(self._buffer) >= BULK_READ_SIZE
        elif events & (select.POLLERR | select.POLLHUP):
            transport.abort()

    def _read_directly(self, descriptors: list[int]) -> int:
        """Return how many of `descriptors` are done. One that is no longer direct waits for the next round."""
        protocols = list(map(self.direct_protocols.get, descriptors))
        if not all(protocols):
            descriptors = descriptors[: protocols.index(None)]
        buffer = self._buffer
        count, largest_size = receive_batches(
            np.array(descriptors, np.int32), np.frombuffer(buffer, np.uint8), READ_SIZE, self._ends
        )
        self._is_bulk |= largest_size >= BULK_READ_SIZE
        ends = self._ends[:count]
        first = start = 0
        ended = []
        for index in [*np.flatnonzero(ends < 0).tolist(), count]:
            if index > first:
                self._handle_batches(protocols[first:index], buffer[start : ends[index - 1]].tobytes())
                start = ends[index - 1]
            if index < count:
                if ~ends[index] == start:
                    ended.append(descriptors[index])
                elif (transport := self._transports.get(descriptors[index])) is not None:
                    transport.deliver_data(buffer[start : ~ends[index]])
                first, start = index + 1, ~ends[index]
        for descriptor in ended:  # The transport's own read tells the end of the stream from an error.
            self._handle_events(descriptor, select.POLLIN)
        return max(count, 1)

    def _accept_connections(self) -> None:
        for _ in range(ACCEPT_BATCH_SIZE):
            try:
                connection, _ = self._listener.accept()
            except OSError:  # None is waiting, or no descriptor is free; the next round tries again.
                return
            connection.setblocking(False)
            transport = self._transports[connection.fileno()] = PolledTransport(
                self, connection, self._create_protocol()
            )
            self.selector.register(connection, select.POLLIN)
            transport.protocol.connection_made(transport)
            try:
                _configure_socket(connection)
            except OSError as error:
                transport.finish(error)


def _configure_socket(connection: socket.socket) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if hasattr(socket, "TCP_KEEPIDLE"):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_S)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2)
