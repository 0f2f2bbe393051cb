"""Adds backups, restores, erased disks and nodes that outlast a restore to the simulation of one shard.

Every visible entry must stem from the restored backup or from the node's own incarnation. No replica may be complete
without what its incarnation has acknowledged, which is how a second history would begin. Each of RULES can be disabled.
"""

import math

from gridtwin.log.formatting import may_join_shard
from gridtwin.log.identity import Identity
from tests.log.simulation import Disk, Simulation, copy_disk

RULES = ("node_authentication", "directory_stamp", "fence", "join")
INITIAL_NAMES, SPARE_NAMES = "ABC", "DEF"
FENCE_DELAY_S = 2.0


class IncarnationSimulation(Simulation):
    def __init__(self, seed, disabled_rule=None):
        self.rules = set(RULES) - {disabled_rule}
        self.incarnation = 0
        self.configured = dict.fromkeys(INITIAL_NAMES + SPARE_NAMES, 0)
        """The incarnation in each host's configuration."""
        self.stamps = dict(self.configured)
        self.formatted_names = set(INITIAL_NAMES)
        self.fenced_names = set()
        self.legitimate_keys = {0: set()}
        self.backups = []
        self.store_available_since_s = 0.0
        super().__init__(seed, spare_count=len(SPARE_NAMES))

    def start(self, name):
        stamp = self.stamps.setdefault(name, self.configured[name])
        if name not in self.fenced_names and (stamp == self.configured[name] or "directory_stamp" not in self.rules):
            if self._is_store_foreign(name):
                self.fenced_names.add(name)
            else:
                super().start(name)

    def append(self, name, *arguments):
        if (key := super().append(name, *arguments)) is not None:
            self.legitimate_keys[self.configured[name]].add(key)
        return key

    def erase_disk(self, name):
        self.replace_disk(name)
        self.stamps.pop(name, None)
        self.formatted_names.discard(name)
        self.fenced_names.discard(name)

    def set_store_available(self, is_available):
        if is_available != self.is_metadata_available:
            self.is_metadata_available = is_available
            self.store_available_since_s = self.now_s if is_available else math.inf

    def back_up(self):
        for name in self.membership.names:
            core = self.get_core(name)
            if core and self._is_current(name) and self.now_s - core.history_completeness.complete_s < 2:
                streams = self.nodes[name].disk.streams
                self.backups.append({key: streams[key][: core.streams[key].visible_count] for key in streams})
                return

    def restore(self, streams):
        """Each spare keeps running, gets only the new configuration, or is erased as it should be."""
        self.incarnation += 1
        for name in INITIAL_NAMES:
            self.erase_disk(name)
            counts = {key: len(entries) for key, entries in streams.items()}
            self.nodes[name].disk = copy_disk(Disk(Identity(name), streams, counts))
            self.configured[name] = self.incarnation
            self.formatted_names.add(name)
        for name in SPARE_NAMES:
            if (treatment := self.random.choice(["none", "none", "configuration", "erasure"])) != "none":
                self.erase_disk(name) if treatment == "erasure" else self.crash(name)
                self.configured[name] = self.incarnation
        keys = self.nodes[INITIAL_NAMES[0]].disk.list_keys()
        self.legitimate_keys[self.incarnation] = keys
        self.acknowledged, self.published = dict.fromkeys(sorted(keys), 0.0), set()
        self.membership, self.records, self.head_counts = self.initial_membership, {}, {}
        self.set_store_available(False)
        self.schedule(self.random.uniform(0, 5), self.set_store_available, True)
        self.event_counts["restore"] += 1
        for name in self.nodes:
            self.start(name)

    def is_converged(self):
        self.published &= self.legitimate_keys[self.incarnation]  # Earlier incarnations publish until they are fenced.
        return super().is_converged()

    def _is_current(self, name):
        return self.configured[name] == self.incarnation

    def _is_store_foreign(self, name):
        return "fence" in self.rules and not self._is_current(name) and self.is_metadata_available

    def _are_connected(self, name, incarnation):
        return self.configured[name] == incarnation or "node_authentication" not in self.rules

    def _send(self, sender_name, receiver_name, message):
        if self._are_connected(sender_name, self.configured[receiver_name]):
            super()._send(sender_name, receiver_name, (self.configured[sender_name], message))

    def _deliver(self, node, message):
        incarnation, content = message
        if self._are_connected(node.name, incarnation):
            super()._deliver(node, content)

    def _tick(self, node):
        if node.process is not None and self._is_store_foreign(node.name):
            self.crash(node.name)
            self.fenced_names.add(node.name)
        if node.process is not None and node.process.core is None and node.name not in self.formatted_names:
            self._join_shard(node)
        super()._tick(node)

    def _coordinate(self, node):
        if self._are_connected(node.name, self.incarnation):
            super()._coordinate(node)

    def _donate_entries(self, node):
        is_member = node.name in (node.disk.identity.membership or self.initial_membership).names
        if not is_member and self._are_connected(node.name, self.incarnation):
            super()._donate_entries(node)

    def _publish_version(self, core):
        if self._is_current(core.name):
            super()._publish_version(core)

    def _store_membership(self, membership):
        if set(membership.names) - set(self.membership.names) or set(membership.names) < set(self.membership.names):
            super()._store_membership(membership)

    def _open_replica(self, node):
        if node.name in self.formatted_names or "join" not in self.rules:
            super()._open_replica(node)

    def _join_shard(self, node):
        """The steps of `Coordinator.wait_for_shard`, with the same decision function."""
        others = [
            other
            for other in self.nodes.values()
            if other.process and self._are_connected(other.name, self.configured[node.name])
        ]
        has_store = self.is_metadata_available and self._are_connected(node.name, self.incarnation)
        memberships = [other.disk.identity.membership or self.initial_membership for other in others]
        newest = max(memberships + [self.membership] * has_store, key=lambda item: item.epoch)
        self._adopt_membership(node, newest)
        served_shards = {other.name: other.process.core and 0 for other in others}
        if node.name in newest.names and may_join_shard(newest, served_shards, has_store):
            self.formatted_names.add(node.name)
            if node.process.core is None:
                self._open_replica(node)

    def _record_acknowledgement(self, node, key):
        if self._is_current(node.name):
            super()._record_acknowledgement(node, key)
        else:
            is_recent = self.now_s < self.store_available_since_s + FENCE_DELAY_S
            assert is_recent, f"{node.name} acknowledges entry {key} beside the store of another incarnation"

    def _check_completeness(self, node, tracker, kinds, has_entry):
        visible_keys = {
            (key, index)
            for key, stream in node.process.core.streams.items()
            for index in range(max(stream.visible_count, stream.delivered_count))
        }
        foreign_keys = visible_keys - self.legitimate_keys[self.configured[node.name]]
        assert not foreign_keys, f"{node.name} shows entry {min(foreign_keys)} of another incarnation"
        if self._is_current(node.name):
            super()._check_completeness(node, tracker, kinds, has_entry)


