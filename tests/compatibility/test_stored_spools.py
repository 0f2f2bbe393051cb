"""Spools that releases wrote, which every later version must deliver. Never rewrite an archive."""

import contextlib

import pytest

from gridtwin.client.spool import Spool
from gridtwin.errors import InvalidInputError
from gridtwin.model.sensors import Quality
from tests.compatibility.test_stored_cluster import extract_archive
from tests.ingest.harness import TIMEOUT_S, start_shard
from tests.ingest.test_clock_verdicts import simulate_reboot
from tests.telemetry.support import CLOSED, OPEN, get_wire_index

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"]


def read_sensors(directory):
    with contextlib.closing(Spool(directory, "gw-a")) as spool:
        return spool.sensors


@pytest.mark.parametrize("release", RELEASES)
async def test_every_spooled_reading_is_delivered(tmp_path, monkeypatch, release):
    """Releases before 0.4.0 have not recorded that the clock was slow at the last reading."""
    simulate_reboot(monkeypatch)
    extract_archive(f"spool-{release}.tar.xz", tmp_path)
    async with start_shard(tmp_path) as shard, shard.create_client(spool_directory=shard.spool_directory) as client:
        await client.drain(TIMEOUT_S)
    last_quality = Quality.CLOCK_UNSYNCHRONIZED if release >= "0.4.0" else 0
    assert dict(shard.read_readings("v")[["value", "quality"]].tolist()) == {1: 0, 2: 0, 3: 0, 4: last_quality}
    assert (OPEN, 0) in shard.read_readings("cb-change")[["value", "quality"]].tolist()


@pytest.mark.parametrize("release", RELEASES)
def test_the_first_start_protects_the_sensor_table(tmp_path, release):
    extract_archive(f"spool-{release}.tar.xz", tmp_path)
    path = tmp_path / "spool/gateway.json"
    expected = read_sensors(path.parent)
    path.write_bytes(path.read_bytes().replace(b'"p1"', b'"p0"', 1))
    assert read_sensors(path.parent) == expected
    assert expected.ids[0] == "p1"


def test_a_sensor_table_of_0_4_0_survives_any_single_damage(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)
    extract_archive("spool-0.4.0.tar.xz", tmp_path)
    path = tmp_path / "spool/gateway.json"
    data, expected = path.read_bytes(), read_sensors(path.parent)
    flipped = [data[:offset] + bytes([byte ^ 1]) + data[offset + 1 :] for offset, byte in enumerate(data)]
    for damaged in (*flipped, data[:-1], data + b"\n", data[:-100] + bytes(100)):
        path.write_bytes(damaged)
        assert read_sensors(path.parent) == expected
    path.write_bytes(data.replace(b'"p1"', b'"p0"', 1).replace(b'"p1"', b'"p5"', 1))
    with pytest.raises(InvalidInputError, match="checksum"):
        read_sensors(path.parent)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
async def test_a_stored_repetition_can_be_retracted(tmp_path, release):
    extract_archive(f"spool-{release}.tar.xz", tmp_path)
    async with start_shard(tmp_path) as shard, shard.create_client(spool_directory=shard.spool_directory) as client:
        (repetition,) = client._buffer.repetitions[get_wire_index("cb-change")]
        client.report("cb-change", "open", repetition.reading.event_time_us - 1000)
        await client.drain(TIMEOUT_S)
    readings = shard.read_readings("cb-change")
    assert readings[readings["is_conflict"]]["value"].tolist() == [OPEN, CLOSED]
