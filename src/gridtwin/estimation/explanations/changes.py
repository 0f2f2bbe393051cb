"""The hypothesis that the grid changed: readings from before a nearby step are obsolete, not bad.

Where `alignment` has run, this covers only what its events leave open: which event it was, a small share of each
step, at a cost the steps that none explains, and the parts that were cut off or restored.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, Int64Array, RecordArray
from gridtwin.estimation import parameters
from gridtwin.estimation.compilation import compile_entry
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.region import MAX_HOP_COUNT, Region
from gridtwin.model.frame import NO_AGE_US

MAX_STEP_COUNT = 96
"""The largest and newest steps of a region stand for all of them."""
VOLTAGE = 2
"""A step's quantity is 0 for active power and currents, 1 for reactive power, or this."""
TARGET_DTYPE = np.dtype(
    [
        ("reach", "f8"),
        *((name, "i8") for name in ("bus", "far_bus", "quantity", "age_us", "max_hop_count", "first_column")),
    ]
)
"""A reading that steps may have made obsolete, and the largest change that any of them may have caused in it."""


@compile_entry
def compute_reaches(
    targets: RecordArray, hop_counts: ByteArray, ages_us: Int64Array, sizes: FloatArray, decays: FloatArray
) -> None:
    """Set each target's `reach`. `hop_counts` has shape (bus_count, step_count), and `sizes` (3, step_count)."""
    for index in range(len(targets)):
        target, reach = targets[index], 0.0
        near, far, quantity_sizes = (
            hop_counts[target.bus],
            hop_counts[target.far_bus],
            sizes[target.first_column + target.quantity],
        )
        for step in range(len(ages_us)):
            hop_count = min(near[step], far[step])  # A flow can carry a step from either of its ends.
            is_reached = (target.age_us > ages_us[step]) & (hop_count <= target.max_hop_count)
            reach = max(reach, decays[hop_count] * quantity_sizes[step] * is_reached)
        target.reach = reach


class Steps(NamedTuple):
    buses: Int64Array
    sizes: FloatArray
    ages_us: Int64Array
    windows_us: Int64Array
    """The ages of the readings before the steps."""
    quantities: Int64Array
    known_sizes: FloatArray
    """The part of each size that every explanation assumes."""
    is_switched: BoolArray
    """Whether the step concerns only the readings that have this flag."""
    is_confirmed: BoolArray
    """Whether another meter nearby has stepped too, or this is an operation. A lone step is more probably a fault."""


