"""Applies the steps of an order one after the other, and judges each."""

import copy
from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray
from gridtwin.contingency.cascade import BaseCase, Outcome, run_cascade, solve_base_case
from gridtwin.contingency.case import FINE_TOLERANCE_SCALE, Assumptions, build_case, get_published_flows
from gridtwin.contingency.departures import find_departing_buses
from gridtwin.contingency.equilibrium import Solution, find_sources
from gridtwin.contingency.merging import MergedVersion, merge_nodes
from gridtwin.contingency.outcome_report import MAX_NAMED_COUNT, compute_lost_outputs, describe_units
from gridtwin.contingency.relevance import MIN_FLOW_CHANGE_PU, find_assumed_outputs, find_neighbours
from gridtwin.contingency.setpoints import restore_limited_setpoints
from gridtwin.contingency.study import find_earths, find_obstacle, hash_state
from gridtwin.contingency.switching.connections import Effect, find_effect, get_switch_kind
from gridtwin.contingency.switching.operations import Operation, SettingChanger, list_switched_branches
from gridtwin.contingency.switching.uncertainty import Dependencies, Sources, UncertainConnections
from gridtwin.contingency.variants import plan_status_variants
from gridtwin.contingency.violations import is_worse, list_simulated_violations
from gridtwin.model.grid import BranchKind, SwitchKind, get_emergency_ratings
from gridtwin.model.power_flow import compute_branch_admittance
from gridtwin.model.settings import SETTING_ELEMENT_TYPES, complete_settings, fill_reported_values
from gridtwin.model.state import Reason, State
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows, select_rows
from gridtwin.model.times import format_time
from gridtwin.model.validation import find_element_buses
from gridtwin.protocol.switching import OrderResult, StepCheck, SwitchingOrder
from gridtwin.protocol.what_if import LimitViolation

MAX_VIOLATION_COUNT = 100
NOTICEABLE_FRACTION = 0.05
"""Of a branch's rating: a larger change of its flow makes the unknown inputs beside it relevant."""
NOTICEABLE_VOLTAGE_PU = 0.01
"""Likewise for a bus."""


