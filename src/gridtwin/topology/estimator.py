"""An estimator for a node-breaker system: the topology processor around the estimator of the reduced system."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Executor
from functools import partial
from typing import NamedTuple, TypeAlias

import msgspec
import numpy as np

from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.estimation.boundary.exchange import Exchange, create_tag, gather_all
from gridtwin.estimation.estimator import Estimator
from gridtwin.model.frame import Frame
from gridtwin.model.state import State
from gridtwin.model.system import System, list_area_rows
from gridtwin.runtime.process import release_freed_memory
from gridtwin.topology.agreement import GroupSet, Proposal, decide_expansion
from gridtwin.topology.groups import SwitchGroups, has_topology
from gridtwin.topology.injections import InjectionMemory
from gridtwin.topology.layout import Need
from gridtwin.topology.limits import withhold_groups
from gridtwin.topology.reduction import Reduction
from gridtwin.topology.regions import TIE_DTYPE

SUSPICION_US = 1_000_000
"""A group is expanded once it has been suspect for this long. A search explains most conflicts sooner."""
UNDECIDED_US = 8_000_000
"""The same for an undecided group. By then its gateway has reported every status, or is silent."""
SUSPICION_INTERVAL_US = 10_000_000
"""The least time from one change of the reduced system to the next for a suspect group. Each restarts the searches."""
SETTLING_US = 750_000
"""A suspect group stays withheld for this long after its expansion: the time in which a search must end."""
RETENTION_US = 60_000_000
"""A group stays expanded for at least this long after its last split, since a switching order has several steps."""
MAX_IDLE_SHARE = 0.002
MAX_IDLE_COUNT = 8
"""More needlessly expanded groups than both of these cost more in half a minute than a change of the reduced system."""
MAX_EXPANDED_NODE_COUNT = 12_000
"""In the areas of one worker. They take up to 20 kB each, in two variants. Further groups stay compact."""
SPARE_AREA_DELAY_US = 20_000_000
"""A variant that has lasted this long gets the neighbouring workers' areas too, which take twice as long as its own."""
MAX_IMMEDIATE_BUS_COUNT = 300
"""A reduced system up to this size is replaced within the attempt. A larger one is prepared beside the attempts."""
STEPS_PER_ATTEMPT = 2
"""Of that preparation, so that it also ends on a worker without idle time."""
RELEASED_AREAS_PER_STEP = 8
MIN_TRIMMED_GROUP_COUNT = 300
"""Once a variant has this many expanded groups fewer, the next is unlikely to need the previous one's memory."""
OFFLINE_PASS_COUNT = 3
_TAG, _OUTAGE_TAG = create_tag(0xFFFF, 0), create_tag(0xFFFE, 0)
"""No round of the estimator has these indices."""


class _Variant(NamedTuple):
    expanded: GroupSet
    reduction: Reduction
    estimator: Estimator


class _Candidate:
    """A variant that is being prepared in steps."""

    def __init__(self, expanded: GroupSet, steps: Iterator[_Variant | bool]) -> None:
        self.expanded, self._steps = expanded, steps
        self.variant: _Variant | None = None

    def advance_preparation(self) -> bool:
        """Do one step, and return False if none was possible."""
        if self.variant is not None:
            return False
        if isinstance(result := next(self._steps), _Variant):
            self.variant = result
        return bool(result)


