"""A gateway that does not read its acknowledgements, over a real socket whose writes become partial."""

import asyncio
import socket
import ssl

import pytest

from gridtwin.ingest import polling
from gridtwin.ingest.connection import GatewayConnection
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.runtime.clock import ClusterClock
from tests.ingest.harness import RawConnection, start_shard, wait_until
from tests.ingest.test_server import create_message

BATCH_COUNT = 1500
BUFFER_BYTES = 1024


async def connect_gateway(shard, gateway_id, tls):
    client_socket = socket.socket()
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
    client_socket.connect(("127.0.0.1", shard.addresses[0].port))
    options = {}
    if tls == "always":
        context = ssl.create_default_context(cafile=shard.security.paths.ca_certificate)
        options = {"ssl": context, "server_hostname": "127.0.0.1"}
    connection = RawConnection(*await asyncio.open_connection(sock=client_socket, **options))
    connection.writer.write(
        wire.encode_control(wire.Hello(gateway_id, shard.get_credential(gateway_id), proves_clock=True))
    )
    assert isinstance(await connection.receive(), wire.Welcome)
    return connection


@pytest.mark.parametrize("tls", ["off_loopback", "always"])
async def test_a_slow_reader_gets_every_acknowledgement_in_order_and_blocks_no_other(tmp_path, monkeypatch, tls):
    transports, now_us = [], get_system_time_us()

    def configure_socket(connection, configure_current=polling.configure_socket):
        configure_current(connection)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)

    def record_transport(transport, *arguments, initialize=polling.PolledTransport.__init__):
        initialize(transport, *arguments)
        transports.append(transport)

    # The clocks are constant, because a batch that is read over 1 s after it was sent would need a clock proof.
    monkeypatch.setattr(ClusterClock, "get_time_us", lambda clock: now_us)
    monkeypatch.setattr(GatewayConnection, "get_silence_us", lambda connection: 0)
    monkeypatch.setattr("tests.ingest.test_server.get_system_time_us", lambda: now_us)
    monkeypatch.setattr(polling, "configure_socket", configure_socket)
    monkeypatch.setattr(polling, "MAX_WRITE_BUFFER_BYTES", BUFFER_BYTES)
    monkeypatch.setattr(polling.PolledTransport, "__init__", record_transport)
    async with start_shard(tmp_path, tls) as shard:
        slow = await connect_gateway(shard, "gw-a", tls)
        raw_transport = slow.writer.transport
        if tls == "always":  # The TLS layer would buffer 256 KiB.
            raw_transport = raw_transport._ssl_protocol._transport
        raw_transport.pause_reading()
        for batch_id in range(BATCH_COUNT):
            slow.writer.write(create_message(batch_id, values=float(batch_id), age_s=(BATCH_COUNT - batch_id) / 1e4))
        await wait_until(lambda: transports[0]._is_writing_paused)

        other = await connect_gateway(shard, "gw-b", tls)
        other.writer.write(create_message(7, [0]))
        assert await other.receive() == 7
        assert transports[0]._is_writing_paused

        raw_transport.resume_reading()
        for batch_id in range(BATCH_COUNT):
            assert await slow.receive() == batch_id
        assert sorted(shard.read_values("v")) == list(range(BATCH_COUNT))
        slow.writer.transport.abort()
        other.writer.transport.abort()
