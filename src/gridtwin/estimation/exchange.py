"""Messages between the workers of one attempt."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from typing import Protocol, TypeAlias

Payload: TypeAlias = bytes | bytearray | memoryview


class Exchange(Protocol):
    """Scoped to one attempt. A sender uses each (receiver, tag) at most once; tags are below 2**63."""

    def send(self, worker_index: int, tag: int, payload: Payload) -> None:
        """Send without waiting. The caller does not modify `payload` afterwards."""

    async def receive(self, worker_index: int, tag: int) -> Payload:
        """Return the payload that `worker_index` sent with `tag`."""


class MemoryExchange:
    """An exchange between workers that share an event loop."""

    def __init__(self, worker_index: int, mailboxes: defaultdict[tuple[int, int, int], asyncio.Queue[Payload]]) -> None:
        self._worker_index = worker_index
        self._mailboxes = mailboxes

    def send(self, worker_index: int, tag: int, payload: Payload) -> None:
        self._mailboxes[self._worker_index, worker_index, tag].put_nowait(payload)

    async def receive(self, worker_index: int, tag: int) -> Payload:
        return await self._mailboxes[worker_index, self._worker_index, tag].get()


def create_memory_exchanges(worker_count: int) -> list[MemoryExchange]:
    """Return one connected exchange for each worker of an attempt."""
    mailboxes: defaultdict[tuple[int, int, int], asyncio.Queue[Payload]] = defaultdict(asyncio.Queue)
    return [MemoryExchange(index, mailboxes) for index in range(worker_count)]


def create_tag(round_index: int, sequence: int) -> int:
    """Return the tag of message `sequence` (below 2**40) in a round. Sequence 0 is the round's area summaries."""
    return round_index << 40 | sequence


async def gather_all(exchange: Exchange, peers: Sequence[int], tag: int, payload: Payload) -> list[Payload]:
    """Send `payload` to each of `peers`, and return their payloads in the same order."""
    for peer in peers:
        exchange.send(peer, tag, payload)
    return [await exchange.receive(peer, tag) for peer in peers]
