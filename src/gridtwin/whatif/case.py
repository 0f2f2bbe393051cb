"""Turns one version's state into the inputs of a power flow, and records what had to be assumed."""

import copy
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, RecordArray
from gridtwin.model.generation import OUTPUT_SIGMAS, POWER_RESOLUTION_PU, estimate_generation, sum_scheduled_generation
from gridtwin.model.graph import find_components
from gridtwin.model.grid import Generators, Grid, get_end_buses
from gridtwin.model.power_flow import sum_by_index
from gridtwin.model.sensors import Position
from gridtwin.model.settings import apply_settings, complete_settings, fill_reported_values
from gridtwin.model.state import Label, SettingKind, State
from gridtwin.model.system import System
from gridtwin.model.tables import concatenate_tables
from gridtwin.protocol.what_if import Mode
from gridtwin.whatif.network import Network

EXTERNAL_GRID_CAPACITY_MW = 1e5


@dataclass
class Case:
    """The mutable inputs of a power flow. A negative load is generation that is not controlled."""

    grid: Grid
    is_closed: BoolArray
    """Shape (2, branch_count): the from and to ends."""
    load_mva: ComplexArray
    generators: Generators
    voltage_pu: ComplexArray
    """The start of the next power flow."""
    network: Network
    reactive_limit: NDArray[np.int8]
    """For each generator: 1 at its upper reactive limit, -1 at its lower one, and 0 while it regulates."""
    release_count: NDArray[np.int8]
    """How often each generator has left a reactive limit."""

    def copy(self) -> "Case":
        shared = {id(self.grid): self.grid, id(self.network): self.network.copy()}
        return copy.deepcopy(self, shared)


@dataclass(frozen=True)
class Assumptions:
    is_breaker_assumed: BoolArray
    is_breaker_reported: BoolArray
    """Where the last report, however old, supplies the assumed position."""
    is_breaker_isolating: BoolArray
    """Where the breaker is assumed open because one end of its branch is de-energized."""
    is_injection_assumed: BoolArray
    """Also true at a de-energized bus, whose load after restoration is not known."""
    injection_mva: ComplexArray
    is_generator_idle: BoolArray
    """Where a generator without a known status is assumed offline because its bus generates nothing."""
    settings: RecordArray
    """The unknown rows of `State.settings`. `value` is the reported position, or NaN for the model's."""


def get_published_flows(state: State) -> ComplexArray:
    """Return the flows at the from and to ends, shape (2, branch_count); NaN where unknown."""
    value = state.branches["value"]
    return np.stack([value[:, 0] + 1j * value[:, 1], value[:, 2] + 1j * value[:, 3]])


