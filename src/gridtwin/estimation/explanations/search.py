"""Finds the best explanation of a region's readings, and every other one within the margin.

Each explanation is scored against all raw readings. The search is a generator that yields after every solve, so that a
live attempt can suspend it.
"""

from collections.abc import Generator, Iterable
from functools import cached_property, reduce
from typing import TypeAlias, TypeVar

import numpy as np

from gridtwin.arrays import ByteArray, FloatArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations import proposals
from gridtwin.estimation.explanations.challenges import ChallengeLog
from gridtwin.estimation.explanations.hypotheses import (
    GATEWAY_KINDS,
    KNOWN_CHANGE,
    Explanation,
    Hypotheses,
    Hypothesis,
    Kind,
    is_covered,
)
from gridtwin.estimation.explanations.score import MAX_ITERATION_COUNT, Analysis, Assumptions, Fit, Scorer
from gridtwin.estimation.parameters import (
    CHANCE_GAIN,
    MAX_GROUP_STEP_COUNT,
    MAX_HYPOTHESIS_COUNT,
    MAX_LOCAL_STEP_COUNT,
    MAX_LOCAL_TRIAL_COUNT,
    MAX_PLAUSIBLE_START_SQUARES,
    MAX_PREDICTED_GAIN,
    MAX_SOLVE_COUNT,
    MODEL_LEVEL_COST,
    REFUTING_EXCESS,
)

Result = TypeVar("Result")
Steps: TypeAlias = Generator[None, None, Result]

EMPTY: Explanation = frozenset()


