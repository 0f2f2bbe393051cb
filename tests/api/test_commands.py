"""`gridtwin watch` and `gridtwin export`, run as a user would."""

import asyncio
import io
import json
import subprocess
import sys

import pyarrow.parquet as pq
from rich.console import Console

from gridtwin.client.operator_watch import _format_line, _format_screen, summarize_update
from gridtwin.cluster.initialization import get_profile_path
from tests.api.harness import AREA_COUNT, MARKUP_NAME, TIMEOUT_S


async def start_command(config_path, *arguments):
    command = (sys.executable, "-m", "gridtwin", *arguments, "--profile", get_profile_path(config_path, "viewer"))
    return await asyncio.create_subprocess_exec(*map(str, command), stdout=subprocess.PIPE, stderr=subprocess.PIPE)


async def run_command(config_path, *arguments):
    process = await start_command(config_path, *arguments)
    stdout, stderr = await process.communicate()
    return process.returncode, stdout.decode(), stderr.decode()


async def test_watch_reports_a_head_that_stopped_as_stale(cluster, config_path):
    await cluster.publish(age_s=10)
    process = await start_command(config_path, "watch", "--json", "--duration", TIMEOUT_S)
    while (summary := json.loads(await process.stdout.readline()))["version"] is None:
        assert summary["stale"]
    process.terminate()
    await process.communicate()
    assert (summary["version"], summary["stale"], summary["stale_areas"]) == (1, True, list(range(AREA_COUNT)))
    assert summary["labels"]["voltages"]["observed"] == len(cluster.system.grid.buses)
    assert summary["labels"]["breakers"]["unknown"] == len(cluster.system.breakers)


async def test_loss_of_telemetry_shows_in_watch_and_in_the_api(cluster):
    client = cluster.create_client()
    await cluster.publish(age_s=-1000, silent_areas=[1])
    status = await client.get_status()
    assert (status.telemetry_lost, status.silent_areas) == (False, [1])
    assert (await client.get_state([1]))["telemetry_lost"]
    await cluster.publish(age_s=-1000, silent_areas=range(AREA_COUNT))
    assert (await cluster.request("GET", "/v1/state?format=csv")).headers["Gridtwin-Telemetry-Lost"] == "true"
    async with client.subscribe() as updates:
        summary = summarize_update(await anext(updates), await client.get_model())
    assert summary.silent_gateway_count == len(cluster.system.sensors.gateway_id)
    summary.stale = False
    assert _format_line(summary).startswith("NO TELEMETRY")


async def test_watch_shows_markup_in_a_name_as_text(cluster):
    bus = cluster.system.grid.buses.name.tolist().index(MARKUP_NAME.encode())
    starts = cluster.system.partition.bus_start
    area = starts.searchsorted(bus, side="right") - 1

    def edit_states(states):
        states[area].buses["value"][bus - starts[area], 0] = 0.5

    await cluster.publish(edit_states=edit_states)
    client = cluster.create_client()
    console = Console(file=io.StringIO(), width=200)
    console.print(_format_screen(summarize_update(await client.get_update(), await client.get_model())))
    assert MARKUP_NAME in console.file.getvalue()


async def test_export_writes_the_latest_version_and_warns_if_it_is_stale(cluster, config_path, tmp_path):
    await cluster.publish(age_s=10)
    status, stdout, stderr = await run_command(config_path, "export", "--output", tmp_path / "state.parquet")
    assert (status, "Wrote version 1" in stdout, "stale" in stderr) == (0, True, True), stderr
    assert set(pq.read_table(tmp_path / "state.parquet")["label"].to_pylist()) == {"observed"}


async def test_export_of_an_unpublished_version_fails_and_keeps_the_existing_file(cluster, config_path, tmp_path):
    await cluster.publish()
    output = tmp_path / "state.csv"
    output.write_text("earlier export")
    status, _, stderr = await run_command(config_path, "export", "--output", output, "--version", 5)
    assert (status, stderr) == (1, "error: version=5 is not published; expected 1 to 1\n")
    assert output.read_text() == "earlier export"
