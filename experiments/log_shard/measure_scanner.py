"""Prints the CPU time of a history scanner's summaries, breaker index and past tables, on a copy of a replica's store.

Usage: python measure_scanner.py SCENARIO STORE_DIRECTORY
Take the copy of `shard-0` at the end of `measure_shard.py SCENARIO`, through its option `--profile`.
"""

import shutil
import sys
import time
from pathlib import Path

import numpy as np
from xxhash import xxh3_64

from gridtwin.compaction.codec import ParquetCodec
from gridtwin.history import summaries, tables
from gridtwin.history.breaker_index import BreakerIndex
from gridtwin.history.log_view import LogView
from gridtwin.history.summary_files import SUMMARY_DIRECTORY_NAME
from gridtwin.history.warmup import warm_up_kernels
from gridtwin.runtime.process import retain_freed_memory
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import load_scenario_system
from gridtwin.telemetry.layout import TableLayout

QUERY_COUNT = 20


def count_read_bytes():
    return int(Path("/proc/self/io").read_text().split()[1])


def main():
    layout, directory = TableLayout(load_scenario_system(load_scenario(Path(sys.argv[1])), 1)), Path(sys.argv[2])
    areas = list(range(layout.system.partition.area_count))
    shutil.rmtree(directory / SUMMARY_DIRECTORY_NAME, ignore_errors=True)
    retain_freed_memory()
    warm_up_kernels()
    view = LogView(directory, ParquetCodec(), None)
    segments = [view.find_segment(*key) for key in sorted(view.catalog.find_overlapping_segments(0, 1 << 54))]
    stream_id = max(segments, key=lambda segment: segment.end_index).stream_id
    times_us = [
        item.max_event_us for segment in segments if segment.stream_id == stream_id for item in segment.locations
    ]
    duration_s = (times_us[-1] - times_us[0]) / 1e6

    cache, index, start_s = summaries.SummaryCache(layout, view, areas), BreakerIndex(layout, view), time.process_time()
    for segment in segments:
        for start in range(segment.first_index, segment.end_index, summaries.BLOCK_ENTRY_COUNT):
            list(cache.summarize_block(segment, summaries.get_block(segment, start)))
    summary_s = time.process_time() - start_s
    for segment in segments:
        index.index_segment(segment.stream_id, segment.first_index)
    index_s = time.process_time() - start_s - summary_s
    summary_bytes = sum(path.stat().st_size for path in (directory / SUMMARY_DIRECTORY_NAME).iterdir())
    print(f"summaries {summary_s / duration_s:.3f} cores and {summary_bytes / duration_s / 1e6:.1f} MB/s", end=", ")
    print(f"breaker index {index_s / duration_s:.3f} cores", end=", ")

    generator, digest, durations_s, start_bytes = np.random.default_rng(1), xxh3_64(), [], count_read_bytes()
    for _ in range(QUERY_COUNT):
        count = int(generator.integers(len(times_us) // 2, len(times_us)))
        time_us = int(generator.integers(times_us[len(times_us) // 4], times_us[count]))
        counts = {segment.stream_id: np.full(len(areas), 1 << 30) for segment in segments}
        counts[stream_id][:] = count
        view.resolve_cuts = lambda *_, counts=counts: counts
        start_s = time.process_time()
        table = tables.read_past_table(layout, view, cache, dict.fromkeys(areas, b""), time_us)
        columns = table.build_columns(areas, time_us)
        durations_s.append(time.process_time() - start_s)
        for column in (columns.quantities, columns.breakers, columns.excluded, columns.gateway_age_us):
            digest.update(column.tobytes())
    read_mb = (count_read_bytes() - start_bytes) / QUERY_COUNT / 1e6
    print(f"a query {1e3 * np.mean(durations_s):.0f} ms and {read_mb:.0f} MB, digest {digest.hexdigest()}")


if __name__ == "__main__":
    main()
