"""Runs the nodes of one machine, and injects faults into them for tests and benchmarks."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import IO, Self

import psutil

from gridtwin.cluster.fencing import FENCE_NAME
from gridtwin.cluster.kernels import PROGRESS_INTERVAL_S, ProgressCallback, compile_kernels, ignore_progress
from gridtwin.cluster.probes import fetch_monitoring_header
from gridtwin.cluster.processes import ProcessSet
from gridtwin.errors import GridtwinError, InvalidInputError, NotFoundError, UnavailableError
from gridtwin.log.formatting import is_formatted
from gridtwin.runtime.config import NODE_ID_HEADER, ClusterConfig, NodeConfig
from gridtwin.runtime.config_file import load_config, resolve_config_path
from gridtwin.runtime.launcher import get_module_command
from gridtwin.runtime.process import CLOCK_OFFSET_VARIABLE, configure_environment
from gridtwin.runtime.security import Security

READY_TIMEOUT_S = 300.0
PROBE_TIMEOUT_S = 2.0
MAX_STARTUP_CRASH_COUNT = 3


def get_lock_path(config: ClusterConfig, host: str) -> Path:
    """The supervisor of `host` holds a lock on this file, which contains its process ID."""
    return Path(config.data_directory) / f"supervisor-{host}.pid"


class Supervisor:
    """Entering the context starts the nodes of `host`; leaving it stops them. All methods are thread-safe.

    `host` may be omitted if the configuration has only one. `command_prefixes` maps a node's name to a command,
    such as `taskset`, that executes the node in its own process.
    """

    def __init__(
        self,
        config_path: Path,
        host: str | None = None,
        report_progress: ProgressCallback = ignore_progress,
        *,
        command_prefixes: Mapping[str, Sequence[str]] | None = None,
    ) -> None:
        self.config_path = resolve_config_path(config_path)
        self.config = load_config(self.config_path)
        self.host = select_host(self.config, host)
        self.nodes: list[NodeConfig] = []
        self.security = Security.from_config(self.config, self.host)
        self.processes = ProcessSet(self._report_crash)
        self._report_progress = report_progress
        self._lock_file: IO[str] | None = None
        self._command_prefixes = command_prefixes or {}
        self._add_nodes([node for node in self.config.nodes if node.host == self.host])

    def _add_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        for name in (node.name for node in nodes):
            command = get_module_command("gridtwin.cluster.node_process", self.config_path, name)
            self.processes.add(name, command, self.get_log_path(name), self._command_prefixes.get(name, ()))
        self.nodes = [*self.nodes, *nodes]

    def start_added_shards(self) -> list[str]:
        """Start this host's nodes of the shards that the configuration file has gained, and return their names."""
        config = load_config(self.config_path)
        if config.incarnation_id != self.config.incarnation_id:
            return []
        shards = set(config.added_shards) - set(self.config.added_shards)
        nodes = [node for node in config.nodes if node.host == self.host and shards & {node.shard, node.spare_for}]
        if shards:
            self.config = config
        if names := [node.name for node in nodes]:
            self._report_progress(f"Starting {', '.join(names)}")
            self._add_nodes(nodes)
            self.processes.start(names)
        return names

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def start(self, names: Sequence[str] | None = None) -> None:
        """Start `names`, or all of this host's nodes."""
        if not Path(self.config.model_path).exists():
            raise InvalidInputError(f"model_path={self.config.model_path!r} does not exist")
        if any(node.role == "etcd" for node in self.nodes):
            from gridtwin.metadata.etcd_member import find_executable

            find_executable()
        self._acquire_lock()
        names = [node.name for node in self.nodes] if names is None else names
        if any(self.config.get_node(name).role not in ("metadata", "etcd") for name in names):
            compile_kernels(self._report_progress)
        configure_environment()
        self._report_progress(f"Starting {len(names)} nodes; their logs are in {self.config.data_directory}")
        self.processes.start(names)

    def stop(self) -> None:
        self.processes.close()
        if self._lock_file is not None:
            self._lock_file.close()

    def wait_until_ready(
        self, timeout_s: float = READY_TIMEOUT_S, names: Sequence[str] | None = None, *, fail_fast: bool = True
    ) -> None:
        """Wait for `names`, or for every node that has not been stopped. `fail_fast` raises if one keeps crashing."""
        enabled_names = set(self.processes.get_enabled_names() if names is None else names)
        pending = [node for node in self.nodes if node.name in enabled_names]
        initial_crash_counts = self.processes.get_crash_counts()
        start_time_s = report_time_s = time.monotonic()
        while pending := [node for node in pending if not self.is_node_ready(node)]:
            crash_counts = self.processes.get_crash_counts()
            for node in pending if fail_fast else ():
                if crash_counts[node.name] - initial_crash_counts[node.name] >= MAX_STARTUP_CRASH_COUNT:
                    raise GridtwinError(f"node {node.name} keeps failing: {self.describe_failure(node.name)}")
            pending_names = ", ".join(node.name for node in pending)
            if time.monotonic() - start_time_s > timeout_s:
                raise UnavailableError(
                    f"not ready after timeout_s={timeout_s:g}: {pending_names}; "
                    f"{pending[0].name} last logged: {self.describe_failure(pending[0].name)}"
                )
            if time.monotonic() - report_time_s >= max(PROGRESS_INTERVAL_S, (report_time_s - start_time_s) / 2):
                report_time_s = time.monotonic()
                self._report_progress(f"  {report_time_s - start_time_s:3.0f} s, waiting for: {pending_names}")
                if hint := next(filter(None, map(self._explain_wait, pending)), None):
                    self._report_progress(f"  {hint}")
            time.sleep(0.1)

    def _explain_wait(self, node: NodeConfig) -> str | None:
        directory = Path(self.config.data_directory) / node.name
        if (directory / FENCE_NAME).exists():
            return f"{node.name} belongs to another incarnation than its metadata store"
        if node.shard is not None and not is_formatted(directory, node.shard):
            return f"{node.name} has an empty disk; `gridtwin log status` says what it waits for"
        return None

    def is_node_ready(self, node: NodeConfig) -> bool:
        # Another cluster's node may have the port.
        node_id = fetch_monitoring_header(self.security, node, "/ready", NODE_ID_HEADER, PROBE_TIMEOUT_S)
        return node_id == self.config.get_node_id(node)

    def get_pids(self) -> dict[str, int]:
        """Return the running processes. The server that an etcd node runs is listed as `<name>.server`."""
        pids = self.processes.get_pids()
        for node in self.nodes:
            if node.role == "etcd" and node.name in pids:
                with contextlib.suppress(psutil.Error, IndexError):
                    pids[f"{node.name}.server"] = psutil.Process(pids[node.name]).children()[0].pid
        return pids

    def get_log_path(self, name: str) -> Path:
        return Path(self.config.data_directory) / f"{name}.log"

    def describe_failure(self, name: str) -> str:
        """Summarize the end of the log of `name` in one line."""
        log_path = self.get_log_path(name)
        try:
            last_line = log_path.read_text(errors="replace").strip().rpartition("\n")[2]
        except OSError:
            return f"{log_path} is unreadable"
        with contextlib.suppress(ValueError, KeyError, TypeError):
            last_line = json.loads(last_line)["error"]
        return f"{last_line[:400]} (see {log_path})"

    def start_node(self, name: str, *, clock_offset_s: float = 0.0) -> None:
        """Start a stopped node. `clock_offset_s` makes its wall clock wrong."""
        self.processes.start([name], {CLOCK_OFFSET_VARIABLE: str(clock_offset_s)} if clock_offset_s else None)

    def stop_node(self, name: str) -> None:
        self.processes.stop([name])

    def kill_node(self, name: str, restart: bool = True) -> None:
        self.processes.stop([name], signal.SIGKILL, restart=restart)

    def restart_node(self, name: str, *, clock_offset_s: float = 0.0) -> None:
        self.stop_node(name)
        self.start_node(name, clock_offset_s=clock_offset_s)

    def pause_node(self, name: str) -> None:
        self.processes.send_signal(name, signal.SIGSTOP)

    def resume_node(self, name: str) -> None:
        self.processes.send_signal(name, signal.SIGCONT)

    def wipe_node(self, name: str, restart: bool = True) -> None:
        """Kill the node and delete its data directory, as if its disk had been replaced."""
        self.kill_node(name, restart=False)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(Path(self.config.data_directory) / name)
        if restart:
            self.start_node(name)

    def _report_crash(self, name: str, exit_status: int) -> None:
        cause = f"was killed by signal {-exit_status}" if exit_status < 0 else f"failed: {self.describe_failure(name)}"
        self._report_progress(f"Restarting {name}, which {cause}")

    def _acquire_lock(self) -> None:
        lock_path = get_lock_path(self.config, self.host)
        lock_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._lock_file = lock_file = lock_path.open("a+")
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInputError(f"the cluster is already running, as process {lock_path.read_text()}") from None
        lock_file.truncate(0)
        lock_file.write(str(os.getpid()))
        lock_file.flush()


def select_host(config: ClusterConfig, host: str | None) -> str:
    """Return `host`, or else the only host, or else this machine's name."""
    hosts = list(dict.fromkeys(node.host for node in config.nodes))
    if host is None:
        host = hosts[0] if len(hosts) == 1 else os.uname().nodename
    if host not in hosts:
        examples = ", ".join(hosts[:5]) + (", ..." if len(hosts) > 5 else "")
        raise NotFoundError(f"host={host!r} has no nodes in the configuration; pass --host with one of: {examples}")
    return host


def find_supervisor(config: ClusterConfig, host: str) -> psutil.Process | None:
    """Return the process that holds the lock of `host`."""
    try:
        with get_lock_path(config, host).open() as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return psutil.Process(int(lock_file.read()))
    except (FileNotFoundError, ValueError, psutil.NoSuchProcess):
        pass
    return None
