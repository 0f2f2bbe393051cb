"""The freshness and quality rules that all protocols share."""

import random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gridtwin.connectors.config import Iec104Device
from gridtwin.connectors.rules import UNMAPPED
from gridtwin.connectors.samples import (
    ALL_STATIONS,
    HAS_INVALID_TIME,
    HAS_TIME,
    IS_POLLED,
    SAMPLES,
    SampleKind,
    create_key,
)
from gridtwin.model.sensors import Quality
from tests.connectors.harness import BAD, CLOSED, OPEN, Connection

BREAKER, POWER = 1, 2


class Station(Connection):
    def __init__(self, rows=("cb,g,1", "p,g,2"), columns="sensor_id,gateway_id,address", **options):
        super().__init__(Iec104Device(name="d", host="h", **options), rows, columns)
        self.now_us += 100_000_000

    def send_sample(self, address, value, age_s=None, quality=0, flags=0, kind=None, station=1):
        self.now_us += 1000
        kind = (SampleKind.DOUBLE if address == BREAKER else SampleKind.ANALOG) if kind is None else kind
        time_us, flags = self.now_us - round((age_s or 0) * 1e6), flags | (0 if age_s is None else HAS_TIME)
        SAMPLES[0] = create_key(station, address), time_us, value, kind, quality, flags
        self.points.add_samples(1)
        return time_us

    def send_snapshot(self, values, time_us=None, is_drained=True):
        self.now_us += 1000
        self.points.begin_snapshot(1)
        for address, value in values.items():
            age_s = None if time_us is None else (self.now_us + 1000 - time_us) / 1e6
            self.send_sample(address, value, age_s, flags=IS_POLLED)
        self.points.finish_snapshot(1)
        if is_drained:
            self.points.confirm_drained()

    def wait(self, duration_s):
        self.now_us += round(duration_s * 1e6)
        self.points.expire_points()


@pytest.fixture
def station():
    station = Station()
    station.send_snapshot({BREAKER: CLOSED, POWER: 50})
    station.wait(1)
    return station


def test_an_event_keeps_its_time_and_nothing_is_repeated_on_a_timer(station):
    time_us = station.send_sample(BREAKER, OPEN, age_s=0.25)
    station.wait(20)
    assert station.list_readings("cb")[1:] == [(time_us, OPEN, 0)]
    assert len(station.list_readings("p")) == 1


def test_a_loss_is_dated_back_and_only_a_snapshot_ends_it(station):
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 500_000)
    assert station.list_readings("cb")[1:] == [(station.now_us - 500_000, CLOSED, 8), (station.now_us, CLOSED, 8)]
    station.wait(1)
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)  # The next connection.
    time_us = station.send_sample(BREAKER, OPEN, age_s=0.5)
    station.send_sample(POWER, 0, age_s=0.5)
    assert (time_us, OPEN, 0) in station.list_readings("cb")
    assert station.get_value("cb") is station.get_value("p") is None
    station.send_sample(BREAKER, OPEN)
    assert station.get_newest("cb").quality == Quality.CLOCK_UNSYNCHRONIZED
    for _ in range(2):
        station.send_snapshot({BREAKER: CLOSED, POWER: 50})
    assert (station.get_value("cb"), station.get_value("p")) == (CLOSED, 50)


def test_every_operation_without_a_time_is_stored_before_the_first_snapshot(station):
    """Such events come from a device's buffer, or from the event log after a crash."""
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    count = len(station.list_readings("cb"))
    for position in (CLOSED, OPEN, OPEN, CLOSED):
        station.send_sample(BREAKER, position)
    readings = [(value, quality) for _, value, quality in station.list_readings("cb")[count:]]
    assert readings == [(position, Quality.CLOCK_UNSYNCHRONIZED) for position in (CLOSED, OPEN, CLOSED)]
    assert station.get_value("cb") is None


@pytest.mark.parametrize(("age_s", "flags"), [(3600, 0), (4, 0), (-3600, 0), (0, HAS_INVALID_TIME)])
def test_a_change_with_an_unusable_time_voids_the_earlier_value(station, age_s, flags):
    station.send_sample(BREAKER, OPEN, age_s, flags=flags)
    station.send_sample(POWER, 0, age_s, flags=flags)
    assert station.get_value("cb") is station.get_value("p") is None
    assert station.points.needs_snapshot
    station.send_snapshot({BREAKER: OPEN, POWER: 0})
    assert (station.get_value("cb"), station.get_value("p")) == (OPEN, 0)


