"""The thresholds of the alignment, in the conventions of `estimation.parameters`. See journal/event-alignment.md."""

# The sensitivities.

SURROUNDING_BUS_COUNT = 200
"""Fitted: the buses around a region through which its flows may divide. The rest of the grid is contracted."""
CONTRACTED_IMPEDANCE_RATIO = 3.0
"""Fitted: a branch into the contracted rest stands for a path of this many."""
MODEL_ERROR = 0.1
"""Fitted: the relative error of a predicted effect, from the linearization, the parameters and the controls."""
UNCONFIRMED_LINE_ERROR = 0.6
"""Fitted: the same for the opening of a line that neither its statuses nor its own flow readings have shown."""
COUPLING_ERROR = 0.06
"""Fitted: the share of an effect on P that may appear in Q through the losses, and the reverse."""
SHARED_ERROR_SIGMAS = 2.0
"""Derived: an error of one sigma in the size of a reported change is at most this many sigmas of the estimates. Three
sigmas of that size are then no false value."""
COLLAPSE_PU = 0.5
"""Derived: a larger step of a voltage de-energizes or restores its bus, which no linearization describes."""

# The priors. A cost is relative to a fault of the stepped sensors, which pays for their misfits.

INJECTION_COST = 3.0
CONTROL_COST = 6.0
BRANCH_COST = 9.0
"""Fitted: for a step of a load or a generator, of a tap or a shunt, and of a line whose statuses have not changed."""
OPERATION_GAIN = 4.0
"""Fitted: a reported operation is real in about nine of ten cases."""
GATEWAY_COST = 28.0
"""Derived: that of a reversed gateway. One gateway's readings weigh no more, for or against an event."""
OPEN_STEP_COST = 8.0
"""Derived: the Student misfit of a step of STEP_SIGMAS."""
SIZE_RATIO = 1.5
"""Fitted: the prior sigma of an event, relative to the largest step that it must explain."""
REACTIVE_RATIO = 0.5
"""Derived: an event with a power factor of 0.9 moves Q by this share of P."""

# The observations.

QUIET_SIGMAS = 4.5
"""Derived: a change becomes a step at STEP_SIGMAS * sqrt(2), and this is one sigma of the difference less."""
CLOCK_TOLERANCE_US = 80_000
"""Derived: two gateways' clocks are each tens of milliseconds off."""
TIME_BIN_US = 40_000
"""Derived: half of that tolerance."""

# The fit.

MIN_PROBABILITY = 0.03
"""Derived: a less probable event would leave its effect outside six sigmas of the mixture anyway."""
MIN_LINE_PROBABILITY = 0.15
"""Fitted: the flows must confirm the statuses of a line that has opened with this probability."""
CERTAIN_PROBABILITY = 0.997
"""Derived: as MARGIN. A less probable event is fitted again on any new evidence."""
CHECK_AGE_SHARE = 0.4
"""Fitted: a kept event is checked against new readings whenever its age has grown by this share."""
GAIN_TOLERANCE = 0.15
MAX_GAIN_GROWTH = 1.0
"""Fitted: it is fitted again if its evidence has shrunk by the first share, or grown by the second."""
RELATED_HOP_COUNT = 3
"""Fitted: likewise when a step this near, and at its time, is new and may change it."""
MAX_SEED_COUNT = 12
"""Bounds the work of one fit: the steps for which it tries a new event."""
MIN_EFFECT_SHARE = 0.04
"""Derived: an event that moves a step's reading this much less than the nearest would be far outside its prior."""
MAX_RANKING_STEP_COUNT = 16
MAX_CANDIDATE_COUNT = 20
RANKING_MARGIN = 30.0
"""Fitted: the largest steps rank all locations, and the best of those within this cost are fitted to all readings."""
