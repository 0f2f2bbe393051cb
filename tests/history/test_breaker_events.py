"""Breaker events equal those of a plain reference for random histories, however a range is split."""

import itertools
import math
import random
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec import structs

from gridtwin.errors import DataDeletedError
from gridtwin.history import breaker_index
from gridtwin.history.breaker_index import BreakerIndex
from gridtwin.history.messages import Retirement, ScanBreakerChanges
from gridtwin.history.point_layout import PointLayout
from gridtwin.history.position_changes import StatusSensors
from gridtwin.history.retirements import RetirementReader
from gridtwin.history.shard_client import ScanClient
from gridtwin.history.shard_merge import collect_changes, merge_shard_reports
from gridtwin.log.cuts import encode_cut
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.sensors import Quality
from gridtwin.model.shard_map import create_initial_map
from gridtwin.rollout.successor import build_successor
from gridtwin.telemetry.layout import TableLayout
from tests.history.test_scans import STREAM_IDS, list_sensor_events, log  # noqa: F401
from tests.telemetry.support import CLOSED, NOW_US, OPEN, create_payload, get_layout, get_sensor, get_time_us

INTERMEDIATE = 0.0
GATEWAYS = {"cb-change": "gw-a", "cb-second": "gw-b", "cb-periodic": "gw-far"}
"""The first two sensors are on one breaker. Only the first reports on change."""


@pytest.fixture(autouse=True)
def small_blocks(monkeypatch):
    monkeypatch.setattr(breaker_index, "OPEN_BLOCK_ENTRY_COUNT", 3)


class History:
    def __init__(self, log):  # noqa: F811
        self.log, self.index = log, BreakerIndex(get_layout(), log.view)

    def send_reports(self, name, reports, claim_s=None, stream_id=STREAM_IDS[0], starts_segment=True):
        """`reports` are (time_s, position[, quality])."""
        payload = create_payload(GATEWAYS[name], [(name, *report) for report in reports], claim_s)
        times_s = [*(report[0] for report in reports), *(claim_s or ())]
        self.log.append_entry(stream_id, payload, times_s, starts_segment=starts_segment)

    def find_changes(self, start_us, end_us):
        return self.index.find_changes(self.log.get_cuts(), start_us, end_us, None, math.inf).tolist()

    def list_events(self, start_s=-1000, end_s=90):
        """Return (earliest_s, time_s, position)."""
        changes = self.find_changes(get_time_us(start_s), get_time_us(end_s))
        return [((item[4] - NOW_US) / 1e6, (item[0] - NOW_US) / 1e6, item[2]) for item in changes]


@pytest.fixture
def history(log):  # noqa: F811
    return History(log)


@pytest.mark.parametrize("backup_reports", [[(4, CLOSED), (8, CLOSED)], [(0, CLOSED)]], ids=["confirmed", "outage"])
def test_a_second_trip_that_only_the_backup_sensor_saw_is_listed(history, backup_reports):
    reclose = [(2, CLOSED)] * (len(backup_reports) == 1)
    history.send_reports("cb-change", [(0, CLOSED), (1, OPEN), *reclose], (0, 2))
    history.send_reports("cb-second", [*backup_reports, (9, OPEN)])
    assert [time_s for _, time_s, position in history.list_events() if position == OPEN] == [1, 9]


@pytest.mark.parametrize("skew_s", [-0.5, -0.05, 0.01, 0.05, 0.5])
@pytest.mark.parametrize("has_intermediate", [True, False])
def test_an_operation_that_two_sensors_report_is_listed_once(history, skew_s, has_intermediate):
    reports = [(0, CLOSED)]
    for time_s, position in ((1, OPEN), (1.3, CLOSED), (1.4, OPEN)):
        reports += [(time_s - 0.04, OPEN + CLOSED - position), (time_s - 0.03, INTERMEDIATE), (time_s, position)]
    history.send_reports("cb-change", reports, (0, 3))
    repeated = [(time_s + skew_s, position) for time_s, position in reports if position or has_intermediate]
    history.send_reports("cb-second", repeated)
    positions = [position for *_, position in history.list_events()]
    assert [position for position in positions if position != INTERMEDIATE] == [OPEN, CLOSED, OPEN]
    assert positions[-1] == OPEN
    assert len(positions) <= 6


