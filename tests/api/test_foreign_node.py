"""One of a client's addresses belongs to a node of another cluster."""

import asyncio

import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.errors import AuthenticationError, UnavailableError
from gridtwin.runtime.profile import ConnectionProfile
from tests.api.harness import TIMEOUT_S
from tests.polling import retry_while_unavailable
from tests.support.credentials import get_administrator_security


def create_client(cluster, foreign_indices, timeout_s=TIMEOUT_S):
    for index in foreign_indices:
        cluster.services[index].access.credentials = get_administrator_security().credentials
    profile = ConnectionProfile(
        tuple(node.public_address for node in cluster.nodes), cluster.sign(), "", "off_loopback"
    )
    return OperatorClient(profile, timeout_s=timeout_s)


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
    async with create_client(cluster, [0], timeout_s=1.0) as client, client.subscribe() as subscription:
        with pytest.raises(AuthenticationError, match="not issued by this cluster"):
            await retry_while_unavailable(client.get_status)
        with pytest.raises(AuthenticationError, match="refused the credential"):
            await asyncio.wait_for(anext(subscription), TIMEOUT_S)


async def test_a_client_outlasts_the_restart_of_its_only_node(cluster):
    """A41."""
    await cluster.publish()
    async with create_client(cluster, [0]) as client, client.subscribe() as subscription:
        await asyncio.wait_for(anext(subscription), TIMEOUT_S)
        client.timeout_s = 0.3
        await cluster.stop_node(1)
        for _ in range(3):
            with pytest.raises(UnavailableError):
                await client.get_status()
        await cluster.start_node(1)
        version = await cluster.publish()
        assert (await asyncio.wait_for(anext(subscription), TIMEOUT_S)).version == version


async def test_a_new_client_waits_for_the_node_that_is_down(cluster):
    version = await cluster.publish()
    await cluster.stop_node(1)
    async with create_client(cluster, [0]) as client:
        status = asyncio.create_task(client.get_status())
        await asyncio.wait([status], timeout=0.5)
        await cluster.start_node(1)
        assert (await status).version == version
