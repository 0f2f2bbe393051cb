"""A lost packet on the way of a reading or a version is sent again well before Linux's default of 200 ms."""

import asyncio
import socket

import pytest
from aiohttp import web

from gridtwin.cluster.placement import allocate_ports
from gridtwin.protocol.gateway_sockets import configure_socket
from gridtwin.runtime.config import Address
from gridtwin.runtime.http_listener import HttpListener

TCP_RTO_MIN_US = 45


def get_min_timeout_us(connection):
    return connection.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US)


@pytest.fixture(autouse=True)
def _require_option():
    with socket.socket() as connection:
        try:
            get_min_timeout_us(connection)
        except OSError:
            pytest.skip("the kernel has no TCP_RTO_MIN_US")


def test_gateway_connections_retransmit_early():
    with socket.socket() as connection:
        configure_socket(connection)
        assert get_min_timeout_us(connection) <= 60_000


async def test_http_connections_retransmit_early():
    timeouts_us, address, application = [], Address("127.0.0.1", allocate_ports(1)), web.Application()

    async def record_timeout(request):
        timeouts_us.append(get_min_timeout_us(request.transport.get_extra_info("socket")))
        return web.Response()

    application.router.add_get("/", record_timeout)
    async with HttpListener("monitoring", 4).serve(web.AppRunner(application), address, None):
        reader, writer = await asyncio.open_connection(address.host, address.port)
        writer.write(b"GET / HTTP/1.0\r\n\r\n")
        await reader.read()
        writer.close()
    assert timeouts_us[0] <= 60_000
