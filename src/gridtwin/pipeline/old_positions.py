"""Withholds the positions whose evidence would pass its age limit while a late version is on display.

The label rules count from the as-of time, and the 5 s for which a client may show a wrong position from the operation.
"""

from dataclasses import replace

from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, Reason, State, ValueFlag


def withhold_old_positions(state: State, display_age_us: int) -> State:
    """`display_age_us` is the expected time from the as-of time of `state` until the next version replaces it."""
    age_us = state.breakers["evidence_age_us"]
    is_old = (age_us > MAX_READING_AGE_US - display_age_us) & (age_us <= MAX_READING_AGE_US)  # Clients hide older ones.
    if is_old.any():
        is_old &= (state.breakers["label"] != Label.UNKNOWN) & (state.breakers["flags"] & ValueFlag.OVERRIDE.value == 0)
    if not is_old.any():
        return state
    breakers = state.breakers.copy()
    values = {"label": Label.UNKNOWN, "reason": Reason.NO_EVIDENCE, "evidence_age_us": NO_AGE_US}
    for name, value in (values | {"position": 0, "flags": 0}).items():
        breakers[name][is_old] = value
    return replace(state, breakers=breakers)
