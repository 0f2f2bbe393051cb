"""Alarms on a running cluster whose API nodes fail."""

import asyncio
import json

import pytest
import typer
from typer.testing import CliRunner

from gridtwin.cli import alarms as alarm_commands
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.errors import PermissionDeniedError
from gridtwin.model.times import get_system_time_us, parse_time
from tests.api.harness import wait_until as wait_until_async
from tests.cluster.test_commands import run_command as run_gridtwin
from tests.console.cluster import run_cluster
from tests.console.field import MARKUP_NAME, TRIGGER_NAME, WEAK_NAME, Field, create_system, find_branch
from tests.polling import TIMEOUT_S


async def wait_for_alarm(client, name, state):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            for alarm in (await client.list_alarms()).alarms:
                if (alarm.kind, alarm.name, alarm.state) == ("overload", name, state):
                    return alarm
            await asyncio.sleep(0.1)


async def wait_for_loading(client, is_overloaded, duration_s):
    """Return once the published versions have had the weak line in that condition for `duration_s`."""
    since_us = None
    async with asyncio.timeout(TIMEOUT_S):
        while since_us is None or get_system_time_us() < since_us + duration_s * 1e6:
            report = await client.list_violations()
            if any(item.name == WEAK_NAME for item in report.violations) == is_overloaded:
                since_us = since_us or get_system_time_us()
            await asyncio.sleep(0.2)


async def test_alarms_survive_failover_a_restart_of_every_node_and_a_lost_metadata_store(tmp_path):
    system = create_system()
    with run_cluster(tmp_path, system) as supervisor, Field(system, supervisor.config_path) as field:
        profile = get_profile_path(supervisor.config_path, "operator")
        api_names = [node.name for node in supervisor.config.get_nodes("api")]
        async with OperatorClient(profile, timeout_s=TIMEOUT_S) as client:
            standing = await wait_for_alarm(client, MARKUP_NAME, "unacknowledged")
            async with OperatorClient(get_profile_path(supervisor.config_path, "viewer")) as viewer:
                with pytest.raises(PermissionDeniedError):
                    await viewer.acknowledge_alarms([standing])
            await client.acknowledge_alarms([standing])

            # Whichever node evaluates, it is killed during the overload.
            field.open_branches([find_branch(system, TRIGGER_NAME)])
            await wait_for_loading(client, True, 3)
            for name in api_names:
                supervisor.kill_node(name, restart=False)
            field.open_branches([])
            supervisor.start_node(api_names[1])
            returned = await wait_for_alarm(client, WEAK_NAME, "returned")
            assert parse_time(returned.ended_at) - parse_time(returned.started_at) > 2e6
            assert returned.worst.value > 100
            await client.shelve_alarms([returned], reason="under repair", duration_s=3600)

            names = [node.name for node in supervisor.config.nodes if node.name != api_names[0]]
            for name in names:
                supervisor.kill_node(name, restart=False)
            for name in (*names, api_names[0]):
                supervisor.start_node(name)
            kept = await wait_for_alarm(client, MARKUP_NAME, "acknowledged")
            assert (kept.id, kept.started_at, kept.acknowledged_by) == (standing.id, standing.started_at, "operator")
            assert (await wait_for_alarm(client, WEAK_NAME, "shelved")).shelf_reason == "under repair"

            supervisor.wipe_node("metadata-0")
            await wait_until_async(lambda: "store_lost" in supervisor.get_log_path("sequencer-0").read_text())
            await asyncio.to_thread(run_gridtwin, "metadata", "restore", supervisor.config_path)
            assert (await wait_for_alarm(client, MARKUP_NAME, "acknowledged")).id == standing.id
            await wait_for_alarm(client, WEAK_NAME, "shelved")

        app = typer.Typer()
        alarm_commands.register(app)

        async def run_command(*arguments):
            result = await asyncio.to_thread(CliRunner().invoke, app, ["alarms", *arguments, "--profile", str(profile)])
            assert result.exit_code == 0, result.output
            return result.stdout

        assert "acknowledged by operator" in await run_command("list")
        assert "returned" in await run_command("shelve", str(returned.id), "--minutes", "0")
        assert "closed" in await run_command("acknowledge", str(returned.id), "--revision", str(2**62))
        assert json.loads(await run_command("history", "--json", "--limit", "1"))["id"] == returned.id
