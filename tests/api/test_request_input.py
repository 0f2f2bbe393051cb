"""What a node parses for a client is bounded, before and after it knows the credential (N202)."""

import asyncio
import contextlib
import http.client

import pytest
from aiohttp import WSCloseCode, WSMsgType, web
from aiohttp.web_protocol import RequestHandler

from gridtwin.api import limits
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.placement import allocate_ports
from gridtwin.runtime import http_input
from gridtwin.runtime.config import Address
from gridtwin.runtime.http_input import INPUT_CPU, MAX_DELAY_S, SLICE_BYTES, ThrottledTransport
from gridtwin.runtime.http_listener import HttpListener
from gridtwin.runtime.rate_limits import RateLimit, TokenBucket
from tests.api.harness import TIMEOUT_S, ApiCluster

SMALL_CHUNKS = b"1\r\n \r\n" * 200_000


@pytest.fixture
def parsed_sizes(monkeypatch):
    sizes, parse = [], RequestHandler.data_received
    monkeypatch.setattr(
        RequestHandler, "data_received", lambda self, data: sizes.append(len(data)) or parse(self, data)
    )
    return sizes


async def upload_small_chunks(address, request_line, headers=""):
    """Return the response's head, which is read only after the whole upload has been sent."""
    reader, writer = await asyncio.open_connection(address.host, address.port)
    with contextlib.closing(writer):
        writer.write(f"{request_line} HTTP/1.1\r\nHost: x\r\n{headers}Transfer-Encoding: chunked\r\n\r\n".encode())
        writer.write(SMALL_CHUNKS)
        await asyncio.wait_for(writer.drain(), TIMEOUT_S)
        return await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), TIMEOUT_S)


@pytest.mark.parametrize(
    ("request_line", "status"), [("POST /v1/what-ifs", 401), ("GET /healthz", 200), ("POST /v1/absent", 404)]
)
async def test_the_body_of_an_anonymous_request_is_not_parsed(cluster, parsed_sizes, request_line, status):
    head = await upload_small_chunks(cluster.nodes[0].public_address, request_line)
    assert int(head.split()[1]) == status
    assert b"Connection: close" in head
    assert sum(parsed_sizes) <= 8 * SLICE_BYTES


async def test_a_persons_small_chunks_are_parsed_in_slices_up_to_the_size_limit(cluster, parsed_sizes):
    headers = f"Authorization: Bearer {cluster.sign('operator')}\r\n"
    head = await upload_small_chunks(cluster.nodes[0].public_address, "POST /v1/overrides", headers)
    assert head.startswith(b"HTTP/1.1 413")
    assert b"Connection: close" in head
    assert max(parsed_sizes) <= SLICE_BYTES


async def test_every_listener_stops_parsing_at_its_response(parsed_sizes):
    address = Address("127.0.0.1", allocate_ports(1))
    async with HttpListener("monitoring", 4).serve(web.AppRunner(web.Application()), address, None):
        assert (await upload_small_chunks(address, "POST /metrics")).startswith(b"HTTP/1.1 404")
    assert sum(parsed_sizes) <= 8 * SLICE_BYTES


@pytest.mark.parametrize("tls", ["off_loopback", "always"])
async def test_a_client_that_sends_a_large_body_first_reads_its_refusal(api_system, tmp_path, tls):
    config_path = initialize_cluster(tmp_path / "grid", api_system, Layout(shard_count=1, api_count=1), tls=tls)
    async with ApiCluster(config_path, tmp_path) as cluster:
        address = cluster.nodes[0].public_address

        def upload():
            context = cluster.security.get_node_client_context(address)
            connection = (
                http.client.HTTPSConnection(address.host, address.port, timeout=TIMEOUT_S, context=context)
                if context
                else http.client.HTTPConnection(address.host, address.port, timeout=TIMEOUT_S)
            )
            with contextlib.closing(connection):
                connection.request("POST", "/v1/what-ifs", bytes(8 << 20))
                response = connection.getresponse()
                return response.status, response.read()

        status, body = await asyncio.to_thread(upload)
    assert status == 401
    assert b"the credential is missing" in body


async def test_only_a_refused_credential_ends_a_connection_without_a_body(cluster):
    assert (await cluster.request("GET", "/v1/status", role=None)).headers["Connection"] == "close"
    assert "Connection" not in (await cluster.request("GET", "/v1/audit")).headers


async def test_pings_are_answered_up_to_their_limit(cluster, monkeypatch):
    monkeypatch.setattr(limits, "SOCKET_PINGS", RateLimit("socket_pings", 1e-6, 3))
    socket = await cluster.open_socket(autoping=False)
    for _ in range(3):
        await socket.ping(b"data")
        assert (await socket.receive(TIMEOUT_S))[:2] == (WSMsgType.PONG, b"data")
    await socket.ping()
    assert (await socket.receive(TIMEOUT_S)).data == WSCloseCode.TRY_AGAIN_LATER


class VirtualLoop:
    """The clock, the timers and the transport of ThrottledTransport. Parsing a slice takes 1 ms."""

    write = writelines = None

    def __init__(self):
        self.time_s = self.cpu_s = 0.0
        self.timers = []
        self.is_reading = True
        self.monotonic, self.thread_time = lambda: self.time_s, lambda: self.cpu_s
        self.get_running_loop, self.is_closing = lambda: self, lambda: False

    def pause_reading(self):
        self.is_reading = False

    def resume_reading(self):
        self.is_reading = True

    def parse(self, data):
        self.cpu_s += 0.001
        self.time_s += 0.001

    def call_later(self, delay_s, callback):
        self.timers.append((self.time_s + delay_s, callback))
        return callback

    def run_timers(self):
        while self.timers:
            self.timers.sort(key=lambda timer: timer[0])
            due_time_s, callback = self.timers.pop(0)
            self.time_s = max(self.time_s, due_time_s)
            callback()


@pytest.fixture
def loop(monkeypatch):
    loop = VirtualLoop()
    monkeypatch.setattr(http_input, "time", loop)
    monkeypatch.setattr(http_input, "asyncio", loop)
    return loop


def test_the_connections_of_one_client_share_its_cpu_limit(loop):
    bucket = TokenBucket(INPUT_CPU, loop.monotonic)
    for _ in range(20):
        ThrottledTransport(loop, loop.parse, bucket).add_data(bytes(100 * SLICE_BYTES))
    loop.run_timers()
    assert loop.cpu_s == pytest.approx(2.0)
    assert loop.cpu_s / loop.time_s == pytest.approx(INPUT_CPU.requests_per_s, rel=0.05)


def test_a_flood_of_connections_leaves_a_bounded_debt(loop):
    bucket = TokenBucket(INPUT_CPU, loop.monotonic)
    for _ in range(1000):
        ThrottledTransport(loop, loop.parse, bucket).add_data(bytes(SLICE_BYTES))
    assert 0 < bucket.reserve_tokens(0) <= MAX_DELAY_S


def test_reading_resumes_only_once_the_parser_and_the_limit_both_allow_it(loop):
    transport = ThrottledTransport(loop, loop.parse, TokenBucket(INPUT_CPU, loop.monotonic))
    transport.add_data(bytes(3 * SLICE_BYTES))
    transport.pause_reading()
    loop.run_timers()
    assert (loop.is_reading, loop.cpu_s) == (False, 0.001)
    transport.resume_reading()
    assert not loop.is_reading
    loop.run_timers()
    assert (loop.is_reading, loop.cpu_s) == (True, pytest.approx(0.003))
