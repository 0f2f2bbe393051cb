"""Runs a supervisor as a command: in the terminal until a signal arrives, or detached from it."""

import contextlib
import math
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from gridtwin.cluster.kernels import ProgressCallback, compile_kernels
from gridtwin.cluster.supervisor import Supervisor, find_supervisor, select_host
from gridtwin.errors import GridtwinError, InvalidInputError, UnavailableError
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.launcher import get_module_command
from gridtwin.runtime.tls_policy import format_url

READY_MESSAGE = "Every node of this host is ready"
SHUTDOWN_TIMEOUT_S = 90.0
CONFIG_POLL_INTERVAL_S = 2.0


@contextlib.contextmanager
def stop_on_signal() -> Iterator[None]:
    """End the block normally on the first SIGINT, SIGTERM or SIGHUP, and let no later one interrupt its cleanup."""
    signal_numbers = [signal.SIGINT, signal.SIGTERM]
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
        signal_numbers.append(signal.SIGHUP)
    is_stopping = False

    def interrupt(signal_number: int, frame: object) -> None:
        nonlocal is_stopping
        if not is_stopping:
            is_stopping = True
            raise KeyboardInterrupt

    previous_handlers = {number: signal.signal(number, interrupt) for number in signal_numbers}
    try:
        with contextlib.suppress(KeyboardInterrupt):
            yield
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)


def run_supervisor(config_path: Path, host: str | None, report_progress: ProgressCallback, *, fail_fast: bool) -> None:
    """Run the nodes of `host` until a signal arrives.

    With `fail_fast`, a node that keeps failing before it is first ready stops all of them.
    """
    with stop_on_signal(), Supervisor(config_path, host, report_progress) as supervisor:
        supervisor.wait_until_ready(math.inf, fail_fast=fail_fast)
        report_progress(f"{READY_MESSAGE}. {_describe_api(supervisor)}")
        while True:
            time.sleep(CONFIG_POLL_INTERVAL_S)
            with contextlib.suppress(GridtwinError):  # The file may be half copied, or being edited.
                supervisor.start_added_shards()


def start_detached_supervisor(
    config_path: Path, config: ClusterConfig, host: str | None, report_progress: ProgressCallback
) -> None:
    """Start a supervisor in its own session. If it runs the whole cluster, wait until that is ready."""
    host = select_host(config, host)
    if running := find_supervisor(config, host):
        raise InvalidInputError(f"the cluster is already running, as process {running.pid}")
    compile_kernels(report_progress)
    is_whole_cluster = all(node.host == host for node in config.nodes)
    log_path = Path(config.data_directory) / f"supervisor-{host}.out"
    log_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    log_path.unlink(missing_ok=True)
    with log_path.open("ab") as output, log_path.open() as reader:
        command = get_module_command("gridtwin", "cluster", "up", config_path, "--host", host)
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
        )
        while True:
            has_exited = process.poll() is not None
            for line in reader.read().splitlines():
                if line.startswith("error: "):
                    raise GridtwinError(line.removeprefix("error: "))
                report_progress(line)
                if line.startswith(READY_MESSAGE) or (line.startswith("Starting") and not is_whole_cluster):
                    return
            if has_exited:
                raise GridtwinError(f"the supervisor exited with status {process.returncode}; see {log_path}")
            time.sleep(0.1)


def stop_supervisor(config: ClusterConfig, host: str | None) -> bool:
    """Stop the supervisor of `host` and its nodes. Returns False if none is running."""
    host = select_host(config, host)
    if (process := find_supervisor(config, host)) is None:
        return False
    with contextlib.suppress(psutil.NoSuchProcess):
        process.terminate()
    deadline_s = time.monotonic() + SHUTDOWN_TIMEOUT_S
    while find_supervisor(config, host) is not None:
        if time.monotonic() > deadline_s:
            raise UnavailableError(f"process {process.pid} did not stop within timeout_s={SHUTDOWN_TIMEOUT_S:g}")
        time.sleep(0.1)
    return True


def _describe_api(supervisor: Supervisor) -> str:
    addresses = [node.public_address for node in supervisor.config.get_nodes("api")]
    return "API: " + " ".join(format_url(supervisor.config.tls, address) for address in addresses)
