"""Seeded random combinations of field conditions on small networks, for replay in one process."""

import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import Grid
from gridtwin.simulator.preparation import build_run, create_grid, instrument_grid
from gridtwin.simulator.sampling import create_generator
from gridtwin.simulator.scenario import FORMAT_VERSION, MATPOWER_PREFIX, Scenario
from gridtwin.simulator.simulation import CorruptionKind, Simulation

NETWORKS = {
    "development": ("case57", "case118", "case_ACTIVSg200", "case39", "case69", "case136ma", "synthetic120"),
    "held_out": ("case_RTS_GMLC", "case89pegase", "case60nordic", "case300", "case85", "case141", "synthetic200"),
}
"""MATPOWER cases and synthetic grids. Use the second set only to evaluate an estimator, never to develop it."""
SYNTHETIC_PREFIX = "synthetic"
SENSOR_DENSITIES = (5, 20)
"""Analog sensors per bus. Every branch end has a breaker sensor in addition."""
BUSES_PER_GATEWAY = 5
AREA_COUNTS = (1, 3, 6)
WARMUP_S = 10.0
"""The longest scan period."""
FAULT_START_S = (2.0, 2.5)
SECOND_FAULT_DELAY_S = 1.5
OBSERVATION_S = 9.0
"""From the start of the last fault to the end of the run; several seconds longer than every time limit."""
MAX_DRAW_COUNT = 40

Tables = dict[str, Any]
"""A part of a scenario file."""

_LINKS: Tables = {"event_spread_ms": 300, "link_delay_ms": [50, 300], "clock_error_ms": 40}
TIMINGS: dict[str, Tables] = {
    "prompt": {},
    "spread": {"event_spread_ms": 300, "clock_error_ms": 40},
    "scan": {"scan_fraction": 1.0, "scan_period_s": [4, 4]},
    "slow_flush": {"flush_interval_s": [2, 2]},
    "deadband": {"deadband_fraction": 1.0},
    "mixed": {**_LINKS, "flush_interval_s": [0.1, 2], "scan_fraction": 0.35, "deadband_fraction": 0.25},
}


def _create_event(kind: str, **keys: Any) -> Callable[[float], Tables]:
    return lambda start_s: {"grid_events": [{"kind": kind, "start_s": start_s, **keys}]}


def _create_metered_event(kind: str, position_sensor: str) -> Callable[[float], Tables]:
    create_event = _create_event(kind, position_sensor=position_sensor)
    return lambda start_s: {"grid": {"setting_sensor_fraction": 0.5}, **create_event(start_s)}


def _create_corruption(kind: str, **keys: Any) -> Callable[[float], Tables]:
    return lambda start_s: {"corruptions": [{"kind": kind, "count": 1, "start_s": start_s, **keys}]}


def _create_reboot(returns_with: str) -> Callable[[float], Tables]:
    keys = {"kind": "reboot", "count": 1, "duration_s": 0.5, "returns_with": returns_with}
    return lambda start_s: {"gateway_faults": [{"start_s": start_s, **keys}]}


def _create_region(kind: str, duration_s: float, **keys: Any) -> Callable[[float], Tables]:
    keys |= {"kind": kind, "duration_s": duration_s, "size_fraction": 0.12}
    return lambda start_s: {"region_events": [{"start_s": start_s, **keys}]}


