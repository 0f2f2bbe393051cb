"""The tables that kernels share. All values are per unit and radians.

A *variable* is a pair of unknowns: a bus's (angle, magnitude), or the (P, Q) of a branch end whose flow does not
follow from voltages. An *element* is a pair of rows, each a function of the variables, with or without a reading.
Element k has rows 2k and 2k + 1. In order, the elements are: voltages (angle, magnitude) of own and ghost buses,
injections (P, Q), branch-end flows (P, Q), currents (magnitude, unused) and links. A *ghost* is a neighbouring area's
bus at the far end of a tie. A *link* is the voltage mismatch across a branch, given the flow variable at one end;
it is zero if the branch is closed. Branch b has the ends 2b (from) and 2b + 1 (to).
"""

from typing import Final, TypeAlias

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.columns import Columns
from gridtwin.structs import Struct, define_struct

# How the flow at a branch end is modelled.
MODE_ZERO = 0
MODE_SHUNT = 1  # Closed here and open at the far end.
MODE_SERIES = 2  # Closed at both ends.
MODE_SHORT = 3  # Closed at both ends, with an impedance too small for the admittance form.
MODE_FREE = 4  # A flow variable that no branch equation constrains.
MODE_REMOTE = 5  # A flow variable of the neighbouring area.

# The source of an end's flow variable.
FLOW_NONE = 0
FLOW_OWN = 1
FLOW_PARTNER = 2

# A set of hypotheses about a branch has bit (is_from_closed + 2 * is_to_closed) set for each member.
BOTH_CLOSED = 8
ALL_HYPOTHESES = 15
FROM_CLOSED = 10
TO_CLOSED = 12
IS_BOUNDED = 32  # Accompanies the hypotheses of a branch that is modelled as closed although it may be open.
NEEDS_SEARCH = 16  # Accompanies the hypotheses of a tie that neither its reports nor its areas decide.

# A breaker's report. OPEN and CLOSED equal the members of Position.
UNREPORTED = 0
OPEN = 1
CLOSED = 2

# What is known about the energization of a bus.
UNDETERMINED = 0
LIVE = 1
DEAD = 2
DISPUTED = 3  # A lone zero voltage behind closed breakers, or a voltage without a source.

# Why a reading is not used.
ACCEPTED = 0
REJECTED = 1
DISCOUNTED = 2  # It describes an earlier grid, or only a rival explanation doubts it; its sensor is not listed.
DIVERGED = 3
OFF_SCALE = 4  # A voltage of zero: evidence of de-energization, and no row of the solve.

PROBE_COUNT = 2
CRITICAL_SIDE = 1 + PROBE_COUNT
SIDE_COUNT = 2 + PROBE_COUNT
"""Right-hand sides per solve: the Gauss-Newton step, random vectors of the null space, and critical sensors' errors.
They are the four lanes of a vector in `solver.sparse`."""

