"""The whole estimate in one process."""

from collections.abc import Sequence

import numpy as np

from gridtwin.estimation.boundary.exchange import create_memory_exchanges
from gridtwin.estimation.estimator import Estimator
from gridtwin.model.frame import Frame
from gridtwin.model.state import State, concatenate_states
from gridtwin.model.system import System


def estimate_frames(
    system: System,
    frames: Sequence[Frame | None],
    as_of_us: int,
    estimator: Estimator | None = None,
    *,
    is_live: bool = False,
) -> State:
    """Return the whole grid's state from one frame per area. It needs no event loop, and may be called inside one.

    Pass the same `estimator` again to keep its tables, warm start and verdicts; without one the start is flat.
    With `is_live`, the work is bounded as on a cluster, and the next call completes the deferred searches.
    """
    estimator = estimator or Estimator(system)
    while estimator.advance_deferred_search():
        pass
    area_worker = np.zeros(system.partition.area_count, np.int32)
    coroutine = estimator.estimate(
        as_of_us, dict(enumerate(frames)), area_worker, 0, create_memory_exchanges(1)[0], is_live
    )
    try:
        while True:  # A single worker never waits for a message; it only yields to other tasks.
            coroutine.send(None)
    except StopIteration as stop:
        return concatenate_states(list(stop.value.values()))
