"""Suggests a shard for each area from the areas' loads. No I/O. See journal/shard-map.md."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from gridtwin.arrays import FloatArray
from gridtwin.model.shard_map import SHARDS_PER_WORKER, choose_block_count, create_initial_map

TOLERANCE = 0.05
"""A shard's load may differ from the mean by this share. A finer balance would not outlast the measurement."""
MAX_STEP_LOAD_FACTOR = 1.25
"""While areas move, a shard has those that leave and those that arrive: at most this multiple of the highest load."""


def count_frame_requests(area_shards: Sequence[int], area_workers: Sequence[int]) -> int:
    """For each version, a worker sends one request to each shard that has one of its areas."""
    return len(set(zip(area_shards, area_workers, strict=True)))


def compute_shard_loads(area_shards: Sequence[int], loads: FloatArray, shards: Sequence[int]) -> dict[int, float]:
    sums = np.bincount(area_shards, loads, max(shards) + 1)
    return {shard: float(sums[shard]) for shard in shards}


def suggest_shards(
    area_shards: Sequence[int], loads: FloatArray, area_workers: Sequence[int], shards: Sequence[int]
) -> list[int]:
    """Return shards that even out `loads` with few moves, and leave each worker about SHARDS_PER_WORKER at most."""
    result, worker_count = list(area_shards), len(set(area_workers))
    if count_frame_requests(result, area_workers) > 2 * SHARDS_PER_WORKER * worker_count:
        block_count = choose_block_count(len(result), len(shards), worker_count)
        result = [shards[index] for index in create_initial_map(len(result), len(shards), block_count).area_shards]
    while move := _find_move(result, loads, area_workers, shards):
        for area in move[0]:
            result[area] = move[1]
    return result


def _find_move(
    area_shards: list[int], loads: FloatArray, area_workers: Sequence[int], shards: Sequence[int]
) -> tuple[list[int], int] | None:
    """Return areas and their target. Each such move lowers the sum of the squared loads, so the search ends."""
    shard_loads, mean = compute_shard_loads(area_shards, loads, shards), loads.sum() / len(shards)
    cells: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
    for area, cell in enumerate(zip(area_shards, area_workers, strict=True)):
        cells[cell].append(area)
    area_counts, target = Counter(area_shards), min(shards, key=shard_loads.__getitem__)
    worker_shard_counts = Counter(worker for _, worker in cells)
    for source in sorted(shards, key=shard_loads.__getitem__, reverse=True):
        excess, deficit = shard_loads[source] - mean, mean - shard_loads[target]
        if excess <= 0 or max(excess, deficit) <= TOLERANCE * mean:
            return None
        candidates = []
        for (_, worker), areas in (item for item in cells.items() if item[0][0] == source):
            is_used, cell_load = (target, worker) in cells, float(loads[areas].sum())
            # All of a worker's areas on one shard move without a further request, and stay scattered.
            if not is_used and 0 < cell_load <= min(excess, deficit) + TOLERANCE * mean:
                candidates.append((0, 0, -cell_load, areas))
            rank = 1 if is_used or len(areas) == 1 else 2
            candidates += [(rank, worker_shard_counts[worker], -float(loads[area]), [area]) for area in areas]
        for *_, negative_load, areas in sorted(candidates):
            if 0 < -negative_load < 0.9 * (excess + deficit) and len(areas) < area_counts[source]:
                return areas, target
    return None


def select_step(area_shards: Sequence[int], loads: FloatArray, final_shards: Sequence[int]) -> Mapping[int, int]:
    """Return the targets of those areas that can move at the same time, on the way to `final_shards`."""
    shards = sorted({*area_shards, *final_shards})
    shard_loads, area_counts = compute_shard_loads(area_shards, loads, shards), Counter(area_shards)
    max_load = MAX_STEP_LOAD_FACTOR * max(shard_loads.values())
    moves = {area: shard for area, shard in enumerate(final_shards) if shard != area_shards[area]}
    step: dict[int, int] = {}
    for area, target in moves.items():
        if area_counts[area_shards[area]] > 1 and shard_loads[target] + loads[area] <= max_load:
            step[area] = target
            shard_loads[target] += loads[area]
            area_counts[area_shards[area]] -= 1
    return step or moves