BUS_DTYPE = np.dtype(
    [
        ("shunt", "c16"),  # The power that the shunt draws at 1 per unit of voltage.
        ("nominal_shunt", "c16"),
        ("constraint_weight", "f8"),  # Of the model's zero injection; 0 without one.
        ("zero_injection_weight", "f8"),  # The same, unless the conclusion doubts it.
        ("reference_rank", "i8"),  # The bus of lowest rank is its island's angle reference.
        ("reference_angle", "f8"),
        ("angle_reading", "f8"),
        ("angle_age_s", "f8"),
        ("anchor_angle", "f8"),  # An earlier reading, from which the next rate is measured.
        ("anchor_time_us", "i8"),
        ("measured_rate", "f4"),  # Of the angle readings, per second.
        ("latest_rate", "f4"),  # Between the last two readings. With a slack bus, `measured_rate` is a median of three.
        ("previous_rate", "f4"),
        ("island_rate", "f4"),
        ("has_rate", "?"),
        ("had_slack", "?"),  # In the bus's island, in the previous attempt.
        ("incident_start", "i4"),
        ("incident_stop", "i4"),
        ("component", "i4"),
        ("gateway", "i4"),  # Of its analog sensors, within the area; -1 without any.
        ("step_size", "f4"),  # Of a step in its injection or flows that this frame shows first; otherwise 0.
        ("step_age_us", "i4"),
        ("sourceless_age_us", "i4"),  # As its island's.
        ("is_slack", "?"),
        ("is_source", "?"),
        ("reading", "u1"),  # The energization that the bus's own readings indicate.
        ("dead_sensor_count", "u1"),
        ("has_witnessed_outage", "?"),  # Two gateways' voltage readings show its part of the area de-energized.
        ("was_dead", "?"),  # By `reading`, when it was last outside a pocket.
        ("has_readings", "?"),
        ("energization", "u1"),
        ("has_missing_load", "?"),
        ("has_unknown_shunt", "?"),  # A sensor of a switched shunt has no usable report.
        ("is_shunt_free", "?"),  # No conclusion has estimated that shunt either, so the balance of Q is unused.
        ("is_unexplained", "?"),  # No explanation fits here, or the search has not ended.
        ("has_live_reading", "?"),  # Of its voltage, whatever the verdict.
        ("is_solved", "?"),
        ("is_conflicted", "?"),  # Large residuals are nearby, and no search has explained them yet.
        ("is_unsettled", "?"),  # The solve did not converge here.
        ("is_reference", "?"),
        ("uses_angles", "?"),
        ("has_reference", "?"),
    ],
    align=True,
)

END_DTYPE = np.dtype(
    [
        ("bus", "i4"),
        ("far_bus", "i4"),
        ("current_element", "i4"),  # -1 without a current sensor.
        ("mode", "u1"),
        ("report", "u1"),  # Without a breaker sensor, the model's status, which readings can refute too.
        ("assumed_report", "u1"),  # The report to which the branch's `plausible` applies.
        ("is_override", "?"),  # The report is a crew's.
        ("is_doubted", "?"),  # Its sensor says closed but may be stuck, so `report` is UNREPORTED.
        ("may_be_cut", "?"),  # Likewise, because it lies between live and dead buses.
        ("redirected_at_us", "i8"),  # Of the latest end of its flow that coincided with another event in the area.
        ("is_between_flows", "?"),  # Its flow has ended, and later ones on both sides rule out a stopped injection.
        ("has_fitting_angles", "?"),  # It is doubted, but an opening needs a line error too. No conflict is listed.
        ("cut_evidence", "u1"),  # While it may be cut, a code for what the readings say about its two buses.
        ("has_been_closed", "?"),  # By a report or, without a breaker sensor, in the model.
        ("is_inferred_open", "?"),  # Flows have shown its branch open without a report, and not closed since.
        ("is_distrusted", "?"),  # The conclusion doubts all statuses of its gateway.
        ("is_refuted", "?"),  # Its sensor says open, and flows have refuted that, so `report` is UNREPORTED.
        ("is_own", "?"),
        # Closed at both ends: S = self_term * |V|^2 + mutual_term * V * conj(V_far).
        ("self_term", "c16"),
        ("mutual_term", "c16"),
        ("open_term", "c16"),  # Open at the far end: S = open_term * |V|^2.
        # Closed at both ends: V_far / V = drop_slope * conj(S) / |V|^2 + drop_offset.
        ("drop_slope", "c16"),
        ("drop_offset", "c16"),
        ("breaker", "i4"),  # The row in the frame; -1 without one.
        ("gateway", "i4"),  # Of the breaker's sensor, within the area.
        ("change_age_us", "i4"),  # Since the breaker last operated.
        ("conclusion_age_us", "i4"),  # Of the readings behind the branch's `plausible`; at most MAX_READING_AGE_US.
        ("switched_flow", "f4"),  # The estimated flow before that.
        ("opened_at_us", "i8"),  # 0 while it is closed.
        ("refuted_at_us", "i8"),
        ("confirmed_at_us", "i8"),  # When readings last showed it closed after a doubt.
        ("closed_until_us", "i8"),  # When its status last confirmed CLOSED; 0 if that is unknown.
        ("silence_us", "i4"),  # The age of its report if its gateway is silent; otherwise 0.
        ("step_size", "f4"),  # Of the latest step in an injection nearby; 0 without one.
        ("step_age_us", "i4"),
        ("is_step_new", "?"),
        ("drop_flags", "u2"),  # The TIE_DROP_FLAGS of a tie end, and for an own one TIE_DROPPED.
        ("tie_slot", "i4"),  # The row in the table of all tie ends; -1 inside an area.
    ],
    align=True,
)

