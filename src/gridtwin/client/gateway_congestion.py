"""Limits the replay in flight, so that it does not fill the queue of a narrow uplink ahead of live batches."""

import socket
import struct
import sys

MIN_WINDOW_BYTES = 1024
MAX_QUEUE_DELAY_S = 0.08
CONGESTED_GROWTH_FACTOR = 1 / 16
"""After the first congestion the window grows by this share in each round trip. Until then it doubles."""

_TCP_INFO = struct.Struct("=68xI76xI")
"""`tcpi_rtt` and `tcpi_min_rtt` of Linux's `struct tcp_info`, in microseconds."""


def read_queue_delay_s(tcp_socket: socket.socket | None) -> float:
    """Return by how much the socket's round trip exceeds its shortest, or 0 where the system does not tell.

    Unlike the delay of acknowledgements, this does not include the time that a loaded log node takes.
    """
    if tcp_socket is None or sys.platform != "linux":
        return 0.0
    try:
        rtt_us, min_rtt_us = _TCP_INFO.unpack(
            tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        )
    except (OSError, struct.error):
        return 0.0
    return float(max(rtt_us - min_rtt_us, 0) / 1e6)


class ReplayWindow:
    def __init__(self) -> None:
        self.size_bytes = float(MIN_WINDOW_BYTES)
        self._growth_factor = 1.0

    def record_acknowledgement(self, size_bytes: int, in_flight_bytes: int, queue_delay_s: float) -> None:
        """`in_flight_bytes` includes the acknowledged batch. A window that is not being used does not grow."""
        if queue_delay_s > MAX_QUEUE_DELAY_S:
            self.size_bytes = max(self.size_bytes - size_bytes / 2, MIN_WINDOW_BYTES)
            self._growth_factor = CONGESTED_GROWTH_FACTOR
        elif 4 * in_flight_bytes >= self.size_bytes:
            self.size_bytes += self._growth_factor * min(size_bytes, self.size_bytes)
