"""Finds the branches that may have tripped unreported, since only their own equations determine their flows.

Such a flow is invented, and so are the injections that feed it. They step, and depart from their schedules, by as much.
"""

from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, Int64Array, RecordArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.equations import OPEN_BRANCH
from gridtwin.estimation.explanations.protection import bound_errors, find_near_branches, measure_departures
from gridtwin.estimation.explanations.reductions import (
    match_values,
    reduce_all,
    reduce_any,
)
from gridtwin.estimation.explanations.region import Region
from gridtwin.estimation.explanations.score import Analysis
from gridtwin.estimation.explanations.search import Search
from gridtwin.estimation.measurements.inferred_injections import BASELINE, REFERENCE, SAMPLE_DTYPE, record_injections
from gridtwin.estimation.network.layout import OPEN, Tables
from gridtwin.model.frame import NO_AGE_US

_NEVER_US = np.iinfo(np.int64).max
_NO_BUSES = np.zeros(0, np.int64)
SUSPICION_TIMEOUT_US = 3 * parameters.STEP_MEMORY_US
"""A refuted suspicion outlasts the baselines from before the refutation, which would hide a second opening."""


def _is_departure_explained(search: Search, closed: Analysis, branch: int) -> bool:
    """Return whether the injections fit their schedules better if `branch` is open. Its flow may just move instead."""
    models = closed.assumptions.models.copy()
    models[branch] = OPEN_BRANCH
    assumptions = replace(closed.assumptions, models=models)
    opened = search.scorer.analyze(assumptions, search.scorer.solve(assumptions, closed.fit.point))
    departures, variances = measure_departures(search, closed)
    gains = (departures**2 - measure_departures(search, opened)[0] ** 2)[departures != 0] / variances[departures != 0]
    return bool(not opened.fit.is_converged or gains.sum() > parameters.RIVAL_SIGMAS**2 / 2)


def _has_late_opening(search: Search, hop_counts: ByteArray, ages_us: Int64Array) -> BoolArray:
    """Return which verdicts of `ages_us` lie between the two status scans of an opening within their `hop_counts`."""
    ends, end_bus = search.scorer.evidence.ends, search.scorer.region.layout.end_bus
    opened = np.flatnonzero((ends["report"] == OPEN) & (ends["change_age_us"] < NO_AGE_US))
    is_between = (ends["change_age_us"][opened] < ages_us[:, None]) & (ages_us[:, None] < ends["closed_age_us"][opened])
    return np.asarray((is_between & (hop_counts[:, end_bus[opened]] <= parameters.CLUSTER_HOP_COUNT)).any(axis=1))