CORRECTION_DTYPE = np.dtype([("impedance", "<c8"), ("tap", "<c8"), ("charging", "<c8")], align=True)
"""Added to a branch's impedance, to its tap as a fraction, and to the power that its from end's shunt draws."""

BRANCH_DTYPE = np.dtype(
    [
        ("nominal_impedance", "c16"),
        ("nominal_tap", "c16"),
        ("from_shunt", "c16"),  # A nominal admittance.
        ("to_shunt", "c16"),
        ("estimated", CORRECTION_DTYPE),  # By this area.
        ("applied", CORRECTION_DTYPE),  # For a tie, the estimate of the first of its areas that has one.
        ("impedance", "c16"),
        ("total_shunt", "c16"),  # The power that both end shunts draw at 1 per unit of voltage.
        ("link_weight", "f8"),
        ("rating", "f8"),
        ("is_short", "?"),
        ("is_tie", "?"),
        ("plausible", "u1"),  # The hypotheses that the area's conclusion permits; 0 if it leaves them to the reports.
        ("accepted", "u1"),  # The hypotheses that are modelled and published.
        ("modelled", "u1"),  # The same; 0 for a tie in an isolated solve.
        ("is_relaxed", "?"),  # Closed, but with free flows, because the readings determine them too weakly.
        ("has_unknown_tap", "?"),  # Its position sensor has no usable report.
        ("is_tap_free", "?"),  # No conclusion has estimated that tap either, so the branch counts as relaxed.
        ("is_unconfirmed", "?"),  # Reported open, but with free flows until a reading shows that its flow has ended.
        ("has_zero_opening", "?"),  # One gateway reports it open, and a P reading is exactly 0.
        ("is_overdue", "?"),  # Unconfirmed for so long that its positions are withheld too.
        ("may_be_bounded", "?"),  # By the area's conclusion. A tie needs that of both areas.
        ("is_bounded", "?"),  # Modelled as closed, with sigmas that cover the other `accepted` hypotheses.
        ("needs_search", "?"),  # A tie with NEEDS_SEARCH.
    ],
    align=True,
)

ROW_DTYPE = np.dtype(
    [
        ("measured", "f8"),
        ("weight", "f8"),  # As used in the solve.
        ("residual", "f8"),  # Of the linearized problem, after the step.
        ("variance", "f8"),  # Of the estimate, with undetermined variables held fixed.
        ("excess", "f4"),  # The variance that undetermined variables add.
        ("reading_weight", "f4"),  # 0 without a reading.
        ("age_us", "i4"),
        ("verdict", "u1"),
        ("sensor_count", "u1"),
        ("is_stale", "?"),  # Its gateway is silent, or it precedes a step in the area.
    ],
    align=True,
)

HISTORY_DTYPE = np.dtype(
    [
        ("sensor_sigma", "f4"),
        ("max_sensor_sigma", "f4"),  # Of the least accurate of the quantity's redundant sensors.
        ("variance", "f4"),  # Of the fused reading.
        ("oldest_age_us", "i4"),
        ("hidden_variance", "f4"),  # For a step nearby that its sensor would not have reported.
        ("doubt_variance", "f4"),  # From the conclusion.
        ("gateway", "i4"),
        ("bus", "i4"),
        ("end", "i4"),  # Of a flow or a current.
        ("innovation", "f4"),  # The size of a step of a power that this frame shows first; otherwise 0.
        ("is_constrained", "?"),  # It has a sensor, but the model has no injection there.
        ("is_void", "?"),  # Scratch of `apply_verdicts`.
        ("is_corroborated", "?"),  # For a current: other readings determine the flow's direction.
    ],
    align=True,
)

