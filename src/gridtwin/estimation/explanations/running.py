"""A search that proceeds in short steps, its urgency, and the budget of a worker's searches."""

from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property

from gridtwin.estimation.alignment.aligner import Alignment
from gridtwin.estimation.explanations.conclusion import Conclusion
from gridtwin.estimation.explanations.search import Search, Steps

STEP_SOLVE_COUNT = 2


@dataclass
class Budget:
    """The solves that a worker's searches may still do in this attempt."""

    solve_count: float


class Urgency(IntEnum):
    """The order in which a worker runs its searches."""

    NONE = 0
    ROUTINE = 1
    """No new evidence asks for it, so nothing is withheld while it waits."""
    TENTATIVE = 2
    """As DEFERRABLE, if the next solve still has a large residual. A noisy reading is usually replaced by then."""
    DEFERRABLE = 3
    PROMPT = 4
    """It restarts a search of lower urgency."""
    URGENT = 5
    """As PROMPT, and the values are withheld until then."""


@dataclass
class RunningSearch:
    create_search: Callable[[], tuple[Steps[Conclusion], Search]]
    alignment_steps: Steps[Alignment] | None
    """These change the readings, so they precede `create_search`. None once they have ended."""
    as_of_us: int
    urgency: Urgency
    requested_at_us: int
    is_live: bool
    conclusion: Conclusion | None = None
    alignment: Alignment | None = None

    @cached_property
    def _steps_and_search(self) -> tuple[Steps[Conclusion], Search]:
        return self.create_search()

    @property
    def search(self) -> Search:
        """Only for use after the `alignment_steps`."""
        return self._steps_and_search[1]

    @property
    def solve_count(self) -> int:
        return self.search.scorer.solve_count if self.alignment_steps is None else 0

    def advance(self) -> None:
        """Do one step, of about a millisecond."""
        if self.alignment_steps is not None:
            try:
                next(self.alignment_steps)
            except StopIteration as stop:
                self.alignment, self.alignment_steps = stop.value, None
            return
        steps, search = self._steps_and_search
        solve_limit = search.scorer.solve_count + STEP_SOLVE_COUNT
        try:
            while search.scorer.solve_count < solve_limit:
                next(steps)
        except StopIteration as stop:
            self.conclusion = stop.value
            search.release_solutions()