FAULTS: dict[str, Callable[[float], Tables]] = {
    "none": lambda _: {},
    "trip": _create_event("trip"),
    "radial_trip": _create_event("radial_trip"),
    "stuck_one_end": _create_event("trip", telemetry="stuck_at_one_end"),
    "stuck_both_ends": _create_event("trip", telemetry="stuck_at_both_ends"),
    "frozen": _create_event("trip", telemetry="frozen"),
    "frozen_with_noise": _create_event("trip", telemetry="frozen_with_noise"),
    "generator_trip": _create_event("generator_trip"),
    "tap_step": _create_event("tap_step"),
    "capacitor_step": _create_event("capacitor_step"),
    "unmodelled_load": _create_event("unmodelled_load", start_s=None),
    "wrong_reactance": _create_event("wrong_reactance", start_s=None),
    "lines_2_percent": lambda _: {"grid": {"line_error_range": [0.0, 0.02]}},
    "lines_10_percent": lambda _: {"grid": {"line_error_range": [0.03, 0.1]}},
    "inverted_status": _create_corruption("wrong_status"),
    "inverted_gateway": _create_corruption("wrong_status", scope="gateway"),
    "reboot_zeros": _create_reboot("zeros"),
    "reboot_zeros_and_open": _create_reboot("zeros_and_open"),
    "reboot_1970": _create_reboot("unset_clock"),
    "reversed": _create_corruption("reversed"),
    "reversed_gateway": _create_corruption("reversed", scope="gateway"),
    "misscaled": _create_corruption("misscaled"),
    "misscaled_critical": _create_corruption("misscaled", scope="critical_sensor", factor=1000.0),
    "misscaled_critical_10": _create_corruption("misscaled", scope="critical_sensor", factor=10.0),
    "swapped": _create_corruption("swapped"),
    "noisy_gateways": _create_corruption("noisy", scope="gateway", count=2),
    "noise_bursts": lambda _: {"impairments": {"fraction": 0.07, "kinds": ["noisy"], "noise_factor": 12.0}},
    "outage": _create_region("gateway_outage", 60.0, trip_count=2),
    "short_outage": _create_region("gateway_outage", 3.0, trip_count=1),
    "island": _create_region("island", 60.0),
    "blackout": _create_region("blackout", 60.0),
    "restoration": _create_region("blackout", 2.5),
    **{
        f"{kind}_{name}": _create_metered_event(kind, position_sensor)
        for kind in ("tap_step", "capacitor_step", "generator_trip")
        for name, position_sensor in (("reported", "correct"), ("stuck", "stuck"))
    },
}
"""Each returns the tables of a fault that starts at the given time."""


@dataclass(frozen=True)
class InstanceSpace:
    """What an instance is drawn from. Consecutive seeds take their first fault from `faults` in turn."""

    faults: Sequence[str] = tuple(FAULTS)
    fault_counts: Sequence[int] = (1, 2)
    networks: Sequence[str] = NETWORKS["development"]
    sensor_densities: Sequence[int] = SENSOR_DENSITIES
    timings: Sequence[str] = ("prompt", "spread", "spread", "scan", "slow_flush", "deadband", "mixed", "mixed")
    area_counts: Sequence[int] = AREA_COUNTS
    observation_s: float = OBSERVATION_S

    def __post_init__(self) -> None:
        for name, values, known in (("faults", self.faults, FAULTS), ("timings", self.timings, TIMINGS)):
            if unknown := sorted(set(values) - set(known)):
                raise InvalidInputError(f"{name}={unknown}; expected some of {', '.join(known)}")


@dataclass(frozen=True)
class Instance:
    seed: int
    faults: tuple[str, ...]
    network: str
    sensor_density: int
    timing: str
    fault_times_us: tuple[int, ...]
    simulation: Simulation


