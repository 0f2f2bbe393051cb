"""Joins a published version and a new estimate of a part of it into one state whose buses balance and ties agree.

The version rests on a series of frames and on finished searches, so it prevails wherever the two differ, unless the
estimate has adopted a newer reading there. They are joined only across branches on which they agree.
"""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.history.hindsight import ANGLE_COLUMN, UNKNOWN_CELL
from gridtwin.model.grid import get_end_buses
from gridtwin.model.state import Label, Reason, State, ValueFlag
from gridtwin.model.system import System

DIFFERENCE_SIGMAS = 3.0
"""Derived: two estimates from mostly the same readings differ by less than their sigmas."""
MAX_SIGMA_RATIO = 2.0
"""Fitted: a sigma that is this much wider than the version's has lost the support of some readings."""


def _label_components(end_buses: IndexArray, is_joining: BoolArray, bus_count: int) -> IndexArray:
    pairs = end_buses[is_joining].T
    graph = coo_array((np.ones(pairs.shape[1], np.bool_), tuple(pairs)), shape=(bus_count, bus_count))
    return np.asarray(connected_components(graph, directed=False)[1])


def align_angles(system: System, estimate: State, base: State) -> None:
    """Rotate each connected part of `estimate`, in place, to the angles of `base`."""
    angles, old = estimate.buses[:, ANGLE_COLUMN], base.buses[:, ANGLE_COLUMN]
    end_buses, is_known = get_end_buses(system.grid), angles["label"] != Label.UNKNOWN
    is_joining = is_known[end_buses].all(axis=1) & (estimate.branches["reason"][:, :4] != Reason.BREAKER_OPEN).all(
        axis=1
    )
    components = _label_components(end_buses, is_joining, len(angles))
    phasors = np.exp(1j * np.radians(old["value"] - angles["value"]))
    is_shared = np.isfinite(phasors)

    def compute_means(values: RecordArray) -> RecordArray:
        sums, counts = (np.bincount(components, np.where(is_shared, item, 0)) for item in (values, 1))
        return np.asarray((sums / np.where(counts > 0, counts, np.nan))[components])

    rotation = np.angle(compute_means(phasors.real) + 1j * compute_means(phasors.imag))
    scatter_deg = np.degrees(np.angle(phasors * np.exp(-1j * rotation)))
    angles["value"] = (angles["value"] + np.degrees(rotation) + 180) % 360 - 180
    angles["sigma"] = np.sqrt(
        np.fmax(old["sigma"] ** 2, angles["sigma"] ** 2 + compute_means(old["sigma"] ** 2))
        + compute_means(scatter_deg**2)
    )
    angles[is_known & np.isnan(rotation)] = (np.nan, np.nan, Label.UNKNOWN, Reason.NO_ANGLE_REFERENCE, 0)


def _compare_cells(new: RecordArray, old: RecordArray) -> tuple[BoolArray, RecordArray]:
    """Return, for each row, whether a value differs, and how many more values `new` than `old` knows well."""
    new_sigma, old_sigma = (np.nan_to_num(table["sigma"], nan=np.inf, posinf=np.inf) for table in (new, old))
    is_better, is_worse = MAX_SIGMA_RATIO * new_sigma < old_sigma, new_sigma > MAX_SIGMA_RATIO * old_sigma
    is_different = np.abs(new["value"] - old["value"]) > DIFFERENCE_SIGMAS * np.minimum(new_sigma, old_sigma)
    is_different |= is_worse | (np.isinf(old_sigma) & is_better)
    return np.asarray(is_different.any(axis=1)), is_better.sum(axis=1) - is_worse.sum(axis=1)


def _find_lost_rows(new: RecordArray, old: RecordArray) -> BoolArray:
    return np.asarray(((new["label"] == Label.UNKNOWN) & (old["label"] != Label.UNKNOWN)).any(axis=1))


