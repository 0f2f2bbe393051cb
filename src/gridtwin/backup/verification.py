"""Reads a whole backup. A run reads back only what it adds, so later damage would otherwise show first in a restore."""

import functools
import tempfile
from collections.abc import Iterator
from pathlib import Path

from gridtwin.backup.histories import list_segments
from gridtwin.backup.secret_files import read_ca_certificate
from gridtwin.backup.snapshots import Backup, ClusterState
from gridtwin.errors import InvalidInputError
from gridtwin.log.archive import Archive
from gridtwin.log.segment import CorruptSegmentError
from gridtwin.runtime.registry import SignedRegistry


def find_damage(backup: Backup, last_number: int) -> Iterator[str]:
    """Describe each damaged or missing object of the snapshots up to `last_number`, and a gap in the last one.

    Raises InvalidInputError if both copies of a snapshot are damaged.
    """
    has_copy: dict[int, bool] = {}
    with tempfile.TemporaryDirectory(prefix="gridtwin-backup-") as directory:
        # An earlier snapshot can have a shard that a cluster which was restored from a still earlier one lacks.
        open_archive = functools.cache(lambda shard: Archive(backup.objects, shard, Path(directory, str(shard))))
        for number in range(1, last_number + 1):
            snapshot = backup.read_snapshot(number)
            yield from backup.find_damaged_snapshot_copies(number)
            if snapshot.state is not None:
                has_copy |= dict.fromkeys(_list_file_checksums(snapshot.state), snapshot.state.has_file_copies)
            for shard, segment in snapshot.segments:
                try:
                    if segment.deletion is None:
                        open_archive(shard).verify_segment(segment)
                except CorruptSegmentError as error:
                    yield str(error)
    if (complete := backup.find_complete_snapshot(last_number)) is not None:
        yield from _find_damaged_registries(backup, complete[1])
        try:
            for _ in list_segments(backup, complete[0], complete[1].entry_counts, lambda _: None):
                pass
        except InvalidInputError as error:
            yield str(error)
    for checksum in has_copy:
        yield from backup.find_damaged_file_copies(checksum, has_copy[checksum])


def _find_damaged_registries(backup: Backup, state: ClusterState) -> Iterator[str]:
    for key, data in backup.read_registries():
        try:
            SignedRegistry(data, read_ca_certificate(backup, state.files))
        except (InvalidInputError, CorruptSegmentError) as error:
            yield f"{key} of backup {backup.location}: {error}"


def _list_file_checksums(state: ClusterState) -> list[int]:
    audit_checksums = (checksum for files in state.audit_files.values() for checksum in files.values())
    return [state.metadata, *state.files.values(), *audit_checksums]
