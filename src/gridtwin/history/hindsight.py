"""Tests a past state against the versions that were published before and after its time.

A live version may be wrong for a moment, and so may one estimate; a past state is stored for ever. A value that the
versions held for seconds is no such error, so each sigma must cover the versions on one side.
See journal/past-states.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, RecordArray
from gridtwin.estimation.parameters import MARGIN
from gridtwin.estimation.publication.confirmation import MIN_POWER_ERROR_MW, MIN_VOLTAGE_ERROR_PU
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import Position
from gridtwin.model.state import BUS_COLUMNS, Label, Reason, State, ValueFlag
from gridtwin.model.system import System

FLOW_SIGMAS = 6.0
"""Derived: noise does not explain a larger flow."""
MIN_RESIDUAL_SIGMAS = 0.01
"""Derived: one in a hundred values that other quantities check is nearer to its own reading, by chance."""
ANGLE_COLUMN = BUS_COLUMNS.index("angle_deg")
"""Angles are not compared, because those of an island turn."""
UNKNOWN_CELL = (np.nan, np.nan, Label.UNKNOWN, Reason.CONTRADICTED, 0)


@dataclass(frozen=True)
class Surroundings:
    """Whole versions, each list starting with the one that is nearest to the past time."""

    earlier: Sequence[State]
    later: Sequence[State]
    is_later_settled: bool
    """The later versions extend beyond the time for which a live error may last."""


def withhold_rows(table: RecordArray, rows: BoolArray | slice, reason: Reason = Reason.CONTRADICTED) -> None:
    """Make rows of a state's `breakers` or `energized` unknown."""
    name = "position" if "position" in (table.dtype.names or ()) else "value"
    table[name][rows], table["label"][rows], table["reason"][rows] = 0, Label.UNKNOWN, reason


def widen_unconfirmed_values(
    system: System,
    past: State,
    versions: Surroundings,
    is_exempt: BoolArray,
    is_obsolete: BoolArray,
    is_consistent: BoolArray,
    readings: FloatArray,
) -> None:
    """Change `past` in place.

    Args:
        is_exempt: The buses whose values rest on readings that the versions lacked. They are not tested.
        is_obsolete: The buses whose values precede a change. They must cover the versions on both sides.
        is_consistent: The buses around which `past` fits every reading. Values that several check are not tested.
        readings: The own reading, or NaN, of the first four columns of each bus and then of each branch.
    """
    if not versions.earlier and not versions.later:
        return
    end_buses = get_end_buses(system.grid)
    is_branch_exempt, is_branch_obsolete = (
        mask[end_buses[:, 0]] | mask[end_buses[:, 1]] for mask in (is_exempt, is_obsolete)
    )
    _withhold_positions(system, past, versions, is_branch_exempt)
    _withhold_energization(end_buses, past, versions, is_exempt)
    is_bus_cell = ~is_exempt[:, None] & (np.arange(len(BUS_COLUMNS)) != ANGLE_COLUMN)
    is_bus_cell &= ~(_find_checked_cells(past, versions, "buses", readings[: len(past.buses)]) & is_consistent[:, None])
    is_checked = _find_checked_cells(past, versions, "branches", readings[len(past.buses) :])
    is_checked = np.column_stack([is_checked, is_checked.all(axis=1)])  # The loading follows from the flows.
    is_branch_cell = ~is_branch_exempt[:, None] & ~(is_checked & is_consistent[end_buses].all(axis=1, keepdims=True))
    _widen_sigmas(past, versions, "buses", is_bus_cell, is_obsolete)
    _widen_sigmas(past, versions, "branches", is_branch_cell, is_branch_obsolete)


def cover_distant_effects(system: System, past: State, later: State, is_revised: BoolArray) -> None:
    """After a change, make the sigmas outside the buses with `is_revised` cover the next version, `later`.

    A change also moves distant values, by less than one reading shows but by more than their sigmas. A larger
    difference is that of a subsequent event.
    """
    is_branch_revised = np.asarray(is_revised[get_end_buses(system.grid)].all(axis=1))
    for table, other, is_kept, limits in (
        (past.buses, later.buses, ~is_revised, [MIN_VOLTAGE_ERROR_PU, 0, MIN_POWER_ERROR_MW, MIN_POWER_ERROR_MW]),
        (past.branches, later.branches, ~is_branch_revised, MIN_POWER_ERROR_MW),
    ):
        distances, sigmas = np.abs(table["value"] - other["value"]), table["sigma"]
        is_widened = is_kept[:, None] & (sigmas > 0) & (distances < limits)
        np.maximum(sigmas, distances / np.sqrt(MARGIN), out=sigmas, where=is_widened)


