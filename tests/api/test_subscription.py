"""Following versions over WebSockets, through failures."""

import asyncio
import contextlib

import aiohttp
import msgspec
import pytest

from gridtwin.client import operator_update
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import create_profile
from gridtwin.errors import InvalidInputError
from gridtwin.model.state import Label
from gridtwin.protocol.subscription import CLOSE_INVALID_INPUT, MAX_UNACKNOWLEDGED_UPDATES, decode_update
from gridtwin.runtime.config import Address
from tests.api.harness import AREA_COUNT, KEYFRAME_INTERVAL, TIMEOUT_S, wait_until


class PausableProxy:
    """A TCP proxy that can hold bytes without closing, as a paused node's socket does."""

    def __init__(self, target):
        self.is_running = asyncio.Event()
        self.is_running.set()
        self._target = target
        self._tasks = set()

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._forward, "127.0.0.1", 0)
        self.address = Address(*self._server.sockets[0].getsockname())
        return self

    async def __aexit__(self, *_):
        self._server.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _forward(self, reader, writer):
        target_reader, target_writer = await asyncio.open_connection(self._target.host, self._target.port)
        for pair in ((reader, target_writer), (target_reader, writer)):
            self._tasks.add(asyncio.create_task(self._copy(*pair)))

    async def _copy(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                await self.is_running.wait()
                writer.write(data)


def create_client(cluster, addresses):
    profile = msgspec.structs.replace(create_profile(cluster.config, cluster.sign()), addresses=tuple(addresses))
    return OperatorClient(profile, timeout_s=TIMEOUT_S)


async def receive_version(subscription, version):
    async with asyncio.timeout(TIMEOUT_S):
        async for update in subscription:
            if update.version >= version:
                return update


@pytest.fixture
def client_clock(monkeypatch):
    """Freezes the clock by which claims age at `client_clock[0]`."""
    now_s = [1000.0]
    monkeypatch.setattr(operator_update, "read_monotonic_clock_s", lambda: now_s[0])
    return now_s


async def test_each_update_holds_exactly_one_version_across_keyframes(cluster):
    async with cluster.create_client().subscribe([3, 1]) as subscription:
        for _ in range(2 * KEYFRAME_INTERVAL + 2):
            version = await cluster.publish()
            update = await receive_version(subscription, version)
            assert (update.version, update.as_of_us, update.areas) == (version, cluster.manifest.as_of_us, [1, 3])
            assert all((update.get_state(area).buses["value"][:, 1] == version).all() for area in update.areas)


async def test_keyframe_is_sent_once_per_connection(cluster):
    socket = await cluster.open_socket()
    await socket.send_json({"type": "subscribe", "request_id": 0, "areas": [0]})
    has_keyframes = []
    for _ in range(KEYFRAME_INTERVAL + 1):
        version = await cluster.publish()
        _, keyframes, _ = decode_update(await socket.receive_bytes(timeout=TIMEOUT_S))
        has_keyframes.append(0 in keyframes)
        await socket.send_json({"type": "acknowledge", "request_id": version, "version": version})
    assert has_keyframes == [True, *[False] * (KEYFRAME_INTERVAL - 1), True]


async def test_client_that_stops_reading_is_sent_a_bounded_number_of_updates_and_resumes_at_the_newest(cluster):
    socket = await cluster.open_socket()
    await socket.send_json({"type": "subscribe", "request_id": 0})
    for version in range(1, MAX_UNACKNOWLEDGED_UPDATES + 1):
        await cluster.publish()
        assert decode_update(await socket.receive_bytes(timeout=TIMEOUT_S))[0].version == version
    async with cluster.create_client().subscribe() as subscription:
        for _ in range(10):
            await receive_version(subscription, newest := await cluster.publish())
    await wait_until(lambda: cluster.services[0].feed.snapshot.manifest.version == newest)
    await socket.send_json({"type": "acknowledge", "request_id": 1, "version": MAX_UNACKNOWLEDGED_UPDATES})
    header, keyframes, _ = decode_update(await socket.receive_bytes(timeout=TIMEOUT_S))
    assert header.version == newest
    assert len(keyframes) == AREA_COUNT


async def test_new_subscription_on_a_lagging_node_starts_at_the_head(cluster):
    async with cluster.create_client().subscribe() as subscription:
        await receive_version(subscription, await cluster.publish())
    cluster.notified_indices.clear()
    cluster.links[0].is_open.clear()
    await cluster.publish()
    socket = await cluster.open_socket()
    await socket.send_json({"type": "subscribe", "request_id": 0})
    await wait_until(lambda: cluster.services[0].feed.listener_count and cluster.links[0].held_count)
    cluster.links[0].is_open.set()
    assert decode_update(await socket.receive_bytes(timeout=TIMEOUT_S))[0].version == 2


async def test_client_fails_over_from_a_dead_node_and_back(cluster):
    client = cluster.create_client()
    async with client.subscribe() as subscription:
        for index in (0, 1):
            await receive_version(subscription, await cluster.publish())
            await cluster.stop_node(index)
            version = await cluster.publish()
            assert (await receive_version(subscription, version)).version == version
            assert (await client.get_status()).version == version
            await cluster.start_node(index)


async def test_client_fails_over_from_a_cut_off_node(cluster):
    client = cluster.create_client()
    async with client.subscribe() as subscription:
        await receive_version(subscription, await cluster.publish())
        cluster.notified_indices.remove(0)
        cluster.links[0].is_open.clear()
        assert (await receive_version(subscription, await cluster.publish())).version == 2
        assert (await client.get_status()).version == 2


async def test_client_fails_over_from_a_hung_node_and_ignores_what_it_sends_on_waking(cluster):
    first, second = (node.public_address for node in cluster.nodes)
    async with (
        PausableProxy(first) as proxy,
        create_client(cluster, [proxy.address, second]) as client,
        client.subscribe() as subscription,
    ):
        versions = []
        for step in range(8):
            (proxy.is_running.clear if 2 <= step < 6 else proxy.is_running.set)()
            await cluster.publish()
            versions.append((await asyncio.wait_for(anext(subscription), TIMEOUT_S)).version)
            assert (await client.get_status()).version == step + 1
        assert versions == list(range(1, 9))


async def test_update_that_was_held_in_a_buffer_does_not_renew_the_claim(cluster):
    async with (
        PausableProxy(cluster.nodes[0].public_address) as proxy,
        create_client(cluster, [proxy.address]) as client,
        client.subscribe() as subscription,
    ):
        await receive_version(subscription, await cluster.publish(age_s=-1000))
        proxy.is_running.clear()
        paused_at_s = operator_update.read_monotonic_clock_s()
        await cluster.publish(age_s=-1000)
        await wait_until(lambda: cluster.services[0].feed.snapshot.manifest.version == 2)
        await asyncio.sleep(0.3)
        proxy.is_running.set()
        update = await receive_version(subscription, 2)
        assert update.claim.requested_at_s <= paused_at_s


async def test_claim_expires_on_the_clients_clock_and_breaker_evidence_ages(cluster, client_clock):
    def edit_states(states):
        states[0].breakers["evidence_age_us"][0] = 4_900_000

    await cluster.publish(edit_states=edit_states)
    stored = await cluster.create_client().get_update([0])
    claim = operator_update.CurrencyClaim(requested_at_s=client_clock[0], age_at_request_s=0.05)
    update = operator_update.Update(stored.version, stored.as_of_us, claim, stored.keyframes, stored.deltas)
    assert (update.get_current_breakers(0)["label"] == Label.OBSERVED).all()

    client_clock[0] += 0.2
    breakers = update.get_current_breakers(0)
    assert (breakers["label"][0], breakers["position"][0], breakers["label"][1]) == (Label.UNKNOWN, 0, Label.OBSERVED)
    assert update.get_state(0).breakers["label"][0] == Label.OBSERVED
    assert not update.is_stale()

    client_clock[0] += 4.8
    assert update.is_stale()
    assert update.get_stale_areas() == {0}


def test_claim_that_is_unconfirmed_for_five_seconds_expires_whatever_its_age(client_clock):
    claim = operator_update.CurrencyClaim(requested_at_s=client_clock[0], age_at_request_s=-3600)
    client_clock[0] += 4.9
    assert not claim.is_expired()
    client_clock[0] += 0.2
    assert claim.is_expired()


async def test_version_that_is_behind_the_acknowledged_readings_arrives_stale(cluster):
    await cluster.publish()
    cluster.log.watermark_us = cluster.manifest.as_of_us + 3_600_000_000
    await wait_until(
        lambda: all(node.currency.get_present_us() >= cluster.log.watermark_us for node in cluster.services)
    )
    async with cluster.create_client().subscribe() as subscription:
        assert (await receive_version(subscription, 1)).is_stale()


async def test_subscription_to_an_unknown_area_is_refused(cluster):
    async with cluster.create_client().subscribe([AREA_COUNT]) as subscription:
        with pytest.raises(InvalidInputError, match="area=4 does not exist"):
            await receive_version(subscription, 1)


@pytest.mark.parametrize(
    ("message", "expected_code"),
    [
        ("{", CLOSE_INVALID_INPUT),
        ('{"type": "subscribe", "request_id": -1}', CLOSE_INVALID_INPUT),
        ('{"type": "pause", "x": ' + "[" * 30_000, CLOSE_INVALID_INPUT),
        (" " * 70_000, aiohttp.WSCloseCode.MESSAGE_TOO_BIG),
    ],
    ids=["truncated", "negative", "nested", "oversized"],
)
async def test_malformed_message_closes_only_its_socket(cluster, message, expected_code):
    socket = await cluster.open_socket()
    await socket.send_str(message)
    reply = await socket.receive(timeout=TIMEOUT_S)
    assert (reply.type, reply.data) == (aiohttp.WSMsgType.CLOSE, expected_code)
    await wait_until(lambda: not cluster.services[0].sockets)
    assert (await cluster.request("GET", "/healthz")).status == 200
