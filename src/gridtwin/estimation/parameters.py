"""The estimator's thresholds. Each is derived, with its reason, or marked as fitted.

Powers and voltages are per unit. A cost is -2 ln(probability), in the unit of the weighted sum of squares.
"""

from typing import NamedTuple

# Costs of hypotheses. journal/competing-explanations.md has their sensitivity.

SENSOR_COST = 25.0
"""Derived: 5 sigma. Noise exceeds that once in 1.7 million readings, or in one of 5 versions of 330,000 readings."""
MARGIN = 12.0
"""Derived: an explanation that is 400 times less probable than the best is outside three sigma."""
ISOLATED_STEP_COST = 15.0
MAX_ISOLATED_STEP_COUNT = 4
"""Fitted: the cost of blaming a reading that has stepped, in a region where at most this many have."""
TIE_MARGIN = 2.0
"""Derived: explanations within this are about equally probable, and the sensors of all of them are listed."""
SECOND_READING_COST = 7.0
"""Fitted: the cost of a meter's other reading, or of a branch's other status, being wrong too."""
OBSOLETE_READING_COST = 20.0
"""Fitted: for a reading from before a confirmed change nearby."""
SIGNATURE_COST = 16.0
"""Derived: for an exact zero or reversal, SENSOR_COST without the 9 that a wrong value pays for its range."""
SWAP_COST = 26.0
"""Fitted: for two readings that have exchanged their values, which is one fault."""
VOLTAGE_RATIO_COST = 3.0
"""Fitted: for a wrong voltage's cause being its transformer, which feeds the bus's power meters too."""
MIN_SWAP_SIGMAS = 15.0
"""Derived: smaller steps match the difference of two readings by chance too often."""
STATUS_COST = 16.0
"""Fitted: a wrong status is more common than a gross error."""
OBSOLETE_STATUS_COST = 6.0
"""Fitted: for a status whose correction may still be on its way."""
OPERATION_COST = 10.0
"""Fitted: added for a status that has just changed, which a stuck contact cannot do."""
SHUNT_COST = 14.0
"""Fitted. Within the margin of SENSOR_COST, because one snapshot cannot tell a shunt from its bus's Q sensor."""
LOAD_COST = 24.0
"""Fitted. Within the margin of a meter's cost, because a load at a zero injection fits as a flow meter there does."""
METERED_LOAD_COST = 12.0
"""Fitted: a meter at a bus without injection suggests that the model is incomplete."""
EVIDENT_FAILURE_COST = 8.0
"""Fitted: for a gateway that sends exact zeros or exact repeats, or has been silent through a change."""
UNRESPONSIVE_GATEWAY_COST = 16.0
"""Fitted: for a gateway that showed no step while its neighbours did."""
LATE_GATEWAY_COST = 30.0
"""Fitted: for a late gateway where no step suggests that it has missed anything."""
FIXED_COSTS = {
    "TAP": 14.0,
    "SHIFT": 16.0,
    "IMPEDANCE": 22.0,
    "FAILED_GATEWAY": 38.0,
    "REVERSED_GATEWAY": 28.0,
    "WRONG_STATUSES": 26.0,
    "NOISY_GATEWAY": 16.0,
    "MODEL": 6.0,
}
"""Fitted. Those of single parameters include about 8 for the width of their priors."""
GATEWAY_REDUNDANCY_COSTS = (2.0, 3.2)
"""Fitted: for each unit of redundancy that a failed gateway removes, where facts point to it and where none do."""
CLOSED_REPORT_COST = 2.0
"""Fitted: added to WRONG_STATUSES for each closed report. Most breakers are closed, so most wrong reports are open."""
NOISE_GAIN = 1.3
"""Fitted: what noise alone gains for each such unit. Rows that are removed together lose more than each would alone."""
MAX_CLUSTER_COST = 130.0
"""Fitted: six independent faults next to each other are less probable than one that no hypothesis describes."""
CONNECTION_COST = 48.0
"""Fitted: for a bus whose connections differ from the model's. No single fault of a meter is within its margin."""
CONNECTION_HOP_COUNT = 3
"""Fitted: a wrongly modelled branch ends within this distance of where the model has it."""
MIN_SPLIT_BRANCH_COUNT = 4
"""Derived: at a bus with fewer branches, one section has a single branch, whose own hypothesis describes the split."""
MAX_LINE_LOSS_SHARE = 0.1
"""Derived: a line within its rating loses less of its active power."""
RIVAL_SIGMAS = 3.0
"""Derived: as MARGIN. The value under a plausible explanation lies within this many published sigmas."""
MINOR_RIVAL_COST = 4.0
"""Derived: a rival that costs more is right in under one case of eight, so the best estimate is the more accurate."""
WEAK_PARAMETER_SIGMAS = 2.0
"""Fitted: as RIVAL_SIGMAS, for a parameter of the best explanation that a plausible one does without."""
MAX_MINOR_RIVAL_COUNT = 8
"""Bounds the solves of a conclusion. Further rivals are granted their freedoms."""
CLUSTER_HOP_COUNT = 2
"""Derived: a residual spreads to the readings that share a bus's balance or a neighbour's."""

