"""Withholds a new opening that no status reports, until a second search has found it too.

An open branch has flows of exactly 0, so no sigma covers the error of one search. See journal/bugs/E50-*.md.
"""

import numpy as np

from gridtwin.arrays import RecordArray
from gridtwin.estimation.compilation import compile_entry
from gridtwin.estimation.network.layout import BOTH_CLOSED, OPEN, StateTables, Tables
from gridtwin.estimation.parameters import MAX_CONFLICT_US
from gridtwin.estimation.publication.label_rules import withhold_position, withhold_row
from gridtwin.model.state import Reason

_FROM_FLOWS = int(Reason.INFERRED_FROM_FLOWS)
_CONTRADICTED, _TOPOLOGY_UNKNOWN = int(Reason.CONTRADICTED), int(Reason.TOPOLOGY_UNKNOWN)
OPENING_DTYPE = np.dtype(
    [
        ("found_at_us", "i8"),  # Since when it has been open without a report; 0 while it is not.
        ("was_closed", "?"),  # No opening has been published since it was last closed.
    ],
    align=True,
)


@compile_entry
def withhold_new_openings(
    tables: Tables, openings: RecordArray, state: StateTables, as_of_us: int, searched_at_us: int
) -> None:
    """Update `openings`, which has a row for each branch. `searched_at_us` is the as-of time of the conclusion."""
    branches, breakers = state[2], state[3]
    for index in range(len(openings)):
        opening, branch = openings[index], tables.branches[index]
        if branch.accepted & BOTH_CLOSED:
            opening.found_at_us, opening.was_closed = 0, opening.was_closed or branch.accepted == BOTH_CLOSED
            continue
        first, second = tables.ends[2 * index], tables.ends[2 * index + 1]
        opening.found_at_us = min(opening.found_at_us or as_of_us, as_of_us)
        is_repeated = branch.plausible == 0 or searched_at_us >= opening.found_at_us
        is_confirmed = is_repeated and as_of_us - opening.found_at_us >= MAX_CONFLICT_US
        opening.was_closed &= not (is_confirmed or OPEN in (first.report, second.report))
        if not opening.was_closed:
            continue
        if index < len(branches):
            withhold_row(branches[index], _TOPOLOGY_UNKNOWN)
        for end in (first, second):
            if end.breaker >= 0 and breakers[end.breaker].reason == _FROM_FLOWS:
                withhold_position(breakers[end.breaker], _CONTRADICTED)
