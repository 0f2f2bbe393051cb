"""What the stages of one area share. See journal/stage-kernels.md."""

import math
from typing import Final

from gridtwin.arrays import BoolArray, FloatArray, IndexArray, RecordArray
from gridtwin.estimation.boundary.blocks import BoundaryBlock
from gridtwin.estimation.measurements.bursts import BurstFilter
from gridtwin.estimation.measurements.failures import FailureDetector
from gridtwin.estimation.network.layout import Tables
from gridtwin.estimation.network.operations import OperationHistory
from gridtwin.estimation.publication.relaxation import Relaxation
from gridtwin.estimation.publication.states import StateBuilder
from gridtwin.estimation.solver.variances import Variances
from gridtwin.structs import Struct, define_struct


@define_struct
class Inputs(Struct):
    """The facts about an attempt's frame. Only `loading` writes them."""

    gateway_age_us: IndexArray
    has_missed_change: BoolArray
    """Whether each gateway is late, and its readings precede the latest change."""
    as_of_us: int = 0
    elapsed_us: int = 0
    """Since the previous attempt; 0 without an estimate."""
    min_gateway_age_us: int = 0
    has_frame: bool = False
    is_live: bool = False
    is_next_attempt_near: bool = False


@define_struct
class Start(Struct):
    """The quality of the point at which an attempt starts. `labelling` sets it, and `loading` improves it."""

    is_cold: bool = True
    """It is no estimate of the whole grid."""
    is_flat: bool = True
    needs_screening: bool = True
    """It stays set during an attempt, so that screening is repeated unless the attempt completes."""
    was_unsettled: bool = False
    failure_count: int = 0


@define_struct
class Progress(Struct):
    """The state of the Gauss-Newton iteration. `loading` starts it, and `solving` advances it."""

    has_failed: bool = False
    residual_score: float = 0.0
    """The largest normalized residual of the latest round, if it is large and the linearization permits a test."""
    is_top_row_global: bool = False
    has_suspicious_rows: bool = False
    is_unsettled: bool = False
    is_boundary_unsettled: bool = False
    """Whether the latest step was distorting, or was inexact after a distorting one in any area."""
    is_weakness_untested: bool = False
    needs_retest: bool = False
    error: float = math.inf
    """Of the latest step's linearization, in sigmas."""
    step: float = 0.0
    """The largest change of a reading's estimate in that step, in sigmas."""
    previous_step: float = 0.0
    """From the attempt's previous linearization point; 0 without one."""
    step_fraction: float = 1.0
    steps_since_raise: float = math.inf
    """The Gauss-Newton steps since `roots.raise_low_voltages`."""
    untested_us: int = 0
    """The time since the outliers were last tested."""


@define_struct
class AreaContext(Struct):
    tables: Tables
    quantity_map: RecordArray
    block: BoundaryBlock
    boundary_buses: IndexArray
    offsets: FloatArray
    """Of the boundary buses' point from the shared base."""
    components: RecordArray
    scores: FloatArray
    """In float32: each row's normalized residual, if it is large."""
    deadbands: FloatArray
    external_deadband: Final[float]
    has_deadbands: Final[bool]
    rejects_bad_data: Final[bool]
    max_residual: Final[float]
    inputs: Inputs
    start: Start
    progress: Progress
    operations: OperationHistory
    bursts: BurstFilter
    failures: FailureDetector
    relaxation: Relaxation
    variances: Variances
    states: StateBuilder
