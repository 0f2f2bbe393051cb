"""The demo: a cluster in a temporary directory, fed by one process of simulated gateways."""

import asyncio
import contextlib
import fcntl
import math
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
import psutil

from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.foreground import stop_on_signal
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.kernels import ProgressCallback
from gridtwin.cluster.layout import choose_layout
from gridtwin.cluster.supervisor import MAX_STARTUP_CRASH_COUNT, READY_TIMEOUT_S, Supervisor
from gridtwin.errors import GridtwinError, InvalidInputError, NotFoundError, UnavailableError
from gridtwin.files import get_temporary_directory
from gridtwin.model.state import Label
from gridtwin.runtime.config import EstimationConfig, IngestConfig, LogConfig
from gridtwin.runtime.launcher import bind_to_parent, get_module_command
from gridtwin.runtime.process import get_core_count
from gridtwin.runtime.profile import load_profile
from gridtwin.simulator.front_end import write_gateway_files
from gridtwin.simulator.preparation import load_scenario_system
from gridtwin.simulator.scenario import load_scenario

SEED = 1
GATEWAYS_NAME = "gateways"
FRONT_END_NAME = "front-end"
REPORT_INTERVAL_S = 10.0
REQUEST_TIMEOUT_S = 3.0
VERSION_INTERVAL_MS = 200.0
GROUP_COMMIT_MS = 50.0
"""Each commit occupies at least one disk block, which at the demo's rate outweighs the readings."""
AS_OF_LAG_MS = 170.0
MAX_DATA_BYTES = 8 << 30
MIN_DATA_BYTES = 128 << 20
MAX_FREE_SPACE_FRACTION = 0.25
GIB_PER_CORE = 1.0
"""A machine with less available memory than this per core is treated as having fewer cores."""


