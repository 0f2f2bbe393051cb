"""Times bursts on otherwise idle TCP connections, for each congestion control in turn, so that all meet the same noise.

Usage, on each machine at once: measure.py NEXT_HOST PORT DURATION_S. See journal/nine-machines.md.
"""

import socket
import statistics
import struct
import sys
import threading
import time
from collections import defaultdict

TCP_RTO_MIN_US = 45
CASES = [(name, size) for name in (b"bbr", b"cubic") for size in (2_000, 60_000, 350_000, 1_500_000)]


def acknowledge_bursts(connection):
    stream = connection.makefile("rb")
    while header := stream.read(4):
        stream.read(*struct.unpack("<I", header))
        connection.send(b"x")


def accept_connections(listener):
    while True:
        threading.Thread(target=acknowledge_bursts, args=(listener.accept()[0],), daemon=True).start()


def main():
    host, port, duration_s = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
    threading.Thread(target=accept_connections, args=(socket.create_server(("", port)),), daemon=True).start()
    time.sleep(2)
    connections, durations_ms = {}, defaultdict(list)
    for case in CASES:
        connection = connections[case] = socket.socket()
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, case[0])
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, 50_000)
        connection.connect((host, port))
    deadline_s = time.monotonic() + duration_s
    while time.monotonic() < deadline_s:
        for case, connection in connections.items():
            message, start_s = struct.pack("<I", case[1]) + bytes(case[1]), time.monotonic()
            connection.sendall(message)
            connection.recv(1)
            durations_ms[case].append(1e3 * (time.monotonic() - start_s))
            time.sleep(0.015)
    for (name, size), values in durations_ms.items():
        quantiles = statistics.quantiles(values, n=100)
        print(name.decode(), size // 1000, *(f"{quantiles[index]:.1f}" for index in (49, 89, 97)), end="; ")
    time.sleep(2)


main()
