"""The ways in which the true grid differs from the model, apart from breaker positions and loads."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import FloatArray, Int64Array, RecordArray
from gridtwin.model.grid import BranchKind, Grid
from gridtwin.model.sensors import SensorKind
from gridtwin.model.system import System
from gridtwin.simulator.sampling import order_candidates
from gridtwin.simulator.scenario import GridEventSpec, GridSpec
from gridtwin.simulator.tables import GRID_CHANGE_DTYPE, GridChangeKind, find_active

TAP_STEP_RATIO = 0.0125
TAP_STEP_COUNTS = (-4, -3, -2, -1, 1, 2, 3, 4)
SHUNT_FACTORS = (0.0, 0.0, 0.5, 2.0)
"""A bank switches off, or loses half of its steps, or a second one switches on."""
UNMODELLED_LOAD_QUANTILES = (0.5, 0.95)
"""Among the grid's loads."""
UNMODELLED_MVAR_PER_MW = 0.3
REACTANCE_FACTORS = (0.7, 1.3)
POSITION_SENSOR_KINDS = {
    GridChangeKind.GENERATOR_TRIP: SensorKind.GENERATOR_STATUS,
    GridChangeKind.TAP_STEP: SensorKind.TAP_POSITION,
    GridChangeKind.CAPACITOR_STEP: SensorKind.SHUNT_STEP,
}


def perturb_parameters(grid: Grid, spec: GridSpec, random: np.random.Generator) -> Grid:
    """Return the grid with its true branch parameters."""
    branches = grid.branches
    error = np.ones((3, len(branches)))
    error[:2] += spec.parameter_error * np.clip(random.standard_normal((2, len(branches))), -3.0, 3.0)
    if spec.line_error_range[1]:
        line_error = random.uniform(*spec.line_error_range, error.shape) * random.choice([-1, 1], error.shape)
        error *= 1.0 + line_error * (branches.kind == BranchKind.LINE)
    branches = replace(
        branches,
        resistance_pu=error[0] * branches.resistance_pu,
        reactance_pu=error[1] * branches.reactance_pu,
        from_susceptance_pu=error[2] * branches.from_susceptance_pu,
        to_susceptance_pu=error[2] * branches.to_susceptance_pu,
    )
    return replace(grid, branches=branches)


def find_changeable_elements(grid: Grid, kind: GridChangeKind) -> Int64Array:
    buses, branches, generators = grid.buses, grid.branches, grid.generators
    is_closed = branches.is_from_closed & branches.is_to_closed
    is_dispatched = generators.is_in_service & (generators.p_mw > 0) & ~buses.is_slack[generators.bus_index]
    is_candidate = {
        GridChangeKind.GENERATOR_TRIP: is_dispatched,
        GridChangeKind.TAP_STEP: is_closed & (branches.kind == BranchKind.TRANSFORMER),
        GridChangeKind.CAPACITOR_STEP: buses.shunt_susceptance_pu != 0,
        GridChangeKind.UNMODELLED_LOAD: buses.is_zero_injection & (buses.load_p_mw > 0).any(),
        GridChangeKind.WRONG_REACTANCE: is_closed & (branches.kind == BranchKind.LINE),
    }
    return np.flatnonzero(is_candidate[kind])


