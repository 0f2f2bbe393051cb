"""The event log keeps each event until its release, and returns no damaged one."""

import asyncio
import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from structlog.testing import capture_logs

from gridtwin.connectors import event_log
from gridtwin.connectors.event_log import EventLog
from gridtwin.connectors.samples import HAS_TIME, SAMPLES, DeviceError
from tests.ingest.harness import wait_until

RECORD_SIZE = 64


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(event_log, "CAPACITY", 16)
    return tmp_path / "gateway.events"


def add_events(log, values, device_id=7):
    for value in values:
        SAMPLES[0] = 1, 1000 + value, value, 0, 0, HAS_TIME
        log.add_events(device_id, 1, 2000 + value)


def load_values(path):
    return [value for _, count, _ in EventLog(path).load_events() for value in SAMPLES["value"][:count].tolist()]


def test_a_full_log_refuses_events_and_overwrites_only_released_ones(path):
    log = EventLog(path)
    add_events(log, range(16))
    with pytest.raises(DeviceError, match="is full"):
        add_events(log, [16])
    log.release_events(3)
    add_events(log, range(16, 19))
    assert load_values(path) == list(range(3, 19))


@pytest.mark.parametrize("record", [0, 1, 2])
def test_a_damaged_record_is_skipped_and_logged(path, record):
    add_events(EventLog(path), range(3))
    content = path.read_bytes()
    for offset in range(RECORD_SIZE * (1 + record), RECORD_SIZE * (2 + record)):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 0x40]) + content[offset + 1 :])
        with capture_logs() as logs:
            assert load_values(path) == [value for value in range(3) if value != record]
        assert [(item["event"], item["event_count"]) for item in logs] == [("event_log_damaged", 1)]


@pytest.mark.parametrize("header", [bytes(RECORD_SIZE), b"\xff" * RECORD_SIZE, b"\x01", bytes(8) + b"\x05"])
def test_a_damaged_header_loses_no_event(path, header):
    log = EventLog(path)
    add_events(log, range(3))
    log.release_events(2)
    add_events(log, range(3, 6))
    path.write_bytes(header + path.read_bytes()[len(header) :])
    assert load_values(path) == [2, 3, 4, 5]


def test_a_file_of_release_0_5_0_opens_whole(path):
    add_events(EventLog(path), range(5))
    rows = np.fromfile(path, np.int64).reshape(-1, 8)
    rows[0], rows[1:, 5:] = [5, 2, 0, 0, 0, 0, 0, 0], 0
    rows.tofile(path)
    assert load_values(path) == load_values(path) == [2, 3, 4]


async def test_a_sync_does_not_wait_for_the_default_thread_pool(path):
    log, results, gate, loop = EventLog(path), [], threading.Event(), asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(1))
    blocker, task = loop.run_in_executor(None, gate.wait), asyncio.create_task(log.sync_on_request())
    try:
        add_events(log, [1])
        log.call_when_synced(7, results.append)
        await wait_until(lambda: results == [None])
    finally:
        gate.set()
        task.cancel()
        await blocker


async def test_a_failed_sync_also_fails_the_devices_that_had_not_requested_it(path, monkeypatch):
    """The kernel reports a write error once, and then takes the page for written."""
    log, results, errors = EventLog(path), [], [error := OSError(errno.EIO, "I/O error")]

    def sync_file(_):
        if errors:
            raise errors.pop()

    monkeypatch.setattr(os, "fdatasync", sync_file)
    task = asyncio.create_task(log.sync_on_request())
    for device_id in (7, 8):
        add_events(log, [device_id], device_id)
    for count, device_id in enumerate((7, 8), 1):
        log.call_when_synced(device_id, results.append)
        await wait_until(lambda count=count: len(results) == count)
    task.cancel()
    assert results == [error, error]
