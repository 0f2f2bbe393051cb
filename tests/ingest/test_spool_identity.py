"""A damaged `gateway.json` never changes the sensor of a spooled reading."""

import contextlib
import json

import pytest

from gridtwin.client.spool import Spool
from gridtwin.errors import InvalidInputError
from gridtwin.protocol.gateway import SensorTable

SENSORS, FORMER_IDS = SensorTable(["v1", "", "b2"], [2], [2]), {1: "v3"}


@pytest.fixture
def identity_path(tmp_path):
    with contextlib.closing(Spool(tmp_path, "gw")) as spool:
        spool.save_sensors(SENSORS, FORMER_IDS)
    return tmp_path / "gateway.json"


def read_sensors(identity_path):
    with contextlib.closing(Spool(identity_path.parent, "gw")) as spool:
        return spool.sensors, spool.former_ids


def test_no_flipped_bit_changes_the_sensor_table(identity_path):
    data = identity_path.read_bytes()
    for bit_index in range(8 * len(data)):
        damaged = bytearray(data)
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        identity_path.write_bytes(damaged)
        assert read_sensors(identity_path) == (SENSORS, FORMER_IDS)


def test_a_file_with_two_damaged_copies_is_refused(identity_path):
    identity_path.write_bytes(identity_path.read_bytes().replace(b"v1", b"v0", 1).replace(b"v1", b"v5", 1))
    with pytest.raises(InvalidInputError, match="checksum"):
        read_sensors(identity_path)


def test_the_file_keeps_the_fields_of_earlier_releases(identity_path):
    document = json.loads(identity_path.read_bytes())
    identity_path.write_text(json.dumps({name: document[name] for name in ("format_version", "gateway_id", "sensors")}))
    assert read_sensors(identity_path) == (SENSORS, {})
