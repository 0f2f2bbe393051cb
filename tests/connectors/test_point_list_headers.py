"""A column that resembles an optional one of a point list is read or refused, never ignored."""

import pytest

from gridtwin.connectors.config import Iec104Device
from gridtwin.connectors.point_list import parse_point_list
from gridtwin.connectors.samples import STATION_SHIFT
from gridtwin.errors import InvalidInputError


def parse_row(header, values):
    content = f"sensor_id,gateway_id,address,{header}\np,g,1,{values}\n".encode()
    return parse_point_list(content, [Iec104Device(name="rtu", host="127.0.0.1")])


def test_common_synonyms_are_read():
    points = parse_row("scaling,asdu_address,unit,description", "0.5,7,MW,feeder")
    assert (points.scale[0], points.key[0] >> STATION_SHIFT) == (0.5, 7)


@pytest.mark.parametrize(
    ("header", "name"),
    [("scaling_factor", "scale"), ("is_inverted", "invert"), ("rtu_common_address", "station"), ("gain (MW)", "scale")],
)
def test_header_that_contains_a_synonym_is_refused(header, name):
    with pytest.raises(InvalidInputError, match=f"rename it to {name}"):
        parse_row(header, "1")