class Search:
    def __init__(self, scorer: Scorer, model_sigma: float = 0.0) -> None:
        self.scorer, self.hypotheses = scorer, Hypotheses(scorer, model_sigma)
        self.best = self.carried = EMPTY
        self.is_challenged = True
        """Whether the search has challenged all hypotheses of the best explanation itself."""
        self.log = ChallengeLog()
        """For the next search."""
        self.costs: dict[Explanation, float] = {}
        """Of the solved explanations, and as predicted for their neighbours."""
        self._fits: dict[Explanation, Fit] = {}
        self._analyses: dict[Explanation, tuple[Analysis, list[Hypothesis]]] = {}
        self._occam_terms: dict[Explanation, float] = {}
        self._lost_redundancies: dict[int, float] = {}
        """By the identity of an effect's rows, which `hypotheses` keeps."""
        self._gains: dict[Hypothesis, float] = {}
        """What each hypothesis takes off the squares of the best explanation."""
        self._occam_point: FloatArray | None = None
        self._latest: Explanation | None = None
        self._start: FloatArray | None = None
        self._base, self._freedom, self._as_of_us = EMPTY, 0.0, 0
        self._consistent_cost = np.inf
        """The least net cost of an explanation that fits."""

    def run(self, carried: Explanation, log: ChallengeLog, as_of_us: int) -> Steps[None]:
        """`carried` and `log`, the previous search's results, only choose where this one looks."""
        complete, self._as_of_us = self.hypotheses.complete, as_of_us
        self.carried = frozenset(filter(self._is_possible, carried))
        carried = self.carried if log.best is None else self.carried & log.best
        self._base = complete(frozenset(item for item in carried if item.kind == Kind.MODEL))
        yield from self._start_from(complete(carried - {KNOWN_CHANGE}))
        yield from self._try_reversals()
        yield from self._explore(self.best, EMPTY)
        yield from self._prune()
        for rival in log.list_rivals(self.best):
            if all(map(self._is_possible, rival)):
                self._start = self._fits[self.best].point
                yield from self._solve(complete(rival - {KNOWN_CHANGE}), is_trial=True)
        challenged: set[Explanation] = set()
        while self.scorer.solve_count < MAX_SOLVE_COUNT:
            best = self.best
            yield from self._measure_gains()
            due = frozenset(item for item, gain in self._gains.items() if log.is_due(item, gain, as_of_us))
            for removed in self._list_challenges(due):
                if removed not in challenged and self.best == best and self.scorer.solve_count < MAX_SOLVE_COUNT:
                    challenged.add(removed)
                    yield from self._challenge(removed)
            if self.best == best:
                break
            yield from self._explore(self.best, EMPTY)
            yield from self._prune()
            yield from self._rebase_rivals(best)
        if self.scorer.solve_count >= MAX_SOLVE_COUNT:
            yield from self._prune()
        singles = EMPTY.union(*(item for item in challenged if len(item) == 1))
        gains = {item: gain for item, gain in self._gains.items() if item in self.best}
        self.is_challenged = singles >= gains.keys() or self.scorer.solve_count >= MAX_SOLVE_COUNT
        self.log = log.create_successor(gains, singles, self.list_plausible(), as_of_us)

    def _is_possible(self, hypothesis: Hypothesis) -> bool:
        return self.hypotheses.get_prior_cost(hypothesis) < np.inf

    def _start_from(self, carried: Explanation) -> Steps[None]:
        """Solve `carried` and, unless it still fits, the explanation without any fault."""
        if carried != self._base:
            assumptions, start = self._prepare(carried)
            fit = self.scorer.solve(assumptions, start)
            yield
            if fit.squares < MAX_PLAUSIBLE_START_SQUARES:
                self._start = fit.point
                self.best, self._fits[carried], self._latest, self.costs[carried] = carried, fit, carried, 0.0
                analysis, _ = yield from self._analyze(carried, MAX_ITERATION_COUNT)
                self._freedom, self.costs[carried] = analysis.freedom, fit.squares + self._get_total_cost(carried)
                if analysis.is_consistent:
                    return
        analysis, _ = yield from self._analyze(self._base, 1 if self._start is not None else MAX_ITERATION_COUNT)
        self._freedom = analysis.freedom
        yield from self._solve(carried)

    def _try_reversals(self) -> Steps[None]:
        """Reversed readings agree with each other, so the residuals point to their neighbours instead."""
        for gateway in self.hypotheses.reversed_rows:
            if (reversal := Hypothesis(Kind.REVERSED_GATEWAY, gateway)) not in self.best:
                hop_counts, find_buses = self.hypotheses.get_hop_counts(reversal), self.hypotheses.find_buses
                near = {item for item in self.best if hop_counts[find_buses(item)].min(initial=99) <= 1}
                self._start = None
                yield from self._solve(self.hypotheses.complete((self.best - near) | {reversal}))

    def _measure_gains(self) -> Steps[None]:
        """Solve the best explanation without each of its hypotheses, until one proves unnecessary."""
        best, self._gains = self.best, {}
        for hypothesis in sorted(best - self.hypotheses.evident_failures - {KNOWN_CHANGE}):
            # The point of the best explanation is a better linearization than a compromise with a gross error.
            self._start, reduced = self._fits[best].point, self.hypotheses.complete(best - {hypothesis})
            yield from self._solve(reduced, 1, is_trial=True)
            if self.best != best:
                return
            self._gains[hypothesis] = self._fits[reduced].squares - self._fits[best].squares

    def _challenge(self, removed: Explanation) -> Steps[None]:
        self._start, reduced = self._fits[self.best].point, self.hypotheses.complete(self.best - removed)
        if stepped := proposals.propose_stepped_sensors(self.hypotheses, removed):
            yield from self._solve(reduced | stepped, is_trial=True)
        if len(removed) > 1 and len(self.list_clusters(removed)) > 1:
            yield from self._try_common_causes(reduced, removed)
        elif len(removed) > 1:
            yield from self._descend(reduced, removed, 1, True)
        elif self._estimate_net_cost(removed) <= parameters.SENSOR_COST + parameters.SECOND_READING_COST:
            yield from self._swap(reduced, removed)
        else:
            yield from self._explore(reduced, removed, 1)

    def _rebase_rivals(self, previous: Explanation) -> Steps[None]:
        """Apply the substitutions that rivalled `previous` to the new best explanation: no challenge is repeated."""
        best, limit = self.best, self.costs[previous] + parameters.MARGIN
        for _, _, rival in sorted((cost, sorted(item), item) for item, cost in self.costs.items() if cost < limit):
            removed, added = previous - rival, rival - previous
            if removed and removed <= best and added and self.scorer.solve_count < MAX_SOLVE_COUNT:
                self._start, rebased = self._fits[best].point, reduce(self._extend, sorted(added), best - removed)
                yield from self._solve(self.hypotheses.complete(rebased), is_trial=True)

    def _prune(self) -> Steps[None]:
        """Drop the hypotheses that one about many rows has made superfluous, or that only helped it converge."""
        if all(item.kind < Kind.FAILED_GATEWAY or item == KNOWN_CHANGE for item in self.best):
            return
        candidates = self.best - self.hypotheses.evident_failures
        for hypothesis in sorted(candidates) if len(candidates) > 1 else ():
            reduced, self._start = self.best - {hypothesis}, self._fits[self.best].point
            if hypothesis.kind not in (Kind.CHANGE, Kind.MODEL) and reduced != self.best:
                self._fits.pop(reduced, None)
                self._analyses.pop(reduced, None)
                yield from self._solve(reduced, is_trial=True)

    def release_solutions(self) -> None:
        """Call this after the conclusion. The attempt that adopts it would otherwise have to free them."""
        self._fits.clear()
        self._analyses.clear()

    def get_analysis(self, explanation: Explanation) -> Analysis | None:
        return self._analyses[explanation][0] if explanation in self._analyses else None

    def analyze_explanation(self, explanation: Explanation) -> Analysis:
        """Solve `explanation` from the best one's point, without letting it compete."""
        assumptions = self.hypotheses.create_assumptions(explanation)
        return self.scorer.analyze(assumptions, self.scorer.solve(assumptions, self._fits[self.best].point))

    def get_cost(self, hypothesis: Hypothesis, explanation: Explanation) -> float:
        """Return what `hypothesis` adds to the cost of `explanation`, apart from its effect on the squares."""
        return self.hypotheses.get_prior_cost(hypothesis) + self._get_occam_cost(hypothesis, explanation)

    def is_weak(self, hypothesis: Hypothesis) -> bool:
        """Return whether one noisy reading could be all the evidence for `hypothesis`, after `run`."""
        if Kind.POSITION <= hypothesis.kind != Kind.NOISY_GATEWAY or hypothesis in self.hypotheses.evident_failures:
            return False
        record = self.log.records.get(hypothesis)
        return record is not None and record.significance < parameters.URGENT_SIGMAS

    def is_on_trial(self, hypothesis: Hypothesis) -> bool:
        """Return whether `hypothesis` is weak, and so new that its sensors may not have reported again."""
        is_weak = self.is_weak(hypothesis)
        return is_weak and self._as_of_us - self.log.records[hypothesis].first_at_us < parameters.PARAMETER_TRIAL_US

    def get_fit(self, explanation: Explanation) -> Fit:
        return self._fits[explanation]

    def add_explanation(self, explanation: Explanation, cost: float, fit: Fit) -> None:
        """Record an explanation whose hypotheses have a common cause, and so a lower `cost` than their sum."""
        if cost < self.costs.get(explanation, np.inf):
            self.costs[explanation] = cost
            self._fits.setdefault(explanation, fit)
            if cost < self.costs[self.best]:
                self.best = explanation

    def list_plausible(self) -> list[Explanation]:
        """Return the explanations within the margin, best first, without those that only widen a better one."""
        limit = self.costs[self.best] + parameters.MARGIN
        candidates = sorted((cost, sorted(item), item) for item, cost in self.costs.items() if cost < limit)
        plausible = [self.best]
        for _, _, candidate in candidates:
            if not any(_is_widened(better, candidate) for better in plausible):
                plausible.append(candidate)
        return plausible

    def list_clusters(self, explanation: Explanation) -> list[Explanation]:
        """Return the groups of local hypotheses that are so close to each other that they may have one cause."""
        clusters: list[tuple[set[Hypothesis], ByteArray]] = []
        for hypothesis in sorted(item for item in explanation if item.kind not in (Kind.CHANGE, Kind.MODEL)):
            buses = self.hypotheses.find_buses(hypothesis)
            members, hop_counts = {hypothesis}, self.hypotheses.get_hop_counts(hypothesis)
            is_near = [other[buses].min(initial=99) <= parameters.CLUSTER_HOP_COUNT for _, other in clusters]
            for (other_members, other), is_joined in zip(clusters, is_near, strict=True):
                if is_joined:
                    members, hop_counts = members | other_members, np.minimum(hop_counts, other)
            clusters = [cluster for cluster, is_joined in zip(clusters, is_near, strict=True) if not is_joined]
            clusters.append((members, hop_counts))
        return [frozenset(members) for members, _ in clusters]

    def _list_challenges(self, due: Explanation) -> list[Explanation]:
        """Return the sets of hypotheses to do without: clusters first, since one cause may replace a whole cluster."""
        clusters = self.list_clusters(frozenset(self._gains)) if due and len(self._gains) > 1 else []
        local = frozenset(item for item in due if item.kind < Kind.FAILED_GATEWAY)
        has_common_cause = len(local) > 1 and (self.hypotheses.changes.has_steps or len(local) > 2)
        groups = [local] * has_common_cause + [cluster for cluster in clusters if len(cluster) > 1 and cluster & due]
        return groups + [frozenset([h]) for h in sorted(due, key=lambda item: (item.kind not in GATEWAY_KINDS, item))]

    def _prepare(self, explanation: Explanation) -> tuple[Assumptions, FloatArray]:
        assumptions = self.hypotheses.create_assumptions(explanation)
        return assumptions, self.scorer.create_start(assumptions) if self._start is None else self._start

    def _get_occam_cost(self, hypothesis: Hypothesis, explanation: Explanation) -> float:
        """Return the cost of the freedom of a hypothesis about many rows; that of any other is in its prior cost."""
        if hypothesis.kind in (Kind.MODEL, Kind.NOISY_GATEWAY):
            return max(self._measure_occam_term(frozenset([hypothesis])) - self._measure_occam_term(EMPTY), 0.0)
        if hypothesis.kind not in (Kind.FAILED_GATEWAY, Kind.CHANGE) or hypothesis == KNOWN_CHANGE:
            return 0.0
        # Frozen or obsolete readings agree with each other, so their marginal likelihood under independent errors
        # would be far too low. They pay for the redundancy that they remove instead, as in the AIC.
        return self._get_redundancy_cost(hypothesis) * self._measure_lost_redundancy(hypothesis, explanation)

    def _get_redundancy_cost(self, hypothesis: Hypothesis) -> float:
        if hypothesis.kind == Kind.CHANGE:
            return parameters.CHANGE_PROFILES[hypothesis.level].redundancy_cost
        if hypothesis.kind == Kind.NOISY_GATEWAY:
            return float(2 * np.log(parameters.NOISE_FACTORS[hypothesis.level]))
        priors = parameters.UNRESPONSIVE_GATEWAY_COST, parameters.FIXED_COSTS["FAILED_GATEWAY"]
        return float(np.interp(self.hypotheses.get_prior_cost(hypothesis), priors, parameters.GATEWAY_REDUNDANCY_COSTS))

    @cached_property
    def _priors(self) -> proposals.Priors:
        return proposals.create_priors(self.hypotheses)

    @cached_property
    def _redundancies(self) -> FloatArray:
        """Of the rows, without any hypothesis about a fault."""
        if self._base in self._analyses:
            return self._analyses[self._base][0].redundancies.ravel()
        (assumptions, start), self._latest = self._prepare(self._base), None
        return self.scorer.analyze(assumptions, self.scorer.solve(assumptions, start, 1)).redundancies.ravel()

    def _measure_lost_redundancy(self, hypothesis: Hypothesis, explanation: Explanation) -> float:
        rows, added = self.hypotheses.get_effect(hypothesis, explanation)
        if id(rows) not in self._lost_redundancies:
            variances = self.scorer.variances.ravel()[rows]
            with np.errstate(invalid="ignore"):
                shares = np.fmax(1 / (1 + variances / added), 0.0)
            if hypothesis.kind == Kind.CHANGE:  # The rows that every explanation doubts have lost theirs already.
                shares *= self.hypotheses.changes.get_variances(0).ravel()[rows] < variances
            self._lost_redundancies[id(rows)] = float(self._redundancies[rows] @ shares)
        return self._lost_redundancies[id(rows)]

    def _estimate_net_cost(self, explanation: Explanation) -> float:
        """Return what `explanation` adds to the cost of readings that need none of it, without a solve."""
        cost = self._get_prior_cost(explanation)
        for hypothesis in explanation:
            if hypothesis.kind == Kind.CHANGE and hypothesis.level:  # Relative to what every explanation contains.
                cost += parameters.NOISE_GAIN * self._measure_lost_redundancy(KNOWN_CHANGE, explanation)
            if hypothesis != KNOWN_CHANGE and hypothesis.kind in (Kind.FAILED_GATEWAY, Kind.NOISY_GATEWAY, Kind.CHANGE):
                unit_cost = self._get_redundancy_cost(hypothesis) - parameters.NOISE_GAIN
                cost += unit_cost * self._measure_lost_redundancy(hypothesis, explanation)
            elif hypothesis.kind == Kind.MODEL:
                cost += MODEL_LEVEL_COST * (1 + hypothesis.level)
        return cost

    def _measure_occam_term(self, explanation: Explanation) -> float:
        if explanation not in self._occam_terms:
            if self._occam_point is None:
                self._occam_point = self._prepare(EMPTY)[1]
            self._latest = None
            self.scorer.solve(self.hypotheses.create_assumptions(explanation), self._occam_point, 1)
            self._occam_terms[explanation] = self.scorer.compute_occam_term()
        return self._occam_terms[explanation]

    def _get_prior_cost(self, explanation: Explanation) -> float:
        return sum(map(self.hypotheses.get_prior_cost, explanation))

    def _get_total_cost(self, explanation: Explanation) -> float:
        return sum(self.get_cost(hypothesis, explanation) for hypothesis in explanation)

    def _solve(
        self, explanation: Explanation, iteration_count: int = MAX_ITERATION_COUNT, is_trial: bool = False
    ) -> Steps[float]:
        if explanation not in self._fits:
            cost = self._get_total_cost(explanation)
            assumptions, start = self._prepare(explanation)
            cutoff = linear_cutoff = np.inf
            if is_trial and self._start is not None:
                cutoff = self.costs[self.best] + parameters.MARGIN - cost
                # Where the best explanation discards many rows, its point is too arbitrary for a linear verdict.
                if all(item.kind < Kind.FAILED_GATEWAY or item.kind == Kind.MODEL for item in self.best - explanation):
                    linear_cutoff = cutoff + REFUTING_EXCESS
            fit = self.scorer.solve(assumptions, start, iteration_count, cutoff, linear_cutoff)
            if not fit.is_converged and iteration_count == 1 and fit.squares < MAX_PLAUSIBLE_START_SQUARES:
                fit = self.scorer.solve(assumptions, fit.point)
            self._fits[explanation] = fit
            self._latest, self.costs[explanation] = explanation, cost + fit.squares
            if self.best not in self._fits or self.costs[explanation] < self.costs[self.best]:
                self.best = explanation
            yield
        return self.costs[explanation]

    def _analyze(self, explanation: Explanation, iteration_count: int) -> Steps[tuple[Analysis, list[Hypothesis]]]:
        """Return the analysis of an explanation's solve, and the positions that it suggests."""
        yield from self._solve(
            explanation, iteration_count, is_trial=explanation != self.best and self.best in self._fits
        )
        if explanation not in self._analyses:
            assumptions, start = self._prepare(explanation)
            fit = self._fits[explanation]
            if self._latest != explanation:
                is_plausible = fit.squares < MAX_PLAUSIBLE_START_SQUARES
                is_plausible &= (
                    self._start is None or self.costs[explanation] < self.costs[self.best] + parameters.MARGIN
                )
                fit = self.scorer.solve(assumptions, fit.point if is_plausible else start, 1)
            analysis = self.scorer.analyze(assumptions, fit)
            self._analyses[explanation] = analysis, proposals.propose_positions(self.hypotheses, self.scorer, analysis)
            if analysis.is_consistent:
                self._consistent_cost = min(self._consistent_cost, self._estimate_net_cost(explanation))
            yield
        return self._analyses[explanation]

    def _extend(self, explanation: Explanation, hypothesis: Hypothesis) -> Explanation:
        """Return `explanation` with `hypothesis`, and without what that replaces."""

        def is_replaced(other: Hypothesis) -> bool:
            if hypothesis.kind in GATEWAY_KINDS - {Kind.WRONG_STATUSES} and other.kind in (Kind.SENSOR, Kind.METER):
                row = other.subject if other.kind == Kind.SENSOR else 2 * other.subject
                return bool(self.hypotheses.gateways.flat[row] == hypothesis.subject)
            if hypothesis.kind == Kind.FAILED_GATEWAY and other.kind in GATEWAY_KINDS:
                return other.subject == hypothesis.subject
            return other[:2] == hypothesis[:2] or is_covered(other, hypothesis)

        return frozenset([hypothesis, *(other for other in explanation if not is_replaced(other))])

    def _is_hopeless(self, explanation: Explanation) -> bool:
        """Return whether `explanation` is outside the margin however well it fits."""
        return self._estimate_net_cost(explanation) > self._consistent_cost + parameters.MARGIN + CHANCE_GAIN

    def _is_settled(self) -> bool:
        return self.best in self._analyses and self._analyses[self.best][0].is_consistent

    def _list_local_moves(
        self, explanation: Explanation, analysis: Analysis, excluded: Explanation, is_exact: bool
    ) -> list[tuple[float, Hypothesis]]:
        """Rank the local hypotheses, and record their predicted costs if the linearization `is_exact`."""
        ranked = proposals.rank_local_hypotheses(self.scorer.region.layout, self._priors, analysis)
        # The analysis may be linearized elsewhere than the fit, and a gain is relative to its own squares.
        offset = analysis.fit.squares - self._fits[explanation].squares
        ranked = [(change + offset, item) for change, item in ranked if _is_allowed(item, explanation, excluded)]
        for change, hypothesis in ranked if is_exact or analysis.is_consistent else ():
            if self.costs[explanation] + change > self.costs[self.best] + parameters.MARGIN:
                break
            extended = self._extend(explanation, hypothesis)
            if len(extended) > len(explanation) and change > -MAX_PREDICTED_GAIN:
                self.costs.setdefault(extended, self.costs[explanation] + change)
        return ranked

    def _try_moves(self, explanation: Explanation, moves: Iterable[Explanation]) -> Steps[Explanation]:
        """Return the cheapest of `explanation` and its extensions by each of `moves`."""
        chosen, change_cost = explanation, np.inf
        for move in moves:
            trial = reduce(self._extend, sorted(move), explanation)
            is_change = any(item.kind == Kind.CHANGE for item in move)
            if self._is_hopeless(trial) or (is_change and change_cost == -np.inf):
                continue
            if (
                self._bound_squares(explanation, move) + self._get_prior_cost(trial)
                > self.costs[chosen] + parameters.MARGIN
            ):
                continue
            cost = yield from self._solve(trial, is_trial=True)
            if is_change:  # Wider profiles are tried for as long as they gain.
                change_cost = cost if cost < change_cost + parameters.MARGIN else -np.inf
            if cost < self.costs[chosen] - 0.1:
                chosen = trial
                if trial == self.best and self._fits[trial].squares < 1.5 * self._freedom + 50:
                    yield from self._analyze(trial, MAX_ITERATION_COUNT)
        return chosen

    def _bound_squares(self, explanation: Explanation, move: Explanation) -> float:
        """Return a lower bound of the squares after `move`: a gateway's failure frees more than its other faults."""
        (kind, gateway, _), *_ = move
        if kind not in GATEWAY_KINDS:
            return 0.0
        fit = self._fits.get(self._extend(explanation, Hypothesis(Kind.FAILED_GATEWAY, gateway)))
        return 0.0 if fit is None or kind == Kind.FAILED_GATEWAY else fit.squares

    def _swap(self, explanation: Explanation, excluded: Explanation) -> Steps[None]:
        """Score the single hypotheses that could take the place of a cheap one."""
        analysis, positions = yield from self._analyze(explanation, 1)
        ranked = self._list_local_moves(explanation, analysis, excluded, True)
        limit = self.costs[self.best] - self.costs[explanation]
        local = [hypothesis for change, hypothesis in ranked[:2] if change < limit - 1 or -change > MAX_PREDICTED_GAIN]
        moves = [*local, *positions, *proposals.propose_groups(self.hypotheses, analysis, explanation)]
        yield from self._try_moves(
            explanation, (frozenset([h]) for h in moves if _is_allowed(h, explanation, excluded))
        )

    def _try_common_causes(self, explanation: Explanation, excluded: Explanation) -> Steps[None]:
        """Only a hypothesis about many rows can replace faults that are far apart. Some of them may remain."""
        analysis, _ = yield from self._analyze(explanation, 1)
        groups = proposals.propose_groups(self.hypotheses, analysis, explanation)
        moves = [frozenset([item]) for item in groups if _is_allowed(item, explanation, excluded)]
        if (chosen := (yield from self._try_moves(explanation, moves))) != explanation:
            yield from self._descend(chosen, EMPTY, MAX_ITERATION_COUNT, False)

    def _explore(
        self, explanation: Explanation, excluded: Explanation, iteration_count: int = MAX_ITERATION_COUNT
    ) -> Steps[None]:
        """Descend twice, because a hypothesis about many rows outgains any one of the single faults that it covers."""
        if not any(item.kind in (Kind.CHANGE, Kind.MODEL) for item in excluded):
            yield from self._descend(explanation, excluded, iteration_count, False)
            if not excluded and self._is_settled():
                return  # The challenges try the groups, where a cluster or a single fault suggests them.
        yield from self._descend(explanation, excluded, iteration_count, True)

    def _descend(
        self, explanation: Explanation, excluded: Explanation, iteration_count: int, has_groups: bool
    ) -> Steps[None]:
        """Add the most useful hypotheses that are not `excluded`, until none is worth its cost."""
        for _ in range(MAX_GROUP_STEP_COUNT if has_groups else MAX_LOCAL_STEP_COUNT):
            if len(explanation) > MAX_HYPOTHESIS_COUNT or self.scorer.solve_count >= MAX_SOLVE_COUNT:
                return
            analysis, positions = yield from self._analyze(explanation, iteration_count)
            if analysis.fit.squares < MAX_PLAUSIBLE_START_SQUARES and explanation == self.best:
                self._start = analysis.fit.point
            ranked = self._list_local_moves(explanation, analysis, excluded, iteration_count == 1)
            # The best of each kind is solved, because the prediction for a finite variance depends on the point.
            near_best = [item for change, item in ranked if change < 0.9 * min(ranked[0][0], 0)]
            local = list({item.kind: item for item in near_best[::-1]}.values())[::-1][:MAX_LOCAL_TRIAL_COUNT]
            singles = [*local, *positions]
            if has_groups:
                singles += proposals.propose_groups(self.hypotheses, analysis, explanation)
            moves = [frozenset([item]) for item in singles if _is_allowed(item, explanation, excluded)]
            chosen = yield from self._try_moves(explanation, moves)
            if chosen == explanation:
                return
            if distant := self._select_distant(chosen - explanation, ranked):
                chosen = yield from self._try_moves(chosen, [distant])
            # A challenge must approach the best cost quickly, and single faults must explain much of a misfit.
            target = self.costs[self.best] if excluded else self._freedom
            if (excluded or not has_groups) and self.costs[chosen] > target + 4 * parameters.SENSOR_COST:
                progress = (self.costs[explanation] - self.costs[chosen]) / (self.costs[explanation] - target)
                if progress < parameters.MIN_PROGRESS:
                    return
            explanation, iteration_count = chosen, MAX_ITERATION_COUNT

    def _select_distant(self, added: Explanation, ranked: list[tuple[float, Hypothesis]]) -> Explanation:
        """Return the ranked hypotheses that are the best in their surroundings, and far from those just `added`."""
        if any(item.kind in (Kind.CHANGE, Kind.MODEL) for item in added):
            return EMPTY
        distances, selected = self.hypotheses.count_hops(added), []
        for change, hypothesis in ranked:
            if change > -parameters.MARGIN:
                break
            buses = self.hypotheses.find_buses(hypothesis)
            if distances[buses].min() > parameters.CLUSTER_HOP_COUNT and hypothesis.kind <= Kind.METER:
                selected.append(hypothesis)
            distances = np.minimum(distances, self.hypotheses.get_hop_counts(hypothesis))
        return frozenset(selected)


def _is_widened(narrow: Explanation, wide: Explanation) -> bool:
    return all(any(is_covered(item, other) for other in wide) for item in narrow - wide)


def _is_allowed(hypothesis: Hypothesis, explanation: Explanation, excluded: Explanation) -> bool:
    return hypothesis not in explanation and not any(is_covered(item, hypothesis) for item in excluded)
