"""Withholds the positions whose evidence would pass its age limit while a late version is on display.

The label rules count from the as-of time, and the 5 s for which a client may show a wrong position from the operation.
"""

from dataclasses import replace

from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, Reason, State

MIN_AGE_LIMIT_US = 2_500_000
"""A status that is scanned every 2 s stays. A version that would need a lower limit is about to be shown as stale."""


def withhold_old_positions(state: State, display_age_us: int) -> State:
    """`display_age_us` is the expected time from the as-of time of `state` until the next version replaces it."""
    is_old = state.breakers["evidence_age_us"] > max(MAX_READING_AGE_US - display_age_us, MIN_AGE_LIMIT_US)
    is_old &= state.breakers["label"] == Label.OBSERVED.value
    if not is_old.any():
        return state
    breakers = state.breakers.copy()
    values = {"label": Label.UNKNOWN, "reason": Reason.NO_EVIDENCE, "evidence_age_us": NO_AGE_US}
    for name, value in (values | {"position": 0, "flags": 0}).items():
        breakers[name][is_old] = value
    return replace(state, breakers=breakers)
