"""A seeded, deterministic simulation of one shard that runs the real protocol code on simulated disks and networks.

Time is counted in heartbeat intervals. Invariants are checked on every acknowledgement, publication and claim of
completeness. An entry that a disk lost, and that no version had named, may be missing from a complete
replica only until its other holder is back. A failure names its seed: `run_schedule(seed)` repeats it exactly.
"""

import heapq
import random
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from gridtwin.errors import UnavailableError
from gridtwin.log.core import ReplicationCore
from gridtwin.log.entries import READING_KINDS, StreamKind, get_stream_kind
from gridtwin.log.identity import Identity, propose_token
from gridtwin.log.membership import Membership, NodeRecord
from gridtwin.log.messages import LogEntries
from gridtwin.log.reconfiguration import (
    DrainSchedule,
    can_add_member,
    find_removable_member,
    is_failed_spare,
    rank_spares,
)
from gridtwin.log.state import (
    AcknowledgeEntries,
    DeliverEntries,
    ProtocolLimits,
    PublishEntries,
    SendMessage,
    ServeFetch,
    WriteEntry,
)
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.spares import FAILED_SPARE_TIMEOUT_COUNT

PAYLOAD_BYTES = 8
LIMITS = ProtocolLimits(
    heartbeat_interval_s=0.9,
    silent_heartbeat_interval_s=0.9,
    contact_timeout_s=4.0,
    replacement_timeout_s=7.0,
    drain_timeout_s=12.0,
    window_bytes=3 * PAYLOAD_BYTES,
    queue_bytes=6 * PAYLOAD_BYTES,
    fetch_delay_s=0.5,
    fetch_timeout_s=2.5,
    write_retry_delay_s=1.5,
    min_rotation_interval_s=1.0,
    max_rotation_interval_s=4.0,
)
DISK_FAULTS = ("empty_disk", "old_disk", "truncation", "flipped_record", "flipped_catalog", "flipped_identity")
NODES = {name: NodeConfig(name, "log", 0, shard=0 if name in "ABC" else None) for name in "ABCDEF"}


@dataclass
class Disk:
    identity: Identity
    streams: dict = field(default_factory=dict)
    committed_counts: dict = field(default_factory=dict)
    salvaged: dict = field(default_factory=dict)
    """The intact records that followed a damaged one, by (stream_id, index)."""

    def list_keys(self):
        return {(stream_id, index) for stream_id, items in self.streams.items() for index in range(len(items))}


def copy_disk(disk):
    streams = {stream_id: list(entries) for stream_id, entries in disk.streams.items()}
    return Disk(disk.identity, streams, dict(disk.committed_counts), dict(disk.salvaged))


@dataclass
class Process:
    core: ReplicationCore | None = None
    drain: DrainSchedule | None = None
    unsynced: dict = field(default_factory=dict)
    received_keys: set = field(default_factory=set)
    delivered_counts: dict = field(default_factory=dict)
    is_registered: bool = False
    checked_complete_s: dict = field(default_factory=dict)


@dataclass
class Node:
    name: str
    disk: Disk
    process: Process | None = None
    disk_images: list = field(default_factory=list)
    paused_until_s: float = 0.0
    disk_stalled_until_s: float = 0.0
    fails_next_write: bool = False


