"""What the estimator tells an area about a round, and what the area answers."""

from enum import IntEnum
from typing import Final

from gridtwin.structs import Struct, define_struct


class Change(IntEnum):
    """What an area requests of the next round."""

    NONE = 0
    MODEL = 1
    SEARCH = 3
    """The areas with the largest residuals search, and all agree on the topology again. Never in a live attempt."""
    WITHDRAWAL = 4
    """The area contributes nothing from now on, and all areas discard the step that it distorted."""
    LINEARIZATION = 5
    """Like MODEL, after a step so inexact that it may have distorted other areas' residuals."""


@define_struct
class Round(Struct):
    index: Final[int]
    remaining_count: Final[int]
    is_live: Final[bool]
    """The attempt has few rounds, and leaves to the next attempt what can wait."""
    is_exact: Final[bool]
    """The attempt iterates from a flat start until the step is negligible."""
    is_settled: Final[bool]
    """No area's previous step was inexact enough to distort residuals elsewhere."""
    can_search: Final[bool]
    """This worker's budget of solves is not used up."""
