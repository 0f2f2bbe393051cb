"""Model changes on a running cluster, as an administrator, a gateway and an operator see them."""

import asyncio
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.client.operator_update import ModelMismatchError
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import NotFoundError
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import Label, concatenate_states
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.protocol.what_if import Action
from gridtwin.runtime.config import EstimationConfig
from gridtwin.verification.model_edits import EditedModel
from tests.polling import TIMEOUT_S
from tests.rollout.support import SteadyField, run_command, save_model, wait_until

NEW_BUS_ID = 9000
SCENARIO_PATH = Path(__file__).parents[2] / "scenarios" / "model_changes_smoke.toml"


@pytest.fixture
async def cluster(small_system, tmp_path):
    layout = Layout(shard_count=2, worker_count=2, sequencer_count=1, api_count=1, history_count=1, whatif_count=1)
    estimation = EstimationConfig(version_interval_ms=200.0)
    config_path = initialize_cluster(tmp_path / "cluster", small_system, layout, estimation=estimation)
    with Supervisor(config_path) as supervisor:
        supervisor.wait_until_ready()
        field = SteadyField(small_system, config_path, tmp_path / "spools")
        async with (
            OperatorClient(get_profile_path(config_path, "operator"), timeout_s=TIMEOUT_S) as client,
            field.run(),
        ):

            async def apply_model(model, *options):
                path = save_model(model, tmp_path / "next")
                status, output = await run_command("model", "apply", config_path, "--model", path, *options)
                assert status == 0, output
                return output

            original = EditedModel(small_system.grid, small_system.sensors)
            yield SimpleNamespace(**locals())


async def wait_for_known_state(cluster):
    """Return a state, later than this call, in which every voltage is known."""
    start_us = get_system_time_us()

    async def get_known_state():
        state = await cluster.client.get_state()
        is_known = all(bus["voltage_pu"]["label"] != "unknown" for bus in state["buses"] if bus["id"] != NEW_BUS_ID)
        return is_known and parse_time(state["as_of"]) > start_us and state

    return await cluster.client.get_state(version=(await wait_until(get_known_state))["version"])


def find_flow_sensor(system):
    """Return the row of the sensor on the most loaded line."""
    rows = np.flatnonzero((system.sensors.kind == SensorKind.P_FLOW_MW) & (system.sensors.side == 0))
    return rows[np.argmax(np.nan_to_num(system.grid.branches.rating_mva)[system.sensors.element_index[rows]])]


async def check_every_version(cluster, model_hashes):
    """Compare each version's known voltages and flows with the truth, through that version's own model."""
    system, case = cluster.small_system, cluster.field.case
    bus_id, branches = system.grid.buses.id.tolist(), system.grid.branches
    voltages = dict(zip(bus_id, case.bus_truth[:, 0], strict=True)) | {NEW_BUS_ID: 0.0}
    flows = dict(zip(range(len(branches)), case.branch_truth[:, 0], strict=True))
    async with OperatorClient(get_profile_path(cluster.config_path, "viewer")) as client, client.subscribe() as updates:
        async for update in updates:
            model = await client.get_model(update.model_hash)
            state = concatenate_states([update.get_state(area) for area in update.areas])
            for cells, expected in (
                (state.buses[:, 0], [voltages[item] for item in model.buses.id]),
                (state.branches[:, 0], [flows.get(key, 0.0) for key in model.branches.key]),
            ):
                is_false = np.abs(cells["value"] - expected) > 7 * cells["sigma"] + 1e-3
                assert not (is_false & (cells["label"] != Label.UNKNOWN)).any(), update.version
            if model_hashes[-1:] != [update.model_hash]:
                model_hashes.append(update.model_hash)


