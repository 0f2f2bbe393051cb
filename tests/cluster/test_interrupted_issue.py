"""`credentials issue` invalidates the earlier credential at once, so the new one must not wait for the nodes."""

import asyncio

import pytest

from gridtwin.cli.credentials import RoleName, issue_credential
from gridtwin.cluster.registry_editor import RegistryEditor
from gridtwin.runtime.profile import load_profile
from gridtwin.runtime.security import Security
from tests.cluster.test_rollback import wait_for_version
from tests.polling import retry_while_unavailable


async def test_a_command_that_is_interrupted_while_it_awaits_nodes_leaves_a_profile(
    running_cluster, tmp_path, monkeypatch
):
    async def interrupt_command(*_):
        raise InterruptedError

    monkeypatch.setattr(RegistryEditor, "distribute_registry", interrupt_command)
    await wait_for_version(running_cluster, 1)
    arguments = running_cluster.config_path, "ada", RoleName.VIEWER, tmp_path / "ada.toml"
    with pytest.raises(InterruptedError):
        await retry_while_unavailable(asyncio.to_thread, issue_credential, *arguments)
    credential = load_profile(tmp_path / "ada.toml").credential
    assert Security.from_config(running_cluster.config).credentials.authenticate(credential).name == "ada"
