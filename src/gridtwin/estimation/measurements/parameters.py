"""The thresholds of the measurement model and of observability, each with its derivation or marked as fitted."""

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
MIN_MEASURED_SHARE = 0.25
"""Fitted: of an area's branches. With fewer flow readings, an isolated solve sends arbitrary power through the ties."""