class Simulation:
    node_configs = NODES

    def __init__(self, seed, core_type=ReplicationCore, spare_count=2):
        self.random = random.Random(seed)
        self.core_type = core_type
        self.now_s = 0.0
        self.nodes = {name: Node(name, Disk(Identity(name))) for name in list(NODES)[: 3 + spare_count]}
        self.membership = self.initial_membership = Membership(0, 0, tuple(self.node_configs[name] for name in "ABC"))
        self.records = {}
        self.is_metadata_available = True
        self.blocked_links = set()
        self.disorder_probability = 0.0
        self.entries = {}
        self.synced_by = {}
        self.acknowledged = {}
        """The time of each entry's acknowledgement."""
        self.published = set()
        self.head_counts = {}
        """The cut of the newest version."""
        self.event_counts = Counter()
        self._events = []
        self._event_number = 0
        for node in self.nodes.values():
            self.start(node.name)
            self.schedule(self.random.random(), self._tick, node)

    def schedule(self, delay_s, function, *arguments):
        self._event_number += 1
        heapq.heappush(self._events, (self.now_s + delay_s, self._event_number, function, arguments))

    def advance(self, duration_s):
        end_s = self.now_s + duration_s
        while self._events[0][0] <= end_s:
            self.now_s, _, function, arguments = heapq.heappop(self._events)
            function(*arguments)
        self.now_s = end_s

    def advance_until(self, is_satisfied, timeout_s=200):
        deadline_s = self.now_s + timeout_s
        while not is_satisfied():
            assert self.now_s < deadline_s, f"{is_satisfied.__name__} is still false after timeout_s={timeout_s}"
            self.advance(1.0)

    def get_core(self, name):
        process = self.nodes[name].process
        return process and process.core

    def start(self, name):
        node = self.nodes[name]
        if node.process is None:
            node.process = Process()
            self._open_replica(node)

    def crash(self, name):
        """End the process. Any prefix of its unsynced writes survives, as after a power loss."""
        node = self.nodes[name]
        if node.process is not None:
            self._close_replica(node)
            node.process = None
            node.disk_images.append(copy_disk(node.disk))

    def replace_disk(self, name, disk=None):
        self.crash(name)
        self.nodes[name].disk = disk or Disk(Identity(name))

    def isolate(self, name):
        self.blocked_links |= {link for other in self.nodes for link in ((name, other), (other, name))}

    def request_drain(self, name):
        if name in self.records:
            self.records[name] = replace(self.records[name], is_drain_requested=True)

    def append(self, name, kind=StreamKind.LIVE):
        """Return the new entry's (stream_id, index), or None if the node refuses it."""
        node, core = self.nodes[name], self.get_core(name)
        if core is None or self.now_s < node.paused_until_s:
            return None
        try:
            entry = core.append(kind, len(self.entries).to_bytes(PAYLOAD_BYTES), 0, 0, self.now_s)
        except UnavailableError:
            return None
        key = (entry.stream_id, entry.index)
        assert key not in self.entries, f"position {key} was assigned twice"
        self.entries[key] = entry
        self._execute_actions(node)
        return key

    def is_visible(self, name, key):
        stream = self.get_core(name).streams.get(key[0])
        return stream is not None and stream.visible_count > key[1]

    def is_delivered(self, name, key):
        return self.nodes[name].process.delivered_counts.get(key[0], 0) > key[1]

    def is_converged(self):
        """Whether three members in good standing are complete and show all that was acknowledged or shown."""
        required = self.acknowledged.keys() | self.published
        return len(self.membership.members) == 3 and all(
            (core := self.get_core(name))
            and core.membership == self.membership
            and core.is_storing(self.now_s)
            and self.now_s - core.history_completeness.complete_s < 4
            and all(self.is_visible(name, key) for key in required)
            for name in self.membership.names
        )

    def heal(self):
        self.blocked_links.clear()
        self.is_metadata_available, self.disorder_probability = True, 0.0
        self.records = {name: replace(record, is_drain_requested=False) for name, record in self.records.items()}
        for node in self.nodes.values():
            node.fails_next_write = False
            self.start(node.name)

    def _defer(self, node, process, until_s, function, *arguments):
        """Return whether an event for `process` cannot run now; if it can run later, schedule it again."""
        if node.process is not process:
            return True
        if self.now_s < until_s:
            self.schedule(until_s - self.now_s + self.random.random() * 0.01, function, *arguments)
        return self.now_s < until_s

    def _open_replica(self, node):
        membership = node.disk.identity.membership or self.initial_membership
        if node.name in membership.names:
            counts = {
                stream_id: (len(entries), node.disk.committed_counts.get(stream_id, 0))
                for stream_id, entries in node.disk.streams.items()
            }
            node.process.core = self.core_type(node.name, membership, counts, LIMITS, self.random, self.now_s)
            node.process.drain = DrainSchedule(node.process.core)
            for stream_id, index in node.disk.salvaged:
                node.process.core.salvageable_indexes.setdefault(stream_id, set()).add(index)
            self._execute_actions(node)

    def _close_replica(self, node):
        for entries in node.process.unsynced.values():
            self._persist(node, entries[: self.random.randint(0, len(entries))])
        node.process = Process(is_registered=node.process.is_registered)

    def _persist(self, node, entries):
        for entry in entries:
            stored = node.disk.streams.setdefault(entry.stream_id, [])
            assert entry.index == len(stored), f"{node.name} wrote index {entry.index} after {len(stored)} entries"
            assert entry == self.entries[entry.stream_id, entry.index]
            stored.append(entry)
            self.synced_by.setdefault((entry.stream_id, entry.index), set()).add(node.name)

    def _tick(self, node):
        self.schedule(1.0, self._tick, node)
        if node.process is None or self.now_s < node.paused_until_s:
            return
        if self.is_metadata_available and self.random.random() < 0.5:
            self._coordinate(node)
        if (core := node.process.core) is not None:
            core.is_draining = node.process.drain.should_drain(self.now_s)
            core.handle_tick(self.now_s)
            self._salvage_entries(node)
            self._execute_actions(node)
            self._publish_version(core)
        elif self.is_metadata_available:
            self._donate_entries(node)

    def _publish_version(self, core):
        counts = {key: max(stream.visible_count, stream.delivered_count) for key, stream in core.streams.items()}
        is_complete = self.now_s - core.live_completeness.complete_s < 2
        has_cut = all(counts.get(stream_id, 0) >= count for stream_id, count in self.head_counts.items())
        if is_complete and self.is_metadata_available and self.random.random() < 0.5 and has_cut:
            self.head_counts = counts

    def _salvage_entries(self, node):
        for (stream_id, index), entry in node.disk.salvaged.items():
            if node.process.core.find_missing_entries({stream_id: index + 1}, self.now_s).get(stream_id) == index:
                node.process.core.handle_message(LogEntries(node.name, stream_id, [entry], True), self.now_s)
                self.event_counts["salvage"] += 1

    def _donate_entries(self, node):
        counts = {stream_id: len(entries) for stream_id, entries in node.disk.streams.items()}
        for name in self.membership.names:
            if (core := self.get_core(name)) and (name, node.name) not in self.blocked_links:
                for stream_id, index in core.find_missing_entries(counts, self.now_s).items():
                    entries = node.disk.streams[stream_id][index:][:4]
                    self._send(node.name, name, LogEntries(node.name, stream_id, entries, True))
                    self.event_counts["donation"] += 1

    def _coordinate(self, node):
        """The steps of `Coordinator`, with the same decision functions."""
        name, disk = node.name, node.disk
        if self.random.random() < 0.1:
            node.disk_images.append(copy_disk(disk))
        if not node.process.is_registered or self.random.random() < 0.1:
            token = self.random.getrandbits(53)
            disk.identity = propose_token(disk.identity, self.records.get(name), token)
            if self.random.random() < 0.1:
                return  # The compare-and-swap timed out without effect.
            self.records[name] = replace(
                self.records.get(name) or NodeRecord(self.node_configs[name], 0, 0), disk_token=token
            )
            node.process.is_registered = True
        self._adopt_membership(node, self.membership)
        if (core := node.process.core) is None:
            return
        core.is_epoch_confirmed = True
        if core.is_in_standing:
            disk.identity = replace(disk.identity, is_in_standing=True)
        if not core.has_published_entries or core.has_silent_peer(self.now_s):
            core.require_entries(self.head_counts)
            core.has_published_entries = True
        disk.committed_counts = {stream_id: stream.visible_count for stream_id, stream in core.streams.items()}
        self._update_drain(node)
        if (removed_name := find_removable_member(core, self.now_s)) is not None:
            if self.find_spares(node, removed_name, removed_name not in core.get_suspects(self.now_s)):
                avoided_s = FAILED_SPARE_TIMEOUT_COUNT * LIMITS.replacement_timeout_s
                until_us = round((self.now_s + avoided_s) * 1e6) if is_failed_spare(core, removed_name) else None
                changed = core.membership.remove_member(removed_name, until_us)
                self.schedule(self.random.random(), self._store_membership, changed)
        elif can_add_member(core, self.now_s) and (spares := self.find_spares(node, None, False)):
            self.schedule(self.random.random(), self._store_membership, core.membership.add_member(spares[0]))

    def _update_drain(self, node):
        drain = node.process.drain
        if not self.is_leaving(node):
            drain.cancel()
        elif drain.find_start_obstacle(self.now_s) is None and self.find_spares(node, node.name, True):
            self.append(node.name, StreamKind.CHECKPOINT)
            drain.start_attempt(self.now_s)
            self.event_counts["drain_attempt"] += 1

    def is_leaving(self, node):
        return self.records[node.name].is_drain_requested

    def can_join(self, spare_name, peer_names):
        return self.nodes[spare_name].process is not None

    def find_spares(self, node, replaced_name, is_planned):
        membership, now_us = node.process.core.membership, round(self.now_s * 1e6)
        records = rank_spares(self.records.values(), membership, replaced_name, is_planned=is_planned, now_us=now_us)
        peer_names = set(membership.names) - {replaced_name}
        return [record.node for record in records if self.can_join(record.node.name, peer_names)]

    def _store_membership(self, membership):
        if membership.epoch == self.membership.epoch + 1:
            self.membership = membership
            self.event_counts["epoch"] += 1

    def _adopt_membership(self, node, membership):
        if membership.epoch <= (node.disk.identity.membership or self.initial_membership).epoch:
            return
        node.disk.identity = replace(node.disk.identity, membership=membership)
        if node.process.core is None:
            self._open_replica(node)
        elif node.name in membership.names:
            node.process.core.set_membership(membership, self.now_s)
        else:
            self._close_replica(node)

    def _send(self, sender_name, receiver_name, message):
        if (sender_name, receiver_name) in self.blocked_links:
            return
        delays_s = [0.02 + 0.1 * self.random.random()]
        if self.random.random() < self.disorder_probability:
            # Lost, delayed, or delivered twice, even to a later incarnation.
            delays_s = self.random.choice([[], [self.random.uniform(0, 8)], [*delays_s, self.random.uniform(0, 8)]])
        for delay_s in delays_s:
            self.schedule(delay_s, self._deliver, self.nodes[receiver_name], message)

    def _deliver(self, node, message):
        process = node.process
        if (
            process
            and process.core
            and not self._defer(node, process, node.paused_until_s, self._deliver, node, message)
        ):
            process.core.handle_message(message, self.now_s)
            self._execute_actions(node)

    def _sync(self, node, process, stream_id):
        until_s = max(node.paused_until_s, node.disk_stalled_until_s)
        if self._defer(node, process, until_s, self._sync, node, process, stream_id):
            return
        entries = process.unsynced.pop(stream_id)
        if node.fails_next_write:
            node.fails_next_write = False
            process.core.handle_write_failure(stream_id, self.now_s)
        else:
            self._persist(node, entries)
            process.core.handle_synced(stream_id, entries[-1].index + 1, PAYLOAD_BYTES * len(entries))
        self._execute_actions(node)

    def _execute_actions(self, node):
        process = node.process
        core = process.core
        for action in core.take_actions(self.now_s):
            if isinstance(action, SendMessage):
                self._send(node.name, *action)
            elif isinstance(action, WriteEntry):
                self._queue_write(node, action.entry)
            elif isinstance(action, ServeFetch):
                request = action.request
                entries = node.disk.streams[request.stream_id][request.start_index : request.end_index][:4]
                self._send(node.name, request.sender, LogEntries(node.name, request.stream_id, entries, True))
                self.event_counts["fetch"] += 1
            elif isinstance(action, AcknowledgeEntries):
                for key in self._check_two_disks(*action):
                    self._record_acknowledgement(node, key)
            elif isinstance(action, DeliverEntries):
                keys = self._check_two_disks(*action)
                start_index = process.delivered_counts.get(action.stream_id, 0)
                stored_count = len(node.disk.streams.get(action.stream_id, ()))
                assert action.delivered_count > start_index
                assert process.received_keys.issuperset(keys[max(start_index, stored_count) :])
                process.delivered_counts[action.stream_id] = action.delivered_count
                self.event_counts["delivery_before_sync"] += action.delivered_count > stored_count
                self.published.update(keys)
            elif isinstance(action, PublishEntries):
                is_readings = get_stream_kind(action.stream_id) in READING_KINDS
                assert not is_readings or action.visible_count <= process.delivered_counts[action.stream_id]
                assert action.visible_count <= len(node.disk.streams[action.stream_id])
                self.published.update(self._check_two_disks(*action))
            else:
                self.schedule(0.05, self._apply_notice, node, process, action.membership)
        self._check_completeness(node, core.live_completeness, [StreamKind.LIVE], self.is_delivered)
        self._check_completeness(node, core.readings_completeness, READING_KINDS, self.is_delivered)
        self._check_completeness(node, core.history_completeness, list(StreamKind), self.is_visible)

    def _record_acknowledgement(self, node, key):
        self.acknowledged.setdefault(key, self.now_s)

    def _apply_notice(self, node, process, membership):
        if not self._defer(node, process, node.paused_until_s, self._apply_notice, node, process, membership):
            self._adopt_membership(node, membership)

    def _queue_write(self, node, entry):
        unsynced = node.process.unsynced
        node.process.received_keys.add((entry.stream_id, entry.index))
        if entry.stream_id not in unsynced:
            self.schedule(0.02 + 0.3 * self.random.random(), self._sync, node, node.process, entry.stream_id)
        unsynced.setdefault(entry.stream_id, []).append(entry)
        queued_count = sum(len(items) for key, items in unsynced.items() if get_stream_kind(key) == entry.kind)
        assert queued_count * PAYLOAD_BYTES <= 4 * LIMITS.window_bytes, f"{node.name} queues {queued_count} entries"

    def _check_two_disks(self, stream_id, count):
        key = (stream_id, count - 1)
        assert len(self.synced_by.get(key, ())) >= 2, f"entry {key} counts as committed but is not on two disks"
        return [(stream_id, index) for index in range(count)]

    def _check_completeness(self, node, tracker, kinds, has_entry):
        if node.process.checked_complete_s.get(tracker, 0.0) >= tracker.complete_s:
            return
        previous_s = node.process.checked_complete_s.get(tracker, 0.0)
        node.process.checked_complete_s[tracker] = tracker.complete_s
        for key, time_s in reversed(self.acknowledged.items()):
            if time_s < previous_s:
                break
            if time_s < tracker.complete_s and get_stream_kind(key[0]) in kinds:
                assert has_entry(node.name, key), f"{node.name} claims to be complete but lacks entry {key}"


