import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gridtwin.errors import UnavailableError
from gridtwin.model.frame import NO_AGE_US, Evidence, RejectionReason
from gridtwin.model.sensors import Readings
from gridtwin.telemetry.marks import MARK_INTERVAL_COUNT, add_mark, create_marks, is_distrusted
from gridtwin.telemetry.offline import build_frames
from tests.telemetry.support import (
    CLOSED,
    NOW_US,
    FrameView,
    build_view,
    create_payload,
    create_system,
    create_table,
    get_sensor,
    get_time_us,
    view_table,
)

SENSOR_IDS = {"gw-a": ["p1", "p2", "p3", "v", "cb-change"], "gw-b": ["p5", "cb-second"], "gw-far": ["cb-periodic"]}
TIMES_S = st.integers(-120, 10).map(lambda tenths: tenths / 10) | st.sampled_from([-3600.0, -40.0, -1.0, -1.01])


@st.composite
def draw_payload(draw):
    gateway_id = draw(st.sampled_from(sorted(SENSOR_IDS)))
    reading = st.tuples(
        st.sampled_from(SENSOR_IDS[gateway_id]),
        TIMES_S,
        st.sampled_from([1.0, 1.0, 2.0, 2.0, 0.0, 30.0]),
        st.sampled_from([0, 0, 0, 0, 0, 2, 128]),
    )
    claim = sorted(draw(st.tuples(TIMES_S, TIMES_S)))
    return create_payload(gateway_id, draw(st.lists(reading, max_size=12)), claim)


@settings(max_examples=300, deadline=None, derandomize=True, database=None)
@given(st.lists(draw_payload(), min_size=1, max_size=12), st.randoms(use_true_random=True))
def test_order_duplicates_and_earlier_requests_change_nothing(payloads, random):
    expected = build_view(*payloads).encode()
    shuffled = payloads + random.choices(payloads, k=len(payloads))
    random.shuffle(shuffled)
    table = create_table()
    for payload, as_of_s in zip(shuffled, sorted(random.uniform(-8, 0) for _ in shuffled), strict=True):
        table.add_entry(payload)
        if random.random() < 0.5:
            table.advance_time(get_time_us(as_of_s))
        else:
            table.build_frames([random.randrange(2)], get_time_us(as_of_s))
    assert view_table(table).encode() == expected
    assert view_table(create_table(shuffled, as_of_s=0)).encode() == expected


def test_a_gateway_that_is_slightly_fast_still_has_a_value_at_the_as_of_time():
    table = create_table()
    for step in range(10):
        now_s = step / 10
        table.add_entry(create_payload("gw-a", [("v", now_s + 0.2, step)], arrival_s=now_s, clock_lead_s=0.2))
        if step >= 2:
            assert view_table(table, now_s).get_quantity("v")["value"] == step - 2


def test_a_future_reading_never_becomes_fresh_even_if_it_is_sent_again():
    marked = create_payload("gw-a", [("v", 3, 1.0)], arrival_s=0)
    for payloads in ([marked], [marked, create_payload("gw-a", [("v", 3, 1.0)], arrival_s=3)]):
        view = build_view(*payloads, as_of_s=4)
        assert view.get_quantity("v")["sensor_count"] == 0
        assert view.excluded == {"v": RejectionReason.CLOCK_ERROR}


def test_resending_an_earlier_future_reading_changes_nothing():
    marked = create_payload("gw-a", [("v", 2, 1.0), ("v", 3, 1.0)], arrival_s=0)
    view = build_view(marked, create_payload("gw-a", [("v", 2, 1.0)], arrival_s=2), as_of_s=4)
    assert view.get_quantity("v")["sensor_count"] == 0
    assert view.excluded == {"v": RejectionReason.CLOCK_ERROR}


@pytest.mark.parametrize("later_times_s", [[9], [3600], [20, 40, 60, 80, 100, 10**7]])
@pytest.mark.parametrize("sensor_id", ["v", "cb-change"])
def test_resending_a_future_reading_changes_no_value_whatever_was_marked_after_it(sensor_id, later_times_s):
    payloads = [create_payload("gw-a", [(sensor_id, -4 if sensor_id == "cb-change" else 1, 1.0)], (-5, 4))]
    payloads += [create_payload("gw-a", [(sensor_id, time_s, 2.0)], arrival_s=0) for time_s in [3, *later_times_s]]
    for copies in ([], [create_payload("gw-a", [(sensor_id, 3, 2.0)], arrival_s=3)]):
        view = build_view(*payloads, *copies, as_of_s=4)
        assert view.get_quantity("v")["sensor_count"] == 0
        assert view.get_breaker("cb-change")["evidence"] != Evidence.FRESH
    good = create_payload("gw-a", [("v", 199, 1.0)], arrival_s=199)
    assert build_view(*payloads, good, as_of_s=200).get_quantity("v")["value"] == 1


@settings(max_examples=200, deadline=None, derandomize=True, database=None)
@given(st.lists(st.integers(1, 90), min_size=1, max_size=12), st.integers(1, 90), st.integers(0, 16))
def test_mark_intervals_never_forget_a_marked_time_and_are_exact_while_they_fit(times_s, time_s, age_s):
    intervals, as_of_s = create_marks(1)[0], time_s + age_s
    for marked_s in times_s:
        add_mark(intervals, get_time_us(marked_s), get_time_us(time_s))
    expected = any(time_s <= marked_s <= max(time_s + 5, as_of_s) for marked_s in times_s)
    actual = is_distrusted(intervals, get_time_us(time_s), get_time_us(as_of_s))
    assert actual == expected or (actual and len(times_s) > MARK_INTERVAL_COUNT)


def test_a_gateway_with_a_fast_clock_is_not_heard_and_does_not_raise_the_watermark():
    table = create_table([create_payload("gw-a", [("v", -1, 1.0)], (-2, -1), arrival_s=0, clock_lead_s=3600)])
    view = view_table(table)
    assert table.newest_event_time_us == 0
    assert view.get_quantity("v")["sensor_count"] == 0
    assert all((frame.gateway_age_us == NO_AGE_US).all() for frame in view.frames)


def test_a_future_reading_does_not_hide_later_good_ones():
    view = build_view(create_payload("gw-a", [("v", 3600, 9.0)], arrival_s=-2), create_payload("gw-a", [("v", -1, 1)]))
    assert view.get_quantity("v")["value"] == 1


def test_each_area_has_its_own_as_of_time():
    table = create_table()
    table.build_frames([0], NOW_US)
    assert len(table.build_frames([1], NOW_US - 50_000)) == 1
    with pytest.raises(UnavailableError, match="has passed"):
        table.build_frames([0], NOW_US - 1)


@pytest.mark.parametrize("as_of_us", [0, NOW_US])
def test_file_readings_keep_float64_and_have_no_gaps(as_of_us):
    rows = [("v", -1, 1.0123456789), ("v", 1, 2.0), ("cb-change", -3600, CLOSED), ("p1", -1, np.nan)]
    readings = Readings(
        np.array([get_sensor(row[0]) for row in rows], np.int32),
        np.array([as_of_us + row[1] * 10**6 for row in rows]),
        np.array([row[2] for row in rows]),
        np.zeros(len(rows), np.uint8),
    )
    view = FrameView(build_frames(create_system(), readings, as_of_us))
    breaker = view.get_breaker("cb-change")
    assert view.get_quantity("v")["value"] == 1.0123456789
    assert (breaker["evidence"], breaker["last_report_time_us"]) == (Evidence.FRESH, as_of_us - 3600 * 10**6)
    assert view.excluded == {"p1": RejectionReason.BAD_QUALITY}