def build_case(system: System, state: State, mode: Mode) -> tuple[Case, Assumptions]:
    # As with a breaker, an unknown setting keeps its reported position, or else the model's.
    settings = fill_reported_values(complete_settings(system, state.settings))
    grid, breakers = apply_settings(system.grid, settings), system.breakers
    buses, bus_count = grid.buses, len(grid.buses)
    is_closed = np.stack([grid.branches.is_from_closed, grid.branches.is_to_closed])
    is_assumed = state.breakers["label"] == Label.UNKNOWN
    position = np.where(is_assumed, state.breakers["last_report_position"], state.breakers["position"])
    has_position = np.isin(position, (Position.OPEN, Position.CLOSED))
    is_closed[breakers.side[has_position], breakers.branch_index[has_position]] = (
        position[has_position] == Position.CLOSED
    )
    # An unknown breaker cannot connect a bus that is known to be de-energized to the rest, whatever it last reported.
    is_dead = (state.energized["label"] != Label.UNKNOWN) & (state.energized["value"] == 0)
    is_dividing = (is_dead[grid.branches.from_bus_index] != is_dead[grid.branches.to_bus_index]) & is_closed.all(axis=0)
    is_isolating = is_assumed & is_dividing[breakers.branch_index]
    is_closed[breakers.side[is_isolating], breakers.branch_index[is_isolating]] = False

    is_idle = _find_idle_generators(grid, state)
    generators = _add_external_grids(system.grid, grid.generators)
    bus = generators.bus_index
    is_running = generators.is_in_service & ~is_dead[bus]
    is_running[np.flatnonzero(is_idle)] = False
    scheduled_load = buses.load_p_mw + 1j * buses.load_q_mvar
    scheduled = sum_by_index(bus, (generators.p_mw + 1j * generators.q_mvar) * is_running, bus_count) - scheduled_load
    value = state.buses["value"]
    published = np.where(is_dead[:, None], np.nan, value[:, 2:4])
    _absorb_unknown_shunts(grid, state, published[:, 1])
    # The estimator may find an injection that the model lacks; one within its noise is zero.
    is_significant = (
        np.abs(published) > OUTPUT_SIGMAS * state.buses["sigma"][:, 2:4] + POWER_RESOLUTION_PU * grid.base_mva
    )
    published[buses.is_zero_injection[:, None] & ~is_significant] = 0
    is_unknown = np.isnan(published)
    parts = np.where(is_unknown, np.column_stack([scheduled.real, scheduled.imag]), published)
    injection = _balance_unknown_regions(grid, state, is_closed, parts, is_unknown & ~is_dead[:, None])

    # Only the net injection is estimated. A generator bus is given its scheduled load, and generation is the rest.
    capacity_mw = np.clip(generators.max_p_mw, 1e-3, EXTERNAL_GRID_CAPACITY_MW) * is_running
    bus_capacity_mw = np.bincount(bus, capacity_mw, bus_count)
    share = capacity_mw / np.where(bus_capacity_mw > 0, bus_capacity_mw, 1)[bus]
    generation = np.where(bus_capacity_mw > 0, injection + scheduled_load, 0)
    p_mw = generation.real[bus] * share
    magnitude = np.where(value[:, 0] > 0, value[:, 0], np.nan)
    setpoint = generators.voltage_setpoint_pu
    generators = replace(
        generators,
        p_mw=p_mw,
        q_mvar=generation.imag[bus] * share,
        min_p_mw=np.minimum(np.maximum(generators.min_p_mw, -EXTERNAL_GRID_CAPACITY_MW), p_mw),
        max_p_mw=np.maximum(capacity_mw, p_mw),
        voltage_setpoint_pu=np.where(np.isnan(setpoint + magnitude[bus]), setpoint, magnitude[bus]),
        is_in_service=is_running,
    )
    # Every source is a generator from here on, so that losing one de-energizes what it supplied.
    grid = replace(grid, buses=replace(buses, is_slack=np.zeros(bus_count, np.bool_)))
    case = Case(
        grid,
        is_closed,
        generation - injection,
        generators,
        _guess_voltages(grid, is_closed, state),
        Network(grid, is_closed, mode),
        *np.zeros((2, len(generators)), np.int8),
    )
    return case, Assumptions(
        is_assumed,
        is_assumed & has_position,
        is_isolating,
        is_unknown[:, 0] | is_unknown[:, 1],
        injection,
        is_idle,
        settings[settings["label"] == Label.UNKNOWN],
    )


def _absorb_unknown_shunts(grid: Grid, state: State, injection_mvar: FloatArray) -> None:
    """Move the difference between each unknown shunt and its assumed value into `injection_mvar`, if that is known."""
    is_unknown = (state.settings["kind"] == SettingKind.SHUNT_MVAR) & (state.settings["label"] == Label.UNKNOWN)
    buses = state.settings["element_index"][is_unknown]
    if len(buses):
        flow_mvar = np.bincount(get_end_buses(grid).ravel(), state.branches["value"][:, 1:4:2].ravel(), len(grid.buses))
        shunt_mvar = grid.buses.shunt_susceptance_pu[buses] * state.buses["value"][buses, 0] ** 2 * grid.base_mva
        balanced = flow_mvar[buses] - shunt_mvar
        injection_mvar[buses] = np.where(np.isnan(balanced + injection_mvar[buses]), injection_mvar[buses], balanced)


def _find_idle_generators(grid: Grid, state: State) -> BoolArray:
    """Return the generators in service, without a known status, whose bus's published generation is zero.

    The model's status holds at a slack bus, and for a unit that can consume, such as storage.
    """
    generators, buses = grid.generators, np.arange(len(grid.buses), dtype=np.int32)
    is_bus_idle = estimate_generation(grid, buses, state.buses, sum_scheduled_generation(grid)).is_idle
    is_idle = generators.is_in_service & (is_bus_idle & ~grid.buses.is_slack)[generators.bus_index]
    is_idle &= generators.min_p_mw >= 0
    is_known = (state.settings["kind"] == SettingKind.GENERATOR_STATUS) & (state.settings["label"] != Label.UNKNOWN)
    is_idle[state.settings["element_index"][is_known]] = False
    return np.asarray(is_idle)