def plan_grid_changes(
    system: System, spec: GridEventSpec, rows: Int64Array, others: RecordArray, seed: int, random: np.random.Generator
) -> RecordArray:
    """Return a change (GRID_CHANGE_DTYPE) for each (start_row, end_row) in `rows`, while elements are left."""
    kind, grid = GridChangeKind[spec.kind.upper()], system.grid
    candidates = np.setdiff1d(find_changeable_elements(grid, kind), others["element_index"][others["kind"] == kind])
    sensor_index = _find_position_sensors(system, kind)
    candidates = candidates[(sensor_index[candidates] >= 0) == (spec.position_sensor != "none")]
    if kind == GridChangeKind.GENERATOR_TRIP:
        buses = grid.generators.bus_index[candidates]
    elif kind in (GridChangeKind.TAP_STEP, GridChangeKind.WRONG_REACTANCE):
        buses = grid.branches.from_bus_index[candidates]
    else:
        buses = candidates.astype(np.int32)
    elements = order_candidates(grid, candidates, buses, spec.location, seed, random)[: len(rows)]
    changes = np.zeros(len(elements), GRID_CHANGE_DTYPE)
    if len(elements):
        changes["kind"], changes["element_index"] = kind, elements
        changes["start_row"], changes["end_row"] = rows[: len(elements)].T
        changes["value"] = _draw_values(grid, kind, elements, random)
        changes["stuck_sensor_index"] = sensor_index[elements] if spec.position_sensor == "stuck" else -1
    return changes


def _find_position_sensors(system: System, kind: GridChangeKind) -> Int64Array:
    """Return, by the element index of a change of `kind`, its position sensor or -1."""
    grid, sensors = system.grid, system.sensors
    sensor_index = np.full(max(len(grid.buses), len(grid.branches), len(grid.generators)), -1)
    indices = np.flatnonzero(sensors.kind == POSITION_SENSOR_KINDS.get(kind, len(SensorKind)))
    elements = sensors.element_index[indices]
    sensor_index[grid.shunt_steps.bus_index[elements] if kind == GridChangeKind.CAPACITOR_STEP else elements] = indices
    return sensor_index


def _draw_values(grid: Grid, kind: GridChangeKind, elements: Int64Array, random: np.random.Generator) -> FloatArray:
    count = len(elements)
    if kind == GridChangeKind.TAP_STEP:
        return np.asarray(grid.branches.ratio[elements] * (1 + TAP_STEP_RATIO * random.choice(TAP_STEP_COUNTS, count)))
    if kind == GridChangeKind.CAPACITOR_STEP:
        return np.asarray(grid.buses.shunt_susceptance_pu[elements] * random.choice(SHUNT_FACTORS, count))
    if kind == GridChangeKind.UNMODELLED_LOAD:
        load_mw = grid.buses.load_p_mw
        return np.asarray(np.quantile(load_mw[load_mw > 0], random.uniform(*UNMODELLED_LOAD_QUANTILES, count)))
    return random.choice(REACTANCE_FACTORS, count) if kind == GridChangeKind.WRONG_REACTANCE else np.zeros(count)


def apply_grid_changes(grid: Grid, changes: RecordArray, row: int) -> Grid:
    """Return `grid` with those of `changes` that are in effect in `row`."""
    changes = changes[find_active(changes, row)]
    if not len(changes):
        return grid

    def set_values(column: np.ndarray, kind: GridChangeKind, factor: float = 1.0) -> np.ndarray:
        own, changed = changes[changes["kind"] == kind], np.array(column)
        changed[own["element_index"]] = factor * own["value"]
        return changed

    buses, branches, generators = grid.buses, grid.branches, grid.generators
    buses = replace(
        buses,
        shunt_susceptance_pu=set_values(buses.shunt_susceptance_pu, GridChangeKind.CAPACITOR_STEP),
        load_p_mw=set_values(buses.load_p_mw, GridChangeKind.UNMODELLED_LOAD),
        load_q_mvar=set_values(buses.load_q_mvar, GridChangeKind.UNMODELLED_LOAD, UNMODELLED_MVAR_PER_MW),
        is_zero_injection=set_values(buses.is_zero_injection, GridChangeKind.UNMODELLED_LOAD, 0.0),
    )
    branches = replace(
        branches,
        ratio=set_values(branches.ratio, GridChangeKind.TAP_STEP),
        reactance_pu=branches.reactance_pu * set_values(np.ones(len(branches)), GridChangeKind.WRONG_REACTANCE),
    )
    generators = replace(generators, is_in_service=set_values(generators.is_in_service, GridChangeKind.GENERATOR_TRIP))
    return replace(grid, buses=buses, branches=branches, generators=generators)
