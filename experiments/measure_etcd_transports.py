"""Compares transports to etcd for a commit (a write and a second member's read) and for a read from two members.

Needs httptools and grpcio. Each operation follows a pause and a cache flush, as in a running cluster.
See journal/metadata-load.md.
"""

import asyncio
import base64
import os
import tempfile
import time
from pathlib import Path

import grpc
import httptools
import numpy as np
import psutil
import uvloop

from gridtwin.metadata.etcd import EtcdStore
from gridtwin.metadata.factory import list_etcd_addresses
from gridtwin.model.assembly import build_system
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.metadata.support import run_store_nodes

VALUE = os.urandom(5000)
OPERATION_COUNT = 40


class HttpConnection(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport, self.parser = transport, httptools.HttpResponseParser(self)

    def data_received(self, data):
        self.parser.feed_data(data)

    def on_body(self, data):
        self.pieces.append(data)

    def on_message_complete(self):
        self.future.set_result(b"".join(self.pieces))

    def post(self, method, body):
        self.future, self.pieces = asyncio.get_running_loop().create_future(), []
        header = b"POST /v3/%s HTTP/1.1\r\nHost: etcd\r\nContent-Length: %d\r\n\r\n" % (method.encode(), len(body))
        self.transport.write(header + body)
        return self.future


def encode_field(number, data):
    length = bytes([len(data)]) if len(data) < 128 else bytes([len(data) & 127 | 128, len(data) >> 7])
    return bytes([number << 3 | 2]) + length + data


async def measure_transports(supervisor):
    addresses, security = list_etcd_addresses(supervisor.config), supervisor.security
    members = [child for child in psutil.Process().children(recursive=True) if child.name() == "etcd"]
    store, loop = EtcdStore(addresses, security.mutual_client_context), asyncio.get_running_loop()
    connections = [
        (await loop.create_connection(HttpConnection, address.host, address.port, ssl=security.mutual_client_context))[
            1
        ]
        for address in addresses
    ]
    identity = security.certificate_path.read_bytes()
    credentials = grpc.ssl_channel_credentials(security.paths.ca_certificate.read_bytes(), identity, identity)
    channels = [grpc.aio.secure_channel(str(address), credentials) for address in addresses]
    stubs = [
        {name: item.unary_unary(f"/etcdserverpb.KV/{name.title()}") for name in ("put", "range")} for item in channels
    ]
    statuses = [await store.post(index, "maintenance/status", {}) for index in range(3)]
    leader = next(index for index, item in enumerate(statuses) if item["leader"] == item["header"]["member_id"])
    follower, text = (leader + 1) % 3, base64.b64encode(VALUE)
    bodies = {
        "put": (b'{"key":"YQ==","value":"%s"}' % text, encode_field(1, b"a") + encode_field(2, VALUE)),
        "range": (b'{"key":"YQ=="}', encode_field(1, b"a")),
        "range serializable": (b'{"key":"YQ==","serializable":true}', encode_field(1, b"a") + b"\x38\x01"),
    }
    transports = {
        "store": lambda index, name: store._members[index].post("kv/" + name.split()[0], bodies[name][0]),
        "httptools": lambda index, name: connections[index].post("kv/" + name.split()[0], bodies[name][0]),
        "grpcio": lambda index, name: stubs[index][name.split()[0]](bodies[name][1]),
    }
    operations = {
        "nothing": (),
        "commit": ((follower, "put"), (leader, "range serializable")),
        "write at the leader": ((leader, "put"),),
        "read": ((follower, "range"), (leader, "range")),
    }
    ballast, rows = np.zeros(1 << 20), {}
    for _ in range(OPERATION_COUNT):
        for key in ((operation, transport) for operation in operations for transport in transports):
            await asyncio.sleep(0.03)
            ballast += 1
            before = read_counters(members)
            for index, name in operations[key[0]]:
                await transports[key[1]](index, name)
            rows.setdefault(key, []).append(read_counters(members, is_end=True) - before)
    print("median ms: latency, client CPU, etcd CPU")
    for key, values in rows.items():
        print(*key, (1e3 * np.median(values, axis=0)).round(2))
    await store.close()


def read_counters(members, is_end=False):
    own = (time.monotonic(), time.process_time()) if is_end else None
    paths = (path for member in members for path in Path(f"/proc/{member.pid}/task").glob("*/schedstat"))
    etcd_s = sum(int(path.read_text().split()[0]) for path in paths) / 1e9
    return np.array([*(own or (time.monotonic(), time.process_time())), etcd_s])


with tempfile.TemporaryDirectory() as directory:
    grid = create_synthetic_grid(120, seed=1)
    system = build_system(grid, create_sensors(grid, 2000, 12, seed=1), 4)
    with run_store_nodes(Path(directory) / "cluster", system, "etcd") as nodes:
        uvloop.run(measure_transports(nodes))