def _add_external_grids(grid: Grid, generators: Generators) -> Generators:
    """Append to `generators` an unlimited one at each slack bus that has no regulating one in the model `grid`."""
    is_regulating = grid.generators.is_in_service & ~np.isnan(grid.generators.voltage_setpoint_pu)
    is_external = grid.buses.is_slack.copy()
    is_external[generators.bus_index[is_regulating]] = False
    bus = np.flatnonzero(is_external).astype(np.int32)
    zero, limit = np.zeros(len(bus)), np.full(len(bus), EXTERNAL_GRID_CAPACITY_MW)
    setpoint = np.where(grid.buses.voltage_pu[bus] > 0, grid.buses.voltage_pu[bus], 1.0)
    ids, is_in_service = np.full(len(bus), -1), np.ones(len(bus), np.bool_)
    external = Generators(ids, bus, zero, zero, -limit, limit, -limit, limit, setpoint, is_in_service)
    return concatenate_tables([generators, external])


def _balance_unknown_regions(
    grid: Grid, state: State, is_closed: BoolArray, injection: FloatArray, is_unknown: BoolArray
) -> ComplexArray:
    """Adjust assumed injections (columns P and Q) so that each region of unknown flows draws its published total.

    An error in the schedule then stays inside its region. Losses within the region are neglected.
    """
    ends = np.stack([grid.branches.from_bus_index, grid.branches.to_bus_index])
    flows = get_published_flows(state)
    is_inner = np.isnan(flows).any(axis=0) & is_closed.all(axis=0)
    region_count, region = find_components(len(injection), ends[0, is_inner], ends[1, is_inner])
    outflow = sum_by_index(ends.ravel(), np.nan_to_num(np.where(is_inner, 0, flows)).ravel(), len(injection))
    shunt = (grid.buses.shunt_conductance_pu - 1j * grid.buses.shunt_susceptance_pu) * grid.base_mva
    outflow += np.nan_to_num(state.buses["value"][:, 0], nan=1.0) ** 2 * shunt
    is_enclosed = np.bincount(region[ends[:, is_closed.all(axis=0) & ~is_inner].ravel()], minlength=region_count) > 0
    # Reactive losses and line charging are too large to neglect, so Q is balanced only at single buses.
    is_single = np.bincount(region) == 1
    for column, (total, is_balanced) in enumerate(((outflow.real, is_enclosed), (outflow.imag, is_single))):
        weight = (np.abs(injection[:, column]) + 1e-6) * is_unknown[:, column]
        deficit = np.bincount(region, total - injection[:, column]) * is_balanced
        injection[:, column] += weight * (deficit / np.maximum(np.bincount(region, weight), 1e-12))[region]
    return np.asarray(injection[:, 0] + 1j * injection[:, 1])


def _guess_voltages(grid: Grid, is_closed: BoolArray, state: State) -> ComplexArray:
    """Return the published voltages. An unknown one is the model's, rotated as its nearest known neighbour is."""
    value = state.buses["value"]
    stored = np.where(grid.buses.voltage_pu > 0, grid.buses.voltage_pu, 1) * np.exp(
        1j * np.deg2rad(grid.buses.angle_deg)
    )
    ratio = np.where(value[:, 0] > 0, value[:, 0], np.nan) * np.exp(1j * np.deg2rad(value[:, 1])) / stored
    ends = np.stack([grid.branches.from_bus_index, grid.branches.to_bus_index])[:, is_closed.all(axis=0)]
    source, target = np.concatenate([ends, ends[::-1]], axis=1)
    while True:
        is_pending = np.isnan(ratio[target])
        source, target = source[is_pending], target[is_pending]
        is_ready = ~np.isnan(ratio[source])
        if not is_ready.any():
            return np.asarray(stored * np.nan_to_num(ratio, nan=1.0))
        ratio[target[is_ready]] = ratio[source[is_ready]]
