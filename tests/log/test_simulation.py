"""The protocol under random schedules and under the schedules that refuted earlier designs."""

from collections import Counter

import pytest

from gridtwin.log.core import ReplicationCore
from tests.log import reconfiguration_simulation as reconfiguration
from tests.log.simulation import DISK_FAULTS, LIMITS, Simulation, copy_disk, run_schedule

SCHEDULES_PER_CASE = 500


@pytest.mark.parametrize("first_seed", range(0, 2000, SCHEDULES_PER_CASE))
def test_random_schedules_keep_every_invariant_and_converge(first_seed):
    event_counts, acknowledged_count = Counter(), 0
    for seed in range(first_seed, first_seed + SCHEDULES_PER_CASE):
        simulation = run_schedule(seed)
        event_counts += simulation.event_counts
        acknowledged_count += len(simulation.acknowledged)
    assert acknowledged_count > 5 * SCHEDULES_PER_CASE
    for event in ("fetch", "epoch", "power_loss", "write_failure", "drain", "delivery_before_sync", *DISK_FAULTS):
        assert event_counts[event] > 20
    for event in ("donation", "salvage"):
        assert event_counts[event] > 0


def test_reconfigurations_keep_two_domains_and_the_ability_to_commit():
    event_counts = sum((reconfiguration.run_schedule(seed).event_counts for seed in range(60)), Counter())
    for event in ("epoch", "drain_attempt", "move_back", "failed_join", *reconfiguration.FAULTS):
        assert event_counts[event] > 15


class CommitsInOneDomain(ReplicationCore):
    def _count_quorum_entries(self, stream):
        return sorted((0, stream.durable_count, *stream.peer_counts.values()))[-2]


class HidesItsHungDisk(ReplicationCore):
    def handle_tick(self, now_s):
        super().handle_tick(now_s)
        self.is_stalled = False

    def is_caught_up(self, now_s):
        return True


@pytest.mark.parametrize("core_type", [CommitsInOneDomain, HidesItsHungDisk])
def test_the_simulation_of_reconfigurations_finds_a_planted_bug(core_type):
    with pytest.raises(AssertionError, match="seed="):
        all(reconfiguration.run_schedule(seed, core_type) for seed in range(200))


def test_a_seed_repeats_its_schedule():
    assert run_schedule(7).acknowledged == run_schedule(7).acknowledged != run_schedule(8).acknowledged


class CommitsOnOneDisk(ReplicationCore):
    def _update_stream(self, stream, reported_committed_count=0):
        super()._update_stream(stream, stream.durable_count)


class TrustsAnyDisk(ReplicationCore):
    def handle_tick(self, now_s):
        self.is_in_standing = True
        super().handle_tick(now_s)


class SkipsRedundancyCheck(ReplicationCore):
    def _start_redundancy_check(self):
        super()._start_redundancy_check()
        self._redundancy_counts.clear()


class ReusesIndexesAfterWriteFailure(ReplicationCore):
    def handle_write_failure(self, stream_id, now_s):
        own_streams = dict(self._own_streams)
        super().handle_write_failure(stream_id, now_s)
        self._own_streams = own_streams


class TrustsItsDiskWhileAPeerIsSilent(ReplicationCore):
    def handle_tick(self, now_s):
        self.is_in_standing |= self.has_published_entries and self.has_silent_peer(now_s)
        super().handle_tick(now_s)


class TrustsItsDiskWhileAllPeersAnswer(ReplicationCore):
    def handle_tick(self, now_s):
        self.is_in_standing |= self.has_published_entries and not self.has_silent_peer(now_s)
        super().handle_tick(now_s)


@pytest.mark.parametrize(
    "core_type",
    [
        CommitsOnOneDisk,
        TrustsAnyDisk,
        SkipsRedundancyCheck,
        ReusesIndexesAfterWriteFailure,
        TrustsItsDiskWhileAPeerIsSilent,
        TrustsItsDiskWhileAllPeersAnswer,
    ],
)
def test_the_simulation_finds_a_planted_bug(core_type):
    with pytest.raises(AssertionError, match="seed="):
        all(run_schedule(seed, core_type) for seed in range(2000))


