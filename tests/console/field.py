"""Real gateways that report a power flow, and that a test can trip, corrupt and silence."""

import asyncio
import dataclasses
import threading
import time

import numpy as np

from gridtwin.client.gateway import GatewayClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.model.assembly import build_system
from gridtwin.model.grid import BranchKind
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import FIRST_BRANCH_KIND, SensorKind
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.profile import load_gateway_profiles
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.synthetic import create_synthetic_grid
from tests.polling import TIMEOUT_S

REPORT_INTERVAL_S = 0.4
ZERO_OFFSET = 1e-5
MARKUP_NAME = "<img src=x onerror=\"document.title='injected'\">"
TRIGGER_NAME = "Trigger line"
WEAK_NAME = "Weak line"
PARALLEL_NAME = "Langham - Marcombe"


def find_branch(system, name):
    return system.grid.branches.name.tolist().index(name.encode())


def find_radial_branch(system):
    """Return a branch that alone feeds a load, and that bus."""
    branches = system.grid.branches
    degree = np.bincount(np.concatenate([branches.from_bus_index, branches.to_bus_index]))
    is_radial = (degree[branches.to_bus_index] == 1) & (system.grid.buses.load_p_mw[branches.to_bus_index] > 0)
    branch = np.flatnonzero(is_radial)[0]
    return branch, branches.to_bus_index[branch]


def compute_apparent_power(flow):
    return np.maximum(np.abs(flow.from_power_mva), np.abs(flow.to_power_mva))


def create_system():
    """Return a grid in which losing the trigger line overloads the weak line, and a third is overloaded already.

    The overloaded line and its first substation have markup for a name.
    """
    grid = create_synthetic_grid(120, seed=1)
    branches = grid.branches
    flow_mva = compute_apparent_power(solve_power_flow(grid))
    lines = np.flatnonzero((branches.kind == BranchKind.LINE) & branches.is_from_closed & branches.is_to_closed)
    for trigger in lines[np.argsort(-flow_mva[lines])]:
        is_closed = branches.is_from_closed & (np.arange(len(branches)) != trigger)
        outage = solve_power_flow(grid, is_from_closed=is_closed, is_to_closed=is_closed)
        increase = compute_apparent_power(outage) / (flow_mva + 5)
        weak = lines[np.argmax(increase[lines])]
        if outage.is_converged and outage.is_energized.all() and increase[weak] > 2:
            break
    unaffected = lines[np.abs(compute_apparent_power(outage) - flow_mva)[lines] < 0.02 * flow_mva[lines]]
    overloaded = unaffected[np.argmax(flow_mva[unaffected])]
    rating_mva = np.maximum(branches.rating_mva, 2 * compute_apparent_power(outage))
    rating_mva[weak], rating_mva[overloaded] = 1.2 * (flow_mva[weak] + 5), flow_mva[overloaded] / 1.15
    names = branches.name.astype("S80")
    names[[trigger, weak, overloaded]] = [name.encode() for name in (TRIGGER_NAME, WEAK_NAME, MARKUP_NAME)]
    names[[line for line in lines if line not in (trigger, weak, overloaded)][:2]] = PARALLEL_NAME.encode()
    substation_names = grid.substations.name.astype("S80")
    substation_names[grid.buses.substation_index[branches.from_bus_index[overloaded]]] = MARKUP_NAME.encode()
    grid = dataclasses.replace(
        grid,
        branches=dataclasses.replace(branches, name=names, rating_mva=rating_mva),
        substations=dataclasses.replace(grid.substations, name=substation_names),
    )
    return build_system(grid, create_sensors(grid, 2000, 12, seed=1), 4)


def scale_powers(system, scale):
    grid, buses = system.grid, system.grid.buses
    buses = dataclasses.replace(buses, load_p_mw=scale * buses.load_p_mw, load_q_mvar=scale * buses.load_q_mvar)
    generators = dataclasses.replace(grid.generators, p_mw=scale * grid.generators.p_mw)
    return dataclasses.replace(system, grid=dataclasses.replace(grid, buses=buses, generators=generators))


