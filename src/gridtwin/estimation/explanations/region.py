"""A region: one area and the buses around it, as a generalized state estimation problem.

Every bus has a voltage variable and every branch end a flow variable, so that readings and power balances are linear.
A branch contributes a *link* (its voltage drop) and a *balance* (its losses). Each hypothesis then only changes the
variances of rows, and one sparsity pattern serves them all.

The elements are, in order: the readings of voltages, injections, flows and currents; the zero injections; a prior
for each bus; a zero flow for each end; the links; the balances. Ends 2b and 2b + 1 belong to branch b, and the ends of
the branches that leave the region come last.
"""

from collections import OrderedDict
from collections.abc import Iterable, Mapping
from functools import cached_property
from typing import NamedTuple
from weakref import WeakValueDictionary

import numpy as np
from scipy.sparse import csr_array
from xxhash import xxh3_128_digest

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.estimation import parameters
from gridtwin.estimation.boundary.blocks import Boundary
from gridtwin.estimation.compilation import compile_entry
from gridtwin.estimation.explanations.evidence import END_DTYPE, READING_DTYPE, STEP_DTYPE, Evidence
from gridtwin.estimation.solver.patterns import Pattern, create_pattern
from gridtwin.model.generation import sum_scheduled_generation
from gridtwin.model.grid import BranchKind
from gridtwin.model.sensors import SensorKind
from gridtwin.model.settings import expand_positions
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts

MAX_CACHED_BUS_COUNT = 16_000
"""A region takes about 2.5 kB for each bus."""
MAX_HOP_COUNT = 99
_pattern_owners: "WeakValueDictionary[tuple[int, bytes, bytes], Region]" = WeakValueDictionary()
"""After a change of the model or of its reduction, most regions have the pattern of one that still exists."""


class RegionLayout(NamedTuple):
    """What kernels need of a region. Each start is the index of a block's first element."""

    current_start: int
    constraint_start: int
    prior_start: int
    zero_start: int
    link_start: int
    balance_start: int
    end_bus: IndexArray
    incident_start: IndexArray
    incident_ends: IndexArray
    constrained_buses: IndexArray
    current_ends: IndexArray


class Source(NamedTuple):
    """The part of a region that one area's evidence fills: indices in the region, and in that evidence."""

    area: int
    elements: Int64Array
    source_elements: Int64Array
    ends: Int64Array
    source_ends: Int64Array
    buses: Int64Array
    source_buses: Int64Array


@compile_entry
def _count_hops(layout: RegionLayout, paired_end_count: int, queue: IndexArray, hop_counts: ByteArray) -> None:
    """Fill `hop_counts`, which holds MAX_HOP_COUNT, by a breadth-first search from each bus."""
    for origin in range(len(hop_counts)):
        distances, head, tail = hop_counts[origin], 0, 1
        queue[0], distances[origin] = origin, 0
        while head < tail and distances[queue[head]] < MAX_HOP_COUNT - 1:
            bus, head = queue[head], head + 1
            for end in layout.incident_ends[layout.incident_start[bus] : layout.incident_start[bus + 1]]:
                if end < paired_end_count and distances[layout.end_bus[end ^ 1]] == MAX_HOP_COUNT:
                    queue[tail], tail = layout.end_bus[end ^ 1], tail + 1
                    distances[layout.end_bus[end ^ 1]] = distances[bus] + 1


@compile_entry
def copy_evidence(source: Source, tables: tuple[RecordArray, ...], targets: tuple[RecordArray, ...]) -> None:
    """Both `tables` and `targets` are the readings, the ends and the shunts of an Evidence."""
    for index, element in enumerate(source.elements):
        for part in range(2):
            targets[0][element, part] = tables[0][source.source_elements[index], part]
    for index, end in enumerate(source.ends):
        targets[1][end] = tables[1][source.source_ends[index]]
    for index, bus in enumerate(source.buses):
        targets[2][bus] = tables[2][source.source_buses[index]]


def _compute_sigmas(values: FloatArray, owners: IndexArray, owner_count: int) -> FloatArray:
    """Return a sigma that covers the range of each owner's `values`; 0 for an owner without any."""
    lowest, highest = np.full(owner_count, np.inf), np.full(owner_count, -np.inf)
    np.minimum.at(lowest, owners, values)
    np.maximum.at(highest, owners, values)
    return np.asarray(np.maximum(highest - lowest, 0.0) / parameters.SETTING_RANGE_SIGMAS)