class TopologyEstimator:
    """Has the methods of `Estimator` that workers and `gridtwin estimate` call, in the rows of the whole system."""

    def __init__(
        self, system: System, create_inner: Callable[[System], Estimator] = Estimator, executor: Executor | None = None
    ) -> None:
        """`executor` builds the tables of the whole grid for each next variant. Without it, one long step does."""
        self.system, self._create_inner, self._executor = system, create_inner, executor
        self._spare_areas: set[int] = set()
        """Those that must be able to move here without delay."""
        self._spare_steps: Iterator[None] | None = iter(())
        """None while the active variant is too new to be worth preparing them."""
        self._groups = groups = SwitchGroups(system)
        self._active = self._create_variant(frozenset())
        self._candidate: _Candidate | None = None
        self._released: list[Iterator[None]] = []
        self._needs = np.zeros(len(groups.groups), np.uint8)
        """In the latest attempt."""
        self._is_beyond_limit = np.zeros(len(groups.groups), np.bool_)
        """The groups that MAX_EXPANDED_NODE_COUNT has excluded since they began to require an expansion."""
        self._suspect_since_us, self._undecided_since_us, self._retained_until_us = np.zeros(
            (3, len(groups.groups)), np.int64
        )
        self._activated_at_us = 0
        self._memory = InjectionMemory(groups)
        self._has_border_outage = False
        self._outage_workers: list[int] = []
        """Those that exchange the regions at their ties in this attempt."""
        self._states: dict[int, State] = {}
        self._checkpoints: dict[int, bytes] = {}
        """Those that were adopted, and that no attempt has followed yet."""
        self._preloaded: dict[int, tuple[Frame, Frame]] = {}
        self._earlier_reports: list[tuple[int, Mapping[int, Frame]]] = []

    @property
    def expanded_groups(self) -> GroupSet:
        return self._active.expanded

    @property
    def round_count(self) -> int:
        return self._active.estimator.round_count

    @property
    def has_frame(self) -> BoolArray:
        return self._active.estimator.has_frame

    @property
    def unexplained_areas(self) -> list[int]:
        return self._active.estimator.unexplained_areas

    @property
    def has_search_backlog(self) -> bool:
        return self._active.estimator.has_search_backlog

    def prepare(self, areas: Iterable[int]) -> None:
        self._spare_areas.update(areas := list(areas))
        self._active.estimator.prepare(areas)

    def prepare_searches(self, areas: Iterable[int]) -> None:
        self._active.estimator.prepare_searches(areas)

    def prepare_resets(self, areas: Iterable[int]) -> None:
        self._active.estimator.prepare_resets(areas)

    def adopt(self, area: int, state: State | None, checkpoint: bytes = b"") -> None:
        self._checkpoints[area] = checkpoint
        self._states.pop(area, None)
        if state is not None:
            self._states[area] = state
        self._memory.load_area(area, state, checkpoint)
        self._hand_over(area, checkpoint)

    def create_checkpoints(self, areas: Iterable[int]) -> dict[int, bytes]:
        checkpoints = self._active.estimator.create_checkpoints(areas)
        return {area: data and data + self._memory.encode_area(area) for area, data in checkpoints.items()}

    def reset(self) -> None:
        self._active.estimator.reset()
        self._candidate, self._has_border_outage, self._outage_workers = None, False, []
        self._active.reduction.is_unsettled[:] = False
        for table in (
            self._needs,
            self._is_beyond_limit,
            self._suspect_since_us,
            self._undecided_since_us,
            self._retained_until_us,
            self._memory.records,
        ):
            table[:] = 0
        for items in (self._states, self._checkpoints, self._preloaded, self._earlier_reports):
            items.clear()

    def release_areas(self) -> Iterator[None]:
        self._discard_candidate()
        self._spare_steps = None
        for steps in (*self._released, self._active.estimator.release_areas()):
            yield from steps

    def discard_area(self, area: int) -> None:
        self._active.estimator.discard_area(area)
        self._states.pop(area, None)
        self._checkpoints.pop(area, None)

    def list_unlocated_openings(self, area: int) -> list[int]:
        rows = self._active.estimator.list_unlocated_openings(area)
        return list(np.flatnonzero(np.isin(self._active.reduction.get_breaker_rows(area), rows)).tolist())

    def advance_deferred_search(self) -> bool:
        """Also prepares the next reduced system, and frees the previous one."""
        if self._active.estimator.advance_deferred_search():
            return True
        if self._candidate is not None:
            return self._candidate.advance_preparation() or self._release_step()
        return self._release_step() or (self._spare_steps is not None and next(self._spare_steps, False) is None)

    def record_earlier_reports(self, as_of_us: int, frames: Mapping[int, Frame]) -> None:
        self._earlier_reports.append((as_of_us, frames))

    def preload_frames(self, as_of_us: int, frames: Mapping[int, Frame]) -> None:
        reduced = {area: self._reduce_frame(area, frame) for area, frame in frames.items()}
        self._preloaded |= {area: (frame, reduced[area]) for area, frame in frames.items()}
        self._active.estimator.preload_frames(as_of_us, reduced)

    async def estimate(
        self,
        as_of_us: int,
        frames: Mapping[int, Frame | None],
        area_worker: IndexArray,
        worker_index: int,
        exchange: Exchange,
        is_live: bool = True,
    ) -> dict[int, State]:
        """See `Estimator.estimate`. Unless `is_live`, one worker must have all areas."""
        areas = np.flatnonzero(area_worker == worker_index).tolist()
        if not areas:  # That also ends the searches of its former areas.
            return await self._active.estimator.estimate(as_of_us, {}, area_worker, worker_index, exchange, is_live)
        own_frames = {area: frame for area in areas if (frame := frames.get(area)) is not None}
        reduced = self._reduce_frames(own_frames)
        solve = partial(self._solve, as_of_us, own_frames, area_worker, worker_index, exchange, is_live)
        if not is_live:
            expanded: GroupSet = frozenset()
            is_reducible, self._outage_workers = ~self._groups.is_irreducible, []
            for index in range(OFFLINE_PASS_COUNT):
                previous, expanded = expanded, expanded | set(np.flatnonzero(self._needs * is_reducible).tolist())
                if index and expanded == previous:
                    break
                self._states.clear()
                self._activate_variant(expanded, [])
                self._replay_earlier_reports()
                states = await solve(self._reduce_frames(own_frames))
            return states
        active = self._active
        await self._agree_on_variant(as_of_us, areas, own_frames, area_worker, worker_index, exchange)
        states = await solve(reduced if self._active is active else self._reduce_frames(own_frames))
        rows = list_area_rows(self._groups.group_start, areas)
        for times_us, need in ((self._suspect_since_us, Need.SUSPECT), (self._undecided_since_us, Need.UNDECIDED)):
            since_us = times_us[rows]
            times_us[rows] = (self._needs[rows] >= need) * np.where(since_us > 0, since_us, as_of_us)
        return states

    async def _solve(
        self,
        as_of_us: int,
        frames: Mapping[int, Frame],
        area_worker: IndexArray,
        worker_index: int,
        exchange: Exchange,
        is_live: bool,
        reduced: Mapping[int, Frame],
    ) -> dict[int, State]:
        _, reduction, estimator = self._active
        states = await estimator.estimate(as_of_us, reduced, area_worker, worker_index, exchange, is_live)
        is_withheld = self._is_beyond_limit & ~reduction.is_expanded
        for area, state in states.items():
            previous = self._states.get(area)
            states[area] = self._states[area] = reduction.expand_state(
                area, state, frames.get(area), as_of_us, self._needs, self._memory, previous
            )
            withhold_groups(self._groups, area, states[area], is_withheld)
            self._checkpoints.pop(area, None)
        outages = self._groups.outages
        ties = outages.find_regions(states, frames)
        self._has_border_outage = outages.has_border_outage(ties)
        if workers := self._outage_workers:
            payloads, _ = await gather_all(exchange, workers, worker_index, _OUTAGE_TAG, ties.tobytes(), {})
            ties = np.frombuffer(b"".join(payloads.values()), TIE_DTYPE)
        outages.withhold_unproven_outages(states, ties)
        return states

    def _reduce_frame(self, area: int, frame: Frame) -> Frame:
        return self._active.reduction.reduce_frame(area, frame, self._needs)

    def _reduce_frames(self, frames: Mapping[int, Frame]) -> dict[int, Frame]:
        preloaded, self._preloaded = self._preloaded, {}
        return {
            area: preloaded[area][1]
            if area in preloaded and preloaded[area][0] is frame
            else self._reduce_frame(area, frame)
            for area, frame in frames.items()
        }

    def _replay_earlier_reports(self) -> None:
        needs, (_, reduction, estimator) = self._needs.copy(), self._active
        for time_us, frames in self._earlier_reports:
            reduced = {area: reduction.reduce_frame(area, frame, needs) for area, frame in frames.items()}
            estimator.record_earlier_reports(time_us, reduced)

    def _list_requested_groups(self, as_of_us: int, areas: list[int], frames: Mapping[int, Frame]) -> GroupSet:
        rows = list_area_rows(self._groups.group_start, areas)
        rows = rows[~self._groups.is_irreducible[rows]]
        is_expanded, is_required = self._active.reduction.is_expanded[rows], self._needs[rows] == Need.REQUIRED
        is_due = self._find_due_groups(as_of_us)[rows] & (self._activated_at_us + SUSPICION_INTERVAL_US <= as_of_us)
        is_needed = is_required | is_due | is_expanded & (self._undecided_since_us[rows] > 0)
        if len(frames) < len(areas):
            is_needed |= is_expanded & ~np.isin(self._groups.group_area[rows], list(frames))
        # An area that has come from another worker has no time here.
        is_required |= is_expanded & (self._retained_until_us[rows] == 0)
        until_us = as_of_us + np.where(is_required, RETENTION_US, SUSPICION_INTERVAL_US)
        until_us = np.maximum(self._retained_until_us[rows], until_us * (is_needed | is_required))
        self._retained_until_us[rows] = until_us
        is_requested = is_needed | is_expanded & (as_of_us < until_us)
        # Among equal needs, the expanded groups stay, so a worker at the limit does not keep changing its variant.
        priorities = 2 * np.maximum(self._needs[rows], Need.UNDECIDED) * is_needed + is_expanded
        selected = self._groups.limit_expansion(rows[is_requested], priorities[is_requested], MAX_EXPANDED_NODE_COUNT)
        self._is_beyond_limit[np.setdiff1d(rows[is_requested], selected, assume_unique=True)] = True
        self._is_beyond_limit[rows] &= self._needs[rows] == Need.REQUIRED
        return frozenset(selected.tolist())

    def _find_due_groups(self, as_of_us: int) -> BoolArray:
        """Return the groups whose suspicion has lasted long enough, and that an expansion can help."""
        suspect_us, undecided_us = self._suspect_since_us, self._undecided_since_us
        is_due = (suspect_us > 0) & (suspect_us <= as_of_us - SUSPICION_US)
        is_due |= (undecided_us > 0) & (undecided_us <= as_of_us - UNDECIDED_US)
        return np.asarray(is_due & self._groups.can_split)

    async def _agree_on_variant(
        self,
        as_of_us: int,
        areas: list[int],
        frames: Mapping[int, Frame],
        area_worker: IndexArray,
        worker_index: int,
        exchange: Exchange,
    ) -> None:
        candidate, requested = self._candidate, self._list_requested_groups(as_of_us, areas, frames)
        proposal = Proposal(self._active.expanded, requested, has_border_outage=self._has_border_outage)
        self._release_step()  # A worker may have no idle time.
        if candidate is not None:
            for _ in range(STEPS_PER_ATTEMPT):
                candidate.advance_preparation()
            is_ready = candidate.variant is not None
            proposal = msgspec.structs.replace(proposal, candidate=candidate.expanded, is_ready=is_ready)
        workers = np.unique(area_worker).tolist()
        payloads, _ = await gather_all(exchange, workers, worker_index, _TAG, msgspec.msgpack.encode(proposal), {})
        proposals = [msgspec.msgpack.decode(payloads[worker], type=Proposal) for worker in workers]
        flags = [item.has_border_outage for item in proposals]
        self._outage_workers = [worker for worker, flag in zip(workers, flags, strict=True) if flag is not None] * any(
            flags
        )
        max_idle_count = max(MAX_IDLE_COUNT, int(MAX_IDLE_SHARE * len(self._needs)))
        decision = decide_expansion(proposals, len(self._groups.sections) <= MAX_IMMEDIATE_BUS_COUNT, max_idle_count)
        if decision.active != self._active.expanded:
            was_expanded = self._active.reduction.is_expanded
            self._activate_variant(decision.active, areas)
            is_suspect = self._find_due_groups(as_of_us) & (self._needs != Need.REQUIRED)
            for area, state in self._states.items():
                is_suspect[self._groups.list_doubted_groups(area, state)] = True
            self._active.reduction.is_unsettled[:], self._activated_at_us = is_suspect & ~was_expanded, as_of_us
        elif as_of_us >= self._activated_at_us + SETTLING_US:
            self._active.reduction.is_unsettled[:] = False
        if (
            self._spare_steps is None
            and decision.candidate is None
            and as_of_us >= self._activated_at_us + SPARE_AREA_DELAY_US
        ):
            self._spare_steps = self._prepare_spare_areas()
        if self._candidate is None or self._candidate.expanded != decision.candidate:
            self._discard_candidate()
            if decision.candidate is not None:
                self._candidate = _Candidate(decision.candidate, self._prepare_variant(decision.candidate, areas))
                # It reuses the memory of the spare areas. A step must not discard them: it can run within an attempt.
                self._spare_steps = None
                for area in self._spare_areas.difference(areas, self._states, self._checkpoints):
                    self._active.estimator.discard_area(area)

    def _select_groups(self, expanded: GroupSet) -> BoolArray:
        return np.isin(np.arange(len(self._groups.groups)), list(expanded))

    def _create_variant(self, expanded: GroupSet) -> _Variant:
        reduction = Reduction(self._groups, self._select_groups(expanded))
        return _Variant(expanded, reduction, self._create_inner(reduction.system))

    def _prepare_variant(self, expanded: GroupSet, areas: list[int]) -> Iterator[_Variant | bool]:
        """Yield whether each step could do any work, and finally the variant."""
        while self._release_step():  # At most two variants exist at a time.
            yield True
        if self._executor is None:
            variant = self._create_variant(expanded)
        else:
            future = self._executor.submit(self._create_variant, expanded)
            try:
                while not future.done():
                    yield False
            finally:
                future.cancel()
            variant = future.result()
        try:
            for area in areas:
                yield True
                variant.estimator.prepare([area])
            for area in areas:
                yield True
                variant.estimator.prepare_searches([area])
                variant.estimator.create_checkpoints([area])  # It builds the codec, which would delay an attempt.
        except GeneratorExit:
            self._released.append(variant.estimator.release_areas())
            raise
        yield variant

    def _prepare_spare_areas(self) -> Iterator[None]:
        for area in sorted(self._spare_areas):
            self._active.estimator.prepare([area])
            yield
        if self._executor is not None:  # Until now, the next variant was likely to reuse the previous one's memory.
            self._executor.submit(release_freed_memory)

    def _activate_variant(self, expanded: GroupSet, areas: list[int]) -> None:
        """Use the variant with `expanded` from now on, and continue `areas` in it."""
        previous, candidate = self._active, self._candidate
        if expanded == previous.expanded:
            return
        checkpoints = previous.estimator.create_checkpoints(self._states.keys() & areas - self._checkpoints.keys())
        self._checkpoints |= checkpoints
        if candidate is not None and candidate.variant is not None and candidate.expanded == expanded:
            self._active, self._candidate = candidate.variant, None
        else:
            self._active = self._create_variant(expanded)
        self._released.append(self._release_variant(previous.estimator, len(previous.expanded) - len(expanded)))
        self._preloaded, self._spare_steps = {}, None
        self._retained_until_us[~self._active.reduction.is_expanded] = 0
        # The other areas are adopted again if they return.
        self._states = {area: self._states[area] for area in self._states.keys() & areas}
        for area in self._checkpoints.keys() & areas:
            self._hand_over(area, self._checkpoints[area])

    def _release_variant(self, estimator: Estimator, compacted_count: int) -> Iterator[None]:
        yield from estimator.release_areas()
        if self._executor is not None and compacted_count > MIN_TRIMMED_GROUP_COUNT:
            self._executor.submit(release_freed_memory)

    def _hand_over(self, area: int, checkpoint: bytes) -> None:
        _, reduction, estimator = self._active
        state = self._states.get(area)
        start = None if state is None else reduction.contract_state(area, state)
        estimator.adopt(area, start, checkpoint)

    def _discard_candidate(self) -> None:
        if self._candidate is not None and self._candidate.variant is not None:
            self._released.append(self._candidate.variant.estimator.release_areas())
        self._candidate = None

    def _release_step(self) -> bool:
        for _ in range(RELEASED_AREAS_PER_STEP):
            if self._released and next(self._released[0], False) is False:
                del self._released[0]
        return bool(self._released)


AnyEstimator: TypeAlias = Estimator | TopologyEstimator


def create_estimator(
    system: System, executor: Executor | None = None, *, rejects_bad_data: bool = True
) -> AnyEstimator:
    """Return the estimator that `system` needs. A live one should have an `executor`; see `TopologyEstimator`."""
    create_inner = partial(Estimator, rejects_bad_data=rejects_bad_data)
    return TopologyEstimator(system, create_inner, executor) if has_topology(system) else create_inner(system)