def _find_redundant_cells(cells: RecordArray) -> BoolArray:
    """Return the measured values whose reading others check."""
    return np.asarray((cells["label"] == Label.OBSERVED) & (cells["flags"] & ValueFlag.CRITICAL.value == 0))


def _find_checked_cells(past: State, versions: Surroundings, name: str, readings: FloatArray) -> BoolArray:
    """Return the values that several readings check, and whose own reading is no nearer to an adjacent version.

    A value partway through a step is not among them, because its reading may fuse sensors from both sides.
    """
    cells = getattr(past, name)[:, :4]
    is_checked = _find_redundant_cells(cells)
    # Sensors of one quantity share a gateway, and so its bursts of noise.
    is_checked &= ~(np.abs(readings - cells["value"]) < MIN_RESIDUAL_SIGMAS * cells["sigma"])
    changes = [
        getattr(item, name)["value"][:, :4] - cells["value"] for item in (*versions.earlier[:1], *versions.later[:1])
    ]
    residuals = readings - cells["value"]
    for change in changes:
        is_checked &= ~(np.abs(residuals - change) < np.abs(residuals))
    if len(changes) == 2:
        is_far = np.minimum(changes[0] ** 2, changes[1] ** 2) > MARGIN * cells["sigma"] ** 2
        is_checked &= ~(is_far & (changes[0] * changes[1] < 0))
    return np.asarray(is_checked)


def _find_refuted_reports(past: RecordArray, later: RecordArray) -> BoolArray:
    """Return the breakers whose position in `past` is that of a report which `later` has too, and finds in conflict."""
    is_same_report = later["last_report_position"] == past["position"]
    is_refuted = (later["reason"] == Reason.CONTRADICTED) | (later["flags"] & ValueFlag.CONFLICT.value != 0)
    return np.asarray(is_same_report & is_refuted & (later["position"] != past["position"]))


def _withhold_positions(system: System, past: State, versions: Surroundings, is_exempt: BoolArray) -> None:
    """A new position needs a measured flow or the next version for it, and no later one that doubts its report.

    An older position is withheld if all later versions refute its report, or if one does and no flow supports it.
    """
    breakers, branch_index = past.breakers, system.breakers.branch_index
    # Late readings exempt no position that contradicts its own report: one estimate can misplace a hidden opening.
    is_contradicting = breakers["flags"] & ValueFlag.CONFLICT.value != 0
    is_tested = (breakers["label"] != Label.UNKNOWN) & (~is_exempt[branch_index] | is_contradicting)
    is_new = is_tested.copy()
    if versions.earlier:
        is_new &= np.any([item.breakers["position"] != breakers["position"] for item in versions.earlier], axis=0)
    refutation_counts = sum(_find_refuted_reports(breakers, item.breakers) & is_tested for item in versions.later)
    rows = np.flatnonzero(is_new | (refutation_counts > 0))
    new, flows = breakers[rows], past.branches[branch_index[rows], :4]
    is_supporting = np.where(
        new["position"][:, None] == Position.OPEN,
        flows["reason"] == Reason.BREAKER_OPEN,
        np.abs(flows["value"]) > FLOW_SIGMAS * flows["sigma"],
    )
    is_confirmed = (is_supporting & (flows["label"] == Label.OBSERVED)).any(axis=1) & (new["label"] == Label.OBSERVED)
    is_withheld = is_new | (refutation_counts > 0)
    is_withheld[rows[is_confirmed]] = (is_new | (refutation_counts > 1))[rows[is_confirmed]]
    for index, version in enumerate(versions.later):
        other = version.breakers[rows]
        is_same = other["position"] == new["position"]
        is_confirmed |= is_same & (index == 0 and versions.is_later_settled)
        is_confirmed &= (
            is_same
            | (other["reason"] == Reason.NO_EVIDENCE)
            | (other["last_report_position"] != new["last_report_position"])
        )
    is_withheld[rows[is_confirmed & is_new[rows]]] = False
    withhold_rows(breakers, is_withheld)

    def has_opening(state: State, branches: RecordArray) -> BoolArray:
        return np.asarray((state.branches["reason"][branches] == Reason.BREAKER_OPEN).any(axis=1))

    # Flows can show an opening without its end. Like a position, that needs a version for it.
    branches = np.unique(branch_index[(breakers["label"] == Label.UNKNOWN) & ~is_exempt[branch_index]])
    is_shown = np.any([has_opening(item, branches) for item in (*versions.earlier, *versions.later)], axis=0)
    branches = np.union1d(branches[~is_shown], branch_index[is_withheld])
    branches = np.setdiff1d(branches, branch_index[breakers["position"] == Position.OPEN])
    past.branches[branches[has_opening(past, branches)]] = UNKNOWN_CELL


