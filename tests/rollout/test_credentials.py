"""Credentials after a model change has removed a gateway, and on nodes without a public listener."""

import asyncio

import pytest

from gridtwin.client.gateway import GatewayClient
from gridtwin.errors import AuthenticationError
from gridtwin.runtime.profile import load_profile
from gridtwin.runtime.secret_paths import REGISTRY_NAME
from gridtwin.verification.model_edits import EditedModel
from tests.cluster.test_commands import fetch_url, run_command
from tests.polling import TIMEOUT_S, wait_until
from tests.rollout.support import save_model
from tests.support.credentials import fetch_credential


@pytest.fixture(scope="module")
def removed_id(running_cluster, small_system, tmp_path_factory):
    model = EditedModel(small_system.grid, small_system.sensors).remove_sensors(small_system.sensors.gateway_index == 0)
    run_command(
        "model", "apply", running_cluster.config_path, "--model", save_model(model, tmp_path_factory.mktemp("model"))
    )
    return small_system.sensors.gateway_id[0].decode()


async def test_a_removed_gateway_gets_a_credential_and_can_be_revoked(running_cluster, removed_id, tmp_path):
    config_path, path = running_cluster.config_path, tmp_path / "gateway.toml"

    async def connect():
        async with GatewayClient.from_profile(removed_id, load_profile(path), spool_directory=None) as client:
            await client.wait_until_connected(TIMEOUT_S)

    async def connect_until_refused():
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                await connect()
                await asyncio.sleep(0.2)

    run_command("credentials", "issue", config_path, removed_id, "--role=gateway", "--output", path)
    await connect()
    run_command("credentials", "revoke", config_path, removed_id, "--gateway")
    with pytest.raises(AuthenticationError):
        await connect_until_refused()


def test_commands_need_no_access_to_the_data_directory(running_cluster, removed_id, small_system, tmp_path):
    config_path = running_cluster.config_path
    blocked = config_path / "data"  # Below a file, so that not even root can create it.
    text = f'data_directory = "{blocked}"\n{config_path.read_text()}'
    (copy_path := config_path.with_name("administrator.toml")).write_text(text)
    run_command("credentials", "revoke", copy_path, small_system.sensors.gateway_id[1].decode(), "--gateway")


def test_a_worker_refuses_a_revoked_credential_after_a_restart_without_the_metadata_store(running_cluster):
    cluster, worker = running_cluster, running_cluster.config.get_nodes("worker")[0]
    url = f"http://{worker.monitoring_address}/metrics"
    revoked, valid = (fetch_credential(cluster.config_path, role, role) for role in ("viewer", "operator"))
    run_command("credentials", "revoke", cluster.config_path, "viewer")
    path = cluster.get_log_path(worker.name).with_suffix("") / REGISTRY_NAME
    wait_until(lambda: path.read_bytes() == cluster.security.paths.registry.read_bytes())
    cluster.pause_node("metadata-0")
    try:
        cluster.restart_node(worker.name)
        cluster.wait_until_ready(names=[worker.name])
        assert [fetch_url(url, credential)[0] for credential in (revoked, valid)] == [401, 200]
    finally:
        cluster.resume_node("metadata-0")
