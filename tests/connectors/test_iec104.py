"""The IEC 60870-5-104 session, on frames that are written by hand."""

import contextlib
import struct

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gridtwin.connectors.config import Iec104Device
from gridtwin.connectors.iec104 import Iec104Session
from gridtwin.connectors.samples import ALL_STATIONS, DeviceError
from gridtwin.model.sensors import Quality
from gridtwin.model.times import parse_time
from tests.connectors.harness import BAD, CLOSED, INTERMEDIATE, OPEN, START_US, Connection

TEST_ACTIVATION, TEST_CONFIRMATION = bytes.fromhex("680443000000"), bytes.fromhex("680483000000")
INTERROGATION = bytes.fromhex("6401 0600 0100 000000 14")


class Rtu(Connection):
    def __init__(self, rows=("cb,g,1,", "p,g,2,", "q,g,3,"), now_us=START_US, **options):
        super().__init__(
            Iec104Device(name="d", host="h", **options), rows, "sensor_id,gateway_id,address,station", now_us
        )
        self.sequence = self.acknowledgement = 0
        self.has_first_request = True
        assert self.take_output() == bytes.fromhex("680407000000")
        assert self.receive_data(bytes.fromhex("68040b000000"))[6:] == INTERROGATION

    def reconnect(self):
        self.points.declare_loss(ALL_STATIONS, Quality.COMMUNICATION_LOST, 0)
        self.session = Iec104Session(Iec104Device(name="d", host="h"), self.points.stations, self.points, self.now_us)
        self.sequence = self.acknowledgement = 0
        assert INTERROGATION in self.receive_data(bytes.fromhex("68040b000000"))

    def create_frame(self, type_id, element, address=1, cause=20, station=1, qualifier=1):
        asdu = struct.pack("<BBBBH", type_id, qualifier, cause, 0, station) + address.to_bytes(3, "little") + element
        self.sequence += 1
        acknowledgement = max(self.acknowledgement, self.has_first_request)
        return struct.pack("<BBHH", 0x68, len(asdu) + 4, (self.sequence - 1) % 32768 << 1, acknowledgement << 1) + asdu

    def send_asdu(self, *arguments, **options):
        return self.receive_data(self.create_frame(*arguments, **options))

    def end_interrogation(self, station=1, cause=10):
        self.acknowledgement += 1
        return self.send_asdu(100, b"\x14", 0, cause, station)


def encode_time(text, is_summer_time=False):
    year, month, day, hour, minute, second = map(int, text.replace("-", " ").replace(":", " ").split())
    return struct.pack("<H5B", 1000 * second, minute, hour | is_summer_time << 7, day | 5 << 5, month, year - 2000)


@pytest.mark.parametrize(
    ("local", "is_summer_time", "utc"),
    [
        ("2027-01-08 13:00:07", False, "2027-01-08T12:00:07Z"),
        ("2027-07-08 14:00:07", False, "2027-07-08T12:00:07Z"),  # The device never sets the bit.
        ("2027-10-31 02:30:00", True, "2027-10-31T00:30:00Z"),
        ("2027-10-31 02:30:00", False, "2027-10-31T01:30:00Z"),
        ("2027-10-31 02:30:00", False, "2027-10-31T00:30:00Z"),
        ("2028-02-29 00:59:59", False, "2028-02-28T23:59:59Z"),
    ],
)
def test_local_times_are_converted(local, is_summer_time, utc):
    rtu = Rtu(now_us=parse_time(utc) - 1, time_zone="Europe/Berlin")
    rtu.send_asdu(31, b"\x01" + encode_time(local, is_summer_time), cause=3)
    assert rtu.list_readings("cb") == [(parse_time(utc), OPEN, 0)]


@pytest.mark.parametrize(
    "local", ["2027-03-28 02:30:00", "2027-02-30 00:00:00", "2027-13-01 00:00:00", "2027-01-08 13:128:00"]
)
def test_a_time_that_is_skipped_impossible_or_marked_invalid_is_flagged(local):
    rtu = Rtu(now_us=parse_time("2028-01-01T00:00:00Z"), time_zone="Europe/Berlin")
    rtu.send_asdu(31, b"\x01" + encode_time(local), cause=3)
    assert rtu.list_readings("cb") == [(rtu.now_us, OPEN, Quality.CLOCK_UNSYNCHRONIZED)]


def test_sequence_numbers_wrap_at_32768():
    rtu = Rtu()
    data = b"".join(rtu.create_frame(13, struct.pack("<fB", index, 0), 2) for index in range(70_000))
    for start in range(0, len(data), 65_521):
        output = rtu.receive_data(data[start : start + 65_521]) + rtu.advance_time(0)
    assert output == struct.pack("<BBHH", 0x68, 4, 1, 70_000 % 32768 << 1)
    assert [reading.value for reading in rtu.list_readings("p")] == list(range(70_000))


