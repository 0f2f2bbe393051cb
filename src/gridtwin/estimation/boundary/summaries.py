"""What the workers tell each other before and after each round, and what all of them derive from it."""

import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.errors import InvalidInputError
from gridtwin.estimation.boundary.blocks import Attempt, Boundary
from gridtwin.estimation.boundary.exchange import Payload, create_tag, gather_all
from gridtwin.estimation.explanations.model_errors import LEVEL_COUNT
from gridtwin.estimation.network import ties
from gridtwin.estimation.network.islands import resolve_islands
from gridtwin.estimation.network.layout import COMPONENT_DTYPE, ISLAND_DTYPE, TIE_BRIEF_DTYPE, TIE_END_DTYPE
from gridtwin.estimation.network.tables import TableBuilder
from gridtwin.estimation.publication.border_paths import PATH_DTYPE, join_pockets

WAKE_ROUND_INDEX = 1 << 9
"""Of the first exchange's repetition, if only some workers were idle in it."""
SUMMARY_DTYPE = np.dtype(
    [
        ("residual_score", "<f8"),
        ("component_count", "<i4"),
        ("change", "<i2"),
        ("is_cold", "?"),
        ("is_silent", "?"),
        ("has_frame", "?"),
        ("step_counts", "<f4", 2),
        ("model_costs", "<f8", LEVEL_COUNT),
    ]
)
SUMMARY_SCALARS = struct.Struct("<dih???2f")
"""The fields of SUMMARY_DTYPE before `model_costs`."""
_REQUEST_SIZE = struct.Struct("<I")


def _view_bytes(table: RecordArray) -> RecordArray:
    """NumPy copies opaque items many times faster than structured ones."""
    return table.view(np.dtype((np.void, table.dtype.itemsize)))


def _find_indices(mask: BoolArray) -> IndexArray:
    return np.flatnonzero(mask).astype(np.int32)


@dataclass(frozen=True)
class _Assignment:
    key: tuple[bytes, int]
    worker_areas: dict[int, IndexArray]
    worker_slots: dict[int, IndexArray]
    crossing_slots: dict[int, IndexArray]
    """For each worker: its ends of the ties to other workers."""
    shared_slots: dict[int, IndexArray]
    """For each neighbouring worker: this worker's ends of the ties between the two."""
    far_slots: dict[int, IndexArray]
    """For each neighbouring worker: its ends of those ties."""
    inner_ties: IndexArray
    """Between this worker's own areas."""
    crossing_ties: IndexArray
    """Between any two workers."""
    brief_slots: IndexArray
    """Those of which this worker gets only the brief."""


