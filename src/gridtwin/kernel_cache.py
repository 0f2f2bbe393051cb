"""The files of compiled kernels. A file's name is a digest of everything that its code depends on."""

import contextlib
import os
import uuid
from pathlib import Path

from xxhash import xxh3_64_digest

from gridtwin.files import get_temporary_directory

PACKAGE_DIRECTORY = Path(__file__).parent
MAX_ENTRY_COUNT_PER_KERNEL = 32
"""Several signatures, for several processors and releases."""
_CHECKSUM_BYTES = 8


def get_write_directory() -> Path:
    if configured_directory := os.environ.get("NUMBA_CACHE_DIR"):
        return Path(configured_directory) / "kernels"
    if os.access(PACKAGE_DIRECTORY, os.W_OK):
        return _get_package_cache_directory()
    with contextlib.suppress(OSError, RuntimeError):
        directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "gridtwin" / "kernels"
        directory.mkdir(parents=True, exist_ok=True)
        if os.access(directory, os.W_OK):
            return directory
    return get_temporary_directory() / "kernels"


def list_read_directories() -> list[Path]:
    """The package's own cache also serves the users who cannot write to it."""
    return list(dict.fromkeys([get_write_directory(), _get_package_cache_directory()]))


def _get_package_cache_directory() -> Path:
    return PACKAGE_DIRECTORY / "__pycache__" / "kernels"


def read_entry(kernel_name: str, digest: str) -> bytes | None:
    """Return None if the entry is absent or damaged. Entries are not synced, so a power loss may truncate one."""
    for directory in list_read_directories():
        if (payload := _read_checked_file(directory / kernel_name / digest)) is not None:
            return payload
    return None


def _read_checked_file(path: Path) -> bytes | None:
    try:
        data = path.read_bytes()
    except OSError:
        return None
    payload = data[_CHECKSUM_BYTES:]
    return payload if data[:_CHECKSUM_BYTES] == xxh3_64_digest(payload) else None


def write_entry(kernel_name: str, digest: str, payload: bytes) -> None:
    """Store an entry and delete the kernel's oldest ones. On a full disk, the next process compiles it again."""
    directory = get_write_directory() / kernel_name
    temporary_path = directory.with_name(f"{uuid.uuid4().hex}.tmp")
    with contextlib.suppress(OSError):
        try:
            directory.mkdir(parents=True, exist_ok=True)
            temporary_path.write_bytes(xxh3_64_digest(payload) + payload)
            temporary_path.replace(directory / digest)
        finally:
            temporary_path.unlink(missing_ok=True)
        for path in sorted(directory.iterdir(), key=os.path.getmtime)[:-MAX_ENTRY_COUNT_PER_KERNEL]:
            path.unlink()


def list_damaged_entries(directory: Path) -> list[Path]:
    return [path for path in directory.glob("*/*") if _read_checked_file(path) is None]
