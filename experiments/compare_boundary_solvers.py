"""Counts the message rounds of both boundary solvers, and compares their values and sigmas, in one process.

Usage: PYTHONPATH=. python experiments/compare_boundary_solvers.py BUS_COUNT AREA_COUNT [no-angles]
"""

import asyncio
import sys
import time

import numpy as np

from experiments.admm.solver import AdmmSolver
from gridtwin.estimation.boundary.exchange import create_memory_exchanges
from gridtwin.estimation.boundary.merge_tree import MergeTreeSolver
from gridtwin.estimation.boundary.placement import assign_areas
from gridtwin.estimation.estimator import Estimator
from gridtwin.model.state import concatenate_states
from tests.estimation.support import (
    assert_power_balances,
    create_case,
    create_system,
    flatten_state,
    get_errors,
    get_sigma_floor,
)

WORKER_COUNT = 3


class CountingExchange:
    def __init__(self, exchange):
        self.receive, self._send, self.tags, self.byte_count = exchange.receive, exchange.send, set(), 0

    def send(self, worker_index, tag, payload):
        self.tags.add(tag)
        self.byte_count += len(payload)
        self._send(worker_index, tag, payload)


async def run_attempt(case, estimators):
    frames, area_worker = dict(enumerate(case.get_frames())), assign_areas(case.system.partition, WORKER_COUNT)
    exchanges = [CountingExchange(exchange) for exchange in create_memory_exchanges(WORKER_COUNT)]
    started_at_s = time.process_time()
    parts = await asyncio.gather(
        *(e.estimate(case.as_of_us, frames, area_worker, i, exchanges[i]) for i, e in enumerate(estimators))
    )
    tags = set().union(*(exchange.tags for exchange in exchanges))
    costs = (
        f"gauss_newton_rounds={estimators[0].round_count} message_rounds={len(tags)}"
        f" sent_mb={sum(e.byte_count for e in exchanges) / 1e6:.1f} cpu_s={time.process_time() - started_at_s:.3f}"
    )
    return concatenate_states([state for part in parts for state in part.values()]), costs


def main():
    system = create_system(int(sys.argv[1]), int(sys.argv[2]), has_angles="no-angles" not in sys.argv)
    schemes = {
        name: [Estimator(system, solver) for _ in range(WORKER_COUNT)]
        for name, solver in (("merge_tree", MergeTreeSolver), ("admm", AdmmSolver))
    }
    schemes["admm"][0].prepare([])
    meshed = np.bincount(system.grid.branches.to_bus_index)[system.grid.branches.to_bus_index] > 3
    trip = [(int(np.flatnonzero(meshed)[5]), side) for side in (0, 1)]
    for seed, (start, open_ends) in enumerate([("cold", []), ("warm", []), ("warm", []), ("trip", trip)]):
        case, states = create_case(system, seed, open_ends, time_s=seed), []
        for name, estimators in schemes.items():
            state, costs = asyncio.run(run_attempt(case, estimators))
            assert_power_balances(system, state)
            errors = get_errors(case, state)
            within = f"one_sigma={np.mean(errors < 1):.3f} three_sigma={np.mean(errors < 3):.4f}"
            print(f"{start} {name}: {costs} published={len(errors)} {within} rejections={len(state.rejections)}")
            states.append(state)
        exact, pairwise = states
        sigma, floor = flatten_state(exact, "sigma"), get_sigma_floor(exact)
        difference = np.abs(flatten_state(pairwise, "value") - flatten_state(exact, "value")) / np.maximum(sigma, floor)
        ratio = np.maximum(flatten_state(pairwise, "sigma"), floor) / np.maximum(sigma, floor)
        with np.printoptions(precision=3, suppress=True):
            print("  difference in sigmas, p50 p99 max:", np.nanpercentile(difference, [50, 99, 100]))
            print("  sigma ratio, min p50 p90 max:", np.nanpercentile(ratio, [0, 50, 90, 100]), flush=True)


if __name__ == "__main__":
    main()