def list_good_readings(station, sensor_id, since_us):
    return [item for item in sorted(station.list_readings(sensor_id)) if not item.quality and item.time_us >= since_us]


def test_events_without_a_time_count_only_after_the_queue_has_drained(station):
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    station.send_snapshot({BREAKER: CLOSED, POWER: 50}, is_drained=False)
    start_us = station.now_us + 1
    for address, value in ((BREAKER, OPEN), (POWER, 80), (POWER, 81), (BREAKER, CLOSED), (POWER, 50)):
        station.send_sample(address, value)
    assert list_good_readings(station, "cb", start_us) == list_good_readings(station, "p", start_us) == []
    assert [reading.value for reading in station.list_readings("p")[-3:]] == [80, 81, 50]
    station.points.needs_snapshot = False
    station.points.confirm_drained()
    assert station.points.needs_snapshot
    station.send_sample(POWER, 51)
    assert station.get_value("p") == 51
    station.wait(3)  # A backlog needs no outage.
    station.send_sample(POWER, 52)
    assert station.get_value("p") is None


def test_an_event_without_a_time_does_not_replace_the_poll_that_has_overtaken_it(station):
    station.send_snapshot({BREAKER: CLOSED, POWER: 52}, is_drained=False)
    station.send_sample(POWER, 51)
    assert station.get_value("p") is None
    station.send_sample(POWER, 52)
    station.send_sample(POWER, 53)
    assert station.get_value("p") == 53


@pytest.mark.parametrize("lag_count", [0, 10])
def test_a_link_that_is_never_silent_is_judged_by_its_polls(lag_count):
    addresses = range(2, 8)
    station = Station([f"p{address},g,{address}" for address in addresses])
    for step in range(1, 40):
        station.wait(0.5)
        for address in addresses:
            station.send_sample(address, step - lag_count)
        assert step < 10 or station.get_value("p2") == (None if lag_count else step)
        if step % 4 == 0:
            station.send_snapshot(dict.fromkeys(addresses, step), is_drained=False)


def test_a_backlog_of_coarse_values_that_match_a_poll_by_chance_is_no_proof():
    addresses = range(2, 8)
    station = Station([f"p{address},g,{address}" for address in addresses])
    for _ in range(5):
        station.send_snapshot(dict.fromkeys(addresses, 50), is_drained=False)
        for value in (51, 50, 51):
            for address in addresses:
                station.send_sample(address, value)
        assert station.get_value("p7") is None
        station.wait(2)


@pytest.mark.parametrize("level_count", [2, 3, 6])
def test_a_backlog_of_coarse_values_neither_renews_a_proof_nor_gives_one(level_count):
    """Polls and events are independent draws, as they are behind a long queue."""
    addresses, generator = range(2, 9), random.Random(level_count)
    station = Station([f"p{address},g,{address}" for address in addresses])
    station.send_snapshot(dict.fromkeys(addresses, 0))
    for step in range(1000):
        station.wait(0.05)
        if step < 100:
            station.points.confirm_drained()
        if step % 10 == 0:
            values = {address: generator.randrange(level_count) for address in addresses}
            station.send_snapshot(values, is_drained=False)
        for address in addresses:
            station.send_sample(address, generator.randrange(level_count))
        assert step < 160 or station.get_value("p2") is None


def test_many_coarse_values_that_all_match_their_polls_prove_the_link_prompt():
    addresses, generator = range(2, 102), random.Random(1)
    station = Station([f"p{address},g,{address}" for address in addresses])
    for step in range(1, 60):
        station.wait(0.3)
        values = {address: generator.randrange(2) for address in addresses}
        for address, value in values.items():
            station.send_sample(address, value)
        assert step < 10 or station.get_value("p2") == values[2]
        if step % 4 == 0:
            station.send_snapshot(values, is_drained=False)


def test_events_that_a_poll_overtakes_by_milliseconds_prove_the_link_prompt():
    addresses = range(2, 8)
    station = Station([f"p{address},g,{address}" for address in addresses])
    for step in range(1, 40):
        station.wait(0.5)
        if step % 4 == 0:
            station.send_snapshot(dict.fromkeys(addresses, step), is_drained=False)
        for address in addresses:
            station.send_sample(address, step)
        assert step < 10 or station.get_value("p7") == step


