"""The hypothesis that the grid changed: readings from before a nearby step are obsolete, not bad.

Where `alignment` has run, this covers only what its events leave open: which event it was, a small share of each
step, at a cost the steps that none explains, and the parts that were cut off or restored.
"""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, RecordArray
from gridtwin.estimation import parameters
from gridtwin.estimation.compilation import (
    compile_allocating,
    compile_allocating_helper,
    compile_helper,
    compile_inline,
    make_unsigned,
)
from gridtwin.estimation.explanations.evidence import Evidence
from gridtwin.estimation.explanations.region import MAX_HOP_COUNT, Region
from gridtwin.estimation.parameters import COMPARABLE_RATIO, EVENT_SPREAD_US, MAX_PROMPT_AGE_US, ChangeProfile
from gridtwin.model.frame import NO_AGE_US

MAX_STEP_COUNT = 96
"""The largest and newest steps of a region stand for all of them."""
VOLTAGE = 2
"""A step's quantity is 0 for active power and currents, 1 for reactive power, or this."""
STEP_DTYPE = np.dtype(
    [
        ("size", "f8"),
        ("known_size", "f8"),  # The part of the size that every explanation assumes.
        ("rank", "f8"),
        ("age_us", "i8"),
        ("window_us", "i8"),  # The age of the reading before the step.
        ("bus", "i4"),
        ("meter", "i4"),  # The reading's element; negative for an operation.
        ("quantity", "u1"),
        ("is_switched", "?"),  # It concerns only the readings that have this flag.
        ("is_plausible", "?"),
        ("is_confirmed", "?"),
    ],
    align=True,
)
_CAUSE_DECAYS = parameters.CHANGE_PROFILES[1].decay ** np.arange(MAX_HOP_COUNT + 1.0)


class StepSources(NamedTuple):
    """A region's evidence and topology, for the kernels."""

    readings: RecordArray
    ends: RecordArray
    has_stepped: BoolArray
    """For each reading, whether it has a trusted step."""
    is_end_trusted: BoolArray
    is_aligned: bool
    end_bus: IndexArray
    element_bus: Int64Array
    element_far_bus: Int64Array
    is_source: BoolArray
    hop_counts: ByteArray


@compile_inline
def _insert_step(steps: RecordArray, count: int) -> int:
    """Insert the last of `steps` among the first `count`, which descend by rank. Return their new count."""
    step, position = steps[-1], count
    step.rank = step.size * (10 if step.quantity == VOLTAGE else 1) / (1e6 + step.age_us)
    while position > 0 and step.rank > steps[position - 1].rank:
        steps[position] = steps[position - 1]
        position -= 1
    steps[position] = step
    return min(count + 1, MAX_STEP_COUNT)


@compile_inline
def _may_share_cause(step: RecordArray, other: RecordArray, hop_counts: ByteArray) -> bool:
    """Two steps can have one cause if they are near and comparable, and their intervals overlap."""
    return bool(
        hop_counts[step["bus"], other["bus"]] <= parameters.CLUSTER_HOP_COUNT
        and step["meter"] != other["meter"]
        and max(step["age_us"] - other["window_us"], other["age_us"] - step["window_us"]) < EVENT_SPREAD_US
        and (other["size"] > COMPARABLE_RATIO * step["size"] or max(step["quantity"], other["quantity"]) == VOLTAGE)
    )


@compile_allocating
def list_steps(sources: StepSources) -> RecordArray:
    """Return the steps and operations that some reading precedes."""
    readings, steps, count, oldest_us = sources.readings, np.zeros(MAX_STEP_COUNT + 2, STEP_DTYPE), 0, -1
    step = steps[-1]
    for element in range(len(readings)):
        for part in range(2):
            reading = readings[element, part]
            oldest_us = max(oldest_us, reading.age_us if reading.variance < math.inf else -1)
            if sources.has_stepped[element, part]:
                # A step that no event can cause is probably a fault, so only a costed hypothesis assumes all of it.
                is_fitted = sources.is_aligned and not reading.is_switched
                step.known_size = reading.step_size * (parameters.EXPLAINED_STEP_SHARE if is_fitted else 1.0)
                step.size, step.is_switched = max(reading.open_step_size, step.known_size), reading.is_switched
                step.age_us, step.window_us = reading.step_age_us, reading.step_window_us
                step.bus, step.meter = sources.element_bus[element], element
                step.quantity = VOLTAGE if element < len(sources.is_source) else part
                step.is_plausible = not ((reading.is_transformed or reading.is_zero) and reading.variance < math.inf)
                count = _insert_step(steps, count)
    for index in range(len(sources.ends)):
        end = sources.ends[index]
        if end.change_age_us < oldest_us and sources.is_end_trusted[index]:
            step.size = step.known_size = end.switched_flow
            step.age_us = step.window_us = end.change_age_us
            step.bus, step.meter, step.quantity = sources.end_bus[index], -1 - index, 0
            step.is_switched, step.is_plausible, step.is_confirmed = end.is_aligned, True, True
            count = _insert_step(steps, count)
    for step in steps[:count]:
        for other in steps[: count * step.is_plausible]:
            if step.is_confirmed:
                break
            step.is_confirmed = other.is_plausible and _may_share_cause(step, other, sources.hop_counts)
    kept_count = 0
    for index in range(count):
        steps[kept_count] = steps[index]
        kept_count += steps[index].age_us < oldest_us
    return steps[:kept_count]


