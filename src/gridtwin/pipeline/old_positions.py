"""Withholds the positions whose evidence would pass its age limit while a late version is on display.

The label rules count from the as-of time, and the 5 s for which a client may show a wrong position from the operation.
"""

from dataclasses import replace

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, Reason, State, ValueFlag


def _find_expiring_rows(table: RecordArray, display_age_us: int) -> BoolArray:
    age_us = table["evidence_age_us"]
    is_old: BoolArray = age_us > max(MAX_READING_AGE_US - display_age_us, 0)
    return is_old & (age_us <= MAX_READING_AGE_US)  # Clients hide older positions.


def _withhold_rows(table: RecordArray, is_old: BoolArray, **values: int) -> RecordArray:
    table = table.copy()
    for name, value in (values | {"label": Label.UNKNOWN, "reason": Reason.NO_EVIDENCE, "flags": 0}).items():
        table[name][is_old] = value
    return table


def withhold_old_positions(state: State, display_age_us: int) -> State:
    """`display_age_us` is the expected time from the as-of time of `state` until the next version replaces it.

    An inferred energization has the age of the positions that it rests on, and is withheld with them.
    """
    is_old = _find_expiring_rows(state.breakers, display_age_us)
    if is_old.any():
        is_old &= (state.breakers["label"] != Label.UNKNOWN) & (state.breakers["flags"] & ValueFlag.OVERRIDE.value == 0)
        breakers = _withhold_rows(state.breakers, is_old, position=0, evidence_age_us=NO_AGE_US)
        state = replace(state, breakers=breakers)
    is_old = _find_expiring_rows(state.energized, display_age_us)
    if is_old.any():  # Those positions may be another area's.
        is_old &= state.energized["label"] == Label.INFERRED
        state = replace(state, energized=_withhold_rows(state.energized, is_old, value=0, evidence_age_us=0))
    return state
