"""The options and the kernel's measurements of a gateway connection's socket."""

import socket
import struct
import sys

from gridtwin.sockets import shorten_retransmission_timeout

KEEPALIVE_IDLE_S = 15
MAX_JIFFY_S = 0.01

_TCP_INFO = struct.Struct("=52xI12xI76xI")
"""`tcpi_last_data_recv` in milliseconds, and `tcpi_rtt` and `tcpi_min_rtt` in microseconds, of Linux's `tcp_info`."""


def configure_socket(connection: socket.socket) -> None:
    """Keepalives hold an idle standby connection open through NAT, and end it if the other side has forgotten it."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    shorten_retransmission_timeout(connection)
    if hasattr(socket, "TCP_KEEPIDLE"):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_S)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2)


def read_queue_delay_s(connection: socket.socket | None) -> float:
    """Return by how much the socket's round trip exceeds its shortest, or 0 where the system does not tell.

    Unlike the delay of acknowledgements, this does not include the time that a loaded log node takes.
    """
    _, rtt_us, min_rtt_us = _read_tcp_info(connection)
    return max(rtt_us - min_rtt_us, 0) / 1e6


def read_silence_s(connection: socket.socket) -> float:
    """Return a time for which the kernel has certainly received no data, or 0 where the system does not tell."""
    return max(_read_tcp_info(connection)[0] / 1000 - MAX_JIFFY_S, 0.0)


def _read_tcp_info(connection: socket.socket | None) -> tuple[int, ...]:
    if connection is None or sys.platform != "linux":
        return 0, 0, 0
    try:
        return _TCP_INFO.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
    except (OSError, struct.error):
        return 0, 0, 0
