"""The events that the devices no longer have and the cluster or spool may not have yet, in a memory-mapped ring buffer.

A device discards an event when it is acknowledged. Waiting for the cluster would limit its window to 120 frames a
second, so an acknowledgement waits for a sync of this file instead. One sync serves all devices.
An event stays until `release_events`: a full log refuses new events, and overwrites none.
"""

import asyncio
import contextlib
import itertools
import os
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import structlog
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.connectors.samples import IS_POLLED, MAX_SAMPLE_COUNT, SAMPLE_DTYPE, SAMPLES, DeviceError, write_sample
from gridtwin.errors import GridtwinError
from gridtwin.files import sync_directory
from gridtwin.jit import compile_inline_kernel, compile_leaf_kernel

_RECORD_SIZE = 64
"""Also the header's. No record crosses a sector, so a power loss cannot join parts of two events."""
_FIELDS = {name: SAMPLE_DTYPE[name] for name in SAMPLE_DTYPE.names or ()} | {"device_id": "<u4", "received_us": "<i8"}
_FIELDS |= {"number": "<i8", "released_count": "<i8"}
"""With both, the records replace a damaged header. The last 8 bytes of a record, and of the header, are a checksum."""
EVENT_DTYPE = np.dtype({"names": [*_FIELDS], "formats": [*_FIELDS.values()], "itemsize": _RECORD_SIZE}, align=True)
CAPACITY = 1 << 20
"""At 500,000 events a second, this is twice the time after which the client spools a batch."""
WRITTEN, RELEASED = range(2)
"""The file's header has these two counts of events."""
_WORD_COUNT = _RECORD_SIZE // 8
_CHECKSUM_FACTOR = np.uint64(0x9E3779B97F4A7C15)

Words = NDArray[np.uint64]
SyncCallback = Callable[[OSError | None], None]

logger = structlog.get_logger()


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
        self._path = path
        self._words: Words = content.view(np.uint64).reshape(-1, _WORD_COUNT)
        """A row for the header, and one for each record."""
        self._events: RecordArray = content[_RECORD_SIZE:].view(EVENT_DTYPE)
        self.written_count = self.released_count = 0
        self._recovered_numbers = self._recover_counts()
        self._synced_count = self.released_count
        self._device_counts: dict[int, int] = {}
        """By device, the written count after its latest event."""
        self._device_errors: dict[int, OSError] = {}
        """A sync has failed for events of these devices. The next sync would succeed without writing their pages."""
        self._callbacks: list[tuple[int, SyncCallback]] = []
        self._has_callbacks = asyncio.Event()

    @property
    def is_full(self) -> bool:
        return self.written_count - self.released_count + MAX_SAMPLE_COUNT > CAPACITY

    def add_events(self, device_id: int, sample_count: int, now_us: int) -> None:
        """Read the first `sample_count` rows of SAMPLES. Raises DeviceError if they do not fit."""
        written_count, released_count = self.written_count, self.released_count
        if written_count - released_count + sample_count > len(self._events):
            raise DeviceError(f"{self._path} is full of events that are neither acknowledged nor spooled")
        self.written_count = append_events(
            self._events, self._words, written_count, released_count, SAMPLES, sample_count, device_id, now_us
        )
        if self.written_count > written_count:
            self._device_counts[device_id] = self.written_count

    def release_events(self, count: int) -> None:
        """The readings of the first `count` events are acknowledged, or synced in a spool."""
        if count > self.released_count:
            self.released_count = count
            write_header(self._words, self.written_count, count)

    def call_when_synced(self, device_id: int, callback: SyncCallback) -> None:
        """Call it when the device's events so far are durable, or with the sync's error; in order for each device."""
        error = self._device_errors.pop(device_id, None)
        if (count := self._device_counts.get(device_id, 0)) <= self._synced_count or error is not None:
            callback(error)
        else:
            self._callbacks.append((count, callback))
            self._has_callbacks.set()

    async def sync_on_request(self) -> None:
        """Run until cancelled. It has its own thread, because the spools' syncs can occupy all of the default pool."""
        with self._path.open("r+b") as file, contextlib.ExitStack() as stack:
            executor = ThreadPoolExecutor(1, "event-log")
            stack.callback(executor.shutdown, wait=False)
            while await self._has_callbacks.wait():
                count = self.written_count
                try:
                    await asyncio.get_running_loop().run_in_executor(executor, os.fdatasync, file.fileno())
                except OSError as error:
                    unsynced_ids = [key for key, last in self._device_counts.items() if last > self._synced_count]
                    self._device_errors |= dict.fromkeys(unsynced_ids, error)
                    self._run_callbacks(self.written_count, error)
                else:
                    self._synced_count = count
                    self._run_callbacks(count, None)

    def load_events(self) -> Iterator[tuple[int, int, int]]:
        """Write each call of `add_events` that an earlier process has not released to SAMPLES; yield its arguments."""
        events, self._recovered_numbers = self._events[self._recovered_numbers % CAPACITY], np.zeros(0, np.int64)
        is_first = (np.diff(events["received_us"], prepend=-1) != 0) | (np.diff(events["device_id"], prepend=-1) != 0)
        is_first[:: len(SAMPLES)] = True
        samples = events[list(SAMPLE_DTYPE.names or ())].astype(SAMPLE_DTYPE)
        for start, end in itertools.pairwise([*np.flatnonzero(is_first).tolist(), len(events)]):
            SAMPLES[: end - start] = samples[start:end]
            yield int(events["device_id"][start]), end - start, int(events["received_us"][start])

    def _run_callbacks(self, count: int, error: OSError | None) -> None:
        due = [callback for needed_count, callback in self._callbacks if needed_count <= count]
        self._callbacks = [item for item in self._callbacks if item[0] > count]
        if not self._callbacks:
            self._has_callbacks.clear()
        for callback in due:
            callback(error)

    def _recover_counts(self) -> NDArray[np.int64]:
        """Set both counts, and return the numbers of the intact records between them."""
        words, events = self._words, self._events
        written_count, released_count = words[0, :2].view(np.int64).tolist()
        if not words[0, 2:].any() and 0 <= released_count <= written_count < 1 << 62:  # Release 0.5.0 has no checksums.
            numbers = np.arange(max(released_count, written_count - CAPACITY), written_count)
            _add_checksums(events, words, numbers[words[1 + numbers % CAPACITY, -1] == 0])
        _check_rows(words, is_intact := np.empty(len(words), np.bool_))
        if not is_intact[0]:
            written_count = released_count = 0
        numbers = events["number"][is_intact[1:]]
        self.written_count = max(written_count, int(numbers.max(initial=-1)) + 1)
        released_count = max(released_count, int(events["released_count"][is_intact[1:]].max(initial=0)))
        self.released_count = max(released_count, self.written_count - CAPACITY)
        numbers = np.sort(numbers[numbers >= self.released_count])
        if damaged_count := self.written_count - self.released_count - len(numbers):
            logger.error("event_log_damaged", path=str(self._path), event_count=damaged_count)
        write_header(words, self.written_count, self.released_count)
        return numbers


