"""A log node starts from a disk image that precedes a move of its area, while only its peers can tell it so."""

import asyncio
import contextlib
import shutil
from pathlib import Path

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.sensors import SensorKind
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol import gateway as wire
from gridtwin.protocol.batch import create_batches, encode_batch
from gridtwin.runtime.config import EstimationConfig
from gridtwin.runtime.profile import load_gateway_profiles
from tests.cluster.test_incarnations import require_command
from tests.ingest.harness import RawConnection
from tests.polling import TIMEOUT_S
from tests.rollout.support import wait_until
from tests.rollout.test_moved_gateways import list_sensor_rows

LAYOUT = Layout(2, worker_count=1, sequencer_count=1, api_count=1, whatif_count=0, history_count=1)
ATTEMPT_COUNT = 20


class ProbeSender:
    """Sends single readings as gateway 0, of area 0, to a chosen node."""

    def __init__(self, system, supervisor):
        self.sensor_id = system.sensors.id[list_sensor_rows(system, 0, SensorKind.VOLTAGE_PU)[0]].decode()
        self.acknowledged_times_us = []
        gateway_id, self._config = system.sensors.gateway_id[0].decode(), supervisor.config
        profile = load_gateway_profiles(get_profile_path(supervisor.config_path, "gateways"))[gateway_id]
        self._hello = wire.Hello(gateway_id, profile.credential, needs_sensors=True, proves_clock=True)

    async def send_probe(self, node_name):
        """Return whether the node has acknowledged the reading."""
        address = self._config.get_node(node_name).public_address
        connection = RawConnection(*await asyncio.open_connection(address.host, address.port))
        with contextlib.closing(connection.writer):
            connection.writer.write(wire.encode_control(self._hello))
            if not isinstance(welcome := await connection.receive(), wire.Welcome):
                return False
            time_us = get_system_time_us()
            (batch,) = create_batches(welcome.sensors.ids.index(self.sensor_id), time_us, 1.0)
            connection.writer.write(encode_batch(batch, 1, time_us))
            if is_acknowledged := await connection.receive() == 1:
                self.acknowledged_times_us.append(time_us)
            return is_acknowledged


async def require_readings(path, sender):
    async with OperatorClient(get_profile_path(path, "operator"), timeout_s=TIMEOUT_S) as client:
        times_us = sender.acknowledged_times_us
        stored = await client.read_readings(times_us[0], times_us[-1] + 1, sensor_id=sender.sensor_id)
        assert stored["event_time_us"].tolist() == times_us


async def test_a_node_with_a_map_from_before_a_move_loses_no_acknowledged_reading(small_system, tmp_path):
    estimation = EstimationConfig(version_interval_ms=200.0)
    path = initialize_cluster(tmp_path / "cluster", small_system, LAYOUT, estimation=estimation)
    with Supervisor(path) as supervisor:

        async def start_nodes(*names):
            for name in names:
                supervisor.start_node(name)
            await asyncio.to_thread(supervisor.wait_until_ready, names=names)

        await asyncio.to_thread(supervisor.wait_until_ready)
        sender, directory = ProbeSender(small_system, supervisor), Path(supervisor.config.data_directory) / "log-0-0"
        await wait_until(lambda: sender.send_probe("log-0-0"))
        supervisor.kill_node("log-0-0", restart=False)
        image = shutil.copytree(directory, tmp_path / "image")
        store_directory = directory.with_name("metadata-0")
        supervisor.kill_node("metadata-0", restart=False)
        images = {directory: image, store_directory: shutil.copytree(store_directory, tmp_path / "store-image")}
        await start_nodes("log-0-0", "metadata-0")
        await require_command("shards", "move", path, "--areas", "0", "--to", "1")
        await wait_until(lambda: sender.send_probe("log-1-0"))

        source_names = [node.name for node in supervisor.nodes if node.role in ("metadata", "etcd", "api")]
        for name in (*source_names, "log-0-0", "log-1-0"):
            supervisor.kill_node(name, restart=False)
        shutil.rmtree(directory)
        shutil.copytree(image, directory)
        await start_nodes("log-0-0", "log-1-0")
        # A node whose model is current needs only its peers.
        await wait_until(lambda: sender.send_probe("log-1-0"))
        for _ in range(ATTEMPT_COUNT):
            await sender.send_probe("log-0-0")
            await asyncio.sleep(0.1)

        await start_nodes(*source_names)
        await wait_until(lambda: sender.send_probe("log-0-0"))
        await require_readings(path, sender)

        # The metadata store is as old as the replica's disk, and then both are empty.
        for restored_images in (images, {}):
            for target in images:
                supervisor.kill_node(target.name, restart=False)
                shutil.rmtree(target)
            for target, source in restored_images.items():
                shutil.copytree(source, target)
            await start_nodes("log-0-0", "metadata-0")
            await wait_until(lambda: sender.send_probe("log-0-0"))
            await require_command("metadata", "restore", path)
            await require_readings(path, sender)