def append_entries(simulation, name, count):
    keys = []
    while len(keys) < count:
        if (key := simulation.append(name)) is not None:
            simulation.advance_until(lambda key=key: key in simulation.acknowledged)
            keys.append(key)
        simulation.advance(0.5)
    return keys


@pytest.fixture
def simulation():
    simulation = Simulation(seed=1, spare_count=0)
    simulation.advance_until(lambda: len(simulation.records) == 3 and simulation.is_converged())
    return simulation


def test_survivors_keep_the_union_of_their_entries(simulation):
    """Refutes "survivors copy the longest prefix": B misses the middle, C misses the end, and A's disk fails."""
    keys = append_entries(simulation, "A", 5)
    simulation.crash("B")
    keys += append_entries(simulation, "A", 10)
    simulation.crash("C")
    simulation.start("B")
    keys += append_entries(simulation, "A", 5)
    simulation.replace_disk("A")
    simulation.start("C")
    simulation.advance_until(lambda: all(simulation.is_visible(name, key) for name in "BC" for key in keys))


def test_a_member_is_not_replaced_while_it_may_have_entries_that_its_peer_lost_unnoticed():
    """Refutes "an absent member has nothing that the survivors lack"."""
    simulation = Simulation(seed=1, spare_count=1)
    simulation.advance_until(lambda: len(simulation.records) == 4 and simulation.is_converged())
    simulation.is_metadata_available = False
    simulation.crash("C")
    image = copy_disk(simulation.nodes["A"].disk)
    keys = append_entries(simulation, "A", 5)
    simulation.crash("B")
    simulation.replace_disk("A", image)
    simulation.is_metadata_available = True
    for name in "AC":
        simulation.start(name)
    simulation.advance(5 * LIMITS.replacement_timeout_s)
    assert simulation.membership.epoch == 0
    simulation.start("B")
    simulation.advance_until(lambda: all(simulation.is_visible(name, key) for name in "AC" for key in keys), 20)


def test_two_restarted_replicas_store_entries_but_are_complete_only_once_the_third_answers(simulation):
    """Refutes "a restarted replica needs a peer in good standing", and "two restarted replicas hold everything"."""
    keys = append_entries(simulation, "C", 5)
    for name in "ABC":
        simulation.crash(name)
    restart_s = simulation.now_s
    for name in "AB":
        simulation.start(name)
    keys += append_entries(simulation, "A", 1)
    simulation.advance(5 * LIMITS.replacement_timeout_s)
    assert all(simulation.get_core(name).live_completeness.complete_s < restart_s for name in "AB")
    simulation.start("C")
    simulation.advance_until(lambda: simulation.get_core("B").live_completeness.complete_s > restart_s)
    assert all(simulation.is_visible("B", key) for key in keys[:-1])


def test_a_failed_write_that_nothing_repeats_does_not_stall_a_replica_for_good(simulation):
    simulation.isolate("A")
    simulation.nodes["A"].fails_next_write = True
    assert simulation.append("A") is not None
    simulation.advance(2)
    assert simulation.get_core("A").is_stalled
    simulation.advance_until(lambda: not simulation.get_core("A").is_stalled)


def test_a_replica_that_is_cut_off_stops_being_complete(simulation):
    """Refutes "a replica declines a frame only if it is behind the committed cut"."""
    simulation.isolate("C")
    isolation_s = simulation.now_s
    (trip,) = append_entries(simulation, "A", 1)
    simulation.advance(3)
    assert not simulation.is_visible("C", trip)
    assert simulation.get_core("C").live_completeness.complete_s <= isolation_s
    assert simulation.get_core("B").live_completeness.complete_s > simulation.acknowledged[trip]


def test_a_returning_replica_acknowledges_before_it_has_caught_up(simulation):
    simulation.crash("B")
    backlog = append_entries(simulation, "A", 200)
    simulation.crash("C")
    simulation.start("B")
    simulation.advance(5)
    append_entries(simulation, "A", 1)
    assert not simulation.is_visible("B", backlog[-1])


def test_a_replica_with_an_empty_disk_regains_standing_before_it_has_copied_the_history(simulation):
    backlog = append_entries(simulation, "A", 200)
    simulation.replace_disk("B")
    simulation.start("B")
    simulation.advance_until(lambda: simulation.get_core("B").is_in_standing)
    assert not simulation.is_visible("B", backlog[-1])