# Priors of the hypotheses.

TAP_SIGMA = 0.05
"""Derived: tap changers span about 10% each way."""
SETTING_RANGE_SIGMAS = 2.0
"""Derived: the table of a setting without a usable report spans this many sigmas, so that no position misfits."""
MAX_PRIOR_SHARE = 0.25
"""Derived: with more of its information from priors, such a setting's estimate could be off by over one sigma."""
SHIFT_SIGMA_RAD = 0.1
"""Fitted: a few steps of a phase shifter."""
IMPEDANCE_SIGMA = 0.3
"""Derived: the field conditions' error of a single reactance."""
PROTECTION_SIGMAS = 4.0
"""Derived: a hidden error over this is its row's added sigma. The row's residual takes a fifth of that back, so the
largest plausible error is at most REFUTATION_SIGMAS of the published sigma."""
PROTECTION_NOISE_SIGMAS = 1.6
"""Derived: so many sigmas of noise are covered in addition, which is 2 on the scale of REFUTATION_SIGMAS."""
HIDDEN_HOP_COUNT = 4
"""Fitted: a disturbance further from a parameter neither hides its evidence nor suggests that it has moved."""
FULL_SCALE_SIGMAS = 500.0
"""Derived: a power sensor's sigma is about 1% of its range, so a larger reading is suspect."""
MIN_ZERO_COUNT = 4
"""Derived: noisy sensors do not read exactly 0, and one meter that clamps small values has up to three readings."""
MIN_ZERO_STEP_COUNT = 2
"""Fitted: after a real opening, the other readings of the gateway step too, and are not exactly 0."""
MIN_REVERSAL_COUNT = 3
"""Derived: one reversed meter has two readings, and a real change seldom negates even one."""
MIN_REPEAT_COUNT = 6
MIN_REPEAT_SHARE = 0.25
"""Fitted: a gateway is frozen if this many periodic readings have repeated exactly, and none has varied, since."""
ACTIVITY_WINDOW_US = 10_000_000
STALL_INTERVAL_RATIO = 3
MIN_STALL_US = 2_000_000
"""Fitted: a gateway with deadbands is frozen if no reading has changed for this multiple of the longest such interval
in one to two windows, and for this long."""
MAX_CHANCE_REPEAT_SHARE = 0.1
"""Fitted: of the other gateways' readings. With noise, only a collision of their 16-bit hashes looks like a repeat."""
MIN_DISCORDANT_COUNT = 12
MIN_DISCORDANT_SHARE = 0.2
"""Fitted: a gateway in which the vote excludes this many of the sensors has failed."""
DISPUTE_SIGMAS = 8.0
"""Fitted: a smaller misfit is more often noise or a step between two scans, so it starts a dispute later."""
MIN_LONE_STEP_SIGMAS = 10.0
"""Derived: in sigmas of one reading. Noise does not cause such a step, so it shows that its gateway is not frozen."""
MIN_SHUNT_SIGMA_PU = 0.05
"""Fitted: one step of a small capacitor bank."""
MODEL_SIGMAS = (0.0125, 0.025, 0.05, 0.1)
"""Derived: these span the field conditions' errors of all line parameters, in factors of 2."""
GRID_MODEL_SIGMAS = (0.0, 0.007, 0.01, 0.014, 0.02, 0.028, 0.04, 0.056, 0.08, 0.113)
"""Derived: the same for the whole grid, whose evidence resolves factors of 2 in the variance."""
MODEL_ERROR_COST = 2.0
"""Fitted: of any level of those but the first."""
LOOP_BRANCH_COUNT = 3.0
"""Fitted: the branches of a typical loop that contribute to its mismatch, and share one residual."""
EDGE_DROP_PU = 0.01
"""Fitted: the edge of a region yields to a mismatch as a branch with this drop does, which is less than most have."""
MAX_EDGE_OFFSET_PU = 0.05
"""Fitted: a larger difference between a region's voltage and the whole grid's has another cause than impedances."""
MAX_SURVEYED_AREA_COUNT = 16
"""Fitted: so many areas score those levels once without a conflict. A few hundred branches resolve them."""
MODEL_REFRESH_US = 3_000_000
"""Fitted: between estimates of an area's impedances, if it has no other fault. They change only with the flows."""
NOISE_FACTORS = (2.0, 4.0, 8.0, 16.0)
"""Derived: these span the field conditions' bursts of 3 to 12 times the noise, in factors of 2."""