class _OrderChecker:
    """`system` and `state` are the version's own. Everything that is simulated has the rows of `merged`."""

    def __init__(
        self,
        system: System,
        state: State,
        merged: MergedVersion,
        base: BaseCase,
        assumed: Assumptions,
        max_angle_deg: float,
    ) -> None:
        self._system, self._merged, self._base, self._assumed = system, merged, base, assumed
        self._case, self._solution, self._flow_mva = base.case.copy(), base.solution, base.flow_mva
        settings = fill_reported_values(complete_settings(merged.system, merged.state.settings))
        self._changer = SettingChanger(merged.system.grid, self._case, settings)
        self._max_angle_deg, self._resolution_mva = max_angle_deg, MIN_FLOW_CHANGE_PU * system.grid.base_mva
        self._scheduled_mw, self._case.tolerance_scale = base.case.generators.p_mw.copy(), FINE_TOLERANCE_SCALE
        self._base_violations = _index_values(list_simulated_violations(base, base.solution, base.flow_mva))
        self._violations = self._base_violations
        """The best value of each present violation since the version, or since the step that it counts against."""
        self._curtailed_mw, is_known = 0.0, assumed.units.is_known
        self._is_status_unknown = np.pad(~is_known, (0, len(base.case.generators) - len(is_known)))
        self.relevant_units: list[BoolArray] = []
        """For each step: the units of unknown status near it."""
        self._is_output_assumed = find_assumed_outputs(base, assumed)
        self._is_departing = find_departing_buses(base, merged.state)
        self._unit_buses = find_rows(system.grid.buses.id, base.case.grid.buses.id[base.case.generators.bus_index])[0]
        self._earths = find_earths(system, merged, base)
        self._is_reported_dead = (
            merged.state.energized["reason"] == Reason.REPORTED_DEAD
        ) & ~base.solution.is_energized
        self._is_reported_dead[self._earths[1]] = False
        self._connections = UncertainConnections(system, state, self._list_sources())

    def _list_sources(self) -> Sources:
        case, is_unknown = self._case, self._is_status_unknown
        is_supplier = find_sources(case) & case.can_supply_island
        may_supply = is_supplier | (is_unknown & ~np.isnan(self._assumed.model_setpoint_pu))
        neighbours = np.flatnonzero(self._system.grid.buses.is_boundary)
        return Sources(self._unit_buses[is_supplier & ~is_unknown], np.r_[self._unit_buses[may_supply], neighbours])

    def check_step(self, model_operation: Operation) -> StepCheck:
        case, previous, previous_mva = self._case, self._solution, self._flow_mva
        operation, was_closed = model_operation.convert_rows(self._merged), case.is_closed.copy()
        effect = find_effect(case, operation) if operation.is_switching else Effect()
        was_supplier = find_sources(case) & case.can_supply_island
        is_setting_assumed = self._changer.is_setting_assumed(operation)
        before = replace(self._base, case=replace(case, generators=copy.deepcopy(case.generators)), solution=previous)
        # Every step is balanced from the same outputs, so that undoing a step restores the flows.
        case.generators.p_mw[:], case.release_count[:] = self._scheduled_mw, 0
        self._changer.apply_operation(operation)
        self._scheduled_mw = case.generators.p_mw.copy()
        outcome = next(run_cascade(self._base, operation.outage, start=(case, previous)))
        self._solution, self._flow_mva = outcome.solution, self._base.compute_final_flows(outcome)
        is_restored = outcome.solution.is_energized & ~previous.is_energized
        is_lost = previous.is_energized & ~outcome.solution.is_energized
        lost_mw = compute_lost_outputs(before, outcome)
        np.copyto(self._scheduled_mw, before.case.generators.p_mw - lost_mw, where=lost_mw > 0)
        # A surplus is curtailed again in each later step, and counts against the step that adds to it.
        curtailed_mw, self._curtailed_mw = (
            outcome.steps[0].curtailed_mw - self._curtailed_mw,
            outcome.steps[0].curtailed_mw,
        )
        is_neighbour_joined = _select_islands(outcome.solution, case.grid.buses.is_boundary)
        infeed_mw = -case.load_mva.real[is_lost & (case.load_mva.real < -self._resolution_mva)].sum()
        check = StepCheck(
            lost_load_mw=outcome.lost_mw,
            lost_generation_mw=round(
                max(float(lost_mw.sum() + infeed_mw), curtailed_mw * (curtailed_mw > self._resolution_mva)), 3
            ),
            restored_load_mw=round(float(np.maximum(outcome.supplied_mw[is_restored], 0).sum()), 3),
            lost_bus_ids=case.nodes.list_ids(is_lost & ~is_neighbour_joined),
        )
        if operation.is_switching:
            self._judge_switching(check, operation, effect, was_closed, previous_mva, previous.voltage_pu)
        self._judge_earths(check, previous)
        self._judge_supply(check, operation, outcome)
        self._judge_limits(check, outcome)
        is_operated = np.arange(len(lost_mw)) == (operation.row if operation.step.type.endswith("_generator") else -1)
        is_status_unknown = self._is_status_unknown
        is_unit_assumed = (is_status_unknown & is_operated) | (self._is_output_assumed & (is_operated | (lost_mw > 0)))
        self._is_status_unknown, self._is_output_assumed = (
            is_status_unknown & ~is_operated,
            self._is_output_assumed & ~is_operated,
        )
        # Whether protection acts as simulated is not known, so what it has switched is uncertain in later steps.
        self._is_status_unknown |= was_supplier & ~case.generators.is_in_service & ~is_operated
        dependencies = self._connections.apply_operation(model_operation, self._list_sources())
        is_tripped = np.pad(operation.outage.apply_positions(was_closed) & ~case.is_closed, ((0, 0), (0, 1)))
        self._connections.add_uncertain_ends(is_tripped[:, self._merged.branch_index])
        is_near = self._judge_positions(check, operation, dependencies, previous_mva, previous)
        is_near[case.nodes.bus_index[dependencies.is_separated]] = True
        is_near &= previous.is_energized | outcome.solution.is_energized
        self._judge_inputs(
            check, is_near, is_unit_assumed | (is_status_unknown & dependencies.is_separated[self._unit_buses])
        )
        # A unit that regulates the voltage at a switch hides what the step does to that voltage.
        is_near[operation.bus_indices] |= (check.switched_mva or 0) > self._resolution_mva
        self.relevant_units.append(is_status_unknown & find_neighbours(case, is_near)[case.generators.bus_index])
        if ids := case.nodes.list_ids(is_neighbour_joined & is_lost):
            message = f"A neighbouring grid may keep {len(ids)} buses energized, such as {ids[:MAX_NAMED_COUNT]}."
            check.add_problem("assumed_input", False, message)
        if is_setting_assumed:
            check.add_problem("assumed_input", False, "The version shows that the shunt is not at its assumed step.")
        # A unit that has lost its supply does not restart with it.
        case.generators.is_in_service[is_lost[case.generators.bus_index]] = False
        return check

    def _judge_earths(self, check: StepCheck, previous: Solution) -> None:
        (earth_ids, rows), solution = self._earths, self._solution

        def list_joined_earths(is_bus: BoolArray) -> list[int]:
            is_joined = _select_islands(solution, is_bus) & ~_select_islands(previous, is_bus)
            return list(earth_ids[is_joined[rows]].tolist())

        if ids := earth_ids[(solution.is_energized & ~previous.is_energized)[rows]].tolist():
            message = f"It makes a short circuit: it connects a source to earth at bus {ids[0]}."
            check.add_problem("makes_current", True, message)
        elif ids := list_joined_earths(self._case.grid.buses.is_boundary):
            message = f"It connects earth at bus {ids[0]} to a neighbouring grid, which must have isolated its end."
            check.add_problem("may_carry_current", False, message)
        elif ids := list_joined_earths(self._is_reported_dead):
            message = f"It connects earth at bus {ids[0]} to buses that are only reported dead, and may be energized."
            check.add_problem("may_carry_current", False, message)

    def _judge_switching(
        self,
        check: StepCheck,
        operation: Operation,
        effect: Effect,
        was_closed: BoolArray,
        previous_mva: ComplexArray,
        previous_pu: ComplexArray,
    ) -> None:
        rows, is_closed, is_closing = operation.outage.list_branches(), self._case.is_closed, operation.is_closing
        if (was_closed[:, rows] == is_closed[:, rows]).all():
            check.add_problem("no_effect", False, f"It is {'closed' if is_closing else 'open'} already.")
            return
        flow_mva = float(np.abs((self._flow_mva if is_closing else previous_mva)[:, rows]).max())
        check.switched_mva, verb = round(flow_mva, 3), "makes" if is_closing else "breaks"
        is_disconnector = effect.switch_kind == SwitchKind.DISCONNECTOR
        if effect.may_carry_current and not is_disconnector:
            message = f"The model does not state the kind of this switch, which {verb} {flow_mva:.1f} MVA."
            check.add_problem("may_carry_current", False, message)
        elif effect.may_carry_current and flow_mva > self._resolution_mva:
            message = f"The disconnector {verb} a current of {flow_mva:.1f} MVA."
            check.add_problem("makes_current" if is_closing else "breaks_current", True, message)
        elif effect.may_carry_current:
            message = "The disconnector has live equipment and no parallel path, although the simulated current is 0."
            check.add_problem("may_carry_current", False, message)
        if effect.joins_live_islands:
            message = "It joins two islands that may both be energized, and must then be synchronized first."
            check.add_problem("synchronization", is_disconnector, message)
        elif is_closing and is_closed[:, rows].all():
            self._judge_angle(check, self._list_contact_voltages(rows, was_closed, previous_pu))

    def _list_contact_voltages(self, rows: list[int], was_closed: BoolArray, bus_pu: ComplexArray) -> ComplexArray:
        """Return the voltages that closing joins: a bus's and that of the open end there, or those at a star point."""
        grid, ends = self._case.grid, self._case.network.ends[:, rows]
        sides = grid.buses.is_inner_point[ends[1]] if len(rows) > 1 else ~was_closed[1, rows]
        sides, columns = sides.astype(np.intp), np.arange(len(rows))
        branches, open_pu = select_rows(grid.branches, np.array(rows)), bus_pu[ends[1 - sides, columns]]
        admittance = compute_branch_admittance(branches, *np.ones((2, len(rows)), np.bool_))
        has_impedance = branches.kind != BranchKind.COUPLER
        open_pu[has_impedance] *= (
            -admittance[1 + sides, columns][has_impedance] / admittance[3 * sides, columns][has_impedance]
        )
        return np.asarray(open_pu if len(rows) > 1 else np.r_[open_pu, bus_pu[ends[sides, columns]]])

    def _judge_angle(self, check: StepCheck, contact_pu: ComplexArray) -> None:
        contact_pu = contact_pu[np.abs(contact_pu) > 0]
        if len(contact_pu) < 2:
            return
        angle_deg = check.angle_deg = round(float(np.angle(contact_pu[:, None] / contact_pu, deg=True).max()), 2)
        check.voltage_difference_pu = round(float(np.ptp(np.abs(contact_pu))), 4)
        if angle_deg > self._max_angle_deg:
            check.add_problem("angle", True, f"The angle across it is {angle_deg:.1f}°, over {self._max_angle_deg:g}°.")

    def _judge_supply(self, check: StepCheck, operation: Operation, outcome: Outcome) -> None:
        if outcome.has_collapsed[0]:
            check.add_problem("no_solution", True, "The power flow has no solution, unless protection acts.")
        # Shedding elsewhere is never what a step means to interrupt.
        if check.lost_load_mw > self._resolution_mva and (outcome.steps[0].shed_mw or not operation.step.allows_loss):
            check.add_problem("lost_load", True, f"{check.lost_load_mw:.1f} MW of load is lost.")
        if check.lost_generation_mw and not (operation.step.allows_loss or operation.step.type == "stop_generator"):
            check.add_problem("lost_generation", True, f"{check.lost_generation_mw:.1f} MW of generation is lost.")

    def _judge_limits(self, check: StepCheck, outcome: Outcome) -> None:
        """A violation counts against the step that adds or worsens it, even if an earlier state was worse."""
        branches, earlier = self._case.grid.branches, self._violations
        violations = list_simulated_violations(self._base, outcome.solution, self._flow_mva)
        added, listed, self._violations = [], [], _index_values(violations)
        for item in violations:
            key = item.kind, item.element_id
            if is_added := is_worse(item, earlier.get(key)):
                added.append(item)
            else:
                self._violations[key] = (max if item.kind == "under_voltage" else min)(item.value, earlier[key])
            if is_added or is_worse(item, self._base_violations.get(key)):
                listed.append(item)
        check.violations = listed[:MAX_VIOLATION_COUNT]

        def describe_others(items: list[LimitViolation]) -> str:
            return f", and {len(items) - 1} more are beyond their limits." if len(items) > 1 else "."

        if overloads := [item for item in added if item.kind == "overload"]:
            limits = dict(
                zip(branches.id.tolist(), 100 * get_emergency_ratings(branches) / branches.rating_mva, strict=True)
            )
            message = f"Branch {overloads[0].element_id} is at {overloads[0].value:.1f}%{describe_others(overloads)}"
            check.add_problem("overload", any(item.value > limits[item.element_id] for item in overloads), message)
        if voltages := [item for item in added if item.kind != "overload"]:
            message = f"Bus {voltages[0].element_id} is at {voltages[0].value:.3f} pu{describe_others(voltages)}"
            check.add_problem("voltage", True, message)

    def _judge_positions(
        self,
        check: StepCheck,
        operation: Operation,
        dependencies: Dependencies,
        previous_mva: ComplexArray,
        previous: Solution,
    ) -> BoolArray:
        """Return the buses whose inputs matter to the step."""
        case, ends, branches, connections = (
            self._case,
            self._case.network.ends,
            self._case.grid.branches,
            self._connections,
        )
        noticeable_mva = NOTICEABLE_FRACTION * np.where(
            np.isnan(branches.rating_mva), 20 + np.abs(previous_mva[0]), branches.rating_mva
        )
        is_changed = (np.abs(self._flow_mva - previous_mva).max(axis=0) > noticeable_mva) & (
            branches.kind != BranchKind.COUPLER
        )
        node, is_decisive = case.network.structure.bus_node, dependencies.is_end
        is_moved = np.abs(self._solution.magnitude_pu - previous.magnitude_pu) > NOTICEABLE_VOLTAGE_PU
        is_affected = np.isin(node, node[ends[:, is_changed]]) | is_moved
        is_affected[operation.bus_indices] |= not operation.is_switching
        if is_changed.any() or (is_moved & previous.is_energized & self._solution.is_energized).any():
            is_decisive |= connections.is_uncertain & is_affected[case.nodes.bus_index][connections.ends].any(axis=0)
            is_affected = find_neighbours(case, is_affected)
        causes = (
            ("the unknown position of {}", is_decisive & ~connections.is_reported),
            ("the crew report on {}, which no sensor confirms", is_decisive & connections.is_reported),
        )
        for cause, is_named in causes:
            if names := _name_ends(self._system, is_named):
                check.unknown_position_ids = check.unknown_position_ids + names
                others = f" and {len(names) - MAX_NAMED_COUNT} more" * (len(names) > MAX_NAMED_COUNT)
                subject = cause.format(", ".join(names[:MAX_NAMED_COUNT]) + others)
                check.add_problem("unknown_position", False, f"The result depends on {subject}.")
        return np.asarray(is_affected)

    def _judge_inputs(self, check: StepCheck, is_near: BoolArray, is_unit_assumed: BoolArray) -> None:
        case, settings, is_assumed = self._case, self._assumed.settings, self._assumed.is_injection_assumed.copy()
        types = SETTING_ELEMENT_TYPES[settings["kind"]]
        is_assumed[find_element_buses(case.grid, types, settings["element_index"])] = True
        causes = {
            "The injections or settings of {} buses near it, such as {}, are assumed.": is_assumed,
            "The simulation does not reproduce the version at {} buses near it, such as {}.": self._is_departing,
        }
        messages = [
            text.format(len(ids), ids[:MAX_NAMED_COUNT])
            for text, is_bus in causes.items()
            if (ids := case.grid.buses.id[is_bus & is_near].tolist())
        ]
        messages += [
            f"{subject} have an assumed status or output." for subject in describe_units(case, is_unit_assumed)
        ]
        if messages:
            check.add_problem("assumed_input", False, " ".join(messages))


