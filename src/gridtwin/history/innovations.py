"""Finds the readings of a past time that a published version does not reflect, and the buses to estimate again."""

from collections.abc import Mapping, Sequence

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.estimation.parameters import STEP_SIGMAS
from gridtwin.history import comparison
from gridtwin.history.hindsight import UNKNOWN_CELL, Surroundings, withhold_rows
from gridtwin.model.frame import NO_AGE_US, Evidence, Frame, QuantityFlag, RejectionReason
from gridtwin.model.gateways import DELIVERY_ALLOWANCE_US
from gridtwin.model.grid import get_end_buses
from gridtwin.model.sensors import ELEMENT_TYPES, MAX_READING_AGE_US, SETTING_KINDS, SensorKind
from gridtwin.model.state import (
    BRANCH_COLUMNS,
    Label,
    Reason,
    SettingKind,
    State,
    ValueFlag,
    concatenate_records,
    concatenate_states,
)
from gridtwin.model.system import System
from gridtwin.model.tables import find_rows, select_rows
from gridtwin.model.validation import find_element_buses

HALO_HOP_COUNT = 5
"""Fitted: an estimate of the buses within this many branches agrees with the whole grid's well inside its edge."""
MAX_OPTIONAL_COST = 3_000
AREA_COST = 60
"""Fitted: in buses. An estimate of that size takes about 0.2 core-seconds."""
MAX_EXCERPT_SHARE = 0.4
"""Fitted: a larger excerpt takes longer to build than the whole grid's estimator, which is kept, takes to run."""
CHANGE_SIGMAS = 6.0
"""Derived: a reading that is further from a value contradicts it."""
CONFIRMATION_SIGMAS = 2.0
"""Fitted: a later version within this of a reading shows the same change."""
RANK_STEP = 1e9
"""Exceeds every score, so that operations rank before changes, and changes before possible outliers."""

_LACKS_READING = np.isin(np.arange(256), (Reason.NO_FRAME, Reason.UNOBSERVABLE, Reason.NO_EVIDENCE))
_ESTIMATOR_REJECTIONS = RejectionReason.RESIDUAL, RejectionReason.REVERSED, RejectionReason.MISSCALED
_IS_USABLE = np.isin(np.arange(256), (Evidence.FRESH, Evidence.OVERRIDE))


def dilate_maxima(end_buses: IndexArray, values: RecordArray, hop_count: int) -> RecordArray:
    """Return, for each bus, the largest of `values` within `hop_count` branches."""
    for _ in range(hop_count):
        ends, values = end_buses[values[end_buses[:, 0]] != values[end_buses[:, 1]]], values.copy()
        np.maximum.at(values, ends.ravel(), values[ends[:, ::-1]].ravel())
    return values


