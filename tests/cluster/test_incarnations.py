"""A cluster begins only with a command, and the nodes of an earlier incarnation take no part in it."""

import asyncio
import contextlib
import shutil
import socket
from pathlib import Path

import pytest
from msgspec.structs import replace

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.bootstrap import PERMIT_NAME
from gridtwin.cluster.control import connect_to_nodes
from gridtwin.cluster.fencing import FENCE_NAME
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import DataDeletedError, InvalidInputError, UnavailableError
from gridtwin.log.blobs import BlobRef, GetBlob, PutBlob
from gridtwin.log.entries import StreamKind, create_stream_id
from gridtwin.log.formatting import fetch_log_statuses, format_shard
from gridtwin.runtime.config import EstimationConfig
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.incarnation import has_origin
from tests.polling import TIMEOUT_S, retry_while_unavailable
from tests.rollout.support import run_command, wait_until
from tests.support.credentials import create_cluster_key_secrets

LAYOUT = Layout(1, 0, worker_count=1, sequencer_count=1, api_count=1, history_count=0, whatif_count=0)
ESTIMATION = EstimationConfig(version_interval_ms=200.0)


async def require_command(*arguments):
    status, output = await run_command(*arguments)
    assert status == 0, output


async def fetch_version(config_path):
    async with OperatorClient(get_profile_path(config_path, "viewer"), timeout_s=TIMEOUT_S) as client:
        return (await client.get_status()).version


async def wait_for_log_states(config, expected_states):
    async def has_states():
        async with connect_to_nodes(config) as peers:
            statuses = await fetch_log_statuses(config.get_nodes("log"), peers)
        return sorted(status.state for status in statuses.values()) == expected_states

    await wait_until(has_states)


def test_init_formats_only_the_disks_of_one_machine(small_system, tmp_path):
    initialize_cluster(tmp_path / "hosts", small_system, LAYOUT, hosts=["a", "b", "c"])
    assert (tmp_path / "hosts" / PERMIT_NAME).exists()
    assert not (tmp_path / "hosts" / "data").exists()
    initialize_cluster(tmp_path / "first", small_system, LAYOUT, data_directory="../data")
    assert not (tmp_path / "first" / PERMIT_NAME).exists()
    assert len(list(tmp_path.glob("data/log-0-*/shard-0"))) == 3
    with pytest.raises(InvalidInputError, match="never overwritten"):
        initialize_cluster(tmp_path / "second", small_system, LAYOUT, data_directory="../data")


async def test_empty_disks_are_bootstrapped_once(small_system, tmp_path):
    """The directory is as `init` leaves it for several machines."""
    config_path = initialize_cluster(tmp_path / "grid", small_system, LAYOUT, estimation=ESTIMATION)
    shutil.rmtree(tmp_path / "grid" / "data")
    (permit_path := config_path.with_name(PERMIT_NAME)).touch()
    with Supervisor(config_path) as cluster:
        await wait_for_log_states(cluster.config, ["empty"] * 3)
        status, output = await run_command("log", "status", config_path)
        assert (status, output.count("gridtwin cluster bootstrap")) == (1, 3)
        await require_command("cluster", "bootstrap", config_path)
        assert await fetch_version(config_path) >= 1
        # Later versions would cease to name the lost blobs, of which nothing else tells the formatted members.
        cluster.processes.stop([node.name for node in cluster.config.get_nodes("worker")])
        log_names = [node.name for node in cluster.config.get_nodes("log")]
        for name in log_names:
            cluster.wipe_node(name, restart=False)
        cluster.processes.start(log_names)
        await wait_for_log_states(cluster.config, ["empty"] * 3)
        assert "has been formatted before" in (await run_command("cluster", "bootstrap", config_path))[1]
        permit_path.touch()
        assert "has run before" in (await run_command("cluster", "bootstrap", config_path))[1]
        await wait_for_log_states(cluster.config, ["empty"] * 3)
        assert "--confirm" in (await run_command("log", "accept-loss", config_path, 0))[1]
        await wait_for_log_states(cluster.config, ["incomplete"] * 3)


async def test_a_loss_that_no_version_names_is_remembered_until_it_is_accepted(small_system, tmp_path):
    """S40."""
    config_path = initialize_cluster(tmp_path / "grid", small_system, LAYOUT, estimation=ESTIMATION)

    async def list_loss(*options):
        status, output = await run_command("log", "accept-loss", config_path, 0, *options)
        return (status == 0 or "--confirm" in output) and output

    with contextlib.ExitStack() as stack:
        stack.callback((cluster := Supervisor(config_path)).stop)
        log_names = [node.name for node in cluster.config.get_nodes("log")]
        for name in log_names:
            shutil.rmtree(Path(cluster.config.data_directory) / name)
        cluster.start([*log_names, cluster.config.get_nodes("metadata")[0].name])
        await wait_for_log_states(cluster.config, ["empty"] * 3)
        async with connect_to_nodes(cluster.config) as peers:
            await format_shard(cluster.config.get_nodes("log"), 0, peers, is_after_loss=True)
        cluster.processes.stop(log_names)
        cluster.processes.start(log_names)
        await wait_for_log_states(cluster.config, ["serving"] * 3)
        assert "before its disks were formatted" in (output := await wait_until(list_loss))
        assert "The loss is accepted" in await list_loss("--confirm", output.split()[-1])
        assert "knows of no entry that is lost" in await list_loss()
        async with connect_to_nodes(cluster.config) as peers:
            request = GetBlob(BlobRef(0, create_stream_id(StreamKind.BLOB, 1), 0, 1))
            with pytest.raises(DataDeletedError):
                await peers.get(cluster.config.get_node(log_names[0]).rpc_address).call(request, bytes, TIMEOUT_S)


