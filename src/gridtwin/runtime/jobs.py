"""Runs jobs one at a time in a child process, which is replaced when it dies, hangs or takes too long.

The child's standard input is a socket that carries both directions, so whatever a library prints is harmless.
"""

import asyncio
import contextlib
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import msgspec
import psutil

from gridtwin.errors import GridtwinError, UnavailableError, create_error
from gridtwin.runtime.launcher import bind_to_parent
from gridtwin.runtime.priority import Priority, set_priority

HEADER = struct.Struct("<?Q")
"""Whether the message is an error, and its length."""
SAMPLE_INTERVAL_S = 0.5
HANG_TIMEOUT_S = 3.0
MIN_PROGRESS_CPU_S = 0.03
"""Within the hang timeout. A periodic thread beside a deadlocked one uses less."""
RETRY_DELAY_S = 1.0


def _send_message(connection: socket.socket, data: bytes, is_error: bool = False) -> None:
    connection.sendall(HEADER.pack(is_error, len(data)), socket.MSG_NOSIGNAL)
    connection.sendall(data, socket.MSG_NOSIGNAL)


def _receive_bytes(connection: socket.socket, size: int) -> bytes:
    """It takes one system call, without the GIL, unless a signal interrupts that."""
    data = b""
    while len(data) < size:
        if not (chunk := connection.recv(size - len(data), socket.MSG_WAITALL)):
            raise EOFError
        data += chunk
    return data


def _receive_message(connection: socket.socket) -> bytes:
    is_error, size = HEADER.unpack(_receive_bytes(connection, HEADER.size))
    data = _receive_bytes(connection, size)
    if is_error:
        raise create_error(*msgspec.msgpack.decode(data, type=tuple[str, str, float]))
    return data


def _exchange_messages(connection: socket.socket, request: bytes) -> bytes:
    with connection:
        _send_message(connection, request)
        return _receive_message(connection)


def _read_activity(pid: int) -> tuple[float, set[str]]:
    """Return the CPU time of a process, and the states of its threads."""
    process, states = psutil.Process(pid), set()
    for thread in process.threads():
        with contextlib.suppress(psutil.NoSuchProcess):
            states.add(psutil.Process(thread.id).status())
    return sum(process.cpu_times()[:2]), states


class JobProcess:
    """The child starts with the first job. Use it from the main thread: the child dies with the one that starts it."""

    def __init__(
        self,
        name: str,
        command: Sequence[str],
        timeout_s: float,
        *,
        max_sleep_s: float = HANG_TIMEOUT_S,
        environment: Mapping[str, str] | None = None,
        priority: Priority | None = None,
    ) -> None:
        """`command` calls `serve_jobs`. `max_sleep_s` is for how long a job may wait without the CPU or a disk."""
        self._name, self._command, self._timeout_s, self._max_sleep_s = name, command, timeout_s, max_sleep_s
        self._environment = environment or {}
        self._priority = priority
        """It applies from the child's start. Its imports, before `prepare_child`, take seconds of CPU time."""
        self._executor = ThreadPoolExecutor(1, "job")
        """While a job waited for a thread of the default pool, its child would seem hung."""
        self._child: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    @property
    def pid(self) -> int | None:
        return None if self._child is None else self._child[0].pid

    async def run_job(self, job: object) -> bytes:
        """Return the job's output, or raise its error. If the child fails, raises UnavailableError."""
        if self._child is not None and self._child[0].poll() is not None:
            self.stop()
        request, loop = msgspec.msgpack.encode(job), asyncio.get_running_loop()
        try:
            process, connection = self._child = self._child or self._start_child()
            # The thread closes its own descriptor, whose number can therefore not be reused while it blocks.
            reply = loop.run_in_executor(self._executor, _exchange_messages, connection.dup(), request)
        except (OSError, RuntimeError) as error:  # Descriptors, memory or threads are exhausted.
            self.stop()
            raise UnavailableError(f"the {self._name} process cannot start: {error}", RETRY_DELAY_S) from error
        try:
            if (cause := await self._watch_child(process.pid, reply)) is None:
                return reply.result()
        except (OSError, EOFError, psutil.Error):
            cause = f"exited with status={process.poll()}"
        except asyncio.CancelledError:
            self.stop()
            raise
        finally:
            reply.add_done_callback(lambda future: future.cancelled() or future.exception())
        self.stop()
        raise UnavailableError(f"the {self._name} process {cause}", RETRY_DELAY_S)

    def stop(self) -> None:
        if self._child is not None:
            (process, connection), self._child = self._child, None
            process.kill()
            with connection, contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            # A process at low priority can take long to exit.
            threading.Thread(target=process.wait, daemon=True).start()

    def _start_child(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        connection, child_end = socket.socketpair()
        with child_end, contextlib.ExitStack() as cleanup:
            cleanup.enter_context(connection)
            # The event loop's own subprocess support would fork the whole node, and stall it meanwhile.
            process = subprocess.Popen(
                bind_to_parent(self._command),
                stdin=child_end.fileno(),
                env={**os.environ, **self._environment},
            )
            cleanup.pop_all()
        if self._priority is not None:
            with contextlib.suppress(OSError):
                set_priority(self._priority, process.pid)
        return process, connection

    async def _watch_child(self, pid: int, reply: asyncio.Future[bytes]) -> str | None:
        """Return None once `reply` is done, or else why the child is given up.

        A child that waits for a core or a disk is not hung: its successor would wait as long. Time is counted in
        samples, so that a pause of the whole machine does not count.
        """
        deadline_s, stalled_s, progress_cpu_s = time.monotonic() + self._timeout_s, 0.0, 0.0
        while not (await asyncio.wait([reply], timeout=SAMPLE_INTERVAL_S))[0]:
            cpu_time_s, states = _read_activity(pid)
            stalled_s += SAMPLE_INTERVAL_S
            is_waiting = not states.isdisjoint((psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP))
            if is_waiting or cpu_time_s >= progress_cpu_s + MIN_PROGRESS_CPU_S:
                stalled_s, progress_cpu_s = 0.0, cpu_time_s
            if stalled_s >= (HANG_TIMEOUT_S if psutil.STATUS_STOPPED in states else self._max_sleep_s):
                return f"made no progress for {stalled_s:g} s"
            if time.monotonic() > deadline_s:
                return f"took over timeout_s={self._timeout_s:g}"
            if (cause := self._check_sample(cpu_time_s, states)) is not None:
                return cause
        return None

    def _check_sample(self, cpu_time_s: float, states: set[str]) -> str | None:
        """A subclass can return a further cause to give the child up, from a sample of `_read_activity`."""
        return None


def prepare_child(priority: Priority | None) -> None:
    """Call it first in a child."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    if priority is not None:
        set_priority(priority)


def serve_jobs(job_type: Any, run_job: Callable[[Any], bytes], after_job: Callable[[], object] = lambda: None) -> None:
    """Run in the child until the parent ends. A GridtwinError is raised in the parent, and any other ends the child."""
    connection = socket.socket(fileno=os.dup(sys.stdin.fileno()))
    with connection:
        while True:
            try:
                job = msgspec.msgpack.decode(_receive_message(connection), type=job_type)
            except (EOFError, ConnectionError):
                return
            try:
                output, is_error = run_job(job), False
            except GridtwinError as error:
                detail = error.code, str(error), getattr(error, "retry_after_s", 0.0)
                output, is_error = msgspec.msgpack.encode(detail), True
            with contextlib.suppress(ConnectionError):
                _send_message(connection, output, is_error)
            del job, output
            after_job()
