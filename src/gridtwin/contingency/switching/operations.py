"""Translates the steps of an order to rows of the model, and applies those that change a setting or a unit."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.contingency.actions import ActionResolver, Outage, find_element_row
from gridtwin.contingency.case import Case
from gridtwin.contingency.merging import MergedVersion
from gridtwin.contingency.network import Network
from gridtwin.errors import GridtwinError, InvalidInputError
from gridtwin.model.grid import UNLIMITED_MW, Grid
from gridtwin.model.settings import TAP_PARAMETERS, compute_shunt_changes, find_step_rows
from gridtwin.model.state import SettingKind
from gridtwin.model.system import System
from gridtwin.protocol.switching import OrderStep
from gridtwin.protocol.what_if import Action


@dataclass(frozen=True)
class Operation:
    step: OrderStep
    bus_indices: list[int]
    outage: Outage = field(default_factory=Outage)
    row: int = -1
    """Of the model's taps, shunt steps or generators."""

    @property
    def is_switching(self) -> bool:
        return bool(self.outage.end_positions)

    @property
    def is_closing(self) -> bool:
        return any(self.outage.end_positions.values())

    def convert_rows(self, merged: MergedVersion) -> "Operation":
        buses = merged.nodes.bus_index[self.bus_indices].tolist()
        return Operation(self.step, buses, merged.convert_outage(self.outage), self.row)


def list_switched_branches(operations: Sequence[Operation]) -> list[int]:
    return [row for operation in operations for row in operation.outage.list_branches()]


def _find_position_row(rows: RecordArray, positions: RecordArray, step: OrderStep) -> int:
    if len(rows) == 0:
        raise InvalidInputError(f"branch id={step.id!r} has no tap changer")
    if step.value not in positions[rows]:
        first, last = positions[rows].min(), positions[rows].max()
        raise InvalidInputError(f"value={step.value:g} is invalid; expected an integer from {first} to {last}")
    return int(rows[positions[rows] == step.value][0])


def _require_output(grid: Grid, row: int, step: OrderStep) -> None:
    generators = grid.generators
    if generators.max_p_mw[row] >= UNLIMITED_MW or generators.dc_line_number[row] > 0:
        raise InvalidInputError(
            f"generator id={step.id!r} is an external grid or a DC line, whose output cannot be set"
        )
    limits = generators.min_p_mw[row], generators.max_p_mw[row], generators.rating_mw[row], generators.p_mw[row], 0
    if step.value is not None and not np.nanmin(limits) <= step.value <= np.nanmax(limits):
        raise InvalidInputError(
            f"value={step.value:g} is invalid; expected {np.nanmin(limits):g} to {np.nanmax(limits):g} MW"
        )


def _resolve_step(grid: Grid, resolver: ActionResolver, step: OrderStep) -> Operation:
    if step.type.startswith("set_") == (step.value is None):
        raise InvalidInputError(f"{step.type} {'needs a' if step.value is None else 'takes no'} value")
    if step.type == "set_shunt":
        steps = grid.shunt_steps
        shunt_ids, first_rows = np.unique(steps.shunt_id, return_index=True)
        shunt_id = shunt_ids[find_element_row(shunt_ids, steps.source_id[first_rows], step.id, "shunt")]
        rows = np.flatnonzero(steps.shunt_id == shunt_id)
        return Operation(step, [int(steps.bus_index[rows[0]])], row=_find_position_row(rows, steps.step, step))
    if step.type in ("set_generator", "stop_generator"):
        outage = resolver.resolve_actions([Action("lose_generator", step.id)])
        [row] = outage.generator_indices
        if step.type == "set_generator":
            _require_output(grid, row, step)
        return Operation(step, [int(grid.generators.bus_index[row])], outage if step.value is None else Outage(), row)
    action = Action("open_breaker" if step.type.endswith("_breaker") else "lose_branch", step.id)
    if step.type == "set_tap":
        branch = resolver.find_branch(action)
        rows = np.flatnonzero(grid.taps.branch_index == branch)
        return Operation(step, _list_buses(grid, [branch]), row=_find_position_row(rows, grid.taps.position, step))
    outage, is_closing = resolver.resolve_actions([action]), step.type.startswith("close_")
    ends, branches = list(outage.end_positions), outage.list_branches()
    if is_closing:
        other_ends = [(row, side) for row in branches for side in (0, 1)]
        ends += [end for end in other_ends if step.type == "close_branch" or resolver.is_end_linked(*end)]
    return Operation(step, _list_buses(grid, branches), Outage(dict.fromkeys(ends, is_closing)))


