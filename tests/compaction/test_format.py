"""The compacted file: what it reproduces, who else can read it, and how it fails."""

import duckdb
import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest

from gridtwin.compaction import sections, writer
from gridtwin.compaction.codec import ParquetCodec
from gridtwin.compaction.kernels import find_batches
from gridtwin.compaction.reader import expand_payloads
from gridtwin.compaction.writer import compact_payloads
from gridtwin.errors import GridtwinError, InvalidInputError, UnavailableError
from gridtwin.log.entries import Entry
from gridtwin.log.segment import CorruptSegmentError, Segment, SegmentWriter
from gridtwin.model.storage import ModelLocation, save_system
from gridtwin.model.system import get_gateway_areas
from gridtwin.protocol.batch import HEADER_SIZE, READING_DTYPE, Batch, encode_batch
from gridtwin.protocol.packing import BatchPacker
from gridtwin.telemetry.layout import TableLayout
from gridtwin.telemetry.table import TelemetryTable
from tests.compaction.support import START_US, STEP_US, create_payloads, decode_batches

FIRST_INDEX = 7


@pytest.fixture(scope="module")
def payloads(small_system):
    return [payload for payload, _, _ in create_payloads(small_system, 60)]


@pytest.fixture(params=[False, True], ids=["one_section", "periods"])
def path(small_system, payloads, tmp_path, monkeypatch, request):
    monkeypatch.setattr(writer, "CHUNK_READING_COUNT", 2000)
    monkeypatch.setattr(sections, "ROW_GROUP_SIZE", 2000)
    if request.param:
        monkeypatch.setattr(sections, "MIN_SECTION_READING_COUNT", 2000)
        monkeypatch.setattr(sections, "PERIOD_READINGS_PER_SENSOR", 0)
    compact_payloads(small_system, FIRST_INDEX, payloads, tmp_path / "segment.parquet")
    return tmp_path / "segment.parquet"


@pytest.mark.parametrize("areas", [None, [1], [0, 3], []])
@pytest.mark.parametrize("positions", [range(60), [0], [5, 6, 59]])
def test_each_entry_keeps_its_own_batches_and_readings(small_system, payloads, path, positions, areas):
    gateway_area = get_gateway_areas(small_system)
    expanded = expand_payloads(path, [FIRST_INDEX + position for position in positions], areas)
    for position, payload in zip(positions, expanded, strict=True):
        original = decode_batches(payloads[position])
        expected = {key: count for key, count in original.items() if areas is None or gateway_area[key[0][0]] in areas}
        assert decode_batches(payload) == expected


@pytest.mark.parametrize("entry_count", [20, 60])
def test_frames_of_any_cut_are_unchanged(small_system, payloads, path, entry_count):
    def build_frames(entries):
        areas, as_of_us = range(small_system.partition.area_count), START_US + 18 * STEP_US
        table = TelemetryTable(TableLayout(small_system), areas, as_of_us)
        for payload in entries:
            table.add_entry(payload)
        frames = table.build_frames(list(areas), as_of_us)
        assert sum(frame.quantities["sensor_count"].sum() for frame in frames) > 100
        members = (getattr(frame, name) for frame in frames for name in frame.__slots__)
        return [repr(member.tolist() if isinstance(member, np.ndarray) else member) for member in members]

    expanded = expand_payloads(path, range(FIRST_INDEX, FIRST_INDEX + entry_count), None)
    assert build_frames(expanded) == build_frames(payloads[:entry_count])


def test_duckdb_and_pandas_read_every_stored_reading(small_system, payloads, path):
    expected = sorted(
        (
            small_system.sensors.id[small_system.gateway_sensor_start[gateway] + wire].decode(),
            base_us + (stamp >> 8),
            value,
        )
        for payload in payloads
        for (gateway, _, _, base_us, _, _), readings in decode_batches(payload).elements()
        for wire, value, stamp in readings
    )
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        query = "SELECT sensor_id, epoch_us(event_time), value FROM read_parquet(?)"
        assert sorted(connection.execute(query, [str(path)]).fetchall()) == expected
    table = pd.read_parquet(path)
    assert len(table) == len(expected)
    file = pq.ParquetFile(path)
    assert all(
        file.read_row_group(index)["area"].to_pandas().is_monotonic_increasing for index in range(file.num_row_groups)
    )


