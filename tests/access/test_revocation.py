"""A revocation on a running cluster."""

import asyncio

from gridtwin.cli.credentials import revoke_credential
from gridtwin.cluster import registry_exchange
from gridtwin.errors import UnavailableError
from gridtwin.runtime.secret_paths import REGISTRY_NAME
from tests.cluster.test_commands import fetch_url, run_command
from tests.cluster.test_rollback import wait_for_version
from tests.polling import wait_until
from tests.support.credentials import fetch_credential


def test_the_command_names_each_node_that_has_not_saved_the_revocation(running_cluster):
    """Y207."""
    cluster, paused_names = running_cluster, {"api-0", "log-0-1"}
    credential = fetch_credential(cluster.config_path, "viewer", "ada")
    for name in paused_names:
        cluster.pause_node(name)
    try:
        output = run_command("credentials", "revoke", cluster.config_path, "ada")
        registry = cluster.security.paths.registry.read_bytes()
        for node in cluster.nodes:
            path = cluster.get_log_path(node.name).with_suffix("") / REGISTRY_NAME
            assert node.name in output or (node.name not in paused_names and path.read_bytes() == registry)
    finally:
        for name in paused_names:
            cluster.resume_node(name)
    url = f"http://{cluster.config.get_node('api-0').public_address}/v1/time"
    wait_until(lambda: fetch_url(url, credential)[0] == 401)


def test_a_name_that_was_never_issued_is_refused(running_cluster):
    for arguments, message in (
        (["nobody"], "no person has"),
        (["viewer", "--gateway"], "no gateway has"),
        (["elsewhere", "--host"], "no certificate was issued"),
        (["127.0.0.1", "--host"], "only one"),
    ):
        assert message in run_command(
            "credentials", "revoke", running_cluster.config_path, *arguments, expected_status=1
        )


def test_an_empty_host_name_does_not_revoke_the_administrator(running_cluster):
    """A501."""
    assert "has no node" in run_command("cluster", "remove-host", running_cluster.config_path, "", expected_status=1)
    run_command("credentials", "list", running_cluster.config_path)


def test_a_recovered_administrators_directory_undoes_no_later_revocation(running_cluster, tmp_path):
    config_path, directory = running_cluster.config_path, tmp_path / "recovered"
    credentials = [fetch_credential(config_path, "viewer", name) for name in ("bob", "eve", "viewer")]
    asyncio.run(wait_for_version(running_cluster, 1))
    run_command("backup", config_path, tmp_path / "backup")
    run_command("credentials", "revoke", config_path, "bob")
    run_command("credentials", "recover", tmp_path / "backup", directory)
    run_command("credentials", "revoke", directory, "eve")
    url = f"http://{running_cluster.config.get_node('api-0').public_address}/v1/time"
    wait_until(lambda: fetch_url(url, credentials[1])[0] == 401)
    assert [fetch_url(url, credential)[0] for credential in credentials] == [401, 401, 200]


def test_a_change_outlasts_the_reconnection_that_follows_the_upgrade(running_cluster, monkeypatch):
    errors, read_store = [UnavailableError("the connection closed")], registry_exchange.read_store

    async def fail_once(*arguments):
        if errors:
            raise errors.pop()
        return await read_store(*arguments)

    credential = fetch_credential(running_cluster.config_path, "viewer", "mallory")
    monkeypatch.setattr(registry_exchange, "read_store", fail_once)
    revoke_credential(running_cluster.config_path, "mallory")
    url = f"http://{running_cluster.config.get_node('api-0').public_address}/v1/time"
    wait_until(lambda: fetch_url(url, credential)[0] == 401)
    assert not errors
