"""The scanner's results equal those of plain references, for random logs and a different cut in each area."""

import math
import random
from collections import defaultdict

import pytest

from gridtwin.errors import UnavailableError
from gridtwin.history import breaker_index, summaries
from gridtwin.history.breaker_index import BreakerIndex
from gridtwin.history.events import create_event_report
from gridtwin.history.log_view import LogView
from gridtwin.history.tables import read_past_table
from gridtwin.log.cuts import encode_cut
from gridtwin.log.entries import Entry
from gridtwin.log.store import SegmentStore
from gridtwin.telemetry.overrides import Override, encode_override
from gridtwin.telemetry.scan import rebuild_table
from gridtwin.telemetry.table import LOOKBACK_US
from tests.telemetry.support import (
    CLOSED,
    OPEN,
    FrameView,
    create_payload,
    create_system,
    get_area,
    get_layout,
    get_sensor,
    get_time_us,
)

STREAM_IDS = (4, 8, 13)
GATEWAY_SENSORS = {
    "gw-a": ("p1", "p2", "p3", "v", "cb-change"),
    "gw-b": ("p5", "cb-second"),
    "gw-far": ("v-far", "cb-periodic"),
}


class Log:
    def __init__(self, directory):
        self.store = SegmentStore(directory)
        self.view = LogView(directory, None, None)
        self.summaries = summaries.SummaryCache(get_layout(), self.view, [0, 1])
        self.streams = {stream_id: [] for stream_id in STREAM_IDS}

    def append_entry(self, stream_id, payload, times_s, readings=(), starts_segment=False):
        bounds_us = get_time_us(min(times_s)), get_time_us(max(times_s))
        index = len(self.streams[stream_id])
        self.store.write_entries([Entry(stream_id, index, *bounds_us, payload, starts_segment or index == 0)])
        self.streams[stream_id].append(readings)
        if starts_segment:
            self.store.seal_segments()
        self.view.set_open_segments(self.store.list_open_segments())

    def append_readings(self, gateway_id, readings, stream_id=STREAM_IDS[0]):
        self.append_entry(stream_id, create_payload(gateway_id, readings), [item[1] for item in readings], readings)

    def get_cuts(self):
        return dict.fromkeys((0, 1), encode_cut(None, {key: len(entries) for key, entries in self.streams.items()}))


@pytest.fixture
def log(tmp_path):
    created = Log(tmp_path)
    yield created
    created.view.catalog.close()
    created.store.close()


def fill_log(log, generator, span_s):
    """Times lie on a coarse grid, so that copies and conflicts are common."""
    change_probability = generator.choice((0.1, 0.3))
    for _ in range(60):
        gateway_id, start_s = generator.choice(list(GATEWAY_SENSORS)), generator.randrange(-span_s * 4, 12) / 4
        readings = []
        for _ in range(generator.randrange(1, 10)):
            name = generator.choice(GATEWAY_SENSORS[gateway_id])
            is_change = generator.random() < change_probability
            value = (generator.choice((OPEN, OPEN, 0.0)) if is_change else CLOSED) if "cb" in name else is_change
            readings.append(
                (
                    name,
                    start_s + generator.randrange(16) / generator.choice((4, 32)),
                    float(value),
                    int(generator.random() < 0.1),
                )
            )
        clock_lead_s = 5.0 if generator.random() < 0.05 else 0.0
        payload = create_payload(gateway_id, readings, (start_s, start_s + 4), clock_lead_s=clock_lead_s)
        good_readings = [] if clock_lead_s else [reading for reading in readings if not reading[3]]
        times_s = (start_s, start_s + 4)
        log.append_entry(generator.choice(STREAM_IDS), payload, times_s, good_readings, generator.random() < 0.15)
    for name in ("p1", "v-far"):
        override = Override("suppression", get_sensor(name), "a", "b", get_time_us(-2), get_time_us(60))
        log.append_entry(generator.choice(STREAM_IDS), encode_override(override), (-2, 60))


def choose_counts(log, generator):
    return [
        {
            key: generator.choice((len(entries), generator.randint(0, len(entries))))
            for key, entries in log.streams.items()
        }
        for _ in range(2)
    ]


def list_expected_changes(log, area_counts, start_us, end_us):
    positions = defaultdict(set)
    for stream_id, entries in log.streams.items():
        for index, readings in enumerate(entries):
            for name, time_s, value, _ in readings:
                is_in_range = start_us - LOOKBACK_US <= get_time_us(time_s) <= end_us
                if "cb" in name and is_in_range and index < area_counts[get_area(name)][stream_id]:
                    positions[get_sensor(name), get_time_us(time_s)].add(int(value))
    sensor_changes, previous = [], {}
    for (sensor, time_us), values in sorted(positions.items()):
        if len(values) == 1:
            (position,) = values
            if previous.setdefault(sensor, position) != position:
                breaker = int(create_system().sensor_target_index[sensor])
                sensor_changes.append((breaker, time_us, sensor, position, previous[sensor]))
            previous[sensor] = position
    changes = []
    for breaker, time_us, _, position, previous_position in sorted(sensor_changes):
        if not changes or changes[-1][1:3] != (breaker, position):
            changes.append((time_us, breaker, position, previous_position))
    return [change for change in changes if change[0] >= start_us]


