import asyncio
import errno
import os
import time
from types import SimpleNamespace

import numpy as np
import pytest

from gridtwin.client.gateway_addresses import AddressBook
from gridtwin.client.gateway_clock import GatewayClock
from gridtwin.client.gateway_clock_verdicts import ClockStamp
from gridtwin.client.gateway_delivery import Callbacks, Delivery
from gridtwin.client.gateway_link import Link
from gridtwin.client.spool import Spool
from gridtwin.client.spool_metadata import MetadataWriter
from gridtwin.client.spool_records import SpoolRecord
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.ingest.admission import MAX_PENDING_BYTES
from gridtwin.model.frame import Evidence
from gridtwin.model.sensors import Quality
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import MAX_READING_COUNT, READING_DTYPE, Batch, create_batches
from gridtwin.protocol.gateway import SensorTable
from gridtwin.runtime.config import Address
from tests.ingest.harness import TIMEOUT_S, wait_until
from tests.proxy import TcpProxy
from tests.telemetry.support import CLOSED, NOW_US, OPEN, get_wire_index


class CountingBacklog:
    """One reading of p1 per millisecond, four hours ago."""

    def __init__(self, reading_count):
        self.remaining_reading_count = reading_count
        self._start_us = get_system_time_us() - 4 * 3600 * 10**6

    def read_batch(self, max_reading_count):
        count = min(self.remaining_reading_count, max_reading_count, 5000)
        self.remaining_reading_count -= count
        numbers = self.remaining_reading_count + np.arange(count)
        return create_batches(get_wire_index("p1"), self._start_us + 1000 * numbers, numbers)[0] if count else None


async def get_connected_index(shard):
    await wait_until(lambda: shard.entries)
    return max(range(3), key=lambda index: shard.logs[index].append_count)


def has_position(shard, position):
    breaker = shard.build_view().get_breaker("cb-change")
    return (breaker["evidence"], breaker["position"]) == (Evidence.FRESH, position)


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (("p5", 1.0), "sensor_id='p5'"),
        (("v", float("nan")), "value=nan"),
        (("v", 1e300), "float32"),
        (("v", "closed"), "value='closed'"),
        (("cb-change", True), "value=True"),
        (("v", 1.0, 1.8e9), "event_time_us=1800000000.0"),
        (("v", 1.0, None, 999), "quality=999"),
    ],
)
async def test_an_invalid_reading_raises_and_loses_no_other(shard, arguments, cause):
    async with shard.create_client() as client:
        client.report("v", 1.5)
        with pytest.raises(InvalidInputError, match=cause):
            client.report(*arguments)
        await client.drain(TIMEOUT_S)
    readings = shard.read_readings("v")[["value", "quality"]].tolist()
    assert readings == [(1.5, Quality.GOOD), *[(0, Quality.INVALID)] * (arguments[0] == "v")]


@pytest.mark.parametrize("fault", ["stall", "failure", "stop"])
async def test_the_client_switches_replica(shard, fault):
    async with shard.create_client() as client:
        index = await get_connected_index(shard)
        shard.logs[index].is_stalled = fault == "stall"
        shard.logs[index].failure = "no peer is reachable" if fault == "failure" else None
        if fault == "stop":
            await shard.stop_node(index)
        client.report("v", 1.5)
        await wait_until(lambda: shard.read_values("v") == [1.5])


@pytest.mark.parametrize("unavailable_count", [1, 2])
async def test_the_retry_delay_of_an_unavailable_node_does_not_apply_to_its_peers(shard, unavailable_count):
    async with shard.create_client() as client:
        index = await get_connected_index(shard)
        logs = [shard.logs[(index + offset) % 3] for offset in range(unavailable_count)]
        for log in logs:
            log.failure, log.retry_after_s = "the disk is full", 10 * TIMEOUT_S
        client.report("v", 1.5)
        await client.drain(TIMEOUT_S)
    assert shard.read_values("v") == [1.5]


async def test_the_client_waits_for_the_retry_delay_when_every_replica_is_unavailable(shard):
    async with shard.create_client() as client:
        await get_connected_index(shard)
        initial_counts = {log: log.append_count for log in shard.logs[:3]}
        for log in shard.logs:
            log.failure, log.retry_after_s = "the disk is full", 10 * TIMEOUT_S
        client.report("v", 1.5)
        await wait_until(lambda: all(log.append_count > count for log, count in initial_counts.items()))
        await wait_until(lambda: client._delivery.live._get_retry_time_s() > time.monotonic() + TIMEOUT_S)


