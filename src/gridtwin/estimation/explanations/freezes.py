"""Finds the gateways that may be frozen although they keep their noise: they have not shown a change nearby.

The cost of a failed gateway grows with its readings, so one wrong impedance, load or meter is cheaper. But that
parameter fitted until the change, and that meter has not stepped. Only the order of events shows this.
"""

import math
from itertools import compress
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, Int64Array, RecordArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.hypotheses import STATUS_KINDS, Explanation, Hypotheses, Hypothesis, Kind
from gridtwin.estimation.explanations.search import Search, Steps
from gridtwin.estimation.measurements.readings import MIN_VOLTAGE_PU
from gridtwin.estimation.network.layout import OPEN, UNREPORTED
from gridtwin.model.frame import NO_AGE_US

MIN_SUDDEN_SIGMAS = 1.5 * parameters.SEARCH_SIGMAS
"""Noise does not lift a constant misfit from below the threshold of a search to this significance."""
MIN_SUSPICION_US = parameters.MAX_CONFLICT_US
"""Most small misfits end sooner, with the next readings. A routine refresh comes just later."""


class _Snapshot(NamedTuple):
    time_us: int
    values: dict[tuple[int, ...], tuple[float, float]]
    """The first value and variance of each of a gateway's readings since `time_us`."""