async def test_a_reset_cluster_archives_below_its_own_incarnation_id(small_system, tmp_path):
    """docs/storage.md has the administrator delete the earlier incarnation's directory of the archive."""
    config_path = initialize_cluster(tmp_path, small_system, LAYOUT)
    for _ in range(2):
        shutil.rmtree(tmp_path / "data")
        await require_command("cluster", "reset", config_path)
        config = load_config(config_path)
        assert config.log.archive_prefix == f"{config.incarnation_id}/"


async def test_a_reset_cluster_checks_the_sensor_tables_of_gateways_as_a_restored_one_does(small_system, tmp_path):
    """A601. The ingest server takes an ID with the empty origin for that of a new cluster."""
    config_path = initialize_cluster(tmp_path, small_system, LAYOUT)
    shutil.rmtree(tmp_path / "data")
    await require_command("cluster", "reset", config_path)
    assert not has_origin(load_config(config_path).incarnation_id, b"")


async def test_a_reset_is_refused_while_a_log_node_may_be_paused(small_system, tmp_path):
    """A607."""
    config_path = initialize_cluster(tmp_path, small_system, LAYOUT)
    shutil.rmtree(tmp_path / "data")
    address = load_config(config_path).get_nodes("log")[0].rpc_address
    with socket.create_server((address.host, address.port)):
        status, output = await run_command("cluster", "reset", config_path)
        assert (status, "may still be running" in output) == (1, True), output
        await require_command("cluster", "reset", config_path, "--hosts-are-lost")


async def test_a_reset_of_an_earlier_release_names_the_step_that_makes_its_credentials_valid(small_system, tmp_path):
    config_path = initialize_cluster(tmp_path, small_system, LAYOUT)
    for name in ("data", "secrets"):
        shutil.rmtree(tmp_path / name)
    create_cluster_key_secrets(tmp_path / "secrets")
    assert "gridtwin credentials confirm" in (await run_command("cluster", "reset", config_path))[1]
    await require_command("credentials", "confirm", config_path)
    shutil.rmtree(tmp_path / "data")
    status, output = await run_command("cluster", "reset", config_path)
    assert (status, "credentials confirm" in output) == (0, False), output


async def test_a_reset_is_refused_while_nodes_run_on_other_machines(small_system, tmp_path):
    config_path = initialize_cluster(tmp_path / "host", small_system, LAYOUT, estimation=ESTIMATION)
    directory = shutil.copytree(tmp_path / "host", tmp_path / "administrator", ignore=shutil.ignore_patterns("data"))
    with Supervisor(config_path) as cluster:
        await asyncio.to_thread(cluster.wait_until_ready)
        status, output = await run_command("cluster", "reset", directory)
        assert (status, "still running: log-0-" in output) == (1, True), output
        assert (directory / "cluster.toml").read_bytes() == config_path.read_bytes()
        await require_command("backup", directory, tmp_path / "backup")


async def test_members_that_outlast_a_restore_stop_until_their_own_store_returns(small_system, tmp_path):
    """R52. While no store answers they acknowledge, as they must in a partition."""
    layout = replace(LAYOUT, spare_count=2)
    config_path = initialize_cluster(tmp_path / "grid", small_system, layout, estimation=ESTIMATION)
    spare_names, restored_path = ["spare-0", "spare-1"], tmp_path / "restored" / "cluster.toml"

    async def put_blob():
        async with connect_to_nodes(earlier.config) as peers:
            client = peers.get(earlier.config.get_node("spare-0").rpc_address)
            return await client.call(PutBlob(b"acknowledged"), BlobRef, TIMEOUT_S)

    async def are_spares_fenced():
        paths = (Path(earlier.config.data_directory) / name / FENCE_NAME for name in spare_names)
        return all(path.exists() for path in paths)

    with Supervisor(config_path) as earlier:
        await asyncio.to_thread(earlier.wait_until_ready)
        await fetch_version(config_path)
        await require_command("backup", config_path, tmp_path / "backup")
        for name in ("log-0-0", "log-0-1"):
            await require_command("log", "drain", config_path, name)
        other_names = [node.name for node in earlier.nodes if node.name not in spare_names]
        earlier.processes.stop(other_names)
        await retry_while_unavailable(put_blob)
        await require_command("restore", tmp_path / "backup", restored_path.parent)
        assert load_config(restored_path).incarnation_id not in (None, earlier.config.incarnation_id)
        with contextlib.ExitStack() as stack:
            stack.callback((restored := Supervisor(restored_path)).stop)
            restored.start(other_names)
            await wait_until(are_spares_fenced)
            assert await fetch_version(restored_path) > 10**12
            with pytest.raises(UnavailableError):
                await put_blob()
        earlier.processes.start(other_names)
        await retry_while_unavailable(put_blob)
