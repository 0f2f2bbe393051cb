"""The real OverrideCopier of every API node of two centres, on a virtual clock, with seeded delays and faults."""

import asyncio
import contextlib
import random

import pytest
from msgspec.structs import replace

from gridtwin.centres import override_copier
from gridtwin.centres.override_copier import OverrideCopier
from gridtwin.errors import UnavailableError
from gridtwin.protocol.centres import OverridesReply, PortableOverride
from gridtwin.protocol.overrides import MAX_OVERRIDE_DURATION_US, Override, OverrideIndex
from gridtwin.telemetry.override_buckets import HOUR_US, MINUTE_US, OverrideBucketsRequest, select_buckets
from tests.versions.simulation import VirtualLoop

SEED_COUNT = 40
FAULT_DURATION_S = 60.0
SENSOR_COUNT = 4
ORIGIN_US = 500_000 * HOUR_US + 5 * MINUTE_US - 30_000_000
"""A run spans two buckets."""
FRAME_LAG_S = 0.2
"""A version can lack what its shard acknowledged in this time before its as-of time."""


def get_time_s():
    return asyncio.get_running_loop().time()


class Centre:
    """It is also the OverrideSource of its nodes."""

    def __init__(self, world, clock_offset_s):
        self.world, self.clock_offset_s = world, clock_offset_s
        self.index, self.stored_at_s = OverrideIndex(0), {}
        self.model_hash, self.sensor_count, self.is_reachable = "first", SENSOR_COUNT, True
        self.nodes, self.tasks = [None, None], [None, None]
        self.partner = None

    def get_time_us(self, time_s=None):
        return ORIGIN_US + round(((get_time_s() if time_s is None else time_s) + self.clock_offset_s) * 1e6)

    def restart_node(self, index):
        if self.tasks[index] is not None:
            self.tasks[index].cancel()
        self.nodes[index] = OverrideCopier(self, Link(self.partner), self.get_time_us)
        self.tasks[index] = asyncio.create_task(self.nodes[index].run())

    async def open_view(self):
        await self.world.delay_message()
        return View(self, self.model_hash, self.sensor_count)

    def store_record(self, record):
        self.index.add_override(record)
        self.stored_at_s.setdefault(record, get_time_s())

    def list_newest(self, until_s):
        index = OverrideIndex(0)
        for record in (record for record, time_s in self.stored_at_s.items() if time_s <= until_s):
            index.add_override(record)
        return {record.sensor_index: record for record in index.select_later(0)}


class View:
    def __init__(self, centre, model_hash, sensor_count):
        self._centre, self.model_hash, self._sensor_count = centre, model_hash, sensor_count

    async def list_buckets(self, digests, since_us=0):
        await self._centre.world.delay_message()
        request = OverrideBucketsRequest("", since_us, {int(key): digest for key, digest in digests.items()})
        buckets = select_buckets(self._centre.index, request, self._centre.get_time_us())
        await self._centre.world.delay_message()
        records = {
            str(key): [PortableOverride("cb", "breaker", item.sensor_index, "from", item) for item in items]
            for key, items in buckets.records.items()
        }
        digests = {str(key): digest for key, digest in buckets.digests.items()}
        return OverridesReply(digests, records, self._centre.get_time_us())

    def has_sensor(self, record):
        return record.element_id < self._sensor_count

    async def append_record(self, record):
        await self._centre.world.delay_message()
        self._centre.store_record(record.override)
        await self._centre.world.delay_message()


class Link:
    def __init__(self, target):
        self._target = target

    async def fetch_overrides(self, digests):
        return await self._call(lambda: View(self._target, "", 0).list_buckets(dict(digests)))

    async def request_copy(self):
        await self._call(lambda: self._target.world.random.choice(self._target.nodes).copy_now())

    async def _call(self, operation):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(10.0):
                await self._cross_link()
                result, world = await operation(), self._target.world
                if world.has_faults and world.random.random() < 0.01:
                    self._target.is_reachable = self._target.partner.is_reachable = False
                await self._cross_link(is_reply=True)
                return result
        raise UnavailableError("timeout")

    async def _cross_link(self, is_reply=False):
        await self._target.world.delay_message()
        if not self._target.is_reachable:
            if not is_reply:
                raise UnavailableError("partitioned")
            await asyncio.sleep(self._target.world.random.uniform(0.0, 6.0))  # It had left before the partition.


