"""The base case of an N-1 analysis: a version's state, or a model's own power flow."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray
from gridtwin.contingency.actions import ActionResolver, Outage
from gridtwin.contingency.cascade import BaseCase, solve_base_case
from gridtwin.contingency.case import FINE_TOLERANCE_SCALE, Case, build_case, get_published_flows
from gridtwin.contingency.departures import find_departing_buses
from gridtwin.contingency.equilibrium import Relief, find_equilibrium, solve_case
from gridtwin.contingency.merging import MergedVersion, merge_nodes
from gridtwin.contingency.outcome_report import MAX_NAMED_COUNT
from gridtwin.contingency.relevance import find_assumed_outputs, find_neighbours
from gridtwin.contingency.security.analysis import SecurityAnalysis, list_outages
from gridtwin.contingency.setpoints import restore_limited_setpoints
from gridtwin.contingency.study import find_idle_buses, hash_state
from gridtwin.contingency.violations import list_existing_violations, list_simulated_violations
from gridtwin.contingency.voltage_response import LoadComposition, PassiveCompensators, has_voltage_response
from gridtwin.errors import InvalidInputError
from gridtwin.model.assembly import assemble_system
from gridtwin.model.grid import UNLIMITED_MW, Grid
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.sensors import Sensors
from gridtwin.model.settings import SETTING_ELEMENT_TYPES
from gridtwin.model.state import SETTING_DTYPE, Label, SettingKind, State, create_unknown_state
from gridtwin.model.system import System
from gridtwin.model.tables import select_rows
from gridtwin.model.times import format_time
from gridtwin.model.validation import find_element_buses
from gridtwin.protocol.contingencies import BaseCaseSummary, OutageId

LOAD_ITERATION_COUNT = 4
"""For a model's power flow with loads that follow the voltage."""


@dataclass(frozen=True)
class PreparedAnalysis:
    analysis: SecurityAnalysis
    outages: IndexArray
    """Outage numbers, in the order of the work."""
    summary: BaseCaseSummary


def resolve_outages(system: System, outages: Sequence[OutageId]) -> Outage:
    return ActionResolver(system).resolve_actions([outage.create_action() for outage in outages])


def _merge_version(
    system: System, state: State, outages: Sequence[OutageId] | None
) -> tuple[MergedVersion, IndexArray | None]:
    """Also return the numbers of `outages` on the merged buses, without repetitions."""
    if outages is None:
        return merge_nodes(system, state), None
    resolved = resolve_outages(system, outages)
    merged = merge_nodes(system, state, resolved.list_branches())
    generators = [len(merged.system.grid.branches) + index for index in resolved.generator_indices]
    resolver = ActionResolver(system)
    branches = [resolver.find_branch(outage.create_action()) for outage in outages if outage.kind == "branch"]
    return merged, np.unique(merged.branch_index[branches].tolist() + generators).astype(np.int32)


def _remove_reactive_limits(case: Case) -> None:
    case.generators.min_q_mvar[:], case.generators.max_q_mvar[:] = -UNLIMITED_MW, UNLIMITED_MW
    case.grid = replace(case.grid, capability_curves=select_rows(case.grid.capability_curves, np.zeros(0, np.int32)))


