"""Makes the disk of a running node slow, full, failing, corrupt or old."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from gridtwin.cluster.supervisor import Supervisor
from gridtwin.errors import GridtwinError
from gridtwin.runtime.launcher import bind_to_parent

WRITE_CALLS = "pwrite64,fsync,fdatasync"
INJECTIONS = {"slow_disk": "delay_enter=400ms", "full_disk": "error=ENOSPC", "failing_disk": "error=EIO"}
CORRUPT_BYTES = b"\xa5" * 4096


def require_strace() -> None:
    if shutil.which("strace") is None:
        raise GridtwinError(f"the actions {list(INJECTIONS)} need the command strace")


@contextlib.contextmanager
def impair_writes(pid: int, action: str) -> Iterator[None]:
    """Delay or fail each write and sync. Tracing also slows the process's other system calls."""
    command = ["strace", "-qq", "-f", "-o", os.devnull, "-p", str(pid)]
    command += ["-e", f"trace={WRITE_CALLS}", "-e", f"inject={WRITE_CALLS}:{INJECTIONS[action]}"]
    tracer = subprocess.Popen(bind_to_parent(command), stderr=subprocess.PIPE, text=True)
    try:
        yield
    finally:
        has_failed = bool(tracer.poll())
        tracer.terminate()
        _, errors = tracer.communicate()
    if has_failed:
        raise GridtwinError(f"strace failed for {action=} with exit code {tracer.returncode}: {errors.strip()}")


def corrupt_segments(directory: Path) -> int:
    """Overwrite a block in the middle of each segment file below `directory`, and return the number of files."""
    file_count = 0
    for path in [*directory.rglob("*.seg"), *directory.rglob("*.parquet")]:
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            if (size := path.stat().st_size) >= 2 * len(CORRUPT_BYTES):
                file.seek(size // 2 // len(CORRUPT_BYTES) * len(CORRUPT_BYTES))
                file.write(CORRUPT_BYTES)
                file_count += 1
    return file_count


@contextlib.contextmanager
def restore_directory(supervisor: Supervisor, name: str, directory: Path) -> Iterator[None]:
    """Copy the data directory of node `name` while it is paused. On exit, restart the node on that copy."""
    image = directory.with_name(f"{name}.image")
    supervisor.pause_node(name)
    shutil.copytree(directory, image)
    supervisor.resume_node(name)
    yield
    supervisor.wipe_node(name, restart=False)
    image.rename(directory)
    supervisor.start_node(name)
