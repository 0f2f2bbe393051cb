"""N-1 from files, in one process or several."""

import multiprocessing
import signal
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec

from gridtwin.contingency.security.analysis import SecurityAnalysis
from gridtwin.contingency.security.base_cases import PreparedAnalysis, prepare_model, prepare_version
from gridtwin.errors import InvalidInputError
from gridtwin.model.importers import read_model
from gridtwin.model.validation import validate_grid
from gridtwin.protocol.contingencies import Contingency, ContingencyReport, OutageId, create_report

SHARE_SIZE = 64
MIN_PARALLEL_WORK = 1_000_000
"""In buses times outages. Less takes under a second."""

_inherited: list[SecurityAnalysis] = []
"""What forked workers analyze."""


def prepare_files(
    model_path: Path,
    sensors_path: Path | None,
    readings_path: Path | None,
    as_of_us: int | None,
    frequency_hz: float | None,
    outages: Sequence[OutageId] | None,
    has_reactive_limits: bool,
) -> PreparedAnalysis:
    """The base case is the estimate if there are readings, be they the model's own, and otherwise its power flow."""
    if readings_path is None:
        if sensors_path is not None:
            raise InvalidInputError(f"sensors={str(sensors_path)!r} has no readings; pass --readings, or omit both")
        model = read_model(model_path, frequency_hz)
        if model.is_frequency_assumed:
            raise InvalidInputError(
                f"{model_path} states no frequency, and lines have capacitance; pass --frequency-hz"
            )
        if model.readings is None or len(model.readings) == 0:
            validate_grid(model.grid)
            return prepare_model(model.grid, outages, has_reactive_limits)
    from gridtwin.offline import estimate_files  # Imports the estimator.

    estimate = estimate_files(model_path, sensors_path, readings_path, as_of_us, frequency_hz=frequency_hz)
    prepared = prepare_version(estimate.system, estimate.state, 1, estimate.as_of_us, outages, has_reactive_limits)
    prepared.summary.warnings += estimate.notes
    return prepared


def _analyze_share(numbers: list[int]) -> bytes:
    return msgspec.msgpack.encode(_inherited[0].analyze_outages(numbers))


def analyze_in_processes(prepared: PreparedAnalysis, process_count: int) -> ContingencyReport:
    analysis, numbers = prepared.analysis, prepared.outages.tolist()
    if process_count == 1 or len(numbers) * len(analysis.base.case.load_mva) < MIN_PARALLEL_WORK:
        return create_report(prepared.summary, analysis.analyze_outages(numbers))
    # The first share loads the kernels and factorizes the base case, which the workers inherit.
    rows, _inherited[:] = analysis.analyze_outages(numbers[:1]), [analysis]
    shares = [numbers[start : start + SHARE_SIZE] for start in range(1, len(numbers), SHARE_SIZE)]
    context, ignore_interrupts = multiprocessing.get_context("fork"), (signal.SIGINT, signal.SIG_IGN)
    pool = ProcessPoolExecutor(min(process_count, max(len(shares), 1)), context, signal.signal, ignore_interrupts)
    try:
        for data in pool.map(_analyze_share, shares):
            rows += msgspec.msgpack.decode(data, type=list[Contingency])
    finally:
        pool.shutdown(cancel_futures=True)
        _inherited.clear()
    return create_report(prepared.summary, rows)