class ChangeProfile(NamedTuple):
    """A step of size s adds the sigma `scale * s * decay ** hop_count` to the readings from before it."""

    cost: float
    redundancy_cost: float
    """As GATEWAY_REDUNDANCY_COSTS."""
    scale: float
    decay: float
    spread_us: int
    """Readings up to this much newer than the step count as older."""
    is_one_event: bool
    """All steps have the cause of the earliest, and distant loads have not changed."""
    trusts_silence: bool
    """A sensor without a declared scan period would have reported the change, unless its gateway is behind."""
    has_lone_steps: bool
    shift_factor: float = 0.0
    """The variance that an event of `alignment` has left in a reading grows by this multiple of itself."""


EVENT_SPREAD_US = 340_000
"""Derived: the reports of one event spread over 300 ms, and clocks are tens of milliseconds off."""
MAX_PROMPT_AGE_US = 2 * EVENT_SPREAD_US
"""Derived: a reading that is confirmed up to this age has a gateway that is at most one such spread behind."""
CHANGE_PROFILES = (
    ChangeProfile(0.0, 0.0, 1.0, 0.7, 0, is_one_event=True, trusts_silence=True, has_lone_steps=False),
    ChangeProfile(
        8.0, 1.4, 1.5, 0.85, 0, is_one_event=False, trusts_silence=True, has_lone_steps=False, shift_factor=15.0
    ),
    ChangeProfile(
        14.0, 1.7, 1.2, 0.75, 0, is_one_event=True, trusts_silence=False, has_lone_steps=False, shift_factor=15.0
    ),
    ChangeProfile(
        30.0,
        2.2,
        2.5,
        0.9,
        EVENT_SPREAD_US,
        is_one_event=False,
        trusts_silence=False,
        has_lone_steps=True,
        shift_factor=100.0,
    ),
)
"""Fitted. The first concerns only readings that cannot have shown the change, so every explanation contains it."""
EXPLAINED_STEP_SHARE = 0.15
"""Derived: the profiles count this share of a step that an event explains, so that six sigmas cover a wrong event."""
COMPARABLE_RATIO = 0.15
"""Fitted: a step divides among a bus's branches, so one of this share may have the same cause."""
CROSS_COUPLING = 0.4
"""Fitted: the share of a step in P that may appear in Q, and the reverse."""
UNKNOWN_FLOW_SIGMAS = 100.0
"""Derived: the size of an operation whose flow was never estimated. A typical sensor's sigma is 1% of its flow."""
LATE_GATEWAY_AGE_US = 250_000
"""Derived: a gateway that is further behind the as-of time may hold back a change for more than two prompt flushes."""
STEP_SIGMAS = 4.0
"""Derived: in sigmas of the difference of two readings. A false step needs a misfit as well to have any effect."""
TRANSFORMATION_SIGMAS = 25.0
"""Derived: for a smaller reading, a fifth of all real steps through zero would match its negative within the noise."""
STEP_MEMORY_US = 13_000_000
"""Derived: the slowest scan takes 10 s, and its reading counts for 3 s more."""
EARLIER_FRAME_AGE_US = 4_500_000
"""Derived: a past state compares its readings with those of this much earlier, which precede most that it uses."""

# Bursts of noise. A rate is for a period of 0.26 s. See journal/noise-bursts.md.

BURST_VARIANCE_FACTORS = (9.0, 36.0, 144.0)
"""Derived: these span the field conditions' bursts of 3 to 12 times the noise."""
LARGE_CHANGE_VARIANCE_FACTOR = 10_000.0
"""Derived: a trip moves a flow by its whole value, which is about 100 sigmas."""
BURST_NOISY_SHARE = 0.7
"""Fitted: of the readings in a burst. A change moves as many flows, so that flows alone favour neither."""
CHANGED_LOAD_SHARES = (0.5, 0.04)
"""Fitted: the probability that a change moves the gateway's load with the largest step, and each other one."""
CHANGED_VOLTAGE_SHARES = (0.5, 0.1)
"""Fitted: the same for a voltage, if all of the gateway's voltage steps have one sign, and if not."""
SENSOR_FAULT_LIKELIHOOD = 5e-4
"""Fitted: the tail that single faults add to every state, so that one step proves no burst."""
CHANGE_RATE = 0.01
"""Derived: in the storm, a change moves a gateway's readings about once in 25 s."""
CHANGE_END_RATES = (0.8, 0.1)
"""Derived: prompt sensors report a change within EVENT_SPREAD_US, and the others over a few seconds."""
BURST_END_RATES = (0.15, 0.02)
PERSISTENT_NOISE_S = 1.5
PERSISTENT_BURST_ODDS = 20.0
"""Fitted: a burst lasts 1.7 s on average. Once all of a gateway's readings have been noisy for PERSISTENT_NOISE_S, the
second rate and these prior odds apply."""
PRIOR_STEP_COUNTS = (1.0, 5.0)
MAX_SHARED_STEP_COUNT = 2.0
MAX_BURST_ODDS = 3.0
STEP_COUNT_TIME_S = 20.0
"""Fitted. The prior odds of a burst against a change are those of reverted against confirmed steps. The counts start at
PRIOR_STEP_COUNTS, each other gateway of the area adds at most MAX_SHARED_STEP_COUNT, and they decay over this time."""
CORROBORATION_ODDS = 5.0
"""Fitted: against a burst, for each step that the other readings predict."""
MATCH_SIGMAS = 2.0
"""Fitted: a step matches a prediction, zero or a reversal within this. A wider limit lets noise match too often."""
OPEN_STEP_ODDS = 5.0
"""Fitted: against a change, for each step for which the alignment has found no event."""
BURST_PROBABILITIES = (0.1, 0.6, 0.97)
"""Fitted: to keep a burst whose steps are corroborated; to accept one; to accept one that a solve is about to test."""
MIN_CHECKED_REDUNDANCY = 0.3
"""Derived: a reading that passes a test of 3 sigma with this redundancy is not off by over 6 sigma."""
NOISY_VARIANCE_RATIO = 4.0
"""Derived: a frame's variance that has grown by more contains a burst. The loss of a redundant sensor adds less."""
STRONG_BURST_VARIANCE_RATIO = 20.0
"""Derived: a weaker burst cannot hide a step of 20 sigma, the smallest that must show at once."""
QUIET_UPDATE_INTERVAL_US = 1_000_000
"""Fitted: between updates of the tracks of a gateway without a step. The last clean reading may be this much older."""