def create_instance(seed: int, start_time_us: int, space: InstanceSpace) -> Instance:
    """Draw networks and locations until the faults can occur: not every network has a capacitor or an island."""
    random = create_generator(seed, "instance")

    def choose(values: Sequence[Any]) -> Any:
        return values[int(random.integers(len(values)))]

    faults = [space.faults[seed % len(space.faults)]]
    others = [fault for fault in space.faults if fault not in (*faults, "none")]
    if choose(space.fault_counts) > 1 and others and faults != ["none"]:
        faults.append(choose(others))
    starts_s = (
        random.uniform(*FAULT_START_S) + np.array([0.0, random.uniform(0.0, SECOND_FAULT_DELAY_S)])[: len(faults)]
    )
    timing, is_nearby = choose(space.timings), random.random() < 0.7
    for _ in range(MAX_DRAW_COUNT):
        network, density, run_seed = (
            choose(space.networks),
            choose(space.sensor_densities),
            int(random.integers(1 << 40)),
        )
        grid = _load_network(network, run_seed % 8)
        tables = _create_tables(grid, network, density, choose(space.area_counts), random)
        tables |= {"timing": TIMINGS[timing], "duration_s": float(starts_s[-1]) + space.observation_s}
        for fault, start_s in zip(faults, starts_s.tolist(), strict=True):
            _merge_fault(tables, FAULTS[fault](start_s), is_nearby and len(faults) > 1)
        scenario = msgspec.convert(tables, Scenario)
        system = instrument_grid(scenario, grid, run_seed)
        with tempfile.TemporaryDirectory(prefix="gridtwin-instance-") as name:  # The mapped files outlive it.
            try:
                build_run(scenario, system, run_seed, Path(name))
            except InvalidInputError:
                continue
            simulation = Simulation(scenario, run_seed, start_time_us, (system, Path(name)))
        if _has_all_faults(simulation):
            times_us = tuple(start_time_us + scenario.get_offset_us(start_s) for start_s in starts_s.tolist())
            return Instance(seed, tuple(faults), network, density, timing, times_us, simulation)
    raise InvalidInputError(f"{faults=} occurred in none of {MAX_DRAW_COUNT} draws from networks={space.networks}")


@lru_cache(64)
def _load_network(network: str, seed: int) -> Grid:
    if network.startswith(SYNTHETIC_PREFIX):
        return create_grid(int(network.removeprefix(SYNTHETIC_PREFIX)), seed)
    return _load_network(network, 0) if seed else create_grid(MATPOWER_PREFIX + network, 0)


def _create_tables(grid: Grid, network: str, density: int, area_count: int, random: np.random.Generator) -> Tables:
    bus_count = len(grid.buses)
    return {
        "format_version": FORMAT_VERSION,
        "warmup_s": WARMUP_S,
        "grid": {
            **(
                {"bus_count": bus_count}
                if network.startswith(SYNTHETIC_PREFIX)
                else {"model": MATPOWER_PREFIX + network}
            ),
            "sensor_count": density * bus_count + 2 * len(grid.branches),
            "gateway_count": max(area_count, bus_count // BUSES_PER_GATEWAY),
            "area_count": area_count,
            "unmetered_fraction": round(random.uniform(0.1, 0.4), 2),
            "noise": "of_value",
        },
        "traffic": {"report_interval_s": float(random.choice([1.0, 2.0]))},
        "events": {
            "timing": "poisson",
            "load_steps_per_s": 0.3,
            "breaker_operations_per_s": 0.0,
            "load_fluctuation": 0.01,
        },
    }


def _merge_fault(tables: Tables, fault: Tables, is_nearby: bool) -> None:
    for name, table in fault.items():
        if isinstance(table, list):
            tables[name] = tables.get(name, []) + [row | {"location": 0 if is_nearby else None} for row in table]
        else:
            tables[name] = tables.get(name, {}) | table


def _has_all_faults(simulation: Simulation) -> bool:
    scenario, tables = simulation.scenario, simulation.tables
    event_count = np.count_nonzero(tables.trips["event_index"] >= 0) + len(tables.grid_changes)
    kinds = {CorruptionKind(kind).name.lower() for kind in np.unique(tables.corruptions["kind"])}
    has_corruptions = all(spec.kind in kinds for spec in scenario.corruptions)
    has_outages = bool(len(tables.offline_periods)) or all(e.kind != "gateway_outage" for e in scenario.region_events)
    return bool(event_count == len(scenario.grid_events) and has_corruptions and has_outages)
