"""What the checks need to know about a simulated grid and its telemetry."""

from dataclasses import replace
from typing import Protocol

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, Int64Array, RecordArray
from gridtwin.model.grid import Grid, get_end_buses
from gridtwin.model.sensors import Readings
from gridtwin.model.system import System
from gridtwin.simulator.simulation import Truth
from gridtwin.verification.network import get_kind_offsets, get_unit_scales
from gridtwin.verification.reference import get_branch_table, get_bus_table

LINE_PARAMETERS = ("resistance_pu", "reactance_pu", "from_susceptance_pu", "to_susceptance_pu")


class Field(Protocol):
    system: System
    flow_times_us: Int64Array
    """The sorted times at which truth changes."""
    measurement_start_us: int

    def get_truth(self, time_us: int) -> Truth: ...

    def get_true_cells(self, time_us: int, cells: Int64Array) -> FloatArray:
        """Return `cells` of `list_cells`, none of them an angle, without loading the whole truth."""

    def get_true_grid(self, time_us: int) -> Grid: ...

    def get_delivered_readings(
        self, as_of_us: int, delivered_by_us: int, gateways: Int64Array | None = None
    ) -> tuple[Readings, BoolArray, BoolArray]:
        """Return each sensor's newest good reading that the label rules allow, and which are corrupt and noisy."""

    def get_reference_readings(self, as_of_us: int, delivered_by_us: int) -> Readings:
        """Like `get_delivered_readings`, among the readings that are neither corrupt nor noisy."""


def get_reference_grid(field: Field, time_us: int) -> Grid:
    """Return the grid with its true settings. Line parameters are the model's, because nobody knows the true ones."""
    grid, model = field.get_true_grid(time_us), field.system.grid.branches
    return replace(grid, branches=replace(grid.branches, **{name: getattr(model, name) for name in LINE_PARAMETERS}))


def flatten_tables(grid: Grid, buses: RecordArray, branches: RecordArray) -> FloatArray:
    """Return the quantity vector that holds `buses` and `branches`; currents are NaN."""
    rows = np.arange(get_kind_offsets(grid)[-1])
    quantities = np.full(len(rows), np.nan)
    quantities[get_bus_table(grid, rows)], quantities[get_branch_table(grid, rows)] = buses, branches[:, :4]
    return quantities


def list_cells(buses: RecordArray, branches: RecordArray) -> RecordArray:
    """Return the four values of each bus, followed by the four flows of each branch."""
    return np.concatenate([buses.ravel(), branches[:, :4].ravel()])


def get_true_quantities(grid: Grid, truth: Truth) -> FloatArray:
    quantities, first_current = flatten_tables(grid, truth.buses, truth.branches), get_kind_offsets(grid)[-2]
    apparent_pu = np.hypot(truth.branches[:, 0:4:2], truth.branches[:, 1:4:2]) / grid.base_mva
    current_pu = apparent_pu / np.maximum(truth.buses[get_end_buses(grid), 0], 1e-9)
    quantities[first_current:] = current_pu.ravel() * get_unit_scales(grid)[first_current:]
    return quantities


def get_true_voltages(truth: Truth) -> RecordArray:
    """Return complex voltages at which the reference starts; 1 per unit at de-energized buses."""
    voltage = truth.buses[:, 0] * np.exp(1j * np.radians(np.nan_to_num(truth.buses[:, 1])))
    return np.where(truth.is_energized, voltage, 1.0 + 0j)
