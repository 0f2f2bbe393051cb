"""Every metadata store obeys the same contract."""

import asyncio
import contextlib

import pytest

from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.metadata.factory import create_store
from gridtwin.metadata.limits import MAX_VALUE_BYTES
from gridtwin.metadata.memory import MemoryStore
from gridtwin.runtime.metadata_store import read_in_order
from tests.metadata.support import RetryingStore, run_store_nodes
from tests.polling import retry_while_unavailable


@pytest.fixture(scope="module", params=["memory", "embedded", "etcd"])
def supervisor(request, small_system, tmp_path_factory):
    if request.param == "memory":
        yield None
    else:
        with run_store_nodes(tmp_path_factory.mktemp("store"), small_system, request.param) as supervisor:
            yield supervisor


@pytest.fixture
async def store(supervisor):
    store = create_store(supervisor.config, supervisor.security) if supervisor else MemoryStore()
    yield RetryingStore(store)
    await store.close()


async def test_write_succeeds_only_at_the_expected_revision(store):
    assert await store.get("swap") is None
    assert await store.compare_and_swap("swap", 7, b"x") is None
    first_revision = await store.compare_and_swap("swap", 0, b"a")
    assert await store.get("swap") == (b"a", first_revision)
    assert await store.compare_and_swap("swap", 0, b"b") is None
    second_revision = await store.compare_and_swap("swap", first_revision, b"")
    assert second_revision > first_revision > 0
    assert await store.compare_and_swap("swap", first_revision, b"c") is None
    assert await store.get("swap") == (b"", second_revision)


async def test_recreated_key_does_not_reuse_a_revision(store):
    await store.compare_and_swap("deleted", 0, b"a")
    revision = await store.compare_and_swap("deleted", (await store.get("deleted")).revision, b"b")
    assert await store.compare_and_swap("deleted", revision + 1, None) is None
    assert await store.compare_and_swap("deleted", revision, None)
    assert await store.get("deleted") is None
    assert await store.compare_and_swap("deleted", 0, b"c") > revision


async def test_prefix_matches_literally(store):
    keys = ["p%/", "p%/a", "p%/\U0010ffff", "p%/é"]
    for key in [*keys, "p%", "p%0", "px/a", "P%/a"]:
        await store.compare_and_swap(key, 0, key.encode() + b"\0\xff")
    entries = await store.list_prefix("p%/")
    assert {key: entry.value for key, entry in entries.items()} == {key: key.encode() + b"\0\xff" for key in keys}
    assert set(keys) < set(await store.list_prefix(""))
    assert await store.list_prefix("absent/") == {}


async def test_keys_that_are_read_in_order_get_their_own_entries(store):
    revision = await store.compare_and_swap("ordered", 0, b"a")
    entries = await retry_while_unavailable(read_in_order, store.store, ["ordered", "ordered/absent", "ordered"])
    assert entries == [(b"a", revision), None, (b"a", revision)]


async def test_size_limits(store):
    await store.compare_and_swap("large", 0, bytes(MAX_VALUE_BYTES))
    assert len((await store.get("large")).value) == MAX_VALUE_BYTES
    with pytest.raises(InvalidInputError, match="expected at most"):
        await store.compare_and_swap("larger", 0, bytes(MAX_VALUE_BYTES + 1))
    with pytest.raises(InvalidInputError, match="key=''"):
        await store.get("")


async def test_concurrent_writers_lose_no_update(store):
    confirmed, refused = [], []

    async def append_items(writer_index):
        for item_index in range(1_000_000):
            if len(confirmed) >= 30:
                return
            item = f"{writer_index}-{item_index}".encode()
            value, revision = await store.get("list") or (b"", 0)
            with contextlib.suppress(UnavailableError):
                is_written = await store.store.compare_and_swap("list", revision, value + b" " + item)
                (confirmed if is_written else refused).append(item)

    await asyncio.gather(*map(append_items, range(4)))
    items = (await store.get("list")).value.split()
    assert len(items) == len(set(items))
    assert set(confirmed) <= set(items)
    assert set(refused).isdisjoint(items)