class World:
    def __init__(self, seed):
        self.random, self.has_faults = random.Random(seed), True
        self.centres = [Centre(self, offset_s) for offset_s in (0.0, self.random.choice([0.0, 0.3, -1.5, 4.0]))]
        self.centres[0].partner, self.centres[1].partner = self.centres[1], self.centres[0]
        self.acknowledgements, self.confirmed_count, self.copied_count = [], 0, 0

    async def delay_message(self):
        draw = self.random.random() if self.has_faults else 1.0
        await asyncio.sleep(self.random.uniform(0.5, 4.0) if draw < 0.01 else self.random.uniform(0.001, 0.02))
        if 0.01 <= draw < 0.02:
            raise UnavailableError("lost")

    async def write_override(self, centre):
        sensor, time_us = self.random.randrange(centre.sensor_count), centre.get_time_us()
        if (known := centre.list_newest(get_time_s()).get(sensor)) is not None:
            time_us = max(time_us, known.created_at_us + 1)
        record = Override("breaker_position", sensor, "ada", "reason", time_us, time_us)
        if self.random.random() < 0.5:
            record = replace(record, expires_at_us=time_us + 10**9, position=self.random.choice(["open", "closed"]))
        centre.store_record(record)
        if await self.random.choice(centre.nodes).wait_until_copied():
            self.copied_count += 1
            assert record in centre.partner.stored_at_s, "a record is not copied"
        self.acknowledgements.append((get_time_s(), record))

    def check_version(self, centre):
        """Deliver a version whose frames are as incomplete as they may be."""
        as_of_s = get_time_s() - self.random.choice([0.0, 0.15, 0.5, 2.0])
        if self.random.choice(centre.nodes).is_confirmed(centre.model_hash, centre.get_time_us(as_of_s)):
            self.confirmed_count += 1
            newest = centre.list_newest(as_of_s - FRAME_LAG_S)
            for time_s, record in self.acknowledgements:
                if time_s < as_of_s - FRAME_LAG_S:
                    known_us = known.created_at_us if (known := newest.get(record.sensor_index)) else 0
                    assert known_us >= record.created_at_us, "a confirmed version is outdated"

    def inject_fault(self, centre):
        draw = self.random.random()
        if draw < 0.3:
            centre.restart_node(self.random.randrange(2))
        elif draw < 0.4:  # The centres' models differ until the partner has the added sensor too.
            centre.sensor_count = max(centre.sensor_count + (draw < 0.33), centre.partner.sensor_count)
            centre.model_hash = f"model {centre.sensor_count}"
        elif draw < 0.55:
            centre.is_reachable = False
        else:
            centre.is_reachable = centre.partner.is_reachable = True

    async def run(self):
        for centre in self.centres:
            for index in range(2):
                centre.restart_node(index)
        async with asyncio.TaskGroup() as writes:
            while get_time_s() < FAULT_DURATION_S:
                await asyncio.sleep(0.05)
                centre, draw = self.random.choice(self.centres), self.random.random()
                if draw < 0.03:
                    writes.create_task(self.write_override(centre))
                elif draw < 0.05:
                    self.inject_fault(centre)
                self.check_version(centre)
        self.has_faults, sensor_count = False, max(centre.sensor_count for centre in self.centres)
        for centre in self.centres:
            centre.is_reachable, centre.sensor_count, centre.model_hash = True, sensor_count, "last"
        await asyncio.sleep(20.0)
        first, second = self.centres
        assert first.stored_at_s.keys() == second.stored_at_s.keys(), "the centres have not converged"
        for centre in self.centres:
            assert all(node.is_confirmed("last", centre.get_time_us()) for node in centre.nodes)


def simulate_seed(seed):
    world = World(seed)
    with contextlib.closing(VirtualLoop()) as loop:
        try:
            loop.run_until_complete(world.run())
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        finally:
            loop.cancel_tasks()
    return world


def test_a_confirmed_version_has_every_acknowledged_override_and_the_centres_converge():
    worlds = [simulate_seed(seed) for seed in range(SEED_COUNT)]
    assert sum(world.confirmed_count for world in worlds) > 200 * SEED_COUNT
    assert 0 < sum(world.copied_count for world in worlds) < sum(len(world.acknowledgements) for world in worlds)


