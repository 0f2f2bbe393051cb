"""The events that the devices no longer have and the cluster or spool may not have yet, in a memory-mapped ring buffer.

A device is acknowledged on receipt, since its window would otherwise limit it to 120 frames a second. The mapping keeps
those events through a crash of the process, without a system call. It is not synced, so a power loss can lose them.
"""

import itertools
import os
import zlib
from collections import deque
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from gridtwin.arrays import Int64Array, RecordArray
from gridtwin.connectors.samples import IS_POLLED, SAMPLE_DTYPE, SAMPLES, write_sample
from gridtwin.errors import GridtwinError
from gridtwin.jit import compile_leaf_kernel

EVENT_DTYPE = np.dtype(
    [*((name, SAMPLE_DTYPE[name]) for name in SAMPLE_DTYPE.names or ()), ("device_id", "<u4"), ("received_us", "<i8")],
    align=True,
)
CAPACITY = 1 << 20
"""At 500,000 events a second, this is twice the time after which the client spools a batch."""
RELEASE_INTERVAL_S, RETAINED_INTERVAL_COUNT = 1.0, 3
WRITTEN, RELEASED = range(2)
"""The file's header has these two counts of events."""
_HEADER_SIZE = 16


def compute_device_id(name: str) -> int:
    return zlib.crc32(name.lower().encode())


class EventLog:
    def __init__(self, path: Path) -> None:
        """The caller must hold a lock that keeps other processes from `path`."""
        size = _HEADER_SIZE + CAPACITY * EVENT_DTYPE.itemsize
        try:
            with path.open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, size)  # A full disk would otherwise end the process with SIGBUS.
            content = np.asarray(np.memmap(path, np.uint8, "r+", shape=size))
        except OSError as error:
            raise GridtwinError(f"{path} cannot be opened with {size} bytes: {error}") from error
        self._counts: Int64Array = content[:_HEADER_SIZE].view(np.int64)
        self._events: RecordArray = content[_HEADER_SIZE:].view(EVENT_DTYPE)
        self._written_counts = deque([self._counts.item(RELEASED)] * RETAINED_INTERVAL_COUNT)

    def add_events(self, device_id: int, sample_count: int, now_us: int) -> None:
        """Read the first `sample_count` rows of SAMPLES."""
        append_events(self._events, self._counts, SAMPLES, sample_count, device_id, now_us)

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
) -> None:
    count = counts[WRITTEN]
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
