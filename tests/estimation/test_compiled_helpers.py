"""A kernel's helper is a plain function when Python calls it, and then a thousand times slower."""

import ast
import sys
from pathlib import Path

import gridtwin
from gridtwin.estimation.warmup import warm_up_kernels
from tests.estimation.timeline import LOADS, Timeline, create_ring_system, run_faults

HELPER_DECORATORS = {"compile_helper", "compile_inline", "compile_allocating_helper"}


def list_helpers():
    return {
        (str(path), node.name)
        for path in Path(gridtwin.__file__).parent.rglob("*.py")
        for node in ast.parse(path.read_text()).body
        if isinstance(node, ast.FunctionDef) and HELPER_DECORATORS & set(map(ast.unparse, node.decorator_list))
    }


def test_python_calls_no_helper_in_attempts_searches_and_checkpoints():
    warm_up_kernels()
    run_faults(Timeline(create_ring_system(3)))  # A profiler would make the compilation of the other kernels slow.
    timelines = [Timeline(create_ring_system(3, scanned_buses=buses)) for buses in ((), LOADS)]
    timelines[0].has_zero_clamp = True
    helpers, called, profiler = list_helpers(), set(), sys.getprofile()
    sys.setprofile(lambda frame, *_: called.add((frame.f_code.co_filename, frame.f_code.co_name)))
    try:
        for timeline in timelines:
            run_faults(timeline)
    finally:
        sys.setprofile(profiler)
    assert {"compute_probe", "has_dropped"} <= {name for _, name in helpers}
    assert {"test_taps", "encode_checkpoint", "advance_search"} <= {name for _, name in called}
    assert not helpers & called
