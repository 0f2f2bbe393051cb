"""Lists the unknown inputs that a what-if had to assume."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridtwin.arrays import BoolArray
from gridtwin.contingency.actions import Outage
from gridtwin.contingency.cascade import (
    BaseCase,
)
from gridtwin.contingency.case import Assumptions, Case
from gridtwin.contingency.outcome_report import MAX_NAMED_COUNT, describe_units
from gridtwin.contingency.relevance import MIN_FLOW_CHANGE_PU, Relevance
from gridtwin.contingency.statuses import StatusSource, UnitStatuses
from gridtwin.contingency.voltage_response import has_voltage_response
from gridtwin.model.end_statuses import get_model_end_statuses
from gridtwin.model.grid import Grid
from gridtwin.model.settings import SETTING_ELEMENT_TYPES
from gridtwin.model.state import Label, Reason, SettingKind, State
from gridtwin.model.system import System
from gridtwin.model.validation import get_element_ids
from gridtwin.protocol import what_if as wire


def describe_setpoints(result: wire.WhatIfResult, case: Case, is_limited: BoolArray, is_fixed: BoolArray) -> None:
    for description in describe_units(case, is_fixed):
        result.warnings.append(
            f"{description} do not hold the model's voltage setpoint, and keep their susceptance. If they regulate "
            "to another setpoint, the voltages near them change less."
        )
    for description in describe_units(case, is_limited):
        result.assumptions.append(
            f"{description} are at a reactive limit, so the version does not show their voltage setpoints. These are "
            "the model's."
        )


def describe_assumptions(
    result: wire.WhatIfResult,
    system: System,
    state: State,
    base: BaseCase,
    outage: Outage,
    assumed: Assumptions,
    relevance: Relevance,
) -> None:
    _describe_positions(result, system, base.case, assumed, relevance.is_end)
    _describe_buses(result, state, base, relevance.is_near)
    _describe_statuses(result, base, assumed.units, relevance)
    _describe_outputs(result, base, outage, assumed, relevance)
    # The base case may fail to supply a bus that the version shows energized. Its injection is still an assumption.
    is_live = (state.energized["label"] != Label.UNKNOWN) & (state.energized["value"] == 1)
    _describe_injections(result, system, assumed, relevance.is_supplied | is_live, relevance.is_load)
    _describe_settings(result, system, assumed)


def _describe_positions(
    result: wire.WhatIfResult, system: System, case: Case, assumed: Assumptions, is_relevant: BoolArray
) -> None:
    def describe_ends(*ends: NDArray[Any]) -> tuple[Any, ...]:
        source = np.where(case.is_closed[ends] == model_status[ends], "model", "de_energized_bus")
        source = np.where(assumed.is_end_reported[ends], "last_report", source)
        source[assumed.is_end_isolating[ends]] = "de_energized_bus"
        return np.where(case.is_closed[ends], "closed", "open").tolist(), source.tolist(), is_relevant[ends].tolist()

    breakers, is_unlisted, model_status = (
        system.breakers,
        assumed.is_end_assumed.copy(),
        get_model_end_statuses(system).T,
    )
    is_unlisted[breakers.side, breakers.branch_index] = False
    rows = np.flatnonzero(assumed.is_end_assumed[breakers.side, breakers.branch_index])
    names = [name.decode() for name in system.sensors.id[breakers.sensor_index[rows]].tolist()]
    columns = describe_ends(breakers.side[rows], breakers.branch_index[rows])
    result.assumed_breakers = list(map(wire.AssumedBreaker, names, *columns))
    rows, sides = np.nonzero(is_unlisted.T)
    columns = case.grid.branches.id[rows].tolist(), np.where(sides, "to", "from").tolist(), *describe_ends(sides, rows)
    result.assumed_branch_ends = list(map(wire.AssumedBranchEnd, *columns))
    if items := result.assumed_breakers:
        result.assumptions.append(
            f"{len(items)} unknown breakers are in their last reported position, or else the model's, as far as the "
            f"version's energization allows; {sum(item.is_relevant for item in items)} are near the change."
        )
    if result.assumed_branch_ends:
        result.assumptions.append(
            f"The flows leave the status of {is_unlisted.sum()} branch ends without a sensor unknown. It is the "
            f"model's, as far as the version's energization allows; {is_relevant[is_unlisted].sum()} are near the "
            "change."
        )


def _describe_buses(result: wire.WhatIfResult, state: State, base: BaseCase, is_near: BoolArray) -> None:
    energized, is_energized = state.energized, base.solution.is_energized
    nodes = base.case.nodes
    members = nodes.find_nodes((energized["label"] == Label.UNKNOWN) | ((energized["value"] == 1) & ~is_energized))
    rows = nodes.bus_index[members]
    reasons = [Reason(reason).name.lower() for reason in energized["reason"][rows].tolist()]
    columns = nodes.id[members].tolist(), is_energized[rows].tolist(), reasons, is_near[rows].tolist()
    result.assumed_buses = list(map(wire.AssumedBus, *columns))
    if len(rows):
        result.assumptions.append(
            f"{len(rows)} buses are energized or not as the assumed positions and statuses give; "
            f"{(~is_energized[rows]).sum()} are taken as de-energized, and {is_near[rows].sum()} are near the change."
        )
    if ids := base.case.grid.buses.id[is_near & (energized["reason"] == Reason.REPORTED_DEAD)].tolist():
        result.warnings.append(
            f"{len(ids)} buses near the change, such as {ids[:MAX_NAMED_COUNT]}, are only reported dead. They may be "
            "energized, and their load is assumed."
        )


def _describe_statuses(result: wire.WhatIfResult, base: BaseCase, units: UnitStatuses, relevance: Relevance) -> None:
    rows = np.flatnonzero(~units.is_known)
    statuses = np.where(units.is_online[rows], "online", "offline").tolist()
    sources = [StatusSource(source).name.lower() for source in units.source[rows].tolist()]
    columns: Any = units.generators.id[rows].tolist(), statuses, sources, relevance.is_unit[rows].tolist()
    result.assumed_units = list(map(wire.AssumedUnit, *columns))
    if len(rows):
        result.assumptions.append(
            f"{len(rows)} generators fit the version both online and offline. {units.is_online[rows].sum()} are taken "
            f"as online, by their bus's injection, their last report or the model; {relevance.is_unit.sum()} are near "
            "the change."
        )
    for description in describe_units(base.case, relevance.is_only_source):
        result.warnings.append(
            f"{description} keep an island energized, but the version cannot confirm that they are online. If they "
            "are not, that island is lost."
        )


def _describe_outputs(
    result: wire.WhatIfResult, base: BaseCase, outage: Outage, assumed: Assumptions, relevance: Relevance
) -> None:
    generators, rows = base.case.generators, np.flatnonzero(relevance.is_output)
    columns = np.vstack([generators.p_mw[rows], assumed.output_range_mw[:, rows]]).round(3).tolist()
    result.assumed_outputs = list(map(wire.AssumedOutput, generators.id[rows].tolist(), *columns))
    if len(rows):
        result.assumptions.append(
            f"{len(rows)} lost generators share their bus with a load or another unit, and only the sum is known. "
            f"Their output of {generators.p_mw[rows].sum():.1f} MW follows from the model's schedules and limits."
        )
    rows, units = np.array(outage.generator_indices, np.intp), assumed.units
    is_idle = np.abs(generators.p_mw[rows]) <= MIN_FLOW_CHANGE_PU * base.case.grid.base_mva
    is_idle &= np.isnan(generators.voltage_setpoint_pu[rows]) & ~relevance.is_output[rows]
    is_ineffective = np.zeros(len(generators), np.bool_)
    is_ineffective[rows] = np.where(units.is_online[rows], is_idle, ~units.is_known[rows])
    for description in describe_units(base.case, is_ineffective):
        result.warnings.append(
            f"{description} are assumed to have no output, which the version cannot confirm. If they have one, "
            "their loss changes more."
        )


def _describe_injections(
    result: wire.WhatIfResult, system: System, assumed: Assumptions, is_supplied: BoolArray, is_load_relevant: BoolArray
) -> None:
    rows = np.flatnonzero(assumed.is_injection_assumed & is_supplied)
    injection = assumed.injection_mva[rows].round(3)
    columns: Any = (system.grid.buses.id[rows], injection.real, injection.imag, is_load_relevant[rows])
    result.assumed_injections = [
        wire.AssumedInjection(*item) for item in zip(*(column.tolist() for column in columns), strict=True)
    ]
    if result.assumed_injections:
        result.assumptions.append(
            f"{len(rows)} unknown injections follow the model's schedule, scaled to the published flows into their "
            f"region; {is_load_relevant.sum()} are near the change."
        )


def _describe_settings(result: wire.WhatIfResult, system: System, assumed: Assumptions) -> None:
    result.assumed_settings = _list_assumed_settings(system.grid, assumed)
    if len(assumed.settings):
        result.assumptions.append(f"{len(assumed.settings)} unknown settings are as reported, or else the model's.")
    result.assumptions.append(
        "Other taps and shunts are the version's, or else the model's. Generators have the "
        "model's limits; one without a capacity has no reserve above its schedule. The load at a generator's bus is "
        "the model's, as far as those limits allow. "
        + (
            "Loads, SVCs, converters and extended wards follow the voltage as in the model. The reactive load beside "
            "an SVC is the model's, as far as the SVC's limits allow. Converters keep their active power."
            if has_voltage_response(system.grid)
            else "Loads, SVCs, converters and extended wards have constant power."
        )
    )


def _list_assumed_settings(grid: Grid, assumed: Assumptions) -> list[wire.AssumedSetting]:
    settings, units = assumed.settings, assumed.units
    idle_rows = np.flatnonzero(~units.is_known & (units.source == StatusSource.NO_OUTPUT))
    is_status = settings["kind"] == SettingKind.GENERATOR_STATUS
    settings = settings[~(is_status & np.isin(settings["element_index"], idle_rows))]
    ids = get_element_ids(grid, SETTING_ELEMENT_TYPES[settings["kind"]], settings["element_index"])
    items = []
    for kind, element_id, value in zip(
        settings["kind"].tolist(), ids.tolist(), settings["value"].tolist(), strict=True
    ):
        assumption: Any = (None, "model") if math.isnan(value) else (value, "last_report")
        items.append(wire.AssumedSetting(SettingKind(kind).name.lower(), element_id, *assumption))
    idle_ids = grid.generators.id[idle_rows].tolist()
    return items + [wire.AssumedSetting("generator_status", element_id, 0.0, "no_output") for element_id in idle_ids]