@compile_inline_kernel
def _compute_checksum(words: Words, row: int) -> np.uint64:
    """Each step is a bijection, so any change of a single word changes the result."""
    checksum = _CHECKSUM_FACTOR
    for column in range(_WORD_COUNT - 1):
        checksum = (checksum ^ words[row, column]) * _CHECKSUM_FACTOR
        checksum ^= checksum >> np.uint64(32)
    return checksum


@compile_inline_kernel
def _finish_record(events: RecordArray, words: Words, number: int, released_count: int) -> None:
    index = number % len(events)
    events[index]["number"], events[index]["released_count"] = number, released_count
    words[1 + index, -1] = _compute_checksum(words, 1 + index)


@compile_leaf_kernel
def _check_rows(words: Words, is_intact: BoolArray) -> None:
    for row in range(len(words)):
        is_intact[row] = words[row, -1] == _compute_checksum(words, row)


@compile_leaf_kernel
def _add_checksums(events: RecordArray, words: Words, numbers: NDArray[np.int64]) -> None:
    for number in numbers:
        _finish_record(events, words, number, numbers[0])


@compile_leaf_kernel
def write_header(words: Words, written_count: int, released_count: int) -> None:
    words[0, WRITTEN], words[0, RELEASED] = written_count, released_count
    words[0, -1] = _compute_checksum(words, 0)


@compile_leaf_kernel
def append_events(
    events: RecordArray,
    words: Words,
    written_count: int,
    released_count: int,
    samples: RecordArray,
    sample_count: int,
    device_id: int,
    now_us: int,
) -> int:
    """Return the new written count."""
    count = written_count
    for sample in samples[:sample_count]:
        if not sample["flags"] & IS_POLLED:
            event = events[count % len(events)]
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
            _finish_record(events, words, count, released_count)
            count += 1
    if count > written_count:
        write_header(words, count, released_count)
    return count


def warm_up_kernels() -> None:
    words, events = np.zeros((1, _WORD_COUNT), np.uint64), np.zeros(0, EVENT_DTYPE)
    append_events(events, words, 0, 0, SAMPLES, 0, 0, 0)
    write_header(words, 0, 0)
    _check_rows(words, np.empty(1, np.bool_))
    _add_checksums(events, words, np.zeros(0, np.int64))
