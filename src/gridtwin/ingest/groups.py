"""Collects the batches of one group commit."""

import itertools
import math
import time
from collections.abc import Callable

import numpy as np

from gridtwin.arrays import ByteArray, IndexArray
from gridtwin.ingest.admission import MIN_LARGE_BATCH_BYTES
from gridtwin.ingest.commit import Committer
from gridtwin.ingest.connection import BATCH_TAG, GatewayConnection
from gridtwin.intrinsics import load_word
from gridtwin.jit import compile_leaf_kernel
from gridtwin.protocol.batch import HEADER_SIZE

MAX_GROUP_BYTES = 2 << 20
MAX_SERIES_BATCH_COUNT = 32
"""In one read. A connection that sends more is charged for them; see MAX_MESSAGES_PER_S."""


@compile_leaf_kernel
def count_whole_batches(data: ByteArray, offsets: IndexArray, counts: IndexArray) -> int:
    """Multiply each of `counts` by the batches in its piece of `data`, and return the highest.

    A piece counts as 0 unless it consists of up to MAX_SERIES_BATCH_COUNT whole batches below MIN_LARGE_BATCH_BYTES.
    """
    max_count = 0
    for index in range(len(counts)):
        offset, end, count = np.int64(offsets[index]), np.int64(offsets[index + 1]), 0
        while offset + HEADER_SIZE <= end and count < MAX_SERIES_BATCH_COUNT:
            word = load_word(data, int(offset))
            size = word & 0xFFFFFFFF
            if not HEADER_SIZE <= size < MIN_LARGE_BATCH_BYTES or word >> 32 & 0xFFFF != BATCH_TAG:
                break
            offset, count = offset + size, count + 1
        counts[index] *= count if offset == end else 0
        max_count = max(max_count, counts[index])
    return max_count


class GroupCollector:
    """Collects batches until `commit_group` is called, or until MAX_GROUP_BYTES."""

    def __init__(self, committer: Committer, request_round: Callable[[], object] = bool) -> None:
        """`request_round` is called for a batch that a connection had deferred, since no socket announces it."""
        self._request_round = request_round
        self.scheduled_s = 0.0
        """When the present round of reading was due; infinite between the rounds."""
        self.active_connections: set[GatewayConnection] = set()
        """Those with a batch since the caller last cleared this."""
        self.batch_handler = self._add_batch
        """One object, by which `add_series` recognizes this collector's connections."""
        self._committer = committer
        self._connections: list[GatewayConnection] = []
        self._chunks: list[bytes] = []
        """Each holds whole batches."""
        self._size = 0

    @property
    def has_batches(self) -> bool:
        return bool(self._size)

    def has_batches_of(self, connection: GatewayConnection) -> bool:
        return connection in self._connections

    def add_series(self, connections: list[GatewayConnection], data: ByteArray, offsets: IndexArray) -> list[int]:
        """Take the usual input, without any work in Python for it, and return the indexes of the rest."""
        handler = self.batch_handler
        counts = np.array([connection.whole_batch_handler is handler for connection in connections], np.int32)
        if count_whole_batches(data, offsets, counts) <= 1:
            self._connections += itertools.compress(connections, counts.tolist())
        else:  # The node is late, or the gateways flush more often than it reads.
            self._connections += itertools.chain.from_iterable(map(itertools.repeat, connections, counts.tolist()))
        indexes, start, view = np.flatnonzero(counts == 0).tolist(), 0, data.data
        for end in (*indexes, len(connections)):
            self._chunks.append(chunk := view[offsets[start] : offsets[end]].tobytes())
            self._size, start = self._size + len(chunk), end + 1
        if self._size >= MAX_GROUP_BYTES:
            self.commit_group()
        return indexes

    def _add_batch(self, connection: GatewayConnection, message: bytes) -> None:
        if len(message) >= MIN_LARGE_BATCH_BYTES and self._committer.refuse_early(
            connection, message, self.scheduled_s
        ):
            return
        if self.scheduled_s == math.inf:
            self._request_round()
        self._connections.append(connection)
        self._chunks.append(message)
        self._size += len(message)
        if self._size >= MAX_GROUP_BYTES:
            self.commit_group()

    def commit_group(self) -> None:
        connections, chunks = self._connections, self._chunks
        self._connections, self._chunks, self._size = [], [], 0
        if connections:
            self.active_connections.update(connections)
            self._committer.commit_batches(connections, chunks, min(self.scheduled_s, time.monotonic()))
