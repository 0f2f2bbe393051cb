"""Areas move to an added shard of a running cluster with TLS, while the command and log nodes are killed."""

import asyncio
import contextlib
import json
import shutil
import signal
import sys

import numpy as np
from msgspec.structs import replace

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.control import fetch_statuses
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.runtime.config import EstimationConfig
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.profile import load_gateway_profiles, save_gateway_profiles
from tests.cluster.test_incarnations import require_command
from tests.polling import TIMEOUT_S
from tests.proxy import TcpProxy
from tests.rollout.support import SteadyField, run_command, wait_until
from tests.rollout.test_moved_gateways import list_sensor_rows

LAYOUT = Layout(
    1, result_shard_count=1, worker_count=2, sequencer_count=1, api_count=1, whatif_count=0, history_count=1
)
MOVE = ("--areas", "0,3", "--to", "2")
KILLS = (
    ("Stored model", "log-0-0"),
    ("is active", "log-2-0"),
    ("Step 2", "log-0-2"),
    ("Step 3", "log-2-1"),
    ("is active", "log-0-1"),
)
"""The line of output at which each run of the command is killed, and the node that is killed with it."""


async def kill_command_at(text, *arguments):
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "gridtwin", *map(str, arguments)),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    output = ""
    while text not in output:
        line = await process.stdout.readline()
        assert line, output
        output += line.decode()
    with contextlib.suppress(ProcessLookupError):
        process.send_signal(signal.SIGKILL)
    await process.wait()


@contextlib.asynccontextmanager
async def proxy_gateway(path, gateway_id):
    """The gateway dials only a port that leads to its first shard."""
    profiles = load_gateway_profiles(profile_path := get_profile_path(path, "gateways"))
    async with TcpProxy(*profiles[gateway_id].addresses) as proxy:
        profiles[gateway_id] = replace(profiles[gateway_id], addresses=(proxy.address,))
        save_gateway_profiles(profiles, profile_path)
        yield


async def has_gateways(path, name_prefix):
    statuses = [item for item in await fetch_statuses(load_config(path)) if item.name.startswith(name_prefix)]
    return any(item.process and item.process.details["ingest"]["written_reading_count"] for item in statuses)


