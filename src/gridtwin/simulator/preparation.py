"""Builds and caches a scenario's system and run tables. The builders' libraries are imported only on a cache miss."""

from pathlib import Path

import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.model.grid import Grid
from gridtwin.model.storage import load_system, save_system
from gridtwin.model.system import System
from gridtwin.simulator.cache import compute_cache_key, get_or_build_entry
from gridtwin.simulator.scenario import Scenario, find_model_path

MAX_SEED = (1 << 48) - 1
_PACKAGE = Path(__file__).parent.parent
_SYSTEM_SOURCES = (
    "simulator/synthetic*.py",
    "simulator/placement.py",
    *(f"simulator/{name}.py" for name in ("grid_changes", "sampling", "setting_sensors", "substations", "timing")),
    "model/importers/*.py",
    *(f"model/{name}.py" for name in ("assembly", "graph", "layout", "partitioning", "power_flow", "storage")),
)
_RUN_SOURCES = tuple(
    f"simulator/{name}.py" for name in ("conditions", "corruptions", "events", "steps", "tables", "truth")
)


def load_scenario_system(scenario: Scenario, seed: int) -> System:
    return load_system(_get_system_directory(scenario, seed))


def get_run_directory(scenario: Scenario, seed: int) -> Path:
    """Return the directory of the run tables. Traffic rates, impairments, cluster and clients do not affect them."""
    system_directory = _get_system_directory(scenario, seed)
    parameters = [system_directory.name, seed, scenario.grid, scenario.warmup_s, scenario.duration_s, scenario.events]
    parameters += [scenario.region_events, scenario.corruptions, scenario.gateway_faults, scenario.backlog]
    parameters += [scenario.traffic.flush_interval_ms, scenario.traffic.zipf_exponent, scenario.grid_events]
    name = f"run-{compute_cache_key(parameters, _list_sources(_RUN_SOURCES))}"
    return get_or_build_entry(
        name, lambda directory: build_run(scenario, load_system(system_directory), seed, directory)
    )


def _list_sources(patterns: tuple[str, ...]) -> list[Path]:
    return [path for pattern in patterns for path in _PACKAGE.glob(pattern)]


def _get_system_directory(scenario: Scenario, seed: int) -> Path:
    spec = scenario.grid
    if not 0 <= seed <= MAX_SEED:
        raise InvalidInputError(f"seed={seed} is out of range; expected 0 to {MAX_SEED}")
    grid_seed = seed if spec.seed is None else spec.seed
    files = _list_sources(_SYSTEM_SOURCES) + ([find_model_path(spec.model)] if spec.model else [])
    parameters: list[object] = [grid_seed, spec.bus_count, spec.sensor_count, spec.gateway_count, spec.area_count]
    parameters += [spec.unmetered_fraction, spec.setting_sensor_fraction, spec.noise, spec.substations]
    parameters += [scenario.timing, scenario.traffic.flush_interval_ms]
    name = f"system-{compute_cache_key(parameters, files)}"
    return get_or_build_entry(name, lambda directory: save_system(_build_system(scenario, grid_seed), directory))


def _build_system(scenario: Scenario, seed: int) -> System:
    return instrument_grid(scenario, create_grid(scenario.grid.model or scenario.grid.bus_count or 0, seed), seed)


def create_grid(source: str | int, seed: int) -> Grid:
    """`source` is a `grid.model`, or the bus count of a synthetic grid."""
    from gridtwin.model.importers import load_model
    from gridtwin.simulator.synthetic import create_synthetic_grid

    return load_model(find_model_path(source))[0] if isinstance(source, str) else create_synthetic_grid(source, seed)


def instrument_grid(scenario: Scenario, grid: Grid, seed: int) -> System:
    """Place the scenario's sensors and gateways on `grid`, and partition it."""
    from gridtwin.model.assembly import build_system
    from gridtwin.model.power_flow import solve_power_flow
    from gridtwin.simulator.placement import create_sensors
    from gridtwin.simulator.setting_sensors import add_setting_sensors
    from gridtwin.simulator.substations import add_substations
    from gridtwin.simulator.timing import declare_timing

    spec = scenario.grid
    flow = solve_power_flow(grid) if spec.noise == "of_value" else None
    if flow is not None and not flow.is_converged:
        raise InvalidInputError(f"the power flow of grid={spec} does not converge")
    sensors = create_sensors(
        grid, spec.sensor_count, spec.gateway_count, seed, unmetered_fraction=spec.unmetered_fraction, base_flow=flow
    )
    if spec.setting_sensor_fraction:
        grid, sensors = add_setting_sensors(grid, sensors, spec.setting_sensor_fraction, seed)
    if spec.substations != "none":
        grid, sensors = add_substations(grid, sensors, seed, None if spec.substations == "mixed" else spec.substations)
    sensors = declare_timing(sensors, scenario.timing, scenario.traffic.flush_interval_ms, seed)
    return build_system(grid, sensors, spec.area_count)


def build_run(scenario: Scenario, system: System, seed: int, directory: Path) -> None:
    """Write the run tables into `directory`."""
    from gridtwin.simulator.conditions import plan_gateways, plan_sensors
    from gridtwin.simulator.steps import find_breaker_changes, find_steps
    from gridtwin.simulator.tables import load_run_tables
    from gridtwin.simulator.truth import solve_truth

    def save_arrays(**arrays: np.ndarray) -> None:
        for name, array in arrays.items():
            np.save(directory / f"{name}.npy", array)

    plan = solve_truth(scenario, system, seed, directory / "truth.npy")
    gateways, offline_periods, fault_gateways = plan_gateways(scenario, system, plan, seed)
    sensors, corruptions, drifts, drift_buses = plan_sensors(scenario, system, plan, fault_gateways, seed)
    save_arrays(flow_times_us=plan.flow_times_us, trips=plan.trips, load_changes=plan.load_changes)
    save_arrays(grid_changes=plan.grid_changes, gateways=gateways, offline_periods=offline_periods)
    save_arrays(sensors=sensors, corruptions=corruptions, drifts=drifts, drift_buses=drift_buses)
    tables = load_run_tables(directory)
    save_arrays(steps=find_steps(scenario, system, tables), breaker_changes=find_breaker_changes(system, tables))
