"""Gateways follow and remember their shard's replicas, and stay behind a proxy."""

import pytest

from tests.ingest.harness import TIMEOUT_S, start_shard, wait_until
from tests.proxy import TcpProxy


def set_members(shard, *indices):
    for log in shard.logs[:3]:
        log._members = [shard.nodes[index] for index in indices]


async def store_value(shard, client, value):
    client.report("v", value)
    await wait_until(lambda: value in shard.read_values("v"))


@pytest.mark.parametrize("is_rebooted", [False, True])
async def test_a_connected_gateway_learns_of_new_replicas_and_remembers_them(shard, is_rebooted):
    await shard.stop_node(3)
    set_members(shard, 0)
    options = {"addresses": shard.addresses[:1], "spool_directory": shard.spool_directory}
    await wait_until(lambda: shard.servers[0]._announced_replicas == shard.addresses[:1])
    client = await shard.create_client(**options).__aenter__()
    set_members(shard, 0, 1, 2)
    await wait_until(lambda: len(client._delivery.live.link.addresses) == 3)
    if is_rebooted:
        await client.close()
    await shard.stop_node(0)
    if is_rebooted:
        client = await shard.create_client(**options).__aenter__()
    await store_value(shard, client, 1.5)


async def test_a_gateway_that_was_offline_while_every_replica_left_asks_another_shard(shard):
    set_members(shard, 0)
    options = {"addresses": shard.addresses[:1], "spool_directory": shard.spool_directory}
    async with shard.create_client(**options) as client:
        pass
    await shard.stop_node(0)
    set_members(shard, 1, 2)
    async with shard.create_client(**options) as client:
        await store_value(shard, client, 1.5)


async def test_a_damaged_address_file_is_ignored(shard):
    shard.spool_directory.mkdir()
    (shard.spool_directory / "addresses.json").write_bytes(b'{"configured": \xff')
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        await store_value(shard, client, 1.5)


@pytest.mark.parametrize("tls", ["off_loopback", "always"])
async def test_a_gateway_stays_behind_its_proxy_for_reconnection_and_replay(tmp_path, tls):
    async with (
        start_shard(tmp_path, tls) as shard,
        TcpProxy(*shard.addresses) as proxy,
        shard.create_client(addresses=[proxy.address]) as client,
    ):
        await proxy.close_connections()
        await store_value(shard, client, 1.5)
        client.report("v", 2.5, event_time_us=10**15)
        await client.drain(TIMEOUT_S)
        for channel in (client._delivery.live, client._delivery.replay):
            assert channel.link.connection.address == proxy.address


@pytest.mark.parametrize("fault", ["stall", "failure"])
async def test_a_gateway_behind_a_load_balancer_leaves_a_failing_replica(shard, monkeypatch, fault):
    monkeypatch.setattr("gridtwin.client.gateway_addresses.AddressBook.get_fallback_addresses", lambda _: [])
    targets = shard.nodes[3].public_address, *shard.addresses
    async with TcpProxy(*targets) as proxy, shard.create_client(addresses=[proxy.address]) as client:
        for log in shard.logs[:2]:
            log.is_stalled, log.failure = fault == "stall", "the disk is full" if fault == "failure" else None
        await store_value(shard, client, 1.5)
        assert client._delivery.live.link.connection.address == proxy.address
