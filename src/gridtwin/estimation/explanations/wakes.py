"""Decides which other areas must search because of an area's conclusion."""

import numpy as np

from gridtwin.estimation.explanations.conclusion import Conclusion
from gridtwin.estimation.explanations.hypotheses import KNOWN_CHANGE, Kind
from gridtwin.estimation.explanations.search import Search


class Announcer:
    """Announces each hypothesis once. Most weak ones vanish with the next reading, so they must be found twice."""

    def __init__(self, area: int) -> None:
        self._area = area
        self._announced: set[tuple[Kind, int]] = set()
        self.unconfirmed: set[tuple[Kind, int]] = set()

    def find_woken_areas(self, search: Search, conclusion: Conclusion, may_wait: bool) -> frozenset[int]:
        """The area of a fault wakes all that it affects, and any other area wakes only that one."""
        self._announced &= {item[:2] for item in conclusion.shared}
        previous, self.unconfirmed, woken = self.unconfirmed, set(), set[int]()
        for hypothesis in conclusion.explanation - {KNOWN_CHANGE}:
            if (key := hypothesis[:2]) in self._announced:
                continue
            homes = set(np.unique(search.scorer.region.bus_area[search.hypotheses.find_buses(hypothesis)]).tolist())
            areas = (conclusion.affected_areas if self._area in homes else homes) - {self._area}
            if areas and may_wait and key not in previous and search.is_weak(hypothesis):
                self.unconfirmed.add(key)
            else:
                self._announced.add(key)
                woken |= areas
        return frozenset(woken)
