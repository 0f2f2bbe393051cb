"""A machine that runs, but delays every message, loses its work to the others."""

import asyncio
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
import structlog

from gridtwin.cluster.layout import choose_multi_host_layout
from gridtwin.cluster.placement import place_nodes
from gridtwin.errors import UnavailableError
from gridtwin.log.blobs import PUT_CHANNEL
from gridtwin.log.client import ShardClient
from gridtwin.metadata.etcd_maintenance import TransferEtcdLeadership
from gridtwin.pipeline.links import keep_sequencer_links
from gridtwin.pipeline.slow_hosts import EXCLUSION_S, SlowHostDetector, probe_hosts, select_probed_nodes
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.versions.messages import SlowHostFound
from tests.versions.simulation import SEQUENCERS, WORKERS, VirtualLoop, World, run_simulation
from tests.versions.test_protocol_simulation import check_safety, get_max_gap_s

HOSTS = [f"host-{index}" for index in range(9)]
CONFIG = ClusterConfig(1, place_nodes(choose_multi_host_layout(38_000, len(HOSTS)), HOSTS))


@pytest.fixture(autouse=True)
def capture_logs():
    with structlog.testing.capture_logs():
        yield


def find_slow_hosts(get_round_trip_s):
    """Probe for 10 s. `get_round_trip_s` takes a host and the number of its probe."""
    found_hosts, counts = set(), dict.fromkeys(HOSTS, 0)

    def get_client(address, _):
        async def call(request, response_type, timeout_s):
            counts[address.host] += 1
            round_trip_s = get_round_trip_s(address.host, counts[address.host])
            await asyncio.sleep(min(round_trip_s, timeout_s))
            if round_trip_s > timeout_s:
                raise UnavailableError("timeout")

        return SimpleNamespace(call=call)

    context, loop = SimpleNamespace(config=CONFIG, peers=SimpleNamespace(get=get_client)), VirtualLoop()
    with pytest.raises(TimeoutError):
        loop.run_until_complete(asyncio.wait_for(probe_hosts(context, SlowHostDetector({}), found_hosts.add), 10))
    loop.close()
    return found_hosts


def test_every_host_of_the_usual_layout_is_probed_and_a_single_one_is_not():
    assert sorted(node.host for node in select_probed_nodes(CONFIG)) == HOSTS
    assert select_probed_nodes(ClusterConfig(1, place_nodes(choose_multi_host_layout(38_000, 9), base_port=7400))) == []


def test_only_lasting_delays_of_one_host_count():
    def delay_one_host(get_delay_s):
        return find_slow_hosts(lambda host, number: 0.002 + get_delay_s(number) * (host == "host-3"))

    assert delay_one_host(lambda number: 0.02 * (number % 2)) == {"host-3"}
    assert not delay_one_host(lambda number: 0.01 * (number % 2))
    assert not delay_one_host(lambda number: 0.04), "a distant host"
    assert not delay_one_host(lambda number: 0.2 * (40 < number < 45)), "a stall"
    assert not delay_one_host(lambda number: 9.0 * (number > 40)), "a failure"
    assert not find_slow_hosts(lambda host, number: 0.02 * (number % 2)), "the prober's own machine"


def test_an_excluded_host_is_used_when_too_few_other_workers_remain():
    workers = [f"worker-{index}" for index in range(8)]
    detector = SlowHostDetector(dict(zip(workers, HOSTS, strict=False)))
    detector.exclude_host("host-0", 0.0)
    assert detector.select_workers(workers[:7], 1.0) == workers[1:7]
    assert detector.select_workers(workers[:6], 1.0) == workers[:6]


def test_a_host_that_is_slow_only_while_it_has_work_returns_ever_more_rarely():
    detector, return_times_s = SlowHostDetector({}), []
    for time_s in range(1500):
        if detector.get_excluded_host(time_s) is None:
            return_times_s.append(time_s)
            detector.exclude_host(HOSTS[0], time_s)
    assert return_times_s == [0, 30, 90, 210, 450, 930, 1410]
    detector.exclude_host(HOSTS[0], 5000)
    assert detector.get_excluded_host(5000 + EXCLUSION_S) is None


