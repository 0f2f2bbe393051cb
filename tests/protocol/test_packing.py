import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gridtwin.protocol.batch import (
    HEADER_DTYPE,
    HEADER_SIZE,
    MAX_OFFSET_US,
    MAX_READING_COUNT,
    READING_DTYPE,
    Batch,
    encode_batch,
)
from gridtwin.protocol.packing import BatchPacker, create_scratch, decode_newest_readings, unpack_payload
from tests.telemetry.support import build_view, create_payload

PACKER = BatchPacker()


def create_readings(wire_index, offset_us, value_bits, quality=0):
    readings = np.empty(len(wire_index), READING_DTYPE)
    readings["wire_index"], readings["stamp"] = wire_index, np.asarray(offset_us, np.int64) << 8 | quality
    readings["value"] = np.asarray(value_bits, np.uint32).view(np.float32)
    return readings


def create_message(readings):
    message = bytearray(encode_batch(Batch(readings.tobytes(), 10**15), 7, 10**15))
    np.frombuffer(message, HEADER_DTYPE, 1)["reading_count"] = len(readings)
    return message


def pack_and_compare(readings):
    """Return the packed size of `readings`, after a round trip of two such batches in one entry."""
    message = create_message(readings)
    packed = PACKER.pack_batches(2 * message, np.array([0, len(message)], np.int32))
    unpacked = unpack_payload(packed)
    assert len(packed) <= len(unpacked) == 2 * len(message)
    for batch in (unpacked[: len(message)], unpacked[len(message) :]):
        assert batch[:HEADER_SIZE] == message[:HEADER_SIZE]
        assert np.array_equal(np.sort(np.frombuffer(batch[HEADER_SIZE:], "V10")), np.sort(readings.view("V10")))
    return len(packed) // 2


@settings(max_examples=500, deadline=None, derandomize=True, database=None)
@given(st.integers(0, 300), st.tuples(*(st.integers(0, width) for width in (16, 24, 32, 8))), st.integers(0, 2))
def test_every_bit_of_every_reading_survives(count, widths, sort_key_count):
    random = np.random.default_rng([count, *widths])
    wire_index, offset_us, value_bits, quality = (random.integers(0, 1 << width, count) for width in widths)
    wire_index, quality = (random.choice(column[:5], count) if count else column for column in (wire_index, quality))
    order = np.lexsort((np.arange(count), offset_us, wire_index, quality)[: (1, 2, 4)[sort_key_count]])
    pack_and_compare(create_readings(wire_index, offset_us, value_bits, quality)[order])


