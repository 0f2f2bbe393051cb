"""Tells gateways when their batches wait only for the shard's disks.

Another replica would wait for the same disks. A gateway that took the delay for a failure would write its batches
twice, and leave the shard's writer for seconds. See journal/stalled-disks.md.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from gridtwin.ingest.connection import GatewayConnection
from gridtwin.log.entries import EntryId
from gridtwin.protocol import gateway as wire

NOTICE_INTERVAL_S = 0.1
"""Half of the silence after which a gateway switches to another replica."""
RECHECK_INTERVAL_S = 0.02
_NOTICE = wire.encode_control(wire.SyncPending())


class _PendingEntry(NamedTuple):
    appended_s: float
    connections: list[GatewayConnection]
    acknowledgement: asyncio.Future[EntryId]


class SyncNotifier:
    def __init__(self, is_waiting_for_disks: Callable[[], bool]) -> None:
        self._is_waiting_for_disks = is_waiting_for_disks
        self._entries: deque[_PendingEntry] = deque()
        """A timer is set whenever there is any."""

    def add_entry(self, connections: list[GatewayConnection], acknowledgement: asyncio.Future[EntryId]) -> None:
        """`connections` have live batches in an entry that has just been appended."""
        if not self._entries:
            asyncio.get_running_loop().call_later(NOTICE_INTERVAL_S, self._send_notices)
        self._entries.append(_PendingEntry(time.monotonic(), connections, acknowledgement))

    def _send_notices(self) -> None:
        self._entries = deque(entry for entry in self._entries if not entry.acknowledgement.done())
        if not self._entries:
            return
        delay_s = self._entries[0].appended_s + NOTICE_INTERVAL_S - time.monotonic()
        if delay_s <= 0 and self._is_waiting_for_disks():
            delay_s = NOTICE_INTERVAL_S
            for connection in set().union(*(entry.connections for entry in self._entries)):
                connection.output.write(_NOTICE)
        asyncio.get_running_loop().call_later(max(delay_s, RECHECK_INTERVAL_S), self._send_notices)