@pytest.mark.parametrize("has_summaries", [False, True])
@pytest.mark.parametrize("seed", range(15))
def test_thinned_entries_give_the_frames_of_all_entries(log, seed, has_summaries, monkeypatch):
    if has_summaries:
        monkeypatch.setattr(summaries, "MIN_SEGMENT_BYTES", 0)
    generator = random.Random(seed)
    # No reading is older than the lookback, beyond which the reference uses whatever shares an entry.
    fill_log(log, generator, 10)
    for _ in range(20):
        area_counts, time_us = choose_counts(log, generator), get_time_us(generator.randrange(-60, 40) / 8)
        cuts = {area: encode_cut(None, counts) for area, counts in enumerate(area_counts)}
        table = read_past_table(get_layout(), log.view, log.summaries, cuts, time_us)
        for area, counts in enumerate(area_counts):

            def scan_entries(start_us, end_us, areas, counts=counts):
                return log.store.scan_entries(start_us, end_us, counts, areas)

            expected = rebuild_table(get_layout(), scan_entries, [area], time_us).build_frames([area], time_us)
            assert FrameView(table.build_frames([area], time_us)).encode() == FrameView(expected).encode()
    assert bool(log.summaries._summaries) == has_summaries


@pytest.mark.parametrize("seed", range(15))
def test_cached_runs_give_the_changes_of_all_reports(log, seed, monkeypatch):
    monkeypatch.setattr(breaker_index, "OPEN_BLOCK_ENTRY_COUNT", 3)
    generator, index = random.Random(seed), BreakerIndex(get_layout(), log.view)
    fill_log(log, generator, 20)
    change_count = 0
    for _ in range(20):
        area_counts = choose_counts(log, generator)
        start_us, end_us = sorted(get_time_us(generator.randrange(-80, 40) / 4) for _ in range(2))
        cuts = {area: encode_cut(None, counts) for area, counts in enumerate(area_counts)}
        changes = index.find_changes(cuts, start_us, end_us, None, math.inf).tolist()
        assert changes == list_expected_changes(log, area_counts, start_us, end_us)
        change_count += len(changes)
    assert change_count


def test_a_late_report_splits_a_run_and_chatter_is_grouped(log):
    index, arguments = BreakerIndex(get_layout(), log.view), (get_time_us(0), get_time_us(60), None)
    log.append_readings("gw-far", [("cb-periodic", time_s, CLOSED) for time_s in (0, 5, 10, 15)])
    assert not len(index.find_changes(log.get_cuts(), *arguments, math.inf))
    log.append_readings("gw-far", [("cb-periodic", 2, OPEN)], STREAM_IDS[1])
    log.append_readings("gw-far", [("cb-periodic", 30 + step / 10, (OPEN, CLOSED)[step % 2]) for step in range(7)])
    with pytest.raises(UnavailableError, match="being indexed"):
        index.find_changes(log.get_cuts(), *arguments, 0.0)
    report = create_event_report(create_system(), 1, 1, index.find_changes(log.get_cuts(), *arguments, math.inf), 8)
    assert (report.event_count, len(report.events)) == (9, 8)
    assert [(group.change_count, group.position, group.is_chatter) for group in report.groups] == [
        (7, "open", True),
        (2, "closed", False),
    ]
    assert report.events[-1].event_time.endswith(":05.000Z")


def test_a_damaged_segment_gives_a_retry_signal_instead_of_a_partial_table(log):
    log.append_readings("gw-far", [("v-far", 0, 1.0)])
    (path,) = (log.store.directory / "open").iterdir()
    with path.open("r+b") as file:
        file.seek(100)
        file.write(b"\xff" * 8)
    with pytest.raises(UnavailableError, match="unreadable"):
        read_past_table(get_layout(), log.view, log.summaries, log.get_cuts(), get_time_us(1))
    assert log.view.damaged_segments == {(STREAM_IDS[0], 0)}


def test_a_damaged_summary_is_replaced_by_the_log(log, monkeypatch):
    monkeypatch.setattr(summaries, "MIN_SEGMENT_BYTES", 0)
    fill_log(log, random.Random(1), 10)

    def build_frames():
        table = read_past_table(get_layout(), log.view, log.summaries, log.get_cuts(), get_time_us(0))
        return FrameView(table.build_frames([0, 1], get_time_us(0))).encode()

    expected = build_frames()
    assert log.summaries._summaries
    for summary in log.summaries._summaries.values():
        summary.file.truncate(summary.size_bytes // 2)
    assert build_frames() == expected