FACT_DTYPE = np.dtype(
    [
        ("value", "f8"),  # The latest fused reading.
        ("time_us", "i8"),
        ("step_time_us", "i8"),  # Of the first reading after the latest step.
        ("step_start_us", "i8"),  # Of the last reading before it.
        ("variance", "f4"),
        ("step_size", "f4"),
        ("oldest_age_us", "i4"),
        ("span_us", "i4"),  # From the oldest of the fused readings to the newest.
        ("fingerprint", "u2"),
        ("flags", "u1"),
        ("sensor_count", "u1"),
        ("is_gateway_behind", "?"),  # It has not reported up to the as-of time.
        ("is_present", "?"),
        ("is_repeated", "?"),
        ("is_transformed", "?"),  # A step reversed it or multiplied it by a power of ten, and nothing confirms that.
        ("is_misscaled", "?"),  # While it is transformed: that step kept its sign.
    ],
    align=True,
)

STEP_DTYPE = np.dtype(
    [("start_us", "i8"), ("end_us", "i8"), ("row", "i4"), ("change", "f4"), ("variance", "f4"), ("is_suspect", "?")],
    align=True,
)
"""A step of a reading, which the grid or a fault caused between the two times. A suspect one looks like a fault."""

DOUBT_DTYPE = np.dtype(
    [
        # These are the row's part of the area's `Conclusion`.
        ("added_variance", "f4"),
        ("obsolete_variance", "f4"),
        ("parameter_variance", "f4"),
        ("protection_variance", "f4"),
        ("is_rejected", "?"),
        # These are its part of the `Alignment`.
        ("shift", "f4"),
        ("shift_variance", "f4"),
        ("aligned_value", "f4"),
        ("is_step_open", "?"),  # It has a recent step for which no event is plausible.
        ("event_age_us", "i4"),  # At the conclusion's as-of time. A newer reading needs no shift.
        # These belong to `explanations.residuals`.
        ("is_outlier", "?"),
        ("is_excused", "?"),  # The outlier may only be old.
        ("gross_error", "f4"),
        ("unchecked_us", "i4"),  # Since the estimate could last test the outlier.
    ],
    align=True,
)

BASIS_DTYPE = np.dtype([("weight", "f4"), ("variance", "f4")])
"""A row in the latest global `compute_variances`."""

QUANTITY_MAP_DTYPE = np.dtype([("scale", "f8"), ("row", "i4"), ("gateway", "i4"), ("is_constrained", "?")], align=True)

ANGLE_TREND, OTHER_TREND, ACTIVE_FLOW_TREND = range(3)
"""Indices into the gains of the lag term."""
TREND_DTYPE = np.dtype(
    [
        ("kind", "u1"),
        ("previous", "f4"),  # The previous estimate; NaN if it was undetermined.
        ("deviation", "f4"),  # Of the estimate from its moving average.
        ("volatility", "f4"),  # The moving average of the squared deviation, less the share of noise.
        ("movement", "f4"),  # The squared deviation, in variances and within a limit.
        ("lag_variance", "f4"),
        ("sigma", "f8"),  # To be published, if the row is observed or determined.
        ("plain_label", "u1"),  # The Label, if the row alone decides that it is known, and it is not rejected; else 0.
        ("adopted_variance", "f4"),  # As published by the area's previous worker; 0 once it has been used.
        ("sensor_sigma", "f4"),  # Of the row's sensor or, for a flow, the larger of both ends'; 0 without a sensor.
        ("baseline", "f4"),  # Of a reactive injection: its latest observed estimate, or else its first. 0 for none.
    ]
)

