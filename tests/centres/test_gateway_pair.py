"""A gateway with two centres, each a shard of real ingest servers."""

import asyncio
import contextlib
import time

import numpy as np
import pytest
from msgspec.structs import replace
from prometheus_client import generate_latest

from gridtwin.client.gateway import GatewayClient
from gridtwin.client.gateway_addresses import AddressBook
from gridtwin.client.gateway_pair import _find_oldest_submission_s
from gridtwin.client.gateway_translation import Translation
from gridtwin.client.spool import Spool
from gridtwin.client.spool_directories import list_segment_numbers
from gridtwin.connectors.config import GatewayConfig, Iec104Device
from gridtwin.connectors.metrics import ServiceCollector
from gridtwin.connectors.point_list import parse_point_list
from gridtwin.connectors.service import GatewayService
from gridtwin.connectors.warmup import warm_up_kernels
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.model.times import get_monotonic_time_us, get_system_time_us
from gridtwin.protocol.batch import create_batches
from gridtwin.protocol.gateway import SensorTable
from gridtwin.runtime.config import Address
from gridtwin.runtime.profile import (
    ConnectionProfile,
    PartnerProfile,
    load_gateway_profiles,
    load_profile,
    save_gateway_profiles,
    save_profile,
)
from gridtwin.simulator.outstation import Outstation
from tests.connectors.test_service import set_position, wait_for_position
from tests.ingest.harness import start_shard, wait_until
from tests.ingest.test_clock_evidence import simulate_reboot
from tests.ingest.test_restored_tables import get_cluster_table, write_spool
from tests.telemetry.support import CLOSED, OPEN, get_wire_index


class Pair:
    def __init__(self, north, south):
        self.north, self.south, self.spool_directory = north, south, north.spool_directory
        self.credential, self.clients = north.get_credential("gw-a"), []
        south.issuer.change_registry(lambda registry: registry.add_credentials([self.credential]))

    def create_profile(self, names=("north", "south")):
        partner = PartnerProfile(names[1], tuple(self.south.addresses))
        return ConnectionProfile(tuple(self.north.addresses), self.credential, centre=names[0], partner=partner)

    def create_client(self, names=("north", "south"), **options):
        options = {"spool_directory": self.spool_directory, "may_be_paused": True, **options}
        self.clients.append(GatewayClient.from_profile("gw-a", self.create_profile(names), **options))
        return self.clients[-1]


async def stop_centre(shard):
    for index in range(4):
        await shard.stop_node(index)


async def start_centre(shard):
    for index in range(4):
        await shard.start_node(index)


@pytest.fixture
async def pair(tmp_path):
    async with start_shard(tmp_path / "north") as north, start_shard(tmp_path / "south") as south:
        pair = Pair(north, south)
        yield pair
        for client in pair.clients:
            await client.close(0)


@pytest.fixture
def small_segments(monkeypatch):
    for module in ("spool", "gateway_cold_segments"):
        monkeypatch.setattr(f"gridtwin.client.{module}.MAX_SEGMENT_BATCH_COUNT", 4)
    monkeypatch.setattr("gridtwin.client.gateway_delivery.SPOOL_DELAY_S", 0.0)
    monkeypatch.setattr("gridtwin.client.gateway_channel.MAX_LIVE_AGE_S", 0.1)


async def report_values(client, values):
    for value in values:
        client.report("p1", value)
        await client.drain()


async def test_both_centres_store_the_same_readings_and_the_application_hears_of_each_once(pair):
    acknowledged = []
    async with pair.create_client(on_acknowledged=acknowledged.append) as client:
        await report_values(client, range(5))
        await client.drain(every_centre=True)
    assert pair.north.read_values("p1") == [0, 1, 2, 3, 4]
    assert pair.north.read_readings("p1").tolist() == pair.south.read_readings("p1").tolist()
    assert sum(batch.reading_count for batch in acknowledged) == 5