class FreezeDetector:
    """Remembers when an area's best explanations began to have a fault at each bus."""

    def __init__(self) -> None:
        self.first_attempt_at_us = 0
        self.rival_gateways: list[int] = []
        """Those whose freeze would replace faults of the latest best explanation, unless that blames a gateway too."""
        self._periods_us: dict[int, tuple[int, int]] = {}
        """By the bus's index in the system: the as-of times of the first and of the latest search with such a fault."""
        self._suspicions_us: dict[Hypothesis, tuple[int, int]] = {}
        """The same for the searches in which a gateway's failure was a rival."""
        self._snapshots: dict[int, _Snapshot] = {}
        """By gateway: those that have reported past a change without showing it."""

    def find_frozen_gateways(self, search: Search, as_of_us: int) -> Steps[Explanation]:
        """Return the failures of gateways that the conclusion must grant, whatever their cost."""
        rivals = yield from self._find_rivals(search, as_of_us)
        self.rival_gateways = [
            rival.subject
            for rival, faults in rivals.items()
            if all(item.kind != Kind.FAILED_GATEWAY for item in faults)
        ]
        self._add_snapshots(search, as_of_us)
        self._drop_snapshots(search, as_of_us)
        gateways = (gateway for gateway in self._snapshots if (search.hypotheses.gateways == gateway).any())
        return frozenset(rivals) | {Hypothesis(Kind.FAILED_GATEWAY, gateway) for gateway in gateways} - search.best

    def _add_snapshots(self, search: Search, as_of_us: int) -> None:
        ends = search.hypotheses.branch_ends.ravel()
        for end in _list_doubted_ends(search).tolist():
            if _has_missed_opening(search, end):
                self._snapshots.setdefault(int(ends["gateway"][end]), _Snapshot(as_of_us, {}))

    def _drop_snapshots(self, search: Search, as_of_us: int) -> None:
        """A gateway is cleared by a change of its own, or when none of its statuses is doubted any more."""
        hypotheses, readings, ends = (
            search.hypotheses,
            search.hypotheses.evidence.readings,
            search.hypotheses.evidence.ends,
        )
        doubted = ends["gateway"][_list_doubted_ends(search)].tolist() if self._snapshots else []
        for gateway, snapshot in [*self._snapshots.items()]:
            elements, parts = np.nonzero((hypotheses.gateways == gateway) & hypotheses.has_reading)
            own, change_count = readings[elements, parts], 0
            for key, reading in zip(_identify_readings(search, elements, parts), own, strict=True):
                if reading["shift_variance"] == 0:
                    value, variance = snapshot.values.setdefault(key, (reading["value"], reading["variance"]))
                    limit = parameters.STEP_SIGMAS**2 * (variance + reading["variance"])
                    change_count += (reading["value"] - value) ** 2 > limit
            age_us, own_ends = min(as_of_us - snapshot.time_us, NO_AGE_US), ends[ends["gateway"] == gateway]
            has_changed = change_count > 1 or (own_ends["change_age_us"] < age_us).any()
            if has_changed or age_us < 0 or gateway not in doubted:
                del self._snapshots[gateway]

    def _find_rivals(self, search: Search, as_of_us: int) -> Steps[dict[Hypothesis, Explanation]]:
        """Return the failures of unresponsive gateways, each with the best explanation's faults that it replaces."""
        hypotheses, region = search.hypotheses, search.scorer.region
        self._record_faults(search, as_of_us)
        faults = [item for item in sorted(search.best) if _may_be_symptom(hypotheses, item)]
        if not faults:
            return {}
        hop_counts = np.array([region.hop_counts[hypotheses.find_buses(item)].min(axis=0) for item in faults])
        is_near = hop_counts.min(axis=0)[region.element_bus, None] <= parameters.CLUSTER_HOP_COUNT
        found, best = dict[Hypothesis, Explanation](), search.get_analysis(search.best)
        for gateway in np.unique(hypotheses.gateways[is_near & hypotheses.has_reading]).tolist():
            failure = Hypothesis(Kind.FAILED_GATEWAY, gateway)
            is_replaced = hop_counts[:, hypotheses.find_buses(failure)].min(axis=1) <= parameters.CLUSTER_HOP_COUNT
            replaced, distances = frozenset(compress(faults, is_replaced)), hop_counts[is_replaced].min(axis=0)
            onset_age_us = self._get_onset_age(search, distances <= parameters.CLUSTER_HOP_COUNT, as_of_us)
            has_fitted = as_of_us - onset_age_us - self.first_attempt_at_us > parameters.MAX_CONFIRMATION_DELAY_US
            if failure in search.best or not has_fitted:
                continue
            causes = _list_causes(hypotheses, gateway, distances <= parameters.HIDDEN_HOP_COUNT, onset_age_us)
            if _has_responded(hypotheses, gateway, causes, onset_age_us):
                continue
            first_us, last_us = self._suspicions_us.get(failure, (0, 0))
            if not 0 <= as_of_us - last_us < parameters.MAX_CONFIRMATION_DELAY_US:
                first_us = last_us = as_of_us
            is_known = last_us - first_us >= MIN_SUSPICION_US
            if not (is_known or _needs_rival(search, replaced, distances, len(causes) > 0, onset_age_us)):
                continue
            best = best or search.analyze_explanation(search.best)
            rival = search.analyze_explanation(search.best - replaced | {failure})
            yield
            # Under the best explanation, the rows that the rival discards have a chi-square distribution.
            freedom = max(best.freedom - rival.freedom, 0.0)
            limit = parameters.MARGIN + is_known * parameters.RIVAL_SIGMAS * math.sqrt(2 * freedom)
            is_fitting = rival.fit.squares + freedom < best.fit.squares + limit
            if is_fitting and _get_significance(search, replaced) > parameters.URGENT_SIGMAS:
                first_us = min(first_us, as_of_us - MIN_SUSPICION_US)
            # Readings from before a small change can hide the fit at first, so the suspicion does not depend on it.
            self._suspicions_us[failure] = first_us, as_of_us
            if is_fitting and as_of_us - first_us >= MIN_SUSPICION_US:
                found[failure] = replaced
        return found

    def _record_faults(self, search: Search, as_of_us: int) -> None:
        periods_us = {
            bus: period_us
            for bus, period_us in self._periods_us.items()
            if 0 <= as_of_us - period_us[1] <= parameters.STEP_MEMORY_US
        }
        for fault in (item for item in search.best if item.kind <= Kind.FAILED_GATEWAY):
            for bus in search.scorer.region.buses[search.hypotheses.find_buses(fault)].tolist():
                periods_us[bus] = periods_us.get(bus, (as_of_us, 0))[0], as_of_us
        self._periods_us = periods_us

    def _get_onset_age(self, search: Search, is_selected: BoolArray, as_of_us: int) -> int:
        buses = search.scorer.region.buses[is_selected].tolist()
        return as_of_us - min((self._periods_us[bus][0] for bus in buses if bus in self._periods_us), default=as_of_us)


def _identify_readings(search: Search, elements: Int64Array, parts: Int64Array) -> list[tuple[int, ...]]:
    """Return keys that are the same in every region: the kind of the element, its bus or end, and the part."""
    region = search.scorer.region
    subjects = np.concatenate([region.buses, region.buses, region.ends, region.ends[region.layout.current_ends]])
    kinds = np.searchsorted([region.bus_count, 2 * region.bus_count, region.layout.current_start], elements, "right")
    return [*map(tuple, np.column_stack([kinds, subjects[elements], parts]).tolist())]