TIE_END_DTYPE = np.dtype(
    [
        ("angle", "<f4"),
        ("magnitude", "<f4"),
        ("far_angle", "<f4"),  # Of the far bus, if the tie is closed.
        ("p", "<f4"),
        ("q", "<f4"),
        ("p_variance", "<f4"),  # Infinite where undetermined.
        ("q_variance", "<f4"),
        ("age_us", "<i4"),  # Of the readings behind the flow.
        ("change_age_us", "<i4"),
        ("conclusion_age_us", "<i4"),  # 0 without `plausible`.
        ("component", "<i4"),
        ("step_size", "<f4"),  # Of a new step that the tie may carry; otherwise 0.
        ("step_age_us", "<i4"),
        ("report", "u1"),
        ("reading", "u1"),
        ("flags", "<u2"),
        ("plausible", "u1"),
        ("assumed_far_report", "u1"),
        ("supply_time_ms", "<u2"),  # Of a closing that may have energized the tie from here; see `operations`.
        ("correction", CORRECTION_DTYPE),
        ("silence", "u1"),  # Flags of `publication.silence`, after a live solve.
    ],
    align=True,
)
TIE_BRIEF_DTYPE = np.dtype(
    [
        *((name, TIE_END_DTYPE[name]) for name in ("angle", "magnitude", "far_angle", "component", "supply_time_ms")),
        ("reading", "u1"),
        ("accepted", "u1"),  # The tie's hypotheses, with IS_BOUNDED and NEEDS_SEARCH.
    ]
)
"""What every worker needs of every tie end."""
TIE_P_OBSERVED = 1
TIE_Q_OBSERVED = 2
TIE_P_REJECTED = 4
TIE_Q_REJECTED = 8
TIE_WAKES = 16  # The area has a new conclusion that concerns the far end's area.
TIE_UNEXPLAINED = 32
TIE_RELAXED = 64
TIE_UNCONFIRMED = 128
TIE_BOUNDED = 256
TIE_DEAD = 512  # The bus at this end is de-energized.
TIE_P_BALANCED = 1024  # The bus at this end balances with this flow, even if its variance is infinite.
TIE_Q_BALANCED = 2048
# If the tie's flow has just ended: what the idle branches on this side of it lead to.
TIE_REACHES_OPERATION = 4096
TIE_REACHES_LIVE_BUS = 8192
TIE_REACHES_NO_FLOW = 16384
TIE_DROP_FLAGS = TIE_REACHES_OPERATION | TIE_REACHES_LIVE_BUS | TIE_REACHES_NO_FLOW
TIE_DROPPED = 32768  # The area's own reading or estimate has shown that end of the flow.

COMPONENT_DTYPE = np.dtype(
    [
        ("reference_rank", "<i8"),
        ("reference_bus", "<i4"),
        ("reference_error", "<f4"),  # The reference angle minus the bus's angle.
        ("group", "<i4"),  # The first component to which branches that may be closed connect it.
        ("live_count", "<i4"),
        ("dead_count", "<i4"),
        ("angle_count", "<i4"),
        ("angle_cosine", "<f4"),  # Sums over the angle readings minus the buses' angles.
        ("angle_sine", "<f4"),
        ("live_age_us", "<i4"),  # Of the newest reading that shows it live.
        ("newest_angle_age_us", "<i4"),
        ("oldest_angle_age_us", "<i4"),
        ("rate_count", "<i4"),
        ("rate_sum", "<f4"),
        ("rate_square_sum", "<f4"),
        ("has_current_voltage", "?"),  # Evidence of energization that is not stale.
        ("has_angle_sensor", "?"),
        ("had_slack", "?"),
        ("has_slack", "?"),
        ("has_source", "?"),
        ("has_readings", "?"),
        ("has_unconfirmed_opening", "?"),
        ("has_inexact_zero", "?"),  # A dead voltage reading that a failed input card cannot produce.
        ("restoration_age_us", "<i4"),  # Of the latest recent step of a voltage from dead to live, or NO_AGE_US.
    ],
    align=True,
)
"""A component is a set of one area's buses that closed branches connect."""

ISLAND_DTYPE = np.dtype(
    [
        ("rotation", "f8"),  # Aligns the component's angles with its island's.
        ("rate", "f4"),  # At which its angles rotate, per second.
        ("sourceless_age_us", "i4"),  # Of a live reading, if no source can supply the island; otherwise NO_AGE_US.
        ("restoration_age_us", "i4"),  # The least of the components that may be joined to it.
        ("has_live_outlier", "?"),  # It is DEAD, but may be joined to a bus that reads live.
        ("has_slack", "?"),
        ("energization", "u1"),
        ("is_solved", "?"),
        ("uses_angles", "?"),
        ("has_reference", "?"),
        ("is_reference", "?"),
    ],
    align=True,
)
"""What a component learns from the whole grid's connectivity."""


