"""The point list that a CGMES model's `Analog` and `Discrete` objects give."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, FloatArray
from gridtwin.model.grid import Grid
from gridtwin.model.importers.measurements import Model, describe_skipped
from gridtwin.model.importers.powsybl.identifiers import derive_ids
from gridtwin.model.importers.powsybl.nodes import INJECTION_TABLES, Nodes
from gridtwin.model.powsybl_tables.process import Table, Tables
from gridtwin.model.sensors import IS_DISCRETE, SETTING_SIGMA, SensorKind, Sensors
from gridtwin.model.tables import find_rows, join_text, select_rows
from gridtwin.model.validation import find_home_buses

VOLTAGE_SIGMA_PU = 0.004
ANGLE_SIGMA_DEG = 0.05
POWER_SIGMA_FRACTION = 0.01
"""Of the branch's rating, or of the bus's scheduled load and capacity."""
MIN_POWER_SIGMA_MW = 0.5
DEFAULT_RATING_MVA = 100.0
_BUS_KINDS = {
    b"voltage": SensorKind.VOLTAGE_KV,
    b"linetolinevoltage": SensorKind.VOLTAGE_KV,
    b"angle": SensorKind.ANGLE_DEG,
    b"voltageangle": SensorKind.ANGLE_DEG,
}
_POWER_KINDS = {b"activepower": 0, b"reactivepower": 1}
_CURRENT_TYPES = (b"current", b"linecurrent", b"phasecurrent")
_MULTIPLIERS = {b"p": -12, b"n": -9, b"micro": -6, b"m": -3, b"c": -2, b"d": -1, b"none": 0, b"k": 3, b"M": 6, b"G": 9}
"""The exponent of each UnitMultiplier."""


def _look_up(keys: NDArray[Any], values: NDArray[Any], queries: NDArray[Any]) -> NDArray[Any]:
    rows, is_found = find_rows(keys, queries)
    return np.append(values, -1)[np.where(is_found, rows, -1)]


def _get_sigmas(grid: Grid, sensors: Sensors) -> FloatArray:
    kind, bus = sensors.kind, find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)
    range_mva = np.hypot(grid.buses.load_p_mw, grid.buses.load_q_mvar)
    range_mva += np.bincount(grid.generators.bus_index, np.clip(grid.generators.max_p_mw, 0, 2e3), len(range_mva))
    range_mva, base_kv = range_mva[bus], grid.buses.base_kv[bus]
    is_flow = np.isin(kind, (SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR, SensorKind.CURRENT_A))
    range_mva[is_flow] = np.nan_to_num(grid.branches.rating_mva[sensors.element_index[is_flow]], nan=DEFAULT_RATING_MVA)
    sigma_mw = np.maximum(POWER_SIGMA_FRACTION * range_mva, MIN_POWER_SIGMA_MW)
    sigmas: dict[SensorKind, Any] = {
        SensorKind.VOLTAGE_KV: VOLTAGE_SIGMA_PU * base_kv,
        SensorKind.ANGLE_DEG: ANGLE_SIGMA_DEG,
        SensorKind.CURRENT_A: 1e3 * sigma_mw / (3**0.5 * base_kv),
        SensorKind.BREAKER: np.nan,
        SensorKind.TAP_POSITION: SETTING_SIGMA,
        SensorKind.SHUNT_STEP: SETTING_SIGMA,
    }
    return np.asarray(np.select([kind == key for key in sigmas], list(sigmas.values()), sigma_mw).round(6))


def _find_tap_branches(grid: Grid, tables: Tables, branch: NDArray[Any]) -> NDArray[Any]:
    """Return the branch whose table belongs to the tap changer of each measurement, or -1.

    `branch` is that of the measurement's terminal. It suffices where the winding has only one tap changer.
    """
    changers, source_id, rows = tables["tap_changers"], grid.branches.source_id, np.arange(len(grid.branches))
    number = np.array([text[-1:] for text in changers["alias_type"].tolist()], "S1")
    owner = np.maximum(
        *(_look_up(source_id, rows, ids) for ids in (changers["id"], join_text(changers["id"], b"/", number)))
    )
    is_phase = np.strings.find(changers["alias_type"], b"Phase") >= 0
    is_tabulated = is_phase | ~np.isin(owner, owner[is_phase])
    changer = _look_up(changers["alias"], changers["row"], tables["measurements"]["resource"])
    has_several = np.bincount(owner[owner >= 0], minlength=len(rows) + 1)[branch] > 1
    named_branch = np.append(np.where(is_tabulated, owner, -1), -1)[changer]
    return np.where(changer >= 0, named_branch, np.where(has_several, -1, branch))


def _compute_scales(table: Table, kind: NDArray[Any]) -> FloatArray:
    """Return the factor from each measurement's unit to that of its kind, or NaN if the multiplier is unknown."""
    exponent = np.select(
        [kind == SensorKind.VOLTAGE_KV, np.isin(kind, (SensorKind.CURRENT_A, SensorKind.ANGLE_DEG))], [3, 0], 6
    )
    multipliers, units = (
        [text.rpartition(b".")[2] for text in table[name].tolist()] for name in ("multiplier", "unit")
    )
    stated = [
        _MULTIPLIERS.get(text, np.nan) if text else item for text, item in zip(multipliers, exponent, strict=True)
    ]
    scale = 10.0 ** (np.array(stated) - exponent) * np.where(np.array(units) == b"rad", 180 / np.pi, 1)
    return np.where(IS_DISCRETE[kind], 1.0, scale)


