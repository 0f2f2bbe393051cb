"""A kernel's helper is a plain function when Python calls it, and then a thousand times slower."""

import ast
import sys
from pathlib import Path

import numpy as np

import gridtwin
from gridtwin.estimation.warmup import warm_up_kernels
from tests.estimation.timeline import FEEDER_ID, LOADS, SPUR_ID, Timeline, create_ring_system

HELPER_DECORATORS = {"compile_helper", "compile_inline", "compile_allocating_helper"}


def list_helpers():
    return {
        (str(path), node.name)
        for path in Path(gridtwin.__file__).parent.rglob("*.py")
        for node in ast.parse(path.read_text()).body
        if isinstance(node, ast.FunctionDef) and HELPER_DECORATORS & set(map(ast.unparse, node.decorator_list))
    }


def run_faults(timeline):
    timeline.advance(2)
    timeline.change_setting("tap", 2)
    timeline.change_setting("capacitor", 1)
    timeline.filters["p2"] = np.negative
    timeline.scan_sensors()
    timeline.freeze_sensors("cb11from", "cb11to")
    timeline.switch_branch(SPUR_ID, False)
    timeline.advance(2)
    timeline.switch_branch(FEEDER_ID, False)
    timeline.change_setting("generator", 0)
    timeline.silent_gateways = {"g5"}
    timeline.scan_sensors()
    timeline.move_areas()
    timeline.advance(6)
    timeline.silent_gateways = set()
    timeline.switch_branch(FEEDER_ID, True)
    timeline.scan_sensors()
    timeline.estimate_past(timeline.samples[-1], timeline.samples[-2])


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
    assert {"is_tap_critical", "encode_checkpoint", "advance_search"} <= {name for _, name in called}
    assert not helpers & called