async def test_the_present_and_the_past_stay_right_across_changes(cluster, small_system):
    client, field, sensors, grid = cluster.client, cluster.field, small_system.sensors, small_system.grid
    row = find_flow_sensor(small_system)
    sensor_id, gateway_id = sensors.id[row].decode(), sensors.gateway_id[sensors.gateway_index[row]].decode()
    branch_id, flow_mw = int(grid.branches.id[sensors.element_index[row]]), field.values[gateway_id][sensor_id]
    bus_id = int(grid.buses.id[grid.branches.from_bus_index[sensors.element_index[row]]])
    model_hashes = []
    checker = asyncio.create_task(check_every_version(cluster, model_hashes))
    await wait_for_known_state(cluster)
    before = await wait_for_known_state(cluster)
    start_us = parse_time(before["as_of"])
    old_model, old_csv = await client.get_model(), await client.export_state("csv", version=before["version"])
    old_answer = await client.export_past_state(start_us - 1, before["version"])
    suppressed_id = sensors.id[-1].decode()
    await client.suppress_sensor(suppressed_id, reason="test", duration_s=3600)
    # This gateway keeps its first point list and fills its spool while the model changes twice.
    field.clients[gateway_id].disconnect()
    offline_us = get_system_time_us()

    # A line at the first row renumbers every branch; a bus, a gateway and a sensor come before all others.
    model = cluster.original.add_bus(NEW_BUS_ID, bus_id).add_open_line(0, bus_id, NEW_BUS_ID).renumber_branches()
    model = model.add_sensor("v-new", "gw-new", SensorKind.VOLTAGE_PU, NEW_BUS_ID, 0.004)
    model = model.add_sensor("p-new", gateway_id, SensorKind.P_FLOW_MW, branch_id + 1, float(sensors.sigma[row]))
    assert "Dry run" in await cluster.apply_model(model, "--dry-run")
    assert (await client.get_model()).model_hash == old_model.model_hash
    output = await cluster.apply_model(model)
    for line in ("buses: 1 added, 0 removed", f"+ 1 (bus {bus_id} to {NEW_BUS_ID})", "+ gw-new", "+ p-new"):
        assert line in output
    with pytest.raises(ModelMismatchError):
        (await client.get_update()).get_state(0)
    field.values["gw-new"], field.values[gateway_id]["p-new"] = {"v-new": 0.0}, flow_mw
    await field.start_gateway("gw-new")
    model = model.remove_sensors(model.sensors.id == sensor_id.encode())
    assert f"- {sensor_id}" in await cluster.apply_model(model)
    await field.clients.pop(gateway_id).close()
    online_us = get_system_time_us()
    await field.start_gateway(gateway_id)
    await field.clients[gateway_id].drain(TIMEOUT_S)

    async def is_new_sensor_used():
        readings = (await client.get_provenance(branch_id=branch_id + 1)).readings
        return {item.sensor_id: item.status for item in readings}.get("p-new") == "used"

    await wait_until(is_new_sensor_used)
    spooled = await client.read_readings(offline_us, online_us, sensor_id=sensor_id)
    assert len(spooled)
    assert set(spooled["value"].tolist()) == {flow_mw}
    assert set(spooled["sensor_index"]) == {row}
    assert [item.sensor.sensor_id for item in await client.list_overrides()] == [suppressed_id]
    assert suppressed_id in [item.sensor.sensor_id for item in (await client.list_rejections()).sensors]

    # A very short line between two areas moves buses and their gateways to another area, and another shard.
    first, second = (int(grid.buses.id[start]) for start in small_system.partition.bus_start[:2])
    model = model.add_open_line(10**6, first, second, reactance_pu=1e-5)
    for gateway_values in field.values.values():
        await client.suppress_sensor(min(gateway_values), reason="stuck", duration_s=3600)
    overrides = await client.list_overrides()
    assert "area " in await cluster.apply_model(model)
    assert [(item.sensor.sensor_id, item.created_at) for item in await client.list_overrides()] == [
        (item.sensor.sensor_id, item.created_at) for item in overrides
    ]
    after = await wait_for_known_state(cluster)
    assert (await client.list_gateways()).counts["reporting"] == len(field.values)
    for name, values in field.values.items():
        stored = await client.read_readings(start_us, get_system_time_us(), gateway_id=name)
        assert set(stored["value"].tolist()) == set(map(float, values.values()))

    assert await client.get_state(version=before["version"]) == before
    assert await client.export_state("csv", version=before["version"]) == old_csv
    assert await client.export_past_state(start_us - 1, before["version"]) == old_answer
    assert await client.get_model(old_model.model_hash) == old_model
    revised = json.loads(await client.export_past_state(start_us - 1, after["version"]))
    assert [branch["id"] for branch in revised["branches"]] == sorted(old_model.branches.id)
    for is_revised in (False, True):
        series = await client.get_series(
            "p_from_mw", start_us, branch_id=branch_id + 1, point_count=6, revised=is_revised
        )
        values = [point.value for point in series.points if point.value is not None]
        assert len(series.points) == 6
        assert series.points[0].value is not None
        assert values == pytest.approx([flow_mw] * len(values), abs=6 * sensors.sigma[row])
    results = [
        await client.run_what_if([Action("lose_branch", branch_id + shift)], version=state["version"])
        for shift, state in enumerate((before, after))
    ]
    assert [result.status for result in results] == ["done", "done"]

    await cluster.apply_model(cluster.original)
    assert "No difference" in await cluster.apply_model(cluster.original)
    undone = await wait_for_known_state(cluster)
    assert [branch["id"] for branch in undone["branches"]] == sorted(old_model.branches.id)
    assert (await client.get_series("energized", start_us, bus_id=NEW_BUS_ID, revised=False)).points
    with pytest.raises(NotFoundError):
        await client.get_provenance(bus_id=NEW_BUS_ID)
    assert len(await client.read_readings(start_us, get_system_time_us(), sensor_id="v-new"))
    if checker.done():
        checker.result()
    checker.cancel()
    status, output = await run_command("model", "list", cluster.config_path)
    assert (status, [line.split()[0] for line in output.splitlines()]) == (0, model_hashes)
    assert len(model_hashes) == 5


