"""Hosts are added to and removed from a running cluster."""

import asyncio
import contextlib
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gridtwin.cluster.control import fetch_statuses
from gridtwin.cluster.credential_follower import CredentialFollower
from gridtwin.cluster.host_plans import ReplicaGroup, plan_added_nodes, plan_remaining_nodes, require_successors
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.placement import Host, allocate_ports, place_nodes
from gridtwin.cluster.registry_exchange import GetRegistry
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.pipeline.membership import HomeAssignment, WorkerMonitor, get_heartbeat_interval_s
from gridtwin.runtime.config import ClusterConfig, EstimationConfig
from gridtwin.runtime.config_file import load_config, validate_config
from gridtwin.runtime.rpc_roles import may_send
from gridtwin.runtime.security import Security
from tests.cluster.test_incarnations import fetch_version, require_command
from tests.rollout.support import run_command, wait_until
from tests.support.credentials import create_config


def create_cluster(hosts):
    config = ClusterConfig(1, place_nodes(Layout(1, metadata="etcd"), hosts))
    log, etcd = config.get_nodes("log"), config.get_nodes("etcd")
    return config, [ReplicaGroup(0, log[:3], log[3:]), ReplicaGroup(None, etcd[:3], etcd[3:])]


def test_an_added_host_gets_the_spares_that_are_lacking():
    config, groups = create_cluster(["a", "b", "c"])
    with pytest.raises(InvalidInputError, match="shard=0 has no running spare"):
        require_successors(groups, "a", ["log-0-0"])
    nodes = plan_added_nodes(config, groups, Host("d"), 7400, {"worker": 1})
    assert [node.name for node in nodes] == ["spare-0-r1", "etcd-spare-r1", "worker-0-r1"]
    validate_config(replace(config, nodes=(*config.nodes, *nodes)))
    with pytest.raises(InvalidInputError, match="would get no node"):
        plan_added_nodes(*create_cluster(["a", "b", "c", "d"]), Host("e"), 7400, {})


def test_the_remaining_nodes_are_a_valid_cluster_also_while_two_members_share_a_domain():
    config, groups = create_cluster([f"host{index}@site{index % 3}" for index in range(6)])
    for group in groups:
        lost = group.members[0]
        spare = next(node for node in group.spares if node.domain != lost.domain)
        repaired = group._replace(members=[*group.members[1:], spare])
        nodes = plan_remaining_nodes(config, [repaired], lost.host)
        assert lost.host not in {node.host for node in nodes}
        validate_config(
            replace(
                config,
                nodes=(*(n for n in config.nodes if n.role != lost.role), *(n for n in nodes if n.role == lost.role)),
            )
        )


def test_the_suspicion_timeout_follows_the_heartbeat_interval_of_added_workers():
    monitor = WorkerMonitor(["a"])
    monitor.set_names([f"worker-{index}" for index in range(400)])
    assert monitor.suspicion_timeout_s > 2 * get_heartbeat_interval_s(400)


async def test_a_worker_that_finds_no_store_asks_the_nodes_for_their_list(tmp_path):
    config, requests = create_config(tmp_path / "secrets", create_cluster(["a", "b", "c"])[0].nodes), []

    async def refuse_request(request, *_):
        requests.append(request)
        raise UnavailableError("nothing answers")

    node = config.get_node("worker-0")
    context = SimpleNamespace(
        config=config,
        node=node,
        data_directory=tmp_path,
        security=Security.for_node(config, node),
        metadata=SimpleNamespace(get=refuse_request),
        peers=SimpleNamespace(get=lambda _: SimpleNamespace(call=refuse_request)),
        server=SimpleNamespace(register=lambda *_: None),
        add_status=lambda *_: None,
    )
    await CredentialFollower(context).poll()
    assert any(isinstance(request, GetRegistry) for request in requests)
    assert may_send("worker", "GetRegistry")


