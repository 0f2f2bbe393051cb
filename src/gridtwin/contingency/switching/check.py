"""Applies the steps of an order one after the other, and judges each."""

import copy
from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, ComplexArray
from gridtwin.contingency.cascade import BaseCase, Outcome, run_cascade, solve_base_case
from gridtwin.contingency.case import FINE_TOLERANCE_SCALE, Assumptions, build_case, get_published_flows
from gridtwin.contingency.equilibrium import expand_neighbourhood
from gridtwin.contingency.merging import MergedVersion, merge_nodes
from gridtwin.contingency.outcome_report import MAX_NAMED_COUNT, compute_lost_outputs
from gridtwin.contingency.relevance import MIN_FLOW_CHANGE_PU
from gridtwin.contingency.setpoints import restore_limited_setpoints
from gridtwin.contingency.study import find_obstacle, hash_state
from gridtwin.contingency.switching.connections import ConnectionChecker, Effect
from gridtwin.contingency.switching.operations import Operation, SettingChanger, list_switched_branches
from gridtwin.contingency.violations import is_worse, list_new_violations
from gridtwin.model.grid import BranchKind, SwitchKind, get_emergency_ratings
from gridtwin.model.power_flow import compute_branch_admittance
from gridtwin.model.settings import SETTING_ELEMENT_TYPES, complete_settings, fill_reported_values
from gridtwin.model.state import State
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.times import format_time
from gridtwin.model.validation import find_element_buses
from gridtwin.protocol.switching import OrderResult, StepCheck, SwitchingOrder
from gridtwin.protocol.what_if import LimitViolation

MAX_VIOLATION_COUNT = 100
NOTICEABLE_FRACTION = 0.05
"""Of a branch's rating: a larger change of its flow makes the unknown inputs beside it relevant."""


