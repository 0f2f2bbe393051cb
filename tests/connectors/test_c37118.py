"""The IEEE C37.118.2 session, on frames of pyc37 and, for CFG-3, on frames that are written by hand."""

import contextlib
import math
import struct
from binascii import crc_hqx

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyc37.frame import CommonFrame, ConfigFrame2, DataFrame

from gridtwin.connectors.config import C37118Device
from gridtwin.connectors.rules import UNMAPPED
from gridtwin.connectors.samples import DeviceError
from gridtwin.model.sensors import Quality
from tests.connectors.harness import CLOSED, OPEN, START_US, Connection

ROWS = ["v,g,magnitude:V A", "angle,g,Angle: v a", "p,g,analog:P", "cb,g,digital:D1", "cb-unused,g,digital:D15"]
INTEGER_RECTANGULAR, INTEGER_POLAR, FLOAT_RECTANGULAR, FLOAT_POLAR = 0, 1, 14, 15
TIME_BASE = 1 << 20


def create_frame(frame_type, body, second=0, fraction=0):
    frame = struct.pack(">BBHHII", 0xAA, frame_type << 4 | 2, len(body) + 16, 1, second, fraction) + body
    return frame + crc_hqx(frame, 0xFFFF).to_bytes(2)


def create_configuration(data_format=FLOAT_POLAR, phasor_names=("V A", "I")):
    names, units = [*phasor_names, "P", *(f"D{bit}" for bit in range(16))], [(200_000, "v")] * 2
    formats = tuple(bool(data_format >> bit & 1) for bit in range(4))
    return ConfigFrame2(1, TIME_BASE, 1, "S", 1, formats, 2, 1, 1, names, units, [(1, "rms")], [(0, 0xFF)], 50, 1, 50)