def compute_sensor_values(system, is_closed):
    grid, sensors = system.grid, system.sensors
    flow = solve_power_flow(grid, is_from_closed=is_closed, is_to_closed=is_closed)
    power_mva = np.stack([flow.from_power_mva, flow.to_power_mva])
    end_bus = np.stack([grid.branches.from_bus_index, grid.branches.to_bus_index])
    voltage_kv = np.abs(flow.voltage_pu) * grid.buses.base_kv
    tables = {
        SensorKind.VOLTAGE_PU: np.abs(flow.voltage_pu),
        SensorKind.ANGLE_DEG: np.angle(flow.voltage_pu, deg=True),
        SensorKind.P_INJECTION_MW: flow.injection_mva.real,
        SensorKind.Q_INJECTION_MVAR: flow.injection_mva.imag,
        SensorKind.P_FLOW_MW: power_mva.real,
        SensorKind.Q_FLOW_MVAR: power_mva.imag,
        SensorKind.CURRENT_KA: np.abs(power_mva) / (np.sqrt(3) * np.maximum(voltage_kv[end_bus], 1e-9)),
        SensorKind.BREAKER: np.where(np.stack([is_closed, is_closed]), "closed", "open"),
    }
    # One gateway's exact zeros would prove no outage, so these meters have an offset.
    return [
        tables[kind][element if kind < FIRST_BRANCH_KIND else (side, element)].item() or ZERO_OFFSET
        for kind, element, side in zip(sensors.kind, sensors.element_index, sensors.side, strict=True)
    ]


class Field:
    """The gateways run in a thread. A test changes the attributes, and `reset` restores them."""

    def __init__(self, system, config_path):
        self.system = system
        self._profiles = load_gateway_profiles(get_profile_path(config_path, "gateways"))
        self.sample_count = 0
        self._is_running = True
        self._thread = threading.Thread(target=lambda: asyncio.run(self._run()))
        self.reset()

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_running = False
        self._thread.join()

    def reset(self):
        self.offline_gateways = frozenset()
        """These keep their readings, and send them late once they are online again, if `keeps_readings`."""
        self.keeps_readings = True
        self.remaining_reading_count = 0
        """The backlog that the first gateway announces. The field is its BacklogSource, and never delivers it."""
        self.forced_values = {}
        """By sensor index, a value or a function that returns one."""
        self.open_branches([])

    def open_branches(self, branches, power_scale=1.0):
        """`power_scale` multiplies every load and generation."""
        is_closed = self.system.grid.branches.is_from_closed & self.system.grid.branches.is_to_closed
        is_closed[branches] = False
        self.values = compute_sensor_values(scale_powers(self.system, power_scale), is_closed)

    def read_batch(self, max_reading_count):
        return None

    async def _run(self):
        await asyncio.gather(*map(self._run_gateway, range(len(self.system.sensors.gateway_id))))

    async def _run_gateway(self, gateway):
        gateway_id = self.system.sensors.gateway_id[gateway].decode()
        held_readings = []
        while self._is_running:
            if gateway in self.offline_gateways:
                held_readings += await self._take_readings(gateway)
                held_readings *= self.keeps_readings
                continue
            async with GatewayClient.from_profile(
                gateway_id, self._profiles[gateway_id], spool_directory=None
            ) as client:
                client.set_backlog(None if gateway else self)
                await client.wait_until_connected(TIMEOUT_S)
                while self._is_running and gateway not in self.offline_gateways:
                    for reading in held_readings + await self._take_readings(gateway):
                        client.report(*reading)
                    held_readings = []

    async def _take_readings(self, gateway):
        """Wait for the next sampling time, which all gateways share, and return the readings at it."""
        await asyncio.sleep(REPORT_INTERVAL_S - time.time() % REPORT_INTERVAL_S)
        values, forced_values, now_us = self.values, self.forced_values, get_system_time_us()
        readings = []
        for sensor in range(*self.system.gateway_sensor_start[gateway : gateway + 2]):
            if self.system.sensors.is_manual[sensor]:
                continue
            value = forced_values.get(sensor, values[sensor])
            readings.append((self.system.sensors.id[sensor].decode(), value() if callable(value) else value, now_us))
        self.sample_count += 1
        return readings