def damage_disk(simulation, name, fault):
    """Return the disk of node `name` after `fault`."""
    choose, node = simulation.random, simulation.nodes[name]
    if fault == "empty_disk":
        return Disk(Identity(name))
    if fault == "old_disk":
        return copy_disk(choose.choice(node.disk_images[-choose.choice([1, 2, 100]) :]))
    disk = copy_disk(node.disk)
    for stream_id, entries in disk.streams.items():
        count = choose.randint(0, len(entries)) if choose.random() < 0.5 else len(entries)
        # A flip in the last record looks like a torn write, as a truncation does.
        has_later_record = fault == "flipped_record" and count + 1 < len(entries)
        if has_later_record:
            disk.salvaged |= {(stream_id, entry.index): entry for entry in entries[count + 1 :]}
        del entries[count:]
        if has_later_record or disk.committed_counts.get(stream_id, 0) > count:
            disk.identity = replace(disk.identity, is_in_standing=False)
    if fault == "flipped_catalog":
        disk.identity, disk.committed_counts = replace(disk.identity, is_in_standing=False), {}
    elif fault == "flipped_identity":
        disk = Disk(Identity(name, is_in_standing=False), node.disk.streams, node.disk.committed_counts, disk.salvaged)
    return disk


def can_replace_disk(simulation, name, disk):
    """The fault model: every entry that was on two disks keeps an intact copy on another member, running or not."""
    lost_keys = simulation.nodes[name].disk.list_keys() - disk.list_keys()
    other_names = set(simulation.membership.names) - {name}
    kept_keys = set(disk.salvaged).union(*(simulation.nodes[other].disk.list_keys() for other in other_names))
    lost_keys |= simulation.nodes[name].disk.salvaged.keys() - disk.list_keys()
    return name in simulation.records and all(len(simulation.synced_by[key]) < 2 for key in lost_keys - kept_keys)


