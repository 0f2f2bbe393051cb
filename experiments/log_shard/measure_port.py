"""Prints the CPU time of reading and acknowledging one batch, for several ways to order the calls.

Usage: python measure_port.py [--tls]. A second process plays 1,500 gateways, each of which flushes every 100 ms.
"""

import contextlib
import os
import select
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from collections import deque

import numpy as np

CONNECTION_COUNT = 1500
BATCH = bytes(3300)
ACKNOWLEDGEMENT = bytes(12)
ROUND_COUNT = 60
BUFFER = memoryview(bytearray(1 << 19))
USES_TLS = "--tls" in sys.argv


class Endpoint:
    def __init__(self, connection):
        self.connection, self.descriptor = connection, connection.fileno()
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


def create_endpoints():
    if USES_TLS:
        server_context, client_context = (
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
        )
        with tempfile.NamedTemporaryFile() as file:
            options = f"-newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=node -keyout {file.name} -out {file.name}"
            subprocess.run(f"openssl req -x509 -nodes {options}".split(), check=True, capture_output=True)
            server_context.load_cert_chain(file.name)
            client_context.load_verify_locations(file.name)
        client_context.check_hostname, server_context.num_tickets = False, 0
    listener, pairs = socket.create_server(("127.0.0.1", 0)), []
    for _ in range(CONNECTION_COUNT):
        client, server = Endpoint(socket.create_connection(listener.getsockname())), Endpoint(listener.accept()[0])
        pairs.append((client, server))
        if USES_TLS:
            client.session = client_context.wrap_bio(client.incoming, client.outgoing)._sslobj
            server.session = server_context.wrap_bio(server.incoming, server.outgoing, True)._sslobj
            for own, other in 2 * [(client, server), (server, client)]:
                with contextlib.suppress(ssl.SSLWantReadError):
                    own.session.do_handshake()
                other.incoming.write(own.outgoing.read())
    return zip(*pairs, strict=True)


def create_selector(endpoints):
    selector = select.epoll()
    for endpoint in endpoints:
        selector.register(endpoint.descriptor, select.POLLIN)
    return selector, {endpoint.descriptor: endpoint for endpoint in endpoints}


def run_gateways(clients):
    selector, parent_pid, due_s = create_selector(clients)[0], os.getppid(), time.monotonic()
    while os.getppid() == parent_pid:
        for start in range(50):
            for client in clients[start::50]:
                if USES_TLS:
                    client.session.write(BATCH)
                os.write(client.descriptor, client.outgoing.read() if USES_TLS else BATCH)
            due_s += 0.002
            while (timeout_s := due_s - time.monotonic()) > 0:
                for descriptor, _ in selector.poll(timeout_s):
                    os.read(descriptor, 4096)


def read_singly(ready, buffer=BUFFER):
    messages = []
    for endpoint in ready:
        size = endpoint.connection.recv_into(buffer)
        if USES_TLS:
            endpoint.incoming.write(buffer[:size])
            while endpoint.incoming.pending:
                size = endpoint.session.read(16384, buffer)
        messages.append(buffer[:size].tobytes())
    return messages


def acknowledge_singly(ready):
    for endpoint in ready:
        if USES_TLS:
            endpoint.session.write(ACKNOWLEDGEMENT)
        endpoint.connection.send(endpoint.outgoing.read() if USES_TLS else ACKNOWLEDGEMENT)


def read_in_phases(ready):
    messages = [os.read(descriptor, 1 << 15) for descriptor in [endpoint.descriptor for endpoint in ready]]
    if USES_TLS:
        for index, endpoint in enumerate(ready):
            endpoint.incoming.write(messages[index])
            while endpoint.incoming.pending:
                messages[index] = endpoint.session.read(16384)
    return messages


def acknowledge_in_phases(ready):
    messages = [ACKNOWLEDGEMENT] * len(ready)
    if USES_TLS:
        messages = [endpoint.session.write(ACKNOWLEDGEMENT) and endpoint.outgoing.read() for endpoint in ready]
    deque(map(os.write, [endpoint.descriptor for endpoint in ready], messages), 0)


def main():
    clients, servers = create_endpoints()
    if os.fork() == 0:
        run_gateways(clients)
        os._exit(0)
    (selector, endpoints), other_work = create_selector(servers), np.ones(1 << 19)
    for read_batches, acknowledge_batches in 4 * [
        (read_singly, acknowledge_singly),
        (read_in_phases, acknowledge_in_phases),
    ]:
        cpu_s, count, due_s = np.zeros(2), 0, time.monotonic()
        for _ in range(ROUND_COUNT):
            time.sleep(max((due_s := due_s + 0.02) - time.monotonic(), 0))
            start_s = time.thread_time()
            ready = [endpoints[descriptor] for descriptor, _ in selector.poll(0)]
            read_batches(ready)
            cpu_s[0] += time.thread_time() - start_s
            other_work.sum()
            start_s = time.thread_time()
            acknowledge_batches(ready)
            cpu_s[1] += time.thread_time() - start_s
            count += len(ready)
        print(read_batches.__name__, "µs to read and to acknowledge:", (1e6 * cpu_s / count).round(1))


if __name__ == "__main__":
    main()
