"""Writes a series of acknowledgements in a thread, without the GIL.

On the event loop, these system calls were a third of a writer's time, and the last flushes of a step queued behind
them. See journal/last-flush.md.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.ingest.socket_kernels import write_descriptors

MIN_BACKGROUND_COUNT = 24
"""Fewer writes take hardly longer than waking the thread."""
MAX_SERIES_COUNT = 8
"""With this many unfinished, the event loop waits, so that a node never reads faster than it answers."""


class _Series(NamedTuple):
    descriptors: IndexArray
    size: int
    written_size: Future[int]
    write_remainder: Callable[[int], None]


class BackgroundWriter:
    """Before the event loop writes to a descriptor or closes it, it must call `wait_for_descriptor`."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, "acknowledgements")
        self._series: deque[_Series] = deque()
        self._is_stopped = False
        """Set by the thread after an incomplete series. It then writes nothing until the event loop has caught up."""

    def write_series(
        self, descriptors: IndexArray, piece_size: int, data: bytes, write_remainder: Callable[[int], None]
    ) -> None:
        """Write piece k of `data` to descriptor k, after all earlier series.

        If a descriptor is negative or takes less, the event loop calls `write_remainder` with the bytes written.
        """
        self._drop_complete_series()
        # `wait_for_descriptor` could not find the piece of a negative descriptor.
        if len(self._series) >= MAX_SERIES_COUNT or descriptors.min() < 0:
            self.wait_for_all()
            write_remainder(0)  # The wait may have closed a descriptor, or left it with unsent data.
        elif self._series or len(descriptors) >= MIN_BACKGROUND_COUNT:
            future = self._executor.submit(
                self._write_in_thread, descriptors, piece_size, data, asyncio.get_running_loop()
            )
            self._series.append(_Series(descriptors, len(data), future, write_remainder))
        elif (size := write_descriptors(descriptors, piece_size, np.frombuffer(data, np.uint8))) < len(data):
            write_remainder(size)

    def wait_for_descriptor(self, descriptor: int) -> None:
        self._drop_complete_series()
        if any(descriptor in series.descriptors for series in self._series):
            self.wait_for_all()

    def wait_for_all(self) -> None:
        results = [(series, series.written_size.result()) for series in self._series]
        self._series.clear()
        self._is_stopped = False
        for series, size in results:
            if size < series.size:
                series.write_remainder(size)

    def close(self) -> None:
        self.wait_for_all()
        self._executor.shutdown(wait=False)

    def _drop_complete_series(self) -> None:
        while self._series and (first := self._series[0]).written_size.done():
            if first.written_size.result() < first.size:
                return
            self._series.popleft()

    def _write_in_thread(
        self, descriptors: IndexArray, piece_size: int, data: bytes, loop: asyncio.AbstractEventLoop
    ) -> int:
        if self._is_stopped:
            return 0
        size = write_descriptors(descriptors, piece_size, np.frombuffer(data, np.uint8))
        if size < len(data):
            self._is_stopped = True
            loop.call_soon_threadsafe(self.wait_for_all)
        return size
