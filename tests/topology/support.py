"""Node-breaker grids with a known truth."""

import asyncio
from dataclasses import replace
from functools import cache

import numpy as np

from gridtwin.estimation.boundary.exchange import create_memory_exchanges
from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.model.assembly import build_system
from gridtwin.model.graph import find_components
from gridtwin.model.grid import get_end_buses
from gridtwin.model.importers.switches import add_manual_points
from gridtwin.model.sensors import Position, SensorKind
from gridtwin.model.state import Label, concatenate_states
from gridtwin.model.tables import select_rows
from gridtwin.offline import estimate_readings
from gridtwin.simulator.placement import create_sensors
from gridtwin.simulator.substations import BayFinder, add_substations
from gridtwin.topology.estimator import create_estimator
from tests.estimation.support import assert_ties_agree, create_case, flatten_state, load_grid, subtract_values


@cache
def create_substations(layout=None, name="case57", area_count=2):
    grid = load_grid(name)
    sensors = create_sensors(grid, 20 * len(grid.buses), len(grid.buses) // 6, 1)
    sensors = select_rows(sensors, sensors.kind != SensorKind.ANGLE_DEG)
    return build_system(*add_substations(grid, sensors, 1, layout), area_count)


def remove_statuses(system, switches, area_count=1):
    """Return `system` with manual points instead of the sensors of `switches`."""
    is_removed = (system.sensors.kind == SensorKind.BREAKER) & np.isin(system.sensors.element_index, switches)
    return build_system(
        system.grid, add_manual_points(system.grid, select_rows(system.sensors, ~is_removed)), area_count
    )


def create_switched_case(system, operated=(), seed=0, **options):
    """Return the case in which the switches `operated` are not in their normal positions."""
    branches = system.grid.branches
    is_closed = branches.is_from_closed ^ np.isin(np.arange(len(branches)), operated)
    switched = replace(system, grid=replace(system.grid, branches=replace(branches, is_from_closed=is_closed)))
    case = replace(create_case(switched, seed, **options), system=system)
    case.is_present &= ~system.sensors.is_manual
    return case


def set_report(case, switch, position):
    case.value[case.find_sensors(SensorKind.BREAKER, switch)] = position
    return case


def estimate_offline(case):
    return estimate_readings(create_estimator(case.system), case.get_readings(), case.as_of_us)


def get_position(case, state, switch):
    return state.breakers[case.find_breaker(switch, 0)]


def list_line_breakers(system, line):
    finder = BayFinder(system.grid)
    return [switch for node in get_end_buses(system.grid)[line].tolist() for switch in finder.list_breakers(node)]


def find_loaded_line(system):
    """Return the most loaded line that has P meters at both ends and is no tie, apart from those of the slack bus."""
    case, grid = create_case(system), system.grid
    areas = np.searchsorted(system.partition.bus_start, get_end_buses(grid), side="right")
    is_metered = [
        len(set(system.sensors.side[case.find_sensors(SensorKind.P_FLOW_MW, line)])) == 2
        for line in range(len(grid.branches))
    ]
    flow_mw = np.abs(case.branch_truth[:, 0])
    return int(np.argmax(flow_mw * is_metered * (areas[:, 0] == areas[:, 1]) * (flow_mw < 60)))


def find_loaded_coupler(system):
    """Return the bus coupler with the largest flow below 60 MW, whose opening leaves everything energized."""
    flow_mw = np.abs(create_case(system).branch_truth[:, 0])
    couplers = sorted(BayFinder(system.grid).list_bus_couplers(), key=lambda row: -flow_mw[row] * (flow_mw[row] < 60))
    return next(
        row for row in couplers if create_switched_case(system, [row]).is_energized.sum() == len(system.grid.buses)
    )


def list_loaded_transfer(system, coupler):
    """Return the open and the closed selector of the bay whose transfer changes the flow of `coupler` most."""
    ends, flow_mw = get_end_buses(system.grid), np.abs(create_case(system).branch_truth[:, 0])
    level = find_components(len(system.grid.buses), *ends[system.grid.branches.switch_kind > 0].T)[1][ends[:, 0]]
    pairs = (pair for pair in BayFinder(system.grid).list_transfers() if level[pair[0]] == level[coupler])
    return list(max(pairs, key=lambda pair: flow_mw[pair[1]]))


def list_bay_switches(system, node):
    """Return the breaker of the bay that ends at `node`, and its closed disconnector."""
    (breaker,), branches = BayFinder(system.grid).list_breakers(node), system.grid.branches
    return breaker, int(
        np.argmax((branches.to_bus_index == branches.from_bus_index[breaker]) & branches.is_from_closed)
    )


def find_feeder(system):
    """Return the node of the largest metered load below 40 MW, its breaker and its closed disconnector."""
    load_mw, sensors = system.grid.buses.load_p_mw, system.sensors
    is_metered = np.isin(np.arange(len(load_mw)), sensors.element_index[sensors.kind == SensorKind.P_INJECTION_MW])
    node = int(np.argmax(load_mw * is_metered * (load_mw < 40)))
    return node, *list_bay_switches(system, node)


def assert_no_false_value(case, state):
    """By the limits of P5, without exemptions, and with the checks of P4 and P11."""
    errors = np.abs(subtract_values(state, case.bus_truth, case.branch_truth))
    limits = np.concatenate([np.tile([0.01, np.inf, 5, 5], len(state.buses)), np.full(4 * len(state.branches), 5)])
    assert not np.flatnonzero((errors > limits) & (errors > 6 * flatten_state(state, "sigma"))).tolist()
    breakers = case.system.breakers
    truth = np.where(case.is_closed[breakers.branch_index, breakers.side], Position.CLOSED, Position.OPEN)
    assert not np.flatnonzero(
        (state.breakers["label"] != Label.UNKNOWN) & (state.breakers["position"] != truth)
    ).tolist()
    is_known = state.energized["label"] != Label.UNKNOWN
    assert not np.flatnonzero(is_known & (state.energized["value"] != case.is_energized)).tolist()
    assert_ties_agree(case.system, state)


class Workers:
    """Live estimators that exchange their messages in memory, with an attempt every 0.25 s."""

    def __init__(self, system, count=2):
        self.system, self.estimators = system, [create_estimator(system) for _ in range(count)]
        self.area_worker = assign_areas(system.partition, count)
        self.attempt_count, self.states, self.checkpoints = 0, {}, {}
        self._changed_at_us, self._reports = np.zeros(len(system.breakers), np.int64), None

    async def _run_attempt(self, as_of_us, frames):
        exchanges = create_memory_exchanges(len(self.estimators))
        calls = [
            estimator.estimate(as_of_us, frames, self.area_worker, index, exchanges[index])
            for index, estimator in enumerate(self.estimators)
        ]
        parts = await asyncio.gather(*calls)
        for estimator, states in zip(self.estimators, parts, strict=True):
            self.states |= states
            self.checkpoints |= estimator.create_checkpoints(states)
        while sum(estimator.advance_deferred_search() for estimator in self.estimators):
            pass
        return concatenate_states([self.states[area] for area in sorted(self.states)])

    def _date_changes(self, frames, as_of_us):
        reports = np.concatenate([frame.breakers["position"] for frame in frames])
        self._changed_at_us[reports != (reports if self._reports is None else self._reports)] = as_of_us - 100_000
        self._reports = reports
        for frame, times_us in zip(
            frames, np.split(self._changed_at_us, self.system.partition.breaker_start[1:-1]), strict=True
        ):
            is_recent = as_of_us - times_us <= 5_000_000
            frame.breakers["change_age_us"][is_recent] = as_of_us - times_us[is_recent]

    def run(self, attempt_count, operated=(), reports=None, edit_frames=None):
        """Return the (case, state) of each attempt. `reports` has the positions of stuck statuses."""
        results = []
        for _ in range(attempt_count):
            self.attempt_count += 1
            case = create_switched_case(self.system, operated, self.attempt_count, time_s=self.attempt_count / 4)
            for switch, position in (reports or {}).items():
                set_report(case, switch, position)
            self._date_changes(frames := case.get_frames(), case.as_of_us)
            frames = edit_frames(case, frames) if edit_frames else frames
            results.append((case, asyncio.run(self._run_attempt(case.as_of_us, dict(enumerate(frames))))))
        return results

    def replace_worker(self, index):
        self.estimators[index] = create_estimator(self.system)
        for area in np.flatnonzero(self.area_worker == index).tolist():
            self.estimators[index].adopt(area, self.states[area], self.checkpoints[area])