def _select_islands(solution: Solution, is_bus: BoolArray) -> BoolArray:
    """Return the buses that are connected to one with `is_bus`."""
    return np.isin(solution.island_index, solution.island_index[is_bus])


def _index_values(violations: list[LimitViolation]) -> dict[tuple[str, int], float]:
    return {(item.kind, item.element_id): item.value for item in violations}


def _name_ends(system: System, is_named: BoolArray) -> list[str]:
    breakers, is_unnamed = system.breakers, is_named.copy()
    sensors = breakers.sensor_index[is_named[breakers.side, breakers.branch_index]]
    is_unnamed[breakers.side, breakers.branch_index] = False
    branch_ids = system.grid.branches.id[is_unnamed.any(axis=0)].tolist()
    return [name.decode() for name in system.sensors.id[sensors]] + [f"branch {branch_id}" for branch_id in branch_ids]


def _add_variant_problems(step: StepCheck, variant: StepCheck, description: str) -> None:
    """A step that fails, or warns of an assumed input, needs no further warning."""
    listed = {(item.kind, item.verdict) for item in step.problems}
    messages = [item.message for item in variant.problems if (item.kind, item.verdict) not in listed]
    if messages and step.verdict != "fail" and ("assumed_input", "warning") not in listed:
        step.add_problem("assumed_input", False, f"The version also fits {description}. Then: {' '.join(messages)}")


