"""Reads a whole backup. A run reads back only what it adds, so later damage would otherwise show first in a restore."""

import tempfile
from collections.abc import Iterator
from pathlib import Path

from gridtwin.backup.snapshots import Backup, ClusterState
from gridtwin.log.archive import Archive
from gridtwin.log.segment import CorruptSegmentError


def find_damage(backup: Backup, last_number: int, state: ClusterState) -> Iterator[str]:
    """Describe each damaged or missing segment or file that a restore of `last_number` needs.

    Raises InvalidInputError if both copies of a snapshot are damaged.
    """
    audit_checksums = (checksum for files in state.audit_files.values() for checksum in files.values())
    for checksum in {state.metadata, *state.files.values(), *audit_checksums}:
        try:
            backup.read_file(checksum)
        except CorruptSegmentError as error:
            yield str(error)
    with tempfile.TemporaryDirectory(prefix="gridtwin-backup-") as directory:
        archives = {shard: Archive(backup.objects, shard, Path(directory, str(shard))) for shard in state.entry_counts}
        for number in range(1, last_number + 1):
            for shard, segment in backup.read_snapshot(number).segments:
                try:
                    if segment.deletion is None:
                        archives[shard].verify_segment(segment)
                except CorruptSegmentError as error:
                    yield str(error)
