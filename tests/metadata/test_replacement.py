"""etcd keeps three members without a person."""

import asyncio
import contextlib
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from gridtwin.cluster.host_plans import ReplicaGroup, plan_added_nodes
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.placement import Host, allocate_ports
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import UnavailableError
from gridtwin.metadata.etcd import EtcdStore
from gridtwin.metadata.etcd_joining import EtcdMemberState, plan_new_store
from gridtwin.metadata.etcd_reconfiguration import DRAIN_PREFIX, Change, fetch_members, plan_change
from gridtwin.metadata.factory import list_etcd_addresses, restrict_to_incarnation
from gridtwin.runtime.config import ClusterConfig, LogConfig, NodeConfig
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.security import Security
from tests.metadata.support import RetryingStore
from tests.rollout.support import wait_until

A, B, C, A2, B2 = (NodeConfig(name, "etcd", 1, name, failure_domain=name[0]) for name in ("a", "b", "c", "a2", "b2"))


@pytest.mark.parametrize(
    ("members", "spares", "absence_s", "leaving_names", "expected"),
    [
        ([A, B, C], [A2], {}, [], None),
        ([A, B, C], [A2], {"c": 59}, [], None),
        ([A, B, C], [A2], {"c": 60}, [], Change(C, False)),
        ([A, B, C], [], {"c": 600}, [], None),
        ([A, B, C], [replace(A2, host="a")], {"c": 60}, [], None),
        ([A, B], [A2, C], {}, [], Change(C, True)),
        ([A, B], [A2], {"b": 60}, [], Change(A2, True)),
        ([A, B, C], [A2], {"b": 0, "c": 60}, [], None),
        ([A, A2, B], [replace(A, name="a3", host="a3")], {"b": 60}, [], None),
        ([A, A2], [replace(A, name="a3", host="a3")], {}, [], None),
        ([A, B, C], [A2], {}, ["a"], Change(A, False)),
        ([A, B, C], [A2], {}, ["c"], None),
        ([A, B, C], [A2], {"b": 0}, ["a"], None),
        ([A, A2, B, C], [], {}, [], Change(A2, False)),
        ([A, A2, B, C], [], {"b": 0}, [], Change(B, False)),
    ],
)
def test_the_next_change(members, spares, absence_s, leaving_names, expected):
    assert plan_change(members, spares, 3, absence_s, 60, leaving_names) == expected


def test_a_store_with_one_member_waits_for_no_spare():
    config = ClusterConfig(1, (A, replace(B, is_spare=True)))
    assert list_etcd_addresses(config) == [A.public_address]
    nodes = plan_added_nodes(config, [ReplicaGroup(None, [A], [])], Host("d"), 7400, {"worker": 1})
    assert [node.role for node in nodes] == ["worker"]


def test_no_store_begins_while_spares_could_be_the_quorum_of_another():
    spares = [replace(node, is_spare=True) for node in (A2, B2)]
    config = ClusterConfig(1, (A, B, C, *spares))
    states = dict.fromkeys((A, B, C), EtcdMemberState(False, token_share="share"))
    assert plan_new_store(config, states) is None
    assert plan_new_store(config, states | {spares[0]: EtcdMemberState(True)}) is None
    assert plan_new_store(config, states | {spares[0]: EtcdMemberState(True, is_idle=True)}).cluster_state == "new"


@pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not on PATH; `make test` installs it")
async def test_a_lost_site_is_replaced_and_gets_its_member_back(small_system, tmp_path):
    hosts = [f"127.0.0.{index + 1}@site{index % 3}" for index in range(6)]
    options = {"hosts": hosts, "base_port": allocate_ports(32), "log": LogConfig(replace_after_s=4.0)}
    config = load_config(path := initialize_cluster(tmp_path, small_system, Layout(1, metadata="etcd"), **options))
    nodes = config.get_nodes("etcd")
    etcd = EtcdStore([node.public_address for node in nodes], Security.from_config(config).mutual_client_context)
    store, supervisors = RetryingStore(restrict_to_incarnation(etcd, config)), {}

    async def wait_for_members(is_expected):
        async def find_members():
            lists = await asyncio.gather(*(fetch_members(etcd, node) for node in nodes), return_exceptions=True)
            members = {node: item for node, item in zip(nodes, lists, strict=True) if isinstance(item, list)}
            assert all(isinstance(item, list | UnavailableError) for item in lists)
            return [*map(len, members.values())] == [3] * 3 and is_expected(members) and list(members)

        return await wait_until(find_members)

    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.callback((supervisor := Supervisor(path, node.host)).stop)
            supervisors[node] = supervisor
            supervisor.start([node.name])
        members = await wait_for_members(lambda members: not any(node.is_spare for node in members))
        revision = await store.compare_and_swap("key", 0, b"value")
        for node in (lost := [node for node in nodes if node.domain == members[0].domain]):
            supervisors[node].kill_node(node.name, restart=False)
        await wait_for_members(lambda members: members.keys().isdisjoint(lost))
        supervisors[members[1]].kill_node(members[1].name, restart=False)
        revision = await store.compare_and_swap("key", revision, b"with the spare")
        for node in (members[1], *lost):
            supervisors[node].start_node(node.name)
        members = await wait_for_members(lambda members: len({node.domain for node in members}) == 3)
        assert list(Path(config.data_directory).glob(f"{lost[0].name}/etcd.old-*"))
        for node in members:  # One of them is the leader.
            await store.compare_and_swap(DRAIN_PREFIX + node.name, 0, b"")
        await wait_for_members(lambda successors: successors.keys().isdisjoint(members))
        assert await store.get("key") == (b"with the spare", revision)
    await etcd.close()
