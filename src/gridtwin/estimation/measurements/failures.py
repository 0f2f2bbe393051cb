"""Finds the gateways whose own readings show that they have failed, whether or not a residual does.

A frozen gateway fits the other readings until the grid changes behind it, and a restarted one replaces its readings
one by one. So the tests use the order of the readings: which of them came after the gateway's last sign of life.
"""

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.columns import Columns
from gridtwin.estimation.compilation import (
    compile_entry,
    compile_helper,
)
from gridtwin.estimation.measurements.stalls import ACTIVITY_DTYPE, update_stalls
from gridtwin.estimation.network.layout import DEAD, Tables
from gridtwin.estimation.parameters import (
    EVENT_SPREAD_US,
    MAX_CHANCE_REPEAT_SHARE,
    MIN_DISCORDANT_COUNT,
    MIN_DISCORDANT_SHARE,
    MIN_REPEAT_COUNT,
    MIN_REPEAT_SHARE,
    MIN_ZERO_STEP_COUNT,
    STEP_MEMORY_US,
)
from gridtwin.model.frame import QuantityFlag, RejectionReason
from gridtwin.structs import Struct, define_struct

_ZERO, _ON_CHANGE = int(QuantityFlag.ZERO), int(QuantityFlag.ON_CHANGE)
_OUTVOTED, _DISPUTED = int(RejectionReason.OUTVOTED), int(RejectionReason.DISPUTED)
_SAMPLE_DTYPE = np.dtype([(f"{name}_us", "i8") for name in ("newest", "oldest", "previous_newest", "previous_oldest")])
"""The event times of a quantity's latest fused reading, and of the one before it."""
_GATEWAY_DTYPE = np.dtype(
    [
        ("varied_after_us", "i8"),  # A reading of this time has been followed by a different one.
        ("nonzero_at_us", "i8"),
        ("periodic_count", "i4"),
        ("any_repeat_count", "i4"),
        ("repeat_count", "i4"),  # Since `varied_after_us`.
        ("zero_step_count", "i4"),
        ("is_frozen", "?"),
    ]
)


@compile_helper
def _count_signatures(
    tables: Tables, quantity_map: RecordArray, as_of_us: int, samples: Columns, gateways: RecordArray
) -> bool:
    """Count each gateway's repeats since its last variation, and its steps to 0 since its last other reading.

    Return whether the counts were needed.
    """
    facts, history, signature_count = tables.facts, tables.history, 0
    for index in range(2 * tables.link_start):
        fact, sample = facts[index], samples[index]
        is_present = fact.is_present & (history[index].gateway >= 0)
        if is_present & (fact.time_us > sample.newest_us):
            sample.previous_newest_us, sample.previous_oldest_us = sample.newest_us, sample.oldest_us
            sample.newest_us, sample.oldest_us = fact.time_us, as_of_us - fact.oldest_age_us
        signature_count += is_present & (fact.is_repeated | (fact.flags & _ZERO != 0))
    has_signature = signature_count > 0
    for gateway in gateways:
        gateway.is_frozen &= has_signature
        gateway.varied_after_us = gateway.nonzero_at_us = 0
        gateway.periodic_count = gateway.any_repeat_count = gateway.repeat_count = gateway.zero_step_count = 0
    if not has_signature:
        return False
    for index in range(len(quantity_map)):
        fact, gateway = tables.facts[quantity_map[index].row], gateways[quantity_map[index].gateway]
        if fact.is_present and not fact.is_repeated:
            gateway.varied_after_us = max(gateway.varied_after_us, samples[quantity_map[index].row].previous_oldest_us)
        if fact.is_present and fact.flags & _ZERO == 0:
            gateway.nonzero_at_us = max(gateway.nonzero_at_us, samples[quantity_map[index].row].oldest_us)
    for index in range(len(quantity_map)):
        fact, gateway = tables.facts[quantity_map[index].row], gateways[quantity_map[index].gateway]
        if fact.is_present and fact.flags & _ZERO:
            has_stepped = fact.step_size > 0 and as_of_us - fact.step_time_us < STEP_MEMORY_US
            gateway.zero_step_count += has_stepped and fact.step_time_us > gateway.nonzero_at_us + EVENT_SPREAD_US
        elif fact.is_present and fact.flags & _ON_CHANGE == 0:
            gateway.periodic_count += 1
            gateway.any_repeat_count += fact.is_repeated
            # A fused reading also varies when one of its sensors expires, which must not end a detected freeze.
            is_later = (
                gateway.is_frozen or samples[quantity_map[index].row].previous_newest_us > gateway.varied_after_us
            )
            gateway.repeat_count += fact.is_repeated and is_later
    return True


