"""A set of child processes that are restarted when they exit and that never outlive their parent."""

import contextlib
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from gridtwin.errors import NotFoundError, UnavailableError
from gridtwin.runtime.launcher import bind_to_parent

POLL_INTERVAL_S = 0.05
START_TIMEOUT_S = 120.0
STOP_TIMEOUT_S = 6.0
MIN_RESTART_DELAY_S = 0.05
MAX_RESTART_DELAY_S = 5.0
STABLE_UPTIME_S = 30.0
MAX_LOG_FILE_BYTES = 4 << 20
"""A log file that exceeds this replaces its one predecessor, `<name>.log.1`."""


@dataclass
class _Child:
    command: Sequence[str]
    log_path: Path
    environment: Mapping[str, str] = field(default_factory=dict)
    process: subprocess.Popen[bytes] | None = None
    should_run: bool = False
    is_exit_expected: bool = False
    start_time_s: float = 0.0
    """When the process started or, if there is none, when it may start."""
    start_error: OSError | None = None
    """Why the last attempt to start the process failed."""
    crash_count: int = 0
    consecutive_crash_count: int = 0


class ProcessSet:
    """Thread-safe. One thread starts every child, because the kernel kills a child when that thread exits."""

    def __init__(self, report_crash: Callable[[str, int], None]) -> None:
        self._report_crash = report_crash
        self._children: dict[str, _Child] = {}
        self._condition = threading.Condition()
        self._is_closed = False
        self._thread = threading.Thread(target=self._monitor, name="supervisor", daemon=True)

    def add(self, name: str, command: Sequence[str], log_path: Path, prefix: Sequence[str] = ()) -> None:
        # The prefix runs first, because a change of user or group would clear the binding to the parent.
        with self._condition:
            self._children[name] = _Child([*prefix, *bind_to_parent(command)], log_path)

    def start(self, names: Sequence[str], environment: Mapping[str, str] | None = None) -> None:
        """Return once each process has been started. `environment` applies until the next call for that name."""
        with self._condition:
            children = [self._get_child(name) for name in names]
            if self._thread.ident is None:
                self._thread.start()
            for child in children:
                child.should_run, child.environment = True, environment or {}
                if child.process is None:
                    child.start_time_s, child.start_error = 0.0, None
            self._condition.notify_all()
            if not self._condition.wait_for(lambda: all(child.start_time_s for child in children), START_TIMEOUT_S):
                raise UnavailableError(f"the processes {list(names)} did not start within {START_TIMEOUT_S:g} s")
            for name, child in zip(names, children, strict=True):
                if child.start_error is not None:
                    raise UnavailableError(f"process {name} cannot be started: {child.start_error}")

    def stop(self, names: Sequence[str], signal_number: int = signal.SIGTERM, *, restart: bool = False) -> None:
        """Return once the current processes have exited; SIGKILL follows after `STOP_TIMEOUT_S`."""
        with self._condition:
            children = [self._get_child(name) for name in names]
            for child in children:
                child.should_run = restart
                child.is_exit_expected = child.process is not None
            processes = [child.process for child in children if child.process is not None]
            for process in processes:
                process.send_signal(signal_number)
                _signal_group(process, signal.SIGKILL if signal_number == signal.SIGKILL else signal.SIGCONT)

            def have_exited() -> bool:
                return not any(child.process in processes for child in children)

            if not self._condition.wait_for(have_exited, STOP_TIMEOUT_S):
                for process in processes:
                    if process.returncode is None:
                        _signal_group(process, signal.SIGKILL)
                self._condition.wait_for(have_exited, 10 * STOP_TIMEOUT_S)

    def send_signal(self, name: str, signal_number: int) -> None:
        """Signal the process `name` and its descendants, if it is running."""
        with self._condition:
            if (process := self._get_child(name).process) is not None:
                _signal_group(process, signal_number)

    def get_pids(self) -> dict[str, int]:
        with self._condition:
            return {name: child.process.pid for name, child in self._children.items() if child.process is not None}

    def get_enabled_names(self) -> list[str]:
        with self._condition:
            return [name for name, child in self._children.items() if child.should_run]

    def get_crash_counts(self) -> dict[str, int]:
        """Count the exits with a failure status that no call of `stop` caused."""
        with self._condition:
            return {name: child.crash_count for name, child in self._children.items()}

    def close(self) -> None:
        try:
            self.stop(list(self._children))
        finally:
            with self._condition:
                self._is_closed = True
                self._condition.notify_all()

    def _get_child(self, name: str) -> _Child:
        if name not in self._children:
            raise NotFoundError(f"name={name!r} is not a process of this supervisor")
        return self._children[name]

    def _monitor(self) -> None:
        next_rotation_time_s = 0.0
        with self._condition:
            while not self._is_closed:
                now_s = time.monotonic()
                for name, child in self._children.items():
                    # A failure such as a full disk must not end this thread, which would kill every child.
                    with contextlib.suppress(OSError):
                        self._update_child(name, child, now_s)
                        if now_s >= next_rotation_time_s:
                            _rotate_log(child.log_path)
                if now_s >= next_rotation_time_s:
                    next_rotation_time_s = now_s + 1.0
                self._condition.notify_all()
                self._condition.wait(POLL_INTERVAL_S)

    def _update_child(self, name: str, child: _Child, now_s: float) -> None:
        if child.process is not None and (exit_status := child.process.poll()) is not None:
            _signal_group(child.process, signal.SIGKILL)
            has_crashed = exit_status != 0 and not child.is_exit_expected
            if not has_crashed or now_s - child.start_time_s > STABLE_UPTIME_S:
                child.consecutive_crash_count = 0
            delay_s = min(MIN_RESTART_DELAY_S * 2 ** min(child.consecutive_crash_count, 10), MAX_RESTART_DELAY_S)
            child.process, child.is_exit_expected, child.start_time_s = None, False, now_s + delay_s
            if has_crashed:
                child.crash_count += 1
                child.consecutive_crash_count += 1
                # Reporting only at powers of two bounds the output of a crash loop.
                if child.consecutive_crash_count.bit_count() == 1:
                    self._report_crash(name, exit_status)
        if child.process is None and child.should_run and now_s >= child.start_time_s:
            try:
                child.process, child.start_error, child.start_time_s = _start_process(child), None, now_s
            except OSError as error:
                child.start_error, child.start_time_s = error, now_s + MIN_RESTART_DELAY_S


def _start_process(child: _Child) -> subprocess.Popen[bytes]:
    with child.log_path.open("ab") as log_file:
        # A process group, not a session: Linux's autogroups would cancel niceness between sessions.
        return subprocess.Popen(
            child.command,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=subprocess.STDOUT,
            env={**os.environ, **child.environment},
            process_group=0,
        )


def _signal_group(process: subprocess.Popen[bytes], signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(process.pid, signal_number)


def _rotate_log(path: Path) -> None:
    """Copy and truncate, because the child keeps the file open in append mode."""
    if (size := path.stat().st_size) > MAX_LOG_FILE_BYTES:
        try:
            with path.open("rb") as source, path.with_name(f"{path.name}.1").open("wb") as destination:
                source.seek(max(0, size - 2 * MAX_LOG_FILE_BYTES))
                destination.write(source.read(2 * MAX_LOG_FILE_BYTES))
        finally:
            os.truncate(path, 0)
