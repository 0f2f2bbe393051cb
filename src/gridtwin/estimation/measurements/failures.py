"""Finds the gateways whose own readings show that they have failed, whether or not a residual does.

A frozen gateway fits the other readings until the grid changes behind it, and a restarted one replaces its readings
one by one. So the tests use the order of the readings: which of them came after the gateway's last sign of life.
"""

import numpy as np

from gridtwin.arrays import BoolArray, IndexArray, RecordArray
from gridtwin.estimation.compilation import compile_entry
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


@compile_entry
def _count_signatures(
    tables: Tables, quantity_map: RecordArray, as_of_us: int, samples: RecordArray, gateways: RecordArray
) -> bool:
    """Count each gateway's repeats since its last variation, and its steps to 0 since its last other reading.

    Return whether the counts were needed.
    """
    has_signature = False
    for index in range(len(quantity_map)):
        fact, sample = tables.facts[quantity_map[index].row], samples[index]
        if fact.is_present and fact.time_us > sample.newest_us:
            sample.previous_newest_us, sample.previous_oldest_us = sample.newest_us, sample.oldest_us
            sample.newest_us, sample.oldest_us = fact.time_us, as_of_us - fact.oldest_age_us
        has_signature |= fact.is_present and (fact.is_repeated or fact.flags & _ZERO != 0)
    for gateway in gateways:
        gateway.is_frozen &= has_signature
        gateway.varied_after_us = gateway.nonzero_at_us = 0
        gateway.periodic_count = gateway.any_repeat_count = gateway.repeat_count = gateway.zero_step_count = 0
    if not has_signature:
        return False
    for index in range(len(quantity_map)):
        fact, gateway = tables.facts[quantity_map[index].row], gateways[quantity_map[index].gateway]
        if fact.is_present and not fact.is_repeated:
            gateway.varied_after_us = max(gateway.varied_after_us, samples[index].previous_oldest_us)
        if fact.is_present and fact.flags & _ZERO == 0:
            gateway.nonzero_at_us = max(gateway.nonzero_at_us, samples[index].oldest_us)
    for index in range(len(quantity_map)):
        fact, gateway = tables.facts[quantity_map[index].row], gateways[quantity_map[index].gateway]
        if fact.is_present and fact.flags & _ZERO:
            has_stepped = fact.step_size > 0 and as_of_us - fact.step_time_us < STEP_MEMORY_US
            gateway.zero_step_count += has_stepped and fact.step_time_us > gateway.nonzero_at_us + EVENT_SPREAD_US
        elif fact.is_present and fact.flags & _ON_CHANGE == 0:
            gateway.periodic_count += 1
            gateway.any_repeat_count += fact.is_repeated
            # A fused reading also varies when one of its sensors expires, which must not end a detected freeze.
            is_later = gateway.is_frozen or samples[index].previous_newest_us > gateway.varied_after_us
            gateway.repeat_count += fact.is_repeated and is_later
    return True


class FailureDetector:
    def __init__(self, tables: Tables, quantity_map: RecordArray, gateway_sensor_start: IndexArray) -> None:
        self._tables, self._quantity_map, self._gateway_sensor_start = tables, quantity_map, gateway_sensor_start
        self._samples = np.zeros(len(quantity_map), _SAMPLE_DTYPE)
        self._gateways = np.zeros(len(gateway_sensor_start) - 1, _GATEWAY_DTYPE)
        self.has_failed: BoolArray = np.zeros(len(self._gateways), np.bool_)
        self._has_only_zeros: BoolArray = np.zeros_like(self.has_failed)

    @property
    def is_frozen(self) -> BoolArray:
        """A writable view of which gateways have been found frozen."""
        return self._gateways["is_frozen"]

    def find_unreliable_gateways(self) -> BoolArray:
        """Return `has_failed` without the gateways whose only sign of it is the zeros of de-energized buses."""
        if not self._has_only_zeros.any():
            return self.has_failed
        is_dead = self._tables.buses["energization"][self._tables.history["bus"][self._quantity_map["row"]]] == DEAD
        is_zero = self._tables.facts["flags"][self._quantity_map["row"]] & _ZERO != 0
        is_explained = np.bincount(self._quantity_map["gateway"], is_zero & ~is_dead, len(self._gateways)) == 0
        return np.asarray(self.has_failed & ~(self._has_only_zeros & is_explained))

    def update_failures(self, excluded: RecordArray, as_of_us: int) -> bool:
        """Call this after recording a frame's facts. Return whether `has_failed` has changed."""
        has_failed, gateways = self._find_discordant_gateways(excluded), self._gateways
        if _count_signatures(self._tables, self._quantity_map, as_of_us, self._samples, gateways):
            min_counts = np.maximum(MIN_REPEAT_COUNT, MIN_REPEAT_SHARE * gateways["periodic_count"])
            is_frozen = gateways["is_frozen"] = gateways["repeat_count"] >= min_counts
            # Repeats in other gateways too show a feed without noise, or with coarse steps.
            repeat_count, count = (gateways[name][~is_frozen].sum() for name in ("any_repeat_count", "periodic_count"))
            if (
                repeat_count <= MAX_CHANCE_REPEAT_SHARE * count
                and np.count_nonzero(is_frozen) <= (len(gateways) + 1) // 2
            ):
                has_failed |= is_frozen
        self._has_only_zeros = (gateways["zero_step_count"] >= MIN_ZERO_STEP_COUNT) & ~has_failed
        has_failed |= self._has_only_zeros
        previous, self.has_failed = self.has_failed, has_failed
        return previous.tobytes() != has_failed.tobytes()

    def _find_discordant_gateways(self, excluded: RecordArray) -> BoolArray:
        """Return the gateways in which the vote among redundant sensors has excluded many."""
        if len(excluded) < MIN_DISCORDANT_COUNT:
            return np.zeros(len(self._gateways), np.bool_)
        is_loser = (excluded["reason"] == _OUTVOTED) | (excluded["reason"] == _DISPUTED)
        counts = np.diff(np.searchsorted(excluded["sensor_index"][is_loser], self._gateway_sensor_start))
        min_counts = np.maximum(MIN_DISCORDANT_COUNT, MIN_DISCORDANT_SHARE * np.diff(self._gateway_sensor_start))
        return np.asarray(counts >= min_counts)
