"""The writes of a busy key are confirmed by two members' watch streams, and a member gives up the leadership."""

import asyncio
import base64

import pytest

from gridtwin.errors import UnavailableError
from gridtwin.metadata.etcd import WATCHED_WRITE_COUNT, EtcdStore
from gridtwin.metadata.etcd_maintenance import MemberMaintenance, TransferEtcdLeadership
from gridtwin.metadata.etcd_values import encode_value
from gridtwin.metadata.etcd_watch import KeyWatch
from tests.metadata.support import RetryingStore, run_store_nodes
from tests.polling import retry_while_unavailable


class CountingStore(EtcdStore):
    read_count = 0

    async def post(self, member_index, method, request):
        self.read_count += method == "kv/range"
        return await super().post(member_index, method, request)


@pytest.fixture(scope="module")
def etcd(small_system, tmp_path_factory):
    with run_store_nodes(tmp_path_factory.mktemp("etcd"), small_system, "etcd") as supervisor:
        yield supervisor


@pytest.fixture
async def store(etcd):
    await asyncio.to_thread(etcd.wait_until_ready)
    addresses = [member.public_address for member in etcd.config.get_nodes("etcd")]
    store = CountingStore(addresses, etcd.security.mutual_client_context)
    yield store
    await store.close()


async def write_until_unread(store, key, revision):
    """Return the revision of the first write that needed no read."""
    async with asyncio.timeout(120):
        while True:
            read_count = store.read_count
            revision = await RetryingStore(store).compare_and_swap(key, revision, b"%d" % revision)
            if store.read_count == read_count:
                return revision


async def test_a_busy_key_needs_no_read_also_without_one_member_and_a_stale_write_fails(etcd, store):
    revision = await write_until_unread(store, "busy", 0)
    assert revision > WATCHED_WRITE_COUNT
    for name in ("etcd-0", "etcd-1"):
        await asyncio.to_thread(etcd.stop_node, name)
        previous_revision, revision = revision, await write_until_unread(store, "busy", revision)
        assert await RetryingStore(store).compare_and_swap("busy", previous_revision, b"stale") is None
        assert (await RetryingStore(store).get("busy")).revision == revision
        etcd.start_node(name)
        await asyncio.to_thread(etcd.wait_until_ready)


async def test_the_leader_transfers_its_leadership(etcd, store):
    async def transfer_leadership():
        statuses = [await store.post(index, "maintenance/status", {}) for index in range(3)]
        member_ids = [status["header"]["member_id"] for status in statuses]
        if (leader_id := statuses[0].get("leader")) not in member_ids:
            raise UnavailableError("no member leads")
        node = etcd.config.get_nodes("etcd")[index := member_ids.index(leader_id)]
        await MemberMaintenance(store, node, lambda: etcd.config).transfer_leadership(TransferEtcdLeadership([]))
        return leader_id, (await store.post(index, "maintenance/status", {})).get("leader")

    async with asyncio.timeout(120):
        while len(set(await retry_while_unavailable(transfer_leadership))) == 1:
            await asyncio.sleep(0.1)


def create_event(revision=7, write_id=b"mine", value=b"new", is_damaged=False):
    data = bytearray(base64.b64decode(encode_value(b"key", write_id, 6, value)))
    data[6] ^= is_damaged
    return {"kv": {"key": base64.b64encode(b"key"), "value": base64.b64encode(data), "mod_revision": str(revision)}}


@pytest.mark.parametrize(
    ("second_events", "is_confirmed"),
    [
        ([create_event()], True),
        ([], False),
        ([create_event(revision=8)], False),
        ([create_event(write_id=b"else")], False),
        ([create_event(value=b"other")], False),
        ([create_event(is_damaged=True)], False),
    ],
)
async def test_only_the_same_write_at_the_same_revision_on_two_members_confirms(second_events, is_confirmed):
    finished = asyncio.Queue()

    async def open_stream(index, _):
        try:
            yield {"result": {"events": second_events if index else [create_event()] * 2}}
        finally:
            finished.put_nowait(index)

    watch = KeyWatch(b"key", open_stream)
    with watch.expect_write(b"mine", b"new", [0, 1]) as write:
        for _ in range(2):
            await finished.get()
    await watch.close()
    assert write.confirmation.done() == is_confirmed