class _OrderChecker:
    def __init__(
        self, system: System, state: State, base: BaseCase, assumed: Assumptions, max_angle_deg: float
    ) -> None:
        self._system, self._base, self._assumed, self._max_angle_deg = system, base, assumed, max_angle_deg
        self._case, self._solution, self._flow_mva = base.case.copy(), base.solution, base.flow_mva
        settings = fill_reported_values(complete_settings(system, state.settings))
        self._changer = SettingChanger(system.grid, self._case, settings)
        self._is_end_unknown, self._resolution_mva = (
            assumed.is_end_assumed.copy(),
            MIN_FLOW_CHANGE_PU * system.grid.base_mva,
        )
        self._scheduled_mw, self._case.tolerance_scale = base.case.generators.p_mw.copy(), FINE_TOLERANCE_SCALE
        self._violations: dict[tuple[str, int], float] = {}
        self._curtailed_mw = 0.0

    def check_step(self, operation: Operation) -> StepCheck:
        case, previous, previous_mva, was_closed = (
            self._case,
            self._solution,
            self._flow_mva,
            self._case.is_closed.copy(),
        )
        effect, is_decisive = Effect(), np.zeros_like(was_closed)
        if operation.is_switching:
            checker = ConnectionChecker(case, operation)
            effect = checker.find_effect(was_closed)
            is_decisive = checker.find_decisive_ends(self._find_local_unknown_ends(operation))
        before = replace(self._base, case=replace(case, generators=copy.deepcopy(case.generators)), solution=previous)
        # Every step is balanced from the same outputs, so that undoing a step restores the flows.
        case.generators.p_mw[:], case.release_count[:] = self._scheduled_mw, 0
        self._changer.apply_operation(operation)
        self._scheduled_mw = case.generators.p_mw.copy()
        outcome = next(run_cascade(self._base, operation.outage, start=(case, previous)))
        self._solution, self._flow_mva = outcome.solution, self._base.compute_final_flows(outcome)
        is_restored = outcome.solution.is_energized & ~previous.is_energized
        lost_mw = compute_lost_outputs(before, outcome)
        np.copyto(self._scheduled_mw, before.case.generators.p_mw - lost_mw, where=lost_mw > 0)
        # A surplus is curtailed again in each later step, and counts against the step that adds to it.
        curtailed_mw, self._curtailed_mw = (
            outcome.steps[0].curtailed_mw - self._curtailed_mw,
            outcome.steps[0].curtailed_mw,
        )
        check = StepCheck(
            lost_load_mw=outcome.lost_mw,
            lost_generation_mw=round(
                max(float(lost_mw.sum()), curtailed_mw * (curtailed_mw > self._resolution_mva)), 3
            ),
            restored_load_mw=round(float(np.maximum(outcome.supplied_mw[is_restored], 0).sum()), 3),
            lost_bus_ids=outcome.steps[0].lost_bus_ids,
        )
        if operation.is_switching:
            self._judge_switching(check, operation, effect, was_closed, previous_mva, previous.voltage_pu)
        self._judge_supply(check, operation, outcome)
        self._judge_limits(check, outcome)
        self._judge_unknown_inputs(check, operation, is_decisive, previous_mva, previous.is_energized)
        # A unit that has lost its supply does not restart with it.
        is_lost = previous.is_energized & ~outcome.solution.is_energized
        case.generators.is_in_service[is_lost[case.generators.bus_index]] = False
        return check

    def _find_local_unknown_ends(self, operation: Operation) -> BoolArray:
        """Return those in the operation's substations and their neighbours."""
        ends, substation = self._case.network.ends, self._case.grid.buses.substation_index
        is_local = np.isin(substation[ends], substation[operation.bus_indices]).any(axis=0)
        return np.asarray(self._is_end_unknown & np.isin(substation[ends], substation[ends[:, is_local]]).any(axis=0))

    def _judge_switching(
        self,
        check: StepCheck,
        operation: Operation,
        effect: Effect,
        was_closed: BoolArray,
        previous_mva: ComplexArray,
        previous_pu: ComplexArray,
    ) -> None:
        row, is_closed, is_closing = operation.row, self._case.is_closed, operation.is_closing
        if (was_closed[:, row] == is_closed[:, row]).all():
            check.add_problem("no_effect", False, f"It is {'closed' if is_closing else 'open'} already.")
            return
        flow_mva = max(((self._flow_mva if is_closing else previous_mva)[:, row]).tolist(), key=abs)
        check.switched_mva = round(abs(flow_mva), 3)
        is_disconnector = self._case.grid.branches.switch_kind[row] == SwitchKind.DISCONNECTOR
        if effect.may_carry_current and abs(flow_mva) > self._resolution_mva:
            message = f"The disconnector {'makes' if is_closing else 'breaks'} a current of {abs(flow_mva):.1f} MVA."
            check.add_problem("makes_current" if is_closing else "breaks_current", True, message)
        elif effect.may_carry_current:
            message = "The disconnector has live equipment and no parallel path, although the simulated current is 0."
            check.add_problem("may_carry_current", False, message)
        if effect.joins_live_islands:
            message = "It joins two energized islands, which must be synchronized first."
            check.add_problem("synchronization", bool(is_disconnector), message)
        elif is_closing and is_closed[:, row].all():
            self._judge_angle(check, row, int(not was_closed[1, row]), previous_pu[self._case.network.ends[:, row]])

    def _judge_angle(self, check: StepCheck, row: int, side: int, end_pu: ComplexArray) -> None:
        """Compare the bus at `side` with the branch's open end there, which its other end energizes."""
        if not (np.abs(end_pu) > 0).all():
            return
        branch, open_pu = select_rows(self._case.grid.branches, np.array([row])), end_pu[1 - side]
        if branch.kind[0] != BranchKind.COUPLER:
            admittance = compute_branch_admittance(branch, *np.ones((2, 1), np.bool_))[:, 0]
            open_pu *= -admittance[1 + side] / admittance[3 * side]
        angle_deg = check.angle_deg = round(abs(float(np.angle(end_pu[side] / open_pu, deg=True))), 2)
        check.voltage_difference_pu = round(float(abs(abs(end_pu[side]) - abs(open_pu))), 4)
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
        """A violation counts against the step that adds or worsens it."""
        branches, violations = self._case.grid.branches, list_new_violations(self._base, outcome)
        added = [item for item in violations if is_worse(item, self._violations.get((item.kind, item.element_id)))]
        kept = {(item.kind, item.element_id) for item in violations} & self._violations.keys()
        self._violations = {key: self._violations[key] for key in kept}
        self._violations |= {(item.kind, item.element_id): item.value for item in added}
        check.violations = violations[:MAX_VIOLATION_COUNT]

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

    def _judge_unknown_inputs(
        self,
        check: StepCheck,
        operation: Operation,
        is_decisive: BoolArray,
        previous_mva: ComplexArray,
        was_energized: BoolArray,
    ) -> None:
        case, assumed, ends, branches = self._case, self._assumed, self._case.network.ends, self._case.grid.branches
        noticeable_mva = NOTICEABLE_FRACTION * np.where(
            np.isnan(branches.rating_mva), 20 + np.abs(previous_mva[0]), branches.rating_mva
        )
        is_changed = (np.abs(self._flow_mva - previous_mva).max(axis=0) > noticeable_mva) & (
            branches.kind != BranchKind.COUPLER
        )
        node = case.network.structure.bus_node
        is_affected = np.isin(node, node[ends[:, is_changed]]) | (self._solution.is_energized != was_energized)
        is_affected[operation.bus_indices] |= not operation.is_switching
        is_decisive |= self._is_end_unknown & is_affected[ends].any(axis=0) & bool(is_changed.any())
        for branch, side in operation.outage.end_positions:
            is_decisive[side, branch], self._is_end_unknown[side, branch] = self._is_end_unknown[side, branch], False
        check.unknown_position_ids = names = _name_ends(self._system, is_decisive)
        if names:
            others = f" and {len(names) - MAX_NAMED_COUNT} more" * (len(names) > MAX_NAMED_COUNT)
            message = f"The result depends on the unknown position of {', '.join(names[:MAX_NAMED_COUNT])}{others}."
            check.add_problem("unknown_position", False, message)
        is_near = expand_neighbourhood(case, is_affected, 1) if is_changed.any() else is_affected
        is_assumed = assumed.is_injection_assumed & (was_energized | self._solution.is_energized)
        settings = assumed.settings
        is_assumed[
            find_element_buses(case.grid, SETTING_ELEMENT_TYPES[settings["kind"]], settings["element_index"])
        ] = True
        if ids := case.grid.buses.id[is_assumed & is_near].tolist():
            message = (
                f"The injections or settings of {len(ids)} buses near it, such as {ids[:MAX_NAMED_COUNT]}, are assumed."
            )
            check.add_problem("assumed_input", False, message)


