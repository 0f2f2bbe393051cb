"""Relayed and combined reads cost the store few requests, and stay linearizable."""

import asyncio

import pytest

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.metadata import relay
from gridtwin.metadata.etcd import MAX_BATCH_RANGE_COUNT, EtcdStore
from gridtwin.metadata.factory import create_store
from gridtwin.metadata.limits import MAX_VALUE_BYTES
from gridtwin.metadata.memory import MemoryStore
from gridtwin.metadata.relay import PollMetadata, PollRelay, RelayedStore
from gridtwin.runtime.rpc import RpcPool
from tests.metadata.support import RetryingStore, run_store_nodes


class SlowStore(MemoryStore):
    """A read takes effect at once, and returns when `may_return` is set."""

    def __init__(self):
        super().__init__()
        self.read_count, self.has_read, self.may_return = 0, asyncio.Event(), asyncio.Event()

    async def get(self, key):
        entry = await super().get(key)
        self.read_count += 1
        self.has_read.set()
        await self.may_return.wait()
        return entry


class FakeRelay:
    def __init__(self, answer):
        self.answer, self.call_count = answer, 0

    async def call(self, request, response_type, timeout_s):
        self.call_count += 1
        if isinstance(self.answer, Exception):
            raise self.answer
        return await asyncio.Future() if self.answer is None else self.answer


@pytest.fixture(scope="module")
def etcd(small_system, tmp_path_factory):
    with run_store_nodes(tmp_path_factory.mktemp("store"), small_system, "etcd") as supervisor:
        yield supervisor


async def test_requests_share_a_read_only_if_it_is_issued_after_them():
    store, request = SlowStore(), PollMetadata("key", False)
    handle_request = PollRelay(store).handle_request
    early = [asyncio.create_task(handle_request(request)) for _ in range(10)]
    await store.has_read.wait()
    early.pop().cancel()
    revision = await store.compare_and_swap("key", 0, b"value")
    late = asyncio.create_task(handle_request(request))
    await asyncio.sleep(0)
    store.may_return.set()
    assert await asyncio.gather(*early) == [{}] * 9
    assert await late == {"key": (b"value", revision)}
    assert store.read_count == 2


@pytest.mark.parametrize("failure", [None, UnavailableError("down"), InvalidInputError("unknown message type")])
async def test_a_client_reads_the_store_while_its_relay_fails(monkeypatch, failure):
    monkeypatch.setattr(relay, "HEDGE_DELAY_S", 0.01)
    store, relays = MemoryStore(), [FakeRelay(failure), FakeRelay({})]
    revision = await store.compare_and_swap("key", 0, b"value")
    client = RelayedStore(store, relays)
    assert await client.get("key") == (b"value", revision)
    await client.get("key")
    assert [item.call_count for item in relays] == [1, 1]


async def test_an_etcd_node_relays_the_reads_of_its_incarnation(etcd):
    store, peers = RetryingStore(create_store(etcd.config, etcd.security)), RpcPool(etcd.security)
    revision = await store.compare_and_swap("relayed/a", 0, b"value")

    class AbsentStore:
        async def get(self, key):
            raise UnavailableError("only the relay is reachable")

        list_prefix = get

    client = RetryingStore(RelayedStore(AbsentStore(), [peers.get(etcd.config.get_nodes("etcd")[0].rpc_address)]))
    results = await asyncio.gather(client.get("relayed/a"), client.get("relayed/"), client.list_prefix("relayed/"))
    assert results == [(b"value", revision), None, {"relayed/a": (b"value", revision)}]
    assert results[0].revision == revision
    peers.close()
    await store.store.close()


@pytest.mark.parametrize(("key_count", "value_bytes"), [(3 * MAX_BATCH_RANGE_COUNT, 10), (5, MAX_VALUE_BYTES)])
async def test_concurrent_reads_are_combined_and_get_their_own_values(etcd, key_count, value_bytes):
    requests = []

    class RecordingStore(EtcdStore):
        async def post(self, member_index, method, request):
            requests.append(request)
            return await super().post(member_index, method, request)

    addresses = [member.public_address for member in etcd.config.get_nodes("etcd")]
    store = RetryingStore(RecordingStore(addresses, etcd.security.mutual_client_context))
    values = {f"{key_count}/{index}": bytes([index]) * value_bytes if index < 5 else None for index in range(key_count)}
    for key in list(values)[:5]:
        await store.compare_and_swap(key, 0, values[key])
    requests.clear()
    entries = await asyncio.gather(*map(store.get, values))
    assert [entry and entry.value for entry in entries] == list(values.values())
    assert len(requests[0]["success"]) == min(key_count, MAX_BATCH_RANGE_COUNT)
    await store.store.close()


async def test_slow_relays_do_not_make_every_poll_a_read_of_the_store(monkeypatch):
    monkeypatch.setattr(relay, "HEDGE_DELAY_S", 0.01)
    store, relays = SlowStore(), [FakeRelay(None), FakeRelay(None)]
    client = RelayedStore(store, relays)
    polls = [asyncio.create_task(client.get("key")) for _ in range(10)]
    while store.read_count + sum(item.call_count for item in relays) < 2 * len(polls):
        await asyncio.sleep(0.01)
    assert (store.read_count, relays[1].call_count) == (1, 9)
    for poll in polls:
        poll.cancel()