@pytest.mark.parametrize("lost_name", ["north", "south"])
async def test_a_centre_that_is_down_from_the_first_start_gets_everything_after_a_restart(pair, lost_name):
    lost, other = (pair.north, pair.south) if lost_name == "north" else (pair.south, pair.north)
    await stop_centre(lost)
    async with pair.create_client() as client:
        await report_values(client, [1, 2])
        assert other.read_values("p1") == [1, 2]
        assert {item.name for item in client.centres if not item.is_reachable} == {lost_name}
    await start_centre(lost)
    async with pair.create_client() as client:
        await client.drain(every_centre=True)
    assert lost.read_readings("p1").tolist() == other.read_readings("p1").tolist()
    assert lost.read_readings("p1")["quality"].tolist() == [0, 0]


async def test_the_other_centres_clock_proves_a_backlog_across_a_reboot(pair, monkeypatch):
    monkeypatch.setattr("gridtwin.client.gateway_clock.SAMPLE_INTERVAL_US", 100_000)
    await stop_centre(pair.south)
    async with pair.create_client() as client:
        await report_values(client, [1])
        reported_us, boot = get_monotonic_time_us(), client._clock.judges[0].boot
        await wait_until(lambda: boot.samples[-1].requested_us > reported_us)
    simulate_reboot(monkeypatch)
    await start_centre(pair.south)
    async with pair.create_client() as client:
        await client.drain(every_centre=True)
    assert pair.south.read_readings("p1")["quality"].tolist() == [0]


async def test_a_field_gateway_feeds_one_centre_while_the_other_is_down_and_that_one_later(pair):
    warm_up_kernels()
    await stop_centre(pair.north)
    outstation = Outstation({1: np.array([True])})
    set_position(outstation, 1, CLOSED)
    async with await outstation.listen(0) as server:
        device = Iec104Device(name="rtu", host="127.0.0.1", port=server.sockets[0].getsockname()[1])
        points = parse_point_list(b"sensor_id,gateway_id,station,address\ncb-change,gw-a,1,1\n", [device])
        config = GatewayConfig(devices=[device], spool_directory=str(pair.spool_directory))
        async with (service := GatewayService(config, points, {"gw-a": pair.create_profile()})).run():
            await wait_for_position(pair.south, "cb-change", CLOSED)
            set_position(outstation, 1, OPEN)
            await wait_for_position(pair.south, "cb-change", OPEN)
            metrics = generate_latest(ServiceCollector(service)).decode()
            assert 'gridtwin_field_centre_unreachable_gateways{centre="north"} 1.0' in metrics
            expected = set(pair.south.read_readings("cb-change").tolist())
            await start_centre(pair.north)
            await wait_until(lambda: expected <= set(pair.north.read_readings("cb-change").tolist()))


async def test_a_centre_that_never_answers_delays_nothing(pair):
    async with pair.create_client() as client:
        await wait_until(lambda: all(item.is_reachable for item in client.centres))
        for log in pair.south.logs:
            log.is_stalled = True
        await report_values(client, [1, 2])
        assert (pair.north.read_values("p1"), pair.south.read_values("p1")) == ([1, 2], [])
        for log in pair.south.logs:
            log.resume()
        await client.drain(every_centre=True)
    assert pair.south.read_values("p1") == [1, 2]


async def test_one_wrong_cluster_clock_flags_nothing_at_the_other_centre(pair):
    for server in pair.south.servers.values():
        server._context.clock.get_time_us = lambda: get_system_time_us() + 30_000_000
    async with pair.create_client() as client:
        await wait_until(lambda: client._clock.judges[1].is_wrong)
        client.report("cb-change", "closed")
        await wait_until(lambda: len(pair.north.read_readings("cb-change")) >= 2)  # With its repetition.
    assert set(pair.north.read_readings("cb-change")["quality"].tolist()) == {0}


async def test_without_a_spool_a_lost_centre_loses_its_oldest_batches_and_sees_a_gap(pair):
    async with pair.create_client(spool_directory=None, max_buffered_bytes=1000) as client:
        await wait_until(lambda: pair.south.list_intervals())
        await stop_centre(pair.south)
        await report_values(client, range(30))
        assert pair.north.read_values("p1") == list(range(30))
        await start_centre(pair.south)
        await client.drain(every_centre=True)
        await wait_until(lambda: len(pair.south.list_intervals()) == 2)
        north, south = client.centres
    assert north.dropped_reading_count == 0 < south.dropped_reading_count
    assert pair.south.read_values("p1") == list(range(south.dropped_reading_count, 30))