class Observer:
    """Records what gateway 0, in area 0, sends of one sensor, and what a client is told."""

    def __init__(self, system, field, client):
        self.system, self.field, self.client = system, field, client
        self.gateway_id = system.sensors.gateway_id[0].decode()
        self.gateway, self.values = field.clients[self.gateway_id], field.values[self.gateway_id]
        self.probe_id = self.get_sensor_ids(SensorKind.P_FLOW_MW)[0]
        self.probe_value = self.values.pop(self.probe_id)
        self.sent_times_us, self.answers = [], []

    def get_sensor_ids(self, kind):
        return [item.decode() for item in self.system.sensors.id[list_sensor_rows(self.system, 0, kind)]]

    def send_probe(self, time_us):
        self.gateway.report(self.probe_id, self.probe_value, time_us)
        self.sent_times_us.append(time_us)

    async def send_probes(self):
        while True:
            self.send_probe(get_system_time_us())
            await asyncio.sleep(0.05)

    async def wait_for_version(self):
        """Return the number and the as-of time of a version that is later than this call."""
        time_us = get_system_time_us()

        async def get_later_status():
            return parse_time((status := await self.client.get_status()).as_of) > time_us and status

        status = await wait_until(get_later_status)
        return status.version, parse_time(status.as_of)

    async def record_answers(self):
        version, time_us = await self.wait_for_version()
        self.answers.append((version, time_us, await self._fetch_answers(version, time_us)))

    async def _fetch_answers(self, version, time_us):
        bus_id = int(self.system.grid.buses.id[0])
        return (
            await self.client.export_state("csv", version=version),
            await self.client.export_past_state(time_us - 1, version),
            await self.client.get_provenance(bus_id=bus_id, version=version),
            await self.client.list_breaker_events(time_us - 60_000_000, time_us, known_at=version),
        )

    async def check_answers(self):
        """A new past state reads the shard of its time, with cuts from after the area has left it."""
        later_version, _ = await self.wait_for_version()
        for version, time_us, answers in self.answers:
            assert await self._fetch_answers(version, time_us) == answers
            state = json.loads(await self.client.export_past_state(time_us - 2, later_version))
            assert {bus["voltage_pu"]["label"] for bus in state["buses"]} <= {"observed", "inferred"}

    async def check_readings(self):
        start_us, end_us = min(self.sent_times_us), max(self.sent_times_us) + 1
        stored = await self.client.read_readings(start_us, end_us, sensor_id=self.probe_id)
        assert stored["event_time_us"].tolist() == sorted(self.sent_times_us)
        times_us = (await self.client.read_readings(start_us, end_us, gateway_id=self.gateway_id))["event_time_us"]
        (digests,) = await self.client.get_checksums(start_us, end_us, 7_000_000, gateway_indices=[0])
        assert digests["count"].tolist() == np.bincount((times_us - start_us) // 7_000_000).tolist()
        return digests.tobytes()

    async def list_overrides(self):
        return [(item.sensor.sensor_id, item.created_at) for item in await self.client.list_overrides()]

    async def find_provenance(self, time_us):
        version, _ = await self.wait_for_version()
        branch = self.system.sensors.element_index[list_sensor_rows(self.system, 0, SensorKind.P_FLOW_MW)[0]]
        branch_id = int(self.system.grid.branches.id[branch])
        provenance = await self.client.get_provenance(branch_id=branch_id, version=version, time_us=time_us)
        return next(parse_time(item.event_time) for item in provenance.readings if item.sensor_id == self.probe_id)


async def check_first_versions(client, version):
    """The first version of each model has every voltage and position that the one before it had."""
    previous, switch_count = await client.get_update(version=version), 0
    for number in range(version + 1, (await client.get_status()).version + 1):
        update = await client.get_update(version=number)
        if update.model_hash != previous.model_hash:
            switch_count += 1
            for before, after in ((previous.get_state(area), update.get_state(area)) for area in range(4)):
                assert (
                    (after.buses["label"][:, 0] != Label.UNKNOWN) >= (before.buses["label"][:, 0] != Label.UNKNOWN)
                ).all()
                assert (after.breakers["last_report_time_us"] >= before.breakers["last_report_time_us"]).all()
        previous = update
    return switch_count


async def test_a_move_survives_a_kill_at_each_step(small_system, tmp_path):
    settings = {
        "estimation": EstimationConfig(version_interval_ms=200.0),
        "tls": "always",
        "public_hosts": ("127.0.0.2",),
    }
    path = initialize_cluster(tmp_path / "cluster", small_system, LAYOUT, **settings)
    field = SteadyField(small_system, path, tmp_path / "spools")
    async with (
        OperatorClient(get_profile_path(path, "operator"), timeout_s=TIMEOUT_S) as client,
        proxy_gateway(path, proxied_id := small_system.sensors.gateway_id[-1].decode()),
    ):
        with Supervisor(path) as supervisor:
            await asyncio.to_thread(supervisor.wait_until_ready)
            async with field.run():
                observer = Observer(small_system, field, client)
                sender = asyncio.create_task(observer.send_probes())
                kept_id, ended_id = observer.get_sensor_ids(SensorKind.Q_FLOW_MVAR)[:2]
                breaker_id, operated_id = observer.get_sensor_ids(SensorKind.BREAKER)[:2]
                await client.report_breaker(breaker_id, "closed", reason="seen", duration_s=3600)
                for sensor_id in (kept_id, ended_id):
                    await client.suppress_sensor(sensor_id, reason="stuck", duration_s=3600)
                earlier_config = path.read_bytes()
                await require_command("shards", "add", path)
                # The command's write was stored, but its answer was lost. A repetition must not add a second shard.
                path.write_bytes(earlier_config)
                status, output = await run_command("shards", "add", path)
                assert (status, "has added shards=[2]" in output) == (1, True), output
                # The added shard has not started, which must not stop the backups of the others.
                await require_command("backup", path, tmp_path / "backup")
                assert supervisor.start_added_shards() == ["log-2-0", "log-2-1", "log-2-2"]
                await asyncio.to_thread(supervisor.wait_until_ready)
                await observer.record_answers()
                for index, (text, name) in enumerate(KILLS):
                    await kill_command_at(text, "shards", "move", path, *MOVE)
                    supervisor.kill_node(name)
                    if index == 1:
                        status, output = await run_command("shards", "move", path, "--areas", "1", "--to", "2")
                        assert (status, "Unfinished move: --areas 0,3 --to 2" in output) == (1, True), output
                    if index == 3:  # After a backfill, which the next run repeats.
                        await client.withdraw_override("suppression", ended_id, reason="repaired")
                        overrides = await observer.list_overrides()
                    await observer.record_answers()
                    await asyncio.to_thread(supervisor.wait_until_ready)
                assert "are on shard 2" in (await run_command("shards", "move", path, *MOVE))[1]
                assert [item[0] for item in overrides] == [breaker_id, kept_id]
                assert await observer.list_overrides() == overrides

                await wait_until(lambda: has_gateways(path, "log-2-"))

                # A replay revises the time before the move, and an operation spans it.
                first_version, first_us, _ = observer.answers[0]
                observer.send_probe(first_us - 3)
                observer.gateway.report(operated_id, Position.OPEN, first_us - 3)
                await observer.gateway.drain(TIMEOUT_S)
                assert await observer.find_provenance(first_us - 3) == first_us - 3
                version, now_us = await observer.wait_for_version()
                events = await client.list_breaker_events(first_us - 3, now_us, known_at=version)
                assert [(item.breaker_id, item.position) for item in events.events[::-1]] == [
                    (operated_id, "open"),
                    (operated_id, "closed"),
                ]

                await field.clients[proxied_id].drain(TIMEOUT_S)
                await require_command("shards", "move", path, "--areas", "0", "--to", "0")
                await observer.record_answers()
                assert await observer.list_overrides() == overrides
                assert await check_first_versions(client, first_version) == 4
                sender.cancel()
                await observer.gateway.drain(TIMEOUT_S)
            digests = await observer.check_readings()
            await require_command("log", "compact", path)
            await observer.check_answers()
            await require_command("backup", path, tmp_path / "backup")
        shutil.rmtree(path.parent)
        await require_command("restore", tmp_path / "backup", path.parent)
    async with OperatorClient(get_profile_path(path, "operator"), timeout_s=TIMEOUT_S) as observer.client:
        with Supervisor(path) as supervisor:
            await asyncio.to_thread(supervisor.wait_until_ready)
            assert await observer.check_readings() == digests
            assert await observer.list_overrides() == overrides
            await observer.check_answers()
