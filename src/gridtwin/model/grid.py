"""The electrical network, as columns.

An `*_id` is the user's identifier; an `*_index` is a row number. Values named `*_pu` are per unit on `Grid.base_mva`.
"""

from dataclasses import MISSING, dataclass, field, fields
from enum import IntEnum
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, TextArray

UNLIMITED_MW = 1e9
"""A generator with this capacity at a slack bus is an external grid."""
IMPORTER_REVISION = 2
"""Increment it when a file that was accepted gives another grid, so that clusters ask for their model again."""


def create_undeclared_column(row_count: int = 0) -> FloatArray:
    return np.full(row_count, np.nan)


def create_undeclared_texts() -> TextArray:
    return np.zeros(0, "S1")


def create_undeclared_codes() -> ByteArray:
    return np.zeros(0, np.uint8)


def create_undeclared_flags() -> BoolArray:
    return np.zeros(0, np.bool_)


def is_undeclared(column: NDArray[Any]) -> bool:
    """Return whether an optional column has no values: numbers are NaN, and texts, codes and flags are empty or 0."""
    return bool(np.isnan(column).all() if column.dtype.kind == "f" else not np.count_nonzero(column))


def expand_undeclared_column(table: object, name: str, row_count: int) -> None:
    """Give the optional column `name` of the frozen `table` its `row_count` if it has no values."""
    column = getattr(table, name)
    if len(column) != row_count and is_undeclared(column):
        is_number = column.dtype.kind == "f"
        column = create_undeclared_column(row_count) if is_number else np.zeros(row_count, column.dtype)
        object.__setattr__(table, name, column)


class BranchKind(IntEnum):
    LINE = 0
    TRANSFORMER = 1
    COUPLER = 2
    """A zero-impedance connection inside one substation; its resistance and reactance are 0."""


class SwitchKind(IntEnum):
    """A switch is a coupler of a node-breaker model, which `gridtwin.topology` may eliminate before the estimate."""

    NONE = 0
    SWITCH = 1
    """The file does not state its kind."""
    BREAKER = 2
    DISCONNECTOR = 3
    LOAD_BREAK_SWITCH = 4


@dataclass(frozen=True)
class Buses:
    """In a node-breaker model, every connectivity node is a bus."""

    id: Int64Array
    name: TextArray
    substation_index: IndexArray
    base_kv: FloatArray
    """0 where the model file does not state it."""
    shunt_conductance_pu: FloatArray
    shunt_susceptance_pu: FloatArray
    load_p_mw: FloatArray
    """The scheduled load. The estimator never uses it."""
    load_q_mvar: FloatArray
    is_zero_injection: BoolArray
    """True where no load, generator or source is connected."""
    is_slack: BoolArray
    voltage_pu: FloatArray
    """The voltage stored in the model file, or 0 without one. The estimator never uses it."""
    angle_deg: FloatArray
    """The angle stored in the model file. The estimator uses it only as the reference at a slack bus."""
    min_voltage_pu: FloatArray
    max_voltage_pu: FloatArray
    source_id: TextArray = field(default_factory=create_undeclared_texts)
    """The identifier in a file whose identifiers are texts."""
    is_boundary: BoolArray = field(default_factory=create_undeclared_flags)
    """True where the load stands for a neighbouring grid, which can energize the bus whatever its schedule."""
    is_inner_point: BoolArray = field(default_factory=create_undeclared_flags)
    """True at a star point, and in the middle of a tie line. The branches there are one piece of equipment."""
    is_earth: BoolArray = field(default_factory=create_undeclared_flags)
    """True at the earthed contact of an earthing switch. Only what-ifs and switching orders use it."""

    def __post_init__(self) -> None:
        for name in ("source_id", "is_boundary", "is_inner_point", "is_earth"):
            expand_undeclared_column(self, name, len(self))

    def __len__(self) -> int:
        return len(self.id)


