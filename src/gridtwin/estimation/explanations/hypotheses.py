"""The hypotheses about a region: what each assumes, and what it costs.

A cost is -2 ln(probability), so it adds to the weighted sum of squares. An explanation is a set of hypotheses.
"""

from collections.abc import Iterable
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple, TypeAlias

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.changes import Changes
from gridtwin.estimation.explanations.equations import ANY_END_OPEN, ANY_POSITION, CLOSED_BRANCH
from gridtwin.estimation.explanations.reductions import (
    compute_median,
    reduce_any,
)
from gridtwin.estimation.explanations.region import MAX_HOP_COUNT
from gridtwin.estimation.explanations.score import Assumptions, Scorer
from gridtwin.estimation.explanations.zeros import Zeros, classify_zeros
from gridtwin.estimation.measurements.readings import MAX_READING_PU
from gridtwin.estimation.network.layout import CLOSED, OPEN, UNREPORTED
from gridtwin.estimation.network.physics import MAX_MAGNITUDE_PU
from gridtwin.model.frame import NO_AGE_US


class Kind(IntEnum):
    """The comments give the meaning of a hypothesis's `index` and `level`."""

    SENSOR = 0  # A reading's row.
    METER = 1  # A reading element: P and Q are both wrong.
    SHUNT = 2  # A bus.
    LOAD = 3  # A zero injection, in the order of the region's constraints.
    TAP = 4  # A branch.
    SHIFT = 5  # A branch.
    IMPEDANCE = 6  # A branch, and an index into IMPEDANCE_SIGMAS.
    POSITION = 7  # A branch, and its model.
    FAILED_GATEWAY = 8  # A gateway: its readings and statuses, or only its unproven zeros and theirs, are wrong.
    REVERSED_GATEWAY = 9  # A gateway: its powers have the opposite sign.
    WRONG_STATUSES = 10  # A gateway.
    NOISY_GATEWAY = 11  # A gateway, and an index into NOISE_FACTORS.
    CHANGE = 12  # 0, and an index into CHANGE_PROFILES.
    MODEL = 13  # 0, and an index into MODEL_SIGMAS.


IMPEDANCE_SIGMAS = (parameters.IMPEDANCE_SIGMA, 1.5)
"""The second is for a gross error, such as a bypassed series capacitor."""
IMPEDANCE_COSTS = (parameters.FIXED_COSTS["IMPEDANCE"], 30.0)
"""The second adds 3 for the width of its prior, and 5 for being 12 times rarer."""
BRANCH_KINDS = frozenset({Kind.TAP, Kind.SHIFT, Kind.IMPEDANCE, Kind.POSITION})
GATEWAY_KINDS = frozenset({Kind.FAILED_GATEWAY, Kind.REVERSED_GATEWAY, Kind.WRONG_STATUSES, Kind.NOISY_GATEWAY})
GRADED_KINDS = frozenset({Kind.IMPEDANCE, Kind.NOISY_GATEWAY, Kind.CHANGE, Kind.MODEL})
"""A higher level of these allows everything that a lower one does."""
STATUS_KINDS = frozenset({Kind.FAILED_GATEWAY, Kind.WRONG_STATUSES})


class Hypothesis(NamedTuple):
    kind: Kind
    subject: int
    level: int = 0


Explanation: TypeAlias = frozenset[Hypothesis]
KNOWN_CHANGE = Hypothesis(Kind.CHANGE, 0, 0)


class Signatures(NamedTuple):
    """What the gateways' own readings show about their failures."""

    failed_gateways: list[int]
    """Every explanation distrusts them."""
    partly_failed_gateways: list[int]
    """Those of them whose only sign of failure is an unproven outage. Their other readings stay in use."""
    marked_gateways: list[int]
    """Those whose readings are mostly exact zeros or exact repeats."""
    zeros: Zeros


def is_covered(narrow: Hypothesis, wide: Hypothesis) -> bool:
    """Return whether `wide` is `narrow` with more freedom."""
    if narrow.kind == Kind.SENSOR and wide.kind == Kind.METER:
        return narrow.subject // 2 == wide.subject
    is_graded = narrow.kind in GRADED_KINDS and narrow[:2] == wide[:2]
    return narrow.level <= wide.level if is_graded else narrow == wide


