"""A cluster of real processes whose gateways report a steady grid by sensor ID."""

import asyncio
import contextlib
import sys

import numpy as np

from gridtwin.client.gateway import GatewayClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.model.assembly import build_system
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.storage import save_system
from gridtwin.runtime.profile import load_gateway_profiles
from tests.estimation.support import create_case
from tests.polling import TIMEOUT_S

REPORT_INTERVAL_S = 0.5


async def run_command(*arguments):
    """Return the exit status and the output of `gridtwin`."""
    process = await asyncio.create_subprocess_exec(
        sys.executable,
        *("-m", "gridtwin", *map(str, arguments)),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    output, _ = await process.communicate()
    return process.returncode, output.decode()


async def wait_until(is_satisfied):
    async with asyncio.timeout(TIMEOUT_S):
        while not (result := await is_satisfied()):
            await asyncio.sleep(0.1)
    return result


def save_model(model, directory):
    save_system(build_system(model.grid, model.sensors, 1), directory)
    return directory


class SteadyField:
    """`values` holds what each gateway reports, by gateway ID and sensor ID."""

    def __init__(self, system, config_path, directory):
        self.case, sensors = create_case(system), system.sensors
        self.values = {gateway_id.decode(): {} for gateway_id in sensors.gateway_id}
        for row, value in enumerate(self.case.value.tolist()):
            reported = Position(int(value)) if sensors.kind[row] == SensorKind.BREAKER else float(np.float32(value))
            self.values[sensors.gateway_id[sensors.gateway_index[row]].decode()][sensors.id[row].decode()] = reported
        self.clients = {}
        self._config_path, self._directory = config_path, directory

    async def start_gateway(self, gateway_id):
        profile = load_gateway_profiles(get_profile_path(self._config_path, "gateways"))[gateway_id]
        client = GatewayClient.from_profile(gateway_id, profile, spool_directory=self._directory / gateway_id)
        self.clients[gateway_id] = await client.__aenter__()

    async def _report_forever(self):
        while True:
            for gateway_id, client in self.clients.items():
                for sensor_id in self.values[gateway_id].keys() & set(client.sensor_ids):
                    client.report(sensor_id, self.values[gateway_id][sensor_id])
            await asyncio.sleep(REPORT_INTERVAL_S)

    @contextlib.asynccontextmanager
    async def run(self):
        await asyncio.gather(*map(self.start_gateway, self.values))
        task = asyncio.create_task(self._report_forever())
        try:
            yield self
        finally:
            task.cancel()
            await asyncio.gather(*(client.close() for client in self.clients.values()))