@define_struct
class FailureDetector(Struct):
    has_failed: BoolArray
    gateways: RecordArray
    _tables: Tables
    _quantity_map: RecordArray
    _gateway_sensor_start: IndexArray
    _samples: Columns
    _has_only_zeros: BoolArray
    _activities: RecordArray
    """Empty if no sensor has a deadband."""

    def __init__(
        self, tables: Tables, quantity_map: RecordArray, gateway_sensor_start: IndexArray, has_deadbands: bool
    ) -> None:
        self._tables, self._quantity_map, self._gateway_sensor_start = tables, quantity_map, gateway_sensor_start
        self._samples = Columns(2 * tables.link_start, _SAMPLE_DTYPE)
        self.gateways = np.zeros(len(gateway_sensor_start) - 1, _GATEWAY_DTYPE)
        self.has_failed = np.zeros(len(self.gateways), np.bool_)
        self._has_only_zeros = np.zeros_like(self.has_failed)
        self._activities = np.zeros(len(self.gateways) * has_deadbands, ACTIVITY_DTYPE)

    def find_unreliable_gateways(self) -> BoolArray:
        """Return `has_failed` without the gateways whose only sign of it is the zeros of de-energized buses."""
        if not self._has_only_zeros.any():
            return self.has_failed
        is_dead = self._tables.buses["energization"][self._tables.history["bus"][self._quantity_map["row"]]] == DEAD
        is_zero = self._tables.facts["flags"][self._quantity_map["row"]] & _ZERO != 0
        is_explained = np.bincount(self._quantity_map["gateway"], is_zero & ~is_dead, len(self.gateways)) == 0
        return np.asarray(self.has_failed & ~(self._has_only_zeros & is_explained))


@compile_helper
def _find_frozen_gateways(gateways: RecordArray) -> bool:
    """Set `is_frozen`. Return False if repeats in other gateways too show a feed without noise, or coarse steps."""
    repeat_count = periodic_count = frozen_count = 0
    for gateway in gateways:
        gateway.is_frozen = gateway.repeat_count >= max(MIN_REPEAT_COUNT, MIN_REPEAT_SHARE * gateway.periodic_count)
        frozen_count += gateway.is_frozen
        repeat_count += 0 if gateway.is_frozen else gateway.any_repeat_count
        periodic_count += 0 if gateway.is_frozen else gateway.periodic_count
    return repeat_count <= MAX_CHANCE_REPEAT_SHARE * periodic_count and frozen_count <= (len(gateways) + 1) // 2


@compile_entry
def update_failures(detector: FailureDetector, excluded: RecordArray, as_of_us: int) -> bool:
    """Call this after recording a frame's facts. Return whether `has_failed` has changed."""
    gateways, sensor_start, is_changed, cursor = detector.gateways, detector._gateway_sensor_start, False, 0
    if len(detector._activities):
        update_stalls(detector._tables, detector._quantity_map, detector._activities, gateways)
    has_signature = _count_signatures(detector._tables, detector._quantity_map, as_of_us, detector._samples, gateways)
    is_freeze_credible = has_signature and _find_frozen_gateways(gateways)
    for index in range(len(gateways)):
        loser_count, sensor_count = 0, sensor_start[index + 1] - sensor_start[index]
        while cursor < len(excluded) and excluded[cursor].sensor_index < sensor_start[index + 1]:
            loser_count += excluded[cursor].reason in (_OUTVOTED, _DISPUTED)
            cursor += 1
        has_failed = loser_count >= max(MIN_DISCORDANT_COUNT, MIN_DISCORDANT_SHARE * sensor_count)
        has_failed |= is_freeze_credible and gateways[index].is_frozen
        if len(detector._activities) and detector._activities[index].is_stalled:
            has_failed = gateways[index].is_frozen = True
        detector._has_only_zeros[index] = gateways[index].zero_step_count >= MIN_ZERO_STEP_COUNT and not has_failed
        has_failed |= detector._has_only_zeros[index]
        is_changed |= has_failed != detector.has_failed[index]
        detector.has_failed[index] = has_failed
    return is_changed
