"""The limit violations of a version, and those that a cascade adds."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from gridtwin.arrays import ComplexArray, FloatArray, RecordArray
from gridtwin.contingency.cascade import (
    BaseCase,
    Outcome,
    get_rating_voltages,
)
from gridtwin.contingency.case import Case
from gridtwin.contingency.equilibrium import (
    Solution,
    get_branch_ends,
)
from gridtwin.model.grid import compute_rated_flows
from gridtwin.model.loadings import compute_loading_bounds
from gridtwin.model.state import Label, State
from gridtwin.model.system import System
from gridtwin.protocol import what_if as wire

WORSENING_FRACTION = 0.005
VOLTAGE_RESOLUTION_PU = 1e-6
"""A setpoint that equals a limit does not violate it by a rounding error."""
VOLTAGE_MARGIN_PU = 5e-4
"""Above the largest measured difference between N-1's voltages and a full Newton solution's. See
journal/contingencies.md."""
LABEL_NAMES: dict[int, Any] = {label.value: label.name.lower() for label in Label}


@dataclass(frozen=True)
class Thresholds:
    """Beyond these, a violation is new or worse than in the base case."""

    loading_percent: FloatArray
    low_pu: FloatArray
    high_pu: FloatArray
    min_pu: FloatArray
    """With the next: the voltage limits themselves."""
    max_pu: FloatArray


def compute_thresholds(base: BaseCase) -> Thresholds:
    """A voltage that moves by over VOLTAGE_MARGIN_PU, to within as much of a limit, may be beyond it, and so counts."""
    buses, voltage_pu = base.case.grid.buses, base.solution.magnitude_pu
    loading_percent, growth = compute_loadings(base, base.solution, base.flow_mva), 1 + WORSENING_FRACTION
    low_pu = np.nan_to_num(buses.min_voltage_pu, nan=0.0) - VOLTAGE_RESOLUTION_PU
    high_pu = np.nan_to_num(buses.max_voltage_pu, nan=np.inf, posinf=np.inf) + VOLTAGE_RESOLUTION_PU
    near_low_pu = np.fmax(low_pu, np.minimum(low_pu + VOLTAGE_MARGIN_PU, voltage_pu - VOLTAGE_MARGIN_PU))
    near_high_pu = np.fmin(high_pu, np.maximum(high_pu - VOLTAGE_MARGIN_PU, voltage_pu + VOLTAGE_MARGIN_PU))
    return Thresholds(
        np.where(loading_percent > 100, growth * loading_percent, 100.0),
        np.where(voltage_pu < low_pu, (1 - WORSENING_FRACTION) * voltage_pu, near_low_pu),
        np.where(voltage_pu > high_pu, growth * voltage_pu, near_high_pu),
        low_pu,
        high_pu,
    )


def _list_violations(
    case: Case, loading_percent: FloatArray, voltage_pu: FloatArray, published: tuple[RecordArray, RecordArray] | None
) -> list[wire.LimitViolation]:
    """List the violations, worst first in each kind, with the labels of the `published` loadings and voltages."""
    buses, nodes, bus = case.grid.buses, case.nodes, case.nodes.busbar_bus
    busbar_ids, voltage_pu = nodes.id[nodes.busbars], voltage_pu[bus]
    kinds: list[Any] = [
        ("overload", case.grid.branches.id, loading_percent, loading_percent - 100),
        ("under_voltage", busbar_ids, voltage_pu, (buses.min_voltage_pu[bus] - voltage_pu) * (voltage_pu > 0)),
        ("over_voltage", busbar_ids, voltage_pu, voltage_pu - buses.max_voltage_pu[bus]),
    ]
    if published is not None:
        codes = published[0]["label"], published[1]["label"][bus] if nodes.busbar_label is None else nodes.busbar_label
    violations = []
    for kind, ids, value, excess in kinds:
        rows = np.flatnonzero(excess > (0 if kind == "overload" else VOLTAGE_RESOLUTION_PU))
        rows = rows[np.argsort(-excess[rows], kind="stable")]
        labels: list[Any] = ["simulated"] * len(rows)
        if published is not None:
            labels = [LABEL_NAMES[label] for label in codes[kind != "overload"][rows].tolist()]
        items = zip(ids[rows].tolist(), value[rows].round(4).tolist(), labels, strict=True)
        violations += [wire.LimitViolation(kind, *item) for item in items]
    return violations


def is_worse(violation: wire.LimitViolation, earlier_value: float | None) -> bool:
    if earlier_value is None:
        return True
    change = violation.value / earlier_value - 1
    return (-change if violation.kind == "under_voltage" else change) > WORSENING_FRACTION


def compute_loadings(base: BaseCase, solution: Solution, flow_mva: ComplexArray) -> FloatArray:
    branches, end_voltage_pu = base.case.grid.branches, get_rating_voltages(base, solution)[get_branch_ends(base.case)]
    return np.asarray(100 * compute_rated_flows(branches, np.abs(flow_mva), end_voltage_pu) / branches.rating_mva)


def list_simulated_violations(base: BaseCase, solution: Solution, flow_mva: ComplexArray) -> list[wire.LimitViolation]:
    voltage_pu = solution.magnitude_pu * (1 if base.case.network.mode == "ac" else np.nan)
    return _list_violations(base.case, compute_loadings(base, solution, flow_mva), voltage_pu, None)


def list_new_violations(
    base: BaseCase, outcome: Outcome, earlier_values: dict[tuple[str, int], float] | None = None
) -> list[wire.LimitViolation]:
    """List those that are not in `earlier_values`, by default the base case's, or that became worse."""
    if earlier_values is None:
        earlier = list_simulated_violations(base, base.solution, base.flow_mva)
        earlier_values = {(item.kind, item.element_id): item.value for item in earlier}
    final = list_simulated_violations(base, outcome.solution, base.compute_final_flows(outcome))
    return [item for item in final if is_worse(item, earlier_values.get((item.kind, item.element_id)))]


def list_existing_violations(
    system: System, state: State, base: BaseCase
) -> tuple[list[wire.LimitViolation], dict[tuple[str, int], float]]:
    """Return the violations before the actions, and the value to compare with for each kind and element ID."""
    base_percent = compute_loadings(base, base.solution, base.flow_mva)
    grid, voltages = base.case.grid, state.buses[:, 0]
    loadings, is_bound = compute_loading_bounds(system, state, range(system.partition.area_count))
    published = _list_violations(base.case, loadings["value"], voltages["value"], (loadings, voltages))
    bounded_ids = set(grid.branches.id[is_bound].tolist())
    for item in published:
        item.is_lower_bound = item.kind == "overload" and item.element_id in bounded_ids
    is_loading_unknown = is_bound | (loadings["label"] == Label.UNKNOWN)
    is_voltage_unknown = (voltages["label"] == Label.UNKNOWN) & (base.case.network.mode == "ac")
    loading_percent = np.where(is_loading_unknown, np.fmax(base_percent, loadings["value"]), np.nan)
    voltage_pu = np.where(is_voltage_unknown, base.solution.magnitude_pu, np.nan)
    simulated = _list_violations(base.case, loading_percent, voltage_pu, None)
    keys = {(item.kind, item.element_id) for item in published}
    existing = published + [item for item in simulated if (item.kind, item.element_id) not in keys]
    return existing, {(item.kind, item.element_id): item.value for item in published + simulated}