@pytest.mark.parametrize("run_count", [1, 4, MAX_READING_COUNT])
def test_the_largest_batch_with_the_widest_fields_survives(run_count):
    random, rows = np.random.default_rng(1), np.arange(MAX_READING_COUNT)
    offset_us = np.where(rows % run_count == run_count - 1, MAX_OFFSET_US, rows % run_count)
    pack_and_compare(
        create_readings(0xFFFF - rows // run_count, offset_us, random.integers(0, 1 << 32, len(rows)), 255)
    )


@pytest.mark.parametrize("is_in_time_order", [False, True])
def test_periodic_noisy_readings_take_under_four_bytes(is_in_time_order):
    sample, sensor = np.divmod(np.arange(4000), 100) if is_in_time_order else np.divmod(np.arange(4000), 40)[::-1]
    values = np.random.default_rng(1).normal(100, 1, 4000).astype(np.float32)
    assert pack_and_compare(create_readings(sensor, 2500 * sample + sensor, values.view(np.uint32))) < 4 * 4000


@pytest.mark.parametrize("period_us", [1, 3, 16, 33_333, 100_000])
@pytest.mark.parametrize("jitter_us", [0, 1, 400])
def test_a_periodic_sensor_with_skipped_samples_survives(period_us, jitter_us):
    random = np.random.default_rng([period_us, jitter_us])
    for max_multiple in range(1, 11):
        offset_us = np.cumsum(
            period_us * random.integers(1, max_multiple + 1, 16) + random.integers(0, jitter_us + 1, 16)
        )
        pack_and_compare(create_readings(np.zeros(16), offset_us, random.integers(0, 1 << 20, 16)))


def test_a_skipped_sample_costs_under_a_byte():
    offset_us = 33_333 * np.cumsum(np.random.default_rng(1).integers(1, 3, 300))
    assert pack_and_compare(create_readings(np.zeros(300), offset_us, np.zeros(300))) < HEADER_SIZE + 300 // 4


@pytest.mark.parametrize("until_us", [-1, 0, 300, 700, MAX_OFFSET_US])
def test_a_filtered_decoding_has_every_breaker_report_and_each_newest_value(until_us):
    random = np.random.default_rng(2)
    wire_index = np.sort(random.integers(0, 150, 600))
    readings = create_readings(wire_index, random.integers(0, 1000, 600), random.integers(0, 1 << 20, 600))
    readings = readings[np.lexsort((readings["stamp"], wire_index))]
    is_breaker, scratch = random.random(150) < 0.2, create_scratch()
    packed = np.frombuffer(PACKER.pack_payload(np.frombuffer(create_message(readings), np.uint8)), np.uint8)
    decoded = scratch[: decode_newest_readings(packed, 0, until_us, is_breaker, scratch)]
    due = readings[readings["stamp"] >> 8 <= until_us]
    is_required = is_breaker[due["wire_index"]] | (np.diff(due["wire_index"].astype(int), append=-1) != 0)
    assert set(due[is_required].tolist()) <= set(decoded.tolist()) < set(readings.tolist())


@pytest.mark.parametrize(
    ("format_version", "body"),
    [
        (2, "020000000a070209146c020000e075ccffffffff00283a8884f900000099a80900000000000000"),
        (3, "0702210c85fa8021c5a1c9852e38c63f005e816364ff0300000000000000"),
        (4, "010954b490190bc1aa0f3463fc660564ff01e9d0e400030002001c114a0000"),
    ],
)
def test_the_packed_batches_of_each_release_are_decoded(format_version, body):
    expected = create_readings(
        [3, 3, 3, 3, 3, 9, 700],
        [0, 10, 20, 31, 40, 5, 99],
        [1000, 1003, 998, 1001, 1002, 77, 2**32 - 1],
        np.array([0, 0, 0, 0, 0, 2, 0]),
    )
    message = bytearray(encode_batch(Batch(bytes.fromhex(body), 10**15), 7, 10**15))
    np.frombuffer(message, HEADER_DTYPE, 1)[["format_version", "reading_count"]] = format_version, len(expected)
    decoded = np.frombuffer(unpack_payload(bytes(message))[HEADER_SIZE:], "V10")
    assert np.array_equal(np.sort(decoded), np.sort(expected.view("V10")))


@pytest.mark.parametrize("payload", [b"", b"\x09\0\0\0\x40\1\0\0{", bytes(100), b"\xff" * 100])
def test_other_payloads_are_not_unpacked(payload):
    assert unpack_payload(payload) == payload


@pytest.mark.parametrize("as_of_s", [-3.05, -2.0, -0.55, 0.0])
def test_packing_changes_no_frame(as_of_s):
    readings = [("p1", -tenths / 10, tenths, 2 * (tenths < 8)) for tenths in range(30)]
    readings += [("cb-change", -tenths / 10, 1 + tenths // 7 % 2) for tenths in range(30)]
    readings += [("v", -tenths / 10, 1.0) for tenths in range(30)] + [("v", -2.0, 1.5)]
    packed = create_payload("gw-a", readings, (-5, 0))
    plain = unpack_payload(packed)
    assert len(packed) < len(plain)
    assert build_view(packed, as_of_s=as_of_s).encode() == build_view(plain, as_of_s=as_of_s).encode()
