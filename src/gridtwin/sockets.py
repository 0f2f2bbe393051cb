"""TCP options for connections that a version waits for."""

import contextlib
import socket
import sys

TCP_RTO_MIN_US = 45
"""An option of Linux 6.15 and later, which Python does not name."""
MIN_RETRANSMISSION_TIMEOUT_US = 50_000
"""The default of 200 ms is longer than an attempt. The kernel adds the measured round trip and its variance, so this
also suits slow links. It exceeds the 40 ms for which a peer delays an acknowledgement."""


def shorten_retransmission_timeout(connection: socket.socket) -> None:
    """Do nothing where the system lacks the option. See journal/nine-machines.md."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_US)
