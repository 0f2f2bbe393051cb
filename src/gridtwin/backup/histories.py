"""The histories in one location. Each incarnation has its own chain of snapshots, and a restore installs one chain.

Releases up to 0.5.0 continued one chain, whichever incarnation wrote to it.
"""

import contextlib
from collections.abc import Callable, Iterator
from typing import NamedTuple

from gridtwin.backup.snapshots import Backup, ClusterState, ShardCounts, Snapshot
from gridtwin.errors import InvalidInputError, NotFoundError
from gridtwin.log.segment import CorruptSegmentError, Segment
from gridtwin.model.times import format_time
from gridtwin.runtime.certificates import format_incarnation
from gridtwin.runtime.config_file import CONFIG_FILE_NAME


class _History(NamedTuple):
    incarnation: str
    number: int
    """Of its newest complete snapshot."""
    as_of_us: int

    def __str__(self) -> str:
        return f"--snapshot {self.number} (incarnation {self.incarnation}, as of {format_time(self.as_of_us)})"


def read_chain(backup: Backup, number: int) -> Iterator[tuple[int, Snapshot]]:
    """Yield the snapshot `number` and those on which it depends, the newest first."""
    while number:
        yield number, (snapshot := backup.read_snapshot(number))
        number = number - 1 if snapshot.parent_number is None else min(snapshot.parent_number, number - 1)


def find_parent_number(backup: Backup, last_number: int, incarnation: str) -> int:
    """Return the newest snapshot whose chain only `incarnation` has written, or 0."""
    with contextlib.suppress(InvalidInputError, CorruptSegmentError):  # A damaged chain is not continued.
        for number in range(last_number, 0, -1):
            snapshot = backup.read_snapshot(number)
            if snapshot.incarnation == incarnation:
                return number
            if snapshot.incarnation is None and snapshot.state is not None:
                chain = (item for _, item in read_chain(backup, number) if item.state is not None)
                return number if all(_read_incarnation(backup, item) == incarnation for item in chain) else 0
    return 0


def select_snapshot(backup: Backup, number: int | None) -> tuple[int, ClusterState]:
    """Without `number`, return the newest of the only history. A trial restore looks like the cluster's successor."""
    if (found := backup.find_complete_snapshot(number or backup.find_last_number())) is None:
        raise NotFoundError(f"{backup.location} holds no complete backup")
    if number not in (None, found[0]):
        raise NotFoundError(f"snapshot={number} is not the end of a backup; the one before it is {found[0]}")
    if number is None and len(histories := _list_histories(backup, found[0])) > 1:
        raise InvalidInputError(
            f"{backup.location} holds {len(histories)} histories, and the newest can be a trial restore or lack data "
            f"of another; expected one of {', '.join(map(str, histories))}"
        )
    return found


def list_segments(
    backup: Backup, number: int, entry_counts: ShardCounts, report: Callable[[str], None]
) -> Iterator[tuple[int, Segment]]:
    """Yield the segments of the snapshot `number` with their shards, in the order of each stream.

    The last of a stream can exceed its entry count. Raises InvalidInputError if an entry is in none.
    """
    numbers, found_counts = [item for item, _ in read_chain(backup, number)], dict[tuple[int, int], int]()
    for position, current in enumerate(reversed(numbers), 1):
        for shard, segment in backup.read_snapshot(current).segments:
            if segment.first_index < entry_counts.get(shard, {}).get(segment.stream_id, 0):
                if segment.first_index != found_counts.get((shard, segment.stream_id), 0):
                    raise InvalidInputError(f"the backup lacks the entries before segment {segment} of shard {shard}")
                found_counts[shard, segment.stream_id] = segment.end_index
                yield shard, segment
        if position < len(numbers):
            report(f"Restored {position} of {len(numbers)} snapshots")
    for shard, counts in entry_counts.items():
        for stream_id, count in counts.items():
            if found_counts.get((shard, stream_id), 0) < count:
                raise InvalidInputError(f"the backup lacks entries of stream {stream_id:016x} of shard {shard}")


def _list_histories(backup: Backup, last_number: int) -> list[_History]:
    """Return them in the order of their newest snapshots. A damaged snapshot matters only to its own chain."""
    histories: dict[tuple[str, int], _History] = {}
    first_numbers: dict[str | None, int] = {}  # By incarnation, where its newest chain begins.
    for number in range(1, last_number + 1):
        with contextlib.suppress(InvalidInputError, CorruptSegmentError):
            if (snapshot := backup.read_snapshot(number)).parent_number == 0:
                first_numbers[snapshot.incarnation] = number
            if snapshot.state is not None:
                incarnation = _read_incarnation(backup, snapshot)
                histories.pop(key := (incarnation, first_numbers.get(incarnation, 0)), None)
                histories[key] = _History(incarnation, number, snapshot.state.as_of_us)
    return list(histories.values())


def _read_incarnation(backup: Backup, snapshot: Snapshot) -> str:
    assert snapshot.state is not None
    return snapshot.incarnation or format_incarnation(
        backup.read_config(snapshot.state.files[CONFIG_FILE_NAME]).incarnation_id
    )
