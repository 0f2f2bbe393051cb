"""A cached kernel is used exactly while it is intact and nothing that it depends on has changed."""

import json
import os
import subprocess
import sys

import pytest

from gridtwin import kernel_cache
from gridtwin.cluster import kernels

CALLEE = """
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from gridtwin.jit import compile_inline_kernel

OFFSET = 1
TABLE = np.array([10, 20])

class Kind(IntEnum):
    FIRST = 100

class Pair(NamedTuple):
    left: int
    right: int

@compile_inline_kernel
def get_step():
    return 1000 + OFFSET
"""
CALLER = """
import json

import callee
from callee import Kind, Pair

from gridtwin.jit import compile_kernel

@compile_kernel
def compute_sum(pair):
    return callee.get_step() + callee.TABLE[1] + Kind.FIRST.value + pair.left

print(json.dumps([int(compute_sum(Pair(10000, 20000))), sum(compute_sum.stats.cache_hits.values())]))
"""
SUM = 11121


@pytest.fixture
def run_caller(tmp_path):
    (tmp_path / "caller.py").write_text(CALLER)

    def run(callee=CALLEE, **environment):
        """Return the kernel's result and its number of cache hits."""
        (tmp_path / "callee.py").write_text(callee)
        environment = {**os.environ, "NUMBA_CACHE_DIR": str(tmp_path / "cache"), **environment}
        command = [sys.executable, "-B", tmp_path / "caller.py"]
        return tuple(json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True, env=environment).stdout))

    return run


def test_kernel_is_recompiled_exactly_when_a_dependency_changes(run_caller):
    assert run_caller() == (SUM, 0)
    assert run_caller("UNUSED = 1\n\n" + CALLEE) == (SUM, 1)
    for old, new, change in [
        ("1000 +", "2000 +", 1000),
        ("OFFSET = 1", "OFFSET = 2", 1),
        ("[10, 20]", "[10, 30]", 10),
        ("FIRST = 100", "FIRST = 200", 100),
        ("left: int\n    right: int", "right: int\n    left: int", 10000),
    ]:
        assert run_caller(CALLEE.replace(old, new)) == (SUM + change, 0), new
    assert run_caller(NUMBA_CPU_NAME="generic") == (SUM, 0)
    assert run_caller() == (SUM, 1)


@pytest.mark.parametrize("damage", [lambda data: b"", lambda data: data[:-9] + bytes([data[-9] ^ 1]) + data[-8:]])
def test_damaged_entry_is_recompiled_and_replaced(run_caller, tmp_path, damage):
    run_caller()
    (path,) = (tmp_path / "cache" / "kernels").glob("*/*")
    path.write_bytes(damage(path.read_bytes()))
    assert [run_caller(), run_caller()] == [(SUM, 0), (SUM, 1)]


def test_unwritable_cache_costs_only_compilations(run_caller, tmp_path):
    (tmp_path / "cache").touch()
    assert [run_caller(), run_caller()] == [(SUM, 0), (SUM, 0)]


@pytest.fixture
def compilations(tmp_path, monkeypatch):
    """The calls of `compile_packages` for a package with one kernel."""
    package_directory, calls = tmp_path / "package", []
    (package_directory / "part").mkdir(parents=True)
    (package_directory / "part" / "warmup.py").touch()

    def compile_packages(packages, _):
        calls.append(packages)
        kernel_cache.write_entry("kernel", "digest", b"code")
        return True

    for module in (kernels, kernel_cache):
        monkeypatch.setattr(module, "PACKAGE_DIRECTORY", package_directory)
    monkeypatch.setattr(kernels, "compile_packages", compile_packages)
    monkeypatch.setenv("NUMBA_CACHE_DIR", "")
    assert kernels.compile_kernels()
    return calls


def test_cache_of_the_package_serves_a_user_with_another_cache(compilations, tmp_path, monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "cache"))
    assert kernels.compile_kernels()
    assert (compilations, kernel_cache.read_entry("kernel", "digest")) == ([["part"]], b"code")


def test_compile_command_repairs_a_truncated_entry_once(compilations):
    (kernel_cache.get_write_directory() / "kernel" / "digest").write_bytes(b"")
    assert kernels.compile_kernels()
    assert kernels.compile_kernels()
    assert (len(compilations), kernel_cache.read_entry("kernel", "digest")) == (2, b"code")


def test_compile_command_compiles_for_another_processor(compilations, monkeypatch):
    monkeypatch.setenv("NUMBA_CPU_NAME", "generic")
    assert kernels.compile_kernels()
    assert len(compilations) == 2


@pytest.mark.usefixtures("compilations")
def test_oldest_entries_of_a_kernel_are_deleted():
    directory = kernel_cache.get_write_directory() / "kernel"
    os.utime(directory / "digest", (0, 0))
    digests = {str(index) for index in range(kernel_cache.MAX_ENTRY_COUNT_PER_KERNEL)}
    for digest in digests:
        kernel_cache.write_entry("kernel", digest, b"code")
    assert {path.name for path in directory.iterdir()} == digests


def test_digests_of_the_package_are_the_same_in_every_process(tmp_path):
    """A value whose repr holds an address would make every process compile its kernel again."""
    program = """
import gc, importlib, pkgutil
import gridtwin
from gridtwin.kernel_digest import Dispatcher, compute_kernel_digest
for module in pkgutil.walk_packages(gridtwin.__path__, "gridtwin."):
    if not module.name.endswith("__main__"):
        importlib.import_module(module.name)
functions = [item.py_func for item in gc.get_objects() if issubclass(type(item), Dispatcher)]
for function in functions:
    if function.__module__.startswith("gridtwin."):
        print(f"{function.__module__}.{function.__name__}:{compute_kernel_digest(function, (), '')}")
"""
    environments = [{**os.environ, "PYTHONHASHSEED": seed} for seed in "12"]
    first, second = (
        set(subprocess.check_output([sys.executable, "-c", program], env=environment).split())
        for environment in environments
    )
    assert len(first) > 100
    assert first == second
