"""The configuration file and the point list."""

import pytest

from gridtwin.connectors.config import C37118Device, Dnp3Device, Iec104Device, load_gateway_config
from gridtwin.connectors.point_list import parse_point_list
from gridtwin.connectors.samples import create_key
from gridtwin.errors import InvalidInputError

DEVICE = '[[devices]]\nname = "a"\nprotocol = "iec104"\nhost = "h"\n'
DEVICES = [
    Iec104Device(name="a", host="h", station=7),
    Dnp3Device(name="b", host="h"),
    C37118Device(name="c", host="h"),
]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "devices"),
        (DEVICE * 2, "several devices have this name"),
        (DEVICE.replace("iec104", "iccp"), "iccp"),
        (DEVICE + "master_address = 3", "master_address"),
        (DEVICE + "timeout_s = 10", "timeout_s"),
        (DEVICE + "poll_interval_s = nan", "poll_interval_s"),
        (DEVICE + 'time_zone = "Europe/Nowhere"', "device 'a': time_zone='Europe/Nowhere' is unknown"),
        (DEVICE + 'tls = { ca_certificate = "absent.pem" }', "absent.pem"),
    ],
)
def test_an_invalid_configuration_is_refused(tmp_path, text, message):
    (tmp_path / "gateway.toml").write_text(text)
    with pytest.raises(InvalidInputError, match=message):
        load_gateway_config(tmp_path / "gateway.toml")


def test_a_sensor_file_from_a_spreadsheet_is_a_point_list():
    rows = ["Sensor ID;Gateway ID;kind;Device;Station;Address;Scale;Inversion", "x;g1;breaker;A;2;5;;TRUE"]
    rows += ["unread;g2;breaker;;;;;", "y;g3;p_flow_mw;a;;9;0,5;"]
    point_list = parse_point_list("\r\n".join(rows).encode("utf-8-sig"), DEVICES)
    assert point_list.gateway_ids == ["g1", "g3"]
    assert point_list.key.tolist() == [create_key(2, 5), create_key(7, 9)]
    assert (point_list.scale.tolist(), point_list.is_inverted.tolist()) == ([1, 0.5], [True, False])


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("y,g,z,,1,,", "device='z'"),
        ("y,g,,,1,,", "device=''"),
        ("y,g,a,,16777216,,", "information object address"),
        ("y,g,b,,12,,", "analog:INDEX"),
        ("y,g,b,2,analog:1,,", "the station of its device"),
        ("y,g,c,,phasor:V,,", "magnitude:NAME"),
        ("y,g,a,65535,1,,", "station='65535'"),
        ("y,g,a,,1,0,", "scale='0'"),
        ("y,g,a,,1,,maybe", "invert='maybe'"),
        ("x,g,a,,2,,", "one row with an address for each sensor"),
    ],
)
def test_an_invalid_row_is_named(row, message):
    content = f"sensor_id,gateway_id,device,station,address,scale,invert\nx,g,a,,1,,\n{row}\n".encode()
    with pytest.raises(InvalidInputError, match=f"row 3.*{message}"):
        parse_point_list(content, DEVICES)
