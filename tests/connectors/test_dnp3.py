"""The DNP3 session, on fragments that are written by hand."""

import contextlib
import struct

import pytest
from dnp3.datalink.builder import build_confirmed_user_data, build_request_link_status, build_unconfirmed_user_data
from dnp3.datalink.parser import FrameParser
from hypothesis import given, settings
from hypothesis import strategies as st

from gridtwin.connectors.config import Dnp3Device
from gridtwin.connectors.samples import DeviceError
from gridtwin.model.sensors import Quality
from tests.connectors.harness import BAD, CLOSED, INTERMEDIATE, OPEN, Connection

READ_EVENTS = bytes.fromhex("01 3c0206 3c0306 3c0406")
READ_ALL = READ_EVENTS + bytes.fromhex("3c0106")
ENABLE_UNSOLICITED, CLEAR_RESTART = b"\x14" + READ_EVENTS[1:], bytes.fromhex("02 500100 0707 00")
CONFIRMATION = b"\0"
NEED_TIME, RESTART, OVERFLOW = 0x10, 0x80, 0x800
IS_CLOSED, HAS_OPENED = bytes.fromhex("030200 0000 81"), bytes.fromhex("040117 01 00 41")


class Outstation(Connection):
    def __init__(self, **options):
        rows = ["cb,g,double:0", "cb-single,g,binary:1", "p,g,analog:300"]
        super().__init__(Dnp3Device(name="d", host="h", **{"use_unsolicited": False, **options}), rows)
        self.sequence = 0
        assert self.list_requests(self.take_output()) == [READ_ALL]

    def list_requests(self, output):
        return [frame.user_data[2:] for frame in FrameParser().feed(output)]

    def send_fragment(self, fragment):
        return self.list_requests(
            self.receive_data(build_unconfirmed_user_data(3, 1, False, b"\xc0" + fragment).to_bytes())
        )

    def respond(self, objects=b"", indications=0, control=0xC0):
        self.sequence += 1
        return self.send_fragment(struct.pack("<BBH", control | (self.sequence - 1) % 16, 0x81, indications) + objects)

    def wait(self, duration_s):
        return self.list_requests(self.advance_time(duration_s))

    def encode_time(self, age_ms=0):
        return (self.now_us // 1000 - age_ms).to_bytes(6, "little")


@pytest.fixture
def outstation():
    outstation = Outstation()
    outstation.respond(IS_CLOSED)
    assert outstation.wait(0.5) == [READ_EVENTS]
    return outstation


def test_an_overflow_voids_the_points_until_an_integrity_poll(outstation):
    assert outstation.respond(HAS_OPENED, OVERFLOW, 0xE0) == [CONFIRMATION, READ_ALL]
    assert outstation.get_value("cb") is None
    outstation.respond(IS_CLOSED)
    assert outstation.get_value("cb") == CLOSED


def test_an_overflow_bit_that_never_clears_causes_no_loop(outstation):
    requests = outstation.respond(b"", OVERFLOW)
    for _ in range(4):
        assert requests == [READ_ALL]
        assert outstation.respond(IS_CLOSED, OVERFLOW) == []
        assert outstation.get_value("cb") == CLOSED
        requests = outstation.wait(0.5)


def test_a_restart_on_an_open_connection_voids_the_points_and_is_cleared():
    outstation = Outstation(use_unsolicited=True)
    assert outstation.respond(IS_CLOSED) == [ENABLE_UNSOLICITED]
    outstation.respond()
    assert outstation.wait(0.5) == [READ_EVENTS]
    assert outstation.respond(b"", RESTART) == [CLEAR_RESTART]
    assert outstation.get_value("cb") is None
    assert outstation.respond() == [READ_ALL]
    assert outstation.respond(IS_CLOSED) == [ENABLE_UNSOLICITED]
    assert outstation.get_value("cb") == CLOSED


def test_static_values_are_stamped_on_receipt_and_events_keep_their_time(outstation):
    assert outstation.get_newest("cb").time_us == outstation.now_us - 500_000
    time_us = outstation.now_us - 30_000
    outstation.respond(bytes.fromhex("200728 0100 2c01 01") + struct.pack("<f", 2.5) + outstation.encode_time(30))
    assert outstation.get_newest("p") == (time_us, 2.5, 0)


@pytest.mark.parametrize("variation", [1, 2, None])
def test_a_relative_time_needs_a_synchronized_common_time(outstation, variation):
    common_time = bytes([51, variation, 7, 1]) + outstation.encode_time(100) if variation else b""
    time_us = outstation.now_us - 60_000
    outstation.respond(common_time + bytes.fromhex("040317 01 00 41 2800"))
    expected = (time_us, OPEN, 0) if variation == 1 else (outstation.now_us, OPEN, Quality.CLOCK_UNSYNCHRONIZED)
    assert outstation.get_newest("cb") == expected


@pytest.mark.parametrize("position", [INTERMEDIATE, OPEN, CLOSED, BAD])
@pytest.mark.parametrize(("flags", "quality"), [(1, 0), (0, 1), (3, 1), (5, 8), (9, 4), (0x11, 4), (0x21, 2)])
def test_the_state_bits_are_no_quality_flags(position, flags, quality):
    outstation = Outstation()
    outstation.respond(bytes([3, 2, 0, 0, 0, position << 6 | flags, 1, 2, 0, 1, 1, position >> 1 << 7 | flags]))
    assert outstation.get_newest("cb")[1:] == (position, quality)
    assert outstation.get_newest("cb-single")[1:] == (CLOSED if position >> 1 else OPEN, quality)


@pytest.mark.parametrize(
    ("variation", "data", "expected"),
    [
        (1, struct.pack("<Bi", 1, -70_000), (-70_000, 0)),
        (2, struct.pack("<Bh", 0x21, 32767), (32767, Quality.OUT_OF_RANGE)),
        (3, struct.pack("<i", 5), (5, 0)),
        (4, struct.pack("<h", -5), (-5, 0)),
        (5, struct.pack("<Bf", 0x41, 1.5), (1.5, Quality.QUESTIONABLE)),
        (6, struct.pack("<Bd", 1, -0.1), (-0.1, 0)),
    ],
)
def test_each_variation_is_decoded(variation, data, expected):
    outstation = Outstation()
    packed_and_counter = bytes.fromhex("010100 0002 02  030100 0001 09  140600 0000 0100")
    outstation.respond(packed_and_counter + bytes([30, variation]) + bytes.fromhex("01 2c01 2c01") + data)
    assert outstation.get_newest("p")[1:] == expected
    assert (outstation.get_value("cb"), outstation.get_value("cb-single")) == (OPEN, CLOSED)
    assert outstation.session.skipped_count == 1


def test_a_repeated_unsolicited_response_is_confirmed_and_not_applied(outstation):
    fragment = bytes.fromhex("f5 82 0000") + HAS_OPENED
    assert outstation.send_fragment(fragment) == [CONFIRMATION]
    outstation.respond(HAS_OPENED[:-1] + b"\x81")
    assert outstation.send_fragment(fragment) == [CONFIRMATION]
    assert [reading.value for reading in outstation.list_readings("cb")] == [CLOSED, OPEN, CLOSED]


def test_announced_events_are_read_at_once_but_a_stuck_announcement_causes_no_loop(outstation):
    assert outstation.respond(HAS_OPENED, 0x02) == [READ_EVENTS]
    assert outstation.respond(b"", 0x02) == []


def test_events_without_a_time_do_not_count_while_more_are_announced():
    outstation = Outstation()
    assert outstation.respond(IS_CLOSED, 0x02) == [READ_EVENTS]
    confirmed_us = outstation.session.confirmed_us
    outstation.respond(HAS_OPENED, 0x02)
    assert outstation.get_newest("cb")[1:] == (OPEN, Quality.CLOCK_UNSYNCHRONIZED)
    assert outstation.session.confirmed_us == confirmed_us


def test_the_times_of_an_outstation_that_needs_the_time_are_not_used(outstation):
    outstation.respond(bytes.fromhex("040217 01 00 41") + outstation.encode_time(30_000), NEED_TIME)
    assert outstation.list_readings("cb")[1:] == [(outstation.now_us, OPEN, 0)]


def test_an_unknown_object_among_events_is_a_loss(outstation):
    assert outstation.respond(bytes.fromhex("630117 01 00 00") + HAS_OPENED) == [READ_ALL]
    assert outstation.get_value("cb") is None


def test_a_missing_fragment_or_a_silent_outstation_ends_the_session(outstation):
    assert outstation.respond(control=0xA0) == [CONFIRMATION]
    outstation.sequence += 1
    with pytest.raises(DeviceError, match="sequence number"):
        outstation.respond(control=0x40)
    with pytest.raises(DeviceError, match="has not answered"):
        outstation.wait(2)


@pytest.mark.parametrize("index", [0, 2, 5, 9, 12, 27, 28, -1])
def test_a_frame_with_any_wrong_byte_ends_the_session(outstation, index):
    segment = bytes.fromhex("c0 c1 81 0000") + HAS_OPENED * 3
    frame = bytearray(build_unconfirmed_user_data(3, 1, False, segment).to_bytes())
    frame[index] ^= 0x10
    with pytest.raises(DeviceError, match="link frame"):
        outstation.receive_data(bytes(frame))
    assert outstation.get_value("cb") == CLOSED


def test_link_requests_are_answered_and_other_addresses_are_ignored(outstation):
    segment = bytes.fromhex("c0 c1 81 0000") + HAS_OPENED
    assert outstation.receive_data(build_unconfirmed_user_data(3, 2, False, segment).to_bytes()) == b""
    assert outstation.get_value("cb") == CLOSED
    assert outstation.receive_data(build_request_link_status(3, 1, False).to_bytes())[3] == 0x8B
    frame = build_confirmed_user_data(destination=3, source=1, dir_from_master=False, fcb=True, user_data=segment)
    assert b"".join(outstation.receive_data(bytes([byte])) for byte in frame.to_bytes())[3] == 0x80
    assert outstation.get_value("cb") == OPEN


HEADERS = st.tuples(
    st.sampled_from([0, 1, 2, 3, 4, 30, 32, 51, 60, 70, 110]),
    st.integers(0, 8),
    st.sampled_from([0, 1, 2, 3, 6, 7, 8, 9, 0x17, 0x28, 0x39, 0x5B]),
    st.integers(0, 3),
).map(bytes)


@settings(deadline=None, derandomize=True, max_examples=1000)
@given(
    st.one_of(st.binary(max_size=4), st.binary(min_size=2, max_size=2).map(b"\xe0\x81".__add__)),
    st.lists(st.tuples(HEADERS, st.binary(max_size=20)).map(b"".join), max_size=3),
)
def test_any_input_gives_only_a_device_error_and_no_other_request(header, blocks):
    outstation = Outstation(use_unsolicited=True)
    with contextlib.suppress(DeviceError):
        requests = outstation.send_fragment(header + b"".join(blocks))
        assert set(requests) <= {CONFIRMATION, READ_ALL, READ_EVENTS, ENABLE_UNSOLICITED, CLEAR_RESTART}