def merge_states(
    system: System,
    estimate: State,
    base: State,
    is_obsolete: BoolArray,
    is_changed: BoolArray,
    is_newer: BoolArray,
    is_fixed: BoolArray,
) -> tuple[BoolArray, BoolArray]:
    """Put the rows of `base` into `estimate` where it prevails. Return the buses and branches that keep their estimate.

    Args:
        is_obsolete: The buses around which `base` is known to be out of date.
        is_changed: The buses with a change that later versions show. The estimate prevails unless it loses a value.
        is_newer: The buses at which the estimate uses a reading that `base` did not. It prevails unless it knows less.
        is_fixed: The buses at which `base` prevails in any case.
    """
    end_buses, is_zero_injection = get_end_buses(system.grid), system.grid.buses.is_zero_injection
    is_different, branch_gains = _compare_cells(estimate.branches[:, :4], base.branches[:, :4])
    is_different[system.breakers.branch_index[estimate.breakers["position"] != base.breakers["position"]]] = True
    breaker_gains = np.sign(estimate.breakers["position"]).astype(np.int8) - np.sign(base.breakers["position"])
    is_doubted = (base.breakers["label"] == Label.OBSERVED) & (estimate.breakers["label"] != Label.OBSERVED)
    is_doubted |= estimate.breakers["flags"] & ~base.breakers["flags"] & ValueFlag.CONFLICT.value != 0
    doubted_branches = system.breakers.branch_index[is_doubted]
    breaker_gains[is_doubted], is_different[doubted_branches] = -1, True
    branch_gains = branch_gains + np.bincount(system.breakers.branch_index, breaker_gains, len(branch_gains))
    is_bus_different, gains = _compare_cells(*(np.delete(s.buses, ANGLE_COLUMN, axis=1) for s in (estimate, base)))
    is_bus_different |= estimate.energized["value"] != base.energized["value"]
    is_bus_different[end_buses[is_different]] = True
    end_areas = np.searchsorted(system.partition.bus_start, end_buses, side="right")
    # A tie must fit the voltages at both ends, and a bus without injection cannot absorb a difference.
    is_rigid = (end_areas[:, 0] != end_areas[:, 1]) | is_zero_injection[end_buses].all(axis=1) | is_different
    is_at_fixed = is_fixed[end_buses].any(axis=1)
    is_joining = (is_rigid | is_bus_different[end_buses].all(axis=1)) & ~is_at_fixed
    components = _label_components(end_buses, is_joining, len(is_fixed))
    is_bus_different[end_buses[is_rigid & is_at_fixed]] = True
    branch_gains[is_rigid & is_at_fixed] = -2 * np.isfinite(base.branches["value"][is_rigid & is_at_fixed, :4]).sum(
        axis=1
    )
    gains = gains + np.bincount(end_buses.ravel(), branch_gains.repeat(2) / 2, len(gains))
    is_kept = (np.bincount(components, is_newer) > 0) & (np.bincount(components, gains) >= 0)
    is_lossy = _find_lost_rows(estimate.buses, base.buses)
    is_lossy[end_buses[_find_lost_rows(estimate.branches, base.branches)]] = True
    is_lossy[end_buses[doubted_branches]] = True
    is_kept |= (np.bincount(components, is_changed) > 0) & (np.bincount(components, is_lossy) == 0)
    is_kept |= (np.bincount(components, is_obsolete) > 0) | (np.bincount(components, is_bus_different) == 0)
    is_bus_kept = is_kept[components] & ~is_fixed
    is_end_kept = is_bus_kept[end_buses]
    is_branch_kept = np.where(is_zero_injection[end_buses[:, 1]], is_end_kept[:, 1], is_end_kept[:, 0])
    is_seam = is_end_kept[:, 0] != is_end_kept[:, 1]
    is_branch_kept |= is_seam & is_rigid

    changes = (estimate.branches["value"] - base.branches["value"])[:, :4].reshape(-1, 2, 2)
    changes *= (is_branch_kept[:, None].astype(np.int8) - is_end_kept)[..., None]
    changes[is_rigid | ~is_seam] = 0.0
    is_breaker_kept = is_branch_kept[system.breakers.branch_index]
    for name, mask in (
        ("buses", is_bus_kept),
        ("energized", is_bus_kept),
        ("branches", is_branch_kept),
        ("breakers", is_breaker_kept),
    ):
        new, old = getattr(estimate, name), getattr(base, name)
        # Where an estimate has failed, that is the reason for what `base` lacked.
        has_failed = (
            (old["label"] == Label.UNKNOWN) & (new["label"] == Label.UNKNOWN) & (new["reason"] == Reason.CONTRADICTED)
        )
        new[~mask] = old[~mask]
        new["reason"][has_failed] = Reason.CONTRADICTED
    estimate.branches[is_seam & is_rigid] = UNKNOWN_CELL
    injections = estimate.buses[:, 2:]
    for part in range(2):
        change = np.bincount(end_buses.ravel(), np.nan_to_num(changes[..., part]).ravel(), len(injections))
        injections["value"][:, part] += change
        injections["sigma"][:, part] = np.hypot(injections["sigma"][:, part], change / 2)
    return is_bus_kept, is_branch_kept