async def test_a_timeout_that_slow_nodes_have_lengthened_does_not_delay_leaving_a_silent_node(shard):
    async with shard.create_client() as client:
        index = await get_connected_index(shard)
        link = client._delivery.live.link
        link._timeout_s, link._peak_silence_s = 1e9, 0.0
        shard.logs[index].is_stalled = True
        client.report("v", 1.5)
        await wait_until(lambda: shard.read_values("v") == [1.5])


def test_a_silence_that_has_ended_lengthens_the_timeout_for_a_while():
    owner = SimpleNamespace(get_response_wait_s=lambda now_s: owner.wait_s, get_silence_s=lambda now_s: owner.wait_s)
    link = Link(
        owner, "live", AddressBook([Address("127.0.0.1", port) for port in (1, 2, 3)]), lambda address: None, 0.2
    )
    link.connection, link._timeout_s = object(), 3.0

    def needs_switch(now_s, wait_s):
        owner.wait_s = wait_s
        return link._needs_switch(now_s)

    assert needs_switch(100.0, 0.8)
    assert not needs_switch(100.1, 0.0)
    assert not needs_switch(101.0, 0.9)
    assert needs_switch(130.0, 0.9)


@pytest.mark.parametrize("is_waiting_for_credit", [False, True])
async def test_a_late_acknowledgement_from_an_earlier_replica_counts(shard, monkeypatch, is_waiting_for_credit):
    if is_waiting_for_credit:
        monkeypatch.setattr("gridtwin.client.gateway_channel.MAX_LIVE_AGE_S", 0.1)
        monkeypatch.setattr("gridtwin.ingest.admission.MAX_REPLAY_PENDING_BYTES", 0)
    for log in shard.logs:
        log.is_stalled = True
    acknowledged, now_us = [], get_system_time_us()
    client = shard.create_client(flush_interval_s=None, on_acknowledged=acknowledged.append)
    client.start()
    await client.wait_until_connected()
    client.submit_encoded(create_batches(get_wire_index("v"), now_us, 1.0)[0].body, now_us, now_us, "first")
    await wait_until(lambda: any(log.append_count for log in shard.logs))
    first_log = next(log for log in shard.logs if log.append_count)
    first_connection = client._delivery.live.link.connection
    await wait_until(lambda: client._delivery.live.link.connection is not first_connection)
    monkeypatch.setattr("gridtwin.client.gateway_link.Link._switch_replica", lambda *_: None)
    first_log.resume()
    await client.drain(TIMEOUT_S)
    for log in shard.logs:
        log.resume()
    await wait_until(lambda: not client._delivery.live.in_flight)
    assert [batch.token for batch in acknowledged] == ["first"]
    assert (client.unacknowledged_count, client.buffered_bytes, client._delivery.live.in_flight_bytes) == (0, 0, 0)


async def test_a_refused_batch_is_sent_again(shard):
    refusals = []
    async with shard.create_client(on_refused=lambda _, refusal: refusals.append(refusal)) as client:
        for log in shard.logs:
            log.extra_pending_bytes = MAX_PENDING_BYTES
        client.report("v", 1.5)
        await wait_until(lambda: len(refusals) > 2)
        for log in shard.logs:
            log.extra_pending_bytes = 0
        await client.drain(TIMEOUT_S)
    assert shard.read_values("v") == [1.5]


async def test_readings_survive_an_outage_and_a_restart_of_both_sides(shard):
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        for index in range(3):
            await shard.stop_node(index)
        client.report("v", 1.0)
        await wait_until(lambda: list(shard.spool_directory.glob("*.spool")))
        client.report("v", 2.0)
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        client.report("v", 3.0)
        await shard.start_node(1)
        await client.drain(TIMEOUT_S)
    assert shard.read_values("v") == [1, 2, 3]
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        await client.drain(TIMEOUT_S)
    assert shard.read_values("v") == [1, 2, 3]


async def test_the_present_state_is_sent_before_the_backlog(shard):
    acknowledged = []
    backlog = CountingBacklog(90_000)
    client = shard.create_client(flush_interval_s=None, backlog=backlog, on_acknowledged=acknowledged.append)
    now_us = get_system_time_us()
    client.submit_encoded(create_batches(get_wire_index("v"), now_us, 1.0)[0].body, now_us, now_us, "present")
    assert backlog.remaining_reading_count == 90_000
    client.start()
    await client.drain(TIMEOUT_S)
    assert acknowledged[0].token == "present"
    assert shard.read_values("p1") == list(range(90_000))


