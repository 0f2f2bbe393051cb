import math
from collections import Counter, defaultdict
from itertools import combinations

import pytest

from gridtwin.cluster.layout import Layout, choose_layout, choose_multi_host_layout
from gridtwin.cluster.placement import place_nodes, read_hosts_file
from gridtwin.errors import InvalidInputError
from gridtwin.log.writer_order import order_writer_first
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.config_file import validate_config
from gridtwin.runtime.spares import rank_replacements


@pytest.mark.parametrize(("host_count", "domain_count"), [(3, 3), (8, 8), (12, 3), (31, 4), (100, 100), (1000, 10)])
def test_redundant_nodes_share_no_failure_domain(host_count, domain_count):
    hosts = [f"host{index}@rack{index % domain_count}" for index in range(host_count)]
    nodes = place_nodes(choose_multi_host_layout(38_000, host_count), hosts)
    validate_config(ClusterConfig(1, nodes))
    groups = defaultdict(list)
    for node in nodes:
        if node.shard is not None or (node.role in ("etcd", "api", "sequencer") and not node.is_spare):
            groups[node.role, node.shard].append(node.domain)
    assert all(len(set(domains)) == len(domains) > 1 for domains in groups.values())
    if host_count >= 100:
        assert max(Counter(node.host for node in nodes if "spare" not in node.name).values()) == 1


@pytest.mark.parametrize(("host_count", "domain_count"), [(4, 4), (6, 3), (9, 9), (9, 3), (12, 4), (40, 3)])
def test_each_group_has_a_spare_of_its_own_for_any_lost_host_or_domain(host_count, domain_count):
    hosts = [f"host{index}@site{index % domain_count}" for index in range(host_count)]
    nodes = place_nodes(choose_multi_host_layout(38_000, host_count), hosts)
    groups = defaultdict(lambda: ([], []))
    for node in (node for node in nodes if node.role in ("log", "etcd")):
        is_spare = node.is_spare or node.spare_for is not None
        groups[node.spare_for if is_spare else node.shard][is_spare].append(node)
    for role in ("api", "sequencer", "worker"):
        for lost in nodes:  # One may restart afterwards.
            assert len({node.host for node in nodes if node.role == role and node.domain != lost.domain}) >= 2
    for members, spares in groups.values():
        for lost in members:
            after_host = rank_replacements([node for node in spares if node.host != lost.host], members, lost.name)
            assert after_host[0].domain not in {node.domain for node in members if node != lost}
            assert rank_replacements([node for node in spares if node.domain != lost.domain], members, lost.name)


@pytest.mark.parametrize("hosts", [[], ["a"], ["a", "b", "c"]])
def test_there_is_no_spare_where_none_could_help(hosts):
    assert not [node for node in place_nodes(Layout(metadata="etcd"), hosts) if "spare" in node.name]


def test_concurrent_local_clusters_get_disjoint_ports():
    first, second = ({port for node in place_nodes(Layout()) for port in node.ports} for _ in range(2))
    assert first.isdisjoint(second)


@pytest.mark.parametrize(
    ("hosts", "expected_message"),
    [(["a", "b"], "at least 3"), (["a@x", "b@x", "c@y"], "at least 3"), (["a", "b", "a"], "2 times"), (["a/b"], "a/b")],
)
def test_invalid_hosts(hosts, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        place_nodes(Layout(), hosts)


def test_layout_fits_the_grid_and_the_machine():
    assert choose_layout(38_000, 32) == Layout(result_shard_count=1)
    for layout in (choose_layout(38_000, 2), choose_layout(300, 32)):
        assert (layout.shard_count, layout.worker_count) == (1, 2)
    with pytest.raises(InvalidInputError, match="worker_count=0"):
        Layout(worker_count=0)


def test_spare_avoids_the_hosts_of_etcd():
    layout = Layout(shard_count=1, worker_count=3, spare_count=1, metadata="etcd")
    nodes = place_nodes(layout, [f"host-{index}" for index in range(14)])
    log_hosts = {node.host for node in nodes if node.role == "log"}
    assert log_hosts.isdisjoint(node.host for node in nodes if node.role == "etcd")


def test_hosts_file_may_have_comments_and_a_byte_order_mark(tmp_path):
    (tmp_path / "hosts").write_text("# Rack 1\r\na@rack1  # spare\r\n\r\n b \r\n", encoding="utf-8-sig")
    assert read_hosts_file(tmp_path / "hosts") == ["a@rack1", "b"]


@pytest.mark.parametrize(
    ("text", "expected_message"), [("a\n10.0.0.2 b\n", "line 2 is '10.0.0.2 b'"), ("\n", "lists no host")]
)
def test_hosts_file_needs_one_host_per_line(tmp_path, text, expected_message):
    (tmp_path / "hosts").write_text(text)
    with pytest.raises(InvalidInputError, match=expected_message):
        read_hosts_file(tmp_path / "hosts")


def test_host_names_that_differ_in_case_are_one_machine():
    with pytest.raises(InvalidInputError, match="host='a' 2 times"):
        place_nodes(Layout(), ["a", "b", "A"])


@pytest.mark.parametrize("spelling", ["Rack1", " rack 1", "\uff32ack1"])
def test_spellings_of_one_failure_domain_count_once(spelling):
    with pytest.raises(InvalidInputError, match="at least 3 domains"):
        place_nodes(Layout(shard_count=1), ["a@rack1", f"b@{spelling}", "c@rack2"])
    assert NodeConfig("b", "log", 1, failure_domain=spelling).domain == "rack1"


def test_a_failed_host_takes_one_worker_and_leaves_its_shards_to_different_hosts():
    layout = choose_multi_host_layout(38_000, 9)
    assert layout.shard_count == 6
    nodes = place_nodes(layout, [f"host-{index}" for index in range(9)])
    assert len({node.host for node in nodes if node.role == "worker"}) == layout.worker_count
    shard_hosts = [{node.host for node in nodes if node.shard == shard} for shard in range(6)]
    assert all(len(first & second) <= 1 for first, second in combinations(shard_hosts, 2))


@pytest.mark.parametrize(("host_count", "domain_count"), [(3, 3), (6, 3), (6, 6), (8, 8), (9, 3), (9, 9), (12, 4)])
def test_writers_are_divided_evenly_among_the_hosts(host_count, domain_count):
    hosts = [f"host{index}@rack{index % domain_count}" for index in range(host_count)]
    nodes = place_nodes(Layout(shard_count=6, result_shard_count=1, metadata="etcd"), hosts)
    shards = [[node for node in nodes if node.shard == shard] for shard in range(7)]
    writer_counts = Counter(order_writer_first(shards[shard], shard)[0].host for shard in range(6))
    assert max(writer_counts.values()) == math.ceil(6 / host_count)
    if host_count == domain_count == 9:
        assert writer_counts.keys().isdisjoint(node.host for node in shards[6])
