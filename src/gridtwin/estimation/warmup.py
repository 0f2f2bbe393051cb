"""Compiles or loads every estimation kernel."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import cache
from typing import Any

import numpy as np

from gridtwin.estimation.alignment.warmup import load_alignment_kernels
from gridtwin.estimation.boundary.blocks import Boundary
from gridtwin.estimation.compilation import record_signatures
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.explanations.changes import TARGET_DTYPE, compute_reaches
from gridtwin.estimation.explanations.proposals import Priors, rank_local_hypotheses
from gridtwin.estimation.explanations.region import RegionBuilder
from gridtwin.estimation.explanations.score import Assumptions, Scorer
from gridtwin.estimation.local import estimate_frames
from gridtwin.estimation.network.corrections import set_own_corrections
from gridtwin.estimation.network.layout import CORRECTION_DTYPE, TIE_END_DTYPE
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, EXCLUDED_DTYPE, QUANTITY_DTYPE, Frame
from gridtwin.model.grid import Branches, Buses, Generators, Grid, Substations
from gridtwin.model.sensors import SensorKind, Sensors
from gridtwin.model.system import Breakers, Partition, Quantities, System
from gridtwin.model.tables import create_filled_table

_pending: list[tuple[Any, tuple[Any, ...]]] = []
"""Dispatchers with their signatures. Forked processes inherit them."""


def _create_system() -> System:
    """Return two areas of one bus each, with a tie and a voltage sensor at each end."""
    steps, zeros = np.arange(3, dtype=np.int32), np.zeros(3, np.int32)
    branches = create_filled_table(
        Branches, 1, to_bus_index=1, reactance_pu=0.1, ratio=1, is_from_closed=1, is_to_closed=1
    )
    grid = Grid(
        100.0,
        create_filled_table(Buses, 2),
        branches,
        create_filled_table(Generators, 0),
        create_filled_table(Substations, 0),
    )
    sensors = create_filled_table(Sensors, 2, gateway_index=steps[:2], element_index=steps[:2], sigma=0.01)
    sensors = replace(sensors, kind=np.full(2, SensorKind.VOLTAGE_PU, np.uint8))
    quantities = Quantities(np.full(2, SensorKind.VOLTAGE_PU, np.uint8), steps[:2], np.zeros(2, np.uint8))
    partition = Partition(steps, np.minimum(steps, 1), steps, steps, zeros, steps[None, :2])
    return System(
        grid, sensors, steps, steps[:2], quantities, Breakers(zeros[:0], quantities.side[:0], zeros[:0]), partition, ""
    )


def _call_search_kernels(estimator: Estimator) -> None:
    """A search itself cannot run on placeholder results, so this calls its kernels one by one."""
    system, areas = estimator.system, [estimator.get_area(index) for index in range(2)]
    region = RegionBuilder(system, Boundary(system), np.ones(2, np.bool_)).get_region(0, 0)
    evidence = region.gather_evidence({area.index: area.collect_evidence() for area in areas})
    evidence.ends["impedance"] = evidence.ends["tap"] = evidence.readings["variance"] = 1
    scorer = Scorer(region, evidence, 1.0)
    assumptions = Assumptions(scorer.measured, scorer.measured, np.zeros(1, np.uint8), np.zeros(1))
    analysis = scorer.analyze(assumptions, scorer.solve(assumptions, scorer.create_start(assumptions), 1))
    priors = Priors._make([scorer.measured, *[np.ones(2)] * 2, *[np.ones(1)] * 2, np.ones(2), *[1.0] * 5])
    rank_local_hypotheses(region.layout, priors, analysis)
    scorer.compute_occam_term()
    compute_reaches(np.zeros(0, TARGET_DTYPE), region.hop_counts, np.zeros(0, np.int64), np.zeros((3, 2)), np.zeros(0))
    scorer.compute_covariance(0, 0)
    load_alignment_kernels()
    set_own_corrections(areas[0].tables, np.zeros(2, CORRECTION_DTYPE), np.zeros(1, np.complex128))


def call_kernels() -> None:
    system = _create_system()
    quantities = np.zeros(1, QUANTITY_DTYPE)
    quantities["value"] = quantities["variance"] = 1.0
    frame = Frame(quantities, np.zeros(0, BREAKER_EVIDENCE_DTYPE), np.zeros(0, EXCLUDED_DTYPE), np.zeros(1, np.int32))
    # While signatures are recorded, placeholder results would fail the bad-data tests and start a search.
    estimator = Estimator(system, rejects_bad_data=False)
    estimate_frames(system, [frame, frame], 1, estimator, is_live=True)
    _call_search_kernels(estimator)
    estimator.get_area(0).load_fault_kernels(np.zeros(2, TIE_END_DTYPE))


@cache
def warm_up_kernels() -> None:
    call_kernels()


def _compile_pending(index: int) -> None:
    kernel, signature = _pending[index]
    kernel.compile(signature)


def fill_kernel_cache(process_count: int) -> None:
    """Compile the kernels in `process_count` forked processes. The caller must have no other threads."""
    _pending[:] = record_signatures(call_kernels).items()
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as executor:
        list(executor.map(_compile_pending, range(len(_pending))))
