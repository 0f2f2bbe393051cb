"""Delays TCP connections on loopback: python proxy.py ONE_WAY_DELAY_S LISTEN_HOST:PORT=TARGET_HOST:PORT...

SIGSTOP makes it a partition, in which connections stay open and carry nothing.
"""

import asyncio
import sys
import time
from collections import deque
from functools import partial

import uvloop


class Side(asyncio.Protocol):
    def __init__(self, delay_s, target=None, peer=None):
        self.delay_s, self.target, self.peer = delay_s, target, peer
        self.transport, self.pending, self.is_scheduled = None, deque(), False

    def connection_made(self, transport):
        self.transport = transport
        if self.peer is None:
            self.peer = Side(self.delay_s, peer=self)
            self.task = asyncio.create_task(self.connect_peer())
        self.send_due()

    async def connect_peer(self):
        try:
            await asyncio.get_running_loop().create_connection(lambda: self.peer, *self.target)
        except OSError:
            self.transport.abort()

    def data_received(self, data):
        self.peer.pending.append((time.monotonic() + self.delay_s, data))
        if not self.peer.is_scheduled:
            self.peer.send_due()

    def connection_lost(self, error):
        self.data_received(None)

    def send_due(self):
        self.is_scheduled = False
        while self.pending and self.transport is not None and not self.transport.is_closing():
            if (wait_s := self.pending[0][0] - time.monotonic()) > 0.0005:
                self.is_scheduled = True
                asyncio.get_running_loop().call_later(wait_s, self.send_due)
                return
            data = self.pending.popleft()[1]
            self.transport.close() if data is None else self.transport.write(data)


async def serve_routes(delay_s, routes):
    for route in routes:
        source, target = ((host, int(port)) for host, port in (text.split(":") for text in route.split("=")))
        await asyncio.get_running_loop().create_server(partial(Side, delay_s, target), *source)
    await asyncio.Event().wait()


if __name__ == "__main__":
    uvloop.run(serve_routes(float(sys.argv[1]), sys.argv[2:]))