def check_order(
    system: System,
    state: State,
    version: int,
    as_of_us: int,
    order: SwitchingOrder,
    operations: Sequence[Operation],
    report_step: Callable[[], None] = lambda: None,
    merged: MergedVersion | None = None,
) -> OrderResult:
    """A step that fails is still applied, so the later ones show what would follow. `merged` is as in `run_study`."""
    result = OrderResult(
        version=version,
        as_of=format_time(as_of_us),
        base_state_sha256=hash_state(state),
        model_hash=system.content_hash,
        verdict="cannot_answer",
    )
    merged = merged or merge_nodes(system, state, list_switched_branches(operations))
    case, assumed = build_case(merged.system, merged.state, "ac", nodes=merged.nodes)
    base, is_target = solve_base_case(case, get_published_flows(merged.state)), np.zeros(len(case.load_mva), np.bool_)
    is_target[merged.nodes.bus_index[[bus for operation in operations for bus in operation.bus_indices]]] = True
    result.cannot_answer = find_obstacle(merged.state, base, assumed, is_target)
    if result.cannot_answer is not None:
        return result
    restore_limited_setpoints(base, merged.state, assumed.model_setpoint_pu)
    checker = _OrderChecker(system, state, merged, base, assumed, order.max_angle_deg)
    for operation in operations:
        result.steps.append(checker.check_step(operation))
        report_step()
    is_relevant = np.any(checker.relevant_units, axis=0)
    for plan in plan_status_variants(merged.system, assumed.units, is_relevant, np.zeros_like(is_relevant)):
        variant = _OrderChecker(
            system, state, merged, plan.solve_base(merged.state, base), assumed, order.max_angle_deg
        )
        for step, operation in zip(result.steps, operations, strict=True):
            _add_variant_problems(step, variant.check_step(operation), plan.description)
    verdicts = [step.verdict for step in result.steps]
    result.verdict = "fail" if "fail" in verdicts else "warning" if "warning" in verdicts else "pass"
    result.first_failed_step = verdicts.index("fail") + 1 if "fail" in verdicts else None
    if any(get_switch_kind(system.grid, item) == SwitchKind.SWITCH for item in operations if item.is_switching):
        result.warnings.append("The model does not state the kind of some of these switches.")
    return result