def test_claims_do_not_confirm_a_position_while_the_device_link_is_lost(history):
    history.send_reports("cb-change", [(1, CLOSED), (2, CLOSED, Quality.COMMUNICATION_LOST), (10, OPEN)], (0, 11))
    assert history.list_events() == [(1, 10, OPEN)]


def test_a_resent_report_changes_no_event(history):
    history.send_reports("cb-periodic", [(0, CLOSED), (2, CLOSED), (4, CLOSED), (6, OPEN)])
    history.send_reports("cb-periodic", [(2, CLOSED)])
    assert history.list_events() == [(4, 6, OPEN)]


@pytest.mark.parametrize("outage_s", [22, 600, 5 * 86_400])
def test_a_change_during_an_outage_is_in_the_range_of_its_report(history, outage_s):
    history.send_reports("cb-change", [(-outage_s, CLOSED)], (-outage_s, 1 - outage_s))
    history.send_reports("cb-periodic", [(-outage_s / 2, CLOSED)])
    history.send_reports("cb-change", [(0, OPEN)], (0, 1))
    assert history.list_events(-2) == [(1 - outage_s, 0, OPEN)]


def test_a_conflict_with_a_flagged_report_is_no_event(history):
    history.send_reports("cb-periodic", [(0, CLOSED), (2, OPEN), (4, CLOSED)])
    history.send_reports("cb-periodic", [(2, CLOSED, Quality.QUESTIONABLE)])
    assert history.list_events() == []


@pytest.mark.parametrize("column", ["id", "gateway_id"])
def test_events_stay_listed_after_a_model_change_retires_their_sensor_keys(history, column):
    history.send_reports("cb-periodic", [(0, CLOSED), (2, OPEN), (4, CLOSED)])
    system = get_layout().system
    sensors = replace(system.sensors, **{column: np.char.add(getattr(system.sensors, column), b"-new")})
    layout = TableLayout(build_successor(system, system.grid, sensors))
    history.index.set_model(layout, PointLayout(layout.catalog))
    assert history.list_events() == [(0, 2, OPEN), (2, 4, CLOSED)]


def send_random_reports(history, generator, name):
    """Return the reports and claims, which have outages, copies, conflicts and flags, and arrive in any order."""
    reports, claims = [], []
    for _ in range(25):
        start_s = generator.choice((-900, -400, -60, -30, 0)) + generator.randrange(20)
        batch = [
            (
                start_s + generator.randrange(16) / 2,
                generator.choice((CLOSED, CLOSED, CLOSED, OPEN, OPEN, INTERMEDIATE)),
                generator.choice((0,) * 9 + (Quality.COMMUNICATION_LOST,)),
            )
            for _ in range(generator.randrange(1, 5))
        ]
        if reports and generator.random() < 0.3:
            batch, claim_s = generator.sample(reports, 1), None
        elif claim_s := generator.choice((None, (start_s, start_s + 8))):
            claims.append(claim_s)
        history.send_reports(name, batch, claim_s, generator.choice(STREAM_IDS), generator.random() < 0.4)
        reports += batch
    return reports, claims if name == "cb-change" else []


def check_split_ranges(history, generator):
    start_us, end_us = get_time_us(-1000), get_time_us(90)
    expected = sorted(history.find_changes(start_us, end_us))
    assert expected
    for _ in range(5):
        history.index = BreakerIndex(get_layout(), history.log.view)
        bounds_us = {generator.choice(expected)[0] + generator.choice((0, 1, -(10**6))) for _ in range(6)}
        ranges = list(itertools.pairwise(sorted({start_us, *bounds_us, end_us})))
        generator.shuffle(ranges)
        assert sorted(item for first, end in ranges for item in history.find_changes(first, end - 1)) == expected


