"""Messages between the workers of one attempt."""

import asyncio
import itertools
import struct
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Protocol, TypeAlias

Payload: TypeAlias = bytes | bytearray | memoryview
FORMAT_VERSION = 6
"""Of all payloads. It is part of each tag, so a worker never receives a payload of another format."""

MAX_RADIX = 16
"""Up to this many workers send to each other directly. The tail of a round grows quickly with a larger fan-out."""
_STAGE_TAG_STEP = 1 << 32


class Exchange(Protocol):
    """Scoped to one attempt. A sender uses each (receiver, tag) at most once; tags are below 2**63."""

    def send(self, worker_index: int, tag: int, payload: Payload) -> None:
        """Send without waiting. The caller does not modify `payload` afterwards."""

    async def receive(self, worker_index: int, tag: int) -> Payload:
        """Return the payload that `worker_index` sent with `tag`."""

    def poll(self, worker_index: int, tag: int) -> Payload | None:
        """Like `receive`, but return None instead of waiting. It works until the next attempt starts."""


class MemoryExchange:
    """An exchange between workers that share an event loop."""

    def __init__(self, worker_index: int, mailboxes: defaultdict[tuple[int, int, int], asyncio.Queue[Payload]]) -> None:
        self._worker_index = worker_index
        self._mailboxes = mailboxes

    def send(self, worker_index: int, tag: int, payload: Payload) -> None:
        self._mailboxes[self._worker_index, worker_index, tag].put_nowait(payload)

    async def receive(self, worker_index: int, tag: int) -> Payload:
        return await self._mailboxes[worker_index, self._worker_index, tag].get()

    def poll(self, worker_index: int, tag: int) -> Payload | None:
        mailbox = self._mailboxes[worker_index, self._worker_index, tag]
        return None if mailbox.empty() else mailbox.get_nowait()


def create_memory_exchanges(worker_count: int) -> list[MemoryExchange]:
    """Return one connected exchange for each worker of an attempt."""
    mailboxes: defaultdict[tuple[int, int, int], asyncio.Queue[Payload]] = defaultdict(asyncio.Queue)
    return [MemoryExchange(index, mailboxes) for index in range(worker_count)]


def create_tag(round_index: int, sequence: int) -> int:
    """Return the tag of message `sequence` (below 2**32) in a round. Sequence 0 is the round's area summaries."""
    return FORMAT_VERSION << 56 | round_index << 40 | sequence


def _choose_radix(worker_count: int) -> int:
    """Return the smallest radix that needs no more stages than MAX_RADIX does."""
    stage_count = next(count for count in itertools.count(1) if MAX_RADIX**count >= worker_count)
    return next(radix for radix in itertools.count(2) if radix**stage_count >= worker_count)


def _pack_payloads(payloads: Sequence[Payload]) -> bytes:
    return b"".join([struct.pack(f"<{len(payloads)}I", *map(len, payloads)), *payloads])


def _unpack_payloads(message: Payload, count: int) -> list[Payload]:
    offsets = itertools.accumulate(struct.unpack_from(f"<{count}I", message), initial=4 * count)
    view = memoryview(message)
    return [view[start:end] for start, end in itertools.pairwise(offsets)]


async def gather_all(
    exchange: Exchange,
    workers: Sequence[int],
    worker_index: int,
    tag: int,
    shared: bytes,
    private: Mapping[int, bytes],
) -> tuple[dict[int, Payload], dict[int, Payload]]:
    """Return the `shared` payload of each of `workers`, and the `private` payloads that were addressed to this one.

    Every worker makes the call with the same `workers` and `tag`. If a has b in `private`, b must have a.

    This is Bruck's all-gather: each stage multiplies the number of payloads that a worker holds by the radix, so
    a worker's message count grows with the logarithm of len(workers), and no worker forwards more than another.
    """
    count, position = len(workers), workers.index(worker_index)
    radix = _choose_radix(count)
    payloads: list[Payload] = [shared]  # Item i is from workers[(position + i) % count].
    received_private: dict[int, Payload] = {}
    while len(payloads) < count:
        known_count, tag = len(payloads), tag + _STAGE_TAG_STEP
        distances = range(known_count, min(radix * known_count, count), known_count)
        target_counts = {workers[position - step]: min(known_count, count - step) for step in distances}
        source_counts = {workers[(position + step) % count]: min(known_count, count - step) for step in distances}
        for peer in target_counts | dict.fromkeys(private, 0):
            exchange.send(peer, tag, _pack_payloads([private.get(peer, b""), *payloads[: target_counts.get(peer, 0)]]))
        for peer in source_counts | dict.fromkeys(private, 0):
            first, *others = _unpack_payloads(await exchange.receive(peer, tag), 1 + source_counts.get(peer, 0))
            payloads += others
            if peer in private:
                received_private[peer] = first
        private = {}
    return {workers[(position + step) % count]: payload for step, payload in enumerate(payloads)}, received_private
