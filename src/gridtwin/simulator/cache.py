"""A disk cache of the simulator's precomputed data, shared by all processes of one user."""

import fcntl
import hashlib
import os
import shutil
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec

MAX_CACHE_BYTES = 4 << 30
"""Above this size the least recently used entries are deleted, except the `RETAINED_ENTRY_COUNT` newest."""
RETAINED_ENTRY_COUNT = 4


def get_cache_directory() -> Path:
    user_cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return Path(os.environ.get("GRIDTWIN_CACHE") or user_cache / "gridtwin") / "simulator"


def compute_cache_key(parameters: object, files: Iterable[Path]) -> str:
    """Hash `parameters` and the content of `files`: the inputs of an entry, and the code that builds it."""
    digest = hashlib.sha256(msgspec.json.encode(parameters))
    for path in sorted(files):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:24]


def get_or_build_entry(name: str, build: Callable[[Path], None]) -> Path:
    """Return the directory of entry `name`. If it is absent, one process fills it with `build` while others wait."""
    root = get_cache_directory()
    entry = root / f"{name}.entry"
    if not entry.is_dir():
        root.mkdir(parents=True, exist_ok=True)
        with open(entry.with_suffix(".lock"), "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not entry.is_dir():
                _build_atomically(entry, build)
                _evict_entries(root)
    os.utime(entry)
    return entry


def _build_atomically(entry: Path, build: Callable[[Path], None]) -> None:
    partial = entry.with_suffix(".partial")
    shutil.rmtree(partial, ignore_errors=True)
    partial.mkdir()
    try:
        build(partial)
        partial.rename(entry)
    finally:
        shutil.rmtree(partial, ignore_errors=True)


def _evict_entries(root: Path) -> None:
    try:
        entries = sorted(root.glob("*.entry"), key=lambda entry: -entry.stat().st_mtime)
        sizes = [sum(path.stat().st_size for path in entry.rglob("*")) for entry in entries]
    except FileNotFoundError:
        return  # Another process is evicting.
    for index, entry in enumerate(entries):
        if index >= RETAINED_ENTRY_COUNT and sum(sizes[: index + 1]) > MAX_CACHE_BYTES:
            shutil.rmtree(entry, ignore_errors=True)
            entry.with_suffix(".lock").unlink(missing_ok=True)