# The problem that a search solves.

HALO_BUS_COUNTS = (60, 400)
"""Fitted: the buses of other areas in a region, at first and if the whole grid's residuals persist."""
EQUATION_TOLERANCE_RATIO = 0.2
"""Derived: in sigmas of the best sensor nearby. This adds 4% to a variance, and keeps redundancies above rounding."""
VOLTAGE_PRIOR_SIGMA_PU = 0.1
"""Derived: a bus is either within the operating band or de-energized."""
MAX_DROP_PU = 0.7
"""Derived: a branch with a larger drop across its impedance is beyond its stability limit."""
REFUTATION_SIGMAS = 5.0
"""Derived: as SENSOR_COST."""
POSITION_PARAMETER_SIGMA = 0.05
LOOP_SIGMA = 3e-4
"""Fitted: the errors of a branch's own parameters, and of the others in its loop, that refute no position."""
MIN_DROP_SIGMAS = 20.0
"""Fitted: a flow that steps by less ends within the noise of zero too often by chance."""
CONFIRMATION_SIGMAS = 5.0
"""Fitted: in typical sensor sigmas. A less precise estimate of zero flow does not confirm an opening."""
MAX_CONFIRMATION_DELAY_US = 2_350_000
"""Derived: the slowest flush takes 2 s, and its link and clock 350 ms more."""
OPENING_SIGMAS = 4.0
"""Fitted: so many sigmas cover an unreported opening: fewer than PROTECTION_SIGMAS, since it is linearized."""
TRIP_VOLTAGE_CHANGE = 0.06
"""Fitted: in per unit or radians. A trip that leaves a bus energized seldom moves its voltage by more."""
MIN_LINK_SHARE = 0.1
"""Fitted: where a branch's flow takes up less of a voltage mismatch, its opening is too large a change to linearize."""
MAX_BOUNDED_FLOW_SIGMAS = 100.0
"""Derived: in sensor sigmas, each about 1% of a flow. A flow that is less certain is undetermined."""
UNEXPLAINED_SIGMAS = 6.5
"""Derived: above the 5 sigma that any explanation may leave, by the effect of granting other freedoms."""

# The steps of a search. See journal/search-cost.md.

