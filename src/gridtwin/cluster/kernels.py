"""Compiles the Numba kernels once, so that the nodes only load them from the cache.

As a script, `python -m gridtwin.cluster.kernels PACKAGE` compiles the kernels of one package.
"""

import contextlib
import fcntl
import hashlib
import importlib
import importlib.metadata
import os
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

from gridtwin.kernel_cache import PACKAGE_DIRECTORY, get_write_directory, list_damaged_entries, list_read_directories
from gridtwin.runtime.launcher import bind_to_parent, get_module_command
from gridtwin.runtime.process import configure_environment, get_core_count

PROGRESS_INTERVAL_S = 10.0
MAX_COMPILER_COUNT = 8
COMPILATION_MESSAGE = "Compiling numerical kernels (a few minutes, only after an installation or upgrade)"

ProgressCallback = Callable[[str], None]


def ignore_progress(message: str) -> None:
    """The default ProgressCallback."""


def compile_kernels(report_progress: ProgressCallback = ignore_progress) -> bool:
    """Run `warm_up_kernels` of every `gridtwin.<package>.warmup`, unless that was done for the current sources.

    Returns whether all succeeded.
    """
    configure_environment()
    cache_directory = get_write_directory()
    cache_directory.mkdir(parents=True, exist_ok=True)
    stamp_name, fingerprint = f"{_hash_value(PACKAGE_DIRECTORY)[:16]}.stamp", _compute_fingerprint()
    with (cache_directory / stamp_name).open("a") as stamp_file:
        fcntl.flock(stamp_file, fcntl.LOCK_EX)
        if any(_is_complete(directory / stamp_name, fingerprint) for directory in list_read_directories()):
            return True
        stamp_file.truncate(0)
        for path in list_damaged_entries(cache_directory):
            path.unlink(missing_ok=True)
        report_progress(COMPILATION_MESSAGE)
        packages = sorted(path.parent.name for path in PACKAGE_DIRECTORY.glob("*/warmup.py"))
        if not compile_packages(packages, report_progress):
            return False
        stamp_file.write(fingerprint)
    return True


def _is_complete(stamp_path: Path, fingerprint: str) -> bool:
    with contextlib.suppress(OSError):
        return stamp_path.read_bytes() == fingerprint.encode() and not list_damaged_entries(stamp_path.parent)
    return False


def _compute_fingerprint() -> str:
    """Cover the inputs of every kernel's digest, without importing a kernel."""
    from llvmlite import binding

    sources = [(path, path.stat().st_mtime_ns) for path in sorted(PACKAGE_DIRECTORY.rglob("*.py"))]
    versions = [sys.version, *map(importlib.metadata.version, ("llvmlite", "numba", "numpy"))]
    processor = (binding.get_host_cpu_name(), binding.get_host_cpu_features().flatten())
    settings = [os.environ.get(name) for name in ("NUMBA_CPU_NAME", "NUMBA_CPU_FEATURES", "NUMBA_ENABLE_AVX")]
    return _hash_value((sources, versions, processor, settings))


def _hash_value(value: object) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()


def get_compiler_count() -> int:
    """Return the number of processes among which one package's compilation is divided."""
    return min(get_core_count() // 2, MAX_COMPILER_COUNT) or 1


def compile_packages(packages: Sequence[str], report_progress: ProgressCallback) -> bool:
    """Compile the kernels of `packages` into the cache, in subprocesses. Return whether all succeeded."""
    start_time_s = report_time_s = time.monotonic()
    has_succeeded = True
    processes: list[subprocess.Popen[str]] = []

    def compile_package(package: str) -> tuple[int, str]:
        command = bind_to_parent(get_module_command("gridtwin.cluster.kernels", package))
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        processes.append(process)
        output, _ = process.communicate()
        return process.returncode, output

    with ThreadPoolExecutor(get_core_count()) as executor:
        pending = {executor.submit(compile_package, package): package for package in packages}
        try:
            while pending:
                for future in wait(pending, PROGRESS_INTERVAL_S, FIRST_COMPLETED).done:
                    package, (exit_status, output) = pending.pop(future), future.result()
                    if exit_status != 0:
                        has_succeeded = False
                        report_progress(f"Compiling {package} failed; each node will retry: {output[-600:].strip()}")
                if pending and time.monotonic() - report_time_s >= PROGRESS_INTERVAL_S:
                    report_time_s = time.monotonic()
                    report_progress(
                        f"  {report_time_s - start_time_s:3.0f} s, remaining: {', '.join(pending.values())}"
                    )
        finally:
            executor.shutdown(wait=False, cancel_futures=True)
            for process in processes:
                process.kill()
    return has_succeeded


if __name__ == "__main__":
    warmup = importlib.import_module(f"gridtwin.{sys.argv[1]}.warmup")
    if hasattr(warmup, "fill_kernel_cache") and get_compiler_count() > 1:
        warmup.fill_kernel_cache(get_compiler_count())
    warmup.warm_up_kernels()
