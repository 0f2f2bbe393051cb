"""Runs a replica's synchronous writes in threads, one write for each stream at a time."""

import asyncio
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from queue import SimpleQueue
from typing import TypeAlias

import structlog

from gridtwin.log import metrics
from gridtwin.log.budget import CHUNK_BYTES
from gridtwin.log.entries import Entry, StreamKind
from gridtwin.log.segment import REUSED_BUFFER_BYTES, get_record_bytes
from gridtwin.log.store import SegmentStore
from gridtwin.log.write_pacing import Backlog, WritePacer, WritePlan

THREAD_COUNTS = {StreamKind.LIVE: 4, StreamKind.REPLAY: 1, StreamKind.BLOB: 4, StreamKind.CHECKPOINT: 1}
REPLAY_WRITE_DELAY_S = 0.005
"""One group commit of replay is many entries, which then share a write and a sync."""

logger = structlog.get_logger()
_Mailbox: TypeAlias = SimpleQueue[list[Entry] | None]


@dataclass(slots=True)
class _StreamQueue:
    entries: deque[Entry] = field(default_factory=deque)
    arrival_times_s: deque[float] = field(default_factory=deque)
    payload_bytes: int = 0
    is_writing: bool = False
    """Also while the next write is delayed."""
    written_s: float = 0.0
    last_write_index: int = 0
    """Of the first entry of the newest write."""
    committed_count: int = 0
    committed_s: float = 0.0
    """When `committed_count` was first seen."""

    def add_entry(self, entry: Entry) -> None:
        self.entries.append(entry)
        self.arrival_times_s.append(time.monotonic())
        self.payload_bytes += len(entry.payload)

    def take_entry(self) -> Entry:
        self.arrival_times_s.popleft()
        self.payload_bytes -= len(self.entries[0].payload)
        return self.entries.popleft()

    def describe_backlog(self, committed_count: int, now_s: float) -> Backlog:
        if committed_count > self.committed_count:
            self.committed_count, self.committed_s = committed_count, now_s
        offset, times_s = committed_count - self.entries[0].index, self.arrival_times_s
        awaited_since_s = max(times_s[max(offset, 0)], self.committed_s) if offset < len(times_s) else math.inf
        return Backlog(self.payload_bytes, times_s[0], offset > 0, awaited_since_s)