async def test_nothing_is_dropped_while_both_centres_are_lost(pair):
    async with pair.create_client(spool_directory=None, max_buffered_bytes=1000) as client:
        await asyncio.gather(stop_centre(pair.north), stop_centre(pair.south))
        accepted = []
        with contextlib.suppress(UnavailableError):
            for value in range(100):
                client.report("p1", value)
                accepted.append(value)
                client.flush()
        await asyncio.gather(start_centre(pair.north), start_centre(pair.south))
        await client.drain(every_centre=True)
    assert 0 < len(accepted) < 100
    assert set(pair.north.read_values("p1")) | set(pair.south.read_values("p1")) == set(accepted)


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_long_backlog_leaves_memory_and_is_replayed_whole(pair, small_segments, monkeypatch, restarts):
    monkeypatch.setattr("gridtwin.client.spool.MAX_RECOVERED_SEGMENT_COUNT", 1)
    await stop_centre(pair.south)
    client, values = await pair.create_client().__aenter__(), []
    while len(client._deliveries["south"].cold_segments.segments) < 3:
        values.append(len(values))
        await report_values(client, values[-1:])
    if restarts:
        await client.close(0)
        client = await pair.create_client().__aenter__()
        assert client._deliveries["south"].cold_segments.segments
    await start_centre(pair.south)
    await client.drain(every_centre=True)
    assert pair.south.read_values("p1") == values
    await client.close()
    assert client.unacknowledged_count == 0
    assert not list(pair.spool_directory.rglob("*.spool"))


async def test_the_backlog_limit_drops_only_what_the_other_centre_has(pair, small_segments):
    await stop_centre(pair.south)
    client, values = await pair.create_client(max_backlog_bytes=1).__aenter__(), []
    while not client.centres[1].dropped_reading_count:
        values.append(len(values))
        await report_values(client, values[-1:])
    await stop_centre(pair.north)
    first_unacknowledged, deliveries = len(values), client._deliveries
    while len(deliveries["north"].cold_segments.segments) < 3:
        values.append(len(values))
        client.report("p1", values[-1])
        await asyncio.sleep(0.05)
    for delivery in deliveries.values():
        client._delivery._trim_spool(delivery)
    await start_centre(pair.south)
    await client.drain()
    assert set(values[first_unacknowledged:]) <= set(pair.south.read_values("p1")) < set(values)
    assert set(pair.north.read_values("p1")) == set(values[:first_unacknowledged])


async def test_a_backlog_source_reaches_both_centres(pair):
    class Source:
        remaining_reading_count = 20

        def read_batch(self, _):
            if not self.remaining_reading_count:
                return None
            self.remaining_reading_count -= 1
            time_us = start_us + self.remaining_reading_count
            return create_batches([get_wire_index("p1")], time_us, [self.remaining_reading_count])[0]

    start_us = get_system_time_us() - 60_000_000
    async with pair.create_client(backlog=Source()) as client:
        await client.drain(every_centre=True)
    assert pair.north.read_values("p1") == pair.south.read_values("p1") == list(range(20))


async def test_a_sensor_that_one_centre_lacks_is_held_for_it(pair):
    table, rejections = get_cluster_table(), []
    later = replace(table, ids=[*table.ids, "added"], definitions=[*table.definitions, "definition"])
    async with pair.create_client(on_rejected=lambda *item: rejections.append(item)) as client:
        await wait_until(lambda: all(item.is_reachable for item in client.centres))
        await stop_centre(pair.north)
        client._adopt_sensors(client._buffer, client._deliveries["north"], later, get_system_time_us())
        client.report("added", 1.0)
        client.report("p1", 2.0)
        await wait_until(lambda: pair.south.read_values("p1") == [2.0])
        assert not rejections
        (held,) = client._deliveries["south"]._held_items
        assert held.reading_count == 1


