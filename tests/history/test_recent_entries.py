import random

from gridtwin.compaction.codec import ParquetCodec
from gridtwin.history.log_view import LogView
from gridtwin.history.recent_entries import RingReader, RingWriter
from gridtwin.log.entries import Entry
from gridtwin.log.store import SegmentStore


def create_entries(count):
    generator = random.Random(1)
    sizes = generator.choices([10, 5000, 40_000, 90_000], k=count)
    return [
        Entry(4, index, index, index + 1, generator.randbytes(size), index == 0) for index, size in enumerate(sizes)
    ]


def test_every_listed_entry_is_intact_and_an_overwritten_one_is_never_returned():
    writer, entries = RingWriter(300_000), create_entries(200)
    reader, stale_reader = RingReader(writer.descriptor), RingReader(writer.descriptor)
    for entry in entries:
        writer.add_entry(entry)
        reader.set_locations(list(writer.locations))
        assert all(reader.read_payload(4, item[1]) == entries[item[1]].payload for item in writer.locations)
        if entry.index == 20:
            stale_reader.set_locations(list(writer.locations))
    assert len(writer.locations) >= 3
    assert not any(stale_reader.read_payload(4, index) for index in range(200))
    writer.close()


def test_the_scanner_reads_from_the_disk_only_what_is_not_in_memory(tmp_path):
    store, writer, entries = SegmentStore(tmp_path), RingWriter(500_000), create_entries(40)
    view = LogView(tmp_path, ParquetCodec(), None, reader := RingReader(writer.descriptor))
    store.write_entries(entries)
    for entry in entries:
        writer.add_entry(entry)
    reader.set_locations(list(writer.locations))
    (segment,) = store.list_open_segments()
    view.set_open_segments([segment])
    assert list(view.read_segment(segment, range(40))) == entries
    next(tmp_path.glob("open/*")).write_bytes(b"")
    indexes = [location.entry_index for location in writer.locations]
    assert list(view.read_segment(segment, indexes)) == [entries[index] for index in indexes]
    for item in (writer, view.catalog, store):
        item.close()