@pytest.mark.parametrize("seed", range(20))
def test_the_events_of_one_sensor_match_the_reference(history, seed):
    generator = random.Random(seed)
    reports, claims = send_random_reports(history, generator, ("cb-change", "cb-periodic")[seed % 2])
    if seed % 4 < 2:
        history.log.compact_segments()
    assert history.list_events() == [event[:3] for event in list_sensor_events(reports, claims)]
    check_split_ranges(history, generator)


@pytest.mark.parametrize("seed", range(20))
def test_the_events_of_disagreeing_sensors_do_not_depend_on_the_range(history, seed):
    generator = random.Random(seed)
    main, backup = (list_sensor_events(*send_random_reports(history, generator, name)) for name in list(GATEWAYS)[:2])
    assert set(history.list_events()) <= {event[:3] for event in main + backup}
    check_split_ranges(history, generator)


@pytest.mark.parametrize("seed", range(20))
def test_each_true_operation_is_listed_once_if_one_of_two_sensors_saw_it(history, seed):
    """The sensors' clocks differ, and each has outages during which the other one works."""
    generator, skew_s = random.Random(seed), (seed % 5 - 2) / 8
    operation_times_s = sorted(generator.sample(range(-597, 0, 4), 30))
    outages = [generator.choice((None, "cb-change", "cb-second")) for _ in range(12)]
    for name, offset_s in (("cb-change", 0), ("cb-second", skew_s)):
        for start_s, outage in zip(range(-600, 0, 50), outages, strict=True):
            times_s = np.arange(start_s - 2, start_s + 51) if outage != name else []
            counts = np.searchsorted(operation_times_s, times_s, side="right")
            reports = [(time_s + offset_s, (CLOSED, OPEN)[n % 2]) for time_s, n in zip(times_s, counts, strict=True)]
            for first in range(0, len(reports), 14):
                history.send_reports(name, reports[first : first + 14], starts_segment=not first)
    events = history.list_events()
    assert [position for *_, position in events] == [OPEN, CLOSED] * 15
    for (earliest_s, time_s, _), expected_s in zip(events, operation_times_s, strict=True):
        assert earliest_s - abs(skew_s) <= expected_s <= time_s + abs(skew_s)
    check_split_ranges(history, generator)


async def merge_streams(history, start_us, end_us, retirements):
    """Return the changes as merged from one shard for each stream."""
    layout, streams = get_layout(), history.log.streams
    indexes = {stream_id: BreakerIndex(layout, history.log.view) for stream_id in streams}

    async def fetch_runs(scan):
        cuts = {key: dict.fromkeys((0, 1), encode_cut(None, {key: len(streams[key])})) for key in streams}
        return [indexes[key].find_runs(structs.replace(scan, cuts=cuts[key]), math.inf) for key in streams]

    query = ScanBreakerChanges({}, start_us, end_us, None, retirements, [])
    is_selected = np.ones(len(layout.system.breakers), np.bool_)
    return (await merge_shard_reports(StatusSensors(layout.catalog), is_selected, query, fetch_runs)).tolist()


@pytest.mark.parametrize("seed", range(20))
async def test_events_do_not_depend_on_the_shards_of_the_reports(history, seed):
    generator = random.Random(seed)
    for name in GATEWAYS:
        send_random_reports(history, generator, name)
    for start_s, end_s in ((-1000, 90), (-395, -50), (-25, 10), (5, 90)):
        range_us = get_time_us(start_s), get_time_us(end_s)
        assert await merge_streams(history, *range_us, []) == history.find_changes(*range_us)


