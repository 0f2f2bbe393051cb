"""No single damage of a spool's small file changes its content, and no failed write loses a reading."""

import contextlib
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from gridtwin.client.spool import Spool
from gridtwin.client.spool_files import BLOCK_SIZE, SECTOR_SIZE, read_spool_file, write_spool_file
from gridtwin.errors import InvalidInputError
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import create_batches
from gridtwin.protocol.gateway import SensorTable
from tests.ingest.harness import TIMEOUT_S, wait_until
from tests.telemetry.support import get_wire_index

DOCUMENT = {"ids": ["v1", 'a "checksum":"0123456789abcdef","size":1,"document":', "é"]}


def list_damaged_files(data):
    for offset in [offset for offset, byte in enumerate(data) if byte != ord(" ")] + [BLOCK_SIZE - 1]:
        for bit in range(8):
            yield data[:offset] + bytes([data[offset] ^ 1 << bit]) + data[offset + 1 :]
    for size in (SECTOR_SIZE, BLOCK_SIZE):
        for offset in range(0, len(data), size):
            yield data[:offset] + bytes(len(data[offset : offset + size])) + data[offset + size :]
    yield from (data[:-1], data[:BLOCK_SIZE], data + b"\n", b"\xef\xbb\xbf" + data, data.replace(b"\n", b"\r\n"))


def test_a_damaged_file_is_read_and_repaired(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)
    monkeypatch.setattr("gridtwin.client.spool_files.logger", logger := Mock())
    write_spool_file(path := tmp_path / "file.json", DOCUMENT)
    data = path.read_bytes()
    for count, damaged in enumerate(list_damaged_files(data), 1):
        path.write_bytes(damaged)
        assert read_spool_file(path, dict) == DOCUMENT
        assert (path.read_bytes(), logger.warning.call_count) == (data, count)


def test_a_file_is_read_although_it_cannot_be_repaired(tmp_path, monkeypatch):
    write_spool_file(path := tmp_path / "file.json", DOCUMENT)
    path.write_bytes(path.read_bytes()[:-20])
    monkeypatch.setattr("os.fsync", Mock(side_effect=OSError("the disk is full")))
    assert read_spool_file(path, dict) == DOCUMENT


def test_a_sensor_table_with_two_damaged_copies_is_refused(tmp_path):
    with contextlib.closing(Spool(tmp_path, "gw")) as spool:
        spool.save_sensors(SensorTable(["v1"], [], []))
    path = tmp_path / "gateway.json"
    path.write_bytes(path.read_bytes().replace(b"v1", b"v0"))
    with pytest.raises(InvalidInputError, match="checksum"):
        Spool(tmp_path, "gw")


async def replay_spool(shard):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        await client.drain(TIMEOUT_S)
    return shard.read_readings("v")[["value", "quality"]].tolist()


async def test_a_changed_digit_in_each_file_changes_no_reading(shard):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.disconnect()
        client.report("v", 1.0)
    paths = list(shard.spool_directory.glob("*.json"))
    assert {path.name for path in paths} >= {"addresses.json", "clock.json", "gateway.json"}
    for path in paths:
        prefix, separator, suffix = path.read_bytes().partition(b'"document":')
        assert msgspec.json.decode(path.read_bytes())["copy"]
        path.write_bytes(prefix + separator + suffix[:1000].replace(b"1", b"3") + suffix[1000:])
    assert await replay_spool(shard) == [(1, 0)]


@pytest.mark.parametrize("source", ["clock", "event time", "encoded"])
async def test_a_reading_with_numpy_times_survives_a_restart_in_an_outage(shard, source):
    def read_clock():
        return np.int64(get_system_time_us())

    options = {"clock": read_clock} if source == "clock" else {}
    async with shard.create_client(spool_directory=shard.spool_directory, **options) as client:
        client.disconnect()
        if source == "encoded":
            (batch,) = create_batches(get_wire_index("v"), read_clock(), 1.0)
            client.submit_encoded(batch.body, np.uint64(batch.base_time_us), read_clock())
        else:
            client.report("v", 1.0, None if source == "clock" else read_clock(), np.uint8(0))
    assert await replay_spool(shard) == [(1, 0)]


async def test_a_time_that_is_no_integer_is_refused(shard):
    with pytest.raises(InvalidInputError, match=r"clock\(\)=1.5"):
        shard.create_client(clock=lambda: 1.5)
    with pytest.raises(InvalidInputError, match=r"base_time_us=2.5"):
        shard.create_client(flush_interval_s=None).submit_encoded(b"", 2.5, 0)


@pytest.mark.parametrize("error", [OSError("the disk is full"), TypeError("a fault"), MemoryError()])
async def test_a_failed_write_is_repeated(shard, monkeypatch, error):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.disconnect()
        with monkeypatch.context() as patch:
            patch.setattr("zlib.crc32", compute_checksum := Mock(side_effect=error))
            client.report("v", 1.0)
            await wait_until(lambda: compute_checksum.called)
    assert await replay_spool(shard) == [(1, 0)]
