"""The socket options of both ends of a gateway connection."""

import socket

KEEPALIVE_IDLE_S = 15


def configure_socket(connection: socket.socket) -> None:
    """Keepalives hold an idle standby connection open through NAT, and end it if the other side has forgotten it."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if hasattr(socket, "TCP_KEEPIDLE"):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_S)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2)
