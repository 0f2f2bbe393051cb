"""Limits the CPU time that parsing takes for each client. The parser runs before any handler, and so before its limits.

The cost of a byte varies a thousandfold with the framing (chunks, pipelined requests, WebSocket frames), so the limit
is on measured time. See journal/http-input.md.
"""

import asyncio
import time
from collections.abc import Callable
from typing import Any

from gridtwin.runtime.rate_limits import RateLimit, TokenBucket

INPUT_CPU = RateLimit("input_cpu", 0.05, 0.01, "CPU seconds")
SLICE_BYTES = 1024
"""The most that one connection parses in one iteration of the event loop."""
RECEIVE_COST_S_PER_BYTE = 2e-9
"""For the copy and the decryption, which precede `add_data` and cannot be timed."""
LINE_COST_S = 5e-6
"""For what the handler spends on each header or chunk after it is parsed."""
MAX_DELAY_S = 1.0
"""Bounds a client's debt, so that a flood of new connections does not block its address after it has ended."""


class ThrottledTransport:
    """The transport as aiohttp sees it. Reading is paused while aiohttp asks for that, or input waits to be parsed."""

    def __init__(self, transport: asyncio.Transport, parse: Callable[[bytes], None], bucket: TokenBucket) -> None:
        self._transport, self._parse, self._bucket = transport, parse, bucket
        self._unparsed = bytearray()
        self._due_time_s = 0.0
        self._timer: asyncio.Handle | None = None
        self._is_parser_paused = self._is_discarding = self._is_paused = False
        self.write, self.writelines, self.is_closing = transport.write, transport.writelines, transport.is_closing

    def __getattr__(self, name: str) -> Any:
        return getattr(self._transport, name)

    def pause_reading(self) -> None:
        self._is_parser_paused = True
        self._schedule_slice()

    def resume_reading(self) -> None:
        self._is_parser_paused = False
        self._schedule_slice()

    def add_data(self, data: bytes) -> None:
        self._unparsed += data
        if self._timer is None and not self._is_blocked() and time.monotonic() >= self._due_time_s:
            self._process_slice()
        else:
            self._schedule_slice()

    def use_bucket(self, bucket: TokenBucket) -> None:
        """Charge further input to `bucket`, and forget the debt of the previous one."""
        if bucket is not self._bucket:
            self._bucket, self._due_time_s = bucket, 0.0
            if self._timer is not None:
                self._timer.cancel()
                self._timer = None
            self._schedule_slice()

    def discard_input(self) -> None:
        """Parse nothing more. Reading goes on, because a client may read its response only after it has sent all."""
        self._is_discarding = True
        self._schedule_slice()

    def _is_blocked(self) -> bool:
        return self._is_parser_paused and not self._is_discarding

    def _process_slice(self) -> None:
        self._timer = None
        if not self._is_blocked() and not self.is_closing():
            start_s = time.thread_time()
            byte_count = len(self._unparsed) if self._is_discarding else min(len(self._unparsed), SLICE_BYTES)
            data = b"" if self._is_discarding else bytes(self._unparsed[:byte_count])
            del self._unparsed[:byte_count]
            if data:
                self._parse(data)
            cost_s = time.thread_time() - start_s + byte_count * RECEIVE_COST_S_PER_BYTE
            cost_s += data.count(b"\n") * LINE_COST_S
            if (delay_s := self._bucket.reserve_tokens(cost_s)) > MAX_DELAY_S:
                self._bucket.return_tokens(cost_s)
            self._due_time_s = time.monotonic() + min(delay_s, MAX_DELAY_S)
        self._schedule_slice()

    def _schedule_slice(self) -> None:
        if self.is_closing():
            return
        if self._unparsed and self._timer is None and not self._is_blocked():
            delay_s = max(0.0, self._due_time_s - time.monotonic())
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._process_slice)
        if (is_paused := bool(self._unparsed) or self._is_blocked()) != self._is_paused:
            self._is_paused = is_paused
            self._transport.pause_reading() if is_paused else self._transport.resume_reading()