async def test_no_interruption_import_or_restart_gives_a_node_another_model(cluster, small_system, tmp_path):
    client, supervisor, config_path = cluster.client, cluster.supervisor, cluster.config_path
    before = await wait_for_known_state(cluster)
    bus_ids = small_system.grid.buses.id[:2].tolist()
    model = cluster.original.add_open_line(0, *bus_ids).renumber_branches()
    path, model_directory = save_model(model, tmp_path / "other"), config_path.parent / "model"
    status, output = await run_command("model", "import", path, "--output", model_directory)
    assert status != 0
    assert "model apply" in output

    # The command is killed while it waits for a paused node.
    api_name = supervisor.config.get_nodes("api")[0].name
    supervisor.pause_node(api_name)
    arguments = "-m", "gridtwin", "model", "apply", str(config_path), "--model", str(path)
    process = await asyncio.create_subprocess_exec(sys.executable, *arguments, stdout=asyncio.subprocess.PIPE)
    await process.stdout.readuntil(b"preparing")
    await asyncio.sleep(2)
    process.kill()
    await process.wait()
    supervisor.resume_node(api_name)
    assert len((await wait_for_known_state(cluster))["branches"]) == len(before["branches"])

    # Every node restarts on a machine that has lost its copies, and whose first model was replaced by hand.
    await cluster.apply_model(model.change_branch(1, rating_mva=123.0))
    model_hash = (await client.get_model()).model_hash
    await asyncio.to_thread(supervisor.stop)
    shutil.rmtree(config_path.parent / "data" / "_models")
    save_model(model, model_directory)
    with Supervisor(config_path) as restarted:
        await asyncio.to_thread(restarted.wait_until_ready)
        after = await wait_for_known_state(cluster)
        assert (await client.get_version(after["version"])).model_hash == model_hash
        assert await client.get_state(version=before["version"]) == before


def test_the_checker_passes_ten_changes_and_finds_a_planted_bug(tmp_path):
    reports = []
    for python_path in ([], [str(Path(__file__).with_name("planted_bug"))]):
        environment = {**os.environ, "PYTHONPATH": os.pathsep.join([*python_path, *sys.path])}
        command = [sys.executable, "-m", "gridtwin", "bench", str(SCENARIO_PATH), f"--data-directory={tmp_path}"]
        options = [f"--output={tmp_path / 'report.json'}", "--skip-accuracy", "--skip-compaction"]
        subprocess.run([*command, *options], env=environment, timeout=800, check=False)
        reports.append(json.loads((tmp_path / "report.json").read_text()))
    assert "P13" in reports[0]["checked_promises"]
    assert reports[0]["violations"] == []
    assert any(re.match("P13 .*probe-.* sent .* readings", violation) for violation in reports[1]["violations"])