class Changes:
    """The steps that a region's sensors and breakers have shown, and what they imply for the other readings."""

    def __init__(self, region: Region, evidence: Evidence, is_trusted: BoolArray, is_end_trusted: BoolArray) -> None:
        """Only the steps of the readings and the operations of the ends that are trusted count."""
        self._region, self._evidence, self._is_end_trusted = region, evidence, is_end_trusted
        readings = self._readings = evidence.readings
        self._has_reading = np.isfinite(readings["variance"])
        self._has_stepped: BoolArray = (readings["step_size"] > 0) & is_trusted
        self._variances: dict[int, FloatArray] = {}

    @property
    def has_fault_signature(self) -> BoolArray:
        return np.asarray((self._readings["is_transformed"] | self._readings["is_zero"]) & self._has_reading)

    def find_unconfirmed_operations(self) -> Int64Array:
        """Return the ends whose breakers have operated, while no reading nearby has shown a comparable step since."""
        region, change_ages_us = self._region, self._evidence.ends["change_age_us"][: 2 * self._region.branch_count]
        ends = np.flatnonzero(change_ages_us < NO_AGE_US)
        if len(ends) == 0:
            return ends
        elements, parts = np.nonzero(self._has_stepped)
        is_near = (
            region.hop_counts[region.layout.end_bus[ends]][:, region.element_bus[elements]]
            <= parameters.CLUSTER_HOP_COUNT
        )
        is_later = (
            self._readings["step_age_us"][elements, parts] < change_ages_us[ends, None] + parameters.EVENT_SPREAD_US
        )
        is_later &= (
            self._readings["step_size"][elements, parts]
            > parameters.COMPARABLE_RATIO * self._evidence.ends["switched_flow"][ends, None]
        )
        return np.asarray(ends[~(is_near & is_later).any(axis=1)])

    @property
    def has_lasting_effect(self) -> bool:
        """Whether the known change concerns readings that are not about to be reported."""
        is_slow = (self._readings["confirmed_age_us"] > parameters.MAX_PROMPT_AGE_US) | self._readings["is_switched"]
        return bool(self.get_variances(0)[is_slow | (self._readings["change_variance"] > 0)].any())

    @cached_property
    def _steps(self) -> Steps:
        region, ends = self._region, self._evidence.ends
        oldest_us = self._readings["age_us"][self._has_reading].max(initial=-1)
        elements, parts = np.nonzero(self._has_stepped)
        switched = np.flatnonzero((ends["change_age_us"] < oldest_us) & self._is_end_trusted)
        stepped, change_ages_us = self._readings[elements, parts], ends["change_age_us"][switched]
        # A step that no event can cause is more probably a fault, so only a costed hypothesis assumes all of it.
        is_fitted = ends["is_aligned"].any() & ~stepped["is_switched"]
        known_sizes = stepped["step_size"] * np.where(is_fitted, parameters.EXPLAINED_STEP_SHARE, 1.0)
        columns = (
            (region.element_bus[elements], region.layout.end_bus[switched]),
            (
                np.maximum(stepped["open_step_size"], known_sizes),
                ends["switched_flow"][switched],
            ),
            (stepped["step_age_us"], change_ages_us),
            (stepped["step_window_us"], change_ages_us),
            (np.where(elements < region.bus_count, VOLTAGE, parts), np.zeros_like(switched)),
            (elements, -1 - switched),
            (known_sizes, ends["switched_flow"][switched]),
            (stepped["is_switched"], ends["is_aligned"][switched]),
        )
        table = tuple(map(np.concatenate, columns))
        _, sizes, ages_us, _, quantities, *_ = table
        order = np.argsort(-sizes * np.where(quantities == VOLTAGE, 10, 1) / (1e6 + ages_us), kind="stable")
        buses, sizes, ages_us, windows_us, quantities, meters, known_sizes, is_switched = (
            column[order[:MAX_STEP_COUNT]] for column in table
        )
        is_confirmed = meters < 0
        is_plausible = ~self.has_fault_signature[elements, parts]
        is_plausible = np.concatenate([is_plausible, np.ones(len(switched), np.bool_)])[order[:MAX_STEP_COUNT]]
        if len(order) > 1:
            # Two steps can have one cause if they are near and comparable, and their intervals overlap.
            is_overlapping = ages_us[:, None] < windows_us + parameters.EVENT_SPREAD_US
            is_related = is_overlapping & is_overlapping.T & (meters[:, None] != meters)
            is_related &= region.hop_counts[buses][:, buses] <= parameters.CLUSTER_HOP_COUNT
            is_voltage = quantities == VOLTAGE
            is_related &= (sizes > parameters.COMPARABLE_RATIO * sizes[:, None]) | is_voltage | is_voltage[:, None]
            is_confirmed |= (is_related & is_plausible).any(axis=1) & is_plausible
        is_relevant = ages_us < oldest_us
        return Steps._make(
            column[is_relevant]
            for column in (buses, sizes, ages_us, windows_us, quantities, known_sizes, is_switched, is_confirmed)
        )

    @property
    def has_steps(self) -> bool:
        return len(self._steps.sizes) > 0 or bool(self._readings["shift_variance"].any())

    def _compute_event_ages(self, trusts_silence: bool) -> Int64Array:
        """Return the age of the earliest step since each sensor's previous reading whose cause could have reached it.

        With `trusts_silence` and without slow sensors, a step follows its cause by at most MAX_PROMPT_AGE_US.
        """
        buses, sizes, ages_us, windows_us, quantities, *_, is_confirmed = self._steps
        if trusts_silence and not self._evidence.ends["is_aligned"].any():
            windows_us = np.minimum(windows_us, ages_us + parameters.MAX_PROMPT_AGE_US)
        reach = sizes * parameters.CHANGE_PROFILES[1].decay ** self._region.hop_counts[buses][:, buses]
        is_cause = (reach > parameters.COMPARABLE_RATIO * sizes[:, None]) | (quantities[:, None] == VOLTAGE)
        is_cause &= (ages_us < windows_us[:, None]) & is_confirmed
        return np.asarray(np.maximum(np.where(is_cause, ages_us, 0).max(axis=1), ages_us))

    def get_variances(self, level: int) -> FloatArray:
        """Return what CHANGE_PROFILES[level] adds to the variance of each reading."""
        if level not in self._variances:
            profile, readings = parameters.CHANGE_PROFILES[level], self._readings
            variances = readings["change_variance"] + profile.shift_factor * readings["shift_variance"]
            variances = np.maximum(variances, self._compute_variances(profile))
            self._variances[level] = np.where(variances > 0.25 * self._readings["variance"], variances, 0.0)
        return self._variances[level]

    def _compute_variances(self, profile: parameters.ChangeProfile) -> FloatArray:
        region, bus_count, readings = self._region, self._region.bus_count, self._readings
        sigmas = np.zeros(readings.shape)
        is_used = self._steps.is_confirmed | profile.has_lone_steps
        if not readings["is_switched"].any():
            is_used &= ~self._steps.is_switched
        if not is_used.any():
            return sigmas
        step_buses, sizes, step_ages_us, _, quantities, known_sizes, is_switched, _ = Steps._make(
            column[is_used] for column in self._steps
        )
        if profile.is_one_event:
            step_ages_us = self._compute_event_ages(profile.trusts_silence)[is_used]
        step_ages_us = step_ages_us - profile.spread_us
        ages_us = np.where(self._has_reading, readings["confirmed_age_us" if profile.trusts_silence else "age_us"], -1)
        if (
            profile.cost == 0
        ):  # A prompt sensor's report is about to arrive, so only a misfit puts its reading in doubt.
            ages_us[(ages_us <= parameters.MAX_PROMPT_AGE_US) & ~readings["is_switched"]] = -1
        elements, parts = np.nonzero(ages_us > step_ages_us.min())
        impedances = np.full(bus_count, 1.0)
        np.minimum.at(impedances, region.layout.end_bus, np.maximum(np.abs(self._evidence.ends["impedance"]), 0.01))
        is_voltage_step = quantities == VOLTAGE
        couplings = np.where(quantities == np.arange(2)[:, None], 1.0, parameters.CROSS_COUPLING) * ~is_voltage_step
        voltage_couplings = np.where(is_voltage_step, 1.0, couplings[1] * impedances[step_buses])
        targets = np.zeros(len(elements), TARGET_DTYPE)
        targets["bus"], targets["far_bus"] = region.element_bus[elements], region.element_far_bus[elements]
        targets["quantity"], targets["age_us"] = (
            np.where(elements < bus_count, VOLTAGE, parts),
            ages_us[elements, parts],
        )
        # A reading that has itself stepped since already shows the change.
        own_step_ages_us = np.where(self._has_stepped, readings["step_age_us"], NO_AGE_US)[elements, parts]
        targets["age_us"] = np.minimum(targets["age_us"], own_step_ages_us - 2 * profile.spread_us)
        is_load = (elements >= bus_count) & (elements < 2 * bus_count) & ~region.is_source[targets["bus"]]
        targets["max_hop_count"] = np.where(is_load & profile.is_one_event, 1, MAX_HOP_COUNT)
        targets["first_column"] = 3 * readings["is_switched"][elements, parts]
        sizes = np.vstack([couplings, voltage_couplings]) * (sizes if profile.cost else known_sizes).astype(np.float64)
        compute_reaches(
            targets,
            np.ascontiguousarray(region.hop_counts[step_buses].T),
            step_ages_us.astype(np.int64),
            np.vstack([sizes * ~is_switched, sizes]),
            profile.decay ** np.arange(MAX_HOP_COUNT + 1.0),
        )
        sigmas[elements, parts] = profile.scale * targets["reach"]
        return sigmas**2
