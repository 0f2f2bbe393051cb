"""One status for each unit: online, offline or unknown, and for an unknown one the status that is assumed.

A status is known if the version has it, or if the other status cannot give the published state with any load.
Schedules only choose the assumed status. Reserve, voltage regulation, reactive range and island supply all follow
from `UnitStatuses.is_online`. journal/unit-statuses.md has the reasons.
"""

from dataclasses import dataclass, replace
from enum import IntEnum

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, RecordArray
from gridtwin.model.generation import LOAD_ERROR_FRACTION, OUTPUT_SIGMAS, POWER_RESOLUTION_PU
from gridtwin.model.graph import find_group_maxima
from gridtwin.model.grid import UNLIMITED_MW, Generators, Grid
from gridtwin.model.state import Label, SettingKind, State
from gridtwin.model.tables import concatenate_tables, find_rows

MAX_NOISE_FRACTION = 0.05
"""The largest output that is taken for noise, relative to the size of its bus's units, however wide its sigma is."""
MAX_AUXILIARY_FRACTION = 0.2
"""The most that a stopped plant is assumed to draw, relative to its schedule."""


class StatusSource(IntEnum):
    """Why a unit whose status is unknown has its assumed one."""

    MODEL = 0
    LAST_REPORT = 1
    NO_OUTPUT = 2
    """Its bus, or its DC line, generates nothing."""
    EXPORT = 3
    """Its bus exports more than the other units there supply."""
    ONLY_SOURCE = 4
    """Its island is energized, and no other regulating unit is online."""


@dataclass(frozen=True)
class _Requirements:
    """What the units that are online must explain. Each array has one item for each unit."""

    generators: Generators
    export_mw: FloatArray
    """The least that the units of its bus generate together; NaN if the injection is unknown."""
    capacity_mw: FloatArray
    island: IndexArray
    is_energized: BoolArray
    """Whether its bus is known to be energized."""

    def sum_by_bus(self, values: FloatArray | BoolArray) -> FloatArray:
        bus = self.generators.bus_index
        return np.bincount(bus, values).astype(np.float64)[bus]

    def compute_deficits(self, is_online: BoolArray) -> FloatArray:
        return self.export_mw - self.sum_by_bus(self.capacity_mw * is_online)

    def count_sources(self, is_online: BoolArray) -> FloatArray:
        return np.bincount(self.island, is_online & self.is_regulating).astype(np.float64)[self.island]

    @property
    def is_regulating(self) -> BoolArray:
        return np.asarray(~np.isnan(self.generators.voltage_setpoint_pu))

    def start_exporters(self, is_online: BoolArray, may_start: BoolArray) -> BoolArray:
        """Return `is_online` with the weakest units that explain each export: first those that regulate no voltage."""
        is_online = is_online.copy()
        while True:
            deficit_mw = self.compute_deficits(is_online)
            rows = np.flatnonzero(may_start & ~is_online & (deficit_mw > 0) & (self.capacity_mw > 0))
            if len(rows) == 0:
                return is_online
            capacity_mw, bus = self.capacity_mw[rows], self.generators.bus_index[rows]
            # The smallest unit that suffices comes first, and otherwise the largest.
            rank = np.where(capacity_mw >= deficit_mw[rows], -1 / capacity_mw, 1 / capacity_mw)
            order = np.lexsort((rank, self.is_regulating[rows], bus))
            is_online[rows[order[np.unique(bus[order], return_index=True)[1]]]] = True

    def start_sources(self, is_online: BoolArray, may_start: BoolArray) -> BoolArray:
        """Return `is_online` with the largest regulating unit of each energized island that has none."""
        is_candidate = may_start & self.is_regulating & self.is_energized
        rows, is_online = np.flatnonzero(is_candidate & (self.count_sources(is_online) == 0)), is_online.copy()
        is_online[rows[find_group_maxima(self.island[rows], self.generators.max_p_mw[rows])]] = True
        return is_online


@dataclass(frozen=True)
class UnitStatuses:
    """Each array has one item for each of `generators`."""

    generators: Generators
    """The model's, followed by an external grid with the ID -1 for each slack bus that has no unit."""
    is_online: BoolArray
    """The known status, or else the assumed one."""
    is_known: BoolArray
    source: ByteArray
    """A StatusSource, where the status is not known."""
    is_external: BoolArray
    is_exporting: BoolArray
    """Where a bus exports more than its load and the unit's online neighbours are expected to supply."""
    _proven: _Requirements

    def reverse_statuses(self, is_reversed: BoolArray) -> BoolArray:
        """Return `is_online` with the other status for those unknown units, as far as the version allows it."""
        line_number = self.generators.dc_line_number
        is_reversed = (is_reversed | np.isin(line_number, line_number[is_reversed])) & ~self.is_known
        may_start = is_reversed & self.is_online
        is_online = self._proven.start_exporters(self.is_online ^ is_reversed, may_start)
        return self._proven.start_sources(is_online, may_start)


