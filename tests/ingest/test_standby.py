"""Standby connections, and the moves of gateways between replicas."""

import asyncio

import pytest

from gridtwin.client.gateway_link import Link
from gridtwin.ingest.polling import SocketPoller
from gridtwin.log.writer_order import order_writer_first
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import create_batches, encode_batch
from tests.ingest.harness import TIMEOUT_S, start_shard, wait_until
from tests.proxy import TcpProxy


@pytest.fixture(autouse=True)
def shorten_delays(monkeypatch):
    monkeypatch.setattr("gridtwin.client.gateway_link.STANDBY_DELAY_S", 0.05)
    monkeypatch.setattr("gridtwin.client.gateway_link.LOST_STANDBY_DELAY_S", 0.05)
    monkeypatch.setattr("gridtwin.client.gateway_link.MAX_STANDBY_DELAY_S", 0.5)
    monkeypatch.setattr("gridtwin.ingest.balancing.MIN_HEALTHY_DURATION_S", 0.1)
    monkeypatch.setattr("gridtwin.ingest.balancing.MAX_HEALTHY_DURATION_S", 0.1)
    monkeypatch.setattr("gridtwin.ingest.steering.MAX_MEAN_ROUND_S", 10.0)
    monkeypatch.setattr("gridtwin.ingest.balancing.MAX_ACCEPTING_LOAD", 2.0)  # Whatever the test machine's load.
    monkeypatch.setattr("gridtwin.client.gateway_channel.Channel.is_prompt", lambda _: True)


def get_writer_index(shard):
    return shard.nodes.index(order_writer_first(shard.nodes[:3], shard.logs[0].shard)[0])


def get_link(client):
    return client._delivery.live.link


def get_node_index(shard, client):
    connection = get_link(client).connection
    return connection and shard.addresses.index(connection.node_address)


@pytest.mark.parametrize("tls", ["off_loopback", "always"])
@pytest.mark.parametrize("fault", ["pause", "kill"])
async def test_a_failover_needs_no_new_connection_and_the_gateway_returns(tmp_path, monkeypatch, tls, fault):
    async with start_shard(tmp_path, tls) as shard, shard.create_client() as client:
        writer = get_writer_index(shard)
        await wait_until(lambda: get_node_index(shard, client) == writer and get_link(client)._standbys)
        with monkeypatch.context() as patch:
            patch.setattr(SocketPoller, "_accept_connections", lambda *_: None)
            if fault == "pause":
                shard.logs[writer].is_stalled = True
            else:
                await shard.stop_node(writer)
            client.report("v", 1.5)
            await client.drain(TIMEOUT_S)
        assert shard.read_values("v") == [1.5]
        assert get_node_index(shard, client) != writer
        shard.logs[writer].resume()
        if fault == "kill":
            await shard.start_node(writer)
        await wait_until(lambda: get_node_index(shard, client) == writer)


async def test_a_gateway_behind_one_port_keeps_a_standby_connection_to_another_node(shard, monkeypatch):
    writer = get_writer_index(shard)
    other = (writer + 1) % 3
    targets = [shard.addresses[index] for index in (writer, writer, other)]
    async with TcpProxy(*targets) as proxy, shard.create_client(addresses=[proxy.address]) as client:
        await wait_until(get_link(client)._list_other_standbys)
        monkeypatch.setattr(SocketPoller, "_accept_connections", lambda *_: None)
        shard.logs[get_node_index(shard, client)].is_stalled = True
        client.report("v", 1.5)
        await client.drain(TIMEOUT_S)


async def test_a_gateway_behind_proxies_finds_the_writer(shard):
    writer = get_writer_index(shard)
    async with (
        TcpProxy(shard.addresses[0]) as first,
        TcpProxy(shard.addresses[1]) as second,
        TcpProxy(shard.addresses[2]) as third,
        shard.create_client(addresses=[first.address, second.address, third.address]) as client,
    ):
        await wait_until(lambda: get_node_index(shard, client) == writer)
        assert get_link(client).connection.address not in shard.addresses


async def test_a_gateway_does_not_follow_a_move_to_a_node_that_it_does_not_hear(shard, monkeypatch):
    monkeypatch.setattr("gridtwin.ingest.steering._send_moves", lambda *_: None)
    monkeypatch.setattr("gridtwin.client.gateway_link.MOVE_TIMEOUT_S", 0.3)
    async with shard.create_client() as client:
        link = get_link(client)
        await wait_until(lambda: link._standbys)
        monkeypatch.setattr(Link, "_switch_replica", lambda *_: None)
        connection, [standby] = link.connection, link._standbys.values()
        standby.transport.pause_reading()
        link.request_move(standby.node_address)
        await wait_until(standby.transport.is_closing)
        assert link.connection is connection


async def test_a_standby_connection_with_another_sensor_table_is_closed(shard, monkeypatch):
    """Its node would reject the readings of added sensors."""
    monkeypatch.setattr("gridtwin.ingest.steering._send_moves", lambda *_: None)
    async with shard.create_client() as client:
        link = get_link(client)
        await wait_until(lambda: link._standbys)
        connection, [standby] = link.connection, link._standbys.values()
        assert connection.table_hashes == standby.table_hashes != (None, None)
        connection.table_hashes = "earlier", "earlier"
        link.request_move(standby.node_address)
        await wait_until(lambda: link.connection is not connection)
        assert connection.transport.is_closing()


async def test_a_gateway_that_does_not_accept_moves_gets_none(shard):
    index = (get_writer_index(shard) + 1) % 3
    connection = await shard.connect("gw-b", index=index)
    balancer, moves = shard.servers[index]._steering.balancer, []
    plan_moves = balancer.plan_moves
    balancer.plan_moves = lambda *arguments: moves.append(plan_moves(*arguments)) or moves[-1]
    while sum(map(bool, moves)) < 2:
        now_us = get_system_time_us()
        connection.writer.write(encode_batch(create_batches(0, now_us, 1.0)[0], 7, now_us))
        assert not isinstance(await connection.receive(), wire.Move)
        await asyncio.sleep(0.02)


async def test_a_standby_connection_is_reported_as_idle(shard):
    async with shard.create_client() as client:
        writer = get_writer_index(shard)
        await wait_until(lambda: get_node_index(shard, client) == writer and get_link(client)._standbys)
        standby = shard.addresses.index(next(iter(get_link(client)._standbys)))

        def get_idle_s(index):
            return shard.servers[index]._list_connections(None)[0].idle_s

        await wait_until(lambda: get_idle_s(writer) < get_idle_s(standby))


async def test_a_writer_that_sheds_gateways_causes_no_third_connection(shard, monkeypatch):
    async with shard.create_client() as client:
        link, writer = get_link(client), get_writer_index(shard)
        await wait_until(lambda: get_node_index(shard, client) == writer and link._standbys and link.is_settled)
        monkeypatch.setattr("gridtwin.ingest.steering._send_moves", lambda *_: None)
        standby, *others = link._standbys.values()
        for other in others:
            other.transport.abort()
        await wait_until(lambda: len(link._standbys) == 1 and link.is_settled)
        [third_address] = link._list_unused_addresses()
        link.request_move(third_address)
        await wait_until(lambda: link.is_settled)
        assert list(link._standbys.values()) == [standby]
        assert not link._attempts
        link.request_move(standby.node_address)
        await wait_until(lambda: link.connection is standby)
