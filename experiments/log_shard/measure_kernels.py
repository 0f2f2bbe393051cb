"""Passes one shard's storm through a log node's kernels, and prints thousandths of a core for each, and digests.

Usage: python measure_kernels.py storm.toml CACHE_FILE [SEED]
A change that keeps the digests has kept the bytes of the entries and of the frames.
"""

import pickle
import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np
from xxhash import xxh3_64

sys.path.insert(0, str(Path(__file__).parents[1]))
from measure_table import START_US, generate_payloads

from gridtwin.history import summary_kernels
from gridtwin.history.breaker_index import extract_reports
from gridtwin.history.point_layout import PointLayout
from gridtwin.ingest.validation import RESULT_DTYPE, validate_batches
from gridtwin.protocol.packing import BatchPacker
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation, load_scenario_system
from gridtwin.telemetry import table
from gridtwin.telemetry.columns import encode_columns
from gridtwin.telemetry.layout import BUCKET_SHIFT, TableLayout
from gridtwin.telemetry.steps import StepDetector
from gridtwin.telemetry.table import TelemetryTable

GROUP_COUNT, WARMUP_GROUP_COUNT = 300, 100
GROUPS_PER_S, GROUPS_PER_ATTEMPT, GROUPS_PER_ADVANCE = 50, 7, 3


def load_groups(scenario, path, seed):
    if not path.exists():
        simulation, groups = Simulation(scenario, seed, START_US), []
        gateways = np.arange(len(simulation.tables.gateways), dtype=np.int32)
        for flush_index in range(GROUP_COUNT // 5):
            items = list(generate_payloads(simulation, gateways, flush_index))
            for first, second in zip(items[::2], items[1::2], strict=True):
                groups.append((second[0], np.concatenate([first[1], second[1]]), bytes(first[2] + second[2])))
        path.write_bytes(pickle.dumps(groups))
    return pickle.loads(path.read_bytes())


def main():
    scenario, seed = load_scenario(Path(sys.argv[1])), int(sys.argv[3]) if len(sys.argv) > 3 else 1
    groups, layout = load_groups(scenario, Path(sys.argv[2]), seed), TableLayout(load_scenario_system(scenario, seed))
    areas = list(range(layout.system.partition.area_count))
    stagger_times = getattr(table, "stagger_times", lambda times_us: times_us)  # Release 0.5.0 has none.
    requests = [part.tolist() for part in np.array_split(areas, 8)]
    serving, standby = (TelemetryTable(layout, areas, START_US) for _ in range(2))
    packer, steps, seconds = BatchPacker(), StepDetector(layout), Counter()
    digests = {name: xxh3_64() for name in ("entries", "frames", "standby", "steps", "summaries", "reports")}
    workspace = summary_kernels.Workspace(PointLayout(layout.catalog), areas)
    accumulator = workspace.create_accumulator((START_US >> BUCKET_SHIFT) - 30)
    accumulator.newest[24:44] = accumulator.reports[24:44, :30_000] = 0  # A scanner reuses these pages.
    spans, claims = np.empty(4096, summary_kernels.SPAN_DTYPE), np.empty(4096, summary_kernels.CLAIM_DTYPE)

    def measure(name, function, *arguments):
        start_s = time.thread_time()
        result = function(*arguments)
        seconds[name] += time.thread_time() - start_s
        return result

    for index, (now_us, senders, received) in enumerate(groups):
        if index == WARMUP_GROUP_COUNT:
            seconds.clear()
        payload, results = np.frombuffer(bytearray(received), np.uint8), np.zeros(len(senders), RESULT_DTYPE)
        arrays = layout.gateway_sensor_start, layout.is_breaker, layout.is_on_change
        acknowledgements = np.zeros(12 * len(senders), np.uint8)
        measure("validate", validate_batches, payload, senders, *arrays, now_us, results, acknowledgements)
        entry = measure("pack", packer.pack_batches, payload, results["offset"].copy())
        digests["entries"].update(entry)
        measure("steps", steps.add_entry, entry, serving.arrays.slots, 0)
        digests["steps"].update(str(steps.take_step_times_us()).encode())
        measure("serving_add", serving.add_entry, entry)
        measure("standby", standby.add_entry, entry)
        data = np.frombuffer(entry, np.uint8)
        measure("summaries", summary_kernels.accumulate_payload, accumulator, data, spans, claims)
        reports = measure("reports", extract_reports, data, layout.catalog.point_start, layout.is_breaker)
        digests["reports"].update(np.sort(reports).tobytes())
        if index % GROUPS_PER_ADVANCE == 0:
            measure("standby", standby.advance_time, stagger_times(np.full(len(areas), now_us - 1_000_000)))
        if index % GROUPS_PER_ATTEMPT == 0:
            as_of_us = max(START_US, now_us - 60_000)
        if index % GROUPS_PER_ATTEMPT < 2:
            measure("apply_early", serving.advance_areas, areas, as_of_us)
            measure("fuse_early", serving.prepare_frames, areas, as_of_us)
        elif index % GROUPS_PER_ATTEMPT == 2:
            for request in requests:
                measure("apply_last", serving.advance_areas, request, as_of_us)
                for column in encode_columns(measure("build_last", serving.build_columns, request, as_of_us)):
                    digests["frames"].update(column)
    for column in encode_columns(standby.build_columns(areas, now_us - 100_000)):
        digests["standby"].update(column)
    for period in range(summary_kernels.PERIOD_COUNT):
        sizes = measure("summaries_take", summary_kernels.take_period, accumulator, period, workspace.outputs)
        for output, size in zip(workspace.outputs, sizes, strict=True):
            digests["summaries"].update(measure("summaries_pack", packer.pack_payload, output[:size]))
    duration_s = (GROUP_COUNT - WARMUP_GROUP_COUNT) / GROUPS_PER_S
    print(*(f"{name}={1000 * value / duration_s:.1f}" for name, value in seconds.items()))
    print(*(f"{name}={digest.hexdigest()[:6]}" for name, digest in digests.items()))


if __name__ == "__main__":
    main()