def crash_holders(simulation, lagging_name, holder_names, image):
    for name in holder_names:
        simulation.crash(name)
        simulation.schedule(simulation.random.uniform(0, 25), simulation.start, name)
    name = holder_names[0]
    disk = simulation.random.choice([image, damage_disk(simulation, name, simulation.random.choice(DISK_FAULTS))])
    if can_replace_disk(simulation, name, disk):
        simulation.replace_disk(name, disk)
    simulation.start(name)
    simulation.start(lagging_name)


def inject_fault(simulation):
    choose = simulation.random
    name = choose.choice(simulation.membership.names)
    node = simulation.nodes[name]
    fault = choose.choice(
        [
            *("crash", "crash", "power_loss", "pause", "slow_disk", "write_failure", "metadata_outage"),
            *("isolation", "one_way_link", "heal", "heal", "drain", "long_crash", "double_crash"),
            *DISK_FAULTS,
        ]
    )
    if fault in DISK_FAULTS:
        simulation.crash(name)
        disk = damage_disk(simulation, name, fault)
        if can_replace_disk(simulation, name, disk):
            simulation.replace_disk(name, disk)
        else:
            fault = "crash"
    simulation.event_counts[fault] += 1
    match fault:
        case "crash":
            simulation.crash(name)
        case "power_loss":
            for other in simulation.nodes:
                simulation.crash(other)
                simulation.schedule(choose.uniform(0, 3), simulation.start, other)
        case "pause":
            node.paused_until_s = simulation.now_s + choose.uniform(0.5, 12)
        case "slow_disk":
            node.disk_stalled_until_s = simulation.now_s + choose.uniform(0.5, 8)
        case "write_failure":
            node.fails_next_write = True
        case "metadata_outage":
            simulation.is_metadata_available = False
        case "isolation":
            simulation.isolate(name)
        case "one_way_link":
            simulation.blocked_links.add((name, choose.choice(simulation.membership.names)))
        case "heal":
            simulation.blocked_links.clear()
            simulation.is_metadata_available = True
        case "long_crash":
            simulation.crash(name)
            simulation.schedule(choose.uniform(8, 25), simulation.start, name)
            return
        case "double_crash":
            # The third member lags, and then one holder of the newest entries returns without them.
            lagging_name, *holder_names = choose.sample(simulation.membership.names, len(simulation.membership.names))
            simulation.crash(lagging_name)
            image = copy_disk(simulation.nodes[holder_names[0]].disk)
            for _ in range(3):
                simulation.schedule(choose.random(), simulation.append, choose.choice(holder_names))
            simulation.schedule(choose.uniform(1, 5), crash_holders, simulation, lagging_name, holder_names, image)
            return
        case "drain":
            simulation.request_drain(name)
    if node.process is None:
        simulation.schedule(choose.choice([0.01, 1, 4, 12]) * choose.random(), simulation.start, name)


