"""Limits how many log nodes of one machine run a compactor at a time, because each takes about 500 MiB."""

import asyncio
import fcntl
from pathlib import Path
from typing import BinaryIO

SLOT_COUNT = 4
"""The storm needs a little over three cores for its compaction to keep up."""
POLL_INTERVAL_S = 0.1


async def acquire_slot(directory: Path) -> BinaryIO:
    """Return a locked file in `directory`, which the nodes share. Closing it, or exiting, releases the slot."""
    while True:
        # Waiting first lets another node take a slot that this one has just released.
        await asyncio.sleep(POLL_INTERVAL_S)
        for index in range(SLOT_COUNT):
            file = (directory / f"compactor-{index}.lock").open("ab")
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                file.close()
            else:
                return file
