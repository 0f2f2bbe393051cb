"""Plans what happens to the grid in a run: the times of the power flows, and what changes in each."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, Int64Array, RecordArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.graph import find_components
from gridtwin.model.grid import BranchKind, Grid, get_end_buses
from gridtwin.model.system import System
from gridtwin.simulator.grid_changes import plan_grid_changes
from gridtwin.simulator.sampling import create_generator, order_candidates
from gridtwin.simulator.scenario import GridEventSpec, RegionEventSpec, Scenario
from gridtwin.simulator.substations import BayFinder
from gridtwin.simulator.tables import (
    GRID_CHANGE_DTYPE,
    LIVE_START_US,
    LOAD_CHANGE_DTYPE,
    TRIP_DTYPE,
    find_active,
    get_injection_sigmas,
)

LOAD_STEP_SIGMAS = (22.0, 26.0)
"""The range of a load change. It leaves a margin above 20 sigma for simultaneous load drift."""
BACKLOG_FLOW_INTERVAL_US = 60_000_000
MAX_DRAW_COUNT = 60


@dataclass(frozen=True)
class Region:
    spec: RegionEventSpec
    contains_bus: BoolArray
    start_row: int
    end_row: int


@dataclass(frozen=True)
class EventPlan:
    """A trip or a change is in effect in the rows [start_row, end_row) of the truth table."""

    flow_times_us: Int64Array
    regions: list[Region]
    trips: RecordArray
    load_changes: RecordArray
    grid_changes: RecordArray


def get_flow_time_us(scenario: Scenario, start_s: float) -> int:
    """Return the time of the power flow that applies a scheduled event."""
    return scenario.get_offset_us(start_s) // 4 * 4 + 5


def find_event_rows(scenario: Scenario, flow_times_us: Int64Array, start_s: float, duration_s: float) -> list[int]:
    """Return the first rows at or after a scheduled event's start and its end."""
    times_us = [get_flow_time_us(scenario, start_s), get_flow_time_us(scenario, start_s + duration_s)]
    return [int(row) for row in np.searchsorted(flow_times_us, times_us)]


def draw_event_periods(scenario: Scenario, spec: GridEventSpec, random: np.random.Generator) -> Int64Array:
    """Return the start and end time of each of an event's changes, with shape (spec.count, 2)."""
    if spec.start_s is None:
        return np.tile([np.iinfo(np.int64).min, get_flow_time_us(scenario, spec.duration_s)], (spec.count, 1))
    starts_s = spec.start_s + random.uniform(0.0, spec.spread_s, spec.count)
    times_us = [
        get_flow_time_us(scenario, start_s + delay_s) for start_s in starts_s for delay_s in (0, spec.duration_s)
    ]
    return np.array(times_us, np.int64).reshape(-1, 2)


def draw_poisson_periods(scenario: Scenario, steps_per_s: float, random: np.random.Generator) -> Int64Array:
    """Return the start and end times of changes that arrive independently, sorted, with shape (count, 2)."""
    count = random.poisson(scenario.length_us * 1e-6 * steps_per_s / 2)
    starts_us = np.sort(random.uniform(0, scenario.length_us, count))
    ends_us = starts_us + scenario.events.hold_s * 1e6 * random.uniform(0.75, 1.25, count)
    return np.column_stack([starts_us, ends_us]).astype(np.int64) // 4 * 4 + 1