@pytest.mark.parametrize("position", [INTERMEDIATE, OPEN, CLOSED, BAD])
def test_a_double_point_keeps_its_four_states_and_has_no_overflow_flag(position):
    rtu = Rtu()
    rtu.send_asdu(3, bytes([position]))
    assert rtu.get_newest("cb")[1:] == (position, 0)


@pytest.mark.parametrize(("descriptor", "quality"), [(0x80, 1), (0x40, 2), (0x20, 4), (0x10, 2), (0x01, 16)])
def test_quality_flags_are_passed_on(descriptor, quality):
    rtu = Rtu()
    rtu.send_asdu(1, bytes([descriptor | 1]))
    rtu.send_asdu(11, struct.pack("<hB", -7, descriptor), 2)
    assert rtu.get_newest("cb")[1:] == (CLOSED, 0 if descriptor == 1 else quality)
    assert rtu.get_newest("p")[1:] == (-7, quality)


@pytest.mark.parametrize(
    ("type_id", "element", "cause", "expected"),
    [
        (5, b"\x7e\0", 20, (-2, 0)),
        (5, b"\x83\0", 20, (3, Quality.QUESTIONABLE)),
        (9, b"\x00\xc0\0", 20, (-0.5, 0)),
        (21, b"\x01\x40", 20, (0.5 + 2**-15, 0)),
        (13, struct.pack("<fB", 1.5, 0), 20 | 0x80, (1.5, Quality.TEST)),
        (13, struct.pack("<fB", float("inf"), 0), 20, (0, Quality.INVALID)),
        (14, struct.pack("<fB3x", 1.5, 0), 3, (1.5, Quality.CLOCK_UNSYNCHRONIZED)),
        (35, struct.pack("<hB", 300, 0) + encode_time("2027-01-08 12:00:00"), 3, (300, 0)),
    ],
)
def test_measured_values_are_decoded(type_id, element, cause, expected):
    rtu = Rtu()
    rtu.send_asdu(type_id, element, 2, cause)
    assert rtu.get_newest("p")[1:] == expected


def test_a_sequence_of_elements_has_consecutive_addresses_and_counters_are_skipped():
    rtu = Rtu()
    data = rtu.create_frame(15, bytes(5)) + rtu.create_frame(11, struct.pack("<hBhB", 1, 0, 2, 0), 2, qualifier=0x82)
    for index in range(len(data)):
        rtu.receive_data(data[index : index + 1])
    assert (rtu.get_value("p"), rtu.get_value("q"), rtu.session.skipped_count) == (1, 2, 1)


def test_the_end_of_initialization_voids_only_that_station_and_is_followed_by_an_interrogation():
    rtu = Rtu(["cb,g,1,1", "cb-2,g,1,2"])
    for station in (1, 2):
        rtu.send_asdu(3, b"\x02", station=station)
        rtu.end_interrogation(station)
    rtu.send_asdu(70, b"\0", 0, 4, 2)
    assert (rtu.get_value("cb"), rtu.get_value("cb-2")) == (CLOSED, None)
    assert INTERROGATION in rtu.advance_time(0.5)


@pytest.mark.parametrize(("rows", "station"), [(["cb,g,1,1"], 9), (["cb,g,1,1", "cb-2,g,1,2"], 0xFFFF)])
def test_the_end_of_initialization_of_the_whole_device_voids_its_points(rows, station):
    rtu = Rtu(rows)
    rtu.send_asdu(3, b"\x02")
    rtu.send_asdu(70, b"\0", 0, 4, station)
    assert rtu.get_value("cb") is None


@pytest.mark.parametrize(("is_answered", "expected"), [(False, None), (True, OPEN)])
def test_an_event_without_a_time_counts_only_after_a_silence_that_is_no_stall(is_answered, expected):
    rtu = Rtu()
    rtu.send_asdu(3, b"\x02")
    rtu.end_interrogation()
    assert TEST_ACTIVATION in rtu.advance_time(0.2) + rtu.advance_time(0.9)
    if is_answered:
        rtu.receive_data(TEST_CONFIRMATION)
    rtu.send_asdu(3, b"\x01", cause=3)
    assert rtu.get_value("cb") == expected


@pytest.mark.parametrize("cause", [2, 5, 20, 21])
def test_a_value_that_no_running_interrogation_has_requested_may_have_been_queued(cause):
    rtu = Rtu()
    rtu.send_asdu(3, b"\x01")
    rtu.end_interrogation()
    rtu.send_asdu(3, b"\x02", cause=cause)
    assert rtu.get_newest("cb")[1:] == (CLOSED, Quality.CLOCK_UNSYNCHRONIZED)


