"""Measures the size and speed of compaction on one writer's share of a scenario's traffic, for several encodings.

Usage: python experiments/measure_compaction.py scenarios/storm.toml [--backlog]
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from gridtwin.compaction import writer
from gridtwin.compaction.reader import expand_payloads
from gridtwin.model.system import get_gateway_areas
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE, READING_DTYPE, READING_SIZE
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation

SEGMENT_BYTES = 64 << 20
START_US = 1_800_000_000_000_000
DEFAULT_ENCODING = writer.WRITER_OPTIONS["column_encoding"]
VARIANTS = {
    "default": {},
    "zstd level 1": {"compression_level": 1},
    "zstd level 9": {"compression_level": 9},
    "time as byte planes": {"column_encoding": DEFAULT_ENCODING | {"event_time": "BYTE_STREAM_SPLIT"}},
    "plain values": {"column_encoding": DEFAULT_ENCODING | {"value": "PLAIN"}},
}


def encode_batch(gateway, readings, claim=(0, 0)):
    base_us = int(readings["time_us"].min(initial=claim[0] if claim[1] else 2**62))
    header, body = np.zeros(1, HEADER_DTYPE), np.zeros(len(readings), READING_DTYPE)
    body["wire_index"], body["value"] = readings["sensor"], readings["value"]
    body["stamp"] = (readings["time_us"] - base_us) << 8 | readings["quality"]
    newest_us = (readings["time_us"] - base_us).max(initial=-1)
    claim = [START_US + time_us if claim[1] else 0 for time_us in claim]
    size = HEADER_SIZE + READING_SIZE * len(body)
    header[0] = (size, 1, 1, 0, 0, len(body), gateway, newest_us, START_US + base_us, *claim, 0)
    return header.tobytes() + body.tobytes()


def generate_live_payloads(simulation, gateways):
    phases_us = simulation.tables.gateways["phase_us"]
    groups = np.array_split(gateways[np.argsort(phases_us[gateways])], 10)
    for flush_index in range(10, 610):
        for group in groups:
            flushes, readings = simulation.traffic.generate_flushes(group, flush_index)
            ends_us = flush_index * 100_000 + phases_us[group]
            yield b"".join(
                encode_batch(gateway, readings[flush["start"] : flush["end"]], (end_us - 100_000, end_us))
                for gateway, flush, end_us in zip(group, flushes, ends_us.tolist(), strict=True)
            )


def generate_backlog_payloads(simulation, gateways):
    for window_index in range(simulation.backlog_window_count):
        for group in np.array_split(gateways, 25):
            windows = [
                (gateway, simulation.traffic.generate_backlog_window(gateway, window_index)) for gateway in group
            ]
            yield b"".join(encode_batch(gateway, readings) for gateway, readings in windows if len(readings))


def main():
    simulation = Simulation(load_scenario(Path(sys.argv[1])), 1, START_US)
    system, areas = simulation.system, get_gateway_areas(simulation.system)
    gateways = np.flatnonzero(areas % 4 == 0)[::3].astype(np.int32)
    generate_payloads = generate_backlog_payloads if "--backlog" in sys.argv else generate_live_payloads
    payloads, size = [], 0
    for payload in generate_payloads(simulation, gateways):
        payloads.append(payload)
        if (size := size + len(payload)) >= SEGMENT_BYTES:
            break
    default_options = dict(writer.WRITER_OPTIONS)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "segment.parquet"
        writer.compact_payloads(system, 0, payloads[:1], path)
        for name, options in VARIANTS.items():
            writer.WRITER_OPTIONS.update(default_options | options)
            start_s = time.process_time()
            count = writer.compact_payloads(system, 0, payloads, path)
            times_s = [time.process_time() - start_s]
            for selected_areas in (None, list(range(0, 12, 4))):
                start_s = time.process_time()
                sum(map(len, expand_payloads(path, range(len(payloads)), selected_areas)))
                times_s.append(time.process_time() - start_s)
            metadata = pq.read_metadata(path)
            groups = [metadata.row_group(index) for index in range(metadata.num_row_groups)]
            sizes = {
                column: round(sum(group.column(index).total_compressed_size for group in groups) / count, 2)
                for index, column in enumerate(writer.SCHEMA.names)
            }
            print(
                f"{name}: {count} readings, raw {size / count:.2f} B, compacted {path.stat().st_size / count:.2f} B "
                f"{sizes}; CPU s to compact and verify, expand all, expand 3 areas: {np.round(times_s, 3)}"
            )


if __name__ == "__main__":
    main()
