"""Decides which other areas must search because of an area's conclusion."""

from collections.abc import Iterable

from gridtwin.estimation.explanations.conclusion import Conclusion
from gridtwin.estimation.explanations.hypotheses import KNOWN_CHANGE, Hypothesis, Kind
from gridtwin.estimation.explanations.search import Search
from gridtwin.estimation.parameters import MARGINAL_SIGMAS


def _find_home_areas(search: Search, hypotheses: Iterable[Hypothesis]) -> set[int]:
    bus_area = search.scorer.region.bus_area
    return {area for item in hypotheses for area in bus_area[search.hypotheses.find_buses(item)].tolist()}


def _is_marginal(search: Search, hypothesis: Hypothesis) -> bool:
    """Return whether old readings beside a step, which their sensors are about to replace, may have suggested it."""
    return search.is_on_trial(hypothesis) and search.log.records[hypothesis].significance < MARGINAL_SIGMAS


class Announcer:
    """Announces each hypothesis once. Most weak ones vanish with the next reading, so they must be found twice.

    A marginal one wakes only the areas of the plausible faults, until it has outlasted its readings or has grown.
    """

    def __init__(self, area: int) -> None:
        self._area = area
        self._announced: dict[tuple[Kind, int], bool] = {}
        """Whether each was marginal at the time."""
        self.unconfirmed: set[tuple[Kind, int]] = set()

    def find_woken_areas(self, search: Search, conclusion: Conclusion, may_wait: bool) -> frozenset[int]:
        """The area of a fault wakes all that it affects, and any other area wakes only that one."""
        suspected = {item[:2] for item in conclusion.shared}
        self._announced = {key: value for key, value in self._announced.items() if key in suspected}
        previous, self.unconfirmed, woken = self.unconfirmed | self._announced.keys(), set(), set[int]()
        for hypothesis in conclusion.explanation - {KNOWN_CHANGE}:
            key, is_marginal = hypothesis[:2], may_wait and _is_marginal(search, hypothesis)
            if key in self._announced and (is_marginal or not self._announced[key]):
                continue
            areas = _find_home_areas(search, [hypothesis])
            if self._area in areas and is_marginal:
                areas = _find_home_areas(search, conclusion.shared - {KNOWN_CHANGE}) & conclusion.affected_areas
            elif self._area in areas:
                areas = set(conclusion.affected_areas)
            areas.discard(self._area)
            if areas and may_wait and key not in previous and search.is_weak(hypothesis):
                self.unconfirmed.add(key)
            else:
                self._announced[key] = is_marginal
                woken |= areas
        return frozenset(woken)
