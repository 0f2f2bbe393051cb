"""Recognizes a directory whose file system is not mounted. It accepts writes, which a later mount hides."""

import contextlib
import os
import re
from pathlib import Path

from gridtwin.errors import UnavailableError
from gridtwin.log.object_stores import MARKER_KEY

FSTAB_PATH = Path("/etc/fstab")


def require_mounted_location(location: str) -> None:
    """Raise UnavailableError if the new store at `location` is below a mount point of FSTAB_PATH that is bare."""
    if (directory := _get_new_directory(location)) is None:
        return
    for mount_point in _read_mount_points(FSTAB_PATH):
        if directory.is_relative_to(mount_point) and not _is_mounted(mount_point):
            raise UnavailableError(f"{location} is below {mount_point}, which {FSTAB_PATH} lists; mount it")


def require_mounted_archive(location: str, node_directory: Path) -> None:
    """Also refuse any possible mount point: a directory on the root's or the node's file system, beside the node's."""
    require_mounted_location(location)
    if (directory := _get_new_directory(location)) is None:
        return
    existing = next(path for path in (directory, *directory.parents) if path.exists())
    is_local = existing.stat().st_dev in (Path("/").stat().st_dev, node_directory.stat().st_dev)
    is_above_node = node_directory.resolve().is_relative_to(existing)
    if is_local and existing.is_dir() and not is_above_node and not _is_mounted(existing):
        raise UnavailableError(
            f"archive {location} may be unmounted, because {existing} is on a local file system; "
            f"mount it, or create the empty file {directory / MARKER_KEY} to use it as it is"
        )


def _get_new_directory(location: str) -> Path | None:
    """Return None for S3, and for a directory that has the marker."""
    return None if location.startswith("s3://") or Path(location, MARKER_KEY).exists() else Path(location).resolve()


def _is_mounted(path: Path) -> bool:
    """`is_mount` misses a bind mount within one file system."""
    return path.is_mount() or path in _read_mount_points(Path("/proc/self/mounts"))


def _read_mount_points(table_path: Path) -> list[Path]:
    """The second field of each line is a mount point, in which white space has octal escapes."""
    with contextlib.suppress(OSError):
        rows = [line.split() for line in os.fsdecode(table_path.read_bytes()).splitlines()]
        names = [row[1] for row in rows if len(row) > 1 and not row[0].startswith("#") and row[1].startswith("/")]
        return [
            Path(os.path.realpath(re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), name))) for name in names
        ]
    return []