async def test_held_batches_leave_the_memory_and_are_replayed_once_the_sensor_exists(pair, small_segments):
    table = get_cluster_table()
    async with pair.create_client() as client:
        await wait_until(lambda: all(item.is_reachable for item in client.centres))
        south, values = client._deliveries["south"], list(range(30))
        lacking = replace(table, definitions=[*table.definitions])
        lacking.definitions[get_wire_index("p1")] = "another definition"
        client._adopt_sensors = lambda *_: None  # A reconnection would bring the centre's real table.
        south.set_translation(Translation(table, lacking, False))
        for value in values:
            client.report("p1", value)
            client.flush()
            reported_s = time.monotonic()
            await wait_until(lambda reported_s=reported_s: south.find_durable_until_s() > reported_s)
        await wait_until(lambda: len(south._held_items) < 15)
        await wait_until(lambda: _find_oldest_submission_s(south) > reported_s)  # They hold up no trimming.
        assert not pair.south.read_values("p1")
        assert south.set_translation(None)
        await client.drain(60, every_centre=True)
        assert set(pair.south.read_values("p1")) == set(values)


async def test_a_gateway_does_not_return_to_the_cluster_of_an_earlier_profile(pair):
    book = AddressBook(pair.north.addresses, pair.spool_directory.parent)
    book.record_members(pair.north.addresses, [])
    await book.writer.wait_until_written()
    book = AddressBook(pair.south.addresses, pair.spool_directory.parent)
    assert [*book.get_primary_addresses(), *book.get_fallback_addresses()] == pair.south.addresses


async def test_pairing_gives_the_earlier_backlog_to_both_centres(pair):
    table = get_cluster_table()
    write_spool(pair.spool_directory, SensorTable(table.ids, table.breakers, table.on_change_breakers), {"p1": 7.0})
    async with pair.create_client() as client:
        await client.drain(every_centre=True)
    assert pair.north.read_values("p1") == pair.south.read_values("p1") == [7.0]
    assert not list_segment_numbers(pair.spool_directory)


@pytest.mark.parametrize("successor", ["replaced", "unpaired"])
async def test_the_backlog_of_a_removed_centre_is_kept(pair, successor):
    await stop_centre(pair.south)
    async with pair.create_client() as client:
        await report_values(client, [1])
    await start_centre(pair.south)
    if successor == "replaced":
        client = pair.create_client(("north", "west"))
    else:
        client = pair.south.create_client(credential=pair.credential, spool_directory=pair.spool_directory)
    async with client:
        await client.drain(every_centre=True)
    assert pair.south.read_values("p1") == [1]
    assert not (pair.spool_directory / "centre-south").exists()
    Spool(pair.spool_directory, "gw-a").close()


def test_profiles_keep_the_partner_and_omit_it_without_one(tmp_path):
    single = ConnectionProfile((Address("a", 1),), "secret")
    paired = replace(single, centre="north", partner=PartnerProfile("south", (Address("b", 2),), "PEM", "always"))
    for profile in (paired, single):
        save_profile(profile, tmp_path / "profile.toml")
        save_gateway_profiles({"gw": profile}, tmp_path / "gateways.toml")
        assert load_profile(tmp_path / "profile.toml") == load_gateway_profiles(tmp_path / "gateways.toml")["gw"]
        assert load_profile(tmp_path / "profile.toml") == profile
    assert not any("centre" in path.read_text() or "partner" in path.read_text() for path in tmp_path.iterdir())


@pytest.mark.parametrize("names", [("", "south"), ("south", "south"), ("north", "../up")])
def test_a_profile_with_invalid_centre_names_is_refused(tmp_path, names):
    centre = f'centre = "{names[0]}"\n' if names[0] else ""
    text = f'addresses = [["a", 1]]\ncredential = "c"\n{centre}[partner]\ncentre = "{names[1]}"\naddresses = [["b", 1]]'
    (tmp_path / "profile.toml").write_text(text)
    with pytest.raises(InvalidInputError, match="centre"):
        load_profile(tmp_path / "profile.toml")