async def acknowledge_at_once(_):
    return False


def create_lease_from_the_end(*fields, create=override_copier._Lease):
    delay_s = get_time_s() + override_copier.LEASE_DURATION_S - fields[3]
    return create(*fields[:2], fields[2] + round(delay_s * 1e6), fields[3] + delay_s)


async def ignore_problems(*arguments, store_records=OverrideCopier._store_records):
    await store_records(*arguments)
    return {}


@pytest.mark.parametrize(
    ("target", "name", "replacement"),
    [
        (OverrideCopier, "wait_until_copied", acknowledge_at_once),
        (override_copier, "_Lease", create_lease_from_the_end),
        (override_copier, "VISIBILITY_DELAY_US", -3_000_000),
        (OverrideCopier, "_store_records", ignore_problems),
    ],
    ids=["wait of a write", "start of a lease", "visibility", "records that cannot be stored"],
)
def test_the_invariant_needs_each_rule(monkeypatch, target, name, replacement):
    monkeypatch.setattr(target, name, replacement)
    with pytest.raises(AssertionError, match=r"outdated|not copied"):
        any(simulate_seed(seed) is None for seed in range(SEED_COUNT))


def test_buckets_list_each_record_once_while_minutes_become_hours():
    generator, index, digests, copied = random.Random(0), OverrideIndex(0), {}, set()
    for now_us in range(ORIGIN_US, ORIGIN_US + 4 * HOUR_US, 50_000_000):
        time_us = now_us - generator.choice([0, 0, MINUTE_US, 2 * HOUR_US])
        index.add_override(Override("suppression", generator.randrange(9), "ada", "reason", time_us, time_us))
        request = OverrideBucketsRequest("", now_us - MAX_OVERRIDE_DURATION_US, digests)
        digests = (buckets := select_buckets(index, request, now_us)).digests
        copied.update(*buckets.records.values())
        assert copied == set(index.list_records())
        assert len(digests) <= 65 + 7
    assert not select_buckets(index, replace(request, digests=digests), now_us).records


def test_a_cancelled_record_from_a_wrong_clock_does_not_block_the_copy():
    async def run():
        world = World(0)
        world.has_faults, (north, south) = False, world.centres
        time_us = north.get_time_us() + 3_600_000_000
        north.store_record(record := Override("suppression", 0, "ada", "reason", time_us, time_us + 10**6))
        south.restart_node(0)
        with pytest.raises(UnavailableError, match="ahead of this centre's clock"):
            await south.nodes[0].copy_now()
        north.store_record(cancellation := replace(record, is_cancelled=True))
        await south.nodes[0].copy_now()
        assert list(south.stored_at_s) == [cancellation]

    with contextlib.closing(VirtualLoop()) as loop:
        loop.run_until_complete(run())
        loop.cancel_tasks()


@pytest.mark.parametrize("clock_offset_s", [120.0, -120.0])
def test_both_centres_warn_while_their_clocks_differ(clock_offset_s):
    """A withdrawal at the centre with the earlier clock would precede the report that it withdraws."""

    async def run():
        world = World(0)
        world.has_faults, (north, south) = False, world.centres
        for centre in world.centres:
            centre.restart_node(0)
        for south.clock_offset_s in (clock_offset_s, 0.0):
            await asyncio.sleep(5.0)
            for centre in (north, south):
                assert centre.nodes[0].is_confirmed("first", centre.get_time_us()) == (not south.clock_offset_s)
                assert ("clock" in (centre.nodes[0].problem or "")) == bool(south.clock_offset_s)

    with contextlib.closing(VirtualLoop()) as loop:
        try:
            loop.run_until_complete(run())
        finally:
            loop.cancel_tasks()


@pytest.mark.xfail(strict=True, reason="O43")
def test_a_withdrawal_replaces_an_earlier_report_of_a_centre_with_a_fast_clock():
    index, lead_us = OverrideIndex(0), 120_000_000
    index.add_override(Override("breaker_position", 0, "ada", "Seen", lead_us, HOUR_US, "open"))
    index.add_override(Override("breaker_position", 0, "bob", "Left", MINUTE_US, MINUTE_US))
    assert index.select_active(2 * lead_us) == []
