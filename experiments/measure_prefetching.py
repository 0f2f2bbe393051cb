"""Prefetches the arrays that a stage will read before it runs, in a random half of the calls.

    python -m experiments.measure_prefetching run storm.frames

See journal/stage-kernels.md.
"""

import time
from collections import defaultdict
from functools import cache

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils

from benchmarks.replay import attempts
from gridtwin.columns import Columns
from gridtwin.estimation.area import Area
from gridtwin.estimation.stages.solving import Solver

STAGE_ARRAYS = {
    (Area, "load_frame"): "rows history facts doubts ends branches buses tracks _samples quantity_map estimates",
    (Solver, "condense_model"): "rows history values jacobian factor pairs targets forward variance_basis",
    (Solver, "review_solution"): "rows ends buses values estimates jacobian factor covariance pairs targets forward",
    (Area, "create_state"): "rows doubts trends facts ends branches buses estimates cells",
}


@numba.extending.intrinsic
def prefetch_address(_context, _address):
    def generate_code(_context, builder, _signature, arguments):
        pointer, int32 = builder.inttoptr(arguments[0], ir.IntType(8).as_pointer()), ir.IntType(32)
        function_type = ir.FunctionType(ir.VoidType(), [pointer.type, int32, int32, int32])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        builder.call(function, [pointer, int32(0), int32(2), int32(1)])

    return numba.void(numba.int64), generate_code


@numba.njit
def prefetch_ranges(ranges):
    """Alternate between the ranges, so that their page walks overlap."""
    for offset in range(0, ranges[:, 1].max(), 256):
        for index in range(len(ranges)):
            for line in range(offset, min(offset + 256, ranges[index, 1]), 64):
                prefetch_address(ranges[index, 0] + line)


def wrap_stage(owner, name, durations_s):
    method = getattr(owner, name)

    @cache
    def list_ranges(stage, _structure_id):
        area = stage.context if owner is Area else stage._area
        holders = [area, area.bursts, area.failures, area.tables]
        holders += [stage.final_checks._confirmation] if owner is Area else [stage.structure]
        arrays = {key: value for holder in holders for key, value in vars(holder).items()}
        used_count = 2 * area.tables.link_start
        arrays = [arrays[key] for key in STAGE_ARRAYS[owner, name].split()]
        tables = [array for array in arrays if isinstance(array, Columns)]
        arrays = [array for array in arrays if not isinstance(array, Columns)]
        arrays += [table[field] for table in tables for field in table.dtype.names]
        arrays = [array[:used_count] if len(array) == len(area.tables.rows) else array for array in arrays]
        return np.array([(array.ctypes.data, array.nbytes) for array in arrays])

    def run_stage(stage, *arguments):
        ranges = list_ranges(stage, 0 if owner is Area else stage.structure.identifier)
        is_prefetched, started_s = bool(np.random.default_rng().integers(2)), time.perf_counter()
        if is_prefetched:
            prefetch_ranges(ranges)
        result = method(stage, *arguments)
        durations_s[name, is_prefetched].append(time.perf_counter() - started_s)
        return result

    setattr(owner, name, run_stage)


if __name__ == "__main__":
    durations_s = defaultdict(list)
    for stage_owner, stage_name in STAGE_ARRAYS:
        wrap_stage(stage_owner, stage_name, durations_s)
    attempts.replay_frames(attempts.parse_options())
    for key, values in sorted(durations_s.items()):
        print(*key, f"median {1e6 * np.median(values):.0f} microseconds")
