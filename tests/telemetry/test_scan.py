import itertools
import math
import random
import struct
from unittest.mock import Mock

import numpy as np
import pytest

from gridtwin.log.entries import Entry
from gridtwin.telemetry import scan
from gridtwin.telemetry.messages import DigestsRequest, ReadingsRequest
from gridtwin.telemetry.queries import TelemetryQueries
from tests.support.shard_maps import create_map_getter
from tests.telemetry.support import create_payload, get_gateway, get_layout, get_sensor, get_time_us, get_wire_index


def mix_bits(bits):
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB % 2**64
    return bits ^ bits >> 31


@pytest.fixture(scope="module")
def stored():
    """Readings with many duplicates and conflicts, and a scan of their entries."""
    generator = random.Random(1)
    readings = [
        (generator.choice(["p1", "p2", "v"]), generator.randrange(-600, 0), generator.choice([1.0] * 5 + [2.5]))
        for _ in range(3000)
    ]
    entries = [Entry(0, 0, 0, 0, create_payload("gw-a", readings[n : n + 100])) for n in range(0, 3000, 100)]
    entries.append(Entry(0, 0, 0, 0, create_payload("gw-b", [("p5", -5, 1.0)])))
    return set(readings), lambda *_: entries


@pytest.mark.parametrize("limit", [7, 500, 100_000])
def test_pages_list_each_reading_once_and_keep_conflicts(stored, limit):
    readings, scan_entries = stored
    ranges = [(get_sensor(name), get_sensor(name) + 1) for name in ("p1", "v")]
    rows, after, is_last_page = [], None, False
    while not is_last_page:
        request = ReadingsRequest(ranges, get_time_us(-500), get_time_us(-100), limit, after)
        page, is_last_page = scan.read_reading_page(get_layout(), scan_entries, request)
        assert len({row[:2] for row in page.tolist()}) <= limit
        rows += page.tolist()
        after = rows[-1][:2]
    expected = [
        (get_time_us(time_s), get_sensor(name), value, 0, (name, time_s, 3.5 - value) in readings)
        for name, time_s, value in readings
        if name != "p2" and -500 <= time_s < -100
    ]
    assert rows == sorted(expected)


@pytest.mark.parametrize("set_size", [64, 1 << 18])
def test_digests_follow_the_documented_formula_also_in_many_passes(stored, set_size, monkeypatch):
    monkeypatch.setattr(scan, "SMALL_SET_SIZE", 16)
    monkeypatch.setattr(scan, "LARGE_SET_SIZE", set_size)
    readings, scan_entries = stored
    expected = [(0, 0)] * 4
    for name, time_s, value in readings:
        if -500 <= time_s < -150:
            content = get_wire_index(name) << 32 | struct.unpack("<I", struct.pack("<f", value))[0]
            count, checksum = expected[(time_s + 500) // 100]
            checksum += mix_bits(mix_bits(get_time_us(time_s)) ^ content)
            expected[(time_s + 500) // 100] = (count + 1, checksum % 2**64)
    request = DigestsRequest([get_gateway("gw-a")], get_time_us(-500), get_time_us(-150), 100_000_000)
    assert scan.compute_digests(get_layout(), scan_entries, request).tolist() == [expected]


def test_a_digest_counts_two_readings_with_the_same_checksum():
    start_us, times_by_prefix = get_time_us(-1), {}
    for time_us in itertools.count(start_us):
        # Two times whose mixed bits differ only where the value's bits go, and there not in the exponent.
        if (other_us := times_by_prefix.setdefault(mix_bits(time_us) >> 30, time_us)) != time_us:
            break
    value_bits = 0x40000000 ^ mix_bits(time_us) ^ mix_bits(other_us)
    values = struct.unpack("<2f", struct.pack("<2I", 0x40000000, value_bits))
    assert math.isfinite(values[1])
    times_s = [(item - get_time_us(0)) / 1e6 for item in (time_us, other_us)]
    payload = create_payload("gw-a", [("v", *item) for item in zip(times_s, values, strict=True)] * 2)
    request = DigestsRequest([get_gateway("gw-a")], start_us, time_us + 1, 10**9)
    assert scan.compute_digests(get_layout(), lambda *_: [Entry(0, 0, 0, 0, payload)], request)["count"].tolist() == [
        [2]
    ]


@pytest.mark.parametrize("value_count", [2000, 2001, 4500])
async def test_the_values_of_a_frozen_timestamp_come_in_bounded_pages(value_count):
    readings = [("v", -1, float(value)) for value in range(value_count)] + [("v", 0, 1.0)]
    entries = [Entry(0, 0, 0, 0, create_payload("gw-a", readings[start::3] * 2)) for start in range(3)]

    async def scan_shard(shard, request, response_type):
        page, is_last_page = scan.read_reading_page(get_layout(), lambda *span: entries, request)
        return response_type(page.tobytes(), is_last_page)

    queries = TelemetryQueries(get_layout().system, Mock(get_map=create_map_getter(1)))
    queries._scan_shard = scan_shard
    pages = []
    while not pages or pages[-1].next_after:
        after = pages[-1].next_after if pages else None
        pages.append(await queries.read_readings([get_sensor("v")], get_time_us(-2), get_time_us(1), 100, after))
    assert max(len(page.readings) for page in pages) <= 2000
    rows = np.concatenate([page.readings for page in pages])[["value", "is_conflict"]].tolist()
    assert rows == [*((value, True) for value in range(value_count)), (1, False)]