def test_sequencers_that_disagree_do_not_alternate():
    detector = SlowHostDetector({})
    for time_s in range(60):
        detector.exclude_host(HOSTS[time_s % 2], time_s)
        assert detector.get_excluded_host(time_s) == HOSTS[0]


@pytest.mark.parametrize(("is_leader_slow", "has_standby"), [(False, True), (True, True), (True, False)])
def test_a_slow_hosts_worker_and_leader_are_replaced_until_it_has_recovered(monkeypatch, is_leader_slow, has_standby):
    contexts, create_context, slow_host = {}, World.create_context, WORKERS[1]

    def record_context(world, process):
        contexts[process.name] = create_context(world, process)
        return contexts[process.name]

    async def run_scenario(world):
        world.is_storm = False
        await asyncio.sleep(3)
        leader = world.leader
        (standby,) = set(SEQUENCERS) - {leader}
        if is_leader_slow:
            contexts[leader].node = msgspec.structs.replace(contexts[leader].node, host=slow_host)
        for name in SEQUENCERS:
            world.processes[name].handlers[SlowHostFound](SlowHostFound(slow_host))
        if not has_standby:
            world.inject_fault("crash", standby)
        for duration_s, part_count, avoided_host in ((1, 2, slow_host), (EXCLUSION_S / 10, 3, None)):
            await asyncio.sleep(duration_s)
            assert world.leader == (standby if is_leader_slow and has_standby else leader)
            assert len(world.commits[-1][1].parts) == part_count
            assert world.processes[WORKERS[0]].slow_host == avoided_host

    monkeypatch.setattr("gridtwin.pipeline.slow_hosts.MIN_REMAINING_SHARE", 0.6)
    monkeypatch.setattr("gridtwin.pipeline.slow_hosts.EXCLUSION_S", EXCLUSION_S / 10)
    monkeypatch.setattr(World, "create_context", record_context)
    for seed in range(3):
        world = run_simulation(run_scenario, seed)
        check_safety(world)
        assert get_max_gap_s(world, 3) < 0.5


def test_the_leader_asks_only_the_etcd_member_of_its_own_host_to_give_up_the_lead(monkeypatch):
    requests, create_context = set(), World.create_context

    def add_members(world, process):
        context = create_context(world, process)
        members = [NodeConfig(f"etcd-{host}", "etcd", 2, host) for host in (*SEQUENCERS, WORKERS[0])]
        context.config = msgspec.structs.replace(context.config, nodes=(*context.config.nodes, *members))
        get_client = context.peers.get

        def record_request(host, request):
            assert isinstance(request, TransferEtcdLeadership)
            requests.add((process.name, host, *request.avoided_hosts))

        context.peers.get = lambda address, *arguments: (
            SimpleNamespace(notify=partial(record_request, address.host))
            if address.port == 2
            else get_client(address, *arguments)
        )
        return context

    monkeypatch.setattr(World, "create_context", add_members)
    world = run_simulation(lambda world: asyncio.sleep(3), 0)
    assert requests == {(world.leader,) * 3}


async def test_a_slow_hosts_replica_is_asked_last_among_the_readers(monkeypatch):
    monkeypatch.setattr(ShardClient, "_refresh_memberships", AsyncMock())
    client = ShardClient(SimpleNamespace(config=CONFIG, node=CONFIG.get_nodes("worker")[0], peers=Mock()))
    first, second, writer = client.order_members(0, "frames")
    client.set_slow_host(first.host)
    assert client.order_members(0, "frames") == client.order_members(0, "other") == [second, first, writer]


async def test_a_standby_opens_the_connections_of_a_leader():
    is_finished, client = asyncio.Event(), Mock(blob_shards=[6], initial_shard_count=6)
    metadata = SimpleNamespace(get=AsyncMock(side_effect=lambda _: is_finished.set()))
    context = SimpleNamespace(config=CONFIG, peers=Mock(), metadata=metadata)
    task = asyncio.create_task(keep_sequencer_links(context, client))
    await is_finished.wait()
    task.cancel()
    expected_addresses = {node.rpc_address for node in CONFIG.nodes if node.role in ("worker", "api")}
    assert {call.args[0] for call in context.peers.get.call_args_list} == expected_addresses
    client.order_members.assert_called_once_with(6, PUT_CHANNEL)