def _name_ends(system: System, is_named: BoolArray) -> list[str]:
    breakers, is_unnamed = system.breakers, is_named.copy()
    sensors = breakers.sensor_index[is_named[breakers.side, breakers.branch_index]]
    is_unnamed[breakers.side, breakers.branch_index] = False
    branch_ids = system.grid.branches.id[is_unnamed.any(axis=0)].tolist()
    return [name.decode() for name in system.sensors.id[sensors]] + [f"branch {branch_id}" for branch_id in branch_ids]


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
    system, state, operations = merged.system, merged.state, [item.convert_rows(merged) for item in operations]
    case, assumed = build_case(system, state, "ac", nodes=merged.nodes)
    base, is_target = solve_base_case(case, get_published_flows(state)), np.zeros(len(case.load_mva), np.bool_)
    is_target[[bus for operation in operations for bus in operation.bus_indices]] = True
    result.cannot_answer = find_obstacle(state, base, is_target)
    if result.cannot_answer is not None:
        return result
    restore_limited_setpoints(base, state, assumed.model_setpoint_pu)
    checker = _OrderChecker(system, state, base, assumed, order.max_angle_deg)
    for operation in operations:
        result.steps.append(checker.check_step(operation))
        report_step()
    verdicts = [step.verdict for step in result.steps]
    result.verdict = "fail" if "fail" in verdicts else "warning" if "warning" in verdicts else "pass"
    result.first_failed_step = verdicts.index("fail") + 1 if "fail" in verdicts else None
    kinds = [case.grid.branches.switch_kind[operation.row] for operation in operations if operation.is_switching]
    if SwitchKind.SWITCH in kinds:
        result.warnings.append("The model does not state the kind of some of these switches. They count as breakers.")
    return result