@dataclass(frozen=True)
class Branches:
    """Pi-model branches with an ideal transformer at the from end.

    With y = 1 / (r + jx), t = ratio * exp(j * shift), and the end shunts y_f and y_t:
    I_f = (y + y_f) / |t|^2 * V_f - y / conj(t) * V_t and I_t = -y / t * V_f + (y + y_t) * V_t.
    """

    id: Int64Array
    name: TextArray
    kind: ByteArray
    from_bus_index: IndexArray
    to_bus_index: IndexArray
    resistance_pu: FloatArray
    reactance_pu: FloatArray
    from_conductance_pu: FloatArray
    from_susceptance_pu: FloatArray
    to_conductance_pu: FloatArray
    to_susceptance_pu: FloatArray
    ratio: FloatArray
    shift_deg: FloatArray
    rating_mva: FloatArray
    """NaN where the branch has no rating."""
    is_from_closed: BoolArray
    """The model's status, which holds for an end that has no breaker sensor."""
    is_to_closed: BoolArray
    rating_voltage_pu: FloatArray = field(default_factory=create_undeclared_column)
    """Where the rating is a current: the voltage at which `rating_mva` equals it. NaN where the rating is a power."""
    to_rating_voltage_pu: FloatArray = field(default_factory=create_undeclared_column)
    """The to end's `rating_voltage_pu` where the ends' rated currents differ, else NaN. An end with 0 has no limit."""
    switch_kind: ByteArray = field(default_factory=create_undeclared_codes)
    """A SwitchKind. The model's status of a switch is its normal position."""
    source_id: TextArray = field(default_factory=create_undeclared_texts)
    emergency_rating_mva: FloatArray = field(default_factory=create_undeclared_column)
    """The limit after a contingency, for the same quantity as `rating_mva`. NaN unless it is higher than that."""
    from_switch_kind: ByteArray = field(default_factory=create_undeclared_codes)
    """With the next: the SwitchKind of the device at that end, where the branch has no `switch_kind`."""
    to_switch_kind: ByteArray = field(default_factory=create_undeclared_codes)

    def __post_init__(self) -> None:
        for column in fields(self):
            if column.default_factory is not MISSING:
                expand_undeclared_column(self, column.name, len(self))

    def __len__(self) -> int:
        return len(self.id)


@dataclass(frozen=True)
class Generators:
    id: Int64Array
    bus_index: IndexArray
    p_mw: FloatArray
    q_mvar: FloatArray
    min_p_mw: FloatArray
    max_p_mw: FloatArray
    min_q_mvar: FloatArray
    max_q_mvar: FloatArray
    voltage_setpoint_pu: FloatArray
    """NaN where the generator does not regulate voltage."""
    is_in_service: BoolArray
    dc_line_number: FloatArray = field(default_factory=create_undeclared_column)
    """Equal, from 1, for the two terminals of a DC line. NaN for other generators."""
    voltage_exponent: FloatArray = field(default_factory=create_undeclared_column)
    """1 for a constant current, 2 for a constant impedance, and NaN for a constant power."""
    rating_mw: FloatArray = field(default_factory=create_undeclared_column)
    """The highest output of a unit that is not dispatched, and so has no reserve. NaN where that is `max_p_mw`."""
    source_id: TextArray = field(default_factory=create_undeclared_texts)

    def __post_init__(self) -> None:
        for name in ("dc_line_number", "voltage_exponent", "rating_mw", "source_id"):
            expand_undeclared_column(self, name, len(self))

    def __len__(self) -> int:
        return len(self.id)


@dataclass(frozen=True)
class Substations:
    name: TextArray
    x_km: FloatArray
    """The map position; importers compute a layout where the file has no coordinates."""
    y_km: FloatArray

    def __len__(self) -> int:
        return len(self.name)


@dataclass(frozen=True)
class Taps:
    """One row for each position of each tap changer or phase shifter, with its branch's parameters at that position.

    The rows of one branch are adjacent, in the order of their positions.
    """

    branch_index: IndexArray
    position: Int64Array
    is_initial: BoolArray
    """True for the one position of each branch whose parameters are in `Branches`."""
    resistance_pu: FloatArray
    reactance_pu: FloatArray
    from_conductance_pu: FloatArray
    from_susceptance_pu: FloatArray
    to_conductance_pu: FloatArray
    to_susceptance_pu: FloatArray
    ratio: FloatArray
    shift_deg: FloatArray

    def __len__(self) -> int:
        return len(self.position)


