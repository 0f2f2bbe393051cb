"""Puts a crew report into a frame, and reads the estimate's verdict on it."""

import numpy as np

from gridtwin.model.frame import NO_AGE_US, CrewReport, Evidence, Frame
from gridtwin.model.state import Reason, State, ValueFlag
from gridtwin.model.system import System
from gridtwin.model.validation import find_home_buses
from gridtwin.telemetry.crew_reports.core import Outcome, Verdict


def apply_report(frame: Frame, report: CrewReport, as_of_us: int) -> None:
    row = frame.breakers[report.row]
    if row["position"] != report.position:
        row["change_age_us"] = NO_AGE_US
    row["position"], row["evidence"] = report.position, Evidence.OVERRIDE
    row["evidence_age_us"] = min(as_of_us - report.created_at_us, NO_AGE_US)


def ignore_report(frame: Frame, report: CrewReport) -> None:
    """An overruled report no longer conflicts with a status."""
    frame.breakers["evidence"][report.row] = report.evidence


def find_verdict(system: System, area: int, frame: Frame, state: State, report: CrewReport, as_of_us: int) -> Verdict:
    """`state` is the area's estimate from `frame`."""
    result, breaker = state.breakers[report.row], int(system.partition.breaker_start[area]) + report.row
    reason = int(result["reason"])
    if reason == Reason.INFERRED_FROM_FLOWS:
        outcome = Outcome.CONFIRMED if result["position"] == report.position else Outcome.EXCLUDED
        return Verdict(outcome, as_of_us - int(result["evidence_age_us"]))
    if int(result["flags"]) & ValueFlag.CONFLICT.value and frame.breakers["evidence"][report.row] == Evidence.OVERRIDE:
        return Verdict(Outcome.EXCLUDED, as_of_us - _get_reading_age_us(system, area, frame, breaker))
    branches, branch = system.grid.branches, system.breakers.branch_index[breaker]
    bus = (branches.to_bus_index if system.breakers.side[breaker] else branches.from_bus_index)[branch]
    bus_reason = int(state.buses["reason"][bus - system.partition.bus_start[area], 0])
    is_undecided = reason in (Reason.NO_FRAME, Reason.CONTRADICTED) or Reason.NOT_CONVERGED in (reason, bus_reason)
    return Verdict(Outcome.UNDECIDED if is_undecided else Outcome.NEUTRAL)


def _get_reading_age_us(system: System, area: int, frame: Frame, breaker: int) -> int:
    """Return the age of the oldest reading at the buses of the breaker's branch or, without one, in the area."""
    rows = slice(*system.partition.quantity_start[area : area + 2])
    quantities, branches = system.quantities, system.grid.branches
    buses = find_home_buses(system.grid, quantities.kind[rows], quantities.element_index[rows], quantities.side[rows])
    branch, ages_us = system.breakers.branch_index[breaker], frame.quantities["oldest_age_us"]
    is_used = frame.quantities["sensor_count"] > 0
    is_near = is_used & np.isin(buses, (branches.from_bus_index[branch], branches.to_bus_index[branch]))
    return int(ages_us[is_near if is_near.any() else is_used].max()) if is_used.any() else NO_AGE_US
