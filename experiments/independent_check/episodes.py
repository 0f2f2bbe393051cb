"""A field for `record_revisions.py`: switching and load episodes whose readings are prompt, late or corrected."""

import asyncio
import copy
from dataclasses import dataclass, replace

import numpy as np
from pandapower.pypower import idx_brch, idx_bus

from benchmarks.outside.network import Network, UnsuitableCaseError
from benchmarks.outside.points import create_system
from gridtwin.client.gateway import GatewayClient
from gridtwin.model.assembly import build_system
from gridtwin.model.importers import load_model
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import get_gateway_areas
from gridtwin.model.validation import find_home_buses
from gridtwin.runtime.profile import load_gateway_profiles
from gridtwin.simulator.scenario import MATPOWER_PREFIX, find_model_path
from gridtwin.verification.clock import sleep_until

TICK_S = 0.05
REPORT_TICK_COUNT = 20
EPISODE_INTERVAL_S = 2.5
LATE_DELAY_S = 9.0
GATEWAY_MERGE_COUNT = 8
KINDS = {
    "trip": 6.0,
    "outage_trip": 3.0,
    "late_load": 2.5,
    "late_status": 3.0,
    "corrected_conflict": 3.0,
    "brief_trip": 0.4,
    "late_trip": 2.5,
    "corrected_later": 3.0,
    "outage_load": 2.0,
    "late_brief_trip": 0.6,
}
"""Durations in seconds. In `outage_*` the nearby gateways disconnect, and in `late_*` they stay connected.
In `corrected_*` a status reports a false opening, which a late report of the same or a later event time corrects."""


@dataclass
class Episode:
    kind: str
    start_s: float
    end_s: float
    branch: int
    bus: int
    sensors: np.ndarray
    """The sensors whose readings are late or false."""

    @property
    def is_trip(self):
        return self.kind.endswith(("trip", "status"))


