"""The whole estimate in one process."""

from collections.abc import Mapping, Sequence
from typing import Protocol

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.estimation.boundary.exchange import Exchange, create_memory_exchanges
from gridtwin.estimation.estimator import Estimator
from gridtwin.model.frame import Frame
from gridtwin.model.state import State, concatenate_states
from gridtwin.model.system import System


class FrameEstimator(Protocol):
    """An `Estimator`, or the topology processor around one."""

    def advance_deferred_search(self) -> bool: ...

    async def estimate(
        self,
        as_of_us: int,
        frames: Mapping[int, Frame | None],
        area_worker: IndexArray,
        worker_index: int,
        exchange: Exchange,
        is_live: bool = True,
    ) -> dict[int, State]: ...


def estimate_frames(
    system: System,
    frames: Sequence[Frame | None],
    as_of_us: int,
    estimator: FrameEstimator | None = None,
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
