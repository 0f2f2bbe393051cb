"""Overwrites random blocks of the segment files of a running log node.

Usage: python experiments/independent_check/corrupt.py DATA_DIRECTORY
"""

import contextlib
import os
import random
import sys
from pathlib import Path

BLOCK_SIZE = 4096
BLOCKS_PER_FILE = 3


def corrupt_file(path):
    with path.open("r+b") as file:
        block_count = path.stat().st_size // BLOCK_SIZE
        for block_index in random.sample(range(block_count), min(block_count, BLOCKS_PER_FILE)):
            os.pwrite(file.fileno(), random.randbytes(BLOCK_SIZE), block_index * BLOCK_SIZE)
        os.fsync(file.fileno())


if __name__ == "__main__":
    paths = [path for pattern in ("*.seg", "*.parquet") for path in Path(sys.argv[1]).rglob(pattern)]
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            corrupt_file(path)
    print(f"corrupted file_count={len(paths)}")
