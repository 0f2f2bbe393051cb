"""Feeds one shard's simulated traffic through validation and the table, and reports CPU time and calibration.

Usage: python experiments/measure_table.py SCENARIO.toml [SECONDS]
"""

import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np

from gridtwin.ingest.validation import RESULT_DTYPE, validate_batches
from gridtwin.model.frame import Evidence, RejectionReason
from gridtwin.protocol.batch import MAX_BODY_SIZE, READING_SIZE, Batch, encode_batch
from gridtwin.simulator.encoding import encode_flushes
from gridtwin.simulator.scenario import load_scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.table import TelemetryTable
from gridtwin.telemetry.warmup import warm_up_kernels

START_US = 1_800_000_000_000_000
SHARD_COUNT, WORKER_COUNT = 4, 8
WARMUP_FLUSH_COUNT = 30


def generate_payloads(simulation, gateways, flush_index):
    """Yield the batches of one flush interval in ten groups, each with its time and gateways."""
    phase_us = simulation.tables.gateways["phase_us"]
    for group in np.array_split(gateways[np.argsort(phase_us[gateways])], 10):
        flushes, readings = simulation.traffic.generate_flushes(group, flush_index)
        end_us = flush_index * 100_000 + phase_us[group]
        bodies, times_us = encode_flushes(flushes, readings, end_us - 100_000)
        messages, senders = [], []
        for gateway, flush, base_us, until_us in zip(group, flushes, times_us[:, 0], START_US + end_us, strict=True):
            body = bodies[flush["start"] * READING_SIZE : flush["end"] * READING_SIZE]
            for start in range(0, (len(body) or 1) * flush["is_online"], MAX_BODY_SIZE):
                batch = Batch(body[start : start + MAX_BODY_SIZE], START_US + base_us, until_us - 100_000, until_us)
                messages.append(encode_batch(batch, 0, until_us))
                senders.append(gateway)
        yield START_US + int(end_us.max()), np.array(senders, np.int32), bytearray().join(messages)


def main():
    simulation = Simulation(load_scenario(Path(sys.argv[1])), 1, START_US)
    duration_s = float(sys.argv[2]) if len(sys.argv) > 2 else 4.0
    system, layout = simulation.system, TableLayout(simulation.system)
    areas = np.arange(0, system.partition.area_count, SHARD_COUNT)
    gateways = np.flatnonzero(layout.gateway_area % SHARD_COUNT == 0).astype(np.int32)
    rows = np.concatenate([np.arange(*layout.quantity_start[area : area + 2]) for area in areas])
    columns = simulation.tables.sensors["column"][layout.quantity_groups.members["sensor_index"]]
    columns = columns[layout.quantity_groups.start[rows]]
    serving, idle = (TelemetryTable(layout, areas, START_US) for _ in range(2))
    seconds, counts, scores = Counter(), Counter(), []
    warm_up_kernels()

    def measure(name, function, *arguments):
        start_s = time.thread_time()
        result = function(*arguments)
        seconds[name] += time.thread_time() - start_s
        return result

    for flush_index in range(WARMUP_FLUSH_COUNT + round(10 * duration_s)):
        if flush_index == WARMUP_FLUSH_COUNT:
            seconds.clear(), counts.clear(), scores.clear()
        for group_index, (now_us, senders, payload) in enumerate(generate_payloads(simulation, gateways, flush_index)):
            results = np.zeros(len(senders), RESULT_DTYPE)
            arrays = (layout.gateway_sensor_start, layout.is_breaker, layout.is_on_change)
            outputs = (results, np.zeros(12 * len(senders), np.uint8))
            measure("validate", validate_batches, np.frombuffer(payload, np.uint8), senders, *arrays, now_us, *outputs)
            counts["readings"] += int(results["reading_count"].sum())
            entry = bytes(payload)
            measure("add_entry", serving.add_entry, entry)
            idle.add_entry(entry)
            if group_index % 5:
                continue
            as_of_us = max(START_US, now_us - 120_000)
            measure("advance_idle", idle.advance_time, now_us - 1_000_000)
            parts = [
                measure("build_frames", serving.build_columns, part.tolist(), as_of_us)
                for part in np.array_split(areas, WORKER_COUNT)
            ]
            quantities = np.concatenate([part.quantities for part in parts])
            truth = simulation.tables.truth[np.searchsorted(simulation.flow_times_us, as_of_us, "right") - 1, columns]
            scores.append((quantities["value"] - truth) / np.sqrt(quantities["variance"]))
            for part in parts:
                counts.update({item.name: int((part.excluded["reason"] == item).sum()) for item in RejectionReason})
                counts.update({item.name: int((part.breakers["evidence"] == item).sum()) for item in Evidence})

    print(f"{len(rows)} quantities, {counts.pop('readings') / duration_s / 1e6:.2f}M readings/s")
    print("cores:", {name: round(value / duration_s, 4) for name, value in seconds.items()})
    print("per frame:", {name: round(count / len(scores), 1) for name, count in counts.items() if count})
    score = np.abs(np.concatenate(scores))
    print(f"without a value {np.isnan(score).mean():.5f}; rms {np.sqrt(np.nanmean(np.minimum(score, 6) ** 2)):.3f}")
    print({f"over {limit} sigma": round(float((score > limit).mean()), 6) for limit in (1, 3, 5, 10)})


if __name__ == "__main__":
    main()
