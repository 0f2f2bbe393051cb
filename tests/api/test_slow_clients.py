"""A client's pace, its departure and the size of its request affect nobody else."""

import asyncio
import contextlib
import socket
import time

import numpy as np
import pytest

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.model.assembly import build_system
from gridtwin.model.times import format_time
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid
from gridtwin.telemetry.messages import DIGEST_DTYPE
from tests.api.harness import ApiCluster

CHECKSUMS_PATH = f"/v1/checksums?format=npy&interval_us=1000000&start={format_time(10**6)}&end={format_time(2 * 10**6)}"


@pytest.fixture
def short_write_timeout(monkeypatch):
    monkeypatch.setattr("gridtwin.runtime.http_listener.WRITE_TIMEOUT_S", 3.0, raising=False)


def send_requests(cluster, path, count=1):
    address, connection = cluster.nodes[0].public_address, socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)
    connection.connect((address.host, address.port))
    request = f"GET {path} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {cluster.sign()}\r\n\r\n"
    connection.sendall(request.encode() * count)
    return connection


def read_response_steadily(connection, bytes_per_s):
    """Return the size of the body that was received, and its Content-Length."""
    with connection, connection.makefile("rb") as file:
        assert b" 200 " in file.readline()
        headers = dict(line.lower().split(b": ", 1) for line in iter(file.readline, b"\r\n"))
        size, content_length = 0, int(headers[b"content-length"])
        with contextlib.suppress(ConnectionResetError):
            while size < content_length and (data := file.read1(65_536)):
                size += len(data)
                time.sleep(len(data) / bytes_per_s)
    return size, content_length


@pytest.mark.usefixtures("short_write_timeout")
async def test_client_that_reads_steadily_gets_the_whole_response(cluster, monkeypatch):
    async def compute_digests(*_):
        return np.zeros((1, 1_000_000), DIGEST_DTYPE)

    await cluster.publish()
    monkeypatch.setattr(cluster.services[0].models.active.telemetry, "compute_digests", compute_digests)
    size, content_length = await asyncio.to_thread(read_response_steadily, send_requests(cluster, CHECKSUMS_PATH), 6e5)
    assert size == content_length


@pytest.mark.usefixtures("short_write_timeout")
async def test_client_that_reads_none_of_its_json_responses_is_disconnected(cluster):
    def has_failed():
        return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) != b"\x01"  # TCP_ESTABLISHED.

    await cluster.publish()
    with send_requests(cluster, "/openapi.json", 300) as connection:
        for _ in range(400):
            if has_failed():
                break
            connection.send(b"\r\n")  # A closed peer answers with a reset.
            await asyncio.sleep(0.1)
        assert has_failed()


async def test_scan_ends_when_its_client_disconnects(cluster, monkeypatch):
    has_started, has_ended = asyncio.Event(), asyncio.Event()

    async def compute_digests(*_):
        has_started.set()
        try:
            await asyncio.Event().wait()
        finally:
            has_ended.set()

    await cluster.publish()
    monkeypatch.setattr(cluster.services[0].models.active.telemetry, "compute_digests", compute_digests)
    with send_requests(cluster, CHECKSUMS_PATH):
        await has_started.wait()
    await asyncio.wait([asyncio.create_task(has_ended.wait())], timeout=20)
    assert has_ended.is_set()


async def test_scans_beyond_the_limit_get_a_retry_signal(cluster, monkeypatch):
    has_started = asyncio.Event()

    async def compute_digests(*_):
        if not has_started.is_set():
            has_started.set()
            await asyncio.Event().wait()
        return np.zeros((1, 1), DIGEST_DTYPE)

    await cluster.publish()
    monkeypatch.setattr("gridtwin.api.cpu_shares.MAX_SCANS_PER_PERSON", 1, raising=False)
    monkeypatch.setattr(cluster.services[0].models.active.telemetry, "compute_digests", compute_digests)
    with send_requests(cluster, CHECKSUMS_PATH):
        await has_started.wait()
        response = await cluster.request("GET", CHECKSUMS_PATH)
        assert (response.status, response.headers.get("Retry-After")) == (429, "1")


async def test_listing_the_sensors_of_a_large_gateway_does_not_block_the_event_loop(tmp_path):
    grid = create_synthetic_grid(3000, seed=1)
    system = build_system(grid, create_sensors(grid, 100_000, 2, seed=1), 2)
    gateway_id = system.sensors.gateway_id[np.diff(system.gateway_sensor_start).argmax()].decode()
    async with ApiCluster(initialize_cluster(tmp_path / "cluster", system, Layout(shard_count=2)), tmp_path) as cluster:
        await cluster.publish()
        task = asyncio.create_task(cluster.request("GET", "/v1/sensors", params={"gateway_id": gateway_id}))
        max_step_cpu_s = 0.0
        while not task.done():
            start_s = time.thread_time()
            await asyncio.sleep(0.001)
            max_step_cpu_s = max(max_step_cpu_s, time.thread_time() - start_s)
        task.result().raise_for_status()
    assert max_step_cpu_s < 0.25
