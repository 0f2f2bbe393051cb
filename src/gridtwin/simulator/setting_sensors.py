"""Sensors of tap positions, shunt steps and generator statuses."""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.model.grid import Grid
from gridtwin.model.sensors import ELEMENT_TYPES, SETTING_KINDS, SETTING_SIGMA, SensorKind, Sensors
from gridtwin.model.settings import create_uniform_shunt_steps, create_uniform_taps
from gridtwin.model.system import System
from gridtwin.model.tables import join_text
from gridtwin.model.validation import find_home_buses, get_element_ids
from gridtwin.simulator.grid_changes import TAP_STEP_RATIO, find_changeable_elements
from gridtwin.simulator.sampling import create_generator
from gridtwin.simulator.tables import GridChangeKind

TAP_RANGE = 8
INITIAL_SHUNT_STEP = 2
"""The model's shunt is two equal steps of four."""


def add_setting_sensors(grid: Grid, sensors: Sensors, fraction: float, seed: int) -> tuple[Grid, Sensors]:
    """Give `fraction` of the transformers, shunts and generators a position sensor, and the model their steps.

    These tables replace any that the model has.
    """
    random = create_generator(seed, "setting sensors")
    bus_gateway = np.full(len(grid.buses), -1, np.int32)
    bus_gateway[find_home_buses(grid, sensors.kind, sensors.element_index, sensors.side)] = sensors.gateway_index

    def choose_elements(kind: GridChangeKind) -> np.ndarray:
        elements = find_changeable_elements(grid, kind)
        return elements[random.random(len(elements)) < fraction].astype(np.int32)

    branches, buses, generators = (
        choose_elements(kind)
        for kind in (GridChangeKind.TAP_STEP, GridChangeKind.CAPACITOR_STEP, GridChangeKind.GENERATOR_TRIP)
    )
    ratio_step = TAP_STEP_RATIO * grid.branches.ratio[branches]
    step_pu = 1j * grid.buses.shunt_susceptance_pu[buses] / INITIAL_SHUNT_STEP
    grid = replace(
        grid,
        taps=create_uniform_taps(
            grid.branches, branches, lowest=-TAP_RANGE, highest=TAP_RANGE, initial=0, ratio_step=ratio_step
        ),
        shunt_steps=create_uniform_shunt_steps(
            grid.buses.id[buses], buses, highest=2 * INITIAL_SHUNT_STEP, initial=INITIAL_SHUNT_STEP, step_pu=step_pu
        ),
    )
    elements = [branches, np.flatnonzero(grid.shunt_steps.step == 0).astype(np.int32), generators]
    counts = [len(indices) for indices in elements]
    kind, element_index = np.repeat(np.array(SETTING_KINDS, np.uint8), counts), np.concatenate(elements)
    side = np.zeros(len(kind), np.uint8)
    prefix = np.repeat([b"tap-", b"step-", b"gen-"], counts)
    added = {
        "id": join_text(prefix, get_element_ids(grid, ELEMENT_TYPES[kind], element_index)),
        "gateway_index": bus_gateway[find_home_buses(grid, kind, element_index, side)],
        "kind": kind,
        "element_index": element_index,
        "side": side,
        "sigma": np.full(len(kind), SETTING_SIGMA),
        "is_on_change": np.zeros(len(kind), bool),
    }
    has_gateway = added["gateway_index"] >= 0
    columns = {name: np.concatenate([getattr(sensors, name), added[name][has_gateway]]) for name in added}
    return grid, replace(sensors, **columns)


def compute_setting_values(system: System, true_grid: Grid) -> FloatArray:
    """Return what each setting sensor reads, in the order of the sensors."""
    model, is_setting = system.grid, np.isin(system.sensors.kind, SETTING_KINDS)
    kind, element = system.sensors.kind[is_setting], system.sensors.element_index[is_setting]
    values = np.empty(len(kind))
    branch = element[kind == SensorKind.TAP_POSITION]
    values[kind == SensorKind.TAP_POSITION] = (true_grid.branches.ratio / model.branches.ratio - 1)[
        branch
    ] / TAP_STEP_RATIO
    bus = model.shunt_steps.bus_index[element[kind == SensorKind.SHUNT_STEP]]
    share = true_grid.buses.shunt_susceptance_pu[bus] / model.buses.shunt_susceptance_pu[bus]
    values[kind == SensorKind.SHUNT_STEP] = INITIAL_SHUNT_STEP * share
    is_status = kind == SensorKind.GENERATOR_STATUS
    values[is_status] = true_grid.generators.is_in_service[element[is_status]]
    return np.round(values)