def classify_units(
    model: Grid, grid: Grid, state: State, settings: RecordArray, island: IndexArray, is_assumed_dead: BoolArray
) -> UnitStatuses:
    """`grid` is `model` with `settings`, which has a row for each monitored status.

    `island` and `is_assumed_dead` have an item for each bus. Only units known to be online run at such a bus.
    """
    cells, resolution_mw = state.buses[:, 2:4], POWER_RESOLUTION_PU * grid.base_mva
    error_mva = OUTPUT_SIGMAS * cells["sigma"].astype(np.float64)
    export_mw = cells["value"][:, 0] - _bound_load_exports(model) - resolution_mw
    statuses = settings[settings["kind"] == SettingKind.GENERATOR_STATUS]
    published_rows = statuses["element_index"][statuses["label"] != Label.UNKNOWN]
    may_run = ((export_mw > error_mva[:, 0]) & ~model.buses.is_slack)[grid.generators.bus_index]
    may_run[published_rows] = False
    generators = _add_external_grids(model, grid.generators, grid.generators.is_in_service | may_run, island)

    bus, rows = generators.bus_index, np.arange(len(generators))
    energized = state.energized[bus]
    is_dead, is_energized = ((energized["label"] != Label.UNKNOWN) & (energized["value"] == value) for value in (0, 1))
    is_expected = generators.is_in_service & ~is_dead
    is_external = (generators.max_p_mw >= UNLIMITED_MW) & grid.buses.is_slack[bus]
    # An external grid is the rest of the network, which only a sensor can show to be absent.
    is_known = is_dead | np.isin(rows, published_rows)
    is_known |= is_external & is_expected & ~np.isin(rows, statuses["element_index"]) & ~is_assumed_dead[bus]

    is_terminal = generators.dc_line_number > 0
    capacity_mw = np.fmax.reduce([generators.p_mw, generators.max_p_mw, generators.rating_mw]).clip(0, UNLIMITED_MW)
    capacity_mw[is_terminal] = UNLIMITED_MW
    # An importer gives a unit without a capacity its schedule as one, and a schedule proves nothing.
    bound_mw = np.where(capacity_mw > np.maximum(generators.p_mw, 0), capacity_mw, UNLIMITED_MW)
    proven = _Requirements(generators, (export_mw - error_mva[:, 0])[bus], bound_mw, island[bus], is_energized)
    may_be_online = is_expected | ~is_known
    is_required = (proven.compute_deficits(may_be_online) + bound_mw > 0) & (proven.export_mw > 0)
    is_required |= proven.is_regulating & is_energized & (proven.count_sources(may_be_online) == 1) & is_expected
    is_required &= ~is_known
    is_known |= is_required

    size_mw = proven.sum_by_bus(np.maximum(capacity_mw * (capacity_mw < UNLIMITED_MW), np.abs(generators.p_mw)))
    noise_mva = np.minimum(error_mva[bus], np.where(size_mw > 0, MAX_NOISE_FRACTION * size_mw, np.inf)[:, None])
    expected = replace(proven, export_mw=export_mw[bus] - noise_mva[:, 0], capacity_mw=capacity_mw)
    is_running = (is_expected | is_required) & (is_known | ~is_assumed_dead[bus])
    has_no_output = _find_units_without_output(grid, expected, is_running, cells["value"][bus], noise_mva)
    is_running &= is_known | ~has_no_output
    is_running &= is_known | ~_find_stopped_terminals(grid, expected, is_running)
    is_explained = expected.start_exporters(is_running, ~is_known & (is_expected | ~is_terminal))
    is_online = expected.start_sources(is_explained, ~is_known & is_expected)

    is_reported = np.isin(rows, statuses["element_index"][~np.isnan(statuses["value"])])
    source = np.select(
        [is_online & ~is_explained, is_explained & ~is_running, is_expected & ~is_online, is_reported],
        [StatusSource.ONLY_SOURCE, StatusSource.EXPORT, StatusSource.NO_OUTPUT, StatusSource.LAST_REPORT],
        StatusSource.MODEL,
    )
    is_exporting = expected.compute_deficits(is_online) + capacity_mw * is_online > 0
    return UnitStatuses(generators, is_online, is_known, source.astype(np.uint8), is_external, is_exporting, proven)


