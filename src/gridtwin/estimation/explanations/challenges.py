"""What an area's searches remember of their challenges, so that each repeats only those whose result may differ.

A challenge removes hypotheses from the best explanation and looks for others that could replace them. It takes most of
a search's solves. Only the choice of what is solved depends on this log: every cost comes from the present readings.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.hypotheses import Explanation, Hypothesis


class Record(NamedTuple):
    first_at_us: int
    """Since this as-of time, the hypothesis has been in the best explanation with about the same significance."""
    challenged_at_us: int
    significance: float
    """The square root of what the hypothesis took off the squares at its latest challenge."""


class Rival(NamedTuple):
    """A plausible explanation, relative to the best one."""

    removed: Explanation
    added: Explanation


@dataclass(frozen=True)
class ChallengeLog:
    """Its hypotheses are indices in one region."""

    best: Explanation | None = None
    records: Mapping[Hypothesis, Record] = field(default_factory=dict)
    rivals: tuple[Rival, ...] = ()

    def find_record(self, hypothesis: Hypothesis, gain: float, as_of_us: int) -> Record | None:
        """Return the record of `hypothesis`, unless the `gain` that it now brings shows that its evidence differs."""
        record = self.records.get(hypothesis)
        if record is None or as_of_us < record.challenged_at_us:
            return None
        smaller, larger = sorted([math.sqrt(max(gain, 0.0)), record.significance])
        return record if larger < parameters.MAX_SIGNIFICANCE_RATIO * smaller + parameters.RIVAL_SIGMAS else None

    def is_due(self, hypothesis: Hypothesis, gain: float, as_of_us: int) -> bool:
        """A new hypothesis may rest on readings that are about to be replaced, so the interval grows with its age."""
        if (record := self.find_record(hypothesis, gain, as_of_us)) is None:
            return True
        shortest_us, longest_us = parameters.CHALLENGE_INTERVALS_US
        interval_us = min(shortest_us + 2 * (record.challenged_at_us - record.first_at_us), longest_us)
        return as_of_us - record.challenged_at_us >= interval_us

    def list_rivals(self, best: Explanation) -> list[Explanation]:
        return [(best - rival.removed) | rival.added for rival in self.rivals if rival.removed <= best]

    def create_successor(
        self,
        gains: Mapping[Hypothesis, float],
        challenged: Explanation,
        plausible: Iterable[Explanation],
        as_of_us: int,
    ) -> "ChallengeLog":
        """`gains` has the hypotheses of the best explanation, which is the first of `plausible`."""
        records = {}
        for hypothesis, gain in gains.items():
            record = self.find_record(hypothesis, gain, as_of_us)
            if hypothesis in challenged:
                record = Record(record.first_at_us if record else as_of_us, as_of_us, math.sqrt(max(gain, 0.0)))
            if record:
                records[hypothesis] = record
        best, *others = plausible
        return ChallengeLog(best, records, tuple(Rival(best - item, item - best) for item in others if not best < item))