@dataclass(frozen=True)
class ShuntSteps:
    """One row for each step of each switched shunt. The rows of one shunt are adjacent, in the order of their steps.

    A shunt's element index is its first row.
    """

    shunt_id: Int64Array
    bus_index: IndexArray
    step: Int64Array
    is_initial: BoolArray
    """True for the one step of each shunt whose admittance is included in the shunt of `Buses`."""
    conductance_pu: FloatArray
    susceptance_pu: FloatArray
    source_id: TextArray = field(default_factory=create_undeclared_texts)
    """Only in a shunt's first row."""

    def __post_init__(self) -> None:
        expand_undeclared_column(self, "source_id", len(self))

    def __len__(self) -> int:
        return len(self.step)


@dataclass(frozen=True)
class DependentLoads:
    """The parts of `Buses.load_p_mw` and `load_q_mvar` at each bus where at least one depends on the voltage.

    It also has the loads of a bus without scheduled P that has generators both in and out of service, and those
    of a bus where they have both signs.
    """

    bus_id: Int64Array
    p_mw: FloatArray
    """At 1 per unit of voltage."""
    q_mvar: FloatArray
    current_p_fraction: FloatArray
    """The fraction of `p_mw` that is proportional to the voltage."""
    current_q_fraction: FloatArray
    impedance_p_fraction: FloatArray
    """The fraction of `p_mw` that is proportional to the voltage's square."""
    impedance_q_fraction: FloatArray

    def __len__(self) -> int:
        return len(self.bus_id)

    def find_dependent_rows(self) -> BoolArray:
        has_current = (self.current_p_fraction != 0) | (self.current_q_fraction != 0)
        return np.asarray(has_current | (self.impedance_p_fraction != 0) | (self.impedance_q_fraction != 0))


@dataclass(frozen=True)
class Compensators:
    """Sources of reactive power in service that are part of their bus's injection, and are not generators."""

    bus_id: Int64Array
    voltage_setpoint_pu: FloatArray
    """The voltage behind the impedance, or NaN for a fixed susceptance, whose limits are equal."""
    resistance_pu: FloatArray
    reactance_pu: FloatArray
    min_susceptance_pu: FloatArray
    """The limits apply to a compensator without an impedance. A capacitor's susceptance is positive."""
    max_susceptance_pu: FloatArray

    def __len__(self) -> int:
        return len(self.bus_id)


@dataclass(frozen=True)
class CapabilityCurves:
    """Points of generators' reactive limits, in ascending order of `p_mw` for each generator."""

    bus_id: Int64Array
    generator_id: Int64Array
    p_mw: FloatArray
    min_q_mvar: FloatArray
    max_q_mvar: FloatArray

    def __len__(self) -> int:
        return len(self.bus_id)


def create_empty_capability_curves() -> CapabilityCurves:
    return CapabilityCurves(np.zeros(0, np.int64), np.zeros(0, np.int64), *np.zeros((3, 0)))


def create_empty_dependent_loads() -> DependentLoads:
    return DependentLoads(np.zeros(0, np.int64), *np.zeros((6, 0)))


def create_empty_compensators() -> Compensators:
    return Compensators(np.zeros(0, np.int64), *np.zeros((5, 0)))


def create_empty_taps() -> Taps:
    return Taps(np.zeros(0, np.int32), np.zeros(0, np.int64), np.zeros(0, np.bool_), *np.zeros((8, 0)))


def create_empty_shunt_steps() -> ShuntSteps:
    integers = np.zeros(0, np.int64)
    return ShuntSteps(integers, np.zeros(0, np.int32), integers, np.zeros(0, np.bool_), np.zeros(0), np.zeros(0))


@dataclass(frozen=True)
class Grid:
    base_mva: float
    buses: Buses
    branches: Branches
    generators: Generators
    substations: Substations
    taps: Taps = field(default_factory=create_empty_taps)
    shunt_steps: ShuntSteps = field(default_factory=create_empty_shunt_steps)
    dependent_loads: DependentLoads = field(default_factory=create_empty_dependent_loads)
    compensators: Compensators = field(default_factory=create_empty_compensators)
    capability_curves: CapabilityCurves = field(default_factory=create_empty_capability_curves)
    importer_revision: int = IMPORTER_REVISION
    """0 for a stored model of release 0.4.0 or earlier."""