MAX_HYPOTHESIS_COUNT = 32
MAX_LOCAL_STEP_COUNT = 6
MAX_GROUP_STEP_COUNT = 12
MAX_LOCAL_TRIAL_COUNT = 2
"""Fitted: these bound the work of a descent."""
MAX_PREDICTED_GAIN = 1e8
"""Derived: the rounding error of a larger gain exceeds the margin."""
MAX_SOLVE_COUNT = 300
"""Fitted: past this, the search ends with the explanations that it has."""
MAX_PLAUSIBLE_START_SQUARES = 3_000.0
"""Fitted: a worse fit is so distorted that the readings themselves are the better starting point."""
REFUTING_EXCESS = 100.0
"""Fitted: of 3,500 trials this far outside the margin at a good fit's point, iterations brought one inside it."""
CHANCE_GAIN = 8.0
"""Fitted: what a hypothesis may take off the squares of a consistent fit by chance."""
MODEL_LEVEL_COST = 15.0
"""Fitted: the least that each level of the model hypothesis costs where the parameters are right."""
CUTOFF_TOLERANCE = 0.25
"""Derived: an error of e sigmas changes an excess of x over the cutoff by about 2 e sqrt(x), so half of it remains."""
MIN_GAIN_RATIO = 0.6
"""Fitted: a hypothesis is proposed only if it may gain this share of its cost."""
MIN_POSITION_GAIN_SHARE = 0.25
"""Fitted: of the largest gain of any row. A position that gains less waits for a later step."""
MAX_LOCAL_COUNT = 60
MAX_GATEWAY_COUNT = 3
MAX_POSITION_MOVE_COUNT = 4
MAX_UNMEASURED_BRANCH_COUNT = 12
"""Fitted: these bound the proposals of one step."""
MIN_EQUATION_VOLTAGE_PU = 0.5
"""Derived: drops and losses are evaluated at no less than this, so that a de-energized part is a regular solution."""
MAX_CHARGING_RATIO = 0.6
"""Derived: the sigma of a flow that is either 0 or a line's charging power, relative to that power."""
MIN_DIRECTION_SIGMAS = 4.0
"""Fitted: a flow's readings choose between the two solutions of its current if they are this precise beside it."""
MAX_LOSS_RATIO = 0.1
"""Fitted: the sigma of the balance of a branch whose position is open to doubt, relative to its loss."""
CHANGED_ANGLE_SIGMA_RAD = 0.02
"""Fitted: what a change nearby may have done to an older angle reading."""

# When an area searches.

DRIFT_VARIANCE_PER_S = 0.4
"""Fitted: in a sensor's variance."""
BUSY_STEP_SHARE = 0.04
MIN_ACTIVITY = 0.15
"""Fitted: the drift is full where that share of the readings has stepped recently, and this part where none has."""

SEARCH_SIGMAS = 5.8
"""Derived: between the square root of SENSOR_COST and the 6 sigma at which a reading contradicts a value."""
MISFIT_SIGMAS = 4.5
"""Derived: of the sum of squares above its degrees of freedom. Noise exceeds this in one of 20,000 areas."""
EXTENSION_SIGMAS = 8.0
"""Fitted: a smaller residual that a region cannot explain is an outlier, and does not justify a larger region."""
MARGINAL_SIGMAS = 8.0
"""Fitted: on clean data, readings that have hidden a step of under 3 sigma give a hypothesis less in 19 of 20 cases."""
URGENT_SIGMAS = 12.0
"""Fitted: a smaller normalized residual neither delays a live version nor withholds a value."""
TRANSIENT_REFRESH_US = 400_000
REFRESH_US = 900_000
"""Derived: an explanation is scored again within the 1 s that a false value may last; a transient one sooner."""
POSITION_REFRESH_US = 2_000_000
"""Derived: the same for positions that no fault affects. With readings that are 2 s old, clients show them for 5 s."""
SEARCH_PAUSE_US = 300_000
"""Derived: between searches that find no fault. With two version intervals, it stays within MAX_CONFLICT_US."""
SEARCH_BURST_COUNT = 3
"""Fitted: so many searches need no pause. One operation seldom starts more."""
CHALLENGE_INTERVALS_US = (200_000, 3_000_000)
"""Fitted: a hypothesis whose significance stays the same keeps its rivals this long, when it is new and at most."""
MAX_SIGNIFICANCE_RATIO = 2.0
"""Fitted: a significance changes by less as loads drift and the weights of readings vary with their ages."""
MIN_PROGRESS = 0.25
"""Fitted: a descent ends at a step that closes less than this share of its distance from the best cost."""
MAX_SNAPSHOT_AGE_US = 1_000_000
"""Derived: a conclusion about older readings could sustain a false value for too long, so its search restarts."""
PARAMETER_TRIAL_US = 2_000_000
TRIAL_REFRESH_US = 250_000
"""Fitted: a newly suspected parameter is challenged this often, until its sensors have probably reported again."""
MAX_CONFLICT_US = 750_000
"""Derived: the values around a residual that no search explains for this long are withheld. The rest of the 1 s that a
false value may last is for the variation of the attempts' durations."""
MAX_CLEARED_AGE_US = 4_000_000
"""Derived: a value that was right this long ago is not false yet, with 1 s of the 5 s left for its readings' delay."""
MAX_SEARCH_WAIT_US = 5_000_000
"""Derived: a change that leaves no residual can have made any value of an area false after this long a wait."""
REACH_INTERVAL_US = 250_000
"""Fitted: after MAX_CLEARED_AGE_US, a conflict extends over one more branch in each such interval."""
MAX_REFRESH_DELAY_US = 2_000_000
"""Fitted: a routine refresh that is later than this counts as a pending search."""
SEARCH_SLACK_US = 400_000
"""Fitted: what each lower urgency adds to the deadline by which a worker orders its searches."""
MISFIT_RETRY_US = 3_000_000
"""Fitted: between searches for a misfit that no single reading shows."""
BACKLOG_WAIT_US = 400_000
BACKLOG_SHARE = 0.2
"""Fitted: a worker needs more idle time if this share of its areas has waited this long for their searches."""
MIN_RUNNING_SEARCH_COUNT = 3
"""Fitted: as many fill the waits of one attempt. Starting each delays a busy worker by under 1 ms."""
SHORT_SEARCH_US = 12_000
MIN_NEW_SEARCH_COUNT = 12
"""Fitted: a worker fetches the evidence of as many searches as may end before the next version, and of this many."""