@pytest.mark.parametrize("is_refused", [True, False])
def test_a_station_that_refuses_or_ignores_an_interrogation_is_voided(is_refused):
    rtu = Rtu(poll_interval_s=0)
    rtu.send_asdu(3, b"\x02")
    assert INTERROGATION in rtu.end_interrogation()
    assert rtu.get_value("cb") == CLOSED
    if is_refused:
        rtu.end_interrogation(cause=0x40 | 46)
    for _ in range(0 if is_refused else 2):
        assert TEST_ACTIVATION in rtu.advance_time(1.1)
        rtu.receive_data(TEST_CONFIRMATION)
    assert rtu.get_value("cb") is None


def test_a_late_answer_does_not_pass_for_that_of_the_next_interrogation():
    """The device queues its answers behind its events, and has a backlog of 10 s."""
    rtu = Rtu()
    for step in range(50):
        output = rtu.advance_time(0.2) + rtu.send_asdu(13, struct.pack("<fB", step, 0), 2, cause=3)
        if TEST_ACTIVATION in output:
            rtu.receive_data(rtu.create_frame(13, struct.pack("<fB", step, 0), 3, cause=3) + TEST_CONFIRMATION)
    rtu.send_asdu(3, b"\x02")
    assert rtu.get_value("cb") is None
    output = rtu.end_interrogation()
    for _ in range(15):
        if TEST_ACTIVATION in (request := rtu.advance_time(0.2)):
            request += rtu.receive_data(TEST_CONFIRMATION)
        if INTERROGATION in (output := output + request):
            break
    rtu.send_asdu(3, b"\x01")
    assert INTERROGATION in output
    assert rtu.get_value("cb") == OPEN


def test_stations_that_ignore_their_interrogations_are_all_voided_within_5_s():
    stations = range(1, 8)
    rtu = Rtu([f"cb-{station},g,1,{station}" for station in stations])

    def answer_requests(output, live_stations):
        while output:
            frame, output = output[: 2 + output[1]], output[2 + output[1] :]
            if frame == TEST_ACTIVATION:
                output += rtu.receive_data(TEST_CONFIRMATION)
            elif len(frame) > 6 and frame[10] in live_stations:
                output += rtu.send_asdu(3, b"\x02", station=frame[10]) + rtu.end_interrogation(frame[10])
            elif len(frame) > 6:
                rtu.acknowledgement += 1
                output += rtu.receive_data(struct.pack("<BBHH", 0x68, 4, 1, rtu.acknowledgement << 1))

    def list_trusted_stations():
        return [station for station in stations if rtu.get_value(f"cb-{station}")]

    rtu.send_asdu(3, b"\x02")
    answer_requests(rtu.end_interrogation(), stations)
    assert list_trusted_stations() == list(stations)
    for live_stations, tick_count, expected in (([1, 7], 23, [1]), ([1, 7], 70, [1, 7]), ([1], 23, [1])):
        for _ in range(tick_count):
            answer_requests(rtu.advance_time(0.2), live_stations)
        assert list_trusted_stations() == expected


def test_data_does_not_replace_the_answer_to_a_test_frame():
    rtu = Rtu()
    assert rtu.receive_data(TEST_ACTIVATION) == TEST_CONFIRMATION
    assert rtu.advance_time(1) == TEST_ACTIVATION
    rtu.advance_time(1.9)
    rtu.send_asdu(3, b"\x02")
    with pytest.raises(DeviceError, match="TESTFR is unanswered"):
        rtu.advance_time(0.2)


def test_data_that_waited_through_a_pause_is_not_stamped_as_new():
    rtu = Rtu()
    rtu.now_us += 10_000_000
    with pytest.raises(DeviceError):
        rtu.send_asdu(3, b"\x02")
    assert rtu.list_readings("cb") == []


@pytest.mark.parametrize(
    ("frame", "message"),
    [
        ("690e 0000 0000 0301 1400 0100 010000 02", "starts with"),
        ("680e 0200 0000 0301 1400 0100 010000 02", r"N\(S\)=1"),
        ("680e 0000 0400 0301 1400 0100 010000 02", r"N\(R\)=2"),
        ("680e 0000 0000 0302 1400 0100 010000 02", "cannot have"),
        ("680f 0000 0000 0301 1400 0100 010000 0200", "cannot have"),
        ("6806 0000 0000 0301", "control field"),
        ("6804 1300 0000", "unexpected"),
    ],
)
def test_a_malformed_frame_ends_the_session_without_a_value(frame, message):
    rtu = Rtu()
    with pytest.raises(DeviceError, match=message):
        rtu.receive_data(bytes.fromhex(frame))
    assert rtu.list_readings("cb") == []


