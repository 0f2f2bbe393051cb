"""Runs a device of `peers`, and a network path to it that a test can break."""

import asyncio
import contextlib
import json
import os
import signal
import sys
from pathlib import Path

from gridtwin.cluster.placement import allocate_ports

ADDRESSES = {
    "iec104": [str(address) for address in range(1, 11)],
    "dnp3": [*(f"analog:{index}" for index in range(7)), *(f"double:{index}" for index in range(3))],
    "c37118": ["magnitude:V", *(f"analog:A{index}" for index in range(1, 7)), *(f"digital:D{bit}" for bit in range(3))],
}
"""Of the seven analog values and the three positions."""


def find_free_port():
    """An ephemeral port could be taken by an outgoing connection while its device is down."""
    return allocate_ports(1)


class Peer:
    def __init__(self, protocol, tls_directory=""):
        self.port = find_free_port()
        self._command = [sys.executable, Path(__file__).with_name("peers.py"), protocol, str(self.port), tls_directory]
        self._process = None

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        await self.kill()

    async def apply_states(self, states):
        """Start the device, unless it runs."""
        if self._process is None:
            pipes = {"stdin": asyncio.subprocess.PIPE, "stdout": asyncio.subprocess.PIPE}
            environment = os.environ | {"TZ": "UTC"}
            self._process = await asyncio.create_subprocess_exec(
                *self._command, **pipes, env=environment, start_new_session=True
            )
        self._process.stdin.write(json.dumps(states).encode() + b"\n")
        assert await self._process.stdout.readline() == b"ready\n"

    async def kill(self):
        if (process := self._process) is not None:
            self._process = None
            os.killpg(process.pid, signal.SIGKILL)
            await process.wait()


class FaultyPath:
    """A TCP proxy to a device."""

    def __init__(self, device_port):
        self.is_cut = False
        """Nothing passes, and no connection closes, as when a cable breaks."""
        self.corrupt = None
        """Replaces the device's next data, once."""
        self._device_port, self._tasks = device_port, set()

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._accept_connection, "127.0.0.1", 0)
        self.port = self._server.sockets[0].getsockname()[1]
        return self

    async def __aexit__(self, *_):
        self._server.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _accept_connection(self, reader, writer):
        self._tasks.add(asyncio.create_task(self._forward_connection(reader, writer)))

    async def _copy_stream(self, reader, writer, is_from_device):
        while data := await reader.read(1 << 16):
            while self.is_cut:
                await asyncio.sleep(0.01)
            if is_from_device and self.corrupt:
                data, self.corrupt = self.corrupt(data), None
            writer.write(data)
        raise ConnectionResetError

    async def _forward_connection(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            if self.is_cut:
                return
            device_reader, device_writer = await asyncio.open_connection("127.0.0.1", self._device_port)
            with contextlib.closing(device_writer):
                copies = self._copy_stream(reader, device_writer, False), self._copy_stream(device_reader, writer, True)
                await asyncio.gather(*copies)