class EpisodeField:
    def __init__(self, case, area_count, seed, duration_s):
        self.random = random = np.random.default_rng(seed)
        self.duration_s, grid = duration_s, load_model(find_model_path(MATPOWER_PREFIX + case))[0]
        system = create_system(grid, Network(grid).solve_flow(), 1 + 2 * (seed % 2), "prompt", area_count, random)
        keys = get_gateway_areas(system) * 10_000 + np.arange(len(system.sensors.gateway_id)) // GATEWAY_MERGE_COUNT
        keys, merged = np.unique(keys, return_inverse=True)
        sensors = replace(
            system.sensors,
            gateway_index=merged[system.sensors.gateway_index].astype(np.int32),
            gateway_id=np.array([f"gw-{index}" for index in range(len(keys))], "S"),
            gateway_flush_interval_s=np.full(len(keys), np.nan),
        )
        self.system = system = build_system(system.grid, sensors, area_count)
        self.network, sensors = Network(system.grid), system.sensors
        self.home_buses = find_home_buses(system.grid, sensors.kind, sensors.element_index, sensors.side)
        self.is_status, self.base_flow = sensors.kind == SensorKind.BREAKER, self.network.solve_flow()
        self.episodes, kinds = [], random.permutation(list(KINDS)).tolist()
        for index, start_s in enumerate(np.arange(8, duration_s - LATE_DELAY_S - 8, EPISODE_INTERVAL_S)):
            self.episodes.append(self._draw_episode(kinds[index % len(kinds)], start_s + random.integers(20) * TICK_S))
        self.times_s = np.unique([0.0, *(time_s for item in self.episodes for time_s in (item.start_s, item.end_s))])
        self.flows = [self._solve_flow(self.episodes, time_s) for time_s in self.times_s]

    def _solve_flow(self, episodes, time_s):
        network = copy.deepcopy(self.network)
        for episode in episodes:
            if episode.start_s <= time_s < episode.end_s:
                network.branch[episode.branch, idx_brch.BR_STATUS] *= not episode.is_trip
                network.bus[episode.bus, idx_bus.PD] += 40 * episode.kind.endswith("load")
        return network.solve_flow()

    def _draw_episode(self, kind, start_s):
        sensors, ends = self.system.sensors, self.network.end_buses
        has_meter = np.isin(
            np.arange(len(self.network.bus)), self.home_buses[sensors.kind == SensorKind.P_INJECTION_MW]
        )
        power_mw = np.abs(self.base_flow.ends[:, 0].real)
        while True:
            branch = int(self.random.choice(np.flatnonzero((power_mw > 20) & (power_mw < 200) & has_meter[ends[:, 0]])))
            is_near = np.isin(np.arange(len(has_meter)), ends[branch])
            for _ in range(2):
                is_near[ends[is_near[ends].any(axis=1)]] = True
            is_affected = is_near[self.home_buses]
            if kind == "late_status" or kind.startswith("corrected"):
                is_affected = self.is_status & (sensors.element_index == branch)
            elif kind.startswith("outage"):
                is_affected = np.isin(sensors.gateway_index, sensors.gateway_index[is_affected])
            episode = Episode(
                kind, start_s, start_s + KINDS[kind], branch, ends[branch, 0], np.flatnonzero(is_affected)
            )
            gateways = sensors.gateway_index[is_affected]
            if any(np.isin(sensors.gateway_index[item.sensors], gateways).any() for item in self.episodes[-5:]):
                continue
            try:
                self._solve_flow([*self.episodes, episode], start_s)
            except UnsuitableCaseError:
                continue
            return episode

    def find_flow_index(self, time_s):
        return max(int(np.searchsorted(self.times_s, time_s + 1e-7, "right")) - 1, 0)

    def measure_signals(self, time_s):
        sensors, flow, bus = self.system.sensors, self.flows[self.find_flow_index(time_s)], self.home_buses
        branch = np.where(sensors.kind >= SensorKind.P_FLOW_MW, sensors.element_index, 0)
        ends, injections, position = flow.ends[branch, sensors.side], flow.injections[bus], 1 + flow.is_closed[branch]
        by_kind = [np.abs(flow.voltages[bus]), 0, injections.real, injections.imag, ends.real, ends.imag, 0, position]
        signals = np.choose(sensors.kind, by_kind)
        for episode in self.episodes:
            if episode.kind.startswith("corrected") and episode.start_s <= time_s + 1e-7 < episode.end_s:
                signals[episode.sensors] = 1
        return signals

    def list_readings(self):
        """Return rows of (tick of sending, sensor, event time in microseconds, value), in the order of sending."""
        sigma, parts = np.nan_to_num(self.system.sensors.sigma), []
        phases, last_signals = self.random.integers(0, REPORT_TICK_COUNT, len(sigma)), np.full(len(sigma), np.inf)
        for tick in range(round(self.duration_s / TICK_S)):
            time_s = tick * TICK_S
            signals = self.measure_signals(time_s)
            is_due = (np.abs(signals - last_signals) > 3 * sigma) | ~self.is_status & (
                tick % REPORT_TICK_COUNT == phases
            )
            rows = np.flatnonzero(is_due)
            last_signals[rows] = signals[rows]
            values = (signals[rows] + self.random.normal(size=len(rows)) * sigma[rows]).astype(np.float32)
            part = np.column_stack([np.full(len(rows), tick), rows, np.full(len(rows), round(time_s * 1e6)), values])
            for episode in self.episodes:
                late_tick = round((episode.start_s + LATE_DELAY_S) / TICK_S)
                if episode.kind.startswith("late") and episode.start_s - 0.01 < time_s < episode.end_s + 0.01:
                    part[np.isin(rows, episode.sensors), 0] = late_tick
                elif episode.kind.startswith("corrected") and abs(time_s - episode.start_s) < 0.01:
                    time_us = round(time_s * 1e6) + 1000 * (episode.kind == "corrected_later")
                    parts.append(np.array([(late_tick, sensor, time_us, 2) for sensor in episode.sensors]))
            parts.append(part)
        readings = np.concatenate(parts)
        return readings[np.argsort(readings[:, 0], kind="stable")]


async def send_readings(field, readings, directory, start_us):
    """Return once every reading is acknowledged."""
    sensors, profiles = field.system.sensors, load_gateway_profiles(directory / "clients/gateways.toml")
    clients = [
        GatewayClient.from_profile(name, profiles[name], spool_directory=directory / "spool" / name)
        for name in sensors.gateway_id.astype(str).tolist()
    ]
    await asyncio.gather(*(client.__aenter__() for client in clients))
    names, is_status = sensors.id.astype(str).tolist(), field.is_status.tolist()
    sensor_clients = [clients[gateway] for gateway in sensors.gateway_index]
    starts = np.searchsorted(readings[:, 0], np.arange(readings[-1, 0] + 2))
    for tick in range(len(starts) - 1):
        await sleep_until(start_us + round(tick * TICK_S * 1e6))
        for episode in (item for item in field.episodes if item.kind.startswith("outage")):
            offset = tick - round(episode.start_s / TICK_S)
            for gateway in np.unique(sensors.gateway_index[episode.sensors]) if offset in (-60, 120) else ():
                clients[gateway].disconnect() if offset < 0 else clients[gateway].start()
        for _, sensor, time_us, value in readings[starts[tick] : starts[tick + 1]].tolist():
            sensor = int(sensor)
            value = ("open", "closed")[value == 2] if is_status[sensor] else value
            sensor_clients[sensor].report(names[sensor], value, start_us + int(time_us))
    await asyncio.gather(*(client.drain(60) for client in clients))
    await asyncio.gather(*(client.close() for client in clients))