def prepare_version(
    system: System,
    state: State,
    version: int,
    as_of_us: int,
    outages: Sequence[OutageId] | None = None,
    has_reactive_limits: bool = True,
) -> PreparedAnalysis:
    model_hash, state_sha256 = system.content_hash, hash_state(state)
    merged, requested = _merge_version(system, state, outages)
    system, state = merged.system, merged.state
    case, assumed = build_case(system, state, "ac", nodes=merged.nodes)
    if not has_reactive_limits:
        _remove_reactive_limits(case)
    base = solve_base_case(case, get_published_flows(state))
    restore_limited_setpoints(base, state, assumed.model_setpoint_pu)
    case.tolerance_scale = FINE_TOLERANCE_SCALE
    is_injection_assumed = assumed.is_injection_assumed & base.solution.is_energized
    is_departing = find_departing_buses(base, state)
    is_idle = find_idle_buses(state, base, assumed)
    is_assumed = is_injection_assumed | is_departing | ((state.energized["label"] == Label.UNKNOWN) & ~is_idle)
    is_assumed[case.network.ends[:, assumed.is_end_assumed.any(axis=0)]] = True
    settings, unknown_units = assumed.settings, np.flatnonzero(~assumed.units.is_known)
    is_assumed[find_element_buses(case.grid, SETTING_ELEMENT_TYPES[settings["kind"]], settings["element_index"])] = True
    is_unit_assumed = find_assumed_outputs(base, assumed)
    is_unit_assumed[unknown_units] = is_assumed[case.generators.bus_index[unknown_units]] = True
    analysis = SecurityAnalysis(base, find_neighbours(case, is_assumed), is_unit_assumed)
    numbers = list_outages(base) if requested is None else requested
    summary = BaseCaseSummary(
        version=version, as_of=format_time(as_of_us), base_state_sha256=state_sha256, outage_count=len(numbers)
    )
    summary.model_hash = model_hash
    is_voltage_unknown = state.buses["label"][:, 0] == Label.UNKNOWN
    if not (state.buses["value"][~is_voltage_unknown, 0] > 0).any():
        summary.cannot_answer, summary.outage_count = "The version has no voltage.", 0
        return PreparedAnalysis(analysis, numbers[:0], summary)
    summary.existing_violations = list_existing_violations(system, state, base)[0]
    counts = {
        "branch ends are in their last reported position, or else the model's": assumed.is_end_assumed.sum(),
        "injections follow the model's schedule": is_injection_assumed.sum(),
        "generators have an assumed status or output": is_unit_assumed.sum(),
        "taps, shunts or other settings are as last reported, or else the model's": len(assumed.settings),
    }
    summary.assumptions = [f"{count} {text}." for text, count in counts.items() if count]
    is_dead = (state.energized["label"] != Label.UNKNOWN) & (state.energized["value"] == 0)
    _warn_of_unchecked_buses(summary, base, is_dead | is_idle, is_voltage_unknown, is_departing)
    return PreparedAnalysis(analysis, numbers, summary)


def _warn_of_unchecked_buses(
    summary: BaseCaseSummary, base: BaseCase, is_dead: BoolArray, is_voltage_unknown: BoolArray, is_departing: BoolArray
) -> None:
    is_unsolved = np.isnan(base.solution.magnitude_pu)
    is_simulated = base.solution.is_energized & ~is_unsolved
    causes = {
        "have no solution in the base case": is_unsolved,
        "have no known voltage, and are simulated on assumed inputs": is_simulated & is_voltage_unknown,
        "have another voltage or flow in the base case than in the version": is_departing & ~is_voltage_unknown,
        "may be energized, but have no source in the base case": ~base.solution.is_energized & ~is_dead,
    }
    for cause, is_unchecked in causes.items():
        if ids := base.case.nodes.list_ids(is_unchecked):
            summary.warnings.append(
                f"{len(ids)} buses, such as {ids[:MAX_NAMED_COUNT]}, {cause}. They count as unchecked."
            )
            summary.unchecked_bus_ids = summary.unchecked_bus_ids + ids
    summary.departing_bus_ids = base.case.nodes.list_ids(is_departing & is_simulated & ~is_voltage_unknown)


