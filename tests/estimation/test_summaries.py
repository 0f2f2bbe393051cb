"""What a worker knows of the tie ends of other workers."""

import asyncio

import numpy as np

from gridtwin.estimation.boundary.exchange import create_memory_exchanges
from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.network.layout import LIVE
from tests.estimation.support import create_case, create_system


async def test_all_workers_agree_on_the_ties_and_an_adopted_area_knows_its_neighbours_readings():
    system = create_system(600, 9)
    case, area_worker = create_case(system), assign_areas(system.partition, 3)
    estimators, exchanges = [Estimator(system) for _ in range(3)], create_memory_exchanges(3)
    frames = dict(enumerate(case.get_frames()))
    await asyncio.gather(
        *(item.estimate(case.as_of_us, frames, area_worker, i, exchanges[i]) for i, item in enumerate(estimators))
    )
    first, *others = (estimator._grid for estimator in estimators)
    for other in others:
        np.testing.assert_array_equal(first.base, other.base)
        np.testing.assert_array_equal(first.slots, other.slots)
    readings = np.max([grid.tie_table["reading"] for grid in (first, *others)], axis=0)
    assert (readings == LIVE).sum() > (first.tie_table["reading"] == LIVE).sum()
    first.update_assignment(np.zeros_like(area_worker), 0)
    np.testing.assert_array_equal(first.tie_table["reading"], readings)