async def test_replay_continues_on_another_replica(shard):
    backlog = CountingBacklog(90_000)
    async with shard.create_client(backlog=backlog) as client:
        await wait_until(lambda: backlog.remaining_reading_count < 90_000)
        for index in range(3):
            await shard.stop_node(index)
        await shard.start_node(0)
        await client.drain(TIMEOUT_S)
    assert shard.read_values("p1") == list(range(90_000))


async def test_a_large_body_is_split(shard):
    acknowledged = []
    client = shard.create_client(flush_interval_s=None, on_acknowledged=acknowledged.append)
    client.start()
    now_us = get_system_time_us()
    body = b"".join(batch.body for batch in create_batches(get_wire_index("v"), [now_us] * 70_000, 1.0))
    client.submit_encoded(body, now_us, now_us + 10, "token")
    await client.drain(TIMEOUT_S)
    parts = sorted(acknowledged, key=lambda batch: batch.reported_from_us)
    assert [(part.reading_count, part.token) for part in parts] == [(MAX_READING_COUNT, "token"), (4464, "token")]
    assert parts[0].reported_until_us == parts[1].reported_from_us < parts[1].reported_until_us == now_us + 10


async def test_memory_is_bounded_without_a_spool(shard):
    client = shard.create_client(flush_interval_s=None, max_buffered_bytes=1000)
    client.submit_encoded(bytes(2000), get_system_time_us(), 0)
    with pytest.raises(UnavailableError, match="max_buffered_bytes=1000"):
        client.submit_encoded(b"", get_system_time_us(), 0)


async def test_a_gap_voids_on_change_positions_until_they_are_reported_again(shard):
    async with shard.create_client() as client:
        client.report("cb-change", "closed")
        await wait_until(lambda: has_position(shard, CLOSED))
        client.report_gap(get_system_time_us())
        await wait_until(lambda: shard.build_view().get_breaker("cb-change")["evidence"] == Evidence.SEQUENCE_GAP)
        client.report("cb-change", "open")
        await wait_until(lambda: has_position(shard, OPEN))


async def test_an_integrity_report_does_not_hide_a_change_that_is_reported_late(shard):
    async with shard.create_client() as client:
        client.report("cb-change", "closed")
        await asyncio.sleep(0.01)
        change_time_us = get_system_time_us()
        client.disconnect()
        client.start()
        await wait_until(lambda: (shard.read_readings("cb-change")["event_time_us"] > change_time_us).any())
        client.report("cb-change", "open", change_time_us)
        await client.drain(TIMEOUT_S)
        await wait_until(lambda: has_position(shard, OPEN))


async def test_an_old_position_is_never_repeated_as_current(shard):
    async with shard.create_client() as client:
        client.report("cb-change", "closed", get_system_time_us() - 3600 * 10**6)
        await client.drain(TIMEOUT_S)
        client.disconnect()
        client.start()
        await client.wait_until_connected()
        await client.drain(TIMEOUT_S)
    assert len(shard.read_values("cb-change")) == 1
    assert not has_position(shard, CLOSED)


async def test_a_spool_of_another_model_is_not_sent(shard):
    spool = Spool(shard.spool_directory, "gw-a")
    spool.save_sensors(SensorTable(["another"], [], []))
    spool.close()
    async with shard.create_client(spool_directory=shard.spool_directory) as client:
        with pytest.raises(InvalidInputError, match="another model"):
            await client.wait_until_connected()


def test_a_spool_has_one_user_and_one_gateway(tmp_path):
    spool = Spool(tmp_path, "gw-a")
    with pytest.raises(InvalidInputError, match="in use"):
        Spool(tmp_path, "gw-a")
    spool.close()
    with pytest.raises(InvalidInputError, match="gateway_id='gw-a'"):
        Spool(tmp_path, "gw-b")


