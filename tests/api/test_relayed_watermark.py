"""An API node that receives versions while its links to the log are down can still confirm that they are current."""

import contextlib

import msgspec

from gridtwin.protocol.rpc import RpcServer
from tests.api.harness import wait_until


class RelayWatermark(msgspec.Struct):
    shard: int


async def test_a_shard_is_confirmed_through_the_sequencer(cluster):
    currency = cluster.services[0].currency
    cluster.log.unreachable_shards.add(1)
    await wait_until(lambda: currency.find_stale_areas({1: True}) == [1])
    sequencer = cluster.config.get_nodes("sequencer")[0]
    with contextlib.closing(RpcServer(sequencer.rpc_address, cluster.security)) as server:
        server.register(RelayWatermark, lambda _: 0)
        await server.start()
        await wait_until(lambda: not currency.find_stale_areas({1: True}))