@settings(deadline=None, derandomize=True, max_examples=1000)
@given(st.integers(0, 127), st.integers(0, 255), st.integers(0, 255), st.binary(max_size=30), st.binary(max_size=20))
def test_any_input_gives_only_a_device_error_and_no_other_request(type_id, qualifier, cause, element, suffix):
    rtu = Rtu(poll_interval_s=0)
    with contextlib.suppress(DeviceError):
        rtu.session.receive_data(rtu.create_frame(type_id, element, 1, cause, 1, qualifier) + suffix, rtu.now_us)
    output = rtu.take_output()
    while output:
        assert output[6 : 2 + output[1]] in (b"", INTERROGATION)
        output = output[2 + output[1] :]


def test_a_busy_device_that_never_terminates_its_answers_is_interrogated_again():
    rtu, requests = Rtu(), b""
    rtu.acknowledgement += 1
    rtu.send_asdu(3, b"\x02")
    for step in range(50):
        output = rtu.advance_time(0.2) + rtu.send_asdu(13, struct.pack("<fB", step, 0), 2, cause=3)
        if TEST_ACTIVATION in output:
            rtu.receive_data(rtu.create_frame(13, struct.pack("<fB", step, 0), 3, cause=3) + TEST_CONFIRMATION)
        requests += output
    assert INTERROGATION in requests


@pytest.mark.parametrize("evidence", ["an early frame", "a backlog", "one request", "three requests"])
def test_an_answer_that_was_queued_for_an_earlier_connection_is_not_the_present_value(evidence):
    """D607. With the first two, another process has made the request."""
    rtu, earlier_count = Rtu(), 3 if evidence == "three requests" else 1
    if evidence == "a backlog":
        rtu.send_asdu(13, struct.pack("<fB", 1, 0), 2, cause=3)
    for _ in range(earlier_count if "request" in evidence else 0):
        rtu.reconnect()
    rtu.has_first_request = evidence != "an early frame"
    for _ in range(earlier_count):
        rtu.send_asdu(3, b"\x02")
        assert INTERROGATION in rtu.end_interrogation()
        assert rtu.get_value("cb") is None
    rtu.send_asdu(3, b"\x01")
    assert rtu.get_value("cb") == OPEN


def test_the_first_answer_after_a_reconnection_counts_if_none_was_outstanding():
    rtu = Rtu()
    rtu.end_interrogation()
    rtu.reconnect()
    rtu.send_asdu(3, b"\x01")
    assert rtu.get_value("cb") == OPEN


def send_events_until_interrogated(rtu):
    """The link is never silent, so nothing proves the queue empty."""
    for step in range(50):
        output = rtu.advance_time(0.1) + rtu.send_asdu(13, struct.pack("<fB", step, 0), 3, cause=3)
        if TEST_ACTIVATION in output:
            output += rtu.receive_data(
                rtu.create_frame(13, struct.pack("<fB", step, 0), 3, cause=3) + TEST_CONFIRMATION
            )
        if INTERROGATION in output:
            rtu.acknowledgement += 1
            return
    raise AssertionError("no interrogation was sent within 5 s")


@pytest.mark.parametrize("is_refused", [False, True])
def test_the_rest_of_an_answer_that_events_have_interrupted_is_not_the_present_value(is_refused):
    """D701. A device may refuse an interrogation while another one runs."""
    rtu = Rtu()
    rtu.acknowledgement = 1
    rtu.send_asdu(13, struct.pack("<fB", 1, 0), 2)
    send_events_until_interrogated(rtu)
    if is_refused:
        rtu.send_asdu(100, b"\x14", 0, 0x47)
        send_events_until_interrogated(rtu)
    rtu.send_asdu(3, b"\x02")
    rtu.send_asdu(100, b"\x14", 0, 10)
    assert rtu.get_value("cb") is None
    rtu.send_asdu(3, b"\x01")
    assert rtu.get_value("cb") == OPEN


def test_each_answer_of_a_busy_device_that_never_terminates_them_counts():
    rtu = Rtu()
    rtu.acknowledgement = 1
    for element, position in [(b"\x02", CLOSED), (b"\x01", OPEN)] * 2:
        rtu.send_asdu(13, struct.pack("<fB", 1, 0), 2)
        rtu.send_asdu(3, element)
        assert rtu.get_value("cb") == position
        send_events_until_interrogated(rtu)


def test_a_confirmation_ahead_of_a_backlog_does_not_make_its_answer_the_present_value():
    """D702. The backlog has an answer to another process's request."""
    rtu = Rtu()
    rtu.send_asdu(100, b"\x14", 0, 7)
    rtu.send_asdu(13, struct.pack("<fB", 1, 0), 2, cause=3)
    rtu.send_asdu(3, b"\x02")
    assert INTERROGATION in rtu.end_interrogation()
    assert rtu.get_value("cb") is None
    rtu.send_asdu(3, b"\x01")
    assert rtu.get_value("cb") == OPEN