def create_model_state(grid: Grid) -> tuple[System, State]:
    """Return the model without sensors, and its power flow without reactive limits as a state that knows everything."""
    texts, rows, codes = np.zeros(0, "S1"), np.zeros(0, np.int32), np.zeros(0, np.uint8)
    sensors = Sensors(texts, rows, codes, rows, codes, np.zeros(0), np.zeros(0, np.bool_), texts)
    system = assemble_system(grid, sensors, np.zeros(len(grid.buses), np.int32), np.zeros((0, 2), np.int32))
    grid, flow = system.grid, solve_power_flow(system.grid, prefer_external_grids=True)
    for _ in range(LOAD_ITERATION_COUNT * has_voltage_response(grid)):
        magnitude_pu = np.where(flow.is_energized, np.abs(flow.voltage_pu), np.nan)
        load_mva = LoadComposition(grid, magnitude_pu).scheduled_mva
        load_mva += PassiveCompensators(grid).compute_withdrawals(magnitude_pu)
        flow = solve_power_flow(
            grid,
            load_p_mw=load_mva.real,
            load_q_mvar=load_mva.imag,
            initial_voltage=flow.voltage_pu,
            prefer_external_grids=True,
        )
    if not (np.abs(flow.voltage_pu) > 0).any():
        raise InvalidInputError("the model has no source, or its power flow does not converge")
    state = create_unknown_state(len(grid.buses), len(grid.branches), 0)
    voltage, injection, (first, second) = flow.voltage_pu, flow.injection_mva, (flow.from_power_mva, flow.to_power_mva)
    state.buses["value"] = np.column_stack([abs(voltage), np.angle(voltage, deg=True), injection.real, injection.imag])
    state.branches["value"][:, :4] = np.column_stack([first.real, first.imag, second.real, second.imag])
    for table in (state.buses, state.branches):
        table["label"] = np.where(np.isnan(table["value"]), Label.UNKNOWN, Label.INFERRED)
        table["sigma"] = 0 * table["value"]
    state.energized["value"], state.energized["label"] = flow.is_energized, Label.INFERRED
    statuses = np.zeros(len(grid.generators), SETTING_DTYPE)
    statuses["kind"], statuses["label"] = SettingKind.GENERATOR_STATUS, Label.INFERRED
    statuses["element_index"], statuses["value"] = np.arange(len(statuses)), grid.generators.is_in_service
    return system, replace(state, settings=statuses)


def prepare_model(
    grid: Grid, outages: Sequence[OutageId] | None = None, has_reactive_limits: bool = True
) -> PreparedAnalysis:
    """The base case keeps the reactive limits too, unless that takes load shedding."""
    system, state = create_model_state(grid)
    state_sha256, (merged, requested) = hash_state(state), _merge_version(system, state, outages)
    grid, state = merged.system.grid, merged.state
    (case, assumed), warnings = build_case(merged.system, state, "ac", nodes=merged.nodes), []
    case.generators.voltage_setpoint_pu[:] = assumed.model_setpoint_pu
    case.tolerance_scale = FINE_TOLERANCE_SCALE
    if has_reactive_limits:
        limited, relief = case.copy(), Relief()
        solution = solve_case(limited)
        # The slack may be beyond its limits in the model's power flow.
        np.maximum(limited.generators.max_p_mw, limited.generators.p_mw, out=limited.generators.max_p_mw)
        np.minimum(limited.generators.min_p_mw, limited.generators.p_mw, out=limited.generators.min_p_mw)
        solution = find_equilibrium(limited, solution, relief, case.voltage_pu, allow_cold_start=False)
        if relief.has_collapsed or any(relief.shed_mw.values()):
            warnings.append("The power flow has no solution within the reactive limits, so they include its outputs.")
        else:
            case = limited
    else:
        _remove_reactive_limits(case)
    base = solve_base_case(case, np.full(case.is_closed.shape, complex(np.nan, np.nan)))
    base = replace(base, published_mva=get_published_flows(state))
    analysis = SecurityAnalysis(base, np.zeros(len(grid.buses), np.bool_), np.zeros(len(case.generators), np.bool_))
    numbers = list_outages(base) if requested is None else requested
    summary = BaseCaseSummary(
        version=1,
        as_of=None,
        base_state_sha256=state_sha256,
        outage_count=len(numbers),
        existing_violations=list_simulated_violations(base, base.solution, base.flow_mva),
        assumptions=["The base case is the model's power flow."],
        warnings=warnings,
    )
    _warn_of_unchecked_buses(summary, base, state.energized["value"] == 0, *np.zeros((2, len(grid.buses)), np.bool_))
    return PreparedAnalysis(analysis, numbers, summary)