def _bound_load_exports(model: Grid) -> FloatArray:
    """Return what each bus can export without a unit. A load may be storage, and so export as much as its schedule.

    There is no bound at a load whose schedule is negative or 0.
    """
    buses, loads, generators = model.buses, model.dependent_loads, model.generators
    has_unit = np.bincount(generators.bus_index, generators.is_in_service, len(buses)) > 0
    is_unbounded = (buses.load_p_mw == 0) & ~(buses.is_zero_injection | buses.is_slack | has_unit)
    is_unbounded[find_rows(buses.id, loads.bus_id[loads.p_mw <= 0])[0]] = True
    return np.where(is_unbounded | (buses.load_p_mw < 0), np.inf, buses.load_p_mw)


def _find_units_without_output(
    grid: Grid, units: _Requirements, is_running: BoolArray, injection_mva: FloatArray, noise_mva: FloatArray
) -> BoolArray:
    """Return the units whose bus has only its scheduled load, or draws only auxiliary power.

    `injection_mva` and `noise_mva` have the P and Q of each unit's bus. A slack unit, and storage that is not
    scheduled to consume, are expected to pass through 0 MW.
    """
    generators, bus = units.generators, units.generators.bus_index
    load_mva = np.column_stack([grid.buses.load_p_mw[bus], grid.buses.load_q_mvar[bus]])
    generation_mva, load_error_mva = injection_mva + load_mva, LOAD_ERROR_FRACTION * np.hypot(*load_mva.T)
    tolerance_mva = noise_mva + (load_error_mva + POWER_RESOLUTION_PU * grid.base_mva)[:, None]
    scheduled_mw = np.abs(units.sum_by_bus(generators.p_mw * is_running))
    is_idle = (np.abs(generation_mva) <= tolerance_mva).all(axis=1)
    is_idle &= (load_error_mva == 0) | (scheduled_mw > 2 * tolerance_mva[:, 0])
    is_auxiliary = (generation_mva[:, 0] < 0) & (np.hypot(*injection_mva.T) <= MAX_AUXILIARY_FRACTION * scheduled_mw)
    is_auxiliary &= ~(generators.dc_line_number > 0)
    is_reversible = (generators.min_p_mw < 0) & (generators.p_mw >= 0)
    return np.asarray((is_idle | is_auxiliary) & ~grid.buses.is_slack[bus] & ~is_reversible)


def _find_stopped_terminals(grid: Grid, units: _Requirements, is_running: BoolArray) -> BoolArray:
    """Return the DC terminals whose other terminal is offline, unless the version shows their own output."""
    line_number, has_load = units.generators.dc_line_number, grid.buses.load_p_mw[units.generators.bus_index] != 0
    is_shown = (units.sum_by_bus(is_running) == 1) & ~has_load & ~np.isnan(units.export_mw)
    return np.asarray(np.isin(line_number, line_number[~is_running]) & ~is_shown)


def _add_external_grids(model: Grid, generators: Generators, may_run: BoolArray, island: IndexArray) -> Generators:
    """Append an unlimited unit at each slack bus without a regulating unit in service in `model`.

    A bus that has such a unit out of service, and another source in its island, is a power station instead.
    """
    is_regulating, unit_island = ~np.isnan(generators.voltage_setpoint_pu), island[generators.bus_index]
    is_source = is_regulating & may_run & ~(generators.dc_line_number > 0)
    has_source = np.isin(unit_island, unit_island[is_source & (np.maximum(generators.max_p_mw, generators.p_mw) > 0)])
    is_external = model.buses.is_slack.copy()
    is_external[generators.bus_index[is_regulating & (model.generators.is_in_service | has_source)]] = False
    bus = np.flatnonzero(is_external).astype(np.int32)
    zero, limit = np.zeros(len(bus)), np.full(len(bus), UNLIMITED_MW)
    setpoint = np.where(model.buses.voltage_pu[bus] > 0, model.buses.voltage_pu[bus], 1.0)
    ids, is_in_service = np.full(len(bus), -1), np.ones(len(bus), np.bool_)
    external = Generators(ids, bus, zero, zero, -limit, limit, -limit, limit, setpoint, is_in_service)
    return concatenate_tables([generators, external])
