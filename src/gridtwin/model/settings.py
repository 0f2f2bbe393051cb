"""Equipment that moves: building tap and step tables, and applying a position to a grid."""

from collections.abc import Sequence
from dataclasses import fields, replace

import numpy as np
from numpy.typing import ArrayLike

from gridtwin.arrays import BoolArray, ComplexArray, IndexArray, Int64Array, RecordArray
from gridtwin.model.grid import Branches, Grid, ShuntSteps, Taps
from gridtwin.model.sensors import SETTING_KINDS, ElementType, SensorKind
from gridtwin.model.state import SETTING_DTYPE, Label, SettingKind
from gridtwin.model.system import System
from gridtwin.model.tables import compute_group_starts, find_rows
from gridtwin.model.validation import find_element_buses

MAX_POSITION_COUNT = 1000
"""For each tap changer or switched shunt."""

TAP_PARAMETERS = tuple(
    field.name for field in fields(Taps) if field.name not in ("branch_index", "position", "is_initial")
)
"""The columns of `Branches` that depend on the tap position."""

SETTING_ELEMENT_TYPES = np.array(
    [
        {
            SettingKind.SHUNT_STEP: ElementType.SHUNT,
            SettingKind.GENERATOR_STATUS: ElementType.GENERATOR,
            SettingKind.SHUNT_MVAR: ElementType.BUS,
        }.get(kind, ElementType.BRANCH)
        for kind in SettingKind
    ],
    np.uint8,
)
"""The ElementType of each SettingKind."""


def expand_positions(lowest: ArrayLike, highest: ArrayLike) -> tuple[IndexArray, Int64Array]:
    """Return a row for each integer from `lowest[i]` to `highest[i]`: the index i, and the integer."""
    first = np.asarray(lowest, np.int64)
    count = np.asarray(highest, np.int64) - first + 1
    owner = np.repeat(np.arange(len(count), dtype=np.int32), count)
    return owner, first[owner] + np.arange(len(owner)) - (np.cumsum(count) - count)[owner]


def create_uniform_taps(
    branches: Branches,
    branch_index: IndexArray,
    *,
    lowest: ArrayLike,
    highest: ArrayLike,
    initial: ArrayLike,
    ratio_step: ArrayLike = 0.0,
    shift_step_deg: ArrayLike = 0.0,
) -> Taps:
    """Return tap changers with equal steps, where `branches` holds the parameters at the `initial` position."""
    _, first, last, start, ratio, shift_deg = np.broadcast_arrays(
        branch_index, lowest, highest, initial, ratio_step, shift_step_deg
    )
    owner, position = expand_positions(first, last)
    offset = position - start[owner]
    parameters = {name: getattr(branches, name)[branch_index[owner]] for name in TAP_PARAMETERS}
    parameters["ratio"] += offset * ratio[owner]
    parameters["shift_deg"] += offset * shift_deg[owner]
    return Taps(branch_index[owner].astype(np.int32), position, offset == 0, **parameters)


def create_uniform_shunt_steps(
    shunt_id: Int64Array, bus_index: IndexArray, *, highest: ArrayLike, initial: ArrayLike, step_pu: ArrayLike
) -> ShuntSteps:
    """Return switched shunts with the steps 0 to `highest`, each of the complex admittance `step_pu`."""
    _, last, start, admittance = np.broadcast_arrays(shunt_id, highest, initial, step_pu)
    owner, step = expand_positions(np.zeros(len(last)), last)
    total = admittance[owner].astype(np.complex128) * step
    return ShuntSteps(
        shunt_id[owner], bus_index[owner].astype(np.int32), step, step == start[owner], total.real + 0, total.imag + 0
    )


def find_tap_rows(taps: Taps, branch_index: ArrayLike, position: ArrayLike) -> tuple[IndexArray, BoolArray]:
    """Return the row of each position, and whether the branch has that position."""
    return find_rows(taps.branch_index + 1j * taps.position, _combine_keys(branch_index, position))


def find_step_rows(steps: ShuntSteps, shunt_row: IndexArray, step: ArrayLike) -> tuple[IndexArray, BoolArray]:
    """Return the row of each step of the shunt that has the row `shunt_row`, and whether it has that step."""
    return find_rows(steps.shunt_id + 1j * steps.step, _combine_keys(steps.shunt_id[shunt_row], step))


def _combine_keys(element: ArrayLike, position: ArrayLike) -> ComplexArray:
    return np.asarray(np.asarray(element) + 1j * np.asarray(position), np.complex128)


def compute_shunt_changes(steps: ShuntSteps, rows: IndexArray) -> ComplexArray:
    """Return the admittance of `rows`, minus that of the same shunts at their initial steps."""
    initial = np.flatnonzero(steps.is_initial)
    initial = initial[find_rows(steps.shunt_id[initial], steps.shunt_id[rows])[0]]
    admittance = steps.conductance_pu + 1j * steps.susceptance_pu
    return np.asarray(admittance[rows] - admittance[initial])