def run_demo(
    duration_s: float | None, bus_count: int | None, report_progress: ProgressCallback, uses_iec104: bool = False
) -> None:
    """Run until `duration_s` after the link is printed, until a signal, or until the disk budget is used."""
    if duration_s is not None and math.isnan(duration_s):
        raise InvalidInputError("duration=nan; expected a number of seconds")
    core_count = min(get_core_count(), max(1, int(psutil.virtual_memory().available / 2**30 / GIB_PER_CORE)))
    bus_count = bus_count or min(max(250 * core_count, 500), 2000)
    with stop_on_signal(), _create_directory() as directory:
        budget_bytes = _compute_disk_budget(directory)
        scenario_path = directory / "scenario.toml"
        scenario_path.write_bytes(msgspec.toml.encode(_describe_scenario(bus_count, uses_iec104)))
        report_progress(f"Building a synthetic grid of {bus_count:,} buses")
        system = load_scenario_system(load_scenario(scenario_path), SEED)
        layout = choose_layout(bus_count, core_count).limit_to_areas(system.partition.area_count)
        config_path = initialize_cluster(
            directory / "cluster",
            system,
            layout,
            # A log node counts only its own data, and the demo stops well before it would refuse readings.
            log=LogConfig(max_data_bytes=budget_bytes * 2 // 3 // layout.shard_count, segment_bytes=4 << 20),
            ingest=IngestConfig(group_commit_ms=GROUP_COMMIT_MS),
            estimation=EstimationConfig(version_interval_ms=VERSION_INTERVAL_MS, as_of_lag_ms=AS_OF_LAG_MS),
        )
        supervisor = Supervisor(config_path, report_progress=report_progress)
        command = get_module_command("gridtwin", "simulate", scenario_path, "--seed", SEED)
        commands = {GATEWAYS_NAME: [*command, "--config", str(config_path), "--repeat"]}
        if uses_iec104:
            with socket.create_server(("127.0.0.1", 0)) as probe:
                port = probe.getsockname()[1]
            gateway_path = write_gateway_files(system, directory, get_profile_path(config_path, "gateways"), port)
            commands[GATEWAYS_NAME] = get_module_command("gridtwin", "gateway", "run", gateway_path)
            commands[FRONT_END_NAME] = [*command, "--iec104-port", str(port)]
            report_progress(f"The readings will come over IEC 60870-5-104, as configured in {gateway_path}")
        for name, process_command in commands.items():
            supervisor.processes.add(name, process_command, supervisor.get_log_path(name))
        with _run_in_background([*command, "--prepare"]), supervisor:
            supervisor.wait_until_ready()
            supervisor.processes.start(list(commands))
            asyncio.run(_Monitor(supervisor, report_progress).run(duration_s, budget_bytes))
            supervisor.processes.stop(list(commands))
    report_progress("The demo has stopped, and its data is deleted")


def _describe_scenario(bus_count: int, is_in_order: bool) -> dict[str, object]:
    """With `is_in_order`, readings are never delayed or lost, as on the connection of a field protocol."""
    outage = {"kind": "gateway_outage", "start_s": 30, "duration_s": 20, "size_fraction": 0.06, "trip_count": 1}
    return {
        "format_version": 1,
        "warmup_s": 0,
        "duration_s": 120,
        "grid": {
            "bus_count": bus_count,
            "sensor_count": 14 * bus_count,
            "gateway_count": bus_count // 20,
            "area_count": max(4, bus_count // 125),
            "substations": "mixed",
        },
        "traffic": {"readings_per_s": 10 * bus_count, "flush_interval_ms": 100},
        "impairments": {
            "fraction": 0.05,
            "kinds": ["duplicated"] if is_in_order else ["late", "reordered", "duplicated", "lost"],
        },
        "events": {"flows_per_s": 0.5, "load_steps_per_s": 1.0, "breaker_operations_per_s": 0.3, "hold_s": 20}
        | {"bus_split_fraction": 0.1, "busbar_transfers_per_s": 0.1},
        "region_events": [outage],
        "corruptions": [{"kind": "gross", "count": 3}],
    }


def _compute_disk_budget(directory: Path) -> int:
    free_bytes = shutil.disk_usage(directory).free
    budget_bytes = min(MAX_DATA_BYTES, int(free_bytes * MAX_FREE_SPACE_FRACTION))
    if budget_bytes < MIN_DATA_BYTES:
        raise InvalidInputError(
            f"{directory.parent} has {free_bytes >> 20} MiB free; the demo needs "
            f"{int(MIN_DATA_BYTES / MAX_FREE_SPACE_FRACTION) >> 20} MiB. Set TMPDIR to another directory"
        )
    return budget_bytes


@contextlib.contextmanager
def _create_directory() -> Iterator[Path]:
    """Yield a temporary directory, after deleting those that killed demos left behind."""
    root = get_temporary_directory()
    for lock_path in root.glob("demo-*/lock"):
        with contextlib.suppress(OSError), lock_path.open() as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(lock_path.parent)
    with tempfile.TemporaryDirectory(prefix="demo-", dir=root, ignore_cleanup_errors=True) as name:
        directory = Path(name)
        with (directory / "new_lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            (directory / "new_lock").rename(directory / "lock")
            yield directory


@contextlib.contextmanager
def _run_in_background(command: list[str]) -> Iterator[None]:
    """Fill the simulator's cache while the kernels compile. After a failure the gateways retry and report it."""
    with subprocess.Popen(bind_to_parent(command), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def _measure_directory(directory: Path) -> int:
    used_bytes = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            used_bytes += path.stat().st_blocks * 512
    return used_bytes


class _Monitor:
    def __init__(self, supervisor: Supervisor, report_progress: ProgressCallback) -> None:
        self._supervisor = supervisor
        self._report_progress = report_progress
        self._profile_path = get_profile_path(supervisor.config_path, "operator")

    async def run(self, duration_s: float | None, budget_bytes: int) -> None:
        async with OperatorClient(self._profile_path, timeout_s=REQUEST_TIMEOUT_S) as client:
            await self._wait_for_readings(client)
            profile = load_profile(self._profile_path)
            self._report_progress(
                f"\nConsole: {profile.get_url(profile.addresses[0])}/#token={profile.credential}\n"
                f"Terminal: gridtwin watch --profile {self._profile_path}\n"
                f"Nodes: gridtwin cluster status {self._supervisor.config_path}\n"
                f"Press Ctrl-C to stop. The demo stops by itself once it has stored {budget_bytes / 2**30:.1f} GiB.\n"
            )
            end_time_s = time.monotonic() + (math.inf if duration_s is None else duration_s)
            while True:
                self._report_progress((await _describe_latest_version(client))[1])
                await asyncio.sleep(min(REPORT_INTERVAL_S, end_time_s - time.monotonic()))
                if time.monotonic() >= end_time_s:
                    return
                if _measure_directory(Path(self._supervisor.config.data_directory)) > budget_bytes:
                    self._report_progress(f"The demo has used its disk budget of {budget_bytes / 2**30:.1f} GiB")
                    return

    async def _wait_for_readings(self, client: OperatorClient) -> None:
        self._report_progress("Connecting the simulated gateways")
        start_time_s = report_time_s = time.monotonic()
        while True:
            has_values, description = await _describe_latest_version(client)
            if has_values:
                return
            crash_count = self._supervisor.processes.get_crash_counts()[GATEWAYS_NAME]
            if crash_count >= MAX_STARTUP_CRASH_COUNT:
                raise GridtwinError(f"the gateways keep failing: {self._supervisor.describe_failure(GATEWAYS_NAME)}")
            if time.monotonic() - start_time_s > READY_TIMEOUT_S:
                raise UnavailableError(f"no estimate after timeout_s={READY_TIMEOUT_S:g}; {description}")
            if time.monotonic() - report_time_s > REPORT_INTERVAL_S:
                report_time_s = time.monotonic()
                self._report_progress(f"  {report_time_s - start_time_s:3.0f} s, waiting for the first readings")
            await asyncio.sleep(0.5)


async def _describe_latest_version(client: OperatorClient) -> tuple[bool, str]:
    """Return whether most voltages are known, and a line of text."""
    try:
        update = await client.get_update()
    except (UnavailableError, NotFoundError) as error:
        return False, f"no version is available: {error}"
    labels = np.concatenate([update.get_state(area).buses["label"][:, 0] for area in update.areas])
    counts = {label: int(np.count_nonzero(labels == label)) for label in Label}
    summary = ", ".join(f"{count} {label.name.lower()}" for label, count in counts.items())
    currency = "STALE" if update.is_stale() else "current"
    description = f"version {update.version}: {currency}, {update.get_age_s():.2f} s old; bus voltages: {summary}"
    return 2 * counts[Label.UNKNOWN] < len(labels), description