class Pmu(Connection):
    def __init__(self, data_format=FLOAT_POLAR):
        super().__init__(C37118Device(name="d", host="h"), ROWS)
        self.configuration = create_configuration(data_format)
        assert get_command(self.take_output()) == "cfg2"
        assert get_command(self.receive_data(self.configuration.convert2bytes())) == "start"

    def create_data(self, phasor=(100.0, 0.5), status=0, word=2, time_us=None, time_quality=0):
        frame = DataFrame(1, status, [phasor, (1, 0)], 0, 0, [7], [word], self.configuration).convert2bytes()
        second, fraction = divmod(time_us or self.now_us, 10**6)
        return create_frame(0, frame[14:-2], second, time_quality << 24 | fraction * TIME_BASE // 10**6)


def get_command(data):
    return CommonFrame.convert2frame(data).get_command()


@pytest.mark.parametrize(
    ("data_format", "phasor", "magnitude", "angle_deg"),
    [
        (FLOAT_POLAR, (100.0, -0.5), 100, math.degrees(-0.5)),
        (FLOAT_RECTANGULAR, (-3.0, 4.0), 5, 126.8699),
        (INTEGER_POLAR, (60_000, -5000), 120_000, math.degrees(-0.5)),
        (INTEGER_RECTANGULAR, (3000, 4000), 10_000, 53.1301),
        (INTEGER_RECTANGULAR, (-32768, 4000), None, None),
        (FLOAT_RECTANGULAR, (math.nan, 4.0), None, None),
        (FLOAT_POLAR, (0.0, 0.0), 0, None),
    ],
)
def test_the_scale_applies_only_to_integers_and_missing_values_are_invalid(data_format, phasor, magnitude, angle_deg):
    pmu = Pmu(data_format)
    pmu.receive_data(pmu.create_data(phasor))
    assert (pmu.get_value("v"), pmu.get_value("angle")) == pytest.approx((magnitude, angle_deg))
    assert [pmu.get_value(name) for name in ("p", "cb", "cb-unused")] == [7, CLOSED, None]
    assert pmu.points.outcome_counts[UNMAPPED] == 2 + 2 + 14  # The current, the frequency and its rate, the bits.


@pytest.mark.parametrize("fraction_us", [0, 250_000])
def test_the_fraction_is_divided_by_the_time_base_without_its_quality(fraction_us):
    pmu = Pmu()
    pmu.now_us += 1_300_000
    pmu.receive_data(pmu.create_data(time_us=START_US + 1_000_000 + fraction_us, time_quality=0x14))
    assert pmu.list_readings("v") == [(START_US + 1_000_000 + fraction_us, 100, 0)]


@pytest.mark.parametrize(
    ("status", "time_quality", "quality", "angle_quality"),
    [
        (0x4000, 0, 1, 1),
        (0x8000, 0, 32, 32),
        (0xC000, 0, 1, 1),
        (0x0200, 0, 4, 4),
        (0x2000, 0, 64, 64),
        (0x1000, 0, 64, 64),
        (0, 0xF, 64, 64),
        (0, 7, 0, 64),
        (0x0140, 0, 0, 64),
        (0x0010, 0, 0, 64),
        (0x08C3, 5, 0, 0),
    ],
)
def test_status_and_time_quality_become_flags(status, time_quality, quality, angle_quality):
    pmu = Pmu()
    pmu.receive_data(pmu.create_data(status=status, time_quality=time_quality))
    assert [pmu.get_newest(name).quality for name in ("v", "cb", "angle")] == [quality, quality, angle_quality]


@pytest.mark.parametrize("size", [1, 7, 10_000])
def test_frames_are_split_by_their_size(size):
    pmu = Pmu()
    frames = [pmu.create_data((float(index), 0.0), time_us=START_US + 1000 * index) for index in range(1, 6)]
    data = b"".join([*frames[:2], create_frame(1, b"header"), pmu.configuration.convert2bytes(), *frames[2:]])
    for start in range(0, len(data), size):
        pmu.receive_data(data[start : start + size])
    assert [reading.value for reading in pmu.list_readings("v")] == [1, 2, 3, 4, 5]


def test_no_frame_is_read_between_an_announced_change_and_the_new_configuration():
    pmu = Pmu()
    for status, names, expected in ((0x0400, ("I", "V A"), 1), (0, ("V A", "I"), 100)):
        count = len(pmu.list_readings("v"))
        assert get_command(pmu.receive_data(pmu.create_data(status=status) * 2)) == "cfg2"
        assert len(pmu.list_readings("v")) == count
        pmu.receive_data(create_configuration(phasor_names=names).convert2bytes())
        assert pmu.receive_data(pmu.create_data(status=status)) == b""
        assert pmu.get_value("v") == expected


def test_a_concentrator_that_repeats_a_frame_leaves_no_breaker_trusted():
    pmu = Pmu()
    frame = pmu.create_data(word=0)
    pmu.receive_data(frame)
    assert pmu.get_value("cb") == OPEN
    for _ in range(5):
        pmu.receive_data(frame)
        pmu.advance_time(0.5)
    assert [reading.quality for reading in pmu.list_readings("cb")] == [0, *[Quality.QUESTIONABLE] * 2]


def test_a_delayed_angle_keeps_its_time_after_an_unsynchronized_frame():
    pmu, angles = Pmu(), {}
    for index in range(40):
        pmu.now_us += 14_625  # With the harness's 1 ms, that is exact in TIME_BASE.
        time_us = START_US + 15_625 * (index - 20)
        angles[time_us] = math.degrees(index / 64)
        pmu.receive_data(pmu.create_data((100.0, index / 64), 0x2000 * (index == 5), time_us=time_us))
    del angles[START_US + 15_625 * (5 - 20)]
    assert {item.time_us: item.value for item in pmu.list_readings("angle") if not item.quality} == pytest.approx(
        angles
    )


def test_a_dead_bus_with_an_angle_sensor_is_not_frozen():
    pmu = Pmu()
    for index in range(40):
        pmu.advance_time(0.5)
        pmu.receive_data(pmu.create_data((100.0 + index, index / 64) if index < 26 else (0.0, 0.0)))
    assert [pmu.get_value(name) for name in ("v", "angle", "cb")] == [0, None, CLOSED]


@pytest.mark.parametrize("is_fragmented", [False, True])
def test_the_third_configuration_scales_and_rotates_once(is_fragmented):
    connection = Connection(C37118Device(name="d", host="h", configuration_frame=3), ROWS)
    assert get_command(connection.take_output()) == "cfg3"
    names, scales = b"\x03V A\x01P", struct.pack(">4xffff", 10, -math.pi / 2, 0.5, 1)
    body = (
        struct.pack(">IH2sH16x4H", TIME_BASE, 1, b"\x01S", 1, FLOAT_RECTANGULAR, 1, 1, 0) + names + scales + bytes(27)
    )
    for part in (
        (b"\0\1" + body[:9], b"\0\2" + body[9:20], b"\xff\xff" + body[20:]) if is_fragmented else (b"\0\0" + body,)
    ):
        connection.receive_data(create_frame(5, part))
    connection.receive_data(create_frame(0, struct.pack(">H5f", 0, -3, 4, 50, 0, 8), START_US // 10**6))
    assert [connection.get_value(name) for name in ("v", "angle", "p")] == pytest.approx([50, -143.1301, 5])


@pytest.mark.parametrize(
    ("corrupt", "message"),
    [
        (lambda frame: frame[:20] + b"\xff" + frame[21:], "checksum"),
        (lambda frame: frame[1:], "starts with"),
        (lambda frame: create_frame(0, frame[14:]), "by the configuration"),
        (lambda frame: create_frame(3, bytes(5) + b"\x01"), "ends after"),
    ],
)
def test_a_malformed_frame_ends_the_session_without_a_value(corrupt, message):
    pmu = Pmu()
    with pytest.raises(DeviceError, match=message):
        pmu.receive_data(corrupt(pmu.create_data()))
    assert pmu.list_readings("v") == []


@settings(deadline=None, derandomize=True, max_examples=1000)
@given(st.lists(st.tuples(st.integers(0, 400), st.integers(0, 255)), max_size=4), st.binary(min_size=30, max_size=30))
def test_any_input_gives_only_a_device_error_and_no_other_command(changes, data):
    pmu = Pmu()
    body = bytearray(pmu.configuration.convert2bytes()[14:-2])
    for index, value in changes:
        body[index % 32 if index % 2 else -index % 24 - 24] = value
    with contextlib.suppress(DeviceError):
        output = pmu.receive_data(create_frame(3, bytes(body)) + create_frame(0, data + b"\0\0", START_US // 10**6))
        assert not output or get_command(output) == "cfg2"
