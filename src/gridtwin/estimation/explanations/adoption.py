"""Writes a search's conclusion into its area's tables, from which `verdicts` derives each attempt's weights."""

import numpy as np

from gridtwin.arrays import FloatArray, RecordArray
from gridtwin.estimation.alignment.aligner import SHIFT_FIELDS, Alignment
from gridtwin.estimation.explanations.conclusion import Conclusion
from gridtwin.estimation.explanations.reductions import match_values
from gridtwin.estimation.explanations.region import Region
from gridtwin.estimation.measurements.readings import MIN_VOLTAGE_PU
from gridtwin.estimation.network import corrections
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.parameters import CHANGED_ANGLE_SIGMA_RAD


def write_doubts(tables: Tables, conclusion: Conclusion, has_change: bool, first_gateway: int, as_of_us: int) -> None:
    """`as_of_us` is the time of the readings that `conclusion` concerns."""
    own_count, doubts = tables.own_count, tables.doubts
    columns = {
        "added_variance": conclusion.added_variances,
        "obsolete_variance": conclusion.obsolete_variances,
        "parameter_variance": conclusion.parameter_variances,
        "protection_variance": conclusion.protection_variances + conclusion.opening_variances,
        "is_rejected": conclusion.is_rejected,
    }
    for name, values in columns.items():
        write_column(tables, name, values)
    added, uncertain = doubts["added_variance"][::2], doubts["parameter_variance"].reshape(-1, 2)
    flows = uncertain[tables.flow_start : tables.current_start][_get_current_ends(tables)]
    added[tables.current_start : tables.link_start] += flows[:, 0] + flows[:, 1]
    # The search has no rows for angle readings. They share the doubts about their surroundings.
    gateways = tables.history["gateway"][: 2 * own_count : 2] + first_gateway
    is_distrusted = match_values(gateways, conclusion.distrusted_gateways)
    added[:own_count] = np.where(is_distrusted, np.inf, 4 * uncertain[:own_count, 0])
    doubts["obsolete_variance"][: 2 * own_count : 2] = has_change * CHANGED_ANGLE_SIGMA_RAD**2
    if conclusion.is_confirmed.any():
        is_confirmed = _map_readings(tables, conclusion.is_confirmed) & (tables.facts["step_time_us"] <= as_of_us)
        tables.facts["is_transformed"][is_confirmed] = False


def write_positions(tables: Tables, conclusion: Conclusion, region: Region, distrusted_gateways: list[int]) -> set[int]:
    """Return the areas that must search again. `distrusted_gateways` are indices within the area."""
    ends, branches, areas = tables.ends, tables.branches, set[int]()
    own_ends = np.flatnonzero(ends["is_own"])
    previous, positions = branches["plausible"][own_ends // 2], conclusion.positions[own_ends]
    branches["plausible"][own_ends // 2] = positions
    # A tie has only the positions that both areas permit, so the neighbour's older conclusion keeps it decided.
    if (is_widened := (previous > 0) & (positions & ~previous > 0)).any():
        widened = region.own_branches[own_ends[is_widened]]
        areas.update(region.bus_area[region.layout.end_bus[np.concatenate([2 * widened, 2 * widened + 1])]].tolist())
    is_bounded = conclusion.is_bounded[own_ends]
    if (is_bounded & ~branches["may_be_bounded"][own_ends // 2]).any():
        areas |= conclusion.affected_areas
    branches["may_be_bounded"][own_ends // 2] = is_bounded
    ends["is_distrusted"] = match_values(ends["gateway"], distrusted_gateways) & (ends["breaker"] >= 0)
    ends["assumed_report"].reshape(-1, 2)[own_ends // 2] = conclusion.reports[own_ends]
    return areas


def write_parameters(tables: Tables, conclusion: Conclusion) -> frozenset[int]:
    """Return the areas that must search again. Only the unknown settings that were estimated get their equations."""
    corrections.set_own_corrections(tables, conclusion.corrections, conclusion.shunt_corrections)
    tables.buses["has_missing_load"][: tables.own_count] = conclusion.has_missing_load
    has_new_estimate = False
    for table, is_estimated, unknown_name, free_name in (
        (tables.branches, conclusion.is_tap_estimated[::2], "has_unknown_tap", "is_tap_free"),
        (tables.buses, conclusion.is_shunt_estimated, "has_unknown_shunt", "is_shunt_free"),
    ):
        is_free, is_unknown = (table[name][: len(is_estimated)] for name in (free_name, unknown_name))
        has_new_estimate |= bool((is_estimated & is_free).any())
        is_free[:] = is_unknown & ~is_estimated
    return conclusion.affected_areas if has_new_estimate else frozenset()


def write_alignment(tables: Tables, alignment: Alignment | None) -> frozenset[int]:
    """Return the areas that must search again."""
    for name in SHIFT_FIELDS:
        tables.doubts[name] = 0 if alignment is None else _map_readings(tables, alignment.shifts[name])
    if alignment is None or not alignment.has_events:
        return frozenset()
    tables.doubts["obsolete_variance"][: 2 * tables.own_count : 2] = CHANGED_ANGLE_SIGMA_RAD**2
    return alignment.surprised_areas


def write_start(tables: Tables, voltages: FloatArray, flows: FloatArray) -> None:
    tables.point[: tables.own_count] = voltages
    tables.point[: tables.own_count, 1][voltages[:, 1] < MIN_VOLTAGE_PU] = 1.0
    tables.point[len(tables.buses) :] = flows
    tables.estimate_point[:] = tables.point


def write_column(tables: Tables, name: str, values: RecordArray) -> None:
    """Copy `values`, which have the shape of the evidence's readings, into the field `name` of the doubts."""
    tables.doubts[name] = _map_readings(tables, values)


def _get_current_ends(tables: Tables) -> RecordArray:
    return np.asarray(tables.history["end"][2 * tables.current_start : 2 * tables.link_start : 2])


def _map_readings(tables: Tables, values: RecordArray) -> RecordArray:
    """Return `values`, which have the shape of the evidence's readings, for each row of the tables."""
    column = np.zeros((len(tables.rows) // 2, 2), values.dtype)
    own_count, first_current = tables.own_count, len(values) - len(tables.ends)
    column[:own_count] = values[:own_count]
    column[tables.injection_start : tables.current_start] = values[own_count:first_current]
    column[tables.current_start : tables.link_start] = values[first_current + _get_current_ends(tables)]
    return column.ravel()