# Residuals of the whole grid's solve, and an area's screening.

READMISSION_SIGMAS = 4.0
"""Derived: below the 5 sigma of SENSOR_COST, so that a reading at the limit does not alternate."""
MAX_CHECK_VARIANCE_RATIO = 3.0
"""Derived: an estimate with more than this multiple of a reading's variance would readmit an error of 8 sigma."""
CRITICAL_REDUNDANCY = 1e-3
"""Derived: with less, an error of 180 sigma, which is more than a typical value, starts no search."""
MIN_CONSTRAINT_REDUNDANCY = 1e-5
"""Derived: the same for a zero injection, whose sigma is a tenth of a sensor's or less."""
MAX_DISCOUNT_SIGMAS = 25.0
MIN_WITHHELD_SIGMA_MW = 5.0
"""Fitted: a power is withheld if a change has raised its sigma over this many of its sensor's, and over this."""
MAX_DISCOUNTED_VOLTAGE_SIGMA = 0.02
"""Derived: the same for a voltage. Two such sigmas are most of the operating band."""
MAX_SCAN_SKEW_US = 1_000_000
"""Fitted: a gateway scans the redundant sensors of one quantity within this time."""
MAX_OUTLIERS_PER_PASS = 24
"""Fitted: bounds the rank-one updates of one factorization."""
MIN_OUTLIER_SCORE_RATIO = 1e-2
"""Fitted: a score below this share of the largest may be an error of the linearization."""
RIVAL_SHARE = 0.3
GROSS_MARGIN_RATIO = 0.1
"""Fitted: a gross error distorts the point, so that its gains are this inexact: for an unused and a used reading."""
CURRENT_ROOT_SIGMAS = 4.0
"""Fitted: the other readings must contradict a current's second solution by this many sigmas."""
SCREENING_DAMPING = 0.3
"""Fitted: in units of the pivot threshold. A damped step is the shortest one where the readings leave a choice."""
MAX_SCREENING_ITERATION_COUNT = 10
"""Fitted: a flat start takes about half as many."""
SCREENING_TOLERANCE_SIGMAS = 0.5
"""Fitted: the whole grid's solve takes at least one more step."""
QUIET_RESIDUAL_SIGMAS = 4.0
"""Derived: a smaller residual reaches SEARCH_SIGMAS only at a redundancy below one half, as the next solve shows."""
MAX_TRUSTED_SIGMAS = 50.0
"""Fitted: a larger residual or linearization error would distort the neighbours."""
MAX_VOLTAGE_DEVIATION_PU = 0.65
"""Derived: no energized bus is further from 1 per unit, and a false solution often is."""

# The lag term of the sigmas. journal/sigma-calibration.md has the fits.

NOISE_MARGINS = (0.4, 0.4, 0.2)
VOLATILITY_GAINS_PER_S = (0.9, 2.1, 2.7)
DEVIATION_GAINS_PER_S = (0.6, 1.35, 2.3)
AREA_GAINS_PER_S = (0.55, 0.45, 0.45)
MAX_AREA_RATIOS = (1e4, 20.0, 20.0)
"""Fitted: each for angles, for most values, and for active flows, whose errors have long tails. The last is the most
that one row's squared deviation, in its variance, adds to the mean of its area."""
AREA_NOISE_MARGIN = 0.1
VOLATILITY_TIME_S = 5.0
INTERVAL_GAIN = 1.2
"""Fitted, with the gains above."""
STEP_DECAY_AGE_RATIO = 0.3
"""Fitted: the squared error that a step leaves decays over this share of the readings' mean age."""
STEP_GAINS = (1.0, 0.7, 0.7)
MAX_STEP_RATIO = 6.0
MIN_STEP_COUNT = 0.1
"""Fitted: the share of each lag term that is proportional to the grid's pending steps; the limit of their ratio to its
time average; and the count for each area that is added to both, so that noise alone leaves the ratio at 1."""
PROMPT_AGE_S = 1.2
"""Derived: the mean age of readings that are reported every 2 s and flushed promptly, with a margin of 0.2 s."""
SLOW_LIMIT_GAIN_PER_S = 30.0
SLOW_VARIANCE_GAIN_PER_S = 2.5
"""Fitted. Older readings come from slow scans or flushes, which delay larger changes too. Those count as volatility,
and add to the tails of angles and active flows."""
SILENCE_GAIN_PER_S2 = 1.5
"""Fitted: while none of an area's gateways reports, its estimates show no volatility, but its loads still change."""
MAX_ANGLE_CHANGE_RAD = 0.01
"""Fitted: a larger change between two estimates comes from a new reference or a switching event."""
FAULT_VARIANCE_RATIO = 0.7
SATURATING_REJECTED_SHARE = 0.0015
"""Fitted: where many sensors are rejected, others have faults that are still too small to detect, so variances grow."""
MAX_LAG_SIGMAS = 4.0
"""Fitted, in sensor sigmas. Larger movements come from a changing explanation, which has its own sigmas."""
TYPICAL_VOLTAGE_SIGMA = 0.002
"""Derived: the field conditions' noise."""
MISFIT_MARGIN_SIGMAS = 2.5
MISFIT_TIME_S = 1.3
MISFIT_GAINS = (20.0, 6.0, 25.0)
MAX_MISFIT_FACTOR = 5.0
"""Fitted, for voltages, injections and flows. An area's residuals show only a small part of what wrong parameters and
readings of different ages do to its estimate, so its variances grow faster than the ratio of squares to freedom."""

