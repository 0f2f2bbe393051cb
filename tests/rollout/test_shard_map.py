"""The shard map, the routes of copies, the cuts after a move, and the suggested balance."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec import structs

from gridtwin.cli.shards import parse_areas
from gridtwin.cluster.layout import Layout
from gridtwin.cluster.placement import place_added_shards, place_nodes
from gridtwin.errors import InvalidInputError, UnavailableError
from gridtwin.ingest.departures import Departures
from gridtwin.ingest.moved_areas import AreaCopier, read_headers
from gridtwin.log.entries import Entry
from gridtwin.log.head.manifest import Manifest, PartRef
from gridtwin.log.head.version_cuts import VersionCuts
from gridtwin.model.catalog import PointCatalog
from gridtwin.model.shard_map import PENDING_US, choose_block_count, create_initial_map
from gridtwin.model.storage import load_system, save_system
from gridtwin.pipeline.frames import FrameFetcher
from gridtwin.protocol.batch import HEADER_DTYPE, HEADER_SIZE
from gridtwin.protocol.ingest import AreaEntry
from gridtwin.protocol.packing import list_batch_offsets
from gridtwin.rollout.area_backfill import collect_copies
from gridtwin.rollout.area_move import TimeGuard, validate_moves
from gridtwin.rollout.shard_balance import compute_shard_loads, count_frame_requests, select_step, suggest_shards
from gridtwin.rollout.successor import build_successor
from gridtwin.runtime.config import ClusterConfig
from gridtwin.runtime.config_file import validate_config
from tests.support.shard_maps import create_map_getter

START_US, ACTIVATION_US = 10**15, 10**15 + 10**7
INITIAL = create_initial_map(4, 2)
MOVING = INITIAL.begin_moves({0: 3})
MOVED = MOVING.finish_moves(START_US)


@pytest.mark.parametrize("shard_count", [1, 7, 40])
def test_the_map_of_an_earlier_release_is_the_modulo(shard_count):
    assert create_initial_map(300, shard_count).area_shards == tuple(np.arange(300) % shard_count)


@pytest.mark.parametrize(
    ("area_count", "shard_count", "worker_count"), [(3000, 40, 76), (300, 25, 16), (300, 6, 8), (10, 9, 1)]
)
def test_a_new_cluster_has_even_shards_and_few_for_each_worker(area_count, shard_count, worker_count):
    shards = create_initial_map(
        area_count, shard_count, choose_block_count(area_count, shard_count, worker_count)
    ).shard
    assert np.ptp(np.bincount(shards, minlength=shard_count)) <= 1
    assert count_frame_requests(shards, np.arange(area_count) * worker_count // area_count) <= 9 * worker_count


def test_a_move_divides_the_event_times_of_its_area(small_system, tmp_path):
    assert (MOVING.area_shards, MOVING.target_shards, MOVING.revision) == (INITIAL.area_shards, {0: 3}, 0)
    assert MOVING.list_periods(0) == ((0, 0, PENDING_US),)
    assert MOVING.begin_moves({}).shard.tolist() == INITIAL.shard.tolist()
    save_system(replace(small_system, shard_map=MOVED.begin_moves({0: 0}).finish_moves(START_US + 5)), tmp_path)
    shard_map = build_successor(load_system(tmp_path), small_system.grid, small_system.sensors).shard_map
    assert shard_map.list_periods(0) == ((0, 0, START_US), (3, START_US, START_US + 5), (0, START_US + 5, PENDING_US))
    assert [shard_map.find_shard(0, START_US + offset_us) for offset_us in (-1, 0, 4, 5)] == [0, 3, 3, 0]
    assert (shard_map.area_shards, shard_map.revision) == (INITIAL.area_shards, 2)


@pytest.mark.parametrize(
    ("moves", "message"), [({4: 0}, "area=4 does not"), ({0: 2}, "stores no readings"), ({0: 1, 2: 1}, "last area")]
)
def test_an_impossible_move_is_refused(moves, message):
    with pytest.raises(InvalidInputError, match=message):
        validate_moves(INITIAL, moves, [0, 1, 3])


@pytest.mark.parametrize("text", ["", "1,", "3-1", "-1", "1-2-3", "a", "0-99999999", "²", "9" * 5000])
def test_an_invalid_list_of_areas_is_refused(text):
    with pytest.raises(InvalidInputError, match="expected numbers and ranges"):
        parse_areas(text)


def create_batch(system, area, time_us, reported_from_us=0):
    header = np.zeros(1, HEADER_DTYPE)
    header["size"], header["gateway_index"] = HEADER_SIZE, system.partition.gateway_start[area]
    header["reading_count"], header["base_time_us"], header["reported_from_us"] = 1, time_us, reported_from_us
    return header.tobytes()


def create_copier(system, shard_map, shard):
    shards = SimpleNamespace(get_map=create_map_getter(2), call=AsyncMock())
    return AreaCopier(shards, shard, create_catalog(system, shard_map), lambda: ACTIVATION_US), shards.call


def create_catalog(system, shard_map):
    return PointCatalog(replace(system, shard_map=shard_map, content_hash=str(id(shard_map))))


@pytest.mark.parametrize(
    ("shard_map", "shard", "times_us", "expected"),
    [
        (INITIAL, 0, (ACTIVATION_US,), []),
        (MOVING, 0, (ACTIVATION_US,), [3]),
        (MOVING, 3, (ACTIVATION_US,), [0]),
        (MOVED, 0, (ACTIVATION_US,), [3]),
        (MOVED, 3, (ACTIVATION_US,), []),
        (MOVED, 3, (ACTIVATION_US - 1,), [0]),
        (MOVED, 3, (ACTIVATION_US, ACTIVATION_US - 1), [0]),
        (MOVED.begin_moves({0: 1}), 3, (1,), [0, 1]),
    ],
)
async def test_a_batch_is_copied_to_each_shard_that_needs_it(small_system, shard_map, shard, times_us, expected):
    copier, call = create_copier(small_system, shard_map, shard)
    batch = create_batch(small_system, 0, *times_us)
    await copier.copy_entry(AreaEntry(batch, 1, 2, True))
    assert [(item.args[0], item.args[1].payload) for item in call.call_args_list] == [(n, batch) for n in expected]
    batches = np.zeros(1, [("offset", "<i4"), ("gateway_index", "<i4")])
    assert copier.select_batches(bytearray(batch), batches).tolist() == [bool(expected)]


async def test_a_copy_follows_a_move_that_its_sender_does_not_know(small_system):
    copier, call = create_copier(small_system, shard_map := MOVED.begin_moves({0: 1}), 3)
    batch, other = create_batch(small_system, 0, 1), create_batch(small_system, 1, 1)
    await copier.copy_entry(AreaEntry(batch + other, 1, 2, True, str(id(shard_map)), [0]))
    assert not call.called
    await copier.copy_entry(AreaEntry(batch, 1, 2, True, "earlier", [0]))
    assert [(item.args[0], item.args[1].path) for item in call.call_args_list] == [(1, [0, 3])]


async def test_a_move_that_begins_during_a_copy_gets_the_batch_too(small_system):
    copier, call = create_copier(small_system, MOVED, 3)
    catalogs = [create_catalog(small_system, MOVED.begin_moves({0: 1}))]
    call.side_effect = lambda *_, **__: (catalogs and copier.set_model(catalogs.pop())) or None
    await copier.copy_entry(AreaEntry(create_batch(small_system, 0, 1), 1, 2, False))
    assert 1 in [item.args[0] for item in call.call_args_list]


def test_a_backfill_has_each_batch_of_the_moving_areas_in_entries_of_a_short_span(small_system):
    times_us = [START_US + 100_000 * index for index in range(100)]
    payloads = [b"".join(create_batch(small_system, area, time_us) for area in range(4)) for time_us in times_us]
    entries = [Entry(1, 0, time_us, time_us, payload) for time_us, payload in zip(times_us, payloads, strict=True)]
    copies = list(collect_copies(PointCatalog(small_system), entries, {0: 3, 2: 4}, [0]))
    assert len(copies) == 10
    for area, target in ((0, 3), (2, 4)):
        payload = b"".join(copy.payload for shard, copy in copies if shard == target)
        assert payload == b"".join(create_batch(small_system, area, time_us) for time_us in times_us)
    for _, copy in copies:
        copied_us = read_headers(copy.payload, list_batch_offsets(copy.payload))["base_time_us"]
        assert (copy.min_event_us, copy.max_event_us) == (copied_us.min(), copied_us.max())


def test_gateways_are_invited_gradually_and_one_that_returns_stays_ever_longer():
    departures = Departures()
    departures.set_connected_keys(range(300), 0.0)
    assert [len(departures.take_due_steps(time_s)) for time_s in (0.245, 0.495)] == [25, 25]
    departures.set_connected_keys([], 0.0)
    for start_s, end_s in ((0, 10), (20, 40), (50, 90)):
        assert [departures.accept_hello(7, start_s) for _ in range(3)] == [False, True, True]
        steps = [departures.take_due_steps(end_s + offset_s) for offset_s in range(-1, 12)]
        assert steps == [[], *[[(7, False)]] * 10, [(7, True)], []]


async def test_the_switch_waits_for_a_version_after_the_backfill():
    heads = [SimpleNamespace(as_of_us=time_us) for time_us in (START_US - 1, START_US)]
    guard = TimeGuard(SimpleNamespace(models=SimpleNamespace(read_head=AsyncMock(side_effect=heads))), START_US)
    with pytest.raises(UnavailableError, match="no version has"):
        await guard.prepare_activation()
    await guard.prepare_activation()


def create_cuts(shards=()):
    part = PartRef((0, 1, 2, 3), None, None, (b"a", b"b", b"c", b"d"), (0, 1, 2, 3), shards)
    return VersionCuts(Manifest(1, 0, 0, "", (part,), ()), 2)


def test_an_area_that_has_left_a_shard_gets_the_cut_of_one_that_stays():
    assert [create_cuts().list_cuts(shard) for shard in (0, 1, 2)] == [[b"a", b"c"], [b"b", b"d"], []]
    assert [create_cuts((3, 1, 0, 1)).get_cut(0, shard) for shard in (0, 3, 4)] == [b"c", b"a", b""]


async def test_the_first_version_after_a_move_needs_cuts_that_contain_all_earlier_ones():
    async def fetch_frames(shard, areas, _, cuts, *__):
        if shard in lost_shards:
            raise UnavailableError("lost")
        requested_cuts[shard] = cuts
        return SimpleNamespace(frames=[None] * len(areas), cut=b"new")

    fetcher = FrameFetcher(SimpleNamespace(fetch_frames=fetch_frames), MOVED.area_shards, "")
    attempt, lost_shards, requested_cuts = SimpleNamespace(generation=1, lead_us=None, as_of_us=0), {3}, {}
    cuts = fetcher.start_generation(create_cuts(), [0, 1, 2])
    with pytest.raises(UnavailableError, match=r"shards=\[3\]"):
        await asyncio.wait_for(fetcher.fetch_frames(attempt, cuts, bool, AsyncMock()), 60)
    assert requested_cuts == {0: [b"a", b"c"], 1: [b"b"]}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("area_count", "shard_counts", "worker_count", "max_moved_share"),
    [(300, (4, 6), 12, 0.4), (300, (4, 4), 8, 0.15), (3000, (40, 40), 76, 1.0)],
)
def test_the_suggested_map_is_balanced_and_needs_few_requests(
    seed, area_count, shard_counts, worker_count, max_moved_share
):
    loads = np.random.default_rng(seed).lognormal(0, 0.7, area_count)
    present = list(create_initial_map(area_count, shard_counts[0]).area_shards)
    workers, shards = (np.arange(area_count) * worker_count // area_count).tolist(), range(shard_counts[1])
    final = suggest_shards(present, loads, workers, shards)
    assert max(compute_shard_loads(final, loads, shards).values()) <= 1.051 * loads.sum() / len(shards)
    assert count_frame_requests(final, workers) <= min(shard_counts[0] + 1, 10) * worker_count
    assert loads[np.not_equal(final, present)].sum() <= max_moved_share * loads.sum()
    assert suggest_shards(final, loads, workers, shards) == final
    for _ in range(8):
        step = select_step(present, loads, final)
        present = [step.get(area, shard) for area, shard in enumerate(present)]
    assert present == final


def test_added_shards_avoid_shared_failure_domains_and_follow_the_result_shard():
    nodes = place_nodes(Layout(2, result_shard_count=1), [f"host{index}@site{index % 3}" for index in range(6)])
    added = place_added_shards(nodes, [3, 4], ["host0", "new1@site1", "new2@site2"])
    assert place_added_shards(nodes, [3, 4], ["HOST0", "new1@site1", "new2@site2"]) == added
    config = ClusterConfig(1, (*nodes, *added), result_shard_count=1, added_shards=(3, 4))
    validate_config(config)
    assert {node.host for node in added if node.shard is not None} == {"host0", "new1", "new2"}
    assert {node.spare_for for node in added} == {None, 3, 4}
    assert (config.reading_shards, config.blob_shards, config.initial_shard_count) == ([0, 1, 3, 4], [0, 1, 2], 2)
    for shards in ((0,), (3, 3), (5,)):
        with pytest.raises(InvalidInputError, match="added_shards"):
            validate_config(structs.replace(config, added_shards=shards))
    for hosts in (["host0"], ["host0", "host3", "host1"], ["host0", "host1", "new"], ["host0@site1", "host1", "host2"]):
        with pytest.raises(InvalidInputError):
            place_added_shards(nodes, [3], hosts)
