"""A rejected test of a past state: each sigma covers only the nearest of three versions. See journal/past-states.md."""

import math
from collections.abc import Sequence

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray, RecordArray
from gridtwin.estimation.parameters import MARGIN
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import BUS_COLUMNS, Label, Reason, State
from gridtwin.model.system import System

COMPARISON_OFFSETS_US = (-1_200_000, 1_200_000, 5_500_000)
"""Derived: an error at the past time is in neither of the first two, because it lasts under 1 s. By the last, a reading
that was late has arrived, or its predecessor has expired."""
AGREEMENT_SIGMAS = 4.0
"""Derived: noise exceeds this for one of 16,000 values."""
MIN_SIGMA_SHARE = 0.5
"""Fitted: a version confirms a value to this share of its own sigma, which also holds noise that has averaged out."""
ANGLE_COLUMN = BUS_COLUMNS.index("angle_deg")
"""Angles are not compared, because those of an island turn."""
REASONS_WITHOUT_READING = (Reason.NO_FRAME, Reason.DETERMINED, Reason.UNOBSERVABLE, Reason.NO_EVIDENCE)
_LACKS_READING = np.isin(np.arange(256), REASONS_WITHOUT_READING)


def is_surrounded(time_us: int, as_of_times_us: Sequence[int]) -> bool:
    """Return whether the versions that were current at COMPARISON_OFFSETS_US are near `time_us`, on both its sides."""
    before_us, after_us, _ = as_of_times_us
    return time_us - MAX_READING_AGE_US <= before_us < time_us and after_us > time_us + COMPARISON_OFFSETS_US[1] // 2


def widen_unconfirmed_values(system: System, past: State, versions: Sequence[State]) -> None:
    """Change `past` in place. `versions` are whole states, in the order of COMPARISON_OFFSETS_US."""
    partition, is_comparable = system.partition, _find_comparable_areas(system, past, versions)
    is_bus, is_branch, is_breaker = (
        is_comparable.repeat(np.diff(start))
        for start in (partition.bus_start, partition.branch_start, partition.breaker_start)
    )
    is_bus_cell = is_bus[:, None] & (np.arange(len(BUS_COLUMNS)) != ANGLE_COLUMN)
    _widen_sigmas(past.buses, [version.buses for version in versions], is_bus_cell)
    _widen_sigmas(past.branches, [version.branches for version in versions], is_branch[:, None])
    _withhold_states(past.energized, [version.energized for version in versions], "value", is_bus)
    _withhold_states(past.breakers, [version.breakers for version in versions], "position", is_breaker)


def _find_comparable_areas(system: System, past: State, versions: Sequence[State]) -> BoolArray:
    """Leave out the areas in which `past` has evidence that no version had, and their neighbours."""
    partition = system.partition
    bus_area = np.arange(partition.area_count).repeat(np.diff(partition.bus_start))
    end_area = bus_area[get_end_buses(system.grid)]
    has_evidence = np.zeros(partition.area_count, bool)
    for name, row_area in (("buses", bus_area), ("branches", end_area[:, 0])):
        is_new = getattr(past, name)["label"] == Label.OBSERVED
        for version in versions:
            is_new &= _LACKS_READING[getattr(version, name)["reason"]]
        has_evidence[row_area[is_new.any(axis=1)]] = True
    # A position may have been reported too briefly to be in any of the versions.
    name = "last_report_position"
    is_brief = np.all([past.breakers[name] != version.breakers[name] for version in versions], axis=0)
    has_evidence[end_area[system.breakers.branch_index[is_brief]]] = True
    has_evidence[end_area[has_evidence[end_area].any(axis=1)]] = True
    return ~has_evidence


def _widen_sigmas(past: RecordArray, versions: Sequence[RecordArray], is_comparable: BoolArray) -> None:
    """Each version is a rival explanation, and a sigma must cover the nearest, as in the estimator."""
    # Nearly every value is confirmed by the first version, so the others are compared only with the rest.
    cells = np.nonzero(is_comparable & ~(_compute_covering_sigmas(past, versions[0]) <= past["sigma"]))
    selected, rivals = past[cells], [version[cells] for version in versions]
    covering_sigma = np.fmin.reduce([_compute_covering_sigmas(selected, rival) for rival in rivals], initial=np.inf)
    is_exact = np.isin(selected["reason"], (Reason.DE_ENERGIZED, Reason.BREAKER_OPEN))
    is_unconfirmed = covering_sigma > selected["sigma"]
    is_unconfirmed &= ~is_exact | np.all([rival["value"] != selected["value"] for rival in rivals], axis=0)
    selected["sigma"][is_unconfirmed] = covering_sigma[is_unconfirmed]
    is_withheld = is_unconfirmed & (is_exact | np.isinf(covering_sigma))
    selected[is_withheld] = (np.nan, np.nan, Label.UNKNOWN, Reason.CONTRADICTED, 0)
    past[cells] = selected


def _compute_covering_sigmas(past: RecordArray, version: RecordArray) -> FloatArray:
    """Return the least sigma with which `version` confirms each value, or NaN where either is unknown."""
    distance, sigma = np.abs(past["value"] - version["value"]), version["sigma"]
    distance *= distance**2 > AGREEMENT_SIGMAS**2 * (past["sigma"] ** 2 + sigma**2)
    return np.asarray(np.maximum(distance / math.sqrt(MARGIN), MIN_SIGMA_SHARE * sigma))


def _withhold_states(past: RecordArray, versions: Sequence[RecordArray], name: str, is_comparable: BoolArray) -> None:
    is_unconfirmed = is_comparable & (past["label"] != Label.UNKNOWN)
    for version in versions:
        is_unconfirmed &= (version["label"] == Label.UNKNOWN) | (version[name] != past[name])
    past[name][is_unconfirmed], past["label"][is_unconfirmed] = 0, Label.UNKNOWN
    past["reason"][is_unconfirmed] = Reason.CONTRADICTED
