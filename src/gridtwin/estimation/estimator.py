"""One worker's part of the distributed estimate."""

import asyncio
import struct
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.errors import InvalidInputError
from gridtwin.estimation.area import Area
from gridtwin.estimation.boundary.blocks import Attempt, Boundary, BoundarySolver
from gridtwin.estimation.boundary.exchange import Exchange, create_tag, gather_all
from gridtwin.estimation.boundary.merge_tree import MergeTreeSolver
from gridtwin.estimation.explanations.explainer import Budget
from gridtwin.estimation.explanations.model_errors import LEVEL_COUNT, choose_model_sigma
from gridtwin.estimation.explanations.region import RegionBuilder
from gridtwin.estimation.idleness import IdleStates
from gridtwin.estimation.measurements.lag import compute_step_ratio
from gridtwin.estimation.network.islands import resolve_islands
from gridtwin.estimation.network.layout import (
    BOTH_CLOSED,
    COMPONENT_DTYPE,
    ISLAND_DTYPE,
    TIE_END_DTYPE,
    UNREPORTED,
    StateTables,
)
from gridtwin.estimation.network.tables import TableBuilder
from gridtwin.estimation.network.ties import decide_ties
from gridtwin.estimation.parameters import (
    COLD_ROUND_LIMIT,
    LEADING_SCORE_RATIO,
    MAX_SURVEYED_AREA_COUNT,
    OFFLINE_ROUND_LIMIT,
    WARM_ROUND_LIMIT,
)
from gridtwin.estimation.rounds import Change, Round
from gridtwin.estimation.searches import SearchScheduler
from gridtwin.model.frame import Frame
from gridtwin.model.state import ANALOG_DTYPE, BRANCH_COLUMNS, BREAKER_DTYPE, BUS_COLUMNS, ENERGIZED_DTYPE, State
from gridtwin.model.system import System

_REQUEST_SIZE = struct.Struct("<I")
_WAKE_ROUND_INDEX = 1 << 9
"""Of the first exchange's repetition, if only some workers were idle in it."""
SUMMARY_DTYPE = np.dtype(
    [
        ("residual_score", "<f4"),
        ("component_count", "<i4"),
        ("change", "<i2"),
        ("is_cold", "i1"),
        ("is_silent", "i1"),
        ("has_frame", "?"),
        ("model_costs", "<f4", LEVEL_COUNT),
        ("step_counts", "<f4", 2),
    ]
)
_SUMMARY_BYTES = np.dtype((np.void, SUMMARY_DTYPE.itemsize))
_TIE_END_BYTES = np.dtype((np.void, TIE_END_DTYPE.itemsize))
_COMPONENT_BYTES = np.dtype((np.void, COMPONENT_DTYPE.itemsize))
"""NumPy copies opaque items many times faster than structured ones."""


@dataclass(frozen=True)
class _Assignment:
    key: tuple[bytes, int]
    worker_areas: dict[int, IndexArray]
    worker_slots: dict[int, IndexArray]
    shared_slots: dict[int, IndexArray]
    """For each neighbouring worker: this worker's ends of the ties between the two."""
    far_slots: dict[int, IndexArray]
    """For each neighbouring worker: its ends of those ties."""


def _normalize_frames(areas: list[Area], frames: Mapping[int, Frame | None]) -> dict[int, Frame | None]:
    return {area.index: frames.get(area.index) and area.normalize_frame(frames[area.index]) for area in areas}


