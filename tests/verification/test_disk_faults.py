from gridtwin.log.entries import Entry
from gridtwin.log.segment import Segment, SegmentWriter, recover_segment
from gridtwin.verification.disk_faults import corrupt_segments


def test_corruption_damages_a_synced_record(tmp_path):
    path = tmp_path / "a.seg"
    writer = SegmentWriter(path, Segment(4, 0, []))
    for index in range(4):
        writer.write_entries([Entry(4, index, 0, 0, b"payload")])
    writer.close()
    assert corrupt_segments(tmp_path) == 1
    segment, is_damaged = recover_segment(path, 4, 0)
    assert (segment.end_index, is_damaged) == (2, True)
