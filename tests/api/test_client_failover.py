"""OperatorClient behind a load balancer, with several subscriptions, and against an earlier release."""

import asyncio
from types import SimpleNamespace

import msgspec
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from gridtwin.cli.history import _format_events
from gridtwin.client.operator import OperatorClient
from gridtwin.client.operator_subscription import Subscription
from gridtwin.protocol.history import BreakerEventGroup
from gridtwin.runtime.config import Address
from gridtwin.runtime.profile import ConnectionProfile
from tests.api.harness import TIMEOUT_S, wait_until
from tests.proxy import TcpProxy


async def test_a_paused_node_behind_one_port_stops_neither_requests_nor_updates(cluster, monkeypatch):
    monkeypatch.setattr("gridtwin.client.operator_subscription.HEARTBEAT_INTERVAL_S", 10 * TIMEOUT_S)
    await cluster.publish()
    addresses = [node.public_address for node in cluster.nodes]
    async with TcpProxy(addresses[0], *addresses) as proxy:
        profile = ConnectionProfile((proxy.address,), cluster.sign(), "", "off_loopback")
        async with OperatorClient(profile, timeout_s=TIMEOUT_S) as client, client.subscribe() as subscription:
            await wait_until(lambda: subscription.latest is not None)
            await client.get_status()
            proxy.paused_targets.add(addresses[0])
            version = await cluster.publish()
            assert (await client.get_status()).version == version
            await wait_until(lambda: subscription.latest.version == version)


async def test_a_slow_request_behind_one_port_runs_once_while_every_node_is_ready(monkeypatch):
    monkeypatch.setattr("gridtwin.client.operator_transport.PROBE_TIMEOUT_S", TIMEOUT_S)
    requests = []

    async def handle_request(request):
        if request.path != "/readyz":
            requests.append(request)
            await asyncio.sleep(1.5)
        return web.json_response({})

    async with RawTestServer(handle_request) as server:
        profile = ConnectionProfile((Address(server.host, server.port),), "credential", "", "off_loopback")
        async with OperatorClient(profile, timeout_s=TIMEOUT_S) as client:
            await client.request("GET", "/v1/export")
    assert len(requests) == 1


async def test_a_subscription_yields_although_another_stays_ahead(cluster):
    client = cluster.create_client()
    fast, slow = subscriptions = Subscription(client, [0]), Subscription(client, [0])
    for subscription in subscriptions:
        subscription._tasks = [None]
    pending, updates = asyncio.ensure_future(anext(slow)), []
    await asyncio.sleep(0)
    for _ in range(2):
        await cluster.publish()
        updates.append(await cluster.create_client().get_update([0]))
    fast.latest = updates[1]
    assert (await anext(fast)).version == 2
    slow.latest = updates[0]
    slow._has_news.set()
    await wait_until(pending.done)
    assert (pending.result().version, client.highest_version) == (1, 2)


def test_breaker_events_without_bounds_are_listed():
    fields = {"breaker_id": "cb", "first_event_time": "t", "last_event_time": "t", "change_count": 1}
    fields |= {"previous_position": "closed", "position": "open", "is_chatter": False}
    groups = [msgspec.convert(fields, BreakerEventGroup)]
    report = SimpleNamespace(event_count=1, group_count=1, groups=groups, version=1, as_of="t", known_at=1, time="t")
    assert list(_format_events(report))[-1].endswith("cb  closed -> open")


async def test_a_client_leaves_a_node_that_cannot_confirm_any_shard(cluster, monkeypatch):
    monkeypatch.setattr("gridtwin.client.operator_subscription.FAILOVER_TIMEOUT_S", 10 * TIMEOUT_S)
    monkeypatch.setattr("gridtwin.client.operator_subscription.LAGGING_AGE_S", 10 * TIMEOUT_S)
    monkeypatch.setattr(cluster.services[0].currency, "_find_confirmed_shards", lambda _: set())
    await cluster.publish()
    client = cluster.create_client()
    async with client.subscribe() as subscription, asyncio.timeout(TIMEOUT_S):
        while subscription.is_stale() or cluster.services[0].feed.listener_count:
            await cluster.publish()
            await asyncio.sleep(0.05)
        while (await client.get_status()).stale:
            await cluster.publish()
