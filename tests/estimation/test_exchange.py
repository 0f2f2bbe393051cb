import asyncio
from collections import Counter

import pytest

from gridtwin.estimation.boundary.exchange import MAX_RADIX, create_memory_exchanges, create_tag, gather_all


@pytest.mark.parametrize(("worker_count", "max_message_count"), [(1, 0), (2, 1), (MAX_RADIX, 15), (17, 9), (300, 20)])
def test_every_worker_gathers_every_payload_with_few_messages(worker_count, max_message_count):
    workers = list(range(1, 2 * worker_count, 2))
    exchanges, sent = create_memory_exchanges(2 * worker_count), Counter()

    def create_payload(worker):
        return str(worker).encode() * (worker % 5)

    async def run_worker(worker):
        exchange, send = exchanges[worker], exchanges[worker].send
        exchange.send = lambda peer, tag, payload: (sent.update([(worker, peer, tag)]), send(peer, tag, payload))
        neighbours = {worker - 14, worker + 14}.intersection(workers)
        private = {peer: f"{worker} to {peer}".encode() for peer in neighbours}
        shared, received = await gather_all(
            exchange, workers, worker, create_tag(3, 0), create_payload(worker), private
        )
        assert shared == {peer: create_payload(peer) for peer in workers}
        assert received == {peer: f"{peer} to {worker}".encode() for peer in neighbours}

    async def run_workers():
        await asyncio.gather(*map(run_worker, workers))

    asyncio.run(run_workers())
    assert set(sent.values()) <= {1}
    assert max(Counter(sender for sender, _, _ in sent).values(), default=0) <= max_message_count
