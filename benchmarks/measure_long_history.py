"""Measures how a replica's start, memory and catalog grow with archived history.

python -m benchmarks.measure_long_history DIRECTORY [--segment-counts 30000 300000] [--stream-counts 300 3000]

The catalog is synthetic. Each row stands for a segment of 3,000 entries, which is a minute of one writer.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import tempfile
import time
import tracemalloc
from pathlib import Path
from unittest.mock import Mock

from gridtwin.log.catalog import Catalog
from gridtwin.log.entries import StreamKind, create_stream_id
from gridtwin.log.membership import Membership
from gridtwin.log.recovery import open_store
from gridtwin.log.replica import Replica
from gridtwin.log.segment import Segment, SegmentSummary
from gridtwin.log.state import ProtocolLimits
from gridtwin.log.store import CATALOG_NAME
from gridtwin.log.tagged_blobs import find_recent_tag
from gridtwin.runtime.config import NodeConfig

ENTRY_COUNT = 3000
START_US = 1_800_000_000_000_000
MINUTE_US = 60_000_000


def create_catalog(directory: Path, segment_count: int, stream_count: int) -> None:
    segments_per_stream = segment_count // stream_count
    with contextlib.closing(Catalog(directory / CATALOG_NAME, is_synchronous=False)) as catalog:
        for number in range(segment_count):
            stream, position = divmod(number, segments_per_stream)
            stream_id = create_stream_id((StreamKind.LIVE, StreamKind.BLOB)[stream % 2], 2**60 + stream)
            time_us = START_US + number * MINUTE_US
            summary = SegmentSummary(ENTRY_COUNT, time_us, time_us + MINUTE_US, 2**63, ((position, number, 900),))
            segment = Segment(stream_id, position * ENTRY_COUNT, [], 2**26, file_checksum=2**63, summary=summary)
            segment.is_archived = True
            catalog.import_segments([(segment, time_us)])


async def start_replica(directory: Path, segment_count: int, traces_memory: bool) -> tuple[float, float, float]:
    """Return the seconds to start, the MiB that Python holds afterwards, and the peak MiB during a scrub."""
    if traces_memory:
        tracemalloc.start()
    start_s = time.perf_counter()
    store, counts = open_store(directory, None, None, lambda: None)
    membership = Membership(0, 0, tuple(NodeConfig(name, "log", 1) for name in "abc"))
    replica = Replica("a", membership, store, counts, Mock(), ProtocolLimits())
    store.remove_replaced_files()
    find_recent_tag(store, {key: count for key, (count, _) in counts.items() if key & 3 == StreamKind.BLOB})
    store.catalog.find_overlapping_segments(START_US + segment_count * MINUTE_US, 2**62)
    duration_s, held_bytes = time.perf_counter() - start_s, tracemalloc.get_traced_memory()[0]
    if traces_memory:
        store.catalog.check_integrity()
    replica.close()
    store.close()
    return duration_s, held_bytes / 2**20, tracemalloc.get_traced_memory()[1] / 2**20


def run_start(*arguments) -> tuple[float, float, float]:
    return asyncio.run(start_replica(*arguments))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--segment-counts", type=int, nargs="+", default=[30_000, 300_000])
    parser.add_argument("--stream-counts", type=int, nargs="+", default=[300, 3000])
    options = parser.parse_args()
    print("segments streams catalog_mib start_ms(3 runs) held_mib scrub_peak_mib")
    for segment_count in options.segment_counts:
        for stream_count in options.stream_counts:
            with tempfile.TemporaryDirectory(dir=options.directory) as name:
                directory = Path(name)
                create_catalog(directory, segment_count, stream_count)
                with multiprocessing.get_context("spawn").Pool(1, maxtasksperchild=1) as pool:
                    *timed, traced = [pool.apply(run_start, (directory, segment_count, run == 3)) for run in range(4)]
                times = " ".join(f"{item[0] * 1000:.0f}" for item in timed)
                size_mib = (directory / CATALOG_NAME).stat().st_size / 2**20
                print(
                    f"{segment_count} {stream_count} {size_mib:.1f} {times} {traced[1]:.2f} {traced[2]:.2f}", flush=True
                )


if __name__ == "__main__":
    main()