class Region:
    def __init__(self, builder: "RegionBuilder", area: int, buses: Int64Array) -> None:
        """`buses` are indices in the system, those of `area` first."""
        grid = builder.system.grid
        self.bus_count = bus_count = len(buses)
        local_bus = np.full(len(grid.buses), -1, np.int32)
        local_bus[buses] = np.arange(bus_count)
        inside = np.sort(builder.list_ends(buses))
        is_paired = local_bus[builder.end_bus.ravel()[inside ^ 1]] >= 0
        branches, outgoing = inside[is_paired][::2] // 2, inside[~is_paired]
        ends = np.concatenate([(2 * branches[:, None] + np.arange(2)).ravel(), outgoing])
        end_bus = local_bus[builder.end_bus.ravel()[ends]]
        self.buses, self.ends = buses, ends
        """Indices in the system."""
        self.branch_count, self.end_count = len(branches), len(ends)
        self.is_closed_off = len(outgoing) == 0
        """No branch leaves the region, so a larger one has no more evidence."""
        self.bus_area = builder.bus_area[buses]
        self.is_source: BoolArray = builder.is_source[buses]
        self.scheduled_powers = builder.scheduled_powers[buses]
        self.has_shunt: BoolArray = builder.has_shunt[buses]
        self.is_transformer: BoolArray = builder.is_transformer[branches]
        self.is_phase_shifter: BoolArray = builder.is_phase_shifter[branches]
        self.has_breaker: BoolArray = builder.has_breaker[branches]
        self.tap_sigmas, self.shunt_sigmas = builder.tap_sigmas[branches], builder.shunt_sigmas[buses]
        current_ends = np.flatnonzero(builder.has_current[ends]).astype(np.int32)
        far_bus = np.concatenate([end_bus[np.arange(2 * len(branches)) ^ 1], end_bus[2 * len(branches) :]])
        self.element_bus, self.element_far_bus = (
            np.concatenate([np.arange(bus_count), np.arange(bus_count), table, table[current_ends]])
            for table in (end_bus, far_bus)
        )
        """Of each reading element."""

        self.sources = []
        for source in np.unique(self.bus_area).tolist():
            first_bus, bus_stop = builder.system.partition.bus_start[source : source + 2].tolist()
            own_buses = np.flatnonzero(self.bus_area == source)
            own_ends = np.flatnonzero(self.bus_area[end_bus] == source)
            source_buses, source_ends = buses[own_buses] - first_bus, builder.local_end[ends[own_ends]]
            count = bus_stop - first_bus
            own_currents = np.flatnonzero(self.bus_area[end_bus[current_ends]] == source)
            currents = 2 * bus_count + len(ends) + own_currents
            source_currents = (
                2 * count + builder.end_counts[source] + builder.local_end[ends[current_ends[own_currents]]]
            )
            elements = np.concatenate([own_buses, bus_count + own_buses, 2 * bus_count + own_ends, currents])
            source_elements = np.concatenate(
                [source_buses, count + source_buses, 2 * count + source_ends, source_currents]
            )
            self.sources.append(
                Source(source, elements, source_elements, own_ends, source_ends, own_buses, source_buses)
            )
        self.own = next(source for source in self.sources if source.area == area)
        is_paired = self.own.ends < 2 * len(branches)
        own_ends, source_ends = self.own.ends[is_paired], self.own.source_ends[is_paired]
        own_count, own_end_count = len(self.own.buses), builder.end_counts[area]
        self.own_elements, self.own_branches = np.full(2 * (own_count + own_end_count), -1), np.full(own_end_count, -1)
        """For each element of the area's evidence, the region's; for each end, the region's branch. -1 for none."""
        self.own_elements[self.own.source_elements], self.own_branches[source_ends] = self.own.elements, own_ends // 2
        self.published_elements, self.own_ends = self.own_elements.copy(), np.full(own_end_count, -1)
        """The area of a tie's from end publishes the flow at its to end too."""
        self.published_elements[2 * own_count + (source_ends ^ 1)] = 2 * bus_count + (own_ends ^ 1)
        self.own_ends[self.own.source_ends] = self.own.ends

        incident_ends = np.argsort(end_bus, kind="stable").astype(np.int32)
        incident_start = np.searchsorted(end_bus[incident_ends], np.arange(bus_count + 1)).astype(np.int32)
        constrained = np.flatnonzero(grid.buses.is_zero_injection[buses]).astype(np.int32)
        counts = [2 * bus_count + len(ends), len(current_ends), len(constrained), bus_count, len(ends), len(branches)]
        self.layout = RegionLayout._make(
            [*np.cumsum(counts).tolist(), end_bus, incident_start, incident_ends, constrained, current_ends]
        )
        self.pattern = self._create_pattern()

    def _create_pattern(self) -> Pattern:
        layout, bus_count = self.layout, self.bus_count
        buses, flows = np.arange(bus_count), bus_count + np.arange(self.end_count)
        branch_buses = layout.end_bus[: 2 * self.branch_count].reshape(-1, 2)
        branch_flows = flows[: 2 * self.branch_count].reshape(-1, 2)
        injection_counts = 1 + np.diff(layout.incident_start)
        injections = np.insert(bus_count + layout.incident_ends, layout.incident_start[:-1], buses)
        is_constrained = np.isin(buses, layout.constrained_buses)
        current_slots = np.column_stack([layout.end_bus, flows])[layout.current_ends]
        blocks = [
            (buses, np.ones_like(buses)),
            (injections, injection_counts),
            (flows, np.ones_like(flows)),
            (current_slots.ravel(), np.full(len(current_slots), 2)),
            (injections[is_constrained.repeat(injection_counts)], injection_counts[is_constrained]),
            (buses, np.ones_like(buses)),
            (flows, np.ones_like(flows)),
            (np.column_stack([branch_buses, branch_flows[:, 1]]).ravel(), np.full(self.branch_count, 3)),
            (np.column_stack([branch_buses, branch_flows]).ravel(), np.full(self.branch_count, 4)),
        ]
        entry_slot = np.concatenate([slots for slots, _ in blocks]).astype(np.int32)
        entry_start = np.concatenate([[0], *(counts for _, counts in blocks)]).cumsum().astype(np.int32)
        key = bus_count + self.end_count, xxh3_128_digest(entry_start.data), xxh3_128_digest(entry_slot.data)
        twin, _pattern_owners[key] = _pattern_owners.get(key), self
        return getattr(twin, "pattern", None) or create_pattern(entry_start, entry_slot, key[0])

    @cached_property
    def hop_counts(self) -> ByteArray:
        """Shape (bus_count, bus_count): the number of branches between two buses, whatever their positions."""
        hop_counts = np.full((self.bus_count, self.bus_count), MAX_HOP_COUNT, np.uint8)
        _count_hops(self.layout, 2 * self.branch_count, np.zeros(self.bus_count, np.int32), hop_counts)
        return hop_counts

    def mark_buses(self, is_selected: BoolArray) -> BoolArray:
        """Return the buses of the reading elements, or of their rows, that are selected."""
        is_marked = np.zeros(self.bus_count, np.bool_)
        is_marked[self.element_bus[is_selected.ravel().nonzero()[0] >> (is_selected.ndim - 1)]] = True
        return is_marked

    def gather_evidence(self, area_evidence: Mapping[int, Evidence]) -> Evidence:
        readings, ends = np.empty((len(self.element_bus), 2), READING_DTYPE), np.empty(self.end_count, END_DTYPE)
        evidence = Evidence(readings, ends, np.empty(self.bus_count, np.complex128), np.empty(0, STEP_DTYPE))
        for source in self.sources:
            copy_evidence(source, area_evidence[source.area][:3], evidence[:3])
        return evidence


