"""The hypothesis that the grid changed: readings from before a nearby step are obsolete, not bad."""

from functools import cached_property

import numpy as np

from gridtwin.arrays import BoolArray, FloatArray
from gridtwin.estimation import parameters
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.region import Region
from gridtwin.model.frame import NO_AGE_US

MAX_STEP_COUNT = 48
"""The largest steps of a region stand for all of them."""


class Changes:
    """The steps that a region's sensors and breakers have shown, and what they imply for the other readings."""

    def __init__(self, region: Region, evidence: Evidence, is_trusted: BoolArray, is_end_trusted: BoolArray) -> None:
        """Only the steps of the readings and the operations of the ends that are trusted count."""
        self._region, self._readings = region, evidence.readings
        readings, ends, bus_count = evidence.readings, evidence.ends, region.bus_count
        self._ages_us = np.where(np.isfinite(readings["variance"]), readings["age_us"], -1)
        oldest_us = self._ages_us.max()
        self._has_stepped: BoolArray = (readings["step_size"] > 0) & (
            readings["step_age_us"] <= parameters.STEP_MEMORY_US
        )
        self._has_stepped &= is_trusted
        elements, parts = np.nonzero(self._has_stepped & (readings["step_age_us"] < oldest_us))
        switched = np.flatnonzero((ends["change_age_us"] < oldest_us) & (ends["switched_flow"] > 0) & is_end_trusted)
        stepped = readings[elements, parts]
        self.is_confirmed = len(switched) > 0 or np.count_nonzero(self._has_stepped.any(axis=1)) > 1
        """A step of a single meter is more probably its fault."""
        columns = (
            (region.element_bus[elements], region.layout.end_bus[switched]),
            (stepped["step_size"], ends["switched_flow"][switched]),
            (stepped["step_age_us"], ends["change_age_us"][switched]),
            (stepped["step_window_us"], ends["change_age_us"][switched]),
            (np.where(elements < bus_count, 2, parts), np.zeros(len(switched), np.int64)),
        )
        order = np.argsort(-np.concatenate(columns[1]), kind="stable")[:MAX_STEP_COUNT]
        # A step's quantity is 0 for active power, 1 for reactive power and 2 for a voltage.
        self._buses, self._sizes, self._step_ages_us, self._windows_us, self._quantities = (
            np.concatenate(column)[order] for column in columns
        )
        self._impedances = np.abs(ends["impedance"])
        self._variances: dict[int, FloatArray] = {}

    @property
    def has_steps(self) -> bool:
        return len(self._sizes) > 0

    @cached_property
    def _event_ages_us(self) -> FloatArray:
        """The age of each step's cause, if that also caused the comparable steps since the previous reading."""
        is_comparable = (self._sizes[None, :] > 0.2 * self._sizes[:, None]) | (self._quantities[:, None] == 2)
        is_within = self._step_ages_us[None, :] < self._windows_us[:, None]
        earliest_us = np.where(is_comparable & is_within, self._step_ages_us[None, :], 0).max(axis=1)
        return np.asarray(np.maximum(earliest_us, self._step_ages_us), np.float64)

    @cached_property
    def _bus_impedances(self) -> FloatArray:
        impedances = np.full(self._region.bus_count, 1.0)
        np.minimum.at(impedances, self._region.layout.end_bus, np.maximum(self._impedances, 0.01))
        return impedances

    def get_variances(self, level: int) -> FloatArray:
        """Return what CHANGE_PROFILES[level] adds to the variance of each reading."""
        if level not in self._variances:
            self._variances[level] = self._compute_variances(parameters.CHANGE_PROFILES[level])
        return self._variances[level]

    def _compute_variances(self, profile: parameters.ChangeProfile) -> FloatArray:
        region, bus_count = self._region, self._region.bus_count
        sigmas = np.zeros(self._ages_us.shape)
        if not self.has_steps:
            return sigmas
        step_ages_us = (self._event_ages_us if profile.is_one_event else self._step_ages_us) - profile.spread_us
        elements, parts = np.nonzero(self._ages_us > step_ages_us.min())
        buses, is_voltage = region.element_bus[elements], elements < bus_count
        # A flow can carry a step from either of its ends.
        far_buses = region.element_far_bus[elements]
        step_hops = region.hop_counts[self._buses].T
        hop_counts = np.minimum(step_hops[buses], step_hops[far_buses])
        reach = (profile.decay ** np.arange(100))[hop_counts] * self._sizes
        is_voltage_step = self._quantities == 2
        couplings = np.where(self._quantities == parts[:, None], 1.0, parameters.CROSS_COUPLING) * ~is_voltage_step
        couplings[is_voltage] = np.where(
            is_voltage_step, 1.0, couplings[is_voltage] * self._bus_impedances[self._buses]
        )
        # A reading that has itself stepped since the sensor's previous one already shows the change.
        own_step_ages_us = np.where(self._has_stepped, self._readings["step_age_us"], NO_AGE_US)[elements, parts]
        is_older = self._ages_us[elements, parts][:, None] > step_ages_us
        is_older &= own_step_ages_us[:, None] > step_ages_us + 2 * profile.spread_us
        if profile.is_one_event:
            is_load = (elements >= bus_count) & (elements < 2 * bus_count) & ~region.is_source[buses]
            is_older &= ~is_load[:, None] | (hop_counts <= 1)
        sigmas[elements, parts] = profile.scale * (reach * couplings * is_older).max(axis=1)
        return np.where(sigmas**2 > 0.25 * self._readings["variance"], sigmas**2, 0.0)

    def has_missed_change(self, is_selected: BoolArray) -> bool:
        """Return whether none of the selected readings has stepped, although several next to them have."""
        buses = self._region.element_bus
        if (self._has_stepped & is_selected).any() or not is_selected.any():
            return False
        hop_counts = self._region.hop_counts[buses[is_selected.any(axis=1)]].min(axis=0)
        return bool(np.count_nonzero(hop_counts[buses[self._has_stepped.any(axis=1)]] <= 2) > 1)