def _list_buses(grid: Grid, branches: list[int]) -> list[int]:
    return list(np.unique([grid.branches.from_bus_index[branches], grid.branches.to_bus_index[branches]]).tolist())


def resolve_steps(system: System, steps: Sequence[OrderStep]) -> list[Operation]:
    resolver, operations = ActionResolver(system), []
    for number, step in enumerate(steps, 1):
        try:
            operations.append(_resolve_step(system.grid, resolver, step))
        except GridtwinError as error:
            raise type(error)(f"step {number}: {error}") from None
    return operations


class SettingChanger:
    """Applies operations to `case`. `settings` are those from which it was built."""

    def __init__(self, model: Grid, case: Case, settings: RecordArray) -> None:
        self._model, self._case, steps = model, case, model.shunt_steps
        known = settings[(settings["kind"] == SettingKind.SHUNT_STEP) & ~np.isnan(settings["value"])]
        rows, is_found = find_step_rows(steps, known["element_index"], known["value"])
        rows = np.r_[np.flatnonzero(steps.is_initial), rows[is_found]]
        self._step_rows = dict(zip(steps.shunt_id[rows].tolist(), rows.tolist(), strict=True))
        self._estimated_buses = settings["element_index"][settings["kind"] == SettingKind.SHUNT_MVAR]

    def is_setting_assumed(self, operation: Operation) -> bool:
        """Return whether `operation` sets a shunt from a step that the version's reactive power contradicts."""
        return operation.step.type == "set_shunt" and operation.bus_indices[0] in self._estimated_buses

    def apply_operation(self, operation: Operation) -> None:
        case, row, grid = self._case, operation.row, self._case.grid
        if operation.step.type == "set_generator":
            self._set_output(row, operation.step.value or 0.0)
        elif operation.step.type == "set_tap":
            parameters = {name: getattr(grid.branches, name).copy() for name in TAP_PARAMETERS}
            for name, column in parameters.items():
                column[grid.taps.branch_index[row]] = getattr(grid.taps, name)[row]
            case.grid = replace(grid, branches=replace(grid.branches, **parameters))
        elif operation.step.type == "set_shunt":
            steps, shunt_id = grid.shunt_steps, int(grid.shunt_steps.shunt_id[row])
            earlier, later = compute_shunt_changes(steps, np.array([self._step_rows[shunt_id], row], np.int32))
            shunt, self._step_rows[shunt_id] = (
                grid.buses.shunt_conductance_pu + 1j * grid.buses.shunt_susceptance_pu,
                row,
            )
            shunt[steps.bus_index[row]] += later - earlier
            buses = replace(grid.buses, shunt_conductance_pu=shunt.real.copy(), shunt_susceptance_pu=shunt.imag.copy())
            case.grid = replace(grid, buses=buses)
        if case.grid is not grid:
            case.network = Network(case.grid, case.is_closed, "ac", case.nodes.is_internal)

    def _set_output(self, row: int, p_mw: float) -> None:
        """The unit keeps that output, and takes no part in balancing. One that starts has the model's setpoint."""
        case, generators = self._case, self._case.generators
        if not generators.is_in_service[row]:
            setpoint_pu = generators.voltage_setpoint_pu[row] = self._model.generators.voltage_setpoint_pu[row]
            generators.is_in_service[row], case.reactive_limit[row] = True, 0
            generators.q_mvar[row], case.can_supply_island[row] = (
                self._model.generators.q_mvar[row],
                setpoint_pu > 0 and p_mw > 0,
            )
        generators.p_mw[row] = generators.min_p_mw[row] = generators.max_p_mw[row] = p_mw