def _withhold_energization(end_buses: RecordArray, past: State, versions: Surroundings, is_exempt: BoolArray) -> None:
    def is_same(version: State) -> BoolArray:
        return np.asarray(
            (version.energized["label"] != Label.UNKNOWN) & (version.energized["value"] == past.energized["value"])
        )

    is_confirmed = past.energized["label"] == Label.OBSERVED
    for index, version in enumerate(versions.later):
        is_confirmed |= is_same(version) & (index == 0 and versions.is_later_settled)
        is_confirmed &= (version.energized["label"] != Label.UNKNOWN) | (
            version.energized["reason"] == Reason.NO_EVIDENCE
        )
        is_confirmed &= is_same(version) | (version.buses["reason"][:, 0] != Reason.SENSOR_REJECTED)
    if versions.earlier:
        is_confirmed |= np.all([is_same(version) for version in versions.earlier], axis=0)
    is_withheld = ~(is_confirmed | is_exempt) & (past.energized["label"] != Label.UNKNOWN)
    withhold_rows(past.energized, is_withheld)
    is_branch_withheld = is_withheld[end_buses[:, 0]] | is_withheld[end_buses[:, 1]]
    for table, rows in ((past.buses, np.flatnonzero(is_withheld)), (past.branches, np.flatnonzero(is_branch_withheld))):
        table[rows[(table["reason"][rows] == Reason.DE_ENERGIZED).any(axis=1)]] = UNKNOWN_CELL


def _widen_sigmas(past: State, versions: Surroundings, name: str, is_tested: BoolArray, is_obsolete: BoolArray) -> None:
    table = getattr(past, name)
    # Nearly every value is confirmed by the earlier versions, so the later ones are compared only with the rest.
    earlier = [_compute_covering_variances(table, getattr(version, name)) for version in versions.earlier]
    is_confirmed = np.logical_and.reduce([item <= table["sigma"] ** 2 for item in earlier]) & bool(earlier)
    cells = np.nonzero(is_tested & (table["label"] != Label.UNKNOWN) & (~is_confirmed | is_obsolete[:, None]))
    selected, earlier = table[cells], [item[cells] for item in earlier]
    later = [_compute_covering_variances(selected, getattr(version, name)[cells]) for version in versions.later]
    variances = np.full(len(selected), np.nan)
    for side in filter(None, (earlier, later if versions.is_later_settled else [])):
        variances = np.fmin(variances, np.maximum.reduce(side))
    # While the later versions are too few to confirm anything, a value that the earlier ones lacked is not lost.
    needs_all = np.where(np.isnan(variances), not versions.is_later_settled, is_obsolete[cells[0]])
    if len(later) > 1:
        # A subsequent outage refutes nothing. As for a position, the next version then confirms a redundant value.
        is_outage = getattr(versions.later[-1], name)["reason"][cells] == Reason.NO_EVIDENCE
        needs_all |= np.isnan(variances) & is_outage & np.isfinite(later[0]) & _find_redundant_cells(selected)
    variances[needs_all] = np.fmax.reduce([*earlier, *later])[needs_all]
    # An exact zero stands or falls with its position or energization.
    is_estimated = (selected["reason"] != Reason.DE_ENERGIZED) & (selected["reason"] != Reason.BREAKER_OPEN)
    selected["sigma"] = np.fmax(selected["sigma"], np.sqrt(variances) * is_estimated)
    selected[is_estimated & np.isnan(variances) & versions.is_later_settled] = UNKNOWN_CELL
    table[cells] = selected


def _compute_covering_variances(past: RecordArray, version: RecordArray) -> FloatArray:
    """Return the least variance with which each value covers that of `version`, or NaN where either is unknown.

    Only the excess of the version's variance counts, or the larger of two equally good ones would always prevail.
    """
    excess = np.maximum(version["sigma"] ** 2 - past["sigma"] ** 2, 0)
    return np.asarray((past["value"] - version["value"]) ** 2 / MARGIN + excess)
