"""Damage to one copy of the metadata reaches no client, and an etcd member heals itself."""

import asyncio
import base64
import contextlib
import sqlite3
import struct
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from gridtwin.errors import InvalidInputError
from gridtwin.metadata.database import Database
from gridtwin.metadata.etcd import EtcdStore
from gridtwin.metadata.etcd_joining import Start
from gridtwin.metadata.etcd_maintenance import MemberMaintenance
from gridtwin.metadata.etcd_member import create_arguments
from gridtwin.metadata.limits import MAX_VALUE_BYTES
from tests.metadata.support import RetryingStore, run_store_nodes
from tests.polling import TIMEOUT_S, retry_while_unavailable


@pytest.fixture(scope="module")
def etcd(small_system, tmp_path_factory):
    with run_store_nodes(tmp_path_factory.mktemp("etcd"), small_system, "etcd") as supervisor:
        yield supervisor


@contextlib.asynccontextmanager
async def connect(etcd):
    """The client asks etcd-0 first."""
    addresses = [member.public_address for member in etcd.config.get_nodes("etcd")]
    store = EtcdStore(addresses, etcd.security.mutual_client_context)
    try:
        yield RetryingStore(store)
    finally:
        await store.close()


def replace_bytes(path, old, new):
    data = path.read_bytes()
    assert old in data
    path.write_bytes(data.replace(old, new))


@pytest.mark.parametrize("target", ["value", "key", "newest_key", "write_ahead_log"])
async def test_damage_to_one_member_is_never_returned_and_is_healed(etcd, target):
    key, value = f"damaged/{target}", f"{target} has version 302".encode()
    directory = Path(etcd.config.data_directory) / "etcd-0"
    await asyncio.to_thread(etcd.wait_until_ready)
    async with connect(etcd) as store:
        revision = await store.compare_and_swap(key, 0, b"an earlier value")
        revision = await store.compare_and_swap(key, revision, value)
        await store.compare_and_swap(f"after/{target}", 0, b"")
        await retry_while_unavailable(store.store.post, 0, "kv/range", {"key": "AA=="})
    await asyncio.to_thread(etcd.stop_node, "etcd-0")
    database_path, old_directories = directory / "etcd/member/snap/db", set(directory.glob("etcd.old-*"))
    if target == "value":
        replace_bytes(database_path, value, value.replace(b"302", b"102"))
    elif target == "key":
        replace_bytes(database_path, key.encode(), b"e" + key.encode()[1:])
    elif target == "newest_key":
        # The member then has the earlier value, with a valid checksum, as the key's newest.
        data = bytearray(database_path.read_bytes())
        end = len(data)
        while (end := data.rfind(value, 0, end)) >= 0:
            data[data.rfind(key.encode(), 0, end)] ^= 1
        database_path.write_bytes(data)
    else:
        replace_bytes(max(directory.glob("etcd/member/wal/*.wal")), value, value.replace(b"302", b"102"))
    etcd.start_node("etcd-0")

    deadline_s = time.monotonic() + TIMEOUT_S
    while not set(directory.glob("etcd.old-*")) - old_directories:
        async with connect(etcd) as store:
            assert await store.get(key) == (value, revision)
        async with connect(etcd) as store:
            assert (await store.list_prefix("damaged/"))[key] == (value, revision)
        assert time.monotonic() < deadline_s
        await asyncio.sleep(0.1)
    await asyncio.to_thread(etcd.wait_until_ready)
    assert "both other members answer" not in etcd.get_log_path("etcd-0").read_text()
    async with connect(etcd) as store:
        for index in range(3):
            maintenance = MemberMaintenance(store.store, etcd.config.get_nodes("etcd")[index], lambda: etcd.config)
            peer_revision = await retry_while_unavailable(maintenance.fetch_peer_revision)
            assert not await retry_while_unavailable(maintenance.is_outvoted, peer_revision)
    await asyncio.to_thread(etcd.stop_node, "etcd-1")
    async with connect(etcd) as store:
        assert await store.get(key) == (value, revision)
        assert await store.compare_and_swap(key, revision, b"next") > revision
    etcd.start_node("etcd-1")


async def test_a_listing_above_the_limit_of_one_reply_is_paged(etcd):
    expected = {
        f"paged/{index:03}": bytes([index % 256]) * (1 if index > 5 else MAX_VALUE_BYTES) for index in range(600)
    }
    async with connect(etcd) as store:
        for key, value in expected.items():
            await store.compare_and_swap(key, 0, value)
        entries = await asyncio.wait_for(store.list_prefix("paged/"), 60)
    assert {key: entry.value for key, entry in entries.items()} == expected


async def test_a_space_alarm_is_cleared_after_compaction_and_defragmentation(etcd):
    async def post(method, request):
        return await retry_while_unavailable(store.store.post, 0, method, request)

    await asyncio.to_thread(etcd.wait_until_ready)
    async with connect(etcd) as store:
        revision = 0
        for _ in range(20):
            revision = await store.compare_and_swap("rewritten", revision, bytes(MAX_VALUE_BYTES))
        status = await post("maintenance/status", {})
        alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": status["header"]["member_id"]}
        await post("maintenance/alarm", alarm)
        assert await asyncio.wait_for(store.compare_and_swap("rewritten", revision, b""), 90)
        assert int((await post("maintenance/status", {}))["dbSize"]) < int(status["dbSize"]) - 10 * MAX_VALUE_BYTES


async def test_values_of_the_previous_release_are_read_and_it_can_read_new_ones(etcd):
    header = struct.Struct("<B8sq")
    async with connect(etcd) as store:
        key, stored = (base64.b64encode(data).decode() for data in (b"old", header.pack(1, b"write id", 7) + b"a"))
        await retry_while_unavailable(store.store.post, 0, "kv/put", {"key": key, "value": stored})
        value, revision = await store.get("old")
        assert value == b"a"
        await store.compare_and_swap("old", revision, b"b")
        reply = await retry_while_unavailable(store.store.post, 0, "kv/range", {"key": key})
    data = base64.b64decode(reply["kvs"][0]["value"])
    assert (data[0], data[header.size :]) == (1, b"b")


@pytest.mark.parametrize(("version", "prefix"), [((3, 5), "experimental-"), ((3, 6), ""), ((3, 7), "")])
async def test_arguments_suit_the_release_of_etcd(etcd, version, prefix):
    context = SimpleNamespace(
        config=etcd.config, node=etcd.config.get_node("etcd-0"), security=etcd.security, data_directory=Path()
    )
    arguments = await create_arguments(context, Start("new", "token", {}), version)
    assert [item for item in arguments if "-san-" in item] == [f"--{prefix}peer-skip-client-san-verification=true"]


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE entries SET value = x'00'",
        "UPDATE entries SET key = x'00'",
        "UPDATE entries SET revision = 1",
        "DELETE FROM entries",
        "UPDATE counter SET revision = 1",
        "PRAGMA user_version = 0",
        None,
    ],
)
def test_a_damaged_embedded_store_is_refused(tmp_path, statement):
    path = tmp_path / "metadata.sqlite"
    with contextlib.closing(Database(path)) as database:
        revision = database.compare_and_swap("head", 0, b"46")
    earlier_data = path.read_bytes()
    with contextlib.closing(Database(path)) as database:
        database.compare_and_swap("head", revision, b"302")
    if statement is None:
        # A damaged frame in the write-ahead log silently drops all later transactions.
        path.write_bytes(earlier_data)
    else:
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            connection.execute(statement)
    with pytest.raises(InvalidInputError, match="metadata restore"):
        Database(path)
