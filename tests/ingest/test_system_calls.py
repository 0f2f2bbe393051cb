import socket
from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.ingest.connection import write_messages

MESSAGE_SIZE = 50_000


@pytest.mark.parametrize("receivers", [[0, 1, 1, 2], [2, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 2, 0], [1, 3, 2, 0]])
def test_short_and_failed_direct_writes_leave_every_stream_intact(receivers):
    """Receivers 0 and 1 are direct with small buffers, 2 is not direct, and 3 has closed its end."""
    pairs, buffered = [socket.socketpair() for _ in range(4)], [bytearray() for _ in range(4)]
    connections = []
    for index, (sender, receiver) in enumerate(pairs):
        sender.setblocking(False)
        receiver.setblocking(False)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * MESSAGE_SIZE)
        transport = None if index == 2 else SimpleNamespace(direct_descriptor=sender.fileno())
        connections.append(SimpleNamespace(plain_transport=transport, write=buffered[index].extend))
    pairs[3][1].close()
    messages = np.random.default_rng(1).integers(0, 256, (len(receivers), MESSAGE_SIZE), np.uint8)
    write_messages([connections[index] for index in receivers], messages.tobytes())
    for index, (sender, receiver) in enumerate(pairs):
        sender.close()
        with receiver:
            received = b"" if index == 3 else b"".join(iter(lambda: receiver.recv(1 << 20), b""))  # noqa: B023
        assert received + buffered[index] == messages[np.equal(receivers, index)].tobytes()