class DiskWriter:
    """Entries that arrive during a write share the next one. Each kind has its own threads."""

    def __init__(
        self,
        store: SegmentStore,
        handle_synced: Callable[[int, int, int], None],
        handle_failure: Callable[[int], None],
        find_peer_commits: Callable[[int, int], int | None] = lambda *_: None,
    ) -> None:
        """`handle_synced` gets the stream, its durable count and the payload bytes written.

        `find_peer_commits` gets a stream and a count of entries. It returns the stream's committed count if this
        replica is its writer, and both peers have synced that many and can commit more without it.
        """
        self._find_peer_commits = find_peer_commits
        self._pacer = WritePacer()
        self._store = store
        self._handle_synced = handle_synced
        self._handle_failure = handle_failure
        self._loop = asyncio.get_running_loop()
        self._streams: dict[int, _StreamQueue] = {}
        self._is_closed = False
        self._latencies_s: deque[float] = deque(maxlen=1024)
        self._start_times_s: dict[_Mailbox, float] = {}
        """Of the writes in progress, other than replay."""
        self._waiting_writes: dict[StreamKind, deque[list[Entry]]] = {kind: deque() for kind in StreamKind}
        # Each thread has its own mailbox: a shared queue would wake two threads for each write.
        self._idle_mailboxes: dict[StreamKind, list[_Mailbox]] = {
            kind: [SimpleQueue() for _ in range(count)] for kind, count in THREAD_COUNTS.items()
        }
        self._threads = {
            mailbox: threading.Thread(target=self._run_thread, args=(mailbox,), name="log-writer", daemon=True)
            for mailboxes in self._idle_mailboxes.values()
            for mailbox in mailboxes
        }
        for thread in self._threads.values():
            thread.start()

    def write_entry(self, entry: Entry) -> None:
        queue = self._streams.get(entry.stream_id)
        if queue is None:
            queue = self._streams[entry.stream_id] = _StreamQueue()
        queue.add_entry(entry)
        if queue.is_writing:
            return
        if entry.kind == StreamKind.REPLAY:
            queue.is_writing, queue.written_s = True, math.inf
            self._loop.call_later(REPLAY_WRITE_DELAY_S, self._start_write, queue)
        else:
            self._start_write(queue)

    def take_latencies_s(self) -> list[float]:
        """Return the durations of the live writes since the last call, including those of a stalled disk so far."""
        start_times_s = list(self._start_times_s.values())
        finished_s = [self._latencies_s.popleft() for _ in range(len(self._latencies_s))]
        return finished_s or [time.monotonic() - start_s for start_s in start_times_s]

    def close_idle_segments(self, idle_s: float) -> None:
        for stream_id, queue in list(self._streams.items()):
            if time.monotonic() - queue.written_s >= idle_s:
                self.close_segment(stream_id)

    def close_segment(self, stream_id: int) -> None:
        """End the stream's open segment, unless a write is in progress."""
        if stream_id in self._streams and not self._streams[stream_id].is_writing:
            del self._streams[stream_id]
            self._store.close_segment(stream_id)

    def close(self) -> None:
        """Drop the queued entries and wait for the writes in progress."""
        self._is_closed = True
        for mailbox, thread in self._threads.items():
            mailbox.put(None)
            thread.join()

    def _plan_write(self, queue: _StreamQueue) -> WritePlan:
        entry, now_s = queue.entries[0], time.monotonic()
        if entry.kind == StreamKind.LIVE:
            committed_count = self._find_peer_commits(entry.stream_id, queue.last_write_index)
            if committed_count is not None:
                return self._pacer.plan_write(queue.describe_backlog(committed_count, now_s), now_s)
        return WritePlan(0.0, CHUNK_BYTES if entry.kind == StreamKind.REPLAY else math.inf)

    def _start_write(self, queue: _StreamQueue) -> None:
        if self._is_closed:
            return
        queue.is_writing, queue.written_s = True, math.inf
        delay_s, max_bytes = self._plan_write(queue)
        if delay_s:
            self._loop.call_later(delay_s, self._start_write, queue)
            return
        entries = [queue.take_entry()]
        size, max_bytes = get_record_bytes(len(entries[0].payload)), min(max_bytes, REUSED_BUFFER_BYTES)
        while queue.entries and not queue.entries[0].starts_segment:
            size += get_record_bytes(len(queue.entries[0].payload))
            if size > max_bytes:
                break
            entries.append(queue.take_entry())
        queue.last_write_index = entries[0].index
        if mailboxes := self._idle_mailboxes[entries[0].kind]:
            mailboxes.pop().put(entries)
        else:
            self._waiting_writes[entries[0].kind].append(entries)

    def _run_thread(self, mailbox: _Mailbox) -> None:
        while (entries := mailbox.get()) is not None:
            failure, start_s = None, time.monotonic()
            if entries[0].kind != StreamKind.REPLAY:
                self._start_times_s[mailbox] = start_s
            try:
                self._store.write_entries(entries)
            except Exception as error:
                failure = error
            duration_s = time.monotonic() - start_s
            if self._start_times_s.pop(mailbox, None) is not None:
                self._latencies_s.append(duration_s)
            self._loop.call_soon_threadsafe(self._finish_write, mailbox, entries, failure, duration_s)
            del entries

    def _finish_write(
        self, mailbox: _Mailbox, entries: list[Entry], failure: Exception | None, duration_s: float
    ) -> None:
        if self._is_closed:
            return
        if waiting_writes := self._waiting_writes[entries[0].kind]:
            mailbox.put(waiting_writes.popleft())
        else:
            self._idle_mailboxes[entries[0].kind].append(mailbox)
        stream_id = entries[0].stream_id
        queue = self._streams[stream_id]
        queue.is_writing, queue.written_s = False, time.monotonic()
        if failure is not None:
            logger.error("log_write_failed", stream=f"{stream_id:016x}", index=entries[0].index, error=repr(failure))
            metrics.WRITE_FAILURES.inc()
            while queue.entries:
                queue.take_entry()
            self._handle_failure(stream_id)
            return
        if entries[0].kind == StreamKind.LIVE:
            self._pacer.record_write(duration_s, queue.written_s)
        if queue.entries:
            self._start_write(queue)
        self._handle_synced(stream_id, entries[-1].index + 1, sum(len(entry.payload) for entry in entries))
