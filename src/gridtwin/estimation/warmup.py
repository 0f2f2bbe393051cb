"""Compiles or loads every estimation kernel."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import cache
from typing import Any

import numpy as np

from gridtwin.estimation.area import Area
from gridtwin.estimation.compilation import is_stage, load_kernel, record_signatures
from gridtwin.estimation.estimator import Estimator
from gridtwin.estimation.explanations import residuals
from gridtwin.estimation.explanations.screening import Screening
from gridtwin.estimation.explanations.warmup import load_search_kernels
from gridtwin.estimation.idleness import is_frame_empty
from gridtwin.estimation.local import estimate_frames
from gridtwin.estimation.measurements.settings import ReportedSettings, load_reports, remove_untrusted_reports
from gridtwin.estimation.network import islands
from gridtwin.estimation.network.corrections import list_corrected_ties, update_branch_terms
from gridtwin.estimation.network.layout import TIE_END_DTYPE
from gridtwin.estimation.publication import deadbands, discounts, relaxation
from gridtwin.estimation.publication.generators import label_generators, list_monitored_units
from gridtwin.estimation.publication.settings import label_reports, record_conflicts
from gridtwin.estimation.solver import convergence, critical, roots, sparse, taps
from gridtwin.model.frame import BREAKER_EVIDENCE_DTYPE, EXCLUDED_DTYPE, QUANTITY_DTYPE, Frame
from gridtwin.model.grid import Branches, Buses, Generators, Grid, Substations
from gridtwin.model.sensors import SensorKind, Sensors
from gridtwin.model.state import create_unknown_state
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


def _call_fault_kernels(system: System, area: Area, frame: Frame) -> None:
    """Call, after a clean attempt, the kernels that only faulty readings and settings need."""
    tables, context, structure = area.tables, area.context, area.solver.structure
    tie_table, errors, state = (
        np.zeros(2, TIE_END_DTYPE),
        np.zeros(len(tables.rows)),
        create_unknown_state(*area.row_counts),
    )
    residuals.score_rows(tables, context.scores)
    residuals.mark_outliers(tables, structure, False)
    residuals.retest_outliers(tables, 0)
    residuals.readmit_returned_readings(tables, 0)
    residuals.corroborate_currents(tables, structure, False)
    relaxation.count_evidence(tables, tie_table)
    relaxation.count_undetermined_rows(tables)
    relaxation.exclude_weak_rows(tables)
    relaxation.relax_unmeasured_branches(tables, np.zeros(1, np.bool_))
    discounts.withhold_discounted_values(tables, 1.0, state.buses, state.branches)
    deadbands.cover_shared_lag(tables, structure, context.quantity_map, context.deadbands, 0.0)
    islands.exclude_stopped_sources(tables, context.components, np.zeros((0, 2), np.int64), 0)
    list_corrected_ties(tables, 0)
    update_branch_terms(tables)
    critical.add_critical_errors(tables, structure, errors)
    critical.mark_dependent_rows(tables, structure, errors)
    sparse.multiply_covariance(structure, errors, errors.copy())
    rows, no_taps, settings = state.settings, np.zeros(0, taps.TAP_DTYPE), ReportedSettings(system, 0)
    load_kernel(taps.find_critical_taps, tables, structure, no_taps)
    load_kernel(load_reports, settings, frame.quantities, frame.excluded, frame.gateway_age_us, True)
    load_kernel(remove_untrusted_reports, settings)
    load_kernel(label_reports, rows, settings.is_fresh, no_taps, np.zeros(0, np.int32), state.buses, rows)
    load_kernel(record_conflicts, rows, np.zeros(0, np.int64), 0)
    units = list_monitored_units(system.grid, rows, np.zeros(0, np.int32), 0)
    load_kernel(label_generators, units, tables.buses, state.buses, state.energized, rows)
    roots.find_unstable_bus(tables, structure)
    roots.mark_low_buses(tables, np.zeros(1, np.bool_))
    convergence.drop_diverging_rows(tables, 1.0)
    convergence.mark_unexplained_buses(tables, context.scores, 1.0)
    area.create_checkpoint()
    Screening(tables, lambda: structure).run(True)
    is_frame_empty(frame.quantities, frame.breakers, frame.gateway_age_us, state.breakers)


def call_kernels() -> None:
    system = _create_system()
    quantities = np.zeros(1, QUANTITY_DTYPE)
    quantities["value"] = quantities["variance"] = 1.0
    frame = Frame(quantities, np.zeros(0, BREAKER_EVIDENCE_DTYPE), np.zeros(0, EXCLUDED_DTYPE), np.zeros(1, np.int32))
    # While signatures are recorded, placeholder results would fail the bad-data tests and start a search.
    estimator = Estimator(system, rejects_bad_data=False)
    estimate_frames(system, [frame, frame], 1, estimator, is_live=True)
    evidence = {index: estimator.get_area(index).collect_evidence() for index in range(2)}
    load_search_kernels(system, evidence, estimator.get_area(0).tables)
    _call_fault_kernels(system, estimator.get_area(0), frame)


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
        for are_stages in (False, True):  # A stage would compile its missing kernels one by one.
            indices = [index for index, (kernel, _) in enumerate(_pending) if is_stage(kernel) == are_stages]
            list(executor.map(_compile_pending, indices))