class RegionBuilder:
    """Derives regions from the system, identically on every worker, and keeps the recently used ones."""

    def __init__(self, system: System, boundary: Boundary, is_source: BoolArray) -> None:
        self.system, self.is_source = system, is_source
        branches, partition = system.grid.branches, system.partition
        self.end_bus = np.column_stack([branches.from_bus_index, branches.to_bus_index])
        self.bus_area = np.repeat(np.arange(partition.area_count), np.diff(partition.bus_start))
        self.is_transformer = (branches.kind == BranchKind.TRANSFORMER) | (branches.ratio != 1)
        self.scheduled_powers = (
            sum_scheduled_generation(system.grid) - system.grid.buses.load_p_mw
        ) / system.grid.base_mva
        # Equipment whose position in the model is neutral can still move.
        taps, steps = system.grid.taps, system.grid.shunt_steps
        self.is_phase_shifter, self.has_shunt = branches.shift_deg != 0, system.grid.buses.shunt_susceptance_pu != 0
        self.is_phase_shifter[taps.branch_index[taps.shift_deg != 0]] = self.has_shunt[steps.bus_index] = True
        impedances = np.log(np.maximum(np.hypot(taps.resistance_pu, taps.reactance_pu), 1e-12))
        columns = np.radians(taps.shift_deg), np.log(taps.ratio), impedances
        self.tap_sigmas = np.column_stack([_compute_sigmas(item, taps.branch_index, len(branches)) for item in columns])
        """For each branch whose tap is unknown: of its shift, and relative to its ratio and to its impedance."""
        _, first_rows, shunts = np.unique(steps.shunt_id, return_index=True, return_inverse=True)
        shunt_sigmas = _compute_sigmas(steps.susceptance_pu, shunts.astype(np.int32), len(first_rows))
        self.shunt_sigmas = np.bincount(steps.bus_index[first_rows], shunt_sigmas, len(self.bus_area))
        self.has_breaker = np.zeros((len(branches), 2), np.bool_)
        self.has_breaker[system.breakers.branch_index, system.breakers.side] = True
        # An area's own branches precede the ties that it shares with their from ends' areas.
        local_branch = np.arange(len(branches)) - partition.branch_start[self.bus_area[self.end_bus[:, 0]]]
        local_end = 2 * local_branch[:, None] + np.arange(2)
        incoming_area = boundary.slot_area[boundary.slot_side == 1]
        rank = np.arange(len(incoming_area)) - np.searchsorted(incoming_area, incoming_area)
        incoming_branch = np.diff(partition.branch_start)[incoming_area] + rank
        local_end[boundary.slot_branch[boundary.slot_side == 1], 1] = 2 * incoming_branch + 1
        self.local_end = local_end.ravel()
        """Each branch end's index in the area of its bus."""
        self.end_counts = 2 * (
            np.diff(partition.branch_start) + np.bincount(incoming_area, minlength=partition.area_count)
        )
        quantities, self.has_current = system.quantities, np.zeros(2 * len(branches), np.bool_)
        is_current = quantities.kind == SensorKind.CURRENT_KA
        self.has_current[2 * quantities.element_index[is_current] + quantities.side[is_current]] = True
        self._buses: dict[tuple[int, int], Int64Array] = {}
        self._source_areas: dict[tuple[int, int], list[int]] = {}
        self._regions: OrderedDict[tuple[int, int], Region] = OrderedDict()

    @cached_property
    def graph(self) -> csr_array:
        pairs, bus_count = np.concatenate([self.end_bus, self.end_bus[:, ::-1]]), len(self.bus_area)
        return csr_array((np.ones(len(pairs)), (pairs[:, 0], pairs[:, 1])), shape=(bus_count, bus_count))

    @cached_property
    def _incident_ends(self) -> tuple[IndexArray, Int64Array]:
        end_bus = self.end_bus.ravel()
        return compute_group_starts(end_bus, len(self.bus_area)), np.argsort(end_bus, kind="stable")

    def list_ends(self, buses: Int64Array) -> Int64Array:
        """Return the branch ends at `buses`."""
        starts, ends = self._incident_ends
        return ends[expand_positions(starts[buses], starts[buses + 1] - 1)[1]]

    @cached_property
    def _is_masking(self) -> BoolArray:
        kinds, elements = self.system.quantities.kind, self.system.quantities.element_index
        is_free = ~self.system.grid.buses.is_zero_injection
        is_free[elements[kinds == SensorKind.P_INJECTION_MW]] = False
        is_maskable = (is_free | (self.graph @ is_free > 0))[self.end_bus].all(axis=1)
        is_maskable[elements[kinds == SensorKind.P_FLOW_MW]] = False
        is_end = np.bincount(self.end_bus[is_maskable].ravel(), minlength=len(is_free)) > 0
        return np.asarray(is_free & (is_end | (self.graph @ is_end > 0)))

    def get_masking_buses(self, area: int) -> BoolArray:
        """Return the unmetered buses of `area` beside an unmetered branch that has such buses beside both ends."""
        return self._is_masking[slice(*self.system.partition.bus_start[area : area + 2])]

    def _get_buses(self, area: int, extent: int) -> Int64Array:
        """Return the area's buses, and then its nearest other buses, all adjacent ones included."""
        if (area, extent) not in self._buses:
            halo_count = parameters.HALO_BUS_COUNTS[extent]
            buses = frontier = np.arange(*self.system.partition.bus_start[area : area + 2])
            limit = len(buses) + halo_count
            while len(frontier) and len(buses) < limit:
                is_first_hop = frontier is buses
                frontier = np.setdiff1d(self.end_bus.ravel()[self.list_ends(frontier) ^ 1], buses)
                buses = np.concatenate([buses, frontier if is_first_hop else frontier[: limit - len(buses)]])
            self._buses[area, extent] = buses
        return self._buses[area, extent]

    def get_source_areas(self, area: int, extent: int) -> list[int]:
        if (area, extent) not in self._source_areas:
            self._source_areas[area, extent] = np.unique(self.bus_area[self._get_buses(area, extent)]).tolist()
        return self._source_areas[area, extent]

    def prepare_regions(self, areas: Iterable[int]) -> None:
        """Build the smallest regions of as many of `areas` as the cache holds."""
        bus_count = 0
        for area in areas:
            bus_count += len(self._get_buses(area, 0))
            if bus_count > MAX_CACHED_BUS_COUNT:
                return
            self.get_region(area, 0)
            self.get_source_areas(area, 0)

    def get_region(self, area: int, extent: int) -> Region:
        key = area, extent
        if key not in self._regions:
            while sum(region.bus_count for region in self._regions.values()) > MAX_CACHED_BUS_COUNT:
                self._regions.popitem(last=False)
            self._regions[key] = Region(self, area, self._get_buses(area, extent))
        self._regions.move_to_end(key)
        return self._regions[key]