def test_periodic_readings_with_jitter_take_at_most_six_bytes(small_system, tmp_path):
    random = np.random.default_rng(1)
    sensor_count = int(small_system.gateway_sensor_start[1])
    levels, phases_us = random.uniform(-300, 300, sensor_count), random.integers(0, 90_000, sensor_count)
    payloads = []
    for flush in range(100):
        body = np.zeros(sensor_count, READING_DTYPE)
        body["wire_index"], body["value"] = np.arange(sensor_count), random.normal(levels, 1.0)
        body["stamp"] = (phases_us + random.integers(0, 400, sensor_count)) << 8
        header = np.frombuffer(
            bytearray(encode_batch(Batch(body.tobytes(), START_US + flush * STEP_US), 0, 0)), np.uint8
        )
        header[12:16].view("<u4")[0], header[20:24].view("<i4")[0] = sensor_count, body["stamp"].max() >> 8
        payloads.append(header.tobytes())
    reading_count = compact_payloads(small_system, 0, payloads, tmp_path / "segment").reading_count
    assert reading_count == 100 * sensor_count
    assert (tmp_path / "segment").stat().st_size <= 6 * reading_count


def test_entries_that_are_not_batches_are_kept_verbatim(small_system, payloads, tmp_path):
    heartbeat = encode_batch(Batch(b"", START_US, 1, START_US), 0, 0)
    others = [b"", b"an override", payloads[0][:-1], bytes(HEADER_SIZE), b"\xff" * 500]
    for entries in (others, [heartbeat], [*others, heartbeat]):
        assert compact_payloads(small_system, 0, entries, tmp_path / "segment").reading_count == 0
        assert list(expand_payloads(tmp_path / "segment", range(len(entries)), None)) == entries


def test_a_file_that_does_not_reproduce_its_entries_is_refused(small_system, payloads, tmp_path, monkeypatch):
    gather_readings = writer.gather_readings

    def gather_and_change_a_value(*arguments):
        gather_readings(*arguments)
        arguments[-3][:1] += 1

    monkeypatch.setattr(writer, "gather_readings", gather_and_change_a_value)
    with pytest.raises(InvalidInputError, match="does not reproduce"):
        compact_payloads(small_system, 0, payloads, tmp_path / "segment")


def test_a_damaged_file_gives_an_error_or_the_right_entries(path):
    indexes, original, random = range(FIRST_INDEX, FIRST_INDEX + 60), path.read_bytes(), np.random.default_rng(2)
    expected = list(expand_payloads(path, indexes, None))
    error_count = 0
    for trial in range(400):
        data = bytearray(original)
        data[random.integers(len(data) - 8000 if trial % 2 else 0, len(data))] ^= 1 << random.integers(8)
        path.write_bytes(data[: random.integers(len(data))] if trial % 20 == 0 else data)
        try:
            assert list(expand_payloads(path, indexes, None)) == expected
        except CorruptSegmentError:
            error_count += 1
    assert error_count > 100


def test_a_later_format_version_is_refused(small_system, payloads, tmp_path, monkeypatch):
    monkeypatch.setattr(writer, "FORMAT_VERSION", 3)
    with pytest.raises(GridtwinError, match="version=3"):
        compact_payloads(small_system, 0, payloads, tmp_path / "segment")


async def test_the_compactor_process_compacts_and_reports_a_damaged_input(small_system, payloads, tmp_path):
    save_system(small_system, tmp_path / "model")
    segment = Segment(4, 0, [])
    segment_writer = SegmentWriter(tmp_path / "raw", segment)
    offsets = np.empty(len(payloads[3]) // HEADER_SIZE, np.int64)
    count = find_batches(np.frombuffer(payloads[3], np.uint8), np.array(small_system.gateway_sensor_start), offsets)
    packed = BatchPacker().pack_batches(bytearray(payloads[3]), offsets[:count].astype(np.int32))
    assert len(packed) < len(payloads[3])
    stored = [*payloads[:3], packed, *payloads[4:]]
    segment_writer.write_entries([Entry(4, index, 0, 0, payload) for index, payload in enumerate(stored)])
    segment_writer.close()
    location = ModelLocation(small_system.content_hash, str(tmp_path / "model"))
    codec = ParquetCodec(lambda: location, has_idle_priority=False)
    try:
        await codec.compact_segment(segment, tmp_path / "raw", tmp_path / "compacted")
        (payload,) = codec.expand_segment(tmp_path / "compacted", [3], None)
        assert decode_batches(payload) == decode_batches(payloads[3])
        assert codec.get_status()["compacted_bytes"] == (tmp_path / "compacted").stat().st_size
        (tmp_path / "raw").write_bytes(b"damaged")
        with pytest.raises(UnavailableError, match="fails its checksum"):
            await codec.compact_segment(segment, tmp_path / "raw", tmp_path / "compacted")
    finally:
        codec.close()
