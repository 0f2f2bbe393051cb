"""Random substations, switching and faults, and an oracle that shares no code with `gridtwin.topology`."""

from dataclasses import dataclass, field, replace
from itertools import combinations

import numpy as np

from gridtwin.model.assembly import build_system
from gridtwin.model.frame import CrewReport, Evidence
from gridtwin.model.graph import find_components
from gridtwin.model.grid import SwitchKind, get_end_buses
from gridtwin.model.importers.switches import add_manual_points
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, Reason, ValueFlag
from gridtwin.model.tables import concatenate_tables, join_text, select_rows
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.substations import LAYOUTS, add_substations
from gridtwin.telemetry.crew_reports.frames import apply_report
from tests.estimation.support import load_grid
from tests.topology.support import Workers, create_switched_case

STEP_COUNT = 4
ATTEMPTS_PER_STEP = 6
"""A value may be wrong for the first four, which take 1 s."""
UNDECIDABLE_SIGMAS = 12


def add_bypasses(grid, nodes, busbars):
    """Return `grid` with a normally open disconnector from each of `busbars` to its item of `nodes`."""
    branches, count = grid.branches, len(nodes)
    rows = np.full(count, np.argmax(branches.switch_kind == SwitchKind.DISCONNECTOR))
    ends = {"from_bus_index": np.array(busbars, np.int32), "to_bus_index": np.array(nodes, np.int32)}
    ids = branches.id.max() + 1 + np.arange(count)
    bypasses = select_rows(branches, rows, id=ids, is_from_closed=np.zeros(count, bool), **ends)
    return replace(grid, branches=concatenate_tables([branches, bypasses]))


def add_switch_meters(sensors, switches):
    """Return `sensors` with P and Q meters at `switches`, on the gateways of their statuses."""
    statuses = np.flatnonzero((sensors.kind == SensorKind.BREAKER) & np.isin(sensors.element_index, switches))
    count, parts = len(statuses), [sensors]
    for kind in (SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR):
        columns = {"kind": np.full(count, kind, np.uint8), "sigma": np.full(count, 0.4)}
        ids = join_text(sensors.id[statuses], b"-", kind.name.encode())
        parts.append(select_rows(sensors, statuses, id=ids, is_on_change=np.zeros(count, bool), **columns))
    joined = concatenate_tables(parts)
    return replace(joined, gateway_id=sensors.gateway_id, gateway_flush_interval_s=sensors.gateway_flush_interval_s)


def move_to_new_gateway(sensors, rows):
    gateway_index = sensors.gateway_index.copy()
    gateway_index[rows] = len(sensors.gateway_id)
    return replace(
        sensors,
        gateway_index=gateway_index,
        gateway_id=np.append(sensors.gateway_id, b"added"),
        gateway_flush_interval_s=np.append(sensors.gateway_flush_interval_s, sensors.gateway_flush_interval_s[0]),
    )


def add_crew_reports(positions, unapplied=()):
    """Return an `edit_frames` with a crew report of each switch in `positions`."""

    def edit_frames(case, frames):
        frames = list(frames)
        for switch, position in positions.items():
            area, row = case.find_breaker_row(switch, 0)
            report = CrewReport(0, 1, position, 2**62, row, Evidence.NONE, [])
            if switch not in unapplied:
                apply_report(frames[area], report, case.as_of_us)
            frames[area] = replace(frames[area], reports=[*frames[area].reports, report])
        return frames

    return edit_frames