def test_a_queued_event_keeps_its_time_behind_a_newer_poll(station):
    station.send_sample(POWER, 51, age_s=0.3)
    station.wait(2)
    station.send_snapshot({BREAKER: CLOSED, POWER: 53}, is_drained=False)
    time_us = station.send_sample(POWER, 52, age_s=1.5)
    assert [item.value for item in list_good_readings(station, "p", time_us)] == [52, 53]
    assert (time_us, 52, 0) in station.list_readings("p")


def test_an_event_that_was_in_transit_with_a_poll_replaces_it(station):
    station.send_sample(POWER, 51, age_s=0.3)
    station.wait(2)
    station.send_snapshot({BREAKER: CLOSED, POWER: 51}, is_drained=False)
    station.send_sample(POWER, 52, age_s=0.3)
    assert station.get_value("p") == 52


def test_a_buffered_analog_value_counts_for_at_most_3_s(station):
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    station.wait(60)
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    times_us = [station.send_sample(POWER, 60 + step, age_s=50 - 7 * step) for step in range(5)]
    readings = sorted(station.list_readings("p"))
    for time_us in times_us:
        reading, successor = [item for item in readings if item.time_us >= time_us][:2]
        assert (reading.time_us, reading.quality, successor.quality) == (time_us, 0, Quality.QUESTIONABLE)
        assert successor.time_us <= time_us + 3_000_000


@pytest.mark.parametrize(("address", "sensor_id", "values"), [(POWER, "p", [64, 80, 64]), (BREAKER, "cb", [1, 2, 1])])
def test_buffered_events_with_one_time_tag_are_stored_in_their_order(station, address, sensor_id, values):
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    time_us = station.now_us + 1_000_000
    station.wait(20)
    for value in values:
        station.send_sample(address, value, (station.now_us + 1000 - time_us) / 1e6)
    readings = list_good_readings(station, sensor_id, time_us)
    assert [item.value for item in readings] == values
    assert len({item.time_us for item in readings}) == 3
    assert readings[-1].time_us < time_us + 10
    assert (station.send_sample(address, values[1], age_s=10), values[1], 0) in station.list_readings(sensor_id)


def test_the_buffered_events_of_a_fast_clock_are_flagged_until_it_is_corrected(station):
    start_us = station.now_us
    station.send_sample(POWER, 51, age_s=-12)
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    station.wait(26)
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    for age_s in range(14, 0, -1):
        station.send_sample(POWER, 60 + age_s, age_s)
    assert list_good_readings(station, "p", start_us) == []
    station.send_snapshot({BREAKER: CLOSED, POWER: 50})
    station.send_sample(POWER, 52, age_s=0)
    assert station.get_value("p") == 52


def send_changes(station, duration_s):
    for step in range(2 * duration_s):
        station.wait(0.5)
        station.send_snapshot({BREAKER: CLOSED, POWER: 51 + step})
    assert not station.points.points["quality"].any()


def is_frozen_within_5_s(station, value):
    for _ in range(10):
        station.send_snapshot({BREAKER: CLOSED, POWER: value})
        station.wait(0.5)
    return station.get_value("cb") is None


def test_a_station_that_freezes_in_a_link_outage_is_found(station):
    send_changes(station, 20)
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    station.wait(6)
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    assert is_frozen_within_5_s(station, 49)


@pytest.mark.parametrize("error_s", [600, -600])
def test_a_step_of_the_gateway_clock_does_not_affect_the_freeze_test(error_s):
    station = Station()
    station.clock_error_us = error_s * 1_000_000
    send_changes(station, 4)
    station.clock_error_us = 0
    station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
    send_changes(station, 8)
    station.list_readings("cb").clear()  # The client flags the times of the wrong clock.
    assert is_frozen_within_5_s(station, 49)


def test_a_value_that_its_offset_makes_0_is_not_frozen():
    station = Station(["cb,g,1,,", "p,g,2,0.1,-0.3"], "sensor_id,gateway_id,address,scale,offset")
    send_changes(station, 12)
    assert not is_frozen_within_5_s(station, 3)


def test_device_times_can_be_ignored():
    station = Station(use_device_time=False)
    station.send_snapshot({BREAKER: CLOSED, POWER: 50})
    station.send_sample(BREAKER, OPEN, age_s=3600)
    assert station.get_newest("cb") == (station.now_us, OPEN, 0)