def _list_doubted_ends(search: Search) -> Int64Array:
    """Return the ends whose reports the area has removed for an opening that no plausible explanation disputes.

    An opening that only `alignment` suggests leaves the report, and is too often wrong to discredit a gateway.
    """
    ends, suspected = search.hypotheses.branch_ends, frozenset[Hypothesis]().union(*search.list_plausible())
    is_doubted = ends["may_have_opened"] & (ends["report"] == UNREPORTED) & (ends["gateway"] >= 0)
    distrusted_gateways = [item.subject for item in suspected if item.kind in STATUS_KINDS]
    is_doubted &= ~np.isin(ends["gateway"], distrusted_gateways)[:, ::-1]
    is_doubted[[item.subject for item in suspected if item.kind == Kind.POSITION]] = False
    return np.flatnonzero(is_doubted)


def _has_missed_opening(search: Search, end: int) -> bool:
    """Return whether the gateway of `end`, whose branch may have tripped, has reported since without any change.

    A freeze explains that as well as a stuck status does, so the gateway's readings cannot confirm its status.
    """
    hypotheses, region = search.hypotheses, search.scorer.region
    readings, (near, far) = hypotheses.evidence.readings, hypotheses.evidence.ends[[end, end ^ 1]]
    gateway, distances = int(near["gateway"]), region.hop_counts[region.layout.end_bus[end]]
    causes = _list_causes(hypotheses, gateway, distances <= parameters.HIDDEN_HOP_COUNT, 0)
    failed_gateways = [item.subject for item in search.best if item.kind == Kind.FAILED_GATEWAY]
    causes = causes[~(causes["is_zero"] | np.isin(causes["gateway"], failed_gateways))]
    is_witness = (hypotheses.gateways == gateway) & hypotheses.has_reading & (distances[region.element_bus, None] <= 1)
    if far["gateway"] != gateway and not far["may_have_opened"]:  # A small flow may end without a step.
        is_witness[: region.bus_count] = False
        is_witness &= parameters.MIN_DROP_SIGMAS * readings["sensor_sigma"] < far["switched_flow"]
        is_witness &= (far["report"] == OPEN) & (far["change_age_us"] < NO_AGE_US)
        is_comparable = causes["step_size"] > parameters.COMPARABLE_RATIO * far["switched_flow"]
        is_witness &= is_comparable.any()  # The report alone may be false.
        age_us, size = far["change_age_us"], far["switched_flow"]
        is_witness &= _must_show_opening(hypotheses, end, int(age_us))
    elif len(causes) and far["report"] != OPEN and not _may_be_stopped_injection(hypotheses, end):
        cause = causes[(causes["step_size"] / causes["sensor_sigma"]).argmax()]
        age_us, size = cause["step_age_us"], cause["step_size"]
    else:
        return False
    if _has_comparable_step(hypotheses, gateway, int(age_us), float(size)):
        return False
    is_witness &= readings["confirmed_age_us"] + parameters.EVENT_SPREAD_US < age_us
    is_remembered = age_us < parameters.STEP_MEMORY_US - parameters.MAX_CONFIRMATION_DELAY_US
    return bool(is_remembered and is_witness.any() and not _has_responded(hypotheses, gateway, causes, int(age_us)))


def _must_show_opening(hypotheses: Hypotheses, end: int, age_us: int) -> bool:
    """Return whether the gateway of `end` must show that the flow of `end` ended `age_us` ago.

    The flow could move to any branch that the gateway does not measure, unless another gateway has seen no step there.
    """
    region, readings = hypotheses.region, hypotheses.evidence.readings[:, 0]
    has_stepped = (readings["step_size"] > 0) & (readings["step_age_us"] - parameters.EVENT_SPREAD_US < age_us)
    is_own = readings["gateway"] == hypotheses.evidence.ends["gateway"][end]
    has_reading = hypotheses.has_reading[:, 0] & (is_own | ((readings["confirmed_age_us"] < age_us) & ~has_stepped))
    others = np.setdiff1d(np.flatnonzero(region.layout.end_bus == region.layout.end_bus[end]), [end])
    far_ends, has_flow = others ^ (others < 2 * region.branch_count), has_reading[2 * region.bus_count :]
    return bool(has_flow[end] or (has_flow[others] | has_flow[far_ends]).all())


def _may_be_stopped_injection(hypotheses: Hypotheses, end: int) -> bool:
    """Return whether only an inferred flow has ended at `end`, while a second gateway reports the far end closed.

    An injection that stops explains that without any fault, unless a voltage reading shows the far bus dead.
    """
    region, far_bus = hypotheses.region, hypotheses.region.layout.end_bus[end ^ 1]
    near_gateway, far_gateway = hypotheses.evidence.ends["gateway"][[end, end ^ 1]]
    has_flow = hypotheses.has_reading[2 * region.bus_count + np.array([end, end ^ 1]), 0].any()
    is_dead = hypotheses.has_reading[far_bus, 1] and hypotheses.evidence.readings["value"][far_bus, 1] < MIN_VOLTAGE_PU
    return bool(near_gateway != far_gateway and not (has_flow or is_dead))


