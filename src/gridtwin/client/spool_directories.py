"""The directories of a spool. A gateway with two centres has one for each, because their backlogs differ."""

import contextlib
import os
import shutil
from collections.abc import Sequence
from pathlib import Path

from gridtwin.errors import InvalidInputError
from gridtwin.files import sync_directory, write_file_atomically

CLOCK_FILE_NAME = "clock.json"
_CENTRE_PREFIX = "centre-"


def get_centre_directory(directory: Path, name: str) -> Path:
    return directory / f"{_CENTRE_PREFIX}{name}"


def get_segment_path(directory: Path, number: int) -> Path:
    return directory / f"{number:012d}.spool"


def list_segment_numbers(directory: Path) -> list[int]:
    return sorted(int(path.stem) for path in directory.glob("*.spool") if path.stem.isdecimal())


def reassign_backlogs(directory: Path, centre_names: Sequence[str]) -> None:
    """Give each backlog that is for none of `centre_names` to the centres that are new, or else to all.

    So a change of the profile loses no batch. After a crash in between, a centre at worst gets batches twice.
    """
    current = [get_centre_directory(directory, name) for name in centre_names] or [directory]
    former = [path for path in (directory, *sorted(directory.glob(f"{_CENTRE_PREFIX}*/"))) if path not in current]
    added = [path for path in current if not path.exists()] or current
    try:
        for source in former:
            if numbers := list_segment_numbers(source):
                # No centre is known to have the batches of a gateway that had only one.
                for target in current if source == directory else added:
                    _copy_backlog(source, numbers, target)
                for number in numbers:
                    get_segment_path(source, number).unlink()
            if source != directory and not any(source.glob("*.corrupt")):
                shutil.rmtree(source)
    except OSError as error:
        raise InvalidInputError(f"the backlog in spool_directory={directory} cannot be moved: {error}") from error


def _copy_backlog(source: Path, numbers: list[int], target: Path) -> None:
    target.mkdir(exist_ok=True)
    if not (existing := list_segment_numbers(target)):  # The samples of any cluster clock can judge the batches.
        with contextlib.suppress(FileNotFoundError):
            write_file_atomically(target / CLOCK_FILE_NAME, (source / CLOCK_FILE_NAME).read_bytes())
    for target_number, number in enumerate(numbers, max(existing, default=0) + 1):
        source_path, target_path = get_segment_path(source, number), get_segment_path(target, target_number)
        try:
            os.link(source_path, target_path)
        except OSError:  # The file system has no hard links.
            write_file_atomically(target_path, source_path.read_bytes())
    sync_directory(target)
    sync_directory(target.parent)