def test_a_trip_from_a_slightly_slow_clock_replaces_the_snapshot(station):
    station.send_snapshot({BREAKER: CLOSED, POWER: 50})
    station.send_sample(BREAKER, OPEN, age_s=0.05)
    assert station.get_value("cb") == OPEN


def test_a_snapshot_that_an_event_has_overtaken_restores_nothing(station):
    station.points.begin_snapshot(1)
    station.send_sample(BREAKER, OPEN, age_s=0)
    station.send_sample(POWER, 0, age_s=0)
    station.send_sample(BREAKER, CLOSED, flags=IS_POLLED)
    station.send_sample(POWER, 50, flags=IS_POLLED)
    assert (station.get_value("cb"), station.get_value("p")) == (None, 0)
    assert station.points.needs_snapshot


def test_a_cached_position_from_before_a_trip_is_not_trusted(station):
    time_us = station.send_sample(BREAKER, OPEN, age_s=0)
    station.send_snapshot({BREAKER: CLOSED}, time_us - 500_000)
    assert station.get_value("cb") is None


def test_a_flag_applies_at_once_whatever_its_time(station):
    time_us = station.send_sample(BREAKER, CLOSED, age_s=0)
    station.wait(10)
    station.send_sample(BREAKER, CLOSED, (station.now_us + 1000 - time_us) / 1e6, Quality.QUESTIONABLE)
    assert station.get_value("cb") is None
    assert [reading.quality for reading in station.list_readings("cb") if reading.time_us == time_us] == [0]


@pytest.mark.parametrize("options", [{"rows": ["cb,g,1", "p,g,2", "q,other,3"]}, {"max_unchanged_s": 4}])
def test_old_times_that_a_front_end_repeats_refresh_nothing_and_void_the_breakers(options):
    station = Station(**options)
    station.send_snapshot({BREAKER: CLOSED, POWER: 50})
    station.wait(1)
    time_us = station.send_sample(POWER, 51, age_s=0)
    for _ in range(3):
        station.wait(1.5)
        station.send_snapshot({BREAKER: CLOSED, POWER: 51}, time_us)
    assert max(reading.time_us for reading in station.list_readings("p") if not reading.quality) == time_us
    assert station.get_value("cb") is station.get_value("p") is None
    station.send_sample(POWER, 52, age_s=0)
    station.send_snapshot({BREAKER: CLOSED, POWER: 52})
    assert (station.get_value("cb"), station.get_value("p")) == (CLOSED, 52)


def test_a_front_end_that_repeats_one_station_without_times_loses_only_that_gateway():
    station = Station(["cb,g,1", "p,g,2", "q,other,3"])
    for step in range(17):
        station.wait(2)
        station.send_snapshot({BREAKER: CLOSED, POWER: 50, 3: step})
    assert [station.get_value(name) for name in ("cb", "p", "q")] == [None, None, 16]


def test_an_outstation_may_date_steady_values_by_their_last_change():
    station = Station()
    for value, time_us in ((50, station.now_us - 3_600_000_000), (51, None)):
        time_us = time_us or station.send_sample(POWER, value, age_s=0)
        for _ in range(40):
            station.send_snapshot({BREAKER: CLOSED, POWER: value}, time_us)
            station.wait(2)
            assert (station.get_value("cb"), station.get_value("p")) == (CLOSED, value)
            assert station.get_newest("p").time_us > station.now_us - 2_100_000