def test_a_damaged_spool_yields_its_intact_batches_and_is_kept(tmp_path):
    spool = Spool(tmp_path, "gw-a")
    locations = spool.write_batches([SpoolRecord(Batch(bytes([number]) * 20, number)) for number in (1, 2, 3, 4)])
    spool.close()
    (path,) = tmp_path.glob("*.spool")
    data = bytearray(path.read_bytes()[:-5])
    data[locations[1].offset + 30] ^= 1
    path.write_bytes(data)
    spool = Spool(tmp_path, "gw-a")
    assert [batch and batch.base_time_us for batch in map(spool.read_batch, spool.recovered)] == [1, None, 3]
    for location in spool.recovered:
        spool.release_batch(location)
    spool.close()
    assert (len(list(tmp_path.glob("*.spool"))), len(list(tmp_path.glob("*.corrupt")))) == (0, 1)


@pytest.mark.parametrize("damage", ["size too large", "size of two records", "zeroed sector"])
def test_a_damaged_size_in_a_spool_hides_no_later_record(tmp_path, damage):
    spool = Spool(tmp_path, "gw-a")
    locations = spool.write_batches([SpoolRecord(Batch(bytes([1]) * 20, number)) for number in range(1, 31)])
    spool.close()
    (path,) = tmp_path.glob("*.spool")
    offset, size = locations[1].offset + 4, locations[1].size
    patch = {
        "size too large": (1 << 30).to_bytes(4, "little"),
        "size of two records": (2 * size - 4).to_bytes(4, "little"),
        "zeroed sector": bytes(512),
    }[damage]
    data = bytearray(path.read_bytes())
    data[offset : offset + len(patch)] = patch
    path.write_bytes(data)
    spool = Spool(tmp_path, "gw-a")
    batches = [batch for batch in map(spool.read_batch, spool.recovered) if batch]
    for location in spool.recovered:
        spool.release_batch(location)
    spool.close()
    assert [batch.base_time_us for batch in batches] == [1, *range(9 if damage == "zeroed sector" else 3, 31)]
    assert len(list(tmp_path.glob("*.corrupt"))) == 1


async def test_draining_does_not_wait_for_heartbeats(shard):
    async with shard.create_client() as client:
        for log in shard.logs:
            log.is_stalled = True
        await wait_until(lambda: client.unacknowledged_count)
        await client.drain(TIMEOUT_S)


async def test_a_change_with_a_future_time_ends_the_use_of_the_previous_position(shard):
    async with shard.create_client() as client:
        client.report("cb-change", "closed")
        await wait_until(lambda: has_position(shard, CLOSED))
        client.report("cb-change", "open", get_system_time_us() + 3600 * 10**6)
        await wait_until(lambda: shard.build_view().get_breaker("cb-change")["evidence"] == Evidence.BAD_QUALITY)


async def test_only_the_newest_batches_are_resent_after_leaving_a_slow_replica(shard, monkeypatch):
    monkeypatch.setattr("gridtwin.client.gateway_channel.MAX_LIVE_AGE_S", TIMEOUT_S)
    for log in shard.logs:
        log.is_stalled = True
    client = shard.create_client(flush_interval_s=None)
    client.start()
    await client.wait_until_connected()
    live, now_us = client._delivery.live, get_system_time_us()
    first_connection = live.link.connection
    for number in range(20):
        client.submit_encoded(
            create_batches(get_wire_index("v"), now_us + number, number)[0].body, now_us + number, 0, number
        )
    await wait_until(lambda: live.link.connection is not first_connection)
    assert sorted(item.token for item in live.in_flight.values()) == [16, 17, 18, 19]
    for log in shard.logs:
        log.resume()
    await client.drain(TIMEOUT_S)
    assert shard.read_values("v") == list(range(20))


def test_a_link_that_becomes_slow_but_is_not_full_carries_every_flush(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now_s)
    for module in ("gateway_channel", "gateway_delivery"):
        monkeypatch.setattr(f"gridtwin.client.{module}.time", clock)
    callbacks = Callbacks(None, None, None, print, print, print)
    judge = GatewayClock(get_system_time_us, 1.0, True).judges[0]
    delivery = Delivery(
        AddressBook([Address("127.0.0.1", 1)]), lambda _: None, None, callbacks, judge, MetadataWriter()
    )
    live = delivery.live
    live.link.connection = SimpleNamespace(retry_time_s=0.0, transport=SimpleNamespace(write=len))
    for step in range(200):
        now_s, latency_s = step / 10, 0.05 if step < 20 else 0.85
        for batch_id, item in list(live.in_flight.items()):
            if now_s - item.sent_s >= latency_s:
                live.handle_acknowledgement(batch_id)
        delivery.submit_live(Batch(b"", NOW_US), ClockStamp(0, 0, 0, ()))
    assert not live.queue
    assert len(live.in_flight) == 9


