"""A simulated SCADA front end: one IEC 60870-5-104 link with a station for each gateway of a scenario."""

import asyncio
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from gridtwin.arrays import Int64Array
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import System
from gridtwin.model.times import get_system_time_us
from gridtwin.simulator.compilation import warm_up_traffic
from gridtwin.simulator.outstation import INVALID, Outstation
from gridtwin.simulator.simulation import Simulation


def _list_gateway_rows(system: System) -> list[Int64Array]:
    """Return each gateway's sensors, in the order of their wire indices."""
    sensors = system.sensors
    return [np.flatnonzero(sensors.gateway_index == index) for index in range(len(sensors.gateway_id))]


def write_gateway_files(system: System, directory: Path, profiles_path: Path, port: int) -> Path:
    """Write the point list and the configuration that read the front end, and return the latter's path."""
    sensors, lines = system.sensors, ["sensor_id,gateway_id,station,address"]
    for index, rows in enumerate(_list_gateway_rows(system)):
        prefix = f"{sensors.gateway_id[index].decode()},{index + 1}"
        lines += [f"{name.decode()},{prefix},{address}" for address, name in enumerate(sensors.id[rows].tolist(), 1)]
    (directory / "points.csv").write_text("\n".join([*lines, ""]))
    device = {"name": "front-end", "protocol": "iec104", "host": "127.0.0.1", "port": port}
    config = {"points": "points.csv", "profiles": str(profiles_path), "devices": [device]}
    (directory / "gateway.toml").write_bytes(msgspec.toml.encode(config))
    return directory / "gateway.toml"


def run_front_end(simulation: Simulation, port: int) -> None:
    """Serve the scenario's readings on loopback, repeating ground truth until the process is ended."""
    warm_up_traffic(simulation.traffic)
    uvloop.run(_serve_readings(simulation, port))


async def _serve_readings(simulation: Simulation, port: int) -> None:
    start_us, interval_us = simulation.start_time_us, simulation.scenario.flush_interval_us
    is_breaker, gateway_rows = (
        simulation.system.sensors.kind == SensorKind.BREAKER,
        _list_gateway_rows(simulation.system),
    )
    outstation = Outstation({index + 1: is_breaker[rows] for index, rows in enumerate(gateway_rows)})
    gateways, flush_index = np.arange(len(gateway_rows), dtype=np.int32), 0
    async with await outstation.listen(port):
        while True:
            # Each gateway's flush ends within the interval that follows its index.
            await asyncio.sleep(max(0.0, (start_us + (flush_index + 1) * interval_us - get_system_time_us()) / 1e6))
            flushes, readings = simulation.traffic.generate_flushes(gateways, flush_index)
            for station, flush in enumerate(flushes, 1):
                if not flush["is_online"]:
                    outstation.mark_not_topical(station)
                    continue
                events = np.sort(readings[flush["start"] : flush["end"]], order="time_us", kind="stable")
                rows, flags = events["sensor"].astype(np.int64), np.where(events["quality"], INVALID, 0)
                outstation.publish_values(station, rows, events["value"], start_us + events["time_us"], flags)
            flush_index += 1
