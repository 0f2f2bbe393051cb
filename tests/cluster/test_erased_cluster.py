"""A cluster that is reset after the loss of its data numbers its versions from 1 again, and its clients can tell."""

import asyncio

import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.bootstrap import reset_cluster
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.errors import HistoryChangedError
from tests.polling import TIMEOUT_S


async def test_clients_of_an_erased_cluster_fail_instead_of_mixing_two_histories(running_cluster):
    cluster, profile_path = running_cluster, get_profile_path(running_cluster.config_path, "viewer")

    def erase_cluster():
        cluster.processes.stop([node.name for node in cluster.nodes])
        for node in cluster.nodes:
            cluster.wipe_node(node.name, restart=False)
        asyncio.run(reset_cluster(cluster.config_path))
        cluster.processes.start([node.name for node in cluster.nodes])
        cluster.wait_until_ready()

    async def follow_versions(subscription):
        async for _ in subscription:
            pass

    async with (
        OperatorClient(profile_path, timeout_s=TIMEOUT_S) as client,
        OperatorClient(profile_path, timeout_s=TIMEOUT_S) as subscriber,
        subscriber.subscribe() as subscription,
    ):
        await client.get_status()
        await anext(subscription)
        assert client.history_id == subscriber.history_id is not None
        await asyncio.to_thread(erase_cluster)
        with pytest.raises(HistoryChangedError):
            await client.get_status()
        with pytest.raises(HistoryChangedError):
            await asyncio.wait_for(follow_versions(subscription), TIMEOUT_S)
    async with OperatorClient(profile_path, timeout_s=TIMEOUT_S) as new_client:
        await new_client.get_status()
        assert new_client.history_id not in (None, client.history_id)
