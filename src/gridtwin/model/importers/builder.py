"""Accumulation of a `Grid` from the element tables of a JSON model, per unit on 1 MVA."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, Int64Array, TextArray
from gridtwin.model.grid import (
    UNLIMITED_MW,
    Branches,
    BranchKind,
    Buses,
    Compensators,
    DependentLoads,
    Generators,
    Grid,
    ShuntSteps,
    Taps,
    create_empty_compensators,
    create_empty_dependent_loads,
    create_empty_shunt_steps,
    create_empty_taps,
    select_emergency_ratings,
)
from gridtwin.model.layout import derive_substations
from gridtwin.model.settings import MAX_POSITION_COUNT, TAP_PARAMETERS, expand_positions
from gridtwin.model.tables import concatenate_tables, encode_names, find_rows, select_rows

_Column = NDArray[Any] | complex
"""One value for each row, or one for all."""


class GridBuilder:
    def __init__(self, bus_id: Int64Array, names: Sequence[str] | TextArray, base_kv: FloatArray) -> None:
        """`bus_id` includes the star points of three-winding transformers, which the caller marks as inner points."""
        count = len(bus_id)
        self.buses = Buses(
            id=bus_id,
            name=encode_names(names),
            substation_index=np.zeros(count, np.int32),
            base_kv=base_kv,
            shunt_conductance_pu=np.zeros(count),
            shunt_susceptance_pu=np.zeros(count),
            load_p_mw=np.zeros(count),
            load_q_mvar=np.zeros(count),
            is_zero_injection=np.ones(count, np.bool_),
            is_slack=np.zeros(count, np.bool_),
            voltage_pu=np.zeros(count),
            angle_deg=np.zeros(count),
            min_voltage_pu=np.full(count, 0.9),
            max_voltage_pu=np.full(count, 1.1),
            is_inner_point=np.zeros(count, np.bool_),
        )
        self._branches: list[Branches] = []
        self._generators: list[Generators] = []
        self._taps = [create_empty_taps()]
        self._loads, self._compensators = [create_empty_dependent_loads()], [create_empty_compensators()]
        self.shunt_steps: ShuntSteps = create_empty_shunt_steps()

    def add_branches(
        self,
        kind: BranchKind | NDArray[Any],
        branch_id: Int64Array,
        names: Sequence[str] | TextArray,
        ends: Sequence[IndexArray],
        is_closed: Sequence[BoolArray],
        *,
        impedance: _Column = 0,
        shunts: tuple[_Column, _Column] = (0, 0),
        ratio: _Column = 1,
        shift_deg: _Column = 0,
        rating_mva: _Column = np.nan,
        rating_voltage_pu: tuple[_Column, _Column] = (np.nan, np.nan),
        temporary_rating_mva: _Column = np.nan,
    ) -> None:
        """Add pi-model branches. One without impedance, shunts or ratio becomes a coupler.

        With `rating_voltage_pu`, each end's rating is the current that carries `rating_mva` at its voltage.
        """

        def expand_column(values: Any) -> FloatArray:
            return np.full(len(branch_id), values, np.float64)

        is_coupler = (impedance == 0) & (shunts[0] == 0) & (shunts[1] == 0) & (ratio == 1) & (shift_deg == 0)
        rating = expand_column(rating_mva)
        rating[(rating == 0) | (rating >= UNLIMITED_MW)] = np.nan
        from_pu, to_pu = (np.where(np.isnan(rating), np.nan, expand_column(values)) for values in rating_voltage_pu)
        self._branches.append(
            Branches(
                id=branch_id,
                name=encode_names(names),
                kind=np.full(len(branch_id), np.where(is_coupler, BranchKind.COUPLER, kind), np.uint8),
                from_bus_index=ends[0],
                to_bus_index=ends[1],
                resistance_pu=expand_column(np.real(impedance)),
                reactance_pu=expand_column(np.imag(impedance)),
                from_conductance_pu=expand_column(np.real(shunts[0])),
                from_susceptance_pu=expand_column(np.imag(shunts[0])),
                to_conductance_pu=expand_column(np.real(shunts[1])),
                to_susceptance_pu=expand_column(np.imag(shunts[1])),
                ratio=expand_column(ratio),
                shift_deg=expand_column(shift_deg),
                rating_mva=rating,
                is_from_closed=is_closed[0],
                is_to_closed=is_closed[1],
                rating_voltage_pu=from_pu,
                to_rating_voltage_pu=np.where(to_pu == from_pu, np.nan, to_pu),
                emergency_rating_mva=select_emergency_ratings(rating, expand_column(temporary_rating_mva)),
            )
        )

    def add_transformers(
        self,
        add_branches: Callable[[IndexArray, FloatArray], None],
        initial: FloatArray,
        owner: IndexArray,
        position: Int64Array,
    ) -> None:
        """Add transformers at their `initial` tap positions, with tap tables that hold `position` of row `owner`.

        `add_branches(rows, positions)` calls `self.add_branches` once for each winding. A tap changer that changes
        the parameters of several windings, or of none, gets no table.
        """
        first = len(self._branches)
        add_branches(np.arange(len(initial), dtype=np.int32), initial)
        stop = len(self._branches)
        add_branches(owner, position.astype(np.float64))
        windings, self._branches = self._branches[stop:], self._branches[:stop]
        is_varying = []
        for model, tapped in zip(self._branches[first:], windings, strict=True):
            is_equal = [
                np.isclose(getattr(model, name)[owner], getattr(tapped, name), 1e-12, 0) for name in TAP_PARAMETERS
            ]
            is_varying.append(np.bincount(owner, ~np.all(is_equal, axis=0), len(initial)) > 0)
        branch_id = np.concatenate([branches.id for branches in self._branches])
        for tapped, is_winding_varying in zip(windings, is_varying, strict=True):
            is_kept = (is_winding_varying & (np.sum(is_varying, axis=0) == 1))[owner]
            is_kept &= (tapped.kind == BranchKind.TRANSFORMER) & (np.bincount(owner, ~(tapped.ratio > 0))[owner] == 0)
            parameters = {name: getattr(tapped, name)[is_kept] for name in TAP_PARAMETERS}
            branch_index = find_rows(branch_id, tapped.id[is_kept])[0]
            self._taps.append(
                Taps(branch_index, position[is_kept], (position == initial[owner])[is_kept], **parameters)
            )

    def add_shunts(self, bus: IndexArray, is_in_service: BoolArray, admittance: ComplexArray) -> None:
        np.add.at(self.buses.shunt_conductance_pu, bus[is_in_service], admittance.real[is_in_service])
        np.add.at(self.buses.shunt_susceptance_pu, bus[is_in_service], admittance.imag[is_in_service])

    def add_compensators(
        self,
        bus: IndexArray,
        setpoint_pu: FloatArray,
        impedance: _Column = 0,
        susceptance_limits: tuple[_Column, _Column] = (-UNLIMITED_MW, UNLIMITED_MW),
    ) -> None:
        values = (setpoint_pu, np.real(impedance), np.imag(impedance), *susceptance_limits)
        columns = (np.full(len(bus), value, np.float64) for value in values)
        self._compensators.append(Compensators(self.buses.id[bus], *columns))

    def add_loads(
        self, bus: IndexArray, is_in_service: BoolArray, power_mva: NDArray[Any], fractions: _Column = 0
    ) -> None:
        """`fractions` has a row for each fraction of `DependentLoads`."""
        columns = np.vstack([power_mva.real, power_mva.imag, np.full((4, len(bus)), fractions, np.float64)])
        self._loads.append(select_rows(DependentLoads(self.buses.id[bus], *columns), is_in_service))
        np.add.at(self.buses.load_p_mw, bus[is_in_service], power_mva.real[is_in_service])
        np.add.at(self.buses.load_q_mvar, bus[is_in_service], power_mva.imag[is_in_service])
        self.buses.is_zero_injection[bus[is_in_service]] = False

    def add_generators(
        self,
        bus: IndexArray,
        is_in_service: BoolArray,
        power_mva: NDArray[Any],
        setpoint_pu: _Column = np.nan,
        max_p_mw: _Column = np.nan,
        q_limits_mvar: tuple[_Column, _Column] = (-UNLIMITED_MW, UNLIMITED_MW),
        min_p_mw: _Column = np.nan,
        dc_line_number: _Column = np.nan,
        voltage_exponent: _Column = np.nan,
        rating_mw: _Column = np.nan,
    ) -> None:
        """Add generators. The capacity of one without `max_p_mw` is its output."""
        count, p_mw = len(bus), power_mva.real.astype(np.float64)
        self._generators.append(
            Generators(
                id=np.arange(count) + 1 + sum(map(len, self._generators)),
                bus_index=bus,
                p_mw=p_mw,
                q_mvar=power_mva.imag.astype(np.float64),
                min_p_mw=np.where(np.isnan(min_p_mw), np.minimum(p_mw, 0), min_p_mw),
                max_p_mw=np.where(np.isnan(max_p_mw), np.maximum(p_mw, 0), max_p_mw),
                min_q_mvar=np.full(count, q_limits_mvar[0], np.float64),
                max_q_mvar=np.full(count, q_limits_mvar[1], np.float64),
                voltage_setpoint_pu=np.full(count, setpoint_pu, np.float64),
                is_in_service=is_in_service,
                dc_line_number=np.full(count, dc_line_number, np.float64),
                voltage_exponent=np.full(count, voltage_exponent, np.float64),
                rating_mw=np.full(count, rating_mw, np.float64),
            )
        )
        self.buses.is_zero_injection[bus[is_in_service]] = False

    def add_sources(
        self, bus: IndexArray, is_in_service: BoolArray, voltage_pu: FloatArray, angle_deg: FloatArray
    ) -> None:
        """Add connections to an external grid, whose buses are slack buses."""
        self.add_generators(bus, is_in_service, np.zeros(len(bus)), voltage_pu, UNLIMITED_MW)
        self.buses.is_slack[bus[is_in_service]] = True
        self.buses.angle_deg[bus[is_in_service]] = angle_deg[is_in_service]

    def build_grid(self, bus_position_km: FloatArray | None = None) -> Grid:
        branches = concatenate_tables(self._branches)
        substation_index, substations = derive_substations(self.buses.name, branches, bus_position_km)
        buses = replace(self.buses, substation_index=substation_index)
        generators, taps = concatenate_tables(self._generators), concatenate_tables(self._taps)
        loads, compensators = concatenate_tables(self._loads), concatenate_tables(self._compensators)
        # Beside a running unit, `Buses` does not show unscheduled storage, whose export could seem a stopped unit's.
        bus, is_in_service = generators.bus_index, generators.is_in_service
        shared_bus = np.intersect1d(bus[is_in_service], bus[~is_in_service])
        unscheduled_id = buses.id[shared_bus[buses.load_p_mw[shared_bus] == 0]]
        netted_id = np.intersect1d(loads.bus_id[loads.p_mw > 0], loads.bus_id[loads.p_mw < 0])
        listed_id = np.concatenate([loads.bus_id[loads.find_dependent_rows()], unscheduled_id, netted_id])
        loads = select_rows(loads, np.isin(loads.bus_id, listed_id))
        return Grid(1.0, buses, branches, generators, substations, taps, self.shunt_steps, loads, compensators)


def list_positions(first: FloatArray, last: FloatArray, initial: FloatArray) -> tuple[IndexArray, Int64Array]:
    """Return the row and the position for each integer between `first`, `last` and `initial`, in any order.

    A row with a missing or fractional limit or initial position, or over MAX_POSITION_COUNT positions, has none.
    """
    limits = np.stack([first, last, initial])
    is_valid = ((limits % 1 == 0) & (np.abs(limits) < 1e6)).all(axis=0) & (np.ptp(limits, axis=0) < MAX_POSITION_COUNT)
    return expand_positions(np.where(is_valid, limits.min(axis=0), 1), np.where(is_valid, limits.max(axis=0), 0))


def convert_to_star(between: Sequence[NDArray[Any]]) -> list[NDArray[Any]]:
    """Convert values between windings 1-2, 1-3 and 2-3, on a common base, to those of each winding."""
    half_sum = (between[0] + between[1] + between[2]) / 2
    return [half_sum - opposite for opposite in reversed(between)]


def complete_complex(magnitude: FloatArray, real: FloatArray) -> ComplexArray:
    """Return the number with this magnitude and real part. Its imaginary part has the sign of `magnitude`."""
    return np.asarray(real + 1j * np.sign(magnitude) * np.sqrt(np.maximum(magnitude**2 - real**2, 0)))


def avoid_zero_impedance(impedance: ComplexArray, windings: Sequence[NDArray[Any]]) -> ComplexArray:
    """Raise a star-equivalent impedance that cancels to 0 to a millionth of the largest of `windings`."""
    minimum = 1e-6 * np.abs(windings).max(axis=0)
    return np.where(np.abs(impedance) < minimum, 1j * minimum, impedance)
