"""The segment parser and the catalog, on arbitrary and damaged input."""

import asyncio
import os
import sqlite3

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from gridtwin.errors import GridtwinError, InvalidInputError
from gridtwin.log import segment as segment_module
from gridtwin.log.catalog import Catalog, CorruptCatalogError
from gridtwin.log.cuts import decode_cut, encode_cut
from gridtwin.log.entries import Entry, StreamKind
from gridtwin.log.segment import (
    BLOCK_BYTES,
    HEADER_BYTES,
    EntryLocation,
    Segment,
    encode_records,
    get_record_bytes,
    read_record,
    recover_segment,
)
from gridtwin.log.store import SegmentStore
from gridtwin.log.writer import DiskWriter

STREAM_ID = 0x1234 << 2
fuzz = settings(
    deadline=None, derandomize=True, database=None, suppress_health_check=list(HealthCheck), max_examples=150
)


def create_entries(sizes, first_index=0):
    return [
        Entry(STREAM_ID, index, index, index, bytes([index + 1]) * size)
        for index, size in enumerate(sizes, first_index)
    ]


def encode_writes(*writes):
    data = bytearray()
    for entries in writes:
        buffer = bytearray(sum(get_record_bytes(len(entry.payload)) for entry in entries))
        encode_records(entries, memoryview(buffer), len(data))
        data += buffer
    return data


def recover_entries(path, data):
    path.write_bytes(data)
    segment, is_damaged = recover_segment(path, STREAM_ID, 0)
    with path.open("rb") as file:
        entries = [
            read_record(file.fileno(), item.offset, STREAM_ID, index) for index, item in enumerate(segment.locations)
        ]
    return entries, is_damaged


@fuzz
@given(st.lists(st.integers(0, 9000), min_size=1, max_size=5), st.data())
def test_a_damaged_file_yields_only_a_prefix_of_its_entries(tmp_path, sizes, source):
    entries = create_entries(sizes)
    data = encode_writes(*([entry] for entry in entries))
    for _ in range(source.draw(st.integers(0, 3))):
        block_start = BLOCK_BYTES * source.draw(st.integers(0, len(data) // BLOCK_BYTES - 1))
        start = block_start + source.draw(st.integers(0, 2 * HEADER_BYTES))
        garbage = source.draw(st.binary(min_size=1, max_size=80))
        data[start : start + len(garbage)] = garbage
    recovered, _ = recover_entries(tmp_path / "segment", data[: source.draw(st.integers(0, len(data)))])
    assert recovered == entries[: len(recovered)]


@fuzz
@given(st.binary(max_size=200))
def test_arbitrary_bytes_yield_no_entry_and_no_wrong_cut(tmp_path, data):
    assert recover_entries(tmp_path / "segment", b"GTLE" + data) == ([], False)
    try:
        checkpoint_id, counts = decode_cut(data)
    except InvalidInputError:
        return
    assert decode_cut(encode_cut(checkpoint_id, counts)) == (checkpoint_id, counts)


def test_a_hole_in_the_last_write_is_a_torn_tail_and_one_in_an_earlier_write_is_damage(tmp_path):
    entries = create_entries([10] * 4)
    for writes, is_damage_expected in [((entries[:1], entries[1:]), False), ((entries[:3], entries[3:]), True)]:
        data = encode_writes(*writes)
        data[BLOCK_BYTES : 2 * BLOCK_BYTES] = bytes(BLOCK_BYTES)
        assert recover_entries(tmp_path / "segment", data) == (entries[:1], is_damage_expected)


def test_a_later_format_version_is_an_error_and_not_a_torn_tail(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(segment_module, "RECORD_VERSION", 5)
        data = encode_writes(create_entries([10]))
    with pytest.raises(GridtwinError, match="version=5"):
        recover_entries(tmp_path / "segment", data)


def test_records_of_a_failed_write_do_not_overlap_their_rewrite_after_a_restart(tmp_path, monkeypatch):
    entries = create_entries([10] * 4)
    store = SegmentStore(tmp_path)
    store.write_entries(entries[:1])
    write = os.pwrite
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", lambda *arguments: write(*arguments) - 1)
        with pytest.raises(OSError, match="wrote"):
            store.write_entries(entries[1:3])
    store.write_entries(entries[1:])
    store.close()
    store = SegmentStore(tmp_path)
    assert store.recover(lambda: pytest.fail("no synced entry is lost")) == {STREAM_ID: (4, 0)}
    assert list(store.scan_entries(0, 10, {STREAM_ID: 4}, None)) == entries
    store.close()


@fuzz
@given(
    st.lists(st.tuples(st.integers(0, 2**54), st.integers(0, 2**54)), max_size=8),
    st.tuples(st.integers(0, 2**54), st.integers(0, 2**54)),
)
def test_the_event_time_index_equals_a_linear_search(intervals, query):
    catalog = Catalog(":memory:")
    start_us, end_us = sorted(query)
    expected = []
    for index, (low_us, high_us) in enumerate(map(sorted, intervals)):
        catalog.store_segment(Segment(STREAM_ID, index, [EntryLocation(0, 0, low_us, high_us)]), 0)
        expected += [(STREAM_ID, index)] * (low_us <= end_us and high_us >= start_us)
    assert sorted(catalog.find_overlapping_segments(start_us, end_us)) == expected
    catalog.close()


def test_a_changed_catalog_row_is_detected(tmp_path):
    catalog = Catalog(tmp_path / "catalog")
    catalog.store_segment(Segment(STREAM_ID, 0, [EntryLocation(0, 0, 1, 2)]), 0)
    connection = sqlite3.connect(tmp_path / "catalog")
    with connection:
        connection.execute("UPDATE segments SET body = ?", (b"changed",))
    connection.close()
    with pytest.raises(CorruptCatalogError, match="checksum"):
        catalog.find_segment(STREAM_ID, 0)
    catalog.close()


async def test_replay_entries_of_one_turn_share_a_write(tmp_path):
    store, synced = SegmentStore(tmp_path), asyncio.Queue()
    writer = DiskWriter(store, lambda _, count, __: synced.put_nowait(count), synced.put_nowait)
    for index in range(5):
        writer.write_entry(Entry(int(StreamKind.REPLAY), index, 0, 0, b"readings"))
    assert await synced.get() == 5
    writer.close()
    store.close()


def test_only_the_live_segments_of_a_scanned_store_use_the_page_cache_and_all_are_synced(tmp_path, monkeypatch):
    store, open_file, flags = SegmentStore(tmp_path), os.open, {}

    def record_flags(path, file_flags, *arguments):
        flags.setdefault(os.path.basename(path), file_flags & (os.O_DIRECT | os.O_DSYNC))
        return open_file(path, file_flags, *arguments)

    monkeypatch.setattr(os, "open", record_flags)
    for stream_id, store.caches_live_entries in ((4, False), (8, True), (9, True)):
        store.write_entries([entry := Entry(stream_id, 0, 1, 2, b"reading", True)])
        assert store.read_entry(stream_id, 0) == entry
    store.close()
    direct = os.O_DIRECT | os.O_DSYNC
    assert [value for name, value in flags.items() if name.endswith(".seg")] == [direct, os.O_DSYNC, direct]
