"""One of a client's addresses belongs to a node of another cluster."""

import asyncio

import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.errors import AuthenticationError
from gridtwin.runtime.profile import ConnectionProfile
from tests.api.harness import TIMEOUT_S
from tests.support.credentials import get_administrator_security


def create_client(cluster, foreign_indices):
    for index in foreign_indices:
        cluster.services[index].access.credentials = get_administrator_security().credentials
    profile = ConnectionProfile(
        tuple(node.public_address for node in cluster.nodes), cluster.sign(), "", "off_loopback"
    )
    return OperatorClient(profile, timeout_s=TIMEOUT_S)


@pytest.mark.parametrize("foreign_index", [0, 1])
async def test_a_subscription_continues_on_the_node_that_accepts_the_credential(cluster, foreign_index):
    async with create_client(cluster, [foreign_index]) as client, client.subscribe() as subscription:
        for _ in range(5):
            version = await cluster.publish()
            assert (await asyncio.wait_for(anext(subscription), TIMEOUT_S)).version == version


async def test_a_request_fails_over_to_the_node_that_accepts_the_credential(cluster):
    version = await cluster.publish()
    async with create_client(cluster, [0]) as client:
        assert (await client.get_status()).version == version


async def test_a_credential_that_no_running_node_accepts_is_reported(cluster):
    await cluster.stop_node(1)
    async with create_client(cluster, [0]) as client, client.subscribe() as subscription:
        with pytest.raises(AuthenticationError, match="not issued by this cluster"):
            await client.get_status()
        with pytest.raises(AuthenticationError, match="refused the credential"):
            await asyncio.wait_for(anext(subscription), TIMEOUT_S)
