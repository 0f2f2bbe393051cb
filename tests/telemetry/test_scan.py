import random
import struct

import pytest

from gridtwin.log.entries import Entry
from gridtwin.telemetry import scan
from gridtwin.telemetry.messages import DigestsRequest, ReadingsRequest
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