def get_cause_ages(steps: RecordArray) -> IndexArray:
    """Return the greatest age of the cause of each reading's step, which for a scan is that of the scan before it."""
    is_scanned = (steps["confirmed_age_us"] == steps["age_us"]) & (steps["age_us"] > 0)
    return np.where(is_scanned, steps["step_window_us"], steps["step_age_us"])


class Hypotheses:
    """The effects and prior costs of the hypotheses about one snapshot of a region."""

    def __init__(self, scorer: Scorer, model_sigma: float) -> None:
        """`model_sigma` is the relative error of all impedances that every explanation assumes."""
        self._scorer, self.model_sigma = scorer, model_sigma
        self.region, self.evidence = region, evidence = scorer.region, scorer.evidence
        self._changes: dict[Explanation, Changes] = {}
        self.gateways = np.ascontiguousarray(evidence.readings["gateway"])
        self.has_reading: BoolArray = np.isfinite(scorer.variances[: len(self.gateways)])
        self.branch_ends = evidence.ends[: 2 * region.branch_count].reshape(-1, 2)
        self._reports = np.ascontiguousarray(self.branch_ends["report"])
        self._has_stepped = evidence.readings["step_size"].ravel() > 0
        self.has_unknown_tap: BoolArray = self.branch_ends["has_unknown_tap"][:, 0]
        self.has_unknown_shunt: BoolArray = evidence.readings["has_unknown_shunt"][region.bus_count :, 1][
            : region.bus_count
        ]
        self.changes = self.get_changes(frozenset())
        self._change_effects: dict[tuple[int, Changes], tuple[Int64Array, FloatArray]] = {}
        self._effects: dict[Hypothesis, tuple[Int64Array, FloatArray | float]] = {}
        self._buses: dict[Hypothesis, Int64Array] = {}
        self._hop_counts: dict[Hypothesis, ByteArray] = {}
        self._missed_steps: dict[int, Int64Array] = {}
        self._gateway_rows: dict[int, Int64Array] = {}
        self._costs: dict[Hypothesis, float] = {}
        self._reported_models: dict[Explanation, tuple[ByteArray, Int64Array, Int64Array, FloatArray]] = {}

    def has_step(self, hypothesis: Hypothesis) -> bool:
        """Return whether `hypothesis` blames a sensor or a meter that has stepped."""
        kind, subject, _ = hypothesis
        if kind == Kind.METER:
            return bool(self._has_stepped[2 * subject] or self._has_stepped[2 * subject + 1])
        return kind == Kind.SENSOR and bool(self._has_stepped[subject])

    def get_changes(self, explanation: Explanation) -> Changes:
        """Return the changes that the steps show, without those of the sensors that `explanation` blames."""
        faults = frozenset(item for item in explanation if item.kind in GATEWAY_KINDS or self.has_step(item))
        if faults not in self._changes:
            is_trusted, is_end_trusted = self.has_reading.copy(), np.ones(len(self.evidence.ends), np.bool_)
            for fault in faults:
                if fault.kind in STATUS_KINDS:
                    is_end_trusted &= ~self._find_distrusted_ends(fault)
                if fault.kind <= Kind.FAILED_GATEWAY:
                    is_trusted.flat[self.get_effect(fault)[0]] = False
                elif fault.kind != Kind.WRONG_STATUSES:
                    is_trusted &= self.gateways != fault.subject
            self._changes[faults] = Changes(self.region, self.evidence, is_trusted, is_end_trusted)
        return self._changes[faults]

    @cached_property
    def signatures(self) -> Signatures:
        is_present = np.isfinite(self.evidence.readings["variance"])
        gateways, names = self.gateways[is_present], ("is_zero", "is_repeated", "is_discordant")
        readings = {name: self.evidence.readings[name][is_present] for name in names}  # Whole records copy slowly.
        counts, zero_counts = np.bincount(gateways), np.bincount(gateways, readings["is_zero"])
        has_failed = (zero_counts == counts) & (zero_counts >= parameters.MIN_ZERO_COUNT)
        # Where most readings repeat, the feed has no noise, and a gateway that repeats its readings is not frozen.
        is_static = np.bool_(2 * np.count_nonzero(readings["is_repeated"]) > len(gateways))
        has_repeats = np.bincount(gateways, readings["is_repeated"] & ~readings["is_zero"]) > 0
        has_failed |= (np.bincount(gateways, readings["is_discordant"]) > 0) & ~(is_static & has_repeats)
        suspects = np.flatnonzero(has_failed & (zero_counts > 0))
        zeros = classify_zeros(self.region, self.evidence, suspects)
        is_odd = np.where(readings["is_zero"], zeros.is_unproven[is_present], readings["is_repeated"] & ~is_static)
        has_failed[suspects] = np.bincount(gateways, is_odd)[suspects] > 0
        is_marked = (2 * np.bincount(gateways, readings["is_zero"] | readings["is_repeated"]) > counts) & (counts > 1)
        partly_failed = [gateway for gateway in zeros.outage_gateways if not has_failed[gateway]]
        failed = [*np.flatnonzero(has_failed).tolist(), *partly_failed]
        return Signatures(failed, partly_failed, np.flatnonzero(is_marked).tolist(), zeros)

    @cached_property
    def reversed_rows(self) -> dict[int, Int64Array]:
        """For each gateway at which several powers have stepped to their negatives, its power rows since then."""
        first, stop = self.region.bus_count, self.region.layout.current_start
        readings, gateways = self.evidence.readings[first:stop], self.gateways[first:stop]
        if not (is_reversed := readings["is_transformed"] & self.has_reading[first:stop]).any():
            return {}
        is_reversed &= np.isclose(2 * np.abs(readings["value"]), readings["latest_step_size"], rtol=0.2, atol=0)
        ages_us = np.where(readings["step_size"] > 0, readings["step_age_us"] + parameters.EVENT_SPREAD_US, NO_AGE_US)
        rows = {}
        for gateway in np.flatnonzero(np.bincount(gateways[is_reversed]) >= parameters.MIN_REVERSAL_COUNT).tolist():
            is_own = gateways == gateway
            is_later = readings["newest_age_us"] <= ages_us[is_own & is_reversed].max()
            rows[gateway] = 2 * first + np.flatnonzero(is_own & is_later)
        return rows

    def _find_distrusted_ends(self, hypothesis: Hypothesis) -> BoolArray:
        is_distrusted: BoolArray = self.evidence.ends["gateway"] == hypothesis.subject
        if hypothesis.kind == Kind.FAILED_GATEWAY and hypothesis.subject in self.signatures.partly_failed_gateways:
            is_distrusted &= self.signatures.zeros.is_end_unproven
        return is_distrusted

    @cached_property
    def evident_failures(self) -> Explanation:
        """Impossible readings, and gateways whose readings are all exact zeros or outvote each other."""
        values, bus_count = np.abs(self._scorer.measured[: len(self.gateways)]), self.region.bus_count
        is_impossible = values >= MAX_READING_PU
        is_impossible[:bus_count] |= values[:bus_count] > MAX_MAGNITUDE_PU
        sensors = [Hypothesis(Kind.SENSOR, row) for row in np.flatnonzero(is_impossible).tolist()]
        failures = (Hypothesis(Kind.FAILED_GATEWAY, gateway) for gateway in self.signatures.failed_gateways)
        return frozenset([*sensors, *failures])

    def complete(self, explanation: Explanation) -> Explanation:
        """Return `explanation` with what every explanation contains."""
        if len(self.get_effect(KNOWN_CHANGE)[0]) and all(item.kind != Kind.CHANGE for item in explanation):
            explanation |= {KNOWN_CHANGE}
        return explanation | self.evident_failures

    @cached_property
    def is_obsolete(self) -> BoolArray:
        """Which readings precede a change that could have moved them by more than their noise."""
        widest = self.changes.get_variances(1)
        return np.asarray(widest > 9 * self.evidence.readings["variance"])

    @cached_property
    def is_noisy(self) -> BoolArray:
        """Which readings have the variance of a burst of noise."""
        readings = self.evidence.readings
        limits = readings["shift_variance"] + parameters.NOISY_VARIANCE_RATIO * readings["sensor_sigma"] ** 2
        return np.asarray(self.has_reading & (readings["variance"] > limits))

    @cached_property
    def sensor_costs(self) -> FloatArray:
        costs = np.where(self.is_obsolete, parameters.OBSOLETE_READING_COST, parameters.SENSOR_COST)
        # A fault of the model explains no step, and a change of the grid moves more than a few readings.
        has_stepped = self._has_stepped.reshape(costs.shape) & self.has_reading
        if has_stepped.sum() <= parameters.MAX_ISOLATED_STEP_COUNT:
            costs[has_stepped] = np.minimum(costs[has_stepped], parameters.ISOLATED_STEP_COST)
        costs = np.where(self.changes.has_fault_signature, parameters.SIGNATURE_COST, costs)
        costs.flat[self.swapped_rows] = parameters.SWAP_COST / 2
        return costs

    @cached_property
    def swapped_rows(self) -> Int64Array:
        """The readings of one gateway that have each stepped to the other's previous value."""
        readings = self.evidence.readings.ravel()
        is_large = readings["step_size"] ** 2 > parameters.MIN_SWAP_SIGMAS**2 * readings["variance"]
        if len(rows := np.flatnonzero(is_large)) < 2:
            return rows[:0]
        values, sizes, variances, gateways = (
            readings[name][rows] for name in ("value", "step_size", "variance", "gateway")
        )
        keys = 2 * gateways + rows % 2
        first, second = (keys[:, None] == keys).nonzero()
        differences, limits = np.abs(values[first] - values[second]), variances[first] + variances[second]
        is_match = differences > np.maximum(sizes[first], sizes[second]) / 2
        for side in (first, second):
            is_match &= (differences - sizes[side]) ** 2 < parameters.RIVAL_SIGMAS**2 * limits
        return np.asarray(rows[first[is_match]])

    @cached_property
    def shunt_costs(self) -> FloatArray:
        return np.where(self.region.has_shunt, parameters.SHUNT_COST, np.inf)

    @cached_property
    def shunt_variances(self) -> FloatArray:
        sigmas = np.maximum(np.abs(self.evidence.shunts), self.region.shunt_sigmas * self.has_unknown_shunt)
        return np.asarray(np.maximum(sigmas, parameters.MIN_SHUNT_SIGMA_PU) ** 2)

    @cached_property
    def _setting_priors(self) -> tuple[FloatArray, FloatArray]:
        """The added variance of each row, and each branch's impedance sigma, that every explanation assumes."""
        layout, added = self.region.layout, np.zeros(self._scorer.measured.shape)
        sigmas = self.region.tap_sigmas * self.has_unknown_tap[:, None]
        added[layout.link_start : layout.balance_start] = sigmas[:, :2] ** 2
        for bus in np.flatnonzero(self.has_unknown_shunt).tolist():
            rows, variance = self.get_effect(Hypothesis(Kind.SHUNT, bus))
            added.flat[rows] = variance
        return added.ravel(), np.maximum(sigmas[:, 2], self.model_sigma)

    @cached_property
    def load_costs(self) -> FloatArray:
        is_metered = reduce_any(self.has_reading[self.region.bus_count + self.region.layout.constrained_buses])
        return np.where(is_metered, parameters.METERED_LOAD_COST, parameters.LOAD_COST)

    def list_gateway_rows(self, gateway: int) -> Int64Array:
        """Return the rows in which `gateway` has readings."""
        if gateway not in self._gateway_rows:
            self._gateway_rows[gateway] = ((self.gateways == gateway) & self.has_reading).ravel().nonzero()[0]
        return self._gateway_rows[gateway]

    def is_gateway_excused(self, gateway: int) -> bool:
        """Return whether the gateway is late, so that wrong readings would be old ones and no fault of its sensors."""
        readings, rows = self.evidence.readings.ravel(), self.list_gateway_rows(gateway)
        if len(rows) == 0 or readings["is_late"][rows].any():
            return True
        return bool(readings["age_us"][rows].min() > self._typical_age_us + 2 * parameters.LATE_GATEWAY_AGE_US)

    @cached_property
    def _typical_age_us(self) -> float:
        return compute_median(self.evidence.readings["age_us"][self.has_reading])

    def has_missed_change(self, gateway: int) -> bool:
        """Return whether several readings near the gateway have stepped since its last change."""
        return len(self._list_missed_steps(gateway)) > 1

    def has_reported_since_change(self, gateway: int) -> bool:
        """Return whether the gateway has sent readings that are newer than the largest step that it has missed."""
        readings, rows = self.evidence.readings.ravel(), self._list_missed_steps(gateway)
        if len(rows) == 0:
            return False
        step = readings[rows[(readings["step_size"][rows] / readings["sensor_sigma"][rows]).argmax()]]
        newest_age_us = readings["age_us"][self.list_gateway_rows(gateway)].min()
        return bool(newest_age_us + parameters.EVENT_SPREAD_US < step["step_age_us"])

    @cached_property
    def _step_causes(self) -> tuple[Int64Array, IndexArray]:
        """The rows with a step that no wiring fault explains, and the greatest age of the cause of each."""
        is_change = self._has_stepped & (self.has_reading & ~self.evidence.readings["is_transformed"]).ravel()
        is_change[np.concatenate([self.swapped_rows, *self.reversed_rows.values()])] = False
        rows = np.flatnonzero(is_change)
        return rows, get_cause_ages(self.evidence.readings.take(rows))

    def _list_missed_steps(self, gateway: int) -> Int64Array:
        if gateway not in self._missed_steps:
            own, (rows, cause_ages_us) = self.list_gateway_rows(gateway), self._step_causes
            ends, buses = self.evidence.ends, self.region.element_bus
            age_us = self.evidence.readings.ravel()["step_age_us"][own[self._has_stepped[own]]].min(initial=NO_AGE_US)
            age_us = ends["change_age_us"][ends["gateway"] == gateway].min(initial=age_us)
            is_later = (cause_ages_us < age_us - parameters.EVENT_SPREAD_US) | (age_us == NO_AGE_US)
            hop_counts = self.region.hop_counts[buses[own // 2]].min(axis=0, initial=MAX_HOP_COUNT)[buses[rows // 2]]
            self._missed_steps[gateway] = rows[is_later & (hop_counts <= parameters.CLUSTER_HOP_COUNT)]
        return self._missed_steps[gateway]

    def has_failure_signature(self, gateway: int) -> bool:
        """Return whether the gateway's own readings discredit it, or it was silent through a change."""
        if gateway in self.signatures.marked_gateways or gateway in self.signatures.failed_gateways:
            return True
        return self.is_gateway_excused(gateway) and self.has_missed_change(gateway)

    def get_prior_cost(self, hypothesis: Hypothesis) -> float:
        if hypothesis not in self._costs:
            self._costs[hypothesis] = float(self._compute_prior_cost(*hypothesis))
        return self._costs[hypothesis]

    def _compute_prior_cost(self, kind: Kind, subject: int, level: int) -> float:
        match kind:
            case Kind.SENSOR:
                return float(self.sensor_costs.flat[subject])
            case Kind.METER:
                return float(max(self.sensor_costs[subject].tolist())) + parameters.SECOND_READING_COST
            case Kind.SHUNT:
                return float(self.shunt_costs[subject])
            case Kind.LOAD:
                return float(self.load_costs[subject])
            case Kind.IMPEDANCE:
                return IMPEDANCE_COSTS[level]
            case Kind.POSITION:
                return self._compute_position_cost(subject, level)
            case Kind.FAILED_GATEWAY if self.has_failure_signature(subject):
                return parameters.EVIDENT_FAILURE_COST
            case Kind.FAILED_GATEWAY if self.has_missed_change(subject):
                return parameters.UNRESPONSIVE_GATEWAY_COST
            case Kind.FAILED_GATEWAY if self.is_gateway_excused(subject):
                return parameters.LATE_GATEWAY_COST
            case Kind.REVERSED_GATEWAY if subject in self.reversed_rows:
                return parameters.EVIDENT_FAILURE_COST
            case Kind.WRONG_STATUSES:
                closed_count = np.count_nonzero(self._reports[self.branch_ends["gateway"] == subject] == CLOSED)
                return parameters.FIXED_COSTS[kind.name] + parameters.CLOSED_REPORT_COST * int(closed_count)
            case Kind.CHANGE:
                return parameters.CHANGE_PROFILES[level].cost
            case Kind.MODEL if parameters.MODEL_SIGMAS[level] < 2 * self.model_sigma:
                return np.inf
        return parameters.FIXED_COSTS[kind.name]

    def _compute_position_cost(self, branch: int, model: int) -> float:
        ends, reports = self.branch_ends[branch], self._reports[branch]
        is_recent = ends["change_age_us"] < NO_AGE_US
        is_opening = np.full(2, (reports != UNREPORTED).all())  # Either report may be the wrong one.
        is_wrong = reports == OPEN if model == CLOSED_BRANCH else is_opening
        is_obsolete = ends["is_late"] | ((ends["change_age_us"][::-1] < parameters.EVENT_SPREAD_US) & ~is_recent)
        costs = np.where(is_obsolete, parameters.OBSOLETE_STATUS_COST, parameters.STATUS_COST)
        costs = (costs + parameters.OPERATION_COST * is_recent)[is_wrong]
        if len(costs) == 0:
            return parameters.OBSOLETE_STATUS_COST
        is_double = model == CLOSED_BRANCH and len(costs) == 2
        return float(costs.max() + parameters.SECOND_READING_COST if is_double else costs.min())

    def get_effect(
        self, hypothesis: Hypothesis, explanation: Explanation = frozenset()
    ) -> tuple[Int64Array, FloatArray | float]:
        """Return the rows to which `hypothesis` adds variance, as a part of `explanation`, and that variance."""
        if hypothesis.kind == Kind.CHANGE:
            key = level, changes = hypothesis.level, self.get_changes(explanation) if hypothesis.level else self.changes
            if key not in self._change_effects:
                added = np.maximum(self.changes.get_variances(0), changes.get_variances(level)).ravel()
                self._change_effects[key] = np.flatnonzero(added), added[added > 0]
            return self._change_effects[key]
        if hypothesis not in self._effects:
            rows, variances = self._compute_effect(*hypothesis)
            self._effects[hypothesis] = np.asarray(rows, np.int64), variances
        return self._effects[hypothesis]

    def _compute_effect(self, kind: Kind, subject: int, level: int) -> tuple[Iterable[int], FloatArray | float]:
        layout = self.region.layout
        match kind:
            case Kind.SENSOR:
                return [subject], np.inf
            case Kind.METER:
                return [2 * subject, 2 * subject + 1], np.inf
            case Kind.SHUNT:
                constraints = layout.constraint_start + np.flatnonzero(layout.constrained_buses == subject)
                return [2 * (self.region.bus_count + subject) + 1, *(2 * constraints + 1)], self.shunt_variances[
                    subject
                ]
            case Kind.LOAD:
                return 2 * (layout.constraint_start + subject) + np.arange(2), np.inf
            case Kind.TAP:
                return [2 * (layout.link_start + subject) + 1], parameters.TAP_SIGMA**2
            case Kind.SHIFT:
                return [2 * (layout.link_start + subject)], parameters.SHIFT_SIGMA_RAD**2
            case Kind.FAILED_GATEWAY if subject in self.signatures.partly_failed_gateways:
                return np.flatnonzero((self.gateways == subject) & self.signatures.zeros.is_unproven), np.inf
            case Kind.FAILED_GATEWAY:
                return np.flatnonzero(self.gateways == subject), np.inf
            case Kind.NOISY_GATEWAY:
                rows = self.list_gateway_rows(subject)
                return rows, (parameters.NOISE_FACTORS[level] ** 2 - 1) * self._scorer.variances.flat[rows]
        return [], 0.0

    def find_buses(self, hypothesis: Hypothesis) -> Int64Array:
        """Return the buses at which `hypothesis` applies."""
        if hypothesis not in self._buses:
            self._buses[hypothesis] = self._compute_buses(hypothesis)
        return self._buses[hypothesis]

    def _compute_buses(self, hypothesis: Hypothesis) -> Int64Array:
        kind, subject, _ = hypothesis
        layout = self.region.layout
        if kind in BRANCH_KINDS:
            return layout.end_bus[2 * subject : 2 * subject + 2].astype(np.int64)
        if kind in GATEWAY_KINDS:
            is_marked = self.region.mark_buses(self.gateways == subject)
            is_marked[layout.end_bus[self.evidence.ends["gateway"] == subject]] = True
            return is_marked.nonzero()[0]
        if kind in (Kind.SHUNT, Kind.LOAD):
            return np.array([subject if kind == Kind.SHUNT else layout.constrained_buses[subject]], np.int64)
        if kind == Kind.MODEL:
            return np.arange(self.region.bus_count)
        return np.bincount(self.region.element_bus[self.get_effect(hypothesis)[0] // 2]).nonzero()[0]

    def count_hops(self, hypotheses: Iterable[Hypothesis]) -> ByteArray:
        """Return each bus's distance from the nearest of `hypotheses`."""
        hop_counts = np.full(self.region.bus_count, MAX_HOP_COUNT, np.uint8)
        for hypothesis in hypotheses:
            np.minimum(hop_counts, self.get_hop_counts(hypothesis), out=hop_counts)
        return hop_counts

    def get_hop_counts(self, hypothesis: Hypothesis) -> ByteArray:
        if hypothesis not in self._hop_counts:
            hop_counts = self.region.hop_counts[self.find_buses(hypothesis)]
            self._hop_counts[hypothesis] = hop_counts.min(axis=0, initial=MAX_HOP_COUNT)
        return self._hop_counts[hypothesis]

    def get_trusted_reports(self, explanation: Explanation) -> ByteArray:
        """Return the report of each branch's two ends, without those of the gateways that `explanation` distrusts."""
        reports = self._reports
        for hypothesis in explanation:
            if hypothesis.kind in STATUS_KINDS:
                is_distrusted = self._find_distrusted_ends(hypothesis)[: reports.size].reshape(-1, 2)
                reports = np.where(is_distrusted, np.uint8(UNREPORTED), reports)
        return reports

    def create_assumptions(self, explanation: Explanation) -> Assumptions:
        measured, bus_count = self._scorer.measured, self.region.bus_count
        added, impedance_sigmas = (prior.copy() for prior in self._setting_priors)
        for hypothesis in explanation:
            kind, subject, level = hypothesis
            rows, variances = self.get_effect(hypothesis, explanation)
            if len(rows):
                added[rows] = np.maximum(added[rows], variances) if kind > Kind.METER else np.inf
            if kind == Kind.IMPEDANCE:
                impedance_sigmas[subject] = max(impedance_sigmas[subject], IMPEDANCE_SIGMAS[level])
            elif kind == Kind.MODEL:
                np.maximum(impedance_sigmas, parameters.MODEL_SIGMAS[level], out=impedance_sigmas)
            elif kind == Kind.REVERSED_GATEWAY:
                measured = measured.copy()
                rows = 2 * bus_count + np.flatnonzero(
                    self.gateways[bus_count : self.region.layout.current_start] == subject
                )
                measured.flat[self.reversed_rows.get(subject, rows)] *= -1
        models = self._derive_models(explanation, added)
        for kind, subject, level in explanation:
            if kind == Kind.POSITION:
                models[subject] = level
        return Assumptions(measured, added.reshape(-1, 2), models, impedance_sigmas)

    def _derive_models(self, explanation: Explanation, added: FloatArray) -> ByteArray:
        """A branch without both reports is closed if a reading shows active power on it, and otherwise left free."""
        distrusted = frozenset(item for item in explanation if item.kind in STATUS_KINDS)
        if distrusted not in self._reported_models:
            first, second = self.get_trusted_reports(distrusted).T
            models = ((first == CLOSED) + 2 * (second == CLOSED)).astype(np.uint8)
            is_unreported, is_open = (first == UNREPORTED) | (second == UNREPORTED), (first == OPEN) | (second == OPEN)
            models[is_unreported] = np.where(is_open[is_unreported], ANY_END_OPEN, ANY_POSITION)
            ends = np.flatnonzero((models == ANY_POSITION).repeat(2))
            rows, scorer = 2 * (2 * self.region.bus_count + ends), self._scorer
            limits = (scorer.measured.flat[rows] / parameters.REFUTATION_SIGMAS) ** 2 - scorer.variances.flat[rows]
            self._reported_models[distrusted] = models, ends // 2, rows, limits
        models, branches, rows, limits = self._reported_models[distrusted]
        models = models.copy()
        models[branches[added[rows] < limits]] = CLOSED_BRANCH
        return models
