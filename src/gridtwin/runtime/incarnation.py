"""A cluster's incarnation: its life from `init`, `restore` or `reset` on. See journal/incarnations.md."""

import secrets
from pathlib import Path

from msgspec.structs import replace
from xxhash import xxh32_hexdigest

from gridtwin.errors import InvalidInputError
from gridtwin.files import RESTORE_TOKEN_NAME, write_file_atomically
from gridtwin.runtime.config import ClusterConfig

INCOMPLETE_RESTORE_NAME = ".restore-incomplete"
"""In a node's directory from before a restore writes to it until all of its data is durable."""
_RANDOM_DIGIT_COUNT = 16
_STAMP_PREFIX = "incarnation-"


def create_incarnation_id(origin: bytes = b"") -> str:
    """Return random digits, and a checksum of them and `origin`, which identifies the restored snapshot."""
    return _append_checksum(secrets.token_hex(_RANDOM_DIGIT_COUNT // 2), origin)


def assign_incarnation_id(config: ClusterConfig, incarnation_id: str) -> ClusterConfig:
    """Return the configuration of a later incarnation, which shares no directory of the archive with earlier ones."""
    return replace(config, incarnation_id=incarnation_id, log=replace(config.log, archive_prefix=f"{incarnation_id}/"))


def has_origin(incarnation_id: str, origin: bytes) -> bool:
    return incarnation_id == _append_checksum(incarnation_id[:_RANDOM_DIGIT_COUNT], origin)


def _append_checksum(digits: str, origin: bytes) -> str:
    return digits + xxh32_hexdigest(digits.encode(errors="replace") + origin)


def stamp_directory(directory: Path, incarnation_id: str | None) -> None:
    """Create a node's `directory` for `incarnation_id`. Raises InvalidInputError if it belongs to another incarnation.

    The ID is in a file's name, where no checksum is needed. Data without that file stems from 0.4.0 or earlier.
    """
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    names = _list_contents(directory)
    found_id = next((name.removeprefix(_STAMP_PREFIX) for name in names if name.startswith(_STAMP_PREFIX)), None)
    if names and found_id != incarnation_id:
        raise InvalidInputError(
            f"{directory} has data of incarnation_id={found_id}; expected {incarnation_id}, as in the configuration. "
            "Use the cluster.toml that belongs to this data, or move the data away to let the node join as a new one"
        )
    if found_id is None and incarnation_id is not None:
        write_file_atomically(directory / f"{_STAMP_PREFIX}{incarnation_id}")


def require_complete_restore(directory: Path) -> None:
    if (directory / INCOMPLETE_RESTORE_NAME).exists():
        raise InvalidInputError(
            f"{directory} has only a part of a backup, because its restore has failed; delete this host's "
            "cluster.toml, and repeat `gridtwin restore`"
        )


def has_node_data(directory: Path) -> bool:
    return directory.exists() and bool(_list_contents(directory))


def _list_contents(directory: Path) -> list[str]:
    """Omit the unfinished files of `write_file_atomically`, and what a new file system or a restore starts with."""
    names = (path.name for path in directory.iterdir())
    return [name for name in names if not name.startswith(".") and name not in ("lost+found", RESTORE_TOKEN_NAME)]