def convert_measurements(grid: Grid, tables: Tables, nodes: Nodes) -> Model:
    """Return the model with a sensor for each measurement that has a counterpart, and a gateway for each substation."""
    table = tables["measurements"]
    if not len(table["id"]):
        return Model(grid)
    terminals, branches = tables["terminals"], grid.branches
    terminal = _look_up(terminals["alias"], terminals["row"], table["terminal"])
    equipment = np.where(terminal >= 0, np.append(terminals["id"], b"")[terminal], table["resource"])
    number = np.strings.lstrip(np.append(terminals["alias_type"], b"")[terminal], b"CGMES.Terminal")
    branch = _look_up(branches.source_id, np.arange(len(branches)), equipment)
    winding = _look_up(branches.source_id, np.arange(len(branches)), join_text(equipment, b"/", number))
    side, branch = ((number == b"2") & (branch >= 0)).astype(np.uint8), np.maximum(branch, winding)
    names = ("busbar_sections", *INJECTION_TABLES)
    unit_ids, unit_buses = (
        np.concatenate(item) for item in zip(*((tables[n]["id"], nodes.get_buses(n)) for n in names), strict=True)
    )
    unit = _look_up(unit_ids, np.arange(len(unit_ids)), equipment)
    bus, has_end = np.append(unit_buses, -1)[unit], (branch >= 0) & (terminal >= 0)
    bus[has_end] = np.where(side, branches.to_bus_index[branch], branches.from_bus_index[branch])[has_end]
    # A bus's injection is that of all its units, without shunts.
    first, stop = len(tables["busbar_sections"]["id"]), len(unit_ids) - len(tables["shunt_compensators"]["id"])
    is_alone = (
        (unit >= first) & (unit < stop) & (np.bincount(unit_buses[first:stop], minlength=len(grid.buses))[bus] == 1)
    )
    shunts = tables["shunt_compensators"]["id"]
    shunt = _look_up(
        grid.shunt_steps.shunt_id, np.arange(len(grid.shunt_steps)), _look_up(shunts, derive_ids(shunts), equipment)
    )

    quantity = np.array([text.lower().removeprefix(b"threephase") for text in table["type"].tolist()])
    kind, element = np.full((2, len(quantity)), -1)

    def assign_kind(is_selected: BoolArray, sensor_kind: int, rows: NDArray[Any]) -> None:
        kind[is_selected], element[is_selected] = sensor_kind, rows[is_selected]

    for name, sensor_kind in _BUS_KINDS.items():
        assign_kind((quantity == name) & (bus >= 0), sensor_kind, bus)
    for name, offset in _POWER_KINDS.items():
        assign_kind((quantity == name) & has_end, SensorKind.P_FLOW_MW + offset, branch)
        assign_kind((quantity == name) & is_alone, SensorKind.P_INJECTION_MW + offset, bus)
    assign_kind(np.isin(quantity, _CURRENT_TYPES) & has_end, SensorKind.CURRENT_A, branch)
    is_switch = np.append(branches.switch_kind, 0)[branch] > 0
    assign_kind((quantity == b"switchposition") & is_switch, SensorKind.BREAKER, branch)
    tapped = _find_tap_branches(grid, tables, branch)
    assign_kind((quantity == b"tapposition") & np.isin(tapped, grid.taps.branch_index), SensorKind.TAP_POSITION, tapped)
    assign_kind((quantity == b"shuntcompensatorsection") & (shunt >= 0), SensorKind.SHUNT_STEP, shunt)

    is_flow = np.isin(kind, (SensorKind.P_FLOW_MW, SensorKind.Q_FLOW_MVAR))
    is_injection = np.isin(kind, (SensorKind.P_INJECTION_MW, SensorKind.Q_INJECTION_MVAR))
    is_reversed = (is_flow | is_injection) & ((np.strings.lower(table["is_flow_in"]) != b"false") != is_flow)
    side *= is_flow | (kind == SensorKind.CURRENT_A)
    scale = _compute_scales(table, kind) * np.where(is_reversed, -1, 1)
    count, is_used = len(kind), (kind >= 0) & ~np.isnan(scale)
    sensors = Sensors(
        table["id"],
        np.zeros(count, np.int32),
        kind.astype(np.uint8),
        element.astype(np.int32),
        side,
        np.zeros(count),
        kind == SensorKind.BREAKER,
        table["id"][:0],
    )
    sensors = select_rows(sensors, is_used)
    substation = grid.buses.substation_index[find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)]
    used, gateway_index = np.unique(substation, return_inverse=True)
    gateway_id = join_text(b"gw-", grid.buses.id[np.unique(grid.buses.substation_index, return_index=True)[1][used]])
    sensors = select_rows(
        sensors,
        np.arange(len(sensors)),
        sigma=_get_sigmas(grid, sensors),
        gateway_index=gateway_index.astype(np.int32),
        gateway_id=gateway_id,
    )
    notes = (
        f"the file's {len(sensors)} measurements have default sigmas, and {(scale[is_used] != 1).sum()} have another "
        "unit or direction than in gridtwin; `gridtwin model points` lists them",
        *describe_skipped(
            table["id"][~is_used],
            "have a type, unit, tap changer or element that gridtwin cannot use",
        ),
    )
    return Model(grid, sensors, notes=notes, sensor_names=table["name"][is_used], sensor_scales=scale[is_used])