def apply_settings(grid: Grid, settings: RecordArray) -> Grid:
    """Return the model `grid` with the rows of `settings` (SETTING_DTYPE) whose value is not NaN.

    Positions are applied first, so an estimated parameter of the same element replaces that of its position.
    """
    if len(settings) == 0:
        return grid
    is_known = ~np.isnan(settings["value"])

    def select_kind(kind: SettingKind) -> tuple[IndexArray, RecordArray]:
        rows = settings[is_known & (settings["kind"] == kind)]
        return rows["element_index"], rows["value"]

    parameters = {name: getattr(grid.branches, name).copy() for name in TAP_PARAMETERS}
    rows, is_found = find_tap_rows(grid.taps, *select_kind(SettingKind.TAP_POSITION))
    for name, column in parameters.items():
        column[grid.taps.branch_index[rows[is_found]]] = getattr(grid.taps, name)[rows[is_found]]
    for kind, name in (
        (SettingKind.TAP_RATIO, "ratio"),
        (SettingKind.PHASE_SHIFT_DEG, "shift_deg"),
        (SettingKind.REACTANCE_PU, "reactance_pu"),
    ):
        branch_index, value = select_kind(kind)
        parameters[name][branch_index] = value

    shunt = grid.buses.shunt_conductance_pu + 1j * grid.buses.shunt_susceptance_pu
    rows, is_found = find_step_rows(grid.shunt_steps, *select_kind(SettingKind.SHUNT_STEP))
    rows = rows[is_found]
    np.add.at(shunt, grid.shunt_steps.bus_index[rows], compute_shunt_changes(grid.shunt_steps, rows))
    bus_index, value = select_kind(SettingKind.SHUNT_MVAR)
    shunt.imag[bus_index] = value / grid.base_mva

    is_in_service = grid.generators.is_in_service.copy()
    generator_index, value = select_kind(SettingKind.GENERATOR_STATUS)
    is_in_service[generator_index] = value == 1
    return replace(
        grid,
        buses=replace(grid.buses, shunt_conductance_pu=shunt.real.copy(), shunt_susceptance_pu=shunt.imag.copy()),
        branches=replace(grid.branches, **parameters),
        generators=replace(grid.generators, is_in_service=is_in_service),
    )


def find_setting_areas(system: System, settings: RecordArray) -> IndexArray:
    """Return the area that publishes each row of `settings`."""
    bus = find_element_buses(system.grid, SETTING_ELEMENT_TYPES[settings["kind"]], settings["element_index"])
    return (np.searchsorted(system.partition.bus_start, bus, side="right") - 1).astype(np.int32)


def find_setting_starts(system: System, settings: RecordArray) -> IndexArray:
    """Return the first row of each area in the whole grid's `settings`, and the row count."""
    return compute_group_starts(find_setting_areas(system, settings), system.partition.area_count)


def create_unknown_settings(system: System, quantity_rows: IndexArray) -> RecordArray:
    """Return an unknown setting, for the reason NO_FRAME, for each of these rows of `system.quantities`."""
    settings = np.zeros(len(quantity_rows), SETTING_DTYPE)
    settings["kind"] = system.quantities.kind[quantity_rows] - SensorKind.TAP_POSITION
    settings["element_index"] = system.quantities.element_index[quantity_rows]
    settings["value"] = settings["reported_value"] = settings["sigma"] = np.nan
    return settings


def complete_settings(system: System, settings: RecordArray, areas: Sequence[int] | None = None) -> RecordArray:
    """Append an unknown row for each setting of `areas` (None for all) that has a sensor and is not in `settings`."""
    rows = np.flatnonzero(np.isin(system.quantities.kind, SETTING_KINDS)).astype(np.int32)
    if areas is not None:
        rows = rows[np.isin(np.searchsorted(system.partition.quantity_start, rows, side="right") - 1, areas)]
    unknown = create_unknown_settings(system, rows)
    keys = [table["element_index"].astype(np.int64) * len(SettingKind) + table["kind"] for table in (unknown, settings)]
    return np.concatenate([settings, unknown[~np.isin(keys[0], keys[1])]], dtype=SETTING_DTYPE)


def fill_reported_values(settings: RecordArray) -> RecordArray:
    """Return `settings` with the reported position, if any, as the value of each unknown row."""
    filled = settings.copy()
    filled["value"] = np.where(settings["label"] == Label.UNKNOWN, settings["reported_value"], settings["value"])
    return filled


def count_setting_quantities(system: System, area: int) -> int:
    """Settings are the last rows of an area's quantities."""
    kinds = system.quantities.kind[slice(*system.partition.quantity_start[area : area + 2])]
    return int(np.isin(kinds, SETTING_KINDS).sum())