def test_values_that_an_outstation_delivers_late_are_not_present_ones():
    station = Station()
    station.send_snapshot({POWER: 49}, station.now_us - 20_000_000)
    for step in range(30):
        station.wait(2)
        station.send_snapshot({POWER: 50 + step // 3}, station.now_us - 20_000_000 - step % 3 * 2_003_000)
        assert station.get_value("p") is None


@pytest.mark.parametrize("has_times", [True, False])
@pytest.mark.parametrize("rows", [["cb,g,1", "p,g,2"], ["cb,g,1", "p,g,2", "q,other,3"]])
@pytest.mark.parametrize(("last_value", "expected"), [(49, None), (0, CLOSED)])
def test_a_station_whose_continuous_values_stop_is_frozen_within_5_s(has_times, rows, last_value, expected):
    station = Station(rows)
    for value in [*range(50, 57), last_value]:
        station.wait(2)
        time_us = station.now_us if has_times else None
        station.send_snapshot({BREAKER: CLOSED, POWER: value}, time_us)
    for _ in range(3):
        assert station.get_value("cb") == CLOSED
        station.wait(1.5)
        station.send_snapshot({BREAKER: CLOSED, POWER: last_value}, time_us)
    assert station.get_value("cb") == (None if has_times and len(rows) > 2 else expected)


def test_a_live_station_does_not_hide_a_frozen_one_of_the_same_gateway():
    rows = ["cb,g,1,1", "p,g,2,1", "cb-live,g,1,2", "p-live,g,2,2", "cb-alone,g,1,3"]
    station = Station(rows, "sensor_id,gateway_id,address,station")
    for step in range(17):
        for address, value in ((1, 50), (2, step), (3, 0)):
            station.send_sample(BREAKER, CLOSED, flags=IS_POLLED, station=address)
            station.send_sample(POWER, value, flags=IS_POLLED, station=address)
        station.wait(2)
    assert [station.get_value(name) for name in ("cb", "cb-live", "cb-alone")] == [None, CLOSED, None]


@pytest.mark.parametrize("is_omitted", [True, False])
def test_an_unconfirmed_position_is_voided_from_its_last_confirmation(station, is_omitted):
    (reading,) = station.list_readings("cb")
    station.wait(1 if is_omitted else 63)
    if is_omitted:
        station.send_snapshot({})
    assert [item.time_us for item in station.list_readings("cb") if item.quality] == [
        reading.time_us + 1,
        station.now_us,
    ]


def test_a_point_that_is_no_longer_sent_is_voided():
    station = Station(["cb,g,1", "p,g,2", "cyclic,g,3"])
    station.send_snapshot({BREAKER: CLOSED, POWER: 50})
    station.send_sample(3, 7)
    station.send_snapshot({})
    assert [station.get_value(name) for name in ("cb", "p", "cyclic")] == [None, None, 7]
    station.wait(63)
    assert station.get_value("cyclic") is None


@pytest.mark.parametrize(
    ("row", "kind", "value", "expected"),
    [
        ("x,g,5,0.5,-1,", SampleKind.ANALOG, 10, 4),
        ("x,g,5,,,yes", SampleKind.ANALOG, 10, -10),
        ("x,g,5,1e30,,", SampleKind.ANALOG, 1e30, None),
        ("x,g,5,,,", SampleKind.ANALOG, np.nan, None),
        ("x,g,5,,,", SampleKind.DOUBLE, CLOSED, 1),
        ("x,g,5,,,", SampleKind.DOUBLE, BAD, None),
        ("cb,g,5,,,", SampleKind.SINGLE, 1, CLOSED),
        ("cb,g,5,,,true", SampleKind.SINGLE, 1, OPEN),
        ("cb,g,5,,,1", SampleKind.DOUBLE, OPEN, CLOSED),
        ("cb,g,5,,,1", SampleKind.DOUBLE, BAD, BAD),
        ("cb,g,5,,,", SampleKind.ANALOG, 2, None),
    ],
)
def test_values_are_converted(row, kind, value, expected):
    station = Station([row], "sensor_id,gateway_id,address,scale,offset,invert")
    station.send_sample(5, value, flags=IS_POLLED, kind=kind)
    assert station.get_value(row.split(",")[0]) == expected


def test_one_address_can_feed_several_gateways_and_others_are_counted():
    station = Station(["cb-a,g,1", "cb-b,other,1"])
    station.send_snapshot({BREAKER: OPEN, 0: 1, 9: 1})
    assert station.get_value("cb-a") == station.get_value("cb-b") == OPEN
    assert station.points.outcome_counts[UNMAPPED] == 2


@settings(deadline=None, derandomize=True, max_examples=300)
@given(
    st.sampled_from([None, 0, 0.2, 2.5, 10, 3600, -0.5, -3600]),
    st.lists(st.sampled_from(["operate", "poll", "overtaken poll", "outage", "wait"]), max_size=12),
)
def test_a_trusted_position_is_the_true_one_for_any_clock_error(age_s, steps):
    station, position = Station(), CLOSED
    for step in steps:
        station.wait(0.01 if step != "wait" else 1.5)
        earlier = position
        position = OPEN + CLOSED - position if step not in ("poll", "wait") else position
        if step == "poll":
            station.send_snapshot({BREAKER: position})
        elif step == "outage":  # The event is lost.
            station.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
        elif step == "overtaken poll":
            station.points.begin_snapshot(1)
            station.send_sample(BREAKER, position, age_s)
            station.send_sample(BREAKER, earlier, flags=IS_POLLED)
        elif step == "operate":
            station.send_sample(BREAKER, position, age_s)
        assert station.get_value("cb") in (None, position)
        assert step != "poll" or station.get_value("cb") == position


def test_timed_events_with_a_steady_delay_replace_polls_on_a_link_that_is_never_silent():
    """The polls have the changes within the deadband, so nothing proves the queue empty."""
    station = Station()
    for step in range(1, 1400):
        station.wait(0.1)
        if step % 20 == 0:
            station.send_snapshot({BREAKER: CLOSED, POWER: step - 0.5}, is_drained=False)
        station.send_sample(POWER, step, age_s=0.5)
        assert step < 1300 or station.get_value("p") == step


def test_buffered_analog_values_that_are_1_s_apart_leave_no_unknown_time():
    station = Station()
    times_us = [station.send_sample(POWER, 60 + step, age_s=50 - step) for step in range(10)]
    assert not [item for item in station.list_readings("p") if item.quality and item.time_us < times_us[-1]]


def test_a_buffered_analog_value_keeps_its_end_once_it_has_been_flushed():
    station = Station()
    for step in range(10):
        station.send_sample(POWER, 60 + step, age_s=50 - step)
        history = sorted(station.list_readings("p"))[:-1]
        assert history[-1].quality == Quality.QUESTIONABLE
        assert history[-1].time_us - history[-2].time_us <= 3_000_000


def send_noise(station, generator, age_s):
    """Send 10 events a second, and polls that are fresher. Return each event's value, and the present one after it."""
    values = []
    for step in range(300):
        station.wait(0.1)
        if step % 20 == 0:
            station.send_snapshot({BREAKER: CLOSED, POWER: generator.gauss(50, 0.5)}, is_drained=False)
        station.send_sample(POWER, value := generator.gauss(50, 0.5), age_s)
        values.append((value, station.get_value("p")))
    station.send_snapshot({BREAKER: CLOSED, POWER: 50}, is_drained=False)
    return values


@pytest.mark.parametrize("age_s", [None, 0.5, 2], ids=["D612", "D652", "D652-later"])
def test_noise_on_a_link_that_is_never_silent_voids_no_polled_value(age_s):
    station = Station()
    values = send_noise(station, random.Random(1), age_s)
    assert sum(present is None for _, present in values[40:]) <= 3  # An outlier voids it until the next poll.
    readings = station.list_readings("p")
    assert {value for value, _ in values} <= {item.value for item in readings}
    assert len({item.time_us for item in readings}) == len(readings)
    if age_s is None:
        assert not {value for value, _ in values} & {item.value for item in readings if not item.quality}


@pytest.mark.parametrize("age_s", [None, 2])
@pytest.mark.parametrize(("value", "quality", "wait_s"), [(60, 0, 0), (0, 0, 0), (50.1, 1, 0), (50.1, 0, 2.5)])
def test_a_polled_value_outlasts_only_noise_and_only_until_the_next_poll_is_due(age_s, value, quality, wait_s):
    station = Station()
    send_noise(station, random.Random(1), age_s)
    station.send_sample(POWER, value, age_s, quality)
    station.wait(wait_s)
    assert station.get_value("p") is None


def test_events_with_tags_in_whole_seconds_follow_each_other_across_a_poll_that_is_not_stored():
    station, generator = Station(), random.Random(1)
    for step in range(300):
        station.wait(0.1)
        if step % 23 == 0:
            station.send_snapshot({BREAKER: CLOSED, POWER: generator.gauss(50, 0.1)}, is_drained=False)
        station.send_sample(POWER, value := generator.gauss(50, 0.5), (station.now_us + 1000) % 10**6 / 1e6)
        assert step < 40 or station.get_value("p") == value


def test_a_poll_that_differs_by_more_than_noise_replaces_a_recent_event():
    station = Station()
    send_noise(station, random.Random(1), 0.5)
    station.send_snapshot({BREAKER: CLOSED, POWER: 60}, is_drained=False)
    assert station.get_value("p") == 60
