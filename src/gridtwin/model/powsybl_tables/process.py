"""Runs pypowsybl in a child process, because it keeps up to 18 GiB for a large network until it exits."""

import importlib.util
import subprocess
import sys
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


def run_child(module: str, *paths: Path) -> None:
    """Run `module` as a script, and raise InvalidInputError with its message if it fails."""
    if importlib.util.find_spec("pypowsybl") is None:
        raise InvalidInputError("this format needs pypowsybl; install it with: pip install 'gridtwin[powsybl]'")
    command = [sys.executable, "-P", "-m", module, *map(str, paths)]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    if result.returncode:
        lines = result.stderr.decode(errors="replace").strip().splitlines() or ["it may have run out of memory"]
        prefix = "" if result.returncode == REFUSAL_STATUS else f"pypowsybl ended with status {result.returncode}: "
        raise InvalidInputError(prefix + lines[-1][:500])