def draw_system(random):
    plain, seed = load_grid("case14"), int(random.integers(2**31))
    sensors = create_sensors(plain, int(random.choice([14, 20])) * len(plain.buses), 6, seed)
    sensors = select_rows(sensors, sensors.kind != SensorKind.ANGLE_DEG)
    grid, sensors = add_substations(plain, sensors, seed, random.choice([None, *LAYOUTS]))
    kinds, is_status = grid.branches.switch_kind, sensors.kind == SensorKind.BREAKER
    share = np.where(kinds == SwitchKind.DISCONNECTOR, random.choice([0.3, 1.0]), random.choice([0.0, 0.1]))
    sensors = select_rows(
        sensors, ~is_status | (random.random(len(kinds)) >= share).take(sensors.element_index, mode="clip")
    )
    sensors = add_switch_meters(sensors, random.choice(np.flatnonzero(kinds == SwitchKind.BREAKER), random.integers(3)))
    if random.random() < 0.3:
        sensors = move_to_new_gateway(sensors, [random.choice(np.flatnonzero(sensors.kind == SensorKind.BREAKER))])
    lines = random.choice(len(plain.branches), 4, replace=False)
    nodes, busbars = (get_end_buses(item)[lines, lines % 2] for item in (grid, plain))
    grid = add_bypasses(grid, nodes[nodes != busbars], busbars[nodes != busbars])
    return build_system(grid, add_manual_points(grid, sensors), int(random.integers(1, 4)))


