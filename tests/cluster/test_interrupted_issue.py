"""`credentials issue` invalidates the earlier credential at once, so the new one must not wait for the nodes."""

import asyncio

import pytest

from gridtwin.cli.credentials import RoleName, issue_credential
from gridtwin.cluster import revocations
from gridtwin.runtime.profile import load_profile
from tests.cluster.test_rollback import wait_for_version
from tests.polling import retry_while_unavailable


async def test_a_command_that_is_interrupted_while_it_awaits_nodes_leaves_a_profile(
    running_cluster, tmp_path, monkeypatch
):
    async def interrupt_command(*_):
        raise InterruptedError

    monkeypatch.setattr(revocations, "wait_for_copies", interrupt_command)
    await wait_for_version(running_cluster, 1)
    arguments = running_cluster.config_path, "ada", RoleName.VIEWER, tmp_path / "ada.toml"
    with pytest.raises(InterruptedError):
        await retry_while_unavailable(asyncio.to_thread, issue_credential, *arguments)
    credential = load_profile(tmp_path / "ada.toml").credential
    assert running_cluster.security.credentials.authenticate(credential).name == "ada"
