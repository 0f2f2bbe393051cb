"""Sends a case's readings through `GatewayClient` to a cluster on loopback, in real time, and records its versions."""

import asyncio
import contextlib
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.outside.field import END_S
from gridtwin.client.gateway import GatewayClient
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.layout import choose_layout
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.sensors import Position
from gridtwin.model.state import concatenate_states
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.profile import load_gateway_profiles
from gridtwin.verification.clock import sleep_until
from gridtwin.verification.records import StateSample

CORE_COUNT = 4


async def _record_versions(updates, area_count, samples):
    async for update in updates:
        state = concatenate_states([update.get_state(area) for area in range(area_count)])
        samples.append(StateSample(update.version, update.as_of_us, get_system_time_us(), state))


async def _send_readings(field, directory):
    sensors, samples, clients = field.system.sensors, [], []
    profiles = load_gateway_profiles(directory / "clients/gateways.toml")
    async with contextlib.AsyncExitStack() as stack:
        for gateway, name in enumerate(sensors.gateway_id.astype(str).tolist()):
            client = GatewayClient.from_profile(
                name,
                profiles[name],
                spool_directory=None,
                flush_interval_s=field.flush_intervals_us[gateway] / 1e6,
                clock=lambda offset_us=int(field.clock_offsets_us[gateway]): get_system_time_us() + offset_us,
            )
            clients.append(await stack.enter_async_context(client))
        await asyncio.gather(*(client.wait_until_connected() for client in clients))
        operator = await stack.enter_async_context(OperatorClient(directory / "clients/viewer.toml"))
        updates = await stack.enter_async_context(operator.subscribe())
        recorder = asyncio.create_task(_record_versions(updates, field.system.partition.area_count, samples))
        field.start_time_us = get_system_time_us() + 2_000_000
        readings, previous_us = field.readings, None
        gateways = sensors.gateway_index[readings.sensor_index]
        offsets_us = readings.event_time_us - field.clock_offsets_us[gateways]
        for index, value, offset_us in zip(readings.sensor_index, readings.value, offsets_us.tolist(), strict=True):
            if offset_us != previous_us:
                await sleep_until(field.start_time_us + (previous_us := offset_us))
                for gateway in np.flatnonzero(~field.is_online(slice(None), offset_us)):
                    await clients[gateway].close()
            reported = float(value) if field.is_analog[index] else Position(int(value)).name.lower()
            clients[sensors.gateway_index[index]].report(sensors.id[index].decode(), reported)
        recorder.cancel()
    return [sample for sample in samples if sample.as_of_us < field.get_time_us(END_S)]


def run_cluster(field):
    """Return the versions that a subscriber received. This moves the field's start time to the present."""
    layout = choose_layout(len(field.system.grid.buses), CORE_COUNT).limit_to_areas(field.system.partition.area_count)
    with tempfile.TemporaryDirectory(prefix="gridtwin-outside-") as name:
        config_path = initialize_cluster(Path(name), field.system, layout)
        with Supervisor(config_path) as supervisor:
            supervisor.wait_until_ready()
            return asyncio.run(_send_readings(field, Path(name)))