def has_switches(grid: Grid) -> bool:
    return bool(grid.branches.switch_kind.any())


def has_sparse_versions(grid: Grid) -> bool:
    """Only if the file states switches' kinds. Release 0.4.0 ran every other model, and its clients reject format 3."""
    return bool((grid.branches.switch_kind > SwitchKind.SWITCH).any())


def find_busbars(grid: Grid) -> BoolArray:
    """Return the nodes that have a voltage limit."""
    return np.asarray((grid.buses.min_voltage_pu > 0) | (grid.buses.max_voltage_pu < np.inf))


def find_shunt_buses(grid: Grid) -> BoolArray:
    has_shunt = (grid.buses.shunt_conductance_pu != 0) | (grid.buses.shunt_susceptance_pu != 0)
    has_shunt[grid.shunt_steps.bus_index] = True
    return np.asarray(has_shunt)


def find_source_buses(grid: Grid, is_unit_available: BoolArray | None = None) -> BoolArray:
    """Return the buses that can energize an island: slacks, neighbouring grids, negative loads and generators.

    `is_unit_available` selects the generators. By default all count, also those that the model has out of service.
    """
    buses, unit_buses = grid.buses, grid.generators.bus_index
    is_source = buses.is_slack | buses.is_boundary | (buses.load_p_mw < 0)
    is_source[unit_buses if is_unit_available is None else unit_buses[is_unit_available]] = True
    return np.asarray(is_source)


def get_end_buses(grid: Grid) -> IndexArray:
    """Return each branch's bus indices, with shape (branch_count, 2), by Side."""
    return np.column_stack([grid.branches.from_bus_index, grid.branches.to_bus_index])


def get_end_switch_kinds(branches: Branches) -> ByteArray:
    """Return the SwitchKind of the device that opens each end, with shape (2, branch_count)."""
    return np.maximum(branches.switch_kind, np.stack([branches.from_switch_kind, branches.to_switch_kind]))


def list_equipment_ends(grid: Grid, branch: int) -> list[tuple[int, int]]:
    """Return the (branch index, side) of each terminal of the equipment to which `branch` belongs."""
    ends = grid.branches.from_bus_index, grid.branches.to_bus_index
    points = [column[branch] for column in ends if grid.buses.is_inner_point[column[branch]]]
    rows = np.flatnonzero(np.isin(ends[0], points) | np.isin(ends[1], points)).tolist() if points else [branch]
    return [(row, side) for row in rows for side in (0, 1) if ends[side][row] not in points]


def get_emergency_ratings(branches: Branches) -> FloatArray:
    """Return each branch's limit after a contingency: `emergency_rating_mva`, or else `rating_mva`."""
    return np.fmax(branches.emergency_rating_mva, branches.rating_mva)


def select_emergency_ratings(rating_mva: FloatArray, temporary_mva: FloatArray) -> FloatArray:
    """Return `emergency_rating_mva`, given the temporary limit that may last longest."""
    return np.where((temporary_mva > rating_mva) & (temporary_mva < UNLIMITED_MW), temporary_mva, np.nan)


def get_end_rating_voltages(branches: Branches) -> FloatArray:
    """Return `rating_voltage_pu` for both ends, with shape (2, branch_count)."""
    from_pu, to_pu = branches.rating_voltage_pu, branches.to_rating_voltage_pu
    return np.stack([from_pu, np.where(np.isnan(to_pu), from_pu, to_pu)])


def compute_rated_flows(branches: Branches, apparent_mva: FloatArray, voltage_pu: FloatArray) -> FloatArray:
    """Return what `rating_mva` limits, from the power and the voltage at both ends, each of shape (2, branch_count).

    That is the larger end's apparent power or, where the rating is a current, its current expressed in MVA.
    """
    rating_voltage_pu = get_end_rating_voltages(branches)
    is_current = (rating_voltage_pu >= 0) & (apparent_mva != 0)
    scale = np.divide(rating_voltage_pu, voltage_pu, out=np.ones_like(apparent_mva), where=is_current)
    return np.asarray((apparent_mva * scale).max(axis=0))
