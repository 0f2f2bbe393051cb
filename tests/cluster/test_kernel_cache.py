"""Kernels that were compiled into the package serve a process that cannot write there."""

import os
import subprocess
import sys

from gridtwin.cluster import kernels

KERNEL = """
import numba

@numba.njit(cache=True)
def add_one(value):
    return value + 1

add_one(1)
print(sum(add_one.stats.cache_hits.values()))
"""


def test_another_cache_starts_as_a_copy_of_that_of_the_package(tmp_path, monkeypatch):
    package_directory, compilations = tmp_path / "package", []
    (package_directory / "part").mkdir(parents=True)
    (package_directory / "part" / "warmup.py").write_text(KERNEL)

    def count_cache_hits():
        command = [sys.executable, package_directory / "part" / "warmup.py"]
        return int(subprocess.run(command, capture_output=True, check=True, env=os.environ).stdout)

    def compile_packages(packages, _):
        compilations.append(packages)
        return count_cache_hits() == 0

    monkeypatch.setattr(kernels, "PACKAGE_DIRECTORY", package_directory)
    monkeypatch.setattr("gridtwin.runtime.process.PACKAGE_DIRECTORY", package_directory)
    monkeypatch.setattr(kernels, "compile_packages", compile_packages)
    monkeypatch.delenv("NUMBA_CACHE_DIR", raising=False)
    assert kernels.compile_kernels()
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "cache"))
    assert kernels.compile_kernels()
    assert (compilations, count_cache_hits()) == ([["part"]], 1)