async def test_a_spooled_batch_is_sent_after_a_shortage_of_descriptors(shard, tmp_path, monkeypatch):
    spool = Spool(tmp_path, "gw-a")
    spool.write_batches([SpoolRecord(*create_batches(0, get_system_time_us() - 3600 * 10**6, 1.0))])
    spool.close()
    acknowledged = []
    client = shard.create_client(spool_directory=tmp_path, on_acknowledged=acknowledged.append)

    def fail_once(*_):
        monkeypatch.undo()
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    monkeypatch.setattr(os, "pread", fail_once)
    async with client:
        await client.drain(TIMEOUT_S)
    assert sum(batch.reading_count for batch in acknowledged) == 1
    assert not list(tmp_path.glob("*.corrupt"))


async def test_a_paused_replica_behind_one_port_does_not_block_the_next_attempt(shard, monkeypatch):
    monkeypatch.setattr("gridtwin.client.gateway_link.HANDSHAKE_TIMEOUT_S", 10 * TIMEOUT_S)
    monkeypatch.setattr("gridtwin.client.gateway_link.FALLBACK_DELAY_S", 10 * TIMEOUT_S)
    targets = [shard.addresses[0]] * 3 + [shard.addresses[1]]
    async with TcpProxy(*targets) as proxy, shard.create_client(addresses=[proxy.address]) as client:
        proxy.paused_targets.add(shard.addresses[0])
        client.report("v", 1.5)
        await wait_until(lambda: shard.read_values("v") == [1.5])


async def test_only_the_first_start_without_a_flush_interval_needs_the_cluster(shard):
    options = {"spool_directory": shard.spool_directory, "flush_interval_s": None}
    async with shard.create_client(**options):
        pass
    for index in range(3):
        await shard.stop_node(index)
    async with shard.create_client(**options) as client:
        assert client.sensor_ids.index("v") == get_wire_index("v")


async def test_a_sensor_table_is_used_although_the_spool_is_full_and_saved_later(shard, monkeypatch):
    def fail_save(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with monkeypatch.context() as patch:
        patch.setattr(Spool, "save_sensors", fail_save)
        client = shard.create_client(spool_directory=shard.spool_directory)
        client.start()
        await client.wait_until_connected()
        assert "v" in client.sensor_ids
    await client.close()
    assert "v" in shard.create_client(spool_directory=shard.spool_directory).sensor_ids


@pytest.mark.parametrize("is_retried", [False, True])
async def test_a_refused_encoded_batch_is_a_gap_unless_it_is_submitted_again(shard, is_retried):
    client, now_us = shard.create_client(flush_interval_s=None, max_buffered_bytes=10), get_system_time_us()
    client.submit_encoded(memoryview(np.zeros(2, READING_DTYPE)), now_us - 40, now_us - 30)
    with pytest.raises(UnavailableError):
        client.submit_encoded(bytes(10), now_us - 30, now_us - 20)
    client.start()
    for until_us in [now_us - 20] * is_retried + [now_us - 10]:
        await wait_until(lambda: not client.buffered_bytes)
        client.submit_encoded(bytes(10), until_us, until_us)
    await client.drain(TIMEOUT_S)
    expected = [[-40, -10]] if is_retried else [[-20, -10], [-40, -30]]
    assert (np.array(shard.list_intervals()) - now_us).tolist() == expected


async def test_a_queue_on_the_uplink_keeps_the_replay_in_flight_small(shard, monkeypatch):
    monkeypatch.setattr("gridtwin.client.gateway_replay.read_queue_delay_s", lambda _: 0.5)
    in_flight_bytes, backlog = [], CountingBacklog(90_000)

    def record_in_flight(batch):
        if batch.reading_count:
            in_flight_bytes.append(len(batch.body) + client._delivery.replay.in_flight_bytes)

    async with shard.create_client(backlog=backlog, on_acknowledged=record_in_flight) as client:
        await wait_until(lambda: len(in_flight_bytes) >= 5)
        assert max(in_flight_bytes) < 2000
        monkeypatch.undo()
        initial_bytes = max(in_flight_bytes)
        await wait_until(lambda: in_flight_bytes[-1] > 1.2 * initial_bytes)