# Rounds. See journal/attempt-latency.md.

WARM_ROUND_LIMIT = 3
COLD_ROUND_LIMIT = 5
"""Fitted: the rounds of a live attempt, and of one in which an area starts flat. What is unsettled then is unknown."""
OFFLINE_ROUND_LIMIT = 26
"""Fitted: a flat start without flow readings takes about half of these, which leaves the rest for searches."""
UNSETTLED_ROUND_COUNT = 4
"""Fitted: from this round on, an area no longer waits for the others to converge; in this many last ones, it starts
no further search."""
MAX_APPROACH_ROUND_COUNT = 6
"""Fitted: a flat start that has not settled after this many rounds is tested for weak branches anyway."""
MAX_LOCAL_ROUND_COUNT = 3
"""Fitted: an area's iterations with its boundary held. One suffices in 19 of 20 cases."""
MAX_HELD_SHIFT_SIGMAS = 6.0
"""Derived: if holding the boundary leaves a larger error there, a value could be false, so all areas solve again."""
MAX_HELD_VARIANCE_RATIO = 4.0
"""Derived: likewise if the boundary's sigmas would double, so that an error of 3 sigma would pass as one of 6."""
MIN_DIFFERENCE_SIGMA = 1e-5
"""Derived: across a short branch of 0.001 per unit, a voltage difference of 6 of these is a flow of about 5 MW."""
MAX_DEFERRAL_US = 250_000
"""Fitted: at a longer interval between attempts, a problem is not left to the next one."""
LEADING_SCORE_RATIO = 0.7
"""Fitted: an area whose largest residual is below this share of a neighbour's leaves the explanation to it."""
POCKET_SCORE_RATIO = 0.3
MAX_POCKET_PASS_COUNT = 3
"""Fitted: each of that many passes adds to a pocket the buses with a residual of this share of the largest."""

# Convergence. Errors are those of the linearization, in the sigmas of the rows.

EXACT_TOLERANCE_SIGMAS = 0.03
"""Derived: the remaining step of an exact offline estimate, which then agrees with any other WLS within 0.1 sigma."""
MIN_CONTRACTION = 0.03
"""Fitted: the least ratio of the next step to the latest that is assumed. The ratio is usually about 0.001."""
TOLERANCE_SIGMAS = 0.2
"""Derived: a converged step's error adds 4% to a variance."""
SETTLED_SIGMAS = 1.0
"""Derived: the same for a warm live attempt, whose error is within the noise and is gone in the next one."""
TESTABLE_ERROR_RATIO = 0.2
"""Derived: an error below this share of a normalized residual changes that by too little to have caused it."""
STALLED_ERROR_RATIO = 0.5
"""Derived: Gauss-Newton converges quadratically, so an error that keeps this share of the last one is alternating."""
DISTORTION_SIGMAS = 20.0
"""Fitted: a step with a larger error may distort the residuals of other areas."""
GROSS_ERROR_SIGMAS = 30.0
"""Fitted: a larger error is not left to the next attempt."""
WITHDRAWAL_SIGMAS = 1000.0
MIN_TROUBLED_ROW_COUNT = 4
"""Fitted: a live area with such an error withdraws if it has excluded that many rows, or has one round left."""
MAX_FAILURE_COUNT = 3
"""Fitted: after this many failed attempts in a row, an area starts flat."""
CONSTRAINT_WEIGHT_RATIO = 1e-4
MIN_CONSTRAINT_WEIGHT = 1e5
"""Derived: a zero injection has 1% of the sigma of the sensors around it, and its error counts in theirs. That is at
most 0.003 per unit."""
CURRENT_WEIGHT_RATIO = 0.005
"""Fitted: a current only refines other readings, so its error counts for less."""
MAX_IMBALANCE_PU = 8e-4
"""Derived: below the limit of promise P11, by a margin for the rounding of published values."""
MAX_VOLTAGE_SPREAD_PU = 0.25
"""Fitted: a voltage this far beyond all measured ones is probably the other solution of a quadratic equation."""
MAX_START_FLOW_PU = 20.0
"""Fitted: a larger flow at the first point has a reactive loss that makes Gauss-Newton collapse the voltages."""
MAX_SUSCEPTANCE_PU = 1e5
"""Derived: a coupler has this in a DC power flow. It is 20 times that of the shortest branch with an impedance."""