@compile_helper
def _compute_event_age(sources: StepSources, steps: RecordArray, index: int, trusts_silence: bool) -> int:
    """Return the age of the earliest step since the sensor's previous reading whose cause could have reached it.

    With `trusts_silence` and without slow sensors, a step follows its cause by at most MAX_PROMPT_AGE_US.
    """
    step = steps[index]
    age_us, window_us, hop_counts = step.age_us, step.window_us, sources.hop_counts[step.bus]
    if trusts_silence and not sources.is_aligned:
        window_us = min(window_us, age_us + MAX_PROMPT_AGE_US)
    for other in steps:
        reach = other.size * _CAUSE_DECAYS[hop_counts[make_unsigned(other.bus)]]
        is_cause = (reach > COMPARABLE_RATIO * step.size) | (step.quantity == VOLTAGE)
        age_us = max(age_us, other.age_us * (is_cause & (other.age_us < window_us) & other.is_confirmed))
    return int(age_us)


@compile_allocating_helper
def _compute_reaches(
    sources: StepSources, steps: RecordArray, profile: ChangeProfile
) -> tuple[Int64Array, FloatArray, ByteArray]:
    """Return the steps that `profile` uses: ascending ages, sizes and hop counts (bus, step).

    The sizes are for each quantity of a reading without `is_switched`, and then with it.
    """
    ages_us, used, count = np.empty(len(steps), np.int64), np.empty(len(steps), np.int64), 0
    for index in range(len(steps)):
        if steps[index].is_confirmed or profile.has_lone_steps:
            age_us, position, count = steps[index].age_us, count, count + 1
            if profile.is_one_event:
                age_us = _compute_event_age(sources, steps, index, profile.trusts_silence)
            while position > 0 and ages_us[position - 1] > age_us - profile.spread_us:
                ages_us[position], used[position], position = ages_us[position - 1], used[position - 1], position - 1
            ages_us[position], used[position] = age_us - profile.spread_us, index
    impedances = np.ones(len(sources.is_source))
    for index, bus in enumerate(sources.end_bus):
        impedance = sources.ends[index].impedance
        impedances[bus] = min(impedances[bus], max(math.sqrt(impedance.real**2 + impedance.imag**2), 0.01))
    sizes, hop_counts = np.empty((6, count)), np.empty((len(impedances), count), np.uint8)
    for position in range(count):
        step = steps[used[position]]
        for quantity in range(3):
            coupling = 1.0 if step.quantity == min(quantity, 1) else parameters.CROSS_COUPLING
            if step.quantity == VOLTAGE:
                coupling = 1.0 * (quantity == VOLTAGE)
            elif quantity == VOLTAGE:
                coupling *= impedances[step.bus]
            size = coupling * (step.size if profile.cost else step.known_size)
            sizes[quantity, position], sizes[3 + quantity, position] = size * (not step.is_switched), size
        for bus in range(len(impedances)):
            hop_counts[bus, position] = sources.hop_counts[step.bus, bus]
    return ages_us[:count], sizes, hop_counts


