"""One process of a run. It needs only the scenario, the seed, the start time, its index and the client profiles."""

import asyncio
import gc
import importlib
import socket
import time
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from gridtwin.client.operator import OperatorClient
from gridtwin.errors import GridtwinError, InvalidInputError
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.process import raise_open_file_limit
from gridtwin.simulator.scenario import Scenario
from gridtwin.simulator.simulation import Simulation, prepare_simulation
from gridtwin.verification.checker import create_simulation, finish_participant
from gridtwin.verification.clock import measure_clock_offset_ms, sleep_until
from gridtwin.verification.model_projection import ProjectingClient, Projector
from gridtwin.verification.records import Record, Run, SubscriberRecord
from gridtwin.verification.soak import get_retained_start_us
from gridtwin.verification.subscriber import SubscriberRecorder, get_client_areas, reread_versions
from gridtwin.verification.summary import Part, Participant
from gridtwin.versions.warmup import warm_up_kernels

PROMPT = "start_time_us: "
PART_MODULES: dict[Part, str] = {
    "gateways": "gridtwin.simulator.runner",
    "clients": "gridtwin.verification.subscriber",
    "inspector": "gridtwin.verification.inspector",
    "prober": "gridtwin.verification.prober",
    "servers": "gridtwin.verification.resources",
}
_projectors: dict[Path, Projector] = {}
"""For each cluster whose model changes during the run."""


class CheckOptions(msgspec.Struct, frozen=True):
    skips_accuracy: bool = False
    read_back_fraction: float = 1.0
    """The share of gateways whose readings are read back."""


def connect_client(config_path: Path, role: str, first_node_index: int = 0, timeout_s: float = 30.0) -> OperatorClient:
    profile_path = config_path.parent / "clients" / f"{role}.toml"
    if config_path not in _projectors:
        return OperatorClient(profile_path, first_node_index=first_node_index, timeout_s=timeout_s)
    client = ProjectingClient(profile_path, first_node_index=first_node_index, timeout_s=timeout_s)
    client.projector = _projectors[config_path]
    return client


async def _record_subscriber(simulation: Simulation, config_path: Path, client_index: int) -> SubscriberRecord:
    areas = get_client_areas(simulation.scenario, simulation.system.partition.area_count, client_index)
    async with connect_client(config_path, "viewer", client_index) as client:
        record = await SubscriberRecorder(f"client {client_index}", simulation, areas).record(client)
        await reread_versions(
            client, record, np.random.default_rng([simulation.seed, client_index]), get_retained_start_us(simulation)
        )
    return record


async def _measure_cpu(simulation: Simulation, record: Record) -> None:
    await sleep_until(simulation.measurement_start_us)
    start_cpu_s, start_s = time.process_time(), time.monotonic()
    await sleep_until(simulation.end_us)
    record.cpu_cores = (time.process_time() - start_cpu_s) / max(time.monotonic() - start_s, 1e-3)


async def _record_part(simulation: Simulation, config_path: Path, record: Record) -> None:
    participant, clients = record.participant, simulation.scenario.clients
    cpu_task = asyncio.create_task(_measure_cpu(simulation, record))
    if participant.part == "clients":
        indices = range(participant.index, clients.whole_grid_count + clients.area_client_count, participant.count)
        record.subscribers = await asyncio.gather(*(_record_subscriber(simulation, config_path, i) for i in indices))
    elif participant.part == "inspector":
        from gridtwin.verification.inspector import Inspector

        async with connect_client(config_path, "viewer", -1) as client:
            record.inspector = await Inspector(simulation).record(client)
    elif participant.part == "prober":
        from gridtwin.verification.prober import Prober

        async with connect_client(config_path, "operator") as client, connect_client(config_path, "viewer", 1) as other:
            profiles_path = config_path.parent / "clients" / "gateways.toml"
            record.prober = await Prober(simulation, client, other, profiles_path).record()
    else:
        from gridtwin.verification.resources import record_remote_servers

        async with connect_client(config_path, "administrator") as client:
            record.servers = await record_remote_servers(simulation, client)
    await cpu_task


def _record_gateways(simulation: Simulation, config_path: Path, record: Record, read_back_fraction: float) -> None:
    from gridtwin.simulator.runner import run_gateways
    from gridtwin.verification.read_back import READ_BACK_TIMEOUT_S, read_back

    async def read_storage() -> None:
        async with connect_client(
            config_path, "administrator", record.participant.index, READ_BACK_TIMEOUT_S
        ) as client:
            record.storage = await read_back(simulation, gateways, client, read_back_fraction)

    gateways = run_gateways(simulation, config_path, record.participant.index, record.participant.count)
    record.cpu_cores = gateways.summary.cpu_cores
    uvloop.run(read_storage())


async def _measure_offset(config_path: Path, record: Record) -> None:
    async with connect_client(config_path, "viewer", record.participant.index, timeout_s=3.0) as client:
        record.clock_offset_ms = await measure_clock_offset_ms(client)


def load_participant(scenario: Scenario, seed: int, part: Part) -> None:
    """Do the slow part of starting, which needs no start time."""
    importlib.import_module(PART_MODULES[part])
    if part == "gateways":
        prepare_simulation(scenario, seed)
    else:
        warm_up_kernels()


def run_participant(
    run: Run,
    participant: Participant,
    config_path: Path,
    options: CheckOptions,
    summary_path: Path,
    record_directory: Path | None,
) -> None:
    """Take part in `run`, check the record, and write its summary."""
    is_shared = participant.part in ("gateways", "clients")
    if not 0 <= participant.index < participant.count or (participant.count > 1 and not is_shared):
        raise InvalidInputError(
            f"index={participant.index} and count={participant.count}; expected 0 <= index < count, "
            f"and count=1 unless the part is gateways or clients"
        )
    raise_open_file_limit()
    simulation, record = create_simulation(run), Record(run, participant, host_name=socket.gethostname())
    if (late_s := (get_system_time_us() - simulation.measurement_start_us) / 1e6) > 0:
        raise GridtwinError(f"{participant.name} was ready {late_s:.1f} s after the warm-up; use a later start time")
    if run.scenario.model_changes or run.scenario.growth:
        _projectors[config_path] = Projector(simulation.system, config_path, is_watching=participant.part != "gateways")
    if participant.part == "gateways":
        _record_gateways(simulation, config_path, record, options.read_back_fraction)
    else:
        gc.collect()
        gc.freeze()  # A full collection of Numba's objects would add about 100 ms to freshness.
        uvloop.run(_record_part(simulation, config_path, record))
    uvloop.run(_measure_offset(config_path, record))
    finish_participant(simulation, record, summary_path, record_directory, options.skips_accuracy)