@pytest.mark.parametrize("seed", range(20))
async def test_events_do_not_depend_on_a_move_of_their_areas(history, seed):
    """Each stream is a shard, and has the least that a move at `move_s` leaves it."""
    generator, layout, send_reports = random.Random(seed), get_layout(), history.send_reports
    move_s = generator.choice((-390, -300, -100, -45, -10, 5, 40))

    def send_to_shards(name, reports, claim_s, _, starts_segment):
        times_s = [*(report[0] for report in reports), *(claim_s or ())]
        for stream_id, is_stored in zip(STREAM_IDS, (min(times_s) < move_s, max(times_s) >= move_s - 16), strict=False):
            if is_stored:
                send_reports(name, reports, claim_s, stream_id, starts_segment)

    async def scan_shard(shard, scan, response_type):
        index, stream_id = BreakerIndex(layout, history.log.view), STREAM_IDS[shard]
        cuts = dict.fromkeys(scan.cuts, encode_cut(None, {stream_id: len(history.log.streams.get(stream_id, ()))}))
        if response_type is not bytes:
            return index.find_runs(structs.replace(scan, cuts=cuts), math.inf)
        return index.find_changes(cuts, scan.start_us, scan.end_us, None, math.inf, (), (), scan.min_us).tobytes()

    history.send_reports = send_to_shards
    for name in GATEWAYS:
        send_random_reports(history, generator, name)
    shard_map = create_initial_map(2, 1).begin_moves({0: 1, 1: 1}).finish_moves(get_time_us(move_s))
    scans = ScanClient(SimpleNamespace(get_map=lambda _: shard_map, initial_shard_count=1))
    scans._scan_shard, is_requested = scan_shard, np.ones(len(layout.system.breakers), np.bool_)
    for start_s, end_s in ((-1000, 90), (-395, -50), (-25, 10), (5, 90), (move_s, 90)):
        query = ScanBreakerChanges({}, *(range_us := (get_time_us(start_s), get_time_us(end_s))), None, [], [])
        changes = await collect_changes(scans, layout.system, None, StatusSensors(layout.catalog), is_requested, query)
        assert sorted(changes.tolist()) == sorted(history.find_changes(*range_us))


@pytest.mark.parametrize("seed", range(20))
async def test_reports_during_a_retirement_are_ignored(history, seed):
    generator = random.Random(seed)
    reports, _ = send_random_reports(history, generator, "cb-periodic")
    from_s, until_s = sorted(report[0] for report in generator.sample(reports, 2))
    retirements = [Retirement(get_time_us(from_s), get_time_us(until_s), [get_sensor("cb-periodic")])]
    events = list_sensor_events([report for report in reports if not from_s <= report[0] < until_s], [])
    for start_s in (-1000, from_s, until_s):
        range_us = get_time_us(start_s), get_time_us(90)
        changes = history.index.find_changes(history.log.get_cuts(), *range_us, None, math.inf, retirements).tolist()
        expected = [(get_time_us(item[0]), get_time_us(item[1]), item[2]) for item in events if item[1] >= start_s]
        assert [(item[4], item[0], item[2]) for item in changes] == expected
        assert await merge_streams(history, *range_us, retirements) == changes


async def test_claims_do_not_confirm_a_position_during_a_retirement(history):
    history.send_reports("cb-change", [(1, CLOSED), (5, OPEN), (10, OPEN)], (0, 11))
    retirements = [Retirement(get_time_us(3), get_time_us(8), [get_sensor("cb-change")])]
    (change,) = await merge_streams(history, get_time_us(0), get_time_us(11), retirements)
    assert (change[4], change[0]) == (get_time_us(1), get_time_us(10))


@pytest.mark.parametrize("is_first_model_lost", [False, True])
async def test_a_retirement_lasts_from_the_removal_of_a_sensor_to_its_return(is_first_model_lost):
    first = get_layout().system
    renamed = replace(first.sensors, id=np.where(first.sensors.id == b"cb-periodic", b"cb-new", first.sensors.id))
    second = build_successor(first, first.grid, renamed)
    systems = {0: first, 10: second, 20: second, 30: build_successor(second, first.grid, first.sensors)}

    async def load_model(_, time_us):
        if is_first_model_lost and not time_us:
            raise DataDeletedError("the model is lost")
        return systems[time_us]

    activations = [SimpleNamespace(model_hash=str(time_us), first_as_of_us=time_us) for time_us in systems]
    models = SimpleNamespace(load_model=load_model, list_activations=AsyncMock(return_value=activations))
    sensors = StatusSensors(PointCatalog(systems[30]))
    latest, earliest = await RetirementReader(models).list_retirements(None, sensors, 0, 40)
    assert (latest.start_us, latest.sensor_keys) == (30, [len(first.sensors)])
    assert earliest == Retirement(0 if is_first_model_lost else 10, 30, [get_sensor("cb-periodic")])
