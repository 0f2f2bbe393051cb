"""Assignment of areas to workers."""

import numpy as np

from gridtwin.arrays import IndexArray
from gridtwin.errors import InvalidInputError
from gridtwin.model.system import Partition


def assign_areas(partition: Partition, worker_count: int) -> IndexArray:
    """Return each area's worker: contiguous ranges of about equal size, which are subtrees where possible."""
    if worker_count < 1:
        raise InvalidInputError(f"worker_count={worker_count} is invalid; expected at least 1")
    area_count = partition.area_count
    ranges = [(area, area + 1) for area in range(area_count)]
    # split_rank[a] is the size of the subtree whose children meet between areas a - 1 and a.
    split_rank = np.zeros(area_count + 1)
    for children in partition.merge_children:
        left, right = sorted(ranges[child] for child in children)
        ranges.append((left[0], right[1]))
        split_rank[right[0]] = right[1] - left[0]
    worker_count = min(worker_count, area_count)
    share = area_count / worker_count
    slack = int(share / 10)
    area_worker = np.zeros(area_count, np.int32)
    for worker in range(1, worker_count):
        first = round(worker * share) - slack
        area_worker[first + int(np.argmax(split_rank[first : first + 2 * slack + 1])) :] = worker
    return area_worker