class Estimator:
    """Estimates the areas of one worker, together with the other workers' estimators. It runs one attempt at a time.

    An attempt is a series of rounds. Before each, all workers exchange a summary of every area, from which each derives
    the same tie positions, islands and set of changed areas. The attempt ends when no area requests another round.
    """

    def __init__(
        self,
        system: System,
        create_solver: Callable[[Boundary], BoundarySolver] = MergeTreeSolver,
        *,
        rejects_bad_data: bool = True,
        is_exact: bool = True,
    ) -> None:
        """Without `rejects_bad_data`, the result is the plain WLS estimate of all plausible readings.

        Without `is_exact`, an offline flat start stops at the live tolerance and omits currents close to zero.
        """
        self.max_offline_solve_count = np.inf
        """For the searches of one attempt that is not live. Only for a single worker."""
        self._is_exact = is_exact
        self._rejects_bad_data = rejects_bad_data
        self.system = system
        self.model_sigma = 0.0
        """The estimated relative error of all impedances."""
        self.round_count = 0
        """The number of rounds that the latest attempt took."""
        self._boundary = boundary = Boundary(system)
        self._builder = TableBuilder(system, boundary)
        self._regions = RegionBuilder(system, boundary, self._builder.is_source)
        self._solver = create_solver(boundary)
        self._areas: dict[int, Area] = {}
        self._preloaded: dict[int, Frame] = {}
        self._checkpoints: dict[int, bytes] = {}
        """A live attempt encodes each while the area's tables are in the processor's cache."""
        self._idle = IdleStates(self._builder.max_reading_age_us)
        self._searches: SearchScheduler | None = None
        """Of the latest attempt, if that is live."""
        self.unexplained_areas: list[int] = []
        """The areas whose search had not ended when the latest attempt did."""
        self.joined_tables: StateTables
        """The latest attempt's states are views of these, in the order of their areas."""
        self._assignment = _Assignment((b"", -1), {}, {}, {}, {})
        self._summaries = np.zeros(boundary.area_count, SUMMARY_DTYPE)
        self._tie_table = np.zeros(len(boundary.slot_area), TIE_END_DTYPE)
        self._slot_accepted = np.zeros(len(boundary.slot_area), np.uint8)
        self._base = np.zeros((len(boundary.bus_index), 2))
        self._neighbours = np.unique(np.stack([boundary.slot_area, boundary.slot_area[boundary.far_slot]]), axis=1)

    def prepare(self, areas: Iterable[int]) -> None:
        """Build the tables and matrix structures of `areas`, so that they can move here without delay."""
        from gridtwin.estimation.warmup import warm_up_kernels  # It runs an Estimator itself.

        warm_up_kernels()
        for area in areas:
            self.get_area(int(area)).prepare_structures()

    def prepare_searches(self, areas: Iterable[int]) -> None:
        """Build the regions of `areas`. Otherwise the first search of each starts with a step that delays a version."""
        self._regions.prepare_regions(map(int, areas))

    def adopt(self, area: int, state: State | None, checkpoint: bytes = b"") -> None:
        """Continue `area` from its last published state and checkpoint, instead of this estimator's own past."""
        self._idle.clear()
        self._checkpoints.pop(area, None)
        self._preloaded.pop(area, None)
        self.get_area(area).adopt_state(state, checkpoint)

    def create_checkpoints(self, areas: Iterable[int]) -> dict[int, bytes]:
        """Return the checkpoints that belong to the latest attempt's states."""
        return {area: self._checkpoints.get(area) or self.get_area(area).create_checkpoint() for area in areas}

    def reset(self) -> None:
        """Forget every estimate and verdict, so that the next result equals that of a new estimator."""
        self._searches, self.model_sigma, self._checkpoints, self._preloaded = None, 0.0, {}, {}
        self._idle.clear()
        self._tie_table["supply_time_ms"] = 0
        for area in self._areas.values():
            area.reset()

    def release_areas(self) -> Iterator[None]:
        """Free one area's memory in each step. The estimator is unusable afterwards."""
        while self._areas:
            vars(self._areas.popitem()[1]).clear()  # An area has reference cycles.
            yield

    def get_area(self, index: int) -> Area:
        if index not in self._areas:
            if not 0 <= index < self._boundary.area_count:
                raise InvalidInputError(f"area={index} does not exist; expected 0 to {self._boundary.area_count - 1}")
            self._areas[index] = Area(
                self.system, self._boundary, self._builder, self._regions, index, self._rejects_bad_data
            )
        return self._areas[index]

    def preload_frames(self, as_of_us: int, frames: Mapping[int, Frame]) -> None:
        """Load some of the next live attempt's `frames` before the others arrive. No attempt may be running."""
        if self._searches is not None:
            self._searches.close_requests()
        for index, frame in () if self._idle.is_idle else frames.items():
            self.get_area(index).load_frame(frame, int(as_of_us), self._tie_table, True)
            self._preloaded[index] = frame

    async def estimate(
        self,
        as_of_us: int,
        frames: Mapping[int, Frame | None],
        area_worker: IndexArray,
        worker_index: int,
        exchange: Exchange,
        is_live: bool = True,
    ) -> dict[int, State]:
        """Return the state of each area a with `area_worker[a] == worker_index`. A missing frame counts as None.

        Every worker that has an area must make the same call. It may be cancelled at any time.
        A live attempt does a bounded amount of work, and leaves all searches to `advance_deferred_search`. What it
        cannot settle is unknown, and the next one continues.
        """
        attempt = Attempt(area_worker, worker_index, exchange)
        self._searches = None
        self._update_assignment(area_worker, worker_index)
        if worker_index not in self._assignment.worker_areas:
            return {}
        areas = [self.get_area(index) for index in self._assignment.worker_areas[worker_index].tolist()]
        first_round_index, idle = 0, self._idle
        if is_live and idle.is_idle and idle.can_repeat(as_of_us, _normalize_frames(areas, frames)):
            # An empty payload says so. Unless all are empty, this worker loads its frames and all exchange again.
            workers = list(self._assignment.worker_areas)
            payloads, _ = await gather_all(exchange, workers, worker_index, create_tag(0, 0), b"", {})
            if not any(payloads.values()):
                idle.as_of_us, idle.is_repeating, self.unexplained_areas = as_of_us, True, []
                return dict(idle.states)
            first_round_index = _WAKE_ROUND_INDEX
        for area in areas if idle.is_repeating else ():
            if area.index in idle.states:
                area.repeat_frame(idle.as_of_us, self._tie_table)
        was_empty = idle.states.keys() == {area.index for area in areas}
        idle.clear()
        blocks = {area.index: area.block for area in areas}
        budget = Budget(0 if is_live else self.max_offline_solve_count)
        preloaded, self._preloaded = self._preloaded, {}
        for _ in () if is_live else areas:  # Live, a restoration crosses one area in each attempt.
            if not sum(a.spread_restorations(frames.get(a.index), int(as_of_us), self._tie_table) for a in areas):
                break
        for area in areas:
            if area.index not in preloaded or preloaded[area.index] is not frames.get(area.index):
                area.load_frame(frames.get(area.index), int(as_of_us), self._tie_table, is_live)
            if area.is_cold:
                await asyncio.sleep(0)
        searches, workers = SearchScheduler(self._regions, attempt, areas), list(self._assignment.worker_areas)
        if is_live:
            self._searches = searches
        else:
            await searches.complete_searches(workers, budget, 0)
        apply_topology = await self._exchange_topology(attempt, areas, first_round_index)
        is_exact = self._is_exact and not is_live and bool(self._summaries["is_cold"].mean() > 0.5)
        round_limit = COLD_ROUND_LIMIT if self._summaries["is_cold"].any() else WARM_ROUND_LIMIT
        round_limit = round_limit if is_live else OFFLINE_ROUND_LIMIT
        is_changed: BoolArray = np.ones(len(area_worker), np.bool_)
        is_settled = not self._summaries["is_cold"].any()
        is_topology_new = True
        for round_index in range(round_limit):
            for area in areas:
                # One pass over the areas loads each one's tables into the processor's cache once.
                if is_topology_new:
                    apply_topology(area)
                if is_changed[area.index]:
                    area.solver.condense_model(self._base, is_exact)
            await self._solver.solve(blocks, is_changed, attempt, 2 * round_index)
            if not is_live and budget.solve_count <= 0 and is_settled:
                round_limit = min(round_limit, round_index + WARM_ROUND_LIMIT)
            remaining_count = round_limit - 1 - round_index
            current = Round(round_index, remaining_count, is_live, is_exact, is_settled, budget.solve_count > 0)
            changes = []
            for area in areas:
                changes.append(area.solver.review_solution(current, self._tie_table, self._base))
                area.describe_solution(self._tie_table)
            await self._exchange_summaries(attempt, areas, changes, 2 * round_index + 1)
            self.round_count = round_index + 1
            self._update_model_sigma(areas, is_live)
            is_changed = self._summaries["change"] != Change.NONE
            is_settled = not (self._summaries["change"] == Change.LINEARIZATION).any()
            if not is_changed.any():
                break
            if (self._summaries["change"] == Change.WITHDRAWAL).any():
                is_topology_new = False
                continue
            for area in areas:
                if is_changed[area.index]:
                    area.solver.move_point()
            is_topology_new = bool((self._summaries["change"] == Change.SEARCH).any())
            if is_topology_new:
                self._explain_residuals(areas)
                for area in areas:
                    area.loader.restart_from_estimate()
                await searches.complete_searches(workers, budget, 2 * round_index + 2)
                apply_topology = await self._exchange_topology(attempt, areas, 2 * round_index + 2)
                is_changed[:] = True
        states = self._create_states(areas)
        if is_live and self._summaries["is_silent"].all():
            idle.record_attempt(int(as_of_us), _normalize_frames(areas, frames), states, was_empty)
        self.unexplained_areas = [a.index for a in areas if a.wants_evidence or a.explainer.is_searching]
        self._explain_residuals(areas)
        searches.finish_attempt()
        return states

    def _create_states(self, areas: list[Area]) -> dict[int, State]:
        is_grid_silent, states, self._checkpoints = bool(self._summaries["is_silent"].all()), {}, {}
        bus_count, branch_count, breaker_count = map(sum, zip(*(area.row_counts for area in areas), strict=True))
        self.joined_tables = buses, energized, branches, breakers = (
            np.zeros((bus_count, len(BUS_COLUMNS)), ANALOG_DTYPE),
            np.zeros(bus_count, ENERGIZED_DTYPE),
            np.zeros((branch_count, len(BRANCH_COLUMNS)), ANALOG_DTYPE),
            np.zeros(breaker_count, BREAKER_DTYPE),
        )
        bus = branch = breaker = 0
        step_ratio = compute_step_ratio(self._summaries["step_counts"])
        for area in areas:
            area.tables.step_ratio = step_ratio
            bus_count, branch_count, breaker_count = area.row_counts
            own_buses = slice(bus, bus + bus_count)
            own_branches, own_breakers = (
                branches[branch : branch + branch_count],
                breakers[breaker : breaker + breaker_count],
            )
            tables = buses[own_buses], energized[own_buses], own_branches, own_breakers
            states[area.index] = area.create_state(self._tie_table, is_grid_silent, tables)
            if area.inputs.is_live:
                self._checkpoints[area.index] = area.create_checkpoint()
            bus, branch, breaker = bus + bus_count, branch + branch_count, breaker + breaker_count
        return states

    @property
    def has_frame(self) -> BoolArray:
        """For each area of the grid, in the latest attempt."""
        return self._summaries["has_frame"]

    def list_unlocated_openings(self, area: int) -> list[int]:
        """Return the breakers of `area` whose branch was open in the latest attempt, with no report at either end."""
        tables = self._areas[area].tables
        ends = tables.ends.reshape(-1, 2)
        is_open = (tables.branches["accepted"] & BOTH_CLOSED == 0) & (ends["report"] == UNREPORTED).all(axis=1)
        return list(ends["breaker"][is_open[:, None] & ends["is_own"] & (ends["breaker"] >= 0)].tolist())

    @property
    def has_search_backlog(self) -> bool:
        return self._searches is not None and self._searches.has_backlog

    def advance_deferred_search(self) -> bool:
        """Do one short step of the live searches. Return False if none is left until a message or an attempt arrives.

        It may be called at any time, also while an attempt waits. The next attempt adopts the conclusions.
        """
        return self._searches is not None and self._searches.advance_search()

    def record_earlier_frames(self, as_of_us: int, frames: Mapping[int, Frame]) -> None:
        """Give an estimate without a previous attempt the facts that a live one would have: steps and repeats."""
        for index, frame in frames.items():
            self.get_area(index).record_earlier_frame(frame, as_of_us)

    def record_earlier_reports(self, as_of_us: int, frames: Mapping[int, Frame]) -> None:
        """Give an estimate without a previous attempt the changes of positions that slow scans may precede."""
        for index, frame in frames.items():
            self.get_area(index).record_earlier_reports(frame, as_of_us)

    def _update_model_sigma(self, areas: list[Area], is_live: bool) -> None:
        self.model_sigma = choose_model_sigma(self._summaries["model_costs"].sum(axis=0), self.model_sigma)
        stride = -(-len(self._summaries) // MAX_SURVEYED_AREA_COUNT)
        for area in areas:
            # A past state takes its sigmas from a live version, so its quiet areas need no search.
            area.explainer.set_model_sigma(self.model_sigma, is_live or self._is_exact)
            if is_live and area.index % stride == 0:
                area.explainer.request_survey()

    def _explain_residuals(self, areas: list[Area]) -> None:
        scores = self._summaries["residual_score"]
        if scores.any():
            nearby_scores = np.zeros(len(scores), np.float32)
            np.maximum.at(nearby_scores, self._neighbours[0], scores[self._neighbours[1]])
            for area in areas:
                if scores[area.index] > LEADING_SCORE_RATIO * nearby_scores[area.index]:
                    area.solver.explain_residuals()

    def _update_assignment(self, area_worker: IndexArray, worker_index: int) -> None:
        if len(area_worker) != self._boundary.area_count:
            raise InvalidInputError(f"area_worker has {len(area_worker)} items; expected {self._boundary.area_count}")
        key = (area_worker.tobytes(), worker_index)
        if key != self._assignment.key:
            slot_worker = area_worker[self._boundary.slot_area]
            far_worker = slot_worker[self._boundary.far_slot]
            is_own, is_far_own = slot_worker == worker_index, far_worker == worker_index
            workers, neighbours = np.unique(area_worker).tolist(), np.unique(far_worker[is_own & ~is_far_own]).tolist()

            def find_indices(mask: BoolArray) -> IndexArray:
                return np.flatnonzero(mask).astype(np.int32)

            self._assignment = _Assignment(
                key,
                {worker: find_indices(area_worker == worker) for worker in workers},
                {worker: find_indices(slot_worker == worker) for worker in workers},
                {worker: find_indices(is_own & (far_worker == worker)) for worker in neighbours},
                {worker: find_indices(is_far_own & (slot_worker == worker)) for worker in neighbours},
            )

    async def _exchange_summaries(
        self, attempt: Attempt, areas: list[Area], changes: list[Change], round_index: int, suffix: bytes = b""
    ) -> dict[int, memoryview]:
        """Complete the tables of summaries and tie ends, and return every worker's `suffix`.

        Without a suffix, which only the topology has, a worker gets just the far ends of its own ties. The
        requests for the evidence of live searches travel along.
        """
        assignment, worker = self._assignment, attempt.worker_index
        tie_table = self._tie_table.view(_TIE_END_BYTES)
        rows = np.empty(len(areas), SUMMARY_DTYPE)
        rows["residual_score"], rows["change"] = [area.progress.residual_score for area in areas], changes
        rows["component_count"] = [area.component_count for area in areas]
        rows["is_cold"], rows["is_silent"] = [area.is_cold for area in areas], [area.is_silent for area in areas]
        rows["has_frame"] = [area.inputs.has_frame for area in areas]
        rows["model_costs"] = [area.explainer.model_costs for area in areas]
        rows["step_counts"] = [(area.tables.pending_step_count, area.tables.mean_step_count) for area in areas]
        request = b"" if self._searches is None else self._searches.create_request()
        shared = _REQUEST_SIZE.pack(len(request)) + request + rows.tobytes()
        private: dict[int, bytes] = {}
        if suffix:
            shared += tie_table[assignment.worker_slots[worker]].tobytes() + suffix
        else:
            private = {peer: tie_table[slots].tobytes() for peer, slots in assignment.shared_slots.items()}
        workers, tag = list(assignment.worker_areas), create_tag(round_index, 0)
        payloads, far_ends = await gather_all(attempt.exchange, workers, worker, tag, shared, private)
        if not all(payloads.values()):
            tag = create_tag(_WAKE_ROUND_INDEX, 0)
            payloads, far_ends = await gather_all(attempt.exchange, workers, worker, tag, shared, private)
        for peer, ends in far_ends.items():
            tie_table[assignment.far_slots[peer]] = np.frombuffer(ends, _TIE_END_BYTES)
        summaries, suffixes = self._summaries.view(_SUMMARY_BYTES), {}
        for peer, message in payloads.items():
            request_stop = _REQUEST_SIZE.size + _REQUEST_SIZE.unpack_from(message)[0]
            request_view, payload = (
                memoryview(message)[_REQUEST_SIZE.size : request_stop],
                memoryview(message)[request_stop:],
            )
            if request_view and self._searches is not None:
                self._searches.accept_request(peer, request_view)
            peer_areas, slots = assignment.worker_areas[peer], assignment.worker_slots[peer]
            summaries[peer_areas] = np.frombuffer(payload, _SUMMARY_BYTES, len(peer_areas))
            if suffix:
                offset = len(peer_areas) * SUMMARY_DTYPE.itemsize
                tie_table[slots] = np.frombuffer(payload, _TIE_END_BYTES, len(slots), offset)
                suffixes[peer] = payload[offset + len(slots) * TIE_END_DTYPE.itemsize :]
        return suffixes

    async def _exchange_topology(self, attempt: Attempt, areas: list[Area], round_index: int) -> Callable[[Area], None]:
        """Agree on ties, islands, angle references and the boundary's base; return the function that applies them."""
        boundary, tie_table = self._boundary, self._tie_table
        own_components = b"".join([area.describe_topology(tie_table) for area in areas])
        parts = await self._exchange_summaries(attempt, areas, [Change.NONE] * len(areas), round_index, own_components)
        counts = self._summaries["component_count"]
        starts = np.concatenate([[0], np.cumsum(counts)]).astype(np.int32)
        component_worker = np.repeat(attempt.area_worker, counts)
        components = np.empty(starts[-1], COMPONENT_DTYPE)
        for worker, part in parts.items():
            components.view(_COMPONENT_BYTES)[component_worker == worker] = np.frombuffer(part, _COMPONENT_BYTES)
        components["group"] += np.repeat(starts[:-1], counts)
        slot_component = starts[boundary.slot_area] + tie_table["component"]
        builder = self._builder
        ties = decide_ties(builder.tie_ends, builder.tie_branches, tie_table, slot_component, self._slot_accepted)
        islands = np.zeros(len(components), ISLAND_DTYPE)
        resolve_islands(components, *ties, islands)
        self._base[boundary.slot_variable, 0] = tie_table["angle"] + islands["rotation"][slot_component]
        self._base[boundary.slot_variable, 1] = tie_table["magnitude"]
        slots = self._slot_accepted, islands["sourceless_age_us"][slot_component]
        first_islands = starts.tolist()
        return lambda area: area.apply_topology(islands, first_islands[area.index], tie_table, slots, self._base)
