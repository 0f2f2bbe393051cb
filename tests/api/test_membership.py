"""Clients follow and remember the API nodes, and stay behind a proxy."""

import asyncio

from msgspec.structs import replace

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import create_profile
from tests.api.harness import TIMEOUT_S, wait_until
from tests.proxy import TcpProxy


def create_client(cluster, address):
    profile = replace(create_profile(cluster.config, cluster.sign()), addresses=(address,))
    return OperatorClient(profile, timeout_s=TIMEOUT_S)


async def test_a_client_learns_of_an_api_node_that_its_profile_lacks_and_remembers_it(cluster):
    await cluster.publish()
    address = cluster.nodes[0].public_address
    async with create_client(cluster, address) as client, client.subscribe() as subscription:
        await asyncio.wait_for(anext(subscription), TIMEOUT_S)
        await cluster.stop_node(0)
        await cluster.publish()
        await wait_until(lambda: subscription.latest.version == 2)
    async with create_client(cluster, address) as restarted:
        assert (await restarted.get_status()).version == 2


async def test_neither_a_client_nor_a_console_leaves_its_proxy(cluster):
    async with TcpProxy(cluster.nodes[0].public_address) as proxy, create_client(cluster, proxy.address) as client:
        assert (await client.request_json("GET", "/v1/session"))["api_urls"] == []
        assert client.urls == [f"http://{proxy.address}"]
    assert len((await cluster.create_client().request_json("GET", "/v1/session"))["api_urls"]) == 2
