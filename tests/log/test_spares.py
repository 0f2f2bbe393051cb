import asyncio

import pytest

from gridtwin.cluster.placement import parse_host
from gridtwin.log.administration import wait_until_replaced
from gridtwin.log.membership import NODE_PREFIX, Membership, NodeRecord
from gridtwin.log.reconfiguration import rank_spares
from gridtwin.log.segment import RECORD_VERSION
from gridtwin.log.status import GetLogStatus
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.spares import find_movable_member
from tests.log.harness import TIMEOUT_S, LogCluster, wait_until
from tests.log.test_recovery import append_until, has_members


def create_node(name, host_text):
    host = parse_host(host_text)
    return NodeConfig(name, "log", 0, host.name, failure_domain=host.failure_domain)


@pytest.mark.parametrize(
    ("member_hosts", "spare_hosts", "expected_hosts"),
    [
        ("a b c", "a b c d", "c d"),
        ("a@r1 b@r2 c@r3", "a d@r1 e@r3 f@r4", "e@r3 f@r4 d@r1"),
        ("a a a", "a b", "b a"),
        ("a@r1 a@r2 a@r3", "a@r1 a@r3", "a@r3 a@r1"),
        ("a@r1 b@r1 c@r1", "a@r1 d@r1", "d@r1"),
    ],
)
def test_spare_shares_no_machine_with_a_survivor_and_a_domain_only_as_the_last_resort(
    member_hosts, spare_hosts, expected_hosts
):
    members = tuple(create_node(f"log-{index}", host) for index, host in enumerate(member_hosts.split()))
    records = [NodeRecord(create_node(host, host), 0, None) for host in spare_hosts.split()]
    membership = Membership(0, 0, members)
    for ranked in (
        rank_spares(records, membership, "log-2"),
        rank_spares(records, membership.remove_member("log-2"), None),
    ):
        assert [record.node.name for record in ranked] == expected_hosts.split()
    planned = rank_spares(records, membership, "log-2", is_planned=True)
    domains = [{node.domain for node in (*members[:2], record.node)} for record in planned]
    assert planned
    assert min(map(len, domains)) >= len({node.domain for node in members})


def test_members_that_a_repair_has_left_in_one_domain_move_back():
    members = [create_node(host, f"{host}@r1") for host in "abc"]
    assert find_movable_member([create_node("d", "d@r2")], members) == members[2]
    assert find_movable_member([create_node("d", "d@r2")], [create_node(name, "a") for name in "abc"]) is None


async def test_a_lost_site_is_replaced_within_the_others_and_gets_its_replica_back(tmp_path):
    cluster = LogCluster(tmp_path, spare_count=1, replace_after_s=3.0)
    cluster.failure_domains = {"a0": "a", "b0": "b", "c0": "c", "s0": "b"}
    async with cluster:
        await cluster.stop("a0")
        payloads = await append_until(cluster, "b0", lambda: has_members(cluster, "s0", {"b0", "c0", "s0"}))
        await cluster.wait_until_replicated("b0", "c0", "s0")
        await cluster.start("a0")
        await append_until(cluster, "b0", lambda: cluster.services["s0"].get_status().state == "spare")
        await wait_until(lambda: has_members(cluster, "b0", {"a0", "b0", "c0"}))
        await cluster.wait_until_replicated("a0", "b0", "c0")
        await cluster.stop("b0", "s0")
        assert payloads <= set(await cluster.read_payloads("a0"))


async def test_a_spare_of_an_earlier_release_joins_no_shard_that_packs_its_entries(tmp_path):
    """It would get no entries, and keep a usable spare out."""
    async with LogCluster(tmp_path, spare_count=2, replace_after_s=2.0) as cluster:
        instance_id = cluster.services["s0"].get_status().spare_instance_id
        cluster._servers["s0"].register(GetLogStatus, lambda _: {"state": "spare", "spare_instance_id": instance_id})
        await wait_until(lambda: all(cluster[name].stored_record_version == RECORD_VERSION for name in ("b0", "c0")))
        await cluster.stop("a0")
        await append_until(cluster, "b0", lambda: cluster["b0"].core.membership.epoch == 2)
        assert set(cluster["b0"].core.membership.names) == {"b0", "c0", "s1"}


async def test_a_member_without_a_record_counts_as_replaced_only_once_a_spare_serves(tmp_path):
    """A node has no record if it has never run, or was down while the metadata store was restored."""
    async with LogCluster(tmp_path, spare_count=1, replace_after_s=2.0) as cluster:
        await cluster.stop("a0")
        if (stored := await cluster.metadata.get(NODE_PREFIX + "a0")) is not None:
            await cluster.metadata.compare_and_swap(NODE_PREFIX + "a0", stored.revision, None)
        replacement = wait_until_replaced(cluster.metadata, cluster.config, cluster._pools["client"], "a0")
        await asyncio.wait_for(replacement, TIMEOUT_S)
        assert has_members(cluster, "s0", {"b0", "c0", "s0"})