def run_schedule(seed, core_type=ReplicationCore, duration_s=24):
    """Run random appends and faults, then heal, and require convergence and one more acknowledgement."""
    simulation = Simulation(seed, core_type)
    choose = simulation.random
    try:
        simulation.advance(3)
        simulation.disorder_probability = choose.choice([0.0, 0.05, 0.3])
        fault_probability = choose.choice([0.1, 0.2, 0.3])
        while simulation.now_s < duration_s:
            kind = choose.choice([StreamKind.LIVE, StreamKind.LIVE, StreamKind.LIVE, StreamKind.REPLAY])
            simulation.append(choose.choice(list(simulation.nodes)[:4]), kind)
            simulation.advance(choose.random() * 0.4)
            if choose.random() < fault_probability:
                inject_fault(simulation)
            simulation.advance(choose.random() * 0.6)
        simulation.advance(choose.choice([5, 20]))
        simulation.heal()
        simulation.advance_until(simulation.is_converged)
        keys = []

        def is_append_acknowledged():
            keys.append(simulation.append(choose.choice(simulation.membership.names), StreamKind.BLOB))
            return any(key in simulation.acknowledged for key in keys)

        simulation.advance_until(is_append_acknowledged)
    except AssertionError as error:
        raise AssertionError(f"seed={seed} at time {simulation.now_s:.2f}: {error}") from error
    return simulation
