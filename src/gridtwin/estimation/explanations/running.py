"""A search that proceeds in short steps, its urgency, and the budget of a worker's searches."""

from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from enum import IntEnum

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
    steps: Steps[Conclusion]
    search: Search
    as_of_us: int
    urgency: Urgency
    requested_at_us: int
    is_live: bool
    conclusion: Conclusion | None = None
    alignment: Alignment | None = None
    preparation: Iterator[None] | None = None

    def align_first(
        self, steps: Generator[None, None, Alignment], restart: Callable[[], tuple[Steps[Conclusion], Search]]
    ) -> None:
        """Do `steps` before the search, which `restart` then creates anew from the readings that they have changed."""

        def prepare() -> Iterator[None]:
            self.alignment = yield from steps
            (self.steps, self.search), self.preparation = restart(), None

        self.preparation = prepare()

    def advance(self) -> None:
        """Do one step, of about a millisecond."""
        if self.preparation is not None:
            next(self.preparation, None)
            return
        scorer = self.search.scorer
        solve_limit = scorer.solve_count + STEP_SOLVE_COUNT
        try:
            while scorer.solve_count < solve_limit:
                next(self.steps)
        except StopIteration as stop:
            self.conclusion = stop.value
