"""An administrator's directory that `credentials recover` has written from a backup that is out of date."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gridtwin.cluster.host_export import export_host_directory
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import AuthenticationError, UnavailableError
from gridtwin.files import read_toml
from gridtwin.runtime.config import ClusterConfig, NodeConfig
from gridtwin.runtime.config_file import load_config, save_config
from gridtwin.runtime.rpc import RpcPool
from gridtwin.runtime.security import Security
from gridtwin.runtime.status import GetNodeStatus
from tests.archive.test_lost_model import LAYOUT
from tests.cluster.test_commands import run_command
from tests.cluster.test_rollback import wait_for_version
from tests.polling import TIMEOUT_S, retry_while_unavailable, wait_until
from tests.support.credentials import fetch_credential

ADDED_NODE = NodeConfig("whatif-9", "whatif", 1, "127.0.0.9", failure_domain="127.0.0.1")


def add_node(directory):
    config = read_toml(directory / "cluster.toml", ClusterConfig)
    save_config(replace(config, nodes=(*config.nodes, ADDED_NODE)), directory / "cluster.toml")


@pytest.fixture(scope="module")
def original(small_system, tmp_path_factory):
    """After the backup, ada is revoked, and then bob, whose revocation only the key directory gets."""
    directory = tmp_path_factory.mktemp("original")
    config_path, location = initialize_cluster(directory / "grid", small_system, LAYOUT), directory / "backup"
    with pytest.MonkeyPatch.context() as patch, Supervisor(config_path) as supervisor:
        patch.setenv("GRIDTWIN_KEY_DIRECTORY", str(directory / "keys"))
        supervisor.wait_until_ready()
        asyncio.run(wait_for_version(supervisor, 1))
        credentials = {name: fetch_credential(config_path, "viewer", name) for name in ("ada", "bob", "eve")}
        run_command("backup", config_path, location)
        run_command("credentials", "revoke", config_path, "ada")
        location.rename(directory / "unmounted")
        run_command("credentials", "revoke", config_path, "bob")
        (directory / "unmounted").rename(location)
    return SimpleNamespace(directory=directory, location=location, credentials=credentials, config_path=config_path)


@pytest.fixture
def cluster(original):
    """Only for the tests that need it running: `cluster reset` refuses a running cluster."""
    with Supervisor(original.config_path) as supervisor:
        supervisor.wait_until_ready()
        yield supervisor


@pytest.mark.parametrize(("keys_name", "revoked_names"), [("keys", ["ada", "bob"]), ("absent", ["ada"])])
def test_a_reset_undoes_no_revocation_that_was_found(original, tmp_path, monkeypatch, keys_name, revoked_names):
    monkeypatch.setenv("GRIDTWIN_KEY_DIRECTORY", str(original.directory / keys_name))
    key_path = next(original.directory.glob("keys/*/backup.key"))
    run_command("credentials", "recover", original.location, tmp_path, "--key-file", key_path)
    run_command("cluster", "reset", tmp_path)
    verifier = Security.from_config(load_config(tmp_path)).credentials
    assert verifier.authenticate(original.credentials["eve"]).name == "eve"
    for name in revoked_names:
        with pytest.raises(AuthenticationError, match="revoked"):
            verifier.authenticate(original.credentials[name])


def test_revoking_a_host_covers_the_certificates_issued_after_the_backup(original, cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("GRIDTWIN_KEY_DIRECTORY", str(original.directory / "keys"))
    lost, recovered = tmp_path / "lost", tmp_path / "recovered"
    shutil.copytree(original.directory / "grid", lost, ignore=shutil.ignore_patterns("data"))
    add_node(lost)
    export_host_directory(lost, ADDED_NODE.host, tmp_path / "leaked")

    async def request_status(export_name):
        peers = RpcPool(Security.for_node(load_config(tmp_path / export_name), ADDED_NODE))
        try:
            await peers.get(cluster.config.get_node("api-0").rpc_address).call(GetNodeStatus(), object, TIMEOUT_S)
        finally:
            peers.close()

    asyncio.run(retry_while_unavailable(request_status, "leaked"))
    run_command("credentials", "recover", original.location, recovered)
    add_node(recovered)
    export_host_directory(recovered, ADDED_NODE.host, tmp_path / "unused")
    run_command("credentials", "revoke", recovered, ADDED_NODE.host, "--host")
    node_path = cluster.get_log_path("api-0").with_suffix("") / "credentials.registry"
    wait_until(lambda: node_path.read_bytes() == (recovered / "secrets/credentials.registry").read_bytes())
    export_host_directory(recovered, ADDED_NODE.host, tmp_path / "reinstalled")
    asyncio.run(retry_while_unavailable(request_status, "reinstalled"))
    for export_name in "leaked", "unused":
        with pytest.raises(UnavailableError):
            asyncio.run(request_status(export_name))
