"""A client adds no load to members that are slow."""

import asyncio
import ssl

from gridtwin.metadata import etcd
from gridtwin.runtime.config import Address


async def test_requests_are_repeated_only_until_every_answer_is_slow(monkeypatch):
    monkeypatch.setattr(etcd, "HEDGE_DELAY_S", 0.005)
    monkeypatch.setattr(etcd, "OPERATION_TIMEOUT_S", 60.0)
    store = etcd.EtcdStore([Address("127.0.0.1", port) for port in (1, 2, 3)], ssl.create_default_context())

    async def count_requests(latency_s, min_count=0):
        indices = []

        async def call(index):
            indices.append(index)
            await asyncio.sleep(latency_s)
            while len(indices) < min_count:
                await asyncio.sleep(0.01)

        await store._call_hedged(call, [0, 1, 2])
        return len(indices)

    for _ in range(3):
        assert await count_requests(0.01, min_count=12) >= 12
    assert await count_requests(0.5) <= 6
    while store._slow_count:
        await count_requests(0.0)
    assert await count_requests(0.01, min_count=12) >= 12
