"""Periodic reads of all nodes, which one etcd node answers with one read of the store for each round.

A read costs etcd about 4 ms of CPU, and a request to the relay 0.2 ms (journal/metadata-load.md). A round's read is
issued after its requests have arrived, so a relayed read is linearizable too; it only takes longer.
"""

import asyncio
import math
import time
from collections.abc import Sequence

import msgspec

from gridtwin.errors import GridtwinError, UnavailableError
from gridtwin.metadata.limits import OPERATION_TIMEOUT_S
from gridtwin.runtime.metadata_store import MetadataStore, Versioned
from gridtwin.runtime.rpc import RpcClient, call_hedged

ROUND_INTERVAL_S = 0.2
HEDGE_DELAY_S = 0.3
"""After this long without the relay's answer, a client reads the store itself."""
DIRECT_READ_INTERVAL_S = 10.0
"""It does so at most this often, and otherwise asks a second relay. A slow store makes every relay slow, and the
clients' own reads and handshakes would keep it slow (journal/automatic-repair.md)."""
FALLBACK_DURATION_S = 30.0
"""A client then uses the next relay for this long. Each relay that is in use adds its rounds to the store's load."""


class PollMetadata(msgspec.Struct, frozen=True, array_like=True):
    """Answered with a dictionary of the matching entries."""

    key: str
    is_prefix: bool


async def _read_entries(store: MetadataStore, request: PollMetadata) -> dict[str, Versioned]:
    if request.is_prefix:
        return await store.list_prefix(request.key)
    return {} if (entry := await store.get(request.key)) is None else {request.key: entry}


class PollRelay:
    """`store` must combine concurrent reads, as `EtcdStore` does."""

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._round_time_s = -math.inf
        self._round_start: asyncio.Event | None = None
        self._reads: dict[PollMetadata, asyncio.Task[dict[str, Versioned]]] = {}
        """Those of the next round."""

    async def handle_request(self, request: PollMetadata) -> dict[str, Versioned]:
        if self._round_start is None:
            loop, self._round_start = asyncio.get_running_loop(), asyncio.Event()
            self._round_time_s = max(self._round_time_s + ROUND_INTERVAL_S, loop.time())
            loop.call_at(self._round_time_s, self._start_round, self._round_start)
        if request not in self._reads:
            self._reads[request] = asyncio.create_task(self._read_in_round(self._round_start, request))
            self._reads[request].add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(self._reads[request])

    def _start_round(self, round_start: asyncio.Event) -> None:
        self._round_start, self._reads = None, {}
        round_start.set()

    async def _read_in_round(self, round_start: asyncio.Event, request: PollMetadata) -> dict[str, Versioned]:
        await round_start.wait()
        return await _read_entries(self._store, request)


class RelayedStore:
    """A view of `store` for reads that may take ROUND_INTERVAL_S longer."""

    def __init__(self, store: MetadataStore, relays: Sequence[RpcClient], poll_factor: float = 1.0) -> None:
        self._store = store
        self._relays = relays
        self._relay_index = 0
        self._fallback_end_s = self._direct_read_due_s = -math.inf
        self._hedge_delay_s = min(HEDGE_DELAY_S * poll_factor, OPERATION_TIMEOUT_S / 2)

    async def get(self, key: str) -> Versioned | None:
        return (await self._read(PollMetadata(key, False))).get(key)

    async def list_prefix(self, prefix: str) -> dict[str, Versioned]:
        return await self._read(PollMetadata(prefix, True))

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes | None) -> int | None:
        return await self._store.compare_and_swap(key, expected_revision, value)

    async def close(self) -> None:
        await self._store.close()

    async def _read(self, request: PollMetadata) -> dict[str, Versioned]:
        index = self._relay_index % len(self._relays) if time.monotonic() < self._fallback_end_s else 0

        start_s = time.monotonic()

        async def ask_relay(offset: int = 0) -> dict[str, Versioned]:
            try:
                relay = self._relays[(index + offset) % len(self._relays)]
                return await relay.call(request, dict[str, Versioned], OPERATION_TIMEOUT_S)
            except GridtwinError as error:  # Only the store can refuse a read.
                raise UnavailableError(str(error)) from error

        async def read_elsewhere() -> dict[str, Versioned]:
            if (
                now_s := time.monotonic()
            ) - start_s > self._hedge_delay_s / 2:  # The relay is slow, and has not refused.
                if now_s < self._direct_read_due_s:
                    return await ask_relay(1)
                self._direct_read_due_s = now_s + DIRECT_READ_INTERVAL_S
            return await _read_entries(self._store, request)

        source_index, entries = await call_hedged([ask_relay, read_elsewhere], self._hedge_delay_s)
        if source_index > 0:
            self._relay_index = (index + 1) % len(self._relays)
            self._fallback_end_s = time.monotonic() + FALLBACK_DURATION_S
        return entries
