"""The events that the devices no longer have and the cluster or spool may not have yet, in a memory-mapped ring buffer.

A device discards an event when it is acknowledged. Waiting for the cluster would limit its window to 120 frames a
second, so an acknowledgement waits for a sync of this file instead. One sync serves all devices.
"""

import asyncio
import itertools
import os
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.connectors.samples import IS_POLLED, SAMPLE_DTYPE, SAMPLES, write_sample
from gridtwin.errors import GridtwinError
from gridtwin.files import sync_directory
from gridtwin.jit import compile_leaf_kernel

_RECORD_SIZE = 64
"""Also the header's. No record crosses a sector, so a power loss cannot join parts of two events."""
_FIELDS = {name: SAMPLE_DTYPE[name] for name in SAMPLE_DTYPE.names or ()} | {"device_id": "<u4", "received_us": "<i8"}
EVENT_DTYPE = np.dtype({"names": [*_FIELDS], "formats": [*_FIELDS.values()], "itemsize": _RECORD_SIZE}, align=True)
CAPACITY = 1 << 20
"""At 500,000 events a second, this is twice the time after which the client spools a batch."""
RELEASE_INTERVAL_S, RETAINED_INTERVAL_COUNT = 1.0, 3
WRITTEN, RELEASED = range(2)
"""The file's header has these two counts of events."""


def compute_device_id(name: str) -> int:
    return zlib.crc32(name.lower().encode())


class EventLog:
    def __init__(self, path: Path) -> None:
        """The caller must hold a lock that keeps other processes from `path`."""
        size = _RECORD_SIZE + CAPACITY * EVENT_DTYPE.itemsize
        try:
            with path.open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, size)  # A full disk would otherwise end the process with SIGBUS.
            sync_directory(path.parent)
            content = np.asarray(np.memmap(path, np.uint8, "r+", shape=size))
        except OSError as error:
            raise GridtwinError(f"{path} cannot be opened with {size} bytes: {error}") from error
        self._counts: Int64Array = content[:_RECORD_SIZE].view(np.int64)[:2]
        self._events: RecordArray = content[_RECORD_SIZE:].view(EVENT_DTYPE)
        self._written_counts = deque([self._counts.item(RELEASED)] * RETAINED_INTERVAL_COUNT)
        self._path, self._synced_count = path, self._counts.item(RELEASED)
        self._device_counts: dict[int, int] = {}
        """By device, the written count after its latest event."""
        self._callbacks: list[tuple[int, Callable[[OSError | None], None]]] = []
        self._has_callbacks = asyncio.Event()

    def add_events(self, device_id: int, sample_count: int, now_us: int) -> None:
        """Read the first `sample_count` rows of SAMPLES."""
        if count := append_events(self._events, self._counts, SAMPLES, sample_count, device_id, now_us):
            self._device_counts[device_id] = count

    def call_when_synced(self, device_id: int, callback: Callable[[OSError | None], None]) -> None:
        """Call it when the device's events so far are durable, or with the sync's error; in order for each device."""
        if (count := self._device_counts.get(device_id, 0)) <= self._synced_count:
            callback(None)
        else:
            self._callbacks.append((count, callback))
            self._has_callbacks.set()

    async def sync_on_request(self) -> None:
        """Run until cancelled."""
        with self._path.open("r+b") as file:
            while await self._has_callbacks.wait():
                count, error = self._counts.item(WRITTEN), None
                try:
                    await asyncio.to_thread(os.fdatasync, file.fileno())
                    self._synced_count = count
                except OSError as sync_error:
                    error = sync_error
                due = [callback for needed_count, callback in self._callbacks if needed_count <= count]
                self._callbacks = [item for item in self._callbacks if item[0] > count]
                if not self._callbacks:
                    self._has_callbacks.clear()
                for callback in due:
                    callback(error)

    def load_events(self) -> Iterator[tuple[int, int, int]]:
        """Write each unreleased call of `add_events` to SAMPLES again, and yield its arguments."""
        written_count, released_count = self._counts.tolist()
        events = self._events[np.arange(max(released_count, written_count - CAPACITY), written_count) % CAPACITY]
        is_first = (np.diff(events["received_us"], prepend=-1) != 0) | (np.diff(events["device_id"], prepend=-1) != 0)
        is_first[:: len(SAMPLES)] = True
        samples = events[list(SAMPLE_DTYPE.names or ())].astype(SAMPLE_DTYPE)
        for start, end in itertools.pairwise([*np.flatnonzero(is_first).tolist(), len(events)]):
            SAMPLES[: end - start] = samples[start:end]
            yield int(events["device_id"][start]), end - start, int(events["received_us"][start])

    def release_old_events(self) -> None:
        """Call it every RELEASE_INTERVAL_S while the clients take all readings."""
        self._counts[RELEASED] = self._written_counts.popleft()
        self._written_counts.append(self._counts.item(WRITTEN))

    def release_all_events(self) -> None:
        self._counts[RELEASED] = self._counts[WRITTEN]


@compile_leaf_kernel
def append_events(
    events: RecordArray, counts: Int64Array, samples: RecordArray, sample_count: int, device_id: int, now_us: int
) -> int:
    """Return the new written count, or 0 if no sample is an event."""
    count = first_count = counts[WRITTEN]
    for sample in samples[:sample_count]:
        if not sample["flags"] & IS_POLLED:
            event = events[count % CAPACITY]
            write_sample(
                event,
                sample["key"],
                sample["time_us"],
                sample["value"],
                sample["kind"],
                sample["quality"],
                sample["flags"],
            )
            event["device_id"], event["received_us"] = device_id, now_us
            count += 1
    counts[WRITTEN] = count
    return int(count) if count > first_count else 0