@define_struct
class Tables(Struct):
    """One area's network, readings and estimate."""

    own_count: Final[int]
    """The number of own buses; ghosts follow them in `buses`."""
    injection_start: Final[int]
    flow_start: Final[int]
    current_start: Final[int]
    link_start: Final[int]
    min_pivots: FloatArray
    """For each row of `point`: an unknown with less conditional information than this is undetermined."""
    typical_sigma: Final[float]
    """Of the area's power sensors."""
    buses: Columns
    ends: Columns
    branches: Columns
    incident_ends: IndexArray
    flow_source: ByteArray
    rows: Columns
    history: Columns
    facts: Columns
    steps: RecordArray
    """A ring buffer of the latest steps."""
    step_count: Int64Array
    """Shape (1,): the steps that were ever added."""
    first_times_us: Int64Array
    """Of each row's first reading."""
    reported_times_us: Int64Array
    """For each gateway, the time up to which it had reported in the previous frame."""
    doubts: Columns
    trends: Columns
    variance_basis: Columns
    is_critical: BoolArray
    """Whether each row's value rests on a critical sensor."""
    variance_error: FloatArray
    """Shape (1,): the relative error that the variances may have, because they stem from an earlier attempt."""
    tie_ends: IndexArray
    """The area's own ends of its ties."""
    reading_age_s: FloatArray
    """Shape (1,): the mean age of the readings."""
    activity: FloatArray
    """Shape (2,): how many of the readings have stepped recently, from 0 to 1; and the latest step's age in seconds."""
    noise_share: FloatArray
    """Shape (1,): the squared deviation from its moving average that noise alone gives an estimate, in variances."""
    point: FloatArray
    """Shape (bus_count + end_count, 2): the linearization point of bus voltages, then of end flows."""
    estimate_point: FloatArray
    values: FloatArray
    """Each row's value at `point`."""
    estimates: FloatArray
    """Each row's value at `estimate_point`."""
    pending_step_count: float = 0.0
    """The readings that have stepped, each weighted by the share of periodic readings that still precede its step."""
    mean_step_count: float = 0.0
    """The time average of `pending_step_count`."""
    step_ratio: float = 1.0
    """The ratio of those two counts in the whole grid."""


@define_struct
class Structure(Struct):
    """The sparsity patterns for one choice of flow variables, with their numeric storage.

    Variables are numbered in elimination order, boundary buses last. A block is a row-major 2x2 matrix.
    """

    identifier: Final[int]
    """Unique in the process."""
    interior_count: Final[int]
    element_count: Final[int]
    variable_slot: IndexArray
    """Each variable's row in `Tables.point`. Variable k < link count is the flow variable of link k."""
    entry_start: IndexArray
    entry_variable: IndexArray
    pair_start: IndexArray
    pairs: IndexArray
    """For each product of two entries of an element: (row entry, column entry, block)."""
    column_start: IndexArray
    """Blocks of the lower triangle by column, the diagonal first."""
    block_row: IndexArray
    targets: IndexArray
    """For each block below an interior diagonal, the blocks of its products with itself and with those below it."""
    pair_counts: FloatArray
    """In float32: 1 for a pair on the diagonal, and 2 for one that stands for its transpose too."""
    jacobian: FloatArray
    factor: FloatArray
    covariance: FloatArray
    forward: FloatArray
    """Shape (variable_count, 2, SIDE_COUNT): the right-hand sides after forward substitution."""
    prescribed: FloatArray
    """The values of undetermined unknowns."""
    solution: FloatArray
    scales: FloatArray
    """For each variable, the largest gain entry that is cancelled in its pivot."""
    unit: FloatArray
    """Scratch, with a block for each variable."""


StateTables: TypeAlias = tuple[RecordArray, RecordArray, RecordArray, RecordArray]
"""An area's `State.buses`, `energized`, `branches` and `breakers`, as kernels take them."""
