"""Runs a scenario on this machine: starts the cluster and the participants, and merges what they found."""

import asyncio
import contextlib
import math
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from gridtwin.cluster.initialization import initialize_cluster
from gridtwin.cluster.kernels import ProgressCallback, compile_kernels
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import GridtwinError, InvalidInputError, UnavailableError
from gridtwin.model.system import System
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.config import REPLICA_COUNT
from gridtwin.runtime.config_file import load_config
from gridtwin.runtime.launcher import bind_to_parent
from gridtwin.runtime.process import get_core_count
from gridtwin.simulator.deployment import get_cluster_settings, get_layout
from gridtwin.simulator.scenario import Scenario
from gridtwin.simulator.simulation import Simulation, load_scenario_system, prepare_simulation
from gridtwin.verification.checker import (
    SUBSCRIBER_PARTS,
    compare_records,
    create_simulation,
    finish_participant,
    load_records,
    merge_report,
)
from gridtwin.verification.faults import FaultInjector, build_command_prefixes, enter_network_namespace
from gridtwin.verification.growth import ClusterGrower, LoopbackSupervisor, list_hosts
from gridtwin.verification.model_changes import ModelChanger, save_changes
from gridtwin.verification.participant import PROMPT, connect_client
from gridtwin.verification.records import Record, Run, ServerRecord
from gridtwin.verification.report import Report
from gridtwin.verification.resources import (
    LOCAL_INTERVAL_US,
    UsageLog,
    add_node_details,
    get_sample_times_us,
    measure_compaction,
    read_run_queue_waits,
    sample_processes,
)
from gridtwin.verification.soak import DISK_INTERVAL_US, measure_directory_bytes
from gridtwin.verification.summary import Findings, Part, Participant

STORED_READING_BYTES = 7
"""Packed, with a margin for padding and results."""
SEGMENT_DURATION_S = 60.0
START_DELAY_S = 1.0
CONNECT_TIME_S = 0.008
"""The time that a process needs to connect one gateway with TLS."""
STANDBY_TIME_S = 0.045
"""The same for its TLS standby connection, which is paced. Real gateways have had theirs since long before a storm."""
MAX_TLS_GATEWAYS_PER_PROCESS = 375
"""With TLS, a flush takes a process's event loop up to 0.13 ms on a full machine. Real gateways share no loop."""
FIRST_VERSION_TIMEOUT_S = 120.0
CHECK_TIMEOUT_S = 1800.0
LOG_TAIL_LENGTH = 3000
CHECK_DESCRIPTIONS = {"gateways": "read-back", "prober": "what-ifs and history", "inspector": "accuracy"}


def prepare_run(scenario: Scenario, seed: int, report_progress: ProgressCallback) -> None:
    compile_kernels(report_progress)
    report_progress("Preparing the grid and ground truth (cached after the first run)")
    prepare_simulation(scenario, seed)


def _require_disk_space(scenario: Scenario, directory: Path) -> None:
    cluster, stored_s = scenario.cluster, scenario.length_us / 1e6
    stored_s = min(stored_s, (cluster.retention_s or math.inf) + SEGMENT_DURATION_S)
    if cluster.archive_after_s is not None:
        local_s = min(stored_s, cluster.archive_after_s + SEGMENT_DURATION_S)
        stored_s = local_s + (stored_s - local_s) / REPLICA_COUNT
    reading_count = scenario.traffic.readings_per_s * stored_s
    reading_count += scenario.backlog.reading_count if scenario.backlog else 0
    required_gb, free_gb = (
        reading_count * STORED_READING_BYTES * REPLICA_COUNT / 1e9,
        shutil.disk_usage(directory).free / 1e9,
    )
    if required_gb > free_gb:
        raise InvalidInputError(
            f"the scenario writes about {required_gb:.1f} GB, but {directory} has {free_gb:.1f} GB free; "
            f"pass another --data-directory, or --set a lower duration_s"
        )


async def _wait_for_version(config_path: Path, system: System) -> None:
    async with connect_client(config_path, "viewer", timeout_s=FIRST_VERSION_TIMEOUT_S) as client:
        model_hash = (await client.get_version((await client.get_status([0])).version)).model_hash
    if model_hash != system.content_hash:
        raise InvalidInputError(
            f"the cluster has model_hash={model_hash}, but the scenario and seed give {system.content_hash}; "
            f"create the cluster with `gridtwin cluster init --scenario`"
        )


async def _fetch_node_details(config_path: Path, findings: Findings) -> None:
    async with connect_client(config_path, "administrator", timeout_s=5.0) as client:
        with contextlib.suppress(UnavailableError):
            add_node_details((await client.get_cluster_status())["nodes"], findings)