@dataclass
class Scenario:
    system: object
    operated: set = field(default_factory=set)
    crew_reports: dict = field(default_factory=dict)
    stuck_statuses: dict = field(default_factory=dict)

    def __post_init__(self):
        branches, sensors = self.system.grid.branches, self.system.sensors
        self.ends, self.is_switch = get_end_buses(self.system.grid), branches.switch_kind > 0
        self.is_manual = np.isin(np.arange(len(branches)), sensors.element_index[sensors.is_manual])
        self.level = find_components(len(self.system.grid.buses), *self.ends[self.is_switch].T)[1]

    def get_position(self, switch):
        is_closed = self.system.grid.branches.is_from_closed[switch] ^ (switch in self.operated)
        return Position.CLOSED if is_closed else Position.OPEN

    def solve(self, operated):
        """Return the case without noise, or None if its power flow has no plausible solution."""
        try:
            case = create_switched_case(self.system, sorted(operated), noise=0)
        except AssertionError:
            return None
        return case if (np.abs(case.bus_truth[case.is_energized, 0] - 1) < 0.2).all() else None

    def draw_step(self, random):
        """Operate up to three adjacent switches, or undo earlier operations. Crews report half of theirs."""
        is_undo = self.operated and random.random() < 0.3
        switches = [int(random.choice(sorted(self.operated) if is_undo else np.flatnonzero(self.is_switch)))]
        for _ in range(random.integers(3)):
            is_adjacent = self.is_switch & np.isin(self.ends, self.ends[switches]).any(axis=1)
            switches.append(int(random.choice(np.flatnonzero(is_adjacent))))
        if self.solve(self.operated ^ set(switches)) is None:
            return
        for switch in sorted(set(switches)):
            if not self.is_manual[switch] and not self.stuck_statuses and random.random() < 0.15:
                self.stuck_statuses[switch] = self.get_position(switch)
            self.operated ^= {switch}
            if self.is_manual[switch] and not is_undo and random.random() < 0.5:
                self.crew_reports[switch] = self.get_position(switch)

    def is_undecidable(self, case):
        """Return whether a report is wrong, and would explain every reading if it were right."""
        wrong = [
            key for key, item in (self.crew_reports | self.stuck_statuses).items() if item != self.get_position(key)
        ]
        sigmas, truth = self.system.sensors.sigma, self.solve(self.operated)
        for count in range(1, len(wrong) + 1):
            for switches in combinations(wrong, count):
                other = self.solve(self.operated ^ set(switches))
                if (
                    other
                    and not (case.is_present & (np.abs(other.value - truth.value) > UNDECIDABLE_SIGMAS * sigmas)).any()
                ):
                    return True
        return False

    def list_alternatives(self, case):
        """Yield the closed branches and the live buses of the truth, and of the positions with the same readings.

        Those differ from the truth in up to two switches without any report, and join the same equipment and sensors.
        """
        grid, sensors, is_closed = self.system.grid, self.system.sensors, case.is_closed.all(axis=1)
        yield is_closed, case.is_energized
        is_anchor = ~grid.buses.is_zero_injection | (grid.buses.shunt_susceptance_pu != 0)
        is_anchor[self.ends[~self.is_switch]] = is_anchor[case.home_bus[sensors.kind != SensorKind.BREAKER]] = True
        is_flow = np.isin(sensors.kind, (SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR))
        metered = np.intersect1d(sensors.element_index[is_flow], np.flatnonzero(self.is_switch))
        is_free = self.is_manual & ~np.isin(np.arange(len(is_closed)), list(self.crew_reports))
        for level in np.setdiff1d(self.level[self.ends[sorted(self.operated), 0]], self.level[self.ends[metered, 0]]):
            nodes = np.flatnonzero(self.level == level).tolist()
            switches = np.flatnonzero(self.is_switch & (self.level[self.ends[:, 0]] == level))
            closed, free = set(switches[is_closed[switches]].tolist()), switches[is_free[switches]].tolist()
            anchors = [node for node in nodes if is_anchor[node]]
            expected = [*map(self._label_nodes(nodes, anchors, closed).get, anchors)]
            for flipped in (*combinations(free, 1), *combinations(free, 2)):
                labels = self._label_nodes(nodes, anchors, closed ^ set(flipped))
                if [*map(labels.get, anchors)] == expected:
                    other, is_live = is_closed.copy(), case.is_energized.copy()
                    other[list(flipped)] ^= True
                    is_live[nodes] = [node in labels and case.is_energized[labels[node]] for node in nodes]
                    yield other, is_live

    def _label_nodes(self, nodes, anchors, closed):
        """Return, for each node that the `closed` switches join to one of `anchors`, the first such anchor."""
        neighbours, labels = {node: [] for node in nodes}, {}
        for first, second in self.ends[list(closed)].tolist():
            neighbours[first].append(second)
            neighbours[second].append(first)
        for anchor in anchors:
            pending = [anchor]
            while pending:
                if (node := pending.pop()) not in labels:
                    labels[node] = anchor
                    pending += neighbours[node]
        return labels

    def list_violations(self, case, state):
        """Return the (kind, row) of each published value that some permitted positions falsify."""
        rows, energized, switches = state.breakers, state.energized, self.system.breakers.branch_index
        is_claimed = (rows["label"] != Label.UNKNOWN) & ~np.isin(rows["reason"], (Reason.MEASURED, Reason.OVERRIDE))
        is_known, violations = energized["label"] != Label.UNKNOWN, set()
        is_checked = energized["flags"] & ValueFlag.CRITICAL.value == 0
        for is_closed, is_live in self.list_alternatives(case):
            is_wrong = is_claimed & ((rows["position"] == Position.CLOSED) != is_closed[switches])
            violations |= {("position", int(row)) for row in switches[is_wrong]}
            is_wrong = is_known & (energized["value"] != is_live)
            violations |= {("dead", int(row)) for row in np.flatnonzero(is_wrong & is_live)}
            violations |= {("live", int(row)) for row in np.flatnonzero(is_wrong & ~is_live & is_checked)}
        return sorted(violations)


def run_scenario(seed):
    """Yield the scenario, the case and the state at the end of each step that the readings can decide."""
    random = np.random.default_rng(seed)
    scenario = Scenario(draw_system(random))
    workers = Workers(scenario.system, min(scenario.system.partition.area_count, 2))
    workers.run(2)
    for _ in range(STEP_COUNT):
        scenario.draw_step(random)
        arguments = sorted(scenario.operated), scenario.stuck_statuses, add_crew_reports(scenario.crew_reports)
        workers.run(1, *arguments)
        if random.random() < 0.15:
            workers.replace_worker(0)
        case, state = workers.run(ATTEMPTS_PER_STEP - 1, *arguments)[-1]
        if not scenario.is_undecidable(case):
            yield scenario, case, state