class Innovations:
    """Compares the frames of all areas with `base`, the last version before their time."""

    def __init__(self, system: System, frames: Mapping[int, Frame], base: State) -> None:
        self._system, self._base, self._end_buses = system, base, get_end_buses(system.grid)
        self._breaker_bus = self._end_buses[system.breakers.branch_index, system.breakers.side]
        ordered = [frames[area] for area in range(system.partition.area_count)]
        self._frames = frames
        self.quantities = quantities = concatenate_records([frame.quantities for frame in ordered])
        self.reports = new = concatenate_records([frame.breakers for frame in ordered])
        self._is_behind = self._find_lagging_buses(np.concatenate([frame.gateway_age_us for frame in ordered]))
        # The version withheld these buses although it had the same readings.
        is_silent = self._is_behind & (base.energized["reason"] == Reason.NO_EVIDENCE)
        readings = comparison.list_unfitted_readings(system, quantities, base)
        cells, has_value = readings.get_cells(base), np.isfinite(readings.value)
        is_listed = np.where(has_value, cells["reason"] != Reason.SENSOR_REJECTED, cells["label"] == Label.OBSERVED)
        sensors = base.rejections["sensor_index"][np.isin(base.rejections["reason"], _ESTIMATOR_REJECTIONS)]
        rejected = system.sensor_target_index[sensors[system.sensors.kind[sensors] != SensorKind.BREAKER]]
        is_listed = np.where(readings.mva_per_ka > 0, ~np.isin(readings.quantity, rejected), is_listed)
        readings, has_value = select_rows(readings, is_listed), has_value[is_listed]
        self._readings = select_rows(readings, has_value & ~is_silent[readings.bus])
        """The readings that `base` has neither fitted nor rejected."""
        self._is_seen, self._is_unseen = np.zeros((2, len(self._readings.bus)), np.bool_)
        """Whether `base` had each of them, or lacked it. Neither holds until its area is compared."""
        self.is_overdue = np.zeros(len(base.buses), np.bool_)
        """The compared buses whose evidence differs, and of which `base` lacked a source as in an outage."""
        self._lost = select_rows(readings, ~has_value)
        """The readings that `base` has observed, and that have expired or are no longer trusted."""

        old, is_override = base.breakers, new["evidence"] == Evidence.OVERRIDE
        self._is_operated = new["sensor_position"] != old["last_report_position"]
        self._is_operated |= is_override != (old["evidence"] == Evidence.OVERRIDE)
        self._is_operated |= is_override & (new["position"] != old["position"]) & (old["reason"] == Reason.OVERRIDE)
        self._is_report_lost = ~_IS_USABLE[new["evidence"]] & (old["label"] == Label.OBSERVED)
        self._is_report_new = (
            _IS_USABLE[new["evidence"]] & _LACKS_READING[old["reason"]] & ~is_silent[self._breaker_bus]
        )
        self.is_certain = self._mark_buses(self._breaker_bus[self._is_operated])
        """The buses whose evidence has changed in a way that noise cannot cause."""
        self.is_certain[self._find_moved_settings(quantities)] = True
        self.is_certain[self._lost.bus[~self._is_behind[self._lost.bus]]] = True

    def _mark_buses(self, buses: RecordArray) -> BoolArray:
        return np.bincount(buses, minlength=len(self._base.buses)) > 0

    def _find_lagging_buses(self, gateway_age_us: RecordArray) -> BoolArray:
        """Return the buses whose gateway has still not reported up to the frames' time."""
        gateways = np.flatnonzero(gateway_age_us > DELIVERY_ALLOWANCE_US).astype(np.int32)
        return self._mark_buses(comparison.find_gateway_buses(self._system, gateways))

    def add_base_frames(self, base_frames: Mapping[int, Frame], elapsed_us: int) -> None:
        """`base_frames` are those of some areas at the frames' time, from the entries inside the cuts of `base`."""
        is_seen, is_unseen, buses = comparison.compare_frames(self._system, self._frames, base_frames, elapsed_us)
        self._is_seen, self._is_unseen = is_seen[self._readings.quantity], is_unseen[self._readings.quantity]
        self.is_overdue = self._mark_buses(buses) & (self._compute_priorities() > 0)

    def _find_moved_settings(self, quantities: RecordArray) -> IndexArray:
        """Return the buses of the taps, shunts and generators whose reported position is not that of `base`."""
        table, settings, first_kind = self._system.quantities, self._base.settings, min(SETTING_KINDS)
        rows = np.flatnonzero((table.kind >= first_kind) & np.isfinite(quantities["value"]))
        kind, element = table.kind[rows], table.element_index[rows]
        keys = settings["element_index"] * len(SettingKind) + settings["kind"]
        source, is_same = find_rows(keys, element * len(SettingKind) + kind - first_kind)
        is_same[is_same] = settings["reported_value"][source[is_same]] == np.rint(quantities["value"][rows[is_same]])
        return find_element_buses(self._system.grid, ELEMENT_TYPES[kind[~is_same]], element[~is_same])

    def advance_base(self, elapsed_us: int) -> State:
        """Return a copy of `base` with the breakers' newest reports, and without the values whose evidence is void."""
        state, reports = concatenate_states([self._base]), self.reports
        breakers, is_void = state.breakers, self._is_operated | self._is_report_lost
        withhold_rows(breakers, is_void, Reason.NO_EVIDENCE)
        breakers["flags"][is_void], breakers["evidence_age_us"][is_void] = 0, NO_AGE_US
        age_us = np.minimum(breakers["evidence_age_us"].astype(np.int64) + elapsed_us, NO_AGE_US)
        breakers["evidence_age_us"] = np.where(breakers["label"] == Label.OBSERVED, reports["evidence_age_us"], age_us)
        breakers["last_report_time_us"], breakers["evidence"] = reports["last_report_time_us"], reports["evidence"]
        state.energized["evidence_age_us"][state.energized["flags"] != 0] += elapsed_us
        breakers["last_report_position"] = reports["sensor_position"]
        state.branches[self._system.breakers.branch_index[self._is_operated]] = UNKNOWN_CELL
        is_on_bus, lost_cell = (
            self._lost.cell < state.buses.size,
            (np.nan, np.nan, Label.UNKNOWN, Reason.NO_EVIDENCE, 0),
        )
        rows, columns = np.divmod(self._lost.cell[~is_on_bus] - state.buses.size, len(BRANCH_COLUMNS))
        state.buses.ravel()[self._lost.cell[is_on_bus]] = state.branches[rows, columns] = lost_cell
        state.branches[rows, BRANCH_COLUMNS.index("loading_percent")] = lost_cell
        return state

    def find_reporting_buses(self) -> BoolArray:
        """Return the buses with a reading or a report that `base` does not reflect."""
        return self.is_certain | self._mark_buses(np.r_[self._readings.bus, self._breaker_bus[self._is_report_new]])

    def find_unseen_buses(self, versions: Surroundings) -> BoolArray:
        """Return the buses whose gateway `base` and an adjacent version lacked, or with a position that none had."""

        def find_unheard_buses(version: State) -> BoolArray:
            is_found = self._mark_buses(self._readings.bus[_LACKS_READING[self._readings.get_cells(version)["reason"]]])
            is_found[self._breaker_bus[self._is_report_new]] = True
            is_heard = ~_LACKS_READING[version.breakers["reason"]] | self._is_behind[self._breaker_bus]
            is_heard &= _IS_USABLE[version.breakers["evidence"]]
            is_found[self._breaker_bus[is_heard]] = False
            return is_found

        is_found, is_brief = find_unheard_buses(self._base), self._is_operated & bool(versions.later)
        if adjacent := [*versions.earlier[:1], *versions.later[:1]]:
            is_found &= np.any([find_unheard_buses(version) for version in adjacent], axis=0)
        # A silent gateway's switches expire before its other readings, which `base` then had and could not use.
        is_found &= ~(self._is_behind & (self._base.energized["reason"] == Reason.TOPOLOGY_UNKNOWN))
        for version in versions.later:
            is_brief &= self.reports["sensor_position"] != version.breakers["last_report_position"]
        return is_found | self._mark_buses(self._breaker_bus[is_brief])

    def find_changed_buses(self, later_versions: Sequence[State]) -> BoolArray:
        """Return the buses at which `base` is obsolete. `later_versions` tell a change from an outlier."""
        return self.is_certain | self._mark_buses(self._readings.bus[self._find_changed_readings(later_versions)])

    def _find_changed_readings(self, later_versions: Sequence[State]) -> BoolArray:
        scores = [self._readings.compute_scores(version) for version in later_versions]
        is_confirmed = np.fmin.reduce(scores, initial=np.inf) < CONFIRMATION_SIGMAS
        return np.asarray((self._readings.compute_scores(self._base) > CHANGE_SIGMAS) & is_confirmed)

    def _find_contradicting_readings(self, state: State, later_versions: Sequence[State]) -> BoolArray:
        """Return those that contradict `state`, and that no version has accounted for."""
        is_contradicting = (self._readings.compute_scores(state) > CHANGE_SIGMAS) & ~self._is_seen
        return np.asarray(is_contradicting & ~self._find_changed_readings(later_versions))

    def find_late_buses(self, later_versions: Sequence[State]) -> BoolArray:
        """Return the buses at which `base` lacked evidence that matters, and that no later version shows."""
        is_late = self._find_contradicting_readings(self._base, later_versions) & self._is_unseen
        return self._mark_buses(self._readings.bus[is_late]) | self.is_overdue

    def _find_adopted_readings(self, estimate: State) -> BoolArray:
        is_used = (self._readings.get_cells(estimate)["label"] == Label.OBSERVED) | (self._readings.mva_per_ka > 0)
        return np.asarray(is_used & (self._readings.compute_scores(estimate) <= STEP_SIGMAS))

    def find_revised_buses(self, estimate: State) -> BoolArray:
        """Return the buses at which `estimate` rests on other evidence than `base`."""
        adopted_buses = self._readings.bus[self._find_adopted_readings(estimate)]
        breaker_buses = self._breaker_bus[self._is_report_new | self._is_report_lost]
        return self._mark_buses(np.r_[adopted_buses, self._lost.bus, breaker_buses])

    def find_refuted_buses(self, estimate: State, later_versions: Sequence[State]) -> BoolArray:
        """Return the buses at which `estimate` fits a reading that contradicts `base`, though no version shows it."""
        is_contradicting = self._find_contradicting_readings(self._base, later_versions)
        return self._mark_buses(self._readings.bus[is_contradicting & self._find_adopted_readings(estimate)])

    def find_contradicted_buses(self, state: State, later_versions: Sequence[State]) -> BoolArray:
        is_disputed = comparison.has_flag(self.quantities[self._lost.quantity], QuantityFlag.DISPUTED)
        is_contradicting = self._find_contradicting_readings(state, later_versions)
        return self._mark_buses(np.r_[self._readings.bus[is_contradicting], self._lost.bus[is_disputed]])

    def find_unconfirmed_buses(self, state: State) -> BoolArray:
        """Return the buses with a reading that `state` does not fit, or that is too old to confirm a recent value."""
        quantities = self.quantities
        unfitted = comparison.list_unfitted_readings(self._system, quantities, state)
        is_old = np.isfinite(quantities["value"]) & (quantities["oldest_age_us"] > MAX_READING_AGE_US)
        old_buses = comparison.find_quantity_buses(self._system, np.flatnonzero(is_old).astype(np.int32))
        is_rejected = state.breakers["flags"] & (ValueFlag.CONFLICT | ValueFlag.OVERRIDE).value != 0
        return self._is_behind | self._mark_buses(np.r_[unfitted.bus, old_buses, self._breaker_bus[is_rejected]])

    @property
    def is_grid_small(self) -> bool:
        return len(self._base.buses) + AREA_COST * self._system.partition.area_count <= MAX_OPTIONAL_COST

    def find_candidate_buses(self) -> BoolArray:
        """Return the buses whose evidence may differ from that of `base` by more than noise."""
        return (self._compute_priorities() > 0) | self.is_grid_small

    def _compute_priorities(self) -> RecordArray:
        readings, priorities = self._readings, np.zeros(len(self._base.buses))
        scores = np.nan_to_num(readings.compute_scores(self._base)) * ~self._is_seen
        scores += _LACKS_READING[readings.get_cells(self._base)["reason"]] * CHANGE_SIGMAS
        priorities[np.r_[self._lost.bus, self._breaker_bus[self._is_report_new | self._is_report_lost]]] = CHANGE_SIGMAS
        np.maximum.at(priorities, readings.bus, np.minimum(scores, RANK_STEP / 2) * (scores >= CHANGE_SIGMAS))
        return np.asarray(priorities + RANK_STEP * self.is_certain)

    def select_buses(self, is_required: BoolArray, is_changed: BoolArray) -> BoolArray:
        """Return the surroundings of `is_required` and, within MAX_OPTIONAL_COST, of the largest other innovations."""
        if self.is_grid_small:
            return np.ones(len(is_required), np.bool_)
        partition, priorities = self._system.partition, self._compute_priorities() + RANK_STEP * is_changed
        ranks, candidates = np.zeros(len(priorities), np.int32), np.flatnonzero(priorities)
        ranks[candidates[np.argsort(priorities[candidates], kind="stable")]] = 1 + np.arange(len(candidates))
        ranks[is_required] = top_rank = len(candidates) + 1
        ranks = dilate_maxima(self._end_buses, ranks, HALO_HOP_COUNT)
        costs = np.bincount(ranks, minlength=top_rank + 1)
        area_ranks = np.zeros(partition.area_count, np.int32)
        np.maximum.at(area_ranks, np.arange(len(area_ranks)).repeat(np.diff(partition.bus_start)), ranks)
        costs += AREA_COST * np.bincount(area_ranks, minlength=top_rank + 1)
        affordable_count = np.count_nonzero(np.cumsum(costs[top_rank - 1 : 0 : -1]) <= MAX_OPTIONAL_COST)
        is_selected: BoolArray = ranks >= top_rank - affordable_count
        return is_selected | bool(is_selected.mean() > MAX_EXCERPT_SHARE)