def plan_flow_times(scenario: Scenario, seed: int, periods_us: Int64Array) -> Int64Array:
    """Return the times of the power flows, which include the times in `periods_us` that lie within the run."""
    rate = scenario.events.flows_per_s
    gaps_s = create_generator(seed, "flows").uniform(0.2, 1.8, int(scenario.length_us * 1e-6 * rate * 5) + 1) / rate
    times_us = [LIVE_START_US, *(np.cumsum(gaps_s * 1e6).astype(np.int64) // 4 * 4 + 1)]
    times_us += periods_us[periods_us > 0].tolist()
    # A corruption starts at a power flow. That of a reboot must not start after the gateway's return.
    starts_s = [fault.start_s for fault in scenario.gateway_faults if fault.returns_with.startswith("zeros")]
    starts_s += [spec.start_s for spec in scenario.corruptions if scenario.events.timing == "poisson"]
    times_us += [get_flow_time_us(scenario, start_s) for start_s in starts_s]
    for event in scenario.region_events:
        times_us += [get_flow_time_us(scenario, event.start_s + delay_s) for delay_s in (0.0, event.duration_s)]
    if scenario.backlog:
        times_us += range(LIVE_START_US - scenario.backlog.span_s * 1_000_000, LIVE_START_US, BACKLOG_FLOW_INTERVAL_US)
    return np.unique(np.array([time_us for time_us in times_us if time_us < scenario.length_us], np.int64))


def get_closed_ends(grid: Grid, trips: RecordArray, row: int) -> BoolArray:
    """Return, with shape (branch_count, 2), which branch ends are closed in `row`."""
    is_closed = np.stack([grid.branches.is_from_closed, grid.branches.is_to_closed], axis=1)
    active = trips[find_active(trips, row)]
    is_operated = np.zeros_like(is_closed)
    np.logical_or.at(is_operated, active["branch_index"], active["is_opened"])
    return np.asarray(is_closed ^ is_operated)


def find_islands(grid: Grid, is_closed: BoolArray) -> tuple[int, IndexArray]:
    """Return the number of connected components, and each bus's component."""
    ends = get_end_buses(grid)[is_closed.all(axis=1)]
    return find_components(len(grid.buses), ends[:, 0], ends[:, 1])


RegionTest = Callable[[Region, RecordArray], bool]
"""Decides whether the grid has a usable power flow once a region has been disconnected by the given trips."""


class EventPlanner:
    def __init__(self, scenario: Scenario, system: System, seed: int) -> None:
        self._scenario = scenario
        self._system = system
        self._grid = grid = system.grid
        self._random = create_generator(seed, "events")
        self._seed = seed
        random, events = create_generator(seed, "event times"), scenario.events
        self._event_periods_us = [draw_event_periods(scenario, spec, random) for spec in scenario.grid_events]
        self._trip_periods_us, self._load_periods_us = (
            draw_poisson_periods(scenario, rate * (events.timing == "poisson"), random)
            for rate in (events.breaker_operations_per_s, events.load_steps_per_s)
        )
        periods_us = np.concatenate([*self._event_periods_us, self._trip_periods_us, self._load_periods_us])
        self.flow_times_us = plan_flow_times(scenario, seed, periods_us)
        self._trips = np.zeros(0, TRIP_DTYPE)
        self._has_breaker = np.zeros((len(grid.branches), 2), bool)
        self._has_breaker[system.breakers.branch_index, system.breakers.side] = True
        self._is_in_service = grid.branches.is_from_closed & grid.branches.is_to_closed
        self._is_coupler = grid.branches.kind == BranchKind.COUPLER
        self._bays = BayFinder(grid) if grid.branches.switch_kind.any() else None
        if self._bays is not None:
            self._has_breaker[grid.branches.switch_kind == 0] = True

    def _create_trips(
        self, branch: int, is_opened: BoolArray, period: tuple[int, int], event_index: int
    ) -> RecordArray:
        """In a node-breaker grid, the breakers of a branch's bays operate instead of its ends."""
        branches = self._grid.branches
        if self._bays is None or branches.switch_kind[branch]:
            return np.array([(branch, is_opened, *period, False, event_index)], TRIP_DTYPE)
        is_one_end = event_index >= 0 and self._scenario.grid_events[event_index].telemetry != "stuck_at_both_ends"
        nodes = np.array([branches.from_bus_index[branch], branches.to_bus_index[branch]])[is_opened]
        rows = [
            (breaker, self._has_breaker[breaker], *period, False, -1 if index and is_one_end else event_index)
            for index, node in enumerate(nodes.tolist())
            for breaker in self._bays.list_breakers(node)
        ]
        return np.array(rows, TRIP_DTYPE)

    def plan_events(self, is_region_usable: RegionTest) -> EventPlan:
        regions: list[Region] = []
        for spec in self._scenario.region_events:
            regions.append(self._plan_region(spec, regions, is_region_usable))
        is_operable = self._is_in_service & self._has_breaker.any(axis=1)
        if self._bays is not None:
            is_operable &= self._grid.branches.switch_kind == 0
            is_operable[self._bays.list_bus_couplers()] = True
        for region in regions:
            self._plan_unreported_trips(region, is_operable & ~self._is_coupler)
        grid_changes = np.zeros(0, GRID_CHANGE_DTYPE)
        for index, event in enumerate(self._scenario.grid_events):
            rows = np.searchsorted(self.flow_times_us, self._event_periods_us[index])
            rows = rows[rows[:, 0] < len(self.flow_times_us)]
            if event.kind in ("trip", "radial_trip"):
                self._plan_scheduled_trips(index, rows, is_operable & ~self._is_coupler)
            else:
                added = plan_grid_changes(self._system, event, rows, grid_changes, self._seed, self._random)
                grid_changes = np.concatenate([grid_changes, added])
        self._plan_random_trips(is_operable)
        self._plan_transfers()
        return EventPlan(self.flow_times_us, regions, self._trips, self._plan_load_changes(), grid_changes)

    def _plan_region(self, spec: RegionEventSpec, others: list[Region], is_usable: RegionTest) -> Region:
        substations = self._grid.substations
        start_row, end_row = find_event_rows(self._scenario, self.flow_times_us, spec.start_s, spec.duration_s)
        buses = np.arange(len(self._grid.buses))
        if spec.location is not None:
            buses = order_candidates(self._grid, buses, buses, spec.location, self._seed, self._random)
        for draw in range(MAX_DRAW_COUNT):
            centre = self._random.integers(len(substations))
            if spec.location is not None:
                centre = self._grid.buses.substation_index[buses[draw % len(buses)]]
            distance = np.hypot(
                substations.x_km - substations.x_km[centre], substations.y_km - substations.y_km[centre]
            )
            nearest = np.argsort(distance, kind="stable")[: max(1, round(spec.size_fraction * len(substations)))]
            region = Region(spec, np.isin(self._grid.buses.substation_index, nearest), start_row, end_row)
            if spec.kind == "gateway_outage":
                return region
            is_inside = region.contains_bus[get_end_buses(self._grid)]
            boundary = np.flatnonzero((is_inside[:, 0] != is_inside[:, 1]) & self._is_in_service)
            parts = [
                self._create_trips(row, self._has_breaker[row], (start_row, end_row), -1) for row in boundary.tolist()
            ]
            trips = np.concatenate([self._trips[:0], *parts])
            trips["is_boundary"] = True
            is_disjoint = not any(
                other.spec.kind != "gateway_outage" and (other.contains_bus & region.contains_bus).any()
                for other in others
            )
            has_slack = self._grid.buses.is_slack[region.contains_bus].any()
            if is_disjoint and not has_slack and trips["is_opened"].any(axis=1).all() and is_usable(region, trips):
                self._trips = np.concatenate([self._trips, trips])
                return region
        raise InvalidInputError(
            f"region_events: none of {MAX_DRAW_COUNT} random regions with size_fraction={spec.size_fraction} can form "
            f"a region of kind={spec.kind!r} that has a power flow solution; change size_fraction or the seed"
        )

    def _plan_unreported_trips(self, region: Region, is_candidate: BoolArray) -> None:
        candidates = np.flatnonzero(is_candidate & region.contains_bus[get_end_buses(self._grid)].all(axis=1))
        if region.end_row - region.start_row < 2:
            return
        for row in self._random.integers(region.start_row + 1, region.end_row, region.spec.trip_count):
            # The branch is still open when its gateways return.
            end_row = self._draw_end_row(min(region.end_row, len(self.flow_times_us) - 1))
            self._add_random_trip(candidates, [(int(row), end_row)])

    def _plan_scheduled_trips(self, event_index: int, rows: Int64Array, is_candidate: BoolArray) -> None:
        """A `trip` splits the grid only if no candidate is in a mesh; a `radial_trip` always does."""
        spec, candidates = self._scenario.grid_events[event_index], np.flatnonzero(is_candidate)
        buses = self._grid.branches.from_bus_index[candidates]
        for start_row, end_row in rows.tolist():
            branches = order_candidates(self._grid, candidates, buses, spec.location, self._seed, self._random)
            for splits in (True,) if spec.kind == "radial_trip" else (False, True):
                if self._add_trip(branches[: 5 * MAX_DRAW_COUNT], [(start_row, end_row)], splits, event_index):
                    break

    def _plan_random_trips(self, is_operable: BoolArray) -> None:
        spec = self._scenario.events
        couplers = np.flatnonzero(is_operable & self._is_coupler)
        branches = np.flatnonzero(is_operable & ~self._is_coupler)
        for row, end_rows in self._list_starts(spec.breaker_operations_per_s, self._trip_periods_us):
            for end_row in end_rows:
                periods = [(row, end_row or self._draw_end_row(row))]
                if self._random.random() < spec.reclose_fraction:
                    periods = [(row, row + 1), (row + 2, max(row + 3, periods[0][1]))]
                is_split = len(couplers) and self._random.random() < spec.bus_split_fraction
                self._add_random_trip(couplers if is_split else branches, periods)

    def _plan_transfers(self) -> None:
        """A bay's second disconnector closes, and its first opens one power flow later. They return in reverse."""
        rate = self._scenario.events.busbar_transfers_per_s
        pairs = self._bays.list_transfers() if self._bays is not None and rate else []
        for row, count in enumerate(self._count_starts(rate) if pairs else []):
            for index in self._random.integers(len(pairs), size=count):
                end_row = self._draw_end_row(row) + 2
                if not np.isin(self._trips["branch_index"], pairs[index]).any():
                    for switch, period in zip(pairs[index], ((row, end_row + 1), (row + 1, end_row)), strict=True):
                        trips = self._create_trips(switch, self._has_breaker[switch], period, -1)
                        self._trips = np.concatenate([self._trips, trips])

    def _add_random_trip(self, candidates: Int64Array, periods: list[tuple[int, int]]) -> None:
        if len(candidates):
            splits = None if self._scenario.events.trips_radial_branches else False
            self._add_trip(self._random.choice(candidates, MAX_DRAW_COUNT), periods, splits, -1)

    def _add_trip(
        self, branches: Int64Array, periods: list[tuple[int, int]], splits: bool | None, event_index: int
    ) -> bool:
        """Open the first of `branches` that is otherwise undisturbed, during each of `periods`, if there is one.

        `splits` is whether the trip must split the grid, must not, or may.
        """
        spec = self._scenario.events
        start_row, end_row = periods[0][0], periods[-1][1]
        concurrent = self._trips[(self._trips["start_row"] <= end_row) & (start_row <= self._trips["end_row"])]
        concurrent["start_row"], concurrent["end_row"] = 0, 1
        is_closed = get_closed_ends(self._grid, concurrent, 0)
        component_count = find_islands(self._grid, is_closed)[0]
        for branch in branches:
            operated = self._create_trips(branch, self._has_breaker[branch], (0, 1), -1)["branch_index"]
            if not is_closed[operated].all():
                continue
            is_closed[operated] = False
            # The line between two open bays is a component of its own.
            limit = component_count + (branch not in operated)
            if splits is None or splits == (find_islands(self._grid, is_closed)[0] > limit):
                is_opened = self._has_breaker[branch].copy()
                if is_opened.all() and self._random.random() < spec.one_end_fraction:
                    is_opened[self._random.integers(2)] = False
                parts = [self._create_trips(branch, is_opened, period, event_index) for period in periods]
                self._trips = np.concatenate([self._trips, *parts])
                return True
            is_closed[operated] = True
        return False

    def _plan_load_changes(self) -> RecordArray:
        buses = self._grid.buses
        sigma_mw = get_injection_sigmas(self._system)
        is_candidate = (sigma_mw > 0) & (buses.load_p_mw != 0) & ~buses.is_slack
        busy_until_row = np.zeros(len(buses), np.int64)
        changes = []
        for row, end_rows in self._list_starts(self._scenario.events.load_steps_per_s, self._load_periods_us):
            candidates = np.flatnonzero(is_candidate & (busy_until_row <= row))
            chosen = self._random.choice(candidates, min(len(end_rows), len(candidates)), replace=False)
            for bus, planned_end_row in zip(chosen, end_rows, strict=False):
                change_mw = sigma_mw[bus] * self._random.uniform(*LOAD_STEP_SIGMAS)
                is_decrease = change_mw < buses.load_p_mw[bus] and self._random.random() < 0.5
                end_row = planned_end_row or self._draw_end_row(row)
                changes.append((bus, -change_mw if is_decrease else change_mw, row, end_row))
                busy_until_row[bus] = self._draw_end_row(min(end_row, len(self.flow_times_us) - 1)) + 1
        return np.array(changes, LOAD_CHANGE_DTYPE)

    def _list_starts(self, steps_per_s: float, poisson_periods_us: Int64Array) -> list[tuple[int, list[int]]]:
        """Return rows, each with the end rows of the changes that begin in it; 0 for one that is yet to be drawn."""
        if self._scenario.events.timing == "poisson":
            rows = np.searchsorted(self.flow_times_us, poisson_periods_us).tolist()
            return [(row, [end_row]) for row, end_row in rows if row < len(self.flow_times_us)]
        return [(row, [0] * count) for row, count in enumerate(self._count_starts(steps_per_s))]

    def _count_starts(self, steps_per_s: float) -> list[int]:
        """Return how many changes begin in each row. Each change makes two steps; a backlog row has one second's."""
        elapsed_s = np.diff(np.maximum(self.flow_times_us, 0), prepend=0) * 1e-6
        elapsed_s[1:][self.flow_times_us[1:] < LIVE_START_US] = 1.0
        return [int(count) for count in np.diff(np.floor(np.cumsum(elapsed_s) * steps_per_s / 2), prepend=0)]

    def _draw_end_row(self, start_row: int) -> int:
        hold_us = self._scenario.events.hold_s * 1e6 * self._random.uniform(0.75, 1.25)
        return int(np.searchsorted(self.flow_times_us, self.flow_times_us[start_row] + hold_us))
