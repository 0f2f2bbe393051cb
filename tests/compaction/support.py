"""Payloads with late, duplicated, conflicting, invalid and future readings, and their meaning to a reader."""

import asyncio
from collections import Counter

import numpy as np

from gridtwin.compaction.codec import ParquetCodec
from gridtwin.compaction.writer import compact_payloads
from gridtwin.ingest.validation import RESULT_DTYPE, validate_batches
from gridtwin.log.segment import read_record
from gridtwin.model.sensors import SensorKind
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE, READING_DTYPE, Batch, create_batches, encode_batch
from gridtwin.protocol.gateway import ACKNOWLEDGEMENT

START_US = 1_800_000_000_000_000
STEP_US = 100_000


def create_payloads(system, count, seed=0, max_reading_count=60, start_us=START_US):
    """Return (payload, min_event_us, max_event_us) for `count` consecutive group commits."""
    random = np.random.default_rng(seed)
    sensor_start = np.array(system.gateway_sensor_start, np.int32)
    is_breaker = np.array(system.sensors.kind == SensorKind.BREAKER)
    entries = []
    for now_us in range(start_us, start_us + count * STEP_US, STEP_US):
        gateways, messages = [], []
        for gateway in random.integers(0, len(sensor_start) - 1, 8):
            size = random.integers(0, max_reading_count)
            sensors = random.integers(sensor_start[gateway], sensor_start[gateway + 1], size)
            delays_us = random.choice([0, 1, 50_000, 3_000_000, -2_000_000], size, p=[0.4, 0.3, 0.2, 0.09, 0.01])
            values = np.where(is_breaker[sensors], random.integers(1, 3, size), random.normal(100, 1, size))
            values[random.random(size) < 0.02] = np.nan
            quality = random.choice([0, 2], size, p=[0.95, 0.05])
            batches = create_batches(sensors - sensor_start[gateway], now_us - delays_us, values, quality)
            batch = batches[0] if size else Batch(b"", now_us)
            batch.reported_from_us, batch.reported_until_us = now_us - 3 * STEP_US, now_us
            for _ in range(random.choice([1, 2], p=[0.9, 0.1])):
                gateways.append(gateway)
                messages.append(encode_batch(batch, len(messages), now_us))
        payload, results = bytearray().join(messages), np.zeros(len(messages), RESULT_DTYPE)
        validate_batches(
            np.frombuffer(payload, np.uint8),
            np.array(gateways, np.int32),
            sensor_start,
            is_breaker,
            is_breaker & system.sensors.is_on_change,
            now_us,
            results,
            np.zeros(len(messages) * ACKNOWLEDGEMENT.size, np.uint8),
        )
        entries.append((bytes(payload), int(results["min_time_us"].min()), int(results["max_time_us"].max())))
    return entries


def decode_batches(payload):
    """Return the multiset of (header fields that readers use, sorted readings), without the compaction's kernels."""
    batches, offset = Counter(), 0
    while offset < len(payload):
        header = np.frombuffer(payload, HEADER_DTYPE, 1, offset)[0]
        readings = np.frombuffer(payload, READING_DTYPE, header["reading_count"], offset + HEADER_SIZE)
        names = ("gateway_index", "flags", "newest_offset_us", "base_time_us", "reported_from_us", "reported_until_us")
        batches[tuple(int(header[name]) for name in names), tuple(sorted(readings.tolist()))] += 1
        offset += int(header["size"])
    return batches


class ThreadCodec(ParquetCodec):
    """Compacts in a thread, because starting a process for each test would be slow."""

    def __init__(self, system):
        super().__init__()
        self.system = system
        self.compacted_segments = []

    async def compact_segment(self, segment, raw_path, output_path):
        with raw_path.open("rb") as file:
            payloads = [
                read_record(file.fileno(), location.offset, segment.stream_id, index).payload
                for index, location in enumerate(segment.locations, segment.first_index)
            ]
        result = await asyncio.to_thread(compact_payloads, self.system, segment.first_index, payloads, output_path)
        self.compacted_segments.append(str(segment))
        return result.checksum