class GridSummary:
    """One worker's copy of every area's summary, and of the tie ends that concern it.

    A worker decides the ties between its own areas, and sends only their briefs. All decide the ties between workers.
    """

    def __init__(self, boundary: Boundary, builder: TableBuilder) -> None:
        self._boundary, self._builder = boundary, builder
        slot_count, empty = len(boundary.slot_area), np.zeros(0, np.int32)
        self.areas = np.zeros(boundary.area_count, SUMMARY_DTYPE)
        self.tie_table = np.zeros(slot_count, TIE_END_DTYPE)
        self.next_tie_table = np.zeros(slot_count, TIE_END_DTYPE)
        """The ends as the areas describe them while others, which read `tie_table`, are still loading."""
        self.base = np.zeros((len(boundary.bus_index), 2))
        """The boundary voltages from which all areas count their unknowns."""
        self.slots: ties.SlotDecisions = np.zeros(slot_count, np.uint8), np.zeros(slot_count, np.int32)
        self._briefs = np.zeros(slot_count, TIE_BRIEF_DTYPE)
        self.paths = np.zeros(slot_count, PATH_DTYPE)
        self._area_bytes, self._tie_bytes, self._brief_bytes, self._path_bytes = map(
            _view_bytes, (self.areas, self.tie_table, self._briefs, self.paths)
        )
        self._assignment = _Assignment((b"", -1), {}, {}, {}, {}, {}, empty, empty, empty)

    @property
    def worker_areas(self) -> Mapping[int, IndexArray]:
        return self._assignment.worker_areas

    def forget_restorations(self) -> None:
        self.tie_table["supply_time_ms"] = self._briefs["supply_time_ms"] = 0

    def update_assignment(self, area_worker: IndexArray, worker_index: int) -> None:
        boundary, key = self._boundary, (area_worker.tobytes(), worker_index)
        if len(area_worker) != boundary.area_count:
            raise InvalidInputError(f"area_worker has {len(area_worker)} items; expected {boundary.area_count}")
        if key == self._assignment.key:
            return
        for name in ("reading", "supply_time_ms"):  # An adopted area loads its frame with those of its neighbours.
            self.tie_table[name][self._assignment.brief_slots] = self._briefs[name][self._assignment.brief_slots]
        slot_worker = area_worker[boundary.slot_area]
        far_worker = slot_worker[boundary.far_slot]
        is_own, is_far_own, is_crossing = (
            slot_worker == worker_index,
            far_worker == worker_index,
            slot_worker != far_worker,
        )
        workers, neighbours = np.unique(area_worker).tolist(), np.unique(far_worker[is_own & ~is_far_own]).tolist()
        self._assignment = _Assignment(
            key,
            {worker: _find_indices(area_worker == worker) for worker in workers},
            {worker: _find_indices(slot_worker == worker) for worker in workers},
            {worker: _find_indices(is_crossing & (slot_worker == worker)) for worker in workers},
            {worker: _find_indices(is_own & (far_worker == worker)) for worker in neighbours},
            {worker: _find_indices(is_far_own & (slot_worker == worker)) for worker in neighbours},
            _find_indices((is_own & is_far_own)[boundary.tie_slots[:, 0]]),
            _find_indices(is_crossing[boundary.tie_slots[:, 0]]),
            _find_indices(~(is_own | is_crossing)),
        )

    def adopt_tie_ends(self, worker_index: int) -> None:
        ties.copy_descriptions(self.next_tie_table, self._assignment.worker_slots[worker_index], self.tie_table)

    async def exchange_topology(
        self, attempt: Attempt, round_index: int, summaries: bytes, request: bytes, components: bytes
    ) -> tuple[dict[int, memoryview], RecordArray, list[int]]:
        """Agree on ties, islands, angle references and `base`. `components` are those of this worker's areas.

        Returns:
            Each worker's request; the islands of all components; and the index of each area's first one.
        """
        assignment, boundary, worker = self._assignment, self._boundary, attempt.worker_index
        own_slots, tie_model = assignment.worker_slots[worker], (self._builder.tie_ends, self._builder.tie_branches)
        ties.write_briefs(self.tie_table, own_slots, self._briefs)
        ties.decide_ties(*tie_model, self.tie_table, assignment.inner_ties, self._briefs)
        records = self._brief_bytes[own_slots].tobytes(), self._tie_bytes[assignment.crossing_slots[worker]].tobytes()
        requests, suffixes, _ = await self._exchange(
            attempt, round_index, request, [summaries, *records, self._path_bytes[own_slots].tobytes(), components], {}
        )
        counts = self.areas["component_count"]
        starts = np.concatenate([[0], np.cumsum(counts)]).astype(np.int32)
        all_components, component_worker = np.empty(starts[-1], COMPONENT_DTYPE), attempt.area_worker.repeat(counts)
        component_bytes = _view_bytes(all_components)
        for peer, suffix in suffixes.items():
            suffix = _read_rows(suffix, self._brief_bytes, assignment.worker_slots[peer])
            suffix = _read_rows(suffix, self._tie_bytes, assignment.crossing_slots[peer])
            suffix = _read_rows(suffix, self._path_bytes, assignment.worker_slots[peer])
            component_bytes[component_worker == peer] = np.frombuffer(suffix, component_bytes.dtype)
        all_components["group"] += starts[:-1].repeat(counts)
        ties.decide_ties(*tie_model, self.tie_table, assignment.crossing_ties, self._briefs)
        join_pockets(self.paths, self._briefs, boundary.far_slot)
        islands = np.zeros(len(all_components), ISLAND_DTYPE)
        first_components = starts[boundary.slot_area]
        resolve_islands(all_components, *ties.list_links(self._briefs, boundary.tie_slots, first_components), islands)
        ties.write_decisions(self._briefs, first_components, boundary.slot_variable, islands, self.slots, self.base)
        return requests, islands, starts.tolist()

    async def exchange_solutions(
        self, attempt: Attempt, round_index: int, summaries: bytes, request: bytes
    ) -> dict[int, memoryview]:
        """Get the far ends of this worker's ties after a solve, and return each worker's request."""
        private = {peer: self._tie_bytes[slots].tobytes() for peer, slots in self._assignment.shared_slots.items()}
        requests, _, far_ends = await self._exchange(attempt, round_index, request, [summaries], private)
        for peer, ends in far_ends.items():
            _read_rows(memoryview(ends), self._tie_bytes, self._assignment.far_slots[peer])
        return requests

    async def _exchange(
        self, attempt: Attempt, round_index: int, request: bytes, parts: Sequence[bytes], private: Mapping[int, bytes]
    ) -> tuple[dict[int, memoryview], dict[int, memoryview], dict[int, Payload]]:
        """Complete `areas` from the first of each worker's `parts`. A `request` is for the evidence of live searches.

        Returns:
            Each worker's request; its other parts; and the `private` payloads for this worker.
        """
        shared, workers = b"".join([_REQUEST_SIZE.pack(len(request)), request, *parts]), list(self.worker_areas)
        for tag in (create_tag(round_index, 0), create_tag(WAKE_ROUND_INDEX, 0)):
            payloads, received = await gather_all(attempt.exchange, workers, attempt.worker_index, tag, shared, private)
            if all(payloads.values()):
                break
        requests, suffixes = {}, {}
        for peer, payload in payloads.items():
            message, stop = memoryview(payload), _REQUEST_SIZE.size + _REQUEST_SIZE.unpack_from(payload)[0]
            requests[peer] = message[_REQUEST_SIZE.size : stop]
            suffixes[peer] = _read_rows(message[stop:], self._area_bytes, self.worker_areas[peer])
        return requests, suffixes, received


def _read_rows(payload: memoryview, table: RecordArray, rows: IndexArray) -> memoryview:
    """Copy the start of `payload` into `table[rows]`, for increasing `rows`, and return the rest."""
    is_range = len(rows) > 0 and (stop := rows.item(-1) + 1) - (start := rows.item(0)) == len(rows)
    table[slice(start, stop) if is_range else rows] = np.frombuffer(payload, table.dtype, len(rows))
    return payload[len(rows) * table.itemsize :]