def run_traffic(simulation, duration_s):
    for _ in range(duration_s):
        for name in simulation.random.sample(list(simulation.nodes), 2):
            simulation.append(name)
        simulation.advance(1.0)


def replace_member(simulation):
    """Drain an initial member, or let a spare replace it while it is down."""
    choose = simulation.random
    if names := [name for name in simulation.membership.names if name in INITIAL_NAMES]:
        name = choose.choice(names)
        simulation.request_drain(name) if choose.random() < 0.8 else simulation.crash(name)
        run_traffic(simulation, 22)


def restart_without_store(simulation):
    """The former members start first, most of them with erased disks."""
    simulation.set_store_available(False)
    for name in simulation.nodes:
        simulation.crash(name)
    for name in INITIAL_NAMES:
        if name not in simulation.membership.names:
            if simulation.random.random() < 0.8:
                simulation.erase_disk(name)
            simulation.start(name)
    run_traffic(simulation, 6)
    simulation.set_store_available(True)
    for name in simulation.nodes:
        simulation.start(name)


def run_incarnation_schedule(seed, disabled_rule=None):
    """Two restores, possibly of the same backup. The last incarnation must converge."""
    simulation = IncarnationSimulation(seed, disabled_rule)
    choose = simulation.random
    try:
        for restore_count in range(3):
            run_traffic(simulation, 8)
            simulation.back_up()
            for _ in range(choose.randint(0, 4)):
                replace_member(simulation)
            if choose.random() < 0.5:
                restart_without_store(simulation)
            run_traffic(simulation, 4)
            if restore_count < 2 and simulation.backups:
                simulation.restore(choose.choice(simulation.backups))
        simulation.heal()
        simulation.advance_until(simulation.is_converged)
    except AssertionError as error:
        raise AssertionError(f"seed={seed} at time {simulation.now_s:.2f}: {error}") from error
    return simulation
