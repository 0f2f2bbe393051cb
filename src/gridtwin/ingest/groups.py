"""Collects the batches of one group commit."""

import itertools
import time

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, IndexArray
from gridtwin.ingest.admission import MIN_LARGE_BATCH_BYTES
from gridtwin.ingest.commit import Committer
from gridtwin.ingest.connection import BATCH_TAG, GatewayConnection
from gridtwin.intrinsics import load_word
from gridtwin.jit import compile_leaf_kernel
from gridtwin.protocol.batch import HEADER_SIZE

MAX_GROUP_BYTES = 2 << 20


@compile_leaf_kernel
def select_whole_batches(data: ByteArray, offsets: IndexArray, is_selected: BoolArray) -> None:
    """Deselect each piece of `data` that is not exactly one batch below MIN_LARGE_BATCH_BYTES."""
    for index in range(len(is_selected)):
        size = offsets[index + 1] - offsets[index]
        is_selected[index] &= (
            HEADER_SIZE <= size < MIN_LARGE_BATCH_BYTES
            and load_word(data, offsets[index]) & (1 << 48) - 1 == BATCH_TAG << 32 | size
        )


class GroupCollector:
    """Collects batches until `commit_group` is called, or until MAX_GROUP_BYTES."""

    def __init__(self, committer: Committer) -> None:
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

    def add_series(self, connections: list[GatewayConnection], data: ByteArray, offsets: IndexArray) -> list[int]:
        """Take the usual input, without any work in Python for it, and return the indexes of the rest."""
        handler = self.batch_handler
        is_selected = np.array([connection.whole_batch_handler is handler for connection in connections], np.bool_)
        select_whole_batches(data, offsets, is_selected)
        self._connections += itertools.compress(connections, is_selected.tolist())
        indexes, start, view = (~is_selected).nonzero()[0].tolist(), 0, data.data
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