def _has_comparable_step(hypotheses: Hypotheses, gateway: int, age_us: int, size: float) -> bool:
    """Return whether a reading of `gateway` has stepped by about `size` within the last `age_us`."""
    readings = hypotheses.evidence.readings[(hypotheses.gateways == gateway) & hypotheses.has_reading]
    is_later = readings["step_age_us"] - parameters.EVENT_SPREAD_US < age_us
    return bool((is_later & (readings["step_size"] > parameters.COMPARABLE_RATIO * size)).any())


def _may_be_symptom(hypotheses: Hypotheses, hypothesis: Hypothesis) -> bool:
    """A frozen gateway causes neither the step of a reading nor the operation of a breaker."""
    if hypothesis.kind in (Kind.SENSOR, Kind.METER):
        readings = hypotheses.evidence.readings.ravel()[hypotheses.get_effect(hypothesis)[0]]
        variances = readings["variance"] - readings["shift_variance"]
        # The steps of a burst of noise are revoked.
        is_noisy = np.isfinite(variances) & (
            variances > parameters.NOISY_VARIANCE_RATIO * readings["sensor_sigma"] ** 2
        )
        return not (readings["step_size"].any() or readings["is_transformed"].any() or is_noisy.any())
    if hypothesis.kind == Kind.FAILED_GATEWAY:
        return not hypotheses.has_failure_signature(hypothesis.subject)
    if hypothesis.kind == Kind.POSITION:
        return bool((hypotheses.branch_ends["change_age_us"][hypothesis.subject] == NO_AGE_US).all())
    return hypothesis.kind in (Kind.LOAD, Kind.IMPEDANCE)


def _get_significance(search: Search, faults: Explanation) -> float:
    records = search.log.records
    return max((records[item].significance for item in faults if item in records), default=0.0)


def _needs_rival(
    search: Search, replaced: Explanation, distances: ByteArray, has_cause: bool, onset_age_us: int
) -> bool:
    """Return whether the faults `replaced` are significant, and nothing as ordinary as a tap step explains them."""
    hypotheses, significance = search.hypotheses, _get_significance(search, replaced)
    is_sudden = significance > MIN_SUDDEN_SIGMAS and onset_age_us < parameters.MAX_CONFIRMATION_DELAY_US
    if not (is_sudden or (has_cause and significance > parameters.SEARCH_SIGMAS)):
        return False
    return all(
        any(
            _may_be_symptom(hypotheses, item)
            and distances[hypotheses.find_buses(item)].min() <= parameters.CLUSTER_HOP_COUNT
            for item in explanation
        )
        for explanation in search.list_plausible()
    )


def _list_causes(hypotheses: Hypotheses, gateway: int, is_near: BoolArray, onset_age_us: int) -> RecordArray:
    """Return the other gateways' readings at the buses with `is_near` whose steps precede the onset."""
    readings = hypotheses.evidence.readings
    is_cause = (readings["step_size"] > 0) & hypotheses.has_reading & (hypotheses.gateways != gateway)
    is_cause &= is_near[hypotheses.region.element_bus, None]
    return np.asarray(readings[is_cause & (readings["step_age_us"] >= onset_age_us - parameters.EVENT_SPREAD_US)])


def _has_responded(hypotheses: Hypotheses, gateway: int, causes: RecordArray, onset_age_us: int) -> bool:
    """Return whether `gateway` has shown a change since the largest of the `causes` shortly before the onset."""
    readings, ends = hypotheses.evidence.readings, hypotheses.evidence.ends
    max_age_us = min(onset_age_us + parameters.MAX_CONFIRMATION_DELAY_US, NO_AGE_US)
    if len(causes := causes[causes["step_age_us"] < max_age_us]):
        cause = causes[(causes["step_size"] / causes["sensor_sigma"]).argmax()]
        is_scanned = cause["confirmed_age_us"] == cause["age_us"] > 0
        max_age_us = int(cause["step_window_us" if is_scanned else "step_age_us"]) + 2 * parameters.EVENT_SPREAD_US
    has_stepped = (hypotheses.gateways == gateway) & hypotheses.has_reading & (readings["step_size"] > 0)
    step_count = np.count_nonzero(readings["step_age_us"][has_stepped] < max_age_us)
    # A single step may be noise.
    return bool(step_count > 1 or (ends["change_age_us"][ends["gateway"] == gateway] < max_age_us).any())