class HiddenOpeningDetector:
    """Remembers an area's earlier injections, and the buses of the branches whose opening a step has suggested."""

    def __init__(self, is_monitored: BoolArray) -> None:
        """`is_monitored` marks the area's buses whose injections could hide an opening while every sensor works."""
        self._is_monitored = is_monitored
        self._samples = np.zeros((len(is_monitored), REFERENCE + 1), SAMPLE_DTYPE)
        self._expiry_times_us = np.zeros(len(is_monitored), np.int64)
        self._change_times_us = np.zeros(len(is_monitored), np.int64)
        """Of the latest change of a monitored injection at or beside each bus; 0 once a search has tested it."""
        self._has_times = False
        """Whether either of those may have an item above 0."""
        self._doubted_branches: Int64Array = np.zeros(0, np.int64)
        """Those of the latest search, as indices in the system."""
        self._invented_since_us: dict[int, int] = {}
        """For those whose flow matched the injections' departures from their schedules: since which as-of time."""

    def list_suspected_buses(self, as_of_us: int) -> Int64Array:
        """The result includes the buses that await a search, since another worker would not see their steps."""
        if not self._has_times:
            return _NO_BUSES
        self._has_times = bool(self._expiry_times_us.any() or self._change_times_us.any())
        return ((self._expiry_times_us > as_of_us) | (self._change_times_us > 0)).nonzero()[0]

    def add_suspected_buses(self, buses: Int64Array) -> None:
        self._expiry_times_us[buses], self._has_times = _NEVER_US, True

    def load_injections(self, cells: RecordArray, base_mva: float, as_of_us: int) -> None:
        """Continue from the published active injections `cells`."""
        self._samples["power"] = cells["value"][:, None] / base_mva
        self._samples["variance"] = (cells["sigma"][:, None] / base_mva) ** 2
        self._samples["time_us"] = np.isfinite(cells["value"])[:, None] * as_of_us

    def record_injections(self, tables: Tables, as_of_us: int) -> bool:
        """Call this after a solve. Return whether a search must test for an opening, which leaves no residual."""
        if not record_injections(tables, self._samples, self._is_monitored, as_of_us):
            return False
        buses = np.flatnonzero(self._is_monitored & (self._samples["time_us"][:, REFERENCE] == as_of_us))
        neighbours = tables.ends["bus"][tables.ends["is_own"] & np.isin(tables.ends["far_bus"], buses)]
        self._change_times_us[buses] = self._change_times_us[neighbours] = as_of_us
        self._has_times = True
        return True

    def find_openings(self, search: Search, as_of_us: int, is_near: BoolArray) -> Int64Array:
        """Return the region's branches whose statuses are in doubt.

        At the buses with `is_near`, it suffices that the flow is too uncertain to confirm its breakers.
        """
        region, analysis = search.scorer.region, search.get_analysis(search.best)
        branches = region.ends[: 2 * region.branch_count : 2] // 2
        is_doubted, is_suspected = match_values(branches, self._doubted_branches), self._find_suspects(region, as_of_us)
        if analysis is None:
            is_doubted |= is_suspected
        elif search.scorer.evidence.readings["step_size"].any() or (is_doubted | is_suspected).any():
            is_doubted, is_suspected = self._test_branches(
                search, analysis, as_of_us, is_near, is_doubted, is_suspected
            )
            buses = region.layout.end_bus[np.flatnonzero(is_suspected.repeat(2))].astype(np.int64)
            np.minimum(self._expiry_times_us, as_of_us + SUSPICION_TIMEOUT_US, out=self._expiry_times_us)
            self.add_suspected_buses(buses[buses < len(self._samples)])
        self._change_times_us[self._change_times_us <= as_of_us] = 0
        self._doubted_branches = branches[is_doubted]
        return np.flatnonzero(is_doubted)

    def _find_suspects(self, region: Region, as_of_us: int) -> BoolArray:
        """Return the branches whose buses in the area are all suspected."""
        buses = region.layout.end_bus[: 2 * region.branch_count].reshape(-1, 2)
        is_suspected = match_values(buses, self.list_suspected_buses(as_of_us))
        return np.asarray(reduce_any(is_suspected) & reduce_all(is_suspected | (buses >= len(self._samples))))

    def _test_branches(
        self,
        search: Search,
        analysis: Analysis,
        as_of_us: int,
        is_near: BoolArray,
        was_doubted: BoolArray,
        was_suspected: BoolArray,
    ) -> tuple[BoolArray, BoolArray]:
        """Return the branches that are doubted now, and those whose suggested opening no estimate has refuted."""
        region, readings = search.scorer.region, search.scorer.evidence.readings
        links, count = slice(region.layout.link_start, region.layout.balance_start), region.branch_count
        weights, flows = analysis.weights[links], analysis.fit.point[region.bus_count :][: 2 * count : 2, 0]
        bounds = bound_errors(weights, weights * analysis.residuals[links], analysis.variances[links])
        is_read = reduce_any(analysis.weights[2 * region.bus_count :][: 2 * count, 0].reshape(-1, 2) > 0)
        is_unchecked = reduce_all((bounds**2 > analysis.sensitivities[links]) & (weights > 0)) & ~is_read
        is_doubted, is_suspected = np.zeros(count, np.bool_), was_suspected & ~reduce_all(weights > 0)
        if len(branches := np.flatnonzero(is_unchecked)) == 0:
            return is_doubted, is_suspected

        hop_counts = region.hop_counts[region.layout.end_bus[2 * branches[:, None] + np.arange(2)]]
        elements, parts = np.divmod(np.flatnonzero(readings["step_size"] > 0), 2)
        step_hop_counts = np.minimum(hop_counts[:, 0], hop_counts[:, 1])[:, region.element_bus[elements]]
        step_ages_us = np.where(
            step_hop_counts <= parameters.HIDDEN_HOP_COUNT, readings["step_age_us"][elements, parts], -1
        ).max(axis=1, initial=-1)
        departures, variances = measure_departures(search, analysis)
        buses = np.flatnonzero(departures)
        departures, limits = departures[buses], parameters.RIVAL_SIGMAS * np.sqrt(variances[buses])
        excess = flows[branches, None, None] * np.array([[-1], [1]])
        is_matching = (np.abs(departures - excess) < np.abs(excess) / 2 + limits) & (hop_counts[:, :, buses] <= 1)
        is_new = self._find_changed_injections(region, analysis, buses, excess, np.int64(as_of_us) - step_ages_us)
        is_matching &= is_new | was_suspected[branches, None, None]
        is_evident = is_matching & (departures * np.sign(excess) > np.maximum(limits, np.abs(excess) / 2))
        is_possible = reduce_all(is_matching.any(axis=2))
        is_invented = is_possible & is_evident.any(axis=(1, 2))
        is_invented &= (step_ages_us >= 0) | (was_doubted | was_suspected)[branches]
        is_invented[is_invented] = [_is_departure_explained(search, analysis, item) for item in branches[is_invented]]

        flow_variances = analysis.variances[2 * (region.bus_count + branches), 0]
        noise_variances = (search.scorer.tolerances[branches] / parameters.EQUATION_TOLERANCE_RATIO) ** 2
        is_unconfirmed = flows[branches] ** 2 < parameters.SENSOR_COST * flow_variances
        is_unconfirmed &= flow_variances > parameters.SENSOR_COST * noise_variances
        # So uncertain a flow refutes no opening that the injections have shown.
        system_branches = region.ends[2 * branches] // 2
        times_us = np.array([self._invented_since_us.get(item, as_of_us) for item in system_branches.tolist()])
        was_invented = was_doubted[branches] & match_values(system_branches, [*self._invented_since_us])
        was_invented &= ~_has_late_opening(search, hop_counts.min(axis=1), as_of_us - times_us)
        is_invented |= is_unconfirmed & is_possible & was_invented
        times_us = np.where(was_invented, times_us, as_of_us)[is_invented]
        self._invented_since_us = dict(zip(system_branches[is_invented].tolist(), times_us.tolist(), strict=True))
        is_unconfirmed &= find_near_branches(search, is_near)[branches]
        is_unconfirmed &= (step_hop_counts <= parameters.CLUSTER_HOP_COUNT).any(axis=1) | was_doubted[branches]
        is_doubted[branches] = is_invented | is_unconfirmed
        is_suspected[branches] = is_invented | (is_possible & was_suspected[branches])
        return is_doubted, is_suspected

    def _find_changed_injections(
        self, region: Region, analysis: Analysis, buses: Int64Array, excess: FloatArray, step_times_us: Int64Array
    ) -> BoolArray:
        """Return, by branch, side and each of `buses`, whether the injection may have lost `excess` with the steps.

        Only a baseline from before `step_times_us` can refute that, and other areas' buses have none.
        """
        baselines, injections = self._samples[:, BASELINE].take(buses, mode="clip"), region.bus_count + buses
        baselines["time_us"][buses >= len(self._samples)] = 0
        powers = analysis.assumptions.measured[injections, 0] - analysis.residuals[injections, 0]
        limits = parameters.RIVAL_SIGMAS * np.sqrt(baselines["variance"] + analysis.variances[injections, 0])
        is_constant = (baselines["power"] - powers) * np.sign(excess) + limits < np.abs(excess) / 2
        is_earlier = (baselines["time_us"] > 0) & (baselines["time_us"] < step_times_us[:, None, None])
        return np.asarray(~(is_constant & is_earlier))
