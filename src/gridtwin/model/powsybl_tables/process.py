"""Runs pypowsybl in a child process, because it keeps up to 18 GiB for a large network until it exits."""

import importlib.util
import subprocess
import sys
import tempfile
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from gridtwin.errors import InvalidInputError

Table: TypeAlias = dict[str, NDArray[Any]]
"""Columns by name. Texts are UTF-8 bytes."""
Tables: TypeAlias = dict[str, Table]
REFUSAL_STATUS = 3
"""The child's exit status if its last line on standard error is a message for the user."""
SUFFIXES = (".raw", ".rawx", ".zip", ".xiidm", ".iidm", ".xml")
_prefetches: dict[Path, Future[Tables]] = {}


def save_tables(path: Path, tables: Tables) -> None:
    arrays: dict[str, Any] = {f"{name}.{key}": item for name, table in tables.items() for key, item in table.items()}
    np.savez(path, allow_pickle=False, **arrays)


def load_tables(path: Path) -> Tables:
    tables: Tables = {}
    with np.load(path, allow_pickle=False) as arrays:
        for name in arrays.files:
            table, column = name.split(".")
            tables.setdefault(table, {})[column] = arrays[name]
    return tables


def is_powsybl_file(path: Path) -> bool:
    return path.suffix.lower() in SUFFIXES and path.is_file()


def prefetch_tables(path: Path) -> None:
    """Start the child for the next `read_tables` of `path`, so that it runs while the caller imports its modules."""
    if is_powsybl_file(path):
        _prefetches[path] = ThreadPoolExecutor(1).submit(_extract_tables, path)


def read_tables(path: Path) -> Tables:
    return _prefetches.pop(path).result() if path in _prefetches else _extract_tables(path)


def _extract_tables(path: Path) -> Tables:
    with tempfile.TemporaryDirectory(prefix="gridtwin-") as directory:
        _run_child("gridtwin.model.powsybl_tables.extraction", path.absolute(), Path(directory, "tables.npz"))
        return load_tables(Path(directory, "tables.npz"))


def _run_child(module: str, *paths: Path) -> None:
    """Run `module` as a script, and raise InvalidInputError with its message if it fails."""
    if importlib.util.find_spec("pypowsybl") is None:
        raise InvalidInputError("this format needs pypowsybl; install it with: pip install 'gridtwin[powsybl]'")
    command = [sys.executable, "-P", "-m", module, *map(str, paths)]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    if result.returncode:
        lines = result.stderr.decode(errors="replace").strip().splitlines() or ["it may have run out of memory"]
        prefix = "" if result.returncode == REFUSAL_STATUS else f"pypowsybl ended with status {result.returncode}: "
        raise InvalidInputError(prefix + lines[-1][:500])
