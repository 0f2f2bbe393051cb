"""A cluster of real processes, and an hour-old trip whose readings arrive in several deliveries."""

import asyncio
import contextlib
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from gridtwin.client.gateway import GatewayClient
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.sensors import SensorKind
from gridtwin.model.state import concatenate_states
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import create_batches
from gridtwin.runtime.config import EstimationConfig, LogConfig
from gridtwin.runtime.profile import load_gateway_profiles, load_profile
from tests.estimation.support import create_case
from tests.polling import TIMEOUT_S
from tests.support.credentials import fetch_credential

SECOND_US = 10**6
STEP_COUNT = 8
TRIP_STEP = 4
AREA_COUNT = 4


def create_supervisor(directory, system):
    layout = Layout(shard_count=2, worker_count=1, sequencer_count=1, api_count=2, history_count=2, whatif_count=0)
    log = LogConfig(archive=str(directory / "archive"), archive_is_redundant=True)
    estimation = EstimationConfig(version_interval_ms=200.0)
    return Supervisor(initialize_cluster(directory / "cluster", system, layout, log=log, estimation=estimation))


def create_client(supervisor, name="viewer", node_index=0, timeout_s=TIMEOUT_S):
    """Return a client of one API node. Each `name` has its own rate limit."""
    profile = load_profile(get_profile_path(supervisor.config_path, "viewer"))
    credential = fetch_credential(supervisor.config_path, "viewer", name)
    return OperatorClient(
        replace(profile, addresses=(profile.addresses[node_index],), credential=credential), timeout_s=timeout_s
    )


async def send_readings(supervisor, system, sensors, times_us, values):
    """Return the first version that was started after all of the readings were acknowledged."""
    await deliver_readings(supervisor, system, sensors, times_us, values)
    return await wait_for_complete_version(supervisor)


async def deliver_readings(supervisor, system, sensors, times_us, values):
    """Return once all of the readings are acknowledged."""
    profiles = load_gateway_profiles(get_profile_path(supervisor.config_path, "gateways"))
    gateways = system.sensors.gateway_index[sensors]

    async def send_gateway(gateway):
        gateway_id, rows = system.sensors.gateway_id[gateway].decode(), gateways == gateway
        wire_index = sensors[rows] - system.gateway_sensor_start[gateway]
        # With a flush timer, a slow connection would add a heartbeat, after which the gateway counts as silent.
        async with GatewayClient.from_profile(
            gateway_id, profiles[gateway_id], spool_directory=None, flush_interval_s=None
        ) as client:
            for batch in create_batches(wire_index, times_us[rows], values[rows]):
                client.submit_encoded(batch.body, batch.base_time_us, 0)
            await client.drain(TIMEOUT_S)

    await asyncio.gather(*map(send_gateway, np.unique(gateways)))


async def wait_for_complete_version(supervisor):
    """Return a version in which every area has a frame that was requested over a second after this call."""
    min_as_of_us = get_system_time_us() + SECOND_US
    async with create_client(supervisor, "waiter") as client, asyncio.timeout(TIMEOUT_S):
        while True:
            update = await client.get_update()
            if update.as_of_us > min_as_of_us and get_whole_state(update).buses["reason"].all():
                return update.version
            await asyncio.sleep(0.1)


def get_whole_state(update):
    return concatenate_states([update.get_state(area) for area in update.areas])


@dataclass
class Trip:
    """Every sensor reports once per second, and a branch opens. The gateways at its ends are late from then on."""

    system: object
    start_us: int
    branch: int
    cases: list
    is_late: np.ndarray

    @classmethod
    def create(cls, system):
        sensors = system.sensors
        start_us = (get_system_time_us() // SECOND_US - 3600) * SECOND_US
        flow_mw = np.abs(create_case(system).branch_truth[:, 0])
        for branch in np.argsort(-flow_mw).tolist():
            with contextlib.suppress(AssertionError):
                opened = create_case(system, open_ends=[(branch, 0), (branch, 1)])
                if opened.is_energized.all() and len(opened.find_sensors([SensorKind.BREAKER], [branch])) >= 2:
                    break
        cases = [
            create_case(system, step, [(branch, 0), (branch, 1)] if step >= TRIP_STEP else [])
            for step in range(STEP_COUNT)
        ]
        is_on_branch = (sensors.kind == SensorKind.BREAKER) & (sensors.element_index == branch)
        return cls(system, start_us, branch, cases, np.isin(sensors.gateway_index, sensors.gateway_index[is_on_branch]))

    def get_time_us(self, step):
        return self.start_us + round(step * SECOND_US)

    async def send_steps(self, supervisor, steps, *, is_late):
        """Send either the readings that are on time or those that are late."""
        rows = [(step, np.flatnonzero((self.is_late & (step >= TRIP_STEP)) == is_late)) for step in steps]
        return await send_readings(
            supervisor,
            self.system,
            np.concatenate([sensors for _, sensors in rows]),
            np.concatenate([np.full(len(sensors), self.get_time_us(step)) for step, sensors in rows]),
            np.concatenate([self.cases[step].value[sensors] for step, sensors in rows]),
        )