def test_an_added_worker_has_no_home_areas_until_it_runs():
    homes = HomeAssignment(["a", "b"], lambda count: [area * count // 6 for area in range(6)])
    homes.set_names(["a", "b", "c"])
    assert homes.place_areas(["a", "b"]) == [0, 0, 0, 1, 1, 1]
    assert homes.place_areas(["a", "b", "c"]) == [0, 0, 1, 1, 2, 2]
    assert homes.place_areas(["a", "b"]) == [0, 0, 1, 1, 1, 1]
    homes.set_names(["b", "c"])
    assert homes.place_areas(["b", "c"]) == [0, 0, 0, 1, 1, 1]


async def test_a_host_is_replaced_without_a_restart_of_another(small_system, tmp_path):
    layout = Layout(1, worker_count=1, sequencer_count=1, api_count=1, history_count=0, whatif_count=0)
    hosts, port = ["127.0.0.1", "127.0.0.2", "127.0.0.3"], allocate_ports(24)
    options = {"hosts": hosts, "base_port": port, "estimation": EstimationConfig(version_interval_ms=200.0)}
    path = initialize_cluster(tmp_path / "grid", small_system, layout, **options)
    old_host = load_config(path).get_node("worker-0").host

    async def get_statuses():
        return {item.name: item.process for item in await fetch_statuses(load_config(path))}

    async def wait_for_health():
        async def is_healthy():
            return (await run_command("cluster", "status", path))[0] == 0

        await wait_until(is_healthy)

    with contextlib.ExitStack() as stack:
        supervisors = {}
        for host in hosts:  # Each has its own copy of cluster.toml, which never changes.
            await require_command("cluster", "export-host", path, host, "--output", tmp_path / host)
            (tmp_path / host / "data").symlink_to(tmp_path / "grid" / "data")
            supervisors[host] = stack.enter_context(Supervisor(tmp_path / host, host))
        await wait_for_health()
        before = await get_statuses()
        status, output = await run_command("cluster", "remove-host", path, old_host)
        assert (status, "last nodes of the roles ['worker']" in output) == (1, True), output
        await require_command(
            "cluster", "add-host", path, "127.0.0.4", "--like", old_host, "--output", tmp_path / "new"
        )
        await asyncio.to_thread(stack.enter_context(Supervisor(tmp_path / "new", "127.0.0.4")).wait_until_ready)
        await require_command("cluster", "remove-host", path, old_host)
        await wait_for_health()
        after = await get_statuses()
        assert sorted(after.keys() - before.keys()) == ["spare-0-r1", "worker-0-r1"]
        assert all(after[name].instance_id == before[name].instance_id for name in after.keys() & before.keys())
        # The worker is older than the next sequencer.
        await require_command(
            "cluster", "add-host", path, "127.0.0.5", "--sequencers", 1, "--output", tmp_path / "newer"
        )
        await asyncio.to_thread(stack.enter_context(Supervisor(tmp_path / "newer", "127.0.0.5")).wait_until_ready)
        supervisor = supervisors[load_config(path).get_node("sequencer-0").host]
        supervisor.kill_node("sequencer-0", restart=False)
        version = await fetch_version(path)

        async def has_new_version():
            return await fetch_version(path) > version + 1

        await wait_until(has_new_version)
        supervisor.start_node("sequencer-0")
        # A host's directory has the first list of nodes.
        status, output = await run_command("cluster", "targets", tmp_path / min(supervisors.keys() - {old_host}))
        assert (status, "worker-0-r1" in output, '"worker-0"' in output) == (0, True, False), output
        version = await fetch_version(path)
        for supervisor in (item for host, item in supervisors.items() if host != old_host):
            for node in supervisor.nodes:
                supervisor.restart_node(node.name)
        await wait_for_health()
        assert await fetch_version(path) > version
        assert "node_removed" in supervisors[old_host].get_log_path("worker-0").read_text()


@pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not on PATH; `make test` installs it")
async def test_the_store_is_restored_with_exports_that_list_a_removed_etcd_member(small_system, tmp_path):
    layout = Layout(1, worker_count=1, sequencer_count=1, api_count=1, history_count=0, whatif_count=0, metadata="etcd")
    hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
    options = {
        "hosts": hosts,
        "base_port": allocate_ports(24),
        "estimation": EstimationConfig(version_interval_ms=200.0),
    }
    path = initialize_cluster(tmp_path / "grid", small_system, layout, **options)

    async def has_succeeded(*arguments):
        return (await run_command(*arguments, path))[0] == 0

    with contextlib.ExitStack() as stack:
        supervisors = {}
        for host in hosts:
            await require_command("cluster", "export-host", path, host, "--output", tmp_path / host)
            (tmp_path / host / "data").symlink_to(tmp_path / "grid" / "data")
            supervisors[host] = stack.enter_context(Supervisor(tmp_path / host, host))
        await wait_until(lambda: has_succeeded("cluster", "status"))
        await require_command(
            "cluster", "add-host", path, "127.0.0.4", "--like", hosts[0], "--output", tmp_path / "new"
        )
        supervisors["127.0.0.4"] = stack.enter_context(Supervisor(tmp_path / "new", "127.0.0.4"))
        await asyncio.to_thread(supervisors["127.0.0.4"].wait_until_ready)
        await require_command("cluster", "remove-host", path, hosts[0])
        supervisors.pop(hosts[0]).stop()
        version, nodes = await fetch_version(path), load_config(path).get_nodes("etcd")
        for node in nodes:
            supervisors[node.host].wipe_node(node.name, restart=False)
        for node in nodes:
            supervisors[node.host].start_node(node.name)
        await wait_until(lambda: has_succeeded("metadata", "restore"))
        await wait_until(lambda: has_succeeded("cluster", "status"))
        assert await fetch_version(path) > version
