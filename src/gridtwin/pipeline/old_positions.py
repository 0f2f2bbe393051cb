"""Withholds the positions whose evidence would pass its age limit while a late version is on display.

The label rules count from the as-of time, and the 5 s for which a client may show a wrong position from the operation.
"""

import math
from dataclasses import replace

import numpy as np

from gridtwin.arrays import BoolArray, RecordArray
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.sensors import MAX_READING_AGE_US
from gridtwin.model.state import Label, Reason, State, ValueFlag, concatenate_records


def _find_expiring_rows(table: RecordArray, display_age_us: int) -> BoolArray:
    age_us = table["evidence_age_us"]
    is_old: BoolArray = age_us > max(MAX_READING_AGE_US - display_age_us, 0)
    return is_old & (age_us <= MAX_READING_AGE_US)  # Clients hide older positions.


def _withhold_rows(table: RecordArray, is_old: BoolArray, **values: float) -> RecordArray:
    table = concatenate_records([table])
    for name, value in (values | {"label": Label.UNKNOWN, "reason": Reason.NO_EVIDENCE, "flags": 0}).items():
        table[name][is_old] = value
    return table


def _withhold_breakers(breakers: RecordArray, is_old: BoolArray) -> RecordArray:
    is_withheld = is_old & (breakers["label"] != Label.UNKNOWN) & (breakers["flags"] & ValueFlag.OVERRIDE.value == 0)
    return _withhold_rows(breakers, is_withheld, position=0, evidence_age_us=NO_AGE_US)


def withhold_old_positions(state: State, display_age_us: int) -> State:
    """`display_age_us` is the expected time from the as-of time of `state` until the next version replaces it.

    An inferred energization has the age of the positions that it rests on, and is withheld with them.
    """
    is_old = _find_expiring_rows(state.breakers, display_age_us)
    if is_old.any():
        state = replace(state, breakers=_withhold_breakers(state.breakers, is_old))
    is_old = _find_expiring_rows(state.energized, display_age_us)
    if is_old.any():  # Those positions may be another area's.
        is_old &= state.energized["label"] == Label.INFERRED
        state = replace(state, energized=_withhold_rows(state.energized, is_old, value=0, evidence_age_us=0))
    return state


def withhold_all_positions(state: State) -> State:
    """Also withhold the energization, and the voltages of 0, which say the same. Crew reports stay.

    The evidence's age would not suffice: the time in which a wrong status is refuted also adds to the lag.
    """
    is_dead_voltage = np.zeros(state.buses.shape, np.bool_)
    is_dead_voltage[:, :2] = (state.buses["value"][:, :1] == 0) & (state.buses["label"][:, :2] != Label.UNKNOWN)
    has_energization = state.energized["label"] != Label.UNKNOWN
    return replace(
        state,
        buses=_withhold_rows(state.buses, is_dead_voltage, value=math.nan, sigma=math.nan),
        energized=_withhold_rows(state.energized, has_energization, value=0, evidence_age_us=0),
        breakers=_withhold_breakers(state.breakers, np.ones(len(state.breakers), np.bool_)),
    )
