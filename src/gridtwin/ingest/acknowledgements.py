"""Sends the acknowledgements of stored batches.

Those of one entry take 4 ms in the storm. While an attempt waits for the last flushes, reading and replicating these
goes first. See journal/last-flush.md.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from gridtwin.ingest.connection import GatewayConnection
from gridtwin.ingest.polling import write_pieces
from gridtwin.protocol.gateway import ACKNOWLEDGEMENT

SLICE_COUNT = 24
"""The acknowledgements in one pass of the event loop, while rounds are expedited."""
MAX_DELAY_S = 0.025


class AcknowledgementSender:
    def __init__(self, is_expedited: Callable[[], bool]) -> None:
        self.live_cpu_s = 0.0
        """A running total for the acknowledgements of live batches."""
        self._is_expedited = is_expedited
        self._queue: deque[tuple[list[GatewayConnection], bytes, bool]] = deque()
        self._timeout: asyncio.TimerHandle | None = None
        self._is_paused = self._is_slice_scheduled = False

    def send_messages(self, connections: list[GatewayConnection], messages: bytes, is_live: bool) -> None:
        """Send one of `messages` to each of `connections`, within MAX_DELAY_S and in the order of the calls."""
        if not self._is_expedited():
            self.flush_queue()
            self._write_messages(connections, messages, is_live)
            return
        for start in range(0, len(connections), SLICE_COUNT):
            piece = messages[start * ACKNOWLEDGEMENT.size : (start + SLICE_COUNT) * ACKNOWLEDGEMENT.size]
            self._queue.append((connections[start : start + SLICE_COUNT], piece, is_live))
        self._timeout = self._timeout or asyncio.get_running_loop().call_later(MAX_DELAY_S, self.flush_queue)
        self._schedule_slice()

    def set_paused(self, is_paused: bool) -> None:
        """A pause affects only queued messages, and does not extend MAX_DELAY_S."""
        self._is_paused = is_paused
        self._schedule_slice()

    def flush_queue(self) -> None:
        while self._queue:
            self._write_messages(*self._queue.popleft())
        if self._timeout is not None:
            self._timeout.cancel()
            self._timeout = None

    def _schedule_slice(self) -> None:
        if self._queue and not (self._is_paused or self._is_slice_scheduled):
            self._is_slice_scheduled = True
            asyncio.get_running_loop().call_soon(self._write_slice)

    def _write_slice(self) -> None:
        self._is_slice_scheduled = False
        if self._is_paused:
            return
        if len(self._queue) > 1:
            self._write_messages(*self._queue.popleft())
            self._schedule_slice()
        else:
            self.flush_queue()

    def _write_messages(self, connections: list[GatewayConnection], messages: bytes, is_live: bool) -> None:
        cpu_s = time.thread_time()
        write_pieces([connection.output for connection in connections], messages)
        self.live_cpu_s += (time.thread_time() - cpu_s) * is_live