@compile_allocating
def compute_change_variances(sources: StepSources, steps: RecordArray, profile: ChangeProfile) -> FloatArray:
    """Return what `profile` adds to the variance of each reading: the largest change that any step may have caused."""
    readings, bus_count = sources.readings, len(sources.is_source)
    (ages_us, sizes, hop_counts), variances = _compute_reaches(sources, steps, profile), np.zeros(readings.shape)
    decays = np.zeros((2, MAX_HOP_COUNT + 1))  # The second row is for loads that only adjacent steps concern.
    for hop_count in range(MAX_HOP_COUNT + 1):
        decays[0, hop_count] = decays[0, hop_count - 1] * profile.decay if hop_count else 1.0
        decays[1, hop_count] = decays[0, hop_count] * (hop_count <= 1)
    for element in range(len(readings)):
        bus = sources.element_bus[element]
        near, far = hop_counts[bus], hop_counts[sources.element_far_bus[element]]
        is_load = bus_count <= element < 2 * bus_count and not sources.is_source[bus]
        own_decays = decays[1 if is_load and profile.is_one_event else 0]
        for part in range(2):
            reading, reach = readings[element, part], 0.0
            if not reading.variance < math.inf:
                continue
            age_us = np.int64(reading.confirmed_age_us if profile.trusts_silence else reading.age_us)
            # A prompt sensor's report is about to arrive, so only a misfit puts its reading in doubt.
            if profile.cost or age_us > MAX_PROMPT_AGE_US or reading.is_switched:
                if sources.has_stepped[element, part]:  # A reading that has stepped since already shows the change.
                    age_us = min(age_us, reading.step_age_us - 2 * profile.spread_us)
                own_sizes = sizes[3 * reading.is_switched + (VOLTAGE if element < bus_count else part)]
                for step in range(len(ages_us)):
                    if ages_us[step] >= age_us:
                        break
                    # A flow can carry a step from either of its ends.
                    reach = max(reach, own_decays[min(near[step], far[step])] * own_sizes[step])
            variance = reading.change_variance + profile.shift_factor * reading.shift_variance
            variance = max(variance, (profile.scale * reach) ** 2)
            variances[element, part] = variance if variance > 0.25 * reading.variance else 0.0
    return variances


class Changes:
    """The steps that a region's sensors and breakers have shown, and what they imply for the other readings."""

    def __init__(self, region: Region, evidence: Evidence, is_trusted: BoolArray, is_end_trusted: BoolArray) -> None:
        """Only the steps of the readings and the operations of the ends that are trusted count."""
        self._region, self._evidence = region, evidence
        readings = self._readings = evidence.readings
        self._has_stepped: BoolArray = (readings["step_size"] > 0) & is_trusted
        self.sources = StepSources(
            *(readings, evidence.ends, self._has_stepped, is_end_trusted, bool(evidence.ends["is_aligned"].any())),
            *(region.layout.end_bus, region.element_bus, region.element_far_bus, region.is_source, region.hop_counts),
        )
        self._variances: dict[int, FloatArray] = {}

    @cached_property
    def has_fault_signature(self) -> BoolArray:
        readings = self._readings
        return np.asarray((readings["is_transformed"] | readings["is_zero"]) & np.isfinite(readings["variance"]))

    def find_unconfirmed_operations(self) -> Int64Array:
        """Return the ends that have operated, unless a comparable step nearby or a second gateway shows that."""
        region, records = self._region, self._evidence.ends[: 2 * self._region.branch_count]
        change_ages_us, gateways, reports = records["change_age_us"], records["gateway"], records["report"]
        ends = np.flatnonzero(change_ages_us < NO_AGE_US)
        is_repeated = (change_ages_us[ends ^ 1] < NO_AGE_US) & (reports[ends ^ 1] == reports[ends])
        ends = ends.compress(~(is_repeated & (gateways[ends ^ 1] != gateways[ends])))
        if len(ends) == 0:
            return ends
        elements, parts = np.nonzero(self._has_stepped)
        hop_counts = region.hop_counts[region.layout.end_bus[ends]][:, region.element_bus[elements]]
        is_later = self._readings["step_age_us"][elements, parts] < change_ages_us[ends, None] + EVENT_SPREAD_US
        flows = self._evidence.ends["switched_flow"][ends, None]
        is_later &= self._readings["step_size"][elements, parts] > COMPARABLE_RATIO * flows
        return np.asarray(ends[~((hop_counts <= parameters.CLUSTER_HOP_COUNT) & is_later).any(axis=1)])

    @property
    def has_lasting_effect(self) -> bool:
        """Whether the known change concerns readings that are not about to be reported."""
        is_slow = (self._readings["confirmed_age_us"] > MAX_PROMPT_AGE_US) | self._readings["is_switched"]
        return bool(self.get_variances(0)[is_slow | (self._readings["change_variance"] > 0)].any())

    @cached_property
    def _steps(self) -> RecordArray:
        return list_steps(self.sources)

    @cached_property
    def has_steps(self) -> bool:
        return len(self._steps) > 0 or bool(self._readings["shift_variance"].any())

    def get_variances(self, level: int) -> FloatArray:
        """Return what CHANGE_PROFILES[level] adds to the variance of each reading."""
        if level not in self._variances:
            profile = parameters.CHANGE_PROFILES[level]
            self._variances[level] = compute_change_variances(self.sources, self._steps, profile)
        return self._variances[level]