class Benchmark:
    """`arguments` select the scenario, the seed and the checks; they are passed on to each participant's command."""

    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        arguments: Sequence[str],
        directory: Path,
        report_progress: ProgressCallback,
    ) -> None:
        self._scenario, self._seed, self._arguments = scenario, seed, arguments
        self._report_progress = report_progress
        self._directory = directory
        self.output_directory = directory / "output"
        """The participants' records, summaries and logs."""
        self.output_directory.mkdir()
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def run(self, config_path: Path | None, skips_compaction: bool) -> Report:
        """Use the running cluster of `config_path`, or start one."""
        prepare_run(self._scenario, self._seed, self._report_progress)
        system = load_scenario_system(self._scenario, self._seed)
        has_changes = self._scenario.model_changes is not None
        if (has_changes or self._scenario.growth) and config_path is not None:
            raise InvalidInputError("a scenario with model_changes or growth starts its own cluster; omit --config")
        changes = save_changes(system, self._seed, self._directory) if has_changes else []
        with contextlib.ExitStack() as stack:
            supervisor = None
            if config_path is None:
                supervisor = stack.enter_context(self._start_cluster(system))
                config_path = supervisor.config_path
            stack.callback(self._stop_participants)
            self._start_participants(config_path, has_remote_servers=supervisor is None)
            if supervisor is not None:
                supervisor.wait_until_ready()
            asyncio.run(_wait_for_version(config_path, system))
            run = self._announce_start()
            simulation = create_simulation(run)
            self._report_progress(
                f"Running: {run.scenario.warmup_s:g} s of warm-up, then {run.scenario.duration_s:g} s"
            )
            changer = ModelChanger(simulation, config_path, changes).start() if changes else None
            if isinstance(supervisor, LoopbackSupervisor):
                changer = ClusterGrower(simulation, supervisor, self._directory).start()
            servers = self._record_servers(simulation, supervisor) if supervisor else None
            self._wait_until(simulation.end_us)
            self._report_progress("Reading back and checking")
            self._wait_for_checks(simulation.end_us, ["gateways", "prober"])
            if changer and servers:
                servers.findings.merge(changer.result())
            if supervisor and servers and not skips_compaction:
                asyncio.run(measure_compaction(supervisor.config, supervisor.security, servers.findings))
                self._report_progress(
                    f"  {(get_system_time_us() - simulation.end_us) / 1e6:3.0f} s, finished: compaction"
                )
            self._wait_for_checks(simulation.end_us, ["clients", "inspector", "servers"])
            if supervisor and servers:
                servers.findings.add_sum("node_crash_count", sum(supervisor.processes.get_crash_counts().values()))
                record = Record(run, Participant("servers"), servers=servers)
                finish_participant(simulation, record, self.output_directory / "servers-0.json", self.output_directory)
        comparison = compare_records(simulation, load_records(self.output_directory, SUBSCRIBER_PARTS))
        return merge_report(self._scenario, self._seed, self.output_directory, comparison)

    @contextlib.contextmanager
    def _start_cluster(self, system: System) -> Iterator[Supervisor]:
        _require_disk_space(self._scenario, self._directory)
        enter_network_namespace(self._scenario)
        layout, settings = get_layout(self._scenario), get_cluster_settings(self._scenario, self._directory / "archive")
        if (growth := self._scenario.growth) is not None:
            settings["hosts"] = list_hosts(growth.host_count)
        config_path = initialize_cluster(self._directory / "cluster", system, layout, **settings)
        prefixes = build_command_prefixes(self._scenario, load_config(config_path))
        if growth is None:
            supervisor = Supervisor(config_path, report_progress=self._report_progress, command_prefixes=prefixes)
        else:
            supervisor = LoopbackSupervisor(config_path, self._report_progress, prefixes)
        try:
            with supervisor:
                yield supervisor
        finally:
            for path in Path(supervisor.config.data_directory).glob("*.log"):
                shutil.copy(path, self.output_directory / f"node-{path.name}")

    def _count_gateway_processes(self) -> int:
        scenario = self._scenario
        tls_count = min(math.ceil(scenario.grid.gateway_count / MAX_TLS_GATEWAYS_PER_PROCESS), get_core_count() // 2)
        return max(scenario.traffic.process_count, tls_count * scenario.cluster.tls)

    def _start_participants(self, config_path: Path, has_remote_servers: bool) -> None:
        gateway_count, client_count = self._count_gateway_processes(), self._scenario.clients.process_count
        participants = [Participant("gateways", index, gateway_count) for index in range(gateway_count)]
        participants += [Participant("clients", index, client_count) for index in range(client_count)]
        participants += [
            Participant("inspector"),
            Participant("prober"),
            *[Participant("servers")] * has_remote_servers,
        ]
        for participant in participants:
            options = {
                "--config": config_path,
                "--start-time-us": 0,
                "--part": participant.part,
                "--index": participant.index,
                "--count": participant.count,
                "--record": self.output_directory,
                "--output": self.output_directory / f"{participant.name}.json",
            }
            command = [sys.executable, "-P", "-m", "gridtwin", "bench", *self._arguments]
            command += [f"{name}={value}" for name, value in options.items()]
            with (self.output_directory / f"{participant.name}.log").open("wb") as log:
                self._processes[participant.name] = subprocess.Popen(
                    bind_to_parent(command), stdin=subprocess.PIPE, stdout=log, stderr=log, process_group=0
                )

    def _announce_start(self) -> Run:
        """Wait for each participant's prompt, a line on its output, and answer with the start time."""
        for name in self._processes:
            while PROMPT not in (self.output_directory / f"{name}.log").read_text(errors="replace"):
                self._wait_until(get_system_time_us() + 50_000)
        scenario = self._scenario
        gateway_s = CONNECT_TIME_S + STANDBY_TIME_S * scenario.cluster.tls
        connect_s = gateway_s * scenario.grid.gateway_count / min(self._count_gateway_processes(), get_core_count())
        run = Run(scenario, self._seed, math.ceil(time.time() + START_DELAY_S + connect_s) * 1_000_000)
        for process in self._processes.values():
            assert process.stdin is not None
            with process.stdin as stdin:
                stdin.write(b"%d\n" % run.start_time_us)
        return run

    def _record_servers(self, simulation: Simulation, supervisor: Supervisor) -> ServerRecord:
        nodes, findings = supervisor.config.nodes, Findings()
        log = UsageLog([node.name for node in nodes], [node.role for node in nodes])
        config, disk_usage = supervisor.config, list[tuple[int, int, int]]()
        injector = FaultInjector(self._scenario, supervisor, simulation.start_time_us, findings)
        try:
            self._wait_until(simulation.measurement_start_us)
            first_waits_s = read_run_queue_waits(nodes, supervisor.get_pids())
            for time_us in get_sample_times_us(simulation, LOCAL_INTERVAL_US):
                self._wait_until(time_us)
                log.add_nodes(nodes := tuple(supervisor.nodes))
                sample_processes(log, nodes, supervisor.get_pids())
                if config.log.archive and (not disk_usage or time_us >= disk_usage[-1][0] + DISK_INTERVAL_US):
                    local_bytes = measure_directory_bytes(Path(config.data_directory))
                    disk_usage.append((time_us, local_bytes, measure_directory_bytes(Path(config.log.archive))))
            for (role, thread), wait_s in read_run_queue_waits(nodes, supervisor.get_pids()).items():
                wait_cores = (wait_s - first_waits_s.get((role, thread), 0.0)) / self._scenario.duration_s
                findings.add_sum(f"role_{role}_cpu_wait_cores", wait_cores)
        finally:
            injector.finish()
        asyncio.run(_fetch_node_details(supervisor.config_path, findings))
        return replace(log.build_record(findings), disk_usage=disk_usage)

    def _require_no_failure(self) -> None:
        for name, process in self._processes.items():
            if process.poll():
                log_tail = (self.output_directory / f"{name}.log").read_text(errors="replace")[-LOG_TAIL_LENGTH:]
                self._report_progress(log_tail)
                raise GridtwinError(f"participant {name} failed with exit code {process.returncode}")

    def _wait_until(self, time_us: int) -> None:
        while (remaining_s := (time_us - get_system_time_us()) / 1e6) > 0:
            self._require_no_failure()
            time.sleep(min(remaining_s, 0.25))

    def _wait_for_checks(self, end_us: int, parts: Sequence[Part]) -> None:
        """Wait for the participants of `parts`, and report how long after `end_us` each part finished."""
        pending = set(parts)
        while pending:
            self._require_no_failure()
            elapsed_s = (get_system_time_us() - end_us) / 1e6
            running = {
                name.partition("-")[0] for name, process in self._processes.items() if process.returncode is None
            }
            for part in sorted(pending - running):
                pending.remove(part)
                if part in CHECK_DESCRIPTIONS:
                    self._report_progress(f"  {elapsed_s:3.0f} s, finished: {CHECK_DESCRIPTIONS[part]}")
            if elapsed_s > CHECK_TIMEOUT_S:
                raise GridtwinError(f"the parts {sorted(pending)} had not finished {CHECK_TIMEOUT_S:g} s after the run")
            time.sleep(0.1)

    def _stop_participants(self) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()


def run_benchmark(
    scenario: Scenario,
    seed: int,
    arguments: Sequence[str],
    *,
    config_path: Path | None,
    skips_compaction: bool,
    data_directory: Path | None,
    record_directory: Path | None,
    report_progress: ProgressCallback,
) -> Report:
    """Run in a temporary directory, which is deleted however the run ends; `record_directory` receives the records."""
    if record_directory is not None and record_directory.exists() and any(record_directory.iterdir()):
        raise InvalidInputError(f"--record={record_directory} is not empty")
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _frame: sys.exit(128 + number))
    with tempfile.TemporaryDirectory(prefix="gridtwin-bench-", dir=data_directory) as directory:
        benchmark = Benchmark(scenario, seed, arguments, Path(directory), report_progress)
        try:
            return benchmark.run(config_path, skips_compaction)
        finally:
            if record_directory is not None:
                shutil.copytree(benchmark.output_directory, record_directory, dirs_exist_ok=True)