# Reuse of variances. See journal/attempt-latency.md.

INTERIOR_WEIGHT_CHANGE = 0.15
BOUNDARY_WEIGHT_CHANGE = 0.6
COVARIANCE_BATCH_US = 250_000
URGENT_WEIGHT_CHANGE = 30.0
"""Fitted: when a weight moves a variance by these fractions, the area recomputes its own variances; its path to the
root does so within that time; or at once. 99.8% of the sigmas are then within 14% of the exact ones."""
REMOVED_WEIGHT_RATIO = 0.15
MAX_REMOVED_LEVERAGE = 0.6
"""Derived: removing rows whose leverages sum to s multiplies no variance by more than 1 / (1 - s). A row that keeps
less than that share of its weight counts as removed, which is fitted."""
VARIANCE_PERIOD = 16
"""Fitted: without a request, an area and a node of the merge tree recompute once in about this many attempts."""
COVARIANCE_TOLERANCE = 0.08
DIFFERENCE_TOLERANCE = 0.25
"""Fitted: a subtree keeps its covariance while no boundary variance changes by the first fraction, and no variance of
the difference of two angles or two magnitudes, on which the flows depend, by the second."""
VARIANCE_ERROR = 0.1
"""Fitted: the relative error that residual tests grant a reused variance."""
MIN_EFFECT_SIGMAS = 0.1
"""Fitted: a value that the errors of critical sensors move by more than this rests on them."""

# Rank.

ROUNDING_RATIO = 1e-13
"""Derived: a pivot below this share of the largest entry that was cancelled in it is within 500 rounding errors."""
MIN_PIVOT = 1e-4
"""Derived: a sigma of 100 per unit. A region's smaller pivot may be the rounding error of exact equations."""
MIN_WEIGHT = 1e-20
"""Derived: far below MIN_PIVOT. With it added, an unused element's multiplier still gives its variance."""
MAX_CONDITIONAL_SIGMA = 0.03
"""Fitted: the scale of a voltage or angle that damping and the rank threshold refer to."""

# Observability. See journal/observability.md.

RANK_PIVOT_RATIO = 0.01
"""Derived: with it, only a voltage or angle with a conditional sigma over 0.3, its whole range, is undetermined."""
MAX_DROP_SIGMA = 0.03
"""Derived: if a voltage drop is less certain, one end has a sigma over the limit of 0.02 per unit."""
ROOT_SIGMAS = 5.0
"""Derived: the readings must contradict a flow's second solution by this many sigmas, so that noise never picks it."""
SHARE_TOLERANCE = 0.03
"""Fitted: the error of a share of information that is computed with the covariances of an earlier attempt."""
MAX_LOSS_SHARE = 0.5
"""Derived: where losses give most of the information, the misfit has a second minimum in which a solve can end."""
MAX_VISIBLE_LOSS_SHARE = 0.75
"""Fitted: the same limit where other areas contribute information."""
MIN_WEAKNESS = 0.3
MIN_ANISOTROPY = 3.0
"""Fitted. They only select the flows that are tested: losses cannot determine a flow that hardly moves them."""
MIN_CORRELATION = 0.95
"""Fitted: flows that are correlated this much, as in series, share one test."""
MAX_TEST_COUNT = 32
"""Bounds the work of one area in one round. The flows are tested in descending order of weakness."""
RETRY_INTERVAL_US = 1_000_000
STEADY_RETRY_INTERVAL_US = 10_000_000
"""Fitted: relaxed branches regain their equations this often, for RETURN_DURATION_US after a change and later. The
cause may have been transient, but a retry can withhold nearby values for a version."""
MIN_RESTORATION_INTERVAL_US = 250_000
"""Fitted: a returning gateway adds evidence in every live attempt, for as long as its sensors' period."""
RETURN_DURATION_US = 2_000_000
"""Derived: periodic sensors have all reported this long after an outage."""
MIN_RETURNED_SHARE = 0.8
"""Fitted: of a returning gateway's power readings. With fewer, its unmeasured branches are relaxed in advance."""
WEAK_VOLTAGE_SIGMA = 0.003
COARSE_FLOW_SIGMAS = 5.0
"""Fitted: in per unit or radians, and in the area's typical sensor sigmas. Less certain values may rest on losses."""
MIN_MEASURED_SHARE = 0.25
"""Fitted: of an area's branches. With fewer flow readings, an isolated solve sends arbitrary power through the ties."""
