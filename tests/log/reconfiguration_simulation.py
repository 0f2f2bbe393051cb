"""The simulation of one shard on six hosts in three failure domains, under faults that outlast every timeout.

A schedule has several phases. Each begins with new faults and drains, which then stay as they are.
"""

import itertools

from gridtwin.log.core import ReplicationCore
from gridtwin.log.disk import DiskState
from gridtwin.runtime.config import NodeConfig
from gridtwin.runtime.spares import find_movable_member
from tests.log.simulation import LIMITS, Simulation

PHASE_COUNT = 3
PHASE_S = 45.0
MAX_COMMIT_GAP_S = 3 * LIMITS.contact_timeout_s
"""Covers the detection of a fault. The drain of a member without which one domain is left adds one attempt."""
FAULTS = ("crash", "domain_loss", "hung_disk", "full_disk", "one_way_link", "one_way_domain", "broken_spare", "drain")


class ReconfigurationSimulation(Simulation):
    node_configs = {  # noqa: RUF012
        name: NodeConfig(name, "log", 0, name, shard=0 if index < 3 else None, failure_domain=f"site{index % 3}")
        for index, name in enumerate("ABCDEF")
    }

    def __init__(self, seed, core_type):
        self.full_names, self.broken_names = set(), set()
        """A broken spare passes its check, and ends when it is added."""
        self.acknowledged_at_s = 0.0
        super().__init__(seed, core_type, spare_count=3)

    def count_domains(self, names):
        return len({self.node_configs[name].domain for name in names})

    def is_healthy(self, name):
        node = self.nodes[name]
        return node.process is not None and node.disk_stalled_until_s <= self.now_s and name not in self.full_names

    def is_linked(self, first, second):
        return not {(first, second), (second, first)} & self.blocked_links

    def can_commit(self):
        return any(
            all(map(self.is_healthy, pair)) and self.is_linked(*pair) and self.count_domains(pair) == 2
            for pair in itertools.combinations(self.membership.names, 2)
        )

    def can_join(self, spare_name, peer_names):
        is_idle = self.is_healthy(spare_name) and self.get_core(spare_name) is None
        return is_idle and all(self.is_linked(spare_name, name) for name in peer_names)

    def is_leaving(self, node):
        movable = find_movable_member(self.find_spares(node, node.name, True), node.process.core.membership.members)
        self.event_counts["move_back"] += (is_movable := movable is not None and movable.name == node.name)
        return is_movable or super().is_leaving(node)

    def heal(self):
        self.full_names.clear()
        self.broken_names.clear()
        for node in self.nodes.values():
            node.disk_stalled_until_s = 0.0
        super().heal()

    def _tick(self, node):
        if core := self.get_core(node.name):
            core.disk_state = DiskState.FULL if node.name in self.full_names else DiskState.NORMAL
        super()._tick(node)

    def _adopt_membership(self, node, membership):
        if node.name in self.broken_names and node.name in membership.names:
            self.event_counts["failed_join"] += 1
            node.process.core = None
        elif self.is_healthy(node.name):
            super()._adopt_membership(node, membership)

    def _store_membership(self, membership):
        assert len(membership.members) < 3 or self.count_domains(membership.names) > 1, f"{membership.names} share one"
        super()._store_membership(membership)

    def _check_two_disks(self, stream_id, count):
        key = (stream_id, count - 1)
        assert self.count_domains(self.synced_by.get(key, ())) > 1, f"entry {key} is committed in one domain"
        return [key]

    def _record_acknowledgement(self, node, key):
        super()._record_acknowledgement(node, key)
        self.acknowledged_at_s = self.now_s


def inject_fault(simulation, end_s):
    choose, members = simulation.random, simulation.membership.names
    name, fault = choose.choice(members), choose.choice([*FAULTS, "drain"])
    domain_names = {other for other in simulation.nodes if simulation.count_domains((name, other)) == 1}
    simulation.event_counts[fault] += 1
    match fault:
        case "crash":
            simulation.crash(name)
        case "domain_loss":
            for other in sorted(domain_names):
                simulation.crash(other)
        case "hung_disk":
            simulation.nodes[name].disk_stalled_until_s = end_s
        case "full_disk":
            simulation.full_names.add(choose.choice(list(simulation.nodes)))
        case "one_way_link":
            simulation.blocked_links.add((name, choose.choice([other for other in members if other != name])))
        case "one_way_domain":
            simulation.blocked_links.update(itertools.product(domain_names, simulation.nodes.keys() - domain_names))
        case "broken_spare":
            spares = [other for other in simulation.nodes if other not in members and not simulation.get_core(other)]
            simulation.broken_names.update(choose.sample(spares, min(1, len(spares))))
        case "drain":
            simulation.request_drain(name)


def run_phase(simulation):
    """No step may cost the ability to commit, unless a spare fails after its check."""
    end_s = simulation.now_s + PHASE_S
    is_stable = simulation.is_converged() and not any(
        simulation.get_core(n).is_draining for n in simulation.membership.names
    )
    for _ in range(simulation.random.choice([1, 2, 3])):
        inject_fault(simulation, end_s)
    was_able = is_stable and simulation.can_commit() and not simulation.broken_names
    unable_at_s, max_gap_s = simulation.now_s, MAX_COMMIT_GAP_S
    while simulation.now_s < end_s:
        for name in simulation.nodes:
            simulation.append(name)
        simulation.advance(1.0)
        names = simulation.membership.names
        if not (was_able or (simulation.can_commit() and simulation.broken_names.isdisjoint(names))):
            unable_at_s = simulation.now_s
        if simulation.count_domains(names) < len(names):
            max_gap_s = MAX_COMMIT_GAP_S + LIMITS.drain_timeout_s
        gap_s = simulation.now_s - max(simulation.acknowledged_at_s, unable_at_s)
        assert gap_s < max_gap_s, f"nothing was committed for {gap_s=:.0f} by {names}"


def run_schedule(seed, core_type=ReplicationCore):
    simulation = ReconfigurationSimulation(seed, core_type)

    def is_spread():
        return simulation.is_converged() and simulation.count_domains(simulation.membership.names) == 3

    try:
        simulation.advance_until(lambda: len(simulation.records) == len(simulation.nodes) and is_spread())
        for _ in range(PHASE_COUNT):
            run_phase(simulation)
            simulation.heal()
            simulation.advance(simulation.random.choice([0, 3, 10]))
        simulation.advance_until(is_spread)
    except AssertionError as error:
        raise AssertionError(f"seed={seed} at time {simulation.now_s:.2f}: {error}") from error
    return simulation
