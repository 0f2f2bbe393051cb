"""Turns the steps in a part that the sensitivities omit into changes of the flows across that part's border."""

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.estimation.alignment.events import Operation
from gridtwin.estimation.alignment.parameters import CLOCK_TOLERANCE_US, MAX_SEED_COUNT
from gridtwin.estimation.alignment.sensitivities import VOLTAGE, Sensitivities
from gridtwin.estimation.explanations.reductions import (
    match_values,
)
from gridtwin.estimation.parameters import EVENT_SPREAD_US


def list_transfers(
    model: Sensitivities,
    steps: RecordArray,
    is_closed: BoolArray,
    reports: list[tuple[list[int], tuple[int, int]]],
    as_of_us: int,
) -> list[Operation]:
    """Return a change of the closed border branches for each group of simultaneous `steps` that no report explains.

    `steps` (`evidence.STEP_DTYPE`) are those of the omitted parts. `reports` has the nodes and the time window of each
    reported change.
    """
    if len(steps) == 0:
        return []
    rows, sizes = model.element_rows[steps["row"] // 2], np.abs(steps["change"])
    parts, is_open = model.omitted_parts[model.buses[rows]], ~steps["is_suspect"]
    starts_us, ends_us = np.int64(as_of_us) - steps["start_age_us"], np.int64(as_of_us) - steps["end_age_us"]

    def find_related_steps(nodes: list[int], window_us: tuple[int, int]) -> BoolArray:
        is_simultaneous = (starts_us <= window_us[1]) & (window_us[0] <= ends_us)
        return np.asarray(is_simultaneous & match_values(parts, model.omitted_parts[nodes]))

    for nodes, (start_us, end_us) in reports:
        is_open &= ~find_related_steps(nodes, (start_us, end_us + EVENT_SPREAD_US))
    transfers, sizes = list[Operation](), sizes * (model.quantities[rows] != VOLTAGE)
    while (sizes * is_open).any() and len(transfers) < MAX_SEED_COUNT:
        seed = int(np.argmax(sizes * is_open))
        bus, start_us, end_us = int(model.buses[rows[seed]]), int(starts_us[seed]), int(ends_us[seed])
        is_related = find_related_steps([bus], (start_us, end_us)) & ~steps["is_suspect"]
        is_open[is_related] = is_open[seed] = False
        branches = tuple(model.find_border_branches(bus, is_closed).tolist())
        if branches and (rows[is_related] != rows[seed]).any():  # A step of one meter is more probably its fault.
            delay_us = end_us - start_us + CLOCK_TOLERANCE_US
            transfers.append(
                Operation(branches, np.full(len(branches), float(sizes[seed])), end_us, max_delay_us=delay_us)
            )
    return transfers
